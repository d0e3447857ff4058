//! The reported batches that a leader has asked of more validators than can lie, and is therefore sure to get.
//!
//! A batch is reported no later than the one before it. So it waits for each batch of its origin that was sought by then,
//! however slow the holders are. Where validators can lie, only a batch that nearly a quorum reports is waited for.

use switchyard_types::*;

use crate::Map;

struct Search {
    since: Time,
    /// The leader has asked since the last sweep.
    is_fresh: bool,
}

#[derive(Default)]
pub struct Sought(Map<(BatchId, ValidatorId), Search>);

impl Sought {
    pub fn note_asked(&mut self, now: Time, BatchRef { id, source }: BatchRef) {
        self.0.entry((id, source)).or_insert(Search { since: now, is_fresh: true }).is_fresh = true;
    }

    /// An answer ends the search even if its batch finds no room.
    pub fn note_answered(&mut self, BatchRef { id, source }: BatchRef) {
        self.0.remove(&(id, source));
    }

    /// Ends the search for all but the `wanted`, and says since when a batch of each origin has been sought.
    pub fn review(&mut self, is_wanted: impl Fn(BatchRef) -> bool) -> Map<ValidatorId, Time> {
        self.0.retain(|&(id, source), _| is_wanted(BatchRef { id, source }));
        let mut oldest = Map::default();
        for (&(_, origin), search) in &self.0 {
            let since = oldest.entry(origin).or_insert(search.since);
            *since = search.since.min(*since);
        }
        oldest
    }

    /// Ends each search for which the leader has stopped asking.
    pub fn sweep(&mut self) {
        self.0.retain(|_, search| std::mem::take(&mut search.is_fresh));
    }
}
