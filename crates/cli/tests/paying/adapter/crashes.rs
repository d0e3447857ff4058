//! Callers pay while their adapter is killed, loses its database, is restored from a backup, and runs twice. All that they
//! have been told is then compared with the chain.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use serde_json::Value;

use super::json::{order, with};
use super::service::{Adapter, Http, Reply};
use super::standby::{promote, stand_by};
use super::{eventually, start_adapter, start_net};
use crate::fixture::{Folder, Net, PATIENCE, signal};

const CALLERS: u64 = 16;
/// So many returns of a cent fit into the original.
const RETURNS_MAX: usize = 40;

#[derive(Default)]
struct Scene {
    /// Callers pick among these by chance.
    adapters: Mutex<Vec<Http>>,
    new_payments: AtomicUsize,
    is_over: AtomicBool,
}

/// What one key has been answered with. A key that is said to be unpaid is never sent again.
#[derive(Default, Debug)]
struct Story {
    settled: Vec<Value>,
    is_unpaid: bool,
}

impl Scene {
    /// None if the result is unknown.
    fn call(&self, random: &mut ChaCha8Rng, method: &str, key: &str, body: &str) -> Option<Reply> {
        let adapter = self.adapters.lock().choose(random).unwrap().clone();
        let reply = adapter.call(method, &format!("/v1/payments/{key}"), body.as_bytes());
        // The port of a killed adapter may by now be that of another test's server.
        let reply = reply
            .ok()
            .filter(|reply| reply.status < 500 && reply.status != 403 && reply.body.starts_with('{'));
        sleep(Duration::from_millis(if reply.is_none() { 20 } else { 0 }));
        reply
    }

    fn pay_on(&self, caller: u64) -> BTreeMap<String, Story> {
        let (random, mut stories) = (&mut ChaCha8Rng::seed_from_u64(caller), BTreeMap::<_, Story>::new());
        let deadline = Instant::now() + 2 * PATIENCE;
        while !self.is_over.load(Relaxed) {
            let nth = if random.random() { stories.len() } else { random.random_range(0..=stories.len()) };
            let key = format!("k-{caller}-{nth}");
            let order = match nth % 4 {
                0 => with(order(0, 1, "0.01"), "returns", "8a562c67-ca16-48ba-b074-65581be6f011"),
                rest => order(rest as u32 / 2 * 8, 1, "0.01"),
            };
            let look_up = format!("{key}?from={}", order["from"]);
            let (order, story) =
                (with(order, "reference", &*key).to_string(), stories.entry(key.clone()).or_default());
            let mut request = ("PUT", &key, &*order);
            while !story.is_unpaid {
                assert!(Instant::now() < deadline, "{key} gets no answer");
                match self.call(random, request.0, request.1, request.2) {
                    Some(reply) if reply.status == 200 => {
                        self.new_payments.fetch_add(story.settled.is_empty().into(), Relaxed);
                        story.settled.push(reply.json(200));
                        break;
                    }
                    Some(reply) if request.0 == "GET" => reply.fails(404, "not_found"),
                    Some(reply) => reply.fails(409, "exceeds_original"),
                    None => {
                        request = if random.random() { ("GET", &look_up, "") } else { ("PUT", &key, &order) };
                        continue;
                    }
                }
                story.is_unpaid = true;
            }
        }
        stories
    }

    fn serve(&self, adapters: &[&Adapter], payments: usize) {
        *self.adapters.lock() = adapters.iter().map(|adapter| adapter.http.clone()).collect();
        let (goal, deadline) = (self.new_payments.load(Relaxed) + payments, Instant::now() + PATIENCE);
        while self.new_payments.load(Relaxed) < goal {
            assert!(Instant::now() < deadline, "payments have stopped");
            sleep(Duration::from_millis(1));
        }
    }

