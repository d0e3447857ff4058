//! Asks to replace every honest leader, so that as few honest doubts as possible are enough.

use switchyard_engine::wire::Message;
use switchyard_types::ValidatorId;

use super::Lie;
use crate::pen::Pen;

pub struct Usurp;

impl Lie for Usurp {
    /// An engine suspects a leader that does not vote, and prefers those that do.
    fn hear(&mut self, pen: &mut Pen, from: ValidatorId, mut message: Message) -> Option<Message> {
        if let Message::Heartbeat(heartbeat) = &mut message {
            heartbeat.voting &= !pen.cast.honest.contains(from);
        }
        Some(message)
    }
}
