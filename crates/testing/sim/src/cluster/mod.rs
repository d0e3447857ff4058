//! A whole network in one thread: the fixture of every scenario and every seeded run.
//! A broken promise is a panic that names the time and the machine.

mod checks;
mod clients;
mod crowds;
mod failover;
mod faults;
mod gateway;
mod jobs;
mod lifecycle;
mod limited;
mod machine;
mod members;
mod programs;
mod progress;
mod schemers;
mod spread;
mod theft;
mod wires;

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
pub use clients::{Answer, Read};
pub use crowds::{Crowd, CrowdId, Figures, Tally, Usage};
pub use faults::Backup;
use machine::{Job, Process};
pub use machine::{Machine, MachineId};
pub use members::Change;
use switchyard_engine::budget::{Budget, usual_cap_bytes};
use switchyard_engine::{EngineStatus, Input, Phase};
use switchyard_protocol::Protocol;
use switchyard_types::{
    AccountId, Build, Committee, Epoch, FormatVersion, Genesis, Header, Height, NetworkId, TestKey,
    TestNetwork, Time, Timestamp, ValidatorId,
};
pub use theft::Theft;

use crate::agenda::Agenda;
use crate::hardware::{Downlink, Thread};
use crate::liars::Overheard;
use crate::*;

pub const ACCOUNTS: u32 = 12;
const OPENING_BALANCE: u64 = 1_000;
const GENESIS_TIME: Timestamp = Timestamp(1_800_000_000_000_000);

#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub validators: usize,
    /// So many of the last validators are no founders. They run from the start, and wait to be admitted.
    pub newcomers: usize,
    pub protocol: &'static str,
    /// That of the genesis. The validators upgrade an older one.
    pub version: FormatVersion,
    /// What the machines run at first.
    pub release: Build,
    /// The longest one-way delay between two machines.
    pub delay_max: Duration,
    /// Adds the distances between sites to that.
    pub map: Option<Map>,
    /// The longest that a sync, an execution or a signature check takes.
    pub job_max: Duration,
    pub segment_bytes: u32,
    pub snapshot_period: Duration,
    pub snapshot_every_transfers: u64,
    pub delta_every_transfers: u64,
    /// How long history is kept, if not for ever.
    pub retain: Option<Duration>,
    /// Gives the validators the smallest cap on buffers that they accept, in place of the default.
    pub is_cramped: bool,
    /// Each origin's share of the pool, so that a few validators can stand for many.
    pub share_bytes: Option<usize>,
    /// A liar runs the true engine, and so keeps to this too.
    pub interval_floor: Duration,
    /// No Byzantine module hears that its leader is late, so the backstop must do the deadline's work.
    pub is_gullible: bool,
    /// Limits every machine's processor and uplink, and has its admission queue refuse what the engine has no room for.
    pub hardware: Option<Hardware>,
}

impl Setup {
    pub fn new(protocol: &'static str, validators: usize) -> Self {
        Self {
            seed: 0,
            validators,
            newcomers: 0,
            protocol,
            version: FormatVersion::NEWEST,
            release: Build::THIS,
            delay_max: Duration::from_millis(20),
            job_max: Duration::from_millis(4),
            segment_bytes: 32 << 10,
            snapshot_period: Duration::from_secs(1),
            snapshot_every_transfers: 25,
            delta_every_transfers: u64::MAX,
            retain: None,
            map: None,
            is_cramped: false,
            share_bytes: None,
            interval_floor: switchyard_engine::INTERVAL_FLOOR,
            is_gullible: false,
            hardware: None,
        }
    }

    /// For runs under load: the hardware and the map make the delays, and there are no snapshots.
    pub fn on(hardware: Hardware, protocol: &'static str, validators: usize) -> Self {
        Self {
            hardware: Some(hardware),
            delay_max: Duration::ZERO,
            job_max: Duration::from_millis(1),
            segment_bytes: 16 << 20,
            snapshot_every_transfers: u64::MAX,
            ..Self::new(protocol, validators)
        }
    }

