//! How long a peer takes to get where this validator has been. A count of blocks would not tell, since a heavy load or a
//! backlog makes many at once.

use std::time::Duration;

use switchyard_types::Time;

use crate::wire::Position;

#[derive(Clone, Default)]
pub struct Pursuit {
    /// A position that the peer has yet to reach, and when this validator was there.
    goal: Option<(Position, Time)>,
    /// It falls only when a goal is reached.
    pub behind: Duration,
}

impl Pursuit {
    /// Takes the position in a heartbeat. A peer that keeps up may need `news_time` to say so.
    pub fn follow(&mut self, now: Time, its: Position, own: Position, news_time: Duration) {
        if its >= own {
            return *self = Self::default();
        }
        let (goal, since) = *self.goal.get_or_insert((own, now));
        let taken = (now - since).saturating_sub(news_time);
        self.behind = if its >= goal { taken.min(self.behind) } else { taken.max(self.behind) };
        if its >= goal {
            self.goal = Some((own, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::Sequence;

    use super::*;
    use crate::ms;

    #[test]
    fn a_peer_that_returns_is_behind_until_it_has_caught_up() {
        let (mut pursuit, at) =
            (Pursuit::default(), |time| Position { sequence: Sequence(time), ..Position::default() });
        let behind = |(now, reached)| {
            pursuit.follow(Time(0) + ms(now), at(reached), at(now), ms(200));
            pursuit.behind.as_millis()
        };
        let heartbeats = [(100, 20), (200, 120), (5200, 150), (5300, 300), (9000, 8900), (9100, 9020)];
        assert_eq!(heartbeats.map(behind), [0, 0, 4800, 4800, 3500, 0]);
    }
}
