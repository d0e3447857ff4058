//! A leader's proposal with its small batches, or an origin's large batch, cut into shards that each fit a packet.
//!
//! The first shards are the payload's bytes and the rest are Reed-Solomon parity, so any [`Shape::needed`] of them
//! rebuild it. The author signs a Merkle root of the shards, and each shard carries that signature and its own path.
//! So a shard can be checked alone, before it is stored or passed on. A large payload has [covers](super::covers) instead.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use switchyard_crypto::{Context, HashDomain, Purpose, hash_each};
use switchyard_types::limits::PROPOSAL_BYTES_MAX;
use switchyard_types::link::SHARD_FRAME_BYTES;
use switchyard_types::{
    Batch, BatchId, Digest, EpochNumber, NetworkId, ProposalContent, PublicKey, SecretKey, Signature, Time,
    ValidatorId, encode,
};

use super::abridging::Abridged;
use super::packing::{EXPANSION_MAX, pack, unpack};
use super::shape::{NOTE_BYTES_MAX, PAYLOAD_BYTES_MAX};
use super::{
    Abridger, BatchNumber, Message, RecentHolds, Shape, ShardFrame, SignedMark, ToldKeys, Unread, WireNote,
    covers, erasure,
};

pub(super) const STRIPS: usize = 8;
const STRIP_BYTES: usize = SHARD_FRAME_BYTES.div_ceil(STRIPS).next_multiple_of(64);
const STRIP: HashDomain = HashDomain::new("switchyard 3 strip");
const LEAF: HashDomain = HashDomain::new("switchyard 3 piece");
const BRANCH: HashDomain = HashDomain::new("switchyard 3 pieces");

/// Half a digest. Forging a shard takes a second preimage. A collision would only let the author give different
/// payloads to different validators, which it can do anyway.
pub type Node = [u8; 16];

/// Stands in a packed proposal for the id of the payload's next batch. No batch is empty.
const CARRIED: BatchId = BatchId { digest: Digest::ZERO, bytes: 0 };

/// An origin disperses a batch of this size or more itself. A smaller one would not give each relay a full packet, and would
/// need far more parity alone than in the leader's payload.
pub const DISPERSED_BYTES_MIN: usize = 16 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Payload {
    Note(LadenNote),
    /// The author's own.
    Batch(Batch, BatchNumber),
}

/// What travels in front of a payload's batches.
#[derive(BorshSerialize, BorshDeserialize)]
enum Front {
    /// Its proposal leaves out the ids that follow from the batches.
    Note(WireNote, Option<SignedMark>),
    Batch(BatchNumber),
}

/// A note with the batches that it carries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LadenNote {
    pub note: WireNote,
    pub mark: Option<SignedMark>,
    /// Some of those that the note's proposal names, in that order.
    pub batches: Vec<Batch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Label {
    pub author: ValidatorId,
    /// Tells the author's processes apart, so that nobody can play back the shards of an earlier one.
    pub start: u64,
    /// Says which key signs. Validators learn of a new key at different times, and none must blame a relay for that.
    pub epoch: EpochNumber,
    /// The number of the [`super::Plan`] by which the shards travel.
    pub plan: u32,
    /// Counts that process's payloads.
    pub serial: u64,
}

/// A shard or a cover.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shard {
    pub label: Label,
    /// The payload's [`Shape::size`].
    pub size: u32,
    /// A shard that a cover proves has none, and no path.
    pub signature: Option<Signature>,
    pub index: u16,
    /// From the leaf upward.
    pub path: Vec<Node>,
    /// Comes last, so it is also the end of the frame.
    pub data: Bytes,
}

/// Set in a frame's size if it has no signature and no path. Since wire version 9.
pub(super) const IS_BARE: u32 = 1 << 30;

impl BorshSerialize for Shard {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { label, size, signature, index, path, data } = self;
        match signature {
            Some(signature) => (label, size & !IS_BARE, signature, index, path, data).serialize(writer),
            None => {
                (label, size | IS_BARE, index, data.len() as u16).serialize(writer)?;
                writer.write_all(data)
            }
        }
    }
}

