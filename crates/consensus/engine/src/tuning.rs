//! The engine's durations, each with its reason. None of them can make two validators commit different blocks.

use std::time::Duration;

use crate::ms;

// Peers

/// A peer is short of processor time if it lags by this much more than twice what is usual. It would make a poor
/// leader: one that lags by 5 to 10 ms adds 15 to 20 to every transfer.
pub const LAG_SLACK: Duration = ms(2);
/// The most that one round trip counts towards a peer's lag.
pub const LAG_SAMPLE_MAX: Duration = ms(25);
/// A starved machine is slow if its timers are later by this than twice what is usual, or if they are somewhat late and it
/// trails the others by so much. Anything less costs a panel less than a substitute from another site would.
pub const SLOW_STRAIN: Duration = ms(1);
pub const SLOW_TRAILING: Duration = ms(60);
/// How long it then calls itself slow, unless it recovers. Each relapse lengthens that.
pub const SLOW_FIRST: Duration = ms(4000);
pub const SLOW_MAX: Duration = ms(64_000);
/// Between two pings of one peer. A distance is the least of four, so it follows a longer route within 4 s.
/// Each answer takes a packet, so the interval grows with the square of the number of groups.
pub const PING_INTERVAL: Duration = ms(1000);
/// The least distance that has been seen rises by a tenth of a millisecond in this time. So a lie takes an hour to
/// move a validator across a continent, and validators that started before and after a true change come to agree.
pub const DISTANCE_FORGETTING: Duration = ms(6000);

/// The wall clocks are followed as far as this past the time that is trusted. Ids outlive so small an error.
pub const CLOCK_LEAP_MAX: Duration = ms(10_000);
/// How near half of the clocks must be to a block's time for a hold, an accept or a join. An admission queue asks more than a leader, and
/// a leader more than a voter, by as much as a proposal may age. So the next step seldom refuses what one has let pass.
pub const CLOCKS_AGREE_AT_ADMISSION: Duration = ms(5000);
pub const CLOCKS_AGREE_IN_POOL: Duration = CLOCKS_AGREE_AT_VOTE.saturating_sub(TIME_BEHIND_MAX);
pub const CLOCKS_AGREE_AT_VOTE: Duration = CLOCK_LEAP_MAX;
/// So long after a link has come up, its peer has heard the same clocks, and no older sample of them is left here.
pub const CLOCKS_SHARED_AFTER: Duration = ms(10_000);
/// How long the others have to elect a leader that lacks a proposal from the future.
pub const FUTURE_STALL_MAX: Duration = ms(6000);
/// The trusted time gains on the monotonic clock by at most one part in this many.
pub const CLOCK_SLEW_DIVISOR: u32 = 100;
/// A clock that is slower by less holds nothing back: were it the right one, payments would still not expire.
pub const CLOCK_DISSENT_MIN: Duration = ms(45_000);
/// For how long a validator that starts listens for a peer that gives an earlier time.
pub const CLOCK_DISSENT_SPAN: Duration = ms(15_000);
/// A longer gap between two blocks' times is a pause, in which deadlines may have passed unattended. It is far longer
/// than a round on the slowest disks, or every block would follow a pause.
pub const PAUSE_MIN: Duration = ms(30_000);
/// For so long after a pause, submissions wait for overdue money to be freed.
pub const RELEASES_FIRST: Duration = ms(1000);

/// Between two heartbeats, for each 64 validators. It bounds how soon a frozen leader is noticed.
pub const HEARTBEAT_STEP: Duration = ms(100);

/// The least by which a heartbeat may be late, beside a round trip. That outlasts the repair of one lost packet.
pub const SILENCE_SLACK: Duration = ms(150);

/// How late the heartbeat of a leader may be that has work and proposes nothing. It outlasts a pause of 100 ms.
pub const FREEZE_SLACK: Duration = ms(40);

/// The most that a distant peer's round trip adds to the wait for its heartbeat, since a liar can seem far away.
pub const DISTANCE_ALLOWED: Duration = ms(250);

/// A round trip counts as this at most. A longer one is a pause, and says nothing of the network.
pub const ROUND_TRIP_MAX: Duration = ms(2000);

/// A validator that has not run for this long, which is ten ticks, has been frozen and not merely busy.
pub const FREEZE_MIN: Duration = ms(500);

