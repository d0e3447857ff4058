use std::time::Duration;

use switchyard_protocol::*;

const NEW_YORK: usize = 0;
const CHICAGO: usize = 2;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn wan5(one: ValidatorId, other: ValidatorId) -> Option<Duration> {
    static ROUND_TRIPS: std::sync::LazyLock<Vec<Vec<u64>>> = std::sync::LazyLock::new(|| {
        let wan: toml::Table = include_str!("../../../../wan5.toml").parse().unwrap();
        wan["round_trip_ms"].clone().try_into().unwrap()
    });
    Some(Duration::from_millis(ROUND_TRIPS[one.index() % 5][other.index() % 5]))
}

/// The region of the best leader's site, and its plan.
fn best(
    size: usize,
    eligible: impl Fn(&ValidatorId) -> bool,
    distance: impl Fn(ValidatorId, ValidatorId) -> Option<Duration>,
) -> (usize, Plan) {
    let committee = Committee::new(size);
    let validators: Vec<_> = committee.validators().collect();
    let map = Map::draw(committee, FaultModel::Byzantine, &validators, distance).unwrap();
    let eligible = committee.validators().filter(eligible).collect();
    let plans = map
        .sites()
        .iter()
        .map(|members| (members[0].index() % 5, map.plan(map.position(members[0]).unwrap(), eligible)));
    plans.min_by_key(|(_, plan)| plan.wait).unwrap()
}

fn seats(plan: Plan, region: usize) -> usize {
    plan.panel.unwrap().iter().filter(|member| member.index() % 5 == region).count()
}

#[test]
fn on_the_reference_map_chicago_leads_a_panel_of_chicago_new_york_and_a_spare() {
    let (leader, plan) = best(49, |_| true, wan5);
    assert_eq!((leader, seats(plan, NEW_YORK), seats(plan, CHICAGO)), (CHICAGO, 10, 10));
    assert_eq!(plan.panel.unwrap().len(), 21);
    // With 199, the two regions have members to spare. By hand, the five regions wait for 96, 110, 94, 122 and 140.5 ms.
    let (leader, plan) = best(199, |_| true, wan5);
    assert_eq!((leader, plan.wait.as_millis()), (CHICAGO, 133));
}

#[test]
fn without_a_panel_new_york_leads() {
    let (leader, plan) = best(49, |_| false, wan5);
    assert_eq!((leader, plan.panel), (NEW_YORK, None));
}

#[test]
fn a_panel_seats_only_eligible_validators() {
    let (_, plan) = best(49, |validator| validator.index() != CHICAGO, wan5);
    assert_eq!((seats(plan, NEW_YORK), seats(plan, CHICAGO)), (10, 9));
    assert!(!plan.panel.unwrap().contains(ValidatorId(CHICAGO as u16)));
}

#[test]
fn small_networks_and_networks_in_one_place_stay_wide() {
    for size in 1..=7 {
        assert_eq!(best(size, |_| true, wan5).1.panel, None, "{size} validators");
    }
    assert_eq!(best(49, |_| true, |_, _| Some(Duration::from_millis(1))).1.panel, None);
}

/// Three quarters of a wait are those of the remotest member, since one member can make the 99th percentile.
#[test]
fn the_remotest_member_counts() {
    let wait = |detour: u64| {
        let is_remote = |pair: [ValidatorId; 2]| u64::from(pair.contains(&ValidatorId(0)));
        let distance = |one, other| Some(Duration::from_millis(50 + detour * is_remote([one, other])));
        best(16, |_| false, distance).1.wait
    };
    assert!(wait(40) >= wait(0) + Duration::from_millis(30), "{:?}, {:?}", wait(40), wait(0));
}

