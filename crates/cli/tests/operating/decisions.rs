//! Whom the drafter of a decision must hear, and whose approvals it takes.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};
use switchyard_api::Cause;
use switchyard_types::*;
use tokio::runtime::Runtime;

use crate::fixture::*;
use crate::given_up::{ALL, Doomed};
use crate::recovery::{approve, await_stall_from, roll_back_in_the_old_version};
use crate::suspension::{assert_waits_for_its_member, forget_orders, lose};

#[test]
fn the_drafter_waits_for_a_slow_survivor() {
    let mut doomed = Doomed::start();
    let paid = doomed.pay(2)["height"].clone();
    doomed.await_height(&paid);
    doomed.net.processes.pause(ValidatorId(0));
    (1..4).for_each(|validator| doomed.net.processes.kill(ValidatorId(validator)));
    doomed.restore(&[1, 2, 3]);
    await_stall_from(&doomed.net.folder, &[1, 2, 3], &json!(1));
    let drafter = doomed.net.folder.spawn("recover propose decision.json --accept-loss --timeout 60");
    std::thread::sleep(Duration::from_secs(7));
    doomed.net.processes.resume(ValidatorId(0));
    assert!(number(&Ran::of(drafter).done()["height"]) >= number(&paid));
}

#[test]
fn a_decision_waits_for_validators_that_are_still_starting() {
    let mut doomed = Doomed::start();
    doomed.await_height(&doomed.pay(2)["height"]);
    doomed.recover(&[0, 1, 2]);
    doomed.net.processes.kill_all();
    let submitter = doomed.net.folder.spawn("recover submit decision.json --timeout 100");
    std::thread::sleep(Duration::from_secs(10));
    (0..3).for_each(|its| doomed.net.processes.start(ValidatorId(its)).unwrap());
    assert_eq!(Ran::of(submitter).done()["status"], "recovered");
}

/// Members 1 and 2 replace their operator keys, and every validator is then stopped.
fn after_two_new_operator_keys() -> Doomed {
    after_two_new_operator_keys_of(Doomed::start())
}

fn after_two_new_operator_keys_of(mut doomed: Doomed) -> Doomed {
    let mut signers = ALL.map(|member| format!("--member {member}"));
    for member in [1, 2] {
        let key = doomed.run(&format!("keygen --out {member}.key")).done()["public_key"].clone();
        let (file, key) = (format!("{member}.json"), key.as_str().unwrap());
        doomed.run(&format!("operator propose {file} --member {member} --public-key {key}")).done();
        signers.iter().for_each(|signer| _ = doomed.run(&format!("operator approve {file} {signer}")).done());
        doomed.run(&format!("operator submit {file} --member 0 --checkpoint stored.json")).done();
        doomed.net.folder.await_status(|status| number(&status["epoch"]) > member as u64);
        signers[member] = format!("--key {member}.key");
    }
    doomed.await_height(&doomed.pay(2)["height"]);
    doomed.run("checkpoint --out later.json").done();
    crate::rollbacks::await_noted(&doomed, &ALL, |handoffs, _| handoffs.len() >= 2);
    doomed.net.processes.kill_all();
    doomed
}

pub fn approved(doomed: &Doomed, file: &str) -> Approved<Decision> {
    approved_in(&doomed.net.folder, file)
}

fn approved_in(folder: &Folder, file: &str) -> Approved<Decision> {
    let file: Value = serde_json::from_str(&folder.read(file)).unwrap();
    let approval = |(member, its): (&String, &Value)| {
        (member.parse().unwrap(), serde_json::from_value(its.clone()).unwrap())
    };
    let approvals = file["approvals"].as_object().unwrap().iter().map(approval).collect();
    Approved { motion: serde_json::from_value(file["motion"].clone()).unwrap(), approvals }
}

pub fn in_version_4() -> Doomed {
    Doomed::of(Net::in_version(FormatVersion::V4, 4, 1000))
}

fn approve_with(doomed: &Doomed, file: &str, signers: &[&str]) {
    signers
        .iter()
        .for_each(|its| _ = doomed.run(&format!("recover approve {file} --accept-risk {its}")).done());
}

/// Member 0 lies and holds both replaced keys, and member 3 is honest. So only two of the four present members approve.
fn assert_validators_refuse_the_founding_keys(doomed: &Doomed, file: &str) {
    let (runtime, motion) = (Runtime::new().unwrap(), approved(doomed, file).motion);
    let client = doomed.client(&runtime);
    let (keys, generation) = (client.network().genesis.test.unwrap(), Generation::first(client.network_id()));
    let approve = |member| (member, motion.approve(generation, &keys.key(TestKey::Operator(member))));
    let decision = Approved { approvals: ALL.map(ValidatorId).map(approve).into(), motion };
    for validator in ALL.map(ValidatorId) {
        let answer = runtime.block_on(client.recover(validator, &decision));
        assert!(answer.is_err_and(|error| error.is_refusal(Cause::Unauthorised)));
    }
}

#[test]
fn only_the_newest_operator_keys_approve_a_rollback() {
    let mut doomed = after_two_new_operator_keys();
    doomed.restore(&ALL);
    await_stall_from(&doomed.net.folder, &ALL, &json!(1));
    doomed.run("recover propose decision.json --accept-loss").done();
    assert_validators_refuse_the_founding_keys(&doomed, "decision.json");
    doomed.run("recover approve decision.json --accept-risk --member 1").fails(2, "not the operator key");
    approve_with(&doomed, "decision.json", &["--member 0", "--key 1.key"]);
    doomed.run("recover submit decision.json").fails(1, "2 of the 3 approvals");
    approve_with(&doomed, "decision.json", &["--key 2.key"]);
    doomed.run("recover submit decision.json").done();
    doomed.run("account freeze 6 --member 2 --key 2.key").done();
    assert_eq!(doomed.run("balance 1").done()["balance"], 1001);
}

