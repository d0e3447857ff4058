//! The hashes and signatures of crates/types/README.md, with another Ed25519 library than the validators use.

use borsh::BorshSerialize;
use ed25519_zebra::{SigningKey, VerificationKeyBytes, batch};
use switchyard_harness::hashes::{hash, hash_bytes, hash_padded, hasher};
use switchyard_types::{
    AccountId, Digest, Entry, FaultModel, PublicKey, Signature, TestNetwork, ValidatorId, encode,
};

pub const SUBMISSION: u8 = 1;
pub const STATEMENT: u8 = 2;
pub const APPROVAL: u8 = 3;

/// An entry of version 3 with several lines has a tree of its own.
fn leaf(entry @ Entry { submission, index, outcomes }: &Entry) -> Digest {
    let (content, count) = (&submission.content, submission.content.lines().count());
    if count < 2 || content.terms.generation.is_none() {
        return hash("entry", entry);
    }
    let mut salts = hasher("line salts").update(&submission.signature.0).finalize_xof();
    let line_leaf = |(line, outcome)| {
        let mut salt = [0; 16];
        salts.fill(&mut salt);
        hash_padded("line", &(salt, line, outcome))
    };
    let lines_root = root(content.lines().zip(outcomes).map(line_leaf).collect());
    // The action comes last, and has its variant and its count before its first line.
    let mut start = encode(submission);
    start.truncate(start.len() - encode(&content.action).len() + 5);
    start.resize(start.len().next_multiple_of(64), 0);
    hash_padded("list entry", &(content.id, hash_bytes("list", &start), index, count as u32, lines_root))
}

pub fn entries_root(entries: &[Entry]) -> Digest {
    root(entries.iter().map(leaf).collect())
}

fn root(mut level: Vec<Digest>) -> Digest {
    while level.len() > 1 {
        let join =
            |pair: &[Digest]| pair.get(1).map_or(pair[0], |right| hash("entry node", &(pair[0], right)));
        level = level.chunks(2).map(join).collect();
    }
    level.pop().unwrap_or(Digest::ZERO)
}

pub fn quorum(validators: usize, model: FaultModel) -> usize {
    match model {
        FaultModel::Crash => validators / 2 + 1,
        FaultModel::Byzantine => (validators + (validators - 1) / 3) / 2 + 1,
    }
}

pub fn account_key(test: TestNetwork, account: AccountId) -> PublicKey {
    let account = test.account_keys.map_or(account.0, |keys| account.0 % keys);
    let key = SigningKey::from(hash("test key", &(test.seed, 2u8, account)).0);
    PublicKey(VerificationKeyBytes::from(&key).into())
}

/// Signatures for one purpose and scope, checked together.
pub struct Signatures {
    prefix: Vec<u8>,
    verifier: batch::Verifier,
}

impl Signatures {
    pub fn new(purpose: u8, scope: &Digest) -> Self {
        Self {
            prefix: [b"\x25SWY1".as_slice(), &[purpose], &scope.0].concat(),
            verifier: batch::Verifier::new(),
        }
    }

    pub fn add(&mut self, key: &PublicKey, message: &impl BorshSerialize, signature: &Signature) {
        let signed = [self.prefix.clone(), encode(message)].concat();
        self.verifier.queue((VerificationKeyBytes::from(key.0), signature.0.into(), &signed));
    }

    pub fn are_good(self) -> bool {
        self.verifier.verify(rand::rng()).is_ok()
    }

    /// Checks that at least `needed` different holders of `keys` signed `message`, and nobody else.
    pub fn check_quorum(
        mut self,
        message: &impl BorshSerialize,
        signatures: &[(ValidatorId, Signature)],
        keys: &[PublicKey],
        needed: usize,
    ) -> Result<(), String> {
        if signatures.len() < needed {
            return Err(format!("it has {} signatures and needs {needed}", signatures.len()));
        }
        if signatures.windows(2).any(|pair| pair[0].0 >= pair[1].0) {
            return Err("its signers repeat or are out of order".into());
        }
        for (signer, signature) in signatures {
            self.add(keys.get(signer.index()).ok_or("a signer is no member")?, message, signature);
        }
        if self.are_good() { Ok(()) } else { Err("a signature is wrong".into()) }
    }
}

/// The seals that take a chain from one fault model to another, or keep it in one. Out of a crash epoch, the
/// honest validators that are not among them must be too few for a majority with the liars.
pub fn sealers(validators: usize, from: FaultModel, to: FaultModel) -> usize {
    let usual = quorum(validators, from.max(to));
    let misled_max = (quorum(validators, FaultModel::Crash) - 1).saturating_sub((validators - 1) / 3);
    if (from, to) == (FaultModel::Crash, FaultModel::Byzantine) {
        usual.max(validators - misled_max)
    } else {
        usual
    }
}

#[cfg(test)]
mod tests {
    use FaultModel::{Byzantine, Crash};

    use super::*;

    #[test]
    fn only_the_way_out_of_a_crash_epoch_takes_more_than_a_quorum() {
        let ways = [(Crash, Crash), (Crash, Byzantine), (Byzantine, Crash), (Byzantine, Byzantine)];
        assert_eq!(ways.map(|(from, to)| sealers(49, from, to)), [25, 41, 33, 33]);
    }
}
