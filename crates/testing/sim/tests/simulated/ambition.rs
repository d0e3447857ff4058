//! Liars that want to lead, or to keep an honest validator from leading.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use switchyard_engine::wire::{BatchNumber, Message};
use switchyard_sim::liars::Starved;

use crate::fixture::*;

/// PBFT, with every validator 60 ms from every other, there and back. The delay is there from the first
/// heartbeat, since validators take a later one for congestion.
fn evenly_spaced(validators: usize, scenario: impl FnOnce(&mut Cluster)) {
    evenly_spaced_under("pbft", validators, scenario);
}

fn evenly_spaced_under(protocol: &'static str, validators: usize, scenario: impl FnOnce(&mut Cluster)) {
    evenly_spaced_but(protocol, validators, |_| {}, scenario);
}

fn evenly_spaced_but(
    protocol: &'static str,
    validators: usize,
    from_the_start: impl FnOnce(&mut Cluster),
    scenario: impl FnOnce(&mut Cluster),
) {
    let mut cluster =
        Cluster::start(Setup { delay_max: millis(1), ..Setup::new(protocol, validators) }, None);
    let everyone = cluster.everyone();
    from_the_start(&mut cluster);
    cluster.impose(Rule::one_way(&everyone, &everyone, Effect::Delay(millis(30))));
    cluster.expect_voting(&everyone, SOON);
    cluster.settle(1, &everyone, SOON);
    scenario(&mut cluster);
    cluster.audit();
}

/// Has every validator pay every 50 ms.
fn keep_paying(cluster: &mut Cluster, span_seconds: u64) {
    keep_paying_for(cluster, seconds(span_seconds));
}

fn keep_paying_for(cluster: &mut Cluster, span: Duration) {
    for _ in 0..span.as_millis() / 50 {
        cluster.everyone().into_iter().for_each(|machine| drop(cluster.pay(machine)));
        cluster.run_for(millis(50));
    }
}

/// How many batches the honest validators have had to fetch.
fn fetched(cluster: &Cluster) -> u64 {
    cluster
        .honest()
        .into_iter()
        .map(|machine| cluster.status(machine).unwrap().counters.batches_fetched)
        .sum()
}

fn view(cluster: &Cluster, machine: MachineId) -> Round {
    cluster.status(machine).unwrap().round
}

#[test]
fn claims_to_be_next_to_everybody_depose_no_honest_leader() {
    run(Setup { delay_max: millis(60), ..Setup::new("pbft", 7) }, |cluster| {
        keep_paying(cluster, 6);
        let (leader, settled) = (cluster.leader().unwrap(), view(cluster, 0));
        for liar in cluster.others(&[leader]).into_iter().take(2) {
            lie_with(cluster, liar, |_, message| {
                let Message::Heartbeat(mut heartbeat) = message else { return None };
                heartbeat.ping.iter_mut().for_each(|ping| ping.distances.fill(Some(0)));
                Some(vec![Message::Heartbeat(heartbeat)])
            });
        }
        keep_paying(cluster, 15);
        assert_eq!(view(cluster, leader), settled);
    });
}

#[test]
fn a_leader_that_is_late_with_everything_but_never_times_out_is_replaced() {
    for delay in [200, 300] {
        evenly_spaced(4, |cluster| {
            keep_paying(cluster, 5);
            assert_eq!(
                (cluster.leader(), view(cluster, 1)),
                (Some(0), Round(0)),
                "it stays while it is on time"
            );
            cluster.impose(
                Rule::one_way(&[0], &[1, 2, 3], Effect::Delay(millis(delay))).only(&[Topic::Proposal]),
            );
            keep_paying(cluster, 2);
            assert_ne!(cluster.leader(), Some(0));
        });
    }
}

#[test]
fn a_leader_that_keeps_pausing_for_a_tenth_of_a_second_stays() {
    evenly_spaced(4, |cluster| {
        for _ in 0..30 {
            cluster.pause(0);
            keep_paying_for(cluster, millis(100));
            cluster.resume(0);
            keep_paying_for(cluster, millis(100));
        }
        assert_eq!(view(cluster, 1), Round(0));
    });
}

