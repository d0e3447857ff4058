//! How a frame holds batches. Neighbours are packed together, so that a key which they share is stored once.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::Batch;
use switchyard_types::limits::BATCH_BYTES_MAX;

use crate::frame::Place;

/// Reading one batch unpacks this much at most.
pub const PACK_BYTES_MAX: usize = 2 * BATCH_BYTES_MAX;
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
        if bytes < switchyard_packing::WORTHWHILE_BYTES_MIN {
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::reader::Reader;
    use crate::segments::segment_name;
    use crate::{Disk, MemoryDisk, StoreError};

    const START: Place = Place { segment: 1, offset: 0 };

    /// Each has so many bytes, of which half repeat.
    fn batches(random: &mut ChaCha8Rng, sizes: &[usize]) -> Vec<Batch> {
        let mut bytes = |size| (0..size).map(|at| if at % 128 < 64 { 7 } else { random.random() }).collect();
        sizes.iter().map(|size| Batch::new(bytes(*size)).unwrap()).collect()
    }

    fn read<'a>(
        bytes: &[u8],
        wanted: impl Iterator<Item = (&'a Batch, &'a Body)>,
    ) -> Result<Vec<Batch>, StoreError> {
        let disk: Arc<dyn Disk> = Arc::new(MemoryDisk::new());
        disk.create(&segment_name(START.segment))?.write(0, bytes)?;
        let stored = |body: &Body| borsh::from_slice(&borsh::to_vec(body).unwrap()).unwrap();
        Reader::new(&disk).batches(wanted.map(|(batch, body)| (batch.id(), stored(body))))
    }

    #[test]
    fn batches_come_back_from_several_packs_in_any_order() {
        let sizes = [150, 3000, BATCH_BYTES_MAX, BATCH_BYTES_MAX, BATCH_BYTES_MAX, 200, 300];
        let (batches, mut bytes) = (batches(&mut ChaCha8Rng::seed_from_u64(1), &sizes), Vec::new());
        let bodies = write(&mut bytes, START, &Vec::from_iter(&batches));
        assert!(bytes.len() < sizes.iter().sum::<usize>() * 2 / 3);
        assert_eq!(read(&bytes, batches.iter().zip(&bodies)).unwrap(), batches);
        assert!(read(&bytes, batches.iter().zip(&bodies).rev()).unwrap().iter().eq(batches.iter().rev()));
    }

    #[test]
    fn a_pack_that_is_changed_or_cut_short_gives_its_batches_or_is_damage() {
        let mut random = ChaCha8Rng::seed_from_u64(2);
        let (batches, mut bytes) = (batches(&mut random, &[700, 800]), Vec::new());
        let bodies = write(&mut bytes, START, &Vec::from_iter(&batches));
        for place in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[place] ^= 1 << random.random_range(0..8);
            for harmed in [&changed, &bytes[..place]] {
                let result = read(harmed, batches.iter().zip(&bodies));
                assert!(
                    result.map_or_else(|error| error.is_damage(), |read| read == batches),
                    "byte {place}"
                );
            }
        }
    }
}
