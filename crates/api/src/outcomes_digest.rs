//! A short form of many submissions' outcomes, on which validators can agree.

use prost::bytes::Bytes;
use switchyard_crypto::HashDomain;

const OUTCOMES: HashDomain = HashDomain::new("switchyard 1 outcomes");

/// Makes [`crate::OutcomesReply::digest`].
#[derive(Default)]
pub struct OutcomesDigest(Vec<u8>);

impl OutcomesDigest {
    /// Takes a submission's encoded scope and id, and the encoded outcomes of its `lines`.
    pub fn add(&mut self, scope_and_id: &[u8], lines: u32, outcomes: &[u8]) {
        [scope_and_id, &lines.to_le_bytes(), outcomes]
            .into_iter()
            .for_each(|part| self.0.extend_from_slice(part));
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn finish(self) -> Bytes {
        OUTCOMES.hash(&self.0).0.to_vec().into()
    }
}
