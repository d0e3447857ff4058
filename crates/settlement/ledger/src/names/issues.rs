//! From version 4 on, a name under which a supply has changed binds the currency's later issuers too.
//!
//! The book lists such uses under the name's [stem](stems_of_tries), one for each currency, in slots that are filled in turn. So
//! their keys follow from a submission alone, and can be fetched without any state.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::*;

use super::BookRecord;
use super::keys::issue_key;
use crate::state::State;

/// They cover at least the first 13 tries of a job.
const STEMS: usize = 4;

#[derive(BorshSerialize, BorshDeserialize)]
struct Issue {
    currency: CurrencyId,
    issuer: AccountId,
}

/// Those whose slots the rules below can look up, the submission's own first.
pub(super) fn issue_stems(content: &Content) -> impl Iterator<Item = String> {
    let name = content.name.as_ref().filter(|_| content.lines().any(|line| line.changes_supply()));
    name.into_iter().flat_map(|name| stems_of_tries(&name.label).take(STEMS))
}

impl State {
    fn issues_under(&self, stem: &str) -> Vec<Issue> {
        let issue = |slot| match self.book.find(&issue_key(stem, slot))? {
            BookRecord::End(bytes) => borsh::from_slice(&bytes).ok(),
            _ => None,
        };
        (0..).map_while(issue).collect()
    }

    fn issue_by(&self, line: LineRef) -> Issue {
        let issuer = line.actor();
        Issue {
            currency: self.accounts.holder(issuer).expect("the actor has been authorised").currency,
            issuer,
        }
    }

    /// The fate is not `Conflict`, which would invite a new name.
    pub fn check_former_issuers(&self, content: &Content) -> Result<(), Fate> {
        let earlier = Vec::from_iter(issue_stems(content).flat_map(|stem| self.issues_under(&stem)));
        let repeats =
            |new: Issue| earlier.iter().any(|old| old.currency == new.currency && old.issuer != new.issuer);
        let mut issues = content.lines().filter(LineRef::changes_supply).map(|line| self.issue_by(line));
        if !earlier.is_empty() && issues.any(repeats) { Err(Fate::Overtaken) } else { Ok(()) }
    }

    pub fn record_issues(&mut self, content: &Content, outcomes: &[Outcome]) {
        let Some(stem) = issue_stems(content).next() else { return };
        let mut listed = self.issues_under(&stem);
        for (line, _) in
            content.lines().zip(outcomes).filter(|(line, its)| line.changes_supply() && its.is_success())
        {
            let issue = self.issue_by(line);
            if listed.iter().all(|old| old.currency != issue.currency) {
                self.book.push(issue_key(&stem, listed.len() as u32), &BookRecord::End(encode(&issue)));
                listed.push(issue);
            }
        }
    }
}
