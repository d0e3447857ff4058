//! Nothing outlives a chain that a recovery has given up: not a validator's blocks or mark, a receipt, a feed of
//! credits, or what a client has proved.

use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use switchyard_api::{BlockRequest, Cause, Refusal, Span, checked_by_client};
use switchyard_client::{Client, Error, Network, Options};
use switchyard_harness::testnet::Spec;
use switchyard_types::*;
use tokio::runtime::Runtime;

use crate::fixture::*;
use crate::recovery::{approve, assert_nothing_follows, await_stall_from, roll_back_in_the_old_version};

pub const ALL: [u16; 4] = [0, 1, 2, 3];

/// A network that has paid 1 to account 1, and has then been backed up.
pub struct Doomed {
    pub net: Net,
    /// The height of the backups' last payment, and when they were taken.
    backed_up: (Value, Timestamp),
    /// The height that the last recovery has kept. Nothing has taken effect between that payment and this.
    kept: Value,
}

impl Doomed {
    pub fn start() -> Self {
        Self::of(Net::start(1000))
    }

    pub fn of(net: Net) -> Self {
        let mut doomed = Self { net, backed_up: (Value::Null, Timestamp(0)), kept: Value::Null };
        doomed.back_up(&doomed.run("transfer --from 0 --to 1 --amount 1 --receipt kept").done()["height"]);
        doomed
    }

    pub fn await_height(&self, height: &Value) {
        for validator in ALL {
            let read = self.run(&format!("balance 1 --validator {validator}")).done();
            assert!(number(&read["height"]) >= number(height));
        }
    }

    pub fn back_up(&mut self, height: &Value) {
        self.await_height(height);
        self.net.processes.kill_all();
        for validator in ALL {
            let backup = format!("backup-{validator}");
            std::fs::remove_dir_all(self.net.folder.path(&backup)).ok();
            copy(&self.net.folder, &format!("validator-{validator}/data"), &backup);
        }
        self.backed_up = (height.clone(), switchyard_client::now());
        self.net.start_all();
    }

    pub fn run(&self, line: &str) -> Ran {
        self.net.folder.run(line)
    }

    pub fn pay(&self, amount: u64) -> Value {
        self.run(&format!("transfer --from 0 --to 1 --amount {amount} --name n{amount} --receipt r{amount}"))
            .done()
    }

    /// Returns the last payment's result.
    pub fn pay_each(&self, amounts: Range<u64>) -> Value {
        amounts.fold(Value::Null, |_, amount| self.pay(amount))
    }

    pub fn switch_to(&self, protocols: &[&str]) {
        protocols.iter().for_each(|to| _ = self.run(&format!("switch now --to {to} --in-blocks 3")).done());
    }

    /// Puts back the `restored`, and recovers while the others are down.
    pub fn recover(&mut self, restored: &[u16]) {
        self.net.processes.kill_all();
        self.restore_and_recover(restored);
    }

    pub fn restore(&mut self, restored: &[u16]) {
        let Net { processes, folder } = &mut self.net;
        for &validator in restored {
            let data = format!("validator-{validator}/data");
            std::fs::remove_dir_all(folder.path(&data)).unwrap();
            copy(folder, &format!("backup-{validator}"), &data);
            processes.start(ValidatorId(validator)).unwrap();
        }
    }

    pub fn restore_and_recover(&mut self, restored: &[u16]) {
        self.recover_with(restored, "");
    }

    /// The `options` are for `recover propose`.
    pub fn recover_with(&mut self, restored: &[u16], options: &str) {
        self.restore(restored);
        let (folder, (paid, time)) = (&self.net.folder, &self.backed_up);
        await_stall_from(folder, restored, paid);
        std::fs::remove_file(folder.path("decision.json")).ok();
        folder.run(format!("recover propose decision.json --accept-loss {options}").trim_end()).done();
        approve(folder, "recover approve decision.json");
        let (paid, time) = (paid.clone(), *time);
        self.kept = crate::decisions::submit(self, "decision.json")["height"].take();
        assert_nothing_follows(&self.net.folder, restored, &paid, &self.kept, time);
    }

