//! How many submissions this client has under way once validators say `busy`, and the order in which the rest go.
//!
//! If all of them tried at once, refusing them would take the validators' processors, and some would lose for ever. So only
//! those with a *place* are sent. The rest wait here at no cost to the network, and the oldest gets the next place.
//!
//! The places are a congestion window. Each `busy` leaves one fewer than were in use, and every few submissions that end
//! add one. A liar can say `busy` at will, so they never fall below what has ended in about a usual wait.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::submit::IN_FLIGHT_MAX;

/// A client with fewer under way is never held back.
const PLACES_MIN: usize = 1_000;
/// Until so many are open, a new submission has its first attempt at once, since its validator may well have room.
const OPEN_FREELY_MAX: usize = 25_000;
/// So under a lasting overload, about one in so many submissions is told `busy`.
const ENDS_PER_PLACE: usize = 8;
const ENDS_MEMORY: Duration = Duration::from_millis(250);

pub(crate) struct Backlog(Mutex<State>);

/// When the submission began, and a number that tells those of one moment apart.
type Turn = (Instant, u64);

struct State {
    /// In parts of a place, of which each end adds one.
    credit: usize,
    used: usize,
    /// How many have lately ended, and when the last did.
    ends: (f64, Instant),
    queue: BTreeMap<Turn, oneshot::Sender<()>>,
    turns: u64,
}

/// It is in use, unless its turn is still in the queue.
pub(crate) struct Place<'a> {
    backlog: &'a Backlog,
    turn: Option<Turn>,
    has_ended: bool,
}

impl Backlog {
    pub fn new() -> Self {
        let (credit, ends) = (IN_FLIGHT_MAX * ENDS_PER_PLACE, (0.0, Instant::now()));
        Self(Mutex::new(State { credit, used: 0, ends, queue: BTreeMap::new(), turns: 0 }))
    }

    /// Whether submissions wait for a place.
    pub fn is_full(&self) -> bool {
        !self.0.lock().queue.is_empty()
    }

    /// For a submission that `began` then.
    pub async fn place(&self, began: Instant, is_new: bool) -> Place<'_> {
        let (turn, given) = {
            let state = &mut *self.0.lock();
            if state.has_free_place() || is_new && state.is_passable() {
                state.used += 1;
                return Place { backlog: self, turn: None, has_ended: true };
            }
            let (turn, (give, given)) = ((began, state.turns), oneshot::channel());
            state.turns += 1;
            state.queue.insert(turn, give);
            (turn, given)
        };
        let mut place = Place { backlog: self, turn: Some(turn), has_ended: false };
        given.await.expect("a turn leaves the queue only with its place");
        (place.turn, place.has_ended) = (None, true);
        place
    }
}

impl State {
    fn is_passable(&self) -> bool {
        self.used + self.queue.len() < OPEN_FREELY_MAX
    }

    fn has_free_place(&self) -> bool {
        self.used < self.credit / ENDS_PER_PLACE
    }
}

