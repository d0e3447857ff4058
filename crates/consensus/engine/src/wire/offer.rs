//! The kinds of [`super::Message::Stored`] that the engine reads too.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{Certificate, Handoff, Header, Proposal};

/// The tip of the sender's newest snapshot, unchecked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// The handoff that began the tip's epoch.
    pub opening: Option<Handoff>,
    pub header: Header,
    pub proposal: Proposal,
    pub certificate: Certificate,
}

impl Offer {
    /// The byte in front of it.
    pub const KIND: u8 = 1;

    pub fn read(stored: &[u8]) -> Option<Self> {
        borsh::from_slice(stored.strip_prefix(&[Self::KIND])?).ok()
    }
}

/// The handoffs that a peer sends in place of an offer, if it is in a later era.
pub fn handoffs_in(stored: &[u8]) -> Vec<Handoff> {
    stored.strip_prefix(&[0]).and_then(|rest| borsh::from_slice(rest).ok()).unwrap_or_default()
}
