//! Lies in all that it says of itself and its peers: it is a billion blocks ahead, an hour early or late and
//! no distance away, and every honest validator withholds batches.

use std::time::Duration;

use switchyard_engine::wire::{Heartbeat, Message, Overdue, Position};
use switchyard_types::{Attestation, BatchId, BatchRef, Height, Sequence, ValidatorId};

use super::Lie;
use crate::pen::Pen;

const FAR: u64 = 1_000_000_000;
const HOUR_US: u64 = 3_600_000_000;
const FALSE_CLAIMS: usize = 8;

pub struct Boast;

impl Lie for Boast {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], mut message: Message) {
        if to.iter().all(|&peer| pen.cast.honest.contains(peer)) {
            match &mut message {
                Message::Heartbeat(heartbeat) => inflate_heartbeat(pen, heartbeat),
                Message::Report(report) => inflate(&mut report.position),
                Message::Sealed { height, .. } => *height = Height(pen.dice.pick(&[0, FAR])),
                Message::Attestation { root, generation, attestation } => {
                    let sealed = Some(Height(pen.dice.pick(&[0, FAR])));
                    *attestation = Attestation::sign(&pen.network, &pen.key, *root, *generation, sealed);
                }
                _ => {}
            }
        }
        pen.send(to, &message);
    }
}

fn inflate(position: &mut Position) {
    (position.sequence, position.height) = (Sequence(FAR), Height(FAR));
}

fn inflate_heartbeat(pen: &mut Pen, heartbeat: &mut Heartbeat) {
    inflate(&mut heartbeat.position);
    // All liars swing together, every ten seconds.
    let clock = &mut heartbeat.wall_clock.0;
    *clock = if (*clock / 10_000_000).is_multiple_of(2) { *clock + HOUR_US } else { *clock - HOUR_US };
    heartbeat.echo = heartbeat.echo.map(|echo| echo + Duration::from_millis(1).max(pen.round_trip / 4));
    heartbeat.withholders = pen.cast.honest;
    for _ in 0..FALSE_CLAIMS {
        let batch =
            BatchRef { id: BatchId { digest: pen.random_digest(), bytes: 1000 }, source: pen.cast.me };
        heartbeat.overdue.push(Overdue { batch, available: true });
    }
}
