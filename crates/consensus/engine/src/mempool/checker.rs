//! Groups batches from all senders into signature-check jobs, which are cheaper the larger they are.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::*;

use super::pool::Pool;
use crate::tuning::{SYNC_MEMORY, SYNC_TIME_MAX};
use crate::{Map, Output, ms};

/// A job of this size need not wait for more. With fewer than about 400 signatures, each costs up to twice as much.
const JOB_BYTES_AMPLE: usize = 96 << 10;
/// A quiet network never has so much to check.
const BACKLOG_BYTES_MIN: usize = 64 << 10;
/// A job has about 1,000 signatures at most, so liars cannot make one last this long on a healthy machine.
const JOB_TIME_HEALTHY: Duration = ms(200);

pub struct Unchecked {
    pub id: BatchId,
    /// The peer that answers for it.
    pub from: ValidatorId,
    pub turn: u64,
}

pub struct Checker {
    verifiers: usize,
    waiting: VecDeque<Unchecked>,
    waiting_bytes: usize,
    /// A proposal may be waiting for one of them.
    urgent: bool,
    running: Map<u64, (Time, Vec<Unchecked>)>,
    /// The longest that a job has lately taken, and when it ended.
    slowest: (Duration, Time),
    last_job: u64,
    last_started: Time,
}

impl Checker {
    pub fn new(verifiers: usize) -> Self {
        Self {
            verifiers: verifiers.max(1),
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            urgent: false,
            running: Map::default(),
            slowest: Default::default(),
            last_job: 0,
            last_started: Time(0),
        }
    }

    pub fn add(&mut self, batch: Unchecked) {
        self.waiting_bytes += batch.id.bytes as usize;
        self.waiting.push_back(batch);
    }

    pub fn hurry(&mut self) {
        self.urgent = !self.waiting.is_empty();
    }

    /// Whether there is more to check than a quiet network ever has.
    pub fn is_busy(&self) -> bool {
        let running = self.running.values().flat_map(|(_, batches)| batches);
        let running_bytes: usize = running.map(|batch| batch.id.bytes as usize).sum();
        self.waiting_bytes + running_bytes >= BACKLOG_BYTES_MIN
    }

    /// The first turn in its backlog, if it has one.
    pub fn backlog_turn(&self) -> Option<u64> {
        let turns = self.waiting.iter().map(|batch| batch.turn).filter(|turn| *turn > 0);
        (self.waiting_bytes >= BACKLOG_BYTES_MIN).then(|| turns.min()).flatten()
    }

    /// When the next job can start, if jobs are to be `spacing` apart.
    pub fn due(&self, spacing: Duration) -> Option<Time> {
        let at_once = self.urgent || self.waiting_bytes >= JOB_BYTES_AMPLE;
        let possible = !self.waiting.is_empty() && self.running.len() < self.verifiers;
        possible.then(|| if at_once { self.last_started } else { self.last_started + spacing })
    }

    /// Starts a job. If not all fit, those that proposals name go first, and then the others by their turns.
    pub fn start(&mut self, now: Time, pool: &Pool) -> Output {
        if self.waiting_bytes > BATCH_BYTES_MAX {
            let rank = |batch: &Unchecked| (!pool.is_pinned(batch.id)).then_some(batch.turn);
            self.waiting.make_contiguous().sort_by_cached_key(rank);
        }
        let (mut batches, mut senders, mut room) = (Vec::new(), Vec::new(), BATCH_BYTES_MAX);
        while let Some(next) = self.waiting.pop_front_if(|next| next.id.bytes as usize <= room) {
            self.waiting_bytes -= next.id.bytes as usize;
            if let Some(held) = pool.get(next.id).filter(|held| !held.checked) {
                room -= next.id.bytes as usize;
                batches.push(held.batch.clone());
                senders.push(next);
            }
        }
        self.urgent &= self.waiting.front().is_some_and(|next| pool.is_pinned(next.id));
        self.last_job += 1;
        self.last_started = now;
        self.running.insert(self.last_job, (now, senders));
        Output::Check { job: self.last_job, batches }
    }

    pub fn finish(&mut self, now: Time, job: u64) -> Vec<Unchecked> {
        let Some((started, batches)) = self.running.remove(&job) else { return Vec::new() };
        if now - started > JOB_TIME_HEALTHY + self.slowness(now) {
            self.slowest = ((now - started).min(SYNC_TIME_MAX), now);
        }
        batches
    }

    /// By how much jobs have lately taken longer than any does on a healthy machine.
    pub fn slowness(&self, now: Time) -> Duration {
        let (took, ended) = self.slowest;
        if now - ended < SYNC_MEMORY { took.saturating_sub(JOB_TIME_HEALTHY) } else { Duration::ZERO }
    }
}
