//! A limited number of places that clients share. One may use them all while no other wants any. Once they are full, a newcomer
//! gets a place of the client that holds the most, however many connections that has. A client's connections share its places
//! in the same way.

use std::collections::HashMap;
use std::net::IpAddr;

use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use tokio::sync::oneshot;

use crate::room::Caller;

pub const PLACE_TAKEN: &str = "this connection had more than its share of places, and another has needed one";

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
    held: Mutex<HashMap<Option<ClientId>, Holdings>>,
}

/// One client's, by the address of the connection's `Caller`, oldest first. Dropping a sender takes its place back.
type Holdings = HashMap<usize, Vec<oneshot::Sender<()>>>;

/// Dropping it frees the place.
pub struct Place(oneshot::Receiver<()>);

impl Places {
    pub fn new(max: usize) -> Self {
        Self { max, held: Mutex::default() }
    }

    /// None if all are held, and `caller` has its share.
    pub fn take(&self, caller: &Caller) -> Option<Place> {
        let (held, connection) = (&mut *self.held.lock(), std::ptr::from_ref(caller).addr());
        let client = caller.client.get().copied();
        held.retain(|_, holdings| {
            holdings.retain(|_, places| {
                places.retain(|place| !place.is_closed());
                !places.is_empty()
            });
            !holdings.is_empty()
        });
        let count = |holdings: &Holdings| holdings.values().map(Vec::len).sum::<usize>();
        if held.values().map(count).sum::<usize>() >= self.max {
            let (richest, most) = held.iter().map(|(who, its)| (*who, count(its))).max_by_key(|its| its.1)?;
            let (giver, kept) = match most > held.get(&client).map_or(0, count) + 1 {
                true => (richest, 0),
                false => (client, held.get(&client)?.get(&connection).map_or(0, Vec::len) + 1),
            };
            held.get_mut(&giver)?
                .values_mut()
                .max_by_key(|places| places.len())
                .filter(|most| most.len() > kept)?
                .pop();
        }
        let (lease, place) = oneshot::channel();
        held.entry(client).or_default().entry(connection).or_default().push(lease);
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
