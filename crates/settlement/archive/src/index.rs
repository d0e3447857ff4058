//! Searches in an archive's index. Nobody signs it, so no answer may rest on it.

use switchyard_types::{EpochChain, Header, Height, NetworkId};

use crate::format::{GivenUp, INDEX, IndexEntry, Object, SnapshotRef};
use crate::{ArchiveError, Store};

/// A search that meets a damaged entry tries so many others on either side.
const DETOURS_MAX: usize = 4;

pub(crate) struct Index<'a> {
    pub store: &'a Store,
    /// Block 0.
    pub origin: &'a Header,
    pub head: IndexEntry,
    pub given_up: Vec<GivenUp>,
}

/// The last entry that falls short of something, and the first that reaches it.
pub(crate) type Boundary = (Option<IndexEntry>, Option<IndexEntry>);

impl Index<'_> {
    /// Where it leaves the chain with these `epochs`.
    pub fn parting_from(&self, epochs: &EpochChain) -> Result<Boundary, ArchiveError> {
        self.search(|entry| entry.end.check(epochs).is_err())
    }

    /// As much of it as is wholly of that chain.
    pub fn up_to_rollback(self, epochs: &EpochChain) -> Result<Option<Self>, ArchiveError> {
        Ok(self.parting_from(epochs)?.0.map(|head| Self { head, ..self }))
    }

    /// The object that it lists for the block at `height`.
    pub fn object_with(&self, height: Height) -> Result<Option<Object>, ArchiveError> {
        let listed = self.walk_from(height, |entry| entry.end.header.height >= height)?.1.next()?;
        Ok(listed.filter(|its| its.entry.resumes_at <= Some(height)).and_then(|its| its.entry.commits))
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
    pub fn snapshot_as_of(
        &self,
        mut entry: IndexEntry,
        height: Height,
    ) -> Result<Option<SnapshotRef>, ArchiveError> {
        while entry.snapshot.as_ref().is_some_and(|its| its.height > height.min(entry.end.header.height)) {
            let Some(before) = self.last_canonical(0..entry.number) else { return Ok(None) };
            entry = self.entry(before)?;
        }
        Ok(entry.snapshot)
    }

    pub fn entry(&self, number: u64) -> Result<IndexEntry, ArchiveError> {
        self.entry_in(INDEX, number)
    }

    pub fn entry_in(&self, folder: &str, number: u64) -> Result<IndexEntry, ArchiveError> {
        self.store.entry_in(folder, self.network(), number)
    }

    /// Block 0 names it as its parent.
    fn network(&self) -> &NetworkId {
        &self.origin.parent
    }

    fn mark_on(&self, number: u64) -> Option<&GivenUp> {
        self.given_up.iter().find(|its| (its.first_entry..=its.last_entry).contains(&number))
    }

    pub fn last_canonical(&self, numbers: std::ops::Range<u64>) -> Option<u64> {
        let mut number = numbers.end.checked_sub(1)?;
        while let Some(span) = self.mark_on(number) {
            number = span.first_entry.checked_sub(1)?;
        }
        numbers.contains(&number).then_some(number)
    }

    /// Those of the `numbers` whose entries have not been given up.
    pub fn canonical(&self, numbers: std::ops::Range<u64>) -> impl Iterator<Item = u64> {
        let from = |mut number: u64| {
            while let Some(span) = self.mark_on(number) {
                number = span.last_entry.checked_add(1)?;
            }
            Some(number)
        };
        std::iter::successors(from(numbers.start), move |number| from(number.checked_add(1)?))
            .take_while(move |number| *number < numbers.end)
    }

    /// Once an entry `reaches` what is sought, so must all later canonical ones.
    pub fn search(&self, reaches: impl Fn(&IndexEntry) -> bool) -> Result<Boundary, ArchiveError> {
        if !reaches(&self.head) {
            return Ok((Some(self.head.clone()), None));
        }
        let (mut open, mut boundary) = (0..self.head.number, (None, Some(self.head.clone())));
        while !open.is_empty() {
            let middle = open.start.midpoint(open.end);
            let Some(number) = self.canonical(middle..open.end).next() else {
                open.end = middle;
                continue;
            };
            let entry = self.entry(number).or_else(|error| {
                let sides = [number + 1..open.end, open.start..number].into_iter();
                let mut detours = sides.flat_map(|side| self.canonical(side).take(DETOURS_MAX));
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
    use switchyard_types::{
        Committee, Digest, EpochNumber, FaultModel, Genesis, Quorum, Round, SEAL, Sequence, Slot, Statement,
        TestNetwork, Timestamp,
    };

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
        let (head, origin) = (store.newest_entry(epochs.network()).unwrap().unwrap(), &genesis().header());
        let index = Index { head, store: &store, origin, given_up: given_up.into() };
        let canonical = Vec::from_iter((0..2).chain(8..23));
        for height in 1..=18 {
            let found = index.search(|entry| entry.end.header.height.0 >= height as u64);
            match found.map(|(before, after)| [before, after].map(|entry| Some(entry?.number))) {
                Err(error) => {
                    assert!([6, 7].contains(&height) && error.to_string().contains("000000000011 is missing"))
                }
                Ok(numbers) => assert_eq!(
                    numbers,
                    [2, 1].map(|back| canonical.get(usize::checked_sub(height, back)?).copied())
                ),
            }
        }
    }
}
