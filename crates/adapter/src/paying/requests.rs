//! The requests that have come and may still sign something. A [claim](super::claims) is taken much later, after a message has
//! arrived whole, has been decoded and has been stored.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::caller::Caller;
use crate::tag::Tag;

#[derive(Clone, Default)]
pub struct Requests(Arc<Mutex<Open>>);

/// Dropping it wakes those who wait. Most requests never need one.
type Ending = Option<watch::Sender<()>>;

/// Requests are numbered in the order of their arrival.
#[derive(Default)]
struct Open {
    count: u64,
    /// The messages whose keys are not known yet.
    unread: BTreeMap<u64, (Caller, Ending)>,
    by_key: HashMap<Tag, Vec<(u64, Ending)>>,
}

/// Its request signs nothing once this is dropped.
pub struct OpenRequest {
    requests: Requests,
    number: u64,
    key: Option<Tag>,
}

impl Requests {
    /// A message that may turn out to pay under any key.
    pub fn open_unread(&self, caller: &Caller) -> OpenRequest {
        let open = &mut *self.0.lock();
        open.count += 1;
        open.unread.insert(open.count, (caller.clone(), None));
        OpenRequest { requests: self.clone(), number: open.count, key: None }
    }

    pub fn open(&self, key: Tag) -> OpenRequest {
        let open = &mut *self.0.lock();
        open.count += 1;
        open.by_key.entry(key).or_default().push((open.count, None));
        OpenRequest { requests: self.clone(), number: open.count, key: Some(key) }
    }

    /// Waits for all that have come so far, and that may pay under these `keys` from an account of the `asker`.
    pub async fn outlast(&self, asker: &Caller, keys: &[Tag]) {
        let last = self.0.lock().count;
        while let Some(mut ending) = self.first_open(asker, keys, last) {
            ending.changed().await.ok();
        }
    }

    fn first_open(&self, asker: &Caller, keys: &[Tag], last: u64) -> Option<watch::Receiver<()>> {
        let Open { unread, by_key, .. } = &mut *self.0.lock();
        let subscribe = |ending: &mut Ending| ending.get_or_insert_default().subscribe();
        let message = unread.range_mut(..=last).find(|(_, (sender, _))| sender.may_pay_for(asker));
        message.map(|(_, (_, ending))| subscribe(ending)).or_else(|| {
            keys.iter().find_map(|key| {
                let (_, ending) = by_key.get_mut(key)?.iter_mut().find(|(number, _)| *number <= last)?;
                Some(subscribe(ending))
            })
        })
    }
}

impl OpenRequest {
    /// One of its message's transactions, which has come at the same time.
    pub fn part(&self, key: Tag) -> Self {
        self.requests.0.lock().by_key.entry(key).or_default().push((self.number, None));
        Self { requests: self.requests.clone(), number: self.number, key: Some(key) }
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        let open = &mut *self.requests.0.lock();
        let Some(key) = self.key else { return drop(open.unread.remove(&self.number)) };
        let own = open.by_key.get_mut(&key).expect("the key stays while a request has it");
        let place = own.iter().position(|(number, _)| *number == self.number);
        own.swap_remove(place.expect("so does the request"));
        if own.is_empty() {
            open.by_key.remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;
    use switchyard_types::AccountId;

    use super::*;

    #[test]
    fn a_question_waits_only_for_earlier_requests_that_may_have_its_key() {
        let (requests, [key, other]) = (Requests::default(), [1, 2].map(|byte| Tag([byte; 16])));
        let [asker, stranger] = [0, 1].map(|account| Caller::of_account(AccountId(account)));
        let (message, _strangers, _other) =
            (requests.open_unread(&asker), requests.open_unread(&stranger), requests.open(other));
        let keys = [key];
        let mut question = pin!(requests.outlast(&asker, &keys));
        assert!(question.as_mut().now_or_never().is_none());

        let (part, _later) = (message.part(key), [requests.open(key), requests.open_unread(&asker)]);
        drop(message);
        assert!(question.as_mut().now_or_never().is_none());
        drop(part);
        assert!(question.now_or_never().is_some());
    }
}
