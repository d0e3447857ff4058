//! What must outlast an accepted rollback: the order of recoveries, account numbers, and the knowledge of replaced keys.

use std::fs;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use switchyard_api::{Cause, RecoverRequest, Refusal, Span};
use switchyard_client::{read_checkpoint, read_genesis};
use switchyard_types::*;
use tokio::runtime::Runtime;

use crate::damage::replace_key;
use crate::fixture::*;
use crate::given_up::{ALL, Doomed, copy};
use crate::recovery::{approve, await_stall_from};

fn start(doomed: &mut Doomed, validators: &[u16]) {
    validators.iter().for_each(|&validator| doomed.net.processes.start(ValidatorId(validator)).unwrap());
}

fn wipe(doomed: &Doomed, validator: u16) {
    fs::remove_dir_all(doomed.net.folder.path(format!("validator-{validator}/data"))).unwrap();
}

fn await_answers(doomed: &Doomed, validators: &[u16]) {
    let answers =
        |status: &Value, validator: &u16| status["validators"][usize::from(*validator)]["answered"] == true;
    doomed.net.folder.await_status(|status| validators.iter().all(|validator| answers(status, validator)));
}

/// The handoffs and the count of accounts in the file beside the mark. They follow a preamble and a checksum.
fn noted(doomed: &Doomed, validator: u16) -> Option<(Handoffs, u32)> {
    let bytes = fs::read(doomed.net.folder.path(format!("validator-{validator}/epochs"))).ok()?;
    borsh::BorshDeserialize::deserialize(&mut bytes.get(52..)?).ok()
}

/// A validator that was not needed for a quorum may write that file later.
pub fn await_noted(doomed: &Doomed, validators: &[u16], is_noted: impl Fn(&Handoffs, u32) -> bool) {
    let has_noted = |validator: &u16| {
        noted(doomed, *validator).is_some_and(|(handoffs, accounts)| is_noted(&handoffs, accounts))
    };
    doomed.net.folder.await_status(|_| validators.iter().all(has_noted));
}

fn await_noted_recovery(doomed: &Doomed, validators: &[u16]) {
    await_noted(doomed, validators, |handoffs, _| handoffs.recoveries().next().is_some());
}

fn decide(doomed: &Doomed, file: &str, flags: &str) -> Value {
    let proposed = doomed.run(&format!("recover propose {file} --accept-loss {flags}")).done();
    approve(&doomed.net.folder, &format!("recover approve {file}"));
    doomed.run(&format!("recover submit {file}")).done();
    proposed
}

/// Validator 0 holds a long chain that a recovery gave up, and only validator 1 the short, canonical one.
fn after_a_second_disaster() -> (Doomed, Value) {
    let mut doomed = Doomed::start();
    doomed.pay(500);
    doomed.await_height(&doomed.pay_each(2..12)["height"]);
    doomed.recover(&[1, 2, 3]);
    let height = doomed.pay(700)["height"].clone();
    doomed.run("balance 1 --validator 1").done();
    await_noted_recovery(&doomed, &[1, 2, 3]);
    doomed.net.processes.kill_all();
    [2, 3].into_iter().for_each(|validator| wipe(&doomed, validator));
    (doomed, height)
}

fn forget(doomed: &Doomed, validators: &[u16]) {
    for validator in validators {
        fs::remove_file(doomed.net.folder.path(format!("validator-{validator}/epochs"))).unwrap();
    }
}

fn lose_all_but_the_backups(doomed: &mut Doomed) {
    await_noted(doomed, &ALL, |_, _| true);
    doomed.net.processes.kill_all();
    forget(doomed, &ALL);
    doomed.restore(&ALL);
    await_stall_from(&doomed.net.folder, &ALL, &json!(1));
}

fn await_halt_of_validator_0(doomed: &Doomed) {
    doomed.net.folder.await_status(|_| doomed.net.folder.path("validator-0/data/given-up").exists());
}

