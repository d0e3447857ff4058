//! Floods with truly signed votes and notes for heights, rounds and epochs to come: ten a tick, so 500 a
//! second, to each honest validator. It breaks no rule, so it is never convicted.

use switchyard_engine::wire::{Message, WireNote};
use switchyard_types::{Claim, EpochNumber, Round, SEAL, Sequence, Slot, Statement};

use super::Lie;
use crate::pen::{Ballot, Pen};

pub struct FloodFuture;

impl Lie for FloodFuture {
    fn tick(&mut self, pen: &mut Pen) {
        let Some(ballot) = pen.ballot else { return };
        let (honest, Slot { round, sequence, .. }) = (pen.honest(), ballot.statement.slot);
        let ahead = |pen: &mut Pen, sequences: u64| {
            let round = Round(pen.dice.number().max(round.0 + 1_000_000));
            let subject = pen.random_digest();
            let slot = Slot { round, sequence: Sequence(sequence.0.saturating_add(sequences)), kind: SEAL };
            pen.vote(Ballot { statement: Statement { slot, subject, ..ballot.statement }, ..ballot })
        };
        let near = [1, 2, 64, 1000, 4000].map(|sequences| ahead(pen, sequences));
        let far = [1_000_000, u64::MAX].map(|sequences| ahead(pen, sequences));
        let later = [pen.epoch.config.number.next(), EpochNumber(u64::MAX)].map(|later| {
            let mut vote = near[0].clone();
            if let Message::Vote { epoch, .. } = &mut vote {
                *epoch = later;
            }
            vote
        });
        for message in near.into_iter().chain(far).chain(later).chain([farewell(pen)]) {
            pen.send(&honest, &message);
        }
    }
}

/// Gives up on a far round, in the running protocol's own words. Each costs its receiver a signature check.
fn farewell(pen: &Pen) -> Message {
    let (body, claim) = match pen.epoch.config.protocol.as_str() {
        "hotstuff" => (2, Claim::Lock { round: Round(0), sequence: Sequence(0) }),
        _ => (1, Claim::None),
    };
    let slot = Slot { kind: 2, round: Round(u64::MAX / 2 + pen.now.0), sequence: Sequence(0) };
    let votes = vec![pen.sign(Statement { slot, subject: pen.epoch.id, claim })];
    let note = WireNote { body: vec![body], votes, ..WireNote::default() };
    Message::Note { epoch: pen.epoch.config.number, note, mark: None }
}
