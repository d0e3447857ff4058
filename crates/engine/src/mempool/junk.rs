//! Limits *junk*: submissions that no block can include, and that their validator's gateway should have refused.
//! A validator that has had too much of it ordered gets no batches taken for a while.

use std::time::Duration;

use switchyard_types::*;

use crate::Set;
use crate::peers::debt::Debt;

/// An honest door lets junk through only by a race, or when an outage makes a whole share of batches late.
const BURST_BYTES: usize = 2 << 20;
const BYTES_PER_SECOND: f64 = 32e3;

pub struct Rations {
    /// For each validator's junk.
    debts: Vec<Debt>,
}

fn price(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
}

fn is_junk(fate: &Fate) -> bool {
    matches!(fate, Fate::UnknownPayer | Fate::Unauthorised | Fate::Late)
}

impl Rations {
    pub fn new(committee: Committee) -> Self {
        Self { debts: vec![Debt::default(); committee.size()] }
    }

    /// Charges the junk in `step` to its origins. The proposer's word on an origin counts only if it `is_true`.
    /// A batch counts once, however often the proposer names it.
    pub fn charge(&mut self, now: Time, step: &Step, is_true: impl Fn(BatchRef) -> bool) {
        if !step.execution.fates.iter().any(is_junk) {
            return;
        }
        let (mut fates, mut charged) = (step.execution.fates.iter(), Set::default());
        for (batch, &named) in step.batches.iter().zip(&step.proposal.batches) {
            let junk = batch.submissions().zip(&mut fates).filter(|(_, fate)| is_junk(fate));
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
