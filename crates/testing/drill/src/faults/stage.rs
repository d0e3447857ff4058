//! The validators' processes, and the recorded steps from which faults are made.

use std::io::Write;
use std::os::unix::process::ExitStatusExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use switchyard_harness::processes::Processes;
use switchyard_types::{FaultModel, Height, Time, ValidatorId};
use tokio::runtime::Handle;

use super::{Launch, Wiring};
use crate::record::{Event, Incident, IncidentKind, Metrics};
use crate::scene::Scene;

const POLL: Duration = Duration::from_millis(2);
/// Past every limit of the checker, so it only ends a drill that has failed.
const PATIENCE: Duration = Duration::from_secs(70);
/// More than were in flight when a stall began.
const FRESH_BLOCKS: u64 = 50;

pub struct Stage {
    pub scene: Arc<Scene>,
    pub runtime: Handle,
    pub rng: ChaCha8Rng,
    pub processes: Processes,
    pub launch: Launch,
    /// Only a drill with partitions has it.
    pub wiring: Option<Wiring>,
}

impl Stage {
    pub fn note(&self, began: Time, validators: &[ValidatorId], kind: IncidentKind) {
        let (span, validators) = (self.scene.recorder.since(began), validators.to_vec());
        let list: Vec<_> = validators.iter().map(ValidatorId::to_string).collect();
        // A panic here, as on a full disk, would leave the validators running.
        writeln!(std::io::stderr(), "{:7.2} s  {kind:?} {}", began.0 as f64 / 1e6, list.join(",")).ok();
        let honest = validators.iter().filter(|validator| self.scene.honest.contains(validator));
        *self.scene.victims.lock() = honest.copied().collect();
        for &validator in &validators {
            self.scene.machines[validator.index()].lock().pid = self.processes.pid(validator);
        }
        self.scene.recorder.note(Event::Incident(Incident { span, validators, kind }));
    }

    /// Does `step` to each, as one incident.
    fn each(
        &mut self,
        validators: &[ValidatorId],
        kind: IncidentKind,
        step: fn(&mut Processes, ValidatorId),
    ) {
        let began = self.scene.recorder.now();
        validators.iter().for_each(|validator| step(&mut self.processes, *validator));
        self.note(began, validators, kind);
    }

    /// Freezes them first, so that all stop at the same moment.
    pub fn kill(&mut self, validators: &[ValidatorId]) {
        let began = self.scene.recorder.now();
        validators.iter().for_each(|validator| self.processes.pause(*validator));
        validators.iter().for_each(|validator| self.processes.kill(*validator));
        self.note(began, validators, IncidentKind::Killed);
    }

    pub fn pause(&mut self, validators: &[ValidatorId]) {
        self.each(validators, IncidentKind::Paused, |processes, validator| processes.pause(validator));
    }

    pub fn resume(&mut self, validators: &[ValidatorId]) {
        self.each(validators, IncidentKind::Resumed, |processes, validator| processes.resume(validator));
    }

