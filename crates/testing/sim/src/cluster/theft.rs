//! Takes processor time from machines, as the other tenants of their hosts do.

use std::time::Duration;

use switchyard_types::Time;

use super::{Cluster, Event, MachineId};
use crate::hardware::Thread;

const THREADS: [Thread; 4] = [Thread::Consensus, Thread::Intake, Thread::Ledger, Thread::Verifier];
/// A tenant keeps a core for up to this long, or a half, a quarter or an eighth of it.
const PAUSE_MAX: Duration = Duration::from_millis(32);
const PAUSE_MEAN: Duration = Duration::from_micros(7_500);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Theft {
    /// The whole machine stops for `pause` in every `period`.
    Stutter { pause: Duration, period: Duration },
    /// Each thread loses its core at random moments, for this share of all time.
    Tenants { share: f64 },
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
        THREADS.into_iter().for_each(|thread| self.agenda.at(first, Event::Theft { machine, thread, began }));
    }

    pub(super) fn run_theft(&mut self, machine: MachineId, thread: Thread, began: Time) {
        let (pause, period) = match self.thefts[&machine].filter(|(_, since)| *since == began) {
            None => return,
            Some((Theft::Stutter { pause, period }, _)) => (pause, period),
            Some((Theft::Tenants { share }, _)) => {
                let pause = self.dice.up_to(PAUSE_MAX) / (1 << self.dice.below(4));
                (pause, pause + self.dice.up_to(PAUSE_MEAN.mul_f64(2.0 * (1.0 - share) / share)))
            }
        };
        self.agenda.at(self.now() + period, Event::Theft { machine, thread, began });
        if self.machines[machine].is_running() {
            self.stall(machine, thread, pause);
        }
    }
}