    /// Goes back to all the backups as release 0.8.0 did, and so stays in their version.
    pub fn recover_in_the_old_version(&mut self) {
        self.net.processes.kill_all();
        self.restore(&ALL);
        await_stall_from(&self.net.folder, &ALL, &self.backed_up.0);
        self.kept = self.run("recover propose old.json --accept-loss").done()["height"].take();
        roll_back_in_the_old_version(&self.net.folder, "old.json");
    }

    /// The `height` and `block` to which the last recovery sends a feed back, if this `credit` is the last canonical one.
    fn kept_place(&self, credit: &Value) -> Value {
        if credit["height"] == self.kept {
            return credit.clone();
        }
        let feed =
            self.run(&format!("credits --account 1 --from-height 1 --until-height {}", self.kept)).done();
        assert_eq!(feed["credits"].as_array().unwrap().last(), Some(credit));
        json!({"height": self.kept, "block": feed["last_block"]})
    }

    /// Neither a look-up nor a rerun at validator 0 may say that the payment of 500 has settled.
    pub fn assert_survivor_calls_nothing_settled(&self) {
        for read in ["receipt --from 0 --name n500", "balance 1 --height 2", "block 2"] {
            self.run(&format!("{read} --validator 0 --timeout 3")).fails(3, "nobody proves that no recovery");
        }
        let runtime = Runtime::new().unwrap();
        let client = self.client(&runtime).with_timeout(Duration::from_secs(3));
        let (from, to) = (AccountId(0), AccountId(1));
        let action = Action::Transfers(vec![Transfer { from, to, amount: 500, reference: String::new() }]);
        let key = client.network().genesis.test.unwrap().key(TestKey::Account(from));
        let rerun = client.sign(&key, Some(Name::of_job("n500", &action)), action);
        let answer = runtime.block_on(client.submit(&rerun, None));
        assert!(matches!(answer, Err(Error::Unknown { .. })), "{answer:?}");
    }

    pub fn start_survivor(&self) -> Ran {
        Ran::of(self.net.folder.spawn("node --config validator-0/config.toml"))
    }

    pub fn client(&self, runtime: &Runtime) -> Client {
        let _inside = runtime.enter();
        Client::new(Network::load(&self.net.folder.path("")).unwrap(), Options::default()).unwrap()
    }
}

pub fn copy(folder: &Folder, from: &str, to: &str) {
    assert!(
        Command::new("cp").arg("-r").args([folder.path(from), folder.path(to)]).status().unwrap().success()
    );
}

#[test]
fn a_survivor_halts_however_the_epochs_of_the_two_chains_compare() {
    let cases: [(&[&str], &[&str]); 4] =
        [(&["hotstuff"], &[]), (&["raft", "pbft"], &[]), (&["hotstuff"], &["raft"]), (&[], &["hotstuff"])];
    for (given_up, canonical) in cases {
        let mut doomed = Doomed::start();
        doomed.switch_to(given_up);
        doomed.pay(500);
        doomed.run("balance 1 --validator 0").done();
        doomed.recover(&[1, 2, 3]);
        doomed.switch_to(canonical);
        doomed.start_survivor().fails(2, "without this validator's block");
        doomed.start_survivor().fails(2, "given-up");
        doomed.run("receipt --from 0 --name n500").fails(1, "not_found");

        std::fs::remove_dir_all(doomed.net.folder.path("validator-0/data")).unwrap();
        doomed.net.processes.start(ValidatorId(0)).unwrap();
        doomed.net.folder.await_status(|status| status["voters"] == 4);
        assert_eq!(doomed.run("balance 1 --validator 0").done()["balance"], 1001);
    }
}

