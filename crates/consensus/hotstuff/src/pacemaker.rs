//! A round that does not go well: nudge its leader, then time out.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_protocol::*;

use crate::notes::{Body, Timeout, naming};
use crate::replica::Replica;
use crate::{rota, rules};

/// Outlasts a disk's stall. Every liar's turn can cost this much more, so it is no larger.
const ROUND_SLACK: Duration = Duration::from_millis(200);
const TIMED_ROUNDS: usize = 16;
/// A longer round was an outage, not a usual round.
const ROUND_TIME_MAX: Duration = Duration::from_secs(1);

/// How long recent rounds took to reach a quorum.
#[derive(Default)]
pub struct RoundTimes(VecDeque<Duration>);

impl RoundTimes {
    pub fn record(&mut self, round: Duration) {
        self.0.truncate(TIMED_ROUNDS - 1);
        self.0.push_front(round.min(ROUND_TIME_MAX));
    }

    /// The lower quartile, which slow disks and full proposals raise but a few slow leaders cannot.
    fn usual(&self) -> Duration {
        let mut rounds = Vec::from(self.0.clone());
        rounds.sort();
        rounds.get(rounds.len() / 4).copied().unwrap_or_default()
    }
}

#[derive(Clone, Copy)]
pub struct Wait {
    pub since: Time,
    pub next_at: Time,
    ends_at: Time,
}

impl Replica {
    pub fn usual_round(&self, host: &dyn Host) -> Duration {
        host.conditions().round_trip().max(self.round_times.usual())
    }

    pub fn watch(&mut self, now: Time, host: &dyn Host) {
        let is_busy = self.round > self.anchor.round.next()
            || self.voted.max(self.timed_out()) >= self.round
            || self.is_offered()
            || host.is_due(self.highest().id);
        if !is_busy {
            self.current.wait = None;
        } else if self.current.wait.is_none() {
            // While all goes well, the proposal before is still being sealed. Skipped rounds took no time.
            let uncertified = self.round.0.saturating_sub(self.anchor.round.0 + 2);
            let failures = uncertified.min(self.entered_since_certificate.into()) as u32;
            let timeout = backed_off(ROUND_SLACK + 2 * self.usual_round(host), failures);
            self.current.wait = Some(Wait { since: now, next_at: now + timeout / 2, ends_at: now + timeout });
        }
    }

    pub fn on_timer(&mut self, now: Time, host: &mut dyn Host) {
        let Some(wait) = self.current.wait.as_mut().filter(|wait| now >= wait.next_at) else { return };
        let is_over = now >= wait.ends_at;
        wait.next_at = if is_over { now + resend_interval(host) } else { wait.ends_at };
        if self.timed_out() >= self.round {
            self.send_timeout(host);
        } else if is_over && !self.leaves_holder_alone(host) {
            self.give_up(Reason::Stalled, host);
        } else {
            self.nudge(host);
        }
    }

    /// The leader may lack the last quorum, or see no work where others do. Neither should cost it its turn.
    fn nudge(&mut self, host: &mut dyn Host) {
        self.current.is_wanted = true;
        match &self.current.proposed {
            Some(proposed) => backstop::send_proposal(self.committee, self.me, proposed.clone(), host),
            None => self.ask_leader(host),
        }
    }

    pub fn ask_leader(&self, host: &mut dyn Host) {
        if let Some(leader) = self.current.leader.filter(|leader| *leader != self.me && !self.is_offered()) {
            let quorums = self.lock.iter().cloned().collect();
            let note = Note { quorums, ..Note::of(&Body::Nudge { round: self.round }) };
            host.send(Recipient::One(leader), note, Release::Now);
        }
    }

    /// Sends the proposal again to a validator that lacks it, but only once, since a liar could ask for ever.
    pub fn answer_nudge(&mut self, sender: ValidatorId, host: &mut dyn Host) {
        if let Some(proposed) =
            self.current.proposed.as_ref().filter(|_| !self.current.answered.contains(sender))
        {
            self.current.answered.insert(sender);
            host.send(Recipient::One(sender), proposed.clone(), Release::Now);
        }
    }

    /// With nothing to order, a validator starts only one change of leader. The filler that follows may bring
    /// another suspect's turn, and so on for ever if there are more suspects than the bench holds.
    pub fn on_suspicion(&mut self, reason: Reason, host: &mut dyn Host) {
        let is_idle = !self.current.is_wanted && !host.is_due(self.highest().id);
        if self.voted < self.round && !(is_idle && self.has_skipped_idle) {
            self.has_skipped_idle |= is_idle;
            self.give_up(reason, host);
        }
    }

    /// Times out on this validator's own judgement.
    pub fn give_up(&mut self, reason: Reason, host: &mut dyn Host) {
        if !self.leaves_holder_alone(host) {
            self.current.given_up.get_or_insert(reason);
            self.time_out(self.end_of_unfit_run(host).unwrap_or(self.round), host);
        }
    }

    /// The backstop's rule 3.
    fn leaves_holder_alone(&self, host: &dyn Host) -> bool {
        rota::holder_of(self.committee, self.highest().round, self.round).is_some()
            && host.conditions().overdue().is_some()
    }

    /// Gives up every round before one of the backstop's turns.
    pub fn leave_all_before(&mut self, turn: Round, host: &mut dyn Host) {
        let last = Round(turn.0 - 1);
        self.enter(last);
        self.time_out(last, host);
    }

    /// The last of the rounds in a row, from this one, whose leaders are all unfit.
    fn end_of_unfit_run(&self, host: &dyn Host) -> Option<Round> {
        let parent = self.highest();
        if !self.may_hurry() {
            return None;
        }
        let (rota, unfit) = (self.rota_after(parent, host)?, self.unfit(host));
        let rounds = (self.round.0..).map(Round).take(unfit.len());
        rounds.take_while(|round| unfit.contains(rota.leader(*round))).last()
    }

    fn time_out(&mut self, round: Round, host: &mut dyn Host) {
        if self.timed_out() >= self.round {
            return;
        }
        let (lock, unfit) = (self.locked(), naming(self.committee, round, self.unfit(host)));
        let Some(vote) = host.sign(rules::timeout(round, lock, unfit)) else {
            return;
        };
        self.timeouts.record(Timeout { round, claim: lock.round, unfit }, vote.clone());
        self.timeout = Some(vote);
        self.send_timeout(host);
    }

    fn send_timeout(&self, host: &mut dyn Host) {
        let (votes, quorums) = (self.timeout.iter().cloned().collect(), self.lock.iter().cloned().collect());
        host.send(Recipient::Others, Note { votes, quorums, ..Note::of(&Body::Timeout) }, Release::Now);
    }

    /// Joins a timeout that cannot be the liars' alone, and leaves a round that a quorum has given up.
    pub fn follow_timeouts(&mut self, host: &mut dyn Host) {
        let Some(abandoned) = self.timeouts.abandoned(self.round) else { return };
        let given_up = self.current.given_up;
        self.enter(abandoned);
        self.current.given_up = given_up;
        self.time_out(abandoned, host);
        if let Some((ended, _)) = self.timeouts.ended(self.round, self.highest().round) {
            self.doubts.roll_call = Some(ended);
            self.enter_after_timeouts(ended.next());
        }
    }
}
