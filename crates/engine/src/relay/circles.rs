//! Who relays what for whom.

use switchyard_types::*;

/// How many of a circle take turns with one author's parcels. TCP opens its window only on a connection that is
/// in steady use, so they must be few. But one alone could withhold parcels without leaving a gap.
pub const PARCEL_RELAYS: usize = 3;

/// One validator's first and second relay.
#[derive(Clone, Copy)]
struct Pair {
    first: ValidatorId,
    second: ValidatorId,
}

/// Every validator's relays for one key.
pub struct Duty {
    me: ValidatorId,
    pairs: Vec<Pair>,
}

pub struct Circles {
    me: ValidatorId,
    /// Each holds its owner. That of a validator without a link is empty, since nothing need be sent to it.
    circles: Vec<Vec<ValidatorId>>,
}

/// Rendezvous hashing: dropping a neighbour moves only the keys that it had. The mixing is SplitMix64's.
fn rank(key: u64, validator: ValidatorId) -> u64 {
    let mixed = ((key << 16) ^ u64::from(validator.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb)
}

impl Circles {
    pub fn new(me: ValidatorId, committee: Committee) -> Self {
        let mut circles = Self { me, circles: vec![Vec::new(); committee.size()] };
        circles.set(me, ValidatorSet::default());
        circles
    }

    pub fn set(&mut self, owner: ValidatorId, mut neighbours: ValidatorSet) {
        neighbours.insert(owner);
        let size = self.circles.len();
        self.circles[owner.index()].clear();
        self.circles[owner.index()].extend(neighbours.iter().take_while(|member| member.index() < size));
    }

    pub fn forget(&mut self, owner: ValidatorId) {
        self.circles[owner.index()].clear();
    }

    /// Whether anybody is served through a relay.
    pub fn are_used(&self) -> bool {
        self.circles.iter().any(|circle| circle.len() > 1)
    }

    /// About how many first relays a key has.
    pub fn fan_out(&self) -> usize {
        let shares =
            self.circles.iter().filter(|circle| !circle.is_empty()).map(|its| 1.0 / its.len() as f64);
        shares.sum::<f64>().round() as usize
    }

    /// For the votes on one proposal. The whole circle takes turns.
    pub fn vote_duty(&self, sequence: Sequence) -> Duty {
        self.duty(sequence.0, 0)
    }

    pub fn parcel_duty(&self, author: ValidatorId, turn: u64) -> Duty {
        self.duty(!u64::from(author.0), turn)
    }

    /// The `key` ranks each circle, and the best few serve in `turn`.
    fn duty(&self, key: u64, turn: u64) -> Duty {
        let ranks: Vec<_> = (0..self.circles.len() as u16).map(|v| rank(key, ValidatorId(v))).collect();
        let pair = |(owner, circle): (usize, &Vec<ValidatorId>)| {
            let mut best = [(0, ValidatorId(owner as u16)); PARCEL_RELAYS];
            for &member in circle {
                if (ranks[member.index()], member) > best[PARCEL_RELAYS - 1] {
                    best[PARCEL_RELAYS - 1] = (ranks[member.index()], member);
                    best.sort_unstable_by(|a, b| b.cmp(a));
                }
            }
            let count = circle.len().clamp(1, PARCEL_RELAYS);
            let first = (turn % count as u64) as usize;
            Pair { first: best[first].1, second: best[(first + 1) % count].1 }
        };
        Duty { me: self.me, pairs: self.circles.iter().enumerate().map(pair).collect() }
    }
}

impl Duty {
    /// This validator's own first and second relay, either of which may be itself.
    pub fn own_relays(&self) -> [ValidatorId; 2] {
        let Pair { first, second } = self.pairs[self.me.index()];
        [first, second]
    }

    /// Where a vote goes.
    pub fn first_relays(&self) -> ValidatorSet {
        self.pairs.iter().map(|pair| pair.first).filter(|&relay| relay != self.me).collect()
    }

    /// Where a quorum goes.
    pub fn served(&self) -> ValidatorSet {
        self.owners(|pair| pair.first == self.me)
    }

    /// Those to whom this validator is only the second relay.
    pub fn backed_up(&self) -> ValidatorSet {
        self.owners(|pair| pair.second == self.me && pair.first != self.me)
    }

    /// Where a parcel of `author`'s goes at once, which has come `from` a peer or from this validator itself.
    pub fn onward(&self, author: ValidatorId, from: ValidatorId) -> ValidatorSet {
        let mut onward = self.served();
        if author == self.me {
            onward = onward
                .iter()
                .chain(self.backed_up().iter())
                .chain(self.first_relays().iter())
                .chain(self.own_relays())
                .collect();
        }
        if self.pairs[author.index()].first == self.me {
            onward = onward.iter().chain(self.pairs.iter().map(|pair| pair.second)).collect();
        }
        [self.me, author, from].into_iter().for_each(|has_it| onward.remove(has_it));
        onward
    }

    fn owners(&self, is_wanted: impl Fn(&Pair) -> bool) -> ValidatorSet {
        let owners = self.pairs.iter().zip((0..).map(ValidatorId));
        owners.filter(|(pair, owner)| *owner != self.me && is_wanted(pair)).map(|(_, owner)| owner).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const AUTHOR: ValidatorId = ValidatorId(2);

    /// Sends a parcel among 49 validators in five sites. Returns who got it, and how many packets it took.
    fn spread(key: u64, dead: Option<ValidatorId>) -> (ValidatorSet, usize) {
        let committee = Committee::new(49);
        let duty = |me| {
            let mut circles = Circles::new(me, committee);
            for owner in committee.validators() {
                circles.set(owner, committee.validators().filter(|v| v.0 % 5 == owner.0 % 5).collect());
            }
            circles.duty(key, key)
        };
        let (mut reached, mut packets) = (ValidatorSet::default(), 0);
        let mut under_way = VecDeque::from([(AUTHOR, AUTHOR)]);
        let mut deferred = Vec::new();
        while let Some((from, to)) = under_way.pop_front() {
            if duty(to).own_relays()[0] == from {
                deferred.retain(|(second, _)| *second != to);
            }
            if Some(to) != dead && reached.insert(to) {
                under_way.extend(duty(to).onward(AUTHOR, from).iter().map(|next| (to, next)));
                if to != AUTHOR && duty(to).own_relays()[0] != from {
                    deferred.extend(duty(to).backed_up().iter().map(|next| (to, next)));
                }
            }
            if under_way.is_empty() {
                under_way.extend(deferred.drain(..));
            }
            packets += 1;
        }
        (reached, packets)
    }

    #[test]
    fn a_parcel_reaches_everybody_in_little_more_than_a_packet_each() {
        for key in 0..50 {
            let (reached, packets) = spread(key, None);
            assert_eq!(reached.len(), 49);
            assert!(packets <= 64, "key {key} took {packets} packets");
        }
    }

    #[test]
    fn a_parcel_passes_any_one_dead_validator() {
        for (key, dead) in (0..8).flat_map(|key| (3..49).map(move |dead| (key, ValidatorId(dead)))) {
            assert_eq!(spread(key, Some(dead)).0.len(), 48, "key {key}, with {dead} dead");
        }
    }

    #[test]
    fn an_authors_parcels_keep_to_three_relays_in_turn() {
        let mut circles = Circles::new(ValidatorId(0), Committee::new(49));
        circles.set(ValidatorId(0), (0..10).map(ValidatorId).collect());
        let relays: Vec<_> = (0..30).map(|turn| circles.parcel_duty(AUTHOR, turn).own_relays()).collect();
        assert_eq!(relays.iter().map(|[first, _]| *first).collect::<ValidatorSet>().len(), 3);
        assert!(relays.windows(2).all(|pair| pair[0][1] == pair[1][0]));
    }

    #[test]
    fn the_duty_falls_evenly_on_a_circle() {
        let mut circles = Circles::new(ValidatorId(0), Committee::new(49));
        circles.set(ValidatorId(0), (0..10).map(ValidatorId).collect());
        let mut turns = [0; 10];
        (0..10_000).for_each(|key| turns[circles.vote_duty(Sequence(key)).own_relays()[0].index()] += 1);
        assert!(turns.iter().all(|turns| (900..1100).contains(turns)), "{turns:?}");
    }
}
