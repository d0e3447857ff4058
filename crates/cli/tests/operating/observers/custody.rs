//! No block is ever nowhere.

use std::fs;

use serde_json::json;
use switchyard_types::ValidatorId;

use super::PAY;
use super::archive::{await_archived, is_pruned, pay_round, pruning_net};
use super::fixture::*;
use crate::fixture::*;
use crate::given_up::ALL;

/// Enough for several snapshots.
fn pay_much(folder: &Folder, name: &str) {
    (0..12).for_each(|round| pay_round(folder, &format!("{name}-{round}")));
}

/// Restarts it with these `settings` in place of those on pruning.
pub(super) fn restart_with(net: &mut Net, validator: u16, settings: &str) {
    let (folder, file) = (&net.folder, format!("validator-{validator}/config.toml"));
    let is_other = |line: &&str| !line.starts_with("prune_after_seconds") && !line.starts_with("archive");
    let rest = String::from_iter(folder.read(&file).split_inclusive('\n').filter(is_other));
    net.processes.kill(ValidatorId(validator));
    folder.write(&file, &format!("{settings}\n{rest}"));
    let mut command = folder.command(&format!("node --config {file}"));
    command.stderr(std::process::Stdio::null());
    net.processes.start_as(ValidatorId(validator), command).unwrap();
    net.folder.await_status(|status| status["voters"] == 4);
}

#[test]
fn what_was_read_back_before_the_archive_was_lost_lets_nothing_be_pruned() {
    let net = &mut pruning_net();
    let folder = &net.folder;
    pay_much(folder, "old");
    std::thread::sleep(std::time::Duration::from_secs(2));
    pay_much(folder, "young");
    let mut archiver = Observer::start(folder, "--dir archiver --archive vault");
    let last = folder.run(PAY).done();
    await_archived(&mut archiver, &last);
    drop(archiver);
    let validators = ALL.map(ValidatorId);
    let have_all = |name, least| validators.iter().all(|validator| net.metric(*validator, name) >= least);
    await_that("they have seen the archive", || have_all("archive_height", number(&last["height"])));
    await_that("they have read it back", || {
        validators.iter().all(|one| net.metric(*one, "archive_failing") == 0)
    });
    std::thread::sleep(std::time::Duration::from_secs(1));

    fs::rename(folder.path("vault"), folder.path("lost")).unwrap();
    await_that("they report the loss", || have_all("archive_failing", 1));
    folder.run(PAY).done();
    let oldest = || validators.map(|validator| net.metric(validator, "oldest_height"));
    let before = oldest();
    pay_much(folder, "later");
    assert_eq!(oldest(), before);
}

#[test]
fn a_new_disk_fetches_the_blocks_that_the_archive_lacks_however_old_they_are() {
    for is_readable in [true, false] {
        let net = &mut pruning_net();
        let mut archiver = Observer::start(&net.folder, "--dir archiver --archive vault");
        await_archived(&mut archiver, &net.folder.run(PAY).done());
        await_that("all prune", || is_pruned(&net.folder, &json!(1)));
        drop(archiver);
        let rent = net.folder.run(PAY).done()["height"].take();
        // Blocks are kept for a second, so this makes the rent's old.
        std::thread::sleep(std::time::Duration::from_secs(2));
        pay_much(&net.folder, "later");
        if !is_readable {
            fs::rename(net.folder.path("vault"), net.folder.path("away")).unwrap();
        }

        net.processes.kill(ValidatorId(3));
        fs::remove_dir_all(net.folder.path("validator-3/data")).unwrap();
        restart_with(net, 3, &format!("prune_after_seconds = 1\narchive = {:?}", net.folder.path("vault")));
        await_that("the new disk has the rent", || {
            net.folder.run(&format!("block {rent} --validator 3")).exit == 0
        });
        await_that("it owes nothing", || net.metric(ValidatorId(3), "blocks_owed") == 0);
    }
}

#[test]
fn an_archiver_that_prunes_takes_all_that_any_source_holds() {
    let net = &mut pruning_net();
    ALL.iter().for_each(|validator| restart_with(net, *validator, "prune_after_seconds = 1"));
    await_that("all prune", || is_pruned(&net.folder, &json!(1)));
    restart_with(net, 3, "");
    let rent = net.folder.run(PAY).done()["height"].take();
    await_that("only the last holds the rent", || {
        net.folder.run(PAY).done();
        (0..3).all(|validator| net.metric(ValidatorId(validator), "oldest_height") > number(&rent))
    });
    pay_much(&net.folder, "later");

    let mut archiver = Observer::start(&net.folder, "--dir archiver --archive vault --prune-after-seconds 1");
    await_archived(&mut archiver, &net.folder.run(PAY).done());
    net.folder.run(&format!("block {rent} --archive vault")).done();
}
