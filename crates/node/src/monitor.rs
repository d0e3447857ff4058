//! What operators can see of a running validator. Nothing here can hold up the consensus thread for longer
//! than a pointer swap.

pub mod allocations;
mod health;
mod http;
mod metrics;
mod outcomes;
mod progress;
mod recorder;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use serde::Serialize;
use switchyard_engine::EngineStatus;
use switchyard_gateway::{ApiFigures, NodeStatus};
use switchyard_server::log::{Level, Log};
pub(crate) use switchyard_server::metrics::resident_bytes;
use switchyard_types::{Genesis, Height, NetworkId, Roster, Timestamp, ValidatorId};

use self::allocations::Allocations;
pub use self::http::serve;
use self::outcomes::Outcomes;
pub use self::progress::Progress;
pub use self::recorder::Recorder;
use crate::{Config, LogLevel, NodeError};

type Label = [(&'static str, &'static str); 1];

/// Where a transfer's time goes. `docs/operations/monitoring.md` says where each starts and ends.
#[derive(Clone, Copy)]
pub enum Stage {
    Credit,
    AdmissionQueue,
    Intake,
    Proposal,
    Certificate,
    Ordering,
    Receipt,
    Check,
    Execute,
    Fsync,
}

impl Stage {
    const NAMES: [&str; 10] = [
        "credit",
        "door",
        "intake",
        "proposal",
        "certificate",
        "ordering",
        "receipt",
        "check",
        "execute",
        "fsync",
    ];
}

impl From<switchyard_gateway::Stage> for Stage {
    fn from(stage: switchyard_gateway::Stage) -> Self {
        match stage {
            switchyard_gateway::Stage::Credit => Self::Credit,
            switchyard_gateway::Stage::AdmissionQueue => Self::AdmissionQueue,
            switchyard_gateway::Stage::Intake => Self::Intake,
            switchyard_gateway::Stage::Ordering => Self::Ordering,
            switchyard_gateway::Stage::Answering => Self::Receipt,
        }
    }
}

