//! Takes processor time from machines, as the other tenants of their hosts do.

use std::time::Duration;

use switchyard_types::Time;

use super::{Cluster, Event, MachineId};
use crate::Dice;
use crate::hardware::Thread;

const THREADS: [Thread; 4] = [Thread::Consensus, Thread::Intake, Thread::Ledger, Thread::Verifier];
/// A tenant keeps a core for up to this long, or a half, a quarter or an eighth of it.
const PAUSE_MAX: Duration = Duration::from_millis(32);
const PAUSE_MEAN: Duration = Duration::from_micros(7_500);
/// An uplink loses so much of what the threads lose. Real machines fall behind only once they lose over half of their time.
const UPLINK_PART: f64 = 0.5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Theft {
    /// The whole machine stops for `pause` in every `period`.
    Stutter { pause: Duration, period: Duration },
    /// Each thread loses its core at random moments, for this share of all time.
    Tenants { share: f64 },
    /// The same, but the uplink stops too, as a tunnel in user space does. In about every other second the share is half as
    /// large again, and in the others it is half as large.
    Bursts { share: f64 },
}

impl Cluster {
    /// Begins, changes or ends the theft from a machine, in a network whose setup names its hardware.
    pub fn rob(&mut self, machine: MachineId, theft: Option<Theft>) {
        assert!(self.is_limited(), "the setup names no hardware");
        let began = self.now();
        self.thefts.insert(machine, theft.map(|theft| (theft, began)));
        let first = match theft {
            Some(Theft::Stutter { period, .. }) => began + self.dice.up_to(period),
            _ => began,
        };
        let line = matches!(theft, Some(Theft::Bursts { .. })).then_some(None);
        for thread in THREADS.map(Some).into_iter().chain(line) {
            self.agenda.at(first, Event::Theft { machine, thread, began });
        }
    }

    pub(super) fn run_theft(&mut self, machine: MachineId, thread: Option<Thread>, began: Time) {
        let (pause, period) = match self.thefts[&machine].filter(|(_, since)| *since == began) {
            None => return,
            Some((Theft::Stutter { pause, period }, _)) => (pause, period),
            Some((Theft::Tenants { share }, _)) => self.draw_pause(share, 1.0),
            Some((Theft::Bursts { share }, _)) => {
                let second = (self.now() - began).as_secs();
                let is_burst = Dice::new(self.setup.seed ^ (machine as u64) << 32 ^ second << 48).percent(50);
                let share = share * if is_burst { 1.5 } else { 0.5 };
                // A host that takes little takes it in short pauses.
                let scale = (share * 2.0).min(1.0);
                self.draw_pause(share.min(0.9) * if thread.is_some() { 1.0 } else { UPLINK_PART }, scale)
            }
        };
        self.agenda.at(self.now() + period, Event::Theft { machine, thread, began });
        match thread {
            _ if !self.machines[machine].is_running() => {}
            Some(thread) => self.stall(machine, thread, pause),
            None => self.stall_uplink(machine, pause),
        }
    }

    /// A pause and the time until the next, which are shorter than usual by the `scale`.
    fn draw_pause(&mut self, share: f64, scale: f64) -> (Duration, Duration) {
        let pause = self.dice.up_to(PAUSE_MAX.mul_f64(scale)) / (1 << self.dice.below(4));
        (pause, pause + self.dice.up_to(PAUSE_MEAN.mul_f64(scale * 2.0 * (1.0 - share) / share)))
    }
}
