//! Where submissions wait for their batch: a short queue for each stream.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::{Condvar, Mutex};
use switchyard_engine::budget::CLIENT_BYTES_MAX;
use switchyard_engine::{DropReason, Room};
use switchyard_types::limits::BATCH_BYTES_MAX;

use crate::{Allowance, Charge};

/// What an answer adds to its submission, with the longest path. Set aside at the door.
pub const ANSWER_OVERHEAD_BYTES: usize = 384;
/// One stream's submissions that wait for a batch.
const BACKLOG_BYTES_MAX: usize = CLIENT_BYTES_MAX / 4;
/// How long a submission waits for room in the engine before it is answered `busy`. A burst takes about this long
/// to widen the window.
const ROOM_WAIT_MAX: Duration = Duration::from_millis(400);
/// Submissions of this size, such as the parts of a file, may wait this long instead.
const LARGE_SUBMISSION_BYTES: usize = 16 << 10;
const TURN_WAIT_MAX: Duration = Duration::from_secs(3);
/// The pause after a cut that found no room.
pub const ROOM_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A submission, with whatever its caller needs to answer it.
pub trait Queued {
    /// The size of the encoded submission.
    fn bytes(&self) -> usize;
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(u64);

pub struct Door<T> {
    /// Covers each submission from its arrival until its answer is sent.
    allowance: Arc<Allowance>,
    queues: Mutex<Queues<T>>,
    changed: Condvar,
    /// What the engine would take now; none while it is behind.
    room: Mutex<Option<Room>>,
    streams: AtomicU64,
}

struct Queues<T> {
    backlogs: HashMap<StreamId, Backlog<T>>,
    bytes: usize,
    /// A batch is due, and the intake waits for its first submission.
    is_idle: bool,
    closed: bool,
}

struct Backlog<T> {
    waiting: VecDeque<(Instant, T)>,
    bytes: usize,
}

/// At most one batch's worth.
pub struct Cut<T> {
    /// One run for each stream, in that stream's order.
    pub runs: Vec<Vec<T>>,
    pub first_arrival: Option<Instant>,
    /// Those that have waited too long for room.
    pub overdue: Vec<T>,
}

impl<T> Default for Door<T> {
    fn default() -> Self {
        Self {
            allowance: Allowance::new(CLIENT_BYTES_MAX),
            queues: Mutex::new(Queues {
                backlogs: HashMap::default(),
                bytes: 0,
                is_idle: false,
                closed: false,
            }),
            changed: Condvar::new(),
            room: Mutex::new(None),
            streams: AtomicU64::new(0),
        }
    }
}

impl<T: Queued> Door<T> {
    pub fn new_stream(&self) -> StreamId {
        StreamId(self.streams.fetch_add(1, Relaxed))
    }

    pub fn room(&self) -> Option<Room> {
        *self.room.lock()
    }

    /// Takes the engine's `intake()`.
    pub fn set_intake(&self, intake: Result<Room, DropReason>) {
        *self.room.lock() = match intake {
            Ok(room) => Some(room),
            Err(DropReason::Busy | DropReason::TimedOut) => Some(Room::default()),
            Err(DropReason::Behind) => None,
        };
    }

    /// Sets memory aside for a submission of so many `bytes` and its answer. Without it, the submission is refused as busy.
    pub fn reserve(&self, bytes: usize) -> Option<Charge> {
        self.allowance.take(bytes + ANSWER_OVERHEAD_BYTES)
    }

    pub fn reserved_bytes(&self) -> usize {
        self.allowance.held_bytes()
    }

    pub fn is_empty(&self) -> bool {
        self.queues.lock().backlogs.is_empty()
    }

    /// Whether the next cut need not wait for its time.
    pub fn has_full_batch(&self) -> bool {
        self.queues.lock().has_full_batch()
    }

    /// Stands in until the engine next says how much room it has.
    pub fn use_room(&self, bytes: usize) {
        if let Some(room) = &mut *self.room.lock() {
            room.bytes = room.bytes.saturating_sub(bytes);
            room.window_bytes = room.window_bytes.saturating_sub(bytes);
            room.line_bytes = room.line_bytes.saturating_sub(bytes);
        }
    }

    pub fn close(&self) {
        self.queues.lock().closed = true;
        self.changed.notify_one();
    }

    /// Returns the tickets unless the stream's backlog has room for them.
    pub fn push(&self, now: Instant, stream: StreamId, tickets: Vec<T>) -> Vec<T> {
        let bytes: usize = tickets.iter().map(|ticket| ticket.bytes()).sum();
        let mut queues = self.queues.lock();
        let backlog = queues.backlogs.get(&stream);
        if tickets.is_empty() || backlog.map_or(0, |backlog| backlog.bytes) + bytes > BACKLOG_BYTES_MAX {
            return tickets;
        }
        queues
            .backlogs
            .entry(stream)
            .or_insert_with(|| Backlog { waiting: VecDeque::new(), bytes: 0 })
            .extend(now, tickets);
        queues.bytes += bytes;
        let wake = std::mem::take(&mut queues.is_idle) || queues.has_full_batch();
        drop(queues);
        if wake {
            self.changed.notify_one();
        }
        Vec::new()
    }

    /// Waits until `due` or a full batch, and then for a submission. In that order, a busy door wakes the intake
    /// once for each batch. False once the door is closed.
    pub fn wait(&self, due: Instant) -> bool {
        let mut queues = self.queues.lock();
        if Instant::now() < due {
            let has_space = |queues: &mut Queues<T>| !queues.closed && !queues.has_full_batch();
            self.changed.wait_while_until(&mut queues, has_space, due);
        }
        queues.is_idle = queues.backlogs.is_empty();
        self.changed.wait_while(&mut queues, |queues| !queues.closed && queues.backlogs.is_empty());
        !queues.closed
    }

