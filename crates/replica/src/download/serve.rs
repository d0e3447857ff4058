//! The peers' side of a download.

use switchyard_store::StoreError;
use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::*;

use super::wire::Reply;
use crate::snapshot::{Catalog, Manifest};

/// A snapshot that cannot be read is as good as missing.
fn or_else(reply: Result<Option<Reply>, StoreError>, refusal: Reply) -> Reply {
    reply
        .inspect_err(|error| tracing::error!(%error, "cannot serve a snapshot to a peer"))
        .ok()
        .flatten()
        .unwrap_or(refusal)
}

pub(crate) fn newest_snapshot(catalog: &Catalog, known: EpochNumber) -> Reply {
    or_else(offer(catalog, known), Reply::NoSnapshot)
}

pub(crate) fn snapshot_piece(catalog: &Catalog, height: Height, number: u32) -> Reply {
    or_else(piece(catalog, height, number), Reply::Missing { height })
}

fn offer(catalog: &Catalog, known: EpochNumber) -> Result<Option<Reply>, StoreError> {
    let Some(newest) = catalog.newest_up_to(Height(u64::MAX)) else { return Ok(None) };
    let manifest = catalog.read(newest.height, |file| file.manifest())?;
    let Some(Manifest { proof, handoffs, .. }) = manifest else { return Ok(None) };
    let unknown = handoffs.between(known, proof.header.epoch);
    if unknown.is_empty() {
        return Ok(Some(Reply::Offer(handoffs.last().cloned().map(Box::new), Box::new(proof))));
    }
    let mut bytes = 0;
    let fits = |handoff: &Handoff| {
        let is_first = bytes == 0;
        bytes += encode(handoff).len();
        is_first || bytes <= BATCH_BYTES_MAX
    };
    Ok(Some(Reply::Handoffs(unknown.iter().cloned().take_while(fits).collect())))
}

fn piece(catalog: &Catalog, height: Height, number: u32) -> Result<Option<Reply>, StoreError> {
    catalog.read(height, |file| Ok(Reply::Piece { height, number, bytes: file.piece(number)? }))
}
