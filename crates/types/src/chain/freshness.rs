//! The proof that an answer is of the canonical chain now, and perhaps that it is the latest.
//!
//! A certificate shows that a block was final once. It does not show that no later block exists, or that no recovery has
//! given the block up. So a reader picks a nonce, one validator hashes the nonces of all its waiting readers into a root, and
//! its peers sign that root with their generation and the height that they have sealed. No clock takes part.
//!
//! 1. The signers spoke after the reader had picked its nonce, since the root is a hash of it.
//! 2. A validator signs only if it would remember any recovery that it has sealed, and has sealed none beyond its
//!    generation. [`EpochChain::attesters_needed`] of them include an honest sealer of any recovery, so the generation is canonical.
//! 3. Only a validator that may vote signs a height, since only it remembers all its seals. A block after the reader's has
//!    been sealed by a quorum of *its* epoch. So if a quorum of that epoch has sealed nothing higher, there is no such block.
//! 4. From version 5 on, a validator signs only roots that it has [bound](EpochChain::era_sibling) to its own era. So nobody
//!    can pass its word to a reader who has missed a change of members or keys, and who would still count the old ones.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::{Context, HashDomain, Purpose, SignatureBatch};

use crate::{
    Digest, EpochChain, EpochNumber, FaultModel, FormatVersion, Generation, Header, Height, NetworkId,
    ProofError, SecretKey, Sibling, Signature, Signers, ValidatorId, encode,
};

const NONCE: HashDomain = HashDomain::new("switchyard 1 nonce");
/// How the sibling that names an era begins. No hash begins so by chance.
const ERA_TAG: &[u8; 8] = b"era of 5";

/// A reader's random bytes, which nobody knows before it asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Nonce(pub [u8; 16]);

impl Nonce {
    pub fn leaf(&self) -> Digest {
        NONCE.hash(&self.0)
    }
}

/// One validator's answer to a probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    /// The highest block that it has sealed and that may be, or may become, final. None unless it may vote.
    pub sealed: Option<Height>,
    pub signature: Signature,
}

/// The answers to one probe that name one generation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestations {
    pub root: Digest,
    pub generation: Generation,
    /// By strictly ascending signer.
    pub signed: Vec<(ValidatorId, Attestation)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FreshnessProof {
    /// From the reader's nonce up to the root. From version 5 on, its last sibling names the era.
    pub path: Vec<Sibling>,
    pub attestations: Attestations,
}

fn context(network: &NetworkId) -> Context {
    Context::new(Purpose::Freshness, network)
}

fn message(root: Digest, generation: Generation, sealed: Option<Height>) -> Vec<u8> {
    encode(&(root, generation, sealed))
}

impl Attestation {
    pub fn sign(
        network: &NetworkId,
        key: &SecretKey,
        root: Digest,
        generation: Generation,
        sealed: Option<Height>,
    ) -> Self {
        Self { sealed, signature: key.sign(&context(network), &message(root, generation, sealed)) }
    }

    /// Whether its signer votes, and has sealed no block after `height`.
    pub fn is_covered_by(&self, height: Height) -> bool {
        self.sealed.is_some_and(|sealed| sealed <= height)
    }
}

impl EpochChain {
    /// How many of these `signers` include an honest sealer of any recovery.
    pub fn attesters_needed(&self, signers: &Signers) -> usize {
        let (committee, quorum) = (signers.committee(), signers.quorum());
        let liars = match signers.model {
            FaultModel::Byzantine => committee.liars_max(),
            FaultModel::Crash => 0,
        };
        let is_founding = self.signers(EpochNumber(1)).is_ok_and(|first| first.committee() == committee);
        match is_founding || signers.version < FormatVersion::V5 {
            true => committee.size() - quorum + liars + 1,
            // Other members may have sealed a rollback that undoes the change, and a quorum of these has then approved it.
            false => quorum,
        }
    }

