//! Seeded runs that mix backups, lost and damaged disks, pruning, new keys, checkpoints, the upgrade from 0.3.0
//! and recoveries, under named transfers, files, reruns and a feed of credits. [`model`] judges every answer.
//!
//! `MIXED_SEEDS=100..200` picks other seeds. A seed decides the steps, but not the timing of the processes.

mod disks;
mod faults;
mod feed;
mod model;
mod payers;

use std::time::{Duration, Instant};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use switchyard_harness::testnet::Spec;
use switchyard_types::*;

use self::disks::Backup;
use self::faults::{FAULTS, Fault, NewKey};
use self::feed::Feed;
use self::model::Model;
use crate::calendar::Calendar;
use crate::fixture::{Net, PATIENCE, Ran};

const ALL: [ValidatorId; 4] = [ValidatorId(0), ValidatorId(1), ValidatorId(2), ValidatorId(3)];

struct Run {
    seed: u64,
    random: ChaCha8Rng,
    calendar: Calendar,
    model: Model,
    feed: Feed,
    backups: [Backup; 4],
    accounts: u32,
    /// The one member whose keys are replaced, so that the other three can always approve a motion.
    careless: ValidatorId,
    new_keys: Vec<NewKey>,
    /// How many files have been given a name of their own.
    files: u32,
}

/// Repeats `attempt` until it gives a value. Its error says what is still missing.
#[track_caller]
fn eventually<T>(mut attempt: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(missing) => assert!(Instant::now() < deadline, "waited in vain: {missing}"),
        }
        std::thread::sleep(Duration::from_millis(30));
    }
}

/// Whether the exit status is one that asks for the same command again.
fn is_undecided(ran: &Ran) -> bool {
    matches!(ran.exit, 3 | 4)
}

impl Run {
    /// Odd seeds begin with the data of release 0.3.0.
    fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (net, model, accounts) = if seed % 2 == 1 {
            (Net::unpack("lapsed"), Model::of_lapsed_sample(), 100)
        } else {
            let spec = Spec::local(4, 1000, "panel", FaultModel::Byzantine).unwrap();
            (Net::write(&spec), Model::default(), spec.test.accounts)
        };
        let (calendar, careless) = (Calendar::of(net), *ALL.choose(&mut random).unwrap());
        let (feed, backups, new_keys) = Default::default();
        Self { seed, random, calendar, model, feed, backups, accounts, careless, new_keys, files: 0 }
    }

    /// Every fault comes once, in the seed's order. Half of the seeds  prune.
    fn play(&mut self) {
        let mut faults = FAULTS.to_vec();
        if self.seed % 4 >= 2 {
            faults.push(Fault::Prune);
        }
        faults.shuffle(&mut self.random);
        self.start(&ALL);
        self.await_voters();
        self.learn_old_results();
        self.feed.resume(&self.calendar);
        self.pay_and_check();
        let began = Instant::now();
        for fault in [Fault::BackUp].into_iter().chain(faults) {
            println!("{:.1?}: {fault:?}", began.elapsed());
            self.suffer(fault);
            self.pay_and_check();
            self.copy_some_files();
        }
        (0..self.model.jobs.len()).for_each(|job| self.finish(job));
        self.check_books();
        if self.seed % 4 < 2 {
            assert_eq!(self.done("audit")["valid"], true);
        }
    }

    /// Runs a command until it is decided.
    #[track_caller]
    fn decided(&self, line: &str) -> Ran {
        eventually(|| match self.calendar.run(&format!("{line} --timeout 10")) {
            ran if is_undecided(&ran) => Err(format!("{line}: {ran:?}")),
            ran => Ok(ran),
        })
    }

    #[track_caller]
    fn done(&self, line: &str) -> Value {
        self.decided(line).done()
    }

    fn start(&mut self, validators: &[ValidatorId]) {
        validators.iter().for_each(|&validator| self.calendar.start_one(validator));
    }

    /// Waits until the running validators' own statuses meet `condition`, and returns one. None may exit meanwhile.
    #[track_caller]
    fn await_views(&mut self, condition: impl Fn(&[Value]) -> bool) -> Value {
        eventually(|| {
            let exited = self.calendar.net.processes.reap();
            assert!(exited.is_empty(), "{exited:?}");
            let view = |validator| self.calendar.run(&format!("status --validator {validator}")).json;
            let mut views: Vec<_> = self.calendar.net.processes.running().into_iter().map(view).collect();
            let is_met = views.iter().all(|view| view["state"].is_string()) && condition(&views);
            if is_met { Ok(views.remove(0)) } else { Err(Value::from(views).to_string()) }
        })
    }

    #[track_caller]
    fn await_voters(&mut self) -> Value {
        self.await_views(|views| {
            views.iter().all(|view| {
                view["phase"] == "voting" && view["voters"] == 4 && view["epoch"] == views[0]["epoch"]
            })
        })
    }

    fn new_file(&mut self, kind: &str) -> String {
        self.files += 1;
        format!("{kind}-{}", self.files)
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.calendar.net.processes.kill_all();
            let folder = self.calendar.net.folder.path("");
            let kept = folder.components().as_path().with_extension(format!("seed-{}", self.seed));
            std::fs::rename(folder, &kept).ok();
            println!("MIXED_SEEDS={}..{} failed, and left {}", self.seed, self.seed + 1, kept.display());
        }
    }
}

#[test]
fn every_answer_agrees_with_the_model_under_mixed_faults() {
    let seeds = std::env::var("MIXED_SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").expect("MIXED_SEEDS is FIRST..END");
    let seeds: Vec<u64> = (first.parse().unwrap()..end.parse().unwrap()).collect();
    // A run mostly waits, so four go side by side.
    for seeds in seeds.chunks(4) {
        std::thread::scope(|scope| {
            seeds.iter().for_each(|&seed| _ = scope.spawn(move || Run::new(seed).play()))
        });
    }
}
