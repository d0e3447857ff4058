//! Where the machines stand. Relays and panels are used only where some validators are much closer than others.

use std::time::Duration;

use crate::{Dice, MachineId};

/// Machine `m` stands at site `m % sites`.
#[derive(Clone, Debug)]
pub struct Map {
    /// Between the sites, in milliseconds.
    round_trips: Vec<Vec<u64>>,
}

impl Map {
    pub fn new(round_trips: Vec<Vec<u64>>) -> Self {
        Self { round_trips }
    }

    /// Three or four sites along a line, of which the first two are often close enough to share a panel.
    pub fn draw(dice: &mut Dice) -> Self {
        let places = [0, dice.pick(&[0, 6, 20]), 30 + dice.below(60) as u64, 90 + dice.below(60) as u64];
        let places = &places[..3 + dice.below(2)];
        Self::new(
            places.iter().map(|from| places.iter().map(|to| 1 + from.abs_diff(*to)).collect()).collect(),
        )
    }

    pub fn share_site(&self, one: MachineId, other: MachineId) -> bool {
        one % self.round_trips.len() == other % self.round_trips.len()
    }

    pub fn one_way(&self, from: MachineId, to: MachineId) -> Duration {
        let sites = self.round_trips.len();
        Duration::from_millis(self.round_trips[from % sites][to % sites]) / 2
    }
}