    /// Each of the `groups` then reaches only itself.
    pub fn cut_off<'a>(&mut self, groups: impl Iterator<Item = &'a [ValidatorId]>) {
        let (began, groups) = (self.scene.recorder.now(), Vec::from_iter(groups));
        groups.iter().zip(1..).for_each(|(group, side)| self.wiring().set_side(group, side));
        self.note(began, &groups.concat(), IncidentKind::CutOff);
    }

    pub fn reconnect(&mut self, validators: &[ValidatorId]) {
        let began = self.scene.recorder.now();
        self.wiring().set_side(validators, 0);
        self.note(began, validators, IncidentKind::Reconnected);
    }

    fn wiring(&self) -> &Wiring {
        self.wiring.as_ref().expect("it is installed for every fault that cuts")
    }

    pub fn start(&mut self, validators: &[ValidatorId]) -> Result<()> {
        let began = self.scene.recorder.now();
        for &validator in validators {
            let command = self.launch.command(validator, &self.processes.folder(validator));
            self.processes.start_as(validator, command)?;
        }
        self.note(began, validators, IncidentKind::Started);
        Ok(())
    }

    pub fn wait(&mut self, duration: Duration) -> Result<()> {
        let deadline = Instant::now() + duration;
        self.wait_until("time to pass", PATIENCE + duration, |_| Instant::now() >= deadline)
    }

    /// Meanwhile it records the validators that stop by themselves.
    pub fn wait_until(&mut self, what: &str, patience: Duration, done: impl Fn(&Self) -> bool) -> Result<()> {
        let deadline = Instant::now() + patience;
        loop {
            let now = self.scene.recorder.now();
            for exited in self.processes.reap() {
                let status =
                    exited.status.code().or(exited.status.signal().map(|signal| -signal)).unwrap_or(0);
                let kind = IncidentKind::Exited { status, last_line: exited.last_line };
                self.note(now, &[exited.validator], kind);
            }
            ensure!(!self.scene.interrupted.load(Ordering::Relaxed), "the drill was interrupted");
            if done(self) {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "waited {patience:.0?} for {what}");
            std::thread::sleep(POLL);
        }
    }

    pub fn await_votes(&mut self, validators: &[ValidatorId]) -> Result<()> {
        let since = self.scene.recorder.now();
        for &validator in validators {
            let is_gone = move |stage: &Self| stage.processes.pid(validator).is_none();
            let what = format!("validator {validator} to vote");
            self.wait_until(&what, PATIENCE, |stage| stage.scene.votes(validator, since) || is_gone(stage))?;
            if is_gone(self) {
                bail!("validator {validator} has stopped");
            }
        }
        Ok(())
    }

    /// Waits until every honest validator has started, whether or not it can vote.
    pub fn await_answers(&mut self) -> Result<()> {
        let since = self.scene.recorder.now();
        self.wait_until("every validator to answer", PATIENCE, |Self { scene, .. }| {
            let sampled = |validator: &ValidatorId| {
                scene.machines[validator.index()].lock().metrics.as_ref().map(|(at, _)| *at)
            };
            scene.honest.iter().all(|validator| sampled(validator) > Some(since))
        })
    }

    pub fn await_height(&mut self, height: Height) -> Result<()> {
        self.wait_until(&format!("block {height}"), PATIENCE, |stage| stage.height() >= height)
    }

    /// Waits until the chain is growing.
    pub fn await_block(&mut self) -> Result<()> {
        self.await_height(Height(self.height().0 + FRESH_BLOCKS))
    }

    pub fn height(&self) -> Height {
        self.scene.tip.lock().height
    }

    /// What the first honest validator that is ready says.
    fn hearsay<T>(&self, say: impl Fn(&Metrics) -> Option<T>) -> Option<T> {
        self.scene.honest.iter().find_map(|validator| {
            let machine = self.scene.machines[validator.index()].lock();
            machine
                .metrics
                .as_ref()
                .filter(|(_, metrics)| metrics.ready)
                .and_then(|(_, metrics)| say(metrics))
        })
    }

    pub fn protocol(&self) -> String {
        let founding = || self.scene.client.network().genesis.protocol.clone();
        self.hearsay(|metrics| Some(metrics.protocol.clone())).unwrap_or_else(founding)
    }

    pub fn model(&self) -> FaultModel {
        crate::run::model_of(&self.protocol()).unwrap_or(FaultModel::Byzantine)
    }

    /// How many honest validators may fail beside the liars.
    pub fn failures_max(&self, model: FaultModel) -> usize {
        self.scene.honest.len().saturating_sub(self.scene.committee().quorum(model))
    }

    /// The leader if it is honest, and then honest validators drawn from the seed.
    pub fn victims(&mut self, count: usize) -> Vec<ValidatorId> {
        let (leader, mut victims) = (self.hearsay(|metrics| metrics.leader), self.scene.honest.clone());
        victims.shuffle(&mut self.rng);
        victims.sort_by_key(|validator| Some(*validator) != leader);
        victims.truncate(count);
        victims
    }
}