    /// The version is part of the network's id, and so of every later draw. This keeps a scenario that needs one exact history
    /// the same when a release adds a version.
    pub fn pinned(self) -> Self {
        let version = FormatVersion::V5;
        Self { version, release: Build { version, ..self.release }, ..self }
    }

    /// For a run whose members change. Under `raft`, version 4 is the last that lets them.
    pub fn changing(self) -> Self {
        if self.protocol == "raft" { Self { version: FormatVersion::V4, ..self } } else { self }
    }

    pub fn founders(&self) -> Committee {
        Committee::new(self.validators - self.newcomers)
    }

    pub fn budget(&self) -> Budget {
        let committee = Committee::new(self.validators);
        let least = Budget::new(0, committee).expect_err("nothing fits in no room").needed_bytes;
        let cap_bytes = if self.is_cramped { least } else { usual_cap_bytes(committee) };
        let budget = Budget::new(cap_bytes, committee).expect("the cap suffices");
        Budget { pool_bytes_per_peer: self.share_bytes.unwrap_or(budget.pool_bytes_per_peer), ..budget }
    }
}

enum Event {
    /// The receiver's processor pays the `cost`.
    Frame {
        from: ValidatorId,
        to: MachineId,
        frame: Bytes,
        cost: Duration,
    },
    Job {
        machine: MachineId,
        life: u64,
        job: Job,
    },
    Clients,
    Crowd(CrowdId),
    /// The thread loses its core, or with none the uplink stops, if the theft that `began` then goes on.
    Theft {
        machine: MachineId,
        thread: Option<Thread>,
        began: Time,
    },
}

pub struct Cluster {
    pub setup: Setup,
    pub genesis: Genesis,
    pub machines: Vec<Machine>,
    pub witness: Witness,
    pub overheard: Overheard,
    pub dice: Dice,
    /// The liars tell the truth while this is set.
    pub liars_rest: bool,
    /// Of an honest member's payment in the siege of a seeded run.
    pub longest_wait: Duration,
    /// The most that an honest validator has been seen to buffer, apart from batches.
    pub most_buffered_bytes: usize,
    network: Network,
    network_id: NetworkId,
    clients: clients::Clients,
    crowds: Vec<crowds::Paying>,
    /// For each machine that has ever been robbed, the theft that goes on and when it began.
    thefts: BTreeMap<MachineId, Option<(Theft, Time)>>,
    checks: checks::Checks,
    /// By machine, with room for twins. Empty on unlimited hardware.
    downlinks: Vec<Downlink>,
    usage: Usage,
    /// By machine, since the last measurement began.
    pub sent_bytes: BTreeMap<MachineId, u64>,
    pub received_bytes: BTreeMap<MachineId, u64>,
    spread: spread::Spread,
    agenda: Agenda<Event>,
    trace: Option<Trace>,
}

pub fn protocol(name: &str) -> Protocol {
    switchyard_modules::all().into_iter().find(|protocol| protocol.name == name).expect("a known protocol")
}

