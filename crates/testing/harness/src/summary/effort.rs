//! What the run has cost `bench` itself, and whether it has kept its schedule.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::{Wait, rounded};
use crate::tally::{SEND_DELAY_MAX, Spent, Tally};

/// Times in microseconds are processor time. Machines that share a run each check all of it, and their times add up.
#[derive(Clone, Debug, Serialize)]
pub struct Effort {
    /// On every machine, 99% of the writes and of the reads have left within [`SEND_DELAY_MAX`] of when they were due.
    pub kept_schedule: bool,
    pub send_delay_p50_ms: f64,
    /// These two are of the latest machine.
    pub send_delay_p99_ms: f64,
    pub read_delay_p99_ms: f64,
    pub sign_us_per_write: f64,
    pub send_us_per_write: f64,
    pub check_us_per_write: f64,
    pub us_per_read: f64,
    /// How many submissions the client has sent again, by cause.
    pub copies: BTreeMap<String, u64>,
}

impl Effort {
    pub fn of(tally: &Tally) -> Self {
        let Spent { signing, writing, reading, checking } = tally.spent;
        let each = |time: Duration, count: u64| rounded(time.as_secs_f64() * 1e6 / count.max(1) as f64, 1);
        let [send_delay_p99_ms, read_delay_p99_ms] = tally.delays_p99_ms();
        Self {
            kept_schedule: tally.has_kept_schedule(),
            send_delay_p50_ms: tally.send_delays.quantile_ms(0.5),
            send_delay_p99_ms,
            read_delay_p99_ms,
            sign_us_per_write: each(signing, tally.sent),
            send_us_per_write: each(writing, tally.sent),
            check_us_per_write: each(checking, tally.sent),
            us_per_read: each(reading, tally.reads.sent),
            copies: tally.copies.clone(),
        }
    }
}

impl fmt::Display for Effort {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sign_us_per_write: sign, send_us_per_write: send, check_us_per_write: check, .. } = self;
        write!(f, "own cost   a write took {sign} µs to sign, {send} to send and {check} to check")?;
        if self.us_per_read > 0.0 {
            write!(f, "; a read took {} µs", self.us_per_read)?;
        }
        writeln!(f)?;
        let [median, writes, reads] =
            [self.send_delay_p50_ms, self.send_delay_p99_ms, self.read_delay_p99_ms].map(Wait);
        write!(f, "own delay  writes left late by p50 {median}, p99 {writes}")?;
        if self.us_per_read > 0.0 {
            write!(f, "; reads by p99 {reads}")?;
        }
        writeln!(f)?;
        let copies = self.copies.iter().filter(|(_, count)| **count > 0);
        let copies = Vec::from_iter(copies.map(|(cause, count)| format!("{count} {cause}")));
        if !copies.is_empty() {
            writeln!(f, "copies     {}", copies.join(", "))?;
        }
        if self.kept_schedule {
            return Ok(());
        }
        writeln!(f, "BEHIND     bench itself sent over {SEND_DELAY_MAX:?} late, and the waits include that")
    }
}
