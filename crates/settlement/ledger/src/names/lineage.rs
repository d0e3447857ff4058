//! From version 5 on, the names of issuers from before version 4 bind their successors too.
//!
//! Each [appointment](Note::Appointment) leads to the issuer before. Version 3 noted none, so the present issuer must
//! [list](Content::lists_former_issuers) the missing ones, and can change no supply until it has. A record of that time does not tell
//! an issue from a transfer, so any success under the name counts.
//!
//! Which records these rules need depends on the state, so they cannot be fetched ahead. They alone read the shelf during
//! an execution, and only for an issuer of a network that began before version 4.

use std::collections::BTreeSet;

use switchyard_types::{
    AccountId, Content, FORMER_ISSUERS_MAX, Fate, Height, IssuerLineage, Note, Outcome, Scope,
    labels_of_tries,
};

use super::keys::{name_key, note_key};
use super::{BookRecord, CutRecord};
use crate::register::{Key, Stamp};
use crate::state::State;

impl State {
    fn cut_anywhere(&self, key: Key) -> Option<CutRecord> {
        match self.book.find_anywhere(key)? {
            BookRecord::Cut(record) => Some(record),
            _ => None,
        }
    }

    /// None unless `account` is a currency's issuer, and may have had predecessors before version 4.
    fn lineage_of(&self, account: AccountId) -> Option<IssuerLineage> {
        let founding_accounts = self.charter.accounts_before_notes?;
        self.currencies.iter().any(|currency| currency.issuer == Some(account)).then(|| {
            let mut lineage = IssuerLineage::new(account, founding_accounts);
            while let Some(note) = lineage.wanted() {
                lineage.take(self.cut_anywhere(note_key(note)).map(|record| record.cut));
            }
            lineage
        })
    }

    /// Whether this issuer may have changed the supply in some try of the job `label`.
    fn has_used(&self, &(former, replaced): &(AccountId, Height), label: &str) -> bool {
        labels_of_tries(label)
            .filter_map(|label| self.cut_anywhere(name_key(Scope::Account(former), &label, 0)))
            .any(|CutRecord { total, cut, .. }| cut.may_have_issued(total, replaced))
    }

    pub fn check_lineage(&self, content: &Content) -> Result<(), Fate> {
        let Some(name) = &content.name else { return Ok(()) };
        for lineage in content.action.issuers().into_iter().filter_map(|issuer| self.lineage_of(issuer)) {
            if lineage.unnoted.iter().any(|former| self.has_used(former, &name.label)) {
                return Err(Fate::Overtaken);
            }
            if lineage.lacks_list() {
                return Err(Fate::HistoryUnknown);
            }
        }
        Ok(())
    }

    /// Notes the issuers that version 3 has not, if the submission at `index` lists them.
    pub fn note_former_issuers(&mut self, content: &Content, stamp: Stamp, index: u32) {
        let (true, Scope::Account(issuer)) = (content.lists_former_issuers(), content.scope()) else {
            return;
        };
        let Some(lineage @ IssuerLineage { earliest: Some(earliest), .. }) = self.lineage_of(issuer) else {
            return;
        };
        let currency_of = |account| self.accounts.holder(account).map(|holder| holder.currency);
        let listed = content.lines().map(|line| line.transfer.to).filter(|its| lineage.may_list(*its));
        let founders = self.charter.unnoted_issuers.iter().copied().filter(|_| lineage.lacks_list());
        let new = BTreeSet::from_iter(
            listed.chain(founders).filter(|its| currency_of(*its) == currency_of(issuer)),
        );
        if lineage.slots as usize + new.len() > FORMER_ISSUERS_MAX {
            return;
        }
        let nobody = (new.is_empty() && lineage.lacks_list()).then_some(Note::SCOPE);
        for (slot, scope) in (lineage.slots..).zip(new.into_iter().map(Scope::Account).chain(nobody)) {
            self.take_note(
                Note::FormerIssuer { earliest, slot },
                scope,
                stamp,
                [(index, Outcome::ZeroAmount)],
            );
        }
    }
}
