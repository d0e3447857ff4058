//! Tells two processes that hold one validator's key from one process that has restarted.

use std::time::{Duration, Instant};

/// A dead process's link is closed well within this, and a living process dials more often.
const SPAN: Duration = Duration::from_secs(8);

/// The times at which one process dialled while another's link was up.
#[derive(Default)]
pub(crate) struct Clashes {
    /// The first and the last of the newest run.
    run: Option<(Instant, Instant)>,
}

impl Clashes {
    pub fn note(&mut self, now: Instant) {
        self.run = Some((self.current(now).map_or(now, |(first, _)| first), now));
    }

    pub fn show_twins(&self, now: Instant) -> bool {
        self.current(now).is_some_and(|(first, last)| last - first > SPAN)
    }

    fn current(&self, now: Instant) -> Option<(Instant, Instant)> {
        self.run.filter(|(_, last)| now - *last < SPAN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_clashes_that_go_on_show_twins() {
        let start = Instant::now();
        let twins = |seconds: &[u64], now| {
            let (mut clashes, at) = (Clashes::default(), |second| start + Duration::from_secs(second));
            seconds.iter().for_each(|&second| clashes.note(at(second)));
            clashes.show_twins(at(now))
        };
        assert!(twins(&[0, 3, 6, 9], 10));
        assert!(!twins(&[0, 3, 6, 9], 20));
        assert!(!twins(&[0, 2, 60, 62], 62));
    }
}
