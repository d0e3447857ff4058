//! Limits *junk*: submissions that no block can include, and that their validator's gateway should have refused.
//! A validator that has had too much of it ordered gets no batches taken for a while.

use std::time::Duration;

use switchyard_types::limits::ID_LATE_MAX;
use switchyard_types::*;

use crate::Set;
use crate::peers::debt::Debt;

/// An honest door lets junk through only by a race.
const BURST_BYTES: usize = 2 << 20;
const BYTES_PER_SECOND: f64 = 32e3;
/// Longer than a validator keeps a batch of its own.
const BATCH_AGE_MAX: Duration = ID_LATE_MAX.saturating_mul(2);

pub struct Rations {
    /// For each validator's junk.
    debts: Vec<Debt>,
    /// A block time that had been certified before any batch that an honest validator still keeps was made.
    known_to_doors: Timestamp,
    /// The next such time, and since when it has been certified.
    next_known: (Timestamp, Time),
}

fn price(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
}

impl Rations {
    pub fn new(committee: Committee) -> Self {
        let debts = vec![Debt::default(); committee.size()];
        Self { debts, known_to_doors: Timestamp(0), next_known: (Timestamp(0), Time(0)) }
    }

    /// Charges the junk in `step` to its origins. The proposer's word on an origin counts only if it `is_true`.
    /// A batch counts once, however often the proposer names it.
    pub fn charge(&mut self, now: Time, step: &Step, is_true: impl Fn(BatchRef) -> bool) {
        if let Some(header) = step.execution.headers.last()
            && now - self.next_known.1 > BATCH_AGE_MAX
        {
            (self.known_to_doors, self.next_known) = (self.next_known.0, (header.time, now));
        }
        let may_be_junk = |fate: &Fate| matches!(fate, Fate::UnknownPayer | Fate::Unauthorised | Fate::Late);
        if !step.execution.fates.iter().any(may_be_junk) {
            return;
        }
        // What became late while it waited, as in a stall, is nobody's fault.
        let is_junk = |submission: &Submission, fate: &Fate| match fate {
            Fate::Late => submission.content.id.time() + ID_LATE_MAX < self.known_to_doors,
            fate => may_be_junk(fate),
        };
        let (mut fates, mut charged) = (step.execution.fates.iter(), Set::default());
        for (batch, &named) in step.batches.iter().zip(&step.proposal.batches) {
            let junk = batch
                .submissions()
                .zip(&mut fates)
                .filter(|((submission, _), fate)| is_junk(submission, fate));
            let bytes = junk.map(|((_, encoding), _)| encoding.len()).sum();
            if is_true(named) && charged.insert(named.id) {
                self.debts[named.source.index()].charge(now, price(bytes));
            }
        }
    }

    pub fn is_used_up(&self, now: Time, origin: ValidatorId) -> bool {
        self.debts[origin.index()].owed(now) > price(BURST_BYTES)
    }
}
