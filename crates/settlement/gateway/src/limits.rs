//! Every bound on what clients can make a validator hold or do.

use std::time::Duration;

pub use switchyard_door::{ANSWER_OVERHEAD_BYTES, PULSE_INTERVAL};
use switchyard_engine::budget::CLIENT_BYTES_MIN;

pub const CONNECTIONS_MAX: usize = 2048;
/// Beyond the places of clients, one in so many more is for connections that have yet to make a call.
pub const PLACES_PER_NEWCOMER: usize = 8;
/// A connection without calls keeps its place at least this long.
pub const IDLE_TIME_MIN: Duration = Duration::from_secs(1);
pub const CONNECTION_CALLS_MAX: u32 = switchyard_server::http2::STREAMS_MAX;
/// A connection reads this much and then lets its calls run. So the calls that a client opened and cancelled during
/// a pause never add up to its room, or to the HTTP/2 library's limits on unserved frames.
pub const READ_TURN_BYTES: usize = 8 << 10;
/// It reads no further while so many of its calls wait for their thread.
pub const UNSTARTED_CALLS_MAX: usize = 32;
pub const HEADERS_BYTES_MAX: u32 = 16 << 10;
pub const CONNECTION_WINDOW_BYTES: u32 = 1 << 20;
/// The buffers of TLS and HTTP/2.
pub const CONNECTION_OVERHEAD_BYTES: usize = 64 << 10;
pub const TLS_BUFFER_BYTES: usize = 16 << 10;
/// A call's task, its entries in the tables of the HTTP/2 library, and each of its headers.
pub const CALL_OVERHEAD_BYTES: usize = 4 << 10;
pub const CALL_TABLES_BYTES: usize = 1 << 10;
pub const HEADER_OVERHEAD_BYTES: usize = 128;
/// Calls of a sort that holds no more than this are served even while the connection's other calls hold too much.
pub const LIGHT_CALLS_BYTES_MAX: usize = 64 << 10;
/// A request for health or reflection is one name. An error repeats it, and may wait uncounted for the socket.
pub const STOCK_REQUEST_BYTES_MAX: usize = 512;
/// What the gRPC library starts with, to decode a request and again to encode a reply.
pub const CODEC_BUFFER_BYTES: usize = 8 << 10;
/// An unsent reply counts twice up to this size. The allocator keeps pages for each size, so replies cannot use those that
/// ended calls have left.
pub const REPLY_SLACK_BYTES_MAX: usize = 256 << 10;
/// After a failure to accept, such as for want of file descriptors.
pub const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// How often a connection compares the clock with its certificates' dates. One long timer would miss a step of the clock.
pub const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(5);
pub const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// On a slow uplink, a ping waits behind the replies that are on their way.
pub const KEEPALIVE_WAIT_MAX: Duration = Duration::from_secs(60);
pub const HEALTH_INTERVAL: Duration = Duration::from_millis(250);
/// A stream is closed when its client takes no message for this long, and its connection less than so many bytes.
pub const UNREAD_TIME_MAX: Duration = Duration::from_secs(10);
pub const TAKEN_BYTES_MIN: usize = 16 << 10;
/// What the kernel may hold unsent. With more, a client that reads slowly would look like one that has stopped.
pub const UNSENT_BYTES_MAX: u32 = 128 << 10;
/// While so many bytes of submissions arrive in each interval, an empty message of answers tells their client so.
pub const ARRIVING_BYTES_MIN: usize = 1 << 10;
pub const ARRIVING_INTERVAL: Duration = Duration::from_millis(100);
/// How often a large reply looks for room.
pub const REPLY_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub const SUBMIT_STREAMS_MAX: usize = 512;
/// More than fit in a message, unless they are too short to be submissions.
pub const MESSAGE_SUBMISSIONS_MAX: usize = 4096;
/// A key, a signature and an id. Backlogs and batches are limited in bytes, so anything shorter gets no place in them.
pub const SUBMISSION_BYTES_MIN: usize = 32 + 64 + 16;
/// A message of answers is closed once it passes this.
pub const ANSWERS_BYTES_TARGET: usize = 64 << 10;
/// A refusal at admission, until it is in a message.
pub const REFUSAL_BYTES: usize = 256;

/// The engine ends every batch sooner. This frees the room of one that it never does.
pub const PENDING_TIME_MAX: Duration = Duration::from_secs(90);

/// Submissions that wait for another, or for the earlier lines of their job.
pub const OUT_OF_ORDER_BYTES_MAX: usize = CLIENT_BYTES_MIN / 4;
/// They wait at least this long, since what they need may be on its way through another validator.
pub const ORDER_WAIT_MIN: Duration = Duration::from_secs(2);
/// The least time between two looks at what they need.
pub const ORDER_REVIEW_INTERVAL: Duration = Duration::from_millis(10);

/// Retries whose block is known, and those for which a whole window must be searched.
pub const RETRY_BYTES_MAX: usize = CLIENT_BYTES_MIN / 4;
pub const SEARCH_BYTES_MAX: usize = CLIENT_BYTES_MIN / 32;
/// How long a thread works on retries before it rests.
pub const RETRY_SHIFT: Duration = Duration::from_millis(5);