/// The round trip to a quorum until one has been measured. It is about that across an ocean.
pub const ROUND_TRIP_ASSUMED: Duration = ms(100);

/// How long an offence counts against a peer. It lapses, since a faulty peer may have been mended.
pub const DISTRUST: Duration = ms(60_000);

/// How long a peer stays unfit once it has stopped voting. Honest disks can hang together, so relapses add only so much.
pub const LAPSE_FIRST: Duration = ms(500);
pub const LAPSE_MAX: Duration = ms(8000);

/// How long a peer that left a request unanswered is asked only as a last resort.
pub const SHUN: Duration = ms(10_000);

/// Two samples of a peer's clock that differ by less, in microseconds, differ only by their delays.
pub const CLOCK_JITTER_US: i64 = 100_000;

/// How long a sample of a peer's clock outranks slower ones, which may only have been delayed.
pub const CLOCK_SAMPLE_LIFETIME: Duration = ms(1000);

/// How far a proposal's time may be ahead of the wall clocks for a Byzantine vote.
/// Validators that keep their clocks set differ by less.
pub const TIME_AHEAD_MAX: Duration = ms(1000);

/// While block time is ahead of the clocks, it runs at this share of real time, and so far past the newest block.
pub struct CreepRate {
    pub speed: f64,
    pub lead_max: Duration,
}
pub const CREEP_PROPOSED: CreepRate = CreepRate { speed: 0.5, lead_max: ms(250) };
/// Voters allow more, so that one which has fallen behind the leader soon takes its proposals at once again.
pub const CREEP_ALLOWED: CreepRate = CreepRate { speed: 0.75, lead_max: ms(1000) };
/// And this besides, for a proposal to follow its parent. A liar that adds it to every block falls behind real time.
pub const TIME_STEP_MAX: Duration = Duration::from_micros(100);

/// How far it may be behind. An id may be early by more, so a leader's slow clock cannot keep fresh submissions out.
pub const TIME_BEHIND_MAX: Duration = ms(4000);

/// How long after a commit a peer's vote may still come, beside a round trip and the wait for a heartbeat.
pub const ATTENDANCE_SLACK: Duration = ms(50);

// Sending

/// The round trip within which a validator is a neighbour. A relay's hop costs half of it, three times a proposal.
pub const NEIGHBOUR_DISTANCE_MAX: Duration = ms(5);
/// Where timers are usually late by some time, a ping and its pong wait for cores about this many times as long.
pub const PING_STRAIN_WEIGHT: u32 = 6;
/// How long a relay group may go without a new shard before its relays draw on their reserve. It outlasts a neighbour's round trip, and
/// grows while such shards prove wasted.
pub const RESERVE_PATIENCE_MIN: Duration = ms(4);
pub const RESERVE_PATIENCE_MAX: Duration = ms(120);
/// How long an author disperses flat after the relay groups have failed it. Each relapse lengthens that.
pub const FLAT_FIRST: Duration = ms(1000);
/// A later failure is no relapse. Any pause of the author's own makes everybody ask, and must not keep a calm network flat.
pub const FLAT_RELAPSE: Duration = ms(2000);
pub const FLAT_MAX: Duration = ms(256_000);
/// The last flat shard follows the first by the round trip to the farthest peer. That counts up to this, since a liar can seem far away.
pub const FLAT_SPREAD_MAX: Duration = ms(400);
/// A relay whose own uplink has no queue draws on its reserve by then in any case, so late relays cost no more.
pub const RESERVE_PATIENCE_IDLE: Duration = ms(16);
/// How late a shard must be to count against its relays. Benching those whose uplinks are full would only fill the others'.
pub const BLAME_PATIENCE: Duration = ms(120);
/// A relay's record fades to about a third in this time, so that a pause of 200 ms gets nobody blamed.
pub const BLAME_MEMORY: Duration = ms(400);
/// How long a payload may go without a new shard before more are asked for, once a later one is whole. A neighbour has
/// as long to answer.
pub const SHARD_GRACE: Duration = ms(10);
/// The same once a later one has begun to come, which shows that the leader runs. It outlasts a busy relay's pauses.
pub const RELAY_PATIENCE: Duration = ms(40);
/// The same while nothing later has come. It outlasts the pauses of a busy leader.
pub const SHARD_PATIENCE: Duration = ms(90);
/// How much longer the fetcher waits while shards are expected, since they probably hold what it lacks.
pub const SHARDS_FIRST: Duration = ms(250);
/// How long shards are kept, for those who lack them and for a proposal that waits for its parent.
pub const SHARD_LIFETIME: Duration = ms(1000);
/// How long a relay that keeps shards back is benched at first. Each relapse lengthens it, so liars cost ever less.
pub const RELAY_BENCH_FIRST: Duration = ms(10_000);
pub const RELAY_BENCH_MAX: Duration = ms(2_560_000);

