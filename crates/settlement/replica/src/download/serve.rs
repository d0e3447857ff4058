//! The peers' side of a download.

use switchyard_store::StoreError;
use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::{EpochNumber, Handoff, Handoffs, Height, encode};

use super::wire::Reply;
use crate::snapshot::Catalog;

/// A snapshot that cannot be read is as good as missing.
fn or_else(reply: Result<Option<Reply>, StoreError>, refusal: Reply) -> Reply {
    reply
        .inspect_err(|error| tracing::error!(%error, "cannot serve a snapshot to a peer"))
        .ok()
        .flatten()
        .unwrap_or(refusal)
}

/// The asker first learns all the eras of the `chain`, even those after the snapshot. A recovery among them may rule out
/// another peer's offer.
pub(crate) fn newest_snapshot(catalog: &Catalog, chain: &Handoffs, known: EpochNumber) -> Reply {
    match chain.between(known, chain.epoch()) {
        [] => or_else(offer(catalog), Reply::NoSnapshot),
        unknown => first_of(unknown),
    }
}

pub(crate) fn snapshot_piece(catalog: &Catalog, height: Height, number: u32) -> Reply {
    catalog.pins.lock().note_download(height);
    or_else(piece(catalog, height, number), Reply::Missing { height })
}

fn offer(catalog: &Catalog) -> Result<Option<Reply>, StoreError> {
    let Some(newest) = catalog.newest_up_to(Height(u64::MAX)) else { return Ok(None) };
    Ok(catalog.read(newest.height, |file| file.manifest())?.map(|its| Reply::Offer(Box::new(its.offer()))))
}

/// As many as fit a frame.
fn first_of(unknown: &[Handoff]) -> Reply {
    let mut bytes = 0;
    let fits = |handoff: &Handoff| {
        let is_first = bytes == 0;
        bytes += encode(handoff).len();
        is_first || bytes <= BATCH_BYTES_MAX
    };
    Reply::Handoffs(unknown.iter().cloned().take_while(fits).collect())
}

fn piece(catalog: &Catalog, height: Height, number: u32) -> Result<Option<Reply>, StoreError> {
    catalog.read(height, |file| Ok(Reply::Piece { height, number, bytes: file.packed_piece(number)? }))
}
