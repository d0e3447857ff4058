//! The engine's durations, each with its reason. None of them bears on safety.

use std::time::Duration;

use crate::ms;

// Peers

/// Between two pings of one peer. A distance is the least of four, so it follows a new route within 2 s.
pub const PING_INTERVAL: Duration = ms(400);

// Sending

/// The round trip within which a validator is a neighbour. A relay's hop costs half of it, three times a proposal.
pub const NEIGHBOUR_DISTANCE_MAX: Duration = ms(5);
/// How long a neighbour stays one. Busy machines look far apart, just when they most need to save packets.
pub const NEIGHBOUR_MEMORY: Duration = ms(60_000);
/// How long a relay has to bring a quorum, beside two round trips.
pub const RELAY_SLACK: Duration = ms(50);
/// How long a relay that has missed its turns is dropped. It doubles with each relapse, so liars cost ever less.
pub const RELAY_DROP_FIRST: Duration = ms(5000);
pub const RELAY_DROP_MAX: Duration = ms(320_000);
/// How long a proposal may be overtaken before it is asked for. A busy relay is often a few milliseconds late.
pub const PARCEL_GAP_GRACE: Duration = ms(15);
/// How long a leader goes on carrying small batches after it has withdrawn its offer to.
pub const CARRYING_NOTICE: Duration = ms(1000);
/// How long the leader has to propose a batch that only it was sent, beside the round trip. Then everyone is sent it.
pub const ENTRUSTED_SLACK: Duration = ms(60);

// Mempool

// Chain and sync

/// How often the fetcher looks at what is missing. Each look costs a pass over the unready proposals.
pub const FETCH_POLL: Duration = ms(5);
/// The same while a few final proposals lack batches, for which clients are waiting.
pub const FETCH_POLL_HURRIED: Duration = ms(1);