#[test]
fn batches_that_only_one_validator_gets_depose_no_honest_leader() {
    evenly_spaced(7, |cluster| {
        for liar in [5, 6] {
            let lie = |_: &mut liars::Pen, to: ValidatorId, message| match &message {
                Message::Batch(batch, _) if usize::from(batch.id().digest.0[0]) % 7 != to.index() => vec![],
                Message::Fetched(..) | Message::Bundle(_) => vec![],
                _ => vec![message],
            };
            cluster.corrupt(liar, Box::new(lie));
        }
        keep_paying(cluster, 15);
        assert_eq!(view(cluster, 0), Round(0));
    });
}

#[test]
fn a_leader_that_signs_twice_in_sight_of_one_validator_is_known_to_all_and_replaced() {
    evenly_spaced(7, |cluster| {
        let lie = |pen: &mut liars::Pen, to, truth: Message| {
            let mut rival = truth.clone();
            if to == id(3) && matches!(truth, Message::Vote { .. }) {
                pen.restate(&mut rival, |_, statement| statement.subject = Digest::ZERO);
            }
            vec![truth, rival]
        };
        cluster.corrupt(0, Box::new(lie));
        keep_paying(cluster, 2);
        assert_ne!(cluster.leader(), Some(0));
        for machine in cluster.honest() {
            let evidence = &cluster.status(machine).unwrap().evidence[0];
            assert_eq!(
                (evidence.first.signer, cluster.epoch().check_equivocation(evidence)),
                (id(0), Ok(()))
            );
        }
    });
}

#[test]
fn a_validator_that_never_votes_is_not_chosen_to_lead() {
    evenly_spaced(10, |cluster| {
        let (leader, transferees) = (cluster.leader().unwrap(), cluster.epoch().succession());
        transferees[1..3].iter().for_each(|transferee| cluster.corrupt(transferee.index(), liars::mute()));
        keep_paying(cluster, 1);
        cluster.kill(leader);
        cluster.run_for(millis(300));
        assert_eq!(cluster.leader(), Some(transferees[3].index()));
    });
}

/// How long the leader lasts from now, while everybody pays.
fn remaining_term(cluster: &mut Cluster) -> Duration {
    let (leader, began) = (cluster.leader(), cluster.now());
    while cluster.leader() == leader {
        assert!(cluster.now() - began < SOON, "the leader stays\n{cluster}");
        cluster.everyone().into_iter().for_each(|machine| drop(cluster.pay(machine)));
        cluster.run_until(millis(20), |cluster| cluster.leader() != leader);
    }
    cluster.now() - began
}

fn lose_proposals(cluster: &mut Cluster, from: MachineId) {
    cluster.impose(Rule::one_way(&[from], &cluster.everyone(), Effect::Lose).only(&[Topic::Proposal]));
}

#[test]
fn a_leader_whose_proposals_cannot_be_completed_goes_as_soon_as_one_that_proposes_nothing() {
    let mut idle_term = Duration::ZERO;
    evenly_spaced(7, |cluster| {
        lose_proposals(cluster, cluster.leader().unwrap());
        idle_term = remaining_term(cluster);
    });
    evenly_spaced(7, |cluster| {
        let leader = cluster.leader().unwrap();
        cluster.corrupt(leader, liars::withholder(Starved::Followers, ValidatorSet::default()));
        let term = remaining_term(cluster);
        assert!(term <= idle_term, "{term:?} against {idle_term:?}");
    });
}

#[test]
fn a_leader_that_is_in_touch_and_proposes_nothing_goes_as_soon_as_a_frozen_one() {
    let mut frozen_term = Duration::ZERO;
    evenly_spaced(7, |cluster| {
        cluster.impose(Rule::one_way(&[0], &cluster.everyone(), Effect::Lose));
        frozen_term = remaining_term(cluster);
    });
    evenly_spaced(7, |cluster| {
        lose_proposals(cluster, 0);
        let term = remaining_term(cluster);
        assert!(term <= frozen_term, "{term:?} against {frozen_term:?}");
    });
}

