//! The packed form of a batch that travels alone.

use std::io;

pub use switchyard_packing::{EXPANSION_MAX, pack, unpack};
use switchyard_types::Batch;
use switchyard_types::limits::BATCH_BYTES_MAX;

pub fn pack_batch(batch: &Batch, writer: &mut impl io::Write) -> io::Result<()> {
    pack(batch.bytes(), writer)
}

pub fn unpack_batch(reader: &mut impl io::Read) -> io::Result<Batch> {
    // A pool counts a batch by its length, so it must hold no more.
    Batch::new(unpack(reader, BATCH_BYTES_MAX)?.into_boxed_slice().into()).map_err(io::Error::other)
}