#[test]
fn a_rollback_of_a_chain_in_version_4_takes_the_newest_operator_keys_and_names_version_5() {
    let mut doomed = after_two_new_operator_keys_of(in_version_4());
    doomed.restore(&ALL);
    await_stall_from(&doomed.net.folder, &ALL, &json!(1));
    doomed.run("recover propose decision.json --accept-loss").done();
    assert_validators_refuse_the_founding_keys(&doomed, "decision.json");
    let mut lowered: Value = serde_json::from_str(&doomed.net.folder.read("decision.json")).unwrap();
    lowered["motion"]["undone"]["version"] = json!(4);
    doomed.net.folder.write("lowered.json", &lowered.to_string());
    doomed.run("recover approve lowered.json --accept-risk --member 0").fails(1, "must name version 5");
    approve_with(&doomed, "decision.json", &["--member 0", "--key 1.key"]);
    doomed.run("recover submit decision.json").fails(1, "approv");
    approve_with(&doomed, "decision.json", &["--key 2.key"]);
    doomed.run("recover submit decision.json").done();
    assert_eq!(active_version(&doomed.net.folder), FormatVersion::V5);
    doomed.run("account freeze 6 --member 2 --key 2.key").done();
    assert_eq!(doomed.run("balance 1").done()["balance"], 1001);
}

#[test]
fn a_member_without_the_drafters_checkpoint_can_check_the_decision() {
    let mut doomed = after_two_new_operator_keys();
    ALL.iter()
        .for_each(|its| fs::remove_file(doomed.net.folder.path(format!("validator-{its}/epochs"))).unwrap());
    doomed.restore(&ALL);
    let folder = &doomed.net.folder;
    await_stall_from(folder, &ALL, &json!(1));
    fs::rename(folder.path("later.json"), folder.path("checkpoint.json")).unwrap();
    let proposed = folder.run("recover propose decision.json --accept-loss --next-account 100").done();
    assert_eq!(proposed["undone"]["operator_keys"], json!([1, 2]));
    fs::remove_file(folder.path("checkpoint.json")).unwrap();
    assert_eq!(folder.run("recover show decision.json").done()["undone"], proposed["undone"]);
    // No validator knows the new keys, so the command must prove them.
    approve_with(&doomed, "decision.json", &["--member 0", "--key 1.key", "--key 2.key"]);
    doomed.run("recover submit decision.json").done();
}

#[test]
fn the_validators_checkpoints_tell_the_drafter_what_a_rollback_undoes() {
    let mut doomed = after_two_new_operator_keys();
    let path = |doomed: &Doomed, name: &str| doomed.net.folder.path(name);
    ALL.iter().for_each(|its| fs::remove_file(path(&doomed, &format!("validator-{its}/epochs"))).unwrap());
    fs::rename(path(&doomed, "later.json"), path(&doomed, "checkpoint.json")).unwrap();
    doomed.restore(&ALL);
    await_stall_from(&doomed.net.folder, &ALL, &json!(1));
    fs::remove_file(path(&doomed, "checkpoint.json")).unwrap();
    let proposed = doomed.run("recover propose decision.json --accept-loss --next-account 100").done();
    assert_eq!(proposed["undone"]["operator_keys"], json!([1, 2]));
    approve_with(&doomed, "decision.json", &["--member 0", "--key 1.key", "--key 2.key"]);
    doomed.run("recover submit decision.json").done();
}

#[test]
fn the_receipt_of_one_line_counts_against_a_decision() {
    let mut doomed = Doomed::start();
    fs::write(doomed.net.folder.path("two.csv"), "from,to,amount,reference\n0,1,2,a\n0,2,3,b\n").unwrap();
    doomed.run("submit two.csv --name two").done();
    let id = doomed.run("receipt --from 0 --name two").done()["id"].clone();
    doomed
        .run(&format!("receipt --from 0 --id {} --index 1 --receipt line.json", id.as_str().unwrap()))
        .done();
    assert!(doomed.net.folder.read("line.json").contains("line receipt"));
    doomed.net.processes.kill_all();
    doomed.restore(&ALL);
    await_stall_from(&doomed.net.folder, &ALL, &json!(1));
    doomed.run("recover propose decision.json --receipt line.json").fails(3, "your receipt proves block");
}

fn await_voters(doomed: &Doomed) {
    let votes = |status: &Value, its: usize| status["validators"][its]["state"] == "voting";
    doomed.net.folder.await_status(|status| (0..4).all(|its| votes(status, its)));
}

/// Replaces the validator key of `member`, after those of all lower numbers.
pub fn rekey(doomed: &mut Doomed, member: u16) {
    await_voters(doomed);
    doomed.run(&format!("keygen --out {member}.key")).done();
    doomed
        .run(&format!(
            "validator rekey --member {member} --new-key {member}.key --accept-stall --checkpoint stored.json"
        ))
        .done();
    crate::rollbacks::await_noted(doomed, &[(member + 1) % 4], |handoffs, _| {
        handoffs.iter().filter(|its| its.begins_era()).count() > member.into()
    });
    doomed.net.processes.kill(ValidatorId(member));
    swap_keys(doomed, member);
    doomed.net.processes.start(ValidatorId(member)).unwrap();
    await_voters(doomed);
}

/// Submits a decision, and restarts the validators that it names with their other keys.
pub fn submit(doomed: &mut Doomed, file: &str) -> Value {
    let first = doomed.run(&format!("recover submit {file}"));
    let named: Vec<u16> = serde_json::from_value(first.json["other_key"].clone()).unwrap_or_default();
    if first.exit == 0 || named.is_empty() {
        return first.done();
    }
    first.fails(3, "the decision is carried out");
    for its in named {
        doomed.net.processes.kill(ValidatorId(its));
        swap_keys(doomed, its);
        doomed.net.processes.start(ValidatorId(its)).unwrap();
    }
    doomed.run(&format!("recover submit {file}")).done()
}

