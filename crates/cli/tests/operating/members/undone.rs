//! Recoveries after a change of members, and across one.

use std::fs;

use serde_json::{Value, json};
use switchyard_client::{Client, Network, Options};
use switchyard_types::*;
use tokio::runtime::Runtime;

use super::{admit, eventually, voters};
use crate::fixture::*;
use crate::given_up::{Doomed, copy};

fn start(net: &mut Net, validators: &[u16]) {
    validators.iter().for_each(|&validator| net.processes.start(ValidatorId(validator)).unwrap());
}

/// It waits for all the `validators`, since a decision readmits only those that have answered.
fn propose(folder: &Folder, file: &str, validators: usize) -> Value {
    let mut proposed = Value::Null;
    eventually(|| {
        fs::remove_file(folder.path(file)).ok();
        let Ran { exit, json } = folder.run(&format!("recover propose {file} --accept-loss"));
        proposed = json;
        exit == 0
            && serde_json::from_str::<Value>(&folder.read(file)).unwrap()["motion"]["starts"][validators - 1]
                .is_array()
    });
    proposed
}

fn approve(folder: &Folder, file: &str, members: &[u16]) {
    members.iter().for_each(|member| {
        _ = folder.run(&format!("recover approve {file} --member {member} --accept-risk")).done()
    });
}

/// The command would not send such a decision, so a client gives it to the validators.
fn validators_refuse_it_without_the_sets(folder: &Folder, file: &str) {
    let mut motion: Decision =
        serde_json::from_value(serde_json::from_str::<Value>(&folder.read(file)).unwrap()["motion"].take())
            .unwrap();
    motion.undone.member_sets.clear();
    let network = Network::load(&folder.path("")).unwrap();
    let (test, generation) = (network.genesis.test.unwrap(), Generation::first(&network.genesis.id()));
    let approve = |member| (member, motion.approve(generation, &test.key(TestKey::Operator(member))));
    let approved = Approved { approvals: (0..3).map(ValidatorId).map(approve).collect(), motion };
    Runtime::new().unwrap().block_on(async {
        let client = Client::new(network, Options::default()).unwrap();
        for validator in (0..4).map(ValidatorId) {
            let refusal = client.recover(validator, &approved).await.unwrap_err().to_string();
            assert!(refusal.contains("undoes a known change of members"), "{refusal}");
        }
    });
}

fn wipe(net: &Net, validators: &[u16]) {
    for validator in validators {
        fs::remove_dir_all(net.folder.path(format!("validator-{validator}/data"))).unwrap();
    }
}

/// The founders admit member 4 and retire member 0, and then go back to backups from before that.
fn undo_two_changes(before_start: impl FnOnce(&mut Net)) -> Net {
    let mut undone = Net::start(1000);
    let net = &mut undone;
    net.folder.run("transfer --from 0 --to 1 --amount 1").done();
    net.processes.kill_all();
    let paths = |validator| [format!("validator-{validator}/data"), format!("backup-{validator}")];
    (0..4).map(paths).for_each(|[data, backup]| copy(&net.folder, &data, &backup));
    net.start_all();
    admit(net, 4);
    net.folder.run("member now --retire 0 --successor 1").done();
    eventually(|| !net.processes.reap().is_empty());

    net.processes.kill_all();
    for [data, backup] in (0..4).map(|validator| paths(validator).map(|name| net.folder.path(name))) {
        fs::remove_dir_all(&data).and_then(|()| fs::rename(backup, data)).unwrap();
    }
    before_start(net);
    start(net, &[0, 1, 2, 3]);
    let lost = &propose(&net.folder, "undo.json", 4)["undone"];
    assert_eq!((lost["member_sets"].as_array().unwrap().len(), &lost["next_member"]), (2, &json!(5)));
    validators_refuse_it_without_the_sets(&net.folder, "undo.json");
    approve(&net.folder, "undo.json", &[0, 1, 2]);
    net.folder.run("recover submit undo.json").fails(1, "approvals that it needs");
    approve(&net.folder, "undo.json", &[4]);
    net.folder.run("recover submit undo.json").done();
    net.folder.run("transfer --from 0 --to 1 --amount 1").done();
    eventually(|| !net.processes.reap().is_empty());
    net.folder.await_status(|status| voters(status) == [1, 2, 3]);
    assert_eq!(net.folder.run("balance 0").done()["frozen"], false);
    undone
}

#[test]
fn empty_disks_copy_a_leavers_only_backup() {
    undo_two_changes(|net| wipe(net, &[1, 2, 3]));
}

