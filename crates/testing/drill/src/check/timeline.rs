//! When a quorum was well, and when there certainly was none.

use std::ops::Range;
use std::time::Duration;

use switchyard_types::{FaultModel, Time, ValidatorId, ValidatorSet};

use super::chain::Chain;
use super::crypto::{quorum, sealers};
use crate::record::{IncidentKind, Record, Span};

const TICK_US: u64 = 5_000;
/// A signal takes a moment to stop a process.
const STOP_LAG: Duration = Duration::from_millis(100);
/// Clients that were told `busy` back off, and take this long to get through.
const OVERLOAD_WAKE: Duration = Duration::from_secs(5);
pub const FOR_EVER: Time = Time(u64::MAX);

/// A time in which a validator was killed, frozen or cut off, or its disk was full.
#[derive(Clone, Copy, Debug)]
pub struct Absence {
    pub validator: ValidatorId,
    /// From before the fault until its cure was begun.
    pub span: Span,
    /// From when it certainly did nothing.
    pub silent: Time,
    /// When it was next seen to vote.
    pub back: Time,
}

pub struct Timeline {
    pub absences: Vec<Absence>,
    /// Fewer validators ran than any certificate needs.
    pub stalls: Vec<Span>,
    pub overloads: Vec<Span>,
    /// At `t`: in how many of the first `t` ticks a quorum was well.
    well_ticks: Vec<u32>,
}

impl Timeline {
    pub fn new(record: &Record, chain: &Chain, honest: &[ValidatorId]) -> Self {
        let last = record
            .samples
            .iter()
            .map(|sample| sample.span.ended)
            .chain(record.writes.iter().map(|write| write.span.ended))
            .max();
        let ticks = tick(last.unwrap_or_default()) + 1;
        let find = if record.setup.faults_known { injected_absences } else { observed_absences };
        let absences: Vec<_> = honest.iter().flat_map(|validator| find(record, *validator)).collect();
        let (mut unwell, mut silent) = (vec![ValidatorSet::default(); ticks], vec![0; ticks]);
        for absence in &absences {
            unwell[within(absence.span.began, absence.back, ticks)]
                .iter_mut()
                .for_each(|set| _ = set.insert(absence.validator));
            silent[within(absence.silent, absence.span.ended, ticks)]
                .iter_mut()
                .for_each(|count| *count += 1);
        }
        let (validators, mut well_ticks, mut stalled) =
            (honest.len() + record.setup.liars.len(), vec![0], Vec::new());
        for (index, (unwell, silent)) in unwell.iter().zip(silent).enumerate() {
            let (running, pending) = models_at(chain, Time(index as u64 * TICK_US));
            well_ticks.push(
                well_ticks[index]
                    + u32::from(honest.len() - unwell.len() >= sealers(validators, running, pending)),
            );
            stalled.push(validators - silent < quorum(validators, running.min(pending)));
        }
        let overloads = record.incidents.iter().filter(|incident| incident.kind == IncidentKind::Overload);
        Self {
            absences,
            stalls: spans(&stalled),
            overloads: overloads.map(|incident| incident.span).collect(),
            well_ticks,
        }
    }

    /// How much of `span` lacked a quorum of validators that were well.
    pub fn excused(&self, span: Span) -> Duration {
        let Range { start, end } = within(span.began, span.ended, self.well_ticks.len() - 1);
        Duration::from_micros(TICK_US)
            * ((end - start) as u32 - (self.well_ticks[end] - self.well_ticks[start]))
    }

    /// Whether any of `span` lacked such a quorum. It may be shorter than a tick, as when every connection is refused.
    pub fn meets_outage(&self, span: Span) -> bool {
        !self.excused(Span { ended: Time(span.ended.0 + TICK_US), ..span }).is_zero()
    }

    /// The length of `span`, less what is excused.
    pub fn counted(&self, span: Span) -> Duration {
        span.length().saturating_sub(self.excused(span))
    }

