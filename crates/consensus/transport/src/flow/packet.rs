//! What a packet holds: a run of items, each a head, a `u16` length and that many bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use switchyard_types::link::Lane;

use crate::LinkError;

/// The most that an item with a payload adds to it.
pub(crate) const ITEM_OVERHEAD_BYTES: usize = 15;
/// What a frame or a call adds, whose head is only its kind.
pub(crate) const BARE_ITEM_BYTES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Reliable {
    Votes,
    Batches,
}

impl Reliable {
    pub const ALL: [Self; 2] = [Self::Votes, Self::Batches];

    pub fn lane(self) -> Lane {
        [Lane::Votes, Lane::Batches][self as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Head {
    /// A frame of an unreliable lane.
    Frame,
    /// One of the `count` parts of such a frame.
    Part {
        frame: u32,
        index: u8,
        count: u8,
    },
    /// A part of a reliable lane's frame. `place` segments of its group come before it.
    Segment {
        lane: Reliable,
        number: u64,
        place: u8,
        is_last: bool,
    },
    Parity {
        lane: Reliable,
        group: Group,
        index: u8,
    },
    /// All segments before `next` have come, and those from it on whose bits are set in the payload.
    Ack {
        lane: Reliable,
        next: u64,
    },
    Receipt(Receipt),
    /// Asks for a receipt at once. The payload is padding. By TCP it asks for nothing.
    Call,
    /// By TCP: a reliable lane's frame, whose last segment comes before `end`. It has no length, and is the last item.
    Whole {
        lane: Reliable,
        end: u64,
    },
}

/// Consecutive segments, any `spares` of which their parity can restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Group {
    pub first: u64,
    pub count: u8,
    pub spares: u8,
}

/// What has come by UDP. The totals wrap around.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Receipt {
    /// One more than the highest number of a datagram.
    pub end: u64,
    /// That datagram's stamp, how long it lay unread in the socket, and how long ago it was read.
    pub stamp: u32,
    pub unread_us: u32,
    pub held_us: u32,
    pub datagrams: u32,
    pub bytes: u32,
    /// The size of the largest datagram since the last receipt.
    pub largest: u16,
}

/// A packet that is being filled.
#[derive(Default)]
pub(crate) struct Packet {
    pub bytes: Vec<u8>,
    bytes_max: usize,
}

impl Packet {
    pub fn begin(&mut self, bytes_max: usize) {
        self.bytes.clear();
        self.bytes_max = bytes_max;
    }

    /// Fills the packet to its last byte with a call.
    pub fn pad(&mut self) {
        self.put(Head::Call, &vec![0; self.bytes_max - self.bytes.len() - BARE_ITEM_BYTES]);
    }

    /// Returns whether the item fitted.
    pub fn put(&mut self, head: Head, payload: &[u8]) -> bool {
        let start = self.bytes.len();
        (head, payload.len() as u16).serialize(&mut self.bytes).expect("a vector takes any bytes");
        let fits = self.bytes.len() + payload.len() <= self.bytes_max;
        if fits {
            self.bytes.extend_from_slice(payload);
        } else {
            self.bytes.truncate(start);
        }
        fits
    }
}

pub(crate) fn whole(lane: Reliable, end: u64, frame: &[u8]) -> Bytes {
    [&switchyard_types::encode(&Head::Whole { lane, end }), frame].concat().into()
}

/// A packet for TCP that fills the largest segment and means nothing.
pub(crate) fn padding() -> Bytes {
    let mut packet = Packet { bytes: Vec::new(), bytes_max: usize::MAX };
    packet.put(Head::Call, &vec![0; u16::MAX.into()]);
    packet.bytes.into()
}

/// Takes the first item off `items`.
pub(crate) fn take_item<'a>(items: &mut &'a [u8]) -> Result<(Head, &'a [u8]), LinkError> {
    let head = Head::deserialize(items).map_err(|_| LinkError::BadPacket)?;
    let length = match head {
        Head::Whole { .. } => items.len(),
        _ => u16::deserialize(items).map_err(|_| LinkError::BadPacket)?.into(),
    };
    Ok((head, items.split_off(..length).ok_or(LinkError::BadPacket)?))
}

/// Cuts `bytes` bytes into the fewest parts of about one size.
pub(crate) fn cut(
    bytes: usize,
    part_bytes_max: usize,
) -> impl ExactSizeIterator<Item = std::ops::Range<usize>> {
    let count = bytes.div_ceil(part_bytes_max).max(1);
    (0..count).map(move |index| index * bytes / count..(index + 1) * bytes / count)
}
