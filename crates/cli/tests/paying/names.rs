//! Names over days, on a network that prunes. To let days pass, every process stops, and starts again with its
//! clock ahead.

use std::process::{Command, Stdio};
use std::time::Duration;

use futures_util::future::join_all;
use switchyard_client::{Cause, Client, Network, Options, now};
use switchyard_harness::processes::Processes;
use switchyard_harness::testnet::Spec;
use switchyard_types::*;

use crate::fixture::{Folder, Net, Ran, number};

const DAY: Duration = Duration::from_secs(24 * 3600);
const OPENING: u64 = 10_000_000;
const PAYERS: u32 = 3_000;

struct Calendar {
    net: Net,
    /// How far the clocks are ahead.
    ahead: Duration,
}

impl Calendar {
    /// Starts at the next noon, so that no test runs into a midnight.
    fn start() -> Self {
        let (folder, mut spec) =
            (Folder::new(), Spec::local(4, PAYERS + 10, "pbft", FaultModel::Byzantine).unwrap());
        (spec.test.opening_balance, spec.prune_after_seconds) = (OPENING, 600.try_into().ok());
        let network = spec.write(&folder.path("")).unwrap();
        let mut rustc = Command::new("rustc");
        rustc.args(["--edition=2024", "--crate-type=cdylib", "tests/paying/clock.rs", "-o"]);
        assert!(rustc.arg(folder.path("clock.so")).status().unwrap().success());
        let processes =
            Processes::new(env!("CARGO_BIN_EXE_switchyard").as_ref(), &folder.path(""), network.committee());
        let mut calendar = Self { net: Net { processes, folder }, ahead: Duration::ZERO };
        calendar.pass(DAY + DAY / 2 - Duration::from_secs(now().0 / 1_000_000 % DAY.as_secs()));
        calendar
    }

    fn command(&self, line: &str) -> Command {
        let mut command = self.net.folder.command(line);
        command.env("LD_PRELOAD", self.net.folder.path("clock.so"));
        command.env("CLOCK_AHEAD_SECONDS", self.ahead.as_secs().to_string());
        command
    }

    fn spawn(&self, line: &str) -> std::process::Child {
        self.command(line).arg("--json").stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap()
    }

    fn run(&self, line: &str) -> Ran {
        Ran::of(self.spawn(line))
    }

    fn balance(&self, account: u32) -> u64 {
        number(&self.run(&format!("balance {account}")).done()["balance"])
    }

    fn pass(&mut self, span: Duration) {
        self.net.processes.kill_all();
        self.ahead += span;
        self.start_all();
    }

    fn start_all(&mut self) {
        for validator in (0..4).map(ValidatorId) {
            let config = self.net.processes.folder(validator).join("config.toml");
            let command = self.command(&format!("node --config {}", config.display()));
            self.net.processes.start_as(validator, command).unwrap();
        }
        self.net.start_all();
    }

    fn write_file(&self, name: &str, lines: impl IntoIterator<Item = (u32, u32, u64)>) {
        let rows: String =
            lines.into_iter().map(|(from, to, amount)| format!("{from},{to},{amount}\n")).collect();
        self.net.folder.write(name, &format!("from,to,amount\n{rows}"));
    }

    /// Lets nine days pass, busy enough that every validator prunes all that there was before.
    fn pass_nine_days(&mut self) {
        self.write_file("others.csv", (0..260_000).map(|_| (8, 9, 1)));
        let newest = self.run("transfer --from 8 --to 9 --amount 1").done()["height"].clone();
        for _ in 0..4 {
            self.pass(2 * DAY);
            self.run("submit others.csv --results others-results.csv").done();
        }
        self.pass(DAY);
        self.run("transfer --from 8 --to 9 --amount 1").done();
        for validator in 0..4 {
            self.await_answer(&format!("block {newest} --validator {validator}"), |ran| {
                ran.json["error"] == "pruned"
            });
        }
    }

    fn await_answer(&self, line: &str, is_wanted: impl Fn(&Ran) -> bool) {
        let tries = (0..1200).inspect(|_| std::thread::sleep(Duration::from_millis(100)));
        assert!(tries.map(|_| self.run(line)).any(|ran| is_wanted(&ran)), "{:?}", self.run(line));
    }
}

/// One payer has most of the lines, and every thousandth of them is more than it has.
fn wages() -> impl Iterator<Item = (u32, u32, u64)> {
    let many_lines = (0..400_000).map(|line| (3, 4, if line % 1000 == 0 { 2 * OPENING } else { 1 }));
    (10..10 + PAYERS).map(|payer| (payer, 4, 1)).chain(many_lines)
}