    pub fn is_overloaded(&self, span: Span) -> bool {
        self.overloads
            .iter()
            .any(|overload| overload.began <= span.ended && span.began <= overload.ended + OVERLOAD_WAKE)
    }

    pub fn was_away(&self, validator: ValidatorId) -> bool {
        self.absences.iter().any(|absence| absence.validator == validator)
    }
}

fn tick(time: Time) -> usize {
    (time.0 / TICK_US) as usize
}

fn within(began: Time, ended: Time, ticks: usize) -> Range<usize> {
    let end = tick(ended).min(ticks);
    tick(began).min(end)..end
}

fn spans(ticks: &[bool]) -> Vec<Span> {
    let (mut spans, mut began) = (Vec::new(), Time(0));
    for run in ticks.chunk_by(|a, b| a == b) {
        let ended = Time(began.0 + run.len() as u64 * TICK_US);
        spans.extend(run[0].then_some(Span { began, ended }));
        began = ended;
    }
    spans
}

/// The model that runs, and the one that is pending or else the same.
fn models_at(chain: &Chain, time: Time) -> (FaultModel, FaultModel) {
    let newest = chain.blocks[..chain.blocks.partition_point(|sighting| sighting.at <= time)].last();
    let header = newest.map(|sighting| &sighting.block.header);
    let epoch = header
        .and_then(|header| header.next_epoch.as_deref().or_else(|| Some(&chain.epoch(header.epoch)?.1)));
    let running = epoch.unwrap_or(&chain.epochs[0].1).model;
    let pending =
        header.and_then(|header| header.pending_switch.as_ref()).map_or(running, |switch| switch.model);
    (running, pending)
}

fn injected_absences(record: &Record, validator: ValidatorId) -> Vec<Absence> {
    let (mut absences, mut away) = (Vec::new(), None::<Absence>);
    for incident in record.incidents.iter().filter(|incident| incident.validators.contains(&validator)) {
        let span = Span { began: incident.span.began, ended: FOR_EVER };
        let fresh = Absence { validator, span, silent: FOR_EVER, back: FOR_EVER };
        match incident.kind {
            IncidentKind::DiskFilled => away = away.or(Some(fresh)),
            IncidentKind::Killed
            | IncidentKind::Paused
            | IncidentKind::CutOff
            | IncidentKind::Exited { .. } => {
                let absence = away.get_or_insert(fresh);
                absence.silent = absence.silent.min(incident.span.ended + STOP_LAG);
            }
            IncidentKind::Started | IncidentKind::Resumed | IncidentKind::Reconnected => {
                let Some(mut absence) = away.take() else { continue };
                let mut samples = record.samples.iter().filter(|sample| {
                    sample.validator == validator && sample.span.ended > incident.span.ended
                });
                let votes =
                    samples.find(|sample| sample.metrics.as_ref().is_some_and(|metrics| metrics.voting));
                (absence.span.ended, absence.back) =
                    (incident.span.began, votes.map_or(FOR_EVER, |sample| sample.span.ended));
                absences.push(absence);
            }
            _ => {}
        }
    }
    absences.into_iter().chain(away).collect()
}

/// Somebody else's faults are known only by their effect: a validator does not answer, vote or hear a quorum.
fn observed_absences(record: &Record, validator: ValidatorId) -> Vec<Absence> {
    let (mut absences, mut last_well, mut away) = (Vec::new(), Time(0), false);
    let absence =
        |began, back| Absence { validator, span: Span { began, ended: back }, silent: FOR_EVER, back };
    for sample in record.samples.iter().filter(|sample| sample.validator == validator) {
        let well = sample.metrics.as_ref().is_some_and(|metrics| metrics.voting && metrics.hears_quorum);
        if well {
            absences.extend(away.then(|| absence(last_well, sample.span.ended)));
            last_well = sample.span.began;
        }
        away = !well;
    }
    absences.extend(away.then(|| absence(last_well, FOR_EVER)));
    absences
}
