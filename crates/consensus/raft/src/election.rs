//! Pre-votes and votes.

use std::time::Duration;

use switchyard_protocol::*;

use crate::notes::{Ballot, Body};
use crate::rules;
use crate::server::{Role, Server};

/// Added to the round trips of a turn, for the disk writes in it.
const TURN_SLACK: Duration = Duration::from_millis(60);
/// Voters may lose their leader a little later than the candidate did, so it asks again soon.
const ASKS_PER_TURN: u32 = 4;
const TURNS_PER_CAMPAIGN: u32 = 2;
/// After this many elections in a row, a candidate that looks unfit is better than none.
const PICKY_ELECTIONS: u32 = 3;

pub struct Campaign {
    ballot: Ballot,
    votes: ValidatorSet,
    pub resend_at: Time,
    ends_at: Time,
}

impl Server {
    /// Starts, repeats or ends this validator's own campaign, as the time and its trust in the leader require.
    pub fn campaign(&mut self, now: Time, host: &mut dyn Host) {
        match &self.role {
            Role::Leader { .. } => {}
            _ if self.trusts_leader(now) => self.role = Role::Follower { stand_at: None },
            Role::Follower { stand_at: None } => {
                // With no leader to doubt, an election may be under way.
                let has_voted = self.state.leader.is_none() && self.state.voted_for.is_some();
                self.wait_for_turn(now, if has_voted { TURNS_PER_CAMPAIGN } else { 0 }, host);
            }
            Role::Follower { stand_at: Some(at) } if now >= *at || self.has_moved_to_front(now, host) => {
                self.stand(now, Ballot { term: self.state.term.next(), binding: false }, host);
            }
            Role::Candidate(campaign) if now >= campaign.ends_at => {
                self.failures = self.failures.saturating_add(1);
                self.wait_for_turn(now, 0, host);
            }
            Role::Candidate(campaign) if now >= campaign.resend_at => self.ask(now, host),
            Role::Follower { .. } | Role::Candidate(_) => {}
        }
    }

    /// Long enough for a candidate to pass its pre-vote and be heard asking for votes.
    fn turn(&self, host: &dyn Host) -> Duration {
        backed_off(TURN_SLACK + host.conditions().round_trip() * 3 / 2, self.failures)
    }

    /// The best validator stands at once, the next a turn later, then two more, then four, and so on.
    pub fn wait_for_turn(&mut self, now: Time, turns: u32, host: &dyn Host) {
        let better = self.better_candidates(now, host);
        let turns = turns + (usize::BITS - better.leading_zeros());
        let is_alone = better <= 1 && self.failures == 0;
        let jitter = if is_alone { Duration::ZERO } else { self.random_part_of(self.turn(host)) };
        self.role = Role::Follower { stand_at: Some(now + self.turn(host) * turns + jitter) };
    }

    fn better_candidates(&self, now: Time, host: &dyn Host) -> usize {
        let merits = self.schedule.merits(now, host);
        let size = self.committee.size() as u64;
        let merit = |validator: ValidatorId| {
            let rotation =
                (self.committee.place_of(validator) as u64 + size - self.state.term.0 % size) % size;
            (Some(validator) == self.state.leader, merits[validator.index()], rotation)
        };
        let mine = merit(self.me);
        self.committee.validators().filter(|other| merit(*other) < mine).count()
    }

    /// Those ahead of this validator may turn out to have failed along with the leader.
    fn has_moved_to_front(&self, now: Time, host: &dyn Host) -> bool {
        self.failures == 0 && self.state.leader.is_some() && self.better_candidates(now, host) == 0
    }

    /// Draws from a linear congruential generator, whose high bits are good enough to break ties.
    fn random_part_of(&mut self, span: Duration) -> Duration {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        span * (self.random >> 54) as u32 / (1 << 10)
    }

