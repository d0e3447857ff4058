//! Where submissions wait for their batch: a short queue for each stream.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::{Condvar, Mutex};
use switchyard_engine::budget::CLIENT_BYTES_MAX;
use switchyard_engine::{DropReason, Room};
use switchyard_types::limits::BATCH_BYTES_MAX;

use crate::backlog::{BACKLOG_BYTES_MAX, Backlog};
use crate::{Allowance, Charge};

/// What an answer adds to its submission, with the longest path. Set aside at the door.
pub const ANSWER_OVERHEAD_BYTES: usize = 384;
/// A client may hold so many times the memory that is free. However many flood, some is left for those that hold little.
const HELD_PER_FREE_BYTE: usize = 8;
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

/// One client's account, which covers all its streams.
pub struct Visitor {
    held: Arc<Allowance>,
    /// For the submissions that come on no stream. Each would otherwise pass for a light client.
    pub calls: StreamId,
}

/// What one message of a stream may bring in.
pub struct Admission<'a> {
    whole: &'a Allowance,
    visitor: &'a Visitor,
    room_bytes: usize,
}

impl Admission<'_> {
    /// Sets memory aside for a submission of so many `bytes` and its answer. Without it, the submission is refused as busy.
    pub fn reserve(&mut self, bytes: usize) -> Option<Charge> {
        let cost = bytes + ANSWER_OVERHEAD_BYTES;
        if self.room_bytes == 0
            || self.visitor.held.held_bytes() > self.whole.free_bytes() * HELD_PER_FREE_BYTE
        {
            return None;
        }
        self.room_bytes = self.room_bytes.saturating_sub(bytes);
        Some(self.visitor.held.charge(cost)).filter(|_| self.whole.excess_bytes() == 0)
    }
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

    pub fn new_visitor(&self) -> Visitor {
        Visitor { held: self.allowance.part(), calls: self.new_stream() }
    }

    /// For a message with so many `bytes` of submissions. Those that it lets in go to [`Self::push`].
    pub fn admit<'a>(
        &'a self,
        now: Instant,
        visitor: &'a Visitor,
        stream: StreamId,
        bytes: usize,
    ) -> Admission<'a> {
        let free_bytes = self.room().map_or(0, |room| room.window_bytes.min(room.bytes).min(room.line_bytes));
        let backlogs = &mut self.queues.lock().backlogs;
        let room_bytes =
            backlogs.get_mut(&stream).map_or(bytes, |backlog| backlog.admit(now, bytes, free_bytes));
        Admission { whole: &self.allowance, visitor, room_bytes }
    }

    pub fn reserved_bytes(&self) -> usize {
        self.allowance.held_bytes()
    }

    pub fn is_empty(&self) -> bool {
        self.queues.lock().bytes == 0
    }

    /// Whether the next cut need not wait for its time.
    pub fn has_full_batch(&self) -> bool {
        self.queues.lock().has_full_batch()
    }

    /// Stands in until the engine next says how much room it has.
    pub fn use_room(&self, bytes: usize) {
        if let Some(room) = &mut *self.room.lock() {
            *room = room.less(bytes);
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
        queues.backlogs.entry(stream).or_insert_with(|| Backlog::new(now)).extend(now, tickets);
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
        queues.is_idle = queues.bytes == 0;
        self.changed.wait_while(&mut queues, |queues| !queues.closed && queues.bytes == 0);
        !queues.closed
    }

    /// Takes out what the engine has room for, and what has waited too long.
    pub fn cut(&self, now: Instant) -> Cut<T> {
        self.cut_after(0, now)
    }

    /// The same, while earlier cuts of so many `bytes` have yet to [use their room](Self::use_room).
    pub fn cut_after(&self, bytes: usize, now: Instant) -> Cut<T> {
        self.queues.lock().cut(self.room().unwrap_or_default().less(bytes), now)
    }
}

impl<T: Queued> Queues<T> {
    fn has_full_batch(&self) -> bool {
        self.bytes >= BATCH_BYTES_MAX
    }

