//! Never proposes the batches of its victims, nor helps others to see them as overdue.

use switchyard_engine::wire::Message;
use switchyard_types::ValidatorId;

use super::Lie;
use crate::pen::Pen;

pub enum Censor {
    FirstMember,
    Everybody,
}

impl Lie for Censor {
    /// An engine proposes only batches that their sender gave it, or that others have called overdue.
    fn hear(&mut self, pen: &mut Pen, from: ValidatorId, mut message: Message) -> Option<Message> {
        let is_victim = match self {
            Self::FirstMember => pen.cast.honest.iter().next() == Some(from),
            Self::Everybody => pen.cast.honest.contains(from),
        };
        match &mut message {
            Message::Batch(..) if is_victim => return None,
            Message::Heartbeat(heartbeat) => (heartbeat.overdue, heartbeat.holdings) = Default::default(),
            _ => {}
        }
        Some(message)
    }
}
