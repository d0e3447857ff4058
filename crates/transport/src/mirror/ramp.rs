//! When a link's mirror may start. Mirroring triples the traffic, and nothing tells whether a path has the
//! room but trying. So links start a few at a time, stop at the first sign of congestion, and try ever more
//! rarely. All times are in readings.

use switchyard_types::ValidatorId;

/// A sender's links, and a receiver's, start in this many steps.
const STEPS: u32 = 8;
const REST_MIN: u32 = 10;
const REST_MAX: u32 = 1_200;
/// After mirroring for this long without congestion, the next rest is short again.
const FORGIVEN: u32 = 240;

/// A pause after congestion, four times as long after each relapse.
pub(super) struct Rest {
    length_min: u32,
    length: u32,
    /// Since the last sign of congestion.
    calm: u32,
}

impl Rest {
    pub fn new(length_min: u32) -> Self {
        Self { length_min, length: 0, calm: 0 }
    }

    /// Whether it is over. A `relapse` is congestion that came while mirroring.
    pub fn advance(&mut self, congested: bool, relapse: bool) -> bool {
        if relapse {
            self.length = (4 * self.length).clamp(self.length_min, REST_MAX);
        } else if self.calm >= self.length + FORGIVEN {
            self.length = 0;
        }
        self.calm = if congested { 0 } else { self.calm.saturating_add(1) };
        self.calm > self.length
    }
}

pub(super) struct Ramp {
    step: u32,
    rest: Rest,
    /// Since it could have started.
    ready: u32,
}

impl Ramp {
    pub fn new(from: ValidatorId, to: ValidatorId) -> Self {
        Self { step: (u32::from(from.0) + u32::from(to.0)) % STEPS, rest: Rest::new(REST_MIN), ready: 0 }
    }

    /// Whether to mirror until the next reading.
    pub fn advance(&mut self, wanted: bool, congested: bool) -> bool {
        let rested = self.rest.advance(congested, congested && self.ready > self.step);
        self.ready = if wanted && rested { self.ready.saturating_add(1) } else { 0 };
        self.ready > self.step
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn readings_until_on(ramp: &mut Ramp) -> u32 {
        (0..).find(|_| ramp.advance(true, false)).unwrap()
    }

    #[test]
    fn links_start_one_step_after_another() {
        let waits = [1, 2, 3, 8].map(|to| readings_until_on(&mut Ramp::new(ValidatorId(0), ValidatorId(to))));
        assert_eq!(waits, [1, 2, 3, 0]);
    }

    #[test]
    fn congestion_before_the_start_only_puts_it_off() {
        let mut ramp = Ramp::new(ValidatorId(0), ValidatorId(2));
        assert!(!ramp.advance(true, false) && !ramp.advance(true, true));
        assert_eq!(readings_until_on(&mut ramp), 2);
    }

    #[test]
    fn each_spell_of_congestion_lengthens_the_rest_until_it_is_forgiven() {
        let mut ramp = Ramp::new(ValidatorId(3), ValidatorId(5));
        let mut rest_after = |calm| {
            (0..calm).for_each(|_| assert!(ramp.advance(true, false)));
            (0..3).for_each(|_| assert!(!ramp.advance(true, true)));
            readings_until_on(&mut ramp)
        };
        assert_eq!([1, 1, 1, FORGIVEN + 1].map(&mut rest_after), [10, 40, 160, 10]);
        assert_eq!((0..20).map(|_| rest_after(1)).max(), Some(REST_MAX));
    }
}