#[test]
fn a_leaver_on_an_empty_disk_helps_to_go_back_into_a_later_epoch_than_the_first() {
    let mut doomed = Doomed::start();
    doomed.run("switch now --to hotstuff --in-blocks 3").done();
    doomed.back_up(&doomed.pay(2)["height"]);
    doomed.run("member now --retire 3").done();
    eventually(|| !doomed.net.processes.reap().is_empty());
    doomed.net.processes.kill_all();
    wipe(&doomed.net, &[3]);
    doomed.restore(&[0, 1]);
    start(&mut doomed.net, &[3]);
    propose(&doomed.net.folder, "undo.json", 3);
    approve(&doomed.net.folder, "undo.json", &[0, 1, 3]);
    doomed.run("recover submit undo.json").done();
    assert_eq!(doomed.run("balance 1").done()["balance"], 1003);
}

#[test]
fn an_undone_newcomer_halts_although_nobody_dials_it() {
    let net = &mut undo_two_changes(|_| ());
    start(net, &[4]);
    eventually(|| net.folder.path("validator-4/data/given-up").exists());
}

#[test]
fn two_empty_disks_go_back_to_the_backups_of_a_member_and_a_leaver() {
    undo_two_changes(|net| wipe(net, &[1, 2]));
}

#[test]
fn undoing_changes_takes_a_quorum_of_every_set_and_retires_the_newcomers_number() {
    let net = &mut undo_two_changes(|_| ());
    admit(net, 5);

    // A recovery that keeps the change counts the newcomer like any other member.
    net.processes.kill_all();
    wipe(net, &[1, 2]);
    start(net, &[1, 2, 3, 5]);
    assert_eq!(propose(&net.folder, "keep.json", 4)["approvals_needed"], 3);
    approve(&net.folder, "keep.json", &[1, 2, 5]);
    net.folder.run("recover submit keep.json").done();
    assert_eq!(net.folder.run("balance 1").done()["balance"], 1002);
}

/// A retirement takes the leaver's clients off its record, which is no later post.
#[test]
fn a_restart_after_a_retirement_forgets_no_post_of_the_leaver() {
    let mut doomed = Doomed::start();
    let certificate = rcgen::generate_simple_self_signed(["client".into()]).unwrap().cert.pem();
    doomed.net.folder.write("client.pem", &certificate);
    doomed.run("member post --member 3 --client-certificates client.pem").done();
    doomed.run("member now --retire 3 --successor 0").done();
    for amount in [2, 3] {
        doomed.pay(amount);
        doomed.net.processes.kill_all();
        start(&mut doomed.net, &[0, 1, 2]);
        doomed.net.folder.await_status(|status| voters(status) == [0, 1, 2]);
    }
    doomed.pay(4);
    doomed.net.processes.kill_all();
    doomed.restore(&[0, 1, 2]);
    let kept = &propose(&doomed.net.folder, "undo.json", 3)["undone"]["salvage"]["orders"];
    assert!(kept[0][1]["post"]["client_certificates"][0].is_string(), "{kept}");
}

/// Validators 4 and 5 are gone for good, so the other three that are left would be no quorum of five.
#[test]
fn a_leaver_comes_back_only_if_the_members_sign_that() {
    let net = &mut Net::of(6, 1000);
    net.folder.run("transfer --from 0 --to 1 --amount 1").done();
    net.processes.kill_all();
    let paths = |validator| [format!("validator-{validator}/data"), format!("backup-{validator}")];
    (0..4).map(paths).for_each(|[data, backup]| copy(&net.folder, &data, &backup));
    net.start_all();
    net.folder.run("member now --retire 3 --successor 1").done();
    eventually(|| !net.processes.reap().is_empty());
    net.processes.kill_all();
    for [data, backup] in (0..4).map(|validator| paths(validator).map(|name| net.folder.path(name))) {
        fs::remove_dir_all(&data).and_then(|()| fs::rename(backup, data)).unwrap();
    }
    start(net, &[0, 1, 2, 3]);
    let (folder, propose) = (&net.folder, "recover propose undo.json --accept-loss --next-account 1000");
    eventually(|| folder.run(propose).json["leavers"] == json!([3]));
    folder.run(&format!("{propose} --keep-seat 2")).fails(2, "2 is none");
    assert_eq!(folder.run(&format!("{propose} --keep-seat 3")).done()["undone"]["kept_seats"], json!([3]));

    let mut unsigned: Value = serde_json::from_str(&folder.read("undo.json")).unwrap();
    unsigned["motion"]["undone"]["kept_seats"] = json!([]);
    folder.write("silent.json", &unsigned.to_string());
    folder.run("recover approve silent.json --member 0 --accept-risk").fails(1, "member 3 its seat back");

    approve(folder, "undo.json", &[0, 1, 2, 4]);
    folder.run("recover submit undo.json --checkpoint checkpoint.json").done();
    assert_eq!(folder.run("member list").done()["members"][3]["retired"], false);
}

