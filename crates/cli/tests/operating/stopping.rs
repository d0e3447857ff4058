//! The command `stop`, and what a planned stop does to payments.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use switchyard_types::*;

use crate::fixture::*;

fn stop(validator: u16) -> String {
    format!("stop --config validator-{validator}/config.toml")
}

#[test]
fn members_that_all_stop_at_once_take_turns_and_no_payment_fails() {
    let Net { processes, folder } = &mut Net::start(1_000_000);
    let (folder, is_over) = (&*folder, &AtomicBool::new(false));
    let pay = |payer: u32| {
        let turns = std::iter::repeat(()).take_while(|()| !is_over.load(Relaxed));
        turns
            .inspect(|()| _ = folder.run(&format!("transfer --from {payer} --to 7 --amount 1")).done())
            .count()
    };
    let mut roll = || {
        let mut commands = BTreeMap::from([0, 1, 2, 3].map(|its| (its, folder.spawn(&stop(its)))));
        let deadline = Instant::now() + PATIENCE;
        while !commands.is_empty() {
            assert!(Instant::now() < deadline, "{:?} never get a turn", commands.keys());
            std::thread::sleep(Duration::from_millis(20));
            let Some(exited) = processes.reap().pop() else { continue };
            assert!(exited.status.success(), "{exited}");
            assert_eq!(Ran::of(commands.remove(&exited.validator.0).unwrap()).done()["stopped"], true);
            // It stays down into the next member's turn.
            std::thread::sleep(Duration::from_secs(5));
            assert!(processes.reap().is_empty() && processes.running().len() == 3, "two are down at once");
            processes.start(exited.validator).unwrap();
        }
    };
    let paid: usize = std::thread::scope(|scope| {
        let payers = [0, 1].map(|payer| scope.spawn(move || pay(payer)));
        let rolled = scope.spawn(&mut roll).join();
        is_over.store(true, Relaxed);
        rolled.unwrap();
        payers.into_iter().map(|payer| payer.join().unwrap()).sum()
    });
    assert_eq!(folder.run("balance 7").done()["balance"], 1_000_000 + paid);
}

#[test]
fn a_validator_that_cannot_be_spared_keeps_running_and_a_stale_pid_file_ends_no_other_program() {
    let Net { processes, folder } = &mut Net::start(1);
    folder.await_status(|_| folder.run(&format!("{} --check", stop(0))).exit == 0);
    folder.run(&format!("{} --check --spare 1", stop(0))).fails(3, "cannot spare any validator");
    processes.kill(ValidatorId(3));
    folder
        .await_status(|_| folder.run(&format!("{} --check", stop(0))).json["down"] == serde_json::json!([3]));
    folder.run(&format!("{} --timeout 0.5", stop(0))).fails(3, "down or behind already: 3");

    folder.write("validator-3/pid", &processes.pid(ValidatorId(1)).unwrap().to_string());
    assert_eq!(folder.run(&stop(3)).done()["stopped"], true);
    folder.run("transfer --from 0 --to 1 --amount 1").done();
    assert!(processes.reap().is_empty());
}
