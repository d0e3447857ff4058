//! An archive as it was at one moment, and searches in its index.

use switchyard_store::Point;
use switchyard_types::*;

use crate::format::{GivenUp, INDEX, IndexEntry, Lineage, Object, SnapshotRef, entry_name};
use crate::hidden::Care;
use crate::{ArchiveError, Store};

/// A search that meets a damaged entry tries so many others on either side.
const DETOURS_MAX: usize = 4;

#[derive(Clone)]
pub struct Archive {
    pub(crate) store: Store,
    /// Block 0.
    pub(crate) origin: Header,
    pub(crate) epochs: EpochChain,
    pub(crate) decision: Option<Approved<Decision>>,
    /// A checkpoint has retired the keys of the epochs before.
    pub(crate) trusted_from: EpochNumber,
    pub(crate) head: IndexEntry,
    /// The `head` ends earlier than it does in the store, since a recovery has undone the rest of its object.
    pub(crate) is_cut: bool,
    /// On the index's word. A false mark can hide entries, but cannot make a reader believe any.
    pub(crate) given_up: Vec<GivenUp>,
}

/// The last entry that falls short of something, and the first that reaches it.
pub(crate) type Boundary = (Option<IndexEntry>, Option<IndexEntry>);

impl Archive {
    /// Checks the handoffs and the newest certificate. None if the archive is empty.
    pub fn open(store: &Store, genesis: &Genesis) -> Result<Option<Self>, ArchiveError> {
        let archive = Self::reopen(store, genesis, None)?;
        archive.iter().try_for_each(|its| its.require_newest(Care::Usual)).map(|()| archive)
    }

    /// The same, but it takes the handoffs from an `earlier` look if they have not changed. It also accepts an end that has
    /// gone back, so that an archiver can write the hidden blocks again.
    pub fn reopen(
        store: &Store,
        genesis: &Genesis,
        earlier: Option<&Self>,
    ) -> Result<Option<Self>, ArchiveError> {
        let root = EpochChain::new(genesis);
        let Some(head) = store.newest_entry(root.network())? else { return Ok(None) };
        let (epochs, decision) = match earlier.filter(|earlier| earlier.head.handoffs == head.handoffs) {
            Some(earlier) => (earlier.epochs.clone(), earlier.decision.clone()),
            None => {
                let Lineage { handoffs, decision } = store.read(&head.handoffs)?;
                let epochs = root.branch(&handoffs);
                (epochs.map_err(|error| ArchiveError::unproved(&head.handoffs.name, error))?, decision)
            }
        };
        head.end.check(&epochs).map_err(|error| ArchiveError::unproved(&entry_name(head.number), error))?;
        Ok(Some(Self {
            store: store.clone(),
            origin: genesis.header(),
            trusted_from: epochs.trusted_from(),
            given_up: head.given_up.clone(),
            epochs,
            decision,
            head,
            is_cut: false,
        }))
    }

    /// What stands of the archive for one who knows these epochs, as from a checkpoint. None if nothing does.
    pub fn under(self, known: &EpochChain) -> Result<Option<Self>, ArchiveError> {
        if known.gives_way_to(&self.epochs, self.decision.as_ref()) && !known.has_twin_in(&self.epochs) {
            return Ok(Some(Self { trusted_from: self.epochs.clone().pinned().trusted_from(), ..self }));
        }
        let mut epochs = known.clone().unpinned();
        let later = self.epochs.handoffs().after(epochs.current().epoch);
        _ = later.iter().try_for_each(|handoff| epochs.extend(handoff));
        Ok(self.kept_by(&epochs)?.map(|kept| Self { epochs, trusted_from: known.trusted_from(), ..kept }))
    }

    pub fn epochs(&self) -> &EpochChain {
        &self.epochs
    }

    /// The newest block's header.
    pub fn tip(&self) -> &Header {
        &self.head.end.header
    }

    pub fn end(&self) -> Point {
        self.head.end.place().0
    }

    /// The generation in which the archive ends. It cannot know of a later recovery.
    pub fn generation(&self) -> Generation {
        self.epochs.handoffs().generation_in(self.epochs.network(), self.end().epoch)
    }

    /// The text of the `genesis.json` that lists the accounts. The caller must check it against the network's id.
    pub fn genesis_file<T>(&self, check: impl FnOnce(&str) -> Option<T>) -> Result<T, ArchiveError> {
        let mut text = Vec::new();
        for part in self.store.read::<Vec<Object>>(&self.head.genesis)? {
            text.extend(self.store.read::<Vec<u8>>(&part)?);
        }
        let genesis = str::from_utf8(&text).ok().and_then(check);
        genesis.ok_or_else(|| ArchiveError::object(&self.head.genesis.name, "is not this network's genesis"))
    }

    /// The newest snapshot up to `height`, and the oldest after it.
    pub fn snapshots_around(&self, height: Height) -> Result<[Option<SnapshotRef>; 2], ArchiveError> {
        let named = |entry: &IndexEntry| Some(entry.snapshot.as_ref()?.height.min(entry.end.header.height));
        let (before, after) = self.search(|entry| named(entry) > Some(height))?;
        let later =
            after.and_then(|entry| entry.snapshot.filter(|its| its.height <= entry.end.header.height));
        Ok([before.map_or(Ok(None), |entry| self.snapshot_as_of(entry, height))?, later])
    }

    /// The one that `entry` names. If that lies beyond its end, or beyond `height`, the entries before are asked.
    pub(crate) fn snapshot_as_of(
        &self,
        mut entry: IndexEntry,
        height: Height,
    ) -> Result<Option<SnapshotRef>, ArchiveError> {
        while entry.snapshot.as_ref().is_some_and(|its| its.height > height.min(entry.end.header.height)) {
            let Some(before) = self.last_standing(0..entry.number) else { return Ok(None) };
            entry = self.entry(before)?;
        }
        Ok(entry.snapshot)
    }

