//! Where submissions wait for their batch: a short queue for each stream.
//!
//! Memory is counted by submissions' bytes. Shares and room are counted by their [cost](Queued::cost), whose unit is a byte too.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::{Condvar, Mutex};
use switchyard_engine::budget::CLIENT_BYTES_MIN;
use switchyard_engine::{DropReason, Room};
use switchyard_limits::{Allowance, Charge};
use switchyard_types::limits::BATCH_BYTES_MAX;

use crate::Credit;
use crate::backlog::{BACKLOG_BYTES_MAX, Backlog, ROOM_WAIT_MAX};
use crate::credit::{BACKLOG_BYTES_MIN, OFFERED_BYTES_MAX};

/// What an answer adds to its submission, with the longest path. Set aside at admission.
pub const ANSWER_OVERHEAD_BYTES: usize = 384;
/// A client may hold so many times the memory that is free. However many flood, some is left for those that hold little.
const HELD_PER_FREE_BYTE: usize = 8;
/// A byte of the shortest submission takes under so many of memory, with its answer.
const HELD_PER_SENT_BYTE: usize = 5;
/// The pause after a cut that found no room.
pub const ROOM_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A submission, with whatever its caller needs to answer it.
pub trait Queued {
    /// The size of the encoded submission.
    fn bytes(&self) -> usize;

    /// What it takes of its stream's share, of the window and of a batch: its bytes, and an order's surcharge.
    fn cost(&self) -> usize;

    /// Whether its stream has been closed, so that nobody would read its answer.
    fn is_abandoned(&self) -> bool {
        false
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId {
    number: u64,
    has_credit: bool,
}

impl StreamId {
    pub fn has_credit(self) -> bool {
        self.has_credit
    }
}

pub struct AdmissionQueue<T> {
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
    /// No lone order has a turn before this.
    next_turn: Option<Instant>,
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

impl<T> Default for AdmissionQueue<T> {
    fn default() -> Self {
        Self::new(CLIENT_BYTES_MIN)
    }
}

impl<T> AdmissionQueue<T> {
    /// Submissions without a sent answer may take so many bytes.
    pub fn new(clients_bytes: usize) -> Self {
        Self {
            allowance: Allowance::new(clients_bytes),
            queues: Mutex::new(Queues {
                backlogs: HashMap::default(),
                bytes: 0,
                next_turn: None,
                is_idle: false,
                closed: false,
            }),
            changed: Condvar::new(),
            room: Mutex::new(None),
            streams: AtomicU64::new(0),
        }
    }
}

impl<T: Queued> AdmissionQueue<T> {
    pub fn new_stream(&self) -> StreamId {
        StreamId { number: self.streams.fetch_add(1, Relaxed), has_credit: false }
    }

    /// For a client that sends only on [`Credit`].
    pub fn new_stream_with_credit(&self) -> StreamId {
        StreamId { has_credit: true, ..self.new_stream() }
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
        credit: Option<&mut Credit>,
        bytes: usize,
    ) -> Admission<'a> {
        let room_bytes = credit.map(|credit| credit.spend(bytes)).unwrap_or_else(|| {
            let free_bytes = self.free_bytes();
            let backlogs = &mut self.queues.lock().backlogs;
            backlogs.get_mut(&stream).map_or(bytes, |backlog| backlog.admit(now, bytes, free_bytes))
        });
        Admission { whole: &self.allowance, visitor, room_bytes }
    }

    /// Renews a stream's credit. It may have waiting what it has lately been served, and its part of the window's free
    /// room, as far as memory allows. One that `is_owed` no answer always gets some, since nothing else would wake it.
    pub fn grant(&self, visitor: &Visitor, stream: StreamId, credit: &mut Credit, is_owed: bool) {
        let (free_bytes, queues) = (self.free_bytes(), self.queues.lock());
        let backlog = queues.backlogs.get(&stream);
        let streams = queues.backlogs.len() + usize::from(backlog.is_none());
        let (waiting_bytes, served_bytes) = backlog.map_or((0, 0), |its| (its.bytes, its.served_bytes()));
        let offered_bytes = (free_bytes / streams).min(OFFERED_BYTES_MAX);
        let backlog_bytes = (BACKLOG_BYTES_MIN + served_bytes + offered_bytes).min(BACKLOG_BYTES_MAX / 2);
        let memory_bytes = self.affordable_bytes(visitor.held.held_bytes());
        let bytes = backlog_bytes.saturating_sub(waiting_bytes).min(memory_bytes / streams);
        credit.renew(if is_owed { bytes } else { bytes.max(BACKLOG_BYTES_MIN) });
    }

    /// The credit that memory allows a client which holds so many bytes.
    fn affordable_bytes(&self, held_bytes: usize) -> usize {
        // The margin is for a submission that begins on the last byte of credit, and for other streams' credit.
        let kept_bytes = held_bytes / HELD_PER_FREE_BYTE + 4 * BATCH_BYTES_MAX;
        self.allowance.free_bytes().saturating_sub(kept_bytes) / HELD_PER_SENT_BYTE
    }

    /// Whether memory may be keeping a busy client's credit short.
    pub fn is_short_of_memory(&self) -> bool {
        self.affordable_bytes(self.reserved_bytes()) < 4 * BATCH_BYTES_MAX
    }

    fn free_bytes(&self) -> usize {
        self.room().map_or(0, |room| room.window_bytes.min(room.bytes).min(room.uplink_bytes))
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
        if tickets.is_empty() || backlog.map_or(0, |backlog| backlog.held_bytes) + bytes > BACKLOG_BYTES_MAX {
            return tickets;
        }
        queues.bytes += tickets.iter().map(T::cost).sum::<usize>();
        queues.backlogs.entry(stream).or_insert_with(|| Backlog::new(now)).extend(now, tickets);
        let wake = std::mem::take(&mut queues.is_idle) || queues.has_full_batch();
        drop(queues);
        if wake {
            self.changed.notify_one();
        }
        Vec::new()
    }

    /// Waits until `due` or a full batch, and then for a submission. In that order, a busy admission queue wakes the intake
    /// once for each batch. False once the admission queue is closed.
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
        let room = self.room().map(|room| room.less(bytes));
        self.queues.lock().cut(room, now)
    }
}

impl<T: Queued> Queues<T> {
    fn has_full_batch(&self) -> bool {
        self.bytes >= BATCH_BYTES_MAX
    }

