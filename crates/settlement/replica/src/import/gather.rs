//! Gathers a validator's list of old names: from its blocks, and where those are gone, from earlier releases' copies.

use std::sync::Arc;

use switchyard_legacy::{NamePage, forgotten_names, imported, keeps_all_names, may_have_lapsed};
use switchyard_store::{Disk, History, ReadError, StoreError};
use switchyard_types::{
    Commit, Digest, FormatVersion, Header, Height, HistoryGap, ImportedName, NetworkId, Timestamp,
    ValidatorId,
};

use super::OldNameList;
use crate::archive::PAGE_SLOT_BYTES;
use crate::slots::{Slots, unless_damaged};

/// A step reads about this much, so that it holds up no other chore.
const STEP_BYTES: usize = 8 << 20;
/// What a commit costs beside its batches.
const COMMIT_BYTES: usize = 8 << 10;

/// Releases 0.4.0 to 0.6.0 copied the names of version 1 into this file, and peers' copies into files named after it.
const VERSION_1_COPY: &str = "old-names";
const FURTHER_PAYERS_COPY: &str = "further-payers";
/// Each copy has a note, whose second slot says which chain it was made from.
const NOTE_SUFFIX: &str = "-covered";
const NOTE_SLOT_BYTES: usize = 512;

/// One pass over the blocks before the upgrade.
pub(super) struct Gathering {
    history: History,
    upgrade: Header,
    version_1_ended: Timestamp,
    /// When the pass began, every block from this one on was held.
    oldest: Height,
    commits: Box<dyn Iterator<Item = Result<Commit, ReadError>> + Send>,
    names: Vec<ImportedName>,
    has_met_damage: bool,
}

impl Gathering {
    pub fn begin(history: &History, upgrade: &Header, genesis: FormatVersion) -> Self {
        let handoffs = history.handoffs();
        let leaves_version_1 = |last: &&Header| {
            genesis == FormatVersion::V1
                && last.next_epoch.as_ref().is_some_and(|next| next.version > genesis)
        };
        let last_of_version_1 = handoffs.iter().map(|handoff| &handoff.header).find(leaves_version_1);
        let oldest = history.oldest().min(upgrade.height);
        Self {
            history: history.clone(),
            upgrade: upgrade.clone(),
            version_1_ended: last_of_version_1.map(|last| last.time).unwrap_or_default(),
            oldest,
            commits: Box::new(
                history.commits_with_names(Height(1)..forgetful_end(history, oldest, upgrade.height)),
            ),
            names: Vec::new(),
            has_met_damage: false,
        }
    }

    /// True once it has read all.
    pub fn step(&mut self) -> bool {
        let mut bytes = 0;
        while bytes < STEP_BYTES {
            bytes += COMMIT_BYTES;
            match self.commits.next() {
                None => return true,
                Some(Ok(commit)) => {
                    bytes += commit.steps.iter().map(|step| step.proposal.batch_bytes()).sum::<usize>();
                    self.names.extend(
                        commit.steps.iter().flat_map(|step| forgotten_names(step, self.version_1_ended)),
                    );
                }
                Some(Err(error)) => {
                    tracing::warn!(%error, "cannot read the names of some blocks from before the upgrade");
                    self.has_met_damage = true;
                }
            }
        }
        false
    }

    /// A list without a gap rests on certified blocks alone, and so is the same on every validator.
    pub fn finish(mut self, disk: &Arc<dyn Disk>, network: &NetworkId) -> Result<OldNameList, StoreError> {
        let held_from = self.oldest.max(self.history.oldest()).min(self.upgrade.height);
        let read_from = if self.has_met_damage { self.upgrade.height } else { held_from };
        let gap = gap_before(read_from);
        for file in disk.list()?.iter().filter(|file| gap.is_some() && is_copy(file)) {
            self.read_copy(disk, network, file, read_from)?;
        }
        Ok(OldNameList::new(self.upgrade.hash(), gap, self.names))
    }

    /// Takes the names of the blocks before `end`, from every page that is sound.
    fn read_copy(
        &mut self,
        disk: &Arc<dyn Disk>,
        network: &NetworkId,
        file: &str,
        end: Height,
    ) -> Result<(), StoreError> {
        let note = Slots::open(disk, &format!("{file}{NOTE_SUFFIX}"), network, NOTE_SLOT_BYTES)?;
        let source = unless_damaged(note.read::<(Height, Digest, Vec<ValidatorId>)>(1))?;
        let parted = source.and_then(|(newest, lineage, _)| self.parting(newest, lineage));
        let end = parted.map_or(end, |parted| parted.min(end));
        let is_wanted = |name: &ImportedName| {
            name.height < end
                && (file == FURTHER_PAYERS_COPY || may_have_lapsed(name.time, self.version_1_ended))
        };
        let pages = Slots::open(disk, file, network, PAGE_SLOT_BYTES)?;
        for number in 0..pages.count()? {
            match unless_damaged(pages.read::<NamePage>(number))?.filter(NamePage::is_well_formed) {
                Some(page) => self.names.extend(page.records().map(imported).filter(is_wanted)),
                None => tracing::warn!(
                    file,
                    page = number,
                    "some old names are damaged: other members' lists may have them"
                ),
            }
        }
        Ok(())
    }

    /// Where this chain has parted from the one whose block `newest` had this [`History::lineage`], if it has.
    fn parting(&self, newest: Height, lineage: Digest) -> Option<Height> {
        let handoffs = self.history.handoffs();
        let mut recoveries = handoffs.recoveries().map(|recovery| recovery.header.height);
        recoveries.rfind(|height| *height <= newest).filter(|_| self.history.lineage(newest) != lineage)
    }
}

pub(super) fn gap_before(end: Height) -> Option<HistoryGap> {
    (end > Height(1)).then(|| HistoryGap { first: Height(1), last: Height(end.0 - 1) })
}

fn is_copy(file: &str) -> bool {
    let is_numbered = |rest: &str| rest.bytes().all(|byte| byte.is_ascii_digit() || byte == b'-');
    let is_from_peer = |rest: &str| rest.strip_prefix("-from-").is_some_and(is_numbered);
    file == FURTHER_PAYERS_COPY
        || file.strip_prefix(VERSION_1_COPY).is_some_and(|rest| rest.is_empty() || is_from_peer(rest))
}

/// A height from which on the ledger has kept every name. On a network that release 0.6.0 began, it is the `oldest`.
fn forgetful_end(history: &History, oldest: Height, upgrade: Height) -> Height {
    let keeps_all = |height| history.step(Height(height)).is_ok_and(|(step, _)| keeps_all_names(&step));
    let (mut low, mut high) = (oldest.0, upgrade.0);
    let mut probe = low;
    while low < high {
        (low, high) = if keeps_all(probe) { (low, probe) } else { (probe + 1, high) };
        probe = low.midpoint(high);
    }
    Height(low)
}