    fn stand(&mut self, now: Time, ballot: Ballot, host: &mut dyn Host) {
        let ends_at = now + self.turn(host) * TURNS_PER_CAMPAIGN;
        if ballot.binding {
            self.observe_term(ballot.term);
            self.state.voted_for = Some(self.me);
        }
        self.role =
            Role::Candidate(Campaign { ballot, votes: ValidatorSet::default(), resend_at: now, ends_at });
        self.ask(now, host);
        if rules::bar(&self.state, self.floor) == self.state.log {
            self.on_grant(now, self.me, ballot, host);
        }
    }

    fn ask(&mut self, now: Time, host: &mut dyn Host) {
        let interval = self.turn(host) / ASKS_PER_TURN;
        let Role::Candidate(Campaign { ballot, resend_at, .. }) = &mut self.role else { return };
        *resend_at = now + interval;
        let request = Body::Request { ballot: *ballot, log: self.state.log };
        host.send(Recipient::Others, Note::of(&request), release_of(*ballot));
    }

    pub fn on_request(
        &mut self,
        now: Time,
        candidate: ValidatorId,
        ballot: Ballot,
        log: Place,
        host: &mut dyn Host,
    ) {
        if ballot.binding {
            self.observe_term(ballot.term);
        } else if self.state.leader == Some(candidate) && ballot.term > self.state.term {
            self.state.leader = None;
        }
        let (term, bar) = (self.state.term, rules::bar(&self.state, self.floor));
        let answer = if matches!(self.role, Role::Leader { .. }) {
            Body::Leading { term }
        } else if ballot.term < term || (ballot.term == term && !ballot.binding) {
            Body::Stale { term }
        } else if log.rank() < bar.rank() {
            Body::BetterLog { log: bar }
        } else if ballot.binding && rules::may_vote(&self.state, self.floor, ballot.term, candidate, log) {
            self.state.voted_for = Some(candidate);
            self.role = Role::Follower { stand_at: None };
            Body::Grant { ballot }
        } else if !ballot.binding && self.would_back(now, candidate, host) {
            Body::Grant { ballot }
        } else {
            return;
        };
        host.send(Recipient::One(candidate), Note::of(&answer), release_of(ballot));
    }

    fn would_back(&self, now: Time, candidate: ValidatorId, host: &dyn Host) -> bool {
        // Of two candidates that hear each other, only one gets the other's pre-vote.
        let is_rival = matches!(self.role, Role::Candidate(_)) && self.me < candidate;
        let is_fit =
            host.conditions().fitness(candidate) != Fitness::Unfit || self.failures >= PICKY_ELECTIONS;
        !self.trusts_leader(now) && !is_rival && is_fit
    }

    pub fn on_grant(&mut self, now: Time, voter: ValidatorId, ballot: Ballot, host: &mut dyn Host) {
        let Role::Candidate(campaign) = &mut self.role else { return };
        if campaign.ballot != ballot {
            return;
        }
        campaign.votes.insert(voter);
        if !rules::is_elected(self.committee, campaign.votes) {
            return;
        }
        if ballot.binding {
            // Alone in its network, a candidate wins before its own vote is on disk, but tells nobody.
            self.state.leader = Some(self.me);
            self.role = Role::Leader { proposed: None, release: Release::Now };
            // Its first entry may come through relays, which serve only a leader that they know of.
            host.send(Recipient::Others, Note::of(&Body::Leading { term: ballot.term }), Release::Now);
        } else {
            self.stand(now, Ballot { binding: true, ..ballot }, host);
        }
    }

    pub fn on_better_log(&mut self, log: Place, host: &mut dyn Host) {
        self.observe_term(log.round);
        if !matches!(self.role, Role::Candidate(_)) || log.sequence <= self.anchor.sequence {
            return;
        }
        if host.is_ready(log.id) {
            self.on_ready(log, host);
        } else {
            host.fetch(log.id, log.sequence);
        }
    }
}

fn release_of(ballot: Ballot) -> Release {
    if ballot.binding { Release::WhenDurable } else { Release::Now }
}
