//! The room from which peers borrow for messages that outgrow their shares.
//!
//! An honest peer's long answer may well be the largest loan, so size cannot decide who gives way. Instead the peers stand in a
//! line, and each may recall the loans of those behind it. One that has had loans for a whole turn goes to the back. So liars can
//! keep the room from an honest peer only for a turn each, after which it has a turn ahead of them all.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use switchyard_limits::{Allowance, Charge};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::limits::PROXY_TURN;

pub struct Spare {
    allowance: Arc<Allowance>,
    room: Arc<Allowance>,
    line: Mutex<VecDeque<Borrower>>,
}

#[derive(Default)]
struct Borrower {
    peer: usize,
    /// How much of its turn it had used at `counted_at`, which is None while it has no loans.
    used: Duration,
    counted_at: Option<Instant>,
    loans_made: u64,
    loans: HashMap<u64, ([Charge; 2], Arc<Notify>)>,
}

/// Dropping it gives its bytes back.
pub struct Loan {
    spare: Arc<Spare>,
    peer: usize,
    number: u64,
}

impl Spare {
    /// So many `bytes` of the `room`.
    pub fn new(bytes: usize, room: &Arc<Allowance>) -> Arc<Self> {
        Arc::new(Self { allowance: Allowance::new(bytes), room: room.clone(), line: Mutex::default() })
    }

    /// `recall` is told if the loan is recalled. It then counts no longer, so its holder must let go at once.
    pub fn lend(self: &Arc<Self>, peer: usize, bytes: usize, recall: &Arc<Notify>) -> Option<Loan> {
        let line = &mut *self.line.lock();
        count_turns(line);
        let place = line.iter().position(|one| one.peer == peer).unwrap_or_else(|| {
            line.push_front(Borrower { peer, ..Borrower::default() });
            0
        });
        for behind in
            line.iter_mut().skip(place + 1).rev().take_while(|_| self.allowance.free_bytes() < bytes)
        {
            behind.loans.drain().for_each(|(_, (_, recall))| recall.notify_one());
            behind.counted_at = None;
        }
        let (charges, own) = ([self.allowance.take(bytes)?, self.room.take(bytes)?], &mut line[place]);
        own.loans_made += 1;
        own.loans.insert(own.loans_made, (charges, recall.clone()));
        own.counted_at.get_or_insert_with(Instant::now);
        Some(Loan { spare: self.clone(), peer, number: own.loans_made })
    }
}

fn count_turns(line: &mut VecDeque<Borrower>) {
    let now = Instant::now();
    for Borrower { used, counted_at, .. } in line.iter_mut() {
        *used += counted_at.as_mut().map_or(Duration::ZERO, |at| now - std::mem::replace(at, now));
    }
    line.make_contiguous().sort_by_key(|one| one.used >= PROXY_TURN);
    line.iter_mut().filter(|one| one.used >= PROXY_TURN).for_each(|one| one.used = Duration::ZERO);
}

impl Drop for Loan {
    fn drop(&mut self) {
        let line = &mut *self.spare.line.lock();
        count_turns(line);
        let own = line.iter_mut().find(|one| one.peer == self.peer).expect("nobody leaves the line");
        own.loans.remove(&self.number);
        own.counted_at.take_if(|_| own.loans.is_empty());
    }
}
