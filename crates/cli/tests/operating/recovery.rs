//! Decisions to recover, new operator keys, and orders that are signed offline.

use std::fs::File;
use std::io::{Read, Write};
use std::process::Stdio;

use rustix::pty;
use serde_json::{Value, json};
use switchyard_client::{Client, Network, Options};
use switchyard_types::*;

use crate::fixture::*;
use crate::given_up::copy;

/// Returns a time at which they were all down.
fn wipe(Net { processes, folder }: &mut Net, validators: &[u16]) -> Timestamp {
    for &validator in validators {
        processes.kill(ValidatorId(validator));
        std::fs::remove_dir_all(folder.path(format!("validator-{validator}/data"))).unwrap();
    }
    let down_at = switchyard_client::now();
    validators.iter().for_each(|&validator| processes.start(ValidatorId(validator)).unwrap());
    down_at
}

/// Whether these validators, and no others, answer with this height.
fn is_stalled_at(status: &Value, validators: &[u16], height: &Value) -> bool {
    let rows = status["validators"].as_array().unwrap().iter().filter(|row| row["answered"] == true);
    let level: Vec<_> = rows.map(|row| (row["validator"].clone(), &row["height"])).collect();
    status["state"] == "stalled"
        && level == validators.iter().map(|validator| (json!(validator), height)).collect::<Vec<_>>()
}

fn await_stall(folder: &Folder, validators: &[u16], height: &Value) {
    folder.await_status(|status| is_stalled_at(status, validators, height));
}

/// Waits until these validators, and no others, answer with one height that is no lower than a receipt's, and returns it.
/// A client's second copy of a late payment makes an empty block, so the chain need not end at the receipt.
pub fn await_stall_from(folder: &Folder, validators: &[u16], paid: &Value) -> Value {
    let status = folder.await_status(|status| {
        let reached = &status["network_height"];
        is_stalled_at(status, validators, reached) && number(reached) >= number(paid)
    });
    status["network_height"].clone()
}

/// Turns the draft in `file` into the rollback that release 0.8.0 made, which names no version and keeps nothing. Every member
/// approves that with its first operator key, and the validators carry it out.
pub fn roll_back_in_the_old_version(folder: &Folder, file: &str) {
    let mut draft: Value = serde_json::from_str(&folder.read(file)).unwrap();
    let mut motion: Decision = serde_json::from_value(draft["motion"].take()).unwrap();
    motion.undone = Undone { version: None, sealed: None, salvage: Salvage::default(), ..motion.undone };
    let network = Network::load(&folder.path("")).unwrap();
    let (keys, generation) = (network.genesis.test.unwrap(), Generation::first(&network.genesis.id()));
    let members = (0..(motion.validators.len() + motion.undone.newcomers.len()) as u16).map(ValidatorId);
    let approvals = members.map(|its| (its, motion.approve(generation, &keys.key(TestKey::Operator(its)))));
    let approved = Approved { approvals: approvals.collect(), motion };
    draft["motion"] = json!(approved.motion);
    // The file lists the keys of the kept chain, and not the newest.
    draft.as_object_mut().unwrap().remove("operators");
    draft["approvals"] =
        approved.approvals.iter().map(|(member, its)| (member.to_string(), json!(its))).collect();
    folder.write(file, &draft.to_string());
    folder.await_status(|status| {
        folder.with_client(async |client, _| {
            for validator in approved.motion.named() {
                client.recover(validator, &approved).await.ok();
            }
        });
        status["network_height"].as_u64() > Some(approved.motion.base.height.0)
    });
    folder.run(&format!("recover submit {file}")).done();
}

/// Whether a validator has sent it unasked, and it has changed nothing. A validator nudges the leader whenever a read has waited
/// long, and its step of an import can come after the import's end.
fn is_idle(Entry { submission, outcomes, .. }: &Entry) -> bool {
    matches!(submission.content.action, Action::Upgrade { .. } | Action::Import { .. })
        && *outcomes == [Outcome::Lapsed]
}

