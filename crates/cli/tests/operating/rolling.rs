//! A rolling upgrade to the trial release, which this same binary runs if its environment says so.

use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use switchyard_harness::ports::Host;
use switchyard_harness::processes::{Exited, Processes};
use switchyard_node::{Listen, TRIAL_VARIABLE};
use switchyard_types::*;

use crate::fixture::*;
use crate::given_up::copy;
use crate::recovery::{approve, await_stall_from};

const NEXT: FormatVersion = FormatVersion::NEWEST.next();

fn await_exit(processes: &mut Processes) -> Exited {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(exited) = processes.reap().pop() {
            return exited;
        }
        assert!(Instant::now() < deadline, "no validator has stopped");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn stop(processes: &mut Processes, validator: u16) {
    let pid = processes.pid(ValidatorId(validator)).unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::TERM).unwrap();
    let exited = await_exit(processes);
    assert!(exited.validator.0 == validator && exited.status.success(), "{exited}");
}

pub fn start_new(processes: &mut Processes, folder: &Folder, validator: u16) {
    let mut command = folder.command(&format!("node --config validator-{validator}/config.toml"));
    command.env(TRIAL_VARIABLE, "1");
    processes.start_as(ValidatorId(validator), command).unwrap();
}

pub fn await_ready(folder: &Folder, ready: &[u16]) -> Value {
    let votes = |row: &Value| row["answered"] == true && row["state"] == "voting";
    folder.await_status(|status| {
        status["versions"]["ready"] == json!(ready)
            && status["validators"].as_array().unwrap().iter().all(votes)
    })
}

fn expect_left_behind(processes: &mut Processes, validator: u16) {
    let exited = await_exit(processes);
    assert_eq!((exited.validator.0, exited.status.code()), (validator, Some(2)), "{exited}");
    let last: Value = serde_json::from_str(&exited.last_line).expect(&exited.last_line);
    assert!(last["error"].as_str().is_some_and(|error| error.ends_with("upgrade this program")), "{exited}");
}

fn try_new_rule(folder: &Folder) -> Value {
    folder.run("transfer --from 8 --to 9 --amount 1 --reference trial").json["status"].clone()
}

fn files(folder: &Folder, validator: u16) -> Vec<(std::path::PathBuf, Vec<u8>)> {
    let entries = std::fs::read_dir(folder.path(format!("validator-{validator}/data"))).unwrap();
    let mut files: Vec<_> = entries
        .map(|its| its.unwrap().path())
        .map(|its| (its.clone(), std::fs::read(its).unwrap()))
        .collect();
    files.sort();
    files
}

fn roll(processes: &mut Processes, folder: &Folder) {
    for validator in 0..2 {
        stop(processes, validator);
        start_new(processes, folder, validator);
        await_ready(folder, &Vec::from_iter(0..=validator));
    }
    folder.await_status(|_| {
        let rows = &folder.run("status --validator 0").json["validators"];
        [1, 2].map(|peer| rows[peer]["wire_version"].clone()) == [link::WIRE_VERSION + 1, link::WIRE_VERSION]
    });
    folder.run(&format!("upgrade now --to {NEXT} --timeout 1")).fails(3, "2 validators are ready");
    folder.run(&format!("upgrade propose m.json --to {}", NEXT.next())).fails(1, "one at a time");
    folder.run(&format!("upgrade propose m.json --to {NEXT} --quorum")).done();
    approve(folder, "upgrade approve m.json");
    folder.run("upgrade submit m.json").done();
    folder.await_status(|status| status["versions"]["needed"] == 3);
    folder.run("upgrade cancel c.json").done();
    approve(folder, "upgrade approve c.json");
    folder.run("upgrade submit c.json").done();

    stop(processes, 0);
    processes.start(ValidatorId(0)).unwrap();
    await_ready(folder, &[1]);
    for validator in 2..4 {
        stop(processes, validator);
        start_new(processes, folder, validator);
        await_ready(folder, &Vec::from_iter(1..=validator));
    }
    assert_eq!(try_new_rule(folder), "settled");
    let status = String::from_utf8(folder.command("status --validator 1").output().unwrap().stdout).unwrap();
    assert!(status.contains(&format!("the activation of version {NEXT} is due")), "{status}");
    assert_eq!(folder.run(&format!("upgrade now --to {NEXT} --quorum")).done()["version"], NEXT.0);
    assert_eq!(try_new_rule(folder), "frozen");

    expect_left_behind(processes, 0);
    start_new(processes, folder, 0);
    let status = await_ready(folder, &[]);
    assert_eq!(status["epoch"], 2, "no validator has had to rejoin");
    assert!(status["validators"].as_array().unwrap().iter().all(|row| row["offences"] == 0), "{status}");
}

