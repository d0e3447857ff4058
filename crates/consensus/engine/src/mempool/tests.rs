//! One validator of four, with the others' heartbeats written by hand.

use switchyard_types::{Digest, ProposalContent, Round, Sequence};

use super::deadline::Missed;
use super::*;
use crate::tuning::{LEADER_SLACK, TICK};
use crate::{Output, ms};

const ANSWER_TIME: Duration = Duration::from_millis(300);
const ME: ValidatorId = ValidatorId(0);
const ORIGIN: ValidatorId = ValidatorId(1);
const OTHER: ValidatorId = ValidatorId(2);
const LIAR: ValidatorId = ValidatorId(3);
const SHARE_BYTES: usize = 1 << 20;
const TRIP: Duration = ms(100);
const FIRST: BatchNumber = BatchNumber(1);

fn committee() -> Committee {
    Committee::new(4)
}

fn mempool() -> Mempool {
    Mempool::new(ME, committee(), SHARE_BYTES, 1)
}

fn outlook(now: Time) -> Outlook {
    let near = Committee::new(7).validators().collect();
    Outlook { network_time: Timestamp(0), now, near, round_trip: TRIP, trip: TRIP, quorum: 3, liars_max: 1 }
}

fn idle() -> Progress {
    Progress {
        proposed: Set::default(),
        ready_bytes: 0,
        is_held_up: false,
        is_strained: false,
        lacks_shards: false,
        is_steady: true,
        awaited: Vec::new(),
        block_due_after: None,
    }
}

/// Its filling decodes as no order, so it costs its bytes.
fn batch(number: u16, bytes: usize) -> Batch {
    Batch::new(number.to_le_bytes().into_iter().chain(std::iter::repeat(u8::MAX)).take(bytes).collect())
        .unwrap()
}

fn hold(mempool: &mut Mempool, source: ValidatorId, batch: Batch) -> BatchRef {
    let id = batch.id();
    assert_ne!(mempool.add(Time(0), batch, source, Some(source)), Arrival::NoRoom);
    mempool.pool.get_mut(id).unwrap().checked = true;
    BatchRef { id, source }
}

fn hear(mempool: &mut Mempool, from: &[ValidatorId], batch: BatchRef, available: bool) {
    let heartbeat = Heartbeat { overdue: vec![Overdue { batch, available }], ..Heartbeat::default() };
    from.iter().for_each(|&from| mempool.take_heartbeat(from, &heartbeat));
    mempool.review(&outlook(Time(0)), committee().validators().collect());
}

fn quarantine(mempool: &mut Mempool, sender: ValidatorId) {
    let heartbeat = Heartbeat { withholders: [sender].into_iter().collect(), ..Heartbeat::default() };
    [ORIGIN, OTHER].iter().for_each(|&from| mempool.take_heartbeat(from, &heartbeat));
    mempool.review(&outlook(Time(0)), committee().validators().collect());
}

fn commit(pool: &mut Pool, batch: BatchRef) {
    pool.pin(batch.id);
    pool.commit(batch.id, Height(0));
}

/// How long it takes, looking every tick, until `is_missed`. None if that takes over ten seconds.
fn time_until(mut is_missed: impl FnMut(Time) -> bool) -> Option<Duration> {
    (1..200).map(|tick| TICK * tick).find(|&span| is_missed(Time(0) + span))
}

fn own_since(since: Time) -> [Pending; 1] {
    let work = Work::Own(batch(since.0 as u16, 2).id());
    [Pending { work, since, trip: TRIP, backlog_bytes: 0, is_proposed: false }]
}

