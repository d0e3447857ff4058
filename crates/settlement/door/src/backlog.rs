//! One stream's submissions that wait for a batch, and how many more it may add.
//!
//! A stream with [credit](crate::credit) sends only what may wait, so its submissions stay until there is room.
//!
//! Any other client must be told by refusals, and its burst looks like a flood until it has lasted. So its stream may queue
//! freely, until one of its submissions has waited too long. It is then *flooding*, and may queue only what it has lately been served. The rest would wait in vain, and
//! is refused as it arrives.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use switchyard_engine::Room;
use switchyard_engine::budget::CLIENT_BYTES_MIN;

use crate::Queued;

pub const BACKLOG_BYTES_MAX: usize = CLIENT_BYTES_MIN / 4;
/// How long a submission waits for room in the engine before it is answered `busy`. A burst takes about this long
/// to widen the window. A stream floods until it has had no refusal for as long, and the window has room.
pub const ROOM_WAIT_MAX: Duration = Duration::from_millis(400);
/// Submissions of this size, such as the parts of a file, may wait this long instead.
const LARGE_SUBMISSION_BYTES: usize = 16 << 10;
pub const TURN_WAIT_MAX: Duration = Duration::from_secs(3);
/// What was sent on credit may wait for a third of an id's lifetime, which leaves time to try another validator.
pub const CREDITED_WAIT_MAX: Duration = Duration::from_secs(20);
/// What counts as lately. It is how long a flood's submissions wait here.
const SERVED_MEMORY: Duration = Duration::from_millis(100);
/// A stream that wants no more than this is light in any company.
const SLIGHT_BYTES: usize = 2 << 10;

pub struct Backlog<T> {
    waiting: VecDeque<(Instant, T)>,
    /// What they cost, and what their encodings take.
    pub bytes: usize,
    pub held_bytes: usize,
    /// What has lately gone into batches, and the room that was left when it had no more. Room may come in lumps, and a
    /// stream that queued only what it had been served could then never grow into it.
    served: f64,
    unused: f64,
    /// The time up to which those two have faded.
    faded: Instant,
    /// While it is flooding: when it was last refused anything.
    refused: Option<Instant>,
}

impl<T: Queued> Backlog<T> {
    pub fn new(now: Instant) -> Self {
        Self {
            waiting: VecDeque::new(),
            bytes: 0,
            held_bytes: 0,
            served: 0.0,
            unused: 0.0,
            faded: now,
            refused: None,
        }
    }

    pub fn pass_time(&mut self, now: Instant) {
        let kept = (-(now - self.faded).div_duration_f64(SERVED_MEMORY)).exp();
        (self.served, self.unused, self.faded) =
            (self.served * kept, self.unused * kept, now.max(self.faded));
    }

    /// A flood that has only paused would pass a full window as a light stream. It is forgotten after longer than any
    /// client backs off, since its stream may have ended.
    pub fn review_flood(&mut self, now: Instant, has_room: bool) {
        self.refused.take_if(|last| now > *last + if has_room { ROOM_WAIT_MAX } else { TURN_WAIT_MAX });
    }

    pub fn served_bytes(&self) -> usize {
        self.served as usize
    }

    pub fn wanted_bytes(&self) -> usize {
        self.served_bytes() + self.bytes
    }

    /// Whether others have filled the window, so that it may pass them. The greediest stream wants `most_bytes`.
    pub fn is_light(&self, most_bytes: usize) -> bool {
        self.refused.is_none()
            && self.bytes <= Room::RESERVED_BYTES
            && self.wanted_bytes() <= SLIGHT_BYTES.max(most_bytes / 2)
    }

    pub fn is_slight(&self) -> bool {
        self.wanted_bytes() <= SLIGHT_BYTES
    }

    /// When its one submission came, if that is a short order whose cost alone keeps the stream from being light.
    pub fn lone_order(&self) -> Option<Instant> {
        let (arrival, _) = self.waiting.front().filter(|_| self.waiting.len() == 1)?;
        let is_quiet = self.refused.is_none() && self.served_bytes() <= SLIGHT_BYTES;
        let is_order = self.held_bytes < self.bytes && self.held_bytes <= Room::RESERVED_BYTES;
        (is_quiet && is_order && !self.is_slight()).then_some(*arrival)
    }

    /// Whether a new one would do as well.
    pub fn is_spent(&self) -> bool {
        self.bytes == 0 && self.refused.is_none() && self.served_bytes() < SLIGHT_BYTES / 64
    }

    /// How many of the `offered_bytes` may join it, while the engine's window has so many `free_bytes`.
    pub fn admit(&mut self, now: Instant, offered_bytes: usize, free_bytes: usize) -> usize {
        self.pass_time(now);
        self.review_flood(now, free_bytes > 0);
        let room_bytes =
            free_bytes.saturating_add(1 + (self.served + self.unused) as usize).saturating_sub(self.bytes);
        match self.refused.as_mut().filter(|_| offered_bytes > room_bytes) {
            Some(last) => {
                *last = now;
                room_bytes
            }
            None => offered_bytes,
        }
    }

    pub fn extend(&mut self, now: Instant, tickets: impl IntoIterator<Item = T>) {
        for ticket in tickets {
            (self.bytes, self.held_bytes) = (self.bytes + ticket.cost(), self.held_bytes + ticket.bytes());
            self.waiting.push_back((now, ticket));
        }
    }

    /// The first, with its arrival, if so many bytes are `wanted` for a batch.
    pub fn serve_if(&mut self, wanted: impl FnOnce(usize) -> bool) -> Option<(Instant, T)> {
        let first = self.waiting.pop_front_if(|(_, ticket)| wanted(ticket.cost()))?;
        self.note_gone(&first.1);
        self.served += first.1.cost() as f64;
        Some(first)
    }

    fn note_gone(&mut self, ticket: &T) {
        (self.bytes, self.held_bytes) = (self.bytes - ticket.cost(), self.held_bytes - ticket.bytes());
    }

    pub fn leave_unused(&mut self, room_bytes: usize) {
        if self.bytes == 0 {
            self.unused = self.unused.max(room_bytes.min(BACKLOG_BYTES_MAX) as f64);
        }
    }

    /// For a stream with credit, moves to `overdue` what would expire, and what its client has gone elsewhere with.
    pub fn expire(&mut self, now: Instant, overdue: &mut Vec<T>) {
        let is_over = |(arrival, ticket): &mut (Instant, T)| {
            now > *arrival + CREDITED_WAIT_MAX || ticket.is_abandoned()
        };
        while let Some((_, ticket)) = self.waiting.pop_front_if(is_over) {
            self.note_gone(&ticket);
            overdue.push(ticket);
        }
    }

    /// Moves to `overdue` those that have waited too long, and those that are now known to be waiting in vain.
    pub fn shed(&mut self, now: Instant, overdue: &mut Vec<T>) {
        let is_file = self.waiting.front().is_some_and(|(_, ticket)| ticket.cost() >= LARGE_SUBMISSION_BYTES);
        let (wait_max, before) = (if is_file { TURN_WAIT_MAX } else { ROOM_WAIT_MAX }, overdue.len());
        let is_slight = self.is_slight();
        while let Some((_, ticket)) = self.waiting.pop_front_if(|(arrival, _)| now > *arrival + wait_max) {
            self.note_gone(&ticket);
            overdue.push(ticket);
        }
        if overdue.len() > before && !is_file && !is_slight {
            self.refused = Some(now);
            while self.bytes > self.served_bytes()
                && let Some((_, ticket)) = self.waiting.pop_front()
            {
                self.note_gone(&ticket);
                overdue.push(ticket);
            }
        }
    }
}
