//! What the node's threads do, each after a seeded delay.

use std::mem;
use std::panic::{self, AssertUnwindSafe};
use std::time::Duration;

use switchyard_engine::wire::Lane;
use switchyard_engine::{EngineStatus, Input, LedgerJob, Output, Phase, Recipient};
use switchyard_replica::{DownloadInput, Served};
use switchyard_types::{Commit, FaultModel, Record, Time};

use super::{Cluster, Job, MachineId};
use crate::check::check_buffers;
use crate::hardware::Thread;
use crate::trace::Brief;
use crate::{Detail, Violation};

const TICK: Duration = Duration::from_secs(1);
/// Keeps a deadline that has already passed from stopping the clock.
const WAKE_GAP_MIN: Duration = Duration::from_micros(10);

impl Cluster {
    /// How many proposals wait for the machine's ledger.
    pub fn executions_queued(&self, machine: MachineId) -> usize {
        let jobs = self.machines[machine].process.iter().flat_map(|process| &process.ledger_jobs);
        jobs.filter(|job| matches!(job, LedgerJob::Execute { .. })).count()
    }

    pub(super) fn run_job(&mut self, machine: MachineId, job: Job) {
        let hung_until = self.machines[machine].disk_hung_until;
        match job {
            Job::Log | Job::Chores | Job::Download(_) | Job::Serve { .. } if self.now() < hung_until => {
                self.schedule(machine, hung_until.min(self.now() + TICK / 10), job);
            }
            Job::Log if self.begin_slow_sync(machine) => self.run_job(machine, job),
            Job::Wake => self.run_engine(machine),
            Job::Tick => {
                self.inspect(machine);
                self.note_readmission(machine);
                self.give(machine, Input::WallClock(self.wall_clock(machine)));
                self.schedule(machine, self.now() + TICK, Job::Tick);
                self.stop_if_dismissed(machine);
            }
            Job::Links => self.update_links(machine),
            Job::AdmissionQueue => self.cut_batches(machine),
            Job::Submit(batch) => {
                self.hand_over(machine, batch);
                self.cut_batches(machine);
            }
            Job::EndTurn(outputs) => self.end_turn(machine, outputs),
            Job::Processor => self.run_processor(machine),
            Job::Uplink => self.run_uplink(machine),
            Job::Deliveries => self.sample_links(machine),
            Job::Ledger => self.run_ledger(machine),
            Job::Log => self.run_log(machine),
            Job::Chores => self.run_chores(machine),
            Job::Download(input) => self.run_download(machine, input),
            Job::Check { job, batches } => {
                self.machines[machine].batches_checked += batches.len();
                let verdicts =
                    batches.into_iter().map(|batch| self.checks.verdict(&self.network_id, batch)).collect();
                self.give(machine, Input::Checked { job, verdicts });
            }
            Job::Code(job) => self.give(machine, job.run()),
            Job::Serve { peer, request } => {
                let Served { frames, read_bytes } = self.process(machine).reader.serve(&request);
                self.give(machine, Input::Served { peer, frames, read_bytes });
            }
        }
    }

    pub(super) fn wake_by(&mut self, machine: MachineId, time: Time) {
        let process = self.process(machine);
        if process.wake.is_none_or(|wake| time < wake) {
            process.wake = Some(time);
            self.schedule(machine, time, Job::Wake);
        }
    }

    fn start_job(&mut self, machine: MachineId, job: Job) {
        let done = self.now() + self.dice.tail(self.setup.job_max);
        self.schedule(machine, done, job);
    }

    fn run_engine(&mut self, machine: MachineId) {
        let (now, honest) = (self.now(), self.is_honest(machine));
        let is_busy = self.is_busy(machine, Thread::Consensus);
        let process = self.process(machine);
        if process.wake.take_if(|wake| *wake == now).is_none() || is_busy || process.paused_since.is_some() {
            return;
        }
        let (clock, mut outputs) = (process.clock(now), Vec::new());
        let stepped = panic::catch_unwind(AssertUnwindSafe(|| {
            for input in process.inbox.drain(..) {
                process.engine.handle(clock, input);
            }
            process.engine.flush(clock, &mut outputs);
        }));
        match stepped {
            Ok(()) => {}
            Err(cause) if honest => panic::resume_unwind(cause),
            Err(_) => return self.stop_by_itself(machine, "a liar's engine met its own lie".into()),
        }
        if let Some(epochs) =
            process.engine.epochs_to_remember().filter(|its| its.current().epoch > process.remembered)
        {
            process.remembered = epochs.current().epoch;
            process.memory.note_epochs(epochs.clone());
            process.memory.save().expect("that disk is never told to fail");
        }
        match self.is_limited() {
            true => self.pay_for_turn(machine, Job::EndTurn(outputs)),
            false => self.end_turn(machine, outputs),
        }
    }

