//! Archives of chains whose validator keys were replaced.

use super::archive::await_archived;
use super::fixture::*;
use crate::decisions::{rekey, replace_keys_of_both_kinds, swap_keys, undo_keys_of_both_kinds};
use crate::given_up::{ALL, Doomed};

const RECEIPT: &str = "receipt --from 0 --archive vault --name";

#[test]
fn an_archiver_halts_and_warns_its_readers_after_a_loss_that_undoes_most_keys() {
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
fn an_archiver_halts_and_warns_its_readers_after_a_loss_that_undoes_keys_of_both_kinds() {
    let mut doomed = Doomed::start();
    let mut archiver = Observer::ready(&doomed.net.folder, "--dir archiver --archive vault");
    replace_keys_of_both_kinds(&mut doomed);
    await_archived(&mut archiver, &doomed.pay(2));
    doomed.run(&format!("{RECEIPT} n2")).done();
    undo_keys_of_both_kinds(&mut doomed, &ALL);
    archiver.await_exit().fails(2, "a recovery has given up");
    assert!(doomed.run(&format!("{RECEIPT} n2")).exit >= 3);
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
