//! Commits while a quorum is well, and none while it is not.

use std::time::Duration;

use switchyard_types::{Time, limits};

use super::books::key_of;
use super::chain::is_recovery;
use super::order::first_sent;
use super::{Case, Figures, Findings, Promise, at, reads};
use crate::record::{Answer, Incident, IncidentKind, Question, Route, Span, Write};

/// How long validators have to notice that their quorum is gone.
const NOTICE_MAX: Duration = Duration::from_secs(3);
/// By how much block time may be ahead of the drill's clock, and an id so lapse sooner.
const ID_AGE_SLACK: Duration = Duration::from_secs(1);

pub fn check(case: &Case, figures: &Figures, findings: &mut Findings) {
    findings.require(Promise::Complete, figures.receipts > 0, || "no transfer was acknowledged".into());
    for gap in gaps(case) {
        let describe = || format!("no receipt for {:.1?} {}", gap.length(), at(gap.began));
        findings.require(
            Promise::Progress,
            case.timeline.counted(gap).as_millis() <= case.limits.gap_max_ms.into(),
            describe,
        );
    }
    let attempts =
        case.record.writes.iter().filter(|write| matches!(write.route, Route::Client | Route::Abandoned));
    for write @ Write { submission, route, span, answer } in
        attempts.filter(|write| !case.timeline.is_overloaded(write.span))
    {
        // Only an outage excuses a failed attempt, and the last one only once its id has lapsed.
        let may_fail = *route == Route::Abandoned || span.length() + ID_AGE_SLACK >= limits::ID_LATE_MAX;
        let answered = matches!(answer, Answer::Receipt(_))
            || has_met_a_recovery(case, write)
            || may_fail && !case.timeline.excused(*span).is_zero();
        let in_time = case.timeline.counted(*span).as_millis() <= case.limits.wait_max_ms.into();
        let describe = || {
            format!(
                "{}, due {}, got {answer:?} after {:.1?}",
                submission.content.id,
                at(span.began),
                span.length()
            )
        };
        findings.require(Promise::Progress, answered && in_time, describe);
    }
    if let Some(limit) = case.limits.p99_max_ms {
        let p99 = figures.steady_p99_ms;
        findings.require(Promise::Progress, p99.is_some_and(|p99| p99 <= limit as f64), || {
            format!("the steady p99 is {p99:?} ms")
        });
    }
    if let Some(limit) = case.limits.view_changes_max {
        let changes = figures.view_changes;
        findings
            .require(Promise::Progress, changes <= limit, || format!("there were {changes} view changes"));
    }
    if case.record.setup.liars.is_empty() {
        let turns = figures.backstop_turns;
        findings.require(Promise::Progress, turns == 0, || {
            format!("with no liar, the backstop took {turns} turns")
        });
    }
    if let Some(overload) = &figures.overload {
        let clean = overload.busy > 0 && overload.unanswered == 0;
        findings.require(Promise::Progress, clean, || {
            format!("an overload must be answered `busy`: {overload:?}")
        });
    }
    if !case.timeline.overloads.is_empty() {
        let ratio = figures.overload.as_ref().map_or(0.0, |overload| overload.ratio);
        let least = case.limits.overload_ratio_min;
        findings.require(Promise::Complete, ratio >= least.into(), || {
            format!("the flood offered {ratio:.2} times what was committed, and not {least}")
        });
    }
    if case.limits.needs_relays {
        findings.require(Promise::Complete, figures.quorums_relayed > 0, || "no relay was used".into());
    }
    if case.limits.needs_panel {
        findings.require(Promise::Complete, figures.narrow_quorums > 0, || "no panel was narrow".into());
    }
    case.timeline.stalls.iter().for_each(|stall| check_stall(case, *stall, findings));
}

/// Whether it was called `expired`, and was signed for a generation that a recovery has ended. A client that goes on
/// signing for that generation has no excuse.
fn has_met_a_recovery(case: &Case, write: &Write) -> bool {
    let is_decision = |incident: &&Incident| matches!(incident.kind, IncidentKind::Recovered { .. });
    let ends =
        case.chain.blocks.iter().map(|sighting| &sighting.block.header).filter(|header| is_recovery(header));
    matches!(&write.answer, Answer::Refused(cause) if cause == "expired")
        && case.record.incidents.iter().filter(is_decision).zip(ends).any(|(incident, end)| {
            incident.span.began < write.span.ended
                && write.span.began < incident.span.ended + NOTICE_MAX
                && end.generation.map(|generation| generation.mark())
                    == write.submission.content.terms.generation
        })
}

/// The transfers of the open-loop load.
pub fn load<'a>(case: &Case<'a>) -> impl Iterator<Item = &'a Write> + use<'a> {
    case.record.writes.iter().filter(|write| write.route == Route::Client)
}

/// From each receipt to the next, while there was load. Retries do not count, as they need no new block.
pub fn gaps(case: &Case) -> Vec<Span> {
    let Span { began, ended } = case.end.load;
    let fresh = case.record.writes.iter().filter(|write| !matches!(write.route, Route::Direct(_)));
    let receipts =
        fresh.filter(|write| matches!(write.answer, Answer::Receipt(_))).map(|write| write.span.ended);
    let mut times: Vec<Time> = receipts.filter(|time| *time < ended).chain([began, ended]).collect();
    times.sort_unstable();
    times.windows(2).map(|pair| Span { began: pair[0], ended: pair[1] }).collect()
}

fn check_stall(case: &Case, stall: Span, findings: &mut Findings) {
    let inside = |began: Time, ended: Time| stall.began <= began && ended <= stall.ended;
    let sent = first_sent(case.record);
    for write in case.record.writes.iter().filter(|write| inside(write.span.began, write.span.began)) {
        let within = inside(sent[&key_of(&write.submission)], write.span.ended);
        let describe = || {
            format!(
                "{} was acknowledged {} with no quorum",
                write.submission.content.id,
                at(write.span.ended)
            )
        };
        findings.require(Promise::Stalls, !(within && matches!(write.answer, Answer::Receipt(_))), describe);
    }
    for read in case.record.reads.iter().filter(|read| inside(read.span.began, read.span.ended)) {
        let latest = matches!(
            (&read.question, &read.answer),
            (Question::Balances { height: None, .. }, Answer::Balances { .. })
        );
        findings.require(Promise::Stalls, !latest, || format!("{}, with no quorum", reads::describe(read)));
    }
    let late =
        case.record.samples.iter().filter(|sample| {
            stall.began + NOTICE_MAX <= sample.span.began && sample.span.ended <= stall.ended
        });
    for (sample, metrics) in late.filter_map(|sample| Some((sample, sample.metrics.as_ref()?))) {
        let describe = || {
            format!(
                "validator {} says that it is ready {}, with no quorum",
                sample.validator,
                at(sample.span.began)
            )
        };
        findings.require(Promise::Stalls, !metrics.ready, describe);
    }
}
