//! Memory, and processes that stop by themselves.

use std::time::Duration;

use switchyard_types::{Time, ValidatorId};

use super::{Case, Findings, Promise, at};
use crate::record::{Incident, IncidentKind, Sample};

/// The ledger remembers ids for 65 s, so memory rises for that long.
const LEVEL_AFTER: Duration = Duration::from_secs(90);
/// A run must last this much longer for its level to be judged.
const LEVEL_SPAN_MIN: Duration = Duration::from_secs(120);
const LEVEL_GROWTH_MAX: f64 = 1.1;

pub fn check(case: &Case, findings: &mut Findings) {
    let samples = &case.record.samples;
    let cap = samples
        .iter()
        .filter_map(|sample| Some(sample.metrics.as_ref()?.buffer_cap_bytes))
        .min()
        .unwrap_or(0);
    for Sample { validator, span, resident_bytes, metrics } in samples {
        let describe =
            |what, bytes| format!("validator {validator} has {bytes} bytes {what} {}", at(span.began));
        if let Some(bytes) = metrics.as_ref().map(|metrics| metrics.buffered_bytes) {
            findings.require(Promise::Memory, bytes <= cap, || describe("buffered", bytes));
        }
        if let Some(bytes) = *resident_bytes {
            findings.require(Promise::Memory, bytes <= cap + case.limits.resident_max_mb * 1_000_000, || {
                describe("resident", bytes)
            });
        }
    }
    for &validator in &case.honest {
        let sampled =
            samples.iter().any(|sample| sample.validator == validator && sample.resident_bytes.is_some());
        findings.require(Promise::Complete, sampled, || format!("validator {validator} was never sampled"));
        if let Some((earlier, later)) = levels(case, validator) {
            let describe = || format!("validator {validator} grew from {earlier} to {later} resident bytes");
            findings.require(Promise::Memory, later as f64 <= earlier as f64 * LEVEL_GROWTH_MAX, describe);
        }
    }
    check_exits(&case.record.incidents, findings);
}

/// The peaks of the two halves of a long run, for a validator that ran throughout.
pub fn levels(case: &Case, validator: ValidatorId) -> Option<(u64, u64)> {
    let (from, until) = (case.end.load.began + LEVEL_AFTER, case.end.load.ended);
    let middle = from + (until - from) / 2;
    let peak = |times: std::ops::Range<Time>| {
        let samples = case
            .record
            .samples
            .iter()
            .filter(|sample| sample.validator == validator && times.contains(&sample.span.began));
        samples.filter_map(|sample| sample.resident_bytes).max()
    };
    peak(from..middle)
        .zip(peak(middle..until))
        .filter(|_| until - from >= LEVEL_SPAN_MIN && !case.timeline.was_away(validator))
}

fn check_exits(incidents: &[Incident], findings: &mut Findings) {
    for (place, Incident { span, validators, kind }) in incidents.iter().enumerate() {
        let before = incidents[..place]
            .iter()
            .rfind(|earlier| earlier.validators.iter().any(|id| validators.contains(id)));
        let disk_is_full = before.is_some_and(|earlier| earlier.kind == IncidentKind::DiskFilled);
        let allowed = match kind {
            IncidentKind::Exited { status, last_line } => {
                disk_is_full && *status > 0 && !last_line.is_empty()
            }
            IncidentKind::Started => true,
            _ => continue,
        };
        findings.require(Promise::Survival, allowed, || {
            format!("validator {} {}: {kind:?}", validators[0], at(span.began))
        });
    }
}
