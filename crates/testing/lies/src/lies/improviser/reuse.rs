//! Notes put together from honest signatures and the liars' own. Any note that has been seen serves as a pattern,
//! so this knows nothing of what a protocol's notes mean.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_engine::wire::{Message, WireNote};
use switchyard_protocol::backstop::{self, ROUNDS_PER_TURN};
use switchyard_types::{EpochNumber, Round, Slot, ValidatorId, Vote};

use super::habit::delay;
use super::scene::Scene;
use crate::Dice;
use crate::pen::Pen;

const VOTES_KEPT_OF_EACH: usize = 8;

#[derive(Clone, Debug)]
pub struct Reuse {
    /// Picks one of the kinds of note that have been seen.
    pattern: usize,
    round: Wish,
    /// An honest vote for a later round is used too.
    takes_later_votes: bool,
    pub gap: Duration,
}

#[derive(Clone, Copy, Debug)]
enum Wish {
    Ahead(u64),
    /// That which opens the backstop's turn, so many turns ahead.
    Turn(u64),
    /// The next that is a liar's turn.
    Liars,
    /// The furthest that an honest validator has signed for.
    Furthest,
}

/// The epoch's notes that carry votes and no proposal.
#[derive(Default)]
pub struct Scrapbook {
    epoch: EpochNumber,
    /// The newest of each kind, by its body's first byte.
    patterns: BTreeMap<u8, WireNote>,
    /// Those of the highest slots, by kind and signer.
    votes: BTreeMap<(u8, ValidatorId), BTreeMap<Slot, Vote>>,
}

impl Scrapbook {
    pub fn watch(&mut self, pen: &Pen, from: ValidatorId, message: &Message) {
        if self.epoch != pen.epoch.config.number {
            *self = Self { epoch: pen.epoch.config.number, ..Self::default() };
        }
        let Message::Note { epoch, note, .. } = message else { return };
        let is_true = from == pen.cast.me || pen.cast.honest.contains(from);
        let Some(&kind) = note.body.first().filter(|_| is_true && *epoch == self.epoch) else { return };
        if note.proposals.is_empty() && !note.votes.is_empty() {
            self.patterns.insert(kind, note.clone());
        }
        for vote in note.votes.iter().filter(|vote| pen.cast.honest.contains(vote.signer)) {
            let kept = self.votes.entry((vote.statement.slot.kind, vote.signer)).or_default();
            kept.insert(vote.statement.slot, *vote);
            if kept.len() > VOTES_KEPT_OF_EACH {
                kept.pop_first();
            }
        }
    }

    fn of_kind(&self, kind: u8) -> impl Iterator<Item = &BTreeMap<Slot, Vote>> {
        self.votes.range((kind, ValidatorId(0))..=(kind, ValidatorId(u16::MAX))).map(|(_, votes)| votes)
    }
}

impl Reuse {
    pub fn draw(dice: &mut Dice) -> Self {
        let ahead = Wish::Ahead(dice.pick(&[0, 1, 1, 2, 50, 1 << 40]));
        let turn = Wish::Turn(dice.pick(&[0, 1, 1, 2, u64::MAX]));
        Self {
            pattern: dice.below(12),
            round: dice.pick(&[ahead, turn, Wish::Liars, Wish::Liars, Wish::Furthest, Wish::Furthest]),
            takes_later_votes: dice.percent(60),
            gap: delay(dice).max(Duration::from_millis(50)),
        }
    }

    /// None until there are as many signatures as the pattern has.
    pub fn compose(&self, pen: &Pen, scene: &Scene, book: &Scrapbook) -> Option<Message> {
        let pattern = book.patterns.values().cycle().nth(self.pattern)?;
        let mut statement = pattern.votes.iter().map(|vote| vote.statement).min_by_key(|its| its.slot)?;
        let (old, kind) = (statement.slot.round, statement.slot.kind);
        let round = match self.round {
            Wish::Ahead(rounds) => Round(pen.round.0.saturating_add(rounds)),
            Wish::Turn(ahead) => {
                let turn = backstop::turn_of(pen.round).saturating_add(ahead);
                Round(turn.min(u64::MAX / ROUNDS_PER_TURN) * ROUNDS_PER_TURN)
            }
            Wish::Liars => (pen.round.0.checked_add(1)?..u64::MAX)
                .map(Round)
                .find(|&round| !pen.cast.honest.contains(scene.turn(round)))?,
            Wish::Furthest => book.of_kind(kind).flat_map(BTreeMap::keys).map(|slot| slot.round).max()?,
        };
        statement.slot.round = round;
        let mut votes = vec![pen.sign(statement)];
        if pattern.votes.len() > 1 {
            let fits = |vote: &&Vote| {
                let its = vote.statement.slot.round;
                its == round || self.takes_later_votes && its > round
            };
            votes = book.of_kind(kind).filter_map(|votes| votes.values().find(fits)).copied().collect();
            if votes.len() + pen.liars().len() < pattern.votes.len() {
                return None;
            }
            let signed = pen.sign_by_all(statement).into_iter();
            votes.splice(..0, signed.map(|(signer, signature)| Vote { statement, signer, signature }));
            votes.truncate(pattern.votes.len());
        }
        let mut body = pattern.body.clone();
        if let Some(place) = body[1..].windows(8).position(|bytes| bytes == old.0.to_le_bytes()) {
            body[1 + place..][..8].copy_from_slice(&round.0.to_le_bytes());
        }
        Some(Message::Note {
            epoch: book.epoch,
            note: WireNote { body, votes, ..pattern.clone() },
            mark: None,
        })
    }
}
