//! A limited number of places that connections share. One connection may use them all while no other wants any. Once
//! they are full, a newcomer gets a place of the connection that holds the most.

use std::collections::HashMap;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::room::Caller;

pub const PLACE_TAKEN: &str = "this connection had more than its share of places, and another has needed one";

pub struct Places {
    max: usize,
    /// By the address of the connection's `Caller`, oldest first. Dropping a sender takes its place back.
    held: Mutex<HashMap<usize, Vec<oneshot::Sender<()>>>>,
}

/// Dropping it frees the place.
pub struct Place(oneshot::Receiver<()>);

impl Places {
    pub fn new(max: usize) -> Self {
        Self { max, held: Mutex::default() }
    }

    /// None if all are held, and `caller` has its share.
    pub fn take(&self, caller: &Caller) -> Option<Place> {
        let (held, own) = (&mut *self.held.lock(), std::ptr::from_ref(caller).addr());
        held.retain(|_, places| {
            places.retain(|place| !place.is_closed());
            !places.is_empty()
        });
        if held.values().map(Vec::len).sum::<usize>() >= self.max {
            let wanted = held.get(&own).map_or(0, Vec::len) + 1;
            held.values_mut().max_by_key(|places| places.len()).filter(|most| most.len() > wanted)?.pop();
        }
        let (lease, place) = oneshot::channel();
        held.entry(own).or_default().push(lease);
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
