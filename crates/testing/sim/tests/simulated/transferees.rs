//! Leaders that pass the lead on within their view, and lie about it.

use switchyard_engine::wire::Message;
use switchyard_pbft::panel::Seating;

use crate::fixture::*;

const PROTOCOLS: [&str; 2] = ["pbft", "panel"];

fn leader_at(cluster: &Cluster, machine: MachineId) -> MachineId {
    cluster.status(machine).unwrap().leader.unwrap().index()
}

/// The cluster fails the test if honest validators seal rivals in one view, or convict one of their own.
#[test]
fn rival_transferees_give_no_view_two_chains_and_stop_no_payment() {
    let (seeds, mut divided) = (std::env::var("SEEDS").map_or(36, |seeds| seeds.parse().unwrap()), 0);
    for seed in seed()..seed() + seeds {
        println!("seed {seed}");
        let (protocol, validators) =
            (PROTOCOLS[seed as usize % 2], [4, 7, 4, 7, 4, 7, 4, 7, 13][seed as usize % 9]);
        let map = (seed % 4 > 1).then(|| Map::new(vec![vec![1, 30], vec![30, 1]]));
        let mut cluster = quiet(Setup { seed, map, delay_max: millis(4), ..lean(protocol, validators) });
        let first = &cluster.epoch().succession()[..cluster.genesis.committee().liars_max()];
        cluster.conspire(&Vec::from_iter(first.iter().map(|liar| liar.index())), &[Kind::Bequeath]);
        let honest = cluster.honest();
        cluster.set_load(Some(millis(15)));
        divided += u64::from(cluster.run_until(millis(600), |cluster| {
            let [one, other] = [0, 1].map(|nth| cluster.status(honest[nth]).unwrap());
            one.round == other.round && one.leader != other.leader
        }));
        if seed % 5 == 0 {
            cluster.cut_power(honest[0]);
            cluster.restart(honest[0]);
            cluster.expect_voting(&honest, SOON);
        }
        cluster.set_load(None);
        cluster.serve(&honest, millis(600), SOON);
        cluster.audit();
    }
    println!("honest validators followed rival leaders in {divided} runs");
    assert!(divided >= seeds / 4);
}

fn naming(transferee: MachineId, content: ProposalContent) -> Proposal {
    let seating = Seating::read(&content.memo, Committee::new(7)).unwrap();
    Proposal::new(ProposalContent {
        memo: Seating { transferee: Some(id(transferee)), ..seating }.memo(),
        ..content
    })
}

#[test]
fn one_who_alone_was_told_of_a_transferee_returns_to_the_others_leader() {
    for (protocol, transferee) in PROTOCOLS.into_iter().flat_map(|protocol| [(protocol, 3), (protocol, 4)]) {
        let mut cluster = evenly_spread(protocol, 7, millis(10));
        let (liar, deceived, mut has_lied) = (cluster.leader().unwrap(), 3, false);
        let lie = move |_: &mut liars::Pen, to, mut message| {
            if let Message::Note { note, .. } = &mut message
                && let [proposal] = &mut note.proposals[..]
                && to == id(deceived)
                && !std::mem::replace(&mut has_lied, true)
            {
                *proposal = naming(transferee, (**proposal).clone());
            }
            vec![message]
        };
        cluster.corrupt(liar, Box::new(lie));
        cluster.set_load(Some(millis(20)));
        cluster
            .expect("it follows the transferee", SOON, |cluster| leader_at(cluster, deceived) == transferee);
        cluster.run_for(seconds(1));
        let wait = cluster.serve(&[deceived], seconds(1), SOON);
        assert!(wait < millis(200), "its payments wait {wait:?}");
        assert_eq!(leader_at(&cluster, deceived), leader_at(&cluster, 5));
    }
}

/// The liar waits for more and more of its deadline, of which the transferee then inherits the rest.
#[test]
fn a_transferee_that_was_named_too_late_keeps_its_turn() {
    let mut deposed = 0;
    for delay in (100..300).step_by(10).map(millis) {
        let mut cluster = evenly_spread("pbft", 7, millis(10));
        let [liar, second, transferee, judge] =
            [0, 1, 2, 3].map(|turn| cluster.epoch().succession()[turn].index());
        let Some(Message::Note { epoch, note, .. }) =
            cluster.overheard.about(Topic::Proposal).next_back().cloned()
        else {
            panic!("nothing has been proposed")
        };
        silence_engines(&mut cluster, &[liar]);
        cluster.honest().into_iter().for_each(|payer| drop(cluster.pay(payer)));
        cluster.run_for(delay);
        let (last, time) = (&note.proposals[0], cluster.true_wall_clock());
        let (parent, sequence) = (last.id(), last.sequence.next());
        let will = naming(
            transferee,
            ProposalContent { parent, sequence, time, batches: Vec::new(), ..(**last).clone() },
        );
        cluster.honest().into_iter().for_each(|to| cluster.inject(liar, id(to), &offer(epoch, &will)));
        let has_led = cluster.run_until(millis(50), |cluster| leader_at(cluster, judge) == transferee);
        cluster.run_for(seconds(1));
        if has_led && leader_at(&cluster, judge) != transferee {
            deposed += 1;
            assert_eq!(leader_at(&cluster, judge), second);
            cluster.kill(second);
            cluster.run_for(seconds(1));
            assert_eq!(leader_at(&cluster, judge), transferee, "it was named after {delay:?}");
        }
    }
    assert!(deposed > 0, "no transferee was named too late");
}
