//! Pulls into the cache what the next submissions will touch, while the present ones are decided.
//!
//! Nearly every account, id and hold is far from the cache, and so is the entry of its page. The processor looks for several
//! pages at once only if their loads are close together. So they come in groups, and a cell that is found through
//! another is asked for one group after that one.

use crate::prepare::Window;
use crate::state::State;

const GROUP: usize = 16;

/// How far a window has been asked for.
#[derive(Default)]
pub struct Lookahead {
    /// The lines up to the end of the present submission.
    lines: usize,
    ids: usize,
    accounts: usize,
    keys: usize,
    hold_places: usize,
    hold_records: usize,
    hold_labels: usize,
}

/// The part of `all` from what is `done` up to `end`, which is then done too.
fn up_to<'a, T>(all: &'a [T], done: &mut usize, end: usize) -> &'a [T] {
    let end = all.len().min(end);
    &all[std::mem::replace(done, end)..end]
}

impl Lookahead {
    /// Before the candidate at `place`, which has so many `lines`.
    #[inline]
    pub fn advance(&mut self, window: &Window, state: &State, place: usize, lines: usize) {
        if place.is_multiple_of(GROUP) {
            state.ids.warm(up_to(&window.id_keys, &mut self.ids, place + 2 * GROUP).iter());
        }
        self.lines += lines;
        if self.lines > self.keys {
            self.warm_lines(window, state);
        }
    }

    fn warm_lines(
        &mut self,
        Window { parties, records, .. }: &Window,
        State { accounts, holds, .. }: &State,
    ) {
        let [near, far, farthest] = [1, 2, 3].map(|groups| self.lines + groups * GROUP);
        up_to(parties, &mut self.accounts, far).iter().flatten().for_each(|its| accounts.warm_cells(*its));
        holds.warm_places(up_to(records, &mut self.hold_places, farthest));
        holds.warm_records(up_to(records, &mut self.hold_records, far));
        holds.warm_labels(up_to(records, &mut self.hold_labels, near));
        up_to(parties, &mut self.keys, near).iter().for_each(|[actor, _]| accounts.warm_key(*actor));
    }
}
