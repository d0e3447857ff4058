//! The members' decision to go on in a new epoch, when too many validators have forgotten their votes for
//! the protocol to readmit them.
//!
//! A decision stands for one empty proposal, which ends the epoch. Validators seal that proposal, whether or
//! not they may vote, so the epoch ends in an ordinary handoff, and checkers of receipts need know no more.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::{HashDomain, Purpose};

use crate::*;

const DECISION: HashDomain = HashDomain::new("switchyard 2 decision");
const START: HashDomain = HashDomain::new("switchyard 2 start");
/// Decisions have the rounds from here on, which no protocol reaches.
const DECIDED_ROUND_MIN: u64 = 1 << 63;
/// Releases up to 0.5.0 used the rounds below this, by whatever the drafter's clock said.
const RANKED_ROUND_MIN: u64 = DECIDED_ROUND_MIN + (1 << 62);
/// What a rank has beyond a multiple of this says where the account numbers go on. An odd multiple is a date.
pub const RANK_STEP: u64 = 1 << 10;
/// Nothing proves how far lost blocks took a block time that was ahead. It gains this much in two hours of payments, or
/// in one while the clocks are still fast.
pub const LOSS_LEAP: Duration = Duration::from_secs(3600);

/// The least rank that is a date, and no earlier than `time`.
pub fn rank_at(time: Timestamp) -> u64 {
    time.0.next_multiple_of(RANK_STEP) | RANK_STEP
}

/// The least rank that follows a `recovery`, and is no date. It serves where wrong clocks have put that in the future.
pub fn rank_after(recovery: Option<Round>) -> u64 {
    recovery.and_then(Round::rank).map_or(0, |rank| (rank + 1).next_multiple_of(2 * RANK_STEP))
}

/// The furthest that a validator has come: its highest seal that may yet be certified, or else its newest
/// certified proposal. Among validators with one certified chain, the greatest extends what any has sealed
/// for a block that may have been certified.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Frontier {
    /// That of the seal, or 0 for a certified proposal.
    pub round: Round,
    pub sequence: Sequence,
    pub proposal: ProposalId,
    /// The newest block once the proposal is executed, and its hash.
    pub height: Height,
    pub block: Digest,
}

/// Stands for one start of one validator's process.
pub type StartId = Digest;

pub fn start_id(nonce: u128) -> StartId {
    START.hash_value(&nonce)
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Decision {
    /// Above that of every earlier recovery, also on a chain that has been given up.
    pub rank: u64,
    /// The keys that are to seal it, and the epoch that it ends.
    pub validators: Vec<PublicKey>,
    pub epoch: EpochNumber,
    /// The chain keeps this and all before it.
    pub base: Frontier,
    /// These processes vote in the new epoch. They were running before it began, so none has voted in it.
    pub starts: Vec<(ValidatorId, StartId)>,
    /// The members go ahead although too few validators with their own disks answered to rule out a later block.
    pub accepts_loss: bool,
    /// The members go ahead although liars among those that answered from their own disks could have hidden one.
    pub trusts_answers: bool,
    /// Only if it accepts loss.
    pub undone: Undone,
}

/// What a loss takes back beside payments, as far as the validators know.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Undone {
    /// Lost blocks may have given out the account numbers below this, so those that are free are retired.
    pub next_account: u32,
    /// The members whose replaced keys come back into force.
    pub validator_keys: Vec<ValidatorId>,
    pub operator_keys: Vec<ValidatorId>,
    /// A switch has left it, and it runs again.
    pub protocol: Option<String>,
    /// It is pending again, though a lost block may have cancelled it.
    pub switch: Option<Switch>,
}

impl Approvable for Decision {
    const PURPOSE: Purpose = Purpose::Decision;
}

impl Decision {
    pub fn round(&self) -> Round {
        Round(RANKED_ROUND_MIN | self.rank)
    }

    /// When it was drafted, if its rank says so.
    pub fn date(&self) -> Option<Timestamp> {
        (self.rank & RANK_STEP != 0).then_some(Timestamp(self.rank))
    }

    /// The proposal that ends the epoch. If it accepts loss, its block has its date, so that no slow clock can take block
    /// time back to when the undone ids were valid. Otherwise the block has its parent's time.
    pub fn proposal(&self) -> Proposal {
        let mut memo = DECISION.hash_value(self).0.to_vec();
        if self.accepts_loss {
            memo.extend(self.undone.next_account.to_le_bytes());
        }
        Proposal::new(ProposalContent {
            parent: self.base.proposal,
            sequence: self.base.sequence.next(),
            round: self.round(),
            proposer: ValidatorId(0),
            time: self.date().filter(|_| self.accepts_loss).unwrap_or_default(),
            memo,
            batches: Vec::new(),
        })
    }
}

impl Proposal {
    /// What the id of an era that it begins rests on, given the hash of the block before the epoch's last.
    /// Decisions on one base make the same block, so that validators which they have split can agree. But one that
    /// accepts loss may give up an earlier recovery from that very base, and must begin another era than that did.
    pub fn era_seed(&self, parent: &Digest) -> Digest {
        if self.accepts_loss() { self.id() } else { *parent }
    }

    fn accepts_loss(&self) -> bool {
        self.round.is_decided() && self.memo.len() > size_of::<Digest>()
    }

    /// For a decision that accepts loss, its rank, which is no less than the time when it was drafted. A quorum of
    /// validators had lost the later blocks by then, so the chain that it gives up had ended.
    pub fn loss_accepted_at(&self) -> Option<Timestamp> {
        self.round.rank().filter(|_| self.accepts_loss()).map(Timestamp)
    }

    /// The time of its blocks, after a block of time `parent`. If that is later than the date of an accepted loss, block
    /// time was ahead of the clocks, and so were the undone ids. It then leaps past them.
    pub fn block_time(&self, parent: Timestamp) -> Timestamp {
        let is_dated_loss = self.accepts_loss() && self.time != Timestamp(0);
        if is_dated_loss && parent > self.time { parent + LOSS_LEAP } else { parent.max(self.time) }
    }

    /// The least number that an account may be opened under after it. Releases up to 0.5.0 named none.
    pub fn next_account(&self) -> u32 {
        let named = self.memo.get(size_of::<Digest>()..).filter(|_| self.round.is_decided());
        named.and_then(|bytes| bytes.try_into().ok()).map_or(0, u32::from_le_bytes).min(ACCOUNTS_MAX)
    }
}

impl Round {
    /// Whether it is the round of a [`Decision`], whose proposal makes one block and ends the epoch.
    pub fn is_decided(self) -> bool {
        self.0 >= DECIDED_ROUND_MIN
    }

    /// That of the decision whose round it is, unless an older release made that. Every rank outranks those.
    pub fn rank(self) -> Option<u64> {
        self.0.checked_sub(RANKED_ROUND_MIN)
    }
}
