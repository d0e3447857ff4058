//! Recoveries among wrong clocks.

use std::fs;
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use switchyard_client::{Cause, Client, Network, Options};
use switchyard_harness::testnet::Spec;
use switchyard_types::*;
use tokio::runtime::Runtime;

use crate::fixture::*;
use crate::given_up::{ALL, copy};
use crate::recovery::{approve, await_stall_from};

/// The clock of a machine that is put back from an image shows the time of the backups.
const IMAGE: i64 = -600;

/// A network whose backups are ten minutes old, and hold one payment.
struct Aged {
    net: Net,
    runtime: Runtime,
}

impl Aged {
    fn start() -> Self {
        let mut spec = Spec::local(4, 100, "pbft", FaultModel::Byzantine).unwrap();
        (spec.test.opening_balance, spec.time.0) =
            (1000, spec.time.0.saturating_add_signed(IMAGE * 1_000_000));
        let mut aged = Self { net: Net::write(&spec), runtime: Runtime::new().unwrap() };
        let mut rustc = Command::new("rustc");
        rustc.args(["--edition=2024", "--crate-type=cdylib", "tests/paying/preload.rs", "-o"]);
        assert!(rustc.arg(aged.net.folder.path("preload.so")).status().unwrap().success());
        ALL.into_iter().for_each(|validator| aged.launch(validator, IMAGE));
        aged.net.folder.await_status(|status| status["voters"] == 4);
        aged.run_at(IMAGE, "transfer --from 0 --to 1 --amount 1").done();
        ALL.into_iter()
            .for_each(|its| _ = aged.run_at(IMAGE, &format!("balance 1 --validator {its}")).done());
        aged.back_up();
        aged
    }

    /// Restarts them all with right clocks.
    fn back_up(&mut self) {
        self.net.processes.kill_all();
        for validator in ALL {
            let backup = format!("backup-{validator}");
            fs::remove_dir_all(self.net.folder.path(&backup)).ok();
            copy(&self.net.folder, &format!("validator-{validator}/data"), &backup);
        }
        self.net.start_all();
    }

    fn command(&self, ahead_seconds: i64, line: &str) -> Command {
        let mut command = self.net.folder.command(line);
        command.env("LD_PRELOAD", self.net.folder.path("preload.so")).env("UNREADABLE", "");
        command.env("CLOCK_AHEAD_SECONDS", ahead_seconds.to_string());
        command
    }

    fn run_at(&self, ahead_seconds: i64, line: &str) -> Ran {
        let mut command = self.command(ahead_seconds, line);
        Ran::of(command.arg("--json").stdin(Stdio::null()).stdout(Stdio::piped()).spawn().unwrap())
    }

    fn run(&self, line: &str) -> Ran {
        self.net.folder.run(line)
    }

    fn launch(&mut self, validator: u16, ahead_seconds: i64) {
        let command =
            self.command(ahead_seconds, &format!("node --config validator-{validator}/config.toml"));
        self.net.processes.start_as(ValidatorId(validator), command).unwrap();
    }