/// Each new leader commits a proposal that makes no block.
#[test]
fn a_validator_whose_blocks_are_all_canonical_goes_on_after_a_rollback_that_it_missed() {
    let mut doomed = Doomed::start();
    doomed.switch_to(&["raft"]);
    doomed.back_up(&doomed.pay(2)["height"]);
    for _ in 0..2 {
        doomed.net.folder.await_status(|status| status["leader"].is_number());
        doomed.await_height(&doomed.backed_up.0);
        doomed.net.processes.kill_all();
        doomed.net.start_all();
    }
    doomed.await_height(&doomed.backed_up.0);
    doomed.recover(&[1, 2, 3]);
    doomed.pay(4);
    doomed.net.processes.start(ValidatorId(0)).unwrap();
    doomed.net.folder.await_status(|status| status["voters"] == 4);
    assert!(doomed.net.folder.read("validator-0/log").contains("takes them back"));
    assert_eq!(doomed.run("balance 1 --validator 0").done()["balance"], 1007);
    doomed.run("audit").done();
}

#[test]
fn a_survivor_that_hears_no_peer_calls_nothing_settled() {
    let mut doomed = Doomed::start();
    doomed.pay(500);
    doomed.run("balance 1 --validator 0").done();
    // A later seal takes that payment's certificate to the disk.
    let height = doomed.pay(1)["height"].clone();
    doomed.recover(&[1, 2, 3]);
    doomed.net.processes.kill_all();
    doomed.net.processes.start(ValidatorId(0)).unwrap();
    doomed.net.folder.await_status(|status| number(&status["height"]) + 1 >= number(&height));
    doomed.assert_survivor_calls_nothing_settled();
}

#[test]
fn a_survivor_that_was_cut_off_and_never_restarted_calls_nothing_settled() {
    let mut doomed = Doomed::start();
    doomed.pay(500);
    doomed.run("receipt --from 0 --name n500 --validator 0").done();
    let (survivor, others) = (ValidatorId(0), [1, 2, 3]);
    doomed.net.processes.pause(survivor);
    others.iter().for_each(|other| doomed.net.processes.kill(ValidatorId(*other)));
    doomed.restore_and_recover(&others);
    others.iter().for_each(|other| doomed.net.processes.kill(ValidatorId(*other)));
    doomed.net.processes.resume(survivor);
    doomed.assert_survivor_calls_nothing_settled();
}

#[test]
fn a_second_recovery_from_the_same_backups_gives_up_the_first() {
    let mut doomed = Doomed::start();
    doomed.pay(2);
    doomed.recover(&ALL);
    doomed.pay(500);
    doomed.run("balance 1 --validator 0").done();
    doomed.recover(&[1, 2, 3]);
    doomed.start_survivor().fails(2, "without this validator's block");
    let verified = doomed.run("verify --genesis genesis.json --checkpoint decision.checkpoint.json r500");
    verified.fails(1, "proves nothing");
}

#[test]
fn a_wiped_validator_that_starts_beside_a_survivor_follows_the_canonical_chain() {
    let mut doomed = Doomed::start();
    doomed.switch_to(&["hotstuff"]);
    doomed.pay_each(2..12);
    doomed.recover(&[1, 2, 3]);
    let height = doomed.pay(700)["height"].clone();
    let Net { processes, folder } = &mut doomed.net;
    processes.kill(ValidatorId(3));
    let quorum_lost_at = switchyard_client::now();
    std::fs::remove_dir_all(folder.path("validator-3/data")).unwrap();
    processes.start(ValidatorId(3)).unwrap();
    doomed.start_survivor().fails(2, "without this validator's block");
    let reached = await_stall_from(&doomed.net.folder, &[1, 2, 3], &height);
    assert_eq!(doomed.run("receipt --from 0 --name n700 --validator 3").done()["height"], height);
    assert_nothing_follows(&doomed.net.folder, &[1, 3], &height, &reached, quorum_lost_at);
}

