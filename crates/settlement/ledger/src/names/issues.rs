//! From version 4 on, a name under which a supply has changed binds the currency's later issuers too.
//!
//! The keys of the [notes](Note::Issue) of such uses follow from a submission alone, so they can be fetched without any state.
//! So do those of the founding issuers' names, which stand in for the notes that version 3 did not take.

use switchyard_types::{
    AccountId, Action, Content, Fate, Line, LineRef, Name, Note, Outcome, Scope, Transfer, job_mark,
    stems_of_tries,
};

use super::keys::name_key;
use super::{BookRecord, CutRecord};
use crate::register::{Key, Stamp};
use crate::state::State;

fn issue_label(content: &Content) -> Option<&str> {
    content
        .name
        .as_ref()
        .filter(|_| content.lines().any(|line| line.changes_supply()))
        .map(|name| &name.label[..])
}

/// Those whose slots the rules below can look up, the submission's own first.
pub(super) fn issue_stems(content: &Content) -> impl Iterator<Item = String> {
    issue_label(content).into_iter().flat_map(|label| stems_of_tries(label).take(Note::STEMS))
}

/// Where each of these `issuers` has the submission's name, if the submission changes a supply.
pub(super) fn unnoted_keys(
    content: &Content,
    issuers: &[AccountId],
) -> impl Iterator<Item = (AccountId, Key)> {
    let keys =
        move |label| issuers.iter().map(move |&issuer| (issuer, name_key(Scope::Account(issuer), label, 0)));
    issue_label(content).into_iter().flat_map(keys)
}

/// Whether the `record` of the issuer `old` is that of just these lines with `old` in place of `new`, and has changed a supply.
fn is_same_issue(content: &Content, [old, new]: [AccountId; 2], record: &CutRecord) -> bool {
    let former = |account| if account == new { old } else { account };
    let as_before = Action::of_lines(Vec::from_iter(content.lines().map(|line| {
        let Line { transfer, detail } = line.to_line();
        Line {
            transfer: Transfer { from: former(transfer.from), to: former(transfer.to), ..transfer },
            detail,
        }
    })));
    let mut results = as_before.lines().filter(|line| line.actor() == old).zip(record.cut.results.outcomes());
    job_mark(&Name::of_job("", &as_before).job) == record.job
        && results.any(|(line, outcome)| line.changes_supply() && outcome.is_success())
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
        let is_rerun = !earlier.is_empty() && issuers.any(repeats) || self.repeats_an_unnoted_issue(content);
        if is_rerun { Err(Fate::Overtaken) } else { Ok(()) }
    }

    /// A record from before version 4 does not tell an issue from a transfer, but it has a hash of the job's lines.
    fn repeats_an_unnoted_issue(&self, content: &Content) -> bool {
        unnoted_keys(content, &self.charter.unnoted_issuers).any(|(old, key)| {
            let Some(BookRecord::Cut(record)) = self.book.find(&key) else { return false };
            let mut issuers = content.lines().filter(LineRef::changes_supply).map(LineRef::actor);
            let successor = issuers.find(|new| *new != old && self.share_a_currency(old, *new));
            successor.is_some_and(|new| is_same_issue(content, [old, new], &record))
        })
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
