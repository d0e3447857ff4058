//! The reported batches that a leader has asked of more validators than can lie, and is therefore sure to get.
//!
//! A batch is reported no later than the one before it. So it waits for each batch of its origin that was sought by then.
//! The leader's deadline goes by the nearest quorum, and a lying origin chooses its holders. So unless an honest
//! validator that near has surely been asked, the wait lasts only as long as a near one takes to answer.

use switchyard_types::*;

use super::Outlook;
use crate::Map;
use crate::tuning::TICK;

struct Search {
    since: Time,
    asked: ValidatorSet,
    /// The leader has asked since the last sweep.
    is_fresh: bool,
}

#[derive(Default)]
pub struct Sought(Map<(BatchId, ValidatorId), Search>);

impl Sought {
    pub fn note_asked(&mut self, now: Time, BatchRef { id, source }: BatchRef, asked: ValidatorSet) {
        let search = self.0.entry((id, source)).or_insert(Search { since: now, asked, is_fresh: true });
        (search.asked, search.is_fresh) = (asked, true);
    }

    /// An answer ends the search even if its batch finds no room.
    pub fn note_answered(&mut self, BatchRef { id, source }: BatchRef) {
        self.0.remove(&(id, source));
    }

    /// Ends the search for each batch that has too few `holders`, which are none once it is no longer lacking.
    /// Says since when a batch of each origin has been sought that is still waited for.
    pub fn review(
        &mut self,
        outlook: &Outlook,
        holders: impl Fn(BatchRef) -> ValidatorSet,
    ) -> Map<ValidatorId, Time> {
        let mut oldest = Map::default();
        self.0.retain(|&(id, source), search| {
            let holders = holders(BatchRef { id, source });
            let near = holders.iter().filter(|&its| search.asked.contains(its) && outlook.near.contains(its));
            let is_awaited = outlook.liars_max == 0
                || near.count() > outlook.liars_max
                || outlook.now - search.since <= outlook.round_trip + TICK;
            let goes_on = holders.len() > outlook.liars_max;
            if goes_on && is_awaited {
                let since = oldest.entry(source).or_insert(search.since);
                *since = search.since.min(*since);
            }
            goes_on
        });
        oldest
    }

    /// Ends each search for which the leader has stopped asking.
    pub fn sweep(&mut self) {
        self.0.retain(|_, search| std::mem::take(&mut search.is_fresh));
    }
}
