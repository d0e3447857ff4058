//! A core with no delays, no batches and perfect disks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use switchyard_protocol::*;
use switchyard_types::{
    Epoch, EpochConfig, EpochNumber, Height, ProposalContent, SEAL, SecretKey, Timestamp,
};

#[derive(Clone, Debug)]
pub enum Content {
    Note(Note),
    Vote(Verified<Vote>),
}

#[derive(Clone, Debug)]
pub struct Packet {
    pub from: usize,
    pub to: usize,
    pub content: Content,
}

impl Packet {
    pub fn is_seal(&self) -> bool {
        matches!(&self.content, Content::Vote(vote) if vote.statement.slot.kind == SEAL)
    }

    pub fn is_vote(&self) -> bool {
        matches!(self.content, Content::Vote(_)) && !self.is_seal()
    }

    pub fn note(&self) -> Option<&Note> {
        if let Content::Note(note) = &self.content { Some(note) } else { None }
    }

    pub fn is_proposal(&self) -> bool {
        self.note().is_some_and(|note| !note.proposals.is_empty())
    }
}

/// What one validator's core holds.
pub struct Core {
    key: SecretKey,
    pub anchor: Anchor,
    pub ready: BTreeSet<ProposalId>,
    pub events: VecDeque<Event>,
    pub must_save: bool,
    signed: BTreeMap<Slot, Statement>,
}

pub struct World {
    pub epoch: Epoch,
    pub cores: Vec<Core>,
    pub proposals: BTreeMap<ProposalId, Proposal>,
    /// Proposals that have waited too long to be voted for.
    pub stale: BTreeSet<ProposalId>,
    pub in_flight: VecDeque<Packet>,
    pub standings: Vec<Fitness>,
    pub round_trip_ms: Box<dyn Fn(usize, usize) -> Option<u64>>,
    /// A validator that knows no round trips.
    pub unmapped: Option<usize>,
    pub leaving: Vec<usize>,
    /// There is work for every proposal up to this one.
    pub work_until: Sequence,
    /// The backstop's wait, while work is overdue.
    pub overdue: Option<Duration>,
    /// Whose core the module is calling.
    pub me: usize,
}

impl World {
    pub fn new(protocol: Protocol, size: usize) -> Self {
        let keys = || {
            (0..size).map(|index| {
                SecretKey::from_seed(&std::array::from_fn(|at| ((index + 1) >> (at % 2 * 8)) as u8))
            })
        };
        let config = EpochConfig {
            version: switchyard_types::FormatVersion::V1,
            number: EpochNumber(1),
            protocol: protocol.name.into(),
            model: protocol.model,
            validators: keys().map(|key| key.public_key()).collect(),
            first_leader: ValidatorId(0),
            rejoined: Vec::new(),
            operators: Vec::new(),
            era: None,
            generation: None,
            extensions: Default::default(),
        };
        let epoch = Epoch::new(Digest([7; 32]), config, Height(1));
        let core = |key| {
            let (ready, events, must_save, signed) = Default::default();
            Core { key, anchor: epoch.origin(), ready, events, must_save, signed }
        };
        let (cores, standings) = (keys().map(core).collect(), vec![Fitness::Fit; size]);
        let (proposals, stale, in_flight, work_until, me) = Default::default();
        let round_trip_ms = Box::new(|_, _| None);
        Self {
            round_trip_ms,
            unmapped: None,
            leaving: Vec::new(),
            overdue: None,
            epoch,
            cores,
            proposals,
            stale,
            in_flight,
            standings,
            work_until,
            me,
        }
    }

    /// A quorum that everyone has signed, behind their modules' backs.
    pub fn quorum_for(&self, statement: Statement) -> Verified<Quorum> {
        let signers = self.epoch.committee().validators().zip(&self.cores);
        let signatures =
            signers.map(|(id, core)| (id, self.epoch.sign(id, &core.key, statement).signature)).collect();
        self.epoch.check_quorum(Quorum { statement, signatures }).unwrap()
    }

    /// A vote that a validator has signed behind its module's back.
    pub fn vote_of(&self, signer: usize, statement: Statement) -> Verified<Vote> {
        self.epoch.sign(ValidatorId(signer as u16), &self.cores[signer].key, statement)
    }

