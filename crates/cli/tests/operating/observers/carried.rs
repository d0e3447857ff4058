//! A client that reaches only one validator, which prunes.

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
