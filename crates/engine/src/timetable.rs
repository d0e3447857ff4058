//! Works out which messages are in no hurry, so that they can share packets.
//!
//! Under a steady leader a proposal spreads, a wave of votes follows, and then a wave of seals. Most votes
//! reach a given peer long before its quorum is complete, or long after. Each validator tells the others
//! when, going by distances alone, it hears a proposal and completes each quorum. A sender can then see
//! how long each of its messages may wait without holding up any quorum.
//!
//! A false timetable costs at most [`Pace::leeway_max`] a wave, and decides nothing.

use std::time::Duration;

use switchyard_types::*;

use crate::ms;
use crate::pace::Pace;
use crate::peers::{Peers, ranked};
use crate::wire::{Timetable, Wave};

/// A protocol that changes its leader sooner than this has few rounds, and every vote leaves at once.
const LEADER_STEADY: Duration = ms(500);
/// What distances may be wrong by.
const MARGIN: Duration = ms(2);
/// Leeways are multiples of this, so that peers in one region are written to in one go.
const STEP_MS: u64 = 2;

/// How long a broadcast may wait for another frame to one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Leeway {
    /// By [`Wave`].
    pub votes: [Duration; 2],
    pub batch: Duration,
}

pub struct Timetables {
    me: ValidatorId,
    leader_since: Option<(ValidatorId, Time)>,
    /// The newest of each validator, this one included.
    tables: Vec<Option<Timetable>>,
    ripening: Vec<Duration>,
    leeways: Vec<Leeway>,
}

impl Timetables {
    pub fn new(me: ValidatorId, committee: Committee) -> Self {
        let size = committee.size();
        let (ripening, leeways) = (vec![Duration::ZERO; size], vec![Leeway::default(); size]);
        Self { me, leader_since: None, tables: vec![None; size], ripening, leeways }
    }

    pub fn take(&mut self, from: ValidatorId, table: Timetable) {
        self.tables[from.index()] = Some(table);
    }

    pub fn own(&self) -> Option<Timetable> {
        self.tables[self.me.index()]
    }

    pub fn leeways(&self) -> &[Leeway] {
        &self.leeways
    }

    /// Lets all votes for `peer` wait this long, until the next refresh.
    pub fn defer_votes(&mut self, peer: ValidatorId, wait: Duration) {
        self.leeways[peer.index()].votes = [wait; 2];
    }

    /// How long a busy leader leaves `source`'s batches before it proposes them. Senders near the leader can
    /// spare the time, and followers then have their batches checked when the proposal comes.
    pub fn ripening(&self, source: ValidatorId) -> Duration {
        self.ripening[source.index()]
    }

    pub fn refresh(
        &mut self,
        now: Time,
        leader: Option<ValidatorId>,
        quorum: usize,
        peers: &Peers,
        pace: Pace,
    ) {
        let since = self.leader_since.filter(|&(old, _)| Some(old) == leader).map_or(now, |(_, since)| since);
        self.leader_since = leader.map(|leader| (leader, since));
        let steady = leader.filter(|_| now - since >= LEADER_STEADY);
        for (validator, table) in peers.committee().validators().zip(&mut self.tables) {
            table.take_if(|table| Some(table.leader) != steady || !peers.is_voter(now, validator));
        }
        let one_way: Vec<_> = peers.committee().validators().map(|v| peers.distance(v) / 2).collect();
        self.tables[self.me.index()] = steady.map(|leader| self.work_out(leader, quorum, &one_way));
        self.share_out(leader, peers.committee(), &one_way, pace);
    }

    fn work_out(&self, leader: ValidatorId, quorum: usize, one_way: &[Duration]) -> Timetable {
        let complete = |wave| {
            let arrival =
                |(table, way): (&Option<Timetable>, &Duration)| Some(table.as_ref()?.casts(wave)? + *way);
            let arrivals: Vec<_> = self.tables.iter().zip(one_way).filter_map(arrival).collect();
            (arrivals.len() >= quorum).then(|| ranked(arrivals.into_iter(), quorum)).flatten()
        };
        Timetable::new(leader, one_way[leader.index()], [Wave::Votes, Wave::Seals].map(complete))
    }

    fn share_out(
        &mut self,
        leader: Option<ValidatorId>,
        committee: Committee,
        one_way: &[Duration],
        pace: Pace,
    ) {
        // From a batch leaving its sender until that sender has its certificate.
        let wait =
            |table: &Option<Timetable>| table.and_then(|its| Some(its.hears() + its.completes(Wave::Seals)?));
        let longest =
            ranked(self.tables.iter().filter_map(wait).map(std::cmp::Reverse), committee.liars_max() + 1);
        for (ripening, table) in self.ripening.iter_mut().zip(&self.tables) {
            let spare = longest.zip(wait(table)).map(|(longest, its)| longest.0.saturating_sub(its));
            *ripening = spare.unwrap_or_default().min(pace.leeway_max());
        }
        let (own, ripening) = (self.own(), self.ripening(self.me));
        let usable = |slack: Duration| {
            let whole_ms =
                (slack.saturating_sub(MARGIN).min(pace.leeway_max()) + ms(1) / 2).as_millis() as u64;
            ms(whole_ms - whole_ms % STEP_MS)
        };
        for peer in committee.validators() {
            let (both, way) = (own.zip(self.tables[peer.index()]), one_way[peer.index()]);
            let slack = |wave| {
                both.and_then(|(own, its)| Some((own.casts(wave)? + way).abs_diff(its.completes(wave)?)))
            };
            let spare = both.map(|(own, its)| (own.hears() + ripening + its.hears()).saturating_sub(way));
            let batch =
                usable(spare.unwrap_or_default().saturating_sub(pace.follower_check)).max(pace.rider());
            self.leeways[peer.index()] = Leeway {
                votes: [Wave::Votes, Wave::Seals].map(|wave| usable(slack(wave).unwrap_or_default())),
                batch: if Some(peer) == leader { Duration::ZERO } else { batch },
            };
        }
    }
}

#[cfg(test)]
mod tests;
