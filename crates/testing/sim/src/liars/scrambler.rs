//! Changes any field of a real message, and signs the result again. Unlike the [mutator](super::mutator), it knows no
//! field by name, so it reaches those that nobody has thought of, and those inside memos, notes' bodies and stored replies.

use std::hash::{DefaultHasher, Hasher};

use switchyard_engine::wire::Message;
use switchyard_types::encode;

use super::{Liar, Pen};
use crate::Dice;

/// The edges of the integers, of the largest committee and of small ones.
const VALUES: [u64; 12] =
    [0, 1, 2, 4, 7, 255, 999, 1024, u16::MAX as u64, u32::MAX as u64, i64::MAX as u64, u64::MAX];
const ATTEMPTS_MAX: usize = 64;

/// Changes this share of its messages. All recipients get the same lie, so that quorums can form behind it.
pub fn scrambler(seed: u64, percent: u32) -> Liar {
    Box::new(move |pen, _, truth| {
        let mut hasher = DefaultHasher::new();
        hasher.write(&encode(&(seed, &truth)));
        let mut dice = Dice::new(hasher.finish());
        vec![if dice.percent(percent) { scramble(pen, &mut dice, truth) } else { truth }]
    })
}

fn scramble(pen: &Pen, dice: &mut Dice, truth: Message) -> Message {
    let mut attempts = (0..ATTEMPTS_MAX).filter_map(|_| {
        let mut frame = encode(&truth);
        let (place, width) = (dice.below(frame.len()), dice.pick(&[1, 2, 4, 8]));
        let value = dice.pick(&VALUES).to_le_bytes();
        frame[place..].iter_mut().zip(&value[..width]).for_each(|(byte, new)| *byte = *new);
        // Zeros make a memo or a list out of an empty one.
        if dice.percent(20) {
            let at = frame.len().min(place + width);
            frame.splice(at..at, vec![0; value[0].into()]);
        }
        Message::decode(&frame).ok().map(|lie| signed(pen, lie))
    });
    attempts.find(|lie| *lie != truth).unwrap_or_else(|| truth.clone())
}

fn signed(pen: &Pen, mut message: Message) -> Message {
    match &mut message {
        Message::Vote { epoch, statement, signature, .. } => {
            *signature = pen.sign(*epoch, *statement).signature
        }
        Message::Note { epoch, note, .. } => {
            let own = note.votes.iter_mut().filter(|vote| vote.signer == pen.me);
            own.for_each(|vote| *vote = pen.sign(*epoch, vote.statement));
        }
        _ => {}
    }
    message
}
