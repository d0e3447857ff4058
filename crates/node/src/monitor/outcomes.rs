//! Counts what the ledger has made of the lines in each commit, so that refused payments show beside settled ones.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use switchyard_types::{Commit, Outcome};

use super::Label;

/// The usual refusals start at zero, since Prometheus sees no increase in a series that it has just found.
const USUAL: [Outcome; 5] = [
    Outcome::InsufficientFunds,
    Outcome::UnknownAccount,
    Outcome::Frozen,
    Outcome::WrongCurrency,
    Outcome::Paused,
];

pub struct Outcomes {
    succeeded: Counter,
    refused: Family<Label, Counter>,
    expired: Counter,
}

impl Default for Outcomes {
    fn default() -> Self {
        let refused = Family::<Label, Counter>::default();
        USUAL.iter().for_each(|outcome| drop(refused.get_or_create(&[("cause", outcome.name())])));
        Self { succeeded: Counter::default(), refused, expired: Counter::default() }
    }
}

impl Outcomes {
    pub fn count(&self, commit: &Commit) {
        for execution in commit.steps.iter().map(|step| &step.execution) {
            for run in execution.outcomes.chunk_by(PartialEq::eq) {
                match run[0].is_success() {
                    true => self.succeeded.inc_by(run.len() as u64),
                    false => self.refused.get_or_create(&[("cause", run[0].name())]).inc_by(run.len() as u64),
                };
            }
            self.expired.inc_by(execution.releases.len() as u64);
        }
    }

    pub(super) fn register(&self, page: &mut Registry) {
        page.register(
            "lines_succeeded",
            "Committed lines and orders that took effect",
            self.succeeded.clone(),
        );
        page.register(
            "lines_refused",
            "Committed lines and orders that the ledger refused",
            self.refused.clone(),
        );
        page.register(
            "holds_expired",
            "Holds and shares of deals that the ledger released",
            self.expired.clone(),
        );
    }
}
