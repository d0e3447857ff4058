//! Lets concurrent calls share one request. A call joins only a request that has yet to leave, so whatever the answer proves
//! held at some moment after the call began.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use switchyard_types::ValidatorId;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{Client, Error};

/// With one, a call would wait for the request before its own. With this many it waits a quarter longer at most, and a
/// caller that makes one call after another does not wait at all.
const REQUESTS_PER_ROUND_TRIP: u32 = 4;
const SPACING_MAX: Duration = Duration::from_millis(50);
/// Until an answer has shown the round trip. Without it, each call of a first burst would leave by itself.
const SPACING_FIRST: Duration = Duration::from_millis(5);
/// A request takes no further calls once it asks for this much.
const ITEMS_AMPLE: usize = 256;
/// A request costs both ends as much as dozens of its items. So one that several calls share waits for as long as each step brings
/// more, up to a limit.
const GATHERING_STEP: Duration = Duration::from_millis(1);
const GATHERING_MAX: Duration = Duration::from_millis(8);
/// If a first step brings none, the callers are waiting for their answers. No request then gathers for this long.
const GATHERING_REST: Duration = Duration::from_millis(50);

/// The calls ask for items of type `Q`, and share an answer of type `A`. They share only if they prefer the same
/// validator, and a client that is bound to one shares only with its like.
pub(crate) struct Sharing<Q, A>(Arc<Mutex<Lanes<Q, A>>>);

type Lanes<Q, A> = HashMap<Key, Lane<Q, A>>;
/// The only validator, and the preferred one.
type Key = (Option<ValidatorId>, Option<ValidatorId>);

struct Lane<Q, A> {
    open: Option<Arc<Request<Q, A>>>,
    /// When the newest request leaves, or has left.
    leaves_at: Instant,
    spacing: Duration,
    gathers_from: Instant,
}

struct Request<Q, A> {
    items: Mutex<Vec<Q>>,
    /// The longest of its calls'.
    timeout: Mutex<Duration>,
    answer: watch::Sender<Option<Result<Arc<A>, Error>>>,
}

impl<Q, A> Default for Sharing<Q, A> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Q: Clone + Send + 'static, A: Send + Sync + 'static> Sharing<Q, A> {
    /// The answer to a request for `items` and perhaps for others. The `ask` of its first call makes it.
    pub async fn join<F>(
        &self,
        client: &Client,
        prefer: Option<ValidatorId>,
        items: &[Q],
        ask: impl FnOnce(Client, Vec<Q>) -> F + Send + 'static,
    ) -> Result<Arc<A>, Error>
    where
        F: Future<Output = Result<A, Error>> + Send + 'static,
    {
        let (request, mut answers) = {
            let (lanes, key) = (&mut *self.0.lock(), (client.only, client.only.or(prefer)));
            let lane = lanes.entry(key).or_insert_with(|| Lane {
                open: None,
                leaves_at: Instant::now(),
                spacing: SPACING_FIRST,
                gathers_from: Instant::now(),
            });
            let is_full = lane.open.take_if(|open| open.items.lock().len() >= ITEMS_AMPLE).is_some();
            if lane.open.is_none() && !is_full {
                lane.leaves_at = Instant::now().max(lane.leaves_at + lane.spacing);
            }
            let request = lane.open.get_or_insert_with(|| {
                let (items, timeout, answer) = Default::default();
                let request = Arc::new(Request { items, timeout, answer });
                tokio::spawn(Self(self.0.clone()).send(
                    client.clone(),
                    key,
                    request.clone(),
                    lane.leaves_at,
                    ask,
                ));
                request
            });
            request.items.lock().extend_from_slice(items);
            let longest = &mut *request.timeout.lock();
            *longest = client.timeout.max(*longest);
            (request.clone(), request.answer.subscribe())
        };
        // The request ends by itself after its own timeout, and then says why.
        if timeout(client.timeout, answers.changed()).await.is_err()
            && client.timeout < *request.timeout.lock()
        {
            return Err(Error::Unavailable { detail: "no validator has answered in time".into() });
        }
        let answer = answers.wait_for(Option::is_some).await.expect("this call holds the sender");
        answer.clone().expect("it has waited for one")
    }

    async fn send<F: Future<Output = Result<A, Error>>>(
        self,
        client: Client,
        key: Key,
        request: Arc<Request<Q, A>>,
        leaves_at: Instant,
        ask: impl FnOnce(Client, Vec<Q>) -> F,
    ) {
        if leaves_at > Instant::now() {
            sleep_until(leaves_at).await;
        }
        let gathered = self.gather(key, &request).await;
        self.on_lane(key, |lane| drop(lane.open.take_if(|open| Arc::ptr_eq(open, &request))));
        let (items, timeout) = (std::mem::take(&mut *request.items.lock()), *request.timeout.lock());
        tokio::select! {
            biased;
            () = request.answer.closed() => {}
            answer = ask(Client { is_bulk: false, timeout, ..client.clone() }, items) => {
                let spacing = SPACING_MAX.min((leaves_at + gathered).elapsed() / REQUESTS_PER_ROUND_TRIP);
                self.on_lane(key, |lane| lane.spacing = spacing);
                request.answer.send_replace(Some(answer.map(Arc::new)));
            }
        }
    }

    /// Returns how long the request has waited.
    async fn gather(&self, key: Key, request: &Request<Q, A>) -> Duration {
        let (began, count) = (Instant::now(), || request.items.lock().len());
        let (gathers_from, spacing) = self.on_lane(key, |lane| (lane.gathers_from, lane.spacing));
        let [first, mut last] = [count(); 2];
        while began >= gathers_from
            && (2..ITEMS_AMPLE).contains(&last)
            && spacing + began.elapsed() < GATHERING_MAX
        {
            sleep(GATHERING_STEP).await;
            if count() == first {
                self.on_lane(key, |lane| lane.gathers_from = began + GATHERING_REST);
            }
            if std::mem::replace(&mut last, count()) == last {
                break;
            }
        }
        began.elapsed()
    }

    fn on_lane<T>(&self, key: Key, act: impl FnOnce(&mut Lane<Q, A>) -> T) -> T {
        act(self.0.lock().get_mut(&key).expect("its first call has made it"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many milliseconds each of three requests in a row gathers, if it starts with so many `items` and `more` keep coming.
    async fn waits(items: usize, more: usize) -> Vec<u128> {
        let (sharing, now, mut waits) = (Sharing::<(), ()>::default(), Instant::now(), Vec::new());
        let lane = Lane { open: None, leaves_at: now, spacing: Duration::ZERO, gathers_from: now };
        sharing.0.lock().insert((None, None), lane);
        for _ in 0..3 {
            let (timeout, answer) = Default::default();
            let request = Request { items: Mutex::new(vec![(); items]), timeout, answer };
            let call = async {
                loop {
                    request.items.lock().extend(vec![(); more]);
                    sleep(GATHERING_STEP).await;
                }
            };
            tokio::select! {
                biased;
                wait = sharing.gather((None, None), &request) => waits.push(wait.as_millis()),
                () = call => {}
            }
        }
        waits
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_waits_only_while_calls_keep_coming() {
        assert_eq!(waits(1, 0).await, [0, 0, 0], "a lone caller");
        assert_eq!(waits(16, 0).await, [1, 0, 0], "callers that wait for their answers");
        assert_eq!(waits(10, 10).await, [8, 8, 8], "a stream of calls");
        assert_eq!(waits(100, 100).await, [2, 2, 2], "a flood");
    }
}