    /// Takes out what the engine has room for, and what has waited too long.
    pub fn cut(&self, now: Instant) -> Cut<T> {
        self.queues.lock().cut(self.room().unwrap_or_default(), now)
    }
}

impl<T: Queued> Queues<T> {
    fn has_full_batch(&self) -> bool {
        self.bytes >= BATCH_BYTES_MAX
    }

    /// The smallest backlogs go first, so that a large file does not delay single transfers.
    fn cut(&mut self, room: Room, now: Instant) -> Cut<T> {
        let mut backlogs: Vec<_> = self.backlogs.iter_mut().collect();
        backlogs.sort_unstable_by_key(|(stream, backlog)| (backlog.bytes, **stream));
        let (mut cut, mut taken) = (Cut { runs: Vec::new(), first_arrival: None, overdue: Vec::new() }, 0);
        for (_, backlog) in backlogs {
            let (window_bytes, room_bytes) = match backlog.bytes > Room::RESERVED_BYTES {
                true => (room.window_bytes, room.bytes.saturating_sub(Room::RESERVED_BYTES)),
                false => (room.bytes, room.bytes),
            };
            let (window_bytes, bytes_max) =
                (window_bytes.min(room.line_bytes), room_bytes.min(BATCH_BYTES_MAX));
            let mut run = Vec::new();
            while let Some((arrival, ticket)) =
                backlog.pop_if(|_, bytes| taken < window_bytes && taken + bytes <= bytes_max)
            {
                taken += ticket.bytes();
                cut.first_arrival = Some(cut.first_arrival.map_or(arrival, |first| first.min(arrival)));
                run.push(ticket);
            }
            cut.runs.extend(Some(run).filter(|run| !run.is_empty()));
            let wait_max = if backlog.starts_large() { TURN_WAIT_MAX } else { ROOM_WAIT_MAX };
            while let Some((_, ticket)) = backlog.pop_if(|arrival, _| now > arrival + wait_max) {
                cut.overdue.push(ticket);
            }
        }
        self.backlogs.retain(|_, backlog| !backlog.waiting.is_empty());
        self.bytes = self.backlogs.values().map(|backlog| backlog.bytes).sum();
        cut
    }
}

impl<T: Queued> Backlog<T> {
    fn extend(&mut self, now: Instant, tickets: impl IntoIterator<Item = T>) {
        for ticket in tickets {
            self.bytes += ticket.bytes();
            self.waiting.push_back((now, ticket));
        }
    }

    fn starts_large(&self) -> bool {
        self.waiting.front().is_some_and(|(_, ticket)| ticket.bytes() >= LARGE_SUBMISSION_BYTES)
    }

    fn pop_if(&mut self, wanted: impl FnOnce(Instant, usize) -> bool) -> Option<(Instant, T)> {
        let first = self.waiting.pop_front_if(|(arrival, ticket)| wanted(*arrival, ticket.bytes()))?;
        self.bytes -= first.1.bytes();
        Some(first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Ticket {
        number: u64,
        bytes: usize,
    }

    impl Queued for Ticket {
        fn bytes(&self) -> usize {
            self.bytes
        }
    }

    fn tickets(numbers: std::ops::Range<u64>, bytes: usize) -> Vec<Ticket> {
        numbers.map(|number| Ticket { number, bytes }).collect()
    }

    fn numbers(tickets: &[Ticket]) -> Vec<u64> {
        tickets.iter().map(|ticket| ticket.number).collect()
    }

    #[test]
    fn a_single_transfer_passes_a_large_file_and_has_room_kept_for_it() {
        let (door, start) = (Door::default(), Instant::now());
        door.push(start, door.new_stream(), tickets(0..10, 50_000));
        door.push(start, door.new_stream(), tickets(10..11, 150));
        let runs = |bytes| {
            let room = Room { bytes, window_bytes: bytes, line_bytes: usize::MAX };
            door.queues.lock().cut(room, start).runs.iter().map(|run| numbers(run)).collect::<Vec<_>>()
        };
        assert_eq!(runs(usize::MAX), [vec![10], vec![0, 1]]);
        door.push(start, door.new_stream(), tickets(11..12, 150));
        assert_eq!(runs(60_000), [vec![11]]);
    }

    #[test]
    fn waiting_is_bounded_in_bytes_and_in_time() {
        let (door, start) = (Door::default(), Instant::now());
        let stream = door.new_stream();
        assert!(door.push(start, stream, tickets(0..2, BACKLOG_BYTES_MAX / 2)).is_empty());
        assert_eq!(numbers(&door.push(start, stream, tickets(2..3, 1))), [2]);
        door.push(start, door.new_stream(), tickets(3..4, 150));
        let overdue = |waited| numbers(&door.queues.lock().cut(Room::default(), start + waited).overdue);
        assert_eq!(overdue(2 * ROOM_WAIT_MAX), [3]);
        assert_eq!(overdue(TURN_WAIT_MAX + ROOM_WAIT_MAX), [0, 1]);
    }

    #[test]
    fn a_file_stops_at_the_window_while_single_transfers_pass() {
        let (door, start) = (Door::default(), Instant::now());
        door.push(start, door.new_stream(), tickets(0..10, 50_000));
        let cut = |window_bytes| {
            let runs = door
                .queues
                .lock()
                .cut(Room { bytes: 1 << 20, window_bytes, line_bytes: usize::MAX }, start)
                .runs;
            runs.iter().map(|run| numbers(run)).collect::<Vec<_>>()
        };
        assert_eq!(cut(1), [[0]]);
        door.push(start, door.new_stream(), tickets(10..11, 150));
        assert_eq!(cut(0), [[10]]);
        assert_eq!(cut(50_001), [[1, 2]]);
    }
}
