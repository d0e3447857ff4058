//! What the client's banking calls have told their caller.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{
    Account, AccountId, Currency, Deal, DealState, Height, HoldId, HoldRecord, HoldState, Outcome, Scope,
    SubmissionId, Transfer, ValidatorId,
};

use super::Span;

/// One call, such as `place_hold`, which may sign and send any number of submissions.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Call {
    pub span: Span,
    /// The payers of the job that it was to pay, in the lines that a pause stops. It may fail before it signs for them.
    pub payers: Vec<AccountId>,
    /// The ids of all that it has signed. The record has each as a write too.
    pub signed: Vec<(Scope, SubmissionId)>,
    pub told: Told,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Told {
    /// The lines of a job that are final.
    Lines(Vec<FinalLine>),
    /// The result of asking for a hold to `end` in some way.
    Answered {
        hold: HoldId,
        end: HoldState,
        outcome: Outcome,
        repeat: bool,
    },
    /// The result of joining or cancelling a deal.
    Acted {
        deal: Deal,
        party: AccountId,
        outcome: Outcome,
        repeat: bool,
    },
    FenceRaised(u64),
    /// The latest state of a named hold, or None if the ledger has no record of it.
    Hold {
        id: HoldId,
        state: Option<HoldState>,
    },
    Deal {
        deal: Deal,
        state: DealState,
        joined: Vec<(AccountId, Height)>,
    },
    /// The latest state of some accounts.
    Accounts {
        height: Height,
        accounts: Vec<(AccountId, Account)>,
    },
    Currencies(Vec<Currency>),
    Inventory(Inventory),
    Failed {
        kind: Failure,
        message: String,
    },
}

impl Told {
    /// The highest block that it names.
    pub fn height(&self) -> Option<Height> {
        match self {
            Self::Lines(lines) => lines.iter().map(|line| line.height).max(),
            Self::Accounts { height, .. } => Some(*height),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Failure {
    /// A final answer. Nothing that the call has signed takes effect.
    Refused,
    /// No answer, and nothing that the call has signed takes effect.
    Unsent,
    /// No answer, and it may have settled or may yet.
    Unknown,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FinalLine {
    /// What the job has asked for.
    pub transfer: Transfer,
    pub key: (Scope, SubmissionId),
    /// Its place in its submission.
    pub position: u32,
    pub height: Height,
    /// Its place in its block.
    pub index: u32,
    pub outcome: Outcome,
    /// The call says that it has moved no money for this line.
    pub repeat: bool,
}

/// All the money that one validator holds at the end of a drill.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Inventory {
    pub validator: ValidatorId,
    pub height: Height,
    /// Every account of the genesis.
    pub accounts: Vec<Account>,
    pub open: Vec<HoldRecord>,
    pub currencies: Vec<Currency>,
}