    /// Light streams go first, so that a file or a flood does not delay single transfers. Of the others, the one that has
    /// lately had the least goes first, so they get equal shares however much they offer.
    ///
    /// Light streams could keep the room below an order's cost for good. So the oldest [lone order](Backlog::lone_order) has a
    /// turn every [`ROOM_WAIT_MAX`], in which only slight streams go while it does not fit.
    ///
    /// There is no `room` while the validator is behind. Credit is then no reason to keep a client waiting.
    fn cut(&mut self, room: Option<Room>, now: Instant) -> Cut<T> {
        let (is_behind, room) = (room.is_none(), room.unwrap_or_default());
        for backlog in self.backlogs.values_mut() {
            backlog.pass_time(now);
            backlog.review_flood(now, room.window_bytes > 0);
        }
        let most_bytes = self.backlogs.values().map(Backlog::wanted_bytes).max().unwrap_or(0);
        let mut backlogs: Vec<_> =
            self.backlogs.iter_mut().filter(|(_, backlog)| backlog.bytes > 0).collect();
        let lone_orders = backlogs.iter().filter_map(|(stream, its)| Some((its.lone_order()?, **stream)));
        let mut turn = lone_orders.min().map(|(_, stream)| stream).filter(|_| self.next_turn <= Some(now));
        backlogs.sort_unstable_by_key(|(stream, its)| {
            (turn != Some(**stream), !its.is_light(most_bytes), its.served_bytes(), **stream)
        });
        let (mut cut, mut taken) = (Cut { runs: Vec::new(), first_arrival: None, overdue: Vec::new() }, 0);
        let unreserved_bytes = room.bytes.saturating_sub(Room::RESERVED_BYTES);
        for (stream, backlog) in backlogs {
            let (window_bytes, room_bytes) = match backlog.is_light(most_bytes) {
                _ if turn.is_some_and(|its| its != *stream) && !backlog.is_slight() => (0, 0),
                true => (room.bytes, room.bytes),
                false if turn == Some(*stream) => (room.bytes, unreserved_bytes),
                false => (room.window_bytes, unreserved_bytes),
            };
            let (window_bytes, bytes_max) =
                (window_bytes.min(room.uplink_bytes), room_bytes.min(BATCH_BYTES_MAX));
            let mut run = Vec::new();
            while let Some((arrival, ticket)) =
                backlog.serve_if(|bytes| taken < window_bytes && taken + bytes <= bytes_max)
            {
                taken += ticket.cost();
                cut.first_arrival = Some(cut.first_arrival.map_or(arrival, |first| first.min(arrival)));
                run.push(ticket);
            }
            if turn.take_if(|its| its == stream && !run.is_empty()).is_some() {
                self.next_turn = Some(now + ROOM_WAIT_MAX);
            }
            cut.runs.extend(Some(run).filter(|run| !run.is_empty()));
            backlog.leave_unused(window_bytes.saturating_sub(taken));
            match stream.has_credit && !is_behind {
                true => backlog.expire(now, &mut cut.overdue),
                false => backlog.shed(now, &mut cut.overdue),
            }
        }
        self.backlogs.retain(|_, backlog| !backlog.is_spent());
        self.bytes = self.backlogs.values().map(|backlog| backlog.bytes).sum();
        cut
    }
}

#[cfg(test)]
mod tests;
