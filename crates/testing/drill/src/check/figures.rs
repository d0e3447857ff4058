//! What a drill measured. Stalls and overloads are left out of the waits and the gap.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use serde::Serialize;
use switchyard_types::{Time, ValidatorId};

use super::books::Operations;
use super::timeline::FOR_EVER;
use super::{Case, machines, progress, recovery};
use crate::record::{Answer, Metrics, Route, Span, Write};

/// How long after a fault, or the start, the network counts as steady.
const STEADY_AFTER: Duration = Duration::from_secs(5);

#[derive(Debug, Serialize)]
pub struct Figures {
    pub seconds: f64,
    pub blocks: u64,
    pub epochs: usize,
    pub transfers: usize,
    pub receipts: usize,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
    pub steady_p99_ms: Option<f64>,
    pub longest_gap_ms: f64,
    /// The most that one validator counted, under protocols that keep their leader.
    pub view_changes: u64,
    /// The most that one validator counted, under any protocol.
    pub backstop_turns: u64,
    /// The most rounds that one validator gave up, under a rotating protocol.
    pub rounds_lost: u64,
    /// The most that one validator counted. They show that relays and narrow panels were really used.
    pub quorums_relayed: u64,
    pub narrow_quorums: u64,
    pub slowest_return_ms: Option<f64>,
    pub slowest_return_from_harm_ms: Option<f64>,
    /// For the median validator.
    pub allocations_per_block: u64,
    pub consensus_allocations_per_block: u64,
    pub longest_pause_ms: f64,
    pub buffered_bytes_max: u64,
    pub resident_bytes_max: u64,
    /// The greatest ratio of a long run's later peak to its earlier one.
    pub resident_growth: Option<f64>,
    /// Those whom an honest validator charged with an offence.
    pub accused: BTreeSet<ValidatorId>,
    pub overload: Option<Overload>,
    /// Only for a drill with banking customers.
    pub operations: Option<Operations>,
}

#[derive(Debug, Serialize)]
pub struct Overload {
    pub offered_per_s: u64,
    /// While it was offered.
    pub committed_per_s: u64,
    /// The first divided by the second.
    pub ratio: f64,
    pub busy: usize,
    pub unanswered: usize,
}

impl Figures {
    pub(super) fn of(case: &Case) -> Self {
        let (all, steady) = (waits(case, |_| true), waits(case, |write| is_steady(case, write.span.began)));
        let gaps = progress::gaps(case).into_iter().map(|gap| case.timeline.counted(gap));
        let metrics = || case.record.samples.iter().filter_map(|sample| sample.metrics.as_ref());
        let levels = case.honest.iter().filter_map(|validator| machines::levels(case, *validator));
        let most_during = |span, counter: fn(&Metrics) -> Option<u64>| {
            case.honest.iter().map(|validator| increase(case, *validator, span, counter)).max().unwrap_or(0)
        };
        let most = |counter| most_during(case.end.load, counter);
        let to_the_end = Span { ended: FOR_EVER, ..case.end.load };
        Self {
            seconds: case.end.load.length().as_secs_f64(),
            blocks: case.chain.height().0,
            epochs: case.chain.epochs.len(),
            transfers: progress::load(case).count(),
            receipts: progress::load(case).filter(|write| matches!(write.answer, Answer::Receipt(_))).count(),
            p50_ms: quantile(&all, 0.5),
            p99_ms: quantile(&all, 0.99),
            max_ms: quantile(&all, 1.0),
            steady_p99_ms: quantile(&steady, 0.99),
            longest_gap_ms: milliseconds(gaps.max().unwrap_or_default()),
            view_changes: most(|metrics| Some(metrics.leader_changes).filter(|_| !rotates(metrics))),
            backstop_turns: most_during(to_the_end, |metrics| Some(metrics.backstop_turns)),
            rounds_lost: most(|metrics| Some(metrics.view_changes).filter(|_| rotates(metrics))),
            quorums_relayed: most(|metrics| Some(metrics.quorums_relayed)),
            narrow_quorums: most(|metrics| Some(metrics.narrow_quorums)),
            slowest_return_ms: slowest_return(case, false),
            slowest_return_from_harm_ms: slowest_return(case, true),
            allocations_per_block: per_block(case, |metrics| metrics.allocations),
            consensus_allocations_per_block: per_block(case, |metrics| metrics.consensus_allocations),
            longest_pause_ms: longest_pause(case),
            buffered_bytes_max: metrics().map(|metrics| metrics.buffered_bytes).max().unwrap_or(0),
            resident_bytes_max: case
                .record
                .samples
                .iter()
                .filter_map(|sample| sample.resident_bytes)
                .max()
                .unwrap_or(0),
            resident_growth: levels.map(|(earlier, later)| later as f64 / earlier as f64).reduce(f64::max),
            accused: metrics().flat_map(|metrics| metrics.accused.iter().copied()).collect(),
            overload: overload(case),
            operations: (!case.record.calls.is_empty()).then(|| case.books.operations.clone()),
        }
    }
}

