//! The interface between the core and an ordering protocol.
//!
//! A [`Module`] is a synchronous, deterministic state machine that picks one chain of proposals. It has no
//! I/O, clock, keys or heights, and lives for one epoch. Its one guarantee: *a quorum of seals of one
//! proposal in one round makes that proposal and all its ancestors final.* Its one duty: to keep going
//! until everything that it has voted for or sealed is certified, or lost to a certified rival.
//!
//! The core checks signatures, tallies and repeats votes, moves and stores the data behind proposals,
//! executes them, catches up by certificate, and watches for dead and censoring leaders. Notes may be
//! lost, repeated or reordered, so a module repeats those that matter.

pub mod backstop;
mod conditions;
mod probation;
mod schedule;
mod surety;
mod toolkit;

use borsh::{BorshDeserialize, BorshSerialize};
pub use conditions::{Conditions, Distance, Fitness};
pub use probation::Probation;
pub use schedule::*;
pub use surety::Surety;
pub use switchyard_types::link::Recipient;
pub use switchyard_types::{
    Anchor, Claim, Committee, Digest, FaultModel, KINDS_MAX, Proposal, ProposalId, Quorum, Round, Sequence,
    Slot, Statement, Time, ValidatorId, ValidatorSet, Verified, Vote, encode,
};
pub use toolkit::*;

/// The most uncertified proposals that a leader should have in a row.
pub const PIPELINE_DEPTH_MAX: u64 = 64;
/// How far beyond its anchor a voter lets a chain grow. It may hear of a certificate later than its leader does.
pub const CHAIN_DEPTH_MAX: u64 = 2 * PIPELINE_DEPTH_MAX;
pub const NOTE_BODY_BYTES_MAX: usize = 1 << 10;
pub const NOTE_QUORUMS_MAX: usize = 2;
pub const NOTE_PROPOSALS_MAX: usize = 1;

/// A protocol as the list of modules holds it.
#[derive(Clone, Copy, Debug)]
pub struct Protocol {
    pub name: &'static str,
    pub model: FaultModel,
    /// The kinds of statement that it casts with [`Host::vote`]. The core tallies no others.
    pub votes: &'static [u8],
    /// Those of them that may name a panel, with [`Claim::Panel`].
    pub panel_votes: &'static [u8],
    /// Whether one leader makes proposal after proposal, so that small batches need go only to it.
    pub steady_leader: bool,
    pub start: fn(Start) -> Box<dyn Module>,
}

pub struct Start {
    pub now: Time,
    pub me: ValidatorId,
    pub committee: Committee,
    /// Leads from the epoch's start, with no election.
    pub first_leader: ValidatorId,
    /// The first leader and then all the others, in an order that liars cannot arrange to fill in a row.
    pub succession: Vec<ValidatorId>,
    /// Stands for proposal 0, in round 0.
    pub origin: ProposalId,
    pub anchor: Anchor,
    /// This epoch's last durable checkpoint, which may be older than the anchor. With none, this validator
    /// has sent nothing in this epoch that waited for the disk.
    pub saved: Option<Note>,
    /// In a crash epoch, at a process's first start: what so many peers had saved that one of them was in any
    /// quorum. If the machine was put back from an image, `saved` is too old, and only these can show it.
    pub reported: Vec<Reported>,
    /// What the last epoch's module had learnt, if this process ran one.
    pub reputation: Reputation,
    /// The only source of randomness.
    pub seed: u64,
}

/// What a peer had saved in this epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reported {
    /// The body of its module's checkpoint.
    pub saved: Vec<u8>,
    /// The last proposal that it had sealed, unless it held that one's certificate.
    pub sealed: Option<Place>,
}

pub trait Module: Send {
    /// An error blames the sender of the event's note, and must leave the state as it was.
    fn step(&mut self, now: Time, event: Event, host: &mut dyn Host) -> Result<(), Misbehaviour>;

    fn status(&self) -> Status;

    /// All that must survive a crash. After a step that calls [`Host::sign`], [`Host::vote`] or [`Host::seal`],
    /// or sends with [`Release::WhenDurable`], the core saves it, and holds back what depends on it until it is durable.
    fn checkpoint(&self) -> Note;

    /// What the next epoch's module should know of who has failed.
    fn reputation(&self) -> Reputation;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// Who should be proposing, if anyone.
    pub leader: Option<ValidatorId>,
    pub round: Round,
    /// When the module next wants [`Event::Timer`].
    pub timer: Option<Time>,
    /// The proposal that it would have the next leader extend. The core keeps that and its ancestors, and may forget
    /// other forks of earlier rounds once they fill their room.
    pub lock: ProposalId,
    /// Who casts the first vote for the next proposal.
    pub panel: Panel,
    /// The last round that it entered because an earlier one was given up, and why.
    pub change: Option<(Round, Reason)>,
}

/// Why a validator wants its round to end. It displays as the end of a sentence for operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Reason {
    #[error("the leader was unreachable, silent or not voting")]
    Absent,
    #[error("the leader was caught lying")]
    Convicted,
    #[error("the leader was late with batches")]
    Late,
    #[error("proposals were not certified in time")]
    Stalled,
    #[error("a voter stayed far behind under the leader")]
    Outran,
    #[error("the votes were split")]
    Split,
    #[error("the panel did not prepare in time")]
    PanelStalled,
    #[error("the leader seated a panel too soon after one had stalled")]
    HastyPanel,
    #[error("the lead was passed on too often")]
    HastyTransferee,
    #[error("another leader would make clients wait less")]
    Misplaced,
    #[error("batches had long been uncertified, so the backstop gave the next validator its turn")]
    Overdue,
    #[error("other validators asked for it")]
    Followed,
}