/// Validator 0 and two empty disks run for a while before validator 1 comes back.
fn keeps_the_first_recovery(are_new_machines: bool) {
    let (mut doomed, height) = after_a_second_disaster();
    forget(&doomed, if are_new_machines { &[2, 3] } else { &[] });
    start(&mut doomed, &[0, 2, 3]);
    await_answers(&doomed, &[0, 2, 3]);
    doomed
        .run("receipt --from 0 --name n500 --validator 0 --timeout 3")
        .fails(3, "nobody proves that no recovery");
    start(&mut doomed, &[1]);
    let deadline = Instant::now() + PATIENCE;
    let mut halted = Vec::new();
    loop {
        for exit in doomed.net.processes.reap() {
            let validator = exit.validator.0;
            let record = doomed.net.folder.read(&format!("validator-{validator}/data/given-up"));
            assert!(
                exit.status.code() == Some(2) && record.contains("without this validator's block"),
                "{exit}"
            );
            halted.push(validator);
            assert_eq!(validator, 0, "{exit}");
        }
        let rows = &doomed.run("status").json["validators"];
        let is_level = |row: &Value| row["answered"] == true && row["height"] == rows[1]["height"];
        if halted.contains(&0) && (1..4).all(|validator| is_level(&rows[validator])) {
            break;
        }
        assert!(Instant::now() < deadline, "{rows}");
    }
    await_stall_from(&doomed.net.folder, &[1, 2, 3], &height);
    decide(&doomed, "second.json", "--next-account 100");
    assert_eq!(doomed.run("balance 1").done()["balance"], 1701);
}

#[test]
fn empty_disks_neither_copy_nor_bear_out_a_given_up_chain_and_a_second_recovery_keeps_the_first() {
    keeps_the_first_recovery(false);
}

#[test]
fn new_machines_do_not_bear_out_a_given_up_chain_and_a_second_recovery_keeps_the_first() {
    keeps_the_first_recovery(true);
}

/// The engine's own test lets a day pass.
#[test]
fn new_machines_never_copy_a_given_up_chain() {
    let (mut doomed, _) = after_a_second_disaster();
    forget(&doomed, &[2, 3]);
    start(&mut doomed, &[0, 2, 3]);
    await_answers(&doomed, &[0, 2, 3]);
    // Not even a draft of a decision moves them, although a client keeps sending it to validator 2 as if it were approved.
    doomed.run("recover propose draft.json --accept-loss --next-account 100").done();
    let draft: Value = serde_json::from_str(&doomed.net.folder.read("draft.json")).unwrap();
    let motion: Decision = serde_json::from_value(draft["motion"].clone()).unwrap();
    let (unsigned, runtime) = (Approved { motion, approvals: Vec::new() }, Runtime::new().unwrap());
    let (client, watched_until) = (doomed.client(&runtime), Instant::now() + Duration::from_secs(90));
    doomed.net.folder.await_status(|status| {
        runtime.block_on(client.recover(ValidatorId(2), &unsigned)).unwrap_err();
        let rows = [2, 3].map(|validator| &status["validators"][validator]);
        assert!(rows.iter().all(|row| row["height"].as_u64() <= Some(0)), "a new machine has copied it");
        Instant::now() > watched_until && rows.iter().all(|row| row["answered"] == true && row["height"] == 0)
    });
}

/// Validator 3 stays away, so the new machines never hear enough to be sure of the chain.
#[test]
fn new_machines_take_part_in_a_recovery_after_an_operator_key_was_replaced() {
    let mut doomed = Doomed::start();
    let key = doomed.run("keygen --out new.key").done()["public_key"].clone();
    doomed
        .run(&format!("operator propose change.json --member 1 --public-key {}", key.as_str().unwrap()))
        .done();
    approve(&doomed.net.folder, "operator approve change.json");
    doomed.run("operator submit change.json --member 0").done();
    await_noted(&doomed, &ALL, |handoffs, _| !handoffs.is_empty());
    doomed.await_height(&doomed.pay(2)["height"]);
    doomed.net.processes.kill_all();
    [1, 2].into_iter().for_each(|validator| wipe(&doomed, validator));
    forget(&doomed, &[1, 2]);
    start(&mut doomed, &[0, 1, 2]);
    await_answers(&doomed, &[0, 1, 2]);
    doomed.run("recover propose decision.json --accept-loss --next-account 100").done();
    for signer in ["--member 0", "--key new.key", "--member 2"] {
        doomed.run(&format!("recover approve decision.json --accept-risk {signer}")).done();
    }
    doomed.run("recover submit decision.json").done();
    assert_eq!(doomed.run("balance 1").done()["balance"], 1003);
}

