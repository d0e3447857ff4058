//! Small things that every module needs.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::*;

impl Note {
    /// A note with only a body.
    pub fn of(body: &impl BorshSerialize) -> Self {
        Self { body: encode(body), ..Self::default() }
    }

    pub fn read<T: BorshDeserialize>(&self) -> Result<T, Misbehaviour> {
        borsh::from_slice(&self.body).map_err(|_| Misbehaviour::Malformed)
    }

    /// The note's one quorum, if it has any. A liar can gather a quorum of any kind that honest validators sign.
    pub fn quorum_of(&self, kind: u8) -> Result<Option<&Verified<Quorum>>, Misbehaviour> {
        match &self.quorums[..] {
            [] => Ok(None),
            [quorum] if quorum.statement.slot.kind == kind => Ok(Some(quorum)),
            _ => Err(Misbehaviour::Malformed),
        }
    }
}

impl dyn Host + '_ {
    pub fn proposal(&self, proposal: ProposalId) -> Option<&Proposal> {
        self.held(proposal).map(|held| held.proposal)
    }

    pub fn is_ready(&self, proposal: ProposalId) -> bool {
        self.held(proposal).is_some_and(|held| held.is_ready)
    }

    /// Whether all that the core can check speaks for a Byzantine vote.
    pub fn is_ready_and_timely(&self, proposal: ProposalId) -> bool {
        self.held(proposal).is_some_and(|held| held.is_ready && held.is_timely)
    }
}

/// A proposal, with the round that it was made or voted for in: a view of PBFT, or a term of Raft.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub round: Round,
    pub sequence: Sequence,
    pub id: ProposalId,
}

impl Place {
    pub fn of(proposal: &Proposal) -> Self {
        Self { round: proposal.round, sequence: proposal.sequence, id: proposal.id() }
    }

    pub fn of_anchor(anchor: &Anchor) -> Self {
        Self { round: anchor.round, sequence: anchor.sequence, id: anchor.id }
    }

    pub fn of_quorum(quorum: &Quorum) -> Self {
        let Statement { slot, subject, .. } = quorum.statement;
        Self { round: slot.round, sequence: slot.sequence, id: subject }
    }

    /// A validator without a lock is locked on the epoch's origin.
    pub fn of_lock(lock: Option<&Verified<Quorum>>, origin: ProposalId) -> Self {
        let origin = Self { round: Round(0), sequence: Sequence(0), id: origin };
        lock.map_or(origin, |lock| Self::of_quorum(lock))
    }

    pub fn rank(self) -> (Round, Sequence) {
        (self.round, self.sequence)
    }

    /// Whether it is a whole pipeline beyond the `anchor`. A round that starts from it must get it certified, and add
    /// nothing. Otherwise failed rounds would take the chain beyond what the core keeps.
    pub fn fills_pipeline(self, anchor: Sequence) -> bool {
        self.sequence.0 >= anchor.0 + PIPELINE_DEPTH_MAX
    }

    /// The statement that backs it, in a vote of this kind.
    pub fn vote(self, kind: u8) -> Statement {
        let slot = Slot { kind, round: self.round, sequence: self.sequence };
        Statement { slot, subject: self.id, claim: Claim::None }
    }
}

/// Blames a note's sender for breaking `rule` unless it `holds`.
pub fn require(holds: bool, rule: &'static str) -> Result<(), Misbehaviour> {
    if holds { Ok(()) } else { Err(Misbehaviour::BrokenRule { rule }) }
}

/// Where backing off ends, unless the network itself is slower than that.
const BACKOFF_MAX: Duration = Duration::from_secs(3);

/// `timeout`, a quarter longer for each failure in a row. Doubling would outlast the fault.
pub fn backed_off(timeout: Duration, failures: u32) -> Duration {
    (timeout.saturating_mul(failures.saturating_add(4)) / 4).min(BACKOFF_MAX.max(timeout.saturating_mul(2)))
}

/// The longest that [`resend_interval`] gets.
pub const RESEND_INTERVAL_MAX: Duration = Duration::from_secs(1);

/// How long to wait for a note to take effect before sending it again.
pub fn resend_interval(host: &dyn Host) -> Duration {
    (Duration::from_millis(100) + 2 * host.conditions().round_trip()).min(RESEND_INTERVAL_MAX)
}
