//! The payers' side of a run: new jobs, reruns, look-ups and balances.

use std::process::Child;

use rand::prelude::*;
use switchyard_types::ValidatorId;

use super::model::{Job, Line, TOO_MUCH, WATCHED};
use super::{ALL, Run, eventually, is_undecided};
use crate::fixture::{Ran, number};

const PAYEES: [u32; 3] = [3, 4, WATCHED];
const FIRST_PAYER: u32 = 10;

impl Run {
    /// Adds a job to the model, and sends nothing.
    fn new_job(&mut self, lines: Vec<Line>) -> usize {
        let name = self.new_file("job");
        self.model.jobs.push(Job { name, lines, is_old: false });
        self.model.jobs.len() - 1
    }

    fn random_line(&mut self, payers: u32) -> Line {
        let amount =
            if self.random.random_ratio(1, 10) { TOO_MUCH } else { self.random.random_range(1..1000) };
        let from = FIRST_PAYER + self.random.random_range(0..payers);
        Line::new(from, *PAYEES.choose(&mut self.random).unwrap(), amount)
    }

    /// A transfer, a small file, a file in several parts, or one with so many payers that it fills pages of names.
    pub(super) fn random_job(&mut self) -> usize {
        let all = self.accounts - FIRST_PAYER;
        let (count, payers) = *[(1, all), (5, 3), (2500, 1), (all, all)].choose(&mut self.random).unwrap();
        let lines = (0..count).map(|_| self.random_line(payers)).collect();
        self.new_job(lines)
    }

    /// Pays the watched account, and saves the receipt under the job's name.
    pub(super) fn pay_credit(&mut self) {
        let line = Line::new(self.random_line(4).from, WATCHED, self.random.random_range(1..1000));
        let job = self.new_job(vec![line]);
        self.finish_with(job, &format!("--receipt {}", self.model.jobs[job].name));
    }

    fn command_of(&self, job @ Job { name, lines, .. }: &Job) -> String {
        if let [Line { from, to, amount, .. }] = lines[..] {
            return format!("transfer --from {from} --to {to} --amount {amount} --name {name}");
        }
        self.calendar.write_file(
            &format!("{name}.csv"),
            job.lines.iter().map(|line| (line.from, line.to, line.amount)),
        );
        format!("submit {name}.csv --name {name}")
    }

    /// Starts a job whose answer nobody reads.
    pub(super) fn launch(&self, job: usize) -> Child {
        self.calendar.spawn(&self.command_of(&self.model.jobs[job]))
    }

    /// Runs a job once, and has the model judge all that it says.
    fn attempt(&mut self, job: usize, options: &str) -> Ran {
        let line = format!("{} {options}", self.command_of(&self.model.jobs[job]));
        let ran = self.calendar.run(&line);
        let said = ran.json["lines"].as_array().map_or(std::slice::from_ref(&ran.json), Vec::as_slice);
        said.iter().enumerate().for_each(|(row, said)| self.model.hear(job, row, said));
        let job = &self.model.jobs[job];
        let error = ran.json["error"].as_str();
        let is_right = match (ran.exit, job.is_old) {
            (3 | 4, _) => true,
            (1, true) => {
                matches!(error, Some("used" | "used_before_upgrade")) || number(&ran.json["used"]) > 0
            }
            (exit, _) => {
                let has_every_line =
                    said.len() == job.lines.len() && said.iter().all(|said| said["id"].is_string());
                exit == i32::from(!job.all_settle()) && has_every_line && job.is_finished()
            }
        };
        assert!(is_right, "wrong answer to {line}: exit {}, {:.1000}", ran.exit, ran.json.to_string());
        ran
    }

    fn finish_with(&mut self, job: usize, options: &str) {
        eventually(|| match self.attempt(job, &format!("{options} --timeout 10")) {
            ran if is_undecided(&ran) => {
                Err(format!("{}: {:.1000}", self.model.jobs[job].name, ran.json.to_string()))
            }
            _ => Ok(()),
        });
    }

