//! What has become of a job's lines.

use switchyard_types::{
    AccountId, Generation, Handoff, Header, Height, HoldId, IncludedCut, JobProgress, Outcome, Scope,
    SubmissionId, Timestamp, hold_id,
};

use crate::{Client, Confirmation, Error};

/// The ledger's final word on one line or order, and where the chain has it. It outlasts the pruning of its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LineResult {
    pub outcome: Outcome,
    pub height: Height,
    pub time: Timestamp,
    /// The line's place in its block.
    pub index: u32,
    /// The id of its submission. Together with `scope`, it finds the [receipt](Client::receipt).
    pub id: SubmissionId,
    pub scope: Scope,
    /// The line's place in its submission.
    pub position: u32,
    /// An earlier call, or another sender, had it included. This call has moved no money for it.
    pub repeat: bool,
}

impl LineResult {
    pub(super) fn of_receipt(receipt: &Confirmation, repeat: bool) -> impl Iterator<Item = Self> {
        let (&Header { height, time, .. }, id) = (receipt.header(), receipt.id());
        let (scope, first) = (receipt.entry().submission.content.scope(), receipt.index());
        receipt.outcomes().iter().zip(0..).map(move |(&outcome, position)| Self {
            outcome,
            height,
            time,
            index: first + position,
            id,
            scope,
            position,
            repeat,
        })
    }

    pub(super) fn of_job(job: &JobProgress) -> impl Iterator<Item = Self> {
        job.cuts.iter().flat_map(Self::of_cut).take(job.total as usize)
    }

    fn of_cut(cut: &IncludedCut) -> impl Iterator<Item = Self> {
        let &IncludedCut { height, time, id, scope, .. } = cut;
        cut.results.iter().map(move |(index, outcome)| Self {
            outcome,
            height,
            time,
            index,
            id,
            scope,
            position: index.saturating_sub(cut.index),
            repeat: true,
        })
    }
}

/// What is known of one line of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Final(LineResult),
    /// An earlier release had it included and kept no result, and its block is pruned. It may have settled.
    Used,
    /// Its payer has used the name for another job, so it can never be included under this one.
    Conflict,
    /// It has been sent, and may have settled or may yet.
    Unknown,
    /// It was in no block, and nothing that this call has sent can still put it into one.
    NotSent,
}

impl Verdict {
    pub fn result(self) -> Option<LineResult> {
        if let Self::Final(result) = self { Some(result) } else { None }
    }

    /// Whether running the job again may change it.
    pub fn is_open(self) -> bool {
        matches!(self, Self::Unknown | Self::NotSent)
    }

    pub fn status(self) -> &'static str {
        match self {
            Self::Final(result) => result.outcome.name(),
            Self::Used => "used",
            Self::Conflict => "conflict",
            Self::Unknown => "unknown",
            Self::NotSent => "not_sent",
        }
    }
}

/// What is known of a list when a call ends.
#[derive(Clone, Debug)]
#[must_use = "some lines may be refused or unpaid"]
pub struct Results {
    /// One for each line.
    pub verdicts: Vec<Verdict>,
    /// Why some lines are still [open](Verdict::is_open), if any are.
    pub stopped_by: Option<Error>,
    /// Some results are from so long ago that release 0.3.0 would have paid those lines anew. The caller may have meant that.
    pub had_lapsed: bool,
}

impl Results {
    /// Whether every line is final, and the ledger has refused none.
    pub fn is_success(&self) -> bool {
        self.verdicts.iter().all(|verdict| verdict.result().is_some_and(|line| line.outcome.is_success()))
    }
}

/// A job that is final. The ledger may still have refused it, so look at its [outcome](Self::outcome).
#[derive(Clone, Debug)]
pub struct Payment {
    /// One for each line, or one for an order.
    pub results: Vec<LineResult>,
    /// The receipt, if the call has come by it. Otherwise the results rest on the word of more validators than can lie.
    pub receipt: Option<Confirmation>,
}

impl Payment {
    /// The [overall](Outcome::overall) outcome of its lines.
    pub fn outcome(&self) -> Outcome {
        Outcome::overall(&Vec::from_iter(self.results.iter().map(|result| result.outcome)))
    }

    /// Whether it was final before this call, which has then moved no money.
    pub fn is_repeat(&self) -> bool {
        self.results.iter().all(|result| result.repeat)
    }
}

impl Client {
    /// The id of the hold that a line of `payer` has placed, given the `result` that this client has returned for it.
    pub fn hold_placed_by(&self, payer: AccountId, result: &LineResult) -> HoldId {
        let epochs = self.epochs();
        let before = epochs.handoffs().iter().filter(|handoff| handoff.header.height < result.height);
        let generation = before.rev().find_map(Handoff::generation_begun);
        let generation = generation.unwrap_or(Generation::first(self.network_id()));
        hold_id(generation.mark(), payer, result.id, result.position)
    }
}
