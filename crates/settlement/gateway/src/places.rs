//! A limited number of places that clients share. One may use them all while no other wants any. Once they are full, a newcomer
//! gets a place of the client that holds the most, however many connections that has. A client's connections share its places
//! in the same way. If there are more connections than places, those that can resume take turns.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::room::Caller;

pub const PLACE_TAKEN: &str = "this connection had more than its share of places, and another has needed one";

/// A follower opens its stream again within its timeout, which is several times as long.
const TURN: Duration = Duration::from_secs(2);

/// What tells one client from another.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum ClientId {
    Certificate([u8; 32]),
    /// Without TLS.
    Address(IpAddr),
}

impl ClientId {
    pub fn of(address: IpAddr, certificate: Option<&CertificateDer>) -> Self {
        certificate
            .map(|its| switchyard_trust::fingerprint(its))
            .map_or(Self::Address(address), Self::Certificate)
    }
}

pub struct Places {
    max: usize,
    /// After so long, a place may go to a connection that has none.
    turn: Duration,
    /// When that last happened. Turns are spread evenly, or the ousted would come back at once and use them all up.
    turned_at: Mutex<Option<Instant>>,
    held: Mutex<HashMap<Option<ClientId>, Holdings>>,
}

/// One client's, by the address of the connection's `Caller`, oldest first. Dropping a sender takes its place back.
type Holdings = HashMap<usize, Vec<(Instant, oneshot::Sender<()>)>>;

/// Dropping it frees the place.
pub struct Place(oneshot::Receiver<()>);

impl Places {
    pub fn new(max: usize) -> Self {
        Self { max, turn: Duration::MAX, turned_at: Mutex::default(), held: Mutex::default() }
    }

    /// For streams that lose nothing by being opened again.
    pub fn taken_in_turns(max: usize) -> Self {
        Self { turn: TURN, ..Self::new(max) }
    }

    /// None if all are held, and `caller` has its share.
    pub fn take(&self, caller: &Caller) -> Option<Place> {
        let (held, connection) = (&mut *self.held.lock(), std::ptr::from_ref(caller).addr());
        let client = caller.client.get().copied();
        held.retain(|_, holdings| {
            holdings.retain(|_, places| {
                places.retain(|(_, lease)| !lease.is_closed());
                !places.is_empty()
            });
            !holdings.is_empty()
        });
        let count = |holdings: &Holdings| holdings.values().map(Vec::len).sum::<usize>();
        if held.values().map(count).sum::<usize>() >= self.max {
            let (richest, most) = held.iter().map(|(who, its)| (*who, count(its))).max_by_key(|its| its.1)?;
            let own = held.get(&client).and_then(|its| its.get(&connection)).map_or(0, Vec::len);
            let (giver, kept) =
                if most > held.get(&client).map_or(0, count) + 1 { (richest, 0) } else { (client, own + 1) };
            let fullest =
                held.get_mut(&giver).and_then(|its| its.values_mut().max_by_key(|places| places.len()));
            if fullest.filter(|most| most.len() > kept).and_then(Vec::pop).is_none() {
                // A client that has its share takes turns only among its own connections.
                let has_any = held.contains_key(&client);
                let givers = held.iter_mut().filter(|(who, _)| own == 0 && (!has_any || **who == client));
                let oldest = givers.flat_map(|(_, its)| its.values_mut()).min_by_key(|places| places[0].0);
                let mut turned_at = self.turned_at.lock();
                let is_due = turned_at.is_none_or(|at| at.elapsed() >= self.turn / self.max as u32);
                oldest.filter(|places| is_due && places[0].0.elapsed() >= self.turn)?.remove(0);
                *turned_at = Some(Instant::now());
            }
        }
        let (lease, place) = oneshot::channel();
        held.entry(client).or_default().entry(connection).or_default().push((Instant::now(), lease));
        Some(Place(place))
    }
}

impl Place {
    /// None if the place is taken back before `work` is done.
    pub async fn run<T>(self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = self.0 => None,
            done = work => Some(done),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::room::{Room, tests::connect};

    #[tokio::test(start_paused = true)]
    async fn connections_that_nothing_tells_apart_take_turns_and_leave_another_client_its_share() {
        let (places, room) = (Places::taken_in_turns(4), Room::new(1 << 30, usize::MAX));
        let callers = [1, 1, 2, 2, 2].map(|host| {
            let caller = connect(&room).unwrap();
            caller.client.get_or_init(|| ClientId::Address([127, 0, 0, host].into()));
            caller
        });
        let mut held = Vec::new();
        for caller in &callers[..4] {
            tokio::time::advance(TURN / 4).await;
            held.push(places.take(caller).unwrap());
        }
        assert!(places.take(&callers[4]).is_none());
        tokio::time::advance(TURN).await;
        assert!(places.take(&callers[3]).is_none(), "a connection that has a place gets no turn");
        held.push(places.take(&callers[4]).expect("the newcomer never gets a place"));
        let is_kept =
            held.iter_mut().map(|place| place.0.try_recv() == Err(oneshot::error::TryRecvError::Empty));
        assert_eq!(Vec::from_iter(is_kept), [true, true, false, true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_follower_that_comes_straight_back_does_not_use_up_the_turns_of_those_that_wait() {
        let (places, room) = (Places::taken_in_turns(4), Room::new(1 << 30, usize::MAX));
        let callers = [(); 6].map(|()| connect(&room).unwrap());
        let mut held = Vec::new();
        for caller in &callers[..4] {
            held.push(places.take(caller).unwrap());
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        tokio::time::advance(TURN).await;
        held.push(places.take(&callers[4]).unwrap());
        assert!(places.take(&callers[0]).is_none(), "the ousted follower ousts the next");
        tokio::time::advance(TURN / 4).await;
        assert!(places.take(&callers[5]).is_some());
    }
}
