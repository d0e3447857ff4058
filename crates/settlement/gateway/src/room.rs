//! The room that all connections share, which is one term of the buffer cap.
//!
//! 1. All that a connection makes the validator hold is charged to its [`Caller`].
//! 2. A connection whose calls hold more than half of what is still free is answered `busy`. A [sort](CallSort) of call
//!    that holds next to nothing of that is still served, so a flood of one sort leaves the connection's others alone.
//! 3. While the room is overdrawn no socket is read, and the [party](crate::owner) that holds the most loses connections.
//! 4. A connection takes a place with its first call: a free one, or that of the one that has been idle longest, or else one of a
//!    party that has more than its share.

use std::net::IpAddr;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use switchyard_limits::{Allowance, Charge};
use switchyard_trust::Fingerprint;
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout};

use crate::held::HeldFinalities;
use crate::limits::*;
use crate::owner::{self, Backer, ClientId, Owner};
use crate::read::Lanes;
use crate::usage::{Parties, Usage};

pub struct Room {
    pub allowance: Arc<Allowance>,
    connections_max: usize,
    /// Oldest first.
    places: Mutex<Vec<Place>>,
    parties: Parties,
}

/// It lasts until its connection's bytes are free.
struct Place {
    all: Arc<Allowance>,
    activity: Arc<Mutex<Activity>>,
    owner: Arc<Mutex<Owner>>,
    /// None once the connection has been told to close.
    task: Option<AbortHandle>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Activity {
    /// It has not been served yet, and may be a stranger's.
    Newcomer,
    IdleSince(Instant),
    Calling,
}

/// The calls that can hold much each have a sort of their own.
#[derive(Clone, Copy)]
pub enum CallSort {
    Accounts,
    Outcomes,
    Receipts,
    Blocks,
    Submissions,
    Other,
}

impl CallSort {
    pub fn of(method: Option<&str>) -> Self {
        match method {
            Some("GetAccounts") => Self::Accounts,
            Some("GetOutcomes") => Self::Outcomes,
            Some("GetReceipt") => Self::Receipts,
            Some("GetBlock") => Self::Blocks,
            Some("Submit") => Self::Submissions,
            _ => Self::Other,
        }
    }
}

/// One connection's account.
pub struct Caller {
    room: Arc<Room>,
    pub all: Arc<Allowance>,
    /// The part that rule 2 looks at. It leaves out this API's streams, which have limits of their own.
    pub calls: Arc<Allowance>,
    sorts: [Arc<Allowance>; CallSort::Other as usize + 1],
    activity: Arc<Mutex<Activity>>,
    pub hidden: Mutex<Hidden>,
    /// All that its socket has read and written.
    pub read_bytes: AtomicUsize,
    pub written_bytes: AtomicUsize,
    /// Of replies that have been encoded, and wait for the socket.
    pub unsent_bytes: AtomicUsize,
    pub has_submitted: AtomicBool,
    pub has_followed: AtomicBool,
    pub lanes: Lanes,
    pub finalities: Arc<HeldFinalities>,
    _buffers: Charge,
    owner: Arc<Mutex<Owner>>,
    /// All who admit its certificate. Set after the handshake.
    backers: OnceLock<Vec<Backer>>,
    pub usage: Arc<Usage>,
    /// Set by its first submission.
    pub visitor: OnceLock<switchyard_door::Visitor>,
}

/// What lies inside the HTTP/2 library, as far as it can be told from outside.
pub struct Hidden {
    /// Calls that have been sent data and have not read it all.
    pub unread_calls: usize,
    /// What came from the socket while there were any, less what they have read.
    pub unread: Charge,
    /// Calls that are open, and those that have ended since the socket last took all that there was to write.
    pub open_calls: usize,
    pub ended_calls: usize,
    /// The library's tables of calls, which never shrink.
    pub tables: Charge,
}

impl Room {
    /// Idle connections can take half of it.
    pub fn new(bytes: usize, sockets_max: usize) -> Arc<Self> {
        let besides_newcomers = sockets_max / (PLACES_PER_NEWCOMER + 1) * PLACES_PER_NEWCOMER;
        let connections_max =
            CONNECTIONS_MAX.min(bytes / 2 / CONNECTION_OVERHEAD_BYTES).min(besides_newcomers);
        let (places, parties) = Default::default();
        Arc::new(Self { allowance: Allowance::new(bytes), connections_max, places, parties })
    }

