//! The consensus thread's side of the monitor: it follows own batches, and publishes snapshots.
//!
//! `switchyard_stage_seconds` is a histogram with the label `stage`. Each sample is a batch or a piece of work, and not a
//! transfer. A transfer's wait at its own validator is `door`, `intake`, `ordering` and `receipt`, one after another.
//!
//! | Stage | From | Until |
//! |---|---|---|
//! | `credit` | A stream has used up its credit | It is sent more |
//! | `door` | A batch's first submission arrives | The batch is cut |
//! | `intake` | The batch is cut | The batch is checked and given to the engine |
//! | `ordering` | Then | Its block is certified |
//! | ↳ `proposal` | The batch is given to the engine | This validator holds a proposal that names it, with all its other batches |
//! | ↳ `certificate` | Then | Its block is certified |
//! | `receipt` | Then | Its receipts are ready to send |
//!
//! Three more stages time the work within `ordering`, with the wait for their thread: `check` for signatures, `execute` for a
//! proposal, and `fsync` for the log.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use switchyard_engine::EngineStatus;
use switchyard_transport::Transport;
use switchyard_types::{BatchId, Commit, Fate, Header, Proposal, Record, Timestamp, ValidatorId};

use super::allocations::Allocations;
use super::{Monitor, Sample, Snapshot, Stage, Totals};
use crate::clock::wall_clock;
use crate::workers::Workers;

const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const SAMPLES_MAX: usize = 600;
/// The engine gives up on a batch sooner.
const FOLLOWED_MAX: Duration = Duration::from_secs(90);

struct Journey {
    submitted: Instant,
    proposed: Option<Instant>,
}

pub struct Recorder {
    monitor: Arc<Monitor>,
    allocations: Allocations,
    own_batches: HashMap<BatchId, Journey>,
    tip_time: Timestamp,
    motions: u64,
    /// When it last gained a block, or was level with its peers.
    kept_up: Instant,
    totals: Totals,
    next_snapshot: Instant,
    /// For how long the gateway has been short of memory for submissions.
    short_of_memory: Duration,
    /// When the last sample was taken, and the total of transfers then.
    sampled: (Instant, u64),
    waits: Vec<Duration>,
}

impl Recorder {
    pub fn new(monitor: Arc<Monitor>, tip: &Header) -> Self {
        let now = Instant::now();
        Self {
            allocations: monitor.allocations("consensus"),
            monitor,
            own_batches: HashMap::new(),
            tip_time: tip.time,
            motions: tip.motions,
            kept_up: now,
            totals: Totals::default(),
            next_snapshot: now,
            sampled: (now, 0),
            short_of_memory: Duration::ZERO,
            waits: Vec::new(),
        }
    }

    /// When to call [`Self::publish`].
    pub fn deadline(&self) -> Instant {
        self.next_snapshot
    }

    /// Adds the gateway's limit to the engine's. Call it before each [`Self::publish`].
    pub fn count_memory_limit(&mut self, is_reached: bool, engine: &mut EngineStatus) {
        self.short_of_memory += SNAPSHOT_INTERVAL * u32::from(is_reached);
        engine.counters.limited_ms.add("memory", self.short_of_memory.as_millis() as u64);
    }

    pub fn turned(&mut self, busy: Duration) {
        self.monitor.turns.observe(busy.as_secs_f64());
        self.totals.longest_turn = self.totals.longest_turn.max(busy);
    }

    pub fn submitted(&mut self, batch: BatchId) {
        self.own_batches.insert(batch, Journey { submitted: Instant::now(), proposed: None });
    }

    /// A proposal is logged as soon as this validator holds it with all its batches.
    pub fn written(&mut self, records: &[Record]) {
        for record in records {
            let Record::Proposal { proposal, .. } = record else { continue };
            for batch in own(self.monitor.me, proposal) {
                if let Some(journey) = self.own_batches.get_mut(&batch) {
                    journey.proposed = Some(Instant::now());
                }
            }
        }
    }

