//! Who may stop when. Members that all follow this rule never have too many validators down, although they do not talk.
//!
//! The validators' common time is cut into turns, and each turn puts the members in another order. A member stops only at the
//! beginning of a turn, and only if the network could also spare all who come before it. So the last in that order who stops has
//! allowed for all the others, and everybody sees them gone by the next turn.

use std::time::Duration;

use switchyard_engine::{DRAIN_MAX, EngineStatus, PeerStatus};
use switchyard_types::{Committee, Timestamp, ValidatorId};

const OPENING: Duration = Duration::from_secs(1);
/// A validator of release 0.8.0 notices a planned stop only once the process has ended. The last second is for the news to travel.
const TURN: Duration = OPENING.saturating_add(DRAIN_MAX).saturating_add(Duration::from_secs(1));
/// A validator that is further behind adds no timely vote.
const LAG_BLOCKS_MAX: u64 = 100;

pub struct Outlook {
    members: Vec<ValidatorId>,
    /// Those that are stopped, stopping, not voting or far behind.
    pub down: Vec<ValidatorId>,
    /// How many may be down after a planned stop.
    pub allowed: usize,
}

/// Half of the failures that a network bears, but at least one if it bears any.
fn usually_allowed(borne: usize) -> usize {
    (borne / 2).max(1).min(borne)
}

impl Outlook {
    /// Afterwards the network must still bear so many `spare` failures.
    pub fn of(status: &EngineStatus, spare: Option<usize>) -> Self {
        let newest = status.height.max(status.network_height);
        let is_up = |peer: &PeerStatus| {
            peer.live
                && peer.voting
                && !peer.draining
                && !peer.off_stream
                && newest.0.saturating_sub(peer.height.0) <= LAG_BLOCKS_MAX
        };
        let borne = status.peers.len().saturating_sub(status.quorum);
        Self {
            members: status.peers.iter().map(|peer| peer.validator).collect(),
            down: status.peers.iter().filter(|peer| !is_up(peer)).map(|peer| peer.validator).collect(),
            allowed: spare.map_or(usually_allowed(borne), |spare| borne.saturating_sub(spare)),
        }
    }

    pub fn can_spare(&self, me: ValidatorId) -> bool {
        self.down.iter().filter(|other| **other != me).count() < self.allowed
    }

    pub fn is_turn_of(&self, me: ValidatorId, time: Timestamp) -> bool {
        let (turn_us, count) = (TURN.as_micros() as u64, self.members.len());
        let first = (time.0 / turn_us) as usize % count * stride(count) % count;
        let earlier = self.members.iter().cycle().skip(first).take(count).take_while(|other| **other != me);
        let others_down = self.down.iter().filter(|other| **other != me).count();
        time.0 % turn_us < OPENING.as_micros() as u64
            && others_down + earlier.filter(|other| !self.down.contains(other)).count() < self.allowed
    }
}

/// By how many places the order moves on in each turn. It depends on no member's options, and everybody comes first in time.
fn stride(members: usize) -> usize {
    let reaches_all = |stride: &usize| (2..=*stride).all(|factor| stride % factor + members % factor > 0);
    (usually_allowed(Committee::new(members).liars_max()).max(1)..)
        .find(reaches_all)
        .expect("there are primes")
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Everybody but the `dead` wants to restart at once. Each sees the others go only after 2.5 s, and has a clock that is
    /// up to 0.2 s off. Returns how many were down at most, and the seconds until all were back.
    fn roll(count: u16, dead: u16, seed: u64) -> (usize, u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let members = Vec::from_iter((0..count).map(ValidatorId));
        let skews = Vec::from_iter(members.iter().map(|_| random.random_range(..200_000_u64)));
        let allowed = usually_allowed(Committee::new(count.into()).liars_max());
        let mut absences = Vec::from_iter((0..count).map(|number| (number < dead).then_some(0..u64::MAX)));
        let (start, mut most) = (random.random_range(10_000_000..1 << 50), 0);
        for now in (start..).step_by(100_000) {
            let down_since = |before: u64, absences: &[Option<std::ops::Range<u64>>]| {
                let is_down = |member: &&ValidatorId| {
                    absences[member.index()].as_ref().is_some_and(|its| its.start <= before && now < its.end)
                };
                Vec::from_iter(members.iter().filter(is_down).copied())
            };
            let outlook =
                Outlook { members: members.clone(), down: down_since(now - 2_500_000, &absences), allowed };
            for &member in &members {
                if absences[member.index()].is_none()
                    && outlook.is_turn_of(member, Timestamp(now + skews[member.index()]))
                {
                    absences[member.index()] = Some(now..now + random.random_range(4_000_000..10_000_000));
                }
            }
            let down = down_since(now, &absences).len();
            most = most.max(down);
            if down == usize::from(dead) && absences.iter().all(Option::is_some) {
                return (most, (now - start) / 1_000_000);
            }
            assert!(now - start < 3_600_000_000, "somebody never gets a turn");
        }
        unreachable!("time does not end")
    }

    #[test]
    fn members_that_all_want_to_restart_never_take_too_many_down_and_all_get_a_turn() {
        for seed in 0..10 {
            let (most, seconds) = roll(49, 0, seed);
            assert!(most <= 8 && seconds < 240, "{most} were down, and it took {seconds} s");
            assert!(roll(49, 7, seed).0 <= 8 && roll(16, 1, seed).0 <= 2);
            assert_eq!([4, 7].map(|count| roll(count, 0, seed).0), [1, 1]);
        }
    }
}
