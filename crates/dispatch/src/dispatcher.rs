//! The open submissions, from their start to their end, and the one timer.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use switchyard_types::{Committee, ValidatorId};

use crate::patience::{OVERTAKING_MARGIN, Patience};
use crate::peer::Peer;
use crate::route::{Route, RouteKey};
use crate::sending::Cause;
use crate::{Binding, Effect, End, Id, Request, Sent};

/// A submission that finds so many open for its validator fails, unsent, unless enough of them end soon. Otherwise a client that
/// is offered more than the network takes would keep all of them waiting for the whole timeout.
pub const IN_FLIGHT_MAX: usize = 200_000;
const ADMISSION_WAIT_MAX: Duration = Duration::from_secs(5);
/// One that is first sent just before its timeout would end as unknown. So this much earlier, it ends as unsent.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(4);
/// How often the timer runs while anything is open.
const TICK: Duration = Duration::from_millis(10);

/// `T` is the driver's tag for a submission, and `A` its detail of an answer.
pub struct Dispatcher<T, A> {
    pub(crate) committee: Committee,
    /// The boxes keep the table's spare room small.
    pub(crate) open: HashMap<Id, Box<Open<T, A>>, FixedState>,
    next_id: Id,
    /// Each open submission is here once, under its `review_at`.
    reviews: BTreeSet<(Duration, Id)>,
    /// Those that were told to come later, by the end of their pause.
    pub(crate) pausing: BTreeSet<(Duration, Id)>,
    pub(crate) routes: BTreeMap<RouteKey, Route>,
    pub(crate) peers: BTreeMap<ValidatorId, Peer>,
    pub(crate) patience: Patience,
    /// When a validator last fell silent.
    pub(crate) silence_at: Option<Duration>,
    pub(crate) tick_at: Option<Duration>,
    /// This process has not run for a while, so answers may lie unread. Nobody is judged before then.
    pub(crate) blind_until: Duration,
    pub(crate) effects: VecDeque<Effect<T, A>>,
    pub(crate) sent: Sent,
    pub(crate) chance: ChaCha8Rng,
}

pub(crate) struct Open<T, A> {
    pub bytes: Bytes,
    tag: T,
    pub binding: Binding,
    /// The route on which it began, and the one that it is on.
    first_route: RouteKey,
    pub route: RouteKey,
    /// The validator that it relies on, and its number there.
    pub sent_as: Option<(ValidatorId, u64)>,
    /// Since when it has been owed an answer. `busy` does not change that.
    pub since: Duration,
    review_at: Duration,
    last_start: Duration,
    deadline: Duration,
    /// It is admitted once so many have ended on its first route.
    admitted_after: u64,
    pub cause: Cause,
    pub has_left: bool,
    pub pauses: u32,
    pub refusal: Option<Box<(ValidatorId, A)>>,
}

