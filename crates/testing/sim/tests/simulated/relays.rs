//! Networks of sites, in which proposals, batches and quorums travel through relays that fail or lie.

use std::time::Duration;

use switchyard_engine::wire::{Label, Message, Shard};

use crate::fixture::*;

const SITES: usize = 3;
const VALIDATORS: usize = 19;
/// A payment takes about 150 ms here, so this leaves room for one wait on a relay, and none for a change of leader.
const PROMPTLY: Duration = millis(700);

/// Runs the scenario under each protocol that has relays, once they are in use.
pub fn among_relays(models: &[FaultModel], scenario: impl Fn(&mut Cluster)) {
    let protocols = switchyard_modules::all().into_iter();
    for protocol in protocols.filter(|protocol| protocol.steady_leader && models.contains(&protocol.model)) {
        let map = Some(Map::new(vec![vec![1, 20, 70], vec![20, 1, 60], vec![70, 60, 1]]));
        run(Setup { seed: seed(), map, ..lean(protocol.name, VALIDATORS) }, |cluster| {
            cluster.serve(&cluster.everyone(), seconds(3), SOON);
            assert!(cluster.overheard.shards_relayed > 0 && cluster.overheard.quorums_relayed > 0);
            scenario(cluster);
        });
    }
}

/// Two at each site, which is as many as may lie.
fn followers_at_every_site(cluster: &Cluster) -> Vec<MachineId> {
    let followers = cluster.others(&[cluster.leader().unwrap()]);
    let at_site = |site| followers.iter().copied().filter(move |machine| machine % SITES == site).take(2);
    (0..SITES).flat_map(at_site).collect()
}

fn newest_label(cluster: &Cluster) -> Label {
    let label_of =
        |message: &Message| if let Message::Shard(shard) = message { Some(shard.label) } else { None };
    cluster.overheard.about(Topic::Other).rev().find_map(label_of).unwrap()
}

/// Once the first shock is over, the others must be served promptly, under one leader, and still through relays.
fn expect_prompt_service(cluster: &mut Cluster, payers: &[MachineId]) {
    cluster.serve(payers, seconds(3), SOON);
    let relayed = |cluster: &Cluster| -> u64 {
        payers.iter().map(|&payer| cluster.status(payer).unwrap().counters.quorums_relayed).sum()
    };
    let before = relayed(cluster);
    cluster.serve(payers, seconds(4), PROMPTLY);
    assert!(relayed(cluster) > before);
}

#[test]
fn frozen_relays_delay_their_neighbours_only_at_first() {
    among_relays(&[FaultModel::Crash, FaultModel::Byzantine], |cluster| {
        let frozen = followers_at_every_site(cluster);
        frozen.iter().for_each(|&machine| cluster.pause(machine));
        expect_prompt_service(cluster, &cluster.others(&frozen));
    });
}

/// Shards wait until their author is known to lead, so a new leader must say so by another way.
#[test]
fn a_frozen_leaders_successor_is_relayed_at_once() {
    among_relays(&[FaultModel::Crash, FaultModel::Byzantine], |cluster| {
        let leader = cluster.leader().unwrap();
        cluster.pause(leader);
        cluster.serve(&cluster.others(&[leader]), seconds(1), millis(450));
    });
}

fn withstand(kind: Kind) {
    among_relays(&[FaultModel::Byzantine], |cluster| {
        cluster.conspire(&followers_at_every_site(cluster), &[kind]);
        expect_prompt_service(cluster, &cluster.honest());
    });
}

#[test]
fn relays_that_pass_nothing_on_delay_their_neighbours_only_at_first() {
    withstand(Kind::DeadRelay);
}

#[test]
fn relays_that_pass_things_on_late_or_to_some_delay_nobody_for_long() {
    withstand(Kind::FickleRelay);
}

#[test]
fn relays_that_play_old_shards_back_delay_nobody() {
    withstand(Kind::Echo);
}

/// The new process counts its plans and payloads from the start. The cluster fails the test if it is blamed for rivals.
#[test]
fn a_leader_is_not_blamed_for_shards_from_before_its_restart() {
    among_relays(&[FaultModel::Byzantine], |cluster| {
        let leader = cluster.leader().unwrap();
        let liar = cluster.others(&[leader])[0];
        let honest = cluster.others(&[liar]);
        let last = newest_label(cluster);
        // What an earlier process would have dispersed, had it got further than this one has.
        let (network, key) = (cluster.genesis.id(), cluster.pen(leader).key.clone());
        for serial in last.serial + 1..last.serial + 10 {
            let label = Label { start: last.start + 1, serial, ..last };
            let shard = Message::decode(&Shard::cut(&network, &key, label, vec![0; 12_000])[0]).unwrap();
            honest.iter().for_each(|&to| cluster.inject(liar, id(to), &shard));
        }
        expect_prompt_service(cluster, &honest);
    });
}