/// Two operator keys have been replaced, so neither the founding keys nor those after one handoff make a quorum of the approvers.
#[test]
fn a_new_machine_takes_the_proof_of_a_decisions_keys_in_pages_and_only_in_order() {
    let (mut doomed, runtime) = (Doomed::start(), Runtime::new().unwrap());
    for member in [3, 2] {
        let key = doomed.run(&format!("keygen --out {member}.key")).done()["public_key"].clone();
        let (file, key) = (format!("{member}.json"), key.as_str().unwrap());
        let epoch = number(&doomed.net.folder.await_status(|status| status["voters"] == 4)["epoch"]);
        doomed.run(&format!("operator propose {file} --member {member} --public-key {key}")).done();
        approve(&doomed.net.folder, &format!("operator approve {file}"));
        doomed.run(&format!("operator submit {file} --member 0")).done();
        doomed.net.folder.await_status(|status| number(&status["epoch"]) > epoch);
    }
    doomed.await_height(&doomed.pay(2)["height"]);
    await_noted(&doomed, &[0], |handoffs, _| handoffs.len() == 2);
    doomed.net.processes.kill_all();
    [1, 2].into_iter().for_each(|validator| wipe(&doomed, validator));
    forget(&doomed, &[1, 2]);
    start(&mut doomed, &[0, 1, 2]);
    await_answers(&doomed, &[0, 1, 2]);
    doomed.run("recover propose decision.json --accept-loss --next-account 100").done();
    let draft: Value = serde_json::from_str(&doomed.net.folder.read("decision.json")).unwrap();
    let (motion, client) =
        (serde_json::from_value::<Decision>(draft["motion"].clone()).unwrap(), doomed.client(&runtime));
    let approval = |member| {
        let founding = || client.network().genesis.test.unwrap().key(TestKey::Operator(member));
        let new = switchyard_client::key_file::read(&doomed.net.folder.path(format!("{member}.key")));
        (member, motion.approve(Generation::first(client.network_id()), &new.unwrap_or_else(|_| founding())))
    };
    let approvals = [0, 2, 3].map(ValidatorId).map(approval).into();
    let (decision, (handoffs, _)) = (encode(&Approved { motion, approvals }), noted(&doomed, 0).unwrap());
    let send = |page: Vec<u8>| {
        let request =
            RecoverRequest { decision: decision.clone().into(), handoffs: page.into(), ..Default::default() };
        let status = runtime.block_on(client.api(ValidatorId(1)).unwrap().recover(request)).unwrap_err();
        Refusal::from_status(&status).unwrap().cause()
    };
    let [first, second] = [&handoffs[..1], &handoffs[1..]].map(|page| encode(&page));
    assert_eq!([vec![7], second.clone()].map(send), [Cause::Malformed; 2]);
    assert_eq!([first, second].map(send), [Cause::Behind; 2]);
    let status =
        doomed.net.folder.await_status(|status| status["validators"][1]["height"].as_u64() > Some(0));
    assert_eq!(status["validators"][2]["height"], 0);
}

/// The motion's new key has leaked meanwhile, and the rollback has put the motion's number back.
#[test]
fn neither_approvals_nor_an_offline_order_outlive_their_generation() {
    use_old_signatures_after(Doomed::start(), |doomed| {
        // Otherwise the rollback would keep the new key, and leave the motion nothing to change.
        doomed.net.processes.kill_all();
        for validator in ALL {
            for file in ["epochs", "orders"] {
                fs::remove_file(doomed.net.folder.path(format!("validator-{validator}/{file}"))).ok();
            }
        }
        doomed.restore(&ALL);
        await_stall_from(&doomed.net.folder, &ALL, &json!(1));
        doomed.run("recover propose decision.json --accept-loss --next-account 2000").done();
        approve(&doomed.net.folder, "recover approve decision.json");
        doomed.run("recover submit decision.json").done();
    });
}

#[test]
fn neither_outlives_an_ordinary_rollback_in_version_3() {
    use_old_signatures_after(
        Doomed::of(Net::in_version(FormatVersion::V3, 4, 1000)),
        Doomed::recover_in_the_old_version,
    );
}

/// A rollback keeps the member's last key. That is its first one again, so the motion would change it once more.
#[test]
fn neither_outlives_an_ordinary_rollback_in_version_4() {
    use_old_signatures_after(Doomed::start(), |doomed| {
        await_noted(doomed, &ALL, |handoffs, _| !handoffs.is_empty());
        let first = doomed.net.folder.with_client(async |client, _| client.network().genesis.operators()[1]);
        doomed.run(&format!("operator propose back.json --member 1 --public-key {first}")).done();
        [0, 2, 3]
            .iter()
            .for_each(|its| _ = doomed.run(&format!("operator approve back.json --member {its}")).done());
        doomed.run("operator submit back.json --member 0").done();
        await_noted(doomed, &ALL, |handoffs, _| handoffs.len() >= 2);
        doomed.recover(&ALL);
    });
}

