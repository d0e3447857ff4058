//! What is to be done about the notices for one bank. It follows from the store, and so is made anew at each start.

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::HashMap;
use switchyard_types::{Digest, Timestamp};
use tokio::time::Instant;

/// The request that has stored a notice makes the first try.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Each refusal doubles a notice's pause up to this, since each try is signed.
const REFUSED_PAUSE_MAX: Duration = Duration::from_secs(300);
/// Each check names so many of the newest notices, which a failover loses first.
const NEWEST_CHECKED: usize = 32;

enum Entry {
    Lacking { due: Instant, refusals: u32 },
    Taken(Timestamp),
}

#[derive(Default)]
pub struct Queue {
    entries: HashMap<Digest, Entry>,
    lacking: BTreeSet<(Instant, Digest)>,
    taken: BTreeSet<(Timestamp, Digest)>,
    /// The checks go through the older ones from here down, and then begin again.
    checked: Option<(Timestamp, Digest)>,
}

impl Queue {
    pub fn count_lacking(&self) -> usize {
        self.lacking.len()
    }

    pub fn forget(&mut self, digest: Digest) {
        match self.entries.remove(&digest) {
            Some(Entry::Lacking { due, .. }) => self.lacking.remove(&(due, digest)),
            Some(Entry::Taken(time)) => self.taken.remove(&(time, digest)),
            None => false,
        };
    }

    fn put(&mut self, digest: Digest, entry: Entry) {
        self.forget(digest);
        match entry {
            Entry::Lacking { due, .. } => self.lacking.insert((due, digest)),
            Entry::Taken(time) => self.taken.insert((time, digest)),
        };
        self.entries.insert(digest, entry);
    }

    pub fn note_taken(&mut self, digest: Digest, time: Timestamp) {
        self.put(digest, Entry::Taken(time));
    }

    pub fn note_lacking(&mut self, digest: Digest, now: Instant) {
        self.put(digest, Entry::Lacking { due: now + RETRY_PAUSE, refusals: 0 });
    }

    /// The notice goes behind the others, so that none holds the rest up.
    pub fn note_try(&mut self, digest: Digest, is_refused: bool, now: Instant) {
        let Some(Entry::Lacking { refusals, .. }) = self.entries.get(&digest) else { return };
        let refusals = if is_refused { refusals + 1 } else { 0 };
        let pause = RETRY_PAUSE.saturating_mul(2u32.saturating_pow(refusals)).min(REFUSED_PAUSE_MAX);
        self.put(digest, Entry::Lacking { due: now + pause, refusals });
    }

    pub fn due(&self, now: Instant, most: usize) -> Vec<Digest> {
        self.lacking.iter().take_while(|(due, _)| *due <= now).take(most).map(|(_, digest)| *digest).collect()
    }

    /// The newest that the bank has taken and the next of the older ones, each with the time of that. It forgets those that are too old.
    pub fn next_to_check(
        &mut self,
        most: usize,
        is_too_old: impl Fn(Timestamp) -> bool,
    ) -> Vec<(Digest, Timestamp)> {
        while let Some(&(_, digest)) = self.taken.first().filter(|(time, _)| is_too_old(*time)) {
            self.forget(digest);
        }
        let mut next = Vec::from_iter(self.taken.iter().rev().take(NEWEST_CHECKED).copied());
        if let Some(&last) = next.last() {
            let below = self.checked.map_or(last, |checked| checked.min(last));
            next.extend(self.taken.range(..below).rev().take(most - NEWEST_CHECKED));
        }
        self.checked = next.last().copied().filter(|_| next.len() == most);
        next.into_iter().map(|(time, digest)| (digest, time)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn digest(number: u8) -> Digest {
        Digest([number; 32])
    }

    #[test]
    fn every_check_has_the_newest_and_a_few_checks_have_all_that_are_not_too_old() {
        for count in [0, 1, 32, 33, 40, 41, 200] {
            let (mut queue, mut seen) = (Queue::default(), BTreeSet::new());
            (0..=count).for_each(|number| queue.note_taken(digest(number), Timestamp(number.into())));
            for round in 0..2 {
                for _ in 0..=count / 8 + 1 {
                    let next = queue.next_to_check(40, |time| time == Timestamp(0));
                    assert!(next.len() <= 40 && next.first().is_none_or(|its| its.0 == digest(count)));
                    seen.extend(next.into_iter().map(|(digest, _)| digest));
                }
                assert_eq!(std::mem::take(&mut seen), (1..=count).map(digest).collect(), "{count}, {round}");
            }
        }
    }

    #[test]
    fn a_refused_notice_is_tried_ever_more_rarely_but_for_ever_and_holds_up_no_other() {
        let (mut queue, mut now, mut tries) = (Queue::default(), Instant::now(), [0, 0]);
        (0..2).for_each(|number| queue.note_lacking(digest(number), now));
        for _second in 0..36_000 {
            now += Duration::from_secs(1);
            for its in queue.due(now, 1) {
                tries[usize::from(its.0[0])] += 1;
                queue.note_try(its, its == digest(0), now);
            }
        }
        assert!((120..130).contains(&tries[0]) && tries[0] + tries[1] == 36_000, "{tries:?}");
        queue.note_taken(digest(0), Timestamp(1));
        queue.note_try(digest(0), true, now);
        assert_eq!(queue.count_lacking(), 1);
    }
}
