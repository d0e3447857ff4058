//! Leads as slowly as it can without a timeout.

use std::time::Duration;

use switchyard_engine::wire::Message;
use switchyard_types::*;

use super::Lie;
use crate::pen::Pen;

pub struct Slow;

impl Lie for Slow {
    /// Its own votes wait too, or they would send the others looking for the proposal.
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        let leads = match &message {
            Message::Note { note, .. } => !note.proposals.is_empty(),
            Message::Vote { .. } => pen.leader == Some(pen.cast.me),
            _ => false,
        };
        pen.send_after(if leads { delay(pen) } else { Duration::ZERO }, to, &message);
    }
}

/// A round of HotStuff lasts 200 ms and two round trips, of which proposing and voting take one. A stable
/// leader has 210 ms and four round trips, of 50 ms at least, before it has neglected a batch.
fn delay(pen: &Pen) -> Duration {
    match pen.epoch.config.protocol.as_str() {
        "hotstuff" => Duration::from_millis(150) + pen.round_trip / 2,
        _ => Duration::from_millis(150) + pen.round_trip.max(Duration::from_millis(50)) * 4,
    }
}
