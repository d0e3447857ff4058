//! Who wants to leave the view, and for where.

use std::cmp::Reverse;
use std::time::Duration;

use switchyard_protocol::*;

/// A complaint lapses unless it is repeated, so that passing doubts never add up to a view change.
pub const LIFETIME: Duration = RESEND_INTERVAL_MAX.saturating_mul(2);

#[derive(Clone)]
pub struct Complaint {
    pub vote: Verified<Vote>,
    /// The view that gave rise to it.
    pub of: Round,
    pub heard: Time,
}

impl Complaint {
    pub fn wish(&self) -> Round {
        self.vote.statement.slot.round
    }
}

/// Each validator's newest complaint.
pub struct Complaints {
    committee: Committee,
    newest: Vec<Option<Complaint>>,
}

impl Complaints {
    pub fn new(committee: Committee) -> Self {
        Self { committee, newest: vec![None; committee.numbers()] }
    }

    pub fn record(&mut self, complaint: Complaint) {
        let signer = complaint.vote.signer.index();
        self.newest[signer] = Some(complaint);
    }

    /// Whether `validator` has last asked to reach or pass `view`.
    pub fn has_asked(&self, validator: ValidatorId, view: Round) -> bool {
        self.newest[validator.index()].as_ref().is_some_and(|complaint| complaint.wish() >= view)
    }

    pub fn has_quorum_asked(&self, view: Round) -> bool {
        let askers = self.committee.validators().filter(|validator| self.has_asked(*validator, view));
        askers.count() >= self.committee.quorum(FaultModel::Byzantine)
    }

    /// How many want to leave `view`, and to go no further than `last`.
    pub fn stopping_by(&self, now: Time, view: Round, last: Round) -> usize {
        self.beyond(now, view).filter(|complaint| complaint.wish() <= last).count()
    }

    /// How many want to leave `view` for a fault of its own.
    pub fn count_of(&self, now: Time, view: Round) -> usize {
        self.beyond(now, view).filter(|complaint| complaint.of >= view).count()
    }

    fn beyond(&self, now: Time, view: Round) -> impl Iterator<Item = &Complaint> {
        self.newest.iter().flatten().filter(move |its| now - its.heard < LIFETIME && its.wish() > view)
    }

    /// The furthest view beyond `view` that the `needed` validators want to reach or pass, with their complaints.
    /// Opinions differ, but everyone who has heard the same complaints picks the same view.
    /// Only complaints with the same `cause` add up.
    pub fn summons<C: Ord>(
        &self,
        now: Time,
        view: Round,
        needed: usize,
        cause: impl Fn(&Complaint) -> C,
    ) -> Option<(Round, Vec<Verified<Vote>>)> {
        let mut complaints: Vec<_> = self.beyond(now, view).collect();
        complaints.sort_by_cached_key(|complaint| (cause(complaint), Reverse(complaint.wish())));
        let mut alike = complaints.chunk_by(|one, other| cause(one) == cause(other));
        let enough = alike.find_map(|alike| alike.get(..needed))?;
        Some((enough.last()?.wish(), enough.iter().map(|complaint| complaint.vote.clone()).collect()))
    }
}
