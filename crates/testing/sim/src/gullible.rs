//! Protocols that never hear that their leader is late. That is what a liar gains by fooling the core's deadline, in
//! whatever way. Only the backstop can then remove a leader that censors.

use switchyard_protocol::*;

struct Gullible(Box<dyn Module>);

impl Module for Gullible {
    fn step(&mut self, now: Time, event: Event, host: &mut dyn Host) -> Result<(), Misbehaviour> {
        // The module still takes a step, since the backstop looks at its clock on every event.
        let is_late = matches!(event, Event::Suspect(_, Reason::Late));
        self.0.step(now, if is_late { Event::Work } else { event }, host)
    }

    fn status(&self) -> Status {
        self.0.status()
    }

    fn checkpoint(&self) -> Note {
        self.0.checkpoint()
    }

    fn reputation(&self) -> Reputation {
        self.0.reputation()
    }
}

fn start<const PLACE: usize>(start: Start) -> Box<dyn Module> {
    Box::new(Gullible((switchyard_modules::all()[PLACE].start)(start)))
}

/// All the protocols, with the Byzantine ones made gullible.
pub fn protocols() -> Vec<Protocol> {
    // A protocol is started through a plain function, which can capture nothing.
    let starts = [start::<0>, start::<1>, start::<2>, start::<3>, start::<4>, start::<5>];
    let fool = |(place, protocol): (usize, Protocol)| match protocol.model {
        FaultModel::Byzantine => Protocol { start: starts[place], ..protocol },
        FaultModel::Crash => protocol,
    };
    switchyard_modules::all().into_iter().enumerate().map(fool).collect()
}
