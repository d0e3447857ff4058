//! Groups the validators into sites by their distances, and the sites into a plan's relay groups.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_types::{Committee, Time, ValidatorId, ValidatorSet};

use crate::tuning::{NEIGHBOUR_DISTANCE_MAX, SWEEP};
use crate::wire::RelayGroup;

/// Among fewer validators a relay's extra hop costs more than the packets that it saves.
const VALIDATORS_MIN: usize = 13;
/// Busy machines look far apart, just when they most need to save packets. So a validator leaves its site only
/// at this many times the distance at which it would join, and only once that has lasted so long.
const STICKINESS: u32 = 6;
const LEAVING_AFTER: Duration = Duration::from_secs(30);
/// Among more validators than this, pings are rarer and wait behind longer bursts, and a site that fell apart would
/// cost far more than a longer hop. So each widens a neighbourhood a little.
const LEEWAY_FROM: usize = 64;
const LEEWAY_PER_VALIDATOR: Duration = Duration::from_micros(15);

pub struct Sites {
    committee: Committee,
    /// For each validator, the one after which its site is named. A liar can seem further from that one than it is,
    /// but not nearer.
    hubs: Vec<ValidatorId>,
    /// For each validator, when it was last close enough to that one to stay.
    close_at: Vec<Time>,
    /// For each validator, the hub of the site that serves it.
    homes: Vec<ValidatorId>,
    /// For each two hubs, the round trip between them.
    distances: BTreeMap<(ValidatorId, ValidatorId), Duration>,
    next_review: Time,
}

impl Sites {
    pub fn new(committee: Committee) -> Self {
        let hubs = Vec::from_iter((0..committee.numbers() as u16).map(ValidatorId));
        Self {
            committee,
            close_at: vec![Time(0); committee.numbers()],
            homes: hubs.clone(),
            hubs,
            distances: BTreeMap::new(),
            next_review: Time(0),
        }
    }

    /// The sites stay, since machines under load look too far apart to find them again. One whose hub has left takes another.
    pub fn reseat(&mut self, committee: Committee) {
        self.committee = committee;
        self.hubs.extend((self.hubs.len()..committee.numbers()).map(|newcomer| ValidatorId(newcomer as u16)));
        self.close_at.resize(self.hubs.len(), Time(0));
        let mut successors = BTreeMap::new();
        for member in committee.validators() {
            let hub = &mut self.hubs[member.index()];
            if !committee.has(*hub) {
                *hub = *successors.entry(*hub).or_insert(member);
            }
        }
        self.homes.clone_from(&self.hubs);
        self.next_review = Time(0);
    }

    pub fn review(
        &mut self,
        now: Time,
        slow: ValidatorSet,
        distance: impl Fn(ValidatorId, ValidatorId) -> Option<Duration>,
    ) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + SWEEP;
        let near = NEIGHBOUR_DISTANCE_MAX
            + LEEWAY_PER_VALIDATOR * self.committee.size().saturating_sub(LEEWAY_FROM) as u32;
        let mut hubs = Vec::new();
        for validator in self.committee.validators() {
            let index = validator.index();
            let old = self.hubs[index];
            if distance(old, validator).is_none_or(|its| its <= near * STICKINESS) || old == validator {
                self.close_at[index] = now;
            }
            let stays = old != validator
                && self.hubs[old.index()] == old
                && now - self.close_at[index] < LEAVING_AFTER;
            let is_near = |hub: &ValidatorId| distance(*hub, validator).is_some_and(|its| its <= near);
            if !stays {
                self.hubs[index] = hubs.iter().copied().find(is_near).unwrap_or(validator);
            }
            hubs.extend((self.hubs[index] == validator).then_some(validator));
        }
        // A slow machine's queues make it look far from everybody. As a site of its own it would cost each disperser one
        // more copy, and a few such sites would keep an author from dispersing at all.
        self.homes.clone_from(&self.hubs);
        let is_alone = |hub: &ValidatorId| self.hubs.iter().filter(|its| *its == hub).count() == 1;
        let strays: ValidatorSet = slow.iter().filter(is_alone).collect();
        for stray in strays.iter() {
            let hosts = hubs.iter().copied().filter(|&hub| !strays.contains(hub));
            let nearest = hosts.filter_map(|hub| Some((distance(hub, stray)?, hub))).min();
            self.homes[stray.index()] = nearest.map_or(stray, |(_, hub)| hub);
        }
        // With more sites than this there are no groups.
        let hubs =
            if hubs.len() * 2 > self.committee.size() + strays.len() * 2 { &[][..] } else { &hubs[..] };
        let pairs = hubs.iter().flat_map(|&one| hubs.iter().map(move |&other| (one, other)));
        self.distances = pairs.filter_map(|pair| Some((pair, distance(pair.0, pair.1)?))).collect();
    }

    fn between(&self, one: ValidatorId, other: ValidatorId) -> Duration {
        let [one, other] = [one, other].map(|member| self.homes[member.index()]);
        if one == other {
            Duration::ZERO
        } else {
            self.distances.get(&(one, other)).copied().unwrap_or(Duration::MAX)
        }
    }

    /// The relay groups of the `live` for a plan of `author`'s, or none if relays would save little.
    ///
    /// A shard costs a packet for each member of a relay group, and a vote one for each group. So a large site is split
    /// into relay groups of about the square root of the network's size.
    pub fn groups<D: Ord + Default>(
        &self,
        author: ValidatorId,
        live: ValidatorSet,
        sound: ValidatorSet,
        demerit: impl Fn(ValidatorId) -> D,
    ) -> Vec<RelayGroup> {
        let mut sites = BTreeMap::<_, Vec<_>>::new();
        (0..)
            .zip(&self.homes)
            .for_each(|(member, hub)| sites.entry(hub).or_default().push(ValidatorId(member)));
        let size_max = (self.committee.size().isqrt() * 3 / 2).max(VALIDATORS_MIN);
        let mut groups = Vec::new();
        for site in sites.values() {
            let parts = site.len().div_ceil(size_max);
            for part in 0..parts {
                let members = site[part..].iter().step_by(parts).copied();
                let members: Vec<_> = members.filter(|&its| its == author || live.contains(its)).collect();
                let place = if members.contains(&author) { 0 } else { groups.len() };
                if !members.is_empty() {
                    groups.insert(place, group(members, author, sound, &demerit));
                }
            }
        }
        if self.committee.size() < VALIDATORS_MIN || groups.len() * 2 > live.len() {
            return Vec::new();
        }
        self.choose_dispersers(&mut groups, author);
        groups
    }

    /// Puts first the relay group nearest to the `author` that has enough relays to disperse.
    fn choose_dispersers(&self, groups: &mut [RelayGroup], author: ValidatorId) {
        let most = groups.iter().map(|group| group.relays.len()).max().unwrap_or(0);
        let is_able = |group: &RelayGroup| {
            group.can_disperse_to(groups.len() - 1)
                && group.relays.len() * 2 >= most
                && !group.relays.contains(&author)
        };
        let able = (0..groups.len()).filter(|&place| is_able(&groups[place]));
        if let Some(place) = able.min_by_key(|&place| self.between(author, groups[place].relays[0])) {
            groups[..=place].rotate_right(1);
        }
    }
}