#[test]
fn sound_disks_vote_although_their_marks_named_epochs_that_were_given_up() {
    let mut doomed = Doomed::start();
    doomed.switch_to(&["hotstuff", "panel", "pbft"]);
    doomed.pay(2);
    doomed.recover(&ALL);
    doomed.pay(3);
    for validator in [0, 1].map(ValidatorId) {
        doomed.net.processes.kill(validator);
    }
    for validator in [0, 1].map(ValidatorId) {
        doomed.net.processes.start(validator).unwrap();
    }
    assert_eq!(doomed.pay(4)["epoch"], 2);
}

#[test]
fn the_checkpoint_of_a_recovery_keeps_the_canonical_receipts_and_no_others() {
    let mut doomed = Doomed::start();
    doomed.pay(2);
    doomed.switch_to(&["hotstuff"]);
    doomed.pay(3);
    doomed.recover(&ALL);
    doomed.pay(4);
    let verify = |receipt| {
        doomed.run(&format!("verify --genesis genesis.json --checkpoint decision.checkpoint.json {receipt}"))
    };
    let fingerprint = &doomed.run("checkpoint --out again.json").done()["fingerprint"];
    ["kept", "r4"].iter().for_each(|receipt| assert_eq!(&verify(receipt).done()["fingerprint"], fingerprint));
    ["r2", "r3"].iter().for_each(|receipt| verify(receipt).fails(1, "proves nothing"));
}

#[test]
fn a_checkpoint_that_is_given_up_neither_blocks_the_recovery_nor_hides_it_from_a_feed() {
    let mut doomed = Doomed::start();
    doomed.switch_to(&["raft", "pbft"]);
    let undone = doomed.pay(2);
    doomed.run("checkpoint --out checkpoint.json").done();
    let feed = doomed.net.folder.spawn(&format!(
        "credits --account 1 --from-height {} --until-height 1000 --timeout 120",
        undone["height"]
    ));
    doomed.recover(&ALL);
    let stop = Ran::of(feed).json;
    assert_eq!((&stop["error"], &stop["kept_height"]), (&json!("given_up"), &doomed.kept), "{stop}");
    let folder = &doomed.net.folder;
    folder.write("checkpoint.json", &folder.read("decision.checkpoint.json"));
    assert_eq!(doomed.pay(2)["repeat"], false);
}

#[test]
fn payments_get_their_receipts_under_a_checkpoint_that_is_given_up() {
    let mut doomed = Doomed::start();
    doomed.switch_to(&["hotstuff", "raft", "pbft"]);
    doomed.pay(2);
    doomed.run("checkpoint --out checkpoint.json").done();
    doomed.recover(&ALL);
    assert_eq!([doomed.pay(2)["repeat"].take(), doomed.pay(2)["repeat"].take()], [false, true]);
    doomed.run("transfer --from 0 --to 1 --amount 4").done();
    assert_eq!(
        doomed.run("balance 1").done()["balance"],
        doomed.run("balance 2").done()["balance"].as_u64().unwrap() + 7
    );
}

#[test]
fn a_running_feed_of_credits_stops_and_says_what_to_undo() {
    for switches in [&[][..], &["hotstuff"], &["raft", "pbft"]] {
        let mut doomed = Doomed::start();
        let mut feed = doomed.net.folder.spawn("credits --account 1 --from-height 1 --timeout 120");
        let mut lines = BufReader::new(feed.stdout.take().unwrap()).lines();
        let mut next = || serde_json::from_str::<Value>(&lines.next().unwrap().unwrap()).unwrap();
        doomed.switch_to(switches);
        doomed.pay(2);
        let (kept, undone) = (next(), next());
        assert_eq!((&kept["amount"], &undone["amount"]), (&json!(1), &json!(2)));
        doomed.recover(&ALL);
        let (stop, kept) = (next(), doomed.kept_place(&kept));
        assert_eq!(stop["error"], "given_up", "{stop}");
        assert_eq!((&stop["kept_height"], &stop["kept_block"]), (&kept["height"], &kept["block"]));
        assert_eq!(feed.wait().unwrap().code(), Some(1));
    }
}

