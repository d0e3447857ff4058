//! Reads all history slowly, so that damage is found while peers still hold what it spoilt.

use std::time::Duration;

use switchyard_store::{History, Passage, Point, ReadError, StoreError};
use switchyard_types::{Height, Sequence, Time};

use super::{QUIET_START, time_for};
use crate::bookmark::Bookmark;
use crate::chores::STEP_INTERVAL;

/// A pass reads fast enough to take no longer than this, if a speed within these bounds allows.
const PASS_MAX: Duration = Duration::from_secs(14 * 24 * 3600);
const BYTES_PER_SECOND_MIN: u64 = 8 << 20;
const BYTES_PER_SECOND_MAX: u64 = 128 << 20;
/// What even an empty step counts for.
const STEP_BYTES_MIN: usize = 4 << 10;
/// Between the end of one pass and the next.
const REST: Duration = Duration::from_secs(24 * 3600);

pub(crate) struct Scrub {
    history: History,
    /// Just short of the last block that it has read.
    bookmark: Bookmark<Point>,
    pass: Option<Pass>,
    /// When the work so far is paid for.
    due: Time,
}

struct Pass {
    passages: Box<dyn Iterator<Item = Result<Passage, ReadError>> + Send>,
    /// The tip when it began.
    until: Height,
    /// It has taken up where an earlier process left off.
    is_resumed: bool,
}

impl Scrub {
    pub fn new(history: History, bookmark: Bookmark<Point>) -> Self {
        Self { history, bookmark, pass: None, due: Time(0) + QUIET_START }
    }

    /// Reads the share that falls to one step of the chores. The history itself notes the damage that is met.
    pub fn step(&mut self, now: Time) -> Result<(), StoreError> {
        self.due = self.due.max(now);
        let speed = bytes_per_second(self.history.log_bytes());
        while self.due < now + STEP_INTERVAL {
            let mut place = self.bookmark.place;
            let Pass { passages, until, is_resumed } = self.pass.get_or_insert_with(|| Pass {
                passages: Box::new(self.history.passages_after(place)),
                is_resumed: place != Point::default(),
                until: self.history.tip().height,
            });
            let is_new =
                |Passage { end, .. }: &Passage| end.as_ref().is_some_and(|end| end.1.height > *until);
            let bytes = match passages.next() {
                Some(Ok(passage)) if !is_new(&passage) => {
                    let Passage { step, end } = passage;
                    if let Some((_, header)) = end.filter(|_| !step.execution.headers.is_empty()) {
                        place =
                            Point { epoch: header.epoch, sequence: Sequence(step.proposal.sequence.0 - 1) };
                    }
                    step.proposal.batch_bytes()
                }
                Some(Err(error)) if error.is_damage() => {
                    tracing::warn!(%error, "found damaged history, and will fetch it from peers");
                    0
                }
                Some(Err(_)) => 0,
                Some(Ok(_)) | None => {
                    self.due = if *is_resumed { now } else { now + REST };
                    self.pass = None;
                    return self.bookmark.move_to(now, Point::default());
                }
            };
            self.due = self.due + time_for(bytes + STEP_BYTES_MIN, speed);
            self.bookmark.move_to(now, place)?;
        }
        Ok(())
    }
}

fn bytes_per_second(log_bytes: u64) -> u64 {
    (log_bytes / PASS_MAX.as_secs()).clamp(BYTES_PER_SECOND_MIN, BYTES_PER_SECOND_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_speeds_up_to_end_within_two_weeks_until_it_would_crowd_out_other_work() {
        let days = |terabytes: u64| {
            let bytes = terabytes * 1_000_000_000_000;
            bytes / bytes_per_second(bytes) / (24 * 3600)
        };
        assert_eq!([0, 1, 5, 11, 115, 160, 1000].map(days), [0, 1, 6, 14, 14, 14, 86]);
    }
}
