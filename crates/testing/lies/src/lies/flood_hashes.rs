//! Floods the current round with truly signed votes for made-up proposals: ten a tick, so 500 a second, to
//! each honest validator.

use switchyard_types::Statement;

use super::Lie;
use crate::pen::{Ballot, Pen};

const VOTES_PER_TICK: usize = 10;

pub struct FloodHashes;

impl Lie for FloodHashes {
    fn tick(&mut self, pen: &mut Pen) {
        let Some(ballot) = pen.ballot else { return };
        let honest = pen.honest();
        for _ in 0..VOTES_PER_TICK {
            let statement = Statement { subject: pen.random_digest(), ..ballot.statement };
            pen.send(&honest, &pen.vote(Ballot { statement, ..ballot }));
        }
    }
}
