//! What an archiver writes when its own history is short, or has been given up.

use std::fs;

use serde_json::Value;
use switchyard_types::ValidatorId;

use super::PAY;
use super::archive::{AUDIT, await_archived, files_in, lose_a_payment, pay_round, pruning_net};
use super::custody::restart_with;
use super::fixture::*;
use crate::fixture::*;
use crate::given_up::ALL;
use crate::recovery::approve;

/// Makes a payment, and goes on until only the `observers` hold it. It adds the payee's balance `before`.
pub(super) fn pay_and_prune(net: &Net, name: &str, observers: &mut [&mut Observer]) -> Value {
    let before = net.folder.run("balance 1").done()["balance"].take();
    let (mut paid, mut round) = (net.folder.run(&format!("{PAY} --name {name}")).done(), 0);
    paid["before"] = before;
    await_that("all validators prune", || {
        let height = number(&net.folder.run(PAY).done()["height"]) as f64;
        observers.iter_mut().for_each(|one| one.await_metric("observer_height", |its| its >= height));
        let has_pruned = |one| net.metric(ValidatorId(one), "oldest_height") > number(&paid["height"]) + 1;
        round += 1;
        ALL.into_iter().all(has_pruned) || {
            pay_round(&net.folder, &format!("{name}-{round}"));
            false
        }
    });
    paid
}

#[test]
fn each_archiver_fills_as_much_of_a_gap_as_it_holds() {
    let net = &mut pruning_net();
    ALL.iter().for_each(|validator| restart_with(net, *validator, "prune_after_seconds = 1"));
    let folder = &net.folder;
    let mut long = Observer::ready(folder, "--dir long");
    let rent = pay_and_prune(net, "rent", &mut [&mut long]);
    let mut middle = Observer::ready(folder, "--dir middle");
    let wages = pay_and_prune(net, "wages", &mut [&mut long, &mut middle]);
    let mut short = Observer::ready(folder, "--dir short --archive vault");
    let last = folder.run(PAY).done();
    await_archived(&mut short, &last);
    let has = |paid: &Value| folder.run(&format!("block {} --archive vault", paid["height"])).exit == 0;
    assert!(!has(&rent) && !has(&wages));
    let with_bytes = |file| (fs::read(&file).unwrap(), file);
    let before = Vec::from_iter(files_in(&folder.path("vault")).into_iter().map(with_bytes));

    middle.restart_with(folder, " --archive vault");
    await_that("the later part is filled", || has(&wages));
    assert!(!has(&rent));
    long.restart_with(folder, " --archive vault");
    await_that("the archive is whole", || folder.run(AUDIT).exit == 0);
    assert!(before.iter().all(|(bytes, file)| fs::read(file).unwrap() == *bytes));
    for paid in [rent, wages] {
        let [id, since, until] = [&paid["id"], &paid["time"], &last["time"]].map(|its| its.as_str().unwrap());
        folder.run(&format!("receipt --from 0 --id {id} --archive vault")).done();
        let statement = folder
            .run(&format!("statement --account 1 --since {since} --until {until} --archive vault"))
            .done();
        assert_eq!(statement["opening_balance"], paid["before"]);
    }
}

#[test]
fn a_chain_that_was_given_up_begins_no_archive_even_where_no_validator_answers() {
    let (mut doomed, archiver, _) = lose_a_payment();
    drop(archiver);
    let Net { folder, processes } = &mut doomed.net;
    folder.run("recover propose decision.json --accept-loss").done();
    approve(folder, "recover approve decision.json");
    folder.run("recover submit decision.json").done();
    processes.kill_all();
    fs::remove_file(folder.path("archiver/archive-end")).unwrap();

    let mut archiver = Observer::start(folder, "--dir archiver --archive second");
    let index = folder.path("second/index");
    await_that("it writes or complains", || {
        index.exists() || archiver.metric("archive_failing") == Some(1.0)
    });
    doomed.net.start_all();
    archiver.await_exit().fails(2, "a recovery has given up");
    assert!(!index.exists());
}

/// A known issue. The archiver hears just what it would if the two absent validators had taken part in a recovery.
#[test]
#[should_panic(expected = "no archive is begun")]
fn known_bug_a_new_archive_cannot_begin_during_a_stall() {
    let Net { folder, processes } = &mut Net::start(1000);
    folder.is_miniature = true;
    let mut observer = Observer::start(folder, "--dir observer");
    let last = number(&folder.run(PAY).done()["height"]);
    observer.await_metric("observer_height", |height| height >= last as f64);
    super::disks::stop(&mut observer);
    [2, 3].into_iter().for_each(|validator| processes.kill(ValidatorId(validator)));
    observer.restart_with(folder, " --archive vault");
    let index = folder.path("vault/index");
    await_that("it writes or complains", || {
        index.exists() || observer.metric("archive_failing") == Some(1.0)
    });
    assert!(index.exists(), "no archive is begun");
}
