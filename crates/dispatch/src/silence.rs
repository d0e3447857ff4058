//! Tells a validator that has fallen silent from a network that is slow.
//!
//! While a validator owes answers on a stream, it sends pulses. When they stop, the client calls a few other
//! validators. If one of those replies first, the fault is not in this process or on its uplink, and one of the first stands in.
//! A stalled network keeps its pulses, so it gets no copies this way.

use std::time::Duration;

use rand::seq::IteratorRandom;
use switchyard_types::ValidatorId;

use crate::sending::Cause;
use crate::{Dispatcher, Effect};

/// Beyond a round trip. In this time TCP mends the loss of two or three pulses.
const SILENCE_MIN: Duration = Duration::from_millis(120);
/// It outlasts the longest on earth.
const ROUND_TRIP_ASSUMED: Duration = Duration::from_millis(500);
/// Each alarm doubles the silence that a validator is allowed, so a bad uplink causes few.
const ALARMS_MAX: u32 = 5;
/// One alarm is forgotten in each such time without another.
const ALARM_MEMORY: Duration = Duration::from_secs(15);
/// With a third of the validators frozen, fewer than one call in 700 finds no other.
const CALLED_BY_CHANCE: usize = 6;
/// A client that knows the distances also calls so many of the nearest, which reaches beyond a lost region.
const CALLED_NEAREST: usize = 24;
/// A stream's first pulse may have to wait for TCP's handshake and for TLS's.
const OPENING_ROUND_TRIPS: u32 = 4;

#[derive(Default)]
pub(crate) struct Alarms {
    /// How many there were at the last one, and when that was.
    count: u32,
    last_at: Duration,
    /// Since when the validator had been quiet at that one.
    quiet_since: Duration,
}

impl Alarms {
    fn count(&self, now: Duration) -> u32 {
        self.count.saturating_sub(now.saturating_sub(self.last_at).div_duration_f64(ALARM_MEMORY) as u32)
    }
}

impl<T, A> Dispatcher<T, A> {
    /// For a validator on which a free submission waits.
    pub(crate) fn listen(&mut self, now: Duration, validator: ValidatorId) {
        let peer = self.peer(validator);
        let (stream, alarms) = (&peer.stream, peer.alarms.count(now));
        let Some(owes_since) = stream.owes_since() else { return };
        let quiet_since = owes_since.max(peer.heard_at.unwrap_or_default());
        let opening = peer.distance.map(|round_trip| round_trip * OPENING_ROUND_TRIPS);
        let allowed =
            (SILENCE_MIN + stream.round_trip.or(opening).unwrap_or(ROUND_TRIP_ASSUMED)) * (1 << alarms);
        if now < quiet_since.max(peer.alarms.last_at) + allowed {
            return;
        }
        let needs_pulse = stream.round_trip.is_none();
        peer.alarms = Alarms { count: ALARMS_MAX.min(alarms + 1), last_at: now, quiet_since };
        let others = self.whom_to_call(validator);
        self.effects.push_back(Effect::Call { silent: validator, others, needs_pulse, within: 2 * allowed });
    }

    fn whom_to_call(&mut self, silent: ValidatorId) -> Vec<ValidatorId> {
        let others = self.committee.validators().filter(|other| *other != silent);
        let (sound, suspects): (Vec<_>, _) = others.partition(|other| self.is_sound(*other));
        // After an outage all others may still be suspects, since only a preferred validator is probed.
        let mut others = if sound.is_empty() { suspects } else { sound };
        let distance = |other: &ValidatorId| self.peers.get(other)?.distance;
        others.sort_by_cached_key(|other| distance(other).unwrap_or(Duration::MAX));
        let rest = others.split_off(others.iter().map_while(distance).take(CALLED_NEAREST).count());
        others.extend(rest.into_iter().sample(&mut self.chance, CALLED_BY_CHANCE));
        others
    }

    /// The `living` were the first to reply to an [`Effect::Call`]. If `silent` has still not been heard, it is left, and this
    /// returns a time by which it had stopped.
    pub fn on_living(
        &mut self,
        now: Duration,
        silent: ValidatorId,
        living: &[ValidatorId],
    ) -> Option<Duration> {
        let peer = self.peer(silent);
        let quiet_since = peer.alarms.quiet_since;
        if living.is_empty() || peer.heard_at > Some(quiet_since) {
            return None;
        }
        self.silence_at = self.silence_at.max(Some(quiet_since + SILENCE_MIN / 2));
        for &other in living {
            let peer = self.peer(other);
            // They are suspects only if all others are.
            (peer.heard_at, peer.is_suspected) = (Some(now), peer.stream.is_draining);
            peer.forget_failures();
        }
        self.abandon(now, silent, None, Cause::Silent);
        self.silence_at
    }
}
