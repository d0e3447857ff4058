//! An archive as it was at one moment.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeMap;

use parking_lot::Mutex;
use switchyard_store::Point;
use switchyard_types::{EpochChain, EpochNumber, Generation, Genesis, Header, Height};

use crate::error::unless_flawed;
use crate::format::{End, GENESIS_PARTS, INDEX, IndexEntry, Object, SnapshotRef, Start, entry_name, unseal};
use crate::index::Index;
use crate::lineage::Belief;
use crate::shelf::{Reach, Shelf};
use crate::stock::Ancestors;
use crate::{ArchiveError, Store, in_order};

/// The search for the last block may have to read all that a rollback has undone.
const AT_ONCE: usize = 4;

pub struct Archive {
    pub(crate) store: Store,
    /// Block 0.
    pub(crate) origin: Header,
    pub(crate) epochs: EpochChain,
    /// A checkpoint has retired the keys of the epochs before.
    pub(crate) trusted_from: EpochNumber,
    rivals: Vec<EpochChain>,
    /// The last block that none of the `rivals` has given up, if there are any.
    pub(crate) undisputed: Option<Height>,
    /// Those of each recovery that has been asked about, by its height.
    pub(crate) ancestors: Mutex<BTreeMap<Height, Ancestors>>,
    end: Start,
    /// The number of the index's newest entry, and that entry unless it is flawed.
    head: (u64, Option<IndexEntry>),
    flaws: Vec<ArchiveError>,
}

impl Archive {
    /// Finds the canonical chain and its last block, whatever the index says. None if the archive holds no such block.
    pub fn open(store: &Store, genesis: &Genesis) -> Result<Option<Self>, ArchiveError> {
        Self::open_under(store, genesis, &EpochChain::new(genesis))
    }

    /// The same for one who knows these epochs, as from a checkpoint.
    pub fn open_under(
        store: &Store,
        genesis: &Genesis,
        known: &EpochChain,
    ) -> Result<Option<Self>, ArchiveError> {
        Self::survey(store, genesis, known, Reach::of(store))
    }

    /// The same as [`Self::open_under`], but it may list a hundred times as many of a bucket's names.
    pub fn open_thoroughly(
        store: &Store,
        genesis: &Genesis,
        known: &EpochChain,
    ) -> Result<Option<Self>, ArchiveError> {
        Self::survey(store, genesis, known, Reach::Utmost)
    }

    fn survey(
        store: &Store,
        genesis: &Genesis,
        known: &EpochChain,
        reach: Reach,
    ) -> Result<Option<Self>, ArchiveError> {
        let (network, mut flaws) = (known.network(), Vec::new());
        let head = match store.newest_entry(network) {
            Ok(None) => return Ok(None),
            Ok(Some(head)) => (head.number, Some(head)),
            Err(error) if error.is_about_an_object() => {
                // Nobody can have added the first entry to another's archive.
                if let Err(other @ ArchiveError::OtherNetwork(_)) = store.entry(network, 0) {
                    return Err(other);
                }
                flaws.push(error);
                (store.entries_in(INDEX)?.saturating_sub(1), None)
            }
            Err(error) => return Err(error),
        };
        let Belief { epochs, rivals } =
            store.belief(known, head.1.as_ref().map(|its| &its.handoffs), &mut flaws)?;
        let trusted_from = if epochs.has_every_era_of(known) {
            known.trusted_from()
        } else {
            epochs.clone().pinned().trusted_from()
        };
        let undisputed =
            rivals.iter().filter_map(|rival| epochs.last_kept_by(rival, Height(u64::MAX - 1), None)).min();
        let blank = Self::of(store, genesis.header(), epochs, Start::of_chain(&genesis.header()), head);
        let mut archive = Self { trusted_from, undisputed, rivals, ..blank };
        match archive.last_block(reach)? {
            Some(end) => (archive.end, archive.flaws) = (end.start(), flaws),
            None => return flaws.into_iter().next().map_or(Ok(None), Err),
        }
        Ok(Some(archive))
    }

    fn of(
        store: &Store,
        origin: Header,
        epochs: EpochChain,
        end: Start,
        head: (u64, Option<IndexEntry>),
    ) -> Self {
        Self {
            store: store.clone(),
            origin,
            trusted_from: epochs.trusted_from(),
            epochs,
            rivals: Vec::new(),
            undisputed: None,
            ancestors: Mutex::default(),
            end,
            head,
            flaws: Vec::new(),
        }
    }

    /// The furthest that a canonical certificate proves, in the index or in any object.
    fn last_block(&self, reach: Reach) -> Result<Option<End>, ArchiveError> {
        let listed =
            unless_flawed(self.index().and_then(|index| index.up_to_rollback(&self.epochs)))?.flatten();
        let mut end = None;
        if let Some(Index { head, .. }) = listed
            && head.end.check(&self.epochs).is_ok()
            && self.may_stand(&head.end.header, &[])?
        {
            end = Some(head.end);
        }
        let height = |end: &Option<End>| end.as_ref().map_or(Height(0), |end| end.header.height);
        let (mut shelf, mut labels) = (Shelf::new(&self.store, height(&end).next(), reach)?, Vec::new());
        while let Some(label) = shelf.next_up_to(self.undisputed.unwrap_or(Height(u64::MAX)))? {
            labels.push(label);
        }
        labels.sort_by_key(|label| Reverse(label.last));
        let reached = Cell::new(height(&end));
        let labels = labels.into_iter().take_while(|label| label.last > reached.get());
        let end_in = |label| self.load(label).map(|stock| self.end_of(&stock));
        in_order(labels, AT_ONCE, end_in, |its| {
            end = std::cmp::max_by_key(unless_flawed(its)?.flatten(), end.take(), height);
            reached.set(height(&end));
            Ok::<_, ArchiveError>(())
        })?;
        Ok(end)
    }

