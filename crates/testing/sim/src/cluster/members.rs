//! Changes of members: the operators' motions, and what the transport does about them.

use switchyard_engine::Input;
use switchyard_types::{
    Committee, Contact, EpochChain, MemberApplication, MemberOrder, MembershipChange, MembershipMotion,
    Submission, TestKey, ValidatorId,
};

use super::{Cluster, MachineId};

const RETIRED: &str = "its member has retired";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Admit(MachineId),
    Retire(MachineId),
}

impl Change {
    fn member(self) -> ValidatorId {
        let (Self::Admit(machine) | Self::Retire(machine)) = self;
        ValidatorId(machine as u16)
    }

    pub fn applied_to(self, members: Committee) -> Committee {
        let leaver = matches!(self, Self::Retire(_)).then_some(self.member());
        let numbers = members.numbers().max(self.member().index() + 1);
        Committee::without(numbers, members.retired().iter().chain(leaver).collect()).expect("somebody stays")
    }
}

impl Cluster {
    /// The machines of the newest epoch's members.
    pub fn members(&self) -> Vec<MachineId> {
        self.epoch().committee().validators().map(ValidatorId::index).collect()
    }

    pub fn honest_members(&self) -> Vec<MachineId> {
        self.members().into_iter().filter(|&machine| self.is_honest(machine)).collect()
    }

    pub fn has_made(&self, change: Change) -> bool {
        change.applied_to(self.epoch().committee()) == self.epoch().committee()
    }

    /// Signs the motion, with every member's approval.
    pub fn change_order(&mut self, change: Change) -> Submission {
        let (member, keys) =
            (change.member(), self.genesis.test.expect("simulated networks are test networks"));
        let change = match change {
            Change::Retire(_) => MembershipChange::Retire {
                successor: self.epoch().committee().validators().find(|other| *other != member),
            },
            Change::Admit(_) => {
                let (name, address) = (format!("newcomer-{member}"), Some(format!("newcomer-{member}:1")));
                let contact = Contact { peer: address.clone(), api: address, ..Contact::default() };
                let [validator, operator] =
                    [TestKey::Validator, TestKey::Operator].map(|kind| keys.key(kind(member)));
                MembershipChange::Admit(
                    MemberApplication::sign(&self.network_id, name, contact, &validator, &operator).into(),
                )
            }
        };
        let motion = MembershipMotion { number: self.newest().motions, member, change };
        self.order(self.members()[0], MemberOrder::ChangeMembers(self.approved(motion)))
    }

    /// Whether the machine has stopped because its member has retired.
    pub fn is_dismissed(&self, machine: MachineId) -> bool {
        self.machines[machine].failure.as_deref() == Some(RETIRED)
    }

    pub(super) fn stop_if_dismissed(&mut self, machine: MachineId) {
        if !self.is_honest(machine) || !self.process(machine).engine.has_retired() {
            return;
        }
        let (leaver, rest) =
            (self.machines[machine].validator, self.process(machine).pinned.current().clone());
        let dismisses = |peer: &ValidatorId| {
            let process = self.machines[peer.index()].process.as_ref();
            let has_saved = |epochs: &EpochChain| epochs.current().committee().retired().contains(leaver);
            self.network.connects(machine, peer.index())
                && process.is_some_and(|its| {
                    has_saved(its.engine.epochs()) || !self.is_honest(peer.index()) && self.tolerates_lies()
                })
        };
        if rest.committee().validators().filter(dismisses).count() >= rest.quorum() {
            self.stop_by_itself(machine, RETIRED.into());
        }
    }

    /// Follows each handoff that the machine commits.
    pub(super) fn pin_members(&mut self, machine: MachineId) {
        let process = self.process(machine);
        let held = process.engine.epochs().clone();
        if held.current().epoch > process.pinned.current().epoch
            || process.pinned.has_missed_a_recovery_of(&held)
        {
            self.pin(machine, held);
        }
    }

    pub(super) fn learn(&mut self, machine: MachineId, proved: &EpochChain) {
        let mut learnt = self.process(machine).pinned.clone();
        proved
            .handoffs()
            .after(learnt.current().epoch)
            .iter()
            .try_for_each(|handoff| learnt.extend(handoff))
            .ok();
        self.pin(machine, learnt);
    }

    fn pin(&mut self, machine: MachineId, epochs: EpochChain) {
        let before = std::mem::replace(&mut self.process(machine).pinned, epochs.clone());
        if before.current().era() != epochs.current().era() {
            self.give(machine, Input::Proved(epochs.clone().into()));
        }
        if before.current().committee() != epochs.current().committee() {
            self.links_changed();
        }
    }

    /// Whether the two may have this `link`. If it is new, the machine learns of the changes that its peer can prove. A liar
    /// keeps its links when it retires, so that it is the engine which must ignore it.
    pub(super) fn shake_hands(&mut self, machine: MachineId, peer: MachineId, link: u64) -> bool {
        let [me, them] = [machine, peer].map(|end| self.machines[end].validator);
        let pinned = |cluster: &Self, end: MachineId| {
            Some(cluster.machines[end].process.as_ref()?.pinned.current().committee())
        };
        if let [Some(ours), Some(theirs)] = [machine, peer].map(|end| self.machines[end].process.as_ref())
            && let [known, proved] = [ours, theirs].map(|end| end.pinned.current())
            && ours.links[peer] != link
            && known.committee() != proved.committee()
            && me.index() < proved.committee().numbers()
            && !known.committee().retired().contains(them)
        {
            self.learn(machine, &theirs.pinned.clone());
        }
        let accepts = |end, other: ValidatorId| {
            pinned(self, end).is_none_or(|members| {
                members.has(other) || other.index() < members.numbers() && self.witness.faulty.contains(other)
            })
        };
        accepts(machine, them) && accepts(peer, me)
    }
}
