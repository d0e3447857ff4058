//! Sending through relays, so that the packets for one proposal grow with the validators and not with their square.
//!
//! Each validator announces its *circle*: itself, and the neighbours through which it is willing to be served.
//! For whatever is sent, a hash picks a first and a second relay out of every circle. Neighbours have much
//! the same circle and so pick the same relays, with no agreement needed. Where they differ, it only costs packets.
//! A validator without neighbours is its own relay, and gets everything directly.
//!
//! - A vote goes to the first relays, which change with every proposal, and each hands on the whole quorum.
//!   If one fails, the next proposal's quorum serves as well.
//! - A *parcel*, which holds a proposal or batches, goes to the first relays, of which three take turns for each
//!   author. One of its author's neighbours sends a copy to the second relays, which step in after a moment. So a
//!   dead relay or a lost packet costs only that.
//!
//! Relays are trusted for nothing: quorums and parcels are signed, and a relay that misses its turns is dropped.

pub mod circles;
pub mod neighbours;
pub mod parcels;
