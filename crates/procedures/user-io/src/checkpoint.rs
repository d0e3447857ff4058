//! Writes a checkpoint's file.

use serde_json::json;
use switchyard_client::{Client, checkpoint_text};
use switchyard_types::EpochChain;

use crate::{Destination, Failure, Report};

/// Pins all of `epochs`. It keeps the sealed blocks and the proofs of rollbacks of the folder's checkpoint, which validators may
/// since have pruned or lost.
pub fn pinned(client: &Client, epochs: EpochChain) -> EpochChain {
    let mut epochs = epochs.pinned();
    let sealed = client.network().checkpoint.iter().flat_map(EpochChain::sealed);
    sealed.for_each(|header| epochs.pin_sealed(header.clone()));
    let proofs = client.network().checkpoint.iter().flat_map(EpochChain::rollback_proofs);
    proofs.for_each(|proof| epochs.carry(proof.clone()));
    epochs
}

pub fn save(epochs: EpochChain, destination: Destination) -> Result<Report, Failure> {
    let path = destination.path().to_owned();
    destination.write(&checkpoint_text(&epochs))?;
    let (first, fingerprint) = (epochs.trusted_from(), epochs.fingerprint());
    let text = format!(
        "wrote {}: with it, only blocks from epoch {first} on are believed, and none that a recovery gave up\n\
         fingerprint {fingerprint}\nCompare the fingerprint with another member's before you rely on it.\n",
        path.display()
    );
    Ok(Report::new(
        text,
        json!({"checkpoint": path.display().to_string(), "epoch": first, "fingerprint": fingerprint}),
    ))
}
