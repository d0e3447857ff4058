//! Which rank a decision may have.
//!
//! A rank puts a decision after every earlier recovery, and outdates what was signed for a chain that it gives up. Where
//! no trace of those is left, only clocks can do that. So the rank is a date: a moment that has passed, and that follows
//! the start of every validator that the decision names. Every lost block was sealed in an earlier life of one of those.
//!
//! The validators' clocks give the date. It must hold by the clock of each member that checks it as well, so no number
//! of liars and wrong clocks among the validators is enough to misdate it.

use std::time::Duration;

use switchyard_client::now;
use switchyard_harness::survey::View;
use switchyard_types::*;

use super::findings::list;
use crate::failure::Failure;

/// Two right clocks may differ by this much.
const ERROR_MAX: Duration = Duration::from_millis(500);

/// What one validator says of time, in terms of this machine's clock.
#[derive(Clone, Copy)]
pub struct Reading {
    validator: ValidatorId,
    /// How far ahead it takes the median of the validators' clocks to be. Its block time will not do, since one slow clock
    /// can hold that back after a start.
    lead_us: i64,
    /// It rests on the validator's uptime, and not on its wall clock.
    started: Option<Timestamp>,
}

impl Reading {
    /// Of a `view` that has just come.
    pub fn of(View { validator, engine, .. }: &View, asked: Timestamp) -> Self {
        let lead_us = engine.wall_time.0.saturating_add(engine.age_us).min(1 << 61) as i64 - now().0 as i64;
        let before = |uptime: u64| Timestamp(asked.0.saturating_sub(uptime.saturating_add(engine.age_us)));
        Self { validator: *validator, lead_us, started: engine.uptime_us.map(before) }
    }
}

#[derive(Default)]
pub struct Clocks(pub Vec<Reading>);

impl Clocks {
    fn lead_us(&self) -> i64 {
        let mut leads: Vec<_> = self.0.iter().map(|reading| reading.lead_us).collect();
        leads.sort_unstable();
        leads.get(leads.len() / 2).copied().unwrap_or_default()
    }

    /// What the validators' clocks showed when this machine's showed `own`.
    fn theirs(&self, own: Timestamp) -> Timestamp {
        Timestamp(own.0.saturating_add_signed(self.lead_us()))
    }

    /// The rank for a draft, to which its stretch of account numbers is yet to be added.
    pub fn next_rank(&self, newest_recovery: Option<Round>) -> u64 {
        rank_at(self.theirs(now())).max(rank_after(newest_recovery))
    }

    /// `readmitted` are the validators that still run as the decision names them. `own` is this machine's time.
    pub fn require_timely(
        &self,
        decision: &Decision,
        newest_recovery: Option<Round>,
        readmitted: &[ValidatorId],
        own: Timestamp,
    ) -> Result<(), Failure> {
        if is_ahead(decision, newest_recovery, own.min(self.theirs(own))) {
            return Err(self.refusal("it is dated in the future. Propose another decision"));
        }
        let is_younger = |reading: &&Reading| {
            let is_later = |own: Timestamp| own.max(self.theirs(own)) - Timestamp(decision.rank) > ERROR_MAX;
            readmitted.contains(&reading.validator) && reading.started.is_some_and(is_later)
        };
        let mut younger: Vec<_> = self.0.iter().filter(is_younger).map(|reading| reading.validator).collect();
        younger.sort();
        if younger.is_empty() {
            return Ok(());
        }
        Err(self.refusal(&format!(
            "it is dated before these validators, which it names, say they started: {}. Propose another decision. If they \
             say so of your own too, and the clocks are right, go --without them",
            list(&younger)
        )))
    }

    fn refusal(&self, flaw: &str) -> Failure {
        Failure::refused("not_borne_out", format!("{flaw}{}", self.describe()))
    }

    /// How many seconds the validators' clocks are ahead of this machine's, if they disagree.
    pub fn disagreement(&self) -> Option<f64> {
        let lead = self.lead_us() as f64 / 1e6;
        (lead.abs() > ERROR_MAX.as_secs_f64()).then_some(lead)
    }

    /// A line if the clocks disagree, which begins with a line break.
    pub fn describe(&self) -> String {
        let Some(lead) = self.disagreement() else { return String::new() };
        let side = if lead > 0.0 { "ahead of" } else { "behind" };
        format!(
            "\nclocks      the validators' are {:.1} s {side} this machine's. A decision's date must hold by both, so set \
             right those that are wrong",
            lead.abs()
        )
    }
}

