use super::*;
use crate::fixture::{peers_of, round_trip};

const NEW_YORK: ValidatorId = ValidatorId(0);
const LONDON: ValidatorId = ValidatorId(1);
const CHICAGO: ValidatorId = ValidatorId(2);
const FRANKFURT: ValidatorId = ValidatorId(3);

/// 49 validators after a second of heartbeats, each of which names `leader(beat)`.
fn settled(leader: impl Fn(u16) -> ValidatorId) -> Vec<Timetables> {
    let committee = Committee::new(49);
    let mut all: Vec<_> = committee.validators().map(|me| Timetables::new(me, committee)).collect();
    for beat in 0..10 {
        let now = Time(0) + ms(1000 + 100 * u64::from(beat));
        for me in committee.validators() {
            let (peers, pace) = (peers_of(me, committee, now), Pace::new(committee, Duration::ZERO));
            all[me.index()].refresh(now, Some(leader(beat)), 33, &peers, pace);
            if let Some(table) = all[me.index()].own() {
                peers.others().for_each(|peer| all[peer.index()].take(me, table));
            }
        }
    }
    all
}

#[test]
fn no_quorum_is_later_for_the_waiting() {
    let all = settled(|_| NEW_YORK);
    let table = |validator: ValidatorId| all[validator.index()].own().unwrap();
    let validators = || Committee::new(49).validators();
    assert_eq!(table(FRANKFURT).hears() + table(FRANKFURT).completes(Wave::Seals).unwrap(), ms(179));
    let mut waiting = 0;
    for (to, wave) in validators().flat_map(|to| [(to, Wave::Votes), (to, Wave::Seals)]) {
        let leeway = |from: ValidatorId| all[from.index()].leeways()[to.index()].votes[wave as usize];
        let arrival = |from| table(from).casts(wave).unwrap() + leeway(from) + round_trip(from, to) / 2;
        assert_eq!(ranked(validators().map(arrival), 33), table(to).completes(wave));
        waiting += validators().filter(|&from| !leeway(from).is_zero()).count();
    }
    assert!(waiting > 2 * 49 * 49 * 3 / 4, "only {waiting} votes may wait");
}

#[test]
fn the_leader_gets_batches_at_once_and_leaves_only_those_of_near_senders() {
    let all = settled(|_| NEW_YORK);
    assert!(all.iter().all(|its| its.leeways()[NEW_YORK.index()].batch.is_zero()));
    let ripens = [CHICAGO, LONDON, FRANKFURT].map(|source| !all[NEW_YORK.index()].ripening(source).is_zero());
    assert_eq!(ripens, [true, false, false]);
}

#[test]
fn no_vote_waits_while_leaders_rotate() {
    let all = settled(ValidatorId);
    assert!(all.iter().flat_map(Timetables::leeways).all(|leeway| leeway.votes == [Duration::ZERO; 2]));
}

#[test]
fn a_false_timetable_delays_nothing_for_long() {
    let (committee, now) = (Committee::new(49), Time(0) + ms(2000));
    let (mut victim, pace) = (settled(|_| NEW_YORK).swap_remove(0), Pace::new(committee, Duration::ZERO));
    for liar in (1..49).step_by(3) {
        victim.take(ValidatorId(liar), Timetable::new(NEW_YORK, Duration::MAX, [Some(Duration::MAX); 2]));
    }
    victim.refresh(now, Some(NEW_YORK), 33, &peers_of(NEW_YORK, committee, now), pace);
    let waits = victim.leeways().iter().flat_map(|leeway| [leeway.votes[0], leeway.votes[1], leeway.batch]);
    let longest = waits.chain(committee.validators().map(|source| victim.ripening(source))).max();
    assert!(longest.unwrap() <= pace.leeway_max() + ms(1));
}