/// Each block after `paid`, as far as `last`, has only idle entries, is the same at these validators, and is no newer than `time`.
pub fn assert_nothing_follows(
    folder: &Folder,
    validators: &[u16],
    paid: &Value,
    last: &Value,
    time: Timestamp,
) {
    assert!(number(last) >= number(paid));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut network = Network::load(&folder.path("")).unwrap();
        // The folder's checkpoint may be newer than these blocks.
        network.checkpoint = None;
        let client = Client::new(network, Options::default()).unwrap();
        for later in (number(paid) + 1..=number(last)).map(Height) {
            let mut hash = None;
            for &validator in validators {
                let its = client.only(ValidatorId(validator)).block(later).await.unwrap();
                assert_eq!(*hash.get_or_insert(its.hash), its.hash);
                let Block { header, entries } = its.block;
                assert!(entries.iter().all(is_idle), "block {later} follows with {entries:#?}");
                assert!(header.time <= time, "block {later} is newer than {time:?}: {header:?}");
            }
        }
    });
}

pub fn approve(folder: &Folder, line: &str) {
    let flag = if line.starts_with("recover") { " --accept-risk" } else { "" };
    (0..3).for_each(|member| _ = folder.run(&format!("{line}{flag} --member {member}")).done());
}

#[test]
fn two_of_four_lose_their_disks_and_the_members_recover_with_every_receipt() {
    let net = &mut Net::start(10);
    let paid = net.folder.run("transfer --from 0 --to 1 --amount 3 --receipt paid.json").done();
    net.folder.run("recover propose decision.json").fails(1, "nothing to recover from");
    net.folder.run("balance 1 --validator 2").done();
    let quorum_lost_at = wipe(net, &[0, 1]);
    let folder = &net.folder;
    await_stall_from(folder, &[0, 1, 2, 3], &paid["height"]);

    let proposed = folder.run("recover propose decision.json --receipt paid.json").done();
    assert_eq!(proposed["own_disks"], json!([2, 3]));
    assert_eq!((&proposed["may_lose_receipts"], &proposed["accepts_loss"]), (&json!(true), &json!(false)));
    assert_eq!(folder.run("recover show decision.json").done()["loss_takes_a_liar"], true);
    folder.run("recover approve decision.json --member 0").fails(2, "--accept-risk");
    folder.run("recover submit decision.json").fails(1, "0 of the 3 approvals");
    approve(folder, "recover approve decision.json");
    for _run in 0..2 {
        assert_eq!(folder.run("recover submit decision.json").done()["epoch"], 2);
    }
    assert_eq!(folder.run("transfer --from 0 --to 1 --amount 4").done()["epoch"], 2);
    assert_eq!(folder.run("balance 1 --validator 0").done()["balance"], 17);
    assert_nothing_follows(folder, &[0, 1, 2, 3], &paid["height"], &proposed["height"], quorum_lost_at);
    assert_eq!(folder.run("audit").done()["valid"], true);
}

#[test]
fn three_own_disks_of_five_prove_that_no_receipt_is_lost() {
    let net = &mut Net::of(5, 10);
    wipe(net, &[0, 1]);
    await_stall(&net.folder, &[0, 1, 2, 3, 4], &json!(0));
    assert_eq!(net.folder.run("recover propose decision.json").done()["may_lose_receipts"], false);
}

