//! Two liars can say that they are next to each other, although an ocean lies between them. Others give them away: the
//! two are at least as far apart as their round trips to any third validator differ.

use std::time::Duration;

use crate::*;

/// A larger network has a sample of landmarks, with about the same share of liars.
pub const LANDMARKS_MAX: usize = 64;

pub struct Bearings {
    /// By validator: its round trip to each landmark, in microseconds.
    round_trips: Vec<[u32; LANDMARKS_MAX]>,
    liars_max: usize,
}

impl Bearings {
    pub fn take(
        committee: Committee,
        validators: &[ValidatorId],
        distance: impl Fn(ValidatorId, ValidatorId) -> Duration,
    ) -> Self {
        let landmarks = &validators[..validators.len().min(LANDMARKS_MAX)];
        let mut round_trips = vec![[0; LANDMARKS_MAX]; committee.numbers()];
        for validator in validators {
            for (round_trip, landmark) in round_trips[validator.index()].iter_mut().zip(landmarks) {
                *round_trip = distance(*validator, *landmark).as_micros() as u32;
            }
        }
        Self { round_trips, liars_max: committee.liars_max() * landmarks.len() / validators.len() }
    }

    /// The `stated` round trip, or the longer one that more landmarks show than can lie.
    pub fn correct(&self, one: ValidatorId, other: ValidatorId, stated: Duration) -> Duration {
        let [these, those] = [one, other].map(|validator| &self.round_trips[validator.index()]);
        let mut gaps: [_; LANDMARKS_MAX] = std::array::from_fn(|at| these[at].abs_diff(those[at]));
        let stated_us = stated.as_micros() as u32;
        if gaps.iter().filter(|gap| **gap > stated_us).count() <= self.liars_max {
            return stated;
        }
        Duration::from_micros((*gaps.select_nth_unstable(LANDMARKS_MAX - 1 - self.liars_max).1).into())
    }
}