/// Puts the member's other validator key in place.
pub fn swap_keys(doomed: &Doomed, member: u16) {
    let [used, other, spare] =
        [format!("validator-{member}/validator.key"), format!("{member}.key"), "spare.key".into()]
            .map(|name| doomed.net.folder.path(name));
    [(&used, &spare), (&other, &used), (&spare, &other)]
        .iter()
        .for_each(|(from, to)| fs::rename(from, to).unwrap());
}

/// Before version 5 the rollback goes back to the old keys.
#[test]
fn a_late_validator_remembers_that_its_checkpoint_was_given_up() {
    return_late_after_a_rollback_of_all_keys(in_version_4());
    return_late_after_a_rollback_of_all_keys(Doomed::start());
}

fn return_late_after_a_rollback_of_all_keys(mut doomed: Doomed) {
    let late = ValidatorId(3);
    ALL.into_iter().for_each(|member| rekey(&mut doomed, member));
    doomed.run("checkpoint --out checkpoint.json").done();
    doomed.net.processes.kill_all();
    (0..3).for_each(|member| swap_keys(&doomed, member));
    doomed.recover(&[0, 1, 2]);
    doomed.restore(&[late.0]);
    await_voters(&doomed);
    doomed.await_height(&doomed.pay(2)["height"]);
    doomed.net.processes.kill(late);
    doomed.net.processes.start(late).unwrap();
    await_voters(&doomed);
}

/// Gives `member` a new operator key, by the chain's change number `era`.
fn replace_operator_key(doomed: &Doomed, signers: &mut [String; 4], member: usize, era: usize) {
    let name = format!("op{member}.key");
    let key = doomed.run(&format!("keygen --out {name}")).done()["public_key"].clone();
    let (file, key) = (format!("motion-{era}.json"), key.as_str().unwrap());
    doomed.run(&format!("operator propose {file} --member {member} --public-key {key}")).done();
    signers.iter().for_each(|signer| _ = doomed.run(&format!("operator approve {file} {signer}")).done());
    doomed.run(&format!("operator submit {file} --member 0 --checkpoint stored.json")).done();
    crate::rollbacks::await_noted(doomed, &ALL, |handoffs, _| {
        handoffs.iter().filter(|its| its.begins_era()).count() == era
    });
    signers[member] = format!("--key {name}");
}

/// Three validator keys and two operator keys are new.
pub fn replace_keys_of_both_kinds(doomed: &mut Doomed) {
    (0..3).for_each(|member| rekey(doomed, member));
    let mut signers = ALL.map(|member| format!("--member {member}"));
    for member in [1, 2] {
        replace_operator_key(doomed, &mut signers, member, 3 + member);
    }
}

/// The recovery's seals are not by the newest keys.
pub fn undo_keys_of_both_kinds(doomed: &mut Doomed, running: &[u16]) {
    doomed.net.processes.kill_all();
    (0..3).for_each(|member| swap_keys(doomed, member));
    doomed.restore(running);
    await_stall_from(&doomed.net.folder, running, &json!(1));
    if doomed.run("recover propose decision.json --accept-loss").done()["undone"]["version"] == 4 {
        approve(&doomed.net.folder, "recover approve decision.json");
    }
    approve_with(doomed, "decision.json", &["--member 0", "--key op1.key", "--key op2.key"]);
    submit(doomed, "decision.json");
}

#[test]
fn a_running_client_goes_back_to_old_keys_of_both_kinds_by_the_later_approvals() {
    follow_a_rollback_of_keys_of_both_kinds(in_version_4());
}

#[test]
fn a_running_client_goes_over_to_a_rollback_once_the_new_keys_have_confirmed_it() {
    follow_a_rollback_of_keys_of_both_kinds(Doomed::start());
}

fn follow_a_rollback_of_keys_of_both_kinds(mut doomed: Doomed) {
    let runtime = Runtime::new().unwrap();
    replace_keys_of_both_kinds(&mut doomed);
    let client = doomed.client(&runtime);
    let balance = || runtime.block_on(client.account(AccountId(1), None)).map(|read| read.1.balance);
    doomed.pay(500);
    assert_eq!(balance().unwrap(), 1501);

    undo_keys_of_both_kinds(&mut doomed, &ALL);
    assert_eq!(balance().unwrap(), 1001);
}

#[test]
fn a_late_validator_remembers_that_keys_of_both_kinds_were_given_up() {
    let (mut doomed, late) = (in_version_4(), ValidatorId(3));
    replace_keys_of_both_kinds(&mut doomed);
    doomed.run("checkpoint --out checkpoint.json").done();
    undo_keys_of_both_kinds(&mut doomed, &[0, 1, 2]);
    doomed.restore(&[late.0]);
    await_voters(&doomed);
    doomed.await_height(&doomed.pay(2)["height"]);
    doomed.net.processes.kill(late);
    doomed.net.processes.start(late).unwrap();
    await_voters(&doomed);
}

/// Only validator 0 has kept the proofs. A liar with stolen keys could show the same, so the new key is not taken.
#[test]
fn a_rollback_freezes_the_accounts_whose_orders_only_replaced_keys_prove() {
    let mut doomed = Doomed::start();
    let key = doomed.run("keygen --out new.key").done()["public_key"].take();
    let new_key = format!("rekey 8 --public-key {}", key.as_str().unwrap());
    for order in ["freeze 0", "freeze 4", "unfreeze 4", &new_key] {
        doomed.run(&format!("account {order} --member 0")).done();
    }
    (0..3).for_each(|member| rekey(&mut doomed, member));
    doomed.net.processes.kill_all();
    (0..3).for_each(|member| swap_keys(&doomed, member));
    (1..4).for_each(|its| _ = fs::remove_file(doomed.net.folder.path(format!("validator-{its}/orders"))));
    doomed.recover(&ALL);
    let pay = |payer| doomed.run(&format!("transfer --from {payer} --to 1 --amount 1"));
    assert_eq!([0, 4, 8].map(|payer| pay(payer).json["status"].take()), ["frozen", "settled", "frozen"]);
    assert_ne!(doomed.run("balance 8").done()["key"], key);
}

