//! The payloads of one author that are known of and not yet rebuilt, and when to ask for each.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_types::{Time, ValidatorId};

use crate::tuning::{RELAY_PATIENCE, SHARD_GRACE, SHARD_PATIENCE};

/// A longer gap is an outage, which catching up mends.
const GAP_MAX: u64 = 64;
/// So much of the share of payloads that had to be repaired is left after each payload.
const KEPT: f32 = 0.875;

#[derive(Clone, Copy)]
pub struct Want {
    /// When a shard last came that it may have been queued behind.
    since: Time,
    /// Who was last asked, and until when it has to answer.
    pub asked: Option<(ValidatorId, Time)>,
    pub attempts: usize,
}

#[derive(Default)]
pub struct Wants {
    by_serial: BTreeMap<u64, Want>,
    /// The newest payloads that are known of, of which a shard has come, and that are whole.
    newest: u64,
    begun: u64,
    whole: u64,
    /// The share of the last payloads that a helper has completed.
    repaired: f32,
    /// The payloads from this one on have come flat. The last shards of such a one may take so long.
    flat_from: Option<u64>,
    pub flat_spread: Duration,
}

impl Wants {
    pub fn after(serial: u64) -> Self {
        Self { newest: serial, ..Self::default() }
    }

    /// No further payload up to `serial` will be wanted.
    pub fn skip_to(&mut self, serial: u64) {
        self.newest = self.newest.max(serial);
    }

    pub fn forget_through(&mut self, serial: u64) {
        while self
            .by_serial
            .first_entry()
            .filter(|first| *first.key() <= serial)
            .map(|first| first.remove())
            .is_some()
        {}
    }

    /// Notes that the payloads up to `serial` have been dispersed, and returns how many of them are new.
    pub fn expect(&mut self, now: Time, serial: u64) -> u32 {
        let unseen = self.newest.max(serial.saturating_sub(GAP_MAX))..serial;
        let want = Want { since: now, asked: None, attempts: 0 };
        self.by_serial.extend(unseen.clone().map(|before| (before + 1, want)));
        self.skip_to(serial);
        while self.by_serial.len() > GAP_MAX as usize {
            self.by_serial.pop_first();
        }
        unseen.count() as u32
    }

    /// Shards queue behind each other, so while they keep coming no later payload is overdue. One that has been
    /// overtaken shows no queue, and a trickle of such shards must not put off the asking.
    pub fn note_shard(&mut self, now: Time, serial: u64, is_flat: bool) {
        if serial >= self.begun {
            self.flat_from = self.flat_from.filter(|_| is_flat || serial == self.begun);
            self.begun = serial;
            self.by_serial.range_mut(serial..).for_each(|(_, want)| want.since = now);
        }
        if is_flat {
            self.flat_from = Some(self.flat_from.map_or(serial, |first| first.min(serial)));
        }
    }

    pub fn note_whole(&mut self, serial: u64, is_repair: bool) {
        self.by_serial.remove(&serial);
        self.whole = self.whole.max(serial);
        self.repaired = self.repaired * KEPT + f32::from(is_repair) * (1.0 - KEPT);
    }

    pub fn is_mostly_repaired(&self) -> bool {
        self.repaired > 0.5
    }

    pub fn helper(&self, serial: u64) -> Option<ValidatorId> {
        self.by_serial.get(&serial)?.asked.map(|(helper, _)| helper)
    }

    /// Asking for shards that are only late would load those that are too busy already. So the wait is the shorter, the
    /// better other payloads show that these are lost.
    fn due_of(&self, serial: u64, want: &Want, reserve: Duration) -> Time {
        let patience = match () {
            () if self.flat_from.is_some_and(|first| serial >= first) => self.flat_spread + RELAY_PATIENCE,
            () if serial < self.whole
                || self.repaired > 0.25 && serial <= self.begun
                || self.is_mostly_repaired() =>
            {
                SHARD_GRACE
            }
            () if serial < self.begun => RELAY_PATIENCE,
            () => SHARD_PATIENCE,
        };
        // The relays have time to draw on their reserves first.
        want.asked.map_or(want.since + reserve * 2 + patience, |(_, until)| until)
    }

    /// The relays wait as long as `reserve` before they draw on theirs.
    pub fn due(&self, reserve: Duration) -> Option<Time> {
        self.by_serial.iter().map(|(&serial, want)| self.due_of(serial, want, reserve)).min()
    }

    /// Takes out those that are due. The caller puts back the ones for which it asks again.
    pub fn take_due(&mut self, now: Time, reserve: Duration) -> Vec<(u64, Want)> {
        let due = self.by_serial.iter().filter(|&(&serial, want)| self.due_of(serial, want, reserve) <= now);
        let due = Vec::from_iter(due.map(|(serial, want)| (*serial, *want)));
        due.iter().for_each(|(serial, _)| _ = self.by_serial.remove(serial));
        due
    }

    pub fn note_asked(&mut self, serial: u64, want: Want, turn: usize, asked: (ValidatorId, Time)) {
        self.by_serial.insert(serial, Want { asked: Some(asked), attempts: turn + 1, ..want });
    }
}
