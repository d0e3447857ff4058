//! Keeps its clients' batches from some validators, and answers no request for any batch.

use switchyard_engine::Dispersal;
use switchyard_engine::wire::{Message, Payload};
use switchyard_types::ValidatorId;

use super::Lie;
use super::shards::hand_out;
use crate::pen::Pen;

#[derive(PartialEq)]
pub enum Withhold {
    /// So that the leader's proposals name what nobody else holds.
    FromFollowers,
    /// So that the leader looks like a censor.
    FromLeader,
}

impl Lie for Withhold {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        let gets_it = |peer: &ValidatorId| {
            !pen.cast.honest.contains(*peer) || (pen.leader == Some(*peer)) == (*self == Self::FromFollowers)
        };
        match message {
            Message::Batch(..) => pen.send(&to.iter().copied().filter(gets_it).collect::<Vec<_>>(), &message),
            Message::Fetched(..) | Message::Bundle(_) => {}
            _ => pen.send(to, &message),
        }
    }

    /// A leader that gets the shards of a batch takes it that everybody does.
    fn disperse(&mut self, pen: &mut Pen, dispersal: &Dispersal) -> bool {
        let (Self::FromFollowers, Payload::Batch(..), Some(leader)) = (self, &dispersal.payload, pen.leader)
        else {
            return false;
        };
        if leader != pen.cast.me {
            hand_out(pen, dispersal.shards.iter().map(|frame| (leader, frame)));
        }
        true
    }
}
