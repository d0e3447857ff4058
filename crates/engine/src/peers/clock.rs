//! The time by which this validator dates its proposals.
//!
//! Block time never goes back, so one block from the future expires every payment until real time has caught up.
//! The median of the validators' wall clocks outvotes a few wrong ones. When most of them leap together, as on a
//! bad time server, the monotonic clock shows it, and the leap is not followed unless the payers bear it out.
//! A start has no such witness, and takes the wall clocks' word unless a peer contradicts them.

use std::time::Duration;

use switchyard_types::*;

use crate::tuning::{
    CLOCK_DISSENT_MIN, CLOCK_DISSENT_SPAN, CLOCK_LEAP_MAX, CLOCK_PROBATION, CLOCK_SLEW_DIVISOR,
};

/// Each time is held as its offset in microseconds from this process's monotonic clock.
pub struct Clock {
    /// What the wall clocks say.
    median: i64,
    /// The latest time that is beyond doubt.
    trusted: i64,
    /// Soon after a start, the slowest wall clock that no block refutes.
    dissent: Option<i64>,
    dissent_ends: Time,
    newest_block: Timestamp,
    is_known: bool,
    updated: Time,
    /// When the time last followed the median, or else a payer last agreed with it.
    borne_out: Time,
}

pub fn offset_us(wall_clock: Timestamp, now: Time) -> i64 {
    (wall_clock.0.min(1 << 62) as i64).saturating_sub(now.0 as i64)
}

pub fn time_at(now: Time, offset_us: i64) -> Timestamp {
    Timestamp(now.0.saturating_add_signed(offset_us))
}

fn is_leap(from: i64, to: i64) -> bool {
    to.saturating_sub(from) > CLOCK_LEAP_MAX.as_micros() as i64
}

impl Clock {
    pub fn new(now: Time, own: i64) -> Self {
        Self {
            median: own,
            trusted: own,
            dissent: None,
            dissent_ends: now + CLOCK_DISSENT_SPAN,
            newest_block: Timestamp(0),
            is_known: false,
            updated: now,
            borne_out: now,
        }
    }

    /// Whether enough clocks have been heard to outvote this machine's own.
    pub fn is_known(&self) -> bool {
        self.is_known
    }

    pub fn offset_us(&self) -> i64 {
        let held = self.dissent.map_or(self.trusted, |dissent| dissent.min(self.trusted));
        if is_leap(held, self.median) { held } else { self.median }
    }

    pub fn time(&self, now: Time) -> Timestamp {
        time_at(now, self.offset_us())
    }

    /// How far `time` is past the wall clocks. Voters allow a leap that they would not make themselves, or
    /// validators that judge one differently could keep each other from committing anything.
    pub fn lead_of(&self, now: Time, time: Timestamp) -> Duration {
        time - time_at(now, self.median)
    }

    pub fn is_holding(&self) -> bool {
        self.offset_us() != self.median
    }

    /// Takes the live validators' clocks. The median is a slower one while they are few, since a slow estimate
    /// passes but a fast one is for ever. Without a majority, the old estimate runs on.
    pub fn update(&mut self, now: Time, committee: Committee, mut offsets: Vec<i64>) {
        if offsets.len() < committee.quorum(FaultModel::Crash) {
            return;
        }
        let was_holding = self.is_holding();
        offsets.sort_unstable();
        self.median = offsets[offsets.len().div_ceil(2).min(offsets.len() - committee.liars_max()) - 1];
        let is_possible = |offset: &i64| time_at(now, *offset) + CLOCK_LEAP_MAX >= self.newest_block;
        let matters =
            |offset: &i64| self.median.saturating_sub(*offset) > CLOCK_DISSENT_MIN.as_micros() as i64;
        self.dissent =
            offsets.into_iter().find(is_possible).filter(matters).filter(|_| now < self.dissent_ends);
        let slew = ((now - self.updated) / CLOCK_SLEW_DIVISOR).as_micros() as i64;
        if !self.is_known {
            self.trusted = self.trusted.max(self.median);
        } else if !is_leap(self.trusted, self.median) {
            self.trusted = self.median.clamp(self.trusted, self.trusted + slew);
        }
        (self.is_known, self.updated) = (true, now);
        if !was_holding {
            self.borne_out = now;
        }
        if !was_holding && self.is_holding() {
            let seconds = (self.median - self.offset_us()) / 1_000_000;
            tracing::warn!(
                seconds,
                "the wall clocks have leapt ahead; block time follows only if payments do"
            );
        }
    }

    pub fn note_block(&mut self, now: Time, time: Timestamp) {
        self.newest_block = time;
        if is_leap(self.trusted, offset_us(time, now)) {
            self.trusted = offset_us(time, now);
        }
    }

    /// A leap is real once payers have been ahead of block time, and none has been on it, for a while.
    pub fn note_commit(&mut self, now: Time, commit: &Commit) {
        let Some(newest) = commit.headers().next_back() else { return };
        self.note_block(now, newest.time);
        if !self.is_holding() || self.time(now) - newest.time > CLOCK_LEAP_MAX {
            return;
        }
        let has = |fate| commit.steps.iter().any(|step| step.execution.fates.contains(&fate));
        if has(Fate::Included) {
            self.borne_out = now;
        } else if has(Fate::Early) && now - self.borne_out >= CLOCK_PROBATION {
            tracing::warn!("payments bear out the wall clocks, so block time follows them");
            (self.trusted, self.dissent, self.dissent_ends) = (self.trusted.max(self.median), None, now);
        }
    }
}