/// Validator 2 plays the liar: it goes back to an old disk and mark, which nobody is left to contradict.
#[test]
fn a_liar_that_hides_its_seal_undoes_no_receipt_unasked() {
    let net = &mut Net::start(10);
    net.processes.kill(ValidatorId(3));
    net.processes.pause(ValidatorId(2));
    assert!(
        std::process::Command::new("cp")
            .args(["-a", "validator-2", "old"])
            .current_dir(net.folder.path(""))
            .status()
            .unwrap()
            .success()
    );
    net.processes.resume(ValidatorId(2));
    let paid = net.folder.run("transfer --from 0 --to 1 --amount 3 --validator 0 --receipt paid.json").done();
    net.processes.kill_all();
    std::fs::remove_dir_all(net.folder.path("validator-2")).unwrap();
    std::fs::rename(net.folder.path("old"), net.folder.path("validator-2")).unwrap();
    for validator in [0, 1] {
        std::fs::remove_dir_all(net.folder.path(format!("validator-{validator}/data"))).unwrap();
    }
    (0..4).for_each(|validator| net.processes.start(ValidatorId(validator)).unwrap());
    let folder = &net.folder;
    await_stall(folder, &[0, 1, 2, 3], &json!(0));

    assert_eq!(folder.run("recover propose decision.json").done()["trusts_answers"], true);
    let proof = format!("your receipt proves block {}", paid["height"]);
    folder.run("recover show decision.json --receipt paid.json").fails(3, &proof);
    folder.run("recover propose other.json --receipt paid.json").fails(3, &proof);
    assert_eq!(
        folder.run("recover propose other.json --accept-loss --receipt paid.json").done()["accepts_loss"],
        true
    );

    for (answer, approvals) in [("no\n", 0), ("yes\n", 1)] {
        let said = approve_at_a_terminal(folder, answer);
        assert!(said.contains("its payments are undone although they have receipts"), "{said}");
        assert_eq!(folder.run("recover show decision.json").done()["approvals"], approvals);
    }

    approve(folder, "recover approve decision.json");
    let mut hushed: Value = serde_json::from_str(&folder.read("decision.json")).unwrap();
    hushed["motion"]["trusts_answers"] = json!(false);
    folder.write("hushed.json", &hushed.to_string());
    folder.run("recover submit hushed.json").fails(1, "is not for this motion");
    hushed["approvals"] = json!({});
    folder.write("hushed.json", &hushed.to_string());
    folder.run("recover show hushed.json").fails(3, "if a validator with its own disk is lying");
    folder.run("recover submit decision.json --receipt paid.json").fails(3, &proof);
    folder.run("recover submit decision.json").done();
    folder.run("recover submit decision.json --receipt paid.json").fails(1, "which your receipt proves");
}

/// Validators 2 and 3 go back with their marks, so they cannot tell that the first recovery has happened.
#[test]
fn a_rollback_that_is_accepted_gives_up_an_earlier_recovery_from_the_same_images() {
    let net = &mut Net::start(10);
    let paid = net.folder.run("transfer --from 0 --to 1 --amount 1").done();
    (2..4).for_each(|validator| _ = net.folder.run(&format!("balance 1 --validator {validator}")).done());
    net.processes.kill_all();
    (2..4).for_each(|n| copy(&net.folder, &format!("validator-{n}"), &format!("image-{n}")));
    for round in ["first", "second"] {
        net.processes.kill_all();
        for n in 2..4 {
            std::fs::remove_dir_all(net.folder.path(format!("validator-{n}"))).unwrap();
            copy(&net.folder, &format!("image-{n}"), &format!("validator-{n}"));
        }
        (0..2).for_each(|n| std::fs::remove_dir_all(net.folder.path(format!("validator-{n}/data"))).unwrap());
        (0..4).for_each(|validator| net.processes.start(ValidatorId(validator)).unwrap());
        let folder = &net.folder;
        await_stall_from(folder, &[0, 1, 2, 3], &paid["height"]);
        let proposed = folder.run(&format!("recover propose {round}.json --accept-loss")).done();
        assert_eq!(proposed["own_disks"], json!([2, 3]));
        approve(folder, &format!("recover approve {round}.json"));
        folder.run(&format!("recover submit {round}.json")).done();
        folder.run(&format!("transfer --from 0 --to 1 --amount 3 --receipt {round}")).done();
    }
    let verify = "verify --genesis genesis.json --checkpoint second.checkpoint.json";
    net.folder.run(&format!("{verify} first")).fails(1, "proves nothing");
    net.folder.run(&format!("{verify} second")).done();
}

/// Returns what member 0 was shown before it gave its `answer`.
fn approve_at_a_terminal(folder: &Folder, answer: &str) -> String {
    let flags = pty::OpenptFlags::RDWR | pty::OpenptFlags::NOCTTY | pty::OpenptFlags::CLOEXEC;
    let mut user = File::from(pty::openpt(flags).unwrap());
    pty::unlockpt(&user).unwrap();
    let terminal = || pty::ioctl_tiocgptpeer(&user, flags).unwrap();
    let line = "recover approve decision.json --member 0";
    let mut command =
        folder.command(line).stdin(terminal()).stderr(terminal()).stdout(Stdio::null()).spawn().unwrap();
    let (mut said, mut byte) = (String::new(), [0]);
    while !said.contains("Type yes") && user.read_exact(&mut byte).is_ok() {
        said.push(byte[0].into());
    }
    user.write_all(answer.as_bytes()).unwrap();
    command.wait().unwrap();
    said
}