/// Whether the leader changes with every round, so that it is the lost rounds that are counted.
fn rotates(metrics: &Metrics) -> bool {
    metrics.protocol == "hotstuff"
}

fn milliseconds(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}

/// In ascending order. A transfer with no receipt waits for ever.
fn waits(case: &Case, wanted: impl Fn(&Write) -> bool) -> Vec<Duration> {
    let counts = |write: &&Write| {
        wanted(write)
            && case.timeline.excused(write.span).is_zero()
            && !case.timeline.is_overloaded(write.span)
    };
    let wait = |write: &Write| {
        if matches!(write.answer, Answer::Receipt(_)) { write.span.length() } else { Duration::MAX }
    };
    let mut waits: Vec<_> = progress::load(case).filter(counts).map(wait).collect();
    waits.sort_unstable();
    waits
}

fn quantile(sorted: &[Duration], share: f64) -> Option<f64> {
    sorted.get(((sorted.len() as f64 * share).ceil() as usize).checked_sub(1)?).copied().map(milliseconds)
}

fn is_steady(case: &Case, due: Time) -> bool {
    let disturbances =
        case.record.incidents.iter().map(|incident| incident.span).map(|span| (span.began, span.ended));
    !disturbances
        .chain([(Time(0), case.end.load.began)])
        .any(|(began, ended)| (began..ended + STEADY_AFTER).contains(&due))
}

/// How much a counter rose during `span`, over restarts.
fn increase(
    case: &Case,
    validator: ValidatorId,
    span: Span,
    counter: impl Fn(&Metrics) -> Option<u64>,
) -> u64 {
    let span = span.began..span.ended;
    let samples = case
        .record
        .samples
        .iter()
        .filter(|sample| sample.validator == validator && span.contains(&sample.span.began));
    let values: Vec<_> = samples.filter_map(|sample| sample.metrics.as_ref()).map(counter).collect();
    values.windows(2).filter_map(|pair| pair[1]?.checked_sub(pair[0]?)).sum()
}

fn per_block(case: &Case, counter: fn(&Metrics) -> u64) -> u64 {
    let ratio = |validator: &ValidatorId| {
        let rise = |counter: fn(&Metrics) -> u64| {
            increase(case, *validator, case.end.load, |metrics| Some(counter(metrics)))
        };
        rise(counter).checked_div(rise(|metrics| metrics.blocks))
    };
    let mut ratios: Vec<_> = case.honest.iter().filter_map(ratio).collect();
    ratios.sort_unstable();
    ratios.get(ratios.len() / 2).copied().unwrap_or(0)
}

fn slowest_return(case: &Case, harmed: bool) -> Option<f64> {
    let returns = case
        .timeline
        .absences
        .iter()
        .filter(|absence| absence.back != FOR_EVER && case.record.setup.faults_known);
    let returns = returns.filter(|absence| recovery::is_harmed(case, absence) == harmed);
    returns.map(|absence| absence.back - absence.span.ended).max().map(milliseconds)
}

