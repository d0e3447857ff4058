//! A rollback that goes back to backups from before the upgrade to version 3. The old ledger then makes the recovery's block.

use switchyard_types::*;

use crate::fixture::*;
use crate::given_up::ALL;
use crate::members::admit;
use crate::rolling::{await_ready, start_new};

fn upgraded() -> Net {
    let mut net = Net::unpack_of("0.6.0", "jobs");
    net.start_all();
    net.folder.run("transfer --from 0 --to 1 --amount 1 --name imported").done();
    net
}

/// `start` starts one validator, and so many `members` approve the decision.
fn go_back(net: &mut Net, start: impl Fn(&mut Net, u16), members: u16) {
    restore(net, start);
    accept_loss(&net.folder, members);
    net.folder.run("transfer --from 0 --to 1 --amount 1").done();
}

fn restore(net: &mut Net, start: impl Fn(&mut Net, u16)) {
    net.processes.kill_all();
    let backups = Net::unpack_of("0.6.0", "jobs");
    for validator in ALL {
        let [data, backup] =
            [&*net, &backups].map(|net| net.folder.path(format!("validator-{validator}/data")));
        std::fs::remove_dir_all(&data).and_then(|()| std::fs::rename(backup, data)).unwrap();
        start(net, validator);
    }
}

fn propose(folder: &Folder) {
    folder.await_status(|status| {
        ALL.iter().all(|its| status["validators"][usize::from(*its)]["answered"] == true)
            && folder.run("recover propose decision.json --accept-loss").exit == 0
    });
}

fn accept_loss(folder: &Folder, members: u16) {
    propose(folder);
    for member in 0..members {
        folder.run(&format!("recover approve decision.json --member {member} --accept-risk")).done();
    }
    folder.run("recover submit decision.json").done();
}

#[test]
fn no_member_gets_the_number_of_an_undone_newcomer() {
    let net = &mut upgraded();
    admit(net, 4);
    net.folder.await_status(|status| status["voters"] == 5);
    restore(net, |net, validator| net.processes.start(ValidatorId(validator)).unwrap());
    propose(&net.folder);
    crate::recovery::roll_back_in_the_old_version(&net.folder, "decision.json");
    net.folder.run("transfer --from 0 --to 1 --amount 1").done();
    net.folder.await_status(|status| status["voters"] == 4);
    assert_eq!(net.folder.run("status").json["versions"]["active"], 3);
    net.folder.run("member now --admit too-early").fails(1, "Activate it first");
    activate(&net.folder);
    admit(net, 5);
    net.folder.await_status(|status| status["voters"] == 5);
    net.folder.run("transfer --from 0 --to 1 --amount 1").done();
}

fn activate(folder: &Folder) {
    folder.run("upgrade now --to 4 --timeout 120").done();
}

#[test]
fn it_retires_that_number_at_once_if_version_4_was_active() {
    let net = &mut upgraded();
    activate(&net.folder);
    admit(net, 4);
    net.folder.await_status(|status| status["voters"] == 5);
    go_back(net, |net, validator| net.processes.start(ValidatorId(validator)).unwrap(), 5);
    net.folder.with_client(async |client, _| {
        client.latest_header().await.unwrap();
        assert_eq!(client.committee().numbers(), 5, "the undone newcomer's number is free again");
    });
}

#[test]
fn it_stays_in_a_version_that_was_activated() {
    let (net, start) =
        (&mut upgraded(), |net: &mut Net, validator| start_new(&mut net.processes, &net.folder, validator));
    net.processes.kill_all();
    ALL.into_iter().for_each(|validator| start(net, validator));
    for version in (FormatVersion::V4.0..=FormatVersion::NEWEST.next().0).map(FormatVersion) {
        await_ready(&net.folder, &ALL);
        net.folder.run(&format!("upgrade now --to {version}")).done();
    }
    go_back(net, start, 4);
    let paid = net.folder.run("transfer --from 8 --to 9 --amount 1 --reference trial");
    assert_eq!(paid.json["status"], "frozen", "the activation is undone");
}

#[test]
fn validators_start_again_after_it_has_kept_a_post() {
    let net = &mut upgraded();
    activate(&net.folder);
    let network = switchyard_client::Network::load(&net.folder.path("")).unwrap();
    net.folder.run(&format!("member post --address {} --member 0", network.validators[0].peer)).done();
    net.folder.run("transfer --from 0 --to 1 --amount 1").done();
    go_back(net, |net, validator| net.processes.start(ValidatorId(validator)).unwrap(), 4);
    net.processes.kill_all();
    net.start_all();
    net.folder.run("transfer --from 0 --to 1 --amount 1").done();
}

/// The rollback goes back to a genesis of version 2. That has no names, whose import would make blocks.
#[test]
fn clients_see_a_kept_post_although_nobody_pays() {
    let net = &mut Net::in_version(FormatVersion::V2, 4, 100);
    activate(&net.folder);
    let address = switchyard_client::Network::load(&net.folder.path("")).unwrap().validators[0].peer.clone();
    net.folder.run(&format!("member post --address {address} --member 0")).done();
    crate::decisions::await_orders(&net.folder, 0);
    net.folder.run("transfer --from 0 --to 1 --amount 1").done();
    net.processes.kill_all();
    ALL.iter()
        .for_each(|its| std::fs::remove_dir_all(net.folder.path(format!("validator-{its}/data"))).unwrap());
    net.processes.start_all().unwrap();
    accept_loss(&net.folder, 4);
    net.folder
        .await_status(|_| net.folder.run("member list").json["members"][0]["contact"]["peer"] == address);
}
