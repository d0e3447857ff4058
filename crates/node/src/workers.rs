//! The threads that do the engine's slow work.
//!
//! Their channels park a thread at once. One that spins and yields first costs a busy machine four turns a job.

mod execution;
mod room;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use switchyard_engine::budget::PINNED_OR_UNWRITTEN_BYTES_MAX;
use switchyard_engine::wire::{Lane, Request};
use switchyard_engine::{CodeJob, Input, LedgerJob};
use switchyard_replica::{Chores, DownloadInput, Executor, Memory, Reader, Served, Writer};
use switchyard_types::{Batch, Committee, EpochChain, Genesis, NetworkId, Record, ValidatorId};

use self::execution::Pipeline;
use crate::NodeError;
use crate::clock::Clock;
use crate::mailbox::{Mailbox, NodeEvent};
use crate::monitor::{Monitor, Stage};
use crate::replies::ReplyRoom;

/// What a record is taken to hold beside its batches.
const RECORD_BYTES: usize = 4 << 10;
/// When cores are short, a vote goes before a signature check. Checks still get a third as much as other threads.
#[cfg(target_os = "linux")]
const VERIFIER_NICENESS: i32 = 5;

/// Work with the time at which it was asked for.
type Job<T> = (Instant, T);
/// Jobs for whichever thread is free. This lock, too, does not yield before it parks.
type Shared<T> = std::sync::Mutex<Receiver<T>>;
type Check = (u64, Vec<Batch>);

enum Write {
    Records { records: Vec<Record>, ticket: Option<u64> },
    Epochs(Box<EpochChain>),
}

pub struct Workers {
    checks: Sender<Job<Check>>,
    coder: Sender<Box<CodeJob>>,
    ledger: Pipeline,
    log: Sender<Job<Write>>,
    history: Sender<(ValidatorId, Request)>,
    chores: Sender<DownloadInput>,
    replies: Arc<Mutex<ReplyRoom>>,
    log_backlog_bytes: Arc<AtomicUsize>,
    /// Disconnected once every thread has ended.
    running: Receiver<()>,
}

/// The parts of the replica, each for a thread of its own.
pub struct Storage {
    pub executor: Executor,
    pub writer: Writer,
    pub reader: Reader,
    pub chores: Chores,
    pub memory: Arc<Memory>,
}

#[derive(Clone)]
struct Worker {
    mailbox: Mailbox,
    monitor: Arc<Monitor>,
    _running: Sender<()>,
}

impl Workers {
    pub fn start(
        genesis: &Genesis,
        verifiers: usize,
        storage: Storage,
        mailbox: Mailbox,
        monitor: Arc<Monitor>,
    ) -> io::Result<Self> {
        let Storage { executor, writer, reader, chores, memory } = storage;
        memory.note_accounts(reader.ledger().read().accounts_executed());
        let (_running, running) = channel();
        let worker = Worker { mailbox, monitor, _running };
        let log_backlog_bytes = Arc::new(AtomicUsize::new(0));
        let replies = Arc::new(Mutex::new(ReplyRoom::default()));
        let (network, backlog, room) = (genesis.id(), log_backlog_bytes.clone(), replies.clone());
        let chores = worker.spawn("chores", move |worker, jobs| worker.do_chores(chores, &room, jobs))?;
        Ok(Self {
            checks: worker
                .spawn_many("verifier", verifiers, move |worker, jobs| worker.verify(&network, jobs))?,
            ledger: Pipeline::start(&worker, executor, reader.clone(), memory.clone(), chores.clone())?,
            log: worker.spawn("log", move |worker, jobs| worker.write(writer, &memory, &backlog, jobs))?,
            coder: worker.spawn("coder", |worker, jobs| worker.code(jobs))?,
            history: worker.spawn("history", move |worker, jobs| worker.serve(&reader, jobs))?,
            chores,
            replies,
            log_backlog_bytes,
            running,
        })
    }

    // A worker that has failed takes no more jobs, and has already asked for the stop.

    pub fn check(&self, job: u64, batches: Vec<Batch>) {
        self.checks.send((Instant::now(), (job, batches))).ok();
    }

