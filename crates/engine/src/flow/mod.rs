//! The core's parts in one place, and the paths between them: a file for each.

mod batches;
mod chain;
mod host;
mod messages;
mod restart;
mod serving;
mod upkeep;
mod votes;

use std::collections::{BTreeMap, VecDeque};

pub use restart::high_water_of;
use switchyard_protocol::Event;
use switchyard_types::*;

use crate::attendance::Attendance;
use crate::catch_up::CatchUp;
use crate::checker::Checker;
use crate::collectors::Collectors;
use crate::fetcher::Fetcher;
use crate::guard::Guard;
use crate::outbox::Outbox;
use crate::pace::{Cadence, Pace};
use crate::peers::Peers;
use crate::pool::Pool;
use crate::reads::Reads;
use crate::recovery::Recovery;
use crate::server::Server;
use crate::tally::Tally;
use crate::timetable::Timetables;
use crate::tree::{Backing, Tree};
use crate::watchdog::Watchdog;
use crate::wire::{Message, Position, WireNote};
use crate::*;

/// What lives and dies with an epoch.
pub struct EpochState {
    pub tree: Tree,
    pub tally: Tally,
    attendance: Attendance,
    /// Certificates beyond the anchor.
    certificates: BTreeMap<Sequence, Certificate>,
    /// The newest that have been committed, oldest first.
    recent_certificates: VecDeque<Certificate>,
    /// What the ledger has executed beyond the anchor, or will have once its jobs are done.
    executing: Vec<ProposalId>,
    /// Seals that wait for an execution.
    seals_wanted: Map<ProposalId, Round>,
    /// The newest sealed proposal of each uncertified fork, with its newest block.
    sealed: Vec<(ProposalId, Height)>,
    /// This validator's uncertified votes, to send again.
    own_votes: VecDeque<Vote>,
    /// The module's last checkpoint, until the module starts.
    saved_module: Option<WireNote>,
    pub events: VecDeque<Event>,
}

impl EpochState {
    fn new(anchor: Anchor, committee: Committee) -> Self {
        Self {
            tree: Tree::new(anchor),
            tally: Tally::new(committee),
            attendance: Attendance::new(committee),
            certificates: BTreeMap::new(),
            recent_certificates: VecDeque::new(),
            executing: Vec::new(),
            seals_wanted: Map::default(),
            sealed: Vec::new(),
            own_votes: VecDeque::new(),
            saved_module: None,
            events: VecDeque::new(),
        }
    }
}

/// When periodic work is next due.
#[derive(Default)]
struct Schedule {
    tick: Time,
    heartbeat: Time,
    sweep: Time,
    proposal: Time,
    vote_repeat: Time,
    rejoin: Time,
}

pub struct Core {
    pub now: Time,
    pub config: Config,
    pub pace: Pace,
    pub cadence: Cadence,
    pub epochs: EpochChain,
    /// The newest certified header.
    pub tip: Header,
    pub epoch: EpochState,
    pub outbox: Outbox,
    pub peers: Peers,
    guard: Guard,
    /// That of the newest checkpoint, durable or not.
    mark: Mark,
    pool: Pool,
    checker: Checker,
    fetcher: Fetcher,
    catch_up: CatchUp,
    server: Server,
    reads: Reads,
    recovery: Recovery,
    watchdog: Watchdog,
    pub timetables: Timetables,
    collectors: Collectors,
    own_batches: batches::OwnBatches,
    /// Each peer's votes and notes for the next epoch, and their size.
    early: Vec<(Vec<Message>, usize)>,
    evidence: Vec<Equivocation>,
    schedule: Schedule,
    /// The module's leader, as of its last step.
    pub leader: Option<ValidatorId>,
    last_commit: Time,
    /// Something may have become ready or committable.
    chain_stirred: bool,
    /// The module should hear of work once the pace allows.
    work_stirred: bool,
    counters: Counters,
    pub halted: bool,
}

impl Core {
    fn me(&self) -> ValidatorId {
        self.config.me
    }

    pub fn epoch_number(&self) -> EpochNumber {
        self.epochs.current().config.number
    }

    fn position(&self) -> Position {
        Position {
            epoch: self.epoch_number(),
            sequence: self.epoch.tree.anchor.sequence,
            height: self.tip.height,
        }
    }

    pub fn may_sign(&self) -> bool {
        self.recovery.voting_since().is_some() && self.guard.is_listed_in(self.epochs.current())
    }

    pub fn halt(&mut self, halt: Halt) {
        if !std::mem::replace(&mut self.halted, true) {
            self.outbox.push(Output::Halt(halt));
        }
    }
}
