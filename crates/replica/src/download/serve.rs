//! The peers' side of a download, and of mending.

use switchyard_store::{Meter, StoreError};
use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::*;

use super::wire::{Ask, Reply};
use crate::Reader;
use crate::mend::Page;
use crate::snapshot::{Catalog, Manifest};

/// The contents of the reply, or none for a malformed request.
pub(crate) fn answer(
    Reader { archive, catalog, history, .. }: &Reader,
    request: &[u8],
    meter: &Meter,
) -> Option<Vec<u8>> {
    let (reply, refusal) = match borsh::from_slice(request).ok()? {
        Ask::Newest { epoch } => (offer(catalog, epoch), Reply::NoSnapshot),
        Ask::Piece { height, number } => (piece(catalog, height, number), Reply::Missing { height }),
        Ask::Names { number } => {
            let bytes = archive.serve(number, meter).as_ref().map(encode);
            return Some(encode(&Reply::Names { number, bytes }));
        }
        Ask::History(ask) => return Some(encode(&Reply::History(Page::read(history, ask)))),
    };
    let reply = reply.inspect_err(|error| tracing::error!(%error, "cannot serve a snapshot to a peer"));
    Some(encode(&reply.ok().flatten().unwrap_or(refusal)))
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
        bytes += encode(handoff).len();
        bytes <= BATCH_BYTES_MAX
    };
    Ok(Some(Reply::Handoffs(unknown.iter().cloned().take_while(fits).collect())))
}

fn piece(catalog: &Catalog, height: Height, number: u32) -> Result<Option<Reply>, StoreError> {
    catalog.read(height, |file| Ok(Reply::Piece { height, number, bytes: file.piece(number)? }))
}