fn use_old_signatures_after(mut doomed: Doomed, rollback: impl FnOnce(&mut Doomed)) {
    let runtime = Runtime::new().unwrap();
    let key = doomed.run("keygen --out leaked.key").done()["public_key"].clone();
    doomed
        .run(&format!("operator propose change.json --member 1 --public-key {}", key.as_str().unwrap()))
        .done();
    approve(&doomed.net.folder, "operator approve change.json");
    let submitted = doomed.run("operator submit change.json --member 0 --checkpoint stored.json").done();
    let carried = Height(number(&submitted["height"]));
    let mut block = runtime.block_on(doomed.client(&runtime).block(carried)).unwrap().block;
    let sign_freeze = "account freeze 20 --name freeze --sign-to freeze.json --valid-hours 1";
    doomed.run(sign_freeze).done();
    rollback(&mut doomed);

    doomed.run("operator submit change.json --member 0").fails(1, "propose it again");
    let client = doomed.client(&runtime);
    runtime.block_on(client.epoch(EpochNumber(2))).unwrap();
    let operator = client.network().genesis.test.unwrap().key(TestKey::Operator(ValidatorId(0)));
    let replay = client.sign(&operator, None, block.entries.remove(0).submission.content.action);
    assert_eq!(runtime.block_on(client.submit(&replay, None)).unwrap().outcomes(), [Outcome::NotApproved]);

    doomed.run("order send freeze.json").fails(1, "another generation");
    doomed.run("checkpoint --out checkpoint.json").done();
    doomed.run(sign_freeze).done();
    assert_eq!(doomed.run("order send freeze.json").done()["repeat"], false);
    assert_eq!(doomed.run("balance 20").done()["frozen"], true);
}

#[test]
fn no_guess_of_the_next_account_uses_up_the_ledger() {
    let mut doomed = Doomed::start();
    doomed.await_height(&doomed.pay(2)["height"]);
    doomed.net.processes.kill_all();
    doomed.restore(&ALL);
    await_stall_from(&doomed.net.folder, &ALL, &json!(1));
    let propose =
        |flags: &str| doomed.run(&format!("recover propose d.json --accept-loss --next-account {flags}"));
    propose("100000000").fails(2, "--next-account");
    propose("20000000").fails(2, "used up for good");
    propose("20000000 --highest-account 5000").fails(2, "used up for good");
    propose("20000000 --highest-account 19999000").done();
    doomed.run("recover show d.json").fails(2, "used up for good");
    doomed.run("recover show d.json --highest-account 19999000").done();
    doomed.run("recover show d.json --highest-account 20000000").fails(2, "given out again");
}

#[test]
fn a_decision_names_the_protocol_that_it_goes_back_to() {
    let mut doomed = Doomed::start();
    doomed.run("switch now --to hotstuff --in-blocks 3").done();
    await_noted(&doomed, &ALL, |handoffs, _| !handoffs.is_empty());
    doomed.net.processes.kill_all();
    doomed.restore(&ALL);
    await_stall_from(&doomed.net.folder, &ALL, &json!(1));
    assert_eq!(
        doomed.run("recover propose decision.json --accept-loss").done()["undone"]["protocol"],
        "pbft"
    );
}

#[test]
fn a_given_up_chain_comes_back_only_by_an_accepted_rollback_and_is_not_served_until_then() {
    let (mut doomed, _) = after_a_second_disaster();
    start(&mut doomed, &[0, 2, 3]);
    await_answers(&doomed, &[0, 2, 3]);
    let runtime = Runtime::new().unwrap();
    let mut api = doomed.client(&runtime).api(ValidatorId(0)).unwrap();
    let status =
        runtime.block_on(api.follow_commits(Span { from_height: 1, ..Span::default() })).unwrap_err();
    assert_eq!(Refusal::from_status(&status).unwrap().cause(), Cause::Behind);

    doomed.run("recover propose second.json").fails(3, "that no validator holds any more");
    decide(&doomed, "second.json", "");
    assert_eq!(doomed.run("balance 1").done()["balance"], 1566);
}

