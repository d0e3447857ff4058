//! The names in version 1 blocks, with their results.
//!
//! Version 1 kept a name for a week and without its result, so the ledger's book lacks them. A validator copies
//! them from its own history into an edition of its own, which pruning leaves alone. If that does not reach back
//! to block 1, it fetches its peers' editions. No state root covers them, so execution never reads them: the
//! gateway does, before it has a submission ordered, and so does a verifier, before its validator votes. The same
//! goes for the names of [`further`] payers.

mod copy;
mod edition;
mod fetch;
mod further;
mod inquiry;
mod library;
mod questions;

use std::sync::Arc;

use copy::Pass;
use edition::{Edition, OWN_FILE};
use fetch::Fetcher;
pub(crate) use fetch::OldNamesReply;
use further::FurtherPayers;
use inquiry::Inquiry;
use library::Knowledge;
pub(crate) use library::Library;
pub use library::{NameError, OldUses};
use parking_lot::RwLock;
pub(crate) use questions::InquiryAnswer;
use switchyard_ledger::{Ledger, NameRecord};
use switchyard_store::{Disks, History, StoreError};
use switchyard_types::*;

use crate::Settings;
use crate::download::Requests;

const COMMITS_PER_STEP: usize = 32;

/// How version 1 ended.
#[derive(Clone, Copy)]
struct Upgrade {
    /// The first height of version 2.
    end: Height,
    /// The hash of the block before.
    hash: Digest,
    /// How many names version 1 included, by the state root.
    names: u64,
    /// Version 1 ended too soon to forget a name, or the operator accepts that a forgotten one pays again.
    may_lack_names: bool,
}

/// All that opening an edition takes.
#[derive(Clone)]
struct Shelves {
    disks: Disks,
    network: NetworkId,
    run_pages: u64,
    /// One more than can lie.
    witnesses: usize,
}

pub(crate) struct OldNames {
    pub library: Arc<Library>,
    /// A read has found damage, and the next start saves what it can.
    pub must_reopen: bool,
    shelves: Shelves,
    history: History,
    /// The validator's own comes first. A network that began in version 2 has none.
    editions: Vec<Edition>,
    upgrade: Option<Upgrade>,
    /// The blocks that the last pass went over.
    passed: std::ops::Range<Height>,
    pass: Option<Pass>,
    fetcher: Fetcher,
    pub further_payers: FurtherPayers,
}

impl OldNames {
    /// Copies all that the history holds and the own edition lacks.
    pub fn open(
        disks: &Disks,
        genesis: &Genesis,
        history: History,
        ledger: &RwLock<Ledger>,
        settings: &Settings,
    ) -> Result<Self, StoreError> {
        let (committee, run_pages) = (genesis.committee(), settings.name_pages_per_run);
        let witnesses = committee.liars_max() + 1;
        let shelves = Shelves { disks: disks.clone(), network: genesis.id(), run_pages, witnesses };
        let editions = if genesis.version == 1 { Edition::open_all(&shelves)? } else { Vec::new() };
        let library = Arc::new(Library::new(genesis, settings));
        let further_payers =
            FurtherPayers::open(&shelves, Inquiry::new(genesis, settings.me), &history, ledger, &library)?;
        let mut names = Self {
            library,
            further_payers,
            must_reopen: false,
            shelves,
            history,
            editions,
            upgrade: None,
            passed: Height(0)..Height(0),
            pass: None,
            fetcher: Fetcher::new(settings.me, committee),
        };
        if !names.editions.is_empty() {
            names.look_for_upgrade(ledger)?;
            names.begin_pass();
            names.copy(usize::MAX)?;
            names.publish();
        }
        Ok(names)
    }

    pub fn awaited(&self) -> Option<ValidatorId> {
        self.fetcher.awaited()
    }

    /// Takes in the blocks that have come since the start: the last of version 1, and those fetched from peers.
    pub fn step(
        &mut self,
        now: Time,
        ledger: &RwLock<Ledger>,
        requests: &mut Requests,
    ) -> Result<(), StoreError> {
        self.must_reopen |= self.further_payers.step(now, ledger, COMMITS_PER_STEP)?;
        self.further_payers.ask_peers(now, None, ledger, requests)?;
        if self.editions.is_empty() {
            return Ok(());
        }
        self.look_for_upgrade(ledger)?;
        if self.upgrade.is_some() && self.pass.is_none() {
            self.begin_pass();
        }
        self.copy(COMMITS_PER_STEP)?;
        for edition in &mut self.editions {
            self.must_reopen |= edition.tend()?;
        }
        self.fetch(now, None, requests)
    }

