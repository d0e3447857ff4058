//! Never proposes the batches of the first honest member, nor helps others to see them as overdue.

use switchyard_engine::wire::Message;
use switchyard_types::*;

use super::Lie;
use crate::pen::Pen;

pub struct Censor;

impl Lie for Censor {
    /// An engine proposes only batches that their sender gave it, or that others have called overdue.
    fn hear(&mut self, pen: &mut Pen, from: ValidatorId, mut message: Message) -> Option<Message> {
        match &mut message {
            Message::Batch(_) if pen.cast.honest.iter().next() == Some(from) => return None,
            Message::Heartbeat(heartbeat) => heartbeat.overdue.clear(),
            _ => {}
        }
        Some(message)
    }
}
