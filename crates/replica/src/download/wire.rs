//! The contents of `Message::Stored`. What cannot be decoded is dropped.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::*;

use crate::archive::OldNamesReply;
use crate::mend::Page;
use crate::snapshot::TipProof;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Reply {
    /// The newest snapshot is of a later era, and these lead towards it.
    Handoffs(Vec<Handoff>),
    /// With the handoff that began the snapshot's epoch.
    Offer(Option<Box<Handoff>>, Box<TipProof>),
    /// Empty past the last piece.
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
    OldNames(OldNamesReply),
}
