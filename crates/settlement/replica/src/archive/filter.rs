//! A Bloom filter over salted hashes, which spares most new names the read of a run.

use super::run::{ENTRY_BYTES, hash_of};
use crate::sorted::Appendix;

/// All of a hash's bits lie in one line of the processor's cache.
const BLOCK_BYTES: usize = 64;
/// One look-up in a hundred then reads the run in vain.
const BITS_PER_ENTRY: u64 = 10;
/// A longer run has fewer bits for each entry, and no filter once it would have under two. The runs' sizes
/// double, so all filters together stay within about four times this.
const BYTES_MAX: u64 = 64 << 20;

pub(super) struct Filter {
    bytes: Vec<u8>,
    probes: u32,
}

impl Filter {
    pub fn empty(entries: u64) -> Self {
        let bytes = (entries * BITS_PER_ENTRY / 8).min(BYTES_MAX);
        let bytes = if bytes * 8 < 2 * entries { 0 } else { (bytes as usize).next_multiple_of(BLOCK_BYTES) };
        Self::new(vec![0; bytes], entries)
    }

    /// The best number of probes is about two thirds of the bits for each entry.
    pub fn new(bytes: Vec<u8>, entries: u64) -> Self {
        let probes = (bytes.len() as u64 * 8 * 2 / 3).checked_div(entries).unwrap_or(0).min(6) as u32;
        Self { bytes, probes }
    }

    /// The high bits of `hash` choose a block, and a mixture of all its bits the bits in that.
    fn bits(&self, hash: u64) -> impl Iterator<Item = (usize, u8)> + use<> {
        let block = ((hash >> 32) * (self.bytes.len() / BLOCK_BYTES) as u64) >> 32;
        let mixed = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (0..self.probes).map(move |probe| {
            let bit = (mixed >> (55 - 9 * probe)) as usize % (8 * BLOCK_BYTES);
            (block as usize * BLOCK_BYTES + bit / 8, 1 << (bit % 8))
        })
    }

    pub fn rules_out(&self, hash: u64) -> bool {
        self.bits(hash).any(|(byte, bit)| self.bytes[byte] & bit == 0)
    }
}

impl Appendix<ENTRY_BYTES> for Filter {
    fn note(&mut self, entry: &[u8; ENTRY_BYTES]) {
        self.bits(hash_of(entry)).for_each(|(byte, bit)| self.bytes[byte] |= bit);
    }

    fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::super::run::entry;
    use super::*;

    #[test]
    fn it_passes_all_that_it_holds_and_little_else() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (held, mut filter): (Vec<u64>, _) =
            ((0..50_000).map(|_| random.random()).collect(), Filter::empty(50_000));
        held.iter().for_each(|hash| filter.note(&entry(*hash, 0)));
        assert!(!held.iter().any(|hash| filter.rules_out(*hash)));
        assert!((0..50_000).filter(|_| !filter.rules_out(random.random())).count() < 600);
    }
}
