//! Keeps a snapshot while a peer downloads it, and the blocks after it until that peer has fetched them too.
//!
//! A request pins for a while, and the next one renews that. Liars can ask for ever, so a pin ends after some number of later
//! snapshots, or sooner if the log since would take too much room. Only a few snapshots stay beyond their time.

use std::time::Duration;

use switchyard_store::Point;
use switchyard_types::{Height, Time};

use super::Listed;
use crate::Settings;

/// The newest stay, so even if liars pin every snapshot, each lasts this many periods longer.
const SNAPSHOTS_MAX: usize = 3;
/// A pin outlasts at most so many later snapshots.
const LATER_SNAPSHOTS_MAX: usize = 20;
/// And at most so many transfers, which take about 5 GB of log if each has its own signature.
const LATER_TRANSFERS_MAX: u64 = 30_000_000;

/// The genesis or a snapshot, which may have been removed since.
struct Place {
    listed: Listed,
    snapshot_until: Time,
    blocks_until: Time,
}

pub(crate) struct Pins {
    /// Oldest first.
    places: Vec<Place>,
    lifetime: Duration,
    /// As the chores last saw it, since whoever answers peers has no clock.
    pub now: Time,
}

impl Pins {
    pub fn new(places: impl Iterator<Item = Listed>, settings: &Settings) -> Self {
        let mut pins = Self { places: Vec::new(), lifetime: settings.pin_lifetime(), now: Time(0) };
        places.for_each(|listed| pins.add(listed));
        pins
    }

    pub fn add(&mut self, new: Listed) {
        self.places.drain(..self.places.len().saturating_sub(LATER_SNAPSHOTS_MAX));
        self.places.retain(|old| new.transfers.saturating_sub(old.listed.transfers) <= LATER_TRANSFERS_MAX);
        self.places.push(Place { listed: new, snapshot_until: Time(0), blocks_until: Time(0) });
    }

    /// A peer downloads the snapshot at `height`, perhaps from others. It will ask anybody for the blocks after it.
    pub fn note_download(&mut self, height: Height) {
        if let Some(place) = self.places.iter_mut().rfind(|place| place.listed.height <= height) {
            place.blocks_until = self.now + self.lifetime;
            if place.listed.height == height {
                place.snapshot_until = place.blocks_until;
            }
        }
    }

    /// A peer fetches the blocks `after` a point. If those are pinned, the pin follows it.
    pub fn note_fetch(&mut self, after: Point) {
        if self.blocks_from().is_some_and(|pinned| pinned <= after)
            && let Some(place) = self.places.iter_mut().rfind(|place| place.listed.point <= after)
        {
            place.blocks_until = self.now + self.lifetime;
        }
    }

    pub fn blocks_from(&self) -> Option<Point> {
        self.places.iter().find(|place| self.now < place.blocks_until).map(|place| place.listed.point)
    }

    /// Takes the snapshots that must stay out of those that would be `removed`.
    pub fn spare(&self, removed: &mut Vec<Height>) {
        let pinned = self.places.iter().rev().filter(|place| self.now < place.snapshot_until);
        let endangered = pinned.map(|place| place.listed.height).filter(|height| removed.contains(height));
        let spared: Vec<_> = endangered.take(SNAPSHOTS_MAX).collect();
        removed.retain(|height| !spared.contains(height));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pin_outlasts_twenty_snapshots_unless_their_log_would_fill_the_disk() {
        let outlasted = |transfers_between: u64| {
            let nth = |n| Listed { height: Height(n), transfers: n * transfers_between, ..Listed::default() };
            let mut pins = Pins::new([nth(1)].into_iter(), &Settings::default());
            pins.note_download(Height(1));
            let holds_after = |n: &u64| {
                pins.add(nth(*n));
                pins.blocks_from().is_some()
            };
            (2..100).take_while(holds_after).count()
        };
        assert_eq!([250_000, 1_000_000, 4_000_000, 10_000_000].map(outlasted), [20, 20, 7, 3]);
    }
}
