//! Spoils the signature of every vote, and sends each honest validator one forgery a tick.
//!
//! The forged certificates are for a block that does not exist, so a validator that took one would stall or
//! report a fork.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_engine::wire::{Lane, Message, WireNote};
use switchyard_types::{Certificate, Quorum, SEAL, Signature, Statement, ValidatorId, Vote};

use super::Lie;
use crate::pen::{Ballot, Envelope, Pen};

const OVERHEARD_KEPT: usize = 1024;

#[derive(Default)]
pub struct Forge {
    /// Others' seals, oldest first.
    overheard: VecDeque<(ValidatorId, Statement, Signature)>,
    turn: usize,
}

impl Forge {
    /// The true signatures of the oldest seal that it remembers whole.
    fn true_certificate(&self) -> Option<Certificate> {
        let (_, statement, _) = *self.overheard.get(self.overheard.len() / 2)?;
        let seals = self.overheard.iter().filter(|(_, its, _)| *its == statement);
        let mut signatures: Vec<_> = seals.map(|&(signer, _, signature)| (signer, signature)).collect();
        signatures.sort_by_key(|(signer, _)| *signer);
        signatures.dedup_by_key(|(signer, _)| *signer);
        Some(Quorum { statement, signatures })
    }

    fn false_certificate(&self, pen: &mut Pen, real: Certificate) -> Certificate {
        let Quorum { mut statement, mut signatures } = real;
        statement.subject = pen.random_digest();
        statement.slot.sequence.0 += pen.dice.below(64) as u64;
        let own = (pen.cast.me, pen.sign(statement).signature);
        match pen.dice.below(5) {
            0 => signatures = vec![own; pen.epoch.quorum()],
            1 => signatures = vec![own],
            2 => signatures = pen.cast.committee.validators().map(|signer| (signer, own.1)).collect(),
            3 => signatures.push((ValidatorId(pen.cast.committee.numbers() as u16), own.1)),
            _ => {}
        }
        Quorum { statement, signatures }
    }

    fn forgery(&self, pen: &mut Pen, Ballot { mark, .. }: Ballot) -> Option<Message> {
        let (epoch, real) = (pen.epoch.config.number, self.true_certificate()?);
        let (_, statement, signature) = *self.overheard.back()?;
        let certified = |certificate| Message::Proposals { epoch, proposals: Vec::new(), certificate };
        let noted = |note| Message::Note { epoch, note, mark: None };
        Some(match self.turn % 6 {
            0 => certified(Some(self.false_certificate(pen, real))),
            1 => noted(WireNote { quorums: vec![self.false_certificate(pen, real)], ..WireNote::default() }),
            2 => certified(Some(real)),
            3 => Message::Vote { epoch, statement, signature, mark },
            4 => Message::Vote { epoch: epoch.next(), statement, signature, mark },
            _ => {
                let votes = pen.cast.honest.iter().map(|signer| Vote { statement, signer, signature });
                noted(WireNote { votes: votes.collect(), ..WireNote::default() })
            }
        })
    }
}

impl Lie for Forge {
    fn hear(&mut self, pen: &mut Pen, from: ValidatorId, message: Message) -> Option<Message> {
        if let Message::Vote { statement, signature, .. } = message
            && statement.slot.kind == SEAL
            && pen.cast.honest.contains(from)
        {
            self.overheard.push_back((from, statement, signature));
            if self.overheard.len() > OVERHEARD_KEPT {
                self.overheard.pop_front();
            }
        }
        Some(message)
    }

    /// The spoilt signature is a true one of something else, so it fails only at the end of a check.
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], mut message: Message) {
        if let Message::Vote { signature, mark, .. } = &mut message {
            *signature = mark.signature;
        }
        pen.send(to, &message);
    }

    fn tick(&mut self, pen: &mut Pen) {
        self.turn += 1;
        let Some(forgery) = pen.ballot.and_then(|ballot| self.forgery(pen, ballot)) else { return };
        let mut frame = forgery.encode();
        if self.turn.is_multiple_of(25) {
            frame.truncate(1 + pen.dice.below(frame.len() - 1));
        }
        pen.post(Duration::ZERO, Envelope { to: pen.honest(), lane: Lane::Votes, frame });
    }
}
