//! The objects' names and bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use switchyard_crypto::HashDomain;
use switchyard_replica::Offer;
use switchyard_store::Point;
use switchyard_types::{
    Anchor, Approved, Certificate, Commit, Decision, Digest, Epoch, EpochChain, EpochNumber, Handoffs,
    Header, Height, NetworkId, NewerFormat, ProofError, ProposalId, Statement, encode,
};

use crate::{ArchiveError, Store};

const MAGIC: &[u8; 8] = b"SWYDARCH";
const VERSION: u32 = 1;
const OBJECT: HashDomain = HashDomain::new("switchyard 1 archive object");
const GAP: HashDomain = HashDomain::new("switchyard 1 archive gap");
pub(crate) const INDEX: &str = "index";
pub(crate) const COMMITS: &str = "commits";
pub(crate) const SNAPSHOTS: &str = "snapshots";
pub(crate) const HANDOFFS: &str = "handoffs";
pub(crate) const GENESIS_PARTS: &str = "genesis/parts";
pub(crate) const BLOCKS_PER_FOLDER: u64 = 1_000_000;
const ZSTD_LEVEL: i32 = 1;
/// An object of commits or of a snapshot's pieces takes no more once it has this many bytes, before compression.
pub(crate) const OBJECT_BYTES_AMPLE: usize = 8 << 20;
/// That, and the longest commit, fit well within this. It bounds what a forged object can fill.
const OBJECT_BYTES_MAX: u64 = 512 << 20;
pub(crate) const NAME_PAGES_PER_OBJECT: u64 = 64;

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct Object {
    pub name: String,
    pub bytes: u64,
    pub hash: Digest,
}

/// An object's length, time and tag in a list of the store's, unless it is missing. Any write changes it.
pub(crate) type Stamp = Option<object_store::ObjectMeta>;

impl Object {
    pub fn fits(&self, stamp: &Stamp) -> bool {
        stamp.as_ref().is_some_and(|its| its.size == self.bytes)
    }
}

/// One step of the index. It describes the whole archive up to itself.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexEntry {
    pub network: NetworkId,
    pub number: u64,
    /// A list of objects, whose bytes make up `genesis.json`.
    pub genesis: Object,
    /// A [`Lineage`] that proves the epoch of `end`.
    pub handoffs: Object,
    /// Those since the last canonical entry. An entry that adds a snapshot has none.
    pub commits: Option<Object>,
    /// The first block of `commits`, if they do not follow on from that entry.
    pub resumes_at: Option<Height>,
    pub end: End,
    /// The newest so far.
    pub snapshot: Option<SnapshotRef>,
    /// The size of the commits' objects since that was added. A gap counts as the most that there can be.
    pub bytes_since_snapshot: u64,
    pub given_up: Vec<GivenUp>,
}

/// The last commit's epoch and certificate, with the newest block's header.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct End {
    pub epoch: EpochNumber,
    pub header: Header,
    pub certificate: Certificate,
}

/// What the next commit follows.
#[derive(Clone, PartialEq)]
pub(crate) struct Start {
    /// The newest so far.
    pub header: Header,
    pub place: (Point, ProposalId),
}