    /// The keys go back and forth between two standbys, each time after another fault.
    fn fail_over(&self, net: &Net, mut adapter: Adapter, random: &mut ChaCha8Rng) -> Adapter {
        let (folder, mut dirs) = (&net.folder, ["a", "b"]);
        let mut other = stand_by(folder, "b");
        for fault in
            ["none", "pause", "kill", "stop", "kill the standby", "pause the standby", "both", "stall"]
        {
            self.serve(&[&adapter, &other], random.random_range(20..60));
            let (delay, (old, new)) =
                (Duration::from_millis(random.random_range(0..30)), (&adapter.process, &other.process));
            let stalled = if fault == "stall" { net.processes.running() } else { Vec::new() };
            stalled.iter().skip(1).for_each(|validator| net.processes.pause(*validator));
            std::thread::scope(|scope| {
                scope.spawn(|| promote(&other));
                sleep(delay);
                match fault {
                    "pause" => signal(old, Signal::STOP),
                    "kill" => signal(old, Signal::KILL),
                    "stop" => signal(old, Signal::TERM),
                    "kill the standby" => signal(new, Signal::KILL),
                    "pause the standby" => {
                        signal(new, Signal::STOP);
                        promote(&adapter);
                        signal(new, Signal::CONT);
                    }
                    "both" => drop(promote(&adapter)),
                    _ => sleep(Duration::from_millis(25) * stalled.len() as u32),
                }
                stalled.iter().skip(1).for_each(|validator| net.processes.resume(*validator));
            });
            match fault {
                "kill" | "stop" => adapter = (adapter.process.wait(), stand_by(folder, dirs[0])).1,
                "kill the standby" => other = stand_by(folder, dirs[1]),
                _ => {}
            }
            eventually(|| promote(&other).filter(|reply| reply.status == 200));
            self.serve(&[&adapter, &other], 0);
            signal(&adapter.process, Signal::CONT);
            self.serve(&[&adapter, &other], 20);
            (adapter, other, dirs) = (other, adapter, [dirs[1], dirs[0]]);
        }
        eventually(|| promote(&adapter).filter(|reply| reply.status == 200));
        self.serve(&[&adapter], 20);
        adapter
    }

    fn make_trouble(&self, net: &Net, mut adapter: Adapter, random: &mut ChaCha8Rng) -> Adapter {
        let (folder, start) = (&net.folder, |dir| start_adapter(&net.folder, 0, dir));
        for fault in ["back up", "kill", "lose", "kill at the start", "restore", "kill in a stall"] {
            self.serve(&[&adapter], random.random_range(20..60));
            let stalled = if fault == "kill in a stall" { net.processes.running() } else { Vec::new() };
            stalled.iter().skip(1).for_each(|validator| net.processes.pause(*validator));
            sleep(Duration::from_millis(25) * stalled.len() as u32);
            drop(adapter);
            match fault {
                "back up" => copy(folder, "a", "backup"),
                "restore" => copy(folder, "backup", "a"),
                "lose" => std::fs::remove_dir_all(folder.path("a")).unwrap(),
                "kill at the start" => {
                    drop((start("a"), sleep(Duration::from_millis(random.random_range(0..60)))))
                }
                _ => {}
            }
            adapter = start("a");
            self.serve(&[&adapter], 0);
            stalled.iter().skip(1).for_each(|validator| net.processes.resume(*validator));
        }
        for (dir, is_frozen) in [("b", false), ("a", true)] {
            self.serve(&[&adapter], 20);
            if is_frozen {
                signal(&adapter.process, Signal::STOP);
            }
            let rival = start(dir);
            self.serve(&[&adapter, &rival], 0);
            rival.get("/v1/payments/none?from=0").fails(404, "not_found");
            signal(&adapter.process, Signal::CONT);
            self.serve(&[&adapter, &rival], 40);
            adapter.pay("none", &order(0, 1, "1")).fails(503, "superseded");
            adapter = rival;
        }
        self.serve(&[&adapter], 20);
        adapter
    }
}

