//! What goes into the engine and what comes out. Slow work leaves as a job and returns as an input.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use switchyard_protocol::{Protocol, Recipient};
use switchyard_types::{
    Approved, Batch, BatchId, Build, Certificate, Commit, Committee, Decision, Digest, EpochChain,
    EpochNumber, Execution, FreshnessProof, Height, ImportStep, Outdated, Proposal, Record, SecretKey,
    StartId, Timestamp, ValidatorId, Verified, link,
};

use crate::budget::Budget;
use crate::wire::{Label, Lane, Payload, Plan, Request, Shard};

pub struct Config {
    pub me: ValidatorId,
    /// Signs only in epochs that list its public key for `me`.
    pub key: SecretKey,
    pub release: Build,
    pub protocols: Vec<Protocol>,
    pub budget: Budget,
    /// The least time between two proposals, for operators who prefer full blocks to quick ones.
    pub proposal_interval_min: std::time::Duration,
    /// [`crate::INTERVAL_FLOOR`], unless a test needs a leader that makes blocks as fast as a liar could.
    pub interval_floor: std::time::Duration,
    /// How many [`Output::Check`] jobs may run at once.
    pub verifiers: usize,
    /// Unpredictable, and new at each start.
    pub nonce: u128,
    /// What [`Engine::unused_start`](crate::Engine::unused_start) gave, if this process has had an engine before, and how
    /// long ago that start was.
    pub earlier_start: Option<(StartId, std::time::Duration)>,
    /// Unpredictable too, and never shown to a peer.
    pub secret: u128,
    /// The operator's word that this disk is current, in place of the last peer's answer in a crash epoch.
    pub vouched: bool,
    /// The operator lets it copy blocks of replaced keys on the word of their few holders, where no ancestry proves them.
    pub trusts_backups: bool,
    /// This machine's clock at the start.
    pub wall_clock: Timestamp,
}

#[derive(Debug)]
pub enum Input {
    /// One whole frame from an authenticated peer.
    Frame { from: ValidatorId, frame: Bytes },
    /// The link to the peer has come up in this `wire` version, or has gone down. All links start down.
    Link { peer: ValidatorId, wire: Option<u16> },
    /// This machine's clock, about once a second.
    WallClock(Timestamp),
    /// Every 100 ms, for each link that is up. Without it, the uplink counts as wide.
    Deliveries(Vec<(ValidatorId, link::Delivery)>),
    /// As often: for how long the engine's thread has had work since the last time, and for how much of that a core.
    /// Without it, the machine never counts as slow.
    Processor { awake: Duration, running: Duration },
    /// This validator's clients' submissions. The batch ends in a commit or in [`Output::Dropped`].
    Submit(Verified<Batch>),
    /// For this validator to sign and submit. It may be dropped, so the driver repeats it until the ledger shows it.
    Import(ImportStep),
    /// Begins a planned stop. The driver may end the engine once it [is drained](crate::Engine::is_drained).
    Drain,
    /// Asks for a proof of freshness.
    Read(ReadQuestion),
    /// Answers [`Output::Check`], in any order, with the verdicts of [`Batch::check_all`].
    Checked { job: u64, verdicts: Vec<Option<Verified<Batch>>> },
    /// Answers [`Output::Code`].
    Coded(Box<crate::Coded>),
    /// Answers [`LedgerJob::Execute`].
    Executed(Arc<Execution>),
    /// The write with this ticket, and all before it, are on disk.
    Durable { ticket: u64 },
    /// Answers [`Output::Serve`] with encoded messages for the peer, perhaps none, and with how much was read
    /// from disk to make them.
    Served { peer: ValidatorId, frames: Vec<Bytes>, read_bytes: usize },
    /// The download that [`Output::WantSnapshot`] began has gained a true piece.
    Downloading,
    /// The members have decided to end this epoch. Give it again until a quorum votes.
    Decision(Box<Verified<Decision>>),
    /// The certificate of a decision, unchecked. A validator whose key that replaces may lose its links before it hears it.
    Decided(Box<Certificate>),
    /// A decision names this start. That only lets a new machine catch up: from anybody if the members have approved the
    /// decision, and otherwise only from validators in a standstill.
    Summoned {
        start: StartId,
        /// Present if the members have approved it.
        approved: Option<Box<Decision>>,
        /// The chain that an approved decision keeps, if the validator has yet to come so far, and that decision or a recovery
        /// on the way gives up another. It is for the links.
        kept: Option<Box<EpochChain>>,
    },
    /// The epochs that this validator had reached before this start, whatever its data holds now. It comes first.
    Remembered(Box<EpochChain>),
    /// The chain of the operator's `checkpoint.json`. Nothing that its recoveries gave up is copied.
    Pinned(Box<EpochChain>),
    /// The links now go by the members of the newest of these epochs, which have been checked. It comes before any
    /// [`Self::Link`] to a newcomer among them.
    Proved(Box<EpochChain>),
    /// A peer with which there is no link holds this chain, which has been checked, and gives this decision for its newest recovery.
    Notice { from: ValidatorId, proof: Box<(EpochChain, Option<Approved<Decision>>)> },
}

