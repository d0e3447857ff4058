//! PBFT (Castro and Liskov, 1999) over a chain of proposals: pre-prepare, prepare and commit under a stable
//! leader. A *lock* is the highest prepare quorum that a validator holds, by view and then by sequence.
//!
//! # Rules
//!
//! 1. **Prepare in order.** Prepare only the child of your *tip*, proposed in your view by its leader. That
//!    child becomes your tip. Before any child, prepare the view's first tip (6) *again* if it fills the pipeline.
//!    The leader then waits for its certificate, so failed views cannot lengthen the chain without bound.
//! 2. **Follow quorums.** A proposal with a prepare quorum in your view may replace a tip that is not beyond
//!    it. One from a later view takes you into that view. A certified proposal of the view counts as having one.
//!    You may prepare the new tip too, which adds a signer to a quorum and makes no new one.
//! 3. **Commit.** Commit a proposal only on its prepare quorum in your view and once you hold it. Raise your lock first.
//!    Commit with it those of its ancestors that were proposed in your view.
//! 4. **Leave together.** A complaint names one of the next n views, and binds nobody. Leave your view only for one
//!    that most validators have asked to reach or pass, or for a turn of the [`backstop`].
//! 5. **Claim.** On leaving, sign your lock for the new leader, and hand over its quorum. In a large network validators
//!    take turns to add the quorum as they repeat their claims, except in a turn of the backstop.
//! 6. **Start from the highest lock.** A new view's first tip is the subject of a prepare quorum at least as
//!    high as every claim in a quorum of claims for exactly that view.
//!
//! Rules 7 to 12 are the [`panel`]'s.
//!
//! 13. **Follow the transferee.** A proposal's memo may name a *transferee*, who is the view's leader from that proposal's child on.
//!     Once one has been named, take only proposals that name one. A transferee that stays names itself.
//!
//! # Safety
//!
//! *A certificate has a quorum above it.* It has an honest signer, who held a prepare quorum of that view for the same
//! proposal or for a descendant (3). The proposal itself may never get a quorum.
//!
//! *One view's prepare quorums lie on one chain.* Take a quorum A, and the quorum B that was the first to form among those
//! at or above A that do not descend from it. An honest validator prepared both before B had any quorum, A first. From A its
//! tip moved only to children (1), and forward to older quorums or their certified ancestors (2). Those descend from A,
//! so B does too.
//!
//! *Later views keep what was committed.* Let a quorum commit P in view v. Any quorum of claims for a later
//! view includes an honest validator that committed P, and so claims P, a descendant or a lock of a later view (3, 5). The
//! first tip is then a prepare quorum no lower than that claim (6), which descends from P: by the above if it is of view v,
//! and by induction on views otherwise. All that honest validators prepare in the view is such a tip, or descends from one.
//!
//! The view, tip and lock are in the checkpoint, so a restart changes none of this. Rule 4 is for liveness:
//! whoever leaves a view holds the complaints that make everyone else leave it too.
//!
//! No argument asks who proposed anything, so rule 13 changes none. Nor does it help liars to keep the lead: a transferee
//! inherits its predecessor's deadlines, and a view that fails counts against its first leader too. It does not count
//! against a transferee that has only just been named, but against its [`Surety`](switchyard_protocol::Surety).
//!
//! # Liveness
//!
//! The [`backstop`] brings all honest validators into the view of an honest holder, and keeps them there for a whole
//! wait. That holder certifies the overdue work:
//!
//! - *The view starts.* Each honest validator sends its claim (5). It holds its lock's proposal (3), and the core keeps that. The
//!   holder asks more claimants at once than can lie, or all of them, so it gets every honest lock. It starts from the
//!   highest that it has got, and leaves out any higher claim. The honest claims alone are a quorum.
//! - *A full pipeline is certified,* if there is one. Every honest validator prepares the first tip again and seals it
//!   (1, 3), unless one of them holds a certificate that shortens the pipeline, which the others then fetch.
//! - *Its first proposal is certified.* The holder sends it to each validator directly, and serves its ancestors. It
//!   is empty if an honest validator lacks room, and an empty proposal always finds room. Every honest validator
//!   prepares and seals it (1, 3), and they are a quorum. That certificate frees the room of all rival forks.
//! - *The work is certified.* The core gives the holder every owed batch, and orders batches by fair turns. The next
//!   proposals hold them, and are certified in the same way.
//!
//! That takes eight message delays and two fetches, which the wait covers, and two delays more with a full pipeline.
//! Nothing here depends on merits, the schedule,
//! suspicions or this module's own timeouts. At 49 validators the holder's turn begins within 17 waits and delays.
//!
//! [`backstop`]: switchyard_protocol::backstop
//!
//! # Departures from the paper
//!
//! - Proposals are chained by hash, so one lock stands for every open slot. A new view carries one quorum
//!   and seldom prepares anything again: its first proposal, empty if need be, settles all its ancestors.
//! - The commit vote is the seal, so a commit quorum is already a certificate.
//! - Pre-prepares are not votes, so two rivals are no evidence. The core signs one only so that relays can
//!   pass it on.
//! - The core's certificates take the place of checkpoints and water marks.
//! - Views may be skipped, to reach the leader that the schedule prefers.
//!
//! [`panel`] is a second protocol on the same code.

mod backlog;
mod complaints;
mod notes;
mod ordering;
pub mod panel;
mod replica;
mod rota;
mod rules;
mod succession;
mod view_change;

use switchyard_protocol::{FaultModel, Protocol, backstop};

pub const PROTOCOL: Protocol = Protocol {
    name: "pbft",
    model: FaultModel::Byzantine,
    votes: &[notes::PREPARE],
    panel_votes: &[],
    steady_leader: true,
    start: |start| backstop::wrap(start, |start| replica::Replica::new(start, &PROTOCOL)),
};
