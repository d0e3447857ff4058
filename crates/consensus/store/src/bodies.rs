//! How a frame holds batches. Neighbours are packed together, so that a key which they share is stored once.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::Batch;
use switchyard_types::limits::BATCH_BYTES_MAX;

use crate::frame::Place;

/// Reading one batch unpacks this much at most.
pub const PACK_BYTES_MAX: usize = 2 * BATCH_BYTES_MAX;
/// Fewer bytes gain too little.
const PACK_BYTES_MIN: usize = 1 << 10;
/// No segment is so long that an offset has this bit, so it tells the two kinds of [`Body`] apart.
const PACKED: u32 = 1 << 31;

/// Where a batch lies.
#[derive(Clone, Copy)]
pub struct Body {
    /// That of the batch itself, or of its pack. A pack is its length in four bytes, and then packed batches.
    pub start: Place,
    /// Where the batch starts once its pack is unpacked.
    pub in_pack: Option<u32>,
}

impl BorshSerialize for Body {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        assert!(self.start.offset < PACKED, "a segment is far below 2 GiB");
        match self.in_pack {
            Some(in_pack) => (self.start.segment, self.start.offset | PACKED, in_pack).serialize(writer),
            None => self.start.serialize(writer),
        }
    }
}

impl BorshDeserialize for Body {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let Place { segment, offset } = Place::deserialize_reader(reader)?;
        let in_pack = (offset >= PACKED).then(|| u32::deserialize_reader(reader)).transpose()?;
        Ok(Self { start: Place { segment, offset: offset & !PACKED }, in_pack })
    }
}

/// Adds the `batches` to `buffer`, whose end lies at `end`.
pub fn write(buffer: &mut Vec<u8>, end: Place, mut batches: &[&Batch]) -> Vec<Body> {
    let (origin, mut bodies) = (buffer.len(), Vec::with_capacity(batches.len()));
    while !batches.is_empty() {
        let (start, mut bytes) = (end.plus(buffer.len() - origin), 0);
        let fitting = batches.iter().map_while(|batch| {
            let after = Some(bytes + batch.bytes().len()).filter(|after| *after <= PACK_BYTES_MAX)?;
            Some((std::mem::replace(&mut bytes, after), &batch.bytes()[..]))
        });
        let (offsets, plain): (Vec<_>, Vec<_>) = fitting.unzip();
        batches = &batches[offsets.len()..];
        if bytes < PACK_BYTES_MIN {
            bodies
                .extend(offsets.into_iter().map(|offset| Body { start: start.plus(offset), in_pack: None }));
            buffer.extend(plain.concat());
        } else {
            bodies.extend(offsets.into_iter().map(|offset| Body { start, in_pack: Some(offset as u32) }));
            let mut pack = Vec::new();
            let written =
                switchyard_packing::pack(&plain.concat(), &mut pack).and_then(|()| pack.serialize(buffer));
            written.expect("writing to memory cannot fail");
        }
    }
    bodies
}
