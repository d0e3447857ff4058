//! Builds true quorums of any kind of statement from the signatures that it overhears and those that the liars
//! add, and sends them by every route that a quorum can take, also where no honest validator would.

use std::collections::{BTreeMap, VecDeque};

use switchyard_engine::wire::{Message, WireNote};
use switchyard_types::{EpochNumber, Quorum, Signature, Statement, ValidatorId, Vote, encode};

use super::Lie;
use crate::pen::Pen;

const STATEMENTS_KEPT: usize = 128;
const NOTES_KEPT: usize = 16;
/// One more than the highest first byte of any protocol's notes.
const NOTE_KINDS: usize = 6;

#[derive(Default)]
pub struct Parrot {
    epoch: EpochNumber,
    /// Oldest first.
    overheard: VecDeque<(Statement, BTreeMap<ValidatorId, Signature>)>,
    /// Honest notes, into which quorums are put.
    notes: VecDeque<WireNote>,
}

impl Parrot {
    /// Says whether the vote's statement is new.
    fn add(&mut self, Vote { statement, signer, signature }: Vote) -> bool {
        if let Some((_, known)) = self.overheard.iter_mut().rfind(|(known, _)| *known == statement) {
            known.insert(signer, signature);
            return false;
        }
        self.overheard.push_back((statement, [(signer, signature)].into()));
        if self.overheard.len() > STATEMENTS_KEPT {
            self.overheard.pop_front();
        }
        true
    }

    /// Each kind of statement is as likely as another, so that rare ones such as timeouts get their turn.
    fn any_quorum(&self, pen: &mut Pen) -> Option<Quorum> {
        let complete = self
            .overheard
            .iter()
            .filter(|(statement, signatures)| signatures.len() >= pen.epoch.signers_needed(statement));
        let complete: Vec<_> = complete.collect();
        let mut kinds: Vec<_> = complete.iter().map(|(statement, _)| statement.slot.kind).collect();
        kinds.sort_unstable();
        kinds.dedup();
        let kind = pen.dice.pick_any(&kinds)?;
        let of_kind: Vec<_> =
            complete.into_iter().filter(|(statement, _)| statement.slot.kind == kind).collect();
        let (statement, signatures) =
            if pen.dice.percent(50) { of_kind[of_kind.len() - 1] } else { pen.dice.pick(&of_kind) };
        Some(Quorum { statement: *statement, signatures: signatures.clone().into_iter().collect() })
    }

    fn any_route(&self, pen: &mut Pen, quorum: Quorum) -> Message {
        let epoch = self.epoch;
        let note = match pen.dice.below(5) {
            0 | 1 => return Message::Quorum { epoch, quorum },
            2 => return Message::Proposals { epoch, proposals: Vec::new(), certificate: Some(quorum) },
            3 if !self.notes.is_empty() => self.notes[pen.dice.below(self.notes.len())].clone(),
            _ => {
                let kind = pen.dice.below(NOTE_KINDS) as u8;
                let body = if pen.dice.percent(50) {
                    vec![kind]
                } else {
                    encode(&(kind, quorum.statement.slot.round))
                };
                WireNote { body, ..WireNote::default() }
            }
        };
        Message::Note { epoch, note: WireNote { quorums: vec![quorum], ..note }, mark: None }
    }
}

impl Lie for Parrot {
    fn hear(&mut self, pen: &mut Pen, from: ValidatorId, message: Message) -> Option<Message> {
        if self.epoch != pen.epoch.config.number {
            *self = Self { epoch: pen.epoch.config.number, ..Self::default() };
        }
        let votes = match &message {
            &Message::Vote { epoch, statement, signature, .. } if epoch == self.epoch => {
                vec![Vote { statement, signer: from, signature }]
            }
            Message::Note { epoch, note, .. } if *epoch == self.epoch && pen.cast.honest.contains(from) => {
                self.notes.push_front(note.clone());
                self.notes.truncate(NOTES_KEPT);
                note.votes.clone()
            }
            Message::Quorum { epoch, quorum: Quorum { statement, signatures } }
                if *epoch == self.epoch && pen.cast.honest.contains(from) =>
            {
                signatures
                    .iter()
                    .map(|&(signer, signature)| Vote { statement: *statement, signer, signature })
                    .collect()
            }
            _ => Vec::new(),
        };
        for vote @ Vote { statement, .. } in votes {
            if self.add(vote) {
                for (signer, signature) in pen.sign_by_all(statement) {
                    self.add(Vote { statement, signer, signature });
                }
            }
        }
        Some(message)
    }

    fn tick(&mut self, pen: &mut Pen) {
        let Some(quorum) = self.any_quorum(pen) else { return };
        let (message, honest) = (self.any_route(pen, quorum), pen.honest());
        let count = pen.dice.pick(&[1, honest.len() / 2, honest.len()]);
        let to = pen.dice.sample(honest, count);
        pen.send(&to, &message);
    }
}