impl BorshDeserialize for Shard {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (label, size): (_, u32) = BorshDeserialize::deserialize_reader(reader)?;
        if size & IS_BARE == 0 {
            let (signature, index, path, data) = BorshDeserialize::deserialize_reader(reader)?;
            return Ok(Self { label, size, signature: Some(signature), index, path, data });
        }
        let (index, data_bytes): (_, u16) = BorshDeserialize::deserialize_reader(reader)?;
        let mut data = vec![0; data_bytes.into()];
        reader.read_exact(&mut data)?;
        Ok(Self { label, size: size & !IS_BARE, signature: None, index, path: Vec::new(), data: data.into() })
    }
}

pub(super) fn node(domain: HashDomain, bytes: &[u8]) -> Node {
    half(domain.hash(bytes).0)
}

fn half(digest: [u8; 32]) -> Node {
    *digest.first_chunk().expect("a digest is longer")
}

/// Hashing is slow along one short input, and quick across several. A payload's signed length gives that of the `data`, so the
/// zeros after it hide nothing.
pub(super) fn strips(data: &[u8]) -> [Node; STRIPS] {
    let (mut strips, mut halves) = ([[0; STRIP_BYTES]; STRIPS], [Node::default(); STRIPS]);
    strips.as_flattened_mut()[..data.len()].copy_from_slice(data);
    hash_each(&STRIP, STRIPS, |strip| &strips[strip], |strip, digest| halves[strip] = half(digest));
    halves
}

fn leaf(data: &[u8]) -> Node {
    node(LEAF, strips(data).as_flattened())
}

fn branch(pair: [Node; 2]) -> Node {
    node(BRANCH, pair.as_flattened())
}

fn signed_bytes(label: Label, size: u32, root: Node) -> Vec<u8> {
    encode(&(label, size, root))
}

impl Shard {
    /// Cuts `contents`, which must have a [`Shape`], and returns the frames of its shards. They have only a first tier.
    pub fn cut(network: &NetworkId, key: &SecretKey, label: Label, contents: Vec<u8>) -> Vec<Bytes> {
        let shape = Shape::of(contents.len()).expect("a proposal and its batches fit a payload");
        Self::cut_to(network, key, label, shape, contents)
    }

    pub fn cut_to(
        network: &NetworkId,
        key: &SecretKey,
        label: Label,
        shape: Shape,
        contents: Vec<u8>,
    ) -> Vec<Bytes> {
        let coded = Bytes::from(erasure::encode(shape, contents).expect("the shape suits the code"));
        let data = coded.chunks(shape.data_bytes).map(|its| coded.slice_ref(its)).collect();
        Self::sign_all(network, key, label, shape, data)
    }

    /// The frames for this `data`, whether or not it is a payload's, and then those of any covers.
    pub fn sign_all(
        network: &NetworkId,
        key: &SecretKey,
        label: Label,
        shape: Shape,
        data: Vec<Bytes>,
    ) -> Vec<Bytes> {
        let size = shape.size();
        let sign =
            |root| Some(key.sign(&Context::new(Purpose::Payload, network), &signed_bytes(label, size, root)));
        if shape.has_covers() {
            let covers = covers::of(shape, &data);
            let frame = |(index, data): (usize, Bytes)| {
                let signature = if index < shape.shards { None } else { sign(covers::root(index, &data)) };
                Message::Shard(Box::new(Self {
                    label,
                    size,
                    signature,
                    index: index as u16,
                    path: Vec::new(),
                    data,
                }))
                .encode()
            };
            return data.into_iter().chain(covers).enumerate().map(frame).collect();
        }
        let mut leaves: Vec<_> = data.iter().map(|its| leaf(its)).collect();
        leaves.resize(1 << shape.depth, Node::default());
        let above = |level: &Vec<Node>| {
            (level.len() > 1).then(|| level.as_chunks().0.iter().copied().map(branch).collect())
        };
        let levels: Vec<_> = std::iter::successors(Some(leaves), above).collect();
        let signature = sign(levels[shape.depth][0]);
        let frame = |(index, data): (usize, Bytes)| {
            let path = (0..shape.depth).map(|level| levels[level][(index >> level) ^ 1]).collect();
            let shard = Self { label, size, signature, index: index as u16, path, data };
            Message::Shard(Box::new(shard)).encode()
        };
        data.into_iter().enumerate().map(frame).collect()
    }

