//! The names that further payers gave before the ledger's revised rules, which the book has only for the first payer.
//!
//! A validator copies them from the blocks that it holds, and pruning leaves the copy alone. It asks no peer: nothing shows
//! that a copy is whole, or that a chain has any such name, so a liar's list could only keep new names from being used.

use std::sync::Arc;

use parking_lot::RwLock;
use switchyard_ledger::{Ledger, NameRecord};
use switchyard_store::{History, StoreError};
use switchyard_types::*;

use super::copy::Pass;
use super::edition::Edition;
use super::{Library, Shelves};

const FILE: &str = "further-payers";

pub(super) struct FurtherPayers {
    edition: Edition,
    shelves: Shelves,
    history: History,
    library: Arc<Library>,
    /// At the last look: the oldest block held, and whether the revised rules held.
    seen: Option<(Height, bool)>,
    pass: Option<Pass>,
}

impl FurtherPayers {
    /// Copies all that the history holds and the edition lacks.
    pub fn open(
        shelves: &Shelves,
        history: &History,
        ledger: &RwLock<Ledger>,
        library: &Arc<Library>,
    ) -> Result<Self, StoreError> {
        let edition = Edition::open(shelves, FILE)?;
        library.show_further_payers(&edition);
        let (shelves, history, library) = (shelves.clone(), history.clone(), library.clone());
        let mut payers = Self { edition, shelves, history, library, seen: None, pass: None };
        payers.step(ledger, usize::MAX)?;
        Ok(payers)
    }

    /// Takes in so many `commits` of those that have come since. True if a new start must mend the edition.
    pub fn step(&mut self, ledger: &RwLock<Ledger>, commits: usize) -> Result<bool, StoreError> {
        if !self.edition.is_of(&self.history) {
            tracing::warn!("removing further payers' names that come from a chain that was given up");
            self.edition.remove()?;
            (self.edition, self.seen, self.pass) = (Edition::open(&self.shelves, FILE)?, None, None);
            self.library.show_further_payers(&self.edition);
        }
        let (oldest, tip) = (self.history.oldest(), self.history.tip().height);
        // The ledger runs ahead of the history, which must hold a revised block before all earlier ones are there.
        let is_revised =
            self.seen.is_some_and(|(_, was_revised)| was_revised) || { ledger.read().is_revised() }
                && self.unrevised_end(oldest) <= tip;
        let is_news = self.seen.is_none_or(|(held, was_revised)| oldest < held || is_revised && !was_revised);
        if is_news && self.pass.is_none() {
            let held = oldest..self.unrevised_end(oldest);
            if !held.is_empty() {
                self.pass = Pass::begin(&self.edition, &self.history, held, NameRecord::of_further_payers);
            }
            self.seen = Some((oldest, is_revised));
        }
        if let Some(pass) = &mut self.pass
            && pass.step(&mut self.edition, &self.history, commits)?
        {
            self.pass = None;
        }
        self.edition.tend()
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