#[test]
fn one_member_cannot_move_its_site_by_lengthening_its_round_trips() {
    let liar = ValidatorId(CHICAGO as u16);
    let lengthened = |one: ValidatorId, other: ValidatorId| {
        let is_lengthened =
            (one == liar || other == liar) && one.index() % 5 + other.index() % 5 == CHICAGO + 1;
        Some(wan5(one, other)? + Duration::from_millis(if is_lengthened { 200 } else { 0 }))
    };
    assert_eq!(best(49, |_| true, lengthened), best(49, |_| true, wan5));
}

#[test]
fn a_member_that_seems_very_far_away_does_not_end_the_panel() {
    let liar = ValidatorId(1);
    let far = |one, other| if one == liar || other == liar { Some(seconds(6)) } else { wan5(one, other) };
    assert!(best(49, |_| true, far).1.panel.is_some());
}

/// The hermits are next to their friend, which claims a site of its own, and 400 ms from everybody else.
#[test]
fn a_few_liars_that_seem_far_from_all_but_a_friend_do_not_draw_the_lead_to_it() {
    for (friend, hermits) in (0..5).flat_map(|region| [1, 4].map(|count| (ValidatorId(region), count))) {
        let is_hermit = |validator: ValidatorId| validator.0 >= 49 - hermits;
        let distance = |one, other| match (is_hermit(one), is_hermit(other), [one, other].contains(&friend)) {
            (true, true, _) => Some(Duration::ZERO),
            (false, false, false) => wan5(one, other),
            (false, false, true) => wan5(one, other).max(Some(Duration::from_millis(7))),
            (_, _, is_friend) => Some(Duration::from_millis(if is_friend { 7 } else { 400 })),
        };
        let committee = Committee::new(49);
        let everyone: Vec<_> = committee.validators().collect();
        let map = Map::draw(committee, FaultModel::Byzantine, &everyone, distance).unwrap();
        let wait = |leader| map.plan(map.position(leader).unwrap(), committee.validators().collect()).wait;
        let best_honest = (5..10).map(ValidatorId).map(wait).min().unwrap();
        assert!(
            best_honest < wait(friend),
            "{hermits} hermits and {friend}: {best_honest:?}, {:?}",
            wait(friend)
        );
    }
}

#[test]
fn liars_of_all_regions_cannot_pass_for_neighbours() {
    let is_liar = |validator: ValidatorId| validator.0 >= 33;
    let shortened =
        |one, other| if is_liar(one) && is_liar(other) { Some(Duration::ZERO) } else { wan5(one, other) };
    assert_eq!(best(49, |_| true, shortened), best(49, |_| true, wan5));
}

#[test]
fn a_site_full_of_liars_gains_nothing_more_by_seeming_ever_further_away() {
    let wait = |extra| {
        let is_far = |validator: ValidatorId| validator.index() % 5 == 3;
        let detour = |one, other| Duration::from_millis(if is_far(one) == is_far(other) { 0 } else { extra });
        best(49, |_| true, |one, other| Some(wan5(one, other)? + detour(one, other))).1.wait
    };
    assert_eq!(wait(150), wait(250));
}

#[test]
fn sightings_prolong_a_probation_and_only_a_relapse_makes_it_longer() {
    let (mut probation, at) = (Probation::default(), |second| Time(0) + seconds(second));
    let sightings = [0, 5, 20, 61].map(|second| {
        (probation.sight(at(second), seconds(10), seconds(100)), probation.remaining(at(second)).as_secs())
    });
    assert_eq!(sightings, [(true, 10), (false, 10), (true, 40), (true, 100)]);
}

#[test]
fn a_probation_grows_with_each_relapse_and_is_forgiven_in_time() {
    let (mut probation, mut now) = (Probation::default(), Time(0));
    for span in [1, 4, 16, 64].map(seconds) {
        probation.strike(now, seconds(1));
        assert_eq!(probation.remaining(now), span);
        now = now + span;
        assert!(!probation.holds(now));
    }
    now = now + seconds(4 * 60);
    probation.strike(now, seconds(1));
    assert_eq!(probation.remaining(now), seconds(1));
}
