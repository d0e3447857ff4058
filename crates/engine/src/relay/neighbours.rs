//! Chooses this validator's circle: those that are near, are not slow, and have not lately failed it as relays.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_types::*;

use crate::tuning::*;

/// Among fewer validators, or in a smaller circle, a relay's extra hop costs more than the packets that it saves.
const VALIDATORS_MIN: usize = 13;
const NEIGHBOURS_MIN: usize = 2;
/// A missed turn adds so many strikes, and a turn that is served takes one away. So a relay goes after three
/// misses in a row, or once it misses more than a third of its turns.
const STRIKES_PER_MISS: u32 = 2;
const STRIKES_MAX: u32 = 6;
const AWAITED_MAX: usize = 256;

#[derive(Clone, Default)]
struct Neighbour {
    near_until: Time,
    slow_until: Time,
    strikes: u32,
    dropped_until: Time,
    dropped_for: Duration,
}

pub struct Candidate {
    pub peer: ValidatorId,
    pub distance: Duration,
    /// With queueing, which shows a machine that is short of processor time.
    pub round_trip: Duration,
}

/// A relay's turn to bring the quorum of a proposal.
struct Turn {
    since: Time,
    round: Round,
    sequence: Sequence,
    relay: ValidatorId,
}

pub struct Neighbours {
    records: Vec<Neighbour>,
    circle: ValidatorSet,
    /// Until then, senders may still go by an older circle, so a miss proves nothing.
    unsettled_until: Time,
    awaited: VecDeque<Turn>,
}

impl Neighbours {
    pub fn new(committee: Committee) -> Self {
        let records = vec![Neighbour::default(); committee.size()];
        Self { records, circle: ValidatorSet::default(), unsettled_until: Time(0), awaited: VecDeque::new() }
    }

    /// Without this validator itself.
    pub fn circle(&self) -> ValidatorSet {
        self.circle
    }

    /// Chooses among the peers that are in good standing. True if the circle changed.
    pub fn choose(
        &mut self,
        now: Time,
        candidates: impl Iterator<Item = Candidate>,
        round_trip: Duration,
    ) -> bool {
        let is_near = |candidate: &Candidate| {
            let record = &mut self.records[candidate.peer.index()];
            if candidate.distance <= NEIGHBOUR_DISTANCE_MAX {
                record.near_until = now + NEIGHBOUR_MEMORY;
            }
            now < record.near_until
        };
        let mut near: Vec<_> = candidates.filter(is_near).collect();
        near.sort_unstable_by_key(|candidate| candidate.round_trip);
        let usual = near.get(near.len() / 2).map_or(Duration::ZERO, |median| median.round_trip);
        let mut circle = ValidatorSet::default();
        for Candidate { peer, round_trip, .. } in near {
            let record = &mut self.records[peer.index()];
            if round_trip > usual + usual.max(SLOW_RELAY_SLACK) {
                record.slow_until = now + SLOW_RELAY_MEMORY;
            }
            if now >= record.dropped_until.max(record.slow_until) {
                circle.insert(peer);
            }
        }
        if circle.len() < NEIGHBOURS_MIN || self.records.len() < VALIDATORS_MIN {
            circle = ValidatorSet::default();
        }
        let old = std::mem::replace(&mut self.circle, circle);
        // Dropping a relay passes its turns to those that were second, and already had the parcels.
        if circle.iter().any(|peer| !old.contains(peer)) {
            self.unsettled_until = now + round_trip * 2;
        }
        circle != old
    }

    pub fn await_quorum(&mut self, now: Time, proposal: &Proposal, relay: ValidatorId) {
        if now >= self.unsettled_until && self.circle.contains(relay) && self.awaited.len() < AWAITED_MAX {
            self.awaited.push_back(Turn {
                since: now,
                round: proposal.round,
                sequence: proposal.sequence,
                relay,
            });
        }
    }

    pub fn take_quorum(&mut self, from: ValidatorId, sequence: Sequence) {
        if let Some(place) =
            self.awaited.iter().position(|turn| (turn.relay, turn.sequence) == (from, sequence))
        {
            self.awaited.remove(place);
            self.records[from.index()].strikes = self.records[from.index()].strikes.saturating_sub(1);
        }
    }

    /// A quorum counts as missed only if its round went on to certify the proposal, so that there was one to bring.
    pub fn review(&mut self, now: Time, anchor: &Anchor, patience: Duration) {
        while let Some(turn) = self.awaited.pop_front_if(|turn| now - turn.since > patience) {
            if turn.round == anchor.round && turn.sequence <= anchor.sequence {
                self.note_miss(now, turn.relay);
            }
        }
    }

    pub fn note_miss(&mut self, now: Time, relay: ValidatorId) {
        let record = &mut self.records[relay.index()];
        if !self.circle.contains(relay) || now < self.unsettled_until.max(record.dropped_until) {
            return;
        }
        record.strikes += STRIKES_PER_MISS;
        if record.strikes >= STRIKES_MAX {
            let has_relapsed = now - record.dropped_until < record.dropped_for * 2;
            record.dropped_for =
                if has_relapsed { RELAY_DROP_MAX.min(record.dropped_for * 2) } else { RELAY_DROP_FIRST };
            (record.dropped_until, record.strikes) = (now + record.dropped_for, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    #[test]
    fn a_relay_that_keeps_missing_is_dropped_for_ever_longer() {
        let (mut neighbours, relay) = (Neighbours::new(Committee::new(49)), ValidatorId(1));
        let serves = |neighbours: &mut Neighbours, now| {
            let candidates = (1..49).map(|peer| {
                let (distance, queueing) =
                    (ms(if peer < 10 { 2 } else { 20 }), ms(if peer == 9 { 8 } else { 1 }));
                Candidate { peer: ValidatorId(peer), distance, round_trip: distance + queueing }
            });
            neighbours.choose(now, candidates, Duration::ZERO);
            assert!(neighbours.circle().iter().all(|peer| peer.0 < 9), "the far and the slow are left out");
            neighbours.circle().contains(relay)
        };
        let mut now = Time(0) + RELAY_DROP_MAX;
        for dropped_for in [RELAY_DROP_FIRST, RELAY_DROP_FIRST * 2] {
            for _ in 0..3 {
                assert!(serves(&mut neighbours, now));
                neighbours.note_miss(now, relay);
            }
            assert!(!serves(&mut neighbours, now + (dropped_for - ms(1))));
            now = now + dropped_for;
        }
    }
}