fn copy(folder: &Folder, from: &str, to: &str) {
    std::fs::remove_dir_all(folder.path(to)).ok();
    assert!(
        Command::new("cp").arg("-r").args([folder.path(from), folder.path(to)]).status().unwrap().success()
    );
}

#[test]
fn nothing_is_paid_twice_or_reported_falsely_whatever_becomes_of_the_adapter() {
    compare_with_the_chain(Scene::make_trouble);
}

#[test]
fn nothing_is_paid_twice_or_reported_falsely_whatever_comes_during_a_promotion() {
    compare_with_the_chain(Scene::fail_over);
}

fn compare_with_the_chain(trouble: impl Fn(&Scene, &Net, Adapter, &mut ChaCha8Rng) -> Adapter) {
    let (net, scene) = (start_net(), &Scene::default());
    let original =
        format!("transfer --from 1 --to 0 --amount {RETURNS_MAX} --tag 8a562c67-ca16-48ba-b074-65581be6f011");
    net.folder.run(&original).done();
    let mut adapter = start_adapter(&net.folder, 0, "a");
    scene.serve(&[&adapter], 0);
    let (mut cursor, mut fed) = ("0".to_string(), Vec::new());
    let stories: BTreeMap<_, _> = std::thread::scope(|scope| {
        let callers = Vec::from_iter((0..CALLERS).map(|caller| scope.spawn(move || scene.pay_on(caller))));
        for seed in 0..2 {
            adapter = trouble(scene, &net, adapter, &mut ChaCha8Rng::seed_from_u64(seed));
            fed.extend(adapter.follow(&mut cursor));
        }
        scene.is_over.store(true, Relaxed);
        let stories = callers.into_iter().flat_map(|caller| caller.join().unwrap()).collect();
        fed.extend(adapter.follow(&mut cursor));
        stories
    });

    let statement = net.folder.run("statement --account 1 --since 2020-01-01 --until now").done();
    let place = |line: &Value| ["reference", "height", "index"].map(|field| line[field].clone());
    let places =
        |lines: &[Value], kind| Vec::from_iter(lines.iter().filter(|line| line["kind"] == kind).map(place));
    let chain = places(statement["rows"].as_array().unwrap(), "credit");
    assert_eq!(places(&fed, "debit"), chain);
    assert_eq!(fed.iter().filter(|entry| entry["is_return"] == true).count(), RETURNS_MAX);
    assert_eq!(chain.len(), stories.values().filter(|story| !story.is_unpaid).count());
    for (key, story) in stories {
        let lines = Vec::from_iter(chain.iter().filter(|line| line[0] == key));
        assert_eq!(lines.len(), usize::from(!story.is_unpaid), "{key}: {story:?}");
        assert!(story.settled.iter().all(|told| lines == [&place(told)]), "{key}: {story:?}");
        assert!(story.settled.iter().skip(1).all(|told| told["repeat"] == true), "{key}: {story:?}");
    }
}

/// A shell sends that signal to its jobs when its user logs out, and the kernel to a paused job whose shell has ended.
#[test]
fn a_hangup_stops_an_adapter_unless_it_runs_under_nohup() {
    let net = start_net();
    let usual = net.folder.command("adapter --member 0 --dir a --listen 127.0.0.1:0");
    for (handling, goes_on) in [("--ignore-signal=HUP", true), ("--default-signal=HUP", false)] {
        let mut command = Command::new("env");
        command.arg(handling).arg(usual.get_program()).args(usual.get_args());
        command.current_dir(net.folder.path("")).env("SWITCHYARD_NET", ".");
        let mut adapter = Adapter::start(command);
        signal(&adapter.process, Signal::HUP);
        if goes_on {
            // One that stops still answers the request that it has.
            for key in ["first", "second"] {
                adapter.pay(key, &order(0, 1, "0.01")).json(200);
            }
        } else {
            assert!(eventually(|| adapter.process.try_wait().unwrap()).success());
        }
    }
}