    fn sign(&self, client: &Client, amount: u64) -> Submission {
        let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount, reference: String::new() };
        // An id is dated by the newest block, if that is ahead.
        self.runtime.block_on(client.latest_header()).unwrap();
        client.sign(&self.payers_key(), None, Action::Transfers(vec![transfer]))
    }

    /// Pays account 1, and waits until these validators have the block.
    fn pay(&self, amount: u64, holders: &[u16]) -> Submission {
        let client = self.client();
        let payment = self.sign(&client, amount);
        self.runtime.block_on(client.submit(&payment, None)).unwrap();
        holders.iter().for_each(|its| _ = self.run(&format!("balance 1 --validator {its}")).done());
        payment
    }

    fn payers_key(&self) -> SecretKey {
        self.client().network().genesis.test.unwrap().key(TestKey::Account(AccountId(0)))
    }

    fn put_block_time_ahead(&mut self) {
        self.net.processes.kill_all();
        ALL.into_iter().for_each(|validator| self.launch(validator, 600));
        self.net.folder.await_status(|status| status["voters"] == 4);
        self.run_at(600, "transfer --from 0 --to 2 --amount 1").done();
        self.run_at(600, "transfer --from 0 --to 2 --amount 1").done();
        ALL.into_iter().for_each(|its| _ = self.run_at(600, &format!("balance 1 --validator {its}")).done());
    }

    fn client(&self) -> Client {
        let _inside = self.runtime.enter();
        Client::new(Network::load(&self.net.folder.path("")).unwrap(), Options::default()).unwrap()
    }

    /// Stops all, and starts the last validators on their backups, with these clocks and no memory of any recovery.
    fn restore(&mut self, clocks: &[i64]) {
        self.net.processes.kill_all();
        let restored = &ALL[ALL.len() - clocks.len()..];
        for (&validator, &clock) in restored.iter().zip(clocks) {
            let (folder, data) = (&self.net.folder, format!("validator-{validator}/data"));
            fs::remove_dir_all(folder.path(&data)).unwrap();
            fs::remove_file(folder.path(format!("validator-{validator}/epochs"))).ok();
            copy(folder, &format!("backup-{validator}"), &data);
            self.launch(validator, clock);
        }
        await_stall_from(&self.net.folder, restored, &json!(1));
    }

    /// Returns once the validators have heard each other's clocks, and their median is `ahead_seconds`.
    fn await_median(&self, validators: &[u16], ahead_seconds: i64) {
        let client = self.client();
        let has_heard = |validator: &u16| {
            let overview = self.runtime.block_on(client.overview(ValidatorId(*validator))).unwrap();
            let lead = (overview.wall_time.0 as i64 - switchyard_client::now().0 as i64) / 1_000_000;
            (lead - ahead_seconds).abs() < 30
        };
        self.net.folder.await_status(|_| validators.iter().all(has_heard));
    }

    fn propose(&self, file: &str) -> Value {
        self.run(&format!("recover propose {file} --accept-loss --next-account 100")).done()
    }

    fn recover(&self, file: &str) {
        self.propose(file);
        self.run(&format!("recover show {file}")).done();
        approve(&self.net.folder, &format!("recover approve {file}"));
        self.run(&format!("recover submit {file}")).done();
    }

    /// One slow clock makes validators that have just started hold their block time back.
    fn await_hold(&self, validators: &[u16]) {
        let client = self.client();
        let holds = |validator: &u16| {
            let overview = self.runtime.block_on(client.overview(ValidatorId(*validator))).unwrap();
            (overview.wall_time - overview.network_time).as_secs() > 300
        };
        self.net.folder.await_status(|_| validators.iter().all(holds));
    }

    #[track_caller]
    fn assert_is_paid_once(&self, undone: &Submission) {
        self.pay(300, &[]);
        let answer = self.runtime.block_on(self.client().submit(undone, None));
        assert_eq!(self.run("balance 1").done()["balance"], 1301, "the undone payment has settled too");
        assert!(answer.as_ref().is_err_and(|error| error.is_refusal(Cause::Expired)), "{answer:?}");
    }
}

#[test]
fn an_undone_payment_does_not_settle_again_after_a_recovery_beside_a_slow_clock() {
    let mut aged = Aged::start();
    let undone = aged.pay(300, &ALL);
    aged.restore(&[0, 0, 0, IMAGE]);
    aged.await_hold(&ALL);
    aged.recover("decision.json");
    aged.assert_is_paid_once(&undone);
}