#[test]
fn validators_that_ask_for_every_shard_and_blame_honest_relays_delay_nobody() {
    withstand(Kind::Beg);
}

/// The cluster fails the test if an honest author is blamed for a forgery.
#[test]
fn relays_that_forge_are_convicted_and_delay_nobody_for_long() {
    among_relays(&[FaultModel::Byzantine], |cluster| {
        let liars = followers_at_every_site(cluster);
        cluster.conspire(&liars, &[Kind::ForgingRelay]);
        let honest = cluster.honest();
        expect_prompt_service(cluster, &honest);
        let convicts =
            |judge: &MachineId, liar: MachineId| cluster.status(*judge).unwrap().peers[liar].offences > 0;
        assert!(liars.into_iter().all(|liar| honest.iter().any(|judge| convicts(judge, liar))));
    });
}

#[test]
fn a_leader_that_sends_rival_payloads_or_keeps_batches_out_of_them_holds_nobody_up_for_long() {
    for kind in [Kind::Equivocate, Kind::WithholdFromFollowers, Kind::CensorAll] {
        among_relays(&[FaultModel::Byzantine], |cluster| {
            cluster.conspire(&[cluster.leader().unwrap()], &[kind]);
            expect_prompt_service(cluster, &cluster.honest());
        });
    }
}

/// The cluster fails the test if a relay is blamed for passing such shards on, or if two chains get seals.
#[test]
fn a_leader_whose_shards_rebuild_differently_is_convicted_and_holds_nobody_up_for_long() {
    among_relays(&[FaultModel::Byzantine], |cluster| {
        let liar = cluster.leader().unwrap();
        cluster.conspire(&[liar], &[Kind::Misdeal]);
        let honest = cluster.honest();
        expect_prompt_service(cluster, &honest);
        assert!(honest.iter().any(|&judge| cluster.status(judge).unwrap().peers[liar].offences > 0));
    });
}

#[test]
fn well_signed_shards_that_make_no_payload_convict_their_author_and_no_relay() {
    among_relays(&[FaultModel::Byzantine], |cluster| {
        let (liar, last) = (cluster.leader().unwrap(), newest_label(cluster));
        let (network, key, honest) =
            (cluster.genesis.id(), cluster.pen(liar).key.clone(), cluster.others(&[liar]));
        let (home, abroad): (Vec<_>, Vec<_>) =
            honest.iter().partition(|machine| *machine % SITES == liar % SITES);
        for frame in
            Shard::cut(&network, &key, Label { serial: last.serial + 1, ..last }, vec![u8::MAX; 12_000])
        {
            home.iter().for_each(|&to| cluster.inject_bytes(liar, id(to), frame.clone()));
        }
        expect_prompt_service(cluster, &honest);
        assert!(
            abroad
                .into_iter()
                .all(|judge: MachineId| cluster.status(judge).unwrap().peers[liar].offences > 0)
        );
    });
}

#[test]
fn a_leader_that_withholds_shards_or_sends_false_plans_does_not_slow_its_successor() {
    for kind in [Kind::ShortDeal, Kind::FalsePlan] {
        among_relays(&[FaultModel::Byzantine], |cluster| {
            let leader = cluster.leader().unwrap();
            let mut liars = cluster.others(&[leader]);
            liars.sort_by_key(|machine| machine % SITES != leader % SITES);
            let liars = [&[leader], &liars[..2], &liars[liars.len() - 3..]].concat();
            cluster.conspire(&liars, &[kind, Kind::DeadRelay]);
            cluster.serve(&cluster.honest(), seconds(3), SOON);
            cluster.kill(leader);
            expect_prompt_service(cluster, &cluster.honest());
        });
    }
}