    fn end_turn(&mut self, machine: MachineId, outputs: Vec<Output>) {
        let (now, is_greedy, process) = (self.now(), self.machines[machine].is_greedy, self.process(machine));
        if process.limited.is_some() {
            let heeded = |room| if is_greedy { super::gateway::UNLIMITED } else { room };
            process.gateway.admission_queue.set_intake(process.engine.intake().map(heeded));
        }
        let deadline =
            if process.inbox.is_empty() { process.true_time(process.engine.deadline()) } else { now };
        self.wake_by(machine, deadline.max(now + WAKE_GAP_MIN));
        for output in outputs {
            if self.machines[machine].is_running() {
                self.carry_out(machine, output);
            }
        }
        self.run_schemer(machine);
        self.stop_if_drained(machine);
    }

    fn carry_out(&mut self, machine: MachineId, output: Output) {
        match output {
            Output::Dispersal(dispersal) => self.disperse(machine, &dispersal),
            Output::Send { to, lane, frame } => self.send(machine, to, lane, frame),
            Output::Check { job, batches } if self.is_limited() => {
                if self.is_honest(machine) {
                    let quorum = self.witness.chain.epochs().current().quorum();
                    self.spread.reach(self.now(), &batches, quorum);
                }
                self.work_on(machine, Thread::Verifier, &batches.clone(), Job::Check { job, batches })
            }
            Output::Check { job, batches } => self.start_job(machine, Job::Check { job, batches }),
            Output::Code(job) if self.is_limited() => {
                self.work_on(machine, Thread::Verifier, &[], Job::Code(job))
            }
            Output::Code(job) => self.start_job(machine, Job::Code(job)),
            Output::Serve { peer, request } => self.start_job(machine, Job::Serve { peer, request }),
            Output::Ledger(job) => {
                match &job {
                    _ if !self.is_limited() => self.start_job(machine, Job::Ledger),
                    LedgerJob::Execute { batches, .. } => {
                        self.work_on(machine, Thread::Ledger, batches, Job::Ledger)
                    }
                    LedgerJob::Commit(_) => self.work_on(machine, Thread::Ledger, &[], Job::Ledger),
                }
                self.process(machine).ledger_jobs.push_back(job);
                let backlog = self.process(machine).ledger_jobs.len();
                let most = &mut self.machines[machine].ledger_backlog_max;
                *most = backlog.max(*most);
            }
            Output::Write { records, ticket } => {
                for record in &records {
                    match record {
                        Record::Abandoned(ids) => self.machines[machine].saved.abandoned.extend(ids),
                        Record::Commit(commit) if commit.handoff().is_some() => {
                            self.machines[machine].logged_handoff = Some(commit.clone());
                        }
                        _ => {}
                    }
                }
                if self.process(machine).writes.is_empty() {
                    self.start_job(machine, Job::Log);
                }
                self.process(machine).writes.push((records, ticket));
            }
            Output::Committed(commit) => self.committed(machine, &commit),
            Output::Dropped { batch, reason, sent } => self.dropped(machine, batch, reason, sent),
            Output::ReadSettled { token, verdict } => self.settle_reads(machine, token, verdict),
            Output::WantSnapshot { peers, is_needed } => {
                self.start_job(machine, Job::Download(DownloadInput::want(peers, is_needed)))
            }
            Output::Behind => self.start_job(machine, Job::Download(DownloadInput::Behind)),
            Output::Stored { peer, bytes } => {
                self.start_job(machine, Job::Download(DownloadInput::Reply { peer, bytes }))
            }
            Output::Reseated(seating) => {
                self.run_download(machine, DownloadInput::Reseated(seating.0.into()))
            }
            Output::Proved(epochs) => self.learn(machine, &epochs),
            Output::ProxiedRequest { .. } => {}
            Output::Halt(halt) => {
                if self.is_honest(machine) && !self.is_left_behind(machine, &halt.to_string()) {
                    self.enforce(machine, Err(Violation::Halted { reason: halt.to_string() }));
                }
                self.stop_by_itself(machine, halt.to_string());
            }
        }
    }

    pub(super) fn committed(&mut self, machine: MachineId, commit: &Commit) {
        let seal = Brief(&commit.certificate.statement);
        self.log(Detail::Events, format_args!("{machine} commits e{} {seal}", commit.epoch));
        let source = &self.machines[machine];
        let verdict = self.witness.saw_commit(source.validator, &source.saved, commit);
        self.enforce(machine, verdict);
        self.end_own_batches(machine, commit);
        let Some(last) = commit.headers().next_back() else { return };
        self.process(machine).height = last.height;
        if let Some(next) = &last.next_epoch {
            self.log(
                Detail::Events,
                format_args!("{machine} enters epoch {} ({})", next.number, next.protocol),
            );
            self.pin_members(machine);
            if self.epoch().config.model == FaultModel::Crash {
                self.retire_twins();
            }
        }
    }

    fn run_ledger(&mut self, machine: MachineId) {
        let process = self.process(machine);
        let job = process.ledger_jobs.pop_front().expect("each job has its turn on the agenda");
        if let Some(execution) = process.executor.run(job) {
            self.give(machine, Input::Executed(execution));
        }
    }

