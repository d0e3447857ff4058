//! Chained HotStuff (Yin and others, 2019) in its two-chain form (Jolteon: Gelashvili and others, 2022),
//! with a new leader each round. A validator's *lock* is the highest quorum of votes that it holds.
//!
//! # Rules
//!
//! 1. **Vote once.** Vote in a round only if you have neither voted nor timed out in it or in a later one.
//! 2. **Extend a quorum.** Vote only for the child of a proposal that has a quorum, and raise your lock to
//!    that quorum first. A certificate proves such a quorum. It must be of the round just before, or no lower
//!    than every claim in a quorum of timeouts that end the round just before. If that proposal fills the pipeline,
//!    the leader *repeats* it instead: the vote is for the proposal itself, on the same terms. So rounds that certify
//!    nothing cannot lengthen the chain without bound.
//! 3. **Claim.** A timeout ends its round and all before it, and claims the round of your lock.
//! 4. **Seal on a quorum.** On a proposal's quorum, raise your lock, and seal the proposal in that quorum's round
//!    unless you have timed out in that round or a later one.
//! 5. **Seal on a two-chain.** A proposal whose child has a quorum in the very next round is final. Seal it
//!    in its own round even if you have timed out.
//!
//! # Safety
//!
//! A round has at most one quorum (1). Let a quorum seal P in round r. If an honest member sealed by rule 5,
//! a quorum voted for P's child in round r + 1 with locks of r or more, before timing out there (1, 2).
//! Otherwise its honest members all held locks of r or more before timing out in r or later (4). Either
//! way, any quorum of timeouts that could open a round to a rival holds an honest claim of r or more (3).
//! So every later quorum is for the subject of a quorum of round r or later, or for its child (2). By induction
//! on rounds, that is P or descends from P. A proposal's first quorum is of its own round, so a repeat's proves that one.
//!
//! The rounds voted and timed out in, and the lock, are in the checkpoint. Who leads matters only to
//! liveness: validators that disagree on it lose a round.
//!
//! # Liveness
//!
//! On a summons of the [`backstop`], a validator times out in every round before the turn's first (3). The holder leads
//! that round whatever the bench says, and up to 15 more while each has a quorum. The backstop brings all honest
//! validators to an honest holder's turn, and none of them times out there for a whole wait. That holder certifies the
//! overdue work:
//!
//! - *Its first round opens.* Each honest timeout comes with its lock, so the holder's own lock covers every honest
//!   claim, and those timeouts are a quorum. A lock's voters hold its proposal until they have to make room, and an old
//!   quorum becomes a lock only where its proposal is held. So the holder can fetch what it must extend.
//! - *Each of its proposals is certified.* It goes to each validator directly, with the quorum or the timeouts that
//!   rule 2 asks for. The first is a repeat if the pipeline is full, which takes two delays more. The first new one is
//!   empty if an honest validator lacks room, and an empty proposal always finds room.
//!   Every honest validator votes (1, 2) and seals (4). The first certificate frees the room of all rival forks.
//! - *The work is certified.* The core gives the holder every owed batch, and orders batches by fair turns. The next
//!   proposals hold them.
//!
//! That takes eight message delays and a fetch, which the wait covers. Nothing here depends on the bench, doubts or a
//! round's timeout. At 49 validators the holder's turn begins within 17 waits and delays.
//!
//! [`backstop`]: switchyard_protocol::backstop
//!
//! # Departures from the papers
//!
//! - Votes go to everyone, so a leader cannot hide its predecessor's quorum, and a silent leader costs only
//!   its own round. With rule 4, one good round is enough to commit.
//! - A timeout counts for earlier rounds too, and only once the receiver's own lock covers its claim. So a
//!   validator keeps one timeout for each peer, and only a leader passes a quorum of them on.
//! - Leaders that miss their round sit out for a while: see `rota.rs`. So do those whom enough timeouts name
//!   as unfit, without a round of their own.
//! - A leader that was late before, or that the core finds unfit, gets less time: see `doubts.rs`. So does one that
//!   has sent nothing, while a vote can be spared.
//! - One timeout can give up several rounds whose leaders are all unfit. Rule 3 makes it bind in each.
//! - With nothing to order and nothing uncertified, no round runs and no timer is set.

mod doubts;
mod notes;
mod pacemaker;
mod replica;
mod rota;
mod rules;
mod timeouts;
mod voting;

pub use rota::Rota;
use switchyard_protocol::{FaultModel, Protocol, backstop};

pub const PROTOCOL: Protocol = Protocol {
    name: "hotstuff",
    model: FaultModel::Byzantine,
    votes: &[notes::VOTE],
    panel_votes: &[],
    steady_leader: false,
    start: |start| backstop::wrap(start, replica::Replica::new),
};
