//! One liar says that it is far from everybody but its friend, which therefore seems the best placed to lead.

use switchyard_engine::wire::Message;

use crate::fixture::*;

/// In San Francisco, which is among the worst places to lead from.
const FRIEND: MachineId = 44;
const HERMIT: MachineId = 48;

/// Rewrites the distances in a ping of either, which are in tenths of a millisecond. The friend claims a site of its
/// own, the hermit is next to that, and 400 ms from everybody else.
fn befriend(message: &mut Message, sender: MachineId, [friend, hermit]: [MachineId; 2]) {
    let Message::Heartbeat(heartbeat) = message else { return };
    let Some(ping) = heartbeat.ping.as_mut().filter(|_| [friend, hermit].contains(&sender)) else { return };
    let (other, least) = if sender == friend { (hermit, 70) } else { (friend, 4000) };
    ping.distances.iter_mut().for_each(|distance| *distance = (*distance).max(Some(least)));
    ping.distances[other] = Some(70);
}

/// The liars do nothing else amiss.
fn leaders_before_and_after(protocol: &'static str) -> [MachineId; 2] {
    let mut cluster = on_wan5(protocol, seed());
    let honest = cluster.others(&[FRIEND, HERMIT]);
    cluster.run_for(seconds(6));
    let (wait_before, before) = (cluster.serve(&honest, seconds(1), SOON), cluster.leader().unwrap());
    for liar in [FRIEND, HERMIT] {
        lie_with(&mut cluster, liar, move |_, mut message| {
            befriend(&mut message, liar, [FRIEND, HERMIT]);
            Some(vec![message])
        });
    }
    let since = cluster.now();
    for _ in 0..200 {
        if cluster.leader() == Some(before) {
            cluster.run_for(millis(100));
        }
    }
    let changed = cluster.now() - since;
    cluster.run_for(seconds(10));
    let (wait_after, after) = (cluster.serve(&honest, seconds(1), SOON), cluster.leader().unwrap());
    println!(
        "{before} led for {changed:?} more, and then {after}; the longest wait went from {wait_before:?} to {wait_after:?}"
    );
    [before, after]
}

#[test]
fn two_liars_cannot_take_the_lead_by_the_distances_that_they_report() {
    let [before, after] = leaders_before_and_after("panel");
    assert_ne!(after, FRIEND, "the liar has deposed {before}");
}

#[test]
#[ignore = "slow"]
fn two_liars_cannot_take_the_lead_by_the_distances_that_they_report_under_pbft() {
    let [before, after] = leaders_before_and_after("pbft");
    assert_ne!(after, FRIEND, "the liar has deposed {before}");
}

/// In New York, which is nearly as good a place as Chicago.
const NEAR_FRIEND: MachineId = 45;

/// The `hermits` add `detour` to their round trips, or withdraw them, but for those to each other and their friend.
fn expect_no_move(hermits: &[MachineId], detour: Option<u16>) {
    let mut cluster = on_wan5("panel", seed());
    let liars = [hermits, &[NEAR_FRIEND]].concat();
    cluster.run_for(seconds(5));
    let round = |cluster: &Cluster| cluster.status(2).unwrap().round;
    let settled = round(&cluster);
    for &liar in &liars {
        let liars = liars.clone();
        lie_with(&mut cluster, liar, move |_, message| {
            let Message::Heartbeat(mut heartbeat) = message else { return None };
            let distances = heartbeat.ping.as_mut()?.distances.iter_mut().enumerate();
            for (_, distance) in distances.filter(|(to, _)| !liars.contains(to)) {
                *distance = match liar {
                    NEAR_FRIEND => (*distance).max(Some(70)),
                    _ => distance.zip(detour).map(|(distance, detour)| distance + detour),
                };
            }
            Some(vec![Message::Heartbeat(heartbeat)])
        });
    }
    cluster.run_for(seconds(9));
    assert_eq!(round(&cluster), settled, "{:?} leads", cluster.leader());
}

/// Fifteen, from London and Frankfurt.
fn europeans() -> Vec<MachineId> {
    (0..49).filter(|machine| [1, 3].contains(&(machine % 5))).take(15).collect()
}

#[test]
fn a_detour_that_a_true_member_might_have_does_not_move_a_settled_leader() {
    expect_no_move(&[HERMIT], Some(400));
}

#[test]
#[ignore = "slow"]
fn sixteen_liars_do_not_move_a_settled_leader_by_any_distances() {
    [Some(400), Some(3000), None].into_iter().for_each(|detour| expect_no_move(&europeans(), detour));
}

#[test]
fn a_leader_whose_own_round_trips_grow_is_replaced() {
    let mut cluster = evenly_spread("pbft", 7, millis(30));
    let (leader, everyone) = (cluster.leader().unwrap(), cluster.everyone());
    cluster.impose(Rule::one_way(&[leader], &everyone, Effect::Delay(millis(30))));
    cluster.expect("another leads", seconds(15), |cluster| cluster.leader().is_some_and(|its| its != leader));
}
