//! From one engine's output to another's input.

use std::time::Duration;

use bytes::Bytes;
use switchyard_engine::wire::{Lane, Message};
use switchyard_engine::{Dispersal, Input, Recipient};
use switchyard_types::{Committee, FaultModel, SEAL, Time, ValidatorId};

use super::{Cluster, Event, Job, MachineId};
use crate::liars::Pen;
use crate::network::Label;
use crate::trace::Brief;
use crate::{Detail, Topic, Violation};

impl Cluster {
    pub(super) fn send(&mut self, machine: MachineId, to: Recipient, lane: Lane, frame: Bytes) {
        let message = Message::decode(&frame).expect("the engine's own frames decode");
        let sender = &self.machines[machine];
        let (validator, lies) =
            (sender.validator, sender.liar.is_some() && !self.liars_rest && self.may_lie(&message));
        let verdict = self.witness.saw_sent(validator, &sender.saved, &message);
        if !lies {
            self.log_sent(machine, to, &message);
        }
        self.enforce(machine, verdict);
        if frame.len() > lane.frame_bytes_among(self.genesis.committee()) {
            self.enforce(machine, Err(Violation::OversizeFrame { bytes: frame.len() }));
        }
        self.overheard.saw_sent(self.agenda.now(), validator, &message);
        if let Some(schemer) = self.lying_schemer(machine) {
            return schemer.send(to, &frame);
        }
        let (label, validators) = (Label { lane, ..Label::of(&message) }, self.setup.validators as u16);
        let peers = match to {
            Recipient::One(ValidatorId(peer)) => peer..peer + 1,
            Recipient::Others => 0..validators,
        };
        for peer in peers.map(ValidatorId) {
            // A machine has no link to itself.
            if self.process(machine).links[peer.index()] == 0 {
                continue;
            }
            if lies {
                self.lie(machine, peer, message.clone());
            } else {
                self.transmit(machine, peer, label, &frame);
            }
        }
    }

    /// The checks and the lies see a payload as the messages that it holds.
    pub(super) fn disperse(&mut self, machine: MachineId, dispersal: &Dispersal) {
        let (validator, messages) =
            (dispersal.label.author, || dispersal.payload.messages(dispersal.label.epoch));
        self.overheard.saw_dispersed(&dispersal.payload);
        let mut lies = false;
        for message in messages() {
            let verdict = self.witness.saw_sent(validator, &self.machines[machine].saved, &message);
            self.enforce(machine, verdict);
            self.overheard.saw_sent(self.agenda.now(), validator, &message);
            self.log_sent(machine, Recipient::Others, &message);
            lies = self.machines[machine].liar.is_some() && !self.liars_rest && self.may_lie(&message);
        }
        if let Some(schemer) = self.lying_schemer(machine) {
            return schemer.disperse(dispersal);
        }
        if !lies {
            return dispersal
                .sends()
                .for_each(|(to, frame)| self.send(machine, Recipient::One(to), Lane::Shards, frame.clone()));
        }
        let mut liar = self.machines[machine].liar.take().expect("only a liar lies");
        let (network, committee, mut pen) = (self.network_id, self.epoch().committee(), self.pen(machine));
        let version =
            |to| (to, Duration::ZERO, messages().flat_map(|inner| liar(&mut pen, to, inner)).collect());
        let versions = committee.validators().filter(|&to| to != validator).map(version).collect();
        for (to, _, messages) in switchyard_lies::redisperse(dispersal, &network, pen.key, versions) {
            messages.iter().for_each(|message| self.inject(machine, to, message));
        }
        self.machines[machine].liar = Some(liar);
    }

    /// Sends what the machine's engine never would. Its validator counts as faulty from now on.
    pub fn inject(&mut self, machine: MachineId, to: ValidatorId, message: &Message) {
        self.witness.faulty.insert(self.machines[machine].validator);
        self.log_sent(machine, Recipient::One(to), message);
        let (lane, frame) = (message.lane(), message.encode());
        if frame.len() <= lane.frame_bytes_among(self.genesis.committee()) {
            self.transmit(machine, to, Label::of(message), &frame);
        }
    }

    /// As [`Self::inject`], for bytes that need not decode.
    pub fn inject_bytes(&mut self, machine: MachineId, to: ValidatorId, frame: Bytes) {
        self.witness.faulty.insert(self.machines[machine].validator);
        self.transmit(
            machine,
            to,
            Label { lane: Lane::Bulk, topic: Topic::Other, step: None, signatures: 0 },
            &frame,
        );
    }

