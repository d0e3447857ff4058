//! Whether this machine is much slower than the others.
//!
//! Each validator judges itself and says so in its heartbeats, so all agree on whom to spare. A liar that calls itself
//! slow only gives up duties which it could have neglected.
//!
//! Late timers alone would mark every busy leader, and a want of cores alone would mark all validators that share one
//! machine. So it takes both (journal/the-night-on-separate-machines.md).

use std::time::Duration;

use switchyard_protocol::Probation;
use switchyard_types::Time;

use crate::tuning::{SLOW_FIRST, SLOW_MAX, SLOW_OFFICE_SLACK, SLOW_STRAIN_SLACK};

/// A thread is starved if it has no core for more than this much of the time in which it has work.
const WAITING_PERCENT_MAX: u32 = 15;

/// Each duration is an average over about a second.
#[derive(Default)]
pub struct Slowness {
    awake: Duration,
    running: Duration,
    strain: Duration,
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

    /// Call it with each heartbeat, with how late this validator's timers are, and how late the median one's.
    pub fn judge(&mut self, now: Time, strain: Duration, usual_strain: Duration, is_in_office: bool) -> bool {
        follow(&mut self.strain, strain);
        let is_starved = self.awake.saturating_sub(self.running) * 100 > self.awake * WAITING_PERCENT_MAX;
        let slack = if is_in_office { SLOW_OFFICE_SLACK } else { SLOW_STRAIN_SLACK };
        if is_starved
            && self.strain > usual_strain * 2 + slack
            && self.relief.sight(now, SLOW_FIRST, SLOW_MAX)
        {
            tracing::warn!(late = ?self.strain, "this machine is much slower than the others, so it gives up its duties");
        }
        self.relief.holds(now) && self.strain > usual_strain
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    /// The verdict after three seconds in which the thread had a core for `running_ms` of every 50.
    fn verdict(running_ms: u64, strain_ms: u64, usual_strain_ms: u64, is_in_office: bool) -> bool {
        let mut slowness = Slowness::default();
        (1..=30).fold(false, |_, beat| {
            slowness.take_sample(ms(50), ms(running_ms));
            slowness.judge(Time(0) + ms(100 * beat), ms(strain_ms), ms(usual_strain_ms), is_in_office)
        })
    }

    #[test]
    fn only_a_starved_machine_that_is_later_than_the_others_is_slow() {
        assert!(verdict(30, 6, 1, false));
        assert!(!verdict(49, 6, 1, false), "it is merely busy");
        assert!(!verdict(30, 6, 5, false), "all are as late");
    }

    #[test]
    fn one_that_is_in_office_may_be_later() {
        assert!(verdict(30, 2, 0, false) && !verdict(30, 2, 0, true));
        assert!(verdict(30, 4, 0, true));
    }
}
