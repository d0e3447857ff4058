//! Validators that come back: how soon they vote, and where they must not.

use std::time::Duration;

use switchyard_types::{FaultModel, Header, Height, Time, ValidatorId};

use super::chain::is_recovery;
use super::order::first_sent;
use super::timeline::{Absence, FOR_EVER};
use super::{Case, Findings, Promise, at};
use crate::record::{Incident, IncidentKind};

const RETURN_MAX: Duration = Duration::from_secs(10);
const RETURN_FROM_HARM_MAX: Duration = Duration::from_secs(60);

pub fn check(case: &Case, findings: &mut Findings) {
    for absence in &case.timeline.absences {
        let Absence { validator, span, back, .. } = *absence;
        let limit = if is_harmed(case, absence) { RETURN_FROM_HARM_MAX } else { RETURN_MAX };
        let last_fault = case
            .record
            .incidents
            .iter()
            .map(|incident| incident.span.ended)
            .filter(|time| *time < back)
            .max();
        let waited = back - last_fault.unwrap_or(span.ended).max(span.ended);
        let describe = || match back {
            FOR_EVER => format!("validator {validator}, away {}, never voted again", at(span.began)),
            _ => format!(
                "validator {validator}, back {}, voted {waited:.1?} after the last fault",
                at(span.ended)
            ),
        };
        findings.require(Promise::Recovery, back != FOR_EVER && waited <= limit, describe);
    }
    for incident in &case.record.incidents {
        incident.validators.iter().for_each(|validator| check_amnesia(case, *validator, incident, findings));
    }
    if case.record.setup.liars.is_empty() {
        let proofs = case
            .record
            .samples
            .iter()
            .filter_map(|sample| Some(sample.metrics.as_ref()?.equivocations))
            .max();
        findings.require(Promise::Recovery, proofs.unwrap_or(0) == 0, || {
            "an honest validator signed two conflicting votes".into()
        });
    }
}

/// Whether its disk was harmed since it last voted.
pub fn is_harmed(case: &Case, absence: &Absence) -> bool {
    let same = case
        .timeline
        .absences
        .iter()
        .filter(|other| (other.validator, other.back) == (absence.validator, absence.back));
    let since = same.map(|other| other.span.began).min().unwrap_or(absence.span.began);
    case.record.incidents.iter().any(|incident| {
        matches!(incident.kind, IncidentKind::Wiped | IncidentKind::Restored | IncidentKind::Flipped)
            && incident.validators.contains(&absence.validator)
            && (since..absence.back).contains(&incident.span.began)
    })
}

/// A validator that has lost a seal of its own must sign nothing more in that seal's epoch, except the block
/// by which the chain leaves the crash model. That one may need more seals than there are disks. So may the block
/// of a recovery.
fn check_amnesia(case: &Case, validator: ValidatorId, harm: &Incident, findings: &mut Findings) {
    let backups = case.record.incidents.iter().filter(|incident| {
        incident.kind == IncidentKind::BackedUp
            && incident.validators.contains(&validator)
            && incident.span.ended <= harm.span.began
    });
    let remembers_until = match harm.kind {
        IncidentKind::Wiped => Time(0),
        IncidentKind::Restored => backups.map(|backup| backup.span.ended).max().unwrap_or_default(),
        _ => return,
    };
    let sent = first_sent(case.record);
    let first_block_after = |time: Time| {
        let later =
            sent.iter().filter(|(_, sent)| **sent > time).filter_map(|(key, _)| case.books.entries.get(key));
        later.map(|(height, _)| *height).min().unwrap_or(Height(u64::MAX))
    };
    let (lost_from, new_from) = (first_block_after(remembers_until), first_block_after(harm.span.ended));
    let seen = case.chain.blocks.iter().take_while(|sighting| sighting.at < harm.span.began).count() as u64;
    let signed =
        case.record.finalities.iter().filter(|finality| {
            finality.certificate.signatures.iter().any(|(signer, _)| *signer == validator)
        });
    let sealed: Vec<_> = signed.filter_map(|finality| finality.headers.last()).collect();
    let forgotten = sealed
        .iter()
        .filter(|header| (lost_from..=Height(seen)).contains(&header.height))
        .map(|header| header.epoch)
        .max();
    // Heights are used again after a rollback, so a block that it gave up may be from before the harm. But none is that
    // follows the first new block in that block's own generation.
    let first_new = case
        .chain
        .blocks
        .iter()
        .map(|sighting| &sighting.block.header)
        .find(|header| header.height == new_from);
    let may_be_older = |header: &Header| {
        case.chain.has_given_up(header) && first_new.is_none_or(|new| new.generation != header.generation)
    };
    let again = sealed.iter().find(|header| {
        header.height >= new_from
            && Some(header.epoch) <= forgotten
            && !leaves_crash_model(case, header)
            && !is_recovery(header)
            && !may_be_older(header)
    });
    let describe = || {
        format!(
            "validator {validator} lost its disk {} and sealed {:?} in the same epoch",
            at(harm.span.began),
            again.map(|header| header.height)
        )
    };
    findings.require(Promise::Recovery, again.is_none(), describe);
}

fn leaves_crash_model(case: &Case, header: &Header) -> bool {
    let running = case.chain.epoch(header.epoch).map(|(_, config)| config.model);
    let next = header.next_epoch.as_ref().map(|next| next.model);
    (running, next) == (Some(FaultModel::Crash), Some(FaultModel::Byzantine))
}
