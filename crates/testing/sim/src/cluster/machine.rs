//! One machine, and the validator process that may be running on it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use switchyard_engine::wire::Request;
use switchyard_engine::{Engine, Input, LedgerJob, Output};
use switchyard_replica::{Chores, DownloadInput, Executor, Memory, MemoryDisk, Reader, Writer};
use switchyard_types::{
    Account, Batch, Build, Commit, EpochChain, EpochNumber, Height, Record, SecretKey, StartId, Time,
    ValidatorId, Verified,
};

use super::gateway::Gateway;
use super::limited::Limited;
use crate::check::Saved;
use crate::liars::Liar;
use crate::{Habit, Hardware, Kind};

/// Validator `v` runs on machine `v`. Twins come after.
pub type MachineId = usize;

pub struct Machine {
    pub validator: ValidatorId,
    pub key: SecretKey,
    /// What its next process runs.
    pub release: Build,
    /// The state from which its ledger starts.
    pub opening_accounts: Vec<Account>,
    pub data_disk: MemoryDisk,
    pub mark_disk: MemoryDisk,
    /// Holds the other file beside the mark, which is lost and restored with it.
    pub(super) epochs_disk: MemoryDisk,
    /// Its wall clock less the true time.
    pub skew_us: i64,
    /// Its disk finishes nothing before this.
    pub disk_hung_until: Time,
    /// Its disk hangs for so long before each turn of the log's thread.
    pub sync_time: Duration,
    pub(super) is_syncing: bool,
    /// Its operator's word at the next start that the disk is current.
    pub vouched: bool,
    /// If it is faulty, it takes no notice of any quorum but a certificate, and so leads from too far back.
    pub ignores_locks: bool,
    /// If it is a liar, it claims to be next to everybody.
    pub is_ambitious: bool,
    /// Its admission queue takes no notice of its window.
    pub is_greedy: bool,
    /// Why its last process stopped by itself.
    pub failure: Option<String>,
    /// How many snapshots it has taken from its peers.
    pub downloads: u64,
    /// What a node hands on to the engine that it starts after a download.
    pub(crate) earlier_start: Option<StartId>,
    /// How many batches have had their signatures checked.
    pub batches_checked: usize,
    /// The most jobs that have waited for its ledger at once.
    pub ledger_backlog_max: usize,
    /// In place of the setup's.
    pub(super) hardware: Option<Hardware>,
    pub(super) process: Option<Process>,
    /// Counts its starts, so that a dead process's jobs die with it.
    pub(super) life: u64,
    pub(super) saved: Saved,
    /// The last handoff that it has logged. A start may find one that the process before it had yet to act on.
    pub(super) logged_handoff: Option<std::sync::Arc<Commit>>,
    /// Its disk has been wiped or rolled back, and it has not been readmitted since.
    pub(super) forgetful: bool,
    /// A byte on its disk is wrong, which it may find out at any later time.
    pub(super) damaged: bool,
    /// Its disk has been told to fail, so an error from it is no bug.
    pub(super) failing: bool,
    pub(super) liar: Option<Liar>,
    /// The lies that each of its processes tells.
    pub(super) schemes: Vec<Kind>,
    pub(super) habits: Vec<Habit>,
}

pub(super) struct Process {
    pub engine: Engine,
    pub executor: Executor,
    pub writer: Writer,
    pub reader: Reader,
    pub chores: Chores,
    pub memory: Memory,
    /// The newest epoch that it has noted there.
    pub remembered: EpochNumber,
    /// Its monotonic clock starts here.
    pub started: Time,
    pub vouched: bool,
    pub gateway: Gateway,
    pub limited: Option<Limited>,
    pub schemer: Option<switchyard_lies::Liar>,
    pub paused_since: Option<Time>,
    pub inbox: Vec<Input>,
    /// The earliest [`Job::Wake`] on the agenda.
    pub wake: Option<Time>,
    pub ledger_jobs: VecDeque<LedgerJob>,
    pub writes: Vec<(Vec<Record>, Option<u64>)>,
    /// Given to the log, with no sync since.
    pub unsynced: Vec<Record>,
    /// By peer: the lives of its machines that the link leads to, added up. Zero while the link is down.
    pub links: Vec<u64>,
    /// The epochs by whose members its links go.
    pub pinned: EpochChain,
    /// By token: the newest acknowledged block when the read arrived.
    pub reads: BTreeMap<u64, Height>,
    pub height: Height,
    /// It was voting at the last tick, with a checkpoint of its epoch on disk.
    pub was_voting: bool,
}

/// What a process's threads do next.
pub(super) enum Job {
    /// The consensus thread takes its inputs and runs its timers.
    Wake,
    /// The wall clock is read.
    Tick,
    /// The transport finds out which links are up.
    Links,
    /// The gateway may cut the next batch.
    AdmissionQueue,
    /// The intake has checked a batch.
    Submit(Verified<Batch>),
    /// The consensus thread has paid for the turn that gave these.
    EndTurn(Vec<Output>),
    /// A thread may have finished a task.
    Processor,
    /// The uplink may take more frames.
    Uplink,
    /// The transport samples its links.
    Deliveries,
    Ledger,
    Log,
    Chores,
    Download(DownloadInput),
    Code(Box<switchyard_engine::CodeJob>),
    Check {
        job: u64,
        batches: Vec<Batch>,
    },
    Serve {
        peer: ValidatorId,
        request: Request,
    },
}

impl Process {
    pub fn clock(&self, now: Time) -> Time {
        Time(0) + (now - self.started)
    }

    pub fn true_time(&self, clock: Time) -> Time {
        self.started + Duration::from_micros(clock.0)
    }
}

impl Machine {
    pub(super) fn new(validator: ValidatorId, key: SecretKey, accounts: &[Account]) -> Self {
        Self {
            validator,
            key,
            opening_accounts: accounts.to_vec(),
            data_disk: MemoryDisk::new(),
            mark_disk: MemoryDisk::new(),
            epochs_disk: MemoryDisk::new(),
            skew_us: 0,
            release: Build::THIS,
            disk_hung_until: Time(0),
            sync_time: Duration::ZERO,
            is_syncing: false,
            vouched: false,
            ignores_locks: false,
            is_ambitious: false,
            is_greedy: false,
            failure: None,
            downloads: 0,
            earlier_start: None,
            batches_checked: 0,
            ledger_backlog_max: 0,
            hardware: None,
            process: None,
            life: 0,
            saved: Saved::default(),
            logged_handoff: None,
            forgetful: false,
            damaged: false,
            failing: false,
            liar: None,
            schemes: Vec::new(),
            habits: Vec::new(),
        }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub fn is_harmed(&self) -> bool {
        self.forgetful || self.damaged
    }

    pub fn life(&self) -> u64 {
        self.life
    }
}
