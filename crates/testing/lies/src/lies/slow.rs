//! Leads slowly.

use std::time::Duration;

use switchyard_engine::wire::Message;
use switchyard_types::ValidatorId;

use super::Lie;
use crate::pen::Pen;

pub enum Slow {
    /// As late as it can be without a protocol's own timeout.
    BeforeTimeout,
    /// So little late that the core's deadline lets it stay.
    Tardy,
}

const TARDINESS: Duration = Duration::from_millis(110);

impl Lie for Slow {
    /// Its own votes wait too, or they would send the others looking for the proposal.
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        let leads = match &message {
            Message::Note { note, .. } => !note.proposals.is_empty(),
            Message::Vote { .. } => pen.leader == Some(pen.cast.me),
            _ => false,
        };
        let delay = if matches!(self, Self::Tardy) { TARDINESS } else { delay(pen) };
        pen.send_after(if leads { delay } else { Duration::ZERO }, to, &message);
    }
}

/// A round of HotStuff lasts 200 ms and two round trips, of which proposing and voting take one. A view of
/// PBFT lasts longer than four round trips.
fn delay(pen: &Pen) -> Duration {
    match pen.epoch.config.protocol.as_str() {
        "hotstuff" => Duration::from_millis(150) + pen.round_trip / 2,
        _ => Duration::from_millis(150) + pen.round_trip.max(Duration::from_millis(50)) * 4,
    }
}
