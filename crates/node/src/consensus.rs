//! The thread that owns the engine and the links, so that a vote crosses no other thread.

use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use switchyard_engine::{Engine, Input, Output, Phase, Recipient};
use switchyard_gateway::Gateway;
use switchyard_transport::{Event, Transport};
use switchyard_types::link::DELIVERIES_INTERVAL;
use switchyard_types::{EpochNumber, StartId, Time};

use crate::NodeError;
use crate::clock::{Clock, thread_time, wall_clock};
use crate::interposer::Interposer;
use crate::mailbox::{Mailbox, NodeEvent};
use crate::monitor::Recorder;
use crate::planned_stop::PlannedStop;
use crate::workers::Workers;

const WALL_CLOCK_INTERVAL: Duration = Duration::from_secs(1);
const DISK_RETRY_INTERVAL: Duration = Duration::from_millis(2);

/// Why the engine ended, if not for a failure.
pub enum Ending {
    Signalled,
    Retired,
    SnapshotInstalled { was_voting: bool, unused_start: Option<StartId> },
}

pub struct Consensus<'a, R> {
    pub clock: Clock,
    pub engine: Engine,
    pub interposer: &'a mut R,
    pub transport: Transport,
    pub gateway: Gateway,
    pub workers: &'a Workers,
    pub mailbox: Mailbox,
    pub recorder: Recorder,
}