/// What each validator, and each relay, adds to the time between two proposals. Together they keep a proposal's fixed
/// cost under a third of a core. On busy machines a shorter interval costs more in queueing than it saves in waiting
/// (journal/decisions/relays.md).
pub const PROPOSAL_PER_VALIDATOR: Duration = Duration::from_micros(190);
pub const PROPOSAL_PER_RELAY: Duration = Duration::from_micros(90);
/// The least mean time between two proposals under a light load. A block costs each validator about a millisecond
/// however little it holds, and nobody notices a wait of half this (journal/decisions/a-floor-for-the-pace.md).
pub const INTERVAL_FLOOR: Duration = ms(14);

/// Timers are this late on machines with cores to spare, so that much does not lengthen the interval.
pub const STRAIN_IGNORED: Duration = ms(1);
/// Where timers are usually late by some time, single pauses last this many times as long.
pub const PAUSE_STRAIN_WEIGHT: u32 = 40;

/// How long an origin waits before it sends an unproposed batch again, in case it was lost. The wait doubles up to a
/// limit that keeps the batch from expiring in its peers' pools.
pub const RESEND_FIRST: Duration = ms(1000);
pub const RESEND_MAX: Duration = ms(4000);

/// How long votes go without a certificate before they are sent again, beside two round trips.
pub const VOTE_REPEAT_SLACK: Duration = ms(200);

/// A quarter of a stall is added to that wait, so that an outage costs few packets. A stall counts up to this.
pub const VOTE_REPEAT_STALL_MAX: Duration = ms(8000);

// Mempool

/// Between two looks at the leader, unless its deadline comes sooner.
pub const TICK: Duration = ms(50);
/// A peer's loose batch is dropped unless it is sent again within this time, which is over two resends.
pub const LOOSE_LIFETIME: Duration = ms(10_000);
/// Shorter round trips say little of how long a busy machine takes.
pub const ROUND_TRIP_MIN: Duration = ms(50);
/// How much later than its trip explains a batch must be for its origin to report it. Reports are cheap, and
/// must have gone round by the time that the leader's slack runs out.
pub const REPORT_AFTER: Duration = ms(60);
/// How late a leader may be with a batch. It outlasts a pause of 100 ms, and ends before a frozen leader is
/// missed. A leader that is always late has two thirds of it.
pub const LEADER_SLACK: Duration = ms(200);
/// The same after a leader that certified nothing, beside a round trip for each such leader. Nothing is being
/// served then, so a mistake costs little.
pub const SUCCESSOR_SLACK: Duration = ms(100);
/// How long lateness counts against a leader. One that is always 150 ms late uses up its slack in about this time.
pub const LATENESS_MEMORY: Duration = ms(2000);
/// The backstop gives each leader this, and so many round trips and syncs, to take over and certify overdue work.
/// That covers a change of leader, a fetch of its base, an empty proposal and a full one. Each liar can cost as much.
pub const TURN_SLACK: Duration = ms(800);
pub const TURN_ROUND_TRIPS: u32 = 4;
pub const TURN_SYNCS: u32 = 8;
/// How long a slow sync counts towards that wait.
pub const SYNC_MEMORY: Duration = ms(4000);
/// The longest that an origin with late batches holds its next one back.
pub const LATE_BATCH_INTERVAL_MAX: Duration = ms(250);
/// How long a validator that has just begun to vote waits to hear from its leader.
pub const START_GRACE: Duration = ms(1000);
/// What each of a crowd adds to that, unless the leader has come and gone. A third of the links may still be to come.
pub const START_GRACE_PER_VALIDATOR: Duration = ms(16);
/// A write that takes longer shows that this machine is overloaded, and so may the leader's be.
pub const BUSY_DISK_WAIT: Duration = ms(20);
/// How long a batch may queue before its window narrows: once to be proposed, and once more to be committed.
pub const QUEUEING_MAX: Duration = ms(120);
/// While nothing queues, a window grows to the most that commits in this time: room for six times the usual rate on a
/// worldwide network. It is also how long an overload's first batches wait, at the most.
pub const BURST_MEMORY: Duration = ms(1000);
/// How long after a proposal its batches may come, beside a round trip.
pub const WITHHELD_SLACK: Duration = ms(50);
/// A link that is newer than this may have missed a batch through nobody's fault.
pub const LINK_SETTLED: Duration = ms(2000);
/// How long a sender that withheld a batch is named for it. It grows with each relapse.
pub const WITHHOLDER_MEMORY_FIRST: Duration = ms(10_000);
pub const WITHHOLDER_MEMORY_MAX: Duration = ms(160_000);
/// A quarantined batch that is not available after this long was given to few.
pub const UNAVAILABLE_AGE: Duration = ms(1000);
/// One empty block is made in each such slot up to the end of an epoch. Their rate is thus the same on every
/// network, and the time of a switch can be forecast.
pub const EMPTY_BLOCK_INTERVAL: Duration = ms(50);
/// How long after a header's deadline the leader owes the next block. Validators' estimates of block time differ by less.
pub const DUE_BLOCK_GRACE: Duration = ms(2_000);

