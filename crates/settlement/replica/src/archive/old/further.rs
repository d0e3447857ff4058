//! The names that further payers gave before the ledger's revised rules, which the book has only for the first payer.
//!
//! A validator copies them from the blocks that it holds, and pruning leaves the copy alone. If it lacks blocks, it adds what
//! an [`Inquiry`] of its peers' copies shows to be true.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::RwLock;
use switchyard_ledger::{Ledger, NameRecord, Shelf};
use switchyard_store::{History, StoreError};
use switchyard_types::*;

use super::copy::Pass;
use super::edition::{Edition, Source};
use super::inquiry::{Inquiry, Own};
use super::questions::{InquiryAnswer, Record, final_block};
use super::{Library, Shelves};
use crate::download::Requests;

const FILE: &str = "further-payers";
/// Each pass ends its page. So once the copy has grown by so many since the start, new blocks wait for the tip to rest.
const PROMPT_PAGES: u64 = 8;
const TIP_REST: Duration = Duration::from_millis(500);

pub(crate) struct FurtherPayers {
    edition: Edition,
    shelves: Shelves,
    history: History,
    library: Arc<Library>,
    /// At the last look: the oldest block held, and whether the revised rules held.
    seen: Option<(Height, bool)>,
    pass: Option<Pass>,
    inquiry: Inquiry,
    /// The newest block that the edition rested on at the start.
    reach: Height,
    /// The end of the blocks that the last pass was to read.
    passed_to: Height,
    /// The tip, and when it was first seen.
    tip_since: (Height, Time),
    pages_at_start: u64,
}

impl FurtherPayers {
    /// Copies all that the history holds and the edition lacks.
    pub(super) fn open(
        shelves: &Shelves,
        inquiry: Inquiry,
        history: &History,
        ledger: &RwLock<Ledger>,
        library: &Arc<Library>,
    ) -> Result<Self, StoreError> {
        let edition = Edition::open(shelves, FILE)?;
        library.show_further_payers(&edition);
        let reach = edition.source.as_ref().map_or_else(|| edition.newest_use(), |source| source.newest.0);
        let (shelves, history, library) = (shelves.clone(), history.clone(), library.clone());
        let mut payers = Self {
            pages_at_start: edition.keeper.archive.pages(),
            tip_since: (Height(0), Time(0)),
            edition,
            shelves,
            history,
            library,
            seen: None,
            pass: None,
            inquiry,
            reach,
            passed_to: Height(0),
        };
        payers.step(Time(0), ledger, usize::MAX)?;
        Ok(payers)
    }

    /// Takes in so many `commits` of those that have come since. True if a new start must mend the edition.
    pub fn step(&mut self, now: Time, ledger: &RwLock<Ledger>, commits: usize) -> Result<bool, StoreError> {
        let (oldest, tip) = (self.history.oldest(), self.history.tip().height);
        // The ledger runs ahead of the history, which must hold a revised block before all earlier ones are there.
        let is_revised =
            self.seen.is_some_and(|(_, was_revised)| was_revised) || { ledger.read().is_revised() }
                && self.unrevised_end(oldest) <= tip;
        if !self.is_borne_out() {
            // A history that is still on its way to those blocks says nothing against them.
            if !is_revised && tip < self.reach {
                return self.edition.tend();
            }
            self.sift()?;
        }
        if tip != self.tip_since.0 {
            self.tip_since = (tip, now);
        }
        let is_due = self.edition.keeper.archive.pages() < self.pages_at_start + PROMPT_PAGES
            || now >= self.tip_since.1 + TIP_REST;
        // An idle network makes no revised block, so the last earlier ones cannot wait for it.
        let has_grown = is_revised || is_due && tip >= self.passed_to.max(oldest);
        let is_news = self.seen.is_none_or(|(held, was_revised)| oldest < held || has_grown && !was_revised);
        if is_news && self.pass.is_none() {
            let held = oldest..self.unrevised_end(oldest);
            if !held.is_empty() {
                self.passed_to = held.end;
                self.pass = Pass::begin(&self.edition, &self.history, held, NameRecord::of_further_payers);
            }
            self.seen = Some((oldest, is_revised));
        }
        if let Some(pass) = &mut self.pass
            && pass.step(&mut self.edition, &self.history, commits)?
        {
            self.pass = None;
        }
        let is_complete = self.seen == Some((oldest, true)) && self.pass.is_none() && !self.may_lack_some();
        self.library.has_all_further_payers.store(is_complete, Ordering::Release);
        self.edition.tend()
    }