impl<R: Interposer> Consensus<'_, R> {
    /// It wakes at least for each snapshot of the monitor's, and so notices `signalled`.
    pub fn run(mut self, signalled: &AtomicBool) -> Result<Ending, NodeError> {
        let (mut events, mut outputs) = (Vec::new(), Vec::new());
        let [mut next_wall_clock, mut next_deliveries] = [self.clock.now(); 2];
        let (mut awake, mut ran) = (Duration::ZERO, thread_time());
        let mut remembered = EpochNumber(0);
        let mut stop = PlannedStop::default();
        while !stop.is_due(signalled, &mut self.engine, &self.gateway, self.clock.now()) {
            let began = Instant::now();
            self.hear_peers()?;
            let now = self.clock.now();
            self.mailbox.collect(&mut events);
            for event in events.drain(..) {
                match event {
                    NodeEvent::Input(input) => self.handle(now, input),
                    NodeEvent::Send(peer, lane, frame) => {
                        self.transport.send(Recipient::One(peer), lane, &frame)
                    }
                    NodeEvent::SnapshotInstalled => {
                        let was_voting = self.engine.status(now).phase == Phase::Voting;
                        return Ok(Ending::SnapshotInstalled {
                            was_voting,
                            unused_start: self.engine.unused_start(),
                        });
                    }
                    NodeEvent::Failed(error) => return Err(error),
                }
            }
            if now >= next_wall_clock {
                next_wall_clock = now + WALL_CLOCK_INTERVAL;
                self.engine.handle(now, Input::WallClock(wall_clock()));
                if self.engine.has_retired() && self.transport.connector().is_dismissed() {
                    return Ok(Ending::Retired);
                }
            }
            if now >= next_deliveries {
                next_deliveries = now + DELIVERIES_INTERVAL;
                self.engine.handle(now, Input::Deliveries(self.transport.sample().collect()));
                self.transport.set_uplink_full(self.engine.is_uplink_full());
                let before = std::mem::replace(&mut ran, thread_time());
                self.engine.handle(
                    now,
                    Input::Processor { awake: std::mem::take(&mut awake), running: ran - before },
                );
            }
            self.engine.flush(now, &mut outputs);
            if let Some(epochs) =
                self.engine.epochs_to_remember().filter(|its| its.current().epoch > remembered)
            {
                remembered = epochs.current().epoch;
                self.workers.remember(epochs.clone());
            }
            outputs.drain(..).try_for_each(|output| self.carry_out(output))?;
            self.interposer.turn(now, &self.engine, &mut self.transport);
            self.transport.flush();
            self.announce_room();
            self.gateway.set_batch_interval(self.engine.batch_interval());
            self.gateway.set_slow(self.engine.is_slow());
            self.gateway.set_uplink_queueing(self.engine.is_uplink_queueing());
            self.record();
            awake += self.transport.woke().max(began).elapsed();
        }
        Ok(Ending::Signalled)
    }

    /// The engine has not counted the batches that came during this turn. The admission queue must not give their room out again, or a
    /// flood would use up what is reserved for light clients.
    fn announce_room(&self) {
        self.gateway.set_clock_wait(self.engine.clock_wait());
        let intake = self.engine.intake();
        self.mailbox
            .with_waiting_batch_bytes(|bytes| self.gateway.set_intake(intake.map(|room| room.less(bytes))));
    }

    /// A validator whose disk has hung falls silent, rather than follow the chain into its memory.
    fn hear_peers(&mut self) -> Result<(), NodeError> {
        if self.workers.is_log_overwhelmed(self.engine.pinned_bytes()) {
            std::thread::sleep(DISK_RETRY_INTERVAL);
            return Ok(());
        }
        let latest = self.clock.time(self.recorder.deadline()).min(self.interposer.deadline());
        let deadline = self.clock.instant(self.engine.deadline().min(latest));
        Ok(self.transport.poll(deadline, |event| match event {
            Event::Frame { from, frame } => {
                if let Some(frame) = self.interposer.receive(from, frame) {
                    self.engine.receive(self.clock.now(), from, &frame);
                }
            }
            Event::Proved(epochs) => {
                self.engine.handle(self.clock.now(), Input::Proved(epochs.clone().into()))
            }
            Event::Link { peer, wire } => {
                self.gateway.set_link(peer, wire.is_some());
                self.engine.handle(self.clock.now(), Input::Link { peer, wire });
            }
        })?)
    }

    fn handle(&mut self, now: Time, input: Input) {
        if let Input::Submit(batch) = &input {
            self.recorder.submitted(batch.id());
        }
        if let Some(kept) = self.engine.kept_by(&input) {
            self.transport.connector().go_back_to(kept);
        }
        self.engine.handle(now, input);
    }

    fn carry_out(&mut self, output: Output) -> Result<(), NodeError> {
        match output {
            Output::Send { to, lane, frame } => self.interposer.send(&mut self.transport, to, lane, &frame),
            Output::Dispersal(dispersal) => self.interposer.disperse(&mut self.transport, &dispersal),
            Output::Code(job) => self.workers.code(job),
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
            Output::ReadSettled { token, verdict } => self.gateway.read_settled(token, verdict),
            Output::WantSnapshot { peers, is_needed } => self.workers.want_snapshot(peers, is_needed),
            Output::Behind => self.workers.note_behind(),
            Output::Stored { peer, bytes } => self.workers.take_snapshot_reply(peer, bytes),
            Output::ProxiedRequest { peer, bytes } => self.gateway.take_proxied_request(peer, &bytes),
            Output::Proved(epochs) => self.transport.learn(&epochs),
            Output::Reseated(seating) => {
                let (latest_committee, budget) = *seating;
                self.transport.set_outbound_bytes_per_peer(budget.outbound_bytes_per_peer);
                self.workers.reseat(latest_committee);
                self.gateway.reseat(latest_committee);
            }
            Output::Halt(halt) => return Err(halt.into()),
        }
        Ok(())
    }

    fn record(&mut self) {
        let now = Instant::now();
        if now >= self.recorder.deadline() {
            let mut status = self.engine.status(self.clock.now());
            self.recorder.count_memory_limit(self.gateway.is_short_of_memory(), &mut status);
            self.recorder.publish(now, status, &self.transport, self.workers, self.gateway.buffered_bytes());
        }
        self.recorder.turned(now - self.transport.woke());
    }
}
