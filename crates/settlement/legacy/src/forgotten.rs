//! The names that old blocks have used, and that the ledger may not have kept.
//!
//! Version 1 forgot a name after a week. And until the revised rules, a submission with several payers used up the name
//! of its first payer only.

use crate::formats::*;
use crate::names::NameRecord;
use crate::register::Key;

/// Whether the ledger has kept every name from this step on.
pub fn keeps_all_names(Step { proposal, execution, .. }: &Step) -> bool {
    proposal.rules() >= Rules::Revised && execution.headers.iter().all(|header| header.protocol.is_some())
}

/// Whether version 1, whose last block has the time `ended`, may have forgotten a name that a block of `time` used.
pub fn may_have_lapsed(time: Timestamp, ended: Timestamp) -> bool {
    // A name lapsed by the time in the next user's id, which could be ahead of its block.
    time + VERSION_1_NAME_LIFETIME < ended + ID_EARLY_MAX
}

/// `version_1_ended` is the time of that version's last block, or zero if the network began later.
pub fn forgotten_names(step: &Step, version_1_ended: Timestamp) -> Vec<ImportedName> {
    let mut records = Vec::new();
    for Block { header, entries } in if keeps_all_names(step) { Vec::new() } else { step.blocks() } {
        if may_have_lapsed(header.time, version_1_ended) {
            records.extend(entries.iter().filter_map(|entry| NameRecord::of(entry, &header)));
        }
        records.extend(entries.iter().flat_map(|entry| NameRecord::of_further_payers(entry, &header)));
    }
    records.into_iter().map(imported).collect()
}

pub fn imported((key, NameRecord { contents, first }): (Key, NameRecord)) -> ImportedName {
    ImportedName { key, height: first.height, time: first.time, job: first.job, contents }
}