#[test]
fn an_undone_newcomer_approves_a_second_rollback() {
    let mut doomed = Doomed::start();
    crate::members::admit(&mut doomed.net, 4);
    crate::rollbacks::await_noted(&doomed, &ALL, |handoffs, _| handoffs.iter().any(|its| its.begins_era()));
    for (file, restored) in [("first.json", &ALL[..3]), ("second.json", &ALL[..])] {
        doomed.net.processes.kill_all();
        doomed.restore(restored);
        await_stall_from(&doomed.net.folder, restored, &json!(1));
        doomed.run(&format!("recover propose {file} --accept-loss --next-account 100")).done();
        approve(&doomed.net.folder, &format!("recover approve {file}"));
        doomed.run(&format!("recover approve {file} --accept-risk --member 4")).done();
        doomed.run(&format!("recover submit {file}")).done();
    }
}

#[test]
fn a_rollback_keeps_the_orders_that_one_validator_can_prove() {
    let mut doomed = Doomed::start();
    let key = doomed.run("keygen --out new.key").done()["public_key"].take();
    for order in ["freeze 4", "unfreeze 4", &format!("rekey 8 --public-key {}", key.as_str().unwrap())] {
        doomed.run(&format!("account {order} --member 0")).done();
    }
    doomed.await_height(&doomed.run("account freeze 0 --member 0").done()["height"]);
    doomed.await_height(&doomed.run("transfer --from 1 --to 2 --amount 1").done()["height"]);
    doomed.net.processes.kill_all();
    (1..4)
        .for_each(|its| fs::remove_file(doomed.net.folder.path(format!("validator-{its}/orders"))).unwrap());
    doomed.recover(&ALL);
    let pay = |payer| doomed.run(&format!("transfer --from {payer} --to 1 --amount 1"));
    assert_eq!([0, 4].map(|payer| pay(payer).json["status"].take()), ["frozen", "settled"]);
    assert_eq!(doomed.run("balance 8").done()["key"], key);
}

/// A validator writes the proof of its first order just after that is final.
pub fn await_orders(folder: &Folder, validator: u16) {
    folder.await_status(|_| folder.path(format!("validator-{validator}/orders")).exists());
}

#[test]
fn a_rollback_keeps_an_order_that_only_an_undone_newcomer_can_prove() {
    let mut doomed = Doomed::start();
    crate::members::admit(&mut doomed.net, 4);
    doomed.net.folder.await_status(|status| status["voters"] == 5);
    doomed.run("account freeze 0 --member 0").done();
    await_orders(&doomed.net.folder, 4);
    doomed.net.processes.kill_all();
    ALL.iter().for_each(|its| _ = fs::remove_file(doomed.net.folder.path(format!("validator-{its}/orders"))));
    fs::remove_dir_all(doomed.net.folder.path("validator-4/data")).unwrap();
    doomed.net.processes.start(ValidatorId(4)).unwrap();
    doomed.restore(&ALL);
    await_stall_from(&doomed.net.folder, &[0, 1, 2, 3, 4], &json!(1));
    let proposed = doomed.run("recover propose decision.json --accept-loss --next-account 100").done();
    assert_eq!(proposed["undone"]["salvage"]["orders"], json!([[0, {"freeze": {"account": 0}}]]));
}

/// The proofs are gone by the second rollback, which goes back to the same backups.
#[test]
fn a_second_rollback_keeps_what_the_first_has_kept() {
    let mut doomed = Doomed::start();
    doomed.run("account freeze 4 --member 0").done();
    await_orders(&doomed.net.folder, 0);
    doomed.net.processes.kill_all();
    let forget = |doomed: &Doomed, its: u16| {
        _ = fs::remove_file(doomed.net.folder.path(format!("validator-{its}/orders")))
    };
    (1..4).for_each(|its| forget(&doomed, its));
    for _ in 0..2 {
        doomed.recover(&ALL);
        assert_eq!(doomed.run("balance 4").done()["frozen"], true);
        doomed.await_height(&doomed.pay(2)["height"]);
        doomed.net.processes.kill_all();
        forget(&doomed, 0);
    }
}

fn active_version(folder: &Folder) -> FormatVersion {
    folder.with_client(async |client, _| {
        client.latest_header().await.unwrap();
        client.epochs().current().version
    })
}

/// The backups are of version 3. So many validators hold the proof of each freeze that it is believed on their word.
#[test]
fn a_rollback_activates_version_5_and_brings_back_no_order_that_an_earlier_rollback_has_undone() {
    let mut doomed = Doomed::of(Net::in_version(FormatVersion::V3, 4, 1000));
    let lose = |doomed: &mut Doomed, file: &str| {
        doomed.await_height(&doomed.pay(2)["height"]);
        doomed.net.processes.kill_all();
        doomed.restore(&ALL);
        await_stall_from(&doomed.net.folder, &ALL, &json!(1));
        doomed.run(&format!("recover propose {file} --accept-loss")).done();
        if file == "first.json" {
            roll_back_in_the_old_version(&doomed.net.folder, file);
        } else {
            approve(&doomed.net.folder, &format!("recover approve {file}"));
            doomed.run(&format!("recover submit {file}")).done();
        }
        let frozen = [4, 8, 12].map(|its| doomed.run(&format!("balance {its}")).done()["frozen"] == true);
        (active_version(&doomed.net.folder), frozen)
    };
    doomed.run("account freeze 4 --member 0").done();
    let key = doomed.run("keygen --out new.key").done()["public_key"].take();
    doomed.run(&format!("account rekey 12 --public-key {} --member 0", key.as_str().unwrap())).done();
    assert_eq!(lose(&mut doomed, "first.json"), (FormatVersion::V3, [false; 3]));
    doomed.run("account freeze 8 --member 0").done();
    doomed.run("upgrade now --to 4 --timeout 120").done();
    assert_eq!(lose(&mut doomed, "second.json"), (FormatVersion::V5, [false, true, true]));
    assert_ne!(doomed.run("balance 12").done()["key"], key);
}

