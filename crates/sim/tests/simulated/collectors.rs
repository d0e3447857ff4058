//! Neighbours that take their quorums from a collector.

use std::time::Duration;

use switchyard_engine::wire::Message;

use crate::fixture::*;

const COLLECTOR: MachineId = 0;

/// Ten validators at one site, of which only the collector is sent any vote.
fn with_votes_for_the_collector_alone(protocol: &'static str, scenario: impl FnOnce(&mut Cluster, RuleId)) {
    run(Setup { delay_max: Duration::from_micros(50), ..Setup::new(protocol, 10) }, |cluster| {
        cluster.run_for(seconds(2));
        let rule = Rule::one_way(&cluster.everyone(), &cluster.others(&[COLLECTOR]), Effect::Lose);
        let cut = cluster.impose(rule.only(&[Topic::Vote, Topic::Seal]));
        scenario(cluster, cut);
    });
}

#[test]
fn a_collectors_quorums_stand_in_for_the_votes() {
    for protocol in ["pbft", "raft"] {
        with_votes_for_the_collector_alone(protocol, |cluster, _| all_settle(cluster, &cluster.everyone()));
    }
}

#[test]
fn the_votes_stand_in_for_a_collector_that_has_died() {
    with_votes_for_the_collector_alone("pbft", |cluster, cut| {
        cluster.lift(cut);
        cluster.kill(COLLECTOR);
        all_settle(cluster, &cluster.others(&[COLLECTOR]));
    });
}

#[test]
fn a_false_quorum_counts_for_nothing_and_convicts_its_collector() {
    let doctors: [fn(&mut Quorum); 3] = [
        |quorum| quorum.signatures.truncate(6),
        |quorum| quorum.signatures[1] = quorum.signatures[0],
        |quorum| quorum.statement.subject = Digest::ZERO,
    ];
    for doctor in doctors {
        with_votes_for_the_collector_alone("pbft", |cluster, cut| {
            let lies = lie_with(cluster, COLLECTOR, move |_, mut message| {
                let Message::Collected { quorum, .. } = &mut message else { return None };
                doctor(quorum);
                Some(vec![message])
            });
            let payment = cluster.pay(3);
            cluster.run_for(millis(300));
            assert!(lies.get() > 0 && !cluster.is_final(&payment));
            assert!(cluster.status(3).unwrap().peers[COLLECTOR].offences > 0);

            cluster.lift(cut);
            all_settle(cluster, &cluster.honest());
        });
    }
}