#[test]
fn a_small_batch_is_checked_and_proposed_before_a_backlog() {
    let mut mempool = mempool();
    for number in 0..4 {
        mempool.add(Time(0), batch(number, BATCH_BYTES_MAX), LIAR, Some(LIAR));
    }
    let small = batch(9, 100);
    mempool.add(Time(0), small.clone(), ORIGIN, Some(ORIGIN));
    let Output::Check { batches, .. } = mempool.checker.start(Time(0), &mempool.pool) else { panic!() };
    assert_eq!(batches, std::slice::from_ref(&small));

    let backlog: Vec<_> =
        (0..4).map(|number| hold(&mut mempool, LIAR, batch(number, BATCH_BYTES_MAX))).collect();
    let small = hold(&mut mempool, ORIGIN, small);
    assert_eq!(mempool.select(Set::default(), 0, None), [&[small], &backlog[..]].concat());
}

/// How many batches each job takes that is due at once, if so many of 64 KiB wait, of which a proposal awaits the first `pinned`.
fn jobs(is_awaited: bool, waiting: u16, pinned: u16) -> Vec<usize> {
    let (mut mempool, now) = (mempool(), Time(0));
    mempool.checker = checker::Checker::new(usize::MAX);
    mempool.checker.rhythm = checker::Rhythm { spacing: TICK, is_awaited };
    for (number, batch) in (0..waiting).map(|number| (number, batch(number, 64 << 10))) {
        if number < pinned {
            mempool.pool.pin(batch.id());
        }
        assert!(mempool.add(now, batch, ORIGIN, Some(ORIGIN)) == Arrival::New);
    }
    if pinned > 0 {
        mempool.checker.hurry();
    }
    let next = || {
        mempool.checker.due().filter(|due| *due <= now)?;
        let Output::Check { batches, .. } = mempool.checker.start(now, &mempool.pool) else { panic!() };
        Some(batches.len())
    };
    std::iter::from_fn(next).collect()
}

#[test]
fn jobs_that_others_await_are_short_unless_there_is_a_backlog() {
    assert_eq!(jobs(true, 5, 0), [2, 2]);
    assert_eq!(jobs(true, 40, 40)[..3], [8, 8, 6]);
}

#[test]
fn other_jobs_fill_up_but_a_proposal_waits_only_for_its_own_batches() {
    assert_eq!([jobs(false, 7, 0), jobs(false, 9, 0), jobs(false, 7, 3)], [vec![], vec![8], vec![3]]);
}

#[test]
fn a_stream_of_small_batches_cannot_keep_a_large_one_out() {
    let mut mempool = mempool();
    let large = hold(&mut mempool, ORIGIN, batch(0, 100_000));
    let passed = (1..100).take_while(|&number| {
        hold(&mut mempool, LIAR, batch(number, 10_000));
        let first = mempool.pool.select(Set::default(), 100_000, |_, _| true)[0];
        commit(&mut mempool.pool, first);
        first != large
    });
    assert_eq!(passed.count(), 9);
}

#[test]
fn a_share_bounds_loose_batches_even_when_a_fork_hands_them_back() {
    let mut mempool = mempool();
    let pinned = hold(&mut mempool, LIAR, batch(0, BATCH_BYTES_MAX));
    mempool.pool.pin(pinned.id);
    let add = |number| mempool.pool.add(Time(0), batch(number, BATCH_BYTES_MAX), Some(LIAR));
    assert_eq!((1..20).map(add).filter(|arrival| *arrival == Arrival::New).count(), 7);
    mempool.pool.unpin(pinned.id);
    assert!(mempool.pool.get(pinned.id).is_none());
    mempool.sweep(Time(0) + ms(11_000));
    assert_eq!(mempool.pool.loose_bytes(), 0);
}

#[test]
fn a_copy_from_a_sender_in_quarantine_does_not_hold_up_the_original() {
    let mut mempool = mempool();
    quarantine(&mut mempool, LIAR);
    hold(&mut mempool, LIAR, batch(0, 100));
    assert_eq!(mempool.select(Set::default(), 0, None), []);
    let original = hold(&mut mempool, ORIGIN, batch(0, 100));
    assert_eq!(mempool.select(Set::default(), 0, None), [original]);
}