impl<T, A> Dispatcher<T, A> {
    /// All its choices by chance follow from the `seed`, which liars must not know.
    pub fn new(committee: Committee, seed: u64) -> Self {
        Self {
            committee,
            open: HashMap::default(),
            next_id: Id(0),
            reviews: BTreeSet::new(),
            pausing: BTreeSet::new(),
            routes: BTreeMap::new(),
            peers: BTreeMap::new(),
            patience: Patience::new(),
            silence_at: None,
            tick_at: None,
            blind_until: Duration::ZERO,
            effects: VecDeque::new(),
            sent: Sent::default(),
            chance: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// It ends with one [`Effect::Ended`], unless it is cancelled.
    pub fn submit(&mut self, now: Duration, request: Request, tag: T) -> Id {
        let Request { bytes, validator, binding, timeout } = request;
        let (id, key) = (self.next_id, RouteKey { home: validator, is_bound: binding != Binding::Free });
        self.next_id.0 += 1;
        self.tick_at.get_or_insert(now + TICK);
        let route = self.route(now, key);
        route.begun += 1;
        let admitted_after = route.begun.saturating_sub(IN_FLIGHT_MAX as u64);
        let (deadline, is_admitted, target) = (now + timeout, route.ended >= admitted_after, route.target);
        let last_start = deadline - ANSWER_TIME_MAX.min(timeout / 4);
        let review_at = if is_admitted { last_start } else { last_start.min(now + ADMISSION_WAIT_MAX) };
        match binding {
            Binding::Offer => self.peer(validator).stream.offers.push_back(id),
            _ => route.push(id),
        }
        let open = Open {
            bytes,
            tag,
            binding,
            first_route: key,
            route: key,
            sent_as: None,
            since: now,
            review_at,
            last_start,
            deadline,
            admitted_after,
            cause: Cause::First,
            has_left: false,
            pauses: 0,
            refusal: None,
        };
        self.open.insert(id, Box::new(open));
        self.reviews.insert((review_at, id));
        if target != validator {
            self.probe(now, id, validator, target);
        }
        self.wake(now, target);
        id
    }

    /// Nothing more of it is sent. What has been sent may still settle.
    pub fn cancel(&mut self, id: Id) {
        self.remove(id);
    }

    /// Ends the submissions with such tags.
    pub fn recall(&mut self, is_wanted: impl Fn(&T) -> bool) {
        self.end_all(|open| is_wanted(&open.tag), || End::Recalled);
    }

    pub fn next_effect(&mut self) -> Option<Effect<T, A>> {
        self.effects.pop_front()
    }

    /// When to call [`Self::on_timer`]. Only that call moves it, and only [`Self::submit`] starts it.
    pub fn next_timer(&self) -> Option<Duration> {
        self.tick_at
    }

    pub fn on_timer(&mut self, now: Duration) {
        let lateness = now.saturating_sub(self.tick_at.unwrap_or(now));
        // A process that is always late must still judge at every other turn.
        let has_judged = self.blind_until + TICK <= self.tick_at.unwrap_or(now);
        if lateness > OVERTAKING_MARGIN && has_judged {
            self.blind_until = now + lateness.min(self.patience.get());
        }
        while let Some(&(_, id)) = self.reviews.first().filter(|(at, _)| *at <= now) {
            self.review(now, id);
        }
        while let Some(&(_, id)) = self.pausing.first().filter(|(at, _)| *at <= now) {
            self.pausing.pop_first();
            self.requeue(now, id, Cause::Refused, true);
        }
        for route in self.routes.values_mut() {
            route.sweep(|id| self.open.contains_key(&id));
            route.term.count(now, route.ended);
        }
        let in_use = self.peers.iter().filter(|(_, peer)| peer.is_in_use()).map(|(validator, _)| *validator);
        let awaited = self.routes.values().filter(|route| route.oldest().is_some()).map(|route| route.target);
        for validator in BTreeSet::from_iter(in_use.chain(awaited)) {
            if now >= self.blind_until {
                self.watch(now, validator);
            }
            let peer = self.peers.entry(validator).or_default();
            if !peer.inquiry.awaits_verdict() && peer.stream.sweep(now, |id| self.open.contains_key(&id)) {
                peer.record_probe(false);
            }
            self.wake(now, validator);
        }
        let is_needed = !self.open.is_empty() || self.peers.values().any(|its| its.inquiry.awaits_verdict());
        self.tick_at = is_needed.then(|| now + TICK);
    }

    pub fn sent(&self) -> Sent {
        self.sent
    }

    /// How many submissions have yet to end.
    pub fn open(&self) -> usize {
        self.open.len()
    }

    fn review(&mut self, now: Duration, id: Id) {
        let open = self.open.get_mut(&id).expect("only open submissions are under review");
        let is_admitted = self.routes[&open.first_route].ended >= open.admitted_after;
        let next = match open.has_left {
            true => open.deadline,
            false if is_admitted => open.last_start,
            false => now,
        };
        if next > now {
            self.reviews.remove(&(std::mem::replace(&mut open.review_at, next), id));
            self.reviews.insert((next, id));
        } else {
            let waits_for = open.sent_as.map(|(validator, _)| validator);
            let waits_for =
                waits_for.or(self.routes.get(&open.route).map(|its| its.target)).unwrap_or(open.route.home);
            let refusal = open.refusal.take().map(|boxed| *boxed);
            self.end(id, End::TimedOut { waits_for, refusal });
        }
    }

    fn remove(&mut self, id: Id) -> Option<Box<Open<T, A>>> {
        let open = self.open.remove(&id)?;
        self.reviews.remove(&(open.review_at, id));
        self.routes.get_mut(&open.first_route).expect("routes stay").ended += 1;
        Some(open)
    }

    /// Returns whether it was still open.
    pub(crate) fn end(&mut self, id: Id, end: End<A>) -> bool {
        let Some(open) = self.remove(id) else { return false };
        self.effects.push_back(Effect::Ended { tag: open.tag, end, has_left: open.has_left });
        true
    }

    pub(crate) fn end_all(&mut self, is_wanted: impl Fn(&Open<T, A>) -> bool, end: impl Fn() -> End<A>) {
        let wanted =
            BTreeSet::from_iter(self.open.iter().filter(|(_, open)| is_wanted(open)).map(|(id, _)| *id));
        wanted.into_iter().for_each(|id| _ = self.end(id, end()));
    }

    /// Puts it back on its route. Its wait starts again if it `is_new_start`.
    pub(crate) fn requeue(&mut self, now: Duration, id: Id, cause: Cause, is_new_start: bool) {
        let Some(open) = self.open.get_mut(&id) else { return };
        (open.sent_as, open.cause) = (None, cause);
        if is_new_start {
            open.since = now;
        }
        let key = open.route;
        self.route(now, key).push(id);
    }

    pub(crate) fn route(&mut self, now: Duration, key: RouteKey) -> &mut Route {
        if let Entry::Vacant(place) = self.routes.entry(key) {
            place.insert(Route::new(key.home, now));
            self.steer(now, key, None);
        }
        self.routes.get_mut(&key).expect("it has just been made")
    }

    pub(crate) fn peer(&mut self, validator: ValidatorId) -> &mut Peer {
        self.peers.entry(validator).or_default()
    }
}
