//! Machines that tell the lies of `switchyard-lies`, as the drill's processes do.

use bytes::Bytes;
use switchyard_engine::wire::Message;
use switchyard_lies::{Cast, Envelope, Liar};
use switchyard_types::{FaultModel, TestKey, Time, ValidatorId};

use super::{Cluster, MachineId};
use crate::{Detail, Habit, Kind};

impl Cluster {
    /// Has the machines tell all these kinds of lie together, whenever the fault model allows lies.
    pub fn conspire(&mut self, machines: &[MachineId], kinds: &[Kind]) {
        for &machine in machines {
            self.log(Detail::Events, format_args!("{machine} turns liar: {kinds:?}"));
            self.witness.faulty.insert(self.machines[machine].validator);
            self.machines[machine].schemes = kinds.to_vec();
        }
        for &machine in machines {
            self.start_scheming(machine);
        }
    }

    /// As [`Self::conspire`], with habits in place of kinds.
    pub fn improvise(&mut self, machines: &[MachineId], habits: &[Habit]) {
        machines.iter().for_each(|&machine| self.machines[machine].habits = habits.to_vec());
        self.conspire(machines, &[]);
    }

    pub(super) fn start_scheming(&mut self, machine: MachineId) {
        let (kinds, habits) = (self.machines[machine].schemes.clone(), self.machines[machine].habits.clone());
        if kinds.is_empty() && habits.is_empty() || !self.machines[machine].is_running() {
            return;
        }
        let (me, committee) = (self.machines[machine].validator, self.genesis.committee());
        let keys = self.genesis.test.expect("simulated networks are test networks");
        let honest = switchyard_types::Committee::new(self.setup.validators)
            .validators()
            .filter(|&other| !self.witness.faulty.contains(other))
            .collect();
        let cast = Cast {
            me,
            key_seed: keys.key_seed(TestKey::Validator(me)),
            committee,
            honest,
            keys,
            plot: self.setup.seed,
        };
        let dice = self.dice.fork();
        let process = self.process(machine);
        process.schemer = Some(match process.engine.epochs() {
            epochs if habits.is_empty() => Liar::new(cast, &kinds, epochs, dice),
            epochs => Liar::improvising(cast, &habits, epochs, dice),
        });
        self.wake_by(machine, self.now());
    }

    /// What the machine's engine gets of a frame.
    pub(super) fn scheme_on_receipt(
        &mut self,
        machine: MachineId,
        from: ValidatorId,
        frame: Bytes,
    ) -> Option<Bytes> {
        match self.machines[machine].process.as_mut().and_then(|process| process.schemer.as_mut()) {
            Some(schemer) => schemer.receive(from, &frame),
            None => Some(frame),
        }
    }

    /// The machine's liar, if it is lying now.
    pub(super) fn lying_schemer(&mut self, machine: MachineId) -> Option<&mut Liar> {
        self.process(machine).schemer.as_mut().filter(|schemer| schemer.is_lying)
    }

    /// Follows each flush of the machine's engine.
    pub(super) fn run_schemer(&mut self, machine: MachineId) {
        if self.machines[machine].process.as_ref().is_none_or(|process| process.schemer.is_none()) {
            return;
        }
        let (now, may_lie) = (self.now(), self.tolerates_lies() && !self.liars_rest);
        let process = self.process(machine);
        let clock = process.clock(now);
        let schemer = process.schemer.as_mut().expect("it was there just now");
        schemer.is_lying = may_lie && process.engine.epochs().current().config.model == FaultModel::Byzantine;
        schemer.turn(clock, &process.engine);
        let envelopes: Vec<_> = std::iter::from_fn(|| schemer.take_due()).collect();
        let deadline = schemer.deadline();
        if deadline != Time(u64::MAX) {
            let deadline = process.true_time(deadline);
            self.wake_by(machine, deadline);
        }
        for Envelope { mut to, frame, .. } in envelopes.into_iter().filter(|_| may_lie) {
            to.retain(|peer| self.process(machine).links[peer.index()] != 0);
            match Message::decode(&frame) {
                Ok(message) => to.into_iter().for_each(|peer| self.inject(machine, peer, &message)),
                Err(_) => to.into_iter().for_each(|peer| self.inject_bytes(machine, peer, frame.clone())),
            }
        }
    }
}
