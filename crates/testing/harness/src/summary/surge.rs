//! The figures of a step, a flood of reads or an overload.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::{Wait, per_second, rounded};
use crate::tally::{Moment, TIMELINE_STEP, Tally};
use crate::waits::{ENDLESS_MS, Waits};

/// A step of the timeline is normal if this share of its waits are within so many times the p99 from before the surge.
const NORMAL_SHARE: f64 = 0.9;
const NORMAL_FACTOR: f64 = 1.5;
/// The client library tries again after `busy`. So a light client counts as refused if it has no receipt within this time.
const LIGHT_WAIT_MAX: Duration = Duration::from_secs(2);

/// Unless its name says otherwise, a figure covers the surge, with its rise.
#[derive(Clone, Debug, Serialize)]
pub struct SurgeFigures {
    pub offered_per_s: f64,
    pub receipts_per_s: f64,
    pub p99_before_ms: f64,
    pub p99_ms: f64,
    pub p99_after_ms: f64,
    /// From the end of the surge until the waits are normal for the rest of the run. Endless if the run ends first.
    pub normal_after_ms: f64,
    pub reads_per_s: f64,
    pub read_p99_ms: Option<f64>,
    /// The receipts, as a share of the capacity.
    pub committed_share: Option<f64>,
    pub light_refused_share: Option<f64>,
    pub light_p99_ms: Option<f64>,
}

impl SurgeFigures {
    pub fn of(tally: &Tally) -> Option<Self> {
        let (surge, window, light) = (tally.run.surge.as_ref()?, &tally.run.window, &tally.light_waits);
        let span = &surge.span;
        let [before, during, after] = [window.start..span.start, span.clone(), span.end..window.end]
            .map(|span| steps(&tally.timeline, span));
        let waits = |steps: &[Moment]| steps.iter().map(|step| &step.waits).sum::<Waits>();
        let receipts_per_s = per_second(during.iter().map(|step| step.receipts).sum(), span);
        let p99_before_ms = waits(before).quantile_ms(0.99);
        Some(Self {
            offered_per_s: per_second(tally.offered_in_surge, span),
            receipts_per_s,
            p99_before_ms,
            p99_ms: waits(during).quantile_ms(0.99),
            p99_after_ms: waits(after).quantile_ms(0.99),
            normal_after_ms: normal_after_ms(after, p99_before_ms),
            reads_per_s: per_second(tally.reads.answers_in_surge, span),
            read_p99_ms: tally.reads.surge_waits.quantile_if_any_ms(0.99),
            committed_share: surge.capacity.map(|capacity| rounded(receipts_per_s / capacity, 3)),
            light_refused_share: (light.count() > 0).then(|| rounded(light.share_over(LIGHT_WAIT_MAX), 4)),
            light_p99_ms: light.quantile_if_any_ms(0.99),
        })
    }
}

fn steps(timeline: &[Moment], span: Range<Duration>) -> &[Moment] {
    let step = |time: Duration| timeline.len().min(time.div_duration_f64(TIMELINE_STEP).round() as usize);
    &timeline[step(span.start)..step(span.end)]
}

fn normal_after_ms(after: &[Moment], p99_before_ms: f64) -> f64 {
    let is_slow = |step: &Moment| step.waits.quantile_ms(NORMAL_SHARE) > NORMAL_FACTOR * p99_before_ms;
    match after.iter().rposition(is_slow).map_or(0, |last| last + 1) {
        slow if slow == after.len() || p99_before_ms >= ENDLESS_MS => ENDLESS_MS,
        slow => (TIMELINE_STEP * slow as u32).as_millis() as f64,
    }
}

impl fmt::Display for SurgeFigures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "surge      {:.0}/s offered, {:.0} receipts/s", self.offered_per_s, self.receipts_per_s)?;
        if let Some(share) = self.committed_share {
            write!(f, ", which is {:.1}% of the capacity", share * 100.0)?;
        }
        let [before, during, after] = [self.p99_before_ms, self.p99_ms, self.p99_after_ms].map(Wait);
        writeln!(f, "\n           p99 {before} before it, {during} in it, {after} after it")?;
        writeln!(f, "           time until waits were normal again: {}", Wait(self.normal_after_ms))?;
        if let Some(p99) = self.read_p99_ms {
            writeln!(f, "           {:.0} reads/s answered, p99 {}", self.reads_per_s, Wait(p99))?;
        }
        let Some((share, p99)) = self.light_refused_share.zip(self.light_p99_ms.map(Wait)) else {
            return Ok(());
        };
        writeln!(
            f,
            "           light clients: p99 {p99}; {:.1}% had no receipt within {LIGHT_WAIT_MAX:?}",
            share * 100.0
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_are_normal_only_once_they_stay_so() {
        let step = |wait_ms: &u64| {
            let mut step = Moment::default();
            step.waits.record(Some(Duration::from_millis(*wait_ms)), 1);
            step
        };
        let after = |waits_ms: &[u64]| normal_after_ms(&Vec::from_iter(waits_ms.iter().map(step)), 200.0);
        assert_eq!(after(&[250, 200]), 0.0);
        assert_eq!(after(&[900, 200, 400, 200, 200]), 300.0);
        assert_eq!(after(&[900, 200, 400]), ENDLESS_MS);
    }
}