/// Members 0 and 1 go back to their backups, which stay in the folder.
fn restore_founders(net: &mut Net) {
    net.processes.kill_all();
    wipe(net, &[0, 1]);
    (0..2).for_each(|its| copy(&net.folder, &format!("backup-{its}"), &format!("validator-{its}/data")));
    start(net, &[0, 1]);
}

/// The newcomers are a quorum, and they know only one of the founders as a member, which may be their liar. They and their
/// client are away during the rollback, and during what happens `afterwards`.
fn undo_a_quorum_of_newcomers(afterwards: impl FnOnce(&mut Net)) {
    let (net, runtime) = (&mut Net::of(2, 1000), Runtime::new().unwrap());
    net.folder.run("transfer --from 0 --to 1 --amount 1").done();
    net.processes.kill_all();
    (0..2).for_each(|its| copy(&net.folder, &format!("validator-{its}/data"), &format!("backup-{its}")));
    net.start_all();
    (2..5).for_each(|newcomer| admit(net, newcomer));
    net.folder.run("member now --retire 1 --successor 0").done();
    eventually(|| !net.processes.reap().is_empty());
    net.folder.run("transfer --from 0 --to 1 --amount 500").done();
    let (network, checkpoint) =
        (Network::load(&net.folder.path("")).unwrap(), net.folder.read("checkpoint.json"));
    let connect = || {
        let options = Options { timeout: PATIENCE, ..Options::default() };
        runtime.block_on(async { Client::new(network.clone(), options).unwrap() })
    };
    let balance = |client: &Client| runtime.block_on(client.account(AccountId(1), None)).unwrap().1.balance;
    let client = connect();
    assert_eq!(balance(&client), 1501);

    restore_founders(net);
    let propose = "recover propose undo.json --accept-loss --next-account 1000 --keep-seat 1";
    eventually(|| net.folder.run(propose).exit == 0);
    approve(&net.folder, "undo.json", &[0, 1, 2, 3, 4]);
    net.folder.resumes_members = false;
    net.folder.run("recover submit undo.json --checkpoint recovered.json").done();
    afterwards(net);
    assert_eq!(balance(&connect()), 1001);
    net.folder.write("checkpoint.json", &checkpoint);
    start(net, &[2, 3, 4]);
    eventually(|| (2..5).all(|its| net.folder.path(format!("validator-{its}/data/given-up")).exists()));
    assert_eq!(balance(&client), 1001);
}

/// Only members 0 and 1 approve it.
fn recover_again(net: &mut Net, options: &str) {
    fs::remove_file(net.folder.path("again.json")).ok();
    eventually(|| net.folder.run(format!("recover propose again.json {options}").trim_end()).exit == 0);
    approve(&net.folder, "again.json", &[0, 1]);
    net.folder.run("recover submit again.json --checkpoint recovered.json").done();
}

#[test]
fn a_quorum_of_undone_newcomers_halts_and_their_client_goes_over() {
    undo_a_quorum_of_newcomers(|_| ());
}

/// No validator has a checkpoint, so the proof is in their own files.
#[test]
fn undone_newcomers_halt_although_they_have_missed_a_second_recovery() {
    undo_a_quorum_of_newcomers(|net| {
        fs::remove_file(net.folder.path("checkpoint.json")).unwrap();
        net.processes.kill_all();
        wipe(net, &[1]);
        start(net, &[0, 1]);
        recover_again(net, "");
    });
}

/// The second rollback supersedes the first, and takes place on new machines. Only the checkpoint brings them the proof.
#[test]
fn undone_newcomers_halt_although_the_rollback_that_undid_them_is_given_up() {
    roll_back_again_on_new_machines(|folder| folder.write("checkpoint.json", &folder.read("recovered.json")));
}

#[test]
fn a_checkpoint_that_is_fetched_later_has_the_proof_that_halts_undone_newcomers() {
    roll_back_again_on_new_machines(|folder| _ = folder.run("checkpoint --out checkpoint.json").done());
}

fn roll_back_again_on_new_machines(take_checkpoint: impl FnOnce(&Folder)) {
    undo_a_quorum_of_newcomers(|net| {
        take_checkpoint(&net.folder);
        net.processes.kill_all();
        for (validator, file) in [0, 1].into_iter().flat_map(|its| [(its, "epochs"), (its, "rollbacks")]) {
            fs::remove_file(net.folder.path(format!("validator-{validator}/{file}"))).ok();
        }
        restore_founders(net);
        recover_again(net, "--accept-loss --next-account 200000");
    });
}
