//! Whether a standby has the messages of the adapter that pays. It goes by the last moment at which it had them all, so a copy that
//! hangs or never catches up counts as none.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// An answer comes at least once a second.
const LAG_MAX: Duration = Duration::from_secs(5);
/// So long after its last copy, a standby still counts as warm. The other adapter may have died, which is what a standby is for.
const WARM_LAG_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Progress(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    level_at: Option<Instant>,
    /// Why the last try has failed.
    failure: Option<String>,
    /// None of the directory's banks has both a key of this adapter and an address.
    has_no_source: bool,
}

impl Progress {
    pub fn is_copying(&self) -> bool {
        let seen = self.0.lock();
        seen.failure.is_none() && seen.level_at.is_some_and(|time| time.elapsed() < LAG_MAX)
    }

    /// Why the standby may lack more than the last moment's messages.
    pub(super) fn lack(&self) -> Option<String> {
        let seen = self.0.lock();
        let is_warm = seen.has_no_source || seen.level_at.is_some_and(|time| time.elapsed() < WARM_LAG_MAX);
        (!is_warm).then(|| seen.failure.clone().unwrap_or_else(|| "it has not caught up with them".into()))
    }

    pub(super) fn note_sources(&self, count: usize) {
        self.0.lock().has_no_source = count == 0;
    }

    pub(super) fn note_page(&self, is_level: bool) {
        if is_level && !self.is_copying() {
            tracing::info!("has copied the messages of the adapter that pays");
        }
        let seen = &mut *self.0.lock();
        (seen.failure, seen.level_at) = (None, is_level.then(Instant::now).or(seen.level_at));
    }

    pub(super) fn note_failure(&self, reason: String) {
        if self.0.lock().failure.replace(reason.clone()).is_none() {
            tracing::warn!("cannot copy the messages of the adapter that pays: {reason}");
        }
    }

    pub(super) fn reset(&self) {
        *self.0.lock() = Seen::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pages_that_never_catch_up_count_as_no_copy_and_so_does_silence() {
        for has_pages in [false, true] {
            let progress = Progress::default();
            let state = || (progress.is_copying(), progress.lack().is_none());
            progress.note_sources(1);
            progress.note_page(false);
            assert_eq!(state(), (false, false));
            progress.note_page(true);
            assert_eq!(state(), (true, true));
            for (wait, expected) in [(LAG_MAX, (false, true)), (WARM_LAG_MAX, (false, false))] {
                tokio::time::advance(wait).await;
                has_pages.then(|| progress.note_page(false));
                assert_eq!(state(), expected);
            }
        }
    }
}