/// The validators that hold the two chains have no link, so none of them learns which is canonical.
#[test]
fn a_decision_is_drafted_on_the_chain_with_the_later_recovery_although_another_is_longer() {
    let (mut doomed, height) = after_a_second_disaster();
    cut_off_validator_0(&doomed);
    move_validator_0(&doomed);
    start(&mut doomed, &ALL);
    let is_level = |status: &Value| {
        let rows = status["validators"].as_array().unwrap();
        rows[0]["answered"] == true
            && rows[1..]
                .iter()
                .all(|row| row["height"].as_u64() >= height.as_u64() && row["height"] == rows[1]["height"])
    };
    doomed.net.folder.await_status(is_level);
    assert_eq!(decide(&doomed, "second.json", "")["given_up"], json!([0]));
    assert_eq!(doomed.run("balance 1").done()["balance"], 1701);
}

/// A peer that can reach it would tell it of the recovery even without a link, and it would halt.
fn move_validator_0(doomed: &Doomed) {
    let (folder, path) = (&doomed.net.folder, "validator-0/config.toml");
    let old = switchyard_node::Config::load(&folder.path(path)).unwrap().listen.peer;
    let new = switchyard_harness::ports::Host::free_on_loopback(1).unwrap()[0].listen().peer;
    folder.write(path, &folder.read(path).replace(&old.to_string(), &new.to_string()));
}

/// It gets a key that no peer knows.
fn cut_off_validator_0(doomed: &Doomed) {
    fs::remove_file(doomed.net.folder.path("validator-0/validator.key")).unwrap();
    doomed.run("keygen --out validator-0/validator.key").done();
}

#[test]
fn a_survivor_that_hears_no_peer_is_not_passed_over_by_a_recovery() {
    let mut doomed = Doomed::start();
    let height = doomed.pay_each(2..4)["height"].clone();
    doomed.await_height(&height);
    doomed.net.processes.kill_all();
    cut_off_validator_0(&doomed);
    start(&mut doomed, &[0]);
    doomed.restore(&[1, 2, 3]);
    await_answers(&doomed, &ALL);
    let refused = doomed.run("recover propose decision.json --accept-loss --timeout 1");
    refused.fails(3, "Mend their links to validator 0");
    assert!(number(&refused.json["height"]) + 1 >= number(&height), "{refused:?}");
}

#[test]
fn a_recovery_names_one_that_only_the_validators_remember_and_one_peer_can_prove_that() {
    let mut doomed = Doomed::start();
    let genesis = read_genesis(&doomed.net.folder.path("genesis.json")).unwrap();
    let pinned = |doomed: &Doomed| {
        read_checkpoint(&doomed.net.folder.path("decision.checkpoint.json"), &genesis).unwrap()
    };
    doomed.await_height(&doomed.pay(2)["height"]);
    doomed.recover(&ALL);
    let first = pinned(&doomed).generation();
    doomed.await_height(&doomed.pay(500)["height"]);
    await_noted_recovery(&doomed, &ALL);
    doomed.recover(&[1, 2, 3]);
    assert_eq!(pinned(&doomed).place_of(first.mark()), GenerationPlace::Superseded);
    [2, 3].into_iter().for_each(|its| doomed.net.processes.kill(ValidatorId(its)));
    start(&mut doomed, &[0]);
    await_halt_of_validator_0(&doomed);
}

#[test]
fn no_account_number_is_given_out_twice_in_three_recoveries_from_one_backup() {
    let mut doomed = Doomed::start();
    let mut given = Vec::new();
    for (round, holder) in ["alice", "bob", "carol", "dave"].into_iter().enumerate() {
        // The last time no validator remembers anything, the members name too low a number, and only the drafter's
        // checkpoint is left.
        if round == 3 {
            lose_all_but_the_backups(&mut doomed);
            doomed.net.folder.write("checkpoint.json", &doomed.net.folder.read("decision.checkpoint.json"));
            decide(&doomed, "last.json", "--next-account 100");
        } else if round > 0 {
            doomed.recover(&ALL);
        }
        let key = doomed.run(&format!("keygen --out {holder}.key")).done()["public_key"].clone();
        let opened =
            doomed.run(&format!("account open --member 1 --public-key {}", key.as_str().unwrap())).done();
        let counts = ALL.iter().filter_map(|validator| noted(&doomed, *validator));
        let savers = counts.filter(|(_, accounts)| u64::from(*accounts) > number(&opened["account"]));
        assert!(savers.count() >= 3, "a validator has sealed a number that it had not saved");
        for undone in &given {
            let wages = doomed.run(&format!("transfer --from 0 --to {undone} --amount 5"));
            assert_eq!((wages.exit, &wages.json["status"]), (1, &json!("frozen")), "{wages:?}");
        }
        given.push(number(&opened["account"]));
        await_noted(&doomed, &ALL, |_, accounts| u64::from(accounts) > number(&opened["account"]));
    }
    assert!(given.is_sorted_by(|a, b| a < b), "{given:?}");
    assert_eq!(doomed.run("audit").done()["valid"], true);
}