    /// The frame of a [stub](ShardFrame::is_stub).
    pub fn stub(label: Label, shape: &Shape, index: usize) -> Bytes {
        let (size, index) = (shape.size(), index as u16);
        Message::Shard(Box::new(Self {
            label,
            size,
            signature: None,
            index,
            path: Vec::new(),
            data: Bytes::new(),
        }))
        .encode()
    }

    /// The shape that a frame states, if it is a shard's.
    pub fn shape_in(frame: &[u8]) -> Option<Shape> {
        Shape::of_size(ShardFrame::read(frame)?.size)
    }
}

impl ShardFrame<'_> {
    /// The shape that it states, if it fits that as a shard or a cover.
    pub fn shape(&self) -> Option<Shape> {
        let (shape, index) = (Shape::of_size(self.size)?, usize::from(self.index));
        let is_cover = index >= shape.shards;
        let data_bytes = if is_cover { covers::bytes(shape.covered(index)?.len()) } else { shape.data_bytes };
        let is_signed = is_cover || !shape.has_covers();
        (self.signature.is_some() == is_signed
            && self.path.len() == shape.depth
            && self.data.len() == data_bytes)
            .then_some(shape)
    }

    /// The shape and the root that a signed shard or a cover claims. None if it fits no payload.
    pub fn claim(&self) -> Option<(Shape, Node)> {
        let (shape, index) = (self.signature.and(self.shape())?, usize::from(self.index));
        if shape.has_covers() {
            return Some((shape, covers::root(index, self.data)));
        }
        let climb = |below, (level, &beside): (usize, &Node)| {
            branch(if index >> level & 1 == 0 { [below, beside] } else { [beside, below] })
        };
        Some((shape, self.path.iter().enumerate().fold(leaf(self.data), climb)))
    }

    #[must_use]
    pub fn is_signed(&self, network: &NetworkId, signer: &PublicKey, root: Node) -> bool {
        let (context, signed) =
            (Context::new(Purpose::Payload, network), signed_bytes(self.label, self.size, root));
        self.signature.is_some_and(|signature| signer.verifies(&context, &signed, &signature))
    }

    /// A shard that a cover proves may be sent without its data, to a relay group that has enough. That shows that its relay runs.
    pub fn is_stub(&self) -> bool {
        self.signature.is_none() && self.data.is_empty()
    }
}

/// Has the note's first proposal name the next of `batches` by `new` wherever it did so by `old`.
fn rename(note: &mut WireNote, batches: &[Batch], old: fn(&Batch) -> BatchId, new: fn(&Batch) -> BatchId) {
    if let Some(proposal) = note.proposals.first_mut() {
        let (mut content, mut batches) = (ProposalContent::clone(proposal), batches.iter().peekable());
        for named in &mut content.batches {
            named.id = batches.next_if(|batch| old(batch) == named.id).map_or(named.id, new);
        }
        *proposal = proposal.with_content(content);
    }
}

impl Front {
    fn batches(&self) -> usize {
        let Self::Note(note, _) = self else { return 1 };
        let named = note.proposals.first().map_or(&[][..], |proposal| &proposal.batches);
        named.iter().filter(|named| named.id == CARRIED).count()
    }

    fn around(self, mut batches: Vec<Batch>) -> io::Result<Payload> {
        let (mut note, mark) = match self {
            Self::Note(note, mark) => (note, mark),
            Self::Batch(number) => return Ok(Payload::Batch(batches.remove(0), number)),
        };
        rename(&mut note, &batches, |_| CARRIED, Batch::id);
        if note.proposals.iter().any(|proposal| proposal.batch_bytes() > PROPOSAL_BYTES_MAX) {
            return Err(io::Error::other("the proposal exceeds a limit"));
        }
        Ok(Payload::Note(LadenNote { note, mark, batches }))
    }
}

