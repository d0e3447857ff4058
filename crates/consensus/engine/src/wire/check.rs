//! The one check of a peer's message against the committee and the limits. What passes it names only validators that
//! exist, and is small enough to be passed on.
//!
//! A module checks what it reads from a memo or a note's body, which the core cannot read. A quorum's statement and a
//! fetched proposal are not their sender's word: an honest signer has checked them, perhaps under an older release.

use switchyard_protocol::{NOTE_BODY_BYTES_MAX, NOTE_PROPOSALS_MAX, NOTE_QUORUMS_MAX};
use switchyard_types::{Claim, Committee, EpochNumber, Quorum, Statement, ValidatorId, ValidatorSet, Vote};

use super::{FETCH_BYTES_MAX, Heartbeat, Message, Request, WireNote};

/// What no honest validator sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unsound {
    #[error("it named validator {validator}, which does not exist")]
    Stranger { validator: ValidatorId },
    #[error("its message has {bytes} bytes, which is more than its lane allows")]
    TooLarge { bytes: usize },
    #[error("its note exceeds a limit")]
    LongNote,
    #[error("it asked for too much at once")]
    LongRequest,
    #[error("its plan is not sound")]
    Plan,
}

impl Message {
    /// The epoch that its sender was in, if it says so.
    pub fn epoch(&self) -> Option<EpochNumber> {
        match self {
            Self::Vote { epoch, .. }
            | Self::Note { epoch, .. }
            | Self::Quorum { epoch, .. }
            | Self::Waypoints { epoch, .. }
            | Self::Proposals { epoch, .. } => Some(*epoch),
            Self::Heartbeat(heartbeat) => Some(heartbeat.position.epoch),
            Self::Evidence(evidence) => Some(evidence.epoch),
            Self::Plan(plan) => Some(plan.epoch),
            Self::Shard(shard) => Some(shard.label.epoch),
            Self::Lacking { label, .. } | Self::AskCovers(label) => Some(label.epoch),
            _ => None,
        }
    }

    /// `bytes` is its size when encoded.
    pub fn check(&self, committee: Committee, bytes: usize) -> Result<(), Unsound> {
        if bytes > self.lane().frame_bytes_among(committee) {
            return Err(Unsound::TooLarge { bytes });
        }
        // Every kind is listed, so that a new one cannot be forgotten.
        match self {
            Self::Vote { statement, .. } => members(committee, panel_of(statement)),
            Self::Note { note, .. } => check_note(committee, note),
            Self::Heartbeat(heartbeat) => check_heartbeat(committee, heartbeat),
            Self::Quorum { quorum, .. } => members(committee, signers_of(quorum)),
            Self::Proposals { certificate, .. } => {
                members(committee, certificate.iter().flat_map(signers_of))
            }
            Self::Waypoints { certificates, .. } => {
                members(committee, certificates.iter().flat_map(signers_of))
            }
            Self::Evidence(evidence) => members(committee, [evidence.first.signer, evidence.second.signer]),
            Self::Shard(shard) => members(committee, [shard.label.author]),
            Self::Lacking { label, .. } | Self::AskCovers(label) => members(committee, [label.author]),
            Self::FetchedManifest { origin, .. } => members(committee, [*origin]),
            Self::Plan(plan) => {
                members(committee, plan.groups.iter().flat_map(|group| group.members()))?;
                plan.is_sound().then_some(()).ok_or(Unsound::Plan)
            }
            Self::Request(Request::Manifest { origin, .. }) => members(committee, [*origin]),
            Self::Request(
                Request::Batches { batches, .. }
                | Request::Bundle { batches, .. }
                | Request::Shown { batches },
            ) => {
                let asked_bytes: usize = batches.iter().map(|id| id.bytes as usize).sum();
                (asked_bytes <= FETCH_BYTES_MAX).then_some(()).ok_or(Unsound::LongRequest)
            }
            Self::Request(_)
            | Self::Recovery(_)
            | Self::Eras(_)
            | Self::Ancestry { .. }
            | Self::Headers(_)
            | Self::Batch(..)
            | Self::Fetched(..)
            | Self::Manifest(_)
            | Self::Pruned
            | Self::Draining
            | Self::Resting
            | Self::Bundle(_)
            | Self::OffStream(_)
            | Self::Landmark { .. }
            | Self::Shown(_)
            | Self::Entrusted(..)
            | Self::Hello { .. }
            | Self::Report(_)
            | Self::Probe { .. }
            | Self::Attestation { .. }
            | Self::AskSealed { .. }
            | Self::Sealed { .. }
            | Self::Stored(_)
            | Self::ProxiedRequest(_)
            | Self::Pong { .. } => Ok(()),
        }
    }
}

/// A retired member may be named, since its batches outlast it, and the sender may not have seen it go.
fn members(committee: Committee, named: impl IntoIterator<Item = ValidatorId>) -> Result<(), Unsound> {
    let stranger = named.into_iter().find(|&validator| validator.index() >= committee.numbers());
    stranger.map_or(Ok(()), |validator| Err(Unsound::Stranger { validator }))
}

fn panel_of(statement: &Statement) -> impl Iterator<Item = ValidatorId> + use<> {
    let panel = if let Claim::Panel(panel) = statement.claim { Some(panel) } else { None };
    panel.into_iter().flat_map(ValidatorSet::iter)
}

fn signers_of(quorum: &Quorum) -> impl Iterator<Item = ValidatorId> {
    quorum.signatures.iter().map(|(signer, _)| *signer)
}

fn check_note(committee: Committee, note: &WireNote) -> Result<(), Unsound> {
    let WireNote { body, votes, quorums, proposals } = note;
    // A module may pass the votes on, and a frame has room for one of each validator only if they are short.
    let is_short = |vote: &Vote| matches!(vote.statement.claim, Claim::None | Claim::Lock { .. });
    let within_limits = body.len() <= NOTE_BODY_BYTES_MAX
        && votes.len() <= committee.size() + 1
        && votes.iter().all(is_short)
        && quorums.len() <= NOTE_QUORUMS_MAX
        && proposals.len() <= NOTE_PROPOSALS_MAX;
    within_limits.then_some(()).ok_or(Unsound::LongNote)?;
    members(committee, votes.iter().map(|vote| vote.signer).chain(quorums.iter().flat_map(signers_of)))?;
    proposals.iter().try_for_each(|proposal| {
        members(committee, proposal.batches.iter().map(|batch| batch.source).chain([proposal.proposer]))
    })
}

fn check_heartbeat(committee: Committee, heartbeat: &Heartbeat) -> Result<(), Unsound> {
    let Heartbeat { blamed, overdue, holdings, withholders, .. } = heartbeat;
    members(committee, blamed.iter().chain(withholders.iter()))?;
    members(
        committee,
        overdue.iter().map(|its| its.batch.source).chain(holdings.iter().map(|its| its.origin)),
    )
}
