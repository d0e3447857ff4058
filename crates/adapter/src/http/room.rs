//! The memory that connections make the adapter hold: themselves, their open requests, and their unread answers.
//!
//! Connections that have shown a caller's token share one room, and all others another. A full room takes space back from
//! whoever holds the most, by closing that holder's largest connection.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use switchyard_limits::{Allowance, Charge};
use tokio::sync::Notify;

const STRANGERS_BYTES_MAX: usize = 256 << 20;
/// No stranger is read from while the requests of evicted ones still hold more than this.
const LEAVING_BYTES_MAX: usize = 16 << 20;
const CALLERS_BYTES_MAX: usize = 1 << 30;
/// Its buffers and those of TLS. In HTTP/1.1 each payment under way takes a connection, and the callers' room has 20,000.
const CONNECTION_BYTES: usize = 40 << 10;
/// When open files run short, strangers keep one place in so many.
const PLACES_PER_STRANGER: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Holder {
    Stranger(IpAddr),
    /// By the hash of its token. An adapter without tokens has one caller.
    Caller(Option<blake3::Hash>),
}

impl Holder {
    /// One machine has all the addresses of an IPv6 subnet.
    pub fn at(address: IpAddr) -> Self {
        Self::Stranger(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

#[derive(Clone, Default)]
pub struct Rooms(Arc<Mutex<Both>>);

struct Both {
    strangers: Room,
    callers: Room,
    /// Of each connection that still has a place.
    holders: HashMap<u64, Holder>,
    admitted: u64,
    leaving: Leaving,
}

impl Default for Both {
    fn default() -> Self {
        let room = |bytes_max| Room { allowance: Allowance::new(bytes_max), holdings: HashMap::new() };
        Self {
            strangers: room(STRANGERS_BYTES_MAX),
            callers: room(CALLERS_BYTES_MAX),
            holders: HashMap::new(),
            admitted: 0,
            leaving: Leaving {
                allowance: Allowance::new(LEAVING_BYTES_MAX),
                connections: HashMap::new(),
                waiting: HashMap::new(),
            },
        }
    }
}

/// An evicted connection's requests end only when their tasks next run, which takes long during a flood.
struct Leaving {
    allowance: Arc<Allowance>,
    connections: HashMap<u64, Charge>,
    waiting: HashMap<u64, Waker>,
}

impl Leaving {
    fn set(&mut self, number: u64, bytes: Option<usize>) {
        self.connections.remove(&number);
        self.connections.extend(bytes.map(|bytes| (number, self.allowance.charge(bytes))));
        if self.allowance.excess_bytes() == 0 && !self.waiting.is_empty() {
            self.waiting.drain().for_each(|(_, waker)| waker.wake());
        }
    }
}

struct Room {
    allowance: Arc<Allowance>,
    holdings: HashMap<Holder, Holding>,
}

struct Holding {
    part: Arc<Allowance>,
    connections: HashMap<u64, Occupant>,
}

struct Occupant {
    held: Charge,
    eviction: Arc<Eviction>,
}

#[derive(Default)]
struct Eviction {
    has_come: AtomicBool,
    notice: Notify,
}

impl Room {
    fn enter(&mut self, holder: Holder, number: u64, bytes: usize, eviction: Arc<Eviction>) {
        let new = || Holding { part: self.allowance.part(), connections: HashMap::new() };
        let holding = self.holdings.entry(holder).or_insert_with(new);
        holding.connections.insert(number, Occupant { held: holding.part.charge(bytes), eviction });
    }

    fn change(&mut self, holder: Holder, number: u64, bytes: isize) -> Option<()> {
        let held = &mut self.holdings.get_mut(&holder)?.connections.get_mut(&number)?.held;
        held.set(held.bytes().saturating_add_signed(bytes));
        Some(())
    }

    /// The bytes that it held, which no longer count here.
    fn leave(&mut self, holder: Holder, number: u64) -> Option<(usize, Arc<Eviction>)> {
        let holding = self.holdings.get_mut(&holder)?;
        let Occupant { held, eviction } = holding.connections.remove(&number)?;
        if holding.connections.is_empty() {
            self.holdings.remove(&holder);
        }
        Some((held.bytes(), eviction))
    }

    fn count(&self) -> usize {
        self.holdings.values().map(|its| its.connections.len()).sum()
    }

    /// The smallest connection of the holder that has the most, so one without a request if there is any. Among equals it is the oldest.
    fn idlest(&self) -> Option<u64> {
        let oldest = |its: &Holding| its.connections.keys().next().map(|number| u64::MAX - number);
        let holding = self.holdings.values().max_by_key(|its| (its.connections.len(), oldest(its)))?;
        holding
            .connections
            .iter()
            .min_by_key(|(number, its)| (its.held.bytes(), **number))
            .map(|(number, _)| *number)
    }

    /// The largest connection of the largest holder. Among equals it is an old one, so a newcomer gets its turn.
    fn greediest(&self) -> Option<u64> {
        let age = |number: &u64| u64::MAX - number;
        let holding = self
            .holdings
            .values()
            .max_by_key(|its| (its.part.held_bytes(), its.connections.keys().next().map(age)))?;
        holding
            .connections
            .iter()
            .max_by_key(|(number, its)| (its.held.bytes(), age(number)))
            .map(|(number, _)| *number)
    }
}

impl Both {
    fn room_of(&mut self, holder: Holder) -> &mut Room {
        match holder {
            Holder::Stranger(_) => &mut self.strangers,
            Holder::Caller(_) => &mut self.callers,
        }
    }

    fn enter(&mut self, holder: Holder, number: u64, bytes: usize, eviction: Arc<Eviction>) {
        self.holders.insert(number, holder);
        self.room_of(holder).enter(holder, number, bytes, eviction);
        self.enforce(holder);
    }

    fn leave(&mut self, number: u64) -> Option<(usize, Arc<Eviction>)> {
        let holder = self.holders.remove(&number)?;
        self.room_of(holder).leave(holder, number)
    }

    fn evict(&mut self, number: u64) {
        let is_strangers = matches!(self.holders.get(&number), Some(Holder::Stranger(_)));
        if let Some((bytes, eviction)) = self.leave(number) {
            self.leaving.set(number, is_strangers.then_some(bytes));
            eviction.has_come.store(true, Ordering::Relaxed);
            eviction.notice.notify_one();
        }
    }

    fn enforce(&mut self, grown: Holder) {
        while let room = self.room_of(grown)
            && room.allowance.excess_bytes() > 0
            && let Some(number) = room.greediest()
        {
            self.evict(number);
        }
    }
}

impl Rooms {
    pub fn admit(&self, holder: Holder) -> Place {
        let (both, eviction) = (&mut *self.0.lock(), Arc::new(Eviction::default()));
        both.admitted += 1;
        both.enter(holder, both.admitted, CONNECTION_BYTES, eviction.clone());
        Place { rooms: self.clone(), number: both.admitted, eviction }
    }

    /// Closes a connection if there are already as many as `places`, and says whether it has. Strangers keep a part of the places,
    /// since other banks' adapters are among them, and so is every caller until its first request.
    pub fn make_place(&self, places: usize) -> bool {
        let both = &mut *self.0.lock();
        if both.holders.len() < places {
            return false;
        }
        let is_strangers_turn = both.strangers.count() > places / PLACES_PER_STRANGER;
        let room = if is_strangers_turn { &both.strangers } else { &both.callers };
        room.idlest().inspect(|number| both.evict(*number)).is_some()
    }

    /// For when the process is out of files.
    pub fn evict_a_stranger(&self) {
        let both = &mut *self.0.lock();
        both.strangers.greediest().inspect(|number| both.evict(*number));
    }
}

/// One connection's place in a room.
pub struct Place {
    rooms: Rooms,
    number: u64,
    eviction: Arc<Eviction>,
}

impl Place {
    /// None once it has been evicted.
    pub fn holder(&self) -> Option<Holder> {
        self.rooms.0.lock().holders.get(&self.number).copied()
    }

    pub fn change(&self, bytes: isize) {
        let both = &mut *self.rooms.0.lock();
        if let Some(holder) = both.holders.get(&self.number).copied() {
            both.room_of(holder).change(holder, self.number, bytes);
            both.enforce(holder);
        } else if let Some(held) = both.leaving.connections.get(&self.number) {
            both.leaving.set(self.number, Some(held.bytes().saturating_add_signed(bytes)));
        }
    }

    pub fn is_evicted(&self) -> bool {
        self.eviction.has_come.load(Ordering::Relaxed)
    }

    /// It is ready unless evicted strangers still hold much.
    pub fn poll_cleared(&self, context: &Context) -> Poll<()> {
        let leaving = &mut self.rooms.0.lock().leaving;
        if leaving.allowance.excess_bytes() == 0 {
            return Poll::Ready(());
        }
        leaving.waiting.insert(self.number, context.waker().clone());
        Poll::Pending
    }

    pub fn hand_to(&self, holder: Holder) {
        let both = &mut *self.rooms.0.lock();
        if let Some((bytes, eviction)) = both.leave(self.number) {
            both.enter(holder, self.number, bytes, eviction);
        }
    }

    pub async fn evicted(&self) {
        self.eviction.notice.notified().await;
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let both = &mut *self.rooms.0.lock();
        both.leave(self.number);
        both.leaving.waiting.remove(&self.number);
        both.leaving.set(self.number, None);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_full_room_takes_space_back_from_whoever_holds_the_most() {
        let stranger = |last| Holder::at([10, 0, 0, last].into());
        let caller = |byte| Holder::Caller(Some([byte; 32].into()));
        for (greedy, modest, outsider, room) in [
            (stranger(1), stranger(2), caller(1), STRANGERS_BYTES_MAX as isize),
            (caller(1), caller(2), stranger(1), CALLERS_BYTES_MAX as isize),
        ] {
            let rooms = Rooms::default();
            let open =
                |holder, bytes| Some(rooms.admit(holder)).inspect(|place| place.change(bytes)).unwrap();
            let kept = [open(modest, room / 4), open(outsider, 200 << 20)];
            let many = Vec::from_iter((0..100).map(|_| open(greedy, room / 10)));
            let evicted =
                |places: &[Place]| places.iter().filter_map(|place| place.evicted().now_or_never()).count();
            assert_eq!((evicted(&kept), evicted(&many)), (0, 93));
            drop((kept, many));
            let both = rooms.0.lock();
            let counts = [&both.strangers.allowance, &both.callers.allowance, &both.leaving.allowance];
            assert_eq!(counts.map(|its| its.held_bytes()), [0; 3]);
        }
    }
}
