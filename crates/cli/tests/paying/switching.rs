use switchyard_harness::processes::Processes;
use switchyard_harness::testnet::Spec;
use switchyard_types::{FaultModel, ValidatorId};

use crate::OPENING;
use crate::fixture::{Folder, Net, number};

fn approve(folder: &Folder, file: &str, members: &[u16]) {
    for member in members {
        folder.run(&format!("switch approve {file} --member {member}")).done();
    }
}

#[test]
fn approvals_from_several_copies_schedule_a_switch_that_can_be_cancelled() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    let state = || folder.run("switch show a.json b.json").done()["state"].clone();
    folder.run("switch propose a.json --to raft --at-height 1000000").done();
    folder.run("switch propose rival.json --to hotstuff --at-height 1000000").done();
    folder.write("b.json", &folder.read("a.json"));
    approve(folder, "a.json", &[0, 1]);
    approve(folder, "b.json", &[1]);
    folder.run("switch submit a.json b.json").fails(1, "2 of the 3");
    approve(folder, "b.json", &[3]);
    assert_eq!(state(), "approved");
    folder.write("edited.json", &folder.read("a.json").replace("\"height\": 1000000", "\"height\": 50"));
    folder.run("switch submit edited.json").fails(1, "not for this motion");

    let first = folder.run("switch submit a.json b.json").done();
    assert_eq!(state(), "pending");
    folder.run("switch now --to hotstuff --in-blocks 5").fails(1, "is pending");
    folder.run("switch cancel cancel.json").done();
    approve(folder, "cancel.json", &[1, 2, 3]);
    folder.run("switch submit cancel.json").done();
    assert_eq!(state(), "lapsed");
    for again in ["", "--member 2", "--name once-more"] {
        let again = folder.run(&format!("switch submit a.json b.json {again}")).done();
        assert_eq!((&again["id"], &again["repeat"]), (&first["id"], &true.into()));
    }
    assert_eq!(state(), "lapsed");
    approve(folder, "rival.json", &[0, 1, 2]);
    folder.run("switch submit rival.json").fails(1, "since this motion was written");
}

#[test]
fn a_receipt_checks_across_switches_and_names_its_fault_model() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    for (protocol, model, crash_epochs) in [("raft", "crash", 0), ("hotstuff", "byzantine", 1)] {
        let first =
            number(&folder.run(&format!("switch now --to {protocol} --in-blocks 5")).done()["height"]);
        folder.run("transfer --from 1 --to 2 --amount 5 --receipt receipt.json").done();
        assert_eq!(folder.run(&format!("block {first}")).done()["protocol"], protocol);
        assert_ne!(folder.run(&format!("block {}", first - 1)).done()["protocol"], protocol);
        let verdict = folder.run("verify --genesis genesis.json receipt.json").done();
        assert!(verdict["model"] == model && verdict["crash_epochs"] == crash_epochs, "{verdict}");
    }
    folder.run("switch now --to hotstuff --in-blocks 5").fails(1, "running already");
    folder.run("switch now --to pbft --at-height 3").fails(1, "too near");
    folder.run("switch now --to paxos --in-blocks 5").fails(2, "pbft");
}

#[test]
fn no_switch_is_submitted_that_would_stall_the_network() {
    let folder = &Folder::new();
    let network = Spec::local(5, 10, "raft", FaultModel::Crash).unwrap().write(&folder.path("")).unwrap();
    let mut processes =
        Processes::new(env!("CARGO_BIN_EXE_switchyard").as_ref(), &folder.path(""), network.committee());
    processes.start_all().unwrap();
    folder.await_status(|status| status["voters"] == 5);
    folder.run("switch propose motion.json --to pbft --in-blocks 50").done();
    approve(folder, "motion.json", &[0, 1, 2, 3]);
    processes.kill(ValidatorId(3));
    processes.kill(ValidatorId(4));
    folder.await_status(|status| status["voters"] == 3);
    folder.run("transfer --from 1 --to 2 --amount 5").done();
    folder
        .run("switch submit motion.json")
        .fails(3, "3 validators are live and can run pbft, and it takes 4");
    assert_eq!(folder.run("switch show motion.json").done()["state"], "approved");
}