#[test]
fn a_feed_resumes_only_from_a_canonical_block() {
    let mut doomed = Doomed::start();
    let until = doomed.pay_each(2..6)["height"].clone();
    let before = doomed.run(&format!("credits --account 1 --from-height 1 --until-height {until}")).done();
    doomed.recover(&ALL);
    let resume = |from: &Value, last_block: &Value, until: u64| {
        let hash = last_block.as_str().map_or(String::new(), |hash| format!("--last-block {hash}"));
        doomed.run(&format!("credits --account 1 --from-height {from} --until-height {until} {hash}"))
    };
    let (kept, undone) = (&before["credits"][0], &before["credits"][1]);
    let assert_refused = || {
        for (from, last_block) in [
            (&before["next_height"], &before["last_block"]),
            (&before["next_height"], &Value::Null),
            (&undone["height"], &undone["block"]),
            (&undone["height"], &Value::Null),
        ] {
            let stop = resume(from, last_block, 1000);
            assert_eq!((stop.exit, &stop.json["error"]), (1, &json!("given_up")), "{stop:?}");
        }
    };
    assert_refused();
    let last = doomed.pay_each(11..19);
    assert_refused();

    let after = resume(&json!(number(&kept["height"]) + 1), &kept["block"], number(&last["height"])).done();
    let credits = after["credits"].as_array().unwrap();
    assert!(credits.iter().map(|credit| number(&credit["amount"])).eq(11..19), "{after}");
    let again = resume(&credits[7]["height"], &credits[7]["block"], number(&last["height"])).done();
    assert_eq!(again["credits"], json!([credits[7]]));
}

/// Follows account 1 from block 1 to the payment, and returns the last credit.
fn credit_of(doomed: &Doomed, payment: &Value) -> Value {
    let feed = doomed
        .run(&format!("credits --account 1 --from-height 1 --until-height {}", payment["height"]))
        .done();
    feed["credits"].as_array().unwrap().last().unwrap().clone()
}

fn assert_goes_back(doomed: &Doomed, undone: &Value, kept: &Value) {
    let place =
        format!("--from-height {} --last-block {}", undone["height"], undone["block"].as_str().unwrap());
    let stop = doomed.run(&format!("credits --account 1 {place} --until-height 1000")).json;
    assert_eq!((&stop["kept_height"], &stop["kept_block"]), (&kept["height"], &kept["block"]), "{stop}");
}

#[test]
fn a_feed_goes_back_only_to_the_second_recovery_if_that_keeps_the_first() {
    let mut doomed = Doomed::start();
    doomed.pay(2);
    doomed.recover(&ALL);
    let payment = doomed.pay(3);
    let kept = credit_of(&doomed, &payment);
    doomed.back_up(&payment["height"]);
    let undone = credit_of(&doomed, &doomed.pay_each(4..7));
    doomed.recover(&ALL);
    let kept = doomed.kept_place(&kept);
    assert_goes_back(&doomed, &undone, &kept);
    doomed.pay_each(11..19);
    assert_goes_back(&doomed, &undone, &kept);
}