#[derive(Debug)]
pub enum Output {
    /// A peer has proved these epochs. The links should go by them, if they lead on from their own.
    Proved(Box<EpochChain>),
    /// May be dropped if the link is down or its queue is full.
    Send {
        to: Recipient,
        lane: Lane,
        frame: Bytes,
    },
    /// Send each of [`Dispersal::sends`] on [`Lane::Shards`].
    Dispersal(Box<Dispersal>),
    /// Run it on any thread.
    Code(Box<crate::CodeJob>),
    Check {
        job: u64,
        batches: Vec<Batch>,
    },
    /// Run strictly in order.
    Ledger(LedgerJob),
    /// Appended strictly in order. With a ticket, sync and answer [`Input::Durable`]. If a write or a sync
    /// fails, stop the validator.
    Write {
        records: Vec<Record>,
        ticket: Option<u64>,
    },
    /// A peer's request for history, to be answered from disk.
    Serve {
        peer: ValidatorId,
        request: Request,
    },
    /// These peers are far ahead, or have pruned what is needed. Repeated every
    /// few seconds while that holds.
    WantSnapshot {
        peers: Vec<ValidatorId>,
        /// They have pruned, so blocks will not do.
        is_needed: bool,
    },
    /// This validator is catching up, and work that can wait should. Repeated several times a second.
    Behind,
    /// A peer's `Message::Stored`, asked for or not.
    Stored {
        peer: ValidatorId,
        bytes: Vec<u8>,
    },
    /// A peer's `Message::ProxiedRequest`.
    ProxiedRequest {
        peer: ValidatorId,
        bytes: Vec<u8>,
    },
    /// These blocks are final. The same commit has gone to the ledger and to the log just before.
    Committed(Arc<Commit>),
    /// This validator no longer tries to have its batch ordered. Unless `sent`, no peer has seen it.
    Dropped {
        batch: BatchId,
        reason: DropReason,
        sent: bool,
    },
    /// Answers the [`Input::Read`] with this token, and all before it.
    ReadSettled {
        token: u64,
        verdict: ReadVerdict,
    },
    /// These are now its peers, and this is how they share the buffers.
    Reseated(Box<(Committee, Budget)>),
    /// The validator must stop serving and exit. The engine outputs nothing more.
    Halt(Halt),
}

#[derive(Clone, Copy, Debug)]
pub struct ReadQuestion {
    /// Rises with each question, from 1.
    pub token: u64,
    /// Nobody can have known it before. It covers the nonces of this question, and of all earlier ones that still wait.
    pub root: Digest,
    /// Whether a read needs the latest state. Otherwise it is enough that the chain is canonical.
    pub wants_latest: bool,
}

/// The proofs have been checked, and their paths begin at the root of the question that is answered.
#[derive(Clone, Debug)]
pub enum ReadVerdict {
    /// No recovery has given up this validator's chain. Reads of the latest state wait on.
    Canonical(Arc<FreshnessProof>),
    /// The chain is canonical, and the state at this height or later is the latest.
    Fresh(Height, Arc<FreshnessProof>),
    /// This validator cannot give the latest state. Other reads wait on.
    Behind,
}

