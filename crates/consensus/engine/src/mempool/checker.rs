//! Groups batches from all senders into signature-check jobs, which are cheaper the larger they are.
//!
//! Among 1,000 keys, a signature costs 6.2 µs in a job of 450, and 3.9 in one of 2,000. But a job's batches wait for all of it.
//! So jobs stay short where the next proposal waits for them, and grow elsewhere (journal/decisions/larger-signature-jobs.md).

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::{BatchId, Time, ValidatorId};

use super::pool::Pool;
use crate::tuning::{SYNC_MEMORY, SYNC_TIME_MAX};
use crate::{Map, Output, ms};

/// A short job of this size need not wait for more. With fewer than about 400 signatures, each costs up to twice as much.
const SHORT_JOB_BYTES_AMPLE: usize = 96 << 10;
const SHORT_JOB_BYTES_MAX: usize = BATCH_BYTES_MAX;
const JOB_BYTES_MAX: usize = 4 * BATCH_BYTES_MAX;
/// Even a short job may take one part in so many of a backlog. So a validator that falls behind checks more cheaply.
const BACKLOG_PARTS: usize = 4;
/// A quiet network never has so much to check.
const BACKLOG_BYTES_MIN: usize = 64 << 10;
/// A job has about 4,000 signatures at most, so liars cannot make one last this long on a healthy machine.
const JOB_TIME_HEALTHY: Duration = ms(200);

pub struct Unchecked {
    pub id: BatchId,
    /// The peer that answers for it.
    pub from: ValidatorId,
    pub turn: u64,
}

/// When jobs start, unless a proposal waits for one.
#[derive(Clone, Copy)]
pub struct Rhythm {
    pub spacing: Duration,
    /// Whether the others wait for this validator's checks, as for a leader's or a panel member's.
    pub is_awaited: bool,
}

pub struct Checker {
    verifiers: usize,
    pub rhythm: Rhythm,
    waiting: VecDeque<Unchecked>,
    waiting_bytes: usize,
    /// A proposal may be waiting for one of them.
    urgent: bool,
    running: Map<u64, (Time, Vec<Unchecked>)>,
    /// The longest that a job has lately taken, and when it ended.
    slowest: (Duration, Time),
    last_job: u64,
    /// When a job last left nothing waiting.
    last_emptied: Time,
}

impl Checker {
    pub fn new(verifiers: usize) -> Self {
        Self {
            verifiers: verifiers.max(1),
            rhythm: Rhythm { spacing: Duration::ZERO, is_awaited: true },
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            urgent: false,
            running: Map::default(),
            slowest: Default::default(),
            last_job: 0,
            last_emptied: Time(0),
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

    /// When the next job can start.
    pub fn due(&self) -> Option<Time> {
        let Rhythm { spacing, is_awaited } = self.rhythm;
        let ample_bytes = if is_awaited { SHORT_JOB_BYTES_AMPLE } else { JOB_BYTES_MAX };
        let at_once = self.urgent || self.waiting_bytes >= ample_bytes;
        let possible = !self.waiting.is_empty() && self.running.len() < self.verifiers;
        possible.then(|| if at_once { self.last_emptied } else { self.last_emptied + spacing })
    }

    /// Starts a job. If not all fit, those that proposals name go first, and then the others by their turns.
    pub fn start(&mut self, now: Time, pool: &Pool) -> Output {
        let (mut batches, mut senders, mut room) = (Vec::new(), Vec::new(), self.room_bytes(pool));
        if self.waiting_bytes > room {
            let rank = |batch: &Unchecked| (!pool.is_pinned(batch.id)).then_some(batch.turn);
            self.waiting.make_contiguous().sort_by_cached_key(rank);
        }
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
        if self.waiting.is_empty() {
            self.last_emptied = now;
        }
        self.running.insert(self.last_job, (now, senders));
        Output::Check { job: self.last_job, batches }
    }

    fn room_bytes(&self, pool: &Pool) -> usize {
        let pinned = self.waiting.iter().filter(|batch| pool.is_pinned(batch.id));
        let bytes = match (self.rhythm.is_awaited, self.urgent) {
            (true, _) => self.waiting_bytes / BACKLOG_PARTS,
            (false, true) => pinned.map(|batch| batch.id.bytes as usize).sum(),
            (false, false) => self.waiting_bytes,
        };
        bytes.clamp(SHORT_JOB_BYTES_MAX, JOB_BYTES_MAX)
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
