//! What validators sign, and the proofs made of it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::{Context, SignatureBatch};

use crate::{
    Digest, EpochNumber, FaultModel, FormatVersion, Header, Height, ProposalId, PublicKey, Round, SecretKey,
    Sequence, Signature, Signers, ValidatorId, ValidatorSet, Verified, encode,
};

/// The kind of the core's own statement. Protocols number theirs from 1.
pub const SEAL: u8 = 0;
/// One more than the highest kind of statement.
pub const KINDS_MAX: u8 = 8;

/// All that is ever signed for consensus. The signature also covers the epoch's id.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Statement {
    pub slot: Slot,
    pub subject: ProposalId,
    pub claim: Claim,
}

/// An honest validator signs at most one statement for each slot of an epoch.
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
pub struct Slot {
    pub kind: u8,
    pub round: Round,
    pub sequence: Sequence,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub enum Claim {
    None,
    /// The highest quorum that the signer holds, when it leaves a round.
    Lock {
        round: Round,
        sequence: Sequence,
    },
    /// In a seal: the newest block once the subject is executed. `needs` can only raise the epoch's quorum,
    /// and does so for the last block before a Byzantine epoch.
    Block {
        height: Height,
        hash: Digest,
        needs: FaultModel,
    },
    /// Only these validators may sign the statement, and [`Committee::panel_quorum`] of them make a quorum.
    Panel(ValidatorSet),
}

impl Statement {
    pub fn may_be_signed_by(&self, signer: ValidatorId) -> bool {
        !matches!(self.claim, Claim::Panel(panel) if !panel.contains(signer))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Vote {
    pub statement: Statement,
    pub signer: ValidatorId,
    pub signature: Signature,
}

/// One statement with a quorum's signatures, by strictly ascending signer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Quorum {
    pub statement: Statement,
    pub signatures: Vec<(ValidatorId, Signature)>,
}

/// A quorum of seals: its subject, its block and all before them are final.
pub type Certificate = Quorum;

/// Proof that a validator signed two statements for one slot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Equivocation {
    pub epoch: EpochNumber,
    pub first: Vote,
    pub second: Vote,
}

/// Why a vote, a certificate or a receipt proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("it has {found} signatures and needs {needed}")]
    TooFewSigners { found: usize, needed: usize },
    #[error("its signers are repeated or out of order")]
    RepeatedSigner,
    #[error("signer {signer} is not a member")]
    UnknownSigner { signer: ValidatorId },
    #[error("a signature is wrong")]
    BadSignature,
    #[error("the certificate does not seal block {height}")]
    WrongBlock { height: Height },
    #[error("epoch {epoch} is not proved from this genesis")]
    UnknownEpoch { epoch: EpochNumber },
    #[error("block {height} does not lie within epoch {epoch}")]
    OutsideEpoch { height: Height, epoch: EpochNumber },
    #[error("a rollback has kept a block {height} that was only sealed, and this may be its rival")]
    OnlySealed { height: Height },
    #[error("epoch {epoch} had older keys than those of the checkpoint")]
    BeforeCheckpoint { epoch: EpochNumber },
    #[error("it starts from a checkpoint, and needs one that was taken in epoch {epoch} or later")]
    NeedsCheckpoint { epoch: EpochNumber },
    #[error("block {height} does not end the epoch")]
    NotClosing { height: Height },
    #[error("block {height} names another generation than its chain has there")]
    OtherGeneration { height: Height },
    #[error("block {height} is in a newer format than this release reads: upgrade this program")]
    NewerFormat { height: Height },
    #[error("its headers do not form a chain")]
    BrokenChain,
    #[error("the submission and its outcomes are not in block {height}")]
    NotIncluded { height: Height },
    #[error("the account's proof does not lead to the state root of block {height}")]
    WrongState { height: Height },
    #[error("it answers an earlier question, and so does not show what holds now")]
    Replayed,
    #[error("the validators attest another generation")]
    OtherGenerationAttested,
    #[error("the validators attest another era, whose members or keys may differ")]
    OtherEraAttested,
    #[error(
        "only {found} voters attest that they have sealed nothing after block {height}, and it needs {needed}"
    )]
    Stale { height: Height, found: usize, needed: usize },
    #[error("the two statements do not conflict")]
    NoConflict,
}

