//! What the ledger and its clients share of the rules for issuers from before version 4.

use std::collections::BTreeSet;

use crate::{
    AccountId, Action, Content, Height, IncludedCut, LineRef, Note, Operation, Outcome, Scope, refused_label,
    stems_of_tries,
};

/// The name of a list of former issuers starts with this.
pub const FORMER_ISSUERS_LABEL: &str = "former issuers ";
/// The lists of one currency may hold so many accounts, since each issue looks them all up on the disk.
pub const FORMER_ISSUERS_MAX: usize = 32;
/// So many tries of a former issuer's job are looked at.
const TRIES: usize = 13;

/// The names of a job's tries, from the first that `label` shows.
pub fn labels_of_tries(label: &str) -> impl Iterator<Item = String> {
    std::iter::successors(stems_of_tries(label).next(), |label| Some(refused_label(label))).take(TRIES)
}

/// An issuer's predecessors from before version 4. To find them, [take](Self::take) each [wanted](Self::wanted) note.
#[derive(Debug)]
pub struct IssuerLineage {
    /// Each has a height by which it had been replaced.
    pub unnoted: Vec<(AccountId, Height)>,
    /// The last issuer that a motion named before version 4, if any. Only a list tells who came before it.
    pub earliest: Option<AccountId>,
    /// How many notes the lists have left.
    pub slots: u32,
    founding_accounts: u32,
    /// The issuer whose appointment comes next, and the height of its successor's.
    next: Option<(AccountId, Option<Height>)>,
    is_whole: bool,
}

impl IssuerLineage {
    pub fn new(issuer: AccountId, founding_accounts: u32) -> Self {
        let (unnoted, next) = (Vec::new(), Some((issuer, None)));
        Self { unnoted, earliest: None, slots: 0, founding_accounts, next, is_whole: false }
    }

    pub fn wanted(&self) -> Option<Note<'static>> {
        let listed = self.earliest.map(|earliest| Note::FormerIssuer { earliest, slot: self.slots });
        self.next.map(|(issuer, _)| Note::Appointment { issuer }).or(listed).filter(|_| !self.is_whole)
    }

    /// None says that the book lacks the wanted note.
    pub fn take(&mut self, note: Option<IncludedCut>) {
        let before = note.as_ref().and_then(|note| match note.scope {
            Scope::Account(before) => Some((before, note.height)),
            Scope::Member(_) => None,
        });
        match (self.next.take(), note) {
            (Some(_), Some(_)) => self.next = before.map(|(before, height)| (before, Some(height))),
            (Some((issuer, replaced)), None) => {
                self.unnoted.extend(replaced.map(|height| (issuer, height)));
                self.earliest = Some(issuer).filter(|issuer| issuer.0 >= self.founding_accounts);
            }
            (None, Some(_)) => {
                self.unnoted.extend(before);
                self.slots += 1;
            }
            (None, None) => self.is_whole = true,
        }
    }

    pub fn lacks_list(&self) -> bool {
        self.earliest.is_some() && self.slots == 0
    }

    /// Whether a list would add this account, if it has the issuer's currency.
    pub fn may_list(&self, account: AccountId) -> bool {
        self.earliest.is_some_and(|earliest| (self.founding_accounts..earliest.0).contains(&account.0))
            && self.unnoted.iter().all(|(known, _)| *known != account)
    }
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
