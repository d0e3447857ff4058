//! Who has given up on which round.

use std::cmp::Reverse;

use switchyard_protocol::*;

use crate::notes::Timeout;

/// Those whom so many of `timeouts` name that an honest signer is among them.
pub fn found_unfit(committee: Committee, timeouts: &[Verified<Vote>]) -> ValidatorSet {
    let named: Vec<_> =
        timeouts.iter().filter_map(|vote| Some((vote.signer, Timeout::of(vote)?.named(committee)))).collect();
    let witnesses = |validator| -> ValidatorSet {
        named.iter().filter(|(_, unfit)| unfit.contains(validator)).map(|(signer, _)| *signer).collect()
    };
    committee.validators().filter(|validator| witnesses(*validator).len() > committee.liars_max()).collect()
}

/// Each validator's newest timeout, however far ahead.
pub struct Timeouts {
    committee: Committee,
    newest: Vec<Option<(Timeout, Verified<Vote>)>>,
}

impl Timeouts {
    pub fn new(committee: Committee) -> Self {
        Self { committee, newest: vec![None; committee.numbers()] }
    }

    pub fn record(&mut self, timeout: Timeout, vote: Verified<Vote>) {
        let newest = &mut self.newest[vote.signer.index()];
        if newest.as_ref().is_none_or(|(known, _)| known.round < timeout.round) {
            *newest = Some((timeout, vote));
        }
    }

    pub fn has_left(&self, validator: ValidatorId, round: Round) -> bool {
        self.newest[validator.index()].as_ref().is_some_and(|(timeout, _)| timeout.round >= round)
    }

    /// The latest round, from `round` on, that an honest validator is sure to have given up.
    pub fn abandoned(&self, round: Round) -> Option<Round> {
        let latest = self.latest_first(|timeout| timeout.round >= round);
        latest.get(self.committee.liars_max()).map(|(timeout, _)| timeout.round)
    }

    /// The latest round, from `round` on, that a quorum has given up without claiming more than `lock`,
    /// with the proof. A liar's inflated claim is thereby left out.
    pub fn ended(&self, round: Round, lock: Round) -> Option<(Round, Vec<Verified<Vote>>)> {
        let latest = self.latest_first(|timeout| timeout.round >= round && timeout.claim <= lock);
        let quorum = latest.get(..self.committee.quorum(FaultModel::Byzantine))?;
        Some((quorum.last()?.0.round, quorum.iter().map(|(_, vote)| vote.clone()).collect()))
    }

    fn latest_first(&self, counts: impl Fn(&Timeout) -> bool) -> Vec<&(Timeout, Verified<Vote>)> {
        let mut timeouts: Vec<_> =
            self.newest.iter().flatten().filter(|(timeout, _)| counts(timeout)).collect();
        timeouts.sort_by_key(|(timeout, _)| Reverse(timeout.round));
        timeouts
    }
}
