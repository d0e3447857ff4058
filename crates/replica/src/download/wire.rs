//! The contents of `Request::Snapshot` and `Message::Snapshot`. What cannot be decoded gets no answer.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use switchyard_engine::wire::{Message, Request};
use switchyard_types::*;

use crate::mend::{Page, PageAsk};
use crate::snapshot::TipProof;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Ask {
    /// The asker knows the epochs up to this one.
    Newest {
        epoch: EpochNumber,
    },
    Piece {
        height: Height,
        number: u32,
    },
    History(PageAsk),
    /// A closed page of the book of names.
    Names {
        number: u64,
    },
}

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
}

impl Ask {
    pub fn frame(self) -> Bytes {
        Message::Request(Request::Snapshot(encode(&self))).encode()
    }
}