    pub fn committed(&mut self, commit: &Commit) {
        let now = Instant::now();
        for header in commit.headers() {
            // Whoever has just seen a motion or an epoch's end must not be shown the state before it.
            if std::mem::replace(&mut self.motions, header.motions) != header.motions
                || header.next_epoch.is_some()
            {
                self.next_snapshot = now;
            }
            (self.tip_time, self.kept_up) = (header.time, now);
            self.totals.blocks += 1;
            self.totals.transfers += u64::from(header.transfers);
        }
        self.monitor.outcomes.count(commit);
        let fates = commit.steps.iter().flat_map(|step| &step.execution.fates);
        self.totals.names_refused += fates.filter(|fate| **fate == Fate::OutOfNames).count() as u64;
        for batch in commit.steps.iter().flat_map(|step| own(self.monitor.me, &step.proposal)) {
            if let Some(Journey { submitted, proposed: Some(proposed) }) = self.own_batches.remove(&batch) {
                self.monitor.observe(Stage::Proposal, proposed - submitted);
                self.monitor.observe(Stage::Certificate, now - proposed);
                self.waits.push(now - submitted);
            }
        }
    }

    pub fn publish(
        &mut self,
        now: Instant,
        engine: EngineStatus,
        transport: &Transport,
        workers: &Workers,
        client_bytes: [(&'static str, usize); 2],
    ) {
        self.next_snapshot = now + SNAPSHOT_INTERVAL;
        self.allocations.publish();
        let (members, connector) =
            (Vec::from_iter(engine.peers.iter().map(|peer| peer.validator)), transport.connector());
        let (peers, numbers) = (members.iter().copied(), 0..=members.iter().max().map_or(0, |last| last.0));
        let failure = |peer| connector.failure(peer).filter(|_| members.contains(&peer));
        if engine.network_height <= engine.height {
            self.kept_up = now;
        }
        let snapshot = Arc::new(Snapshot {
            taken: now,
            stuck: now - self.kept_up,
            engine,
            tip_time: self.tip_time,
            totals: self.totals,
            links: transport.counters(),
            link_failures: numbers.map(ValidatorId).map(failure).collect(),
            datagram_bytes: transport.datagram_bytes(),
            other_wire_version: peers.clone().filter(|&peer| connector.speaks_otherwise(peer)).collect(),
            cloned: peers.filter(|&peer| connector.is_cloned(peer)).collect(),
            node_bytes: transport
                .buffered_bytes()
                .into_iter()
                .chain([("download", workers.download_bytes()), ("log", workers.log_backlog_bytes())])
                .collect(),
            client_bytes,
            log_backlog_bytes: workers.log_backlog_bytes(),
        });
        self.monitor.snapshot.lock().replace(snapshot);
        if now - self.sampled.0 >= SAMPLE_INTERVAL {
            self.own_batches.retain(|_, journey| now - journey.submitted < FOLLOWED_MAX);
            self.sample(now);
        }
    }

    fn sample(&mut self, now: Instant) {
        let (since, transfers) = std::mem::replace(&mut self.sampled, (now, self.totals.transfers));
        self.waits.sort_unstable();
        let wait_ms =
            |percent: usize| Some(self.waits.get(self.waits.len() * percent / 100)?.as_secs_f64() * 1e3);
        let sample = Sample {
            time: wall_clock(),
            transfers_per_s: (self.totals.transfers - transfers) as f64 / (now - since).as_secs_f64(),
            p50_ms: wait_ms(50),
            p99_ms: wait_ms(99),
        };
        self.waits.clear();
        let mut samples = self.monitor.samples.lock();
        if samples.len() == SAMPLES_MAX {
            samples.pop_front();
        }
        samples.push_back(sample);
    }
}

fn own(me: ValidatorId, proposal: &Proposal) -> impl Iterator<Item = BatchId> {
    proposal.batches.iter().filter(move |batch| batch.source == me).map(|batch| batch.id)
}