    fn run_log(&mut self, machine: MachineId) {
        let process = self.process(machine);
        let writes = mem::take(&mut process.writes);
        let appended =
            writes.iter().try_for_each(|(records, ticket)| process.writer.append(records, *ticket));
        process.unsynced.extend(writes.into_iter().flat_map(|(records, _)| records));
        match appended.and_then(|()| process.writer.finish()) {
            Ok(Some(ticket)) => self.confirm(machine, ticket),
            Ok(None) => {}
            Err(error) => self.disk_failed(machine, error.to_string()),
        }
    }

    fn confirm(&mut self, machine: MachineId, ticket: u64) {
        for record in mem::take(&mut self.process(machine).unsynced) {
            self.machines[machine].saved.add(&record);
            self.witness.saw_durable(self.machines[machine].validator, &record);
            self.overheard.saw_durable(&record);
        }
        self.log(Detail::Everything, format_args!("{machine} syncs write {ticket}"));
        self.give(machine, Input::Durable { ticket });
    }

    fn run_chores(&mut self, machine: MachineId) {
        let now = self.now();
        let process = self.process(machine);
        match process.chores.run(process.clock(now)) {
            Ok(next) => {
                let next =
                    process.true_time(next).max(now + WAKE_GAP_MIN) + self.dice.tail(self.setup.job_max);
                self.schedule(machine, next, Job::Chores);
                self.follow_up_download(machine);
            }
            Err(error) => self.disk_failed(machine, error.to_string()),
        }
    }

    fn run_download(&mut self, machine: MachineId, input: DownloadInput) {
        let now = self.now();
        let process = self.process(machine);
        match process.chores.download(process.clock(now), input) {
            Ok(()) => self.follow_up_download(machine),
            Err(error) => self.disk_failed(machine, error.to_string()),
        }
    }

    fn follow_up_download(&mut self, machine: MachineId) {
        for (peer, frame) in self.process(machine).chores.take_frames() {
            self.send(machine, Recipient::One(peer), Lane::Votes, frame);
        }
        if let Some(step) = self.process(machine).chores.take_import_step() {
            self.give(machine, Input::Import(step));
        }
        if self.process(machine).chores.take_progress() {
            self.give(machine, Input::Downloading);
        }
        if self.process(machine).chores.must_reopen() {
            self.log(Detail::Events, format_args!("{machine} has downloaded a snapshot"));
            self.machines[machine].downloads += 1;
            // The node starts a new engine within the same process, so it knows that the disk is current.
            self.machines[machine].vouched = self.process(machine).vouched || self.is_voting(machine);
            self.machines[machine].earlier_start = self.process(machine).engine.unused_start();
            self.machines[machine].process = None;
            self.restart(machine);
        }
    }

    /// Checks what an honest validator says of itself and its peers.
    pub fn inspect(&mut self, machine: MachineId) {
        let Some(status) = self.status(machine).filter(|_| self.is_honest(machine)) else { return };
        let EngineStatus { phase, buffered_bytes, peers, evidence, .. } = status;
        self.enforce(machine, check_buffers(&self.setup.budget(), self.setup.validators, &buffered_bytes));
        self.most_buffered_bytes = self.most_buffered_bytes.max(
            buffered_bytes
                .iter()
                .filter(|(owner, _)| owner != "pool" && owner != "pinned")
                .map(|(_, bytes)| bytes)
                .sum(),
        );
        let offenders = peers.iter().filter(|peer| peer.offences > 0).map(|peer| peer.validator);
        let mut accused = offenders.chain(evidence.iter().map(|evidence| evidence.first.signer));
        if let Some(accused) = accused.find(|&accused| !self.witness.faulty.contains(accused)) {
            self.enforce(machine, Err(Violation::FalseAccusation { accused }));
        }
        if phase != Phase::Voting {
            self.log(Detail::Events, format_args!("{machine} is {phase:?}"));
        }
    }

    /// False if the disk is quick, or its wait has just ended.
    fn begin_slow_sync(&mut self, machine: MachineId) -> bool {
        let (now, machine) = (self.now(), &mut self.machines[machine]);
        machine.is_syncing = !machine.is_syncing && !machine.sync_time.is_zero();
        if machine.is_syncing {
            machine.disk_hung_until = now + machine.sync_time;
        }
        machine.is_syncing
    }

    /// A disk is whole again once its validator has voted for a tick, by when its mark is written too.
    fn note_readmission(&mut self, machine: MachineId) {
        let epoch = self.process(machine).engine.epochs().current().config.number;
        let voting = self.machines[machine].saved.mark().epoch == epoch && self.is_voting(machine);
        let was_voting = mem::replace(&mut self.process(machine).was_voting, voting);
        if voting && was_voting && self.machines[machine].disk_hung_until + TICK < self.now() {
            self.machines[machine].forgetful = false;
        }
    }
}