/// This validator's payload, on its way to the dispersers.
#[derive(Clone, Debug)]
pub struct Dispersal {
    pub label: Label,
    pub payload: Payload,
    pub plan: Arc<Plan>,
    /// Their frames.
    pub shards: Vec<Bytes>,
    pub route: Route,
}

/// Which tiers of a payload are dispersed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// The first and the reserve. This leader is sent all that it needs directly too.
    RelayGroups(Option<ValidatorId>),
    /// The flat one, which takes detours. So this leader, for which everybody waits, is sent half of what it needs directly.
    Flat(Option<ValidatorId>),
    Nowhere,
}

impl Dispersal {
    pub fn sends(&self) -> impl Iterator<Item = (ValidatorId, &Bytes)> {
        self.shards.first().and_then(|frame| Shard::shape_in(frame)).into_iter().flat_map(move |shape| {
            let (is_flat, leader, direct) = match self.route {
                Route::Flat(leader) if shape.is_tiered() => (true, leader, shape.needed.div_ceil(2)),
                Route::RelayGroups(leader) => (false, leader, shape.needed),
                Route::Flat(_) | Route::Nowhere => (false, None, 0),
            };
            let [covers, _] = shape.covers();
            let direct = leader
                .into_iter()
                .flat_map(move |leader| covers.clone().chain(0..direct).map(move |index| (leader, index)));
            let relayed =
                self.plan.first_hops(self.label, shape, is_flat).filter(|_| self.route != Route::Nowhere);
            direct.chain(relayed).filter_map(|(to, index)| Some((to, self.shards.get(index)?)))
        })
    }
}

#[derive(Debug)]
pub enum LedgerJob {
    /// Undo whatever was executed after the proposal's parent, then execute it.
    Execute { proposal: Proposal, batches: Vec<Batch> },
    /// Its steps are the oldest uncommitted ones that are executed and not undone. If it ends the epoch,
    /// forget the rest: the next parent is the new epoch's id.
    Commit(Arc<Commit>),
}

/// How many more bytes of submissions a validator should take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Room {
    pub bytes: usize,
    /// A client with a backlog may begin another submission only within this, so that others can pass it.
    pub window_bytes: usize,
    /// The same for every client, while the uplink to the other validators is full.
    pub uplink_bytes: usize,
}

impl Room {
    /// The part of `bytes` that is kept for clients whose backlog is no larger.
    pub const RESERVED_BYTES: usize = 32 << 10;

    /// What is left after batches of so many `bytes`.
    #[must_use]
    pub fn less(self, bytes: usize) -> Self {
        Self {
            bytes: self.bytes.saturating_sub(bytes),
            window_bytes: self.window_bytes.saturating_sub(bytes),
            uplink_bytes: self.uplink_bytes.saturating_sub(bytes),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DropReason {
    /// Too much is waiting already.
    Busy,
    /// This validator is recovering or catching up.
    Behind,
    /// It was not ordered within the lifetime of an id.
    TimedOut,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Halt {
    #[error(
        "this validator computed {computed} for block {height}, but the network certified {certified}; \
         they may differ from block {first} on"
    )]
    Diverged { first: Height, height: Height, computed: Digest, certified: Digest },
    #[error("epoch {epoch} has two conflicting certificates: more validators are faulty than it tolerates")]
    /// If only one is given, the other is that of this validator's newest commit, which it made before this start.
    Fork { epoch: EpochNumber, certificates: Vec<Certificate> },
    #[error(
        "the network has certified a chain without this validator's block {height} or the empty proposals after \
         it, as after a recovery that it missed: keep a copy of its data, and see \"A fork\" in docs/operations/runbooks.md"
    )]
    Stranded { height: Height },
    /// It can go on once its log has been cut back to that block.
    #[error(
        "the network has certified a chain without the empty proposals after this validator's block {height}"
    )]
    Overshot { height: Height },
    #[error("epoch {epoch} runs the protocol {protocol:?}, which this version lacks: upgrade it")]
    UnknownProtocol { epoch: EpochNumber, protocol: String },
    #[error(transparent)]
    Outdated(Outdated),
}
