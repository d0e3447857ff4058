//! The round trips between all validators, without queueing.
//!
//! A pong must repeat a number that only the ping reveals, so a liar can seem further away than it is, but
//! not nearer. Validators tell each other what they measure, and the longer of two ends' figures counts.

use std::time::Duration;

use switchyard_crypto::HashDomain;
use switchyard_protocol::Distance;
use switchyard_types::limits::VALIDATORS_PER_GROUP;
use switchyard_types::{Committee, Time, ValidatorId};

use crate::tuning::{DISTANCE_FORGETTING, PING_INTERVAL};
use crate::wire::Ping;

const PING: HashDomain = HashDomain::new("switchyard 2 ping");
const UNIT: Duration = Duration::from_micros(100);
const SAMPLES: usize = 4;

#[derive(Clone, Default)]
struct Path {
    /// The newest pings, first to last, with when they left. An answer takes its ping out.
    pings: [Option<(u64, Time)>; SAMPLES],
    /// First to last.
    samples: [Option<u16>; SAMPLES],
    next_ping: Time,
    /// On the link that is up.
    pings_sent: usize,
}

pub struct Distances {
    me: ValidatorId,
    groups: usize,
    secret: u128,
    paths: Vec<Path>,
    next_forgetting: Time,
    /// What each validator says that it has measured to each other, in [`UNIT`]s.
    rows: Vec<Vec<Option<u16>>>,
    /// The least that each of those figures has been, beside what has been forgotten.
    least: Vec<Vec<u16>>,
}

fn push<T>(newest: &mut [Option<T>; SAMPLES], value: T) {
    newest.rotate_left(1);
    newest[SAMPLES - 1] = Some(value);
}

fn widen<T: Copy>(square: &mut Vec<Vec<T>>, side: usize, unknown: T) {
    square.resize_with(side, Vec::new);
    for row in square {
        row.reserve_exact(side - row.len());
        row.resize(side, unknown);
    }
}

impl Distances {
    pub fn new(me: ValidatorId, committee: Committee, secret: u128) -> Self {
        let (groups, paths, next_forgetting, rows, least) = Default::default();
        let mut distances = Self { me, groups, secret, paths, next_forgetting, rows, least };
        distances.reseat(committee);
        distances
    }

    pub fn reseat(&mut self, committee: Committee) {
        let numbers = committee.numbers();
        self.groups = committee.groups();
        self.paths.resize_with(numbers, Path::default);
        widen(&mut self.rows, numbers, None);
        widen(&mut self.least, numbers, u16::MAX);
        committee.validators().for_each(|v| self.rows[v.index()][v.index()] = Some(0));
    }

    /// The ping for the next heartbeat to `peer`, if one is due. A new link gets one with every heartbeat.
    /// A ping tells the distances to one group of validators, so neither its size nor their rate grows with the network.
    pub fn ping(&mut self, now: Time, peer: ValidatorId) -> Option<Ping> {
        self.forget(now);
        let path = &mut self.paths[peer.index()];
        if now < path.next_ping && path.samples[0].is_some() && path.pings_sent >= SAMPLES * self.groups {
            return None;
        }
        let digest = PING.hash_value(&(self.secret, peer, now));
        let nonce = u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"));
        path.next_ping = now + PING_INTERVAL * self.groups.pow(2) as u32;
        let group = path.pings_sent % self.groups;
        path.pings_sent += 1;
        push(&mut path.pings, (nonce, now));
        let distances = self.rows[self.me.index()].chunks(VALIDATORS_PER_GROUP).nth(group)?.to_vec();
        Some(Ping { nonce, group: group as u8, distances })
    }

    fn forget(&mut self, now: Time) {
        if now >= self.next_forgetting {
            self.next_forgetting = now + DISTANCE_FORGETTING;
            self.least
                .iter_mut()
                .for_each(|row| row.iter_mut().for_each(|least| *least = least.saturating_add(1)));
        }
    }

    fn note(&mut self, from: ValidatorId, to: usize, units: Option<u16>) {
        self.rows[from.index()][to] = units;
        let least = &mut self.least[from.index()][to];
        *least = units.unwrap_or(u16::MAX).min(*least);
    }

    /// The peer may have started again, and know no distances.
    pub fn take_link(&mut self, peer: ValidatorId) {
        self.paths[peer.index()].pings_sent = 0;
    }