/// Until the end of the load, and until a validator's first fault: a frozen thread would count its freeze.
fn longest_pause(case: &Case) -> f64 {
    let until = |validator| {
        let absences = case.timeline.absences.iter().filter(|absence| absence.validator == validator);
        absences.map(|absence| absence.span.began).fold(case.end.load.ended, Time::min)
    };
    let samples = case.record.samples.iter().filter(|sample| sample.span.ended < until(sample.validator));
    samples.filter_map(|sample| Some(sample.metrics.as_ref()?.longest_pause_us)).max().unwrap_or(0) as f64
        / 1e3
}

fn overload(case: &Case) -> Option<Overload> {
    let flood = || case.record.writes.iter().filter(|write| matches!(write.route, Route::Flood(_)));
    let (mut seconds, mut committed) = (0.0, 0);
    for overload in &case.timeline.overloads {
        let sent = flood()
            .map(|write| write.span.began)
            .filter(|sent| (overload.began..overload.ended).contains(sent));
        let sending = overload.began..sent.max()?;
        seconds += (sending.end - sending.start).as_secs_f64();
        let is_receipt = |write: &&Write| {
            matches!(write.answer, Answer::Receipt(_)) && sending.contains(&write.span.ended)
        };
        committed += case.record.writes.iter().filter(is_receipt).count();
    }
    let offered = flood().count() as f64;
    (seconds > 0.0).then(|| Overload {
        offered_per_s: (offered / seconds) as u64,
        ratio: offered / committed.max(1) as f64,
        committed_per_s: (committed as f64 / seconds) as u64,
        busy: flood()
            .filter(|write| matches!(&write.answer, Answer::Refused(cause) if cause == "busy"))
            .count(),
        unanswered: flood().filter(|write| write.answer == Answer::None).count(),
    })
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ms = |value: Option<f64>| {
            value.map_or(
                "-".into(),
                |value| if value < 1e9 { format!("{value:.0} ms") } else { "endless".into() },
            )
        };
        let Self { seconds, blocks, epochs, transfers, receipts, view_changes, rounds_lost, accused, .. } =
            self;
        writeln!(
            f,
            "load         {receipts} receipts for {transfers} transfers in {seconds:.1} s; {blocks} blocks, {epochs} epochs"
        )?;
        let (p50, p99, max, steady) =
            (ms(self.p50_ms), ms(self.p99_ms), ms(self.max_ms), ms(self.steady_p99_ms));
        writeln!(
            f,
            "waits        p50 {p50}, p99 {p99}, longest {max}; steady p99 {steady}; longest gap {:.0} ms",
            self.longest_gap_ms
        )?;
        writeln!(
            f,
            "leaders      {view_changes} view changes, {rounds_lost} rounds lost, {} turns of the backstop; accused: {:?}",
            self.backstop_turns,
            Vec::from_iter(accused.iter().map(|id| id.0))
        )?;
        writeln!(
            f,
            "quorums      {} brought by relays, {} of a narrow panel",
            self.quorums_relayed, self.narrow_quorums
        )?;
        writeln!(
            f,
            "returns      slowest {}; with a harmed disk {}",
            ms(self.slowest_return_ms),
            ms(self.slowest_return_from_harm_ms)
        )?;
        let (all, consensus, pause) =
            (self.allocations_per_block, self.consensus_allocations_per_block, self.longest_pause_ms);
        writeln!(
            f,
            "consensus    {consensus} allocations a block, of {all} in the process; longest pause {pause:.1} ms"
        )?;
        let (buffered, resident) =
            (self.buffered_bytes_max as f64 / 1e6, self.resident_bytes_max as f64 / 1e6);
        write!(f, "memory       at most {buffered:.1} MB buffered and {resident:.0} MB resident")?;
        self.resident_growth.iter().try_for_each(|growth| write!(f, "; growth x{growth:.2}"))?;
        for (operation, outcomes) in self.operations.iter().flatten() {
            let counts = Vec::from_iter(outcomes.iter().map(|(outcome, count)| format!("{count} {outcome}")));
            write!(f, "\n{operation:<12} {}", counts.join(", "))?;
        }
        self.overload.iter().try_for_each(|Overload { offered_per_s, committed_per_s, ratio, busy, unanswered }| {
            write!(f, "\noverload     {offered_per_s}/s offered, {committed_per_s}/s committed (x{ratio:.1}); {busy} busy, {unanswered} unanswered")
        })
    }
}
