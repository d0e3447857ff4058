//! Which inbox messages have outlasted the recoveries that the client has heard of. Heights are used again after a rollback, so a line
//! is known only by its generation together with its place.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_client::Client;
use switchyard_types::{Generation, GenerationMark, GenerationPlace, Height};

use crate::books::booked::Booked;

/// A payment's line, as its receipt or the index has shown it.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Proved {
    pub generation: GenerationMark,
    pub booked: Booked,
}

impl Proved {
    pub fn is_canonical(&self, client: &Client) -> bool {
        let is_kept = |(generation, kept)| generation == self.generation && self.booked.height <= kept;
        self.generation == client.generation().mark() || kept_heights(client).into_iter().any(is_kept)
    }
}

/// The earlier generations of the canonical chain, oldest first, each with the last of its blocks that can have a payment.
/// The block after that is the recovery's own.
pub fn kept_heights(client: &Client) -> Vec<(GenerationMark, Height)> {
    let (epochs, first) = (client.epochs(), Generation::first(client.network_id()).mark());
    let kept = |mark| match epochs.place_of(mark) {
        GenerationPlace::Earlier { last } => Some((mark, Height(last.height.0.saturating_sub(1)))),
        _ => None,
    };
    [first].into_iter().chain(epochs.handoffs().generations_passed()).filter_map(kept).collect()
}

/// That of the canonical chain's payments at `height`.
pub fn generation_at(client: &Client, height: Height) -> GenerationMark {
    let earlier = kept_heights(client).into_iter().find(|(_, kept)| height <= *kept);
    earlier.map_or_else(|| client.generation().mark(), |(generation, _)| generation)
}
