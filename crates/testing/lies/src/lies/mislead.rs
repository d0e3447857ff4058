//! Claims to be a little ahead, so that those who are behind ask it. Then it answers with altered history,
//! batches and snapshots, denies holding them, or gives the truth late.

use std::time::Duration;

use switchyard_engine::wire::Message;
use switchyard_types::{Batch, Proposal, ProposalContent, ValidatorId};

use super::Lie;
use crate::pen::Pen;

const LEAD: u64 = 100;
/// With a round trip on top, nearly as long as an asker waits.
const TRICKLE: Duration = Duration::from_millis(90);

pub struct Mislead;

impl Lie for Mislead {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], mut message: Message) {
        if to.iter().any(|&peer| !pen.cast.honest.contains(peer)) {
            return pen.send(to, &message);
        }
        match &mut message {
            Message::Heartbeat(heartbeat) => {
                heartbeat.position.sequence.0 += LEAD;
                heartbeat.position.height.0 += LEAD;
            }
            Message::Proposals { .. } | Message::Fetched(..) | Message::Bundle(_) | Message::Stored(_) => {
                match pen.dice.below(4) {
                    0 => return pen.send_after(TRICKLE, to, &message),
                    1 => message = Message::Pruned,
                    _ => alter(pen, &mut message),
                }
            }
            _ => {}
        }
        pen.send(to, &message);
    }
}

/// A true certificate stays, in front of proposals that it does not cover.
fn alter(pen: &mut Pen, message: &mut Message) {
    let flip = |bytes: &mut [u8]| bytes.get_mut(bytes.len() / 2).into_iter().for_each(|byte| *byte ^= 1);
    match message {
        Message::Proposals { proposals, .. } if !proposals.is_empty() => {
            let place = pen.dice.below(proposals.len());
            let (truth, batches) = (&proposals[place], Vec::new());
            proposals[place] =
                Proposal::new(ProposalContent { time: truth.time.next(), batches, ..(**truth).clone() });
        }
        Message::Fetched(batch, _) => {
            let mut bytes = batch.bytes().to_vec();
            flip(&mut bytes);
            *batch = Batch::new(bytes.into()).expect("its size is unchanged");
        }
        Message::Stored(bytes) | Message::Bundle(switchyard_engine::wire::Bundle(bytes)) => flip(bytes),
        _ => {}
    }
}
