//! Archives whose index still lists what a recovery has undone.

use std::fs;

use super::archive::{AUDIT, await_archived, files_in, lose_a_payment};
use super::disks::stop;
use super::fixture::*;
use crate::fixture::*;
use crate::given_up::{ALL, Doomed};
use crate::recovery::{approve, await_stall_from};

/// The archive's index still lists the undone payment. It also gives the height of the last canonical block.
fn note_a_rollback() -> (Doomed, u64) {
    let (doomed, mut archiver, lost) = lose_a_payment();
    let folder = &doomed.net.folder;
    for home in ALL.map(|validator| folder.path(format!("validator-{validator}"))) {
        let mut copy = std::process::Command::new("cp");
        assert!(copy.arg("-a").arg(&home).arg(home.with_extension("old")).status().unwrap().success());
    }
    folder.run("recover propose decision.json --accept-loss").done();
    approve(folder, "recover approve decision.json");
    folder.run("recover submit decision.json").done();
    archiver.await_exit().fails(2, "a recovery has given up");
    (doomed, number(&lost["height"]) - 1)
}

#[test]
fn neither_a_new_observer_nor_a_second_recovery_passes_over_it() {
    let (mut doomed, canonical) = note_a_rollback();
    doomed.net.processes.kill_all();
    let folder = &doomed.net.folder;
    let observer = Observer::start(folder, "--dir new --from-archive vault");
    let height = || observer.metric("observer_height").unwrap_or(0.0) as u64;
    await_that("it reads the archive", || height() > 0);
    let turns = observer.metric("observer_turns_total").unwrap();
    await_that("it has left the archive", || observer.metric("observer_turns_total") > Some(turns));
    let reached = height();
    drop(observer);

    for home in ALL.map(|validator| folder.path(format!("validator-{validator}"))) {
        fs::remove_dir_all(&home).and_then(|()| fs::rename(home.with_extension("old"), &home)).unwrap();
    }
    doomed.net.processes.start_all().unwrap();
    await_stall_from(folder, &ALL, &1.into());
    let answer = folder.run("recover propose second.json --accept-loss --archive vault").json.to_string();
    assert_eq!((reached <= canonical, answer.contains("a recovery noted in")), (true, true), "{answer}");
}

#[test]
fn an_archiver_lists_the_canonical_part_of_an_object_again() {
    let mut doomed = Doomed::start();
    let lost = doomed.pay(500);
    doomed.net.folder.is_miniature = true;
    // It has all the blocks before it writes any, so they share one object.
    let mut archiver = Observer::start(&doomed.net.folder, "--dir archiver");
    archiver.await_metric("observer_height", |height| height >= number(&lost["height"]) as f64);
    stop(&mut archiver);
    archiver.restart_with(&doomed.net.folder, " --archive vault");
    await_archived(&mut archiver, &lost);
    drop(archiver);
    doomed.recover(&ALL);

    let folder = &doomed.net.folder;
    await_archived(&mut Observer::start(folder, "--dir second --archive vault"), &doomed.pay(3));
    assert_eq!(folder.run(AUDIT).done()["given_up"][0]["first_entry"], 0);
    let ends_before_the_rollback = |file: &std::path::PathBuf| {
        let last = file.file_name().unwrap().to_str().unwrap().split('-').nth(1).unwrap();
        last.parse::<u64>().unwrap() < number(&lost["height"])
    };
    assert!(files_in(&folder.path("vault/commits")).iter().any(ends_before_the_rollback));
}
