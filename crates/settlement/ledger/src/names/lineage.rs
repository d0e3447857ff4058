//! From version 5 on, the names of issuers from before version 4 bind their successors too.
//!
//! Each [appointment](Note::Appointment) leads to the issuer before. Version 3 noted none, so the present issuer must
//! [list](Content::lists_former_issuers) the missing ones, and can change no supply until it has. A record of that time does not tell
//! an issue from a transfer, so any success under the name counts.
//!
//! Which records these rules need depends on the state, so they cannot all be fetched ahead. They alone read the shelf during
//! an execution, and only for an issuer of a network that began before version 4.

use std::collections::BTreeSet;

use switchyard_types::*;

use super::keys::{name_key, note_key};
use super::{BookRecord, CutRecord, Unreadable};
use crate::register::{Key, Stamp};
use crate::state::State;

struct Lineage {
    /// The former issuers from before version 4, each with a height by which it had been replaced.
    unnoted: Vec<(AccountId, Height)>,
    /// The earliest known issuer, unless it is known to have been the first.
    earliest: Option<AccountId>,
}

type Found = Result<Option<BookRecord>, Unreadable>;

fn lineage(mut issuer: AccountId, find: &impl Fn(Key) -> Found) -> Result<Lineage, Unreadable> {
    let (mut unnoted, mut replaced) = (Vec::new(), None);
    loop {
        let appointment = match find(note_key(Note::Appointment { issuer }))? {
            Some(BookRecord::Cut(record)) => Some(record.cut),
            _ => None,
        };
        unnoted.extend(
            replaced.filter(|_| appointment.as_ref().is_none_or(is_listed)).map(|height| (issuer, height)),
        );
        match appointment {
            Some(IncludedCut { scope: Scope::Account(before), height, .. }) => {
                (issuer, replaced) = (before, Some(height))
            }
            last => return Ok(Lineage { unnoted, earliest: last.is_none().then_some(issuer) }),
        }
    }
}

/// Whether one of the `unnoted` issuers may have changed the supply in some try of the job `label`.
fn has_used(
    unnoted: &[(AccountId, Height)],
    label: &str,
    find: &impl Fn(Key) -> Found,
) -> Result<bool, Unreadable> {
    for &(former, replaced) in unnoted {
        for label in labels_of_tries(label) {
            if let Some(BookRecord::Cut(CutRecord { total, cut, .. })) =
                find(name_key(Scope::Account(former), &label, 0))?
                && cut.may_have_issued(total, replaced)
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Reads ahead what a shelf alone leads to, so that damage there is mended, and does not stop the execution.
pub(super) fn probe(content: &Content, find: &impl Fn(Key) -> Found) -> Result<(), Unreadable> {
    let Some(name) = &content.name else { return Ok(()) };
    content
        .action
        .issuers()
        .into_iter()
        .try_for_each(|issuer| has_used(&lineage(issuer, find)?.unnoted, &name.label, find).map(drop))
}

const UNREADABLE: &str = "the book of names cannot be read where it lists the former issuers";

impl State {
    /// None unless `account` is a currency's issuer, and may have had predecessors before version 4.
    fn lineage_of(&self, account: AccountId) -> Option<Lineage> {
        let founding_accounts = self.charter.accounts_before_notes?;
        let is_issuer = self.currencies.iter().any(|currency| currency.issuer == Some(account));
        is_issuer.then(|| {
            let found = lineage(account, &|key| self.book.find_anywhere(key)).expect(UNREADABLE);
            Lineage { earliest: found.earliest.filter(|earliest| earliest.0 >= founding_accounts), ..found }
        })
    }

    pub fn check_lineage(&self, content: &Content) -> Result<(), Fate> {
        let Some(name) = &content.name else { return Ok(()) };
        for Lineage { unnoted, earliest } in
            content.action.issuers().into_iter().filter_map(|issuer| self.lineage_of(issuer))
        {
            if has_used(&unnoted, &name.label, &|key| self.book.find_anywhere(key)).expect(UNREADABLE) {
                return Err(Fate::Overtaken);
            }
            earliest.map_or(Ok(()), |_| Err(Fate::HistoryUnknown))?;
        }
        Ok(())
    }

    /// Notes the appointments that version 3 has not, if the submission at `index` lists them.
    pub fn note_former_issuers(&mut self, content: &Content, stamp: Stamp, index: u32) {
        let (true, Scope::Account(issuer)) = (content.lists_former_issuers(), content.scope()) else {
            return;
        };
        let Some(Lineage { earliest: Some(mut later), .. }) = self.lineage_of(issuer) else { return };
        let currency_of = |account| self.accounts.holder(account).map(|holder| holder.currency);
        let (currency, first) = (currency_of(issuer), self.charter.accounts_before_notes.unwrap_or_default());
        let may_have_issued =
            |account: &AccountId| (first..later.0).contains(&account.0) && currency_of(*account) == currency;
        let listed =
            BTreeSet::from_iter(content.lines().map(|line| line.transfer.to).filter(may_have_issued));
        let founder =
            self.charter.unnoted_issuers.iter().copied().find(|founder| currency_of(*founder) == currency);
        for before in listed.into_iter().rev().map(Some).chain([founder]) {
            let scope = before.map_or(Note::SCOPE, Scope::Account);
            self.take_note(Note::Appointment { issuer: later }, scope, stamp, [(index, Outcome::ZeroAmount)]);
            later = before.unwrap_or(later);
        }
    }
}
