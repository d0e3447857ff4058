//! Who wants to leave the view, and for where.

use std::cmp::Reverse;
use std::time::Duration;

use switchyard_protocol::*;

/// A complaint lapses unless it is repeated, so that passing doubts never add up to a view change.
pub const LIFETIME: Duration = RESEND_INTERVAL_MAX.saturating_mul(2);

/// Each validator's newest complaint.
pub struct Complaints {
    committee: Committee,
    newest: Vec<Option<(Time, Verified<Vote>)>>,
}

impl Complaints {
    pub fn new(committee: Committee) -> Self {
        Self { committee, newest: vec![None; committee.size()] }
    }

    pub fn record(&mut self, now: Time, complaint: Verified<Vote>) {
        let signer = complaint.signer.index();
        self.newest[signer] = Some((now, complaint));
    }

    /// Whether `validator` has last asked to reach or pass `view`.
    pub fn has_asked(&self, validator: ValidatorId, view: Round) -> bool {
        self.newest[validator.index()].as_ref().is_some_and(|(_, vote)| wish(vote) >= view)
    }

    pub fn has_quorum_asked(&self, view: Round) -> bool {
        let askers = self.committee.validators().filter(|validator| self.has_asked(*validator, view));
        askers.count() >= self.committee.quorum(FaultModel::Byzantine)
    }

    /// The furthest view beyond `view` that enough validators want to reach or pass, with their complaints.
    /// Opinions differ, but everyone who has heard the same complaints picks the same view.
    /// Only complaints for a view that `counts` are used.
    pub fn summons(
        &self,
        now: Time,
        view: Round,
        counts: impl Fn(Round) -> bool,
    ) -> Option<(Round, Vec<Verified<Vote>>)> {
        let current = self
            .newest
            .iter()
            .flatten()
            .filter(|(at, vote)| now - *at < LIFETIME && wish(vote) > view && counts(wish(vote)));
        let mut complaints: Vec<_> = current.map(|(_, vote)| vote).collect();
        complaints.sort_by_key(|vote| Reverse(wish(vote)));
        let enough = complaints.get(..=self.committee.liars_max())?;
        Some((wish(enough.last()?), enough.iter().copied().cloned().collect()))
    }
}

fn wish(complaint: &Vote) -> Round {
    complaint.statement.slot.round
}
