//! Several lies at once. Each may be harmless by itself, and yet open the way for another.

use std::mem;
use std::time::Duration;

use switchyard_engine::Dispersal;
use switchyard_engine::wire::Message;
use switchyard_types::ValidatorId;

use super::Lie;
use crate::pen::{Draft, Pen};
use crate::{Dice, Kind};

/// Each lie takes what the one before it lets through.
#[derive(Default)]
pub struct Medley(Vec<Box<dyn Lie>>);

impl Medley {
    pub fn of(kinds: &[Kind]) -> Self {
        Self(kinds.iter().filter_map(|kind| kind.lie()).collect())
    }

    pub fn and(mut self, lie: impl Lie + 'static) -> Self {
        self.0.push(Box::new(lie));
        self
    }
}

impl Lie for Medley {
    fn watch(&mut self, pen: &Pen, from: ValidatorId, message: &Message) {
        self.0.iter_mut().for_each(|lie| lie.watch(pen, from, message));
    }

    fn hear(&mut self, pen: &mut Pen, from: ValidatorId, message: Message) -> Option<Message> {
        self.0.iter_mut().try_fold(message, |message, lie| lie.hear(pen, from, message))
    }

    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        let finished = mem::take(&mut pen.drafts);
        pen.send(to, &message);
        for lie in &mut self.0 {
            for Draft { delay, to, message } in mem::take(&mut pen.drafts) {
                let first_new = pen.drafts.len();
                lie.say(pen, &to, message);
                pen.drafts[first_new..].iter_mut().for_each(|draft| draft.delay += delay);
            }
        }
        pen.drafts.splice(..0, finished);
    }

    fn disperse(&mut self, pen: &mut Pen, dispersal: &Dispersal) -> bool {
        self.0.iter_mut().any(|lie| lie.disperse(pen, dispersal))
    }

    fn tick(&mut self, pen: &mut Pen) {
        self.0.iter_mut().for_each(|lie| lie.tick(pen));
    }
}

const SPELL: Duration = Duration::from_secs(4);
const MOVES: usize = 4;

/// A new medley of lawful moves for each spell. It is drawn from the time, so that all liars play the same one.
#[derive(Default)]
pub struct Scheme {
    spell: u64,
    moves: Medley,
}

impl Lie for Scheme {
    fn watch(&mut self, pen: &Pen, from: ValidatorId, message: &Message) {
        self.moves.watch(pen, from, message);
    }

    fn hear(&mut self, pen: &mut Pen, from: ValidatorId, message: Message) -> Option<Message> {
        self.moves.hear(pen, from, message)
    }

    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        self.moves.say(pen, to, message);
    }

    fn disperse(&mut self, pen: &mut Pen, dispersal: &Dispersal) -> bool {
        self.moves.disperse(pen, dispersal)
    }

    fn tick(&mut self, pen: &mut Pen) {
        let spell = pen.network_time.0 / SPELL.as_micros() as u64;
        if mem::replace(&mut self.spell, spell) != spell {
            // A liar that has given up its key can play little else.
            let moves = Kind::LAWFUL.iter().copied().filter(|&kind| kind != Kind::Rekey);
            self.moves = Medley::of(&Dice::new(spell ^ pen.cast.plot).sample(moves, MOVES));
        }
        self.moves.tick(pen);
    }
}
