//! The faults of a run, and what the runbooks have the operators do about them.

use std::fs;

use rand::prelude::*;
use switchyard_types::{Role, ValidatorId};

use super::{ALL, Run, eventually};
use crate::calendar::DAY;
use crate::fixture::number;

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    BackUp,
    Wipe,
    Damage,
    Restore,
    Switch,
    NewValidatorKey,
    NewOperatorKey,
    Checkpoint,
    Prune,
    LoseTwoDisks,
    GoBackToBackups,
}

use Fault::*;

pub const FAULTS: [Fault; 11] = [
    BackUp,
    Wipe,
    Damage,
    Restore,
    Switch,
    NewValidatorKey,
    NewOperatorKey,
    Checkpoint,
    LoseTwoDisks,
    GoBackToBackups,
    GoBackToBackups,
];

/// A key of the careless member, which every rollback keeps.
pub struct NewKey {
    file: String,
    role: Role,
}

impl Run {
    pub(super) fn suffer(&mut self, fault: Fault) {
        let mut victims = ALL;
        victims.shuffle(&mut self.random);
        match fault {
            BackUp => self.begin_backups(),
            Wipe => self.during_a_job(|run| run.harm(victims[0], Self::wipe)),
            Damage => self.during_a_job(|run| run.harm(victims[0], Self::damage)),
            Restore => {
                self.end_backups();
                self.during_a_job(|run| run.harm(victims[0], Self::restore));
            }
            Switch => self.during_a_job(Self::switch),
            NewValidatorKey => self.during_a_job(Self::replace_validator_key),
            NewOperatorKey => self.during_a_job(Self::replace_operator_key),
            Checkpoint => self.during_a_job(Self::save_checkpoint),
            Prune => self.prune(),
            LoseTwoDisks => self.lose_two_disks(victims[0], victims[1]),
            GoBackToBackups => self.go_back_to_backups(victims[0]),
        }
    }

    /// The job is killed before the fault or after it, and then run again.
    fn during_a_job(&mut self, fault: impl FnOnce(&mut Self)) {
        let job = self.random_job();
        let mut child = self.launch(job);
        std::thread::sleep(std::time::Duration::from_millis(self.random.random_range(0..100)));
        if self.random.random() {
            child.kill().unwrap();
        }
        fault(self);
        child.kill().unwrap();
        child.wait().unwrap();
        self.finish(job);
    }

    fn harm(&mut self, victim: ValidatorId, harm: fn(&mut Self, ValidatorId)) {
        harm(self, victim);
        self.start(&[victim]);
        self.question(victim);
        self.await_voters();
        self.question(victim);
    }

    /// Has the three careful members approve the motion in `file`.
    fn approve(&self, command: &str, file: &str) {
        for member in ALL.into_iter().filter(|&member| member != self.careless) {
            self.calendar.run(&format!("{command} approve {file} --member {member}")).done();
        }
    }

    /// Returns the height of the motion, once the epoch that it begins is there.
    fn carry(&mut self, command: &str, options: &str) {
        let (file, epoch) = (self.new_file("motion"), number(&self.await_voters()["epoch"]));
        self.done(&format!("{command} propose {file} {options}"));
        self.approve(command, &file);
        self.done(&format!("{command} submit {file} --member {}", (self.careless.0 + 1) % 4));
        self.await_views(|views| views.iter().all(|view| number(&view["epoch"]) > epoch));
    }

    fn switch(&mut self) {
        let now = self.await_voters()["protocol"].clone();
        let others = ["panel", "pbft", "hotstuff", "raft"].into_iter().filter(|&protocol| now != protocol);
        let to = others.choose(&mut self.random).unwrap();
        println!("  to {to}");
        self.carry("switch", &format!("--to {to} --in-blocks 60"));
    }

    /// Returns the file and its public key.
    fn generate_key(&mut self) -> (String, String) {
        let file = self.new_file("key");
        let public_key = crate::new_key(&self.calendar.net.folder, &file);
        (file, public_key)
    }

    fn replace_operator_key(&mut self) {
        let (file, public_key) = self.generate_key();
        self.carry("operator", &format!("--member {} --public-key {public_key}", self.careless));
        self.new_keys.push(NewKey { file, role: Role::Operator });
    }

    fn replace_validator_key(&mut self) {
        let (member, (file, _)) = (self.careless, self.generate_key());
        let operator = self.new_keys.iter().rfind(|key| key.role == Role::Operator);
        let signer = operator.map_or(format!("--member {member}"), |key| format!("--key {}", key.file));
        let epoch = number(&self.await_voters()["epoch"]);
        self.done(&format!("validator rekey {signer} --new-key {file} --name {file}"));
        self.await_views(|views| views.iter().filter(|view| number(&view["epoch"]) > epoch).count() >= 3);
        self.calendar.net.processes.kill(member);
        let key = self.home(member).join("validator.key");
        fs::copy(self.calendar.net.folder.path(&file), key).unwrap();
        self.new_keys.push(NewKey { file, role: Role::Validator });
        self.start(&[member]);
        self.await_voters();
    }

    fn save_checkpoint(&mut self) {
        let file = self.new_file("checkpoint");
        self.done(&format!("checkpoint --out {file}"));
        let folder = &self.calendar.net.folder;
        fs::rename(folder.path(file), folder.path("checkpoint.json")).unwrap();
    }

    /// Turns pruning on, and goes on until no validator holds any block that there was before.
    fn prune(&mut self) {
        for config in ALL.map(|validator| self.home(validator).join("config.toml")) {
            fs::write(&config, format!("prune_after_seconds = 1\n{}", fs::read_to_string(&config).unwrap()))
                .unwrap();
        }
        let newest = self.model.height();
        eventually(|| {
            self.pass_busy_days();
            self.pay_credit();
            self.check_books();
            let is_pruned = |validator| {
                number(&self.done(&format!("status --validator {validator}"))["oldest_height"]) > newest
            };
            ALL.into_iter().all(is_pruned).then_some(()).ok_or(format!("block {newest} is still held"))
        });
    }

