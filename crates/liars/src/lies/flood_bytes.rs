//! Floods with frames of nearly the largest size. One honest validator a tick gets one, so 6 MB a second in all.
//!
//! Among them are well-signed batches that no other validator gets, and that pay nobody.

use switchyard_engine::wire::Message;
use switchyard_types::limits::*;
use switchyard_types::*;

use super::Lie;
use crate::pen::Pen;

#[derive(Default)]
pub struct FloodBytes {
    turn: usize,
}

impl Lie for FloodBytes {
    fn tick(&mut self, pen: &mut Pen) {
        self.turn += 1;
        let honest = pen.honest();
        let message = match rand::random_range(0..4) {
            0 => Message::Snapshot(vec![0; BATCH_BYTES_MAX]),
            1 => Message::Fetched(junk(pen)),
            _ => Message::Batch(junk(pen)),
        };
        pen.send(&[honest[self.turn % honest.len()]], &message);
    }
}

fn junk(pen: &Pen) -> Batch {
    let reference = "x".repeat(REFERENCE_BYTES_MAX);
    let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount: 1, reference };
    let id = SubmissionId::new(switchyard_client::now(), &rand::random());
    let content =
        Content { id, name: None, action: Action::Transfers(vec![transfer; SUBMISSION_TRANSFERS_MAX]) };
    Batch::of(&[Submission::sign(&pen.network, &pen.key, content)])
        .expect("a batch holds the largest submission")
}