    pub(crate) fn entry(&self, number: u64) -> Result<IndexEntry, ArchiveError> {
        self.entry_in(INDEX, number)
    }

    pub(crate) fn entry_in(&self, folder: &str, number: u64) -> Result<IndexEntry, ArchiveError> {
        match self.is_cut && (folder, number) == (INDEX, self.head.number) {
            true => Ok(self.head.clone()),
            false => self.store.entry_in(folder, self.epochs.network(), number),
        }
    }

    fn mark_on(&self, number: u64) -> Option<&GivenUp> {
        self.given_up.iter().find(|its| (its.first_entry..=its.last_entry).contains(&number))
    }

    pub(crate) fn last_standing(&self, numbers: std::ops::Range<u64>) -> Option<u64> {
        let mut number = numbers.end.checked_sub(1)?;
        while let Some(span) = self.mark_on(number) {
            number = span.first_entry.checked_sub(1)?;
        }
        numbers.contains(&number).then_some(number)
    }

    /// Those of the `numbers` whose entries have not been given up.
    pub(crate) fn standing(&self, numbers: std::ops::Range<u64>) -> impl Iterator<Item = u64> {
        let from = |mut number: u64| {
            while let Some(span) = self.mark_on(number) {
                number = span.last_entry.checked_add(1)?;
            }
            Some(number)
        };
        std::iter::successors(from(numbers.start), move |number| from(number.checked_add(1)?))
            .take_while(move |number| *number < numbers.end)
    }

    /// Once an entry `reaches` what is sought, so must all later ones that stand.
    pub(crate) fn search(&self, reaches: impl Fn(&IndexEntry) -> bool) -> Result<Boundary, ArchiveError> {
        if !reaches(&self.head) {
            return Ok((Some(self.head.clone()), None));
        }
        let (mut open, mut boundary) = (0..self.head.number, (None, Some(self.head.clone())));
        while !open.is_empty() {
            let middle = open.start.midpoint(open.end);
            let Some(number) = self.standing(middle..open.end).next() else {
                open.end = middle;
                continue;
            };
            let entry = self.entry(number).or_else(|error| {
                let sides = [number + 1..open.end, open.start..number].into_iter();
                let mut detours = sides.flat_map(|side| self.standing(side).take(DETOURS_MAX));
                let is_damage = matches!(error, ArchiveError::Object { .. });
                is_damage.then(|| detours.find_map(|number| self.entry(number).ok())).flatten().ok_or(error)
            })?;
            match reaches(&entry) {
                true => (open.end, boundary.1) = (entry.number, Some(entry)),
                false => (open.start, boundary.0) = (entry.number + 1, Some(entry)),
            }
        }
        Ok(boundary)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::format::End;

    fn genesis() -> Genesis {
        TestNetwork::new(1, 1, 0).genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0))
    }

    pub fn entry(number: u64, height: u64) -> IndexEntry {
        static FIRST: std::sync::LazyLock<(Header, EpochChain)> =
            std::sync::LazyLock::new(|| (genesis().header(), EpochChain::new(&genesis())));
        let header = Header { height: Height(height), ..FIRST.0.clone() };
        let slot = Slot { kind: SEAL, round: Round(0), sequence: Sequence(height) };
        let statement = Statement { slot, subject: Digest::ZERO, claim: FIRST.1.current().claim_of(&header) };
        let object = Object { name: String::new(), bytes: 0, hash: Digest::ZERO };
        IndexEntry {
            network: *FIRST.1.network(),
            number,
            genesis: object.clone(),
            handoffs: object,
            commits: None,
            resumes_at: None,
            end: End {
                epoch: EpochNumber(1),
                header,
                certificate: Quorum { statement, signatures: Vec::new() },
            },
            snapshot: None,
            bytes_since_snapshot: 0,
            given_up: Vec::new(),
        }
    }

    #[test]
    fn a_search_passes_over_what_is_given_up_and_fails_only_beside_a_missing_entry() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::at(folder.path().to_str().unwrap()).unwrap();
        // The second recovery has gone further back than the first.
        let heights = [1, 2, 3, 4, 5, 4, 5, 6, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17];
        let given_up = [(3, 4), (2, 7)].map(|(first_entry, last_entry)| GivenUp {
            first_entry,
            last_entry,
            height: Height(0),
        });
        for (number, height) in (0..).zip(heights).filter(|(number, _)| *number != 11) {
            assert!(store.append(&entry(number, height)).unwrap());
        }
        assert!(!store.append(&entry(0, 99)).unwrap());
        std::fs::create_dir_all(folder.path().join("index/000/001/000")).unwrap();
        let epochs = EpochChain::new(&genesis());
        let archive = Archive {
            head: store.newest_entry(epochs.network()).unwrap().unwrap(),
            store,
            origin: genesis().header(),
            trusted_from: epochs.trusted_from(),
            epochs,
            decision: None,
            is_cut: false,
            given_up: given_up.into(),
        };
        let standing = Vec::from_iter((0..2).chain(8..23));
        for height in 1..=18 {
            let found = archive.search(|entry| entry.end.header.height.0 >= height as u64);
            match found.map(|(before, after)| [before, after].map(|entry| Some(entry?.number))) {
                Err(error) => {
                    assert!([6, 7].contains(&height) && error.to_string().contains("000000000011 is missing"))
                }
                Ok(numbers) => assert_eq!(
                    numbers,
                    [2, 1].map(|back| standing.get(usize::checked_sub(height, back)?).copied())
                ),
            }
        }
    }
}