impl Place<'_> {
    /// Gives it up, since its submission has been told `busy`.
    pub fn withdraw(mut self) {
        self.has_ended = false;
        let state = &mut *self.backlog.0.lock();
        state.credit = state.credit.min(state.used * ENDS_PER_PLACE) - ENDS_PER_PLACE;
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let (now, state) = (Instant::now(), &mut *self.backlog.0.lock());
        if self.turn.is_some_and(|turn| state.queue.remove(&turn).is_some()) {
            return;
        }
        let (ends, last) = state.ends;
        let ends = ends * (-(now - last).div_duration_f64(ENDS_MEMORY)).exp() + f64::from(self.has_ended);
        (state.used, state.ends) = (state.used - 1, (ends, now.max(last)));
        let credit = state.credit.saturating_add(self.has_ended.into());
        state.credit = credit.max((PLACES_MIN + ends as usize) * ENDS_PER_PLACE);
        // New submissions that pass the queue would otherwise use every place that becomes free.
        let mut is_owed = self.has_ended && state.is_passable();
        while (std::mem::take(&mut is_owed) || state.has_free_place())
            && let Some((_, give)) = state.queue.pop_first()
        {
            state.used += 1;
            give.send(()).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn free_places(backlog: &Backlog) -> impl Iterator<Item = Place<'_>> {
        std::iter::from_fn(|| backlog.place(Instant::now(), false).now_or_never())
    }

    /// The places that are left once validators have taken so many submissions, and refused one more.
    fn fill(backlog: &Backlog, taken: usize) -> Vec<Place<'_>> {
        let mut held: Vec<_> = free_places(backlog).take(taken + 1).collect();
        held.pop().unwrap().withdraw();
        held
    }

    #[tokio::test(start_paused = true)]
    async fn one_that_was_turned_away_passes_a_long_queue_of_new_submissions() {
        let (backlog, began) = (Backlog::new(), Instant::now());
        let mut held = fill(&backlog, 25_000);
        let mut newcomers: Vec<_> =
            (0..5_000).map(|_| backlog.place(began + ENDS_MEMORY, true).boxed()).collect();
        assert!(newcomers.iter_mut().all(|newcomer| newcomer.now_or_never().is_none()));
        let mut older = tokio::task::unconstrained(backlog.place(began, false)).boxed();
        assert!((&mut older).now_or_never().is_none());
        held.pop();
        assert!(older.now_or_never().is_some() && backlog.is_full());
        drop((held, newcomers));
        assert_eq!((backlog.is_full(), backlog.0.lock().used), (false, 0), "those that gave up kept a place");
    }

    #[tokio::test(start_paused = true)]
    async fn new_submissions_that_pass_a_short_queue_do_not_starve_it() {
        let (backlog, now) = (Backlog::new(), Instant::now());
        let mut held = fill(&backlog, PLACES_MIN);
        let mut older = backlog.place(now, false).boxed();
        assert!((&mut older).now_or_never().is_none());
        held.extend((0..PLACES_MIN).map(|_| backlog.place(now, true).now_or_never().unwrap()));
        held.pop();
        assert!(older.now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn places_fall_to_what_validators_take_and_grow_as_submissions_end() {
        let backlog = Backlog::new();
        let mut held = fill(&backlog, 10_000);
        assert_eq!(free_places(&backlog).count(), 0);
        held.truncate(10_000 - 100 * ENDS_PER_PLACE);
        held.extend(free_places(&backlog));
        assert_eq!(held.len(), 10_100);
    }

    #[tokio::test(start_paused = true)]
    async fn a_liar_that_says_busy_to_everything_does_not_throttle_the_client() {
        let (backlog, wait) = (Backlog::new(), Duration::from_millis(200));
        let mut held = fill(&backlog, 0);
        for _ in 0..10 {
            held.clear();
            free_places(&backlog).take(100_000).for_each(Place::withdraw);
            held.extend(free_places(&backlog));
            tokio::time::advance(wait).await;
        }
        assert!(held.len() as f64 / wait.as_secs_f64() > 100_000.0);
    }

    /// The rate that a client with `load` submissions a second has regained 10 s after a `busy` has closed its window.
    /// They end in ten even steps to each `wait`, as they do when blocks follow each other.
    async fn regained_rate(load: usize, wait: Duration, is_still_refused: bool) -> usize {
        let (backlog, step) = (Backlog::new(), wait / 10);
        let due = load * step.as_millis() as usize / 1000;
        let mut held = std::collections::VecDeque::from_iter([(); 10].map(|()| Vec::new()));
        drop(fill(&backlog, 0));
        for _ in 0..10_000 / step.as_millis() {
            held.pop_front();
            free_places(&backlog).take(if is_still_refused { due } else { 0 }).for_each(Place::withdraw);
            held.push_back(Vec::from_iter(free_places(&backlog).take(due)));
            tokio::time::advance(step).await;
        }
        held.iter().map(Vec::len).sum::<usize>() * 1000 / wait.as_millis() as usize
    }

    /// A known issue.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the client is throttled")]
    async fn places_soon_return_after_a_pause_where_payments_take_a_second() {
        assert_eq!(regained_rate(20_000, Duration::from_millis(200), false).await, 20_000);
        let rate = regained_rate(20_000, Duration::from_secs(1), false).await;
        assert!(rate == 20_000, "the client is throttled to {rate} a second");
    }

    /// A known issue.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the client is throttled")]
    async fn refusals_do_not_throttle_the_client_where_payments_take_half_a_second() {
        assert_eq!(regained_rate(20_000, Duration::from_millis(200), true).await, 20_000);
        let rate = regained_rate(20_000, Duration::from_millis(500), true).await;
        assert!(rate == 20_000, "the client is throttled to {rate} a second");
    }
}