/// Entries of the index that lead to a chain which a recovery has given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GivenUp {
    pub first_entry: u64,
    pub last_entry: u64,
    /// How far that chain had come.
    pub height: Height,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotRef {
    pub height: Height,
    /// A [`Snapshot`].
    pub(crate) object: Object,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Snapshot {
    pub offer: Offer,
    /// Each is a list of packed pieces, and comes with the number of the piece after its last.
    pub pieces: Vec<(u32, Object)>,
    pub name_pages: u64,
    /// Each but the last is a list of [`NAME_PAGES_PER_OBJECT`] pages.
    pub names: Vec<Object>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Lineage {
    pub handoffs: Handoffs,
    /// That of the newest recovery, if the archiver had it.
    pub decision: Option<Approved<Decision>>,
}

impl Start {
    /// `origin` is block 0.
    pub fn of_chain(origin: &Header) -> Self {
        let place = origin_of(&Epoch::after(origin).expect("it names the first epoch"));
        Self { header: origin.clone(), place }
    }

    pub fn point(&self) -> Point {
        self.place.0
    }
}

impl End {
    pub fn start(&self) -> Start {
        Start { header: self.header.clone(), place: self.place() }
    }

    /// Where the next commit begins, and its first proposal's parent.
    pub fn place(&self) -> (Point, ProposalId) {
        let Statement { slot, subject, .. } = self.certificate.statement;
        match Epoch::after(&self.header).filter(|_| self.header.epoch == self.epoch) {
            Some(next) => origin_of(&next),
            None => (Point { epoch: self.epoch, sequence: slot.sequence }, subject),
        }
    }

    /// None if `commit` has no block, and nothing is known to come `before` it.
    pub fn after(before: Option<&Header>, commit: &Commit) -> Option<Self> {
        let header = commit.headers().next_back().or(before)?.clone();
        Some(Self { epoch: commit.epoch, header, certificate: commit.certificate.clone() })
    }

    pub fn check(&self, epochs: &EpochChain) -> Result<(), ProofError> {
        epochs.check_commit(self.epoch, &self.header, &self.certificate)
    }
}

fn origin_of(epoch: &Epoch) -> (Point, ProposalId) {
    let Anchor { id, sequence, .. } = epoch.origin();
    (Point { epoch: epoch.config.number, sequence }, id)
}

pub(crate) fn begins_at((point, parent): (Point, ProposalId), commit: &Commit) -> bool {
    commit.epoch == point.epoch && commit.steps.first().is_some_and(|step| step.proposal.parent == parent)
}

/// Where it ends.
pub(crate) fn point_of(commit: &Commit) -> Point {
    Point { epoch: commit.epoch, sequence: commit.certificate.statement.slot.sequence }
}

pub(crate) fn entry_name(number: u64) -> String {
    name_in(INDEX, number)
}

/// No folder holds over a thousand names, so four short lists find the newest entry.
pub(crate) fn name_in(folder: &str, number: u64) -> String {
    let [a, b, c] = [1_000_000_000, 1_000_000, 1_000].map(|unit| number / unit % 1_000);
    format!("{folder}/{a:03}/{b:03}/{c:03}/{number:012}")
}

/// Where the entries lie that fill the gap after `start`, which an entry with this `end` has left.
pub(crate) fn fill_folder(start: &Start, resumes_at: Height, end: &End) -> String {
    let sides = GAP.hash_value(&(start.place.1, end.place().1)).to_string();
    format!("fills/{:012}-{:012}-{sides:.32}", start.header.height.0, resumes_at.0)
}

pub(crate) fn seal(value: &impl BorshSerialize) -> (Bytes, Digest) {
    let packed = zstd::bulk::compress(&encode(value), ZSTD_LEVEL).expect("the output has room");
    let mut bytes = [MAGIC, &VERSION.to_le_bytes()[..], &packed].concat();
    let hash = OBJECT.hash(&bytes);
    bytes.extend(hash.0);
    (bytes.into(), hash)
}

pub(crate) fn unseal<T: BorshDeserialize>(name: &str, bytes: &[u8]) -> Result<T, ArchiveError> {
    let whole = bytes.split_last_chunk().filter(|(body, hash)| OBJECT.hash(body).0 == **hash);
    let parts = whole.and_then(|(body, _)| body.strip_prefix(MAGIC)?.split_first_chunk());
    let (version, packed) = parts.ok_or_else(|| ArchiveError::object(name, "has been altered or cut"))?;
    let decode = || {
        let mut plain = Vec::new();
        zstd::Decoder::with_buffer(packed)?.take(OBJECT_BYTES_MAX).read_to_end(&mut plain)?;
        borsh::from_slice(&plain)
    };
    match (u32::from_le_bytes(*version) == VERSION).then(decode) {
        Some(Ok(value)) => Ok(value),
        Some(Err(error)) if !NewerFormat::explains(&error) => {
            Err(ArchiveError::object(name, format!("cannot be decoded: {error}")))
        }
        _ => Err(ArchiveError::Newer { name: name.into() }),
    }
}

impl Store {
    pub(crate) fn require(&self, name: &str) -> Result<Bytes, ArchiveError> {
        self.get(name, OBJECT_BYTES_MAX)?.ok_or_else(|| ArchiveError::object(name, "is missing"))
    }

    pub(crate) fn read<T: BorshDeserialize>(&self, object: &Object) -> Result<T, ArchiveError> {
        unseal(&object.name, &self.read_sealed(object)?)
    }

    /// An object that nothing refers to, and that anybody may have added. None unless it is such a value.
    pub(crate) fn read_stray<T: BorshDeserialize>(&self, name: &str) -> Result<Option<T>, ArchiveError> {
        Ok(self.get(name, OBJECT_BYTES_MAX)?.and_then(|bytes| unseal(name, &bytes).ok()))
    }

    /// A reference to such an object as it is now.
    pub(crate) fn describe(&self, name: String) -> Result<Object, ArchiveError> {
        let bytes = self.require(&name)?;
        Ok(Object {
            hash: Digest(bytes.last_chunk().copied().unwrap_or_default()),
            bytes: bytes.len() as u64,
            name,
        })
    }

    /// The chain that a [`Lineage`] makes of the `root`.
    pub(crate) fn epochs_in(&self, lineage: &Object, root: &EpochChain) -> Result<EpochChain, ArchiveError> {
        let Lineage { handoffs, .. } = self.read(lineage)?;
        root.branch(&handoffs).map_err(|error| ArchiveError::unproved(&lineage.name, error))
    }

    /// Those of the `objects` that are missing or have another length. It only lists their folders.
    pub(crate) fn lacking<'a>(
        &self,
        objects: impl Iterator<Item = &'a Object> + Clone,
    ) -> Result<Vec<&'a Object>, ArchiveError> {
        let listed = objects.clone().zip(self.stamps(objects)?);
        Ok(listed.filter(|(object, stamp)| !object.fits(stamp)).map(|(object, _)| object).collect())
    }

    pub(crate) fn stamps<'a>(
        &self,
        objects: impl Iterator<Item = &'a Object> + Clone,
    ) -> Result<Vec<Stamp>, ArchiveError> {
        let mut listed = BTreeMap::new();
        for folder in
            BTreeSet::from_iter(objects.clone().filter_map(|its| Some(its.name.rsplit_once('/')?.0)))
        {
            listed.extend(self.objects_in(folder)?);
        }
        Ok(objects.map(|object| listed.get(&object.name).cloned()).collect())
    }

    pub(crate) fn read_sealed(&self, object: &Object) -> Result<Bytes, ArchiveError> {
        let (Object { name, bytes, hash }, found) = (object, self.require(&object.name)?);
        if (found.len() as u64) < *bytes {
            Err(ArchiveError::object(name, format!("has been cut to {} of its {bytes} bytes", found.len())))
        } else if found.ends_with(&hash.0) {
            Ok(found)
        } else {
            Err(ArchiveError::object(name, "has been altered"))
        }
    }

    /// Its name is the `stem` and the start of its hash.
    pub(crate) fn write(&self, stem: &str, value: &impl BorshSerialize) -> Result<Object, ArchiveError> {
        self.write_sealed(stem, seal(value))
    }

    pub(crate) fn write_sealed(
        &self,
        stem: &str,
        (bytes, hash): (Bytes, Digest),
    ) -> Result<Object, ArchiveError> {
        let name = format!("{stem}-{:.32}", hash.to_string());
        if !self.create(&name, bytes.clone())? && self.require(&name)? != bytes {
            return Err(ArchiveError::object(&name, "has been altered or cut"));
        }
        Ok(Object { name, bytes: bytes.len() as u64, hash })
    }

    pub(crate) fn entry(&self, network: &NetworkId, number: u64) -> Result<IndexEntry, ArchiveError> {
        self.entry_in(INDEX, network, number)
    }

    pub(crate) fn entry_in(
        &self,
        folder: &str,
        network: &NetworkId,
        number: u64,
    ) -> Result<IndexEntry, ArchiveError> {
        let name = name_in(folder, number);
        match unseal::<IndexEntry>(&name, &self.require(&name)?)? {
            entry if entry.network != *network => Err(ArchiveError::OtherNetwork(entry.network)),
            entry if entry.number != number => Err(ArchiveError::object(&name, "is a copy of another")),
            entry => Ok(entry),
        }
    }

    /// The number after that of the last entry in `folder`.
    pub(crate) fn entries_in(&self, folder: &str) -> Result<u64, ArchiveError> {
        let count = |name: &str| {
            let number = name.rsplit('/').next()?.parse().ok();
            number.filter(|number| name_in(folder, *number) == name)?.checked_add(1)
        };
        Ok(self.last_in(folder, &|name| count(name).is_some())?.and_then(|name| count(&name)).unwrap_or(0))
    }

    pub(crate) fn newest_entry(&self, network: &NetworkId) -> Result<Option<IndexEntry>, ArchiveError> {
        self.landmark.iter().try_for_each(|landmark| landmark.require_in(self, network))?;
        let Some(number) = self.entries_in(INDEX)?.checked_sub(1) else { return Ok(None) };
        let entry = self.entry(network, number)?;
        self.landmark.iter().for_each(|landmark| landmark.advance_to(&entry));
        Ok(Some(entry))
    }

    /// False if another archiver has taken its number.
    pub(crate) fn append_in(&self, folder: &str, entry: &IndexEntry) -> Result<bool, ArchiveError> {
        self.landmark.iter().try_for_each(|landmark| landmark.require_in(self, &entry.network))?;
        self.create(&name_in(folder, entry.number), seal(entry).0)
    }

    /// The same for the index.
    pub(crate) fn append(&self, entry: &IndexEntry) -> Result<bool, ArchiveError> {
        let is_added = self.append_in(INDEX, entry)?;
        self.landmark.iter().filter(|_| is_added).for_each(|landmark| landmark.advance_to(entry));
        Ok(is_added)
    }

    /// Some stores take a conditional write and ignore its condition.
    pub(crate) fn require_conditional_writes(&self) -> Result<(), ArchiveError> {
        let create = || self.create("probe", seal(&()).0);
        if create()? && create()? { Err(ArchiveError::Overwrites) } else { Ok(()) }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::index::tests::entry;

    #[test]
    fn every_cut_and_every_changed_byte_is_found() {
        let bytes = seal(&entry(7, 70)).0.to_vec();
        assert_eq!(unseal::<IndexEntry>("it", &bytes).unwrap().number, 7);
        for place in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[place] ^= 1;
            for damaged in [&altered[..], &bytes[..place]] {
                assert!(matches!(unseal::<IndexEntry>("it", damaged), Err(ArchiveError::Object { .. })));
            }
        }
    }

    pub fn of_a_later_version() -> Vec<u8> {
        let body = [MAGIC, &(VERSION + 1).to_le_bytes()[..], b"anything"].concat();
        [&body[..], &OBJECT.hash(&body).0].concat()
    }

    #[test]
    fn a_later_version_asks_for_an_upgrade() {
        let later = of_a_later_version();
        assert!(matches!(unseal::<IndexEntry>("it", &later), Err(ArchiveError::Newer { .. })));
    }

    #[test]
    fn no_forgery_with_a_true_hash_causes_a_panic() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..2_000 {
            let mut plain = encode(&entry(7, 70));
            let place = random.random_range(..plain.len());
            plain[place] = random.random();
            let body =
                [MAGIC, &VERSION.to_le_bytes()[..], &zstd::bulk::compress(&plain, 1).unwrap()].concat();
            let forged = [&body[..], &OBJECT.hash(&body).0].concat();
            _ = unseal::<IndexEntry>("it", &forged).map(|entry| entry.end.place());
            _ = (unseal::<Snapshot>("it", &forged), unseal::<Vec<Commit>>("it", &forged));
        }
    }
}