#[test]
fn the_members_recover_from_a_backup_that_holds_a_snapshot_and_none_of_its_blocks() {
    let net = &mut Net::start(1_000_000);
    net.folder.run("transfer --from 2 --to 3 --amount 1 --receipt early.json").done();
    net.folder.write("busy.csv", &format!("from,to,amount\n{}", "0,1,1\n".repeat(260_000)));
    net.folder.run("submit busy.csv --name busy --results results.csv").done();
    let data = net.folder.path("validator-0/data");
    let files = |extension: &str| -> Vec<_> {
        let paths = std::fs::read_dir(&data).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|its| its == extension)).collect()
    };
    // A snapshot follows the first commit in its validator's turn.
    net.folder.await_status(|_| {
        net.folder.run("transfer --from 2 --to 3 --amount 1").done();
        !files("snapshot").is_empty()
    });
    net.processes.kill_all();
    files("log").iter().for_each(|segment| std::fs::remove_file(segment).unwrap());
    let height: u64 = files("snapshot")[0].file_stem().unwrap().to_str().unwrap().parse().unwrap();
    net.processes.start(ValidatorId(0)).unwrap();
    wipe(net, &[1, 2, 3]);
    let folder = &net.folder;
    await_stall(folder, &[0, 1, 2, 3], &json!(height));

    // Nobody holds the receipt's block, and yet the decision keeps it.
    folder
        .run("recover propose decision.json --receipt early.json")
        .fails(3, "may have certified a later block");
    assert_eq!(folder.run("recover propose decision.json --accept-loss").done()["height"], height);
    approve(folder, "recover approve decision.json");
    folder.run("recover submit decision.json").done();
    assert_eq!(folder.run("transfer --from 0 --to 1 --amount 4").done()["epoch"], 2);
    assert!(number(&folder.run("balance 1").done()["balance"]) >= 1_250_004);

    // Two new machines hear too few to copy a chain unasked. The decision still names them after they have loaded a snapshot.
    let paid = folder.run("transfer --from 4 --to 5 --amount 4 --validator 0").done();
    // The second payment's seal takes the first one's certificate to the disk.
    folder.run("transfer --from 2 --to 3 --amount 1 --validator 0").done();
    net.processes.kill_all();
    files("patch").iter().for_each(|patch| std::fs::remove_file(patch).unwrap());
    (1..3).for_each(|n| _ = std::fs::remove_file(net.folder.path(format!("validator-{n}/epochs"))));
    net.processes.start(ValidatorId(0)).unwrap();
    wipe(net, &[1, 2]);
    let folder = &net.folder;
    folder.await_status(|status| (0..3).all(|n| status["validators"][n]["answered"] == true));
    let proposed = folder.run("recover propose second.json --accept-loss --next-account 100").done();
    assert!(number(&proposed["height"]) >= number(&paid["height"]));
    approve(folder, "recover approve second.json");
    folder.run("recover submit second.json --timeout 100").done();
    assert_eq!(folder.run("balance 5").done()["balance"], 1_000_004);
}

/// Validator 0 is down with the only copy of a block, whose height is returned, when the members approve `stale.json`.
fn decide_without_the_newest_block(net: &mut Net) -> Value {
    net.processes.kill(ValidatorId(3));
    let paid = net.folder.run("transfer --from 0 --to 1 --amount 3 --validator 0").done();
    // The second payment's seal takes the first one's certificate to the disk.
    net.folder.run("transfer --from 2 --to 3 --amount 1 --validator 0").done();
    net.processes.kill(ValidatorId(0));
    wipe(net, &[1, 2]);
    net.processes.start(ValidatorId(3)).unwrap();
    await_stall(&net.folder, &[1, 2, 3], &json!(0));
    net.folder.run("recover propose stale.json").fails(3, "--accept-loss");
    assert!(!net.folder.path("stale.json").exists());
    let proposed = net.folder.run("recover propose stale.json --accept-loss").done();
    assert_eq!((&proposed["may_lose_receipts"], &proposed["no_answer"]), (&json!(true), &json!([0])));
    approve(&net.folder, "recover approve stale.json");
    paid["height"].clone()
}