    /// Lets two days pass, and has enough paid for a snapshot to be due.
    fn pass_busy_days(&mut self) {
        self.calendar.net.processes.kill_all();
        self.calendar.ahead += 2 * DAY;
        self.start(&ALL);
        self.await_voters();
        self.feed.resume(&self.calendar);
        let name = self.new_file("busy");
        self.calendar.write_file("busy.csv", (0..260_000).map(|_| (8, 9, 1)));
        self.done(&format!("submit busy.csv --name {name} --results busy-results.csv"));
    }

    /// The other two hold every block between them, so nothing may be lost.
    fn lose_two_disks(&mut self, wiped: ValidatorId, restored: ValidatorId) {
        self.end_backups();
        self.during_a_job(|run| {
            run.calendar.net.processes.kill(restored);
            run.wipe(wiped);
            run.restore(restored);
            run.start(&[wiped, restored]);
            let (kept_height, _) = run.recover();
            assert!(kept_height >= run.model.height(), "a recovery lost blocks that two disks hold");
            run.await_voters();
        });
    }

    /// Three restore their backups and recover. The fourth comes back later, with the chain that they gave up.
    fn go_back_to_backups(&mut self, away: ValidatorId) {
        // Its key may be one that the backups do not know.
        let away =
            if self.new_keys.iter().any(|key| key.role == Role::Validator) { self.careless } else { away };
        let job = self.random_job();
        self.finish(job);
        self.end_backups();
        self.calendar.net.processes.kill_all();
        let others: Vec<_> = ALL.into_iter().filter(|&validator| validator != away).collect();
        others.iter().for_each(|&validator| self.restore(validator));
        self.start(&others);
        let (kept_height, checkpoint) = self.recover();
        let mut undone = self.model.give_up(kept_height);
        undone.retain(|&job| self.model.jobs[job].is_transfer());
        self.check_saved_receipts(&checkpoint);

        self.start(&[away]);
        let halt = eventually(|| {
            self.look_up(undone[undone.len() - 1], Some(away));
            self.look_up(undone[0], Some(away));
            self.calendar
                .net
                .processes
                .reap()
                .pop()
                .ok_or("a validator goes on with blocks that were given up".into())
        });
        assert_eq!((halt.validator, halt.status.code()), (away, Some(2)), "{halt}");
        self.wipe(away);
        self.discard_backup(away);
        self.start(&[away]);
        for &job in undone.sample(&mut self.random, 3).collect::<Vec<_>>() {
            self.look_up(job, None);
            // The name is free again, for any contents.
            self.model.jobs[job].lines[0].amount = self.random.random_range(1..1000);
        }
        self.await_voters();
    }

    /// Follows the runbook. Returns the height that is kept, and the file of the checkpoint, which clients now use.
    fn recover(&mut self) -> (u64, String) {
        // Release 0.4.0 accepts a rollback without being told to, and writes no checkpoint.
        let help = self.calendar.command("recover propose --help").output().unwrap().stdout;
        let accept =
            if String::from_utf8_lossy(&help).contains("--accept-loss") { "--accept-loss" } else { "" };
        let (height, file) = eventually(|| {
            self.await_views(|views| views.iter().all(|view| view["height"] == views[0]["height"]));
            let file = self.new_file("decision");
            let propose = |risk| self.calendar.run(&format!("recover propose {file}.json {risk}"));
            let trusting = Some(propose("")).filter(|proposed| proposed.exit == 0);
            let proposed = trusting.unwrap_or_else(|| propose(accept));
            println!("  {}", proposed.json);
            if proposed.exit != 0 {
                return Err(format!("{proposed:?}"));
            }
            self.approve("recover", &format!("{file}.json --accept-risk"));
            let submitted = self.calendar.run(&format!("recover submit {file}.json --timeout 60"));
            match submitted.json["error"].as_str() {
                None => Ok((number(&proposed.json["height"]), file)),
                Some("higher_certificate" | "higher_seal") => Err(format!("{submitted:?}")),
                Some(_) => panic!("the recovery failed: {submitted:?}"),
            }
        });
        let (folder, checkpoint) = (&self.calendar.net.folder, format!("{file}.checkpoint.json"));
        if accept.is_empty() {
            fs::remove_file(folder.path("checkpoint.json")).ok();
        } else if folder.path("checkpoint.json").exists() {
            fs::copy(folder.path(&checkpoint), folder.path("checkpoint.json")).unwrap();
        }
        folder.resume_members_by(|line| self.calendar.run(line));
        (height, checkpoint)
    }

    /// A canonical receipt verifies from the genesis, and one that is undone fails under the recovery's checkpoint.
    fn check_saved_receipts(&self, checkpoint: &str) {
        let folder = &self.calendar.net.folder;
        for job in self.model.jobs.iter().filter(|job| folder.path(&job.name).exists()) {
            let verify = |options: &str| {
                self.calendar.run(&format!("verify --genesis genesis.json {options} {}", job.name))
            };
            if job.is_finished() {
                assert_eq!(verify("").done()["height"], job.lines[0].place.as_ref().unwrap().height);
                continue;
            }
            if folder.path(checkpoint).exists() {
                let verified = verify(&format!("--checkpoint {checkpoint}"));
                assert_eq!(verified.exit, 1, "an undone receipt verifies: {verified:?}");
            }
            fs::remove_file(folder.path(&job.name)).unwrap();
        }
    }
}
