//! A network on which days pass: every process stops, and starts again with its clock ahead.

use std::num::NonZero;
use std::process::{Command, Stdio};
use std::time::Duration;

use switchyard_client::now;
use switchyard_harness::testnet::Spec;
use switchyard_types::*;

use crate::fixture::{Net, Ran, number};

pub const DAY: Duration = Duration::from_secs(24 * 3600);
pub const OPENING: u64 = 10_000_000;
/// There are so many accounts after the first ten.
pub const PAYERS: u32 = 3_000;

pub struct Calendar {
    pub net: Net,
    /// How far the clocks are ahead.
    pub ahead: Duration,
    /// Files whose every read fails, in processes that start from now on.
    pub unreadable: Vec<String>,
    /// It stays down when the others start.
    pub absent: Option<ValidatorId>,
}

impl Calendar {
    /// Starts at the next noon, so that no test runs into a midnight.
    pub fn start(prune_after_seconds: Option<u64>) -> Self {
        let mut spec = Spec::local(4, PAYERS + 10, "pbft", FaultModel::Byzantine).unwrap();
        (spec.test.opening_balance, spec.prune_after_seconds) =
            (OPENING, prune_after_seconds.and_then(NonZero::new));
        let mut calendar = Self::of(Net::write(&spec));
        calendar.pass(DAY + DAY / 2 - Duration::from_secs(now().0 / 1_000_000 % DAY.as_secs()));
        calendar
    }

    /// Starts nothing.
    pub fn of(net: Net) -> Self {
        let mut rustc = Command::new("rustc");
        rustc.args(["--edition=2024", "--crate-type=cdylib", "tests/paying/preload.rs", "-o"]);
        assert!(rustc.arg(net.folder.path("preload.so")).status().unwrap().success());
        Self { net, ahead: Duration::ZERO, unreadable: Vec::new(), absent: None }
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = self.net.folder.command(line);
        command.env("LD_PRELOAD", self.net.folder.path("preload.so"));
        command.env("CLOCK_AHEAD_SECONDS", self.ahead.as_secs().to_string());
        command.env("UNREADABLE", self.unreadable.join(" "));
        command
    }

    pub fn spawn(&self, line: &str) -> std::process::Child {
        self.command(line).arg("--json").stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap()
    }

    pub fn run(&self, line: &str) -> Ran {
        Ran::of(self.spawn(line))
    }

    pub fn balance(&self, account: u32) -> u64 {
        number(&self.run(&format!("balance {account}")).done()["balance"])
    }

    pub fn pass(&mut self, span: Duration) {
        self.net.processes.kill_all();
        self.ahead += span;
        self.start_all();
    }

    pub fn start_all(&mut self) {
        let absent = self.absent;
        (0..4).map(ValidatorId).filter(|one| Some(*one) != absent).for_each(|one| self.start_one(one));
        if absent.is_some() { self.net.await_running() } else { self.net.start_all() }
    }

    pub fn start_one(&mut self, validator: ValidatorId) {
        let config = self.net.processes.folder(validator).join("config.toml");
        let command = self.command(&format!("node --config {}", config.display()));
        self.net.processes.start_as(validator, command).unwrap();
    }

    pub fn write_file(&self, name: &str, lines: impl IntoIterator<Item = (u32, u32, u64)>) {
        let rows: String =
            lines.into_iter().map(|(from, to, amount)| format!("{from},{to},{amount}\n")).collect();
        self.net.folder.write(name, &format!("from,to,amount\n{rows}"));
    }

    /// Lets two days pass, and then has enough paid for the next snapshot to be due.
    pub fn pass_busy_days(&mut self) {
        self.pass(2 * DAY);
        self.write_file("others.csv", (0..260_000).map(|_| (8, 9, 1)));
        self.run("submit others.csv --results others-results.csv").done();
    }

    pub fn await_answer(&self, line: &str, is_wanted: impl Fn(&Ran) -> bool) {
        let tries = (0..1200).inspect(|_| std::thread::sleep(Duration::from_millis(100)));
        assert!(tries.map(|_| self.run(line)).any(|ran| is_wanted(&ran)), "{:?}", self.run(line));
    }
}
