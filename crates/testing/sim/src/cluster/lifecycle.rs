//! Starting and stopping processes.

use std::time::Duration;

use switchyard_engine::{Config, Engine, Input};
use switchyard_replica::{Disks, Memory, Replica, Settings};
use switchyard_types::{AccountId, EpochNumber, Height, Recovered, Step, Time, Timestamp};

use super::gateway::Gateway;
use super::{ACCOUNTS, Cluster, Job, Machine, MachineId, Process};
use crate::{Detail, Funds, Violation};

impl Cluster {
    pub(super) fn set_up(&mut self, machine: MachineId) {
        switchyard_replica::set_up(&self.disks(machine), &self.genesis).expect("the disks are new");
    }

    /// Starts the machine's validator on whatever its disks hold, unless it is running.
    pub fn restart(&mut self, machine: MachineId) {
        if self.machines[machine].is_running() {
            return;
        }
        let Replica { recovered, executor, writer, reader, chores } = match self.open(machine) {
            Ok(replica) => replica,
            Err(error) => return self.disk_failed(machine, error),
        };
        let (height, amnesia) =
            (recovered.tip.header.height, recovered.amnesia.as_deref().unwrap_or("intact"));
        self.log(Detail::Events, format_args!("{machine} starts at height {height}, {amnesia}"));
        let (witnessed, found) = (self.epoch().config.number, recovered.epochs.current().config.number);
        let logged = self.machines[machine].logged_handoff.take();
        let unwitnessed = logged.filter(|last| last.epoch == witnessed && found > witnessed);
        if let Some(last) = &unwitnessed {
            let Machine { validator, saved, .. } = &self.machines[machine];
            let verdict = self.witness.saw_commit(*validator, saved, last);
            self.enforce(machine, verdict);
        }
        self.enforce(machine, self.check_recovered(machine, &recovered));
        self.machines[machine].saved.adopt(&recovered);
        self.machines[machine].failure = None;
        self.machines[machine].life += 1;
        let Machine { data_disk, epochs_disk, .. } = &self.machines[machine];
        let memory = Memory::open(&Disks::memory(data_disk, epochs_disk), &self.genesis)
            .expect("its reads do not fail");
        let config = self.config(machine);
        let vouched = config.vouched;
        let mut engine = Engine::new(Time(0), config, recovered);
        if let Some(epochs) = memory.epochs() {
            engine.handle(Time(0), Input::Remembered(Box::new(epochs)));
        }
        self.machines[machine].process = Some(Process {
            vouched,
            gateway: Gateway::new(self.setup.budget().clients_bytes),
            limited: None,
            schemer: None,
            pinned: engine.epochs().clone(),
            engine,
            memory,
            remembered: EpochNumber(0),
            executor,
            writer,
            reader,
            chores,
            started: self.now(),
            paused_since: None,
            inbox: Vec::new(),
            wake: None,
            ledger_jobs: Default::default(),
            writes: Vec::new(),
            unsynced: Vec::new(),
            links: vec![0; self.setup.validators],
            reads: Default::default(),
            height,
            was_voting: false,
        });
        if self.is_limited() {
            self.limit(machine);
        }
        unwitnessed.into_iter().for_each(|last| self.committed(machine, &last));
        self.wake_by(machine, self.now());
        self.start_scheming(machine);
        self.schedule(machine, self.now() + Duration::from_secs(1), Job::Tick);
        self.schedule(machine, self.now(), Job::Chores);
        self.links_changed();
    }

    /// Cuts the power of every honest machine, and checks all that a start would find on its disk.
    pub fn audit(&mut self) {
        for machine in self.honest() {
            self.inspect(machine);
            self.cut_power(machine);
            self.mend_disk(machine);
            let replica = self.open(machine).unwrap_or_else(|error| panic!("machine {machine}: {error}"));
            self.enforce(machine, self.check_recovered(machine, &replica.recovered));
            let height = replica.recovered.tip.header.height;
            let ids: Vec<_> = (0..ACCOUNTS).map(AccountId).collect();
            let accounts = replica.reader.accounts_at(&ids, height).expect("the newest state can be read");
            let funds =
                accounts.into_iter().map(|account| Funds::of(&account.expect("no account is ever closed")));
            self.enforce(machine, self.witness.books.check_accounts(height, &Vec::from_iter(funds)));
        }
    }

