//! What the ledger and its clients share of the rules for issuers from before version 4.

use std::collections::BTreeSet;

use crate::*;

/// The name of a list of former issuers starts with this.
pub const FORMER_ISSUERS_LABEL: &str = "former issuers ";
/// So many tries of a former issuer's job are looked at.
const TRIES: usize = 13;

/// The names of a job's tries, from the first that `label` shows.
pub fn labels_of_tries(label: &str) -> impl Iterator<Item = String> {
    std::iter::successors(stems_of_tries(label).next(), |label| Some(refused_label(label))).take(TRIES)
}

/// Whether an [appointment](Note::Appointment) comes from a list of former issuers, and not from a motion.
pub fn is_listed(appointment: &IncludedCut) -> bool {
    appointment.results.outcomes().all(|outcome| !outcome.is_success())
}

impl IncludedCut {
    /// For the first cut of a job of `total` lines, by an issuer that had been replaced by that height.
    pub fn may_have_issued(&self, total: u32, replaced: Height) -> bool {
        self.height <= replaced
            && (self.results.count() < total || self.results.outcomes().any(|its| its == Outcome::Settled))
    }
}

impl Action {
    /// The accounts for which it issues or redeems some money.
    pub fn issuers(&self) -> BTreeSet<AccountId> {
        self.lines()
            .filter(|line| line.changes_supply() && line.transfer.amount > 0)
            .map(LineRef::actor)
            .collect()
    }
}

impl Content {
    /// Whether it lists the former issuers, by an issue of nothing to each. The ledger refuses those lines, but remembers them.
    pub fn lists_former_issuers(&self) -> bool {
        let is_entry = |line: LineRef| line.detail.operation == Operation::Issue && line.transfer.amount == 0;
        self.name.as_ref().is_some_and(|name| name.label.starts_with(FORMER_ISSUERS_LABEL))
            && matches!(self.action, Action::Lines(_))
            && self.lines().all(is_entry)
    }
}