    pub fn code(&self, job: Box<CodeJob>) {
        self.coder.send(job).ok();
    }

    pub fn run(&self, job: LedgerJob) {
        self.ledger.run(job);
    }

    pub fn write(&self, records: Vec<Record>, ticket: Option<u64>) {
        self.log_backlog_bytes.fetch_add(weigh(&records), Relaxed);
        self.log.send((Instant::now(), Write::Records { records, ticket })).ok();
    }

    pub fn serve(&self, peer: ValidatorId, request: Request) {
        self.history.send((peer, request)).ok();
    }

    pub fn want_snapshot(&self, peers: Vec<ValidatorId>, is_needed: bool) {
        self.replies.lock().open();
        self.chores.send(DownloadInput::want(peers, is_needed)).ok();
    }

    /// No later write counts as durable before this one. So whoever has voted in an epoch remembers it without its data.
    pub fn remember(&self, epochs: EpochChain) {
        self.log.send((Instant::now(), Write::Epochs(epochs.into()))).ok();
    }

    pub fn reseat(&self, latest_committee: Committee) {
        self.chores.send(DownloadInput::Reseated(latest_committee.into())).ok();
    }

    pub fn note_behind(&self) {
        self.chores.send(DownloadInput::Behind).ok();
    }

    pub fn take_snapshot_reply(&self, peer: ValidatorId, bytes: Vec<u8>) {
        if self.replies.lock().enter(peer, bytes.len()) {
            self.chores.send(DownloadInput::Reply { peer, bytes }).ok();
        }
    }

    pub fn download_bytes(&self) -> usize {
        self.replies.lock().buffered_bytes()
    }

    pub fn log_backlog_bytes(&self) -> usize {
        self.log_backlog_bytes.load(Relaxed)
    }

    /// Whether the records that wait need more room than the pinned batches leave.
    pub fn is_log_overwhelmed(&self, pinned_bytes: usize) -> bool {
        self.log_backlog_bytes() > PINNED_OR_UNWRITTEN_BYTES_MAX.saturating_sub(pinned_bytes)
    }

    /// Lets the threads finish what they were given. Returns whether they did so within `patience`.
    pub fn stop(self, patience: Duration) -> bool {
        drop((self.checks, self.coder, self.ledger, self.log, self.history, self.chores));
        self.running.recv_timeout(patience) == Err(RecvTimeoutError::Disconnected)
    }
}

