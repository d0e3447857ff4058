//! Modules joined by a network that loses what a scenario tells it to.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use switchyard_protocol::*;
use switchyard_types::SEAL;

use crate::world::{Content, Packet, World};

const TICK: Duration = Duration::from_millis(10);
const WORK_INTERVAL: Duration = Duration::from_millis(50);

struct Validator {
    module: Box<dyn Module>,
    saved: Option<Note>,
    tally: HashMap<Statement, BTreeMap<ValidatorId, Verified<Vote>>>,
}

pub struct Network {
    pub world: World,
    /// Every packet sent, lost or not.
    pub sent: Vec<Packet>,
    protocol: Protocol,
    validators: Vec<Validator>,
    now: Time,
    loses: Box<dyn Fn(&Packet) -> bool>,
    /// The newest certified proposal. Every other must be its ancestor.
    tip: Anchor,
}

impl Network {
    pub fn new(protocol: Protocol, size: usize) -> Self {
        let world = World::new(protocol, size);
        let (tip, loses) = (world.epoch.origin(), Box::new(|_: &Packet| false));
        let mut network =
            Self { world, sent: vec![], protocol, validators: vec![], now: Time(0), loses, tip };
        network.validators = (0..size).map(|index| network.start(index, None)).collect();
        network.settle();
        network
    }

    fn start(&mut self, index: usize, saved: Option<Note>) -> Validator {
        self.start_with(index, saved, Reputation::new(self.world.epoch.committee()))
    }

    fn start_with(&mut self, index: usize, saved: Option<Note>, reputation: Reputation) -> Validator {
        let core = &mut self.world.cores[index];
        core.events = [Event::Timer].into();
        let module = (self.protocol.start)(Start {
            now: self.now,
            me: ValidatorId(index as u16),
            committee: self.world.epoch.committee(),
            first_leader: ValidatorId(0),
            succession: self.world.epoch.committee().validators().collect(),
            origin: self.world.epoch.id,
            anchor: core.anchor.clone(),
            saved: saved.clone(),
            reported: Vec::new(),
            reputation,
            seed: index as u64,
        });
        Validator { module, saved, tally: HashMap::new() }
    }

    /// A fresh chain, whose modules get the old ones' reputations.
    pub fn next_epoch(self) -> Self {
        let reputations = self.validators.iter().map(|validator| validator.module.reputation());
        let mut next = Self::new(self.protocol, self.validators.len());
        (next.now, next.world.round_trip_ms) = (self.now, self.world.round_trip_ms);
        next.validators = reputations
            .enumerate()
            .map(|(index, reputation)| next.start_with(index, None, reputation))
            .collect();
        next
    }

    pub fn restart(&mut self, index: usize) {
        self.validators[index] = self.start(index, self.validators[index].saved.clone());
        self.settle();
    }

    /// Restarts a validator whose checkpoint has `quorum` as its lock.
    pub fn restart_with(&mut self, index: usize, quorum: Verified<Quorum>) {
        self.validators[index].saved.as_mut().expect("it has saved something").quorums = vec![quorum];
        self.restart(index);
    }

    /// Restarts a validator whose checkpoint has only its first `count` votes.
    pub fn restart_with_votes(&mut self, index: usize, count: usize) {
        self.validators[index].saved.as_mut().expect("it has saved something").votes.truncate(count);
        self.restart(index);
    }

    pub fn lose(&mut self, loses: impl Fn(&Packet) -> bool + 'static) {
        self.loses = Box::new(loses);
    }

    pub fn cut_off(&mut self, validators: &[usize]) {
        let cut = validators.to_vec();
        self.lose(move |packet| cut.contains(&packet.from) != cut.contains(&packet.to));
    }

    pub fn heal(&mut self) {
        self.lose(|_| false);
    }

    /// Delivers these of the packets sent so far, lost or not.
    pub fn deliver_lost(&mut self, wanted: impl Fn(&Packet) -> bool) {
        self.sent.clone().into_iter().filter(wanted).for_each(|packet| self.deliver(packet));
        self.settle();
    }

    /// Adds work for `count` more proposals than are certified.
    pub fn submit(&mut self, count: u64) {
        self.world.work_until = Sequence(self.tip.sequence.0 + count);
        self.world.cores.iter_mut().for_each(|core| core.events.push_back(Event::Work));
        self.settle();
    }