#[test]
fn whatever_a_follower_counts_as_owed_the_leader_fetches_and_proposes_despite_liars() {
    let (mut leader, hidden) = (mempool(), batch(99, BATCH_BYTES_MAX));
    let named = BatchRef { id: hidden.id(), source: LIAR };
    quarantine(&mut leader, LIAR);
    (0..7).for_each(|number| _ = hold(&mut leader, LIAR, batch(number, BATCH_BYTES_MAX)));
    hear(&mut leader, &[ORIGIN, OTHER], named, false);
    assert!(leader.asks(&outlook(Time(0)), ANSWER_TIME, true).is_empty());

    // The follower has also heard the liar, which tells the leader nothing.
    hear(&mut leader, &[ORIGIN, OTHER], named, true);
    let asks = [Time(0), Time(0) + ANSWER_TIME].map(|now| leader.asks(&outlook(now), ANSWER_TIME, true));
    let mut asked = Vec::from_iter(asks.into_iter().flat_map(BTreeMap::into_keys));
    asked.sort();
    assert_eq!(asked, [ORIGIN, OTHER]);
    assert!(leader.add_reported(&outlook(Time(0)), &hidden, OTHER, FIRST));
    leader.pool.get_mut(named.id).unwrap().checked = true;
    hear(&mut leader, &[], named, true);
    assert_eq!(leader.select(Set::default(), 0, None), [named]);
    assert!(leader.pool.loose_bytes() <= SHARE_BYTES);
}

fn hold_numbered(mempool: &mut Mempool, source: ValidatorId, number: u16) -> BatchRef {
    let held = hold(mempool, source, batch(number, 100));
    mempool.pool.sort_in(held, BatchNumber(number.into()));
    held
}

#[test]
fn batches_are_proposed_by_their_numbers_and_none_waits_for_one_that_is_missing() {
    let mut leader = mempool();
    let [fifth, second, third] = [5, 2, 3].map(|number| hold_numbered(&mut leader, ORIGIN, number));
    assert_eq!(leader.select(Set::default(), 0, None), [second, third, fifth]);
}

#[test]
fn no_number_puts_a_batch_before_one_that_the_leader_may_owe() {
    let mut leader = mempool();
    let owed = hold_numbered(&mut leader, LIAR, 999);
    hear(&mut leader, &[ORIGIN, OTHER], owed, true);
    let pushy = hold_numbered(&mut leader, LIAR, 1);
    assert_eq!(leader.select(Set::default(), 0, None), [owed, pushy]);
}

#[test]
fn a_batch_counts_against_the_leader_only_once_a_quorum_calls_it_available() {
    let missed_after = |available| {
        let mut follower = mempool();
        let named = hold(&mut follower, ORIGIN, batch(0, 100));
        hear(&mut follower, &[ORIGIN, OTHER, LIAR], named, available);
        time_until(|now| follower.is_neglected(&outlook(now), &idle()))
    };
    assert_eq!((missed_after(false), missed_after(true)), (None, Some(ms(500))));
}

#[test]
fn starved_machines_excuse_a_leader_that_passes_over_one_origin_only_under_load() {
    let missed_after = |bytes_a_tick| {
        let mut follower = mempool();
        let named = hold(&mut follower, ORIGIN, batch(0, 100));
        hear(&mut follower, &[ORIGIN, OTHER, LIAR], named, true);
        time_until(|now| {
            follower.load.commit(now, bytes_a_tick, 0);
            follower.is_neglected(&outlook(now), &Progress { is_strained: true, ..idle() })
        })
    };
    assert_eq!((missed_after(1 << 10), missed_after(1 << 20)), (Some(ms(500)), None));
}

#[test]
fn private_batches_push_no_other_origin_out_of_a_heartbeat() {
    let mut follower = mempool();
    quarantine(&mut follower, LIAR);
    (0..1000).for_each(|number| _ = hold(&mut follower, LIAR, batch(number, 100)));
    let batch = hold(&mut follower, ORIGIN, batch(1000, 100));
    hear(&mut follower, &[ORIGIN], batch, false);
    let (reports, _) = follower.report(&outlook(Time(0)), &idle(), Height(0));
    assert_eq!(
        (reports[0], reports.len()),
        (Overdue { batch, available: false }, 1 + REPORTS_PER_ORIGIN_MAX)
    );
}