impl Cluster {
    /// Sets up the validators' disks and starts them all.
    pub fn start(setup: Setup, trace: Option<Trace>) -> Self {
        switchyard_crypto::remember_good_signatures();
        let (committee, model) = (Committee::new(setup.validators), protocol(setup.protocol).model);
        let keys = TestNetwork::new(0, ACCOUNTS, OPENING_BALANCE);
        let genesis = keys.genesis(setup.founders(), setup.protocol, model, GENESIS_TIME);
        let genesis = Genesis { version: setup.version.0.into(), ..genesis };
        let accounts: Vec<_> =
            (0..ACCOUNTS).filter_map(|account| genesis.account(AccountId(account))).collect();
        let machine = |validator| {
            let mut machine = Machine::new(validator, keys.key(TestKey::Validator(validator)), &accounts);
            machine.release = setup.release;
            machine
        };
        let mut dice = Dice::new(setup.seed);
        let machines_max = setup.validators + committee.liars_max();
        let downlinks = |its: Hardware| vec![Downlink::new(its.downlink_mbit, machines_max); machines_max];
        let mut cluster = Self {
            machines: committee.validators().map(machine).collect(),
            witness: Witness::new(&genesis, &accounts),
            overheard: Overheard::default(),
            liars_rest: false,
            longest_wait: Duration::ZERO,
            most_buffered_bytes: 0,
            network: Network::new(dice.fork(), machines_max, setup.delay_max, setup.map.clone()),
            network_id: genesis.id(),
            clients: clients::Clients::new(keys),
            crowds: Vec::new(),
            thefts: BTreeMap::new(),
            checks: Default::default(),
            downlinks: setup.hardware.map(downlinks).unwrap_or_default(),
            usage: Usage::default(),
            sent_bytes: BTreeMap::new(),
            received_bytes: BTreeMap::new(),
            spread: Default::default(),
            agenda: Agenda::new(),
            setup,
            genesis,
            dice,
            trace,
        };
        for machine in cluster.everyone() {
            cluster.set_up(machine);
            cluster.restart(machine);
        }
        cluster.agenda.at(Time(0), Event::Clients);
        cluster
    }

    pub fn now(&self) -> Time {
        self.agenda.now()
    }

    pub fn true_wall_clock(&self) -> Timestamp {
        Timestamp(GENESIS_TIME.0 + self.now().0)
    }

    pub fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    /// Runs until `done`, which is asked after every event, or for `limit`. Says whether it is done.
    pub fn run_until(&mut self, limit: Duration, mut done: impl FnMut(&Self) -> bool) -> bool {
        let end = self.now() + limit;
        while !done(self) {
            match self.agenda.advance(end) {
                Some(Event::Frame { from, to, frame, cost }) => {
                    self.charge_receipt(to, from, frame.len(), cost);
                    self.deliver(from, to, frame)
                }
                Some(Event::Job { machine, life, job }) if self.is_alive(machine, life) => {
                    self.run_job(machine, job)
                }
                Some(Event::Job { .. }) => {}
                Some(Event::Clients) => self.run_clients(),
                Some(Event::Crowd(crowd)) => self.run_crowd(crowd),
                Some(Event::Theft { machine, thread, began }) => self.run_theft(machine, thread, began),
                None => return false,
            }
        }
        true
    }

    /// Panics with every validator's state unless `done` comes true within `limit`.
    #[track_caller]
    pub fn expect(&mut self, what: &str, limit: Duration, mut done: impl FnMut(&Self) -> bool) {
        let end = self.now() + limit;
        while !done(self) {
            assert!(self.now() < end, "stalled: expected that {what} within {limit:?}\n{self}");
            self.run_for(Duration::from_millis(10));
        }
    }

    /// Expects the machines to be voting, and to have the newest block of now.
    #[track_caller]
    pub fn expect_voting(&mut self, machines: &[MachineId], limit: Duration) {
        let newest = Some(self.newest().height);
        let votes = |cluster: &Self, machine| cluster.height(machine) >= newest && cluster.is_voting(machine);
        let all_vote = |cluster: &Self| machines.iter().all(|&machine| votes(cluster, machine));
        self.expect(&format!("{machines:?} catch up and vote"), limit, all_vote);
    }

    /// The machines of all validators, without twins.
    pub fn everyone(&self) -> Vec<MachineId> {
        (0..self.setup.validators).collect()
    }

    /// All machines but these, twins included.
    pub fn others(&self, these: &[MachineId]) -> Vec<MachineId> {
        (0..self.machines.len()).filter(|machine| !these.contains(machine)).collect()
    }

    pub fn is_honest(&self, machine: MachineId) -> bool {
        !self.witness.faulty.contains(self.machines[machine].validator)
    }

