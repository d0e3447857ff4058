//! Recoveries among wrong clocks, and decisions whose rank has been changed.

use std::fs;
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use switchyard_client::{Cause, Client, Network, Options, read_genesis};
use switchyard_harness::testnet::Spec;
use switchyard_types::*;
use tokio::runtime::Runtime;

use crate::fixture::*;
use crate::given_up::{ALL, copy};
use crate::recovery::{approve, await_stall_from};

/// The clock of a machine that is put back from an image shows the time of the backups.
const IMAGE: i64 = -600;
const HOUR: u64 = 3600 * 1_000_000;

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

    /// Pays account 1, and waits until these validators have the block.
    fn pay(&self, amount: u64, holders: &[u16]) -> Submission {
        let (client, from) = (self.client(), AccountId(0));
        let transfer = Transfer { from, to: AccountId(1), amount, reference: String::new() };
        // An id is dated by the newest block, if that is ahead.
        self.runtime.block_on(client.latest_header()).unwrap();
        let payment = client.sign(&self.payers_key(), None, Action::Transfers(vec![transfer]));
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
        self.assert_is_expired(undone);
    }

    #[track_caller]
    fn assert_is_expired(&self, undone: &Submission) {
        let answer = self.runtime.block_on(self.client().submit(undone, None));
        assert_eq!(self.run("balance 1").done()["balance"], 1301, "the undone payment has settled too");
        assert!(answer.as_ref().is_err_and(|error| error.is_refusal(Cause::Expired)), "{answer:?}");
    }
}

/// Gives a file this rank and every member's approval, which `approve` might refuse.
pub fn forge(folder: &Folder, file: &str, rank: impl Fn(u64) -> u64) -> Approved<Decision> {
    let genesis = read_genesis(&folder.path(Network::GENESIS_FILE)).unwrap();
    let mut json: Value = serde_json::from_str(&folder.read(file)).unwrap();
    json["motion"]["rank"] = rank(number(&json["motion"]["rank"])).into();
    let motion: Decision = serde_json::from_value(json["motion"].clone()).unwrap();
    let sign = |member| {
        (member, motion.approve(&genesis.id(), &genesis.test.unwrap().key(TestKey::Operator(member))))
    };
    let approvals: Vec<_> = genesis.committee().validators().map(sign).collect();
    json["approvals"] = approvals.iter().map(|(member, its)| (member.to_string(), json!(its))).collect();
    folder.write(file, &json.to_string());
    Approved { motion, approvals }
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
fn a_recovery_beside_a_slow_clock_outranks_one_of_which_no_trace_is_left() {
    let mut aged = Aged::start();
    aged.pay(2, &ALL);
    aged.restore(&[0; 4]);
    aged.recover("first.json");
    aged.pay(300, &ALL);
    aged.restore(&[0, 0, IMAGE]);
    aged.await_hold(&[1, 2, 3]);
    aged.recover("second.json");
    aged.pay(777, &[1, 2, 3]);
    aged.launch(0, 0);
    aged.net.folder.await_status(|_| aged.net.folder.path("validator-0/data/given-up").exists());
    assert_eq!(aged.run("balance 1").done()["balance"], 1778);
}

/// The validators cannot tell that their clocks are wrong, so the members' clocks must.
#[test]
fn no_recovery_is_dated_by_validators_whose_clocks_are_mostly_wrong() {
    let mut aged = Aged::start();
    let undone = aged.pay(300, &ALL);
    aged.restore(&[0, IMAGE, IMAGE, IMAGE]);
    aged.await_median(&ALL, IMAGE);
    aged.propose("slow.json");
    aged.run("recover show slow.json").fails(1, "behind this machine's");
    approve(&aged.net.folder, "recover approve slow.json");
    aged.run("recover submit slow.json").fails(1, "it is dated before");

    aged.restore(&[600; 4]);
    let lead = aged.propose("fast.json")["clocks_ahead_seconds"].as_f64();
    assert!(lead.is_some_and(|lead| lead > 500.0), "{lead:?}");
    aged.run("recover show fast.json").fails(1, "ahead of this machine's");
    aged.run("recover approve fast.json --member 0").fails(1, "dated in the future");

    // One fast clock among the validators and a drafter's slow one do no harm.
    aged.restore(&[0, 0, 0, 600]);
    aged.await_median(&ALL, 0);
    aged.run_at(IMAGE, "recover propose right.json --accept-loss --next-account 100").done();
    approve(&aged.net.folder, "recover approve right.json");
    aged.run("recover submit right.json").done();
    aged.assert_is_paid_once(&undone);
}

#[test]
fn a_changed_rank_gets_past_neither_the_commands_nor_the_validators() {
    let mut aged = Aged::start();
    let undone = aged.pay(300, &ALL);
    aged.restore(&[0; 4]);
    let (folder, client) = (&aged.net.folder, aged.client());
    aged.propose("true.json");
    let edited = |by: i64| {
        folder.write("edited.json", &folder.read("true.json"));
        forge(folder, "edited.json", |rank| rank.saturating_add_signed(by))
    };
    // An odd number of hours also turns a date into a rank that is none.
    for by in [HOUR as i64, 2 * HOUR as i64, -(HOUR as i64), -(RANK_STEP as i64)] {
        edited(by);
        aged.run("recover approve edited.json --member 0").fails(1, "dated in the future");
        aged.run("recover submit edited.json").fails(1, "dated in the future");
    }
    let backdated = edited(-2 * HOUR as i64);
    aged.run("recover submit edited.json").fails(1, "it is dated before");
    for validator in ALL {
        folder.await_status(|_| {
            aged.runtime.block_on(client.recover(ValidatorId(validator), &backdated)).ok();
            folder.read(&format!("validator-{validator}/log")).contains("dated before this validator's start")
        });
    }
    approve(folder, "recover approve true.json");
    aged.run("recover submit true.json").done();
    aged.assert_is_paid_once(&undone);
}

/// The undone id is dated by block time, which is later than the decision.
#[test]
fn a_loss_outdates_ids_while_block_time_is_ahead() {
    let mut aged = Aged::start();
    aged.put_block_time_ahead();
    aged.back_up();
    let undone = aged.pay(300, &ALL);
    // A payer whose own clock is fast ties no id to the era.
    let mut content = undone.content.clone();
    content.id = SubmissionId::new(content.id.time(), &[7; 10]);
    let untied = Submission::sign(aged.client().network_id(), &aged.payers_key(), content);
    aged.runtime.block_on(aged.client().submit(&untied, None)).unwrap();
    aged.restore(&[0; 4]);
    aged.recover("decision.json");
    aged.assert_is_paid_once(&undone);
    aged.assert_is_expired(&untied);
}

#[test]
fn a_loss_ends_the_ids_of_a_payer_with_a_right_clock_although_no_kept_block_is_ahead() {
    let mut aged = Aged::start();
    aged.put_block_time_ahead();
    let undone = aged.pay(300, &ALL);
    aged.restore(&[0; 4]);
    aged.recover("decision.json");
    aged.assert_is_paid_once(&undone);
}
