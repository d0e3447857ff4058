//! From version 4 on, a name under which a supply has changed binds the currency's later issuers too.
//!
//! The keys of the [notes](Note::Issue) of such uses follow from a submission alone, so they can be fetched without any state.

use switchyard_types::*;

use crate::register::Stamp;
use crate::state::State;

/// Those whose slots the rules below can look up, the submission's own first.
pub(super) fn issue_stems(content: &Content) -> impl Iterator<Item = String> {
    let name = content.name.as_ref().filter(|_| content.lines().any(|line| line.changes_supply()));
    name.into_iter().flat_map(|name| stems_of_tries(&name.label).take(Note::STEMS))
}

impl State {
    fn issuers_under(&self, stem: &str) -> Vec<AccountId> {
        let issuer = |slot| match self.note(Note::Issue { stem, slot })?.scope {
            Scope::Account(issuer) => Some(issuer),
            Scope::Member(_) => None,
        };
        (0..).map_while(issuer).collect()
    }

    fn share_a_currency(&self, one: AccountId, other: AccountId) -> bool {
        let currency = |actor| self.accounts.holder(actor).expect("the actor has been authorised").currency;
        currency(one) == currency(other)
    }

    /// The fate is not `Conflict`, which would invite a new name.
    pub fn check_former_issuers(&self, content: &Content) -> Result<(), Fate> {
        let earlier = Vec::from_iter(issue_stems(content).flat_map(|stem| self.issuers_under(&stem)));
        let repeats = |new| earlier.iter().any(|old| *old != new && self.share_a_currency(*old, new));
        let mut issuers = content.lines().filter(LineRef::changes_supply).map(LineRef::actor);
        if !earlier.is_empty() && issuers.any(repeats) { Err(Fate::Overtaken) } else { Ok(()) }
    }

    pub fn note_issues(&mut self, content: &Content, stamp: Stamp, index: u32, outcomes: &[Outcome]) {
        let Some(stem) = &issue_stems(content).next() else { return };
        let mut listed = self.issuers_under(stem);
        for (line, (index, &outcome)) in content.lines().zip((index..).zip(outcomes)) {
            let issuer = line.actor();
            if line.changes_supply()
                && outcome.is_success()
                && !listed.iter().any(|old| self.share_a_currency(*old, issuer))
            {
                let note = Note::Issue { stem, slot: listed.len() as u32 };
                self.take_note(note, Scope::Account(issuer), stamp, [(index, outcome)]);
                listed.push(issuer);
            }
        }
    }
}