#[test]
fn a_stall_costs_one_change_of_leader_although_the_transferee_is_further_away() {
    let move_transferee_away = |cluster: &mut Cluster| {
        let transferee = cluster.epoch().succession()[1].index();
        cluster.impose(Rule::one_way(&[transferee], &cluster.everyone(), Effect::Delay(millis(20))));
    };
    evenly_spaced_but("pbft", 7, move_transferee_away, |cluster| {
        keep_paying(cluster, 1);
        let changes = |cluster: &Cluster| cluster.status(1).unwrap().counters.leader_changes;
        let before = changes(cluster);
        lose_proposals(cluster, 0);
        keep_paying(cluster, 6);
        assert_eq!(changes(cluster), before + 1);
    });
}

#[test]
fn a_validator_that_has_never_echoed_a_heartbeat_is_not_chosen_to_lead() {
    let deafen_transferee = |cluster: &mut Cluster| {
        lie_with(cluster, cluster.epoch().succession()[1].index(), |_, message| {
            let Message::Heartbeat(mut heartbeat) = message else { return None };
            heartbeat.echo = None;
            Some(vec![Message::Heartbeat(heartbeat)])
        });
    };
    evenly_spaced_but("pbft", 7, deafen_transferee, |cluster| {
        cluster.kill(0);
        cluster.run_for(seconds(2));
        assert_eq!(cluster.leader(), Some(cluster.epoch().succession()[2].index()));
    });
}

#[test]
fn a_leader_that_splits_the_votes_goes_without_a_timeout() {
    for protocol in ["pbft", "hotstuff"] {
        evenly_spaced_under(protocol, 7, |cluster| {
            cluster.run_for(seconds(1));
            let leader = cluster.leader().unwrap();
            let deceived = cluster.others(&[leader]).into_iter().take(3).map(id).collect();
            cluster.corrupt(leader, liars::equivocator(deceived, |rival| rival.batches.clear()));
            let term = remaining_term(cluster);
            assert!(term < millis(200), "{protocol}: {term:?}");
        });
    }
}

#[test]
fn withholders_do_not_succeed_one_another() {
    evenly_spaced(10, |cluster| {
        cluster.run_for(seconds(2));
        let transferees = cluster.epoch().succession();
        let row: ValidatorSet = transferees[..3].iter().copied().collect();
        row.iter().for_each(|liar| cluster.corrupt(liar.index(), liars::withholder(Starved::Followers, row)));
        remaining_term(cluster);
        assert_eq!(cluster.leader(), Some(transferees[3].index()));
    });
}

#[test]
fn a_new_leader_is_not_blamed_for_its_backlog_when_saturation_ends() {
    evenly_spaced(7, |cluster| {
        lose_proposals(cluster, cluster.leader().unwrap());
        remaining_term(cluster);
        let transferee = cluster.leader();
        cluster.everyone().into_iter().for_each(|machine| cluster.hang_disk(machine, millis(600)));
        keep_paying(cluster, 2);
        assert_eq!(cluster.leader(), transferee);
    });
}

/// The 4 that lead next among 13 under HotStuff, once links are old enough to be relied on.
fn next_four(cluster: &mut Cluster) -> ValidatorSet {
    cluster.run_for(seconds(2));
    let next = cluster.leader().unwrap();
    [0, 4, 8, 12].into_iter().map(|stride| id((next + stride) % 13)).collect()
}

#[test]
fn withholders_are_quarantined_although_nothing_commits() {
    evenly_spaced_under("hotstuff", 13, |cluster| {
        let row = next_four(cluster);
        for liar in row.iter().map(ValidatorId::index) {
            cluster.corrupt(liar, liars::withholder(Starved::Followers, row));
            cluster.pay(liar);
        }
        keep_paying(cluster, 2);
        let (round, certified) = (view(cluster, cluster.honest()[0]), cluster.newest().sequence);
        // Two rounds are always under way.
        assert!(round.0 - certified.0 - 2 <= 1, "more than one round was lost\n{cluster}");
    });
}

