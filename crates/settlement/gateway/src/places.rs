//! A limited number of places that clients share, [by who answers for them](crate::owner).

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::owner::{Owner, giver};
use crate::room::Caller;

pub const PLACE_TAKEN: &str = "this connection had more than its share of places, and another has needed one";

pub struct Places {
    max: usize,
    /// Oldest first. Dropping a sender takes its place back.
    held: Mutex<Vec<(Owner, oneshot::Sender<()>)>>,
}

/// Dropping it frees the place.
pub struct Place(oneshot::Receiver<()>);

impl Places {
    pub fn new(max: usize) -> Self {
        Self { max, held: Mutex::default() }
    }

    /// None if all are held, and `caller` has its share.
    pub fn take(&self, caller: &Caller) -> Option<Place> {
        let (owner, held) = (caller.owner(), &mut *self.held.lock());
        held.retain(|(_, lease)| !lease.is_closed());
        if held.len() >= self.max {
            held.remove(giver(held.iter().map(|(owner, _)| *owner), owner)?);
        }
        let (lease, place) = oneshot::channel();
        held.push((owner, lease));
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
