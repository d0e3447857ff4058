//! Every way in which a run can fail, other than a panic or a stall.

use switchyard_types::{
    AccountId, Digest, EpochNumber, Height, Outcome, ProofError, ProposalId, Round, Sequence, Statement,
    SubmissionId, ValidatorId,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("two blocks are final at height {height}: {first} and {second}")]
    TwoBlocks { height: Height, first: Digest, second: Digest },
    #[error("two proposals are final at sequence {sequence} of epoch {epoch}: {first} and {second}")]
    TwoProposals { epoch: EpochNumber, sequence: Sequence, first: ProposalId, second: ProposalId },
    #[error("honest validators sealed {first} and its rival {second} in round {round} of epoch {epoch}")]
    TwoChainsInRound { epoch: EpochNumber, round: Round, first: ProposalId, second: ProposalId },
    #[error("block {height} does not follow the block before it")]
    BrokenChain { height: Height },
    #[error("a commit in epoch {epoch} has a bad certificate: {error}")]
    BadCertificate { epoch: EpochNumber, error: ProofError },
    #[error("proposal {proposal} is committed, but was durable on {holders} validators, not {needed}")]
    CommittedBeforeDurable { proposal: ProposalId, holders: usize, needed: usize },
    #[error("it signed {first:?} and {second:?} in epoch {epoch}")]
    SignedTwice { epoch: EpochNumber, first: Box<Statement>, second: Box<Statement> },
    #[error("it sent {statement:?} before {missing} was durable")]
    VotedBeforeDurable { statement: Box<Statement>, missing: &'static str },
    #[error("its disk lost {lost}, which it had confirmed as saved")]
    LostWrite { lost: &'static str },
    #[error("it distrusts a disk that nothing has harmed: {reason}")]
    FalseAmnesia { reason: String },
    #[error("submission {id} is in blocks {first} and {second}")]
    AppliedTwice { id: SubmissionId, first: Height, second: Height },
    #[error("submission {id} moves money without its owner's signature")]
    Forged { id: SubmissionId },
    #[error("submission {id} was included before the one that it comes after")]
    OutOfOrder { id: SubmissionId },
    #[error("submission {id} has the outcome {outcome:?}, which the balances do not bear out")]
    WrongOutcome { id: SubmissionId, outcome: Outcome },
    #[error("account {account} holds {found:?} at height {height}, not {expected:?}")]
    WrongBalance { account: AccountId, height: Height, found: super::Funds, expected: super::Funds },
    #[error("at height {height} the accounts add up to {found}, but the supply is {expected}")]
    WrongSupply { height: Height, found: u64, expected: u64 },
    #[error("it answered a latest read from height {answered}, after block {acknowledged} was acknowledged")]
    StaleRead { answered: Height, acknowledged: Height },
    #[error("a client would refuse its proof that block {height} is the latest: {error}")]
    BadFreshness { height: Height, error: ProofError },
    #[error("it buffers {bytes} bytes for {owner:?}, over that owner's cap of {cap_bytes}")]
    OverCap { owner: String, bytes: usize, cap_bytes: usize },
    #[error("it sent a frame of {bytes} bytes, which its lane does not carry")]
    OversizeFrame { bytes: usize },
    #[error("it blames validator {accused}, which is honest")]
    FalseAccusation { accused: ValidatorId },
    #[error("it halted: {reason}")]
    Halted { reason: String },
}