    pub fn suspect(&mut self, leader: usize, by: impl IntoIterator<Item = usize>) {
        for index in by {
            self.world.cores[index]
                .events
                .push_back(Event::Suspect(ValidatorId(leader as u16), Reason::Late));
        }
        self.settle();
    }

    /// Hands a validator the newest certificate.
    pub fn catch_up(&mut self, index: usize) {
        self.certify(index, self.tip.clone());
        self.settle();
    }

    pub fn run(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        while self.now < end {
            self.now = self.now + TICK;
            if self.now.0.is_multiple_of(WORK_INTERVAL.as_micros() as u64) {
                self.world.cores.iter_mut().for_each(|core| core.events.push_back(Event::Work));
            }
            self.settle();
        }
    }

    pub fn step(&mut self, index: usize, event: Event) -> Result<(), Misbehaviour> {
        self.world.me = index;
        let validator = &mut self.validators[index];
        let result = validator.module.step(self.now, event, &mut self.world);
        if std::mem::take(&mut self.world.cores[index].must_save) {
            validator.saved = Some(validator.module.checkpoint());
        }
        result
    }

    pub fn status(&self, index: usize) -> Status {
        self.validators[index].module.status()
    }

    pub fn leader(&self, index: usize) -> Option<usize> {
        self.status(index).leader.map(ValidatorId::index)
    }

    /// How many proposals each validator has seen certified.
    pub fn certified(&self) -> Vec<u64> {
        self.world.cores.iter().map(|core| core.anchor.sequence.0).collect()
    }

    /// The certified proposals, oldest first.
    pub fn chain(&self) -> Vec<Proposal> {
        let mut chain: Vec<_> = self.world.ancestry(self.tip.id).cloned().collect();
        chain.reverse();
        chain
    }

    pub fn proposers(&self) -> Vec<usize> {
        self.chain().iter().map(|proposal| proposal.proposer.index()).collect()
    }

    /// Runs until nothing is left to do at this instant.
    pub fn settle(&mut self) {
        loop {
            for index in 0..self.validators.len() {
                while let Some(event) = self.next_event(index) {
                    self.step(index, event).expect("honest validators keep the rules");
                }
            }
            let Some(packet) = self.world.in_flight.pop_front() else { return };
            self.sent.push(packet.clone());
            if packet.from == packet.to || !(self.loses)(&packet) {
                self.deliver(packet);
            }
        }
    }

    fn next_event(&mut self, index: usize) -> Option<Event> {
        let is_due = self.status(index).timer.is_some_and(|timer| timer <= self.now);
        self.world.cores[index].events.pop_front().or(is_due.then_some(Event::Timer))
    }

    pub fn deliver(&mut self, Packet { from, to, content }: Packet) {
        match content {
            Content::Note(note) => {
                self.world.cores[to].events.push_back(Event::Note(ValidatorId(from as u16), note))
            }
            Content::Vote(vote) => self.count(to, vote),
        }
    }

    fn count(&mut self, index: usize, vote: Verified<Vote>) {
        let statement = vote.statement;
        let votes = self.validators[index].tally.entry(statement).or_default();
        if votes.insert(vote.signer, vote).is_some()
            || votes.len() != self.world.epoch.signers_needed(&statement)
        {
            return;
        }
        if statement.slot.kind == SEAL {
            return self.certify(index, self.world.proposals[&statement.subject].anchor());
        }
        let signatures = votes.values().map(|vote| (vote.signer, vote.signature)).collect();
        let quorum = self.world.epoch.check_quorum(Quorum { statement, signatures }).unwrap();
        self.world.cores[index].events.push_back(Event::Quorum(quorum));
    }

    fn certify(&mut self, index: usize, anchor: Anchor) {
        let mut pair = [self.tip.clone(), anchor.clone()];
        pair.sort_by_key(|anchor| anchor.sequence);
        let [older, newer] = pair;
        let is_one_chain =
            self.world.ancestry(newer.id).any(|it| it.id() == older.id || it.parent == older.id);
        assert!(is_one_chain, "{older:?} and {newer:?} are both certified");
        self.tip = newer;
        let core = &mut self.world.cores[index];
        if anchor.sequence > core.anchor.sequence {
            core.anchor = anchor.clone();
            core.events.push_back(Event::Certified(anchor));
        }
    }
}
