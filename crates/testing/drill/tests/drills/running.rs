//! Recording against a network that something else runs.

use std::process::{Command, Stdio};
use std::time::Duration;

use switchyard_client::{Client, Options};
use switchyard_harness::check::{Checker, Cited};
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

#[tokio::test]
async fn the_check_of_bench_can_begin_and_end_amid_holds_deals_and_issuing() {
    let folder = tempfile::tempdir().unwrap();
    let (net, record) = (folder.path().join("net"), folder.path().join("record"));
    let currencies = vec![("EUR".into(), 2), ("JPY".into(), 0)];
    let spec = Spec { currencies, ..Spec::local(4, 100, "panel", FaultModel::Byzantine).unwrap() };
    let network = spec.write(&net).unwrap();
    let mut processes = Processes::new(&switchyard(), &net, network.committee());
    let client = Client::new(network, Options::default()).unwrap();
    processes.start_all().unwrap();
    processes.wait_ready(&client, Duration::from_secs(60)).await.unwrap();

    let mut command = Command::new(DRILL);
    command
        .args(["record", "--seconds", "8", "--banking", "40", "--net"])
        .arg(&net)
        .arg("--record")
        .arg(&record);
    let recording = command.args(LOAD).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut follower = client.follow(Height(1));
    let releases = |entries: &[Entry]| entries.iter().any(|entry| entry.submission.is_release());
    while !follower.next().await.unwrap().iter().any(|(read, _)| releases(&read.block.entries)) {}
    let amid = Checker::open(&client, spec.test).await.unwrap();
    assert_kept(&tokio::task::spawn_blocking(|| recording.wait_with_output()).await.unwrap().unwrap());

    let key = spec.test.key(TestKey::Account(AccountId(0))).public_key();
    let opening = client.open_accounts(&spec.test, "tills", ValidatorId(0), key, CurrencyId(0), 1_000);
    let last = AccountId(opening.await.unwrap().0.end.0 - 1);
    let transfer = Transfer { from: AccountId(0), to: last, amount: 5, reference: String::new() };
    assert_eq!(client.issue(&spec.test, "float", transfer).await.unwrap().outcome(), Outcome::Settled);
    for checker in [amid, Checker::open(&client, spec.test).await.unwrap()] {
        let findings = checker.finish(Cited::default()).await;
        assert_eq!((findings.examples, findings.unchecked), (Vec::new(), None));
    }
}
