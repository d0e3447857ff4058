//! Where submissions wait for their batch: a short queue for each stream.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use foldhash::HashMap;
use parking_lot::{Condvar, Mutex};
use switchyard_engine::Room;
use switchyard_types::limits::BATCH_BYTES_MAX;

use super::ticket::Ticket;
use crate::limits::*;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(u64);

#[derive(Default)]
pub struct Door {
    queues: Mutex<Queues>,
    changed: Condvar,
    /// What the engine would take now; none while it is behind.
    room: Mutex<Option<Room>>,
    streams: AtomicU64,
}

#[derive(Default)]
struct Queues {
    backlogs: HashMap<StreamId, Backlog>,
    bytes: usize,
    /// A batch is due, and the intake waits for its first submission.
    is_idle: bool,
    closed: bool,
}

#[derive(Default)]
struct Backlog {
    waiting: VecDeque<(Instant, Ticket)>,
    bytes: usize,
}

/// At most one batch's worth.
#[derive(Default)]
pub struct Cut {
    /// One run for each stream, in that stream's order.
    pub runs: Vec<Vec<Ticket>>,
    pub first_arrival: Option<Instant>,
    /// Those that have waited too long for room.
    pub overdue: Vec<Ticket>,
}

impl Door {
    pub fn new_stream(&self) -> StreamId {
        StreamId(self.streams.fetch_add(1, Relaxed))
    }

    pub fn room(&self) -> Option<Room> {
        *self.room.lock()
    }

    pub fn set_room(&self, room: Option<Room>) {
        *self.room.lock() = room;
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
    pub fn push(&self, stream: StreamId, tickets: Vec<Ticket>) -> Vec<Ticket> {
        let bytes: usize = tickets.iter().map(|ticket| ticket.submission.len()).sum();
        let mut queues = self.queues.lock();
        let backlog = queues.backlogs.get(&stream);
        if tickets.is_empty() || backlog.map_or(0, |backlog| backlog.bytes) + bytes > BACKLOG_BYTES_MAX {
            return tickets;
        }
        queues.backlogs.entry(stream).or_default().extend(tickets);
        queues.bytes += bytes;
        let wake = std::mem::take(&mut queues.is_idle) || queues.bytes >= BATCH_BYTES_MAX;
        drop(queues);
        if wake {
            self.changed.notify_one();
        }
        Vec::new()
    }

    /// Waits until `due` or a full batch, and then for a submission. In that order, a busy door wakes the intake
    /// once for each batch. None once the door is closed.
    pub fn cut(&self, due: Instant) -> Option<Cut> {
        let mut queues = self.queues.lock();
        if Instant::now() < due {
            let has_space = |queues: &mut Queues| !queues.closed && queues.bytes < BATCH_BYTES_MAX;
            self.changed.wait_while_until(&mut queues, has_space, due);
        }
        queues.is_idle = queues.backlogs.is_empty();
        self.changed.wait_while(&mut queues, |queues| !queues.closed && queues.backlogs.is_empty());
        (!queues.closed).then(|| queues.cut(self.room().unwrap_or_default(), Instant::now()))
    }
}

impl Queues {
    /// The smallest backlogs go first, so that a large file does not delay single transfers.
    fn cut(&mut self, room: Room, now: Instant) -> Cut {
        let mut backlogs: Vec<_> = self.backlogs.iter_mut().collect();
        backlogs.sort_unstable_by_key(|(stream, backlog)| (backlog.bytes, **stream));
        let (mut cut, mut taken) = (Cut::default(), 0);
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
                taken += ticket.submission.len();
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

impl Backlog {
    fn extend(&mut self, tickets: impl IntoIterator<Item = Ticket>) {
        let now = Instant::now();
        for ticket in tickets {
            self.bytes += ticket.submission.len();
            self.waiting.push_back((now, ticket));
        }
    }

    fn starts_large(&self) -> bool {
        self.waiting.front().is_some_and(|(_, ticket)| ticket.submission.len() >= LARGE_SUBMISSION_BYTES)
    }

    fn pop_if(&mut self, wanted: impl FnOnce(Instant, usize) -> bool) -> Option<(Instant, Ticket)> {
        let first =
            self.waiting.pop_front_if(|(arrival, ticket)| wanted(*arrival, ticket.submission.len()))?;
        self.bytes -= first.1.submission.len();
        Some(first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::allowance::Allowance;

    fn tickets(numbers: std::ops::Range<u64>, bytes: usize) -> Vec<Ticket> {
        let (allowance, (replies, _)) = (Allowance::new(0), tokio::sync::mpsc::unbounded_channel());
        let submission = bytes::Bytes::from(vec![0; bytes]);
        let ticket = |number| Ticket {
            stream: StreamId(0),
            number,
            submission: submission.clone(),
            held: allowance.charge(0),
            replies: replies.clone(),
            was_ordered: false,
        };
        numbers.map(ticket).collect()
    }

    fn numbers(tickets: &[Ticket]) -> Vec<u64> {
        tickets.iter().map(|ticket| ticket.number).collect()
    }

    #[test]
    fn a_single_transfer_passes_a_large_file_and_has_room_kept_for_it() {
        let (door, start) = (Door::default(), Instant::now());
        door.push(door.new_stream(), tickets(0..10, 50_000));
        door.push(door.new_stream(), tickets(10..11, 150));
        let runs = |bytes| {
            let room = Room { bytes, window_bytes: bytes, line_bytes: usize::MAX };
            door.queues.lock().cut(room, start).runs.iter().map(|run| numbers(run)).collect::<Vec<_>>()
        };
        assert_eq!(runs(usize::MAX), [vec![10], vec![0, 1]]);
        door.push(door.new_stream(), tickets(11..12, 150));
        assert_eq!(runs(60_000), [vec![11]]);
    }

    #[test]
    fn waiting_is_bounded_in_bytes_and_in_time() {
        let door = Door::default();
        let stream = door.new_stream();
        assert!(door.push(stream, tickets(0..2, BACKLOG_BYTES_MAX / 2)).is_empty());
        assert_eq!(numbers(&door.push(stream, tickets(2..3, 1))), [2]);
        door.push(door.new_stream(), tickets(3..4, 150));
        let overdue =
            |waited| numbers(&door.queues.lock().cut(Room::default(), Instant::now() + waited).overdue);
        assert_eq!(overdue(2 * ROOM_WAIT_MAX), [3]);
        assert_eq!(overdue(TURN_WAIT_MAX + ROOM_WAIT_MAX), [0, 1]);
    }

    #[test]
    fn a_file_stops_at_the_window_while_single_transfers_pass() {
        let (door, start) = (Door::default(), Instant::now());
        door.push(door.new_stream(), tickets(0..10, 50_000));
        let cut = |window_bytes| {
            let runs = door
                .queues
                .lock()
                .cut(Room { bytes: 1 << 20, window_bytes, line_bytes: usize::MAX }, start)
                .runs;
            runs.iter().map(|run| numbers(run)).collect::<Vec<_>>()
        };
        assert_eq!(cut(1), [[0]]);
        door.push(door.new_stream(), tickets(10..11, 150));
        assert_eq!(cut(0), [[10]]);
        assert_eq!(cut(50_001), [[1, 2]]);
    }
}