#[test]
fn a_feed_goes_back_to_the_first_recovery_if_newer_backups_give_that_up() {
    let mut doomed = Doomed::start();
    let kept = credit_of(&doomed, &json!({"height": doomed.backed_up.0}));
    let newer = doomed.pay_each(2..6)["height"].clone();
    doomed.await_height(&newer);
    doomed.net.processes.kill_all();
    let newer = (newer, switchyard_client::now());
    ALL.iter()
        .for_each(|its| copy(&doomed.net.folder, &format!("validator-{its}/data"), &format!("newer-{its}")));
    doomed.restore_and_recover(&ALL);
    let kept = doomed.kept_place(&kept);
    let undone = [11..12, 12..20].map(|amounts| credit_of(&doomed, &doomed.pay_each(amounts)));
    for its in ALL {
        let backup = doomed.net.folder.path(format!("backup-{its}"));
        std::fs::remove_dir_all(&backup).unwrap();
        std::fs::rename(doomed.net.folder.path(format!("newer-{its}")), backup).unwrap();
    }
    doomed.backed_up = newer;
    doomed.recover(&ALL);
    undone.iter().for_each(|undone| assert_goes_back(&doomed, undone, &kept));
}

/// A copy of the network that never hears of the recovery plays the liar, at validator 0's address.
/// The chain that is given up goes on running, and clients are `shown` it in place of these validators.
pub fn recover_beside_old_machines(doomed: &mut Doomed, shown: &[usize]) -> Net {
    let old = move_to_old_machines(doomed);
    doomed.restore_and_recover(&ALL);
    let [new_apis, old_apis] =
        [&doomed.net, &old].map(|net| Network::load(&net.folder.path("")).unwrap().validators);
    let swap = |addresses: String, its: &usize| addresses.replace(&new_apis[*its].api, &old_apis[*its].api);
    doomed.net.folder.write("network.toml", &shown.iter().fold(doomed.net.folder.read("network.toml"), swap));
    old
}

/// The validators go on at other addresses.
pub fn move_to_old_machines(doomed: &mut Doomed) -> Net {
    doomed.net.processes.kill_all();
    let mut spec = Spec::local(4, 100, "pbft", FaultModel::Byzantine).unwrap();
    spec.test = Network::load(&doomed.net.folder.path("")).unwrap().genesis.test.unwrap();
    let mut old = Net::write(&spec);
    for its in ALL {
        std::fs::remove_dir_all(old.folder.path(format!("validator-{its}/data"))).unwrap();
        for file in ["data", "mark"].map(|file| format!("validator-{its}/{file}")) {
            copy(&doomed.net.folder, &file, old.folder.path(&file).to_str().unwrap());
        }
    }
    std::fs::copy(doomed.net.folder.path("genesis.json"), old.folder.path("genesis.json")).unwrap();
    old.start_all();
    old
}

#[test]
fn a_liar_and_a_validator_that_has_missed_a_recovery_do_not_fail_an_audit() {
    let mut doomed = Doomed::start();
    doomed.await_height(&doomed.pay_each(2..6)["height"]);
    let _old = recover_beside_old_machines(&mut doomed, &[0, 1]);
    for validator in ALL {
        doomed.run(&format!("balance 1 --validator {validator}")).done();
    }
    let audit = doomed.run("audit").done();
    assert_eq!((&audit["valid"], &audit["agreeing"]), (&json!(true), &json!([2, 3])));
}

