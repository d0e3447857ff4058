//! A client that reaches only one validator or observer, which prunes.

use switchyard_client::{Client, Network, Options};
use switchyard_types::{Height, ValidatorId};

use super::PAY;
use super::archive::pruning_net;
use super::custody::restart_with;
use super::fixture::*;
use crate::fixture::*;

#[test]
fn a_block_from_before_the_checkpoint_is_carried() {
    let net = &mut pruning_net();
    restart_with(net, 0, "prune_after_seconds = 1");
    let pay = || number(&net.folder.run(PAY).done()["height"]);
    // A validator may prove an epoch's last blocks by its handoff, which the checkpoint pins.
    let [old, _] = [pay(), pay()];
    net.folder.run("switch now --to raft --in-blocks 3").done();
    net.folder.run("switch now --to pbft --in-blocks 3").done();
    await_that("it prunes", || pay() > old && net.metric(ValidatorId(0), "oldest_height") > old);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let read = async || {
        let mut network = Network::load(&net.folder.path("")).unwrap();
        // Its port is taken, and refuses connections.
        let wall = tokio::net::TcpSocket::new_v4().unwrap();
        wall.bind(([127, 0, 0, 1], 0).into()).unwrap();
        network.validators[1..].iter_mut().for_each(|its| its.api = wall.local_addr().unwrap().to_string());
        Client::new(network, Options::default()).unwrap().block(Height(old)).await
    };
    runtime.block_on(read()).unwrap();
    net.folder.run("checkpoint --out checkpoint.json").done();
    runtime.block_on(read()).expect("its ancestry is not carried");
}

#[test]
fn a_listed_observer_carries_what_it_has_pruned_to_a_client_that_reaches_no_validator() {
    let net = &mut Net::start(1000);
    net.folder.is_miniature = true;
    let folder = &net.folder;
    let observer = Observer::ready(folder, "--dir observer --prune-after-seconds 1");
    let old = number(&folder.run(&format!("{PAY} --name rent")).done()["height"]);
    await_that("it prunes", || {
        (0..20).for_each(|_| _ = folder.run(PAY).done());
        observer.metric("oldest_height") > Some(old as f64 + 1.0)
    });
    let mut network = Network::load(&folder.path("")).unwrap();
    let wall = tokio::net::TcpSocket::new_v4().unwrap();
    wall.bind(([127, 0, 0, 1], 0).into()).unwrap();
    network.validators.iter_mut().for_each(|its| its.api = wall.local_addr().unwrap().to_string());
    Network { observers: vec![observer.api.to_string()], ..network }.save(&folder.path("observer")).unwrap();
    let reads = [
        "balance 1",
        &format!("block {old}"),
        "receipt --from 0 --name rent",
        &format!("balance 1 --height {old}"),
    ];
    for read in reads {
        folder.run(&format!("{read} --net observer")).done();
    }
}