    /// False if the edition may come from a chain that has been given up. An operator may have kept it from another disk,
    /// with or without its note.
    fn is_borne_out(&self) -> bool {
        self.edition.is_of(&self.history) && (self.edition.source.is_some() || self.reach == Height(0))
    }

    /// Removes the names that this chain shows to be of another, and no others: their blocks may be gone for good.
    fn sift(&mut self) -> Result<(), StoreError> {
        let (history, tip) = (&self.history, self.history.tip().height);
        let recoveries: Vec<_> = history.handoffs().recoveries().map(|its| its.header.height).collect();
        // Chains part only at a recovery, and a note that disagrees shows that they have.
        let noted = self.edition.source.as_ref().map(|source| source.newest.0);
        let parted = noted.and_then(|noted| recoveries.iter().rfind(|height| **height <= noted));
        let mut last_read: (_, Option<Vec<Record>>) = (Height(0), None);
        let is_true = |record: &Record| {
            let height = record.1.first.height;
            if height > tip || recoveries.first().is_none_or(|first| height < *first) {
                return height <= tip;
            }
            if last_read.0 != height {
                let of_block = |(Block { header, entries }, _)| {
                    entries.iter().flat_map(|entry| NameRecord::of_further_payers(entry, &header)).collect()
                };
                last_read = (height, final_block(history, height).map(of_block));
            }
            last_read
                .1
                .as_ref()
                .map_or(parted.is_none_or(|parted| height < *parted), |its| its.contains(record))
        };
        let removed = self.edition.retain(&self.shelves, is_true)?;
        if removed > 0 {
            tracing::warn!(removed, "removed further payers' names that come from a chain that was given up");
        }
        let newest = self.edition.newest_use();
        self.edition.source =
            Some(Source { newest: (newest, history.lineage(newest)), witnesses: Vec::new() });
        self.edition.save()?;
        (self.seen, self.pass) = (None, None);
        self.library.show_further_payers(&self.edition);
        self.inquiry.begin_again();
        Ok(())
    }

    /// False if it has read every earlier block itself. Blocks between those that it has read and those that it holds may
    /// have been skipped by a snapshot, and nothing says that they were revised.
    fn may_lack_some(&self) -> bool {
        let covered = &self.edition.covered;
        let read_to = if covered.contains(&Height(1)) { covered.end } else { Height(1) };
        read_to < self.history.oldest().max(self.passed_to)
    }

    pub fn awaited(&self) -> ValidatorSet {
        if self.may_lack_some() { self.inquiry.awaited() } else { ValidatorSet::default() }
    }

    /// Takes an `answer`, if any, from a peer, and asks what is due.
    pub fn ask_peers(
        &mut self,
        now: Time,
        answer: Option<(ValidatorId, InquiryAnswer)>,
        ledger: &RwLock<Ledger>,
        requests: &mut Requests,
    ) -> Result<(), StoreError> {
        if !self.may_lack_some() || !self.is_borne_out() {
            return Ok(());
        }
        let own = Own { copy: &self.edition.keeper.archive, history: &self.history, ledger };
        let learnt = self.inquiry.step(now, answer, &own, requests)?;
        self.add(learnt)
    }

    fn add(&mut self, mut records: Vec<Record>) -> Result<(), StoreError> {
        let Some(newest) = records.iter().map(|(_, record)| record.first.height).max() else { return Ok(()) };
        tracing::info!(names = records.len(), "learnt names of further payers from peers");
        let edition = &mut self.edition;
        // The note goes first, so that no name outlasts its chain.
        let newest = edition.source.as_ref().map_or(newest, |source| newest.max(source.newest.0));
        edition.source =
            Some(Source { newest: (newest, self.history.lineage(newest)), witnesses: Vec::new() });
        edition.save()?;
        while !records.is_empty() {
            let mut page = edition.keeper.next_page();
            while records.pop_if(|(key, record)| page.add(key, record)).is_some() {}
            edition.keeper.append(&[page])?;
        }
        edition.save()
    }

    /// No block from this one on was made under the earlier rules. An unreadable block or an unmarked decision may put it
    /// too late, and the edition then repeats some of the book.
    fn unrevised_end(&self, oldest: Height) -> Height {
        let is_revised = |height| {
            self.history.step(Height(height)).is_ok_and(|(Step { proposal, execution, .. }, _)| {
                proposal.is_revised() && execution.headers.iter().all(|header| header.protocol.is_some())
            })
        };
        let (mut low, mut high) = (oldest.0, self.history.tip().height.next().0);
        // On most networks the oldest block settles it.
        let mut probe = low;
        while low < high {
            (low, high) = if is_revised(probe) { (low, probe) } else { (probe + 1, high) };
            probe = low.midpoint(high);
        }
        Height(low)
    }
}
