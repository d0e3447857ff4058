//! Compression of what makes up nearly all the bytes between validators and in their logs: batches.
//!
//! It drops the keys and the fields that repeat. That saves about a seventh of singly signed transfers,
//! and up to three quarters of a payment file.

use std::borrow::Cow;
use std::cell::RefCell;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use zstd::bulk::{Compressor, Decompressor};

/// Unpacking yields at most this many times the bytes that were sent, which bounds the work that a liar can cause.
pub const EXPANSION_MAX: usize = 4;
/// Fewer bytes gain too little, and share a packet anyway.
pub const WORTHWHILE_BYTES_MIN: usize = 1 << 10;
/// On bytes that are mostly signatures, this level is three times as fast as the thorough one, and gives 1% more.
const QUICK_LEVEL: i32 = -3;
const THOROUGH_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Packed<'a> {
    Plain(Cow<'a, [u8]>),
    Zstd { bytes: u32, frame: Vec<u8>, padding: Vec<u8> },
}

fn compress(plain: &[u8], level: i32) -> io::Result<Vec<u8>> {
    COMPRESSOR.with_borrow_mut(|compressor| {
        compressor.set_compression_level(level)?;
        compressor.compress(plain)
    })
}

pub fn pack(plain: &[u8], writer: &mut impl io::Write) -> io::Result<()> {
    if plain.len() >= WORTHWHILE_BYTES_MIN {
        let mut frame = compress(plain, QUICK_LEVEL)?;
        // What shrinks so far has few signatures. They leave the time for more, and the text between them repays it.
        if 3 * frame.len() < 2 * plain.len() {
            frame = compress(plain, THOROUGH_LEVEL)?;
        }
        if frame.len() + 2 * size_of::<u32>() < plain.len() {
            let padding = vec![0; plain.len().div_ceil(EXPANSION_MAX).saturating_sub(frame.len())];
            return Packed::Zstd { bytes: plain.len() as u32, frame, padding }.serialize(writer);
        }
    }
    Packed::Plain(plain.into()).serialize(writer)
}

pub fn unpack(reader: &mut impl io::Read, bytes_max: usize) -> io::Result<Vec<u8>> {
    match Packed::deserialize_reader(reader)? {
        Packed::Plain(plain) if plain.len() <= bytes_max => Ok(plain.into_owned()),
        Packed::Zstd { bytes, frame, padding }
            if bytes as usize <= bytes_max.min((frame.len() + padding.len()) * EXPANSION_MAX) =>
        {
            DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(&frame, bytes as usize))
        }
        _ => Err(io::Error::other("it unpacks to too many bytes")),
    }
}

#[cfg(test)]
mod tests {
    use switchyard_crypto::HashDomain;

    use super::*;

    fn packed(plain: &[u8]) -> Vec<u8> {
        let mut packed = Vec::new();
        pack(plain, &mut packed).unwrap();
        packed
    }

    #[test]
    fn any_bytes_come_back_whole_and_never_from_under_a_quarter_as_many() {
        let noise: Vec<_> =
            (0..1000u32).flat_map(|its| HashDomain::new("noise").hash_value(&its).0).collect();
        for (plain, packed_bytes) in [(&noise[..], 32_005), (&[0; 32_000], 8_013), (&[0; 100], 105)] {
            let packed = packed(plain);
            assert_eq!(packed.len(), packed_bytes);
            assert_eq!(unpack(&mut &packed[..], plain.len()).unwrap(), plain);
            assert!(unpack(&mut &packed[..], plain.len() - 1).is_err());
        }
    }

    #[test]
    fn a_frame_that_unpacks_to_more_than_was_paid_for_or_stated_is_refused() {
        let frame = zstd::bulk::compress(&[0; 32_000], THOROUGH_LEVEL).unwrap();
        for (bytes, padding_bytes) in [(32_000, 7_000), (31_999, 8_000)] {
            let bomb = Packed::Zstd { bytes, frame: frame.clone(), padding: vec![0; padding_bytes] };
            assert!(unpack(&mut &borsh::to_vec(&bomb).unwrap()[..], usize::MAX).is_err());
        }
    }
}
