//! What happened in a drill, with no verdicts. Times are on the drill's monotonic clock.

mod call;
mod file;
mod seconds;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
pub use call::*;
pub use file::Recorder;
pub use seconds::Seconds;
use switchyard_types::{
    AccountId, Block, Digest, EpochNumber, Finality, Height, Outcome, Submission, SubmissionId, Switch, Time,
    ValidatorId,
};

#[derive(Clone, Debug)]
pub struct Record {
    pub setup: Setup,
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    /// Only a drill with banking customers has any.
    pub calls: Vec<Call>,
    /// Every distinct one that came with a receipt or a block.
    pub finalities: Vec<Finality>,
    /// The chain from height 1, followed as it grew. Blocks that a recovery gave up are left out.
    pub blocks: Vec<Sighting>,
    pub histories: Vec<History>,
    pub samples: Vec<Sample>,
    pub incidents: Vec<Incident>,
    /// Missing if the drill was cut short.
    pub end: Option<End>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Event {
    Write(Write),
    Read(Read),
    Finality(Finality),
    Block(Sighting),
    History(History),
    Sample(Sample),
    Incident(Incident),
    End(End),
    Call(Call),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Setup {
    pub genesis_json: String,
    pub liars: Vec<ValidatorId>,
    /// Whether the drill ran the validators itself, so that every fault is among the incidents.
    pub faults_known: bool,
    pub pruning: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub began: Time,
    pub ended: Time,
}

impl Span {
    pub fn length(self) -> Duration {
        self.ended - self.began
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Route {
    /// Through the Rust client, which fails over and may meet liars.
    Client,
    /// One bare call to an honest validator.
    Direct(ValidatorId),
    /// One attempt on a bare stream to an honest validator, as part of an overload.
    Flood(ValidatorId),
    /// An attempt through the Rust client that failed, and was made again.
    Abandoned,
    /// Signed for a [`Call`], which has the answer.
    Signed,
}

/// Where a receipt says that a submission is.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placement {
    pub height: Height,
    pub block: Digest,
    pub index: u32,
    pub outcomes: Vec<Outcome>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Receipt(Placement),
    Balances {
        height: Height,
        balances: Vec<u64>,
    },
    /// The name of the cause, such as `busy`.
    Refused(String),
    /// A reply that could not be decoded, or that was to another question.
    Garbled(String),
    /// The call timed out or failed in transport.
    None,
}

impl Answer {
    /// The block that it shows to be final.
    pub fn height(&self) -> Option<Height> {
        match self {
            Self::Receipt(Placement { height, .. }) | Self::Balances { height, .. } => Some(*height),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Write {
    pub submission: Submission,
    pub route: Route,
    /// From when it was due.
    pub span: Span,
    pub answer: Answer,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Question {
    /// At a height, or else the latest.
    Balances {
        accounts: Vec<AccountId>,
        height: Option<Height>,
    },
    Receipt {
        payer: AccountId,
        id: SubmissionId,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Read {
    pub question: Question,
    pub route: Route,
    pub span: Span,
    pub answer: Answer,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Sighting {
    pub at: Time,
    pub block: Block,
}

/// What one validator served from its disk after the drill.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct History {
    pub validator: ValidatorId,
    /// The first height asked for.
    pub from: Height,
    /// The plain BLAKE3 hash of each whole block.
    pub blocks: Vec<(Height, Digest)>,
    /// How many blocks it said were pruned.
    pub pruned: u64,
    /// How often it lacked the next block, and was given time to fetch it.
    pub waits: u32,
    pub failure: Option<String>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    pub validator: ValidatorId,
    pub span: Span,
    /// From the operating system.
    pub resident_bytes: Option<u64>,
    /// None if it did not answer, or is still starting.
    pub metrics: Option<Metrics>,
}

/// From `/metrics`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Metrics {
    pub protocol: String,
    pub epoch: EpochNumber,
    pub leader: Option<ValidatorId>,
    pub ready: bool,
    pub voting: bool,
    pub hears_quorum: bool,
    pub buffered_bytes: u64,
    pub buffer_cap_bytes: u64,
    pub leader_changes: u64,
    pub view_changes: u64,
    pub backstop_turns: u64,
    pub quorums_relayed: u64,
    pub narrow_quorums: u64,
    pub blocks: u64,
    pub allocations: u64,
    pub consensus_allocations: u64,
    pub longest_pause_us: u64,
    /// The validators against which it has counted an offence.
    pub accused: Vec<ValidatorId>,
    pub equivocations: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Incident {
    pub span: Span,
    pub validators: Vec<ValidatorId>,
    pub kind: IncidentKind,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum IncidentKind {
    Killed,
    Started,
    Paused,
    Resumed,
    BackedUp,
    /// The disk is again as it was at the newest backup.
    Restored,
    Wiped,
    Flipped,
    DiskFilled,
    /// It stopped by itself. A negative status is the signal that ended it.
    Exited {
        status: i32,
        last_line: String,
    },
    SwitchOrdered(Switch),
    Overload,
    /// The drill could not go on as planned.
    Abandoned(String),
    /// They cannot reach the other validators, but clients still reach them.
    CutOff,
    Reconnected,
    /// The members have decided to recover, and have perhaps accepted the loss of the blocks after some height.
    Recovered {
        undoes_after: Option<Height>,
        /// The accounts whose freezes the decision keeps from the lost blocks. No header lists them.
        frozen: Vec<AccountId>,
    },
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct End {
    /// While the load was being sent.
    pub load: Span,
    /// Read after the last answer. Every honest validator was then asked for its history and for balances.
    pub height: Height,
}
