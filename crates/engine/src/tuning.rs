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
/// A proposal or a small batch may only have been overtaken, as neighbours relay in turn, for this long.
pub const REORDER_GRACE: Duration = ms(5);
/// A large batch comes from its origin, and is given this and a quarter of a round trip after its proposal.
pub const LARGE_BATCH_GRACE: Duration = ms(20);
/// A near peer that may well lack an item is given this and two round trips to it, before the author is asked.
pub const GUESS_SLACK: Duration = ms(10);
/// A peer that holds an item is given this, for its queue and its disk, and one and a half round trips.
pub const FETCH_SLACK: Duration = ms(100);
/// A near peer gets this part of that time for proposals, so that a near liar costs little.
pub const NEAR_PATIENCE_SHARE: u32 = 3;
/// A proposal that is not final is forgotten unless it becomes ready in this time, which frees its room.
pub const UNREADY_LIFETIME: Duration = ms(5000);
/// With nothing committed for this long, what a laggard has gathered may be unusable, and is asked for again.
pub const CATCH_UP_STUCK: Duration = ms(1000);
/// How often a laggard says that it wants a snapshot, since the last download may have failed.
pub const SNAPSHOT_REMINDER: Duration = ms(2000);
/// A replay's requests would crowd out a download's in the peers' queues, so it waits this long after each piece.
pub const DOWNLOAD_YIELD: Duration = ms(1000);
/// Liars can send true pieces for ever and never the last, so a replay waits no longer than this in all.
pub const DOWNLOAD_YIELD_MAX: Duration = ms(30_000);
/// After this a restarted validator in a Byzantine epoch settles for one report fewer, or silent members could lock it out.
pub const FULL_QUORUM_WAIT: Duration = ms(1000);
/// A validator without its votes asks this often for a new epoch, since its request may be lost or refused.
pub const REJOIN_REPEAT: Duration = ms(2000);
/// Leaders that take turns believe a peer that says it has no room only once nothing has committed for this long.
pub const JAM_STALL: Duration = ms(500);
/// A peer that has asked for nothing lately may be served this much of its rate at once.
pub const SERVING_BURST: Duration = ms(50);
/// A peer's highest seal can fall, when its proposal is abandoned, so a read that has not settled probes again.
pub const PROBE_REPEAT: Duration = ms(300);
/// After this a read is answered that the validator is behind, and its client tries another.
pub const READ_PATIENCE: Duration = ms(2000);
