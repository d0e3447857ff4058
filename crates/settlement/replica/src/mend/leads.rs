//! Which peer chooses where the next patch begins.
//!
//! A liar can choose a place that no honest peer holds. So the peers lead in turn, each for a bounded time, and each goes
//! through all holes by itself. What a peer lacks at another's place never costs it its own lead.

use std::ops::Range;
use std::time::Duration;

use switchyard_store::{History, Point, Reach};
use switchyard_types::*;

use super::sources::Sources;

/// A lead ends with the first commit or hole after this time.
const LEAD_TIME: Duration = Duration::from_secs(10);

pub(super) enum Hole {
    Damage(Reach),
    Gap(Range<Reach>),
}

/// One peer's way through the holes: damage from the oldest on, and then gaps from the newest back. It goes by places,
/// so that no hole is passed over when others come and go.
#[derive(Clone, Copy, Default)]
struct Sweep {
    last_damage: Option<Point>,
    last_gap: Option<Point>,
    has_gained: bool,
}

pub(super) struct Leads {
    pub sources: Sources,
    sweeps: Vec<Sweep>,
    /// The leader, while it has only been found to lack what it was asked for.
    searching: Option<ValidatorId>,
    ends: Time,
}

impl Leads {
    pub fn new(me: ValidatorId, committee: Committee) -> Self {
        let sweeps = vec![Sweep::default(); committee.numbers()];
        Self { sources: Sources::new(me, committee), sweeps, searching: None, ends: Time(0) }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.sources.reseat(committee);
        self.sweeps.resize_with(committee.numbers(), Sweep::default);
    }

    pub fn is_over(&self, now: Time) -> bool {
        now >= self.ends
    }

    pub fn leader(&mut self, now: Time) -> Option<ValidatorId> {
        self.searching.take().filter(|_| !self.is_over(now)).or_else(|| {
            self.ends = now + LEAD_TIME;
            self.sources.next(now)
        })
    }

    /// The leader lacks this hole, and goes on to its next.
    pub fn go_on(&mut self, peer: ValidatorId) {
        self.searching = Some(peer);
    }

    /// None at the end of the peer's sweep. If that has brought nothing, the next must wait.
    pub fn next_hole(
        &mut self,
        now: Time,
        peer: ValidatorId,
        history: &History,
        gaps: Vec<Range<Reach>>,
    ) -> Option<Hole> {
        let sweep = &mut self.sweeps[peer.index()];
        if sweep.last_gap.is_none()
            && let Some(damage) = history.next_damage(sweep.last_damage)
        {
            sweep.last_damage = Some(damage.point);
            return Some(Hole::Damage(damage));
        }
        let is_left = |gap: &Range<Reach>| sweep.last_gap.is_none_or(|last| gap.start.point < last);
        if let Some(gap) = gaps.into_iter().find(is_left) {
            sweep.last_gap = Some(gap.start.point);
            return Some(Hole::Gap(gap));
        }
        let Sweep { last_damage, last_gap, has_gained } = std::mem::take(sweep);
        if last_damage.or(last_gap).is_some() && !has_gained {
            self.sources.shun(now, peer);
        }
        None
    }

    /// The peer has proved a commit.
    pub fn credit(&mut self, peer: ValidatorId) {
        self.sweeps[peer.index()].has_gained = true;
        self.sources.forgive(peer);
    }
}
