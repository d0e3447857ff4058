//! The order in which submissions go again once the network has turned many of them away.
//!
//! If all of them tried at once, chance would decide who gets in, and some would lose for ever. So only those
//! with a place try. The rest queue for one, and new submissions queue behind them, whenever they began to.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// Few enough for a small network to take them all.
const PLACES_MIN: usize = 25_000;
/// Validators say `busy` once they hold about this much work.
const PROMPT: Duration = Duration::from_secs(1);
/// One in so many prompt submissions adds a place, and each slow one takes one away.
const PROMPT_PER_PLACE: u32 = 4;
/// So many new submissions can be ahead of one that has been turned away. The rest wait in a queue of their own.
const NEWCOMERS_AHEAD_MAX: usize = 256;

pub(crate) struct Backlog {
    places: Semaphore,
    newcomers: Semaphore,
    extra_places: AtomicUsize,
}

pub(crate) struct Place<'a> {
    backlog: &'a Backlog,
    permit: Option<SemaphorePermit<'a>>,
    since: Instant,
}

impl Backlog {
    pub fn new() -> Self {
        let (places, newcomers) = (Semaphore::new(PLACES_MIN), Semaphore::new(NEWCOMERS_AHEAD_MAX));
        Self { places, newcomers, extra_places: AtomicUsize::new(0) }
    }

    pub fn is_full(&self) -> bool {
        self.places.available_permits() == 0 || self.newcomers.available_permits() == 0
    }

    /// First come, first served.
    pub async fn place(&self) -> Place<'_> {
        Place { backlog: self, permit: self.places.acquire().await.ok(), since: Instant::now() }
    }

    /// For a submission that has not been sent yet.
    pub async fn place_for_newcomer(&self) -> Place<'_> {
        let _turn = self.newcomers.acquire().await;
        self.place().await
    }
}

/// The places follow what the network carries, or a queue would never end under a high load.
impl Drop for Place<'_> {
    fn drop(&mut self) {
        let Backlog { places, extra_places, .. } = self.backlog;
        if self.backlog.is_full() && self.since.elapsed() < PROMPT {
            if rand::random_ratio(1, PROMPT_PER_PLACE) {
                extra_places.fetch_add(1, Relaxed);
                places.add_permits(1);
            }
        } else if extra_places.fetch_update(Relaxed, Relaxed, |extra| extra.checked_sub(1)).is_ok() {
            self.permit.take().into_iter().for_each(SemaphorePermit::forget);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn one_that_was_turned_away_passes_a_long_queue_of_new_submissions() {
        let backlog = Backlog::new();
        let mut held: Vec<_> = std::iter::from_fn(|| backlog.place().now_or_never()).collect();
        let mut newcomers: Vec<_> = (0..5_000).map(|_| backlog.place_for_newcomer().boxed()).collect();
        assert!(newcomers.iter_mut().all(|newcomer| newcomer.now_or_never().is_none()));
        let mut older = backlog.place().boxed();
        assert!((&mut older).now_or_never().is_none());
        held.truncate(PLACES_MIN - NEWCOMERS_AHEAD_MAX - 1);
        assert!(older.now_or_never().is_some() && backlog.is_full());
    }

    #[test]
    fn places_grow_while_all_are_used_promptly_and_shrink_when_slow_or_spare() {
        let backlog = Backlog::new();
        let free = || std::iter::from_fn(|| backlog.place().now_or_never());
        let mut held: Vec<_> = free().collect();
        let mut turn_over = |took| {
            for _ in 0..1000 {
                held.pop().unwrap().since = Instant::now() - took;
                held.extend(free());
            }
            held.len()
        };
        assert!(turn_over(Duration::ZERO) > PLACES_MIN + 100);
        assert_eq!(turn_over(PROMPT), PLACES_MIN);
        assert!(turn_over(Duration::ZERO) > PLACES_MIN + 100);
        drop(held);
        assert_eq!(backlog.places.available_permits(), PLACES_MIN);
    }
}
