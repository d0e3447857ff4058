//! Recording against a network that something else runs.

use std::process::{Command, Stdio};
use std::time::Duration;

use switchyard_client::{Client, Options};
use switchyard_harness::processes::Processes;
use switchyard_harness::testnet::Spec;
use switchyard_types::*;

use crate::fixture::{DRILL, LOAD, assert_kept, switchyard};

#[tokio::test]
async fn a_record_of_a_network_that_dies_and_returns_is_checked_afterwards() {
    let folder = tempfile::tempdir().unwrap();
    let (net, record) = (folder.path().join("net"), folder.path().join("record"));
    let network = Spec::local(4, 100, "pbft", FaultModel::Byzantine).unwrap().write(&net).unwrap();
    let mut processes = Processes::new(&switchyard(), &net, network.committee());
    let client = Client::new(network, Options::default()).unwrap();
    processes.start_all().unwrap();
    processes.wait_ready(&client, Duration::from_secs(60)).await.unwrap();

    let mut command = Command::new(DRILL);
    command.args(["record", "--seconds", "8", "--net"]).arg(&net).arg("--record").arg(&record).args(LOAD);
    let recording = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    client.follow(Height(50)).next().await.unwrap();
    processes.kill_all();
    processes.start_all().unwrap();
    assert_kept(&recording.wait_with_output().unwrap());

    processes.kill_all();
    assert_kept(&Command::new(DRILL).arg("check").arg(&record).output().unwrap());
    let bytes = std::fs::read(&record).unwrap();
    std::fs::write(&record, &bytes[..bytes.len() / 2]).unwrap();
    assert!(!Command::new(DRILL).arg("check").arg(&record).output().unwrap().status.success());
}
