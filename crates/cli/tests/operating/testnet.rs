use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::Child;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use switchyard_harness::ports::Host;

use crate::fixture::*;

/// A running `testnet` command, which stops its validators when it is dropped.
struct Running(Child);

impl Running {
    fn start(folder: &Folder, options: &str) -> Self {
        let mut running = Self(folder.spawn(&format!("testnet --dir . {options}")));
        let line = BufReader::new(running.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        assert_eq!(serde_json::from_str::<Value>(&line).unwrap()["state"], "ready", "{line}");
        running
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn a_network_stops_with_its_command_and_resumes_from_its_folder() {
    let (folder, port) = (Folder::new(), Host::free_on_loopback(4).unwrap()[0].port);
    let running =
        Running::start(&folder, &format!("--base-port {port} --opening-balance 10 --protocol raft"));
    folder.run("transfer --from 0 --to 1 --amount 3").done();
    folder.run("testnet --dir .").fails(2, "cannot listen");
    drop(running);
    folder.run("status").fails(3, "no validator answers");

    let _running = Running::start(&folder, "");
    assert_eq!(folder.run("balance 1").done()["balance"], 13);
}

#[test]
fn machines_that_write_a_network_apart_can_reach_each_other() {
    let folders = [Folder::new(), Folder::new()];
    for folder in &folders {
        folder.write("hosts", "one.invalid:7400\n\none.invalid:7403\n[2001:db8::1]:7400\n");
        folder.run("testnet --dir . --hosts hosts --accounts 10").done();
    }
    for file in ["genesis.json", "network.toml", "api.key", "client.key", "validator-2/validator.key"] {
        assert_eq!(folders[0].read(file), folders[1].read(file), "{file}");
    }
}

#[test]
fn bad_input_is_named_and_writes_nothing() {
    let (folder, taken) = (Folder::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    folder.write("no-port", "a.invalid:7400\nb.invalid\n");
    folder.write("crowded", "a.invalid:7400\na.invalid:7401\n");
    folder.write("wan.toml", "regions = [\"a\", \"b\"]\nround_trip_ms = [[1, 2]]\n");
    let busy = format!("--base-port {}", taken.local_addr().unwrap().port());
    for (options, words) in [
        ("--validators 0", "1..=1024"),
        ("--protocol paxos", "choose one of"),
        ("--opening-balance 18446744073709551615", "add up to"),
        ("--buffer-cap-mib 1", "too small"),
        ("--hosts no-port", "line 2"),
        ("--hosts crowded", "three ports"),
        ("--wan wan.toml", "a row and a column"),
        (&busy, "not all free"),
    ] {
        folder.run(&format!("testnet --dir net {options}")).fails(2, words);
        assert!(!folder.path("net").exists(), "{options}");
    }
}

#[test]
fn a_bad_configuration_is_named() {
    let folder = Folder::new();
    folder.write("config.toml", "validatr = 0\n");
    folder.run("node --config config.toml").fails(2, "validatr");
    folder.run("node --config missing.toml").fails(2, "missing.toml");
}

#[test]
fn a_folder_whose_writing_was_cut_short_is_written_again() {
    let folder = Folder::new();
    folder.write("hosts", "one.invalid:7400\none.invalid:7403\n");
    let mut killed = folder.spawn("testnet --dir net --hosts hosts --accounts 1000000");
    let has_begun = || {
        ["net", "net/.unfinished-testnet"]
            .iter()
            .any(|net| folder.path(net).join("validator-1/mark").exists())
    };
    while !has_begun() && killed.try_wait().unwrap().is_none() {
        std::thread::yield_now();
    }
    killed.kill().unwrap();
    killed.wait().unwrap();
    assert_eq!(folder.run("testnet --dir net --hosts hosts --accounts 10").done()["state"], "written");
    std::fs::remove_file(folder.path("net/genesis.json")).unwrap();
    let key = folder.read("net/validator-0/validator.key");
    folder.run("testnet --dir net --hosts hosts --accounts 10 --seed 1").fails(2, "net/");
    assert_eq!(folder.read("net/validator-0/validator.key"), key);
}
