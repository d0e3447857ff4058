//! A liar that seems remote cannot be told from a remote member, whom the leader should serve. But members stay where
//! they are. So a map shows the least round trips that have been seen, and takes in only the growth that is not the
//! doing of liars.

use std::time::Duration;

use super::bearings::LANDMARKS_MAX;
use crate::*;

/// How far the round trips have grown beyond their least.
pub struct Drift {
    /// By validator: the growth towards more landmarks than can lie. Liars cannot add to an honest validator's.
    each: Vec<Duration>,
    /// What more validators than can lie have drifted.
    common: Duration,
}

impl Drift {
    pub fn measure(committee: Committee, validators: &[ValidatorId], host: &dyn Host) -> Self {
        let landmarks = &validators[..validators.len().min(LANDMARKS_MAX)];
        let lying_landmarks = committee.liars_max() * landmarks.len() / validators.len().max(1);
        let mut each = vec![Duration::ZERO; committee.numbers()];
        for &validator in validators {
            let distances =
                landmarks.iter().filter_map(|&landmark| host.conditions().distance(validator, landmark));
            let growths = distances.map(|Distance { now, least }| now - least);
            each[validator.index()] = largest_but(lying_landmarks, growths.collect());
        }
        Self { common: largest_but(committee.liars_max(), each.clone()), each }
    }

    /// The round trip for the map.
    pub fn believe(&self, distance: Distance) -> Duration {
        distance.now.min(distance.least + self.common)
    }

    /// What the map leaves out of this validator's round trips. It counts against it as a leader or a panel's member.
    pub fn excess(&self, validator: ValidatorId) -> Duration {
        self.each[validator.index()].saturating_sub(self.common)
    }
}

fn largest_but(ignored: usize, mut spans: Vec<Duration>) -> Duration {
    spans.sort_unstable();
    spans.into_iter().nth_back(ignored).unwrap_or_default()
}
