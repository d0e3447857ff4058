//! Lets a lie that knows nothing of parcels change what is in the liar's own.

use switchyard_engine::wire::{Message, Parcel};
use switchyard_types::*;

/// What the liar sends in place of its `parcel`, once a lie has turned the parcel's messages into these. Each
/// note gets a parcel under the same label, with all the batches.
pub fn repack(parcel: &Parcel, network: &NetworkId, key: &SecretKey, messages: Vec<Message>) -> Vec<Message> {
    let (batches, mut rest): (Vec<_>, Vec<_>) =
        messages.into_iter().partition(|message| matches!(message, Message::Batch(_)));
    let notes: Vec<_> = rest.extract_if(.., |message| matches!(message, Message::Note { .. })).collect();
    let pack = |note: Option<&Message>| {
        let contents: Vec<_> = note.into_iter().chain(&batches).flat_map(encode).collect();
        let is_true = contents == parcel.contents;
        let packed =
            if is_true { parcel.clone() } else { Parcel::sign(network, key, parcel.label, contents.into()) };
        Message::Parcel(Box::new(packed))
    };
    let without_note = (notes.is_empty() && !batches.is_empty()).then(|| pack(None));
    notes.iter().map(|note| pack(Some(note))).chain(without_note).chain(rest).collect()
}
