//! Lies about snapshots.

use switchyard_engine::wire::{Message, Offer};
use switchyard_types::{SEAL, ValidatorId, encode};

use super::Lie;
use crate::pen::Pen;

/// Offers true snapshots, but leaves out the seals of the handoff that began their epoch.
pub struct Unseal;

impl Lie for Unseal {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], mut message: Message) {
        if let Message::Stored(bytes) = &mut message
            && let Some(mut offer) = Offer::read(bytes)
        {
            offer.opening.iter_mut().for_each(|opening| opening.certificate.signatures.clear());
            *bytes = encode(&(Offer::KIND, offer));
        }
        pen.send(to, &message);
    }
}

/// Shows its proposals to so few that only the liars get their certificates. It keeps those, and tells everybody that
/// it has pruned, so that they skip the blocks by its snapshot.
pub struct FeignPruning;

impl Lie for FeignPruning {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        let honest_shown = match &message {
            Message::Vote { statement, .. } if statement.slot.kind == SEAL => 0,
            Message::Quorum { .. } | Message::Proposals { .. } => 0,
            Message::Vote { .. } | Message::Note { .. } | Message::Fetched(..) | Message::Bundle(_) => {
                pen.epoch.quorum().saturating_sub(pen.liars().len())
            }
            _ => usize::MAX,
        };
        let mut shown: Vec<_> = pen.cast.honest.iter().take(honest_shown).chain(pen.accomplices()).collect();
        shown.retain(|peer| to.contains(peer));
        pen.send(&shown, &message);
    }

    fn tick(&mut self, pen: &mut Pen) {
        pen.send(&pen.honest(), &Message::Pruned);
    }
}