    /// Light streams go first, so that a file or a flood does not delay single transfers. Of the others, the one that has
    /// lately had the least goes first, so they get equal shares however much they offer.
    fn cut(&mut self, room: Room, now: Instant) -> Cut<T> {
        for backlog in self.backlogs.values_mut() {
            backlog.pass_time(now);
            backlog.review_flood(now, room.window_bytes > 0);
        }
        let most_bytes = self.backlogs.values().map(Backlog::wanted_bytes).max().unwrap_or(0);
        let mut backlogs: Vec<_> =
            self.backlogs.iter_mut().filter(|(_, backlog)| backlog.bytes > 0).collect();
        backlogs
            .sort_unstable_by_key(|(stream, its)| (!its.is_light(most_bytes), its.served_bytes(), **stream));
        let (mut cut, mut taken) = (Cut { runs: Vec::new(), first_arrival: None, overdue: Vec::new() }, 0);
        for (_, backlog) in backlogs {
            let (window_bytes, room_bytes) = match backlog.is_light(most_bytes) {
                true => (room.bytes, room.bytes),
                false => (room.window_bytes, room.bytes.saturating_sub(Room::RESERVED_BYTES)),
            };
            let (window_bytes, bytes_max) =
                (window_bytes.min(room.line_bytes), room_bytes.min(BATCH_BYTES_MAX));
            let mut run = Vec::new();
            while let Some((arrival, ticket)) =
                backlog.serve_if(|bytes| taken < window_bytes && taken + bytes <= bytes_max)
            {
                taken += ticket.bytes();
                cut.first_arrival = Some(cut.first_arrival.map_or(arrival, |first| first.min(arrival)));
                run.push(ticket);
            }
            cut.runs.extend(Some(run).filter(|run| !run.is_empty()));
            backlog.leave_unused(window_bytes.saturating_sub(taken));
            backlog.shed(now, &mut cut.overdue);
        }
        self.backlogs.retain(|_, backlog| !backlog.is_spent());
        self.bytes = self.backlogs.values().map(|backlog| backlog.bytes).sum();
        cut
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backlog::{ROOM_WAIT_MAX, TURN_WAIT_MAX};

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

    const STEP: Duration = Duration::from_millis(10);

    /// Each client offers so many submissions in every step, and the engine takes 100. Returns how many of each one's were
    /// served in the second second, how many were refused as they came, and how many after a wait.
    fn flood<const N: usize>(offers: [usize; N]) -> [[usize; 3]; N] {
        let (door, start, mut counts) = (Door::default(), Instant::now(), [[0; 3]; N]);
        let visitors = offers.map(|_| door.new_visitor());
        for step in 0..200 {
            let (now, counted) = (start + STEP * step, usize::from(step >= 100));
            door.set_intake(Err(DropReason::Busy));
            for (client, (visitor, offered)) in visitors.iter().zip(offers).enumerate() {
                let mut admission = door.admit(now, visitor, visitor.calls, offered * 150);
                let admitted = (0..offered).filter_map(|_| admission.reserve(150));
                let admitted: Vec<_> =
                    admitted.map(|_| Ticket { number: client as u64, bytes: 150 }).collect();
                counts[client][1] += counted * (offered - admitted.len());
                counts[client][1] += counted * door.push(now, visitor.calls, admitted).len();
            }
            door.set_intake(Ok(Room { bytes: 1 << 20, window_bytes: 100 * 150, line_bytes: usize::MAX }));
            let Cut { runs, overdue, first_arrival } = door.cut(now);
            assert!(counted == 0 || now - first_arrival.unwrap() < ROOM_WAIT_MAX / 2);
            runs.iter().flatten().for_each(|ticket| counts[ticket.number as usize][0] += counted);
            overdue.iter().for_each(|ticket| counts[ticket.number as usize][2] += counted);
        }
        counts
    }

    #[test]
    fn floods_get_equal_shares_beside_a_light_client_and_the_rest_is_refused_at_once() {
        let [large, small, light] = flood([1_000, 150, 2]);
        assert_eq!(light, [200, 0, 0]);
        for [served, _, refused_late] in [large, small] {
            assert!((4_700..5_100).contains(&served) && refused_late == 0, "{large:?}, {small:?}");
        }
    }

    #[test]
    fn a_flood_that_pauses_passes_for_a_light_client_only_once_the_window_has_had_room() {
        let (door, start) = (Door::default(), Instant::now());
        let stream = door.new_stream();
        let cut_at = |waits, window_bytes| {
            door.set_intake(Ok(Room { bytes: 1 << 20, window_bytes, line_bytes: usize::MAX }));
            let Cut { runs, overdue, .. } = door.cut(start + ROOM_WAIT_MAX * waits);
            [runs.len(), overdue.len()]
        };
        door.push(start, stream, tickets(0..1_000, 150));
        assert_eq!([cut_at(2, 0), cut_at(4, 0)], [[0, 1_000], [0, 0]]);
        door.push(start + ROOM_WAIT_MAX * 4, stream, tickets(0..1, 150));
        assert_eq!([cut_at(4, 0), cut_at(4, 1)], [[0, 0], [1, 0]]);
        door.push(start + ROOM_WAIT_MAX * 4, stream, tickets(0..1, 150));
        assert_eq!(cut_at(4, 0), [1, 0]);
    }

    #[test]
    fn clients_that_hold_all_they_can_leave_memory_for_one_that_holds_little() {
        for hoarders in [1, 8, 100] {
            let (door, now) = (Door::<Ticket>::default(), Instant::now());
            let reserve = |visitor: &Visitor| door.admit(now, visitor, visitor.calls, 150).reserve(150);
            let visitors: Vec<_> = (0..hoarders).map(|_| door.new_visitor()).collect();
            let _held: Vec<_> = visitors.iter().cycle().take(100_000).filter_map(reserve).collect();
            assert!((CLIENT_BYTES_MAX * 7 / 8..CLIENT_BYTES_MAX).contains(&door.reserved_bytes()));
            assert!(reserve(&visitors[0]).is_none() && reserve(&door.new_visitor()).is_some());
        }
    }
}
