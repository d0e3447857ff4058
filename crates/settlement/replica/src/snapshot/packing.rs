//! The form of a piece on disk and between validators.
//!
//! Most pieces are rows of cells, in which many bytes seldom differ, such as the high bytes of balances. So each column of
//! bytes is put together, and zstd compresses the result.

use std::cell::RefCell;

use switchyard_ledger::PIECE_BYTES_MAX;
use zstd::bulk::{Compressor, Decompressor};

/// About what a piece of a large ledger takes once it is packed.
pub(crate) const PACKED_BYTES_USUAL: u64 = 32 << 10;
/// More than zstd adds to bytes that it cannot compress. A liar can thus not pad a true piece.
const GROWTH_BYTES_MAX: usize = 32;
/// Pieces this long are pages of keys or of holds, whose cells repeat after so many words of eight bytes.
const WIDE_PAGE_BYTES: usize = 96 << 10;
const WIDE_ROW_WORDS: usize = 12;
const LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(LEVEL).expect("the level is valid").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub(crate) fn pack(piece: &[u8]) -> Vec<u8> {
    let mut columns = piece.to_vec();
    for_each_square(piece.len(), |in_rows, in_columns| {
        transpose((piece, in_rows), (&mut columns, in_columns))
    });
    COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(&columns)).expect("the output has room")
}

/// None unless `packed` holds something that is short enough to be a piece.
pub(crate) fn unpack(packed: &[u8]) -> Option<Vec<u8>> {
    let columns =
        DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(packed, PIECE_BYTES_MAX));
    let columns = columns.ok().filter(|columns| packed.len() <= columns.len() + GROWTH_BYTES_MAX)?;
    let mut piece = columns.clone();
    for_each_square(piece.len(), |in_rows, in_columns| {
        transpose((&columns, in_columns), (&mut piece, in_rows))
    });
    Some(piece)
}

/// Where eight words lie, counted in words.
#[derive(Clone, Copy)]
struct Square {
    first: usize,
    step: usize,
}

/// Gives the place of each square among the rows, and among the columns. The bytes that fill no square stay where they are.
#[inline]
fn for_each_square(bytes: usize, mut visit: impl FnMut(Square, Square)) {
    let row_words = if bytes < WIDE_PAGE_BYTES { 1 } else { WIDE_ROW_WORDS };
    let bands = bytes / 64 / row_words;
    for word in 0..row_words {
        for band in 0..bands {
            let in_rows = Square { first: 8 * band * row_words + word, step: row_words };
            visit(in_rows, Square { first: 8 * word * bands + band, step: bands });
        }
    }
}

/// Swaps the corners of ever larger squares, which takes a few operations for each eight bytes.
#[inline(always)]
fn transpose((source, from): (&[u8], Square), (target, to): (&mut [u8], Square)) {
    let (source, target, mut rows) = (source.as_chunks().0, target.as_chunks_mut().0, [0; 8]);
    for (place, row) in rows.iter_mut().enumerate() {
        *row = u64::from_le_bytes(source[from.first + place * from.step]);
    }
    swap_corners::<1>(&mut rows, 0x00ff_00ff_00ff_00ff);
    swap_corners::<2>(&mut rows, 0x0000_ffff_0000_ffff);
    swap_corners::<4>(&mut rows, 0x0000_0000_ffff_ffff);
    for (place, row) in rows.iter().enumerate() {
        target[to.first + place * to.step] = row.to_le_bytes();
    }
}

/// Each corner is `SIDE` bytes wide and high. The `mask` covers the left ones.
#[inline(always)]
fn swap_corners<const SIDE: usize>(rows: &mut [u64; 8], mask: u64) {
    for pair in 0..4 {
        let upper = pair / SIDE * 2 * SIDE + pair % SIDE;
        let difference = (rows[upper] >> (8 * SIDE) ^ rows[upper + SIDE]) & mask;
        rows[upper] ^= difference << (8 * SIDE);
        rows[upper + SIDE] ^= difference;
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn any_piece_comes_back_and_no_damage_causes_a_panic() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for length in (0..200).chain([66_504, 99_272, PIECE_BYTES_MAX]) {
            for mask in [0, 3, 255] {
                let piece: Vec<u8> = (0..length).map(|_| random.random::<u8>() & mask).collect();
                let mut packed = pack(&piece);
                assert_eq!(unpack(&packed), Some(piece));
                for _ in 0..20 {
                    let place = random.random_range(..packed.len());
                    packed[place] = random.random();
                    assert!(unpack(&packed).is_none_or(|other| other.len() <= PIECE_BYTES_MAX));
                }
            }
        }
    }

    #[test]
    fn what_is_too_long_or_padded_is_refused() {
        assert_eq!(unpack(&pack(&vec![0; PIECE_BYTES_MAX + 1])), None);
        assert_eq!(unpack(&[pack(&[1; 100]), pack(&[]).repeat(20)].concat()), None);
    }

    #[test]
    fn balances_of_all_magnitudes_up_to_a_billion_take_under_half_their_bytes() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let balances = (0..8192).map(|_| 10_f64.powf(random.random_range(2.0..9.0)) as u64);
        let packed = pack(&Vec::from_iter(balances.flat_map(u64::to_le_bytes)));
        assert!(packed.len() < 8192 * 4, "{}", packed.len());
    }
}
