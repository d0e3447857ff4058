//! Lets concurrent calls share one request. A call joins only a request that has yet to leave, so whatever the answer proves
//! held at some moment after the call began.
//!
//! Each kind of read has a fixed number of requests in flight for each preferred validator, whoever stands in for that one. Further
//! calls wait their turn and fill the next requests, so a backlog makes reads cheaper, and no read is refused for the load.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use switchyard_api::READS_IN_FLIGHT_MAX;
use switchyard_types::ValidatorId;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::{Client, Error};

/// With one, a call would wait for the request before its own. With this many it waits a quarter longer at most, and a
/// caller that makes one call after another does not wait at all.
const REQUESTS_PER_ROUND_TRIP: u32 = 4;
const SPACING_MAX: Duration = Duration::from_millis(50);
/// Until an answer has shown the round trip. Without it, each call of a first burst would leave by itself.
const SPACING_FIRST: Duration = Duration::from_millis(5);
/// By default, a request takes no further calls once it asks for this much, unless it must wait for its turn anyway.
pub(crate) const ITEMS_AMPLE: usize = 256;
/// Balances and statuses, with proofs and without, share what one connection may have in flight.
const IN_FLIGHT_MAX: usize = READS_IN_FLIGHT_MAX / 4;
/// Most calls end sooner, and so need no timer of their own. A request that has not left by then takes no further calls.
const PROMPT: Duration = Duration::from_millis(500);
/// A request costs both ends as much as dozens of its items. So one that several calls share waits for as long as each step brings
/// more, up to a limit.
const GATHERING_STEP: Duration = Duration::from_millis(1);
const GATHERING_MAX: Duration = Duration::from_millis(8);
/// If a first step brings none, the callers are waiting for their answers. No request then gathers for this long.
const GATHERING_REST: Duration = Duration::from_millis(50);

/// The calls ask for items of type `Q`, and share an answer of type `A`. They share only if they prefer the same
/// validator, and a client that is bound to one shares only with its like. A request that waits for its turn takes
/// calls until it has `FULL` items, and any other until it has `AMPLE`.
pub(crate) struct Sharing<Q, A, const FULL: usize = ITEMS_AMPLE, const AMPLE: usize = ITEMS_AMPLE>(
    Arc<Mutex<Lanes<Q, A>>>,
);

type Lanes<Q, A> = HashMap<Key, Lane<Q, A>>;
/// The only validator, and the preferred one.
type Key = (Option<ValidatorId>, Option<ValidatorId>);

struct Lane<Q, A> {
    open: Option<Arc<Request<Q, A>>>,
    /// When the newest request leaves, or has left.
    leaves_at: Instant,
    spacing: Duration,
    gathers_from: Instant,
    /// Each request holds a clone until it ends.
    turns: Arc<Semaphore>,
}

impl<Q, A> Lane<Q, A> {
    fn new() -> Self {
        let (now, turns) = (Instant::now(), Semaphore::new(IN_FLIGHT_MAX).into());
        Self { open: None, leaves_at: now, spacing: SPACING_FIRST, gathers_from: now, turns }
    }
}

#[derive(Default)]
enum Progress<A> {
    #[default]
    Prompt,
    Late,
    Ended(Result<Arc<A>, Error>),
}

impl<A> Progress<A> {
    fn answer(&self) -> Option<Result<Arc<A>, Error>> {
        if let Self::Ended(answer) = self { Some(answer.clone()) } else { None }
    }
}

fn key_for(client: &Client, prefer: Option<ValidatorId>) -> Key {
    (client.only, client.only.or(prefer))
}

fn no_turn() -> Error {
    let detail =
        "busy: this client is asked to read more than its line, its processor or the validator can take";
    Error::Unavailable { detail: detail.into() }
}

struct Request<Q, A> {
    items: Mutex<Vec<Q>>,
    /// The longest of its calls'.
    timeout: Mutex<Duration>,
    answer: watch::Sender<Progress<A>>,
}

