//! A receipt from an archive. What the archive lacks may yet be in a later block, so the answer is never "not found".

use std::ops::RangeInclusive;

use switchyard_client::{NameFamily, NamePart};
use switchyard_ledger::{NameReader, Wanted};
use switchyard_replica::AnyLedger;
use switchyard_types::limits::{ID_EARLY_MAX, ID_LATE_MAX};
use switchyard_types::{
    Block, Commit, Entry, Height, Inclusion, Lookup, Receipt, Scope, SubmissionId, Timestamp,
};
use switchyard_user_io::Failure;

use crate::Offline;

pub fn by_id(offline: &Offline, scope: Scope, id: SubmissionId) -> Result<Receipt, Failure> {
    let opens = Timestamp(id.time().0.saturating_sub(ID_EARLY_MAX.as_micros() as u64));
    let heights = offline.archive.heights_around(opens..=id.time() + ID_LATE_MAX)?;
    let is_own = |entry: &Entry| entry.submission.content.is_found_by(scope, &Lookup::Id(id));
    if let Some(receipt) = find(offline, heights.clone(), is_own)? {
        return Ok(receipt);
    }
    // Another account picks its own ids, so its entry must not pass for the answer.
    let is_shared = |entry: &Entry| entry.submission.content.id == id && entry.gives_part_to(scope);
    let Inclusion { height, entry, .. } =
        find(offline, heights, is_shared)?.ok_or_else(|| unknown(offline))?.inclusion;
    let Scope::Account(owner) = entry.submission.content.scope() else { return Err(unknown(offline)) };
    // The asker may have a submission with the same id too, in a block that the archive lacks.
    Err(unknown_with(offline, &format!("However, {}. ", switchyard_api::ask_by(owner, height))))
}

/// The receipt of the payer's submission number `part`, and the name's family.
pub fn by_name(
    offline: &Offline,
    scope: Scope,
    label: &str,
    part: u32,
) -> Result<(Receipt, NameFamily), Failure> {
    let tip = offline.archive.tip();
    let is_tied = offline.archive.require_trusted(tip).is_ok();
    let trusted = if is_tied { tip.height } else { offline.archive.last_trusted() };
    let (ledger, _) = offline.ledger_at(trusted)?;
    offline.archive.require_trusted(ledger.certified())?;
    let family = family_in(ledger, scope, label, part).ok_or_else(|| unknown(offline))?;
    // Only retired keys vouch for the later blocks, so there is no answer if those add to the name.
    if trusted < tip.height {
        let later = family_in(offline.ledger_at(tip.height)?.0, scope, label, part);
        let extent = |family: &NameFamily| (family.parts().len(), family.is_retried());
        if later.is_none_or(|later| extent(&later) != extent(&family)) {
            offline.archive.require_trusted(tip)?;
        }
    }
    let NamePart { first, lookup } =
        family.parts().into_iter().nth(part as usize).ok_or_else(|| unknown(offline))?;
    let is_it = |entry: &Entry| entry.submission.content.is_found_by(scope, &lookup);
    Ok((find(offline, first.height..=first.height, is_it)?.ok_or_else(|| unknown(offline))?, family))
}

fn family_in(ledger: AnyLedger, scope: Scope, label: &str, part: u32) -> Option<NameFamily> {
    let state = |label: &str| {
        let wanted = Wanted { job: None, start: 0, submissions_max: part as usize + 1 };
        NameReader { names: ledger.live().ok()?, scope, label }.state(wanted).ok()
    };
    let [own, rest, claim, retry] = NameFamily::labels(label).map(|label| state(&label));
    Some(NameFamily::new(label, [own?, rest?, claim?, retry?]))
}

fn find(
    offline: &Offline,
    heights: RangeInclusive<Height>,
    is_it: impl Fn(&Entry) -> bool + Sync,
) -> Result<Option<Receipt>, Failure> {
    let archive = &offline.archive;
    let prove = |commit: &Commit, mut block: Block| {
        let position = block.entries.iter().position(&is_it)?;
        let (height, path) = (block.header.height, block.tree().path(position as u32));
        let entry = block.entries.swap_remove(position);
        Some((commit.finality(height)?, Inclusion { height, position: position as u32, entry, path }))
    };
    let Some((finality, inclusion)) = archive.find(heights, prove)? else { return Ok(None) };
    let finality = archive.tie(finality)?.into_inner();
    Ok(Some(offline.pedigree(&finality).receipt(finality, inclusion)))
}

pub fn unknown(offline: &Offline) -> Failure {
    unknown_with(offline, "")
}

fn unknown_with(offline: &Offline, hint: &str) -> Failure {
    let (remark, fields) = offline.canonical().into_parts();
    let failure = Failure::unknown(
        "unknown",
        format!("the archive does not show it, so ask the network. {hint}{remark}"),
    );
    fields
        .as_object()
        .into_iter()
        .flatten()
        .fold(failure, |failure, (field, value)| failure.with(field, value))
}
