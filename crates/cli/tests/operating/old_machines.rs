//! A quorum of old machines runs on after a recovery, and a client's folder still has the address of one.

use std::time::Duration;

use switchyard_client::{Client, Network, Options, Proofs};
use switchyard_types::{AccountId, ValidatorId};
use tokio::runtime::Runtime;

use crate::fixture::Ran;
use crate::given_up::{ALL, Doomed, move_to_old_machines, recover_beside_old_machines};

#[test]
fn a_new_command_waits_for_the_new_machines_while_they_are_paused() {
    let mut doomed = Doomed::start();
    doomed.await_height(&doomed.pay(500)["height"]);
    let _old = recover_beside_old_machines(&mut doomed, &[0]);
    let new = ALL.map(ValidatorId);
    new.iter().for_each(|validator| doomed.net.processes.pause(*validator));
    let commands =
        ["balance 0", "transfer --from 4 --to 5 --amount 7"].map(|line| doomed.net.folder.spawn(line));
    doomed.run("balance 0 --timeout 3").fails(3, "");
    new.iter().for_each(|validator| doomed.net.processes.resume(*validator));
    let [balance, _] = commands.map(|command| Ran::of(command).done());
    assert_eq!(balance["balance"], 999, "the undone payment was shown");
    assert_eq!(doomed.run("balance 5 --validator 1").done()["balance"], 1007, "it went to the old chain");
}

#[test]
fn a_busy_client_has_left_the_old_machines_when_the_command_reports_the_recovery() {
    let (mut doomed, runtime) = (Doomed::start(), Runtime::new().unwrap());
    doomed.await_height(&doomed.pay(500)["height"]);
    let old = move_to_old_machines(&mut doomed);
    let [mut network, moved] = [&doomed.net, &old].map(|net| Network::load(&net.folder.path("")).unwrap());
    network.validators[0].api = moved.validators[0].api.clone();
    let client = runtime.block_on(async { Client::new(network, Options::default()) }).unwrap();
    let balance =
        async move || client.latest_account(AccountId(0), Proofs::Checked).await.map(|read| read.1.balance);
    assert_eq!(runtime.block_on(balance()).unwrap(), 499);

    let keep_reading = async {
        loop {
            balance().await.ok();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let (recovered, recovery) = tokio::sync::oneshot::channel();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            doomed.restore_and_recover(&ALL);
            recovered.send(())
        });
        runtime.block_on(async {
            tokio::select! { _ = keep_reading => {}, _ = recovery => {} }
        });
    });
    assert_eq!(runtime.block_on(balance()).unwrap(), 999, "the undone payment was shown");
}
