//! Holds its heartbeats and its answers to pings back, so that the round trips by which honest validators set their waits look long.

use std::time::Duration;

use switchyard_engine::wire::Message;
use switchyard_types::ValidatorId;

use super::Lie;
use crate::pen::Pen;

const DELAY_MAX: Duration = Duration::from_millis(800);

pub struct Late;

impl Lie for Late {
    /// The delay wanders, so that it passes for queueing as well as for distance.
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        let is_timed = matches!(message, Message::Heartbeat(_) | Message::Pong { .. });
        let delay = if is_timed { DELAY_MAX / 4 + pen.dice.tail(DELAY_MAX) } else { Duration::ZERO };
        pen.send_after(delay, to, &message);
    }
}
