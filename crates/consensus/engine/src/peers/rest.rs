//! Heartbeats are rarer between the followers of a network that has long been idle, where they would be nearly all its work.
//!
//! A validator that rests says so after each heartbeat. It leaves some out only for a peer that rests too, and only if neither leads.
//! That peer goes on counting it as heard, so nothing else needs to know. Any news ends the rest, and a heartbeat without
//! that word has the peer send all of them again. See journal/decisions/the-fixed-cost.md.

use std::time::Duration;

use switchyard_types::{Time, ValidatorId, ValidatorSet};

use super::{Peers, heartbeat_interval};
use crate::tuning::DISTANCE_ALLOWED;
use crate::wire::Position;

/// Heartbeats cost a smaller network little.
const VALIDATORS_MIN: usize = 17;
const IDLE_MIN: Duration = Duration::from_secs(10);
/// One heartbeat in so many is sent. With fewer, the links would need keepalives.
const BEATS_PER_HEARTBEAT: u32 = 4;
/// So every peer has been told that this validator rests, although some heartbeats are lost.
const BEATS_OF_NOTICE: u32 = 2 * BEATS_PER_HEARTBEAT;
/// A ping and its pong cost more than a heartbeat.
const BEATS_PER_PING: u32 = 12 * BEATS_PER_HEARTBEAT;

/// What must stay the same for a validator to rest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Scene {
    pub position: Position,
    pub leader: ValidatorId,
    pub voters: ValidatorSet,
}

#[derive(Default)]
pub struct Rest {
    /// The last scene, and since when it has lasted.
    scene: Option<(Scene, Time)>,
    /// How many beats this rest has lasted.
    beats: u32,
    /// When this validator last rested.
    rested: Option<Time>,
}

impl Rest {
    pub fn is_on(&self) -> bool {
        self.beats > 0
    }

    pub fn allows_ping(&self) -> bool {
        self.beats.is_multiple_of(BEATS_PER_PING)
    }
}

impl Peers {
    /// Call it with each beat, with no `scene` if this validator has work or news. Returns the peers that are owed a heartbeat.
    pub fn beat(&mut self, now: Time, scene: Option<Scene>) -> ValidatorSet {
        let (rest, is_large) = (&mut self.rest, self.committee.size() >= VALIDATORS_MIN);
        let since = rest.scene.filter(|(last, _)| Some(*last) == scene).map_or(now, |(_, since)| since);
        rest.scene = scene.map(|scene| (scene, since));
        let leader = scene.filter(|_| is_large && now - since >= IDLE_MIN).map(|scene| scene.leader);
        let leader = leader.filter(|leader| *leader != self.me);
        rest.beats = leader.map_or(0, |_| rest.beats.wrapping_add(1));
        rest.rested = leader.map(|_| now).or(rest.rested);
        if rest.beats < BEATS_OF_NOTICE || rest.beats.is_multiple_of(BEATS_PER_HEARTBEAT) {
            return self.linked();
        }
        self.linked().iter().filter(|&peer| Some(peer) == leader || !self[peer].rests).collect()
    }

    pub fn take_rest(&mut self, now: Time, peer: ValidatorId) {
        (self[peer].rests, self[peer].rested) = (true, Some(now));
    }

    /// Counts as heard the peers that may be leaving heartbeats out, until they must have noticed the end of this
    /// validator's rest. One of their heartbeats may be lost. A `leader` never leaves any out.
    pub fn excuse_resting(&mut self, now: Time, leader: Option<ValidatorId>) {
        let interval = heartbeat_interval(self.committee);
        let Some(rested) = self.rest.rested else { return };
        for peer in self.others().filter(|peer| Some(*peer) != leader) {
            let may_skip = now - rested <= 3 * interval + self.distance(peer).min(DISTANCE_ALLOWED);
            if may_skip
                && self[peer].rested.is_some_and(|said| now - said < 2 * BEATS_PER_HEARTBEAT * interval)
            {
                self.hear(now, peer);
            }
        }
    }
}
