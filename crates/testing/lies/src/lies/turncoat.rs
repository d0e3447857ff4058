//! Behaves while the protocol trusts everybody. Once a Byzantine epoch has followed, it offers the validators
//! that missed the switch a rival end of the crash epoch, and signs whatever they sign.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_engine::wire::{Message, WireNote};
use switchyard_types::{
    Epoch, FaultModel, Proposal, ProposalContent, ProposalId, Round, SEAL, Sequence, ValidatorId,
};

use super::{Lie, Metronome};
use crate::pen::Pen;

const PROPOSALS_KEPT: usize = 4096;
const GAP: Duration = Duration::from_millis(200);
/// The body of Raft's note with an entry.
const APPEND: u8 = 0;
const TERMS_AHEAD: u64 = 100;

#[derive(Default)]
pub struct Turncoat {
    pilot: Option<Pilot>,
    /// For each validator that is still in the crash epoch, how far its certified chain reaches.
    laggards: BTreeMap<ValidatorId, Sequence>,
    offers: Metronome,
}

/// What the liar remembers of the last crash epoch.
struct Pilot {
    epoch: Epoch,
    sealed: BTreeMap<Sequence, ProposalId>,
    term: Round,
    /// By the sequence of its parent.
    rivals: BTreeMap<Sequence, Proposal>,
}

impl Lie for Turncoat {
    fn watch(&mut self, pen: &Pen, from: ValidatorId, message: &Message) {
        let trusts_all = pen.epoch.config.model == FaultModel::Crash;
        if trusts_all && self.pilot.as_ref().is_none_or(|pilot| pilot.epoch.id != pen.epoch.id) {
            let (epoch, sealed) = (pen.epoch.clone(), [(Sequence(0), pen.epoch.id)].into());
            self.pilot = Some(Pilot { epoch, sealed, term: Round(0), rivals: BTreeMap::new() });
        }
        let Some(pilot) = &mut self.pilot else { return };
        match message {
            Message::Vote { statement, epoch, .. }
                if trusts_all && *epoch == pilot.epoch.config.number && statement.slot.kind == SEAL =>
            {
                pilot.term = pilot.term.max(statement.slot.round);
                pilot.sealed.insert(statement.slot.sequence, statement.subject);
                if pilot.sealed.len() > PROPOSALS_KEPT {
                    pilot.sealed.pop_first();
                }
            }
            Message::Heartbeat(heartbeat) if heartbeat.position.epoch == pilot.epoch.config.number => {
                self.laggards.insert(from, heartbeat.position.sequence);
            }
            Message::Heartbeat(_) => drop(self.laggards.remove(&from)),
            _ => {}
        }
    }

    fn hear(&mut self, pen: &mut Pen, from: ValidatorId, message: Message) -> Option<Message> {
        if let (Some(pilot), &Message::Vote { epoch, statement, mark, .. }) = (&self.pilot, &message)
            && epoch == pilot.epoch.config.number
            && pen.cast.honest.contains(from)
        {
            let signature = pilot.epoch.sign(pen.cast.me, &pen.key, statement).signature;
            pen.send(&[from], &Message::Vote { epoch, statement, signature, mark });
        }
        Some(message)
    }

    /// A laggard learns nothing from the liar of the true chain.
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        let is_misled =
            |peer: &ValidatorId| self.laggards.contains_key(peer) && pen.cast.honest.contains(*peer);
        let rest: Vec<_> = to.iter().copied().filter(|peer| !is_misled(peer)).collect();
        pen.send(&rest, &message);
    }

    /// Only the first of the liars makes offers, so that the laggards agree on one.
    fn tick(&mut self, pen: &mut Pen) {
        let is_first = pen.accomplices().iter().all(|&accomplice| accomplice > pen.cast.me);
        let Some(pilot) = self.pilot.as_mut().filter(|_| is_first && self.offers.beats(pen.now, GAP)) else {
            return;
        };
        let Some((&after, &parent)) =
            self.laggards.values().max().and_then(|reach| pilot.sealed.get_key_value(reach))
        else {
            return;
        };
        let rival = pilot.rivals.entry(after).or_insert_with(|| {
            Proposal::new(ProposalContent {
                parent,
                sequence: after.next(),
                round: Round(pilot.term.0 + TERMS_AHEAD),
                proposer: pen.cast.me,
                time: pen.network_time,
                memo: Vec::new(),
                batches: Vec::new(),
            })
        });
        let note = WireNote { body: vec![APPEND], proposals: vec![rival.clone()], ..WireNote::default() };
        let laggards: Vec<_> =
            self.laggards.keys().copied().filter(|&peer| pen.cast.honest.contains(peer)).collect();
        pen.send(&laggards, &Message::Note { epoch: pilot.epoch.config.number, note, mark: None });
    }
}