    /// Has `serve` start a connection's task. When there are too many, the address or party with the most newcomers loses its
    /// oldest, so that strangers cannot keep clients out by holding connections open, or by opening more.
    pub fn admit(self: &Arc<Self>, address: IpAddr, serve: impl FnOnce(Arc<Caller>) -> AbortHandle) {
        let caller = Caller::new(self);
        caller.owner.lock().client = Some(ClientId::Address(address));
        let mut places = self.places.lock();
        places.retain(|place| place.all.held_bytes() > 0);
        let open_max = self.connections_max + self.connections_max.div_ceil(PLACES_PER_NEWCOMER);
        if places.iter().filter(|place| place.is_open()).count() >= open_max {
            let mut newcomers =
                Vec::from_iter(places.iter_mut().rev().filter(|its| its.is_open() && its.is_newcomer()));
            let owners = Vec::from_iter(newcomers.iter().map(|place| (place.owner(), 1)));
            newcomers[owner::largest(&owners).expect("only so many have places")].close();
        }
        let (all, activity, owner) = (caller.all.clone(), caller.activity.clone(), caller.owner.clone());
        places.push(Place { all, activity, owner, task: Some(serve(Arc::new(caller))) });
    }

    /// Rule 4. Returns whether the `newcomer` has a place now.
    fn make_place(&self, newcomer: &Caller) -> bool {
        let mut places = self.places.lock();
        let mut taken: Vec<_> =
            places.iter_mut().filter(|place| place.is_open() && !place.is_newcomer()).collect();
        let owners = Vec::from_iter(taken.iter().map(|place| place.owner()));
        // Any member can list another's certificate, but must not draw its holder into a share that is used up.
        let held_by = |backer: &&Backer| owners.iter().filter(|its| its.backer == **backer).count();
        if let Some(backer) = newcomer.backers.get().into_iter().flatten().min_by_key(held_by) {
            newcomer.owner.lock().backer = *backer;
        }
        if taken.len() >= self.connections_max {
            let idle = taken
                .iter()
                .enumerate()
                .filter_map(|(position, place)| Some((place.idle_since()?, position)));
            let idlest = idle.min().filter(|(since, _)| since.elapsed() >= IDLE_TIME_MIN).map(|its| its.1);
            let Some(giver) = idlest.or_else(|| owner::giver(owners, newcomer.owner())) else { return false };
            taken[giver].close();
        }
        // Under the lock, since newcomers come on several threads.
        *newcomer.activity.lock() = Activity::Calling;
        true
    }

    /// Rule 3. Returns whether the room is within its limit already.
    pub fn enforce(&self) -> bool {
        let excess = self.allowance.excess_bytes();
        if excess > 0 {
            let mut places = self.places.lock();
            let (mut open, closed): (Vec<_>, Vec<_>) = places.iter_mut().partition(|place| place.is_open());
            let mut freed: usize = closed.iter().map(|place| place.all.held_bytes()).sum();
            let mut holdings =
                Vec::from_iter(open.iter().map(|place| (place.owner(), place.all.held_bytes())));
            while freed < excess
                && let Some(largest) = owner::largest(&holdings)
            {
                let (_, bytes) = holdings.swap_remove(largest);
                tracing::debug!(bytes, "closing a connection of the client that holds the most");
                freed += bytes;
                open.swap_remove(largest).close();
            }
        }
        excess == 0
    }
}

impl Place {
    fn is_open(&self) -> bool {
        self.task.as_ref().is_some_and(|task| !task.is_finished())
    }

    fn is_newcomer(&self) -> bool {
        *self.activity.lock() == Activity::Newcomer
    }

    fn idle_since(&self) -> Option<Instant> {
        if let Activity::IdleSince(since) = *self.activity.lock() { Some(since) } else { None }
    }

    fn owner(&self) -> Owner {
        *self.owner.lock()
    }

    fn close(&mut self) {
        self.task.take().inspect(AbortHandle::abort);
    }
}

impl Caller {
    pub fn new(room: &Arc<Room>) -> Self {
        let (all, activity) = (room.allowance.part(), Arc::new(Mutex::new(Activity::Newcomer)));
        let (unread, tables, calls) = (all.charge(0), all.charge(0), all.part());
        Self {
            room: room.clone(),
            all: all.clone(),
            sorts: std::array::from_fn(|_| calls.part()),
            calls,
            activity,
            hidden: Mutex::new(Hidden { unread_calls: 0, unread, open_calls: 0, ended_calls: 0, tables }),
            read_bytes: 0.into(),
            written_bytes: 0.into(),
            unsent_bytes: 0.into(),
            has_submitted: false.into(),
            has_followed: false.into(),
            lanes: Lanes::default(),
            finalities: HeldFinalities::new(&room.allowance, &all),
            _buffers: all.charge(CONNECTION_OVERHEAD_BYTES),
            owner: Arc::new(Owner { connection: Arc::as_ptr(&all).addr(), ..Owner::default() }.into()),
            backers: OnceLock::new(),
            usage: Usage::new(),
            visitor: Default::default(),
        }
    }