    /// Takes a `reply`, if any, from the peer that is [awaited](Self::awaited), and asks for what is still lacking.
    pub fn fetch(
        &mut self,
        now: Time,
        reply: Option<OldNamesReply>,
        requests: &mut Requests,
    ) -> Result<(), StoreError> {
        let Some(upgrade) = self.upgrade.filter(|_| self.pass.is_none()) else { return Ok(()) };
        if let Some(reply) = reply {
            self.fetcher.take(reply, &upgrade, &self.shelves, &mut self.editions)?;
        }
        let sure_from = edition::sure_from(&self.editions, &upgrade);
        // An edition that rests on too few words has nothing to add to one that reaches as far.
        let is_needless = |edition: &mut Edition| {
            !edition.is_sure && edition.reach(&upgrade).unwrap_or(Height(1)) >= sure_from
        };
        let needless: Vec<_> = self.editions.extract_if(.., is_needless).collect();
        if self.is_whole(&upgrade) {
            self.fetcher.stop()?;
        } else {
            let lacks_whole_ones = self.knowledge(&upgrade) == Knowledge::Partial;
            self.fetcher.step(now, lacks_whole_ones, &upgrade, &self.editions, requests)?;
        }
        self.publish();
        needless.iter().try_for_each(Edition::remove)
    }

    fn is_whole(&self, upgrade: &Upgrade) -> bool {
        upgrade.names == 0 || edition::sure_from(&self.editions, upgrade) <= Height(1)
    }

    fn publish(&self) {
        if let Some(upgrade) = self.upgrade.filter(|_| self.pass.is_none()) {
            self.library.show(&self.editions, upgrade, self.knowledge(&upgrade));
        }
    }

    /// Whole editions may differ in their bytes. Among those of more peers than can lie, one is true. Fewer may all
    /// be forged, since nothing certified shows that an edition lacks no name.
    fn knowledge(&self, upgrade: &Upgrade) -> Knowledge {
        let is_whole = |edition: &Edition| edition.reach(upgrade).is_some_and(|from| from <= Height(1));
        let sources = self.editions.iter().filter(|its| is_whole(its)).flat_map(|its| &its.source);
        let vouchers: ValidatorSet = sources.flat_map(|source| source.witnesses.iter().copied()).collect();
        if self.is_whole(upgrade) || vouchers.len() >= self.shelves.witnesses {
            Knowledge::Enough
        } else if !self.fetcher.has_heard_enough {
            Knowledge::Coming
        } else if upgrade.may_lack_names {
            Knowledge::Enough
        } else {
            Knowledge::Partial
        }
    }

    /// Once the chain has left version 1, it also removes the editions that come from a chain that was given up.
    fn look_for_upgrade(&mut self, ledger: &RwLock<Ledger>) -> Result<(), StoreError> {
        let Some(names) = self.upgrade.is_none().then(|| ledger.read().old_name_count()).flatten() else {
            return Ok(());
        };
        let handoffs = self.history.handoffs();
        let Some(last) = handoffs.upgrade() else { return Ok(()) };
        let may_lack_names = self.library.forgetful_after.is_none_or(|time| last.time <= time);
        let upgrade = Upgrade { end: last.height.next(), hash: last.hash(), names, may_lack_names };
        self.upgrade = Some(upgrade);
        let is_foreign =
            |edition: &mut Edition| edition.covered.end > upgrade.end || !edition.is_of(&self.history);
        for foreign in self.editions.extract_if(.., is_foreign) {
            tracing::warn!("removing names of version 1 that come from a chain that was given up");
            foreign.remove()?;
        }
        if self.editions.first().is_none_or(|first| first.name() != OWN_FILE) {
            self.editions.insert(0, Edition::open(&self.shelves, OWN_FILE)?);
            self.passed = Height(0)..Height(0);
        }
        Ok(())
    }

    fn begin_pass(&mut self) {
        let end = self.upgrade.map_or(self.history.tip().height.next(), |upgrade| upgrade.end);
        let held = self.history.oldest().min(end)..end;
        if held.start < self.passed.start || held.end > self.passed.end {
            let extract = |entry: &_, header: &_| Vec::from_iter(NameRecord::of(entry, header));
            self.pass = Pass::begin(&self.editions[0], &self.history, held.clone(), extract);
            self.passed = held;
        }
    }

    fn copy(&mut self, commits: usize) -> Result<(), StoreError> {
        if let Some(pass) = &mut self.pass
            && pass.step(&mut self.editions[0], &self.history, commits)?
        {
            self.pass = None;
        }
        Ok(())
    }
}
