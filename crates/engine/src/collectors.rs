//! Lets validators that are next to each other share the work of receiving votes.
//!
//! Each names a neighbour as its *collector*, which passes on every quorum that it completes. Votes go at once
//! only to those that collect, and reach the rest in packets that are sent anyway. A quorum proves itself and
//! every vote still reaches everybody, so a faulty collector costs at most [`Pace::collected`] a wave.

use std::time::Duration;

use switchyard_types::*;

use crate::ms;
use crate::pace::Pace;
use crate::peers::Peers;

/// With the collector.
const GROUP_MAX: usize = 24;
/// Fewer neighbours than this save too few packets to pay for the detour.
const NEIGHBOURS_MIN: usize = 8;
/// A collector is dropped if, in this time, the votes themselves were first more often than it was.
const TRIAL: Duration = ms(1000);
const DROPPED: Duration = ms(60_000);

pub struct Collectors {
    me: ValidatorId,
    /// Whom each validator has named. One that wants its votes at once names itself.
    named: Vec<ValidatorId>,
    dropped_until: Vec<Time>,
    trial_began: Time,
    /// Quorums in this trial that the collector brought first, less those that it did not.
    score: i64,
}

impl Collectors {
    pub fn new(me: ValidatorId, committee: Committee) -> Self {
        let (named, dropped_until) = (committee.validators().collect(), vec![Time(0); committee.size()]);
        Self { me, named, dropped_until, trial_began: Time(0), score: 0 }
    }

    pub fn own(&self) -> ValidatorId {
        self.named[self.me.index()]
    }

    pub fn take(&mut self, from: ValidatorId, collector: ValidatorId) {
        self.named[from.index()] = collector;
    }

    pub fn has_collector(&self, validator: ValidatorId) -> bool {
        self.named[validator.index()] != validator
    }

    /// Those for which this validator collects.
    pub fn served(&self) -> impl Iterator<Item = ValidatorId> {
        let named = (0..).map(ValidatorId).zip(&self.named);
        named.filter(|&(peer, &its)| its == self.me && peer != self.me).map(|(peer, _)| peer)
    }

    pub fn count_quorum(&mut self, collected: bool) {
        self.score += if collected { 1 } else { -1 };
    }

    /// Only rounds that follow each other closely, under a `steady` leader, make many packets.
    pub fn refresh(&mut self, now: Time, steady: bool, peers: &Peers, pace: Pace) {
        for peer in peers.others().filter(|&peer| !takes_part(now, peer, peers)) {
            self.take(peer, peer);
        }
        let (old, trial_is_over) = (self.own(), now - self.trial_began >= TRIAL);
        if old != self.me && trial_is_over && self.score < 0 {
            self.dropped_until[old.index()] = now + DROPPED;
        }
        let new = self.choose(now, peers, pace).filter(|_| steady).unwrap_or(self.me);
        self.take(self.me, new);
        if trial_is_over || new != old {
            (self.trial_began, self.score) = (now, 0);
        }
    }

    /// Neighbours see much the same list of each other. They cut it into groups, and the first of each collects.
    fn choose(&self, now: Time, peers: &Peers, pace: Pace) -> Option<ValidatorId> {
        let is_neighbour = |peer: ValidatorId| {
            takes_part(now, peer, peers)
                && peers.is_within(peer, pace.detour_max())
                && !peers.is_convicted(now, peer)
                && now >= self.dropped_until[peer.index()]
        };
        let neighbours: Vec<_> =
            peers.committee().validators().filter(|&peer| peer == self.me || is_neighbour(peer)).collect();
        let place = neighbours.iter().position(|&peer| peer == self.me)?;
        let group = neighbours.len().div_ceil(neighbours.len().div_ceil(GROUP_MAX));
        let first = neighbours[place - place % group];
        (neighbours.len() >= NEIGHBOURS_MIN && !self.has_collector(first)).then_some(first)
    }
}

fn takes_part(now: Time, peer: ValidatorId, peers: &Peers) -> bool {
    peers.is_voter(now, peer) && peers[peer].reads_collectors()
}

#[cfg(test)]
mod tests;