#[test]
fn no_payment_fails_while_validators_are_upgraded_and_taken_back_and_the_version_is_activated() {
    let Net { processes, folder } = &mut Net::start(1_000_000);
    let (folder, is_over) = (&*folder, &AtomicBool::new(false));
    // Each account pays through its own member's validator, with the older release's command.
    let pay = |payer: u32| {
        let turns = std::iter::repeat(()).take_while(|()| !is_over.load(Relaxed));
        turns
            .inspect(|()| _ = folder.run(&format!("transfer --from {payer} --to 7 --amount 1")).done())
            .count()
    };
    let paid: usize = std::thread::scope(|scope| {
        let payers = [0, 1, 2, 3].map(|payer| scope.spawn(move || pay(payer)));
        let rolled = scope.spawn(|| roll(processes, folder)).join();
        is_over.store(true, Relaxed);
        rolled.unwrap();
        payers.into_iter().map(|payer| payer.join().unwrap()).sum()
    });
    assert_eq!(folder.run("balance 7").done()["balance"], 1_000_000 + paid);
    folder.run("transfer --from 0 --to 1 --amount 1 --receipt receipt.json").done();
    folder.run("verify --genesis genesis.json receipt.json").done();
    folder.run("statement --member 3 --since 2020-01-01 --until now --out rows.csv").done();
    folder.run("audit").fails(4, "upgrade this program");
    let Listen { api, http, .. } = Host::free_on_loopback(1).unwrap()[0].listen();
    let observer = format!("observer --dir observer --listen-api {api} --listen-http {http}");
    folder.run(&observer).fails(2, "upgrade this program");
    let audit = folder.command("audit --json").env(TRIAL_VARIABLE, "1").stdout(Stdio::piped()).spawn();
    assert_eq!(Ran::of(audit.unwrap()).done()["valid"], true);

    stop(processes, 3);
    let before = files(folder, 3);
    processes.start(ValidatorId(3)).unwrap();
    expect_left_behind(processes, 3);
    assert!(files(folder, 3) == before, "the older release has changed the data");
}

#[test]
fn a_recovery_from_backups_of_the_old_version_stays_in_the_new() {
    let Net { processes, folder } = &mut Net::start(1_000);
    let height = folder.run("transfer --from 0 --to 1 --amount 1").done()["height"].clone();
    folder.await_status(|status| {
        (0..4).all(|its| status["validators"][its]["height"].as_u64() >= height.as_u64())
    });
    let paths = |validator| ["data", "backup"].map(|name| format!("validator-{validator}/{name}"));
    (0..4).for_each(|validator| stop(processes, validator));
    for validator in 0..4 {
        let [data, backup] = paths(validator);
        copy(folder, &data, &backup);
        start_new(processes, folder, validator);
    }
    await_ready(folder, &[0, 1, 2, 3]);
    folder.run(&format!("upgrade now --to {NEXT}")).done();
    (0..4).for_each(|validator| stop(processes, validator));
    for validator in 0..4 {
        let [data, backup] = paths(validator).map(|path| folder.path(path));
        std::fs::remove_dir_all(&data).unwrap();
        std::fs::rename(backup, data).unwrap();
        processes.start(ValidatorId(validator)).unwrap();
    }
    await_stall_from(folder, &[0, 1, 2, 3], &height);
    folder.run("recover propose d.json --accept-loss").fails(3, "Upgrade them");
    for validator in 0..4 {
        stop(processes, validator);
        start_new(processes, folder, validator);
    }
    await_stall_from(folder, &[0, 1, 2, 3], &height);
    folder.run("recover propose d.json --accept-loss").done();
    approve(folder, "recover approve d.json");
    folder.run("recover submit d.json").done();
    assert_eq!(try_new_rule(folder), "frozen");
}