#[test]
fn a_liar_cannot_show_a_new_client_what_a_recovery_has_undone() {
    let mut doomed = Doomed::start();
    let undone = doomed.pay(500);
    doomed.await_height(&doomed.pay_each(1..4)["height"]);
    let mut old = recover_beside_old_machines(&mut doomed, &[0]);
    let look_up = "receipt --from 0 --name n500";
    assert_eq!(doomed.run(&format!("{look_up} --validator 0")).done()["id"], undone["id"]);
    // At most two can sign for the old chain: the liar, and a validator that has missed the recovery.
    [2, 3].into_iter().for_each(|sealer| old.processes.kill(ValidatorId(sealer)));
    let runtime = Runtime::new().unwrap();
    let (mut liar, height) =
        (doomed.client(&runtime).api(ValidatorId(0)).unwrap(), number(&undone["height"]));
    let request = checked_by_client(BlockRequest { height });
    runtime.block_on(liar.get_block(request)).expect("the liar still shows the undone block");

    doomed.run(look_up).fails(1, "not_found");
    let verified = doomed.run("verify --genesis genesis.json r500").done();
    assert_eq!(verified["not_checked"], "recoveries");
    for _ in 0..8 {
        assert_eq!(doomed.run("balance 0").done()["balance"], 999);
        assert_eq!(doomed.run(&format!("balance 0 --height {}", undone["height"])).done()["balance"], 999);
        let feed = format!("credits --account 1 --from-height 1 --until-height {}", undone["height"]);
        assert_eq!(doomed.run(&feed).done()["credits"].as_array().unwrap().len(), 1);
    }
    // Now no address tells a new client of the recovery, so only the lack of a proof of freshness can stop it.
    doomed.net.processes.kill_all();
    let feed = format!("credits --account 1 --from-height 1 --until-height {height}");
    let reads = [look_up, "balance 0", &format!("balance 0 --height {height}"), &feed];
    for read in reads.map(|read| doomed.net.folder.spawn(&format!("{read} --timeout 3"))).map(Ran::of) {
        assert_eq!(read.exit, 3, "{read:?}");
    }
}

/// The old machines hold a quorum's keys, so each of them can gather a true proof of freshness for its chain.
#[test]
fn one_address_of_an_old_quorum_that_runs_on_does_not_show_a_new_client_what_a_recovery_has_undone() {
    let mut doomed = Doomed::start();
    let undone = doomed.pay(500);
    doomed.await_height(&doomed.pay_each(1..4)["height"]);
    let _old = recover_beside_old_machines(&mut doomed, &[0]);
    for _ in 0..8 {
        let found = doomed.run("receipt --from 0 --name n500");
        assert_ne!(found.json["id"], undone["id"], "the undone payment was shown");
        found.fails(1, "not_found");
        assert_eq!(doomed.run("balance 0").done()["balance"], 999, "the undone payment was shown");
    }
    for paid in 1..=8 {
        doomed.run("transfer --from 0 --to 1 --amount 1").done();
        assert_eq!(
            doomed.run("balance 0 --validator 1").done()["balance"],
            999 - paid,
            "it went to the old chain"
        );
    }
}

#[test]
fn a_validator_resumes_a_stream_only_from_a_canonical_block() {
    let (mut doomed, runtime) = (Doomed::start(), Runtime::new().unwrap());
    let hash_of = |doomed: &Doomed, height: u64| {
        runtime.block_on(doomed.client(&runtime).block(Height(height))).unwrap().hash.0.to_vec()
    };
    let undone = doomed.pay_each(2..5);
    let (undone, undone_hash) = (number(&undone["height"]), hash_of(&doomed, number(&undone["height"])));
    doomed.recover(&ALL);
    let kept = number(&doomed.kept);
    let first = |from_height: u64, last_block: Vec<u8>| {
        let span = Span { from_height, last_block: last_block.into(), ..Span::default() };
        let mut api = doomed.client(&runtime).api(ValidatorId(1)).unwrap();
        let reply = runtime.block_on(async { api.follow_blocks(span).await?.into_inner().message().await });
        reply
            .map(|reply| reply.unwrap().height)
            .map_err(|status| Refusal::from_status(&status).unwrap().cause())
    };
    for amounts in [11..12, 12..17] {
        doomed.pay_each(amounts);
        doomed.run("balance 1 --validator 1").done();
        assert_eq!(first(undone + 1, undone_hash.clone()), Err(Cause::GivenUp));
        assert_eq!(first(undone + 1, Vec::new()), Err(Cause::GivenUp));
        assert_eq!(first(kept + 1, hash_of(&doomed, kept)), Ok(kept + 1));
        assert_eq!(first(kept + 2, hash_of(&doomed, kept + 2)), Ok(kept + 2));
    }
}

