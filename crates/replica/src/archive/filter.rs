//! A Bloom filter over salted hashes, which spares most new names the read of a run.

/// Only runs up to this size have one. Their sizes double, so all filters together stay within a few times 8 MiB.
const ENTRIES_MAX: u64 = 4 << 20;
/// About one look-up in a hundred then reads the run in vain.
const ENTRIES_PER_WORD: u64 = 4;

pub(super) struct Filter(Vec<u64>);

impl Filter {
    pub fn for_run_of(entries: u64) -> Option<Self> {
        (entries <= ENTRIES_MAX).then(|| Self(vec![0; (1 + entries / ENTRIES_PER_WORD) as usize]))
    }

    /// The high bits of `hash` choose a word, and the low bits four bits in it.
    fn place(&self, hash: u64) -> (usize, u64) {
        let word = ((hash >> 32) * self.0.len() as u64) >> 32;
        (word as usize, (0..4).fold(0, |bits, i| bits | 1 << ((hash >> (6 * i)) % 64)))
    }

    pub fn add(&mut self, hash: u64) {
        let (word, bits) = self.place(hash);
        self.0[word] |= bits;
    }

    pub fn rules_out(&self, hash: u64) -> bool {
        let (word, bits) = self.place(hash);
        self.0[word] & bits != bits
    }
}