#[test]
fn nine_days_later_on_a_network_that_prunes_nothing_pays_twice_and_a_killed_job_finishes() {
    const PAID: u64 = PAYERS as u64 + 400_000 - 400;
    let mut calendar = Calendar::start();
    let key = crate::new_key(&calendar.net.folder, "new.key");
    let commands = [
        "transfer --from 1 --to 2 --amount 1050 --name invoice-17".into(),
        format!("transfer --from 1 --to 2 --amount {OPENING} --name too-much"),
        format!("account open --public-key {key} --member 0 --name till"),
    ];
    let firsts = commands.each_ref().map(|line| calendar.run(line));
    assert_eq!(firsts.each_ref().map(|first| first.exit), [0, 1, 0]);
    calendar.write_file("wages.csv", wages());
    let mut job = calendar.spawn("submit wages.csv --name wages --results cut.csv");
    while calendar.balance(3) == OPENING {}
    calendar.net.processes.kill_all();
    job.kill().unwrap();
    job.wait().unwrap();
    calendar.pass(Duration::from_secs(120));
    let paid_before = calendar.balance(4) - OPENING;
    assert!(paid_before < PAID, "the job had finished");

    calendar.pass_nine_days();
    let days = |ran: &Ran| ran.json["time"].as_str().unwrap()[..10].parse::<jiff::civil::Date>().unwrap();
    let today = days(&calendar.run("transfer --from 1 --to 9 --amount 1 --name invoice-18"));
    assert_eq!((today - days(&firsts[0])).get_days(), 9);
    let check_reruns = |calendar: &Calendar, options: &str| {
        for (line, first) in commands.iter().zip(&firsts) {
            let again = calendar.run(&format!("{line} {options}"));
            assert_eq!((again.exit, &again.json["repeat"]), (first.exit, &true.into()), "{again:?}");
            for field in ["id", "status", "height", "index", "time", "account", "transfers"] {
                assert_eq!(again.json[field], first.json[field], "{line}");
            }
        }
        calendar
            .run(&format!("transfer --from 1 --to 2 --amount 1051 --name invoice-17 {options}"))
            .fails(1, "other contents");
        calendar
            .run(&format!("receipt --from 1 --name invoice-17 {options}"))
            .fails(1, "it is final in block");
        assert_eq!(
            calendar.run(&format!("receipt --from 1 --name unused {options}")).json["error"],
            "not_found"
        );
        assert_eq!(calendar.balance(2), OPENING + 1050);
    };
    check_reruns(&calendar, "");

    calendar.write_file(
        "changed.csv",
        wages().map(|(from, to, amount)| (if from == 2_000 { 5 } else { from }, to, amount)),
    );
    calendar.run("submit changed.csv --name wages").fails(1, "other contents");
    assert_eq!(calendar.balance(4), OPENING + paid_before);
    let finished = calendar.run("submit wages.csv --name wages --results finished.csv");
    let counts = ["settled", "refused"].map(|count| number(&finished.json[count]));
    assert_eq!((finished.exit, counts), (1, [PAID, 400]));
    assert!(number(&finished.json["repeats"]) >= paid_before);

    let wiped = ValidatorId(3);
    calendar.net.processes.kill_all();
    std::fs::remove_dir_all(calendar.net.processes.folder(wiped).join("data")).unwrap();
    calendar.start_all();
    calendar.await_answer("balance 2 --validator 3", |ran| ran.exit == 0);
    check_reruns(&calendar, "--validator 3");
    calendar.run("submit wages.csv --name wages --results again.csv --validator 3");
    assert!(calendar.net.folder.read("again.csv") == calendar.net.folder.read("finished.csv"));
    assert_eq!(calendar.balance(4), OPENING + PAID);
}

#[test]
fn a_changed_file_sends_nothing_whichever_payer_it_shares_with_the_first() {
    let calendar = Calendar::start();
    calendar.write_file("first.csv", [(PAYERS, 4, 1)]);
    calendar.run("submit first.csv --name wages").done();
    calendar.write_file("changed.csv", (10..=PAYERS).map(|payer| (payer, 4, 1)));
    calendar.run("submit changed.csv --name wages").fails(1, "other contents");
    assert_eq!(calendar.balance(4), OPENING + 1);
}

/// Accounts 0 and 4 are at one member.
#[test]
fn an_account_that_is_out_of_names_is_told_so_and_stops_nobody_else() {
    let mut calendar = Calendar::start();
    let client =
        || Client::new(Network::load(&calendar.net.folder.path("")).unwrap(), Options::default()).unwrap();
    let results = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = client();
        let key = client.network().genesis.test.unwrap().key(TestKey::Account(AccountId(4)));
        let junk = |number: u32| {
            let nothing =
                Transfer { from: AccountId(4), to: AccountId(5), amount: 0, reference: String::new() };
            let name = Some(Name { label: format!("junk {number}"), part: 0, job: [0; 16] });
            let id = SubmissionId::new(
                now() + calendar.ahead,
                &std::array::from_fn(|i| u128::from(number).to_be_bytes()[i + 6]),
            );
            Submission::sign(
                client.network_id(),
                &key,
                Content { id, name, action: Action::Transfers(vec![nothing]) },
            )
        };
        let mut results = Vec::new();
        for first in (0..10_100).step_by(1010) {
            let submissions: Vec<_> = (first..first + 1010).map(junk).collect();
            results.extend(join_all(submissions.iter().map(|junk| client.submit(junk, None))).await);
        }
        results
    });
    let refusals: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    assert!(
        refusals.len() == 100 && refusals.iter().all(|error| error.is_refusal(Cause::OutOfNames)),
        "{refusals:?}"
    );

    let transfer = "transfer --from 4 --to 5 --amount 1 --name rent";
    let refused = calendar.run(transfer);
    refused.fails(1, "no further name before midnight UTC");
    assert_eq!(refused.json["error"], "out_of_names");
    calendar.write_file("pay.csv", [(4, 6, 1), (0, 6, 10)]);
    calendar.run("submit pay.csv --name wages").fails(1, "1 not sent");
    calendar.run("transfer --from 0 --to 5 --amount 1 --name rent").done();
    calendar.run("account freeze 4 --name stop").done();
    calendar.run("account unfreeze 4 --name go-on").done();

    calendar.pass(DAY);
    calendar.run(transfer).done();
    calendar.run("submit pay.csv --name wages").done();
    assert_eq!(calendar.balance(6), OPENING + 11);
}
