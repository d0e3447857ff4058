//! The epoch's certificates: those that wait to be committed, and recent ones, by which a fork would show.

use std::collections::{BTreeMap, VecDeque};

use switchyard_types::{Certificate, Claim, Sequence, Statement};

use crate::budget::{RECENT_CERTIFICATES_MAX, WAITING_CERTIFICATES_MAX, WAYPOINTS_MAX};

#[derive(Default)]
pub struct Certificates {
    /// Beyond the anchor.
    ahead: BTreeMap<Sequence, Certificate>,
    /// Those of proposals that `ahead` has made final already. They only make commits shorter, and nothing is concluded
    /// from them. If there are too many, the lowest stay.
    waypoints: BTreeMap<Sequence, Certificate>,
    /// The newest that have been committed, oldest first.
    recent: VecDeque<Certificate>,
}

/// They certify other proposals at one sequence, or other blocks at one height.
fn are_rivals(one: &Statement, other: &Statement) -> bool {
    let rival_block = matches!((one.claim, other.claim),
        (Claim::Block { height, hash, .. }, Claim::Block { height: its, hash: another, .. }) if height == its && hash != another);
    rival_block || (one.slot.sequence == other.slot.sequence && one.subject != other.subject)
}

/// Whether `decided` is the seal of a decision that has given up what an earlier `seal` of its epoch certifies.
pub fn gives_up(decided: &Statement, seal: &Statement) -> bool {
    let is_other_end = seal.slot.round.is_decided() && seal.claim != decided.claim;
    decided.slot.round.is_decided()
        && decided.slot.round > seal.slot.round
        && (is_other_end || seal.slot.sequence >= decided.slot.sequence || are_rivals(decided, seal))
}

impl Certificates {
    pub fn rival_of(&self, seal: &Statement) -> Option<&Certificate> {
        self.ahead.values().chain(&self.recent).find(|known| are_rivals(&known.statement, seal))
    }

    pub fn waiting(&self) -> impl Iterator<Item = &Certificate> {
        self.ahead.values()
    }

    pub fn take_waiting(&mut self) -> impl Iterator<Item = Certificate> + use<> {
        self.waypoints.clear();
        std::mem::take(&mut self.ahead).into_values()
    }

    /// The anchor's, unless that was committed before this start.
    pub fn newest_committed(&self) -> Option<&Certificate> {
        self.recent.back()
    }

    /// False if so many lower ones are waiting that it is not kept.
    pub fn add(&mut self, certificate: &Certificate) -> bool {
        let sequence = certificate.statement.slot.sequence;
        self.ahead.entry(sequence).or_insert_with(|| certificate.clone());
        self.waypoints.remove(&sequence);
        self.ahead.len() <= WAITING_CERTIFICATES_MAX
            || self.ahead.pop_last().is_some_and(|(dropped, _)| dropped != sequence)
    }

    /// How many waypoints just after this sequence would be kept. Commits up to it free all the room.
    pub fn room_after(&self, sequence: Sequence) -> usize {
        WAYPOINTS_MAX - self.waypoints.range(..=sequence).count()
    }

    pub fn add_waypoint(&mut self, certificate: Certificate) {
        let sequence = certificate.statement.slot.sequence;
        if !self.ahead.contains_key(&sequence) {
            self.waypoints.insert(sequence, certificate);
        }
        if self.waypoints.len() > WAYPOINTS_MAX {
            self.waypoints.pop_last();
        }
    }

    /// The first sequence after this one that has a certificate.
    pub fn next_after(&self, sequence: Sequence) -> Option<Sequence> {
        let next = |held: &BTreeMap<_, _>| held.range(sequence.next()..).next().map(|(its, _)| *its);
        [&self.ahead, &self.waypoints].into_iter().filter_map(next).min()
    }

    fn is_waypoint_next(&self) -> bool {
        self.waypoints.keys().next().zip(self.ahead.keys().next()).is_some_and(|(its, other)| its < other)
    }

    /// Takes the lowest out, if that is a waypoint.
    pub fn take_next_waypoint(&mut self) -> Option<Certificate> {
        self.is_waypoint_next().then(|| self.waypoints.pop_first()).flatten().map(|(_, lowest)| lowest)
    }

    pub fn lowest(&self) -> Option<Statement> {
        let held = if self.is_waypoint_next() { &self.waypoints } else { &self.ahead };
        held.values().next().map(|lowest| lowest.statement)
    }

    /// Panics if there is none.
    pub fn commit_lowest(&mut self) -> Certificate {
        let waypoint = self.take_next_waypoint();
        let lowest =
            waypoint.unwrap_or_else(|| self.ahead.pop_first().expect("a commit has a certificate").1);
        if self.recent.len() == RECENT_CERTIFICATES_MAX {
            self.recent.pop_front();
        }
        self.recent.push_back(lowest.clone());
        lowest
    }
}
