//! The contents of `Message::Stored`. What cannot be decoded is dropped.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_engine::wire::Offer;
use switchyard_store::Point;
use switchyard_types::{Certificate, Handoff, Header, Height};

use crate::mend::{Anchor, Page};

#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(crate) enum Reply {
    /// The sender is in a later era, and these lead towards it.
    Handoffs(Vec<Handoff>),
    Offer(Box<Offer>) = Offer::KIND,
    /// Packed, or empty past the last piece.
    Piece {
        height: Height,
        number: u32,
        bytes: Vec<u8>,
    },
    /// The sender lacks the snapshot at this height.
    Missing {
        height: Height,
    },
    NoSnapshot,
    History(Page),
    /// Without bytes if the sender lacks the page.
    Names {
        number: u64,
        bytes: Option<Vec<u8>>,
    },
    Resumption(Option<Box<(Certificate, Header)>>),
    Anchor(Anchor),
    /// Where the sender's history goes on after a hole, and the height there.
    Edge(Point, Height),
}
