//! The clock behind the [backstop](switchyard_protocol::backstop). It runs for as long as work is owed. No proposal,
//! certificate of other work, excuse, leader, round or epoch stops it.
//!
//! Owed work has a *grace*, in which any honest leader certifies it. Time beyond that adds to its origin's *arrears*,
//! so a leader gains nothing by certifying each batch of a queue at the last moment. Work is *overdue* while it is
//! past its grace and the arrears exceed two of the backstop's waits.
//!
//! # A payment behind a queue
//!
//! On a stable network, an honest origin's oldest batch and all the batches of its [manifest](super::manifests) become
//! owed within three rounds of reports, and stay so until they commit. Call either a *debt*. Once a payment is old
//! enough to be listed, its origin has one debt open. At most a second after that is paid, the origin makes a manifest
//! that holds the payment, since its proposal interval keeps its queue shorter than a manifest can be. So a payment waits for two
//! debts at most, whatever is ahead of it. Each moment after their rounds and graces adds to the arrears, or is spent
//! in a turn. The rotation goes on from one debt to the next, so liars have their turns once.
//!
//! A lying origin gains nothing. Whatever is owed, more than f honest validators hold and offer to the leader, which
//! has the time to fetch it. Each batch has its own grace in each manifest, so no order of reports keeps a clock running.

use std::time::Duration;

use switchyard_types::{Committee, Time, ValidatorId};

use super::deadline::Work;
use super::reports::asking_time;
use crate::Map;
use crate::tuning::{SYNC_MEMORY, TICK, TURN_ROUND_TRIPS, TURN_SLACK, TURN_SYNCS};

const ARREARS_WAITS: u32 = 2;
/// Arrears are forgiven so many times more slowly than they grow.
const FORGIVENESS_SLOWDOWN: u32 = 8;
/// Under overload every origin has a backlog, and they take turns. Work has the time that they would take at this rate.
const ORDERED_BYTES_PER_SECOND: f64 = 2e6;

pub struct Owed {
    pub work: Work,
    /// None for a block.
    pub origin: Option<ValidatorId>,
    /// It and its origin's batches before it, or its whole manifest.
    pub backlog_bytes: usize,
}

pub struct Arrears {
    validators: usize,
    checked: Time,
    owed_for: Map<Work, Duration>,
    by_origin: Map<Option<ValidatorId>, Duration>,
    /// The longest that a write has lately taken.
    sync_time: Duration,
    /// The backstop's wait, while work is overdue.
    pub overdue: Option<Duration>,
}

impl Arrears {
    pub fn new(committee: Committee) -> Self {
        let (checked, owed_for, by_origin, sync_time, overdue) = Default::default();
        Self { validators: committee.size(), checked, owed_for, by_origin, sync_time, overdue }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.validators = committee.size();
    }

    /// Call it every tick with all that is `owed`. A longer gap is this validator's own pause.
    pub fn check(&mut self, now: Time, round_trip: Duration, disk_wait: Duration, owed: Vec<Owed>) {
        let elapsed = (now - std::mem::replace(&mut self.checked, now)).min(TICK * 2);
        self.sync_time = self.sync_time.mul_f64(1.0 - elapsed.div_duration_f64(SYNC_MEMORY)).max(disk_wait);
        let wait = TURN_SLACK + round_trip * TURN_ROUND_TRIPS + self.sync_time * TURN_SYNCS;
        let (before, mut is_past_grace) = (std::mem::take(&mut self.owed_for), Map::default());
        for Owed { work, origin, backlog_bytes } in owed {
            let owed_for = before.get(&work).map_or(Duration::ZERO, |so_far| *so_far + elapsed);
            self.owed_for.insert(work, owed_for);
            let turns = (backlog_bytes * self.validators) as f64 / ORDERED_BYTES_PER_SECOND;
            // The leader may have to fetch the manifest first.
            let grace = if matches!(work, Work::Listed(..)) { wait } else { wait / 2 };
            let asking = if let Work::Owed(id) = work { asking_time(id, round_trip) } else { Duration::ZERO };
            *is_past_grace.entry(origin).or_default() |=
                owed_for > grace + asking.max(Duration::from_secs_f64(turns));
        }
        for (_, arrears) in
            self.by_origin.iter_mut().filter(|(origin, _)| !is_past_grace.contains_key(origin))
        {
            *arrears = arrears.saturating_sub(elapsed / FORGIVENESS_SLOWDOWN);
        }
        self.overdue = None;
        for (origin, _) in is_past_grace.into_iter().filter(|(_, is_past): &(_, bool)| *is_past) {
            let arrears = self.by_origin.entry(origin).or_default();
            // The spare wait keeps work overdue although the measured wait wavers.
            *arrears = (*arrears + elapsed).min(wait * (ARREARS_WAITS + 1));
            self.overdue = self.overdue.or((*arrears > wait * ARREARS_WAITS).then_some(wait));
        }
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::{BatchId, Digest};

    use super::*;
    use crate::ms;

    /// When work is first overdue within a minute, if each of one origin's batches is owed for `each` in turn.
    fn first_overdue(each: Duration, backlog_bytes: usize, disk_wait: Duration) -> Option<Duration> {
        let mut arrears = Arrears::new(Committee::new(49));
        (0..1200).map(|tick| TICK * tick).find(|&since| {
            let work = Work::Block(since.div_duration_f64(each) as u64);
            let owed = Owed { work, origin: Some(ValidatorId(1)), backlog_bytes };
            arrears.check(Time(0) + since, ms(100), disk_wait, vec![owed]);
            arrears.overdue.is_some()
        })
    }

    #[test]
    fn a_batch_is_overdue_after_its_grace_and_two_waits() {
        assert_eq!(first_overdue(ms(60_000), 0, ms(0)), Some(ms(600 + 2400 + 50)));
    }

    #[test]
    fn a_large_batch_has_the_time_in_which_its_leader_may_ask_only_liars() {
        let (mut arrears, bytes) = (Arrears::new(Committee::new(7)), 20 << 10);
        for tick in 0..1200 {
            // Each is owed for half of a wait, and for two answers that never come.
            let digest = Digest([(tick / 22) as u8; 32]);
            let (work, origin) = (Work::Owed(BatchId { digest, bytes }), Some(ValidatorId(1)));
            arrears.check(
                Time(0) + TICK * tick,
                ms(100),
                ms(0),
                vec![Owed { work, origin, backlog_bytes: bytes as usize }],
            );
            assert_eq!(arrears.overdue, None);
        }
    }

    #[test]
    fn a_leader_gains_nothing_by_certifying_each_batch_just_before_that() {
        assert!(first_overdue(ms(2900), 0, ms(0)).is_some_and(|since| since < ms(4000)));
    }

    #[test]
    fn batches_that_are_certified_within_their_grace_are_never_overdue() {
        assert_eq!(first_overdue(ms(600), 0, ms(0)), None);
        assert_eq!(first_overdue(ms(3500), 128 << 10, ms(0)), None, "under overload");
        assert_eq!(first_overdue(ms(3000), 0, ms(700)), None, "on slow disks");
    }
}
