//! What HotStuff signs, sends and saves.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_protocol::*;

pub const VOTE: u8 = 1;
pub const TIMEOUT: u8 = 2;

/// A note's body. The rest is in its votes, quorums and proposals.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// One proposal; its parent's quorum, unless the parent is certified; and the timeouts that ended the
    /// round before, unless that is the parent's.
    Propose,
    /// The sender is waiting for the receiver to propose in `round`. With the sender's lock.
    Nudge { round: Round },
    /// The sender's timeout and its lock.
    Timeout,
    /// The leader of `round` asks for votes for its lock's proposal again. With that lock, and timeouts as for a proposal.
    Repeat { round: Round },
}

/// The checkpoint's body. Its quorum is the lock. Its votes are the backstop's summons and the newest timeout.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Saved {
    pub voted: Round,
}

/// What a signed timeout says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeout {
    pub round: Round,
    pub claim: Round,
    /// Whom the signer finds unfit to lead, as the statement's subject.
    pub unfit: Digest,
}

impl Timeout {
    pub fn of(vote: &Vote) -> Option<Self> {
        match vote.statement {
            Statement {
                slot: Slot { kind: TIMEOUT, round, .. },
                claim: Claim::Lock { round: claim, .. },
                subject,
            } => Some(Self { round, claim, unfit: subject }),
            _ => None,
        }
    }

    pub fn named(&self, committee: Committee) -> ValidatorSet {
        ValidatorSet::of_group(named_group(committee, self.round), self.unfit.0)
    }
}

/// The subject of a timeout for `round` that names `unfit`.
pub fn naming(committee: Committee, round: Round, unfit: ValidatorSet) -> Digest {
    Digest(unfit.group(named_group(committee, round)))
}

/// A subject has room for one group of validators, so the groups of a large network take turns.
fn named_group(committee: Committee, round: Round) -> usize {
    (round.0 % committee.groups() as u64) as usize
}
