//! Archives of chains whose validator keys were replaced.

use std::time::{Duration, Instant};

use switchyard_types::*;

use super::archive::await_archived;
use super::fixture::*;
use crate::decisions::{in_version_4, rekey, replace_keys_of_both_kinds, swap_keys, undo_keys_of_both_kinds};
use crate::given_up::{ALL, Doomed};
use crate::recovery::{approve, await_stall_from};

const RECEIPT: &str = "receipt --from 0 --archive vault --name";

#[test]
fn an_archiver_halts_and_warns_its_readers_after_a_rollback_that_undoes_most_keys() {
    let mut doomed = Doomed::start();
    let mut archiver = Observer::ready(&doomed.net.folder, "--dir archiver --archive vault");
    (0..3).for_each(|member| rekey(&mut doomed, member));
    await_archived(&mut archiver, &doomed.pay(2));
    doomed.run(&format!("{RECEIPT} n2")).done();
    doomed.net.processes.kill_all();
    (0..3).for_each(|member| swap_keys(&doomed, member));
    doomed.recover(&ALL);
    archiver.await_exit().fails(2, "a recovery has given up");
    assert!(doomed.run(&format!("{RECEIPT} n2")).exit >= 3);
}

#[test]
fn an_archiver_halts_and_warns_its_readers_after_a_rollback_that_undoes_keys_of_both_kinds() {
    let mut doomed = Doomed::start();
    let mut archiver = Observer::ready(&doomed.net.folder, "--dir archiver --archive vault");
    replace_keys_of_both_kinds(&mut doomed);
    await_archived(&mut archiver, &doomed.pay(2));
    doomed.run(&format!("{RECEIPT} n2")).done();
    undo_keys_of_both_kinds(&mut doomed, &ALL);
    archiver.await_exit().fails(2, "a recovery has given up");
    assert!(doomed.run(&format!("{RECEIPT} n2")).exit >= 3);
}

/// The observer asks its first source first, and that one spoils the approvals by the later keys.
#[test]
fn one_sources_poor_copy_of_a_decision_does_not_keep_an_observer_from_halting() {
    let mut doomed = in_version_4();
    let mut observer = Observer::ready(&doomed.net.folder, "--dir observer");
    replace_keys_of_both_kinds(&mut doomed);
    let height = crate::fixture::number(&doomed.pay(2)["height"]);
    observer.await_metric("observer_height", |reached| reached >= height as f64);
    observer.kill();
    undo_keys_of_both_kinds(&mut doomed, &ALL);
    let (folder, decision) =
        (&doomed.net.folder, crate::decisions::approved(&doomed, "decision.json").motion);
    let network = switchyard_client::Network::load(&folder.path("")).unwrap();
    let liar = ["op1.key", "op2.key"].iter().fold(api_of(folder, 0), |source, file| {
        let later = switchyard_client::key_file::read(&folder.path(file)).unwrap();
        meddler(
            source,
            forging(decision.approve(Generation::first(&network.genesis.id()), &later).0.to_vec()),
        )
        .to_string()
    });
    observer.restart_with(folder, &format!(" --source {liar} --source {}", api_of(folder, 1)));
    observer.await_exit().fails(2, "a recovery has given up");
}

/// A known issue. Only replaced keys seal and approve the rollback, as their thieves could. Validator 3 was away.
#[test]
#[should_panic(expected = "[false, false, false] have noticed")]
fn known_bug_nobody_notices_a_rollback_whose_drafter_knew_nothing_of_the_later_keys() {
    let (mut doomed, restored) = (Doomed::start(), &ALL[..3]);
    let mut archiver = Observer::ready(&doomed.net.folder, "--dir archiver --archive vault");
    replace_keys_of_both_kinds(&mut doomed);
    await_archived(&mut archiver, &doomed.pay(2));
    doomed.net.processes.kill_all();
    for &its in restored {
        swap_keys(&doomed, its);
        for file in ["epochs", "orders"] {
            std::fs::remove_file(doomed.net.folder.path(format!("validator-{its}/{file}"))).unwrap();
        }
    }
    doomed.restore(restored);
    await_stall_from(&doomed.net.folder, restored, &1.into());
    doomed.run("recover propose decision.json --accept-loss --next-account 100").done();
    approve(&doomed.net.folder, "recover approve decision.json");
    doomed.run("recover submit decision.json").done();
    // A reader goes by whichever it hears first, the recovery or validator 3's later keys. So it is tried beside each alone.
    let reader_notices = |doomed: &Doomed| doomed.run(&format!("{RECEIPT} n2")).exit != 0;
    assert!(reader_notices(&doomed), "it has heard the recovery, and gives the undone receipt");
    doomed.net.processes.start(ValidatorId(3)).unwrap();
    let (deadline, given_up) =
        (Instant::now() + Duration::from_secs(4), doomed.net.folder.path("validator-3/data/given-up"));
    await_that("both halt", || archiver.has_ended() && given_up.exists() || Instant::now() > deadline);
    restored.iter().for_each(|its| doomed.net.processes.kill(ValidatorId(*its)));
    let beside_later_keys = reader_notices(&doomed);
    doomed.net.processes.kill_all();
    assert_eq!(reader_notices(&doomed), beside_later_keys, "validator 3 makes a difference");
    let noticed = [archiver.has_ended(), given_up.exists(), beside_later_keys];
    assert!(noticed == [true; 3], "of the archiver, the validator and the reader, {noticed:?} have noticed");
}

#[test]
fn an_archive_gives_the_named_receipts_that_it_can_tie_to_a_newer_checkpoint() {
    let mut doomed = Doomed::start();
    doomed.pay(2);
    rekey(&mut doomed, 0);
    await_archived(
        &mut Observer::ready(&doomed.net.folder, "--dir archiver --archive vault"),
        &doomed.pay(3),
    );
    doomed.pay_each(4..10);
    rekey(&mut doomed, 1);
    doomed.run("checkpoint --out checkpoint.json").done();
    doomed.run(&format!("{RECEIPT} n2")).done();
    assert!(doomed.run(&format!("{RECEIPT} n3")).exit >= 3);
}