#[test]
fn a_client_that_has_proved_a_chain_that_is_given_up_goes_on_with_the_canonical_one() {
    let runtime = Runtime::new().unwrap();
    let mut doomed = Doomed::start();
    let client = doomed.client(&runtime);
    let balance = || runtime.block_on(client.account(AccountId(1), None)).unwrap().1.balance;
    // The second recovery gives up the first.
    for switches in [&["hotstuff", "raft"][..], &[]] {
        doomed.switch_to(switches);
        let height = Height(number(&doomed.pay_each(2..6)["height"]));
        let mut follower = client.resume(height, runtime.block_on(client.block(height)).unwrap().hash);
        runtime.block_on(follower.next()).unwrap();
        assert_eq!(balance(), 1015);
        doomed.recover(&ALL);
        assert_eq!(balance(), 1001);
        let stop = runtime.block_on(follower.next()).unwrap_err();
        assert!(
            matches!(stop, Error::GivenUp { kept_height, .. } if kept_height.0 == number(&doomed.kept)),
            "{stop}"
        );
    }
}

/// The draft is changed to what it would be if the backups had no certificates for their last two blocks.
#[test]
fn a_rollback_lists_its_sealed_blocks_for_every_checker_and_follower() {
    let mut doomed = Doomed::start();
    let paid = doomed.pay_each(2..5)["height"].clone();
    doomed.back_up(&paid);
    doomed.pay(5);
    let (runtime, certified) = (Runtime::new().unwrap(), number(&paid) - 2);
    let hash_at = |doomed: &Doomed, height| {
        runtime.block_on(doomed.client(&runtime).bookmark(Height(height))).unwrap().block()
    };
    let hashes = [0, 1, 2].map(|its| hash_at(&doomed, certified + its));
    doomed.net.processes.kill_all();
    doomed.restore(&ALL);
    let folder = &doomed.net.folder;
    await_stall_from(folder, &ALL, &paid);
    folder.run("recover propose decision.json --accept-loss").done();
    let draft: Value = serde_json::from_str(&folder.read("decision.json")).unwrap();
    let drafted: SealedBlocks = serde_json::from_value(draft["motion"]["undone"]["sealed"].clone()).unwrap();
    let later = drafted.blocks().filter(|(height, _)| height.0 > number(&paid)).map(|(_, hash)| hash);
    let listed = hashes[1..].iter().copied().chain(later).collect();
    let sealed =
        SealedBlocks { certified: Height(certified), certified_block: hashes[0], unlisted: 0, listed };
    let write = |sealed: Value| {
        let mut draft = draft.clone();
        draft["motion"]["undone"]["sealed"] = sealed;
        folder.write("decision.json", &draft.to_string());
    };
    let (mut forged, mut cut) = (sealed.clone(), sealed.clone());
    (forged.listed[0], cut.certified_block) = (Digest([1; 32]), Digest([1; 32]));
    for list in [json!(forged), json!(cut), Value::Null] {
        write(list);
        folder.run("recover show decision.json").fails(1, "misstates");
    }
    folder.run("recover approve decision.json --member 0 --accept-risk").fails(1, "list the blocks");
    write(json!(sealed));
    folder.run("recover show decision.json").done();
    approve(folder, "recover approve decision.json");
    folder.run("recover submit decision.json").done();

    let client = doomed.client(&runtime);
    runtime.block_on(client.latest_header()).unwrap();
    assert_eq!(client.epochs().canonical_at(Height(certified + 1)), CanonicalBlock::Only(hashes[1]));
    folder.run("verify r3 --genesis genesis.json --checkpoint decision.checkpoint.json").done();
    let resume = |block: Digest| {
        let next = certified + 2;
        doomed.run(&format!(
            "credits --account 1 --from-height {next} --last-block {block} --until-height {next}"
        ))
    };
    resume(hashes[1]).done();
    assert_eq!(resume(Digest([1; 32])).json["kept_height"], certified);
}
