//! Shares the service of reminders fairly, since anybody may send them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::http::Holder;
use crate::problem::{Result, require};
use crate::tag::Tag;

/// Each reminder costs a delivery, so they are served this far apart.
const SERVICE_INTERVAL: Duration = Duration::from_millis(2);

/// Each address has one reminder at a time in the `shared` queue, and each key once in its own.
#[derive(Default)]
pub struct Turns {
    shared: Mutex<()>,
    by_sender: parking_lot::Mutex<HashMap<Holder, Queue>>,
}

#[derive(Default)]
struct Queue {
    front: Arc<Mutex<()>>,
    keys: HashSet<Tag>,
}

struct Waiting<'a>(&'a Turns, Holder, Tag);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let Self(turns, sender, key) = self;
        let queues = &mut *turns.by_sender.lock();
        if queues.get_mut(sender).is_some_and(|queue| queue.keys.remove(key) && queue.keys.is_empty()) {
            queues.remove(sender);
        }
    }
}

impl Turns {
    pub async fn wait(&self, sender: Holder, key: Tag) -> Result<()> {
        let front = {
            let mut queues = self.by_sender.lock();
            let queue = queues.entry(sender).or_default();
            require!(queue.keys.insert(key), Conflict, "the same reminder is waiting already");
            queue.front.clone()
        };
        let _waiting = Waiting(self, sender, key);
        let _turn = (front.lock().await, self.shared.lock().await);
        sleep(SERVICE_INTERVAL).await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::StreamExt;
    use futures_util::stream::FuturesUnordered;

    use super::*;

    #[tokio::test]
    async fn a_flood_of_reminders_holds_up_neither_another_address_nor_another_key() {
        let turns = &Turns::default();
        let remind = |(address, key): (u8, u8)| async move {
            turns.wait(Holder::at([address; 4].into()), Tag([key; 16])).await.ok().map(|()| (address, key))
        };
        let flood = (0..100).flat_map(|key| [(1, key), (2, 0)]);
        let served: Vec<_> = FuturesUnordered::from_iter(flood.chain([(2, 1)]).map(remind)).collect().await;
        assert!(served.iter().flatten().take(4).any(|reminder| *reminder == (2, 1)));
        assert!(turns.by_sender.lock().is_empty());
    }
}
