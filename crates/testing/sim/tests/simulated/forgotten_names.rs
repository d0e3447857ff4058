//! The ledger would pay a name that version 1 has forgotten, so validators that doubt a batch keep it from being ordered.

use switchyard_engine::Ground;
use switchyard_engine::wire::{Message, Rank};

use crate::fixture::*;

fn on_old_networks(protocols: &[&'static str], scenario: impl Fn(&mut Cluster)) {
    for &protocol in protocols {
        let first = if protocol == "panel" { "pbft" } else { protocol };
        run(Setup { version: FormatVersion::V1, ..Setup::new(first, 4) }, |cluster| {
            cluster.expect("it upgrades", SOON, |cluster| cluster.epoch().version == FormatVersion::V2);
            cluster.expect_voting(&cluster.everyone(), SOON);
            if protocol != first {
                switch(cluster, protocol, &cluster.everyone());
            }
            all_settle(cluster, &cluster.everyone());
            scenario(cluster);
        });
    }
}

fn named(cluster: &mut Cluster) -> Submission {
    let content = cluster.payment(1).content;
    let key = cluster.genesis.test.unwrap().key(TestKey::Account(content.transfers()[0].from));
    let name = Some(Name::of_job("wages", &content.action));
    Submission::sign(&cluster.genesis.id(), &key, Content { name, ..content })
}

fn set_doubts(cluster: &mut Cluster, machines: &[MachineId], doubts_names: bool) {
    set_ground(cluster, machines, doubts_names.then_some(Ground::Ignorance));
}

fn set_ground(cluster: &mut Cluster, machines: &[MachineId], ground: Option<Ground>) {
    machines.iter().for_each(|&machine| cluster.machines[machine].doubts_names = ground);
}

fn offer_to(cluster: &mut Cluster, liar: MachineId, others: &[MachineId], rerun: &Submission) {
    let offer = Message::Batch(batch_of(rerun), Rank::default());
    others.iter().for_each(|&to| cluster.inject(liar, id(to), &offer));
}

#[test]
fn a_lying_leader_cannot_have_a_rerun_ordered_and_other_payments_go_on() {
    on_old_networks(&["pbft", "hotstuff", "panel"], |cluster| {
        let (liar, rerun) = (cluster.leader().unwrap(), named(cluster));
        let honest = cluster.others(&[liar]);
        set_doubts(cluster, &honest, true);
        cluster.submit(liar, &rerun);
        for _ in 0..5 {
            all_settle(cluster, &honest);
            cluster.run_for(seconds(1));
        }
        assert!(!cluster.is_final(&rerun), "the name has paid again");
    });
}

#[test]
fn a_liar_that_offers_a_rerun_to_everybody_does_not_unseat_the_leader() {
    on_old_networks(&["pbft"], |cluster| {
        let (leader, rerun) = (cluster.leader().unwrap(), named(cluster));
        let liar = cluster.others(&[leader])[0];
        let (honest, round) = (cluster.others(&[liar]), cluster.status(leader).unwrap().round);
        set_doubts(cluster, &honest, true);
        cluster.submit(liar, &rerun);
        for _ in 0..50 {
            offer_to(cluster, liar, &honest, &rerun);
            cluster.settle(leader, &honest, SOON);
            cluster.run_for(millis(100));
        }
        assert!(!cluster.is_final(&rerun), "the name has paid again");
        assert_eq!(cluster.status(leader).unwrap().round, round);
    });
}

#[test]
fn a_restart_does_not_clear_a_logged_rerun() {
    on_old_networks(&["pbft"], |cluster| {
        let (liar, rerun) = (cluster.leader().unwrap(), named(cluster));
        let honest = cluster.others(&[liar]);
        set_doubts(cluster, &honest, true);
        // The change of leader has them write their logs, and no certificate clears the liar's proposal away.
        let everyone = cluster.everyone();
        cluster.impose(Rule::one_way(&everyone, &everyone, Effect::Lose).only(&[Topic::Vote]));
        cluster.submit(liar, &rerun);
        cluster.run_for(seconds(2));
        honest.iter().for_each(|&machine| cluster.kill(machine));
        honest.iter().for_each(|&machine| cluster.restart(machine));
        cluster.heal_network();
        for _ in 0..300 {
            offer_to(cluster, liar, &honest, &rerun);
            cluster.run_for(millis(10));
        }
        all_settle(cluster, &honest);
        assert!(!cluster.is_final(&rerun), "the name has paid again");
    });
}

#[test]
fn a_new_name_waits_until_a_quorum_knows_it_for_new_and_a_lone_doubter_follows() {
    clear_a_name_for_all_but_one(Ground::Ignorance);
}

/// No clearance ends that doubt, so it must yield to the quorum itself.
#[test]
fn a_lone_doubter_with_a_record_follows_a_quorum() {
    clear_a_name_for_all_but_one(Ground::Record);
}

fn clear_a_name_for_all_but_one(ground: Ground) {
    on_old_networks(&["pbft", "hotstuff", "panel"], |cluster| {
        let (origin, payment, everyone) = (cluster.leader().unwrap(), named(cluster), cluster.everyone());
        let others = cluster.others(&[origin]);
        set_ground(cluster, &others, Some(ground));
        cluster.submit(origin, &payment);
        cluster.run_for(seconds(2));
        assert!(!cluster.is_final(&payment));
        set_doubts(cluster, &others[1..], false);
        let is_everywhere =
            |cluster: &Cluster| everyone.iter().all(|&one| cluster.has_committed(one, &payment));
        cluster.expect("everybody commits it", SOON, is_everywhere);
        all_settle(cluster, &everyone);
    });
}

#[test]
fn a_doubt_that_ends_soon_costs_the_leader_nothing() {
    on_old_networks(&["pbft"], |cluster| {
        let (leader, payment) = (cluster.leader().unwrap(), named(cluster));
        let (others, round) = (cluster.others(&[leader]), cluster.status(leader).unwrap().round);
        set_doubts(cluster, &others, true);
        cluster.submit(leader, &payment);
        cluster.run_for(millis(50));
        set_doubts(cluster, &others, false);
        cluster.expect("it is committed", SOON, |cluster| cluster.is_final(&payment));
        assert_eq!(cluster.status(leader).unwrap().round, round);
    });
}

#[test]
fn under_the_crash_model_the_origins_door_is_enough() {
    on_old_networks(&["raft"], |cluster| {
        let (origin, payment) = (cluster.others(&[cluster.leader().unwrap()])[0], named(cluster));
        set_doubts(cluster, &cluster.others(&[origin]), true);
        cluster.submit(origin, &payment);
        cluster.expect("it is committed", SOON, |cluster| cluster.is_final(&payment));
    });
}

/// One validator lacks the old names. Two liars offer payments under new ones and give no votes, so a leader that proposes
/// those needs that validator's vote.
#[test]
fn liars_cannot_stall_honest_leaders_with_names_that_one_validator_doubts() {
    bait_leaders_beside_one_doubter(Ground::Ignorance);
}

/// A known issue. The same, where that validator alone has a record of the names, so that its doubt cannot yield.
#[test]
#[should_panic(expected = "payments without names wait")]
fn known_bug_liars_stall_honest_leaders_with_names_that_only_one_validator_knows() {
    bait_leaders_beside_one_doubter(Ground::Record);
}

fn bait_leaders_beside_one_doubter(ground: Ground) {
    let mut cluster = quiet(Setup { version: FormatVersion::V1, ..Setup::new("pbft", 7) });
    let (everyone, lacking, liars) = (cluster.everyone(), [0], [5, 6]);
    let honest = cluster.others(&liars);
    cluster.expect("it upgrades", SOON, |cluster| cluster.epoch().version == FormatVersion::V2);
    cluster.expect_voting(&everyone, SOON);
    set_ground(&mut cluster, &lacking, Some(ground));
    let withheld = &[Topic::Vote, Topic::Seal, Topic::Note, Topic::Proposal];
    cluster.impose(Rule::one_way(&liars, &everyone, Effect::Lose).only(withheld));
    all_settle(&mut cluster, &honest);
    let bait_for = |cluster: &mut Cluster, time: std::time::Duration| {
        for _ in 0..time.as_millis() / 100 {
            let bait = named(cluster);
            cluster.submit(liars[0], &bait);
            offer_to(cluster, liars[0], &honest, &bait);
            cluster.run_for(millis(100));
        }
    };
    bait_for(&mut cluster, seconds(1));
    let payment = cluster.pay(honest[1]);
    bait_for(&mut cluster, SOON);
    assert!(cluster.is_final(&payment), "payments without names wait");
}

/// A known issue. The origin lacks a name that its peers have, and its later batches wait for the one that they doubt.
#[test]
#[should_panic(expected = "the next payment waits for the rerun")]
fn known_bug_a_rerun_that_only_its_origin_passes_holds_up_that_origins_later_payments() {
    on_old_networks(&["pbft"], |cluster| {
        let (origin, rerun) = (cluster.others(&[cluster.leader().unwrap()])[0], named(cluster));
        set_doubts(cluster, &cluster.others(&[origin]), true);
        cluster.submit(origin, &rerun);
        cluster.run_for(millis(500));
        let payment = cluster.pay(origin);
        cluster.run_for(seconds(10));
        assert!(cluster.is_final(&payment), "the next payment waits for the rerun");
    });
}

#[test]
fn the_payments_around_a_doubted_name_keep_their_order() {
    for (is_leader, lacking) in [(true, 1), (false, 1), (false, 2)] {
        on_old_networks(&["pbft", "hotstuff", "panel"], |cluster| {
            let leader = cluster.leader().unwrap();
            let origin = if is_leader { leader } else { cluster.others(&[leader])[0] };
            let knowing = cluster.others(&[origin])[lacking - 1..].to_vec();
            set_ground(cluster, &knowing, Some(Ground::Record));
            let [first, before, after, last] = [(); 4].map(|()| cluster.payment(1));
            let rerun = named(cluster);
            // The first leaves at once, and the next three share a batch.
            [&first, &before, &rerun, &after].into_iter().for_each(|its| cluster.submit(origin, its));
            cluster.run_for(millis(300));
            cluster.submit(origin, &last);
            cluster.run_for(seconds(6));
            assert!(!cluster.is_final(&last), "it has overtaken");
            set_ground(cluster, &knowing, None);
            cluster.expect("the last is committed", seconds(4), |cluster| {
                let is_final = cluster.is_final(&last);
                assert!(
                    !is_final || cluster.is_final(&before) && cluster.is_final(&after),
                    "it has overtaken"
                );
                is_final
            });
            all_settle(cluster, &cluster.everyone());
        });
    }
}

/// The lead goes round, so the origin also proposes the doubted batch, and others lead that have just lost their pools.
#[test]
fn no_payment_passes_a_doubted_batch_while_leaders_restart() {
    for place in 0..3 {
        on_old_networks(&["pbft", "hotstuff", "panel"], |cluster| {
            let origin = cluster.others(&[cluster.leader().unwrap()])[place];
            let knowing = cluster.others(&[origin]);
            set_ground(cluster, &knowing, Some(Ground::Record));
            let [first, before, after, last] = [(); 4].map(|()| cluster.payment(1));
            let rerun = named(cluster);
            [&first, &before, &rerun, &after].into_iter().for_each(|its| cluster.submit(origin, its));
            cluster.run_for(millis(100));
            cluster.submit(origin, &last);
            let is_last_final = |cluster: &Cluster| {
                let is_final = cluster.is_final(&last);
                assert!(!is_final || cluster.is_final(&after), "it has overtaken");
                is_final
            };
            for _ in 0..3 {
                cluster.run_for(millis(200));
                if let Some(leader) = cluster.leader().filter(|&leader| leader != origin) {
                    cluster.kill(leader);
                    cluster.restart(leader);
                }
                for _ in 0..300 {
                    cluster.run_for(millis(10));
                    is_last_final(cluster);
                }
            }
            set_ground(cluster, &knowing, None);
            cluster.expect("the last is committed", seconds(20), is_last_final);
        });
    }
}

#[test]
fn a_record_of_a_use_does_not_yield_to_validators_that_lack_it() {
    on_old_networks(&["pbft", "hotstuff"], |cluster| {
        let (liar, rerun) = (cluster.leader().unwrap(), named(cluster));
        let knowing = cluster.others(&[liar])[1..].to_vec();
        set_ground(cluster, &knowing, Some(Ground::Record));
        cluster.submit(liar, &rerun);
        cluster.run_for(seconds(5));
        assert!(!cluster.is_final(&rerun), "the name has paid again");
    });
}

#[test]
fn a_leader_that_lacks_the_names_proposes_what_enough_others_have_cleared() {
    on_old_networks(&["pbft", "hotstuff", "panel"], |cluster| {
        let (leader, payment) = (cluster.leader().unwrap(), named(cluster));
        let others = cluster.others(&[leader]);
        set_doubts(cluster, &[leader], true);
        let silent = &[Topic::Vote, Topic::Seal, Topic::Note, Topic::Proposal, Topic::Batch];
        cluster.impose(Rule::one_way(&others[..1], &cluster.everyone(), Effect::Lose).only(silent));
        cluster.impose(Rule::one_way(&cluster.everyone(), &others[..1], Effect::Lose).only(silent));
        all_settle(cluster, &others[1..]);
        cluster.submit(others[1], &payment);
        cluster.expect("it is committed", SOON, |cluster| cluster.is_final(&payment));
    });
}