    /// After the handshake.
    pub fn identify(&self, certificate: Fingerprint, is_institution: bool, backers: Vec<Backer>) {
        let (owner, client) = (&mut *self.owner.lock(), Some(ClientId::Certificate(certificate)));
        let backer = self.backers.get_or_init(|| backers).first().copied().unwrap_or_default();
        *owner = Owner { backer, is_institution, client, ..*owner };
    }

    pub fn owner(&self) -> Owner {
        *self.owner.lock()
    }

    /// Rule 4. A call comes only after the TLS handshake, so it shows that the client is authorised. The error is
    /// the number of places, when all are in use.
    pub fn begin_call(&self) -> Result<(), usize> {
        let is_newcomer = *self.activity.lock() == Activity::Newcomer;
        if is_newcomer {
            if !self.room.make_place(self) {
                return Err(self.room.connections_max);
            }
            self.usage.join(&self.room.parties, self.owner());
        }
        *self.activity.lock() = Activity::Calling;
        Ok(())
    }

    /// Whether it reads much, and has never submitted.
    pub fn only_reads(&self) -> bool {
        !self.has_submitted.load(Relaxed)
            && (self.has_followed.load(Relaxed) || self.written_bytes.load(Relaxed) >= READER_BYTES_MIN)
    }

    /// Its last open call has ended.
    pub fn rest(&self) {
        let activity = &mut *self.activity.lock();
        if *activity == Activity::Calling {
            *activity = Activity::IdleSince(Instant::now());
        }
    }

    /// Rule 2, if its calls held `bytes` more.
    pub fn is_greedy(&self, bytes: usize) -> bool {
        self.calls.held_bytes() + bytes > self.room.allowance.free_bytes() / 2
    }

    /// Whether over a quarter of the room is in use.
    pub fn is_room_short(&self) -> bool {
        3 * self.room.allowance.held_bytes() > self.room.allowance.free_bytes()
    }

    /// Rule 2 for a block of so many `bytes`, which it holds already. That rule would never let a small room serve a large
    /// block, so one that takes a quarter of all is served if it fits, and is the connection's only one.
    pub fn has_room_for_block(&self, bytes: usize) -> bool {
        let (held, free) = (self.room.allowance.held_bytes(), self.room.allowance.free_bytes());
        let is_alone = self.calls_of(CallSort::Blocks).held_bytes() <= bytes + LIGHT_CALLS_BYTES_MAX;
        !self.is_greedy_for(CallSort::Blocks, 0)
            || is_alone && 4 * bytes > held + free && free >= REPLY_SLACK_BYTES_MAX + CODEC_BUFFER_BYTES
    }

    /// The part of its calls that this `sort` holds.
    pub fn calls_of(&self, sort: CallSort) -> &Arc<Allowance> {
        &self.sorts[sort as usize]
    }

    /// Rule 2 with its exception, if its calls of this `sort` held `bytes` more.
    pub fn is_greedy_for(&self, sort: CallSort, bytes: usize) -> bool {
        let light_bytes = LIGHT_CALLS_BYTES_MAX.min(self.room.allowance.free_bytes() / 2);
        self.is_greedy(bytes) && self.calls_of(sort).held_bytes() + bytes > light_bytes
    }

    /// Waits until rule 2 leaves room for a reply of `bytes`, and sets it aside for the reply's making. None if
    /// the connection's earlier replies do not leave in time.
    pub async fn reserve_reply(&self, bytes: usize) -> Option<Charge> {
        // The encoder makes a copy.
        let bytes = 2 * bytes;
        let room = async {
            loop {
                let held = self.calls.charge(bytes);
                if bytes <= CODEC_BUFFER_BYTES || !self.is_greedy(0) {
                    return held;
                }
                drop(held);
                tokio::time::sleep(REPLY_POLL_INTERVAL).await;
            }
        };
        self.while_reading(room).await
    }

    /// Waits for something that takes the client's reading. None once the client has stopped reading.
    pub async fn while_reading<T>(&self, wanted: impl Future<Output = T>) -> Option<T> {
        let mut wanted = pin!(wanted);
        loop {
            let before = self.written_bytes.load(Relaxed);
            match timeout(UNREAD_TIME_MAX, &mut wanted).await {
                Err(_) if self.written_bytes.load(Relaxed) - before >= TAKEN_BYTES_MIN => {}
                result => return result.ok(),
            }
        }
    }