    /// What validators in `epoch` put beside a root before they sign it. A checker that knows nothing of this takes it for
    /// one more step of the path, so one signature serves the clients of release 0.8.0 too.
    pub fn era_sibling(&self, epoch: EpochNumber) -> Option<Sibling> {
        let its = self.epoch_of_era(epoch).ok().filter(|its| its.version >= FormatVersion::V5)?;
        let mut name = its.era().id;
        name.0[..ERA_TAG.len()].copy_from_slice(ERA_TAG);
        Some(Sibling::Right(name))
    }

    /// The root that validators of the current era sign, when they are asked to attest `root`.
    pub fn bind_to_era(&self, root: Digest) -> Digest {
        self.era_sibling(self.current().epoch).map_or(root, |era| era.parent_with(&root))
    }
}

impl Attestations {
    /// Checks who has signed, but not how many.
    pub fn check_signatures(&self, network: &NetworkId, signers: &Signers) -> Result<(), ProofError> {
        if !self.signed.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(ProofError::RepeatedSigner);
        }
        let messages: Vec<_> =
            self.signed.iter().map(|(_, one)| message(self.root, self.generation, one.sealed)).collect();
        let mut batch = SignatureBatch::new(context(network), messages.len().min(signers.keys.len()));
        for ((signer, one), message) in self.signed.iter().zip(&messages) {
            batch.push(signers.key_of(*signer)?, message, &one.signature);
        }
        if batch.all_valid() { Ok(()) } else { Err(ProofError::BadSignature) }
    }
}

impl FreshnessProof {
    /// Checks that no recovery had given up any block of `epochs` when `nonce` was picked. That holds for the blocks up to
    /// the end of its current era, since a later era may count otherwise.
    pub fn check_standing(&self, nonce: &Nonce, epochs: &EpochChain) -> Result<(), ProofError> {
        self.check(nonce, epochs, epochs.current())
    }

    /// Checks that no block after `newest` was final when `nonce` was picked, and that no recovery had given it up. The
    /// header must have been checked against `epochs`. If it ends an epoch, they must reach the next.
    pub fn check_latest(
        &self,
        nonce: &Nonce,
        newest: &Header,
        epochs: &EpochChain,
    ) -> Result<(), ProofError> {
        let epoch = newest.epoch_after();
        if newest.next_epoch.is_some() && epochs.current().epoch < epoch {
            return Err(ProofError::UnknownEpoch { epoch });
        }
        let (signers, height) = (epochs.signers(epoch)?, newest.height);
        let own = newest.next_epoch.as_ref().map_or(newest.generation, |next| next.generation);
        if own.is_some_and(|own| own != self.attestations.generation) {
            return Err(ProofError::OtherGenerationAttested);
        }
        self.check(nonce, epochs, &signers)?;
        let found = self.attestations.signed.iter().filter(|(_, one)| one.is_covered_by(height)).count();
        match signers.quorum() {
            needed if found < needed => Err(ProofError::Stale { height, found, needed }),
            _ => Ok(()),
        }
    }

    fn check(&self, nonce: &Nonce, epochs: &EpochChain, signers: &Signers) -> Result<(), ProofError> {
        let Attestations { root, generation, signed } = &self.attestations;
        if self.path.iter().fold(nonce.leaf(), |node, sibling| sibling.parent_with(&node)) != *root {
            return Err(ProofError::Replayed);
        }
        if *generation != epochs.handoffs().generation_in(epochs.network(), signers.epoch) {
            return Err(ProofError::OtherGenerationAttested);
        }
        // Even a reader that has not seen version 5 can tell that the validators are in a later era.
        let names_era = |last: &Sibling| matches!(last, Sibling::Right(name) if name.0.starts_with(ERA_TAG));
        if self.path.last().copied().filter(names_era) != epochs.era_sibling(signers.epoch) {
            return Err(ProofError::OtherEraAttested);
        }
        match epochs.attesters_needed(signers) {
            needed if signed.len() < needed => Err(ProofError::TooFewSigners { found: signed.len(), needed }),
            _ => self.attestations.check_signatures(epochs.network(), signers),
        }
    }
}