/// Around the end of the epoch, its shards are good for some validators and not for others. The cluster fails the
/// test if an honest relay is blamed for one.
#[test]
fn a_liar_that_changes_its_key_gets_no_relay_convicted() {
    among_relays(&[FaultModel::Byzantine], |cluster| {
        let (liar, epoch) = (cluster.leader().unwrap(), cluster.epoch().config.number);
        let (network, old) = (cluster.genesis.id(), cluster.pen(liar).key.clone());
        let order = MemberOrder::rekey_validator(&network, id(liar), &SecretKey::from_seed(&[9; 32]));
        let (order, honest) = (cluster.order(liar, order), cluster.others(&[liar]));
        lie_with(cluster, liar, |_, _| None);
        let laggard = *honest.iter().find(|machine| *machine % SITES == liar % SITES).unwrap();
        cluster.impose(
            Rule::one_way(&honest, &[laggard], Effect::Delay(millis(100))).only(&[Topic::Seal, Topic::Other]),
        );
        let last = newest_label(cluster);
        cluster.submit(honest[0], &order);
        for serial in last.serial + 100..last.serial + 200 {
            let label = Label { serial, epoch: [epoch, epoch.next()][serial as usize % 2], ..last };
            // Too few to rebuild, and enough for the laggard to pass some on.
            for frame in Shard::cut(&network, &old, label, vec![0; 12_000]).into_iter().take(8) {
                cluster.inject(liar, id(laggard), &Message::decode(&frame).unwrap());
            }
            cluster.run_for(millis(5));
        }
        assert_eq!(cluster.epoch().config.number, epoch.next());
        expect_prompt_service(cluster, &honest);
    });
}

/// No plan has relays here, since no two validators are near each other.
#[test]
fn a_false_plan_does_not_outlive_its_author() {
    for seed in 0..3 {
        let mut cluster = quiet(Setup { seed, ..lean("pbft", 7) });
        let everyone = cluster.everyone();
        cluster.impose(Rule::one_way(&everyone, &everyone, Effect::Delay(millis(40))));
        cluster.conspire(&[0], &[Kind::FalsePlan]);
        let honest = cluster.honest();
        cluster.serve(&honest, seconds(1), SOON);
        cluster.kill(0);
        cluster.serve(&honest, seconds(2), SOON);
        // Four message delays, and no fetch.
        cluster.serve(&honest, seconds(1), millis(200));
    }
}

#[test]
fn a_validator_with_no_link_to_the_leader_keeps_up_with_its_clients() {
    among_relays(&[FaultModel::Crash], |cluster| {
        let leader = cluster.leader().unwrap();
        let origin = cluster.others(&[leader])[0];
        cluster.impose(Rule::between(&[origin], &[leader], Effect::Disconnect));
        cluster.run_for(seconds(2));
        let (mut payments, mut most_waiting) = (Vec::new(), 0);
        for _ in 0..500 {
            payments.push(cluster.payment(20));
            cluster.submit(origin, payments.last().unwrap());
            cluster.run_for(millis(20));
            payments.retain(|payment| !cluster.is_final(payment));
            most_waiting = most_waiting.max(payments.len());
        }
        assert!(most_waiting < 25, "{most_waiting} waited at once, which is over half a second of them");
        assert_eq!(cluster.leader(), Some(leader));
    });
}

#[test]
fn a_validator_with_no_link_to_the_leader_makes_no_more_batches_than_it_can_report() {
    among_relays(&[FaultModel::Crash], |cluster| {
        let leader = cluster.leader().unwrap();
        let origin = cluster.others(&[leader])[0];
        cluster.impose(Rule::between(&[origin], &[leader], Effect::Disconnect));
        cluster.run_for(seconds(2));
        let mut payments = Vec::new();
        for _ in 0..300 {
            payments.push(cluster.payment(1));
            cluster.submit(origin, payments.last().unwrap());
            cluster.run_for(millis(1));
        }
        cluster.expect("all are committed", millis(600), |cluster| {
            payments.iter().all(|its| cluster.is_final(its))
        });
    });
}

#[test]
fn in_a_large_network_small_batches_go_through_a_relay_and_directly_if_that_fails() {
    let setup = Setup::on(Hardware::new(1.0, 1_000.0), "panel", 65);
    let mut cluster = quiet(Setup { seed: seed(), map: Some(Map::new(wan5())), ..setup });
    let (origin, crowd) = (3, cluster.add_crowd(Crowd::at(&[3]), 20));
    cluster.run_for(seconds(5));
    let leader = cluster.leader().unwrap();
    for (unreached, limit) in [(vec![leader], 300), (cluster.others(&[leader]), 900)] {
        let rule = cluster.impose(Rule::one_way(&[origin], &unreached, Effect::Lose).only(&[Topic::Batch]));
        let figures = cluster.measure(millis(1_500));
        let wait = figures.of(crowd).wait(50).expect("something commits");
        assert!(wait < millis(limit) && figures.view_changes == 0, "the median is {wait:?}");
        cluster.lift(rule);
    }
}
