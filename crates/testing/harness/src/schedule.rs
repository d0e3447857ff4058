//! What a run sends, and when.

use std::time::Duration;

use switchyard_types::{AccountId, Transfer};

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
    pub form: Form,
    /// A client that sends little sends it, over connections of its own.
    pub is_light: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    Plain,
    /// Its lines have a tag and a digest, and are linked if there are several.
    Tagged,
    /// One such line that places a hold. Its payee accepts as soon as the hold has a receipt.
    Held,
}

#[derive(Clone, Copy, Debug)]
pub struct PlannedRead {
    pub due: Duration,
    pub kind: ReadKind,
    /// For a read of a balance.
    pub account: AccountId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadKind {
    /// It asks for a payment's status by its id, and not for a latest balance.
    pub is_status: bool,
    /// Its proofs are checked. Otherwise it takes the word of the member's own validator.
    pub is_proved: bool,
}

impl ReadKind {
    pub const ALL: [Self; 4] = [
        Self { is_status: false, is_proved: false },
        Self { is_status: false, is_proved: true },
        Self { is_status: true, is_proved: false },
        Self { is_status: true, is_proved: true },
    ];

    pub fn index(self) -> usize {
        2 * usize::from(self.is_status) + usize::from(self.is_proved)
    }

    pub fn name(self) -> &'static str {
        ["trusted_balance", "proved_balance", "trusted_status", "proved_status"][self.index()]
    }
}

pub trait Schedule: Send + Sync {
    /// Everything is due before this.
    fn duration(&self) -> Duration;

    /// What is due from `index` slices after the start until one slice later, soonest first.
    fn slice(&self, index: u32) -> Vec<Planned>;

    /// The first of the slices that are fullest.
    fn busiest_slice(&self) -> u32 {
        0
    }

    fn slices(&self) -> u32 {
        self.duration().as_micros().div_ceil(SLICE.as_micros()) as u32
    }
}