// Chain and sync

/// How often a validator announces its version again, as news or to give an idle leader work, since its batch may have been lost.
pub const ANNOUNCEMENT_REPEAT: Duration = ms(2000);

/// How often the fetcher looks at what is missing. Each look costs a pass over the unready proposals.
pub const FETCH_POLL: Duration = ms(5);
/// The same while a few final proposals lack batches, for which clients are waiting.
pub const FETCH_POLL_HURRIED: Duration = ms(1);
/// The fetcher rests this long for each batch that it awaits, so that its looks at a backlog take a small part of a core.
pub const FETCH_REST_PER_BATCH: Duration = Duration::from_micros(3);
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

/// How long a commit that is longer than an honest stretch waits for peers to show a certificate within it.
pub const NEARER_CERTIFICATE_WAIT: Duration = ms(1000);
/// By so long after a start, every running validator that can reach this one has dialled it and shown its chain.
pub const HEARING: Duration = ms(3000);
/// How often a laggard says that it wants a snapshot, since the last download may have failed.
pub const SNAPSHOT_REMINDER: Duration = ms(2000);
/// A replay's requests would crowd out a download's in the peers' queues, so it waits this long after each piece.
pub const DOWNLOAD_YIELD: Duration = ms(1000);
/// Liars can send true pieces for ever and never the last, so a replay waits no longer than this in all.
pub const DOWNLOAD_YIELD_MAX: Duration = ms(30_000);
/// A laggard asks for no batches while its trail grows, but for no longer than this, since liars can make it crawl.
pub const TRAIL_YIELD_MAX: Duration = ms(1000);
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

/// For so long a voter may stay far behind and gain no ground, before its peers try another leader.
pub const OUTRUN_MAX: Duration = ms(10_000);
/// The same if it came back behind, the network is congested, or the last leader was replaced for a laggard too.
pub const OUTRUN_EXCUSED_MAX: Duration = ms(60_000);

/// Between two passes over all that expires or must be asked for again. None of it is urgent.
pub const SWEEP: Duration = ms(250);

/// A disk that has not answered for this long is hung, and the validator tells its peers that it cannot vote.
pub const WRITE_PATIENCE: Duration = ms(1000);
/// Every wait for a quorum allows for slow disks, up to this.
pub const SYNC_TIME_MAX: Duration = ms(3000);
/// Or up to this, if their syncs keep taking longer. No payment outlives one such sync.
pub const STEADY_SYNC_TIME_MAX: Duration = ms(60_000);

/// A draining validator takes submissions for so long, since its clients have yet to hear of its stop.
pub const DRAIN_GRACE: Duration = ms(400);
/// It stops after so long, whatever duties it still has.
pub const DRAIN_MAX: Duration = ms(2000);