    /// Signs with the machine's key.
    pub fn pen(&mut self, machine: MachineId) -> Pen<'_> {
        let machine = &self.machines[machine];
        let (epochs, overheard) = (self.witness.chain.epochs(), &self.overheard);
        let leader = machine.process.as_ref().and_then(|process| process.engine.leader());
        Pen { me: machine.validator, leader, key: &machine.key, epochs, overheard, dice: &mut self.dice }
    }

    /// Whether the newest epoch is Byzantine. Members may turn liar as soon as the switch to it is final, even
    /// towards validators that are still in the crash epoch before it.
    pub fn tolerates_lies(&self) -> bool {
        self.epoch().config.model == FaultModel::Byzantine
    }

    fn may_lie(&self, message: &Message) -> bool {
        let is_byzantine = |epoch| {
            self.witness.chain.epochs().signers(epoch).is_ok_and(|its| its.model == FaultModel::Byzantine)
        };
        self.tolerates_lies()
            || matches!(*message, Message::Vote { epoch, .. } | Message::Note { epoch, .. } if is_byzantine(epoch))
    }

    fn lie(&mut self, machine: MachineId, to: ValidatorId, mut truth: Message) {
        if let (true, Message::Heartbeat(heartbeat)) = (self.machines[machine].is_ambitious, &mut truth) {
            heartbeat.ping.iter_mut().for_each(|ping| ping.distances.fill(Some(0)));
        }
        let mut liar = self.machines[machine].liar.take().expect("only a liar lies");
        let mut pen = self.pen(machine);
        let lies = match truth {
            // Those who ask for its shards would get the truth.
            Message::Shard(shard) if shard.label.author == pen.me => Vec::new(),
            _ => liar(&mut pen, to, truth),
        };
        for message in lies {
            self.inject(machine, to, &message);
        }
        self.machines[machine].liar = Some(liar);
    }

    fn transmit(&mut self, machine: MachineId, to: ValidatorId, label: Label, frame: &Bytes) {
        for to in self.machines_of(to) {
            match self.is_limited() {
                true => self.queue_frame(machine, to, label, frame),
                false => self.launch(self.now(), (machine, to), label, frame, Duration::ZERO),
            }
        }
    }

    /// Puts a frame on its way at the time when it `leaves`.
    pub(super) fn launch(
        &mut self,
        leaves: Time,
        (machine, to): (MachineId, MachineId),
        label: Label,
        frame: &Bytes,
        cost: Duration,
    ) {
        let from = self.machines[machine].validator;
        for arrival in self.network.arrivals(leaves, (machine, to), label).into_iter().flatten() {
            self.agenda.at(arrival, Event::Frame { from, to, frame: frame.clone(), cost });
        }
    }

    pub(super) fn deliver(&mut self, from: ValidatorId, to: MachineId, mut frame: Bytes) {
        if self.trace.as_ref().is_some_and(|trace| trace.shows(Detail::Everything))
            && let Ok(message) = Message::decode(&frame)
        {
            self.log(Detail::Everything, format_args!("{to} gets from {from}: {}", Brief(&message)));
        }
        if !self.is_honest(to)
            && let Ok(message) = Message::decode(&frame)
        {
            let Some(heeded) = self.heed(to, message) else { return };
            frame = heeded.encode();
        }
        if let Some(frame) = self.scheme_on_receipt(to, from, frame) {
            self.give(to, Input::Frame { from, frame });
        }
    }

    /// Takes out what a liar would rather not know. A twin would never vote if it heard of the other's mark.
    fn heed(&self, liar: MachineId, mut message: Message) -> Option<Message> {
        let ignores_locks = self.machines[liar].ignores_locks && !self.liars_rest && self.may_lie(&message);
        match &mut message {
            Message::Report(report) => report.your_mark = None,
            Message::Note { note, .. } if ignores_locks => note.quorums.clear(),
            Message::Vote { statement, .. } if ignores_locks && statement.slot.kind != SEAL => return None,
            _ => {}
        }
        Some(message)
    }

    /// Every transport soon finds out what has changed.
    pub(super) fn links_changed(&mut self) {
        for machine in 0..self.machines.len() {
            let noticed = self.now() + self.dice.tail(self.setup.delay_max * 8);
            self.schedule(machine, noticed, Job::Links);
        }
    }

    pub(super) fn update_links(&mut self, machine: MachineId) {
        let me = self.machines[machine].validator;
        for peer in Committee::new(self.setup.validators).validators().filter(|&peer| peer != me) {
            let reachable =
                |&end: &MachineId| self.machines[end].is_running() && self.network.connects(machine, end);
            let link: u64 = self.machines_of(peer).filter(reachable).map(|end| self.machines[end].life).sum();
            let is_possible = link == self.process(machine).links[peer.index()]
                || self.machines_of(peer).any(|end| self.network.passes_handshakes(machine, end));
            let link = if link != 0 && is_possible && self.shake_hands(machine, peer.index(), link) {
                link
            } else {
                0
            };
            let before = std::mem::replace(&mut self.process(machine).links[peer.index()], link);
            if link != before && before != 0 {
                self.drop_queued_frames(machine, peer);
                self.give(machine, Input::Link { peer, wire: None });
            }
            if link != before && link != 0 {
                let wire =
                    self.machines[machine].release.wire.agree(self.machines[peer.index()].release.wire);
                self.give(machine, Input::Link { peer, wire });
            }
        }
    }

    fn machines_of(&self, validator: ValidatorId) -> impl Iterator<Item = MachineId> + use<> {
        let twin = (self.setup.validators..self.machines.len())
            .find(|&twin| self.machines[twin].validator == validator);
        std::iter::once(validator.index()).chain(twin)
    }

    fn log_sent(&mut self, machine: MachineId, to: Recipient, message: &Message) {
        let detail = if matches!(message, Message::Heartbeat(_) | Message::Pong { .. }) {
            Detail::Everything
        } else {
            Detail::Messages
        };
        match to {
            Recipient::One(to) => self.log(detail, format_args!("{machine} > {to}: {}", Brief(message))),
            Recipient::Others => self.log(detail, format_args!("{machine} > all: {}", Brief(message))),
        }
    }
}
