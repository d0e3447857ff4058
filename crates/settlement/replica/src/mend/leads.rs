//! Which peer chooses where the next patch begins.
//!
//! A liar can choose a place that no honest peer holds. So the peers lead in turn, each for a bounded time, and each goes
//! through all holes by itself. What a peer lacks at another's place never costs it its own lead.

use std::ops::Range;
use std::time::Duration;

use switchyard_store::{History, Point, Reach};
use switchyard_types::{Committee, Time, ValidatorId};

use super::seek::{PLACES_MAX, Seek};
use super::sources::Sources;

/// A lead ends with the first commit or hole after this time.
const LEAD_TIME: Duration = Duration::from_secs(10);

pub(super) enum Hole {
    Damage(Reach),
    Gap(Range<Reach>),
    /// The one in which the peer was naming places when its last lead ended.
    Sought(Seek),
}

/// One peer's way through the holes: damage from the oldest on, and then gaps from the newest back. It goes by places,
/// so that no hole is passed over when others come and go.
#[derive(Clone, Default)]
struct Sweep {
    last_damage: Option<Point>,
    last_gap: Option<Point>,
    adjourned: Option<Seek>,
    has_gained: bool,
}

pub(super) struct Leads {
    pub sources: Sources,
    sweeps: Vec<Sweep>,
    /// The leader, while it has only been found to lack what it was asked for.
    searching: Option<ValidatorId>,
    ends: Time,
    last: ValidatorId,
    /// How often the lead has passed from the last peer to the first.
    pub rounds: u64,
}

impl Leads {
    pub fn new(me: ValidatorId, committee: Committee) -> Self {
        let sweeps = vec![Sweep::default(); committee.numbers()];
        Self {
            sources: Sources::new(me, committee),
            sweeps,
            searching: None,
            ends: Time(0),
            last: me,
            rounds: 0,
        }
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
            let next = self.sources.next(now)?;
            self.rounds += u64::from(next <= std::mem::replace(&mut self.last, next));
            Some(next)
        })
    }

    /// The peer's next lead begins with this question.
    pub fn adjourn(&mut self, seek: Seek) {
        let sweep = &mut self.sweeps[seek.peer.index()];
        sweep.adjourned = Some(Seek { places_left: PLACES_MAX, ..seek });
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
        if let Some(seek) = sweep.adjourned.take() {
            return Some(Hole::Sought(seek));
        }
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
        let Sweep { last_damage, last_gap, has_gained, .. } = std::mem::take(sweep);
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
