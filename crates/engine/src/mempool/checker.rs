//! Groups batches from all senders into signature-check jobs, which are cheaper the larger they are.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_types::*;

use crate::mempool::pool::Pool;
use crate::{Map, Output};

/// Beyond this a larger job saves little, so it need not wait.
const JOB_BYTES_AMPLE: usize = 64 << 10;
const JOB_BYTES_MAX: usize = 128 << 10;

pub struct Checker {
    verifiers: usize,
    /// Each with the peer that answers for it.
    waiting: VecDeque<(BatchId, ValidatorId)>,
    waiting_bytes: usize,
    /// A proposal may be waiting for one of them.
    urgent: bool,
    running: Map<u64, Vec<(BatchId, ValidatorId)>>,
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
            last_job: 0,
            last_started: Time(0),
        }
    }

    pub fn add(&mut self, id: BatchId, from: ValidatorId) {
        self.waiting.push_back((id, from));
        self.waiting_bytes += id.bytes as usize;
    }

    pub fn hurry(&mut self) {
        self.urgent = !self.waiting.is_empty();
    }

    pub fn backlog_bytes(&self) -> usize {
        self.waiting_bytes
    }

    /// When the next job can start, if jobs are to be `spacing` apart.
    pub fn due(&self, spacing: Duration) -> Option<Time> {
        let at_once = self.urgent || self.waiting_bytes >= JOB_BYTES_AMPLE;
        let possible = !self.waiting.is_empty() && self.running.len() < self.verifiers;
        possible.then(|| if at_once { self.last_started } else { self.last_started + spacing })
    }

    /// Starts a job. If not all fit, those that proposals name go first.
    pub fn start(&mut self, now: Time, pool: &Pool) -> Output {
        if self.urgent && self.waiting_bytes > JOB_BYTES_MAX {
            let (mut named, mut others): (VecDeque<_>, _) =
                self.waiting.drain(..).partition(|(id, _)| pool.is_pinned(*id));
            named.append(&mut others);
            self.waiting = named;
        }
        let (mut batches, mut senders, mut bytes) = (Vec::new(), Vec::new(), 0);
        while let Some((id, from)) = self.waiting.pop_front_if(|_| bytes < JOB_BYTES_MAX) {
            self.waiting_bytes -= id.bytes as usize;
            if let Some(held) = pool.get(id).filter(|held| !held.checked) {
                bytes += id.bytes as usize;
                batches.push(held.batch.clone());
                senders.push((id, from));
            }
        }
        self.urgent &= self.waiting.front().is_some_and(|(id, _)| pool.is_pinned(*id));
        self.last_job += 1;
        self.last_started = now;
        self.running.insert(self.last_job, senders);
        Output::Check { job: self.last_job, batches }
    }

    pub fn finish(&mut self, job: u64) -> Vec<(BatchId, ValidatorId)> {
        self.running.remove(&job).unwrap_or_default()
    }
}
