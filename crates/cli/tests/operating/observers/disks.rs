//! Observers and archivers whose own disk is damaged or full.

use std::fs;
use std::process::Command;

use super::PAY;
use super::archive::{await_archived, files_in, pay_round, pruning_net};
use super::custody::restart_with;
use super::fixture::*;
use super::gaps::pay_and_prune;
use crate::fixture::*;
use crate::given_up::ALL;

const NAME: &str = "the-damaged-payment";

fn net_without_archive() -> Net {
    let mut net = pruning_net();
    ALL.iter().for_each(|validator| restart_with(&mut net, *validator, "prune_after_seconds = 1"));
    net
}

pub(super) fn stop(observer: &mut Observer) {
    signal(observer.process(), rustix::process::Signal::TERM);
    observer.await_exit().done();
}

/// Changes one bit of the payment in the observer's log.
fn damage_payment(folder: &Folder) {
    let logs = files_in(&folder.path("observer/data")).into_iter();
    let found = logs.filter(|file| file.extension().is_some_and(|its| its == "log")).find_map(|file| {
        let bytes = fs::read(&file).unwrap();
        Some((bytes.windows(NAME.len()).position(|its| its == NAME.as_bytes())?, bytes, file))
    });
    let (place, mut bytes, file) = found.unwrap();
    bytes[place] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn an_observer_whose_replay_meets_damage_goes_on_although_its_sources_have_pruned_that_block() {
    let mut net = net_without_archive();
    // The observer then takes no snapshot of its own.
    net.folder.is_miniature = false;
    let mut observer = Observer::ready(&net.folder, "--dir observer");
    pay_and_prune(&net, NAME, &mut [&mut observer]);
    stop(&mut observer);
    damage_payment(&net.folder);
    observer.restart(&net.folder);
    let last = number(&net.folder.run(PAY).done()["height"]);
    observer.await_metric("observer_height", |height| height >= last as f64);
}

#[test]
fn an_archiver_leaves_a_gap_for_a_damaged_block_that_no_source_holds() {
    let net = net_without_archive();
    let mut observer = Observer::ready(&net.folder, "--dir observer");
    let [damaged, later] = [NAME, "later"].map(|name| pay_and_prune(&net, name, &mut [&mut observer]));
    stop(&mut observer);
    damage_payment(&net.folder);
    observer.restart_with(&net.folder, " --archive vault");
    await_archived(&mut observer, &net.folder.run(PAY).done());
    let read =
        [damaged, later].map(|its| net.folder.run(&format!("block {} --archive vault", its["height"])));
    assert_eq!(read.map(|its| its.exit), [3, 0]);
}

#[test]
fn an_archiver_whose_disk_is_full_writes_what_it_holds_before_it_stops() {
    let Net { folder, processes: _running } = &mut Net::start(1000);
    folder.is_miniature = true;
    let mut archiver = Observer::start(folder, "--dir archiver --archive vault");
    await_archived(&mut archiver, &folder.run(PAY).done());
    stop(&mut archiver);
    let mut observer = Observer::start(folder, "--dir archiver");
    let last = number(&folder.run(PAY).done()["height"]);
    observer.await_metric("observer_height", |height| height >= last as f64);
    stop(&mut observer);

    // These blocks do not fit under the limit on a file's size.
    (0..8).for_each(|round| pay_round(folder, &format!("round-{round}")));
    folder.is_miniature = false;
    let (unlimited, mut limited) = (folder.command(&archiver.line), Command::new("sh"));
    limited.args(["-c", "ulimit -f 64; exec \"$@\" 2>full.log", "sh"]).current_dir(folder.path(""));
    limited.envs(unlimited.get_envs().filter_map(|(name, value)| Some((name, value?))));
    archiver.child = Some(limited.arg(unlimited.get_program()).args(unlimited.get_args()).spawn().unwrap());
    await_that("it stops", || archiver.has_ended());
    let said = folder.read("full.log");
    assert!(said.contains("opened the disk") && said.contains("its storage failed"), "{said}");
    folder.run(&format!("block {last} --archive vault")).done();
}
