//! Pulls into the cache what the next submissions will touch, while the present one is decided.
//!
//! Nearly every account, id and hold is far from the cache. A burst of such loads only waits for the memory, so they are
//! spread between the work. A cell that is found through another is asked for a few lines after that one.

use crate::prepare::Window;
use crate::state::State;

/// By so many lines the first load is ahead, and then the one that needs its result.
const FAR: usize = 12;
const NEAR: usize = 5;

/// How far a window has been asked for.
#[derive(Default)]
pub struct Lookahead {
    /// The lines up to the end of the present submission.
    lines: usize,
    far: usize,
    near: usize,
}

impl Lookahead {
    pub fn begin(window: &Window, state: &State) -> Self {
        state.ids.warm(window.id_keys.iter().take(FAR));
        state.holds.warm_first(&window.records);
        Self::default()
    }

    /// Before the candidate at `place`, which has so many `lines`.
    #[inline]
    pub fn advance(&mut self, window: &Window, state: &State, place: usize, lines: usize) {
        state.ids.warm(window.id_keys.get(place + FAR).into_iter());
        self.lines += lines;
        let up_to = |done: &mut usize, ahead: usize| {
            let end = window.parties.len().min(self.lines + ahead);
            &window.parties[std::mem::replace(done, end)..end]
        };
        up_to(&mut self.far, FAR).iter().flatten().for_each(|account| state.accounts.warm_cells(*account));
        up_to(&mut self.near, NEAR).iter().for_each(|[actor, _]| state.accounts.warm_key(*actor));
    }
}
