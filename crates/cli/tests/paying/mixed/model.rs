//! What the payers have asked for and been told. It predicts every status, balance and credit, and takes only
//! the place of a line in the chain from the network: the first time that it hears of it.

use serde_json::Value;
use switchyard_harness::testnet::OPENING_BALANCE_DEFAULT as OPENING;

use crate::fixture::number;

/// The account whose credits are followed.
pub const WATCHED: u32 = 7;
/// More than any account ever holds. All other amounts are so small that they settle.
pub const TOO_MUCH: u64 = 1000 * OPENING;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub height: u64,
    index: u64,
    id: String,
}

impl Place {
    fn of(json: &Value) -> Self {
        Self { height: number(&json["height"]), index: number(&json["index"]), id: json["id"].to_string() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line {
    /// None until the line is known to be in the canonical chain.
    pub place: Option<Place>,
    pub from: u32,
    pub to: u32,
    pub amount: u64,
}

impl Line {
    pub fn new(from: u32, to: u32, amount: u64) -> Self {
        Self { place: None, from, to, amount }
    }

    pub fn of_credit(credit: &Value) -> Self {
        let [from, to, amount] = ["from", "to", "amount"].map(|field| number(&credit[field]));
        Self { place: Some(Place::of(credit)), from: from as u32, to: to as u32, amount }
    }

    fn status(&self) -> &str {
        if self.amount == TOO_MUCH { "insufficient_funds" } else { "settled" }
    }
}

/// A named transfer if it has one line, and otherwise a payment file.
#[derive(Clone, Debug)]
pub struct Job {
    pub name: String,
    pub lines: Vec<Line>,
    /// Release 0.3.0 paid it and forgot the name, so a rerun is an error that may lack the first result.
    pub is_old: bool,
}

impl Job {
    pub fn is_transfer(&self) -> bool {
        self.lines.len() == 1
    }

    pub fn is_finished(&self) -> bool {
        self.lines.iter().all(|line| line.place.is_some())
    }

    pub fn all_settle(&self) -> bool {
        self.lines.iter().all(|line| line.status() == "settled")
    }
}

#[derive(Default)]
pub struct Model {
    pub jobs: Vec<Job>,
    /// No line that is still unpaid can be in a block up to this one.
    pub closed_height: u64,
}

impl Model {
    /// What `scripts/write-old-network.sh` paid, apart from accounts 8 and 9.
    pub fn of_lapsed_sample() -> Self {
        let job = |name: &str, lines, is_old| Job { name: name.into(), lines, is_old };
        let jobs = vec![
            job("first", vec![Line::new(2, 3, 1)], true),
            job("wages", vec![Line::new(5, 7, 10), Line::new(6, 7, 20)], true),
            job("ninth-day", vec![Line::new(2, 3, 1)], true),
        ];
        Self { jobs, closed_height: 0 }
    }

    /// Judges what a command has said of one line.
    pub fn hear(&mut self, job: usize, row: usize, said: &Value) {
        let Job { name, lines, is_old } = &mut self.jobs[job];
        let (line, status) = (&mut lines[row], said["status"].as_str().unwrap_or("unknown"));
        if matches!(status, "unknown" | "not_sent") || status == "used" && *is_old {
            return;
        }
        assert_eq!(status, line.status(), "wrong status: {name}, {line:?}: {said}");
        let place = Place::of(said);
        match &line.place {
            Some(first) => {
                assert_eq!(&place, first, "paid twice, or not the first result: {name}, row {row}")
            }
            None => assert!(place.height > self.closed_height, "an undone result: {name}, row {row}: {said}"),
        }
        line.place = Some(place);
    }

    /// Forgets all results above `kept_height`, and returns the jobs that had any.
    pub fn give_up(&mut self, kept_height: u64) -> Vec<usize> {
        self.closed_height = kept_height;
        let undo = |(index, job): (usize, &mut Job)| {
            let undone =
                job.lines.iter_mut().filter_map(|line| line.place.take_if(|at| at.height > kept_height));
            let is_undone = undone.count() > 0;
            job.is_old &= !is_undone || job.lines.iter().any(|line| line.place.is_some());
            is_undone.then_some(index)
        };
        self.jobs.iter_mut().enumerate().filter_map(undo).collect()
    }

    pub fn height(&self) -> u64 {
        self.lines().filter_map(|line| Some(line.place.as_ref()?.height)).max().unwrap_or(0)
    }

    pub fn balance(&self, account: u32) -> u64 {
        let sum = |side: fn(&Line) -> u32| -> u64 {
            self.settled().filter(|line| side(line) == account).map(|line| line.amount).sum()
        };
        OPENING + sum(|line| line.to) - sum(|line| line.from)
    }

    /// In the order of the chain.
    pub fn credits(&self) -> Vec<Line> {
        let mut credits: Vec<_> = self.settled().filter(|line| line.to == WATCHED).cloned().collect();
        credits.sort();
        credits
    }

    fn lines(&self) -> impl Iterator<Item = &Line> {
        self.jobs.iter().flat_map(|job| &job.lines)
    }

    fn settled(&self) -> impl Iterator<Item = &Line> {
        self.lines().filter(|line| line.place.is_some() && line.status() == "settled")
    }
}
