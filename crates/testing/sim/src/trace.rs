//! A run's protocol events, one a line.

use std::fmt::{self, Display};

use switchyard_engine::wire::{Message, Request, WireNote};
use switchyard_types::{Claim, Digest, Proposal, ProposalContent, SEAL, Slot, Statement, Time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Detail {
    /// Faults, starts, changes of phase, submissions and commits.
    Events,
    /// Those, and every message sent but heartbeats.
    Messages,
    /// Those, and heartbeats, deliveries and writes.
    Everything,
}

/// Where the lines go.
pub struct Trace {
    detail: Detail,
    sink: Box<dyn FnMut(String)>,
}

impl Trace {
    pub fn new(detail: Detail, sink: impl FnMut(String) + 'static) -> Self {
        Self { detail, sink: Box::new(sink) }
    }

    pub(crate) fn shows(&self, detail: Detail) -> bool {
        detail <= self.detail
    }

    pub(crate) fn add(&mut self, detail: Detail, now: Time, event: fmt::Arguments) {
        if self.shows(detail) {
            (self.sink)(format!("{:>4}.{:06} {event}", now.0 / 1_000_000, now.0 % 1_000_000));
        }
    }
}

/// Prints what it wraps in a few words.
pub(crate) struct Brief<'a, T>(pub &'a T);

impl Display for Brief<'_, Digest> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.0[..3].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl Display for Brief<'_, Statement> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Statement { slot: Slot { kind, round, sequence }, subject, claim } = self.0;
        match *kind {
            SEAL => write!(f, "seal")?,
            kind => write!(f, "kind {kind}")?,
        }
        write!(f, " r{round} s{sequence} {}", Brief(subject))?;
        match claim {
            Claim::Panel(panel) => write!(f, " by a panel of {}", panel.len()),
            Claim::None => Ok(()),
            Claim::Lock { round, sequence } => write!(f, " lock r{round} s{sequence}"),
            Claim::Block { height, hash, .. } => write!(f, " block {height} {}", Brief(hash)),
        }
    }
}

impl Display for Brief<'_, Proposal> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let ProposalContent { parent, sequence, round, batches, .. } = &**self.0;
        write!(f, "r{round} s{sequence} {} on {}", Brief(&self.0.id()), Brief(parent))?;
        batches.iter().try_for_each(|batch| write!(f, " +{}", Brief(&batch.id.digest)))
    }
}

impl Display for Brief<'_, WireNote> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let WireNote { body, votes, quorums, proposals } = self.0;
        body.iter().take(32).try_for_each(|byte| write!(f, "{byte:x}."))?;
        proposals.iter().try_for_each(|proposal| write!(f, " [proposal {}]", Brief(proposal)))?;
        votes
            .iter()
            .try_for_each(|vote| write!(f, " [vote of {}: {}]", vote.signer, Brief(&vote.statement)))?;
        quorums.iter().try_for_each(|quorum| write!(f, " [quorum {}]", Brief(&quorum.statement)))
    }
}

impl Display for Brief<'_, Message> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            Message::Vote { epoch, statement, .. } => write!(f, "e{epoch} vote {}", Brief(statement)),
            Message::Note { epoch, note, .. } => write!(f, "e{epoch} note {}", Brief(note)),
            Message::Batch(batch, _) => write!(f, "batch {}", Brief(&batch.id().digest)),
            Message::Fetched(batch, _) => write!(f, "fetched batch {}", Brief(&batch.id().digest)),
            Message::Heartbeat(beat) => {
                write!(
                    f,
                    "heartbeat {:?}, voting {}, {} overdue",
                    beat.position,
                    beat.voting,
                    beat.overdue.len()
                )
            }
            Message::Report(report) => write!(f, "report {:?}, intact {}", report.position, report.intact),
            Message::Request(Request::Proposal { proposal, after }) => {
                write!(f, "fetch {} after s{after}", Brief(proposal))
            }
            Message::Proposals { epoch, proposals, certificate } => {
                write!(f, "e{epoch} proposals")?;
                proposals.iter().try_for_each(|proposal| write!(f, " [{}]", Brief(proposal)))?;
                certificate.iter().try_for_each(|quorum| write!(f, " [quorum {}]", Brief(&quorum.statement)))
            }
            Message::Quorum { epoch, quorum } => write!(f, "e{epoch} quorum {}", Brief(&quorum.statement)),
            Message::Shard(shard) => {
                write!(f, "shard {} of payload {} of {}", shard.index, shard.label.serial, shard.label.author)
            }
            other => write!(f, "{:.160}", format!("{other:?}")),
        }
    }
}