    /// `id` and its ancestors, newest first.
    pub fn ancestry(&self, id: ProposalId) -> impl Iterator<Item = &Proposal> {
        std::iter::successors(self.proposals.get(&id), |proposal| self.proposals.get(&proposal.parent))
    }

    fn can_extend(&self, id: ProposalId) -> bool {
        id == self.cores[self.me].anchor.id || self.held(id).is_some()
    }

    fn sequence(&self, id: ProposalId) -> Sequence {
        self.proposals.get(&id).map_or(Sequence(0), |proposal| proposal.sequence)
    }
}

impl Host for World {
    fn sign(&mut self, statement: Statement) -> Option<Verified<Vote>> {
        let core = &mut self.cores[self.me];
        core.must_save = true;
        let first = *core.signed.entry(statement.slot).or_insert(statement);
        assert_eq!(first, statement, "validator {} leans on the signing guard", self.me);
        Some(self.epoch.sign(ValidatorId(self.me as u16), &core.key, statement))
    }

    fn vote(&mut self, statement: Statement) {
        let (from, content) = (self.me, Content::Vote(self.sign(statement).unwrap()));
        self.in_flight.extend((0..self.cores.len()).map(|to| Packet { from, to, content: content.clone() }));
    }

    fn seal(&mut self, subject: ProposalId, round: Round) {
        let slot = Slot { kind: SEAL, round, sequence: self.sequence(subject) };
        self.vote(Statement { slot, subject, claim: Claim::None });
    }

    fn send(&mut self, recipient: Recipient, note: Note, release: Release) {
        let from = self.me;
        self.cores[from].must_save |= release == Release::WhenDurable;
        let receivers = (0..self.cores.len()).filter(|to| match recipient {
            Recipient::One(one) => one.index() == *to,
            Recipient::Others => from != *to,
        });
        self.in_flight.extend(receivers.map(|to| Packet { from, to, content: Content::Note(note.clone()) }));
    }

    fn is_due(&self, parent: ProposalId) -> bool {
        self.can_extend(parent) && self.sequence(parent) < self.work_until
    }

    fn propose(&mut self, parent: ProposalId, round: Round, memo: Vec<u8>) -> Option<Proposal> {
        let proposal = self.can_extend(parent).then_some(Proposal::new(ProposalContent {
            parent,
            sequence: self.sequence(parent).next(),
            round,
            proposer: ValidatorId(self.me as u16),
            time: Timestamp(self.proposals.len() as u64),
            memo,
            batches: Vec::new(),
        }))?;
        self.accept(proposal.clone());
        Some(proposal)
    }

    fn accept(&mut self, proposal: Proposal) {
        self.proposals.insert(proposal.id(), proposal.clone());
        self.fetch(proposal.id(), proposal.sequence);
    }

    fn fetch_from(&mut self, id: ProposalId, _: Sequence, _: ValidatorSet) {
        let chain: Vec<_> = self.ancestry(id).cloned().collect();
        let core = &mut self.cores[self.me];
        for proposal in chain.into_iter().rev() {
            if proposal.sequence > core.anchor.sequence && core.ready.insert(proposal.id()) {
                core.events.push_back(Event::Ready(proposal));
            }
        }
    }

    fn held(&self, id: ProposalId) -> Option<Held<'_>> {
        let core = &self.cores[self.me];
        let proposal = self
            .proposals
            .get(&id)
            .filter(|known| core.ready.contains(&id) && known.sequence > core.anchor.sequence)?;
        Some(Held { proposal, is_ready: true, is_timely: !self.stale.contains(&id) })
    }

    fn conditions(&self) -> &dyn Conditions {
        self
    }
}

impl Conditions for World {
    fn fitness(&self, validator: ValidatorId) -> Fitness {
        self.standings[validator.index()]
    }

    fn is_silent(&self, validator: ValidatorId) -> bool {
        self.fitness(validator) == Fitness::Unfit
    }

    fn is_leaving(&self, validator: ValidatorId) -> bool {
        self.leaving.contains(&validator.index())
    }

    fn distance(&self, one: ValidatorId, other: ValidatorId) -> Option<Distance> {
        (self.round_trip_ms)(one.index(), other.index())
            .filter(|_| self.unmapped != Some(self.me))
            .map(Duration::from_millis)
            .map(|now| Distance { now, least: now })
    }

    fn round_trip(&self) -> Duration {
        Duration::from_millis(50)
    }

    fn overdue(&self) -> Option<Duration> {
        self.overdue
    }
}