/// The download of a snapshot leaves the file `orders` as it is, which the test does by putting a copy back.
#[test]
fn a_rollback_keeps_no_order_that_was_overtaken_in_blocks_that_went_unnoted() {
    let mut doomed = Doomed::start();
    let [stale, new] = ["stale", "new"]
        .map(|its| doomed.run(&format!("keygen --out {its}.key")).done()["public_key"].take());
    let rekey = |key: &Value| format!("account rekey 8 --public-key {}", key.as_str().unwrap());
    let peer =
        switchyard_client::Network::load(&doomed.net.folder.path("")).unwrap().validators[0].peer.clone();
    let give = |doomed: &mut Doomed, orders: &[&str], amount, (from, to): (&str, &str)| {
        orders.iter().for_each(|order| _ = doomed.run(&format!("{order} --member 0")).done());
        doomed.await_height(&doomed.pay(amount)["height"]);
        doomed.net.processes.kill_all();
        for its in ALL {
            let path = |name| doomed.net.folder.path(format!("validator-{its}/{name}"));
            fs::copy(path(from), path(to)).unwrap();
        }
        doomed.net.start_all();
    };
    let [renamed, post] = [&peer.replace("127.0.0.1", "localhost"), &peer]
        .map(|address| format!("member post --address {address}"));
    give(
        &mut doomed,
        &["account freeze 4", "account freeze 12", &rekey(&stale), &post],
        2,
        ("orders", "copy"),
    );
    give(&mut doomed, &["account unfreeze 4", &rekey(&new), &renamed], 3, ("copy", "orders"));
    doomed.await_height(&doomed.pay(4)["height"]);
    doomed.net.processes.kill_all();
    doomed.restore(&ALL);
    await_stall_from(&doomed.net.folder, &ALL, &json!(1));
    let proposed = doomed.run("recover propose decision.json --accept-loss").done();
    assert_eq!(proposed["undone"]["salvage"]["orders"], json!([[0, {"freeze": {"account": 12}}]]));
}

#[test]
fn a_rollback_keeps_a_new_validator_key() {
    let mut doomed = Doomed::start();
    rekey(&mut doomed, 0);
    doomed.recover(&[1, 2, 3]);
    doomed.restore(&[0]);
    await_voters(&doomed);
}

/// Gives the `decision` to validators 0 and 1 alone.
fn have_two_seal(
    folder: &Folder,
    (runtime, client): (&Runtime, &switchyard_client::Client),
    decision: &Approved<Decision>,
) {
    folder.await_status(|_| {
        let sealers = [0, 1].map(ValidatorId);
        sealers.iter().for_each(|its| runtime.block_on(client.recover(*its, decision)).unwrap());
        let views = runtime.block_on(switchyard_node::survey::survey(client, Duration::from_secs(2)));
        views.into_iter().flatten().filter(|view| view.engine.frontier.round.is_decided()).count() == 2
    });
}

/// Validators 0 and 1 seal a rollback that keeps the new key of validator 3. The quorum needs that one once validator 2 has died.
#[test]
fn a_half_sealed_rollback_is_finished_with_the_old_key_and_followed_up_with_the_new_one() {
    let (mut doomed, runtime) = (Doomed::start(), Runtime::new().unwrap());
    doomed.run("keygen --out 3.key").done();
    doomed.run("validator rekey --member 3 --new-key 3.key --accept-stall --checkpoint stored.json").done();
    crate::rollbacks::await_noted(&doomed, &[0, 1, 2], |handoffs, _| !handoffs.is_empty());
    doomed.net.processes.kill_all();
    doomed.restore(&ALL);
    await_stall_from(&doomed.net.folder, &ALL, &json!(1));
    let decide = |doomed: &Doomed, file: &str| {
        let propose = format!("recover propose {file} --accept-loss");
        doomed.net.folder.await_status(|_| doomed.run(&propose).exit == 0);
        approve(&doomed.net.folder, &format!("recover approve {file}"));
    };
    decide(&doomed, "first.json");
    let (first, client) = (approved(&doomed, "first.json"), doomed.client(&runtime));
    assert_eq!(first.motion.undone.salvage.validator_keys.len(), 1);
    doomed.net.processes.kill(ValidatorId(2));
    have_two_seal(&doomed.net.folder, (&runtime, &client), &first);

    decide(&doomed, "second.json");
    doomed.run("recover submit second.json").fails(3, "validators that the quorum needs: 3");
    doomed.net.processes.kill(ValidatorId(3));
    swap_keys(&doomed, 3);
    doomed.net.processes.start(ValidatorId(3)).unwrap();
    decide(&doomed, "third.json");
    doomed.run("recover submit third.json").done();
    doomed.pay(2);
}