impl Worker {
    fn spawn<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Self, Receiver<T>) -> Result<(), NodeError> + Send + 'static,
    ) -> io::Result<Sender<T>> {
        let (sender, jobs) = channel();
        self.start_thread(name, move |worker| work(worker, jobs)).map(|()| sender)
    }

    fn spawn_many<T: Send + 'static>(
        &self,
        name: &str,
        threads: usize,
        work: impl Fn(&Self, &Shared<T>) -> Result<(), NodeError> + Clone + Send + 'static,
    ) -> io::Result<Sender<T>> {
        let (sender, jobs) = channel();
        for jobs in std::iter::repeat_n(Arc::new(Shared::new(jobs)), threads) {
            let work = work.clone();
            self.start_thread(name, move |worker| work(worker, &jobs))?;
        }
        Ok(sender)
    }

    fn start_thread(
        &self,
        name: &str,
        work: impl FnOnce(&Self) -> Result<(), NodeError> + Send + 'static,
    ) -> io::Result<()> {
        let worker = self.clone();
        let run = move || work(&worker).unwrap_or_else(|error| worker.mailbox.post(NodeEvent::Failed(error)));
        std::thread::Builder::new().name(name.into()).spawn(run).map(drop)
    }

    fn answer(&self, input: Input, stage: Stage, asked: Instant) {
        self.mailbox.post(NodeEvent::Input(input));
        self.monitor.observe(stage, asked.elapsed());
    }

    fn verify(&self, network: &NetworkId, jobs: &Shared<Job<Check>>) -> Result<(), NodeError> {
        give_way();
        let mut allocations = self.monitor.allocations("verifier");
        for (asked, (job, batches)) in std::iter::from_fn(|| jobs.lock().ok()?.recv().ok()) {
            let verdicts = Batch::check_all(network, &batches);
            self.answer(Input::Checked { job, verdicts }, Stage::Check, asked);
            allocations.publish();
        }
        Ok(())
    }

    /// All the writes that wait share one sync.
    fn write(
        &self,
        mut writer: Writer,
        memory: &Memory,
        backlog_bytes: &AtomicUsize,
        jobs: Receiver<Job<Write>>,
    ) -> Result<(), NodeError> {
        let mut allocations = self.monitor.allocations("log");
        for first in &jobs {
            let (mut bytes, mut first_asked) = (0, None);
            let waiting: Vec<_> = jobs.try_iter().collect();
            for (asked, write) in [first].into_iter().chain(waiting) {
                match write {
                    Write::Records { records, ticket } => {
                        memory.note_orders(&records);
                        writer.append(&records, ticket)?;
                        bytes += weigh(&records);
                        first_asked = first_asked.or(ticket.map(|_| asked));
                    }
                    Write::Epochs(epochs) => memory.note_epochs(*epochs),
                }
            }
            memory.save()?;
            if let Some((ticket, asked)) = writer.finish()?.zip(first_asked) {
                self.answer(Input::Durable { ticket }, Stage::Fsync, asked);
            }
            backlog_bytes.fetch_sub(bytes, Relaxed);
            allocations.publish();
        }
        Ok(())
    }

    fn code(&self, jobs: Receiver<Box<CodeJob>>) -> Result<(), NodeError> {
        jobs.into_iter().for_each(|job| self.mailbox.post(NodeEvent::Input(job.run())));
        Ok(())
    }

    fn serve(&self, reader: &Reader, jobs: Receiver<(ValidatorId, Request)>) -> Result<(), NodeError> {
        for (peer, request) in jobs {
            let Served { frames, read_bytes } = reader.serve(&request);
            self.mailbox.post(NodeEvent::Input(Input::Served { peer, frames, read_bytes }));
        }
        Ok(())
    }

    fn do_chores(
        &self,
        mut chores: Chores,
        room: &Mutex<ReplyRoom>,
        inputs: Receiver<DownloadInput>,
    ) -> Result<(), NodeError> {
        let clock = Clock::start();
        let mut next = clock.now();
        while !chores.must_reopen() {
            match inputs.recv_timeout(next - clock.now()) {
                Ok(input) => {
                    if let DownloadInput::Reply { peer, bytes } = &input {
                        room.lock().leave(*peer, bytes.len());
                    }
                    chores.download(clock.now(), input)?;
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(chores.finish()?),
            }
            if clock.now() >= next {
                next = chores.run(clock.now())?;
                self.monitor.set_blocks_owed(chores.blocks_owed());
                self.monitor.set_import_pending(chores.is_import_pending());
            }
            room.lock().download_bytes = chores.buffered_bytes();
            room.lock().awaited = chores.awaited();
            if let Some(step) = chores.take_import_step() {
                self.mailbox.post(NodeEvent::Input(Input::Import(step)));
            }
            if chores.take_progress() {
                self.mailbox.post(NodeEvent::Input(Input::Downloading));
            }
            for (peer, frame) in chores.take_frames() {
                self.mailbox.post(NodeEvent::Send(peer, Lane::Votes, frame));
            }
        }
        self.mailbox.post(NodeEvent::SnapshotInstalled);
        Ok(())
    }
}

pub(crate) fn give_way() {
    // Linux gives each thread its own niceness, and anybody may raise it.
    #[cfg(target_os = "linux")]
    rustix::process::nice(VERIFIER_NICENESS).ok();
}

fn weigh(records: &[Record]) -> usize {
    let batch_bytes = |record: &Record| match record {
        Record::Proposal { proposal, .. } => proposal.batch_bytes(),
        _ => 0,
    };
    records.iter().map(|record| RECORD_BYTES + batch_bytes(record)).sum()
}

#[cfg(test)]
#[path = "workers_tests.rs"]
mod tests;
