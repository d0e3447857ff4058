//! Claims to be next to everybody, so as to be asked to lead.

use switchyard_engine::wire::Message;
use switchyard_types::ValidatorId;

use super::Lie;
use crate::pen::Pen;

pub struct Nearby;

impl Lie for Nearby {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], mut message: Message) {
        if let Message::Heartbeat(heartbeat) = &mut message {
            heartbeat.ping.iter_mut().for_each(|ping| ping.distances.fill(Some(0)));
        }
        pen.send(to, &message);
    }
}