/// Validators 0 and 1 have their own disks, and seal a decision without a rollback. The third that it names has stopped before that,
/// and is back once the `restarted` are.
fn after_an_interrupted_recovery(restarted: &[u16]) -> (Net, Ran) {
    let (mut net, runtime) = (Net::start(10), Runtime::new().unwrap());
    let paid = net.folder.run("transfer --from 0 --to 1 --amount 3").done();
    (0..2).for_each(|its| _ = net.folder.run(&format!("balance 1 --validator {its}")).done());
    (2..4).for_each(|its| net.processes.kill(ValidatorId(its)));
    fs::remove_dir_all(net.folder.path("validator-2/data")).unwrap();
    net.processes.start(ValidatorId(2)).unwrap();
    await_stall_from(&net.folder, &[0, 1, 2], &paid["height"]);
    net.folder.run("recover propose first.json").done();
    approve(&net.folder, "recover approve first.json");
    net.processes.kill(ValidatorId(2));
    let (first, network) = (
        approved_in(&net.folder, "first.json"),
        switchyard_client::Network::load(&net.folder.path("")).unwrap(),
    );
    let client =
        runtime.block_on(async { switchyard_client::Client::new(network, Default::default()).unwrap() });
    have_two_seal(&net.folder, (&runtime, &client), &first);
    for &its in restarted {
        net.processes.kill(ValidatorId(its));
        net.processes.start(ValidatorId(its)).unwrap();
    }
    await_stall_from(&net.folder, &[0, 1, 2], &paid["height"]);
    let proposed = net.folder.run("recover propose second.json");
    (net, proposed)
}

#[test]
fn the_sealers_of_an_interrupted_recovery_still_have_their_own_disks() {
    let (net, proposed) = after_an_interrupted_recovery(&[2]);
    assert_eq!(proposed.done()["own_disks"], json!([0, 1]));
    approve(&net.folder, "recover approve second.json");
    net.folder.run("recover submit second.json").done();
    net.folder.run("transfer --from 0 --to 1 --amount 4").done();
    assert_eq!(net.folder.run("balance 1").done()["balance"], 17);
}

/// A known issue. Its log says only that it must not vote, as it does after a lost disk.
#[test]
#[should_panic(expected = "the members must accept a rollback")]
fn known_bug_a_sealer_of_an_interrupted_recovery_counts_as_a_lost_disk_once_it_restarts() {
    let (_net, proposed) = after_an_interrupted_recovery(&[1, 2]);
    assert_ne!(proposed.json["error"], "may_lose_receipts", "the members must accept a rollback");
}

/// The members follow the runbook, so every machine starts with the newest checkpoint. Validator 1 has no backup.
#[test]
fn a_rollback_keeps_the_validator_keys_whose_old_ones_its_quorum_needs() {
    let mut doomed = Doomed::start();
    [0, 1].into_iter().for_each(|member| rekey(&mut doomed, member));
    doomed.run("checkpoint --out checkpoint.json").done();
    doomed.net.processes.kill_all();
    [0, 1].into_iter().for_each(|member| swap_keys(&doomed, member));
    doomed.restore(&[0, 2, 3]);
    fs::remove_dir_all(doomed.net.folder.path("validator-1/data")).unwrap();
    doomed.net.processes.start(ValidatorId(1)).unwrap();
    let is_up = |row: &Value| row["answered"] == true;
    doomed.net.folder.await_status(|status| status["validators"].as_array().unwrap().iter().all(is_up));
    doomed.run("recover propose decision.json --accept-loss").done();
    approve(&doomed.net.folder, "recover approve decision.json");
    let first = doomed.run("recover submit decision.json");
    first.fails(3, "with their new keys: 0, 1");
    assert_ne!(doomed.run("transfer --from 0 --to 1 --amount 1 --timeout 2").exit, 0);
    submit(&mut doomed, "decision.json");
    await_voters(&doomed);
    doomed.net.folder.with_client(async |client, _| {
        client.latest_header().await.unwrap();
        for (member, founder) in client.network().genesis.members.iter().enumerate().take(2) {
            assert_ne!(
                client.epochs().current().keys[member],
                founder.validator_key,
                "a replaced key is in force again"
            );
        }
    });
    assert_eq!(doomed.run("balance 1").done()["balance"], 1001);
}

/// Nothing that survives holds the order.
#[test]
fn a_frozen_account_that_no_validator_remembers_does_not_pay_after_a_rollback() {
    let mut doomed = Doomed::start();
    doomed.await_height(&doomed.run("account freeze 0 --member 0").done()["height"]);
    forget_orders(&mut doomed);
    lose(&mut doomed);
    assert_waits_for_its_member(&doomed, 0, "account freeze 0");
}

/// Nothing that survives holds the order.
#[test]
fn a_replaced_key_that_no_validator_remembers_does_not_pay_after_a_rollback() {
    let mut doomed = Doomed::start();
    let key = doomed.run("keygen --out new.key").done()["public_key"].take();
    let rekey = format!("account rekey 8 --public-key {} --member 0", key.as_str().unwrap());
    doomed.await_height(&doomed.run(&rekey).done()["height"]);
    forget_orders(&mut doomed);
    lose(&mut doomed);
    assert_waits_for_its_member(&doomed, 8, rekey.trim_end_matches(" --member 0"));
}

/// A validator keeps one proof for each subject, and the undone unfreeze has taken the place of the freeze.
#[test]
fn an_account_whose_unfreeze_one_rollback_has_undone_does_not_pay_after_a_second() {
    let mut doomed = Doomed::start();
    let move_backups = |doomed: &Doomed, from: &str, to: &str| {
        for its in ALL {
            let [from, to] = [from, to].map(|name| doomed.net.folder.path(format!("{name}-{its}")));
            fs::remove_dir_all(&to).ok();
            fs::rename(from, to).unwrap();
        }
    };
    move_backups(&doomed, "backup", "older");
    doomed.run("account freeze 4 --member 0").done();
    let paid = doomed.pay(2)["height"].take();
    doomed.back_up(&paid);
    doomed.run("account unfreeze 4 --member 0").done();
    doomed.await_height(&doomed.pay(3)["height"]);
    doomed.recover(&ALL);
    assert_eq!(doomed.run("balance 4").done()["frozen"], true);
    doomed.await_height(&doomed.pay(4)["height"]);
    doomed.net.processes.kill_all();
    move_backups(&doomed, "older", "backup");
    doomed.restore(&ALL);
    await_stall_from(&doomed.net.folder, &ALL, &json!(1));
    doomed.run("recover propose second.json --accept-loss").done();
    approve(&doomed.net.folder, "recover approve second.json");
    doomed.net.folder.resumes_members = false;
    doomed.run("recover submit second.json").done();
    assert_waits_for_its_member(&doomed, 4, "account freeze 4");
}