#[test]
fn a_validator_that_comes_back_with_a_block_that_was_given_up_halts() {
    let net = &mut Net::start(10);
    decide_without_the_newest_block(net);
    net.folder.run("recover submit stale.json").done();
    let halted = Ran::of(net.folder.spawn("node --config validator-0/config.toml"));
    halted.fails(2, "without this validator's block");
    assert_eq!(net.folder.run("balance 1").done()["balance"], 10);
}

#[test]
fn a_possible_rollback_is_part_of_what_the_members_sign() {
    let net = &mut Net::start(10);
    decide_without_the_newest_block(net);
    let folder = &net.folder;
    assert_eq!(folder.run("recover show stale.json").done()["accepts_loss"], true);
    let mut decision: Value = serde_json::from_str(&folder.read("stale.json")).unwrap();
    decision["motion"]["accepts_loss"] = json!(false);
    folder.write("hushed.json", &decision.to_string());
    folder.run("recover submit hushed.json").fails(1, "is not for this motion");
    decision["approvals"] = json!({});
    folder.write("hushed.json", &decision.to_string());
    folder.run("recover show hushed.json").fails(3, "might be undone");
    approve(folder, "recover approve hushed.json");
    folder.run("recover submit hushed.json").fails(3, "might be undone");
}

#[test]
fn a_decision_is_refused_once_a_validator_with_a_higher_certificate_is_back() {
    let net = &mut Net::start(10);
    let height = decide_without_the_newest_block(net);
    net.processes.start(ValidatorId(0)).unwrap();
    let folder = &net.folder;
    folder.await_status(|status| status["validators"][0]["answered"] == true);
    folder.run("recover submit stale.json").fails(1, "holds a higher certificate");
    assert!(number(&folder.run("recover propose fresh.json").done()["height"]) > number(&height));
    approve(folder, "recover approve fresh.json");
    folder.run("recover submit fresh.json").done();
    assert_eq!(folder.run("balance 1").done()["balance"], 13);
}

#[test]
fn a_decision_that_too_many_have_restarted_since_is_not_sent() {
    let net = &mut Net::start(10);
    wipe(net, &[0, 1]);
    await_stall(&net.folder, &[0, 1, 2, 3], &json!(0));
    net.folder.run("recover propose decision.json").done();
    approve(&net.folder, "recover approve decision.json");
    wipe(net, &[0, 1]);
    await_stall(&net.folder, &[0, 1, 2, 3], &json!(0));
    net.folder.run("recover submit decision.json").fails(3, "2 validators would vote");
}

#[test]
fn an_order_that_was_signed_offline_is_refused_if_changed_or_out_of_date() {
    let Net { folder, .. } = &Net::start(10);
    folder.run("account freeze 1 --sign-to order.json --valid-hours 1").done();
    assert_eq!(folder.run("balance 1").done()["frozen"], false);
    let signed: Value = serde_json::from_str(&folder.read("order.json")).unwrap();
    let send = |field: &str, value: Value| {
        let mut order = signed.clone();
        order[field] = value;
        folder.write("order.json", &order.to_string());
        folder.run("order send order.json")
    };
    send("order", json!("010500000001")).fails(2, "changed since it was signed");
    send("name", json!("another")).fails(2, "changed since it was signed");
    send("from", json!(0)).fails(2, "changed since it was signed");
    send("name", signed["name"].clone()).done();
    assert_eq!(folder.run("balance 1").done()["frozen"], true);
}

#[test]
fn a_replaced_operator_key_approves_later_motions_and_the_old_one_does_not() {
    let Net { folder, .. } = &Net::start(10);
    let public_key = folder.run("keygen --out new.key").done()["public_key"].as_str().unwrap().to_owned();
    folder.run(&format!("operator propose change.json --member 2 --public-key {public_key}")).done();
    approve(folder, "operator approve change.json");
    let first = folder.run("operator submit change.json").done();
    folder.await_status(|status| status["epoch"] == 2);
    assert_eq!(folder.run("operator submit change.json").done()["id"], first["id"]);

    folder.run("switch propose switch.json --to hotstuff --in-blocks 20").done();
    folder.run("switch approve switch.json --member 2").fails(2, "not the operator key of member 2");
    for signer in ["--member 0", "--member 1", "--key new.key"] {
        folder.run(&format!("switch approve switch.json {signer}")).done();
    }
    folder.run("switch submit switch.json --key new.key").done();
    folder.await_status(|status| status["protocol"] == "hotstuff");
}
