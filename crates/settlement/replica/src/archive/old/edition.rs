//! One validator's copy of the names of version 1: an archive, and a note that says what is known of it.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_ledger::{NamePage, Shelf};
use switchyard_store::{History, StoreError};
use switchyard_types::*;

use super::questions::Record;
use super::{Shelves, Upgrade};
use crate::archive::Keeper;
use crate::archive::run::Run;
use crate::slots::{Slots, unless_damaged};

pub(super) const OWN_FILE: &str = "old-names";
const NOTE_SUFFIX: &str = "-covered";
const NOTE_SLOT_BYTES: usize = 512;

/// The note's second slot. Release 0.4.0 wrote only the first, and copied only each name's first use.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Source {
    /// The newest block that was read for it, and that block's [`History::lineage`].
    pub newest: (Height, Digest),
    /// The peers that have vouched for it.
    pub witnesses: Vec<ValidatorId>,
}

/// An edition as a peer is told of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Imprint {
    pub pages: u64,
    /// That of the last page.
    pub digest: Digest,
    /// It lacks no name from this block on. None after a loss.
    pub from: Option<Height>,
}

pub(super) struct Edition {
    pub keeper: Keeper,
    /// The blocks of which it lacks no name.
    pub covered: Range<Height>,
    pub source: Option<Source>,
    /// It is the validator's own, or has more witnesses than can lie.
    pub is_sure: bool,
}

/// The oldest block from which sure editions lack no name.
pub(super) fn sure_from(editions: &[Edition], upgrade: &Upgrade) -> Height {
    let sure = editions.iter().filter(|edition| edition.is_sure);
    sure.filter_map(|edition| edition.reach(upgrade)).min().unwrap_or(upgrade.end)
}

impl Edition {
    /// The own one first. A fetched one that has no note was never finished.
    pub fn open_all(shelves: &Shelves) -> Result<Vec<Self>, StoreError> {
        let (files, mut editions) = (shelves.disks.data.list()?, vec![Self::open(shelves, OWN_FILE)?]);
        let is_fetched = |name: &&String| name.starts_with("old-names-from-") && !name.ends_with(NOTE_SUFFIX);
        for name in files.iter().filter(is_fetched) {
            let edition = Self::open(shelves, name)?;
            if files.contains(&format!("{name}{NOTE_SUFFIX}")) {
                editions.push(edition)
            } else {
                edition.remove()?
            }
        }
        Ok(editions)
    }

    pub fn fetched_name(peer: ValidatorId, number: usize) -> String {
        format!("old-names-from-{peer}-{number}")
    }

    /// No damage removes a name that can still be read. It only ends the claim that none is lacking.
    pub fn open(shelves: &Shelves, name: &str) -> Result<Self, StoreError> {
        let Shelves { disks, network, run_pages, witnesses } = shelves;
        let note = Slots::open(&disks.data, &format!("{name}{NOTE_SUFFIX}"), network, NOTE_SLOT_BYTES)?;
        let (noted, source) = (unless_damaged(note.read(0))?, unless_damaged(note.read::<Source>(1))?);
        let keeper = Keeper::open(disks, name, *network, *run_pages)?;
        let (first, end, pages) = noted.unwrap_or((Height(0), Height(0), keeper.archive.slots.count()?));
        if noted.is_none() && pages > 0 {
            tracing::warn!(
                file = name,
                "the note on old names is lost, so they will be copied or fetched again"
            );
        }
        let is_sure =
            name == OWN_FILE || source.as_ref().is_some_and(|its| its.witnesses.len() >= *witnesses);
        let mut edition = Self { keeper, covered: first..end, source, is_sure };
        if edition.keeper.archive.pages() < pages {
            tracing::warn!(file = name, "some old names are lost, and will be copied or fetched again");
            edition.retain(shelves, |_| true)?;
        }
        Ok(edition)
    }