#[test]
fn replaced_keys_are_named_before_anybody_signs_and_a_running_client_goes_back_to_them() {
    let (mut doomed, runtime) = (crate::decisions::in_version_4(), Runtime::new().unwrap());
    let folder = &doomed.net.folder;
    for member in 0..3 {
        let (key, old) =
            (folder.path(format!("validator-{member}/validator.key")), folder.path(format!("{member}.old")));
        folder.run(&format!("keygen --out {member}.key")).done();
        folder.await_status(|_| {
            folder
                .run(&format!("validator rekey --member {member} --new-key {member}.key --accept-stall"))
                .exit
                == 0
        });
        await_noted(&doomed, &[3], |handoffs, _| {
            handoffs.iter().filter(|its| its.begins_era()).count() > member.into()
        });
        doomed.net.processes.kill(ValidatorId(member));
        fs::rename(&key, old).unwrap();
        fs::rename(folder.path(format!("{member}.key")), key).unwrap();
        doomed.net.processes.start(ValidatorId(member)).unwrap();
        folder.await_status(|status| status["voters"] == 4);
    }
    let client = doomed.client(&runtime);
    let balance = || runtime.block_on(client.account(AccountId(1), None)).unwrap().1.balance;
    doomed.pay(500);
    assert_eq!(balance(), 1501);

    doomed.net.processes.kill_all();
    doomed.restore(&ALL);
    await_answers(&doomed, &ALL);
    doomed.run("recover propose decision.json --accept-loss").fails(3, "older than their keys: 0, 1, 2");
    for member in 0..3 {
        doomed.net.processes.kill(ValidatorId(member));
        let folder = &doomed.net.folder;
        fs::rename(
            folder.path(format!("{member}.old")),
            folder.path(format!("validator-{member}/validator.key")),
        )
        .unwrap();
    }
    start(&mut doomed, &[0, 1, 2]);
    await_stall_from(&doomed.net.folder, &ALL, &json!(1));
    let proposed = doomed.run("recover propose decision.json --accept-loss").done();
    assert_eq!(proposed["undone"]["validator_keys"], json!([0, 1, 2]));
    crate::recovery::roll_back_in_the_old_version(&doomed.net.folder, "decision.json");
    assert_eq!(balance(), 1001);
}

/// Validator 0 is away while the others go back to the keys from before these members replaced theirs.
fn halts_although_a_recovery_has_undone_the_keys_of(mut doomed: Doomed, members: &[u16]) {
    members.iter().for_each(|&member| replace_key(&mut doomed.net, ValidatorId(member)));
    doomed.await_height(&doomed.pay_each(2..4)["height"]);
    doomed.net.processes.kill_all();
    for member in members.iter().filter(|member| **member != 0) {
        let path = |name: String| doomed.net.folder.path(name);
        fs::rename(path(format!("old-{member}.key")), path(format!("{member}.key"))).unwrap();
        crate::decisions::swap_keys(&doomed, *member);
    }
    doomed.recover(&[1, 2, 3]);
    start(&mut doomed, &[0]);
    await_halt_of_validator_0(&doomed);
    doomed.pay(5);
}

#[test]
fn a_machine_that_returns_with_an_undone_key_halts() {
    halts_although_a_recovery_has_undone_the_keys_of(Doomed::start(), &[0]);
}

/// Only the decision's approvals can then show it that the old keys are the members' again.
#[test]
fn a_machine_halts_although_a_recovery_has_undone_every_key_that_it_knows() {
    halts_although_a_recovery_has_undone_the_keys_of(crate::decisions::in_version_4(), &ALL);
}

