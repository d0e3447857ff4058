//! All that differs between the wire versions of one release. In the [trial release](Build::TRIAL), heartbeats have another
//! kind and a further field.
//!
//! The engine makes each frame in the oldest version that has it. It is translated as it leaves the engine, since the peer may have
//! come back as another release while the frame was waiting. A message that changes gets a new kind, so a frame can be read
//! without knowing its link.

use std::borrow::Cow;

use switchyard_types::link::Recipient;
use switchyard_types::{Build, ValidatorId};

use super::Shard;
use crate::peers::Peers;
use crate::{Output, Route};

const HEARTBEAT: &[u8] = &[3];
pub(super) const BUNDLE: &[u8] = &[35];
const TRIAL_HEARTBEAT: &[u8] = b"\xf0trial";

/// The first wire version whose payloads have tiers.
pub const TIERS_WIRE_MIN: u16 = 9;
/// The first that has bundles, and lets a validator leave the stream.
pub const LAGGARDS_WIRE_MIN: u16 = 9;

fn is_trial(wire: u16) -> bool {
    Build::TRIAL.is_some_and(|trial| wire >= trial.wire.newest)
}

/// Appends `output`, with any frame in the version of the link that it takes. A shard or a bundle that the link's version lacks is lost.
pub fn translate(mut output: Output, peers: &Peers, outputs: &mut Vec<Output>) {
    if let Output::Send { to: Recipient::One(peer), frame, .. } = &mut output
        && peers[*peer].wire.is_some_and(is_trial)
        && let Some(fields) = frame.strip_prefix(HEARTBEAT)
    {
        *frame = [TRIAL_HEARTBEAT, fields].concat().into();
    }
    let cannot_read = |peer: ValidatorId, frame: &[u8]| {
        peers[peer].wire.is_some_and(|wire| wire < TIERS_WIRE_MIN)
            && (frame.starts_with(BUNDLE) || Shard::shape_in(frame).is_some_and(|shape| shape.is_tiered()))
    };
    match &mut output {
        Output::Send { to: Recipient::One(peer), frame, .. } if cannot_read(*peer, frame) => return,
        Output::Dispersal(dispersal)
            if dispersal.sends().any(|(disperser, frame)| cannot_read(disperser, frame)) =>
        {
            dispersal.route = Route::Nowhere
        }
        _ => {}
    }
    outputs.push(output);
}

/// `frame` in the oldest version, for a release that speaks those up to `newest`.
pub fn understand(frame: &[u8], newest: u16) -> Cow<'_, [u8]> {
    match is_trial(newest).then(|| frame.strip_prefix(TRIAL_HEARTBEAT)).flatten() {
        Some(fields) => [HEARTBEAT, fields].concat().into(),
        None => frame.into(),
    }
}