#[test]
fn what_an_origin_in_quarantine_reports_is_reported_in_whatever_order_it_came() {
    let mut follower = mempool();
    quarantine(&mut follower, LIAR);
    let batches: Vec<_> = (0..20).map(|number| hold(&mut follower, LIAR, batch(number, 100))).collect();
    hear(&mut follower, &[LIAR], batches[19], false);
    assert_eq!(follower.report(&outlook(Time(0)), &idle(), Height(0)).0[0].batch, batches[19]);
}

#[test]
fn a_late_batch_of_ones_own_counts_only_while_another_honest_validator_may_be_waiting() {
    let missed_after = |others: &[ValidatorId]| {
        let mut follower = mempool();
        hold(&mut follower, ME, batch(0, 100));
        follower.report(&outlook(Time(0) + ms(200)), &idle(), Height(0));
        hear(&mut follower, others, BatchRef { id: batch(1, 100).id(), source: ORIGIN }, false);
        time_until(|now| follower.is_neglected(&outlook(now), &idle()))
    };
    assert_eq!((missed_after(&[]), missed_after(&[ORIGIN])), (None, Some(ms(300))));
}

#[test]
fn one_delay_is_forgiven_and_the_same_delay_every_time_is_not() {
    let missed_after = |late_until: Duration| {
        let (mut deadline, mut waiting) = (Deadline::new(committee()), Vec::new());
        time_until(|now| {
            waiting.extend((now - Time(0) < late_until).then_some(now));
            waiting.retain(|&since| now - since <= TRIP + ms(150));
            deadline.check(now, TRIP, Excuse::Pause, waiting.iter().flat_map(|&since| own_since(since))).own
        })
    };
    assert_eq!(missed_after(ms(100)), None);
    assert!(missed_after(Duration::MAX).is_some_and(|span| span < ms(5000)));
}

#[test]
fn other_work_excuses_a_leader_only_until_its_turns_are_used_up() {
    let missed_after = |batches_a_tick: usize| {
        let (mut deadline, id) = (Deadline::new(committee()), batch(0, BATCH_BYTES_MAX).id());
        let content = ProposalContent {
            parent: Digest::ZERO,
            sequence: Sequence(1),
            round: Round(0),
            proposer: LIAR,
            time: Timestamp(0),
            memo: Vec::new(),
            batches: vec![BatchRef { id, source: LIAR }; batches_a_tick],
        };
        let proposal = Proposal::new(content);
        time_until(|now| {
            deadline.note_proposal(proposal.batch_bytes());
            deadline.check(now, TRIP, Excuse::Busy, own_since(Time(0))).own
        })
    };
    let idle_span = TRIP + LEADER_SLACK;
    assert!(missed_after(0).is_some_and(|span| (idle_span * 4..idle_span * 8).contains(&span)));
    assert!(
        missed_after(PIPELINE_BYTES_MAX / BATCH_BYTES_MAX / 4).is_some_and(|span| span < idle_span + TICK)
    );
}

#[test]
fn only_a_view_change_starts_the_clock_again_and_a_pause_of_ones_own_does_not_run_it() {
    let missed_after = |rounds: [u64; 2], next_leader| {
        let mut deadline = Deadline::new(committee());
        time_until(|now| {
            let (leader, round) = if now.0 < 300_000 { (LIAR, rounds[0]) } else { (next_leader, rounds[1]) };
            deadline.observe_leader(now, leader, Round(round));
            deadline.note_commit();
            deadline.check(now, TRIP, Excuse::Pause, own_since(Time(0))).own
        })
    };
    assert_eq!(missed_after([5, 0], LIAR), Some(ms(350)), "a new epoch begins in round 0");
    assert_eq!(missed_after([5, 6], LIAR), Some(ms(600)));
    assert_eq!(missed_after([5, 6], OTHER), Some(ms(600)));
    let after_pause =
        Deadline::new(committee()).check(Time(0) + ms(5000), TRIP, Excuse::Pause, own_since(Time(0)));
    assert_eq!(after_pause, Missed::default());
}

