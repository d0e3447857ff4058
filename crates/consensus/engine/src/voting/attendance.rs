//! Notices validators that say they vote, and do not.

use std::time::Duration;

use switchyard_types::{Committee, Sequence, Time, ValidatorId, ValidatorSet};

use crate::peers::heartbeat_interval;
use crate::tuning::ATTENDANCE_SLACK;

#[derive(Clone, Default)]
struct Voter {
    newest: Sequence,
    /// A certified proposal that it has yet to vote for or beyond, and since when.
    owes: Option<(Sequence, Time)>,
}

/// One epoch's record.
pub struct Attendance {
    committee: Committee,
    voters: Vec<Voter>,
    truants: ValidatorSet,
    slack: Duration,
}

impl Attendance {
    pub fn new(committee: Committee) -> Self {
        Self {
            committee,
            voters: vec![Voter::default(); committee.numbers()],
            truants: ValidatorSet::default(),
            slack: ATTENDANCE_SLACK + heartbeat_interval(committee) * 2,
        }
    }

    /// The vote need not be checked, since a forgery costs its sender more than an absence.
    pub fn record(&mut self, signer: ValidatorId, sequence: Sequence) {
        let voter = &mut self.voters[signer.index()];
        voter.newest = voter.newest.max(sequence);
        if voter.owes.take_if(|(owed, _)| *owed <= sequence).is_some() {
            self.truants.remove(signer);
        }
    }

    /// Anyone may miss the newest certified proposal, so it is the one before that is owed. A `quorum` voted
    /// for it: if fewer were heard, it is this validator that was away.
    pub fn review(&mut self, now: Time, certified: Sequence, quorum: usize, round_trip: Duration) {
        let owed = Sequence(certified.0.saturating_sub(1));
        self.truants = ValidatorSet::default();
        for (index, voter) in self.voters.iter_mut().enumerate().filter(|(_, voter)| voter.newest < owed) {
            if now - voter.owes.get_or_insert((owed, now)).1 > self.slack + round_trip {
                self.truants.insert(ValidatorId(index as u16));
            }
        }
        if self.committee.validators().filter(|&voter| !self.is_truant(voter)).count() < quorum {
            self.truants = ValidatorSet::default();
        }
    }

    pub fn is_truant(&self, validator: ValidatorId) -> bool {
        self.truants.contains(validator)
    }
}
