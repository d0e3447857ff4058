//! Keeps a snapshot while a peer downloads it, and the blocks after it until that peer has fetched them too.
//!
//! A request pins for a while, and the next one renews that. Liars can ask for ever, so nothing stays pinned once the chain
//! has grown by [`Settings::kept_span`], and only a few snapshots stay beyond their time.

use std::time::Duration;

use switchyard_store::Point;
use switchyard_types::*;

use super::Listed;
use crate::Settings;

/// The newest stay, so even if liars pin every snapshot, each lasts this many periods longer.
const SNAPSHOTS_MAX: usize = 3;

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
        places.for_each(|listed| pins.add(listed, settings));
        pins
    }

    pub fn add(&mut self, new: Listed, settings: &Settings) {
        self.places.retain(|old| new.transfers.saturating_sub(old.listed.transfers) <= settings.kept_span());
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