#[test]
fn a_validator_whose_own_ticks_are_late_allows_its_leader_more() {
    let missed_after = |delay: Duration| {
        let mut deadline = Deadline::new(committee());
        let mut spans = (1..100).map(|tick| (TICK + delay) * tick);
        spans.find(|&span| deadline.check(Time(0) + span, TRIP, Excuse::Pause, own_since(Time(0))).own)
    };
    assert_eq!((missed_after(ms(0)), missed_after(ms(20))), (Some(ms(300)), Some(ms(420))));
}

fn sample(bytes: usize, stay_max: Duration, is_queued: bool) -> Sample {
    Sample { bytes, stay_max, lateness: ms(is_queued.into()), has_backlog: is_queued }
}

#[test]
fn a_window_loses_its_spare_bytes_only_while_a_queue_lasts() {
    let (mut window, mut now) = (Window::default(), Time(0) + ms(5000));
    let mut spare_after = |span_ms: u32, is_queued| {
        for _ in 0..span_ms / 10 {
            now = now + ms(10);
            window.commit(now, sample(0, ms(300), is_queued));
        }
        window.bytes(1000, Some(10))
    };
    assert_eq!([spare_after(200, true), spare_after(100, true)], [1000, 10]);
    assert_eq!([spare_after(900, false), spare_after(100, false)], [10, 1000]);
}

/// Only a commit widens the window again.
#[test]
fn a_congested_pipeline_that_has_drained_takes_a_batch_of_the_largest_size() {
    let mut mempool = mempool();
    for now in (1..300).map(|step| Time(0) + ms(10 * step)) {
        mempool.load.commit(now, 2_500, 0);
        mempool.pipeline.commit(now, sample(2_500, 2 * TRIP + QUEUEING_MAX, true));
    }
    let largest = hold(&mut mempool, ORIGIN, batch(1, BATCH_BYTES_MAX));
    assert_eq!(mempool.select(Set::default(), 0, None), [largest]);
}

/// Otherwise this validator would never report it, and the leader would never owe it.
#[test]
fn copies_of_a_proposed_batch_do_not_keep_it_out_of_its_origins_queue() {
    let (mut mempool, batch) = (mempool(), batch(1, 100));
    mempool.pool.pin(batch.id());
    let [.., true_origin] = [LIAR, OTHER, ORIGIN].map(|source| hold(&mut mempool, source, batch.clone()));
    assert!(mempool.pool.is_queued(true_origin));
}

#[test]
fn an_origins_first_report_is_reported_first_whatever_order_its_batches_came_in() {
    let mut mempool = mempool();
    let batches: Vec<_> = (0..20).map(|number| hold(&mut mempool, ORIGIN, batch(number, 100))).collect();
    batches.iter().for_each(|batch| hear(&mut mempool, &[ORIGIN, OTHER], *batch, true));
    assert_eq!(mempool.report(&outlook(Time(0)), &idle(), Height(0)).0[0].batch, batches[19]);
}

fn hear_holdings(mempool: &mut Mempool, from: &[ValidatorId], holdings: &[Holdings]) {
    let heartbeat = Heartbeat { holdings: holdings.to_vec(), ..Heartbeat::default() };
    from.iter().for_each(|&from| mempool.take_heartbeat(from, &heartbeat));
    mempool.review(&outlook(Time(0)), committee().validators().collect());
}

/// The holdings of a follower that holds the liar's `batches` and their manifest, once they are available.
fn holdings_of(follower: &mut Mempool, batches: &[Batch]) -> Vec<Holdings> {
    let manifest = batches.iter().map(|batch| hold(follower, LIAR, batch.clone()).id).collect();
    follower.take_manifest(LIAR, manifest, Some(Time(0)));
    let [_, holdings] = [(); 2].map(|()| {
        assert!(follower.owed(&outlook(Time(0))).is_empty());
        let (_, holdings) = follower.report(&outlook(Time(0)), &idle(), Height(0));
        hear_holdings(follower, &[OTHER, LIAR], &holdings);
        holdings
    });
    holdings
}