    /// The archive as its index describes it, which is where an archiver goes on. It takes the handoffs from an `earlier`
    /// look if they have not changed. None if the archive is empty.
    pub fn reopen(
        store: &Store,
        genesis: &Genesis,
        earlier: Option<&Self>,
    ) -> Result<Option<Self>, ArchiveError> {
        let root = EpochChain::new(genesis);
        let Some(head) = store.newest_entry(root.network())? else { return Ok(None) };
        let is_same =
            |earlier: &&Self| earlier.head.1.as_ref().is_some_and(|its| its.handoffs == head.handoffs);
        let epochs = match earlier.filter(is_same) {
            Some(earlier) => earlier.epochs.clone(),
            None => store.epochs_in(&head.handoffs, &root)?,
        };
        head.end.check(&epochs).map_err(|error| ArchiveError::unproved(&entry_name(head.number), error))?;
        Ok(Some(Self::of(store, genesis.header(), epochs, head.end.start(), (head.number, Some(head)))))
    }

    /// The same objects, as one judges them who has followed the chain with these `epochs`.
    pub(crate) fn judged_by(&self, epochs: &EpochChain) -> Self {
        Self::of(&self.store, self.origin.clone(), epochs.clone(), self.end.clone(), self.head.clone())
    }

    /// Fails if its newest entry cannot be read.
    pub(crate) fn index(&self) -> Result<Index<'_>, ArchiveError> {
        let (network, (number, head)) = (self.epochs.network(), &self.head);
        let head = head.clone().map_or_else(|| self.store.entry(network, *number), Ok)?;
        Ok(Index { store: &self.store, origin: &self.origin, given_up: head.given_up.clone(), head })
    }

    pub fn epochs(&self) -> &EpochChain {
        &self.epochs
    }

    /// The chains whose recoveries may have given up later blocks than its [tip](Self::tip). They prove too little to be
    /// believed, and too much to be ignored.
    pub fn rivals(&self) -> &[EpochChain] {
        &self.rivals
    }

    /// What is wrong with the objects that were passed over when it was opened.
    pub fn flaws(&self) -> &[ArchiveError] {
        &self.flaws
    }

    /// The newest block's header.
    pub fn tip(&self) -> &Header {
        &self.end.header
    }

    pub fn end(&self) -> Point {
        self.end.point()
    }

    /// The generation in which the archive ends. It cannot know of a later recovery.
    pub fn generation(&self) -> Generation {
        self.epochs.handoffs().generation_in(self.epochs.network(), self.end().epoch)
    }

    /// The text of the `genesis.json` that lists the accounts. The caller must check it against the network's id.
    pub fn genesis_file<T>(&self, check: impl Fn(&str) -> Option<T>) -> Result<T, ArchiveError> {
        let read = |name: &str| {
            let mut text = Vec::new();
            for part in unseal::<Vec<Object>>(name, &self.store.require(name)?)? {
                text.extend(self.store.read::<Vec<u8>>(&part)?);
            }
            let genesis = str::from_utf8(&text).ok().and_then(&check);
            genesis.ok_or_else(|| ArchiveError::object(name, "is not this network's genesis"))
        };
        let folder = GENESIS_PARTS.split('/').next().unwrap_or_default();
        for name in self.store.objects_in(folder)?.into_keys().filter(|name| name.starts_with(GENESIS_PARTS))
        {
            if let Some(genesis) = unless_flawed(read(&name))? {
                return Ok(genesis);
            }
        }
        read(&self.index()?.head.genesis.name)
    }

    /// The newest snapshot up to `height`, and the oldest after it, on the index's word.
    pub fn snapshots_around(&self, height: Height) -> Result<[Option<SnapshotRef>; 2], ArchiveError> {
        self.index()?.snapshots_around(height)
    }

    /// What `restore` makes of the newest snapshot up to `height` that it accepts, whether or not the index lists that. It
    /// adds the objects that it passes over to the `flaws`.
    pub fn restore<T>(
        &self,
        height: Height,
        flaws: &mut Vec<ArchiveError>,
        mut restore: impl FnMut(&SnapshotRef) -> Result<T, ArchiveError>,
    ) -> Result<Option<T>, ArchiveError> {
        // Only the index can tell of one that is missing.
        let listed = unless_flawed(self.snapshots_around(height))?.and_then(|[newest, _]| newest);
        flaws.extend(listed.and_then(|its| self.store.require(&its.object.name).err()));
        self.store.find_snapshot(height.min(self.tip().height), |height, name| {
            let mut attempt = || {
                let snapshot = SnapshotRef { height, object: self.store.describe(name.clone())? };
                let header = self.snapshot(&snapshot)?.snapshot.offer.header;
                self.may_stand(&header, &[])?.then(|| restore(&snapshot)).transpose()
            };
            match attempt() {
                Err(error) if error.is_about_an_object() => flaws.push(error),
                found => return found,
            }
            Ok(None)
        })
    }
}