    pub fn take_pong(&mut self, now: Time, from: ValidatorId, nonce: u64) {
        let path = &mut self.paths[from.index()];
        let answered = path.pings.iter_mut().find_map(|ping| ping.take_if(|(its, _)| *its == nonce));
        let Some((_, sent)) = answered else { return };
        push(&mut path.samples, ((now - sent).as_micros() / UNIT.as_micros()).try_into().unwrap_or(u16::MAX));
        let units = path.samples.iter().flatten().min().copied();
        self.note(self.me, from.index(), units);
    }

    pub fn take_row(&mut self, from: ValidatorId, group: usize, distances: &[Option<u16>]) {
        let known = self.rows[from.index()].chunks(VALIDATORS_PER_GROUP).nth(group);
        // The peer may know of more members than this validator does, or of fewer.
        if let Some(count) = known.map(<[_]>::len) {
            (group * VALIDATORS_PER_GROUP..)
                .take(count)
                .zip(distances)
                .for_each(|(to, units)| self.note(from, to, *units));
        }
    }

    /// By this validator's own measure.
    pub fn to(&self, peer: ValidatorId) -> Option<Duration> {
        self.rows[self.me.index()][peer.index()].map(|units| UNIT * units.into())
    }

    /// None until both ends have measured it.
    pub fn between(&self, one: ValidatorId, other: ValidatorId) -> Option<Duration> {
        let units = self.rows[one.index()][other.index()]?.max(self.rows[other.index()][one.index()]?);
        Some(if one == other { Duration::ZERO } else { UNIT * units.into() })
    }

    /// The same with its past. A figure that has been withdrawn counts as the least that it was.
    pub fn with_least(&self, one: ValidatorId, other: ValidatorId) -> Option<Distance> {
        let units = self.least[one.index()][other.index()].max(self.least[other.index()][one.index()]);
        let least = (units < u16::MAX).then(|| UNIT * units.into());
        let now = self.between(one, other).or(least)?;
        Some(Distance { now, least: least.unwrap_or(now).min(now) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    #[test]
    fn a_peer_can_seem_further_than_it_is_but_not_nearer() {
        let [me, peer] = [0, 1].map(ValidatorId);
        let mut distances = Distances::new(me, Committee::new(2), 7);
        let nonce = distances.ping(Time(0), peer).unwrap().nonce;
        distances.take_pong(Time(1), peer, nonce + 1);
        assert_eq!(distances.to(peer), None);
        distances.take_pong(Time(0) + ms(80), peer, nonce);
        distances.take_row(peer, 0, &[Some(0), Some(0)]);
        assert_eq!(distances.between(peer, me), Some(ms(80)));
        distances.take_row(peer, 0, &[Some(900), Some(0)]);
        assert_eq!((distances.between(me, peer), distances.to(peer)), (Some(ms(90)), Some(ms(80))));
    }

    #[test]
    fn the_least_distance_follows_a_longer_one_by_a_millisecond_a_minute() {
        let [me, one, other] = [0, 1, 2].map(ValidatorId);
        let mut distances = Distances::new(me, Committee::new(3), 7);
        distances.take_row(one, 0, &[None, None, Some(800)]);
        for (units, now) in [(Some(700), 80), (None, 80), (Some(1000), 100)] {
            distances.take_row(other, 0, &[None, units, None]);
            assert_eq!(distances.with_least(one, other), Some(Distance { now: ms(now), least: ms(80) }));
        }
        (0..600).for_each(|second| drop(distances.ping(Time(0) + ms(1000) * second, one)));
        assert_eq!(distances.with_least(one, other), Some(Distance { now: ms(100), least: ms(90) }));
    }

    #[test]
    fn pings_tell_a_large_networks_distances_in_turns() {
        let [me, peer, last] = [0, 1, 599].map(ValidatorId);
        let [mut mine, mut theirs] = [me, peer].map(|its| Distances::new(its, Committee::new(600), 7));
        let nonce = mine.ping(Time(0), last).unwrap().nonce;
        mine.take_pong(Time(0) + ms(80), last, nonce);
        for Ping { group, distances, .. } in [(); 3].map(|()| mine.ping(Time(0), peer).unwrap()) {
            assert!(distances.len() <= VALIDATORS_PER_GROUP);
            theirs.take_row(me, group.into(), &distances);
        }
        assert_eq!(theirs.rows[me.index()], mine.rows[me.index()]);
        assert_eq!(theirs.rows[me.index()][last.index()], Some(800));
    }
}