/// The only file `orders` is from before the first rollback, so nothing shows whether that has kept the freeze.
#[test]
fn a_frozen_account_does_not_pay_after_a_second_rollback_if_no_validator_has_noted_the_first() {
    let mut doomed = Doomed::start();
    doomed.run("account freeze 4 --member 0").done();
    await_orders(&doomed.net.folder, 3);
    let orders = |doomed: &Doomed, its: u16| doomed.net.folder.path(format!("validator-{its}/orders"));
    let earlier = fs::read(orders(&doomed, 3)).unwrap();
    doomed.recover(&ALL);
    assert_eq!(doomed.run("balance 4").done()["frozen"], true);
    doomed.await_height(&doomed.pay(2)["height"]);
    doomed.net.processes.kill_all();
    (0..3).for_each(|its| _ = fs::remove_file(orders(&doomed, its)));
    fs::write(orders(&doomed, 3), earlier).unwrap();
    lose(&mut doomed);
    assert_waits_for_its_member(&doomed, 4, "account freeze 4");
}

/// Goes back to the backups, with the files `orders` of the `witnesses` alone. Returns the orders that the draft keeps.
fn draft_rollback(doomed: &mut Doomed, file: &str, witnesses: &[u16]) -> Value {
    doomed.net.processes.kill_all();
    for its in ALL.iter().filter(|its| !witnesses.contains(its)) {
        fs::remove_file(doomed.net.folder.path(format!("validator-{its}/orders"))).ok();
    }
    doomed.restore(&ALL);
    await_stall_from(&doomed.net.folder, &ALL, &json!(1));
    let mut proposed = doomed.run(&format!("recover propose {file} --accept-loss")).done();
    approve(&doomed.net.folder, &format!("recover approve {file}"));
    proposed["undone"]["salvage"]["orders"].take()
}

/// Only validator 3 has the proof, and it is away when the second decision finishes the first.
#[test]
fn a_later_rollback_keeps_what_an_interrupted_one_has_kept() {
    let (mut doomed, runtime) = (Doomed::start(), Runtime::new().unwrap());
    let freeze = json!([[0, {"freeze": {"account": 4}}]]);
    doomed.run("account freeze 4 --member 0").done();
    await_orders(&doomed.net.folder, 3);
    assert_eq!(draft_rollback(&mut doomed, "first.json", &[3]), freeze);
    let (first, client) = (approved(&doomed, "first.json"), doomed.client(&runtime));
    doomed.net.processes.kill(ValidatorId(3));
    have_two_seal(&doomed.net.folder, (&runtime, &client), &first);
    doomed.net.folder.await_status(|_| doomed.run("recover propose second.json --accept-loss").exit == 0);
    approve(&doomed.net.folder, "recover approve second.json");
    assert!(approved(&doomed, "second.json").motion.undone.salvage.orders.is_empty());
    doomed.run("recover submit second.json").done();
    doomed.pay_each(2..4);
    assert_eq!(draft_rollback(&mut doomed, "third.json", &ALL), freeze);
}

/// The canonical chain cannot prove a block that it has given up, and one validator's word is too little.
#[test]
fn a_replaced_key_that_only_an_undone_block_proves_does_not_pay_after_a_second_rollback() {
    let mut doomed = Doomed::of(Net::in_version(FormatVersion::V3, 4, 1000));
    let key = doomed.run("keygen --out new.key").done()["public_key"].take();
    let rekey = format!("account rekey 12 --public-key {}", key.as_str().unwrap());
    doomed.run(&format!("{rekey} --member 0")).done();
    await_orders(&doomed.net.folder, 0);
    draft_rollback(&mut doomed, "first.json", &[0]);
    roll_back_in_the_old_version(&doomed.net.folder, "first.json");
    doomed.run("upgrade now --to 4 --timeout 120").done();
    doomed.run("upgrade now --to 5 --timeout 120").done();
    doomed.await_height(&doomed.pay(2)["height"]);
    draft_rollback(&mut doomed, "second.json", &[0]);
    doomed.net.folder.resumes_members = false;
    doomed.run("recover submit second.json").done();
    assert_waits_for_its_member(&doomed, 12, &rekey);
}

