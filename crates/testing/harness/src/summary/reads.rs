//! The figures of a run's reads.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::{Wait, per_second};
use crate::schedule::ReadKind;
use crate::tally::Tally;
use crate::waits::Waits;

#[derive(Clone, Debug, Serialize)]
pub struct ReadFigures {
    /// Those that were due in the measured time.
    pub reads: u64,
    pub reads_unanswered: u64,
    pub reads_per_s: f64,
    pub read_p50_ms: Option<f64>,
    pub read_p99_ms: Option<f64>,
    pub read_p99_ms_by_kind: BTreeMap<&'static str, f64>,
    /// Why the first read without an answer had none.
    pub read_failure: Option<String>,
}

impl ReadFigures {
    pub fn of(Tally { reads, run, .. }: &Tally) -> Self {
        let all: Waits = reads.waits.iter().sum();
        let p99 = |kind: ReadKind| Some((kind.name(), reads.waits[kind.index()].quantile_if_any_ms(0.99)?));
        Self {
            reads: all.count(),
            reads_unanswered: all.count() - all.answered(),
            reads_per_s: per_second(reads.answers_in_window, &run.window),
            read_p50_ms: all.quantile_if_any_ms(0.5),
            read_p99_ms: all.quantile_if_any_ms(0.99),
            read_p99_ms_by_kind: ReadKind::ALL.into_iter().filter_map(p99).collect(),
            read_failure: reads.failure.clone(),
        }
    }
}

impl fmt::Display for ReadFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some((p50, p99)) = self.read_p50_ms.map(Wait).zip(self.read_p99_ms.map(Wait)) else {
            return Ok(());
        };
        writeln!(f, "reads      {:.0} answers/s: p50 {p50}, p99 {p99}", self.reads_per_s)?;
        let kinds = self
            .read_p99_ms_by_kind
            .iter()
            .map(|(kind, p99)| format!("{} {}", kind.replace('_', " "), Wait(*p99)));
        writeln!(f, "           p99 by kind: {}", Vec::from_iter(kinds).join(", "))?;
        let Some(failure) = self.read_failure.as_ref().filter(|_| self.reads_unanswered > 0) else {
            return Ok(());
        };
        writeln!(f, "           {} of {} unanswered: {failure}", self.reads_unanswered, self.reads)
    }
}