#[test]
fn a_payment_behind_four_withholders_settles_within_a_second() {
    evenly_spaced_under("hotstuff", 13, |cluster| {
        let row = next_four(cluster);
        for liar in row.iter().map(ValidatorId::index) {
            cluster.corrupt(liar, liars::withholder(Starved::Followers, row));
            cluster.pay(liar);
        }
        let payment = cluster.pay(cluster.honest()[0]);
        keep_paying_for(cluster, millis(850));
        assert!(cluster.is_final(&payment));
        keep_paying(cluster, 2);
        // The first leader proposes at once, so only the second shows what the other three withhold.
        let Some(Message::Vote { statement, .. }) = cluster.overheard.about(Topic::Seal).next_back() else {
            panic!("a payment has settled")
        };
        assert!(statement.slot.round.0 - statement.slot.sequence.0 <= 2, "more rounds were lost\n{cluster}");
    });
}

#[test]
fn a_quarantine_holds_while_liars_give_each_batch_to_one_honest_validator_and_all_claim_it() {
    evenly_spaced_under("hotstuff", 13, |cluster| {
        let row = next_four(cluster);
        let lie = move |_: &mut liars::Pen, to: ValidatorId, message| match &message {
            Message::Batch(batch, _)
                if !row.contains(to) && usize::from(batch.id().digest.0[0]) % 13 != to.index() =>
            {
                vec![]
            }
            _ => vec![message],
        };
        row.iter().for_each(|liar| cluster.corrupt(liar.index(), Box::new(lie)));
        keep_paying(cluster, 3);
        let before = fetched(cluster);
        keep_paying(cluster, 10);
        assert_eq!(fetched(cluster), before);
    });
}

#[test]
fn one_withholder_makes_leaders_wary_of_large_batches_from_all() {
    evenly_spaced(7, |cluster| {
        cluster.run_for(seconds(2));
        cluster.corrupt(5, liars::withholder(Starved::Followers, ValidatorSet::default()));
        keep_paying(cluster, 1);
        cluster.corrupt(6, liars::truthful());
        let (before, junk) = (fetched(cluster), batch_of(&cluster.largest_payment()));
        cluster.inject(6, id(cluster.leader().unwrap()), &Message::Batch(junk, BatchNumber::default()));
        let large = cluster.largest_payment();
        cluster.submit(1, &large);
        cluster.expect("an honest one commits", millis(600), |cluster| cluster.is_final(&large));
        cluster.run_for(millis(500));
        assert_eq!(fetched(cluster), before);
    });
}

/// Whom `machine` accuses of withholding while everybody pays for `span`.
fn accused_by(cluster: &mut Cluster, machine: MachineId, span: Duration) -> ValidatorSet {
    let accused = Rc::new(Cell::new(ValidatorSet::default()));
    let seen = accused.clone();
    lie_with(cluster, machine, move |_, message| {
        if let Message::Heartbeat(heartbeat) = message {
            seen.set(seen.get().iter().chain(heartbeat.withholders.iter()).collect());
        }
        None
    });
    keep_paying_for(cluster, span);
    accused.get()
}

#[test]
fn a_sender_that_has_paused_is_excused_for_one_stray_batch_and_no_more() {
    evenly_spaced_under("hotstuff", 7, |cluster| {
        cluster.pause(5);
        cluster.run_for(seconds(1));
        cluster.resume(5);
        cluster.run_for(seconds(4));
        for accused in [0, 1] {
            let mut stray = None;
            let withhold = move |_: &mut liars::Pen, to: ValidatorId, message| match &message {
                Message::Batch(batch, _) if to == id(6) && *stray.get_or_insert(batch.id()) == batch.id() => {
                    vec![]
                }
                _ => vec![message],
            };
            cluster.corrupt(5, Box::new(withhold));
            assert_eq!(accused_by(cluster, 6, seconds(1)).len(), accused);
        }
    });
}
