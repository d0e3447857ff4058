//! All that the engine and the transport have in common. The transport never looks inside a frame.

use crate::ValidatorId;
use crate::limits::BATCH_BYTES_MAX;

/// Peers compare it when they connect.
pub const WIRE_VERSION: u16 = 2;

/// Connections that are not yet authenticated.
pub const HANDSHAKE_BYTES_MAX: usize = 2 << 20;

/// Each lane has its own connection and queues, so that votes never wait behind bodies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Votes,
    Bulk,
}

impl Lane {
    pub const fn frame_bytes_max(self) -> usize {
        match self {
            Self::Votes => 96 << 10,
            Self::Bulk => BATCH_BYTES_MAX + (16 << 10),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    One(ValidatorId),
    Others,
}
