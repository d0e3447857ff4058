//! The engine's durations, each with its reason. None of them bears on safety.

use std::time::Duration;

use crate::ms;

// Peers

/// Between two pings of one peer. A distance is the least of four, so it follows a new route within 2 s.
pub const PING_INTERVAL: Duration = ms(400);

// Sending

// Mempool

// Chain and sync

/// How often the fetcher looks at what is missing. Each look costs a pass over the unready proposals.
pub const FETCH_POLL: Duration = ms(5);
/// The same while a few final proposals lack batches, for which clients are waiting.
pub const FETCH_POLL_HURRIED: Duration = ms(1);
