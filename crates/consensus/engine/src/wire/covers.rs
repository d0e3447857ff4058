//! The proof of a large payload's shards, which travels apart from them.
//!
//! A signature and a Merkle path take a sixth of a packet. So a large payload's shards are *bare*, and the author signs *covers*,
//! each of which fits a packet and holds the hash of the payload's contents and a short tag for each of a run of shards.
//!
//! A tag only keeps false shards from spoiling a payload, and one would have to be forged in the second for which that lives.
//! What is rebuilt must match the contents' hash, so nothing false is ever taken for the author's word.

use bytes::Bytes;
use switchyard_crypto::HashDomain;
use switchyard_types::link::SHARD_FRAME_BYTES;

use super::payload::{STRIPS, node, strips};
use super::shape::WRAPPING_BYTES;
use super::{Node, Shape};

const CONTENTS: HashDomain = HashDomain::new("switchyard 5 contents");
const TAG: HashDomain = HashDomain::new("switchyard 5 tag");
const COVER: HashDomain = HashDomain::new("switchyard 5 cover");

const TAG_BYTES: usize = 8;
pub(super) const TAGS_MAX: usize = (SHARD_FRAME_BYTES - WRAPPING_BYTES - size_of::<Node>()) / TAG_BYTES;

/// The length of a cover's data.
pub(super) fn bytes(tags: usize) -> usize {
    size_of::<Node>() + tags * TAG_BYTES
}

/// The contents' hash salts it, so that no work on a forgery can be done beforehand or serve two shards.
fn tag(contents: Node, index: usize, data: &[u8]) -> [u8; TAG_BYTES] {
    let mut parts = [contents; STRIPS + 2];
    parts[1] = (index as u128).to_le_bytes();
    parts[2..].copy_from_slice(&strips(data));
    *node(TAG, parts.as_flattened()).first_chunk().expect("a node is longer")
}

/// The data of each cover, for the `data` of all shards.
pub(super) fn of(shape: Shape, data: &[Bytes]) -> Vec<Bytes> {
    let contents = node(CONTENTS, &data[..shape.needed].concat()[..shape.payload_bytes]);
    let cover = |index| {
        let shards = shape.covered(index).expect("it is a cover's");
        contents.into_iter().chain(shards.flat_map(|shard| tag(contents, shard, &data[shard]))).collect()
    };
    shape.covers().into_iter().flatten().map(cover).collect()
}

/// What the author signs.
pub(super) fn root(index: usize, cover: &[u8]) -> Node {
    node(COVER, &[&(index as u16).to_le_bytes(), cover].concat())
}

/// The hash that a cover's data gives for the payload's contents.
pub fn contents_in(cover: &[u8]) -> Node {
    *cover.first_chunk().expect("it fits its shape")
}

pub(super) fn is_for(cover: &[u8], contents: &[u8]) -> bool {
    cover.starts_with(&node(CONTENTS, contents))
}

/// Whether the `frame` of that shard's cover proves its `data`. Both must fit the shape.
pub fn proves(frame: &[u8], shape: &Shape, index: usize, data: &[u8]) -> bool {
    let (cover, (_, place)) = (&frame[WRAPPING_BYTES..], shape.cover_of(index));
    cover[bytes(place)..].starts_with(&tag(contents_in(cover), index, data))
}
