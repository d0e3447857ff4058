//! Liars that want to lead, or to keep an honest validator from leading.

use switchyard_engine::wire::Message;

use crate::fixture::*;

/// PBFT, with every validator 60 ms from every other, there and back. The delay is there from the first
/// heartbeat, since validators take a later one for congestion.
fn evenly_spaced(validators: usize, scenario: impl FnOnce(&mut Cluster)) {
    let mut cluster = Cluster::start(Setup { delay_max: millis(1), ..Setup::new("pbft", validators) }, None);
    let everyone = cluster.everyone();
    cluster.impose(Rule::one_way(&everyone, &everyone, Effect::Delay(millis(30))));
    cluster.expect_voting(&everyone, SOON);
    cluster.settle(1, &everyone, SOON);
    scenario(&mut cluster);
    cluster.audit();
}

/// Has every validator pay every 50 ms.
fn keep_paying(cluster: &mut Cluster, span_seconds: u64) {
    for _ in 0..span_seconds * 20 {
        cluster.everyone().into_iter().for_each(|machine| drop(cluster.pay(machine)));
        cluster.run_for(millis(50));
    }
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
                heartbeat.reach_us = 0;
                Some(vec![Message::Heartbeat(heartbeat)])
            });
        }
        keep_paying(cluster, 15);
        assert_eq!(view(cluster, leader), settled);
    });
}

#[test]
fn a_leader_that_is_late_with_everything_but_never_times_out_is_replaced() {
    evenly_spaced(4, |cluster| {
        cluster.impose(Rule::one_way(&[0], &[1, 2, 3], Effect::Delay(millis(300))).only(&[Topic::Proposal]));
        keep_paying(cluster, 1);
        assert_eq!(cluster.leader(), Some(0));
        keep_paying(cluster, 1);
        assert_ne!(cluster.leader(), Some(0));
    });
}

#[test]
fn batches_that_only_one_validator_gets_depose_no_honest_leader() {
    evenly_spaced(7, |cluster| {
        for liar in [5, 6] {
            let lie = |_: &mut liars::Pen, to: ValidatorId, message| match &message {
                Message::Batch(batch) if usize::from(batch.id().digest.0[0]) % 7 != to.index() => vec![],
                Message::Fetched(_) => vec![],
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
