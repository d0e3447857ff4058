//! Runs the backstop around a module.

use super::Backstop;
use crate::*;

/// A [`Module`] whose step has two halves, between which the backstop can move it to a later round. It must also:
///
/// - let [`holder_of`](super::holder_of) lead the round that opens a turn, and blame that holder for nothing while work is
///   [overdue](Conditions::overdue);
/// - send its proposals with [`send_proposal`](super::send_proposal).
pub trait Steerable: Send + 'static {
    /// Takes note of an event, as [`Module::step`] does. The backstop's own notes come as [`Event::Work`].
    fn take(&mut self, now: Time, event: Event, host: &mut dyn Host) -> Result<(), Misbehaviour>;

    /// Gives up every round before `round`, which opens a turn.
    fn leave_for_turn(&mut self, now: Time, round: Round, host: &mut dyn Host);

    /// Proposes, votes and sets its timers.
    fn act(&mut self, now: Time, host: &mut dyn Host);

    fn status(&self) -> Status;

    /// As [`Module::checkpoint`], with the `summons` anywhere among its votes. [`Start::saved`] comes back without them.
    fn checkpoint(&self, summons: &[Verified<Vote>]) -> Note;

    fn schedule(&self) -> &Schedule;

    fn schedule_mut(&mut self) -> &mut Schedule;
}

struct Wrapped<M> {
    module: M,
    backstop: Backstop,
    /// The anchor's round.
    certified: Round,
}

/// For [`Protocol::start`].
pub fn wrap<M: Steerable>(mut start: Start, new: impl FnOnce(Start) -> M) -> Box<dyn Module> {
    let (backstop, certified) = (Backstop::new(&mut start), start.anchor.round);
    Box::new(Wrapped { module: new(start), backstop, certified })
}

impl<M: Steerable> Module for Wrapped<M> {
    fn step(&mut self, now: Time, mut event: Event, host: &mut dyn Host) -> Result<(), Misbehaviour> {
        let Self { module, backstop, certified } = self;
        match event {
            Event::Note(sender, note) if Backstop::owns(&note) => {
                backstop.on_note(sender, note, host)?;
                event = Event::Work;
            }
            Event::Suspect(leader, reason) if module.status().leader == Some(leader) => {
                backstop.on_suspicion(leader, reason, &mut module.schedule_mut().reputation, host)
            }
            Event::Certified(ref anchor) => *certified = anchor.round,
            _ => {}
        }
        module.take(now, event, host)?;
        let (round, reputation) = (module.status().round, &mut module.schedule_mut().reputation);
        if let Some(opening) = backstop.step(now, round, *certified, reputation, host) {
            module.leave_for_turn(now, opening, host);
        }
        module.act(now, host);
        Ok(())
    }

    fn status(&self) -> Status {
        self.module.status()
    }

    fn checkpoint(&self) -> Note {
        self.module.checkpoint(&self.backstop.summons)
    }

    fn reputation(&self) -> Reputation {
        self.module.schedule().reputation.clone()
    }
}