/// All that an approver can check offline. Validators refuse a date from before their start themselves.
pub fn require_passed(decision: &Decision, newest_recovery: Option<Round>) -> Result<(), Failure> {
    if !is_ahead(decision, newest_recovery, now()) {
        return Ok(());
    }
    let message = "it is dated in the future by this machine's clock, or its rank has been changed. Set right this clock or \
                   the validators', whichever is wrong, or propose another decision";
    Err(Failure::refused("not_borne_out", message))
}

/// A rank that is no date must be the first after a recovery that is proved.
fn is_ahead(decision: &Decision, newest_recovery: Option<Round>, now: Timestamp) -> bool {
    match decision.date() {
        Some(date) => date - now > ERROR_MAX,
        None => decision.rank - decision.rank % RANK_STEP > rank_after(newest_recovery),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::status::sample_status;

    const SECOND: i64 = 1_000_000;
    const ALL: [ValidatorId; 3] = [ValidatorId(0), ValidatorId(1), ValidatorId(2)];

    /// The validators started 50, 10 and 30 s ago, and take the time to be so many seconds later than this machine does.
    fn clocks(leads: [i64; 3]) -> Clocks {
        clocks_at(now(), leads)
    }

    fn clocks_at(own: Timestamp, leads: [i64; 3]) -> Clocks {
        let reading = |(validator, (lead, uptime)): (u16, (i64, i64))| Reading {
            validator: ValidatorId(validator),
            lead_us: lead * SECOND,
            started: Some(seconds_from(own, -uptime)),
        };
        Clocks((0..).zip(leads.into_iter().zip([50, 10, 30])).map(reading).collect())
    }

    fn seconds_from_now(seconds: i64) -> Timestamp {
        seconds_from(now(), seconds)
    }

    fn seconds_from(time: Timestamp, seconds: i64) -> Timestamp {
        Timestamp(time.0.saturating_add_signed(seconds * SECOND))
    }

    fn decision(rank: u64) -> Decision {
        let (validators, epoch, starts, undone) = Default::default();
        let base = sample_status().frontier;
        Decision { rank, validators, epoch, base, starts, accepts_loss: true, trusts_answers: true, undone }
    }

    fn is_timely(clocks: &Clocks, rank: u64, newest_recovery: Option<Round>) -> bool {
        clocks.require_timely(&decision(rank), newest_recovery, &ALL, now()).is_ok()
    }

    #[test]
    fn a_rank_must_lie_between_the_last_start_that_it_names_and_the_present() {
        for liar in [-800, 800] {
            let own = now();
            let clocks = clocks_at(own, [0, 0, liar]);
            let is_timely_at = |seconds| {
                clocks.require_timely(&decision(rank_at(seconds_from(own, seconds))), None, &ALL, own).is_ok()
            };
            assert!(is_timely(&clocks, clocks.next_rank(None), None));
            assert_eq!([-100, -11, -10, 0, 1].map(is_timely_at), [false, false, true, true, false]);
        }
    }

    #[test]
    fn no_rank_will_do_while_this_clock_and_the_validators_differ_by_more_than_their_uptime() {
        for clocks in [[-55, -55, 0], [-55; 3], [55, 55, 0], [55; 3]].map(clocks) {
            assert!((-100..100).all(|seconds| !is_timely(&clocks, rank_at(seconds_from_now(seconds)), None)));
        }
    }

    #[test]
    fn only_a_recovery_from_the_future_allows_a_rank_that_is_no_date() {
        let (clocks, earlier) = (clocks([0; 3]), Some(decision(rank_at(seconds_from_now(3600))).round()));
        let rank = clocks.next_rank(earlier);
        assert!(Some(decision(rank).round()) > earlier && decision(rank).date().is_none());
        for (rank, earlier, is_right) in [
            (rank, earlier, true),
            (rank, None, false),
            (rank + 2 * RANK_STEP, earlier, false),
            (rank_at(seconds_from_now(-1)) - RANK_STEP, None, false),
        ] {
            assert_eq!(is_timely(&clocks, rank, earlier), is_right);
            assert_eq!(require_passed(&decision(rank), earlier).is_ok(), is_right);
        }
    }
}
