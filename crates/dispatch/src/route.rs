//! The submissions that prefer one validator, and have yet to be sent.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use switchyard_types::ValidatorId;

use crate::Id;
use crate::term::Term;

const SWEEP_ENTRIES_MIN: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RouteKey {
    pub home: ValidatorId,
    /// It never leaves its home.
    pub is_bound: bool,
}

pub(crate) struct Route {
    /// It may still name submissions that have ended.
    queue: BinaryHeap<Reverse<Id>>,
    sweep_at_entries: usize,
    /// Its home, or the failover validator.
    pub target: ValidatorId,
    /// When that took over.
    pub since: Duration,
    pub term: Term,
    /// How many failover validators it has had since it left its home.
    pub failovers: u32,
    /// How many reviews in a row its failover validator has lost.
    pub reviews_lost: u32,
    /// How many submissions have begun on it, and how many of those have ended.
    pub begun: u64,
    pub ended: u64,
}

impl Route {
    pub fn new(home: ValidatorId, now: Duration) -> Self {
        let queue = BinaryHeap::new();
        Self {
            queue,
            sweep_at_entries: 0,
            target: home,
            since: now,
            term: Term::default(),
            failovers: 0,
            reviews_lost: 0,
            begun: 0,
            ended: 0,
        }
    }

    pub fn push(&mut self, id: Id) {
        self.queue.push(Reverse(id));
    }

    pub fn oldest(&self) -> Option<Id> {
        self.queue.peek().map(|Reverse(id)| *id)
    }

    pub fn pop(&mut self) {
        self.queue.pop();
    }

    pub fn turn_to(&mut self, target: ValidatorId, is_home: bool, now: Duration) {
        if self.target != target {
            (self.target, self.since, self.reviews_lost) = (target, now, 0);
            self.failovers = if is_home { 0 } else { self.failovers + 1 };
            if !is_home {
                self.term.begin(now);
            }
        }
    }

    /// Afterwards the oldest is open.
    pub fn sweep(&mut self, is_open: impl Fn(Id) -> bool) {
        if self.queue.len() >= self.sweep_at_entries {
            self.queue.retain(|Reverse(id)| is_open(*id));
            self.sweep_at_entries = SWEEP_ENTRIES_MIN.max(2 * self.queue.len());
        }
        while self.oldest().is_some_and(|id| !is_open(id)) {
            self.pop();
        }
    }
}