    /// Chains the pages anew, with the records that `is_kept`, and with empty pages in place of the damaged. It returns how
    /// many it has left out, and no longer claims to lack none. A crash leaves the rest to the next start.
    pub fn retain(
        &mut self,
        Shelves { disks, network, run_pages, .. }: &Shelves,
        mut is_kept: impl FnMut(&Record) -> bool,
    ) -> Result<usize, StoreError> {
        let (archive, mut before, mut left_out) = (self.keeper.archive.clone(), Digest::ZERO, 0);
        let count = archive.slots.count()?;
        self.covered = Height(0)..Height(0);
        self.write_note(count)?;
        for number in 0..count {
            let (old, mut page) = (archive.read(number)?, NamePage::after(before));
            for record in old.iter().flat_map(NamePage::records) {
                left_out += usize::from(!(is_kept(&record) && page.add(&record.0, &record.1)));
            }
            if old.as_ref() != Some(&page) {
                archive.store(number, &page)?;
            }
            before = page.digest();
        }
        self.keeper = Keeper::open(disks, &archive.book, *network, *run_pages)?;
        Ok(left_out)
    }

    /// The newest block of which it has a name. This reads every page.
    pub fn newest_use(&self) -> Height {
        let archive = &self.keeper.archive;
        let pages = (0..archive.pages()).filter_map(|number| archive.stored(number));
        pages
            .filter_map(|page| page.records().map(|(_, its)| its.first.height).max())
            .max()
            .unwrap_or_default()
    }

    pub fn name(&self) -> &str {
        &self.keeper.archive.book
    }

    /// The oldest block from which it lacks no name.
    pub fn reach(&self, upgrade: &Upgrade) -> Option<Height> {
        (self.covered.end == upgrade.end).then_some(self.covered.start)
    }

    pub fn imprint(&self, upgrade: &Upgrade) -> Imprint {
        let (pages, digest) = self.keeper.archive.end();
        Imprint { pages, digest, from: self.reach(upgrade) }
    }

    /// False if it was copied from a chain that has been given up.
    pub fn is_of(&self, history: &History) -> bool {
        let is_ancestor = |&(height, lineage): &(Height, Digest)| history.lineage(height) == lineage;
        self.source.as_ref().is_none_or(|source| is_ancestor(&source.newest))
    }

    /// Tends the index. True if a read has found damage, of which the next start saves what it can.
    pub fn tend(&mut self) -> Result<bool, StoreError> {
        self.keeper.merge()?;
        let archive = &self.keeper.archive;
        let is_damaged = archive.must_restart() || !archive.damaged.lock().is_empty();
        if is_damaged {
            archive.let_go_of_damaged()?;
        }
        Ok(is_damaged)
    }

    pub fn add_witness(&mut self, peer: ValidatorId, shelves: &Shelves) -> Result<(), StoreError> {
        let witnesses = &mut self.source.get_or_insert_default().witnesses;
        if self.is_sure || witnesses.contains(&peer) {
            return Ok(());
        }
        witnesses.push(peer);
        self.is_sure = witnesses.len() >= shelves.witnesses;
        self.save()
    }

    pub fn save(&self) -> Result<(), StoreError> {
        self.write_note(self.keeper.archive.pages())
    }

    fn write_note(&self, pages: u64) -> Result<(), StoreError> {
        let (archive, name) = (&self.keeper.archive, format!("{}{NOTE_SUFFIX}", self.name()));
        let mut note = Slots::draft(&archive.disk, &name, &archive.network, NOTE_SLOT_BYTES)?;
        note.write(0, &(self.covered.start, self.covered.end, pages))?;
        self.source.iter().try_for_each(|source| note.write(1, source))?;
        note.publish(&name)
    }

    pub fn remove(&self) -> Result<(), StoreError> {
        let (disk, name) = (&self.keeper.archive.disk, self.name());
        Run::list(&**disk, name)?.iter().try_for_each(|pages| disk.remove(&Run::name(name, pages)))?;
        disk.remove(name)?;
        disk.sync()?;
        disk.remove(&format!("{name}{NOTE_SUFFIX}"))?;
        disk.sync()
    }
}