impl<Q, A, const FULL: usize, const AMPLE: usize> Default for Sharing<Q, A, FULL, AMPLE> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Q: Clone + Send + 'static, A: Send + Sync + 'static, const FULL: usize, const AMPLE: usize>
    Sharing<Q, A, FULL, AMPLE>
{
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
            let (lanes, key) = (&mut *self.0.lock(), key_for(client, prefer));
            let lane = lanes.entry(key).or_insert_with(Lane::new);
            let ample = if Arc::strong_count(&lane.turns) > 1 + IN_FLIGHT_MAX { FULL } else { AMPLE };
            let is_full = lane.open.take_if(|open| open.items.lock().len() + items.len() > ample).is_some();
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
                    (lane.leaves_at, lane.turns.clone()),
                    ask,
                ));
                request
            });
            request.items.lock().extend_from_slice(items);
            let longest = &mut *request.timeout.lock();
            *longest = client.timeout.max(*longest);
            (request.clone(), request.answer.subscribe())
        };
        let (timeout, deadline) = (client.timeout, Instant::now() + client.timeout);
        if timeout > 2 * PROMPT
            && answers.changed().await.is_ok()
            && let Some(answer) = answers.borrow().answer()
        {
            return answer;
        }
        Box::pin(async move {
            let mut ended = async || {
                let progress = answers.wait_for(|progress| matches!(progress, Progress::Ended(_))).await;
                progress.ok().and_then(|progress| progress.answer()).expect("this call holds the sender")
            };
            match timeout_at(deadline, ended()).await {
                Ok(answer) => answer,
                // The request ends by itself after its own timeout, and then says why.
                Err(_) if timeout >= *request.timeout.lock() => ended().await,
                Err(_) => Err(Error::Unavailable { detail: "no validator has answered in time".into() }),
            }
        })
        .await
    }

    /// For a request that no call shares. It takes its turn like any other.
    pub async fn alone<F: Future<Output = Result<A, Error>>>(
        &self,
        client: &Client,
        prefer: Option<ValidatorId>,
        ask: impl FnOnce(Client) -> F,
    ) -> Result<A, Error> {
        let turns = self.0.lock().entry(key_for(client, prefer)).or_insert_with(Lane::new).turns.clone();
        let deadline = Instant::now() + client.timeout;
        let _turn = timeout_at(deadline, turns.acquire()).await.map_err(|_| no_turn())?;
        ask(client.with_timeout(deadline - Instant::now())).await
    }

    async fn send<F: Future<Output = Result<A, Error>>>(
        self,
        client: Client,
        key: Key,
        request: Arc<Request<Q, A>>,
        (leaves_at, turns): (Instant, Arc<Semaphore>),
        ask: impl FnOnce(Client, Vec<Q>) -> F,
    ) {
        if leaves_at > Instant::now() {
            sleep_until(leaves_at).await;
        }
        self.gather(key, &request).await;
        let close = || self.on_lane(key, |lane| drop(lane.open.take_if(|open| Arc::ptr_eq(open, &request))));
        let began = Instant::now();
        let answer = async {
            let mut turn = pin!(turns.acquire());
            let patience = PROMPT.min(*request.timeout.lock());
            let prompt = timeout_at(began + patience, &mut turn).await;
            close();
            let deadline = began + *request.timeout.lock();
            let _turn = match prompt {
                Ok(turn) => turn,
                Err(_) => timeout_at(deadline, turn).await.map_err(|_| no_turn())?,
            };
            let (left_at, items) = (Instant::now(), std::mem::take(&mut *request.items.lock()));
            let answer = ask(Client { is_bulk: false, timeout: deadline - left_at, ..client }, items).await;
            let spacing = SPACING_MAX.min(left_at.elapsed() / REQUESTS_PER_ROUND_TRIP);
            self.on_lane(key, |lane| lane.spacing = spacing);
            answer.map(Arc::new)
        };
        let lateness = async {
            sleep(PROMPT).await;
            request.answer.send_replace(Progress::Late);
            pending().await
        };
        // A call may still join it until it is closed.
        let given_up = async {
            request.answer.closed().await;
            close();
            request.answer.closed().await;
        };
        tokio::select! {
            biased;
            () = given_up => {}
            answer = answer => drop(request.answer.send_replace(Progress::Ended(answer))),
            () = lateness => {}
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
        let (sharing, mut waits) = (Sharing::<(), ()>::default(), Vec::new());
        let lane = Lane { spacing: Duration::ZERO, ..Lane::new() };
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
