//! Stretches of the chain under one protocol and one set of keys.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::{Context, HashDomain, Purpose};

use crate::*;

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

/// The arithmetic of quorums.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Committee {
    size: usize,
}

impl Committee {
    pub fn new(size: usize) -> Self {
        assert!((1..=limits::VALIDATORS_MAX).contains(&size), "a network cannot have {size} validators");
        Self { size }
    }

    pub fn size(self) -> usize {
        self.size
    }

    /// How many liars a Byzantine epoch survives.
    pub fn liars_max(self) -> usize {
        (self.size - 1) / 3
    }

    pub fn quorum(self, model: FaultModel) -> usize {
        match model {
            FaultModel::Crash => self.size / 2 + 1,
            FaultModel::Byzantine => self.panel_quorum(self.size),
        }
    }

    /// So many of a panel's `members` that any two such sets share an honest one. It is always more than can lie,
    /// or else more than the panel has.
    pub fn panel_quorum(self, members: usize) -> usize {
        (members + self.liars_max()) / 2 + 1
    }

    /// The seals that end a crash epoch before a Byzantine one. The honest validators that are not among them
    /// are too few to make a majority with the liars, so nobody can later certify a rival in the crash epoch.
    pub fn handover_quorum(self) -> usize {
        let sealers = self.size + self.liars_max() - self.quorum(FaultModel::Crash) + 1;
        sealers.max(self.quorum(FaultModel::Byzantine))
    }

    pub fn validators(self) -> impl Iterator<Item = ValidatorId> + Clone {
        (0..self.size as u16).map(ValidatorId)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Epoch {
    /// Hashes the last header before it, which holds its configuration and descends from the genesis.
    pub id: Digest,
    pub config: EpochConfig,
    pub first_height: Height,
}

impl Epoch {
    /// The epoch that follows `last`, if that header ends one.
    pub fn after(last: &Header) -> Option<Self> {
        let config = last.next_epoch.as_deref()?.clone();
        Some(Self { id: EPOCH.hash(&last.hash().0), config, first_height: last.height.next() })
    }

    pub fn committee(&self) -> Committee {
        Committee::new(self.config.validators.len())
    }

    /// The first leader, and then the others as the epoch's id shuffles them.
    pub fn succession(&self) -> Vec<ValidatorId> {
        let mut order: Vec<_> = self.committee().validators().collect();
        order.sort_by_cached_key(|&v| (v != self.config.first_leader, SUCCESSION.hash_value(&(self.id, v))));
        order
    }

    pub fn quorum(&self) -> usize {
        self.committee().quorum(self.config.model)
    }

    /// The parent of the epoch's first proposal.
    pub fn origin(&self) -> Anchor {
        Anchor { id: self.id, sequence: Sequence(0), round: Round(0), memo: Vec::new() }
    }

    /// What its statements are signed under. From version 2 on, whoever knows the era can work it out.
    pub fn scope(&self) -> Digest {
        self.config.era.map_or(self.id, |era| SCOPE.hash_value(&(era, self.config.number)))
    }

    pub(crate) fn context(&self) -> Context {
        Context::new(Purpose::Statement, &self.scope())
    }
}

/// An epoch's last header with its certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handoff {
    pub header: Header,
    pub certificate: Certificate,
}

/// Every epoch so far, each proved by the one before, back to the genesis.
#[derive(Clone, Debug)]
pub struct EpochChain {
    network: NetworkId,
    founding_operators: Vec<PublicKey>,
    epochs: Vec<Epoch>,
    handoffs: Vec<Handoff>,
}

impl EpochChain {
    pub fn new(genesis: &Genesis) -> Self {
        let header = genesis.header();
        let first = Epoch::after(&header).expect("the genesis names the first epoch");
        let founding_operators = genesis.members.iter().map(|member| member.operator_key).collect();
        Self { network: header.parent, founding_operators, epochs: vec![first], handoffs: Vec::new() }
    }

    pub fn network(&self) -> &NetworkId {
        &self.network
    }

    pub fn current(&self) -> &Epoch {
        self.epochs.last().expect("there is always a first epoch")
    }

    /// The members' operator keys in the current epoch.
    pub fn operators(&self) -> &[PublicKey] {
        match &self.current().config {
            EpochConfig { version: FormatVersion::V1, .. } => &self.founding_operators,
            EpochConfig { operators, .. } => operators,
        }
    }

    pub fn get(&self, epoch: EpochNumber) -> Result<&Epoch, ProofError> {
        let index = epoch.0.checked_sub(1).and_then(|index| usize::try_from(index).ok());
        index.and_then(|index| self.epochs.get(index)).ok_or(ProofError::UnknownEpoch { epoch })
    }

    /// The handoff at index `i` ends epoch `i + 1`.
    pub fn handoffs(&self) -> &[Handoff] {
        &self.handoffs
    }

    /// Checks `handoff`, and adds the next epoch unless it is known already.
    pub fn extend(&mut self, handoff: &Handoff) -> Result<(), ProofError> {
        let Handoff { header, certificate } = handoff;
        self.get(header.epoch)?.check_certificate(header, certificate)?;
        let next = Epoch::after(header)
            .filter(|next| next.config.number == header.epoch.next())
            .filter(|next| next.config.validators.len() == self.current().config.validators.len())
            .ok_or(ProofError::NotClosing { height: header.height })?;
        match self.get(next.config.number) {
            Ok(known) if *known == next => {}
            Ok(_) => return Err(ProofError::BrokenChain),
            Err(_) => {
                self.epochs.push(next);
                self.handoffs.push(handoff.clone());
            }
        }
        Ok(())
    }
}