impl Signers {
    pub fn sign(&self, signer: ValidatorId, key: &SecretKey, statement: Statement) -> Verified<Vote> {
        Verified::new(Vote { statement, signer, signature: key.sign(&self.context(), &encode(&statement)) })
    }

    /// Checks all the votes at once.
    pub fn check_votes(&self, votes: Vec<Vote>) -> Result<Vec<Verified<Vote>>, ProofError> {
        let messages: Vec<_> = votes.iter().map(|vote| encode(&vote.statement)).collect();
        let mut batch = SignatureBatch::new(self.context(), votes.len());
        for (vote, message) in votes.iter().zip(&messages) {
            batch.push(self.key_of(vote.signer)?, message, &vote.signature);
        }
        if !batch.all_valid() {
            return Err(ProofError::BadSignature);
        }
        Ok(votes.into_iter().map(Verified::new).collect())
    }

    /// How many must sign `statement` in this epoch.
    pub fn signers_needed(&self, statement: &Statement) -> usize {
        let committee = self.committee();
        match statement.claim {
            Claim::Block { needs: FaultModel::Byzantine, .. }
                if statement.slot.round.leaves_crash_epoch() =>
            {
                committee.exit_quorum()
            }
            Claim::Block { needs, .. } => self.sealers_needed(needs),
            Claim::Panel(panel) if statement.slot.kind != SEAL => committee.panel_quorum(panel.len()),
            _ => self.quorum(),
        }
    }

    /// How many must seal a block after which the fault model is `next`.
    pub fn sealers_needed(&self, next: FaultModel) -> usize {
        match self.version {
            FormatVersion::V1 => self.committee().quorum(next.max(self.model)),
            _ => self.committee().sealers_needed(self.model, next),
        }
    }

    pub fn check_quorum(&self, quorum: Quorum) -> Result<Verified<Quorum>, ProofError> {
        let Quorum { statement, signatures } = &quorum;
        let may_sign = |signer| self.key_of(signer).is_ok() && statement.may_be_signed_by(signer);
        if let Some(&(signer, _)) = signatures.iter().find(|(signer, _)| !may_sign(*signer)) {
            return Err(ProofError::UnknownSigner { signer });
        }
        let needed = self.signers_needed(statement);
        check_signatures(self.context(), &encode(statement), signatures, &self.keys, needed)?;
        Ok(Verified::new(quorum))
    }

    /// What a seal of this epoch claims when `newest` is the newest block.
    pub fn claim_of(&self, newest: &Header) -> Claim {
        let next = newest.next_epoch.as_ref().filter(|_| newest.epoch == self.epoch);
        let needs = next.map_or(self.model, |next| next.model.max(self.model));
        Claim::Block { height: newest.height, hash: newest.hash(), needs }
    }

    /// Checks that `certificate` makes `header` final.
    pub fn check_certificate(&self, header: &Header, certificate: &Certificate) -> Result<(), ProofError> {
        if certificate.statement.slot.kind != SEAL || certificate.statement.claim != self.claim_of(header) {
            return Err(ProofError::WrongBlock { height: header.height });
        }
        self.check_quorum(certificate.clone()).map(drop)
    }

    pub fn check_equivocation(&self, evidence: &Equivocation) -> Result<(), ProofError> {
        let Equivocation { first, second, .. } = *evidence;
        let conflict = first.signer == second.signer
            && first.statement.slot == second.statement.slot
            && first.statement != second.statement;
        if conflict { self.check_votes(vec![first, second]).map(drop) } else { Err(ProofError::NoConflict) }
    }
}

fn key_of(keys: &[PublicKey], signer: ValidatorId) -> Result<&PublicKey, ProofError> {
    keys.get(signer.index()).ok_or(ProofError::UnknownSigner { signer })
}

pub(crate) fn check_signatures(
    context: Context,
    message: &[u8],
    signatures: &[(ValidatorId, Signature)],
    keys: &[PublicKey],
    needed: usize,
) -> Result<(), ProofError> {
    if !signatures.is_sorted_by(|a, b| a.0 < b.0) {
        return Err(ProofError::RepeatedSigner);
    }
    if signatures.len() < needed {
        return Err(ProofError::TooFewSigners { found: signatures.len(), needed });
    }
    let mut batch = SignatureBatch::new(context, signatures.len().min(keys.len()));
    for (signer, signature) in signatures {
        batch.push(key_of(keys, *signer)?, message, signature);
    }
    if batch.all_valid() { Ok(()) } else { Err(ProofError::BadSignature) }
}
