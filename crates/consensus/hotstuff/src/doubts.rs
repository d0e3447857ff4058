//! Which leaders this validator has no faith in, and how little time they get.
//!
//! A doubt is one validator's opinion. It shortens that validator's wait and goes into its timeouts, and
//! only a leader whom enough timeouts name is benched. So liars that are doubted cost one short round together.

use std::time::Duration;

use switchyard_protocol::*;

use crate::replica::Replica;
use crate::rota;

/// What a prompt leader may take beside a round trip, or a usual round.
const PROMPT_SLACK: Duration = Duration::from_millis(40);
/// Doubts shorten or skip only so many rounds after a quorum. Every later leader gets its whole time, so that
/// wrong or differing opinions cannot keep the chain from growing.
const HASTY_ROUNDS: u64 = 2;
/// The same for the rounds whose leaders have sent nothing.
const WARY_ROUNDS: u64 = 6;

#[derive(Default)]
pub struct Doubts {
    /// Those that were late in their last turn, or have since been absent from a failed round.
    late: ValidatorSet,
    /// A round that timeouts have ended, until it has been seen whose are missing.
    pub roll_call: Option<Round>,
}

/// How far the current round's leader is from being late.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Promptness {
    /// It has had nothing to propose so far.
    #[default]
    Idle,
    /// It is asked for its proposal then, with half the slack left.
    AskAt(Time),
    DueBy(Time),
    Judged,
}

impl Promptness {
    pub fn timer(self) -> Option<Time> {
        match self {
            Self::AskAt(time) | Self::DueBy(time) => Some(time),
            Self::Idle | Self::Judged => None,
        }
    }
}

impl Replica {
    /// Empty if they would overfill the bench: then the fault is more likely this validator's own.
    pub fn unfit(&self, host: &dyn Host) -> ValidatorSet {
        let those = |is_unfit: &dyn Fn(ValidatorId) -> bool| {
            let peers = self.committee.validators().filter(|peer| *peer != self.me && is_unfit(*peer));
            Some(peers.collect::<ValidatorSet>()).filter(|unfit| unfit.len() <= rota::seats(self.committee))
        };
        let is_unfit = |peer| host.conditions().fitness(peer) == Fitness::Unfit;
        those(&|peer| is_unfit(peer) || self.doubts.late.contains(peer))
            .or_else(|| those(&is_unfit))
            .unwrap_or_default()
    }

    pub fn may_hurry(&self) -> bool {
        self.voted < self.round && self.round.0 <= self.highest().round.0 + HASTY_ROUNDS
    }

    /// Starts the leader's clock once it has something to propose, and forgives it if it beats that clock.
    pub fn time_leader(&mut self, now: Time, host: &dyn Host) {
        let Some(leader) = self.current.leader.filter(|_| self.current.promptness != Promptness::Judged)
        else {
            return;
        };
        if self.is_offered() {
            self.doubts.late.remove(leader);
        }
        let parent = self.highest();
        if self.current.promptness == Promptness::Idle {
            let has_work = host.is_due(parent.id);
            self.has_skipped_idle &= !has_work;
            if has_work || self.round > parent.round.next() {
                self.current.promptness = Promptness::AskAt(now + self.usual_round(host) + PROMPT_SLACK / 2);
            }
        }
        if self.voted >= self.round {
            self.current.promptness = Promptness::Judged;
        }
    }

    /// Whether there are validators to spare, so that one validator's haste cannot sink a round. After a failed
    /// round, only those that gave it up count.
    fn can_spare_a_vote(&self, host: &dyn Host) -> bool {
        let last = Round(self.round.0 - 1);
        let is_present = |peer: &ValidatorId| match last > self.highest().round {
            true => self.timeouts.has_left(*peer, last),
            false => host.conditions().fitness(*peer) != Fitness::Unfit,
        };
        self.committee.validators().filter(is_present).count() > self.committee.quorum(FaultModel::Byzantine)
    }

    /// Gives up on a doubted leader that has not earned a vote in time. One that has sent nothing is doubted
    /// from now on, and is given up on too if a vote can be spared: liars look healthy until their turn.
    pub fn judge_leader(&mut self, now: Time, host: &mut dyn Host) {
        if self.current.promptness.timer().is_none_or(|due| now < due) {
            return;
        }
        if let Promptness::AskAt(_) = self.current.promptness {
            self.current.promptness = Promptness::DueBy(now + PROMPT_SLACK / 2);
            return self.ask_leader(host);
        }
        self.current.promptness = Promptness::Judged;
        self.call_roll();
        let Some(leader) = self.current.leader else { return };
        if self.may_hurry() && self.unfit(host).contains(leader) {
            self.give_up(Reason::Late, host);
        } else if !self.is_offered() {
            self.doubts.late.insert(leader);
            if self.round.0 <= self.highest().round.0 + WARY_ROUNDS && self.can_spare_a_vote(host) {
                self.give_up(Reason::Late, host);
            }
        }
        if self.doubts.late.len() > rota::seats(self.committee) {
            self.doubts.late = ValidatorSet::default();
        }
    }

    /// Every honest validator joins the timeouts that end a round, and by now has had the time.
    fn call_roll(&mut self) {
        let Some(failed) = self.doubts.roll_call.take() else { return };
        for absent in self.committee.validators().filter(|peer| !self.timeouts.has_left(*peer, failed)) {
            self.doubts.late.insert(absent);
        }
    }
}
