use super::*;
use crate::fixture::peers_of;

const START: Time = Time(1_000_000);

/// Validators on the reference network, after some heartbeats. `spoil` changes what each knows of its peers.
fn settled(size: usize, steady: bool, spoil: impl Fn(&mut Peers)) -> Vec<Collectors> {
    let committee = Committee::new(size);
    let mut all: Vec<_> = committee.validators().map(|me| Collectors::new(me, committee)).collect();
    for me in committee.validators().chain(committee.validators()) {
        let mut peers = peers_of(me, committee, START);
        spoil(&mut peers);
        all[me.index()].refresh(START, steady, &peers, Pace::new(committee, Duration::ZERO));
        let own = all[me.index()].own();
        peers.others().for_each(|peer| all[peer.index()].take(me, own));
    }
    all
}

fn collecting(all: &[Collectors]) -> Vec<u16> {
    all.iter().filter(|its| its.own() == its.me).map(|its| its.me.0).collect()
}

#[test]
fn each_region_of_a_large_network_shares_a_few_collectors() {
    let all = settled(199, true, |_| {});
    assert_eq!(collecting(&all), [0, 1, 2, 3, 4, 100, 101, 102, 103, 104]);
    for its in &all {
        assert_eq!(its.own().0 % 5, its.me.0 % 5);
        assert_eq!(all[its.own().index()].served().any(|served| served == its.me), its.own() != its.me);
    }
}

#[test]
fn all_take_their_own_votes_in_a_small_network_and_while_leaders_rotate() {
    assert_eq!(collecting(&settled(25, true, |_| {})).len(), 25);
    assert_eq!(collecting(&settled(199, false, |_| {})).len(), 199);
}

#[test]
fn an_older_release_or_a_convict_collects_for_nobody() {
    let all = settled(100, true, |peers| {
        peers[ValidatorId(0)].version = "0.2.0".into();
        peers.convict(START, ValidatorId(1), &"a test");
    });
    assert_eq!([10, 11].map(|index| all[index].own().0), [5, 6]);
}

#[test]
fn a_collector_is_kept_only_while_it_is_mostly_first() {
    let (committee, mut served) = (Committee::new(100), settled(100, true, |_| {}).swap_remove(5));
    let mut after_trial = |trial: u32, first: [bool; 3]| {
        first.into_iter().for_each(|collected| served.count_quorum(collected));
        let now = START + TRIAL * trial;
        served.refresh(now, true, &peers_of(served.me, committee, now), Pace::new(committee, Duration::ZERO));
        served.own().0
    };
    assert_eq!(after_trial(1, [true, false, true]), 0);
    assert_eq!(after_trial(2, [false, true, false]), 5);
    assert_eq!(after_trial(3, [true; 3]), 5);
}
