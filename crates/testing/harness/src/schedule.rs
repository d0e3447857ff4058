//! What a run sends, and when.

use std::time::Duration;

use switchyard_types::Transfer;

/// Schedules are drawn and signed in slices of this length, on several threads.
pub const SLICE: Duration = Duration::from_millis(10);

/// One submission, not yet signed. Times count from the start of the run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Planned {
    pub due: Duration,
    /// With `serial`, fixes the id: a retry has those of the first attempt.
    pub first_due: Duration,
    pub serial: u64,
    /// An earlier submission of the run has its id.
    pub is_retry: bool,
    /// Its place in a trace.
    pub row: usize,
    /// All from one account.
    pub transfers: Vec<Transfer>,
    /// It gets a bad signature, and must be refused.
    pub forged: bool,
}

pub trait Schedule: Send + Sync {
    /// Everything is due before this.
    fn duration(&self) -> Duration;

    /// What is due from `index` slices after the start until one slice later, soonest first.
    fn slice(&self, index: u32) -> Vec<Planned>;

    fn slices(&self) -> u32 {
        self.duration().as_micros().div_ceil(SLICE.as_micros()) as u32
    }
}