/// The consensus thread's view at one moment.
pub struct Snapshot {
    taken: Instant,
    engine: EngineStatus,
    /// Of the newest certified block.
    tip_time: Timestamp,
    /// For how long its peers have been ahead while it has gained no block.
    stuck: Duration,
    totals: Totals,
    links: switchyard_transport::Counters,
    /// Why dialling failed, for each peer.
    link_failures: Vec<Option<String>>,
    datagram_bytes: Vec<(ValidatorId, usize)>,
    other_wire_version: Vec<ValidatorId>,
    /// The peers whose keys two processes hold.
    cloned: Vec<ValidatorId>,
    /// The terms of the buffer cap that are neither the engine's nor the gateway's.
    node_bytes: Vec<(&'static str, usize)>,
    client_bytes: [(&'static str, usize); 2],
    log_backlog_bytes: usize,
}

/// What the watcher last found.
#[derive(Clone, Default)]
pub struct Surroundings {
    pub disks: Vec<DiskSpace>,
    /// When the client API's certificate is valid, in seconds since 1970.
    pub certificate: Option<Range<i64>>,
    /// For how long every listed client and authority stays valid.
    pub listed_valid_seconds: Option<i64>,
    pub access_warnings: Vec<String>,
    /// Why the validator's files say something else than it does.
    pub file_trouble: Option<String>,
    pub roster: Arc<Roster>,
}

#[derive(Clone, Copy)]
pub struct DiskSpace {
    pub folder: &'static str,
    pub free_bytes: u64,
    pub size_bytes: u64,
}

#[derive(Clone, Default)]
pub struct ArchiveState {
    /// As far as its index says. None until that has been read.
    pub height: Option<Height>,
    /// Where an observer last found it to end, without heeding the index.
    pub found: Height,
    /// The archive has all that this machine held then. None without an archive.
    pub current_at: Option<Instant>,
    /// Why the last round failed, if it did.
    trouble: Option<String>,
}

impl ArchiveState {
    pub fn furthest(&self) -> Height {
        self.height.unwrap_or_default().max(self.found)
    }
}

/// Since the engine started.
#[derive(Clone, Copy, Default)]
struct Totals {
    blocks: u64,
    transfers: u64,
    names_refused: u64,
    longest_turn: Duration,
}

/// One second, for the status page.
#[derive(Clone, Copy, Serialize)]
struct Sample {
    time: Timestamp,
    transfers_per_s: f64,
    /// From an own batch's submission to its commit.
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
}

impl Snapshot {
    pub fn node_status(&self) -> NodeStatus {
        let buffers = self.node_bytes.iter().map(|&(owner, bytes)| (owner.to_owned(), bytes)).collect();
        let age_us = self.taken.elapsed().as_micros() as u64;
        NodeStatus { engine: EngineStatus { age_us, ..self.engine.clone() }, buffers }
    }

    /// Every term of the buffer cap.
    fn buffers(&self) -> impl Iterator<Item = (&str, usize)> {
        let engine = self.engine.buffered_bytes.iter().map(|(owner, bytes)| (owner.as_str(), *bytes));
        engine.chain(self.node_bytes.iter().copied()).chain(self.client_bytes)
    }
}

pub struct Monitor {
    me: ValidatorId,
    genesis: Arc<Genesis>,
    network: NetworkId,
    buffer_cap_bytes: usize,
    stages: Family<Label, Histogram>,
    turns: Histogram,
    allocations: Family<Label, Counter>,
    snapshot: Mutex<Option<Arc<Snapshot>>>,
    samples: Mutex<VecDeque<Sample>>,
    surroundings: Mutex<Surroundings>,
    /// Skipped blocks that it has yet to fetch.
    blocks_owed: Mutex<u64>,
    is_import_pending: Mutex<bool>,
    pub archive: Mutex<ArchiveState>,
    pub api: Arc<ApiFigures>,
    pub outcomes: Outcomes,
    /// An observer has this in place of snapshots.
    observer: Option<Arc<Progress>>,
}

impl Monitor {
    pub fn new(config: &Config, genesis: &Arc<Genesis>) -> Self {
        // Four buckets to a doubling, from 0.1 ms to 6.5 s, so that a quantile is good to a tenth.
        let fine = || Histogram::new(exponential_buckets(1e-4, 2f64.powf(0.25), 65));
        Self {
            me: config.validator,
            genesis: genesis.clone(),
            network: genesis.id(),
            buffer_cap_bytes: config.buffer_cap_bytes(genesis.committee()),
            stages: Family::new_with_constructor(fine),
            turns: Histogram::new(exponential_buckets(1e-5, 2.0, 18)),
            allocations: Family::default(),
            snapshot: Mutex::default(),
            samples: Mutex::default(),
            surroundings: Mutex::default(),
            blocks_owed: Mutex::default(),
            is_import_pending: Mutex::default(),
            archive: Mutex::new(ArchiveState {
                current_at: config.archive.as_ref().map(|_| Instant::now()),
                ..Default::default()
            }),
            api: Arc::default(),
            outcomes: Outcomes::default(),
            observer: None,
        }
    }

    pub fn of_observer(self, progress: Arc<Progress>) -> Self {
        Self { observer: Some(progress), ..self }
    }

    pub fn observe(&self, stage: Stage, time: Duration) {
        self.stages.get_or_create(&[("stage", Stage::NAMES[stage as usize])]).observe(time.as_secs_f64());
    }

    /// Counts those of the calling thread.
    pub fn allocations(&self, thread: &'static str) -> Allocations {
        Allocations::new(self.allocations.get_or_create_owned(&[("thread", thread)]))
    }

    pub fn set_blocks_owed(&self, blocks: u64) {
        *self.blocks_owed.lock() = blocks;
    }

    pub fn set_import_pending(&self, is_pending: bool) {
        *self.is_import_pending.lock() = is_pending;
    }

    pub fn note_archive_trouble(&self, trouble: Option<String>) {
        if std::mem::replace(&mut self.archive.lock().trouble, trouble.clone()) != trouble {
            match trouble {
                Some(error) => tracing::warn!(error, "the archive fails, so pruning waits"),
                None => tracing::info!("the archive works again"),
            }
        }
    }

    /// By number, those of retired members too.
    fn member_names(&self) -> Vec<String> {
        let (roster, founders) = (self.surroundings.lock().roster.clone(), &self.genesis.members);
        let last = roster.names.last_key_value().map_or(founders.len() as u16 - 1, |(last, _)| last.0);
        (0..=last)
            .map(|member| roster.name(founders, ValidatorId(member)).unwrap_or_default().into())
            .collect()
    }

    pub fn set_surroundings(&self, surroundings: Surroundings) {
        *self.surroundings.lock() = surroundings;
    }

    /// The engine has stopped, and a new one will start.
    pub fn forget_snapshot(&self) {
        self.snapshot.lock().take();
    }

    /// None until the engine has first run.
    pub fn snapshot(&self) -> Option<Arc<Snapshot>> {
        self.snapshot.lock().clone()
    }
}

/// Runs a validator or an observer with its log, whose last line says how it has ended, however early that is.
pub fn logged(
    config: Result<Config, NodeError>,
    run: impl FnOnce(Config) -> Result<(), NodeError>,
) -> Result<(), NodeError> {
    let log = Log::start(match config.as_ref().map(|config| config.log_level).unwrap_or_default() {
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
    });
    log.close(config.and_then(run))
}