#[test]
fn a_machine_halts_once_the_new_keys_have_confirmed_a_rollback_that_the_old_ones_sealed() {
    halts_although_a_recovery_has_undone_the_keys_of(Doomed::start(), &ALL);
}

/// With no trace of the first recovery, only the members know of the numbers that its chain gave out.
#[test]
fn no_account_number_is_given_out_twice_although_nothing_is_left_of_the_first_recovery() {
    let mut doomed = Doomed::start();
    doomed.await_height(&doomed.pay(2)["height"]);
    let mut highest = 99;
    for holder in ["alice", "bob"] {
        lose_all_but_the_backups(&mut doomed);
        doomed.run("recover propose guess.json --accept-loss").fails(3, "--next-account");
        assert!(!doomed.net.folder.path("guess.json").exists());
        let proposed = decide(&doomed, &format!("{holder}.json"), &format!("--next-account {}", highest + 1));
        assert_eq!(proposed["may_reuse_accounts"], true);
        let approval = doomed
            .net
            .folder
            .command(&format!("recover approve {holder}.json --accept-risk --member 3"))
            .output();
        let shown = String::from_utf8(approval.unwrap().stderr).unwrap();
        let next = format!("below {}", proposed["undone"]["next_account"]);
        assert!(shown.lines().any(|line| line.starts_with("numbers ") && line.ends_with(&next)), "{shown}");
        let key = doomed.run(&format!("keygen --out {holder}.key")).done()["public_key"].clone();
        let opened =
            doomed.run(&format!("account open --member 1 --public-key {}", key.as_str().unwrap())).done();
        assert!(number(&opened["account"]) > highest, "a number was given out twice");
        highest = number(&opened["account"]);
    }
}

#[test]
fn a_rollback_that_goes_back_before_the_upgrade_carries_the_upgrade() {
    let net = &mut Net::unpack("pbft");
    ALL.iter().for_each(|its| copy(&net.folder, &format!("validator-{its}/data"), &format!("backup-{its}")));
    net.start_all();
    let pay = "transfer --from 0 --to 1 --amount 5";
    net.folder.run(pay).done();
    let paid = net.folder.run("balance 1").done()["balance"].take();
    net.folder.run("checkpoint --out upgraded.json").done();
    net.processes.kill_all();
    for its in ALL {
        fs::remove_dir_all(net.folder.path(format!("validator-{its}/data"))).unwrap();
        copy(&net.folder, &format!("backup-{its}"), &format!("validator-{its}/data"));
    }
    net.processes.start_all().unwrap();
    let folder = &net.folder;
    await_stall_from(folder, &ALL, &json!(1));
    folder.run("recover propose decision.json --accept-loss").done();
    approve(folder, "recover approve decision.json");
    folder.run("recover submit decision.json --checkpoint recovered.json").done();

    let genesis = read_genesis(&folder.path("genesis.json")).unwrap();
    let [upgraded, recovered] = ["upgraded.json", "recovered.json"]
        .map(|file| read_checkpoint(&folder.path(file), &genesis).unwrap());
    assert_eq!(recovered.current().version, FormatVersion::V5);
    assert_eq!(recovered.place_of(upgraded.generation().mark()), GenerationPlace::Superseded);
    folder.run(pay).done();
    assert_eq!(folder.run("balance 1").done()["balance"], paid);
}

/// A known issue. Under release 0.4.0 this network switched, paid, went back to backups from before the switch, paid
/// account 1 three more times and stopped. Its marks are still those of the chain that was given up.
#[test]
#[should_panic(expected = "sound disks were taken for backups")]
fn a_network_that_went_back_an_epoch_under_0_4_0_votes_after_the_upgrade() {
    let Net { processes, folder } = &mut Net::unpack_of("0.4.0", "recovered");
    processes.start_all().unwrap();
    let all_are = |status: &Value, state| {
        status["validators"].as_array().unwrap().iter().all(|row| row["state"] == state)
    };
    let has_stalled = all_are(
        &folder.await_status(|status| all_are(status, "voting") || all_are(status, "following")),
        "following",
    );
    if has_stalled {
        await_stall_from(folder, &ALL, &json!(1));
        folder.run("recover propose decision.json --accept-loss --next-account 100").done();
        approve(folder, "recover approve decision.json");
        folder.run("recover submit decision.json").done();
    }
    assert_eq!(folder.run("balance 1").done()["balance"], 1_000_000_003);
    assert!(!has_stalled, "sound disks were taken for backups");
}