/// For each kind of read.
pub const READS_PER_SECOND_MAX: u32 = 20_000;
pub const ROWS_READS_PER_SECOND_MAX: u32 = 50_000;
pub const STATUS_READS_PER_SECOND_MAX: u32 = 500;
/// Each costs a quorum of signature checks.
pub const DECISIONS_PER_SECOND_MAX: u32 = 50;
pub const HANDOFF_READS_PER_SECOND_MAX: u32 = 1_000;
/// All observers' downloads together. A request takes a further turn for each so many bytes that it reads.
pub const FETCHES_PER_SECOND_MAX: u32 = 1_000;
pub const FETCH_TURN_BYTES: usize = 96 << 10;
/// What history may always take of the uplink, however long payments queue on it.
pub const HISTORY_BYTES_PER_SECOND_MIN: f64 = 500e3;
/// How long a read waits for its turn if it is among those that a connection may have in flight, and how long otherwise.
pub const READ_PATIENCE: Duration = Duration::from_secs(5);
pub const READ_WAIT_MAX: Duration = Duration::from_millis(500);
/// A longer reply is made only while the connection has no more than so many bytes of others unsent.
pub const SHORT_REPLY_BYTES_MAX: usize = 16 << 10;
pub const UNSENT_REPLIES_BYTES_MAX: usize = 512 << 10;
pub const READS_OPEN_MAX: usize = 8192;
/// A connection's work goes first for one part in so many of a thread, and that of a whole party for one in so many. Each may
/// take its part of this period at once.
pub const CONNECTION_THREAD_PARTS: u32 = 4;
pub const PARTY_THREAD_PARTS: u32 = 2;
pub const RATION_PERIOD: Duration = Duration::from_secs(1);
/// How many threads read the disk for look-ups of receipts, for followers, and for all else.
pub const LOOKUP_READS_MAX: usize = 2;
pub const FOLLOWER_READS_MAX: usize = 2;
pub const DISK_READS_MAX: usize = 2;
/// A decision is judged beside those before it, so one is checked at a time.
pub const DECISION_CHECKS_MAX: usize = 1;
/// One thread reads the ledger. The other jobs wait at hand, so that it need not wait for whoever has the next.
pub const LEDGER_READS_MAX: usize = 3;
/// A connection has at most so many jobs of each kind in the threads' queues, so connections take turns there.
pub const CONNECTION_JOBS_MAX: usize = 2;
/// Execution waits for the ledger's lock, so a read of many items lets go of it after this long.
pub const LEDGER_HOLD_MAX: Duration = Duration::from_micros(100);
/// A connection that has been sent this much, and has submitted nothing, is served at a low priority.
pub const READER_BYTES_MIN: usize = 256 << 10;
/// The caches of blocks' outcomes, and of their entries with their trees. At 100,000 payments a second, they hold about 25 s and 12 s.
pub const CACHED_OUTCOMES_BYTES_MAX: usize = 160 << 20;
pub const CACHED_ENTRIES_BYTES_MAX: usize = 352 << 20;
/// That of the newest blocks' rows. It holds about 2 s of the same load, if all accounts are institutions'.
pub const CACHED_ROWS_BYTES_MAX: usize = 48 << 20;
/// A block that nobody has asked for in this long leaves the cache.
pub const CACHE_IDLE_MAX: Duration = Duration::from_secs(5);
pub const FOLLOWERS_MAX: usize = 64;
/// A follower of movements is told of progress at least this often while blocks pass.
pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// The index of accounts takes in so many transfers and then rests, so that a flood does not make it take a core.
pub const INDEX_STEP_TRANSFERS: usize = 150_000;
pub const INDEX_INTERVAL: Duration = Duration::from_millis(200);
/// It rests this much longer while the validator is not ready, which then has better use for the processor.
pub const INDEX_UNREADY_PAUSE: Duration = Duration::from_secs(3);
pub const INDEX_FAILURE_PAUSE: Duration = Duration::from_secs(10);

/// The least time between two blocks that are asked for only to close a period.
pub const CLOSING_INTERVAL: Duration = Duration::from_millis(500);
/// The least time between two questions to the engine on how fresh the state is.
pub const FRESHNESS_INTERVAL: Duration = Duration::from_millis(2);
pub const FRESHNESS_WAIT_MAX: Duration = Duration::from_secs(2);
/// The ledger and the log take a commit a moment after the gateway does.
pub const LAG_WAIT_MAX: Duration = Duration::from_secs(2);
pub const LAG_POLL_INTERVAL: Duration = Duration::from_millis(1);
pub const RECENT_FINALITIES_MAX: usize = 256;
pub const RECENT_FINALITIES_BYTES_MAX: usize = 2 << 20;

/// The tenths of the connections' room from which peers take their shares for proxied requests, and those that they can borrow.
pub const PROXY_POOL_TENTHS: usize = 3;
pub const PROXY_SPARE_TENTHS: usize = 1;
/// Further questions for one peer wait.
pub const PROXIED_REQUESTS_PER_PEER_MAX: usize = 8;
pub const PROXY_PIECE_BYTES: usize = 32 << 10;
/// Each part that has arrived counts as this much more, which also covers the task that it starts.
pub const PROXY_PART_OVERHEAD_BYTES: usize = 2 << 10;
pub const PROXY_ANSWER_BYTES_MAX: usize = 2 << 20;
/// The room in which the replies for one peer are made. Once made, they count against its share.
pub const PROXY_REPLIES_BYTES_MAX: usize = 4 << 20;
pub const PROXY_PIECE_WAIT_MAX: Duration = Duration::from_secs(3);
pub const PROXY_TIME_MAX: Duration = Duration::from_secs(60);
/// How long a peer may have loans before others come first. The longest answer takes this over a round trip of 150 ms.
pub const PROXY_TURN: Duration = Duration::from_secs(10);