#[test]
fn whatever_a_manifest_makes_owed_the_leader_fetches_and_proposes_despite_a_rival_manifest() {
    let (mut follower, mut leader, now) = (mempool(), mempool(), outlook(Time(0)));
    let batches: Vec<_> = (0..500).map(|number| batch(number, 100)).collect();
    let holdings = holdings_of(&mut follower, &batches);
    assert_eq!(follower.owed(&now).len(), 500);

    quarantine(&mut leader, LIAR);
    hear_holdings(&mut leader, &[ORIGIN, OTHER], &holdings);
    let request = Request::Manifest { origin: LIAR, digest: holdings[0].manifest };
    let asked = leader.manifest_asks(&now);
    assert!([ORIGIN, OTHER].iter().all(|&holder| asked.contains(&(holder, request.clone()))));
    leader.take_manifest(LIAR, follower.manifests().get(LIAR, holdings[0].manifest).unwrap().clone(), None);
    leader.take_manifest(LIAR, vec![batch(999, 100).id()], Some(Time(0)));
    assert_eq!(Vec::from_iter(leader.asks(&now, ANSWER_TIME, true).values().map(Vec::len)), [500, 500]);
    for batch in &batches {
        assert!(leader.add_reported(&now, batch, OTHER, FIRST));
        leader.pool.get_mut(batch.id()).unwrap().checked = true;
    }
    hear_holdings(&mut leader, &[], &[]);
    assert_eq!(leader.select(Set::default(), 0, None).len(), 500);
}

#[test]
fn a_flood_of_manifests_and_holdings_stays_within_its_term_of_the_budget() {
    let (mut victim, len) = (mempool(), manifests::len_max(committee()));
    let mut all_holdings = Vec::new();
    for number in 0..40 {
        let manifest: Vec<_> = (0..len as u16).map(|place| batch(number + place, 2).id()).collect();
        victim.take_manifest(LIAR, manifest.repeat(50), Some(Time(0)));
        victim.take_manifest(LIAR, manifest.clone(), Some(Time(0)));
        hold(&mut victim, LIAR, batch(number, 2));
        all_holdings.extend(victim.report(&outlook(Time(0)), &idle(), Height(0)).1);
        hear_holdings(&mut victim, &[ORIGIN, OTHER, LIAR], &all_holdings);
        (0..40).for_each(|origin| victim.take_manifest(ValidatorId(origin), manifest.clone(), None));
    }
    let bytes = victim.manifests().bytes();
    assert!((len * size_of::<BatchId>()..manifests::bytes_per_origin_max(committee())).contains(&bytes));
}

#[test]
fn the_batches_of_a_manifest_do_not_displace_each_other_from_a_full_share() {
    let (mut leader, now) = (mempool(), outlook(Time(0)));
    let batches: Vec<_> = (0..500).map(|number| batch(number, 100)).collect();
    let holdings = holdings_of(&mut mempool(), &batches);
    quarantine(&mut leader, LIAR);
    let mut decoys = (1000..).map(|number| batch(number, 100));
    decoys.find(|decoy| leader.add(Time(0), decoy.clone(), LIAR, Some(LIAR)) == Arrival::NoRoom);
    hear_holdings(&mut leader, &[ORIGIN, OTHER], &holdings);
    leader.take_manifest(LIAR, batches.iter().map(Batch::id).collect(), None);
    batches.iter().for_each(|batch| assert!(leader.add_reported(&now, batch, OTHER, FIRST)));
    assert_eq!(batches.iter().filter(|batch| leader.pool.get(batch.id()).is_some()).count(), 500);
}