/// The draft is from machines that have forgotten the new key. One member's checkpoint holds it, and so does validator 0's.
#[test]
fn a_rollback_that_leaves_out_a_known_key_is_neither_approved_nor_sealed() {
    let (mut doomed, runtime) = (Doomed::start(), Runtime::new().unwrap());
    replace_operator_key(&doomed, &mut ALL.map(|member| format!("--member {member}")), 3, 1);
    doomed.run("checkpoint --out later.json").done();
    doomed.net.processes.kill_all();
    let path = |doomed: &Doomed, name: &str| doomed.net.folder.path(name);
    let pin =
        |doomed: &Doomed| fs::copy(path(doomed, "later.json"), path(doomed, "checkpoint.json")).unwrap();
    let unpin = |doomed: &Doomed| fs::remove_file(path(doomed, "checkpoint.json")).unwrap();
    for (its, file) in ALL.iter().flat_map(|its| [(its, "epochs"), (its, "orders")]) {
        fs::remove_file(path(&doomed, &format!("validator-{its}/{file}"))).ok();
    }
    pin(&doomed);
    doomed.restore(&[0]);
    await_stall_from(&doomed.net.folder, &[0], &json!(1));
    doomed.net.processes.pause(ValidatorId(0));
    unpin(&doomed);
    doomed.restore(&[1, 2, 3]);
    await_stall_from(&doomed.net.folder, &[1, 2, 3], &json!(1));
    let propose = "recover propose stale.json --accept-loss --next-account 100 --without 0";
    assert_eq!(doomed.run(propose).done()["undone"]["operator_keys"], json!([]));

    pin(&doomed);
    let refused = doomed.run("recover approve stale.json --accept-risk --member 0");
    refused.fails(1, "bring back a replaced operator key of member 3");
    unpin(&doomed);
    approve(&doomed.net.folder, "recover approve stale.json");
    doomed.net.processes.resume(ValidatorId(0));
    let stale = approved(&doomed, "stale.json");
    let answer = runtime.block_on(doomed.client(&runtime).recover(ValidatorId(0), &stale));
    assert!(answer.is_err_and(|error| error.to_string().contains("replaced operator key of member 3")));

    pin(&doomed);
    doomed.run("recover propose decision.json --accept-loss --next-account 100").done();
    approve(&doomed.net.folder, "recover approve decision.json");
    doomed.run("recover submit decision.json").done();
    doomed.run("account freeze 7 --member 3").fails(1, "");
    doomed.run("account freeze 7 --member 3 --key op3.key").done();
}

/// No validator has the time to note the end of the epoch, and every file `orders` is lost too.
#[test]
fn a_new_key_whose_command_has_succeeded_outlasts_the_loss_of_all_that_validators_remember() {
    let mut doomed = Doomed::start();
    let key = doomed.run("keygen --out op3.key").done()["public_key"].take();
    doomed
        .run(&format!("operator propose motion.json --member 3 --public-key {}", key.as_str().unwrap()))
        .done();
    approve(&doomed.net.folder, "operator approve motion.json");
    doomed
        .run("operator submit motion.json --member 0 --checkpoint nowhere/checkpoint.json")
        .fails(2, "written");
    assert_eq!(doomed.run("operator submit motion.json --member 0").done()["repeat"], false);
    doomed.net.processes.kill_all();
    for (its, file) in ALL.iter().flat_map(|its| [(its, "epochs"), (its, "orders")]) {
        fs::remove_file(doomed.net.folder.path(format!("validator-{its}/{file}"))).ok();
    }
    doomed.restore(&ALL);
    await_stall_from(&doomed.net.folder, &ALL, &json!(1));
    let proposed = doomed.run("recover propose decision.json --accept-loss --next-account 100").done();
    assert_eq!(proposed["undone"]["salvage"]["operator_keys"], json!([[3, key]]));
}

/// The order has its receipt, but no handoff that lists the key is left.
#[test]
fn a_rollback_keeps_a_key_that_only_the_proof_of_its_order_shows() {
    let mut doomed = Doomed::start();
    doomed.run("keygen --out 0.key").done();
    doomed.run("validator rekey --member 0 --new-key 0.key --checkpoint lost.json").done();
    await_orders(&doomed.net.folder, 1);
    doomed.net.processes.kill_all();
    ALL.iter().for_each(|its| _ = fs::remove_file(doomed.net.folder.path(format!("validator-{its}/epochs"))));
    doomed.restore(&[1, 2, 3]);
    await_stall_from(&doomed.net.folder, &[1, 2, 3], &json!(1));
    doomed.run("recover propose decision.json --accept-loss --next-account 100").done();
    approve(&doomed.net.folder, "recover approve decision.json");
    doomed.run("recover submit decision.json").done();
    swap_keys(&doomed, 0);
    doomed.restore(&[0]);
    await_voters(&doomed);
}

/// Validator 3 misses a rollback, and validator 2 falls silent after it has sealed that.
fn after_a_sealer_has_fallen_silent() -> Doomed {
    let mut doomed = Doomed::start();
    doomed.recover(&[0, 1, 2]);
    doomed.pay(2);
    doomed.net.processes.kill(ValidatorId(2));
    doomed
}

#[test]
fn a_member_that_has_missed_a_recovery_makes_up_for_a_silent_sealer() {
    let mut doomed = after_a_sealer_has_fallen_silent();
    doomed.net.processes.start(ValidatorId(3)).unwrap();
    doomed.net.folder.await_status(|status| status["voters"] == 3);
    doomed.pay(3);
    assert_eq!(doomed.run("balance 1 --validator 3").done()["balance"], 1006);
}

/// Two validators are no quorum, so their word does not make the new machine copy.
#[test]
fn a_new_machine_of_a_member_that_has_missed_a_recovery_waits_for_a_decision_without_the_silent_sealer() {
    let mut doomed = after_a_sealer_has_fallen_silent();
    let Net { folder, processes } = &mut doomed.net;
    fs::remove_dir_all(folder.path("validator-3/data")).unwrap();
    ["mark", "epochs"].iter().for_each(|file| _ = fs::remove_file(folder.path("validator-3").join(file)));
    processes.start(ValidatorId(3)).unwrap();
    let row =
        || folder.await_status(|status| status["validators"][3]["answered"] == true)["validators"][3].take();
    row();
    // It listens for 3 s in any case.
    std::thread::sleep(Duration::from_secs(5));
    let waiting = row();
    assert!(waiting["height"] == 0 && waiting["detail"].to_string().contains("copies no chain"), "{waiting}");

    assert_eq!(folder.run("recover propose second.json").done()["accepts_loss"], false);
    approve_with(&doomed, "second.json", &["--member 0", "--member 1", "--member 3"]);
    doomed.run("recover submit second.json").done();
    doomed.pay(3);
    assert_eq!(doomed.run("balance 1 --validator 3").done()["balance"], 1006);
}