    pub(super) fn finish(&mut self, job: usize) {
        self.finish_with(job, "");
    }

    /// The balances that follow show whether these reruns have paid again.
    pub(super) fn learn_old_results(&mut self) {
        (0..self.model.jobs.len()).for_each(|job| self.finish(job));
        assert!(self.model.jobs.iter().all(Job::is_finished));
    }

    /// A few finished jobs, and one from release 0.3.0 if there is any.
    fn jobs_to_rerun(&mut self) -> Vec<usize> {
        let jobs = &self.model.jobs;
        let finished = || (0..jobs.len()).filter(|&job| jobs[job].is_finished());
        let old = finished().filter(|&job| jobs[job].is_old).choose(&mut self.random);
        let file = finished().filter(|&job| !jobs[job].is_transfer()).choose(&mut self.random);
        old.into_iter().chain(file).chain(finished().choose(&mut self.random)).collect()
    }

    /// Asks one validator that may not be ready. It need not answer, but what it says must be right.
    pub(super) fn question(&mut self, validator: ValidatorId) {
        let options = format!("--validator {validator} --timeout 1");
        self.jobs_to_rerun().into_iter().for_each(|job| _ = self.attempt(job, &options));
    }

    /// Looks up a transfer by its name. A validator that is asked alone may not know it.
    pub(super) fn look_up(&mut self, job: usize, validator: Option<ValidatorId>) {
        let Job { name, lines, is_old } = &self.model.jobs[job];
        let line = format!("receipt --from {} --name {name}", lines[0].from);
        let ran = match validator {
            Some(validator) => self.calendar.run(&format!("{line} --validator {validator} --timeout 1")),
            None => self.decided(&line),
        };
        let is_found = ran.json["status"].is_string();
        if lines[0].place.is_none() {
            assert!(!is_found, "an undone payment is called final: {line}: {ran:?}");
        } else if validator.is_none() && !is_old {
            assert!(is_found, "a payment is lost: {line}: {ran:?}");
        }
        self.model.hear(job, 0, &ran.json);
    }

    /// Other contents under a name that is used pay nothing.
    fn change_and_rerun(&mut self, job: usize) {
        let mut changed = self.model.jobs[job].clone();
        changed.lines.choose_mut(&mut self.random).unwrap().amount += 1;
        let ran = self.decided(&self.command_of(&changed));
        let error = ran.json["error"].as_str();
        let is_refused = changed.is_old || error == Some("conflict");
        assert!(ran.exit == 1 && is_refused, "{} was changed: {:.1000}", changed.name, ran.json.to_string());
    }

    pub(super) fn pay_and_check(&mut self) {
        let unfinished = (0..self.model.jobs.len()).filter(|&job| !self.model.jobs[job].is_finished());
        if let Some(job) = unfinished.choose(&mut self.random) {
            self.finish(job);
        }
        let reruns = self.jobs_to_rerun();
        for &job in &reruns {
            self.finish(job);
            if self.model.jobs[job].is_transfer() {
                self.look_up(job, None);
            }
        }
        if let Some(&job) = reruns.choose(&mut self.random) {
            self.change_and_rerun(job);
        }
        self.pay_credit();
        self.check_books();
    }

    /// Every line goes to one of the payees, so their balances show any that was paid twice or not at all.
    pub(super) fn check_books(&mut self) {
        let payer = self.random_line(4).from;
        for (account, validator) in PAYEES.into_iter().chain([payer]).zip(ALL.sample(&mut self.random, 4)) {
            let read = self.done(&format!("balance {account} --validator {validator}"));
            assert_eq!(read["balance"], self.model.balance(account), "wrong balance at {validator}: {read}");
        }
        self.model.closed_height = self.model.height();
        eventually(|| match self.feed.catch_up(&self.calendar, &self.model.credits()) {
            true => Ok(()),
            // A feed that has missed a recovery shows its mistake only with a later credit.
            false => {
                self.pay_credit();
                Err("the feed of credits is behind".into())
            }
        });
    }
}
