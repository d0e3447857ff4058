//! Decides at each start whether this validator may sign. An old disk looks like a current one, so it asks.

use std::time::Duration;

use switchyard_types::*;

use crate::wire::Position;
use crate::{Phase, ms};

/// After this a Byzantine epoch settles for one report fewer, or its silent members could lock it out.
const FULL_QUORUM_WAIT: Duration = ms(1000);

enum State {
    Asking,
    /// It may have forgotten a vote, for this reason.
    Following(String),
    Voting {
        since: Time,
    },
}

pub struct Recovery {
    state: State,
    started: Time,
    vouched: bool,
    /// How far the log reached at the start.
    pub logged: Mark,
    /// The position of each peer that has reported with its own disk intact.
    reports: Vec<Option<Position>>,
}

impl Recovery {
    pub fn new(now: Time, committee: Committee, logged: Mark, vouched: bool) -> Self {
        Self { state: State::Asking, started: now, vouched, logged, reports: vec![None; committee.size()] }
    }

    pub fn is_asking(&self) -> bool {
        matches!(self.state, State::Asking)
    }

    pub fn voting_since(&self) -> Option<Time> {
        match self.state {
            State::Voting { since } => Some(since),
            _ => None,
        }
    }

    pub fn amnesia(&self) -> Option<&str> {
        match &self.state {
            State::Following(reason) => Some(reason),
            _ => None,
        }
    }

    pub fn has_report_of(&self, peer: ValidatorId) -> bool {
        self.reports[peer.index()].is_some()
    }

    /// The lowest counts: a peer may have crashed since, and lost a certificate that it alone held.
    pub fn take_report(&mut self, peer: ValidatorId, position: Position) {
        let known = self.reports[peer.index()].get_or_insert(position);
        *known = position.min(*known);
    }

    pub fn follow(&mut self, reason: String) {
        self.state = State::Following(reason);
    }

    pub fn start_voting(&mut self, now: Time) {
        self.state = State::Voting { since: now };
    }

    /// A report counts once this validator has come as far, which leaves a liar's inflated one out.
    fn reports_covered(&self, position: Position) -> usize {
        self.reports.iter().flatten().filter(|&&reported| reported <= position).count()
    }

    /// Any quorum that this validator has been in must hold an honest reporter. In a crash epoch it is enough
    /// that they outnumber those outside a quorum, and only the operator's word makes up for fewer.
    fn reports_needed(&self, now: Time, epoch: &Epoch) -> usize {
        let (validators, quorum) = (self.reports.len(), epoch.quorum());
        let needed = match epoch.config.model {
            _ if self.vouched => quorum - 1,
            FaultModel::Crash => validators - quorum + 1,
            FaultModel::Byzantine => quorum - usize::from(now - self.started >= FULL_QUORUM_WAIT),
        };
        needed.min(validators - 1)
    }

    pub fn is_complete(&self, now: Time, epoch: &Epoch, position: Position) -> bool {
        self.is_asking() && self.reports_covered(position) >= self.reports_needed(now, epoch)
    }

    pub fn phase(&self, now: Time, epoch: &Epoch, position: Position) -> Phase {
        match &self.state {
            State::Asking => Phase::Recovering {
                reports: self.reports_covered(position),
                reports_needed: self.reports_needed(now, epoch),
            },
            State::Following(reason) => Phase::Following { reason: reason.clone() },
            State::Voting { .. } => Phase::Voting,
        }
    }
}
