//! Does everything but propose, so that nothing marks it out before its turn.

use switchyard_engine::wire::Message;
use switchyard_types::ValidatorId;

use super::Lie;
use crate::pen::Pen;

pub struct Shy;

impl Lie for Shy {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        if !matches!(&message, Message::Note { note, .. } if !note.proposals.is_empty()) {
            pen.send(to, &message);
        }
    }
}