#[test]
fn a_leader_asks_once_for_a_batch_that_a_manifest_repeats() {
    let (mut leader, batches) = (mempool(), vec![batch(0, 100); 500]);
    hear_holdings(&mut leader, &[ORIGIN, OTHER], &holdings_of(&mut mempool(), &batches));
    leader.take_manifest(LIAR, batches.iter().map(Batch::id).collect(), None);
    assert_eq!(
        Vec::from_iter(leader.asks(&outlook(Time(0)), ANSWER_TIME, true).values().map(Vec::len)),
        [1, 1]
    );
}

/// When work is first overdue, if the liar lists one queue in a new manifest `every` so many ticks.
fn overdue_with_a_new_manifest(every: u16) -> Option<Duration> {
    let (mut follower, batches) = (mempool(), Vec::from_iter((0..20).map(|number| batch(number, 100))));
    holdings_of(&mut follower, &batches);
    let mut ticks = 0..;
    time_until(|now| {
        let filler = batch(1000 + ticks.next().unwrap() / every, 100);
        follower.take_manifest(LIAR, batches.iter().chain([&filler]).map(Batch::id).collect(), Some(now));
        let (_, holdings) = follower.report(&outlook(now), &idle(), Height(0));
        hear_holdings(&mut follower, &[OTHER, LIAR], &holdings);
        let owed = follower.owed(&outlook(now));
        assert_eq!(owed.len(), 20);
        follower.arrears.check(now, TRIP, Duration::ZERO, owed);
        follower.arrears.overdue.is_some()
    })
}

#[test]
fn manifests_that_change_before_a_leader_can_fetch_them_make_nothing_overdue() {
    assert_eq!(overdue_with_a_new_manifest(2), None);
    assert!(overdue_with_a_new_manifest(u16::MAX).is_some());
}

#[test]
fn missing_shards_give_a_leader_one_fetch_more_and_no_longer() {
    let missed_after = |lacks_shards| {
        let mut follower = mempool();
        let named = hold(&mut follower, ORIGIN, batch(0, 100));
        hear(&mut follower, &[ORIGIN, OTHER, LIAR], named, true);
        time_until(|now| follower.is_neglected(&outlook(now), &Progress { lacks_shards, ..idle() }))
    };
    assert_eq!((missed_after(false), missed_after(true)), (Some(ms(500)), Some(ms(650))));
}

#[test]
fn a_change_of_view_leaves_the_windows_and_the_load_as_they_were() {
    let (mut mempool, later) = (mempool(), Time(0) + ms(700));
    mempool.own_window.commit(Time(0), sample(4 << 20, ms(300), false));
    mempool.load.commit(Time(0), 4 << 20, 4 << 20);
    let before = (mempool.room(Time(0)), mempool.load.last_weight());
    mempool.end_outage();
    mempool.own_window.commit(later, sample(0, ms(300), true));
    mempool.load.commit(later, 0, 0);
    assert_eq!((mempool.room(later), mempool.load.last_weight()), before);
}

#[test]
fn a_heavy_load_excuses_a_leader_for_late_batches_only_towards_origins_that_send_much() {
    let neglected_after = |own_bytes| {
        let (mut mempool, mut number) = (mempool(), 0);
        for origin in [ORIGIN, OTHER] {
            hear(&mut mempool, &[origin], BatchRef { id: batch(origin.0, 3).id(), source: origin }, false);
        }
        time_until(|now| {
            number += 1;
            mempool.pool.add(now, batch(number, own_bytes), Some(ME));
            if number > 10 {
                commit(&mut mempool.pool, BatchRef { id: batch(number - 10, own_bytes).id(), source: ME });
            }
            mempool.load.commit(now, 400_000, own_bytes);
            mempool.is_neglected(&outlook(now), &Progress { ready_bytes: 2 << 20, ..idle() })
        })
    };
    assert_eq!([2_000, 100_000].map(neglected_after), [Some(ms(1450)), None]);
}