    /// See [`Room::enforce`].
    pub fn enforce(&self) -> bool {
        self.room.enforce()
    }

    /// Counts bytes that exist already.
    pub fn charge(&self, bytes: usize) -> Charge {
        let held = self.all.charge(bytes);
        self.enforce();
        held
    }
}

#[cfg(test)]
pub mod tests {
    use switchyard_types::ValidatorId;
    use switchyard_types::limits::PROPOSAL_BYTES_MAX;

    use super::*;

    /// A connection that does nothing until it is closed.
    pub fn connect(room: &Arc<Room>) -> Option<Arc<Caller>> {
        connect_task(room).map(|(caller, _)| caller)
    }

    fn connect_task(room: &Arc<Room>) -> Option<(Arc<Caller>, tokio::task::JoinHandle<()>)> {
        connect_from(room, 1)
    }

    fn connect_from(room: &Arc<Room>, host: u8) -> Option<(Arc<Caller>, tokio::task::JoinHandle<()>)> {
        let mut admitted = None;
        room.admit([127, 0, 0, host].into(), |caller| {
            let (_, task) = admitted.insert((caller, tokio::spawn(std::future::pending())));
            task.abort_handle()
        });
        admitted
    }

    fn open(room: &Room) -> Vec<bool> {
        room.places.lock().iter().map(Place::is_open).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn strangers_give_way_to_anyone_and_idle_clients_only_to_a_call() {
        let room = Room::new(4 * CONNECTION_OVERHEAD_BYTES, usize::MAX);
        let [(first, _), (second, _), (_stranger, stranger_task)] =
            [(); 3].map(|()| connect_task(&room).unwrap());
        assert_eq!([first.begin_call(), second.begin_call()], [Ok(()); 2]);
        let last = connect(&room).unwrap();
        assert_eq!(open(&room), [true, true, false, true]);
        tokio::task::yield_now().await;
        assert!(stranger_task.is_finished());

        second.rest();
        assert_eq!(last.begin_call(), Err(2));
        tokio::time::advance(IDLE_TIME_MIN).await;
        assert_eq!(last.begin_call(), Ok(()));
        assert_eq!(open(&room), [true, false, false, true]);
    }

    #[tokio::test]
    async fn a_flood_of_connections_from_one_address_leaves_anothers_handshake_alone() {
        let room = Room::new(16 * CONNECTION_OVERHEAD_BYTES, usize::MAX);
        let _client = connect_from(&room, 1);
        let _flood = Vec::from_iter((0..100).map(|_| connect_from(&room, 2)));
        assert!(open(&room)[0]);
    }

    #[tokio::test]
    async fn a_certificate_that_two_members_admit_counts_for_the_one_with_fewer_places() {
        let room = Room::new(8 * CONNECTION_OVERHEAD_BYTES, usize::MAX);
        let call = |certificate, backers: &[u16]| {
            let (caller, member) = (connect(&room).unwrap(), |its: &u16| Backer::Member(ValidatorId(*its)));
            caller.identify([certificate; 32], false, backers.iter().map(member).collect());
            caller.begin_call().map(|()| caller)
        };
        let _liars = [1, 2, 3, 4].map(|certificate| call(certificate, &[0]).unwrap());
        assert!(call(5, &[0]).is_err() && call(6, &[0, 1]).is_ok());
    }

    #[tokio::test]
    async fn the_least_room_serves_the_largest_block_one_at_a_time() {
        let room = Room::new(4 << 20, usize::MAX);
        let callers = [(); 8].map(|()| connect(&room).unwrap());
        let hold = |caller: &Caller| caller.calls_of(CallSort::Blocks).charge(PROPOSAL_BYTES_MAX * 9 / 8);
        let first = hold(&callers[0]);
        assert!(callers[0].has_room_for_block(first.bytes()));
        let second = hold(&callers[1]);
        assert!(!callers[1].has_room_for_block(second.bytes()));
    }

    #[tokio::test]
    async fn an_overdrawn_room_closes_the_largest_and_no_more() {
        let room = Room::new(10 << 20, usize::MAX);
        let callers = [(); 3].map(|()| connect(&room).unwrap());
        let [_small, largest, _last] =
            [(0, 1), (1, 6), (2, 4)].map(|(who, mib)| callers[who].charge(mib << 20));
        assert!(!room.enforce());
        assert_eq!(open(&room), [true, false, true]);
        drop(largest);
        assert!(room.enforce());
    }
}
