//! The thread that owns the engine and the links, so that a vote crosses no other thread.

use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use switchyard_engine::{Engine, Input, Output};
use switchyard_gateway::Gateway;
use switchyard_transport::{Event, Transport};
use switchyard_types::*;

use crate::NodeError;
use crate::mailbox::{Letter, Mailbox};
use crate::monitor::Recorder;
use crate::workers::Workers;

const WALL_CLOCK_INTERVAL: Duration = Duration::from_secs(1);
const DISK_RETRY_INTERVAL: Duration = Duration::from_millis(2);

pub fn wall_clock() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// The engine's time: microseconds since the start.
#[derive(Clone, Copy)]
pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn now(self) -> Time {
        Time(0) + self.0.elapsed()
    }

    fn instant(self, time: Time) -> Instant {
        self.0 + (time - Time(0))
    }
}

pub struct Consensus<'a> {
    pub clock: Clock,
    pub engine: Engine,
    pub transport: Transport,
    pub gateway: Gateway,
    pub workers: &'a Workers,
    pub mailbox: Mailbox,
    pub recorder: Recorder,
}

impl Consensus<'_> {
    pub fn run(mut self) -> Result<(), NodeError> {
        let (mut letters, mut outputs) = (Vec::new(), Vec::new());
        let mut next_wall_clock = self.clock.now();
        loop {
            self.hear_peers()?;
            let now = self.clock.now();
            self.mailbox.collect(&mut letters);
            for letter in letters.drain(..) {
                match letter {
                    Letter::Input(input) => self.handle(now, input),
                    Letter::Stop(result) => return result,
                }
            }
            if now >= next_wall_clock {
                next_wall_clock = now + WALL_CLOCK_INTERVAL;
                self.engine.handle(now, Input::WallClock(wall_clock()));
            }
            self.engine.flush(now, &mut outputs);
            outputs.drain(..).try_for_each(|output| self.carry_out(output))?;
            self.transport.flush();
            self.gateway.set_intake(self.engine.intake());
            self.record();
        }
    }

    /// A validator whose disk has hung falls silent, rather than follow the chain into its memory.
    fn hear_peers(&mut self) -> Result<(), NodeError> {
        if self.workers.is_log_overwhelmed() {
            std::thread::sleep(DISK_RETRY_INTERVAL);
            return Ok(());
        }
        let latest = Time(0) + (self.recorder.deadline() - self.clock.0);
        let deadline = self.clock.instant(self.engine.deadline().min(latest));
        Ok(self.transport.poll(deadline, |event| {
            let input = match event {
                Event::Frame { from, frame } => Input::Frame { from, frame: Bytes::copy_from_slice(frame) },
                Event::Link { peer, up } => Input::Link { peer, up },
            };
            self.engine.handle(self.clock.now(), input);
        })?)
    }

    fn handle(&mut self, now: Time, input: Input) {
        if let Input::Submit(batch) = &input {
            self.recorder.submitted(batch.id());
        }
        self.engine.handle(now, input);
    }

    fn carry_out(&mut self, output: Output) -> Result<(), NodeError> {
        match output {
            Output::Send { to, lane, frame } => self.transport.send(to, lane, &frame),
            Output::Check { job, batches } => self.workers.check(job, batches),
            Output::Ledger(job) => self.workers.run(job),
            Output::Write { records, ticket } => {
                self.recorder.written(&records);
                self.workers.write(records, ticket);
            }
            Output::Serve { peer, request } => self.workers.serve(peer, request),
            Output::Committed(commit) => {
                self.gateway.committed(commit.clone());
                self.recorder.committed(&commit);
                if commit.handoff().is_some() {
                    self.transport.pin(self.engine.epochs());
                }
            }
            Output::Dropped { batch, reason, sent } => self.gateway.dropped(batch, reason, sent),
            Output::ReadSettled { token, height } => self.gateway.read_settled(token, height),
            Output::WantSnapshot { .. } | Output::Snapshot { .. } => {}
            Output::Halt(halt) => return Err(halt.into()),
        }
        Ok(())
    }

    fn record(&mut self) {
        let now = Instant::now();
        if now >= self.recorder.deadline() {
            let status = self.engine.status(self.clock.now());
            let (client_bytes, log_bytes) = (self.gateway.buffered_bytes(), self.workers.log_backlog_bytes());
            self.recorder.publish(now, status, &self.transport, client_bytes, log_bytes);
        }
        self.recorder.turned(now - self.transport.woke());
    }
}
