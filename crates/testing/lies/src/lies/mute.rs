//! Looks healthy, and never proposes, votes or answers a request.

use switchyard_engine::wire::Message;
use switchyard_types::ValidatorId;

use super::Lie;
use crate::pen::Pen;

pub struct Mute;

impl Lie for Mute {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], mut message: Message) {
        match &mut message {
            Message::Heartbeat(heartbeat) => (heartbeat.overdue, heartbeat.holdings) = Default::default(),
            Message::Batch(..) | Message::Request(_) | Message::Hello { .. } => {}
            _ => return,
        }
        pen.send(to, &message);
    }
}
