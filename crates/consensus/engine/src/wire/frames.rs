//! Reading and keeping shards with no allocation for each.

use borsh::BorshDeserialize;
use bytes::Bytes;
use switchyard_types::Signature;
use switchyard_types::link::SHARD_FRAME_BYTES;

use super::payload::IS_BARE;
use super::{Label, Node, Shape};

/// The number of [`super::Message::Shard`].
const SHARD_KIND: u8 = 15;
const NOT_KEPT: u16 = u16::MAX;

/// A [`super::Shard`] within its frame.
#[derive(Clone, Copy, Debug)]
pub struct ShardFrame<'a> {
    pub label: Label,
    pub size: u32,
    pub signature: Option<Signature>,
    pub index: u16,
    pub path: &'a [Node],
    pub data: &'a [u8],
    pub frame: &'a [u8],
}

impl<'a> ShardFrame<'a> {
    /// None unless the frame decodes as a shard.
    pub fn read(frame: &'a [u8]) -> Option<Self> {
        let mut rest = frame.strip_prefix(&[SHARD_KIND])?;
        let (label, size): (_, u32) = BorshDeserialize::deserialize(&mut rest).ok()?;
        let (signature, index, path, data_bytes) = if size & IS_BARE == 0 {
            let (signature, index, depth): (_, _, u32) = BorshDeserialize::deserialize(&mut rest).ok()?;
            let (path, _) = rest.split_off(..(depth as usize).checked_mul(size_of::<Node>())?)?.as_chunks();
            (Some(signature), index, path, u32::deserialize(&mut rest).ok()?)
        } else {
            let (index, data_bytes): (_, u16) = BorshDeserialize::deserialize(&mut rest).ok()?;
            (None, index, &[][..], data_bytes.into())
        };
        (rest.len() == data_bytes as usize).then_some(Self {
            label,
            size: size & !IS_BARE,
            signature,
            index,
            path,
            data: rest,
            frame,
        })
    }
}

/// Some of one payload's frames, end to end within a fixed room, and its covers.
#[derive(Clone)]
pub struct Frames {
    pub shape: Shape,
    bytes: Vec<u8>,
    /// For each shard, which of the frames it is.
    places: Vec<u16>,
    covers: Vec<Option<Bytes>>,
}

impl Frames {
    /// It has room for so many.
    pub fn new(shape: Shape, room: usize) -> Self {
        Self {
            shape,
            bytes: Vec::with_capacity(room * shape.frame_bytes()),
            places: vec![NOT_KEPT; shape.shards],
            covers: vec![None; shape.covers()[1].end - shape.shards],
        }
    }

    /// The frame must be of this shape. It is dropped if there is no room.
    pub fn keep(&mut self, index: usize, frame: &[u8]) {
        if let Some(cover) = index.checked_sub(self.shape.shards) {
            self.covers[cover] = Some(Bytes::copy_from_slice(frame));
        } else if self.bytes.len() + frame.len() <= self.bytes.capacity() {
            self.places[index] = (self.bytes.len() / frame.len()) as u16;
            self.bytes.extend_from_slice(frame);
        }
    }

    pub fn get(&self, index: usize) -> Option<&[u8]> {
        match index.checked_sub(self.shape.shards) {
            Some(cover) => self.covers.get(cover)?.as_deref(),
            None => self.bytes.chunks(self.shape.frame_bytes()).nth(self.places[index].into()),
        }
    }

    pub fn room_bytes(&self) -> usize {
        self.bytes.capacity()
            + size_of_val(&self.places[..])
            + self.covers.len() * (size_of::<Bytes>() + SHARD_FRAME_BYTES)
    }
}
