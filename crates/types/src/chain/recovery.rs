//! What a recovery leaves on the chain: its round, its proposal's memo, and a field of the next epoch's configuration.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, FormatVersion, GenerationMark, Handoff, Proposal, Round, Salvage, SealedBlocks, encode};

/// Decisions have the rounds from here on, which no protocol reaches.
const DECIDED_ROUND_MIN: u64 = 1 << 63;
const RELEASE_0_6_ROUND_MIN: u64 = 0b110 << 61;
/// Releases up to 0.6.0 used the rounds below this, and ordered their recoveries by them.
const VERSION_3_ROUND_MIN: u64 = 0b111 << 61;
const ATTEMPT_SHIFT: u32 = 32;
const ATTEMPT_MAX: u32 = (!VERSION_3_ROUND_MIN >> ATTEMPT_SHIFT) as u32;
/// So many fit a proposal's memo.
pub const SUPERSEDED_MAX: usize = 120;

/// Tells one recovery from another. Two of them have no order of their own: see [`Handoffs::has_passed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum RecoveryId {
    /// Made by a release up to 0.6.0, in this round. Among those, a later one has a higher round.
    Ranked(Round),
    /// It began this generation.
    Named(GenerationMark),
}

impl RecoveryId {
    /// Whether that shows in the two ids alone.
    pub fn is_no_earlier_than(self, other: Self) -> bool {
        match (self, other) {
            (Self::Ranked(own), Self::Ranked(its)) => own >= its,
            (Self::Named(_), Self::Ranked(_)) => true,
            (_, Self::Named(_)) => self == other,
        }
    }
}

/// Marks the first epoch after a recovery. All decisions without a rollback on one base give the same, and so make one block.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recovery {
    pub rollback: Option<Rollback>,
}

/// What the chain records of a decision that gives blocks up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rollback {
    /// The decision's hash. It makes the generation new, even if an unknown recovery began one on the same base.
    pub decision: Digest,
    /// Lost blocks may have given out the account numbers below this, so those that are free are retired.
    pub next_account: u32,
    /// The same for members' numbers.
    pub next_member: u16,
    /// The generations of other chains that it gives up.
    pub supersedes: Vec<GenerationMark>,
    /// The new epoch has at least this version.
    pub version: Option<FormatVersion>,
    /// It follows the rest in the proposal's memo, unless it is empty. Headers lack it, since every later receipt holds them.
    #[borsh(skip)]
    pub salvage: Salvage,
    /// From version 5 on, it ends the memo. The next epoch holds it in [an extension](EpochConfig::sealed_blocks).
    #[borsh(skip)]
    pub sealed: Option<SealedBlocks>,
}

impl Rollback {
    /// Whether it retires, supersedes and activates all that `other` does, and `other` keeps nothing unapproved.
    pub fn covers(&self, other: &Self) -> bool {
        self.next_account >= other.next_account
            && self.next_member >= other.next_member
            && self.version >= other.version
            && other.supersedes.iter().all(|its| self.supersedes.contains(its))
            && self.salvage.covers(&other.salvage)
            && other.sealed.as_ref().is_none_or(|its| {
                self.salvage.adopts_base || self.sealed.as_ref().is_some_and(|own| own.covers(its))
            })
    }

    pub(crate) fn memo(&self) -> Vec<u8> {
        match &self.sealed {
            Some(sealed) => encode(&(self, &self.salvage, sealed)),
            None if self.salvage.is_empty() => encode(self),
            None => encode(&(self, &self.salvage)),
        }
    }

    fn in_memo(mut memo: &[u8]) -> Option<Self> {
        let rollback = Self::deserialize(&mut memo).ok()?;
        match memo {
            [] => Some(rollback),
            _ if rollback.version < Some(FormatVersion::V4) => None,
            mut rest => {
                let salvage =
                    Salvage::deserialize(&mut rest).ok().filter(|its| its.suits(rollback.version))?;
                let sealed = match rest {
                    [] => None,
                    _ if rollback.version < Some(FormatVersion::V5) => return None,
                    rest => Some(borsh::from_slice(rest).ok()?),
                };
                Some(Self { salvage, sealed, ..rollback })
            }
        }
    }
}

impl Proposal {
    /// Present if it is the proposal of a decision.
    pub fn recovery(&self) -> Option<Recovery> {
        self.round.is_decided().then(|| Recovery { rollback: self.rollback() })
    }

    /// Present if the members accept a rollback by it. Releases up to 0.6.0 said so in another way.
    pub fn rollback(&self) -> Option<Rollback> {
        self.round.attempt().and_then(|_| Rollback::in_memo(&self.memo))
    }
}

impl Handoff {
    /// Present if the members' decision ended the epoch. Any block that another chain has from here on was given up.
    pub fn recovery(&self) -> Option<RecoveryId> {
        let (next, round) = (self.header.next_epoch.as_ref()?, self.certificate.statement.slot.round);
        match next.generation {
            Some(generation) => next.follows_recovery().then(|| RecoveryId::Named(generation.mark())),
            None => (round.is_decided() && round.attempt().is_none() && next.begins_era())
                .then_some(RecoveryId::Ranked(round)),
        }
    }

    /// Present if its recovery accepted a rollback in version 3.
    pub fn rollback(&self) -> Option<Rollback> {
        self.header.next_epoch.as_ref()?.recovery()?.rollback
    }

    /// Its recovery retired no account number from this one on. Release 0.6.0 put that in the round's lowest ten bits, in
    /// units of 65,536.
    pub fn next_account(&self) -> u32 {
        match self.recovery() {
            Some(RecoveryId::Ranked(round)) if round.0 >= RELEASE_0_6_ROUND_MIN => {
                (round.0 as u32 % 1024) << 16
            }
            _ => self.rollback().map_or(0, |rollback| rollback.next_account),
        }
    }
}

impl Round {
    /// The round of a decision. Rival decisions of one `attempt` differ in their `lot`, so one of them is the higher, and
    /// validators that have sealed the other can still seal that.
    pub(crate) fn of_decision(attempt: u32, lot: u32, leaves_crash_epoch: bool) -> Self {
        let low = lot << 1 | u32::from(leaves_crash_epoch);
        Self(VERSION_3_ROUND_MIN | u64::from(attempt.min(ATTEMPT_MAX)) << ATTEMPT_SHIFT | u64::from(low))
    }

    /// Whether it is the round of a [`Decision`], whose proposal makes one block and ends the epoch.
    pub fn is_decided(self) -> bool {
        self.0 >= DECIDED_ROUND_MIN
    }

    /// Present for the round of a decision of version 3.
    pub fn attempt(self) -> Option<u32> {
        self.0.checked_sub(VERSION_3_ROUND_MIN).map(|beyond| (beyond >> ATTEMPT_SHIFT) as u32)
    }

    /// Whether its decision [gives up a crash epoch](Undone::crash_epoch). Seals sign the round, so every checker knows.
    pub(crate) fn leaves_crash_epoch(self) -> bool {
        self.attempt().is_some() && self.0 & 1 == 1
    }
}