#[test]
fn each_change_of_view_under_load_doubles_the_next_leaders_time_until_they_have_stopped() {
    let missed_after = |changes: u16, quiet: Duration| {
        let mut deadline = Deadline::new(committee());
        deadline.observe_leader(Time(0), LIAR, Round(0));
        deadline.observe_leader(Time(0), OTHER, Round(1));
        (0..changes).for_each(|_| deadline.note_change_under_load(Time(0)));
        deadline.excuse(Time(0) + quiet);
        time_until(|now| deadline.check(now + quiet, TRIP, Excuse::Pause, own_since(Time(0))).own).unwrap()
    };
    let usual = missed_after(0, ms(0));
    for (changes, factor) in [(1, 2), (2, 4), (3, 8), (9, 8)] {
        let patience = missed_after(changes, ms(0));
        assert!(patience > (usual - 2 * TICK) * factor && patience <= usual * factor, "{patience:?}");
    }
    assert_eq!(missed_after(3, ms(10_000)), usual);
}

/// A known issue. Nothing tells such liars from the first moment of a rush.
#[test]
#[should_panic(expected = "the liars have cost it its head start")]
fn five_liars_that_each_keep_a_batch_waiting_leave_an_honest_origin_its_head_start() {
    let head_start = |liars: u16| {
        let mut mempool = Mempool::new(ME, Committee::new(49), SHARE_BYTES, 1);
        (0..=liars).for_each(|origin| _ = hold(&mut mempool, ValidatorId(origin), batch(origin, 100_000)));
        mempool.review_head_start(&outlook(Time(0)), std::iter::empty(), true);
        mempool.head_start_bytes
    };
    assert_eq!(head_start(0), HEAD_START_GAIN * 100_000);
    assert_eq!(head_start(5), head_start(0), "the liars have cost it its head start");
}

/// Unsigned orders that each open the most accounts, and so cost over half of a full batch.
pub fn costly_batch(number: u8, orders: usize) -> Batch {
    use switchyard_types::*;
    let (key, count) = (PublicKey([number; 32]), limits::OPENED_AT_ONCE_MAX);
    let order = MemberOrder::OpenAccounts { key, currency: CurrencyId(0), count };
    let (id, terms) = (SubmissionId::new(Timestamp(0), &[number; 10]), Terms::of(Generation(Digest::ZERO)));
    let content = Content { id, terms, name: None, action: Action::Member { member: LIAR, order } };
    Batch::of(&vec![Submission { key, signature: Signature([0; 64]), content }; orders]).unwrap()
}

#[test]
fn costly_orders_take_turns_the_pipeline_and_their_origins_window_as_large_batches_do() {
    let mut mempool = mempool();
    let costly = [ME, LIAR].map(|origin| {
        Vec::from_iter(
            (0..12).map(|number| hold(&mut mempool, origin, costly_batch(number + 20 * origin.0 as u8, 1))),
        )
    });
    assert_eq!(mempool.room(Time(0)).window_bytes, 0);
    let payments = hold(&mut mempool, ORIGIN, batch(1, 10_000));
    let selected = mempool.select(Set::default(), 0, None);
    assert_eq!((selected[0], selected.len()), (payments, 1 + 15));
    let under_way = selected.iter().map(|batch| batch.id).collect();
    assert_eq!(mempool.select(under_way, 20_000, None), [], "{costly:?}");
}

#[test]
fn a_batch_that_costs_many_full_ones_fills_the_pipeline_and_from_version_6_on_is_not_taken() {
    let mut mempool = mempool();
    let [first, _] = [1, 2].map(|number| hold(&mut mempool, LIAR, costly_batch(number, 100)));
    assert_eq!(mempool.select(Set::default(), 0, None), [first]);
    assert_eq!(mempool.select([first.id].into_iter().collect(), 0, None), []);

    mempool.pool.follow(switchyard_types::FormatVersion::V6);
    assert_eq!(mempool.add(Time(0), costly_batch(3, 2), LIAR, Some(LIAR)), Arrival::NoRoom);
    assert_eq!((mempool.pool.queue(LIAR).count(), mempool.pool.loose_bytes()), (0, 0));
    let lawful = hold(&mut mempool, LIAR, costly_batch(4, 1));
    assert_eq!(mempool.select(Set::default(), 0, None), [lawful]);
}
