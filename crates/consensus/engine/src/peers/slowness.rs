//! Whether this machine is much slower than the others.
//!
//! Each validator judges itself and says so in its heartbeats, so all agree on whom to spare. A liar that calls itself
//! slow only gives up duties which it could have neglected.
//!
//! Late timers alone would mark every busy leader, and a want of cores alone would mark all validators that share one
//! machine. So it takes both (journal/measurements/the-night-on-separate-machines.md).

use std::time::Duration;

use switchyard_protocol::Probation;
use switchyard_types::Time;

use crate::tuning::{SLOW_FIRST, SLOW_MAX, SLOW_STRAIN, SLOW_TRAILING};

/// A thread is starved if it has no core for more than this much of the time in which it has work.
const WAITING_PERCENT_MAX: u32 = 15;
/// A machine has recovered once it is within one part in so many of the limits.
const RECOVERY_PARTS: u32 = 3;

/// Each duration is an average over about a second.
#[derive(Default)]
pub struct Slowness {
    awake: Duration,
    running: Duration,
    strain: Duration,
    trailing: Duration,
    /// A machine that has been relieved looks better, and must not get its duties back at once.
    relief: Probation,
}

fn follow(average: &mut Duration, sample: Duration) {
    *average = (*average * 7 + sample) / 8;
}

impl Slowness {
    /// See [`crate::Input::Processor`].
    pub fn take_sample(&mut self, awake: Duration, running: Duration) {
        follow(&mut self.awake, awake);
        follow(&mut self.running, running);
    }

    /// Call it with each heartbeat: with how late this validator's timers are, how late the median one's, and by how
    /// much it trails the others.
    pub fn judge(&mut self, now: Time, strain: Duration, usual_strain: Duration, trailing: Duration) -> bool {
        follow(&mut self.strain, strain);
        follow(&mut self.trailing, trailing);
        let excess = self.strain.saturating_sub(usual_strain * 2);
        let is_late = |parts| {
            excess > SLOW_STRAIN / parts || !excess.is_zero() && self.trailing > SLOW_TRAILING / parts
        };
        let is_starved = self.awake.saturating_sub(self.running) * 100 > self.awake * WAITING_PERCENT_MAX;
        if is_starved && is_late(1) && self.relief.sight(now, SLOW_FIRST, SLOW_MAX) {
            tracing::warn!("this machine is much slower than the others, so it gives up its duties");
        }
        self.relief.holds(now) && (is_late(RECOVERY_PARTS) || self.trailing > SLOW_TRAILING)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    #[derive(Default)]
    struct Machine(Slowness, Time);

    impl Machine {
        /// The verdict after three seconds in which the thread had a core for `running` ms of every 50.
        fn is_slow(&mut self, running: u64, [strain, usual_strain]: [u64; 2], trailing: u64) -> bool {
            let verdicts = (0..30).map(|_| {
                self.1 = self.1 + ms(100);
                self.0.take_sample(ms(50), ms(running));
                self.0.judge(self.1, ms(strain), ms(usual_strain), ms(trailing))
            });
            Vec::from_iter(verdicts).ends_with(&[true])
        }
    }

    #[test]
    fn only_a_starved_machine_that_is_later_than_the_others_is_slow() {
        assert!(Machine::default().is_slow(30, [6, 1], 0));
        assert!(!Machine::default().is_slow(49, [6, 1], 100), "it is merely busy");
        assert!(!Machine::default().is_slow(30, [6, 5], 100), "all are as late");
    }

    #[test]
    fn a_machine_that_is_somewhat_late_is_slow_from_when_it_trails_until_it_is_prompt() {
        let mut machine = Machine::default();
        assert!(!machine.is_slow(30, [1, 0], 0));
        assert!(machine.is_slow(30, [1, 0], 100));
        assert!(machine.is_slow(30, [1, 0], 0));
        assert!(!machine.is_slow(30, [0, 0], 0));
    }
}
