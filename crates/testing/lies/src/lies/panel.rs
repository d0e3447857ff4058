//! Lies about panels.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_engine::wire::{Message, WireNote};
use switchyard_pbft::panel::Seating;
use switchyard_types::{
    Claim, EpochNumber, Proposal, ProposalContent, ProposalId, Quorum, Round, SEAL, Sequence, Signature,
    Statement, Time, Timestamp, ValidatorId, ValidatorSet, Vote,
};

use super::Lie;
use crate::pen::Pen;

/// Seals promptly, and so keeps its seat, but never prepares as a member of a panel.
pub struct WithholdPrepares;

impl Lie for WithholdPrepares {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        if !matches!(message, Message::Vote { statement: Statement { claim: Claim::Panel(_), .. }, .. }) {
            pen.send(to, &message);
        }
    }
}

const STEPS_BEFORE_FORK_MAX: usize = 3;
const STEPS_AFTER_FORK: usize = 3;
/// Beside two round trips, in which the step before is certified.
const STEP_SLACK: Duration = Duration::from_millis(20);

/// Leads by itself. It seats panels that hold all the liars, and then shows two halves of the network rival chains
/// with panels of their own, true or false. The liars lend it their keys, and it completes every quorum that it can.
#[derive(Default)]
pub struct Gerrymander(Option<Reign>);

/// One view that the liar leads.
struct Reign {
    epoch: EpochNumber,
    /// The engine's first note of the view, after which the others are modelled.
    model: WireNote,
    /// One until the fork, and two after it.
    branches: Vec<Branch>,
    steps: usize,
    fork_step: usize,
    next_step: Time,
    /// For each of its proposals: who was shown it, and the prepares so far.
    shown: BTreeMap<ProposalId, (Vec<ValidatorId>, BTreeMap<ValidatorId, Signature>)>,
}

#[derive(Clone)]
struct Branch {
    audience: Vec<ValidatorId>,
    parent: ProposalId,
    sequence: Sequence,
    /// The panel that the rules give the next proposal.
    panel: Option<ValidatorSet>,
}

/// All the liars, and some of the audience.
fn packed_panel(pen: &mut Pen, audience: &[ValidatorId]) -> Option<ValidatorSet> {
    let count = 1 + pen.dice.below(audience.len());
    let honest = pen.dice.sample(audience.iter().copied(), count);
    Some(pen.liars().into_iter().chain(honest).collect())
}

impl Reign {
    fn step(&mut self, pen: &mut Pen) {
        if self.steps == self.fork_step && self.branches[0].audience.len() > 1 {
            self.fork(pen);
        }
        self.steps += 1;
        // After the fork it does not always wait for quorums.
        let is_patient = self.steps <= self.fork_step || pen.dice.percent(50);
        self.next_step = pen.now + if is_patient { pen.round_trip * 2 + STEP_SLACK } else { Duration::ZERO };
        let (may_cheat, hands_over) = (self.branches.len() > 1 && pen.dice.percent(40), pen.dice.percent(60));
        for (side, branch) in self.branches.iter_mut().enumerate() {
            let own = packed_panel(pen, &branch.audience);
            let seating = Seating {
                transferee: None,
                panel: if may_cheat { own } else { branch.panel },
                handover: hands_over.then_some(own),
            };
            let model = &self.model.proposals[0];
            let proposal = Proposal::new(ProposalContent {
                parent: branch.parent,
                sequence: branch.sequence,
                time: Timestamp(pen.network_time.max(model.time).0 + side as u64),
                memo: seating.memo(),
                batches: Vec::new(),
                ..(**model).clone()
            });
            (branch.parent, branch.sequence) = (proposal.id(), branch.sequence.next());
            branch.panel = seating.handover.unwrap_or(seating.panel);
            self.shown.insert(proposal.id(), (branch.audience.clone(), BTreeMap::new()));
            let note =
                WireNote { body: self.model.body.clone(), proposals: vec![proposal], ..WireNote::default() };
            pen.send(&branch.audience, &Message::Note { epoch: self.epoch, note, mark: None });
        }
    }

    /// The panel's honest members are split evenly, and so are the others.
    fn fork(&mut self, pen: &mut Pen) {
        let trunk = self.branches.remove(0);
        let mut honest = pen.dice.sample(trunk.audience.iter().copied(), usize::MAX);
        honest.sort_by_key(|&validator| trunk.panel.is_some_and(|panel| panel.contains(validator)));
        let half = |side| Branch {
            audience: honest.iter().copied().skip(side).step_by(2).collect(),
            ..trunk.clone()
        };
        self.branches = vec![half(0), half(1)];
    }

    fn take_prepare(&mut self, pen: &mut Pen, Vote { statement, signer, signature }: Vote) {
        let Some((audience, signatures)) = self.shown.get_mut(&statement.subject) else { return };
        if signatures.is_empty() {
            signatures.extend(pen.sign_by_all(statement));
        }
        if signatures.insert(signer, signature).is_none()
            && signatures.len() == pen.epoch.signers_needed(&statement)
        {
            let quorum = Quorum { statement, signatures: signatures.clone().into_iter().collect() };
            pen.send(audience, &Message::Quorum { epoch: self.epoch, quorum });
        }
    }
}

impl Gerrymander {
    fn reign_in(&mut self, epoch: EpochNumber, round: Round) -> Option<&mut Reign> {
        self.0.as_mut().filter(|reign| (reign.epoch, reign.model.proposals[0].round) == (epoch, round))
    }
}

impl Lie for Gerrymander {
    fn hear(&mut self, pen: &mut Pen, from: ValidatorId, message: Message) -> Option<Message> {
        if let Message::Vote { epoch, statement, signature, .. } = message
            && statement.slot.kind != SEAL
            && pen.cast.honest.contains(from)
            && let Some(reign) = self.reign_in(epoch, statement.slot.round)
        {
            reign.take_prepare(pen, Vote { statement, signer: from, signature });
        }
        Some(message)
    }

    /// In a view that it leads, its engine's proposals and prepares are dropped.
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        match &message {
            Message::Note { epoch, note, .. }
                if note.proposals.first().is_some_and(|first| first.proposer == pen.cast.me) =>
            {
                let first = &note.proposals[0];
                if self.reign_in(*epoch, first.round).is_none() {
                    let panel =
                        Seating::read(&first.memo, pen.cast.committee).and_then(|seating| seating.panel);
                    let trunk = Branch {
                        audience: pen.honest(),
                        parent: first.parent,
                        sequence: first.sequence,
                        panel,
                    };
                    self.0 = Some(Reign {
                        epoch: *epoch,
                        model: note.clone(),
                        branches: vec![trunk],
                        steps: 0,
                        fork_step: pen.dice.below(STEPS_BEFORE_FORK_MAX + 1),
                        next_step: pen.now,
                        shown: BTreeMap::new(),
                    });
                }
            }
            Message::Vote { epoch, statement: Statement { slot, .. }, .. }
                if slot.kind != SEAL && self.reign_in(*epoch, slot.round).is_some() => {}
            _ => pen.send(to, &message),
        }
    }

    fn tick(&mut self, pen: &mut Pen) {
        if let Some(reign) = &mut self.0
            && reign.steps < reign.fork_step + STEPS_AFTER_FORK
            && pen.now >= reign.next_step
        {
            reign.step(pen);
        }
    }
}
