//! How far an observer has come, against how far the chain is proved to reach.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::Serialize;
use switchyard_types::{EpochNumber, Height};

/// An observer that lags more is not ready.
const LAG_MAX: Duration = Duration::from_secs(3);
/// Beyond so many, the newest takes the place of the one before, which only overstates the lag.
const OWED_MAX: usize = 1024;

pub struct Progress(Mutex<State>);

#[derive(Clone, Default, Serialize)]
pub(super) struct Figures {
    pub height: Height,
    pub epoch: EpochNumber,
    pub network_height: Height,
    pub source: String,
    pub turns: u64,
    pub flaws: u64,
}

struct State {
    figures: Figures,
    /// Heights that it has yet to reach, each with the time at which it was proved to be the latest.
    owed: VecDeque<(Height, Instant)>,
    started: Instant,
    /// It holds all that was final then.
    current_at: Option<Instant>,
    /// When its tasks last ran. None while it reads its disk.
    alive_at: Option<Instant>,
    /// When the last look for the latest block ended.
    looked_at: Option<Instant>,
    /// Why the last look for the latest block failed, if it did.
    blindness: Option<String>,
    /// Why it has left the last source.
    trouble: Option<String>,
}

impl Default for Progress {
    fn default() -> Self {
        let (figures, owed, current_at, alive_at, blindness, trouble) = Default::default();
        Self(Mutex::new(State {
            figures,
            owed,
            started: Instant::now(),
            current_at,
            alive_at,
            looked_at: None,
            blindness,
            trouble,
        }))
    }
}

impl State {
    fn settle(&mut self) {
        while let Some((_, proved_at)) = self.owed.pop_front_if(|(height, _)| *height <= self.figures.height)
        {
            self.current_at = Some(proved_at);
        }
    }
}

impl Progress {
    pub fn note_start(&self) {
        self.0.lock().alive_at = None;
    }

    pub fn note_life(&self) {
        self.0.lock().alive_at = Some(Instant::now());
    }

    pub fn note_reached(&self, height: Height, epoch: EpochNumber) {
        let mut state = self.0.lock();
        (state.figures.height, state.figures.epoch) = (height, epoch);
        state.settle();
    }

    pub fn note_latest(&self, latest: Result<Height, String>) {
        let mut state = self.0.lock();
        if let Ok(height) = latest {
            state.figures.network_height = height;
            state.owed.truncate(OWED_MAX);
            state.owed.push_back((height, Instant::now()));
            state.settle();
        }
        (state.looked_at, state.blindness) = (Some(Instant::now()), latest.err());
    }

    /// Whether a quorum has just proved how far the chain reaches. None until a look has ended since its start, or since a
    /// pause.
    pub fn has_fresh_proof(&self) -> Option<bool> {
        let state = self.0.lock();
        (state.looked_at?.elapsed() <= LAG_MAX || state.blindness.is_some())
            .then(|| state.blindness.is_none())
    }

    pub fn note_source(&self, name: String) {
        let figures = &mut self.0.lock().figures;
        (figures.source, figures.turns) = (name, figures.turns + 1);
    }

    pub fn note_trouble(&self, trouble: String) {
        self.0.lock().trouble = Some(trouble);
    }

    pub fn count_flaw(&self) {
        self.0.lock().figures.flaws += 1;
    }

    /// How long ago it was last proved to hold the whole chain, or else has started.
    pub fn lag(&self) -> Duration {
        let state = self.0.lock();
        state.current_at.unwrap_or(state.started).elapsed()
    }

    /// For how long it has known of a block that it lacks.
    pub fn owed_for(&self) -> Duration {
        self.0.lock().owed.front().map_or(Duration::ZERO, |(_, proved_at)| proved_at.elapsed())
    }

    pub fn blocks_behind(&self) -> u64 {
        let Figures { height, network_height, .. } = self.0.lock().figures;
        network_height.0.saturating_sub(height.0)
    }

    pub(super) fn figures(&self) -> Figures {
        self.0.lock().figures.clone()
    }

    pub(super) fn alive_at(&self) -> Option<Instant> {
        self.0.lock().alive_at
    }

    /// Why clients should not use the observer, if they should not.
    pub(super) fn problem(&self) -> Option<String> {
        let state = self.0.lock();
        let Figures { height, network_height, .. } = state.figures;
        if state.alive_at.is_none() {
            return Some("starting: reading its disk".into());
        }
        if state.current_at.is_some_and(|at| at.elapsed() <= LAG_MAX) {
            return None;
        }
        Some(match &state.blindness {
            Some(error) => format!("behind: no source proves how far the chain reaches: {error}"),
            None if state.owed.is_empty() => {
                "behind: no source has proved lately how far the chain reaches".into()
            }
            None => {
                let trouble =
                    state.trouble.as_ref().map(|its| format!(". It last left {its}")).unwrap_or_default();
                format!("behind: at height {height}, and the network at {network_height}{trouble}")
            }
        })
    }
}