/// Makes the `leader` a relay group of its own, if it is abroad and the dispersers can serve one more. No batch is proposed before the
/// leader has it, and its shards then pass one machine that may be slow and not two.
pub fn single_out(leader: ValidatorId, groups: &mut Vec<RelayGroup>) {
    let count = groups.len();
    if let Some((home, abroad)) = groups.split_first_mut()
        && home.can_disperse_to(count)
        && let Some(group) = abroad.iter_mut().find(|group| group.rest.contains(&leader))
    {
        group.rest.retain(|member| *member != leader);
        groups.push(RelayGroup { relays: vec![leader], rest: Vec::new() });
    }
}

/// All with no demerit serve, and those with the least make up half of the relay group. The author is busy enough, so it
/// serves only where it is alone.
///
/// A few that are not `sound` are spared too. Many are a sign that the work is too much, and fewer would do it worse.
fn group<D: Ord + Default>(
    mut relays: Vec<ValidatorId>,
    author: ValidatorId,
    sound: ValidatorSet,
    demerit: impl Fn(ValidatorId) -> D,
) -> RelayGroup {
    let is_flawless = |&&member: &&ValidatorId| sound.contains(member) && demerit(member) == D::default();
    let spares = relays.iter().filter(is_flawless).count() >= relays.len() * 3 / 4;
    let demerit = |member| (demerit(member), spares && !sound.contains(member));
    relays.sort_by_key(|&member| (member == author, demerit(member)));
    let able =
        relays.iter().filter(|&&member| member != author && demerit(member) == Default::default()).count();
    let mut rest = relays.split_off(able.max(relays.len().div_ceil(2)));
    // A new order alone should make no new plan.
    relays.sort_unstable();
    rest.sort_unstable();
    RelayGroup { relays, rest }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    #[test]
    fn a_site_outlasts_a_busy_spell_but_not_a_move() {
        let (committee, mut now) = (Committee::new(20), Time(0));
        let mut sites = Sites::new(committee);
        let mut groups_after = |seconds: u32, within_site| {
            for _ in 0..seconds {
                now = now + ms(1000);
                sites.review(now, ValidatorSet::default(), |one, other| {
                    Some(ms(if one.0 % 4 == other.0 % 4 { within_site } else { 70 }))
                });
            }
            let all = committee.validators().collect();
            sites.groups(ValidatorId(0), all, all, |_| ()).len()
        };
        assert_eq!([groups_after(2, 1), groups_after(20, 60), groups_after(20, 60)], [4, 4, 0]);
    }

    #[test]
    fn sites_outlast_a_change_of_members_on_busy_machines() {
        let first = Committee::new(20);
        let without_hub =
            |numbers| Committee::without(numbers, [ValidatorId(0)].into_iter().collect()).unwrap();
        let mut sites = Sites::new(first);
        let mut groups_among = |committee: Committee, within_site, second: u32| {
            sites.reseat(committee);
            sites.review(Time(0) + ms(1000) * second, ValidatorSet::default(), |one, other| {
                Some(ms(if one.0 % 4 == other.0 % 4 { within_site } else { 70 }))
            });
            let all = committee.validators().collect();
            sites.groups(ValidatorId(1), all, all, |_| ()).len()
        };
        assert_eq!(groups_among(first, 1, 1), 4);
        assert_eq!(groups_among(without_hub(20), 10, 2), 4);
        assert_eq!(groups_among(without_hub(21), 10, 3), 5);
    }
}
