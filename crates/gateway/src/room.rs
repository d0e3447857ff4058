//! The room that all connections share, which is one term of the buffer cap.
//!
//! 1. All that a connection makes the validator hold is charged to its [`Caller`].
//! 2. A connection whose calls hold more than half of what is still free is answered `busy`.
//! 3. While the room is overdrawn no socket is read, and the connections that hold the most are closed.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tokio::task::AbortHandle;
use tokio::time::Instant;

use crate::allowance::{Allowance, Held};
use crate::limits::*;

pub struct Room {
    pub allowance: Arc<Allowance>,
    connections_max: usize,
    /// Oldest first.
    places: Mutex<Vec<Place>>,
}

/// It lasts until its connection's bytes are free.
struct Place {
    all: Arc<Allowance>,
    has_called: Arc<AtomicBool>,
    /// None once the connection has been told to close.
    task: Option<AbortHandle>,
}

/// One connection's account.
pub struct Caller {
    room: Arc<Room>,
    pub all: Arc<Allowance>,
    /// The part that rule 2 looks at. It leaves out this API's streams, which have limits of their own.
    pub calls: Arc<Allowance>,
    has_called: Arc<AtomicBool>,
    pub hidden: Mutex<Hidden>,
    _buffers: Held,
}

/// What lies inside the HTTP/2 library, as far as it can be told from outside.
pub struct Hidden {
    /// Calls that have been sent data and have not read it all.
    pub unread_calls: usize,
    /// What came from the socket while there were any, less what they have read.
    pub unread: Held,
    /// Calls that are open, and those that have ended since the socket last took all that there was to write.
    pub open_calls: usize,
    pub ended_calls: usize,
    /// The library's tables of calls, which never shrink.
    pub tables: Held,
}

impl Room {
    /// Idle connections can take half of it.
    pub fn new(bytes: usize) -> Arc<Self> {
        let connections_max = CONNECTIONS_MAX.min(bytes / 2 / CONNECTION_OVERHEAD_BYTES);
        Arc::new(Self { allowance: Allowance::new(bytes), connections_max, places: Mutex::default() })
    }

    /// Has `serve` start a connection's task, if there is a place. When all are taken, the oldest connection
    /// that has made no call gives way, so that strangers cannot keep clients out by holding connections open.
    pub fn admit(self: &Arc<Self>, serve: impl FnOnce(Arc<Caller>) -> AbortHandle) {
        let mut places = self.places.lock();
        places.retain(|place| place.all.held_bytes() > 0);
        if places.iter().filter(|place| place.is_open()).count() >= self.connections_max {
            let is_stranger = |place: &&mut Place| place.is_open() && !place.has_called.load(Relaxed);
            let Some(stranger) = places.iter_mut().find(is_stranger) else { return };
            stranger.close();
        }
        let (all, has_called) = (self.allowance.part(), Arc::<AtomicBool>::default());
        let (unread, tables) = (all.charge(0), all.charge(0));
        let caller = Caller {
            room: self.clone(),
            all: all.clone(),
            calls: all.part(),
            has_called: has_called.clone(),
            hidden: Mutex::new(Hidden { unread_calls: 0, unread, open_calls: 0, ended_calls: 0, tables }),
            _buffers: all.charge(CONNECTION_OVERHEAD_BYTES),
        };
        places.push(Place { all, has_called, task: Some(serve(Arc::new(caller))) });
    }

    /// Rule 3. Returns whether the room is within its limit already.
    pub fn enforce(&self) -> bool {
        let excess = self.allowance.excess_bytes();
        if excess > 0 {
            let mut places = self.places.lock();
            let (mut open, closed): (Vec<_>, Vec<_>) = places.iter_mut().partition(|place| place.is_open());
            let mut freed: usize = closed.iter().map(|place| place.all.held_bytes()).sum();
            open.sort_by_cached_key(|place| place.all.held_bytes());
            while let Some(largest) = open.pop_if(|_| freed < excess) {
                let bytes = largest.all.held_bytes();
                tracing::debug!(bytes, "closing the client's connection that holds the most");
                freed += bytes;
                largest.close();
            }
        }
        excess == 0
    }
}

impl Place {
    fn is_open(&self) -> bool {
        self.task.as_ref().is_some_and(|task| !task.is_finished())
    }

    fn close(&mut self) {
        self.task.take().inspect(AbortHandle::abort);
    }
}

impl Caller {
    /// A call comes only after the TLS handshake, so it shows that the client is authorised.
    pub fn keep_place(&self) {
        self.has_called.store(true, Relaxed);
    }

    /// Rule 2, if its calls held `bytes` more.
    pub fn is_greedy(&self, bytes: usize) -> bool {
        self.calls.held_bytes() + bytes > self.room.allowance.free_bytes() / 2
    }

    /// Waits until rule 2 leaves room for a reply of `bytes`, and sets it aside for the reply's making. None if
    /// the connection's earlier replies do not leave in time.
    pub async fn reserve_reply(&self, bytes: usize) -> Option<Held> {
        // The encoder makes a copy.
        let (bytes, deadline) = (2 * bytes, Instant::now() + UNREAD_TIME_MAX);
        loop {
            let held = self.calls.charge(bytes);
            if bytes <= CODEC_BUFFER_BYTES || !self.is_greedy(0) {
                return Some(held);
            }
            drop(held);
            if Instant::now() >= deadline {
                return None;
            }
            tokio::time::sleep(REPLY_POLL_INTERVAL).await;
        }
    }

    /// See [`Room::enforce`].
    pub fn enforce(&self) -> bool {
        self.room.enforce()
    }

    /// Counts bytes that exist already.
    pub fn charge(&self, bytes: usize) -> Held {
        let held = self.all.charge(bytes);
        self.enforce();
        held
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// A connection that does nothing until it is closed.
    pub fn connect(room: &Arc<Room>) -> Option<Arc<Caller>> {
        connect_task(room).map(|(caller, _)| caller)
    }

    fn connect_task(room: &Arc<Room>) -> Option<(Arc<Caller>, tokio::task::JoinHandle<()>)> {
        let mut admitted = None;
        room.admit(|caller| {
            let (_, task) = admitted.insert((caller, tokio::spawn(std::future::pending())));
            task.abort_handle()
        });
        admitted
    }

    fn open(room: &Room) -> Vec<bool> {
        room.places.lock().iter().map(Place::is_open).collect()
    }

    #[tokio::test]
    async fn a_connection_that_has_made_no_call_gives_way_and_one_that_has_does_not() {
        let room = Room::new(4 * CONNECTION_OVERHEAD_BYTES);
        let [(first, first_task), (_stranger, stranger_task)] =
            [(); 2].map(|()| connect_task(&room).unwrap());
        first.keep_place();
        let second = connect(&room).unwrap();
        assert_eq!(open(&room), [true, false, true]);
        tokio::task::yield_now().await;
        assert_eq!([first_task.is_finished(), stranger_task.is_finished()], [false, true]);

        second.keep_place();
        assert!(connect(&room).is_none());
        drop(first);
        assert!(connect(&room).is_some());
    }

    #[tokio::test]
    async fn an_overdrawn_room_closes_the_largest_and_no_more() {
        let room = Room::new(10 << 20);
        let callers = [(); 3].map(|()| connect(&room).unwrap());
        let [_small, largest, _last] =
            [(0, 1), (1, 6), (2, 4)].map(|(who, mib)| callers[who].charge(mib << 20));
        assert!(!room.enforce());
        assert_eq!(open(&room), [true, false, true]);
        drop(largest);
        assert!(room.enforce());
    }
}