impl Payload {
    /// About how long it is before it is packed.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Note(LadenNote { note, batches, .. }) => {
                let note_bytes = borsh::object_length(note).expect("counting cannot fail");
                note_bytes + batches.iter().map(|batch| batch.bytes().len()).sum::<usize>()
            }
            Self::Batch(batch, _) => batch.bytes().len(),
        }
    }

    /// The bytes that are cut into shards. Zeros pad them to a fixed part of the batches' length.
    pub fn contents(&self, now: Time, abridger: &mut Abridger) -> Vec<u8> {
        self.contents_citing(now, abridger, &RecentHolds::default())
    }

    pub fn contents_citing(&self, now: Time, abridger: &mut Abridger, holds: &RecentHolds) -> Vec<u8> {
        let (front, batches) = match self {
            Self::Note(LadenNote { note, mark, batches }) => {
                let mut note = note.clone();
                rename(&mut note, batches, Batch::id, |_| CARRIED);
                (Front::Note(note, *mark), &batches[..])
            }
            Self::Batch(batch, number) => (Front::Batch(*number), std::slice::from_ref(batch)),
        };
        let mut contents = Vec::new();
        pack(&encode(&(front, abridger.abridge_citing(now, batches, holds))), &mut contents)
            .expect("a vector takes any bytes");
        let batch_bytes: usize = batches.iter().map(|batch| batch.bytes().len()).sum();
        contents.resize(contents.len().max(batch_bytes.div_ceil(EXPANSION_MAX)), 0);
        contents
    }

    /// `frame` gives each shard's or cover's frame, if it has come. If those were checked, an error is the author's fault.
    pub fn rebuild<'a>(
        shape: Shape,
        frame: impl Fn(usize) -> Option<&'a [u8]>,
        (keys, holds): (&mut ToldKeys, &RecentHolds),
    ) -> io::Result<Result<Self, Unread>> {
        let data = |index: usize| frame(index).map(|its| &its[its.len() - shape.data_bytes..]);
        let contents = erasure::decode(shape, data).map_err(io::Error::other)?;
        let cover = shape.covers().into_iter().flatten().find_map(&frame).and_then(ShardFrame::read);
        if shape.has_covers() && cover.is_none_or(|cover| !covers::is_for(cover.data, &contents)) {
            return Err(io::Error::other("its contents are not those that its covers name"));
        }
        let mut unpacked = &unpack(&mut &contents[..], PAYLOAD_BYTES_MAX)?[..];
        let front = Front::deserialize_reader(&mut io::Read::take(&mut unpacked, NOTE_BYTES_MAX as u64))?;
        let abridged: Abridged = borsh::from_slice(unpacked)?;
        if abridged.batch_lengths.len() != front.batches() {
            return Err(io::Error::other("its batches are not those that its proposal names"));
        }
        let batch_bytes: u64 = abridged.batch_lengths.iter().copied().map(u64::from).sum();
        if batch_bytes > shape.unpacked_bytes_max() as u64 {
            return Err(io::Error::other("it unpacks to too many bytes"));
        }
        match keys.restore_citing(&abridged, holds) {
            Ok(batches) => front.around(batches).map(Ok),
            Err(unread) => Ok(Err(unread)),
        }
    }

    pub fn batches(&self) -> &[Batch] {
        match self {
            Self::Note(laden) => &laden.batches,
            Self::Batch(batch, _) => std::slice::from_ref(batch),
        }
    }

    /// The same, as its author would send it directly. The batches come first.
    pub fn messages(&self, epoch: EpochNumber) -> impl Iterator<Item = Message> {
        let (batches, number, note) = match self {
            Self::Note(LadenNote { note, mark, batches }) => {
                let note = Message::Note { epoch, note: note.clone(), mark: *mark };
                (&batches[..], BatchNumber::default(), Some(note))
            }
            Self::Batch(batch, number) => (std::slice::from_ref(batch), *number, None),
        };
        batches.iter().map(move |batch| Message::Batch(batch.clone(), number)).chain(note)
    }
}
