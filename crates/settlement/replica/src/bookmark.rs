//! Where a scrub has got to, so that a restart does not send it back to the beginning.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_store::{Disk, StoreError};
use switchyard_types::{NetworkId, Time};

use crate::slots::{Slots, unless_damaged};

const SLOT_BYTES: usize = 64;
/// A pass that is shorter leaves no file.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// It is never synced. If it is lost, the pass begins again.
pub(crate) struct Bookmark<Place> {
    slots: Slots,
    /// The default is the beginning.
    pub place: Place,
    saved: Place,
    due: Option<Time>,
}

impl<Place: Copy + Default + PartialEq + BorshSerialize + BorshDeserialize> Bookmark<Place> {
    pub fn open(disk: &Arc<dyn Disk>, name: &str, network: &NetworkId) -> Result<Self, StoreError> {
        let slots = Slots::open(disk, name, network, SLOT_BYTES)?;
        let place = unless_damaged(slots.read(0))?.unwrap_or_default();
        Ok(Self { slots, place, saved: place, due: None })
    }

    pub fn move_to(&mut self, now: Time, place: Place) -> Result<(), StoreError> {
        self.place = place;
        if place == Place::default() || now >= *self.due.get_or_insert(now + SAVE_INTERVAL) {
            self.due = None;
            if std::mem::replace(&mut self.saved, place) != place {
                self.slots.write(0, &place)?;
            }
        }
        Ok(())
    }
}
