//! A lying leader makes blocks as fast as it can, and keeps them from a distant honest validator, which is then always
//! far behind. That must not let it censor another member.

use std::time::Duration;

use crate::fixture::*;

const LEADER: MachineId = 0;
const VICTIM: MachineId = 1;
const STARVED: MachineId = 3;
const KEPT_BACK: &[Topic] = &[Topic::Proposal, Topic::Vote, Topic::Seal, Topic::Batch, Topic::Other];

/// The leader's own clients keep it busy. Says whether it is `done` within `limit`.
fn race(cluster: &mut Cluster, limit: Duration, done: impl Fn(&Cluster) -> bool) -> bool {
    let end = cluster.now() + limit;
    while !done(cluster) && cluster.now() < end {
        cluster.pay(LEADER);
        cluster.run_for(millis(1));
    }
    done(cluster)
}

#[test]
fn a_leader_that_outruns_one_honest_validator_cannot_censor_another() {
    let mut cluster = quiet(Setup { seed: seed(), interval_floor: Duration::ZERO, ..lean("pbft", 4) });
    cluster.impose(Rule::between(&[STARVED], &cluster.others(&[STARVED]), Effect::Delay(millis(75))));
    cluster.run_for(seconds(5));
    assert_eq!(cluster.leader(), Some(LEADER));
    cluster.impose(Rule::one_way(&[LEADER], &[STARVED], Effect::Lose).only(KEPT_BACK));
    cluster.conspire(&[LEADER], &[Kind::Censor]);
    let lag = |cluster: &Cluster| cluster.newest().height.0 - cluster.height(STARVED).unwrap().0;
    assert!(race(&mut cluster, SOON, |cluster| lag(cluster) > 400), "nobody falls behind");

    let payment = cluster.pay(VICTIM);
    assert!(race(&mut cluster, SOON, |cluster| cluster.is_final(&payment)), "the payment waits\n{cluster}");
}

#[test]
fn a_leader_that_keeps_an_honest_validator_behind_is_replaced() {
    let mut cluster = quiet(Setup { seed: seed(), interval_floor: Duration::ZERO, ..lean("pbft", 4) });
    cluster.impose(Rule::between(&[STARVED], &cluster.others(&[STARVED]), Effect::Delay(millis(75))));
    cluster.run_for(seconds(5));
    assert_eq!(cluster.leader(), Some(LEADER));
    cluster.impose(Rule::one_way(&[LEADER], &[STARVED], Effect::Lose).only(KEPT_BACK));
    cluster.impose(Rule::one_way(&[1, 2], &[STARVED], Effect::Delay(millis(150))).only(&[Topic::Other]));
    assert!(race(&mut cluster, SOON, |cluster| !cluster.takes_submissions(STARVED)), "nobody falls behind");
    assert!(
        race(&mut cluster, 3 * SOON, |cluster| cluster.leader() != Some(LEADER)),
        "it leads on\n{cluster}"
    );
    cluster.settle(STARVED, &[STARVED], 4 * SOON);
}
