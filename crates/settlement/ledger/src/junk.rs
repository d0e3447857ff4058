//! Tells ahead of execution which submissions no block could include.

use switchyard_types::{AccountId, Action, Fate, LineRef, MemberOrder, Submission};

use crate::Ledger;
use crate::admission::{check_fence, is_of_generation};

impl Ledger {
    /// Why the submission would be left out at the certified height, if its terms have lapsed or its key lacks
    /// authority. What has only been executed may be undone, and so plays no part. It reads no disk, and so does not
    /// tell whether it is a retry.
    pub fn junk_fate(&self, submission: &Submission) -> Option<Fate> {
        let (certified, content) = (self.certified_version(), &submission.content);
        if !is_of_generation(content, &certified.outline.governance.epoch) {
            return Some(Fate::OtherGeneration);
        }
        if certified.header.time > content.last_time() {
            return Some(Fate::Late);
        }
        // Tracing an account back through the uncommitted blocks costs many times as much as reading it.
        let holder = |id: AccountId| match self.keys_changed <= certified.header.height {
            true => self.state.accounts.get(id).filter(|_| id.0 < certified.outline.accounts()),
            false => self.holder(id),
        };
        let authority = self.state.authorise(submission, &certified.outline.governance, holder);
        authority
            .and_then(|_| check_fence(content, &certified.outline.added.members.registry, holder))
            .and_then(|()| self.state.check_key_changes(submission, &certified.outline.ids))
            .err()
    }

    /// The [`Self::junk_fate`] of each.
    pub fn junk_fates(&self, submissions: &[Submission]) -> Vec<Option<Fate>> {
        let first_lines = submissions.iter().filter_map(|submission| submission.content.lines().next());
        let (actors, accounts) = (first_lines.map(LineRef::actor), &self.state.accounts);
        actors.clone().for_each(|actor| accounts.warm_cells(actor));
        actors.for_each(|actor| accounts.warm_key(actor));
        submissions.iter().map(|submission| self.junk_fate(submission)).collect()
    }
}

/// Whether it may change the key of an account that exists, or that key's fence.
pub fn may_change_keys(action: &Action) -> bool {
    use MemberOrder::*;
    !matches!(
        action,
        Action::Transfers(_)
            | Action::Lines(_)
            | Action::Member { order: OpenAccount { .. } | OpenAccounts { .. } | FreezeAccount { .. }, .. }
    )
}
