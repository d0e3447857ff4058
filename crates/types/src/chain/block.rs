//! Blocks: submissions in order, with what became of them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;

use crate::optional::{flags_of, read_flags, read_if, write_if};
use crate::{
    Digest, Entry, EpochConfig, EpochNumber, Extensions, FormatVersion, Generation, Height, Leaves,
    MerkleTree, Sequence, Switch, Timestamp, limits,
};

const HEADER: HashDomain = HashDomain::new("switchyard 1 header");

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub height: Height,
    pub parent: Digest,
    pub epoch: EpochNumber,
    /// Never less than the parent's.
    pub time: Timestamp,
    /// The proposal that it was cut from.
    pub sequence: Sequence,
    /// Its place among that proposal's blocks, from 0.
    pub part: u32,
    /// How many submissions it holds.
    pub entries: u32,
    /// The sum of their weights.
    pub transfers: u32,
    pub entries_root: Digest,
    pub state_root: Digest,
    /// Rises whenever a motion is carried or a switch takes effect.
    pub motions: u64,
    pub pending_switch: Option<Switch>,
    /// A rejoin or a new key is waiting for the epoch to end.
    pub epoch_ending: bool,
    /// The protocol that ordered it. Block 0 and the blocks of version 1 do not say.
    pub protocol: Option<String>,
    /// Block 0 and the blocks of versions 1 and 2 have none.
    pub generation: Option<Generation>,
    /// Empty in a header without a generation.
    pub extensions: Extensions,
    /// Present in an epoch's last header only.
    pub next_epoch: Option<Box<EpochConfig>>,
}

impl BorshSerialize for Header {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { height, parent, epoch, time, sequence, part, entries, transfers, .. } = self;
        (height, parent, epoch, time, sequence, part, entries, transfers).serialize(writer)?;
        let flags = flags_of([self.epoch_ending, self.protocol.is_some(), self.generation.is_some()]);
        (self.entries_root, self.state_root, self.motions, &self.pending_switch, flags).serialize(writer)?;
        write_if(&self.protocol, writer)?;
        write_if(&self.generation.map(|generation| (generation, &self.extensions)), writer)?;
        self.next_epoch.serialize(writer)
    }
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (height, parent, epoch, time, sequence, part, entries, transfers) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (entries_root, state_root, motions, pending_switch) =
            BorshDeserialize::deserialize_reader(reader)?;
        let [epoch_ending, has_protocol, has_generation] = read_flags(reader)?;
        let protocol = read_if(has_protocol, reader)?;
        let (generation, extensions) = read_if::<(Generation, Extensions)>(has_generation, reader)?.unzip();
        Ok(Self {
            height,
            parent,
            epoch,
            time,
            sequence,
            part,
            entries,
            transfers,
            entries_root,
            state_root,
            motions,
            pending_switch,
            epoch_ending,
            protocol,
            generation,
            extensions: extensions.unwrap_or_default(),
            next_epoch: BorshDeserialize::deserialize_reader(reader)?,
        })
    }
}

impl Header {
    pub fn hash(&self) -> Digest {
        HEADER.hash_value(self)
    }

    /// Whether the next block belongs to an epoch of version 1 or 2. It is false from the upgrade's own block on.
    pub fn is_before_upgrade(&self) -> bool {
        self.generation.is_none()
            && self.next_epoch.as_ref().is_none_or(|next| next.version < FormatVersion::V3)
    }

    /// The epoch of the next block.
    pub fn epoch_after(&self) -> EpochNumber {
        self.next_epoch.as_ref().map_or(self.epoch, |next| next.number)
    }

    /// Whether the next proposal makes a block even if it is empty.
    pub fn allows_empty_successor(&self) -> bool {
        self.pending_switch.is_some() || self.epoch_ending
    }

    /// Whether a leader should propose even if no submission waits. A far switch waits for traffic, or an idle
    /// chain would fill its disks on the way there.
    pub fn wants_successor(&self) -> bool {
        let is_near =
            |switch: &Switch| switch.height.0.saturating_sub(self.height.0) <= limits::EMPTY_BLOCKS_MAX;
        self.pending_switch.as_ref().is_some_and(is_near) || self.epoch_ending || self.is_before_upgrade()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub header: Header,
    pub entries: Vec<Entry>,
}

impl Block {
    pub fn tree(&self) -> MerkleTree {
        let (mut leaves, mut encoding) = (Leaves::default(), Vec::new());
        for Entry { submission, index, outcomes } in &self.entries {
            encoding.clear();
            borsh::to_writer(&mut encoding, submission).expect("writing to memory cannot fail");
            leaves.push(submission, &encoding, *index, outcomes);
        }
        leaves.into_tree()
    }
}
