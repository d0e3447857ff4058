//! Keeps its clients' batches from some validators, and answers no request for any batch.

use switchyard_engine::Deal;
use switchyard_engine::wire::{Message, Parcel};
use switchyard_types::*;

use super::Lie;
use super::pieces::hand_out;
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

    /// A leader that gets the pieces of a batch takes it that everybody does.
    fn deal(&mut self, pen: &mut Pen, deal: &Deal) -> bool {
        let (Self::FromFollowers, Parcel::Batch(..), Some(leader)) = (self, &deal.parcel, pen.leader) else {
            return false;
        };
        if leader != pen.cast.me {
            hand_out(pen, deal.pieces.iter().map(|frame| (leader, frame)));
        }
        true
    }
}
