//! How long this validator has held its blocks, by its own running time.
//!
//! Block time can leap, as when most clocks are wrong together, so it cannot show alone that history is old. Running
//! time comes from the monotonic clock, and leaves out the time between a stop and the next start.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_store::{Disk, StoreError};
use switchyard_types::{Height, NetworkId, Time};

use crate::slots::{Slots, unless_damaged};

const FILE: &str = "tenure";
const SLOT_BYTES: usize = 4096;
const SAMPLES_MAX: usize = 250;
/// The first slot is never synced, so a power cut may tear it. The second is synced this often.
const COPY_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Samples {
    running: Time,
    /// Heights that the log had reached, each with the running time by then. Both ascend.
    reached: Vec<(Height, Time)>,
}

impl Samples {
    fn advance(&mut self, elapsed: Duration, tip: Height) {
        let Self { running, reached } = self;
        *running = *running + elapsed;
        reached.retain(|(height, _)| *height <= tip);
        if reached.last().is_none_or(|(height, _)| *height < tip) {
            reached.push((tip, *running));
        }
        if reached.len() > SAMPLES_MAX {
            // Blocks without a sample count as young as the next, so the one goes whose loss matters least for its age.
            let error = |place: &usize| {
                let (before, after) = (reached[place - 1].1, reached[place + 1].1);
                (after - before).div_duration_f64(*running - before)
            };
            let needless = (1..SAMPLES_MAX).min_by(|a, b| error(a).total_cmp(&error(b)));
            reached.remove(needless.expect("there are many samples"));
        }
    }

    fn age_of(&self, height: Height) -> Duration {
        let sample = self.reached.iter().find(|(reached, _)| *reached >= height);
        sample.map_or(Duration::ZERO, |(_, since)| self.running - *since)
    }
}

/// If its file is lost, every block counts as new.
pub(crate) struct Tenure {
    slots: Slots,
    samples: Samples,
    noted: Option<Time>,
    copied: Time,
}

impl Tenure {
    pub fn open(disk: &Arc<dyn Disk>, network: &NetworkId) -> Result<Self, StoreError> {
        let slots = Slots::open(disk, FILE, network, SLOT_BYTES)?;
        let copy: Samples = unless_damaged(slots.read(1))?.unwrap_or_default();
        let (copied, samples) = (copy.running, unless_damaged(slots.read(0))?.unwrap_or(copy));
        Ok(Self { slots, samples, noted: None, copied })
    }

    pub fn note(&mut self, now: Time, tip: Height) -> Result<(), StoreError> {
        self.samples.advance(now - self.noted.replace(now).unwrap_or(now), tip);
        if self.samples.running - self.copied >= COPY_INTERVAL {
            self.copied = self.samples.running;
            self.slots.write(1, &self.samples)?;
            self.slots.sync()?;
        }
        self.slots.write(0, &self.samples)
    }

    /// The highest block that has been noted.
    pub fn newest(&self) -> Height {
        self.samples.reached.last().map_or(Height(0), |(height, _)| *height)
    }

    /// It has held the block at `height` for at least this long.
    pub fn age_of(&self, height: Height) -> Duration {
        self.samples.age_of(height)
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::encode;

    use super::*;

    #[test]
    fn an_age_is_never_overstated_and_at_most_a_tenth_short() {
        let (mut samples, hour, blocks) = (Samples::default(), Duration::from_secs(3600), 20_000);
        (1..=blocks).for_each(|tip| samples.advance(hour, Height(tip.into())));
        assert!(encode(&samples).len() + crate::slots::SLOT_HEAD_BYTES <= SLOT_BYTES);
        for height in 1..=blocks {
            let (age, true_age) = (samples.age_of(Height(height.into())), hour * (blocks - height));
            assert!(true_age * 9 / 10 <= age && age <= true_age, "block {height}: {age:?} for {true_age:?}");
        }
    }
}
