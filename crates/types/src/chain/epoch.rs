//! Stretches of the chain under one protocol and one set of keys.

use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::{Context, HashDomain, Purpose};

use crate::{
    Anchor, Committee, Digest, EpochConfig, EpochNumber, Era, FormatVersion, Header, Height, ProofError,
    PublicKey, Round, Sequence, ValidatorId,
};

const EPOCH: HashDomain = HashDomain::new("switchyard 1 epoch");
const SCOPE: HashDomain = HashDomain::new("switchyard 1 epoch scope");
const SUCCESSION: HashDomain = HashDomain::new("switchyard 1 succession");

/// Ordered by the size of the quorum.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum FaultModel {
    Crash,
    Byzantine,
}

/// Whose signatures count in an epoch, and how many: all that it takes to check its statements.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signers {
    pub epoch: EpochNumber,
    pub version: FormatVersion,
    pub model: FaultModel,
    /// By member's number. A retired member's last key stays in its place, and counts for nothing.
    pub keys: Arc<[PublicKey]>,
    committee: Committee,
    scope: Digest,
}

impl Signers {
    /// Those of another epoch of the same `era`.
    pub(crate) fn in_epoch(&self, era: Era, epoch: EpochNumber) -> Self {
        Self { epoch, scope: SCOPE.hash_value(&(era.id, epoch)), ..self.clone() }
    }

    pub fn committee(&self) -> Committee {
        self.committee
    }

    /// The validator key of a member that has a seat.
    pub fn key_of(&self, signer: ValidatorId) -> Result<&PublicKey, ProofError> {
        let key = self.keys.get(signer.index()).filter(|_| self.committee.has(signer));
        key.ok_or(ProofError::UnknownSigner { signer })
    }

    pub fn quorum(&self) -> usize {
        self.committee().quorum(self.model)
    }

    /// What the epoch's statements are signed under. From version 2 on, whoever knows the era can work it out.
    pub fn scope(&self) -> Digest {
        self.scope
    }

    pub(crate) fn context(&self) -> Context {
        Context::new(Purpose::Statement, &self.scope)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Epoch {
    /// Hashes the last header before it, which holds its configuration and descends from the genesis.
    pub id: Digest,
    pub config: EpochConfig,
    pub first_height: Height,
    signers: Signers,
}

impl Deref for Epoch {
    type Target = Signers;

    fn deref(&self) -> &Signers {
        &self.signers
    }
}

impl Epoch {
    pub fn new(id: Digest, config: EpochConfig, first_height: Height) -> Self {
        let EpochConfig { number: epoch, version, model, era, .. } = config;
        let (keys, committee) = (config.validators[..].into(), config.committee());
        let under_id = Signers { epoch, version, model, keys, committee, scope: id };
        let signers = era.map(|era| under_id.in_epoch(era, epoch)).unwrap_or(under_id);
        Self { id, config, first_height, signers }
    }

    /// The epoch that follows `last`, if that header ends one.
    pub fn after(last: &Header) -> Option<Self> {
        let config = last.next_epoch.as_deref().filter(|next| next.possible_committee().is_some())?.clone();
        Some(Self::new(EPOCH.hash(&last.hash().0), config, last.height.next()))
    }

    /// In version 1, each epoch is an era of its own.
    pub fn era(&self) -> Era {
        self.config.era.unwrap_or(Era { first: self.config.number, id: self.id })
    }

    /// The first leader, and then the others as the epoch's number shuffles them. The shuffle rests on no hash of
    /// a block or a key, which a liar could try again and again until liars lead in a row.
    pub fn succession(&self) -> Vec<ValidatorId> {
        let mut order: Vec<_> = self.committee().validators().collect();
        order.sort_by_cached_key(|&v| {
            (v != self.config.first_leader, SUCCESSION.hash_value(&(self.config.number, v)))
        });
        order
    }

    /// The parent of the epoch's first proposal.
    pub fn origin(&self) -> Anchor {
        Anchor { id: self.id, sequence: Sequence(0), round: Round(0), memo: Vec::new() }
    }
}
