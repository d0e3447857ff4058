//! The procedures of docs/operations/runbooks.md that `scripts/founding.sh` does not go through.

use std::process::Command;

use serde_json::{Value, json};
use switchyard_types::ValidatorId;

use crate::fixture::*;

fn all_vote(status: &Value) -> bool {
    let votes = |row: &Value| row["answered"] == true && row["state"] == "voting";
    status["voters"] == 4 && status["validators"].as_array().unwrap().iter().all(votes)
}

#[test]
fn a_restored_backup_without_its_mark_catches_up_and_is_readmitted() {
    let Net { processes, folder } = &mut Net::start(10);
    let (restored, data, backup) = (ValidatorId(3), folder.path("validator-3/data"), folder.path("backup"));
    folder.run("transfer --from 0 --to 1 --amount 1").done();
    processes.kill(restored);
    assert!(Command::new("cp").arg("-r").args([&data, &backup]).status().unwrap().success());
    processes.start(restored).unwrap();
    folder.await_status(all_vote);
    folder.run("transfer --from 0 --to 1 --amount 2").done();

    processes.kill(restored);
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(&backup, &data).unwrap();
    std::fs::remove_file(folder.path("validator-3/mark")).unwrap();
    processes.start(restored).unwrap();
    folder.await_status(|status| all_vote(status) && number(&status["epoch"]) > 1);
    assert_eq!(folder.run("balance 1 --validator 3").done()["balance"], 13);
}

#[test]
fn validators_restart_one_by_one_under_load_and_every_transfer_settles() {
    let Net { processes, folder } = &mut Net::start(1 << 40);
    let bench = folder.spawn("bench --rate 200 --seconds 6");
    folder.await_status(|status| number(&status["height"]) > 0);
    for validator in (0..4).map(ValidatorId) {
        processes.kill(validator);
        processes.start(validator).unwrap();
        folder.await_status(all_vote);
    }
    let result = Ran::of(bench).done();
    assert_eq!(result["settled"], result["sent"]);
}

#[test]
fn under_raft_a_restart_with_no_margin_waits_until_its_disk_is_vouched_for() {
    let Net { processes, folder } = &mut Net::of(5, 10);
    folder.run("switch now --to raft --in-blocks 2").done();
    folder.run("transfer --from 0 --to 1 --amount 1").done();
    let restarted = ValidatorId(1);
    processes.kill(ValidatorId(0));
    processes.kill(ValidatorId(2));
    processes.kill(restarted);
    processes.start(restarted).unwrap();
    let waiting =
        folder.await_status(|status| status["validators"][1]["detail"] == "2 of the 3 reports that it needs");
    assert_eq!((&waiting["state"], &waiting["missing"]), (&json!("stalled"), &json!([0, 1, 2])));

    assert!(waiting["warnings"].to_string().contains("--vouch"), "{waiting}");

    processes.kill(restarted);
    processes.start_with(restarted, &["--vouch"]).unwrap();
    folder.run("transfer --from 0 --to 1 --amount 1").done();
}

#[test]
fn a_validator_that_moves_votes_again_with_no_change_at_any_other() {
    let Net { processes, folder } = &mut Net::start(10);
    let (moved, path) = (ValidatorId(3), "validator-3/config.toml");
    processes.kill(moved);
    folder.await_status(|status| status["voters"] == 3);
    let old = switchyard_node::Config::load(&folder.path(path)).unwrap().listen.peer;
    let new = switchyard_harness::ports::Host::free_on_loopback(1).unwrap()[0].listen().peer;
    folder.write(path, &folder.read(path).replace(&old.to_string(), &new.to_string()));
    processes.start(moved).unwrap();
    folder.await_status(all_vote);
    processes.kill(ValidatorId(0));
    folder.run("transfer --from 1 --to 2 --amount 1").done();
}

#[test]
fn a_second_new_key_is_refused_until_the_first_validator_votes_again() {
    let Net { folder, .. } = &Net::start(10);
    // An epoch that has just begun cannot end at once, so the first key is still waiting at the second order.
    folder.run("switch now --to hotstuff --in-blocks 2").done();
    let rekey = |member| {
        folder.run(&format!("keygen --out {member}.key")).done();
        folder.run(&format!("validator rekey --member {member} --new-key {member}.key"))
    };
    rekey(0).done();
    rekey(1).fails(3, "2 others vote, and it takes 3");
    folder.run("transfer --from 2 --to 3 --amount 1").done();
}

#[test]
fn of_two_new_keys_that_are_ordered_at_once_only_one_is_taken() {
    let Net { folder, processes: _running } = &Net::start(10);
    let lines = [0, 1].map(|member| {
        folder.run(&format!("keygen --out {member}.key")).done();
        format!("validator rekey --member {member} --new-key {member}.key --name next")
    });
    let ran = lines.each_ref().map(|line| folder.spawn(line)).map(Ran::of);
    let winner = ran.iter().position(|order| order.exit == 0).unwrap();
    ran[1 - winner].fails(3, "2 others vote, and it takes 3");
    folder.run("transfer --from 2 --to 3 --amount 1").done();
    assert_eq!(folder.run(&format!("{} --accept-stall", lines[winner])).done()["id"], ran[winner].json["id"]);
}

#[test]
fn a_pending_switch_out_of_raft_leaves_no_margin_for_a_new_key() {
    let net = &mut Net::of(7, 10);
    let Net { processes, folder } = net;
    folder.run("switch now --to raft --in-blocks 2").done();
    folder.run("switch propose motion.json --to pbft --in-blocks 100000").done();
    (0..5).for_each(|member| _ = folder.run(&format!("switch approve motion.json --member {member}")).done());
    folder.run("switch submit motion.json --member 0").done();
    processes.kill(ValidatorId(6));
    let status = folder.await_status(|status| status["voters"] == 6 && status["pending_switch"].is_object());
    assert_eq!((&status["may_fail"], &status["switch_quorum"]), (&json!(0), &json!(6)));
    folder.run("keygen --out next.key").done();
    folder.run("validator rekey --member 0 --new-key next.key").fails(3, "5 others vote, and it takes 6");
    assert_eq!((0..6).map(|validator| net.metric(ValidatorId(validator), "switch_quorum")).max(), Some(6));
}