#[test]
fn a_live_quorum_chooses_against_a_recovery_of_which_no_trace_was_left() {
    let mut aged = Aged::start();
    aged.pay(2, &ALL);
    aged.restore(&[0; 4]);
    aged.recover("first.json");
    aged.pay(300, &ALL);
    let running = aged.client();
    let balance = |aged: &Aged| aged.runtime.block_on(running.account(AccountId(1), None)).unwrap().1.balance;
    assert_eq!(balance(&aged), 1301);
    aged.restore(&[0, 0, IMAGE]);
    aged.await_hold(&[1, 2, 3]);
    aged.recover("second.json");
    aged.pay(777, &[1, 2, 3]);
    aged.launch(0, 0);
    aged.net.folder.await_status(|_| aged.net.folder.path("validator-0/data/given-up").exists());
    assert_eq!(aged.run("balance 1").done()["balance"], 1778);
    assert_eq!(balance(&aged), 1778, "a client that had proved the first recovery");

    // Its file `epochs` still holds the first recovery.
    aged.net.processes.kill(ValidatorId(0));
    fs::remove_dir_all(aged.net.folder.path("validator-0/data")).unwrap();
    aged.launch(0, 0);
    aged.net.folder.await_status(|status| status["voters"] == 4);
    assert_eq!(aged.run("balance 1 --validator 0").done()["balance"], 1778);
}

/// Neither the validators' clocks nor the drafter's have a say.
#[test]
fn a_recovery_among_wrong_clocks_moves_no_block_time_and_ends_the_undone_payment() {
    let mut aged = Aged::start();
    let undone = aged.pay(300, &ALL);
    // An order needs a clock that agrees with the validators'.
    aged.net.folder.resumes_members = false;
    for (file, clocks, median) in
        [("slow.json", [0, IMAGE, IMAGE, IMAGE], IMAGE), ("fast.json", [600; 4], 600)]
    {
        aged.restore(&clocks);
        aged.await_median(&ALL, median);
        let line = format!("recover propose {file} --accept-loss --next-account 100");
        let base = Height(number(&aged.run_at(-median, &line).done()["height"]));
        approve(&aged.net.folder, &format!("recover approve {file}"));
        aged.run(&format!("recover submit {file}")).done();
        let time_of = |height| aged.runtime.block_on(aged.client().block(height)).unwrap().block.header.time;
        assert_eq!(time_of(base.next()), time_of(base));
    }
    aged.back_up();
    aged.net.folder.resume_members();
    aged.assert_is_paid_once(&undone);
}

/// The undone id is dated by block time, which is later than the decision.
#[test]
fn a_rollback_ends_undone_payments_while_block_time_is_ahead() {
    let mut aged = Aged::start();
    aged.put_block_time_ahead();
    aged.back_up();
    let undone = aged.pay(300, &ALL);
    aged.restore(&[0; 4]);
    aged.recover("decision.json");
    aged.assert_is_paid_once(&undone);
}

#[test]
fn a_rollback_ends_the_ids_of_a_payer_with_a_right_clock_although_no_kept_block_is_ahead() {
    let mut aged = Aged::start();
    aged.put_block_time_ahead();
    let undone = aged.pay(300, &ALL);
    aged.restore(&[0; 4]);
    aged.recover("decision.json");
    aged.assert_is_paid_once(&undone);
}

#[test]
fn the_payment_of_a_payer_whose_clock_is_slow_outlasts_a_new_key_and_a_switch_to_or_from_raft() {
    let mut aged = Aged::start();
    aged.put_block_time_ahead();
    let client = aged.client();
    let outlasts = |change: &str| {
        let in_flight = aged.sign(&client, 5);
        let era = || {
            aged.runtime.block_on(client.latest_header()).unwrap();
            client.epochs().current().era()
        };
        let before = era();
        aged.run_at(600, change).done();
        aged.net.folder.await_status(|_| era() != before);
        let receipt = aged.runtime.block_on(client.submit(&in_flight, None)).unwrap();
        assert_eq!(receipt.outcomes(), [Outcome::Settled]);
    };
    outlasts("switch now --to raft --in-blocks 3");
    outlasts("switch now --to pbft --in-blocks 3");
    let key = aged.run("keygen --out new.key").done()["public_key"].take();
    aged.run(&format!("operator propose change.json --member 1 --public-key {}", key.as_str().unwrap()))
        .done();
    approve(&aged.net.folder, "operator approve change.json");
    outlasts("operator submit change.json --member 0");
}
