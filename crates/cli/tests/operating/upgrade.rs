//! Networks that release 0.3.0 left when it was killed under load, after two switches, a rejoin and snapshots.
//! `scripts/write-old-network.sh` made them.

use std::process::Command;

use switchyard_client::{Network, read_genesis};
use switchyard_harness::processes::Processes;
use switchyard_harness::testnet::{Spec, validator_folder};
use switchyard_types::*;

use crate::fixture::*;

/// Only the ports and the configuration files are new.
fn unpack(protocol: &str) -> Net {
    let archive = format!("{}/tests/samples/0.3.0-{protocol}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let folder = Folder::new();
    let extract = || Command::new("tar").args(["xf", &archive]).current_dir(folder.path("")).status();
    let mut spec = Spec::local(4, 100, protocol, FaultModel::Byzantine).unwrap();
    spec.test.seed = 0;
    let committee = spec.write(&folder.path("")).unwrap().committee();
    for validator in committee.validators() {
        std::fs::remove_dir_all(validator_folder(&folder.path(""), validator).join("data")).unwrap();
    }
    assert!(extract().unwrap().success());
    assert_eq!(read_genesis(&folder.path(Network::GENESIS_FILE)).unwrap().version, 1);
    Net { processes: Processes::new(BINARY.as_ref(), &folder.path(""), committee), folder }
}

/// Each receipt file is named after its payment.
fn assert_keeps_its_receipts(folder: &Folder) {
    for file in std::fs::read_dir(folder.path("receipts")).unwrap() {
        let name = file.unwrap().file_name().into_string().unwrap();
        if name.starts_with('.') {
            continue;
        }
        let kept = folder.run(&format!("verify --genesis genesis.json receipts/{name}")).done();
        let found = folder.run(&format!("receipt --from 2 --id {}", kept["id"].as_str().unwrap())).done();
        let named = folder.run(&format!("receipt --from 2 --name {name}")).done();
        for field in ["id", "height", "time", "index"] {
            assert!(
                !kept[field].is_null() && kept[field] == found[field] && kept[field] == named[field],
                "{name}: {field}"
            );
        }
    }
}

fn goes_on_in_version_2(protocol: &str) {
    let mut net = unpack(protocol);
    net.start_all();
    let Net { processes, folder } = &mut net;
    folder.await_status(|status| status["epoch"] == 5 && status["protocol"] == protocol);
    assert_keeps_its_receipts(folder);
    folder.run("transfer --from 2 --to 3 --amount 1 --receipt new").done();
    folder.run("verify --genesis genesis.json new").done();
    let first = folder.run("transfer --from 2 --to 3 --amount 1 --name first").done();
    assert_eq!(first["height"], 1, "an old name has paid again");

    processes.kill_all();
    std::fs::remove_dir_all(processes.folder(ValidatorId(1)).join("data")).unwrap();
    std::fs::create_dir(processes.folder(ValidatorId(1)).join("data")).unwrap();
    net.start_all();
    let other = if protocol == "pbft" { "raft" } else { "pbft" };
    net.folder.run(&format!("switch now --to {other} --in-blocks 5")).done();
    net.folder.run("transfer --from 2 --to 3 --amount 1").done();
    assert_eq!(net.folder.run("audit").done()["valid"], true);
}

#[test]
fn an_old_network_goes_on_under_pbft() {
    goes_on_in_version_2("pbft");
}

#[test]
fn an_old_network_goes_on_under_hotstuff() {
    goes_on_in_version_2("hotstuff");
}

#[test]
fn an_old_network_goes_on_under_raft() {
    goes_on_in_version_2("raft");
}