    pub fn honest(&self) -> Vec<MachineId> {
        self.everyone().into_iter().filter(|&machine| self.is_honest(machine)).collect()
    }

    pub fn status(&self, machine: MachineId) -> Option<EngineStatus> {
        let process = self.machines[machine].process.as_ref()?;
        Some(process.engine.status(process.clock(self.now())))
    }

    pub fn is_voting(&self, machine: MachineId) -> bool {
        self.status(machine).is_some_and(|status| status.phase == Phase::Voting)
    }

    pub fn takes_submissions(&self, machine: MachineId) -> bool {
        self.machines[machine].process.as_ref().is_some_and(|process| process.engine.intake().is_ok())
    }

    /// Whether a batch submitted to the machine's running process is still neither committed nor dropped.
    pub fn owes_answer(&self, machine: MachineId) -> bool {
        self.machines[machine].process.as_ref().is_some_and(|process| process.gateway.owes_answer())
    }

    /// How far the machine's running process has committed.
    pub fn height(&self, machine: MachineId) -> Option<Height> {
        self.machines[machine].process.as_ref().map(|process| process.height)
    }

    /// What the machine's running process holds on disk.
    pub fn history(&mut self, machine: MachineId) -> switchyard_replica::History {
        self.process(machine).reader.history().clone()
    }

    /// The newest block that any validator has committed.
    pub fn newest(&self) -> &Header {
        self.witness.chain.newest()
    }

    /// The newest epoch that any validator has entered.
    pub fn epoch(&self) -> &Epoch {
        self.witness.chain.epochs().current()
    }

    /// The leader in the eyes of the validator that is furthest on.
    pub fn leader(&self) -> Option<MachineId> {
        let statuses = self.everyone().into_iter().filter_map(|machine| self.status(machine));
        let leaders = statuses.filter_map(|status| Some((status.epoch, status.round, status.leader?)));
        leaders.max().map(|(_, _, leader)| leader.index())
    }

    pub fn log(&mut self, detail: Detail, event: fmt::Arguments) {
        if let Some(trace) = &mut self.trace {
            trace.add(detail, self.agenda.now(), event);
        }
    }

    fn is_alive(&self, machine: MachineId, life: u64) -> bool {
        self.machines[machine].life == life && self.machines[machine].is_running()
    }

    fn process(&mut self, machine: MachineId) -> &mut Process {
        self.machines[machine].process.as_mut().expect("the process is running")
    }

    fn schedule(&mut self, machine: MachineId, time: Time, job: Job) {
        self.agenda.at(time, Event::Job { machine, life: self.machines[machine].life, job });
    }

    /// Queues an input for the machine's engine, if it is running.
    pub fn give(&mut self, machine: MachineId, input: Input) {
        if let Some(process) = &mut self.machines[machine].process {
            process.inbox.push(input);
            let soon = self.now() + self.dice.tail(self.setup.job_max / 4);
            self.wake_by(machine, soon);
        }
    }

    fn enforce(&self, machine: MachineId, verdict: Result<(), Violation>) {
        if let Err(violation) = verdict {
            panic!("machine {machine} at {:?}: {violation}", self.now() - Time(0));
        }
    }
}

impl fmt::Display for Cluster {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "at {:?} the newest block is {}", self.now() - Time(0), self.newest().height)?;
        for (id, machine) in self.machines.iter().enumerate() {
            write!(f, "  machine {id}{}: ", if self.is_honest(id) { "" } else { " (faulty)" })?;
            let Some(status) = self.status(id) else {
                writeln!(f, "down {}", machine.failure.as_deref().unwrap_or_default())?;
                continue;
            };
            let EngineStatus { phase, height, epoch, protocol, round, leader, voters, .. } = status;
            let leader = leader.map_or("none".into(), |leader| leader.to_string());
            write!(f, "{phase:?}, height {height}, epoch {epoch} ({protocol}), ")?;
            writeln!(f, "round {round}, leader {leader}, {voters} voters")?;
        }
        Ok(())
    }
}