impl Reason {
    /// Its label in the metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Absent => "absent",
            Self::Convicted => "convicted",
            Self::Late => "late",
            Self::Stalled => "stalled",
            Self::Outran => "outran",
            Self::Split => "split",
            Self::PanelStalled => "panel_stalled",
            Self::HastyPanel => "hasty_panel",
            Self::HastyTransferee => "hasty_heir",
            Self::Misplaced => "misplaced",
            Self::Overdue => "overdue",
            Self::Followed => "followed",
        }
    }
}

#[derive(Clone, Debug)]
pub enum Event {
    /// A peer's note. A validator gets its own only if it names itself as the one recipient.
    Note(ValidatorId, Note),
    /// A quorum has cast the same [`Host::vote`]. Given once for each slot, in no particular order.
    Quorum(Verified<Quorum>),
    /// The votes in a slot of this round are so divided that none can get a quorum. Liars cannot bring that
    /// about unless honest validators have voted for rivals. It may be given more than once.
    Split(Round),
    /// The proposal, its ancestors and all their batches are held and checked, and will be on disk before
    /// any later vote leaves. Given once for each proposal, parents first, and not for those that were on
    /// disk at the start.
    Ready(Proposal),
    /// This proposal is certified, perhaps far beyond what the module knew. The core has forgotten its
    /// ancestors and all that does not descend from it.
    Certified(Anchor),
    /// [`Status::timer`] has passed. Also the first event that a module gets.
    Timer,
    /// [`Host::is_due`] may have become true. It comes at least every 50 ms.
    Work,
    /// This leader is unreachable or silent, has been caught lying, or has missed its deadline.
    /// Repeated about every 50 ms while that holds. It is one validator's opinion.
    Suspect(ValidatorId, Reason),
}

/// One shape for wire and disk. The core has checked the signatures, for this epoch, and that each quorum
/// is one. The module checks what they say, and who signed the votes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Note {
    pub body: Vec<u8>,
    /// At most one more than there are validators.
    pub votes: Vec<Verified<Vote>>,
    pub quorums: Vec<Verified<Quorum>>,
    pub proposals: Vec<Proposal>,
}

/// Whether a note depends on what this validator has asked to remember.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// Saves the checkpoint as of the end of this step, and sends once it and the ready proposals are durable.
    WhenDurable,
    /// At once. The core still holds back a note with a vote of this validator's that is not yet durable.
    Now,
}

/// A proposal that the core holds.
#[derive(Clone, Copy, Debug)]
pub struct Held<'a> {
    pub proposal: &'a Proposal,
    /// As in [`Event::Ready`].
    pub is_ready: bool,
    /// Whether a Byzantine voter may take it as fresh: it is of this release, its time is close to the network's, and it
    /// pays under no name that the ledger has forgotten.
    pub is_timely: bool,
}

/// What the core does for a module.
pub trait Host {
    /// Signs `statement` for use in a note. Gives the same vote if asked twice, and none if another
    /// statement has been signed for that slot, or one of that kind for a later slot before a restart.
    fn sign(&mut self, statement: Statement) -> Option<Verified<Vote>>;

    /// Signs `statement` as [`Self::sign`] does, and sends it to every validator's tally, this one's too.
    /// Its sequence must be its subject's. The core repeats it while nothing is certified. In a crash epoch it
    /// casts none for a rival of what this validator has sealed.
    fn vote(&mut self, statement: Statement);

    /// Seals an accepted proposal in `round`, once it is ready, executed and on disk. Seals match only if
    /// they name the same proposal and round, so seal every proposal rather than only the newest.
    fn seal(&mut self, proposal: ProposalId, round: Round);

    fn send(&mut self, to: Recipient, note: Note, release: Release);

    /// Whether there is work for a child of `parent`, and the proposal interval and the pipeline allow one now.
    fn is_due(&self, parent: ProposalId) -> bool;

    /// Builds a child of `parent`, empty if there is no work or a follower may have no room, and
    /// accepts it. [`Event::Ready`] follows. None unless `parent` is ready.
    fn propose(&mut self, parent: ProposalId, round: Round, memo: Vec<u8>) -> Option<Proposal>;

    /// Obtains what `proposal` lacks, ancestors too, and executes it ahead of the decision. One that stays
    /// unready for some seconds is forgotten, until it is accepted again. One that is ready stays at least for its
    /// round, so accept from a possible liar only what extends a chain of your own choice.
    fn accept(&mut self, proposal: Proposal);

    /// Accepts, by its id, a proposal that no liar can have chosen alone, such as a quorum's subject. It gets
    /// room even if rivals that were only accepted have used up theirs.
    fn fetch(&mut self, proposal: ProposalId, sequence: Sequence) {
        self.fetch_from(proposal, sequence, ValidatorSet::default());
    }

    /// The same from `holders`, who say that they have it. With none, a quorum's signers are asked.
    fn fetch_from(&mut self, proposal: ProposalId, sequence: Sequence, holders: ValidatorSet);

    /// An accepted proposal, or an ancestor of one, that is beyond the anchor.
    fn held(&self, proposal: ProposalId) -> Option<Held<'_>>;

    fn conditions(&self) -> &dyn Conditions;
}

/// A note that no honest validator sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misbehaviour {
    #[error("the note cannot be decoded, or lacks a part")]
    Malformed,
    #[error("the note breaks the rule that {rule}")]
    BrokenRule { rule: &'static str },
}
