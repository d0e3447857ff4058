//! A short form of a holder's movements, on which validators can agree.

use switchyard_crypto::HashDomain;

use crate::MovementsDigest;

const MOVEMENTS: HashDomain = HashDomain::new("switchyard 1 movements");

impl MovementsDigest {
    /// Takes in the next submission that has a movement, by the place of its first transfer.
    pub fn add(&mut self, height: u64, index: u32) {
        let chained = [&self.digest[..], &height.to_le_bytes(), &index.to_le_bytes()].concat();
        self.digest = MOVEMENTS.hash(&chained).0.to_vec().into();
    }
}