    /// Whether the machine can read every block from its disk. Those that it reads must be the true ones.
    pub fn holds_all_history(&mut self, machine: MachineId) -> bool {
        let history = self.process(machine).reader.history().clone();
        let mut next = Height(1);
        for commit in history.commits_from(next) {
            let Ok(commit) = commit else { return false };
            for block in commit.steps.iter().flat_map(Step::blocks) {
                let is_true = self.witness.chain.headers().get(next.0 as usize) == Some(&block.header)
                    && block.tree().root() == block.header.entries_root;
                self.enforce(machine, is_true.then_some(()).ok_or(Violation::BrokenChain { height: next }));
                next = next.next();
            }
        }
        history.oldest() == Height(1)
    }

    #[track_caller]
    pub fn expect_all_history(&mut self, machine: MachineId, limit: Duration) {
        let end = self.now() + limit;
        while !self.holds_all_history(machine) {
            assert!(
                self.now() < end,
                "stalled: expected {machine} to hold every block within {limit:?}\n{self}"
            );
            self.run_for(Duration::from_secs(1));
        }
    }

    pub(super) fn disk_failed(&mut self, machine: MachineId, error: String) {
        let Machine { failing, damaged, .. } = self.machines[machine];
        assert!(
            failing || damaged || self.is_left_behind(machine, &error),
            "machine {machine} stopped on a working disk: {error}"
        );
        self.stop_by_itself(machine, error);
    }

    /// Whether the `reason` for which the machine stops is that its release is outdated, and that is true.
    pub fn is_left_behind(&self, machine: MachineId, reason: &str) -> bool {
        let verdict = self.machines[machine].release.require(self.epoch().version);
        verdict.is_err_and(|outdated| outdated.to_string() == reason)
    }

    pub(super) fn stop_by_itself(&mut self, machine: MachineId, reason: String) {
        self.log(Detail::Events, format_args!("{machine} stops: {reason}"));
        self.machines[machine].process = None;
        self.machines[machine].failure = Some(reason);
        self.links_changed();
    }

    pub(super) fn wall_clock(&self, machine: MachineId) -> Timestamp {
        Timestamp(self.true_wall_clock().0.saturating_add_signed(self.machines[machine].skew_us))
    }

    pub(super) fn disks(&self, machine: MachineId) -> Disks {
        let Machine { data_disk, mark_disk, life, .. } = &self.machines[machine];
        let disks = Disks::memory(data_disk, mark_disk);
        Disks { fresh_token: disks.fresh_token ^ (machine as u64) << 48 ^ life << 32, ..disks }
    }

    fn open(&self, machine: MachineId) -> Result<Replica, String> {
        let protocols: Vec<_> =
            switchyard_modules::all().iter().map(|module| (module.name, module.model)).collect();
        let settings = Settings {
            name_pages_per_run: 1,
            release: self.machines[machine].release,
            me: self.machines[machine].validator,
            segment_bytes: self.setup.segment_bytes,
            snapshot_every_transfers: self.setup.snapshot_every_transfers,
            delta_every_transfers: self.setup.delta_every_transfers,
            retain: self.setup.retain,
            snapshot_period: self.setup.snapshot_period,
            ..Settings::default()
        };
        let accounts = || self.machines[machine].opening_accounts.iter().copied();
        switchyard_replica::open(&self.disks(machine), &self.genesis, accounts, &protocols, settings)
            .map_err(|error| error.to_string())
    }

    fn config(&mut self, machine: MachineId) -> Config {
        Config {
            me: self.machines[machine].validator,
            key: self.machines[machine].key.clone(),
            release: self.machines[machine].release,
            protocols: if self.setup.is_gullible {
                crate::gullible::protocols()
            } else {
                switchyard_modules::all()
            },
            budget: self.setup.budget(),
            proposal_interval_min: Duration::ZERO,
            interval_floor: self.setup.interval_floor,
            verifiers: (1 + self.dice.below(3))
                .max(self.setup.hardware.map_or(0, |its| its.cores as usize / 2)),
            nonce: u128::from_le_bytes(self.dice.bytes()),
            earlier_start: self.machines[machine]
                .earlier_start
                .take()
                .map(|id| (id, std::time::Duration::ZERO)),
            secret: machine as u128,
            vouched: std::mem::take(&mut self.machines[machine].vouched),
            trusts_backups: false,
            wall_clock: self.wall_clock(machine),
        }
    }

    fn check_recovered(&self, machine: MachineId, recovered: &Recovered) -> Result<(), Violation> {
        let tip = &recovered.tip.header;
        if self.witness.chain.headers().get(tip.height.0 as usize) != Some(tip) {
            return Err(Violation::BrokenChain { height: tip.height });
        }
        match &recovered.amnesia {
            _ if self.machines[machine].is_harmed() => Ok(()),
            Some(reason) => Err(Violation::FalseAmnesia { reason: reason.clone() }),
            None => self.machines[machine].saved.check_recovered(recovered),
        }
    }
}
