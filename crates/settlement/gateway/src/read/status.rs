//! This validator's view of itself.

use std::collections::HashMap;

use bytes::Bytes;
use switchyard_api::{Cause, Refusal, StatusReply};

use crate::context::Context;
use crate::{Health, NodeStatus, Seat};

pub async fn status(context: &Context) -> Result<StatusReply, Refusal> {
    let starting = || context.refusal(Cause::Behind, "this validator is starting");
    let (engine_json, buffers) = match context.sources.seat {
        Seat::Validator { .. } => {
            let NodeStatus { engine, buffers } = (context.sources.status)().ok_or_else(starting)?;
            (
                serde_json::to_string(&engine).expect("a status is plain data"),
                [engine.buffered_bytes, buffers].concat(),
            )
        }
        Seat::Observer(_) => Default::default(),
    };
    let own = context.buffered_bytes().map(|(owner, bytes)| (owner.to_owned(), bytes));
    let terms = buffers.into_iter().chain(own);
    let buffers: HashMap<_, _> = terms.map(|(owner, bytes)| (owner, bytes as u64)).collect();
    let Health { hung, problems, warnings, datagram_bytes, other_wire_version, transfers_per_second } =
        (context.sources.health)();
    Ok(StatusReply {
        validator: context.config.me.0.into(),
        network: Bytes::copy_from_slice(&context.network.0),
        version: env!("CARGO_PKG_VERSION").into(),
        height: context.view.height().0,
        oldest_height: context.sources.reader.history().oldest().0,
        engine_json,
        buffered_bytes: buffers.values().sum(),
        buffer_cap_bytes: context.config.buffer_cap_bytes as u64,
        buffers,
        hung,
        problems,
        warnings,
        datagram_bytes: datagram_bytes.iter().map(|&(peer, bytes)| (peer.0.into(), bytes as u32)).collect(),
        other_wire_version: other_wire_version.iter().map(|peer| peer.0.into()).collect(),
        transfers_per_second,
    })
}
