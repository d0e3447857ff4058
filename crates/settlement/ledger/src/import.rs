//! Takes the names that earlier versions left out of the book into it. Until that is done, a name that the book lacks
//! may yet have been used.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{
    Digest, FirstUse, ImportMotion, ImportStep, ImportedName, OldPart, Outcome, Scope, ValidatorId,
};

use crate::Ledger;
use crate::state::State;

/// An import that has not ended. A network that began in version 3 never has one.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Import {
    /// The accounts below this number are from before the upgrade.
    old_accounts: u32,
    /// Only version 1 has forgotten the names of members' orders.
    covers_members: bool,
    /// The root that each validator has vouched for.
    pub vouched: BTreeMap<ValidatorId, Digest>,
    /// The hash of the piece that comes next, once a list is approved.
    pub next_piece: Option<Digest>,
}

impl Import {
    pub(crate) fn new(old_accounts: u32, covers_members: bool) -> Self {
        Self { old_accounts, covers_members, vouched: BTreeMap::new(), next_piece: None }
    }

    /// Whether it may still add names of `scope`.
    pub fn covers(&self, scope: Scope) -> bool {
        match scope {
            Scope::Account(account) => account.0 < self.old_accounts,
            Scope::Member(_) => self.covers_members,
        }
    }
}

impl Ledger {
    /// The import at the certified height, unless it has ended.
    pub fn import(&self) -> Option<&Import> {
        self.certified_version().outline.added.import.as_deref()
    }
}

impl State {
    pub fn take_import_step(&mut self, member: ValidatorId, step: &ImportStep) -> Outcome {
        let committee = self.committee();
        let Some(import) = self.added.import.as_mut() else { return Outcome::Lapsed };
        match step {
            ImportStep::Vouch { root } if import.next_piece.is_none() => {
                let vouched = &mut Arc::make_mut(import).vouched;
                vouched.insert(member, *root);
                if vouched.iter().filter(|(by, other)| committee.has(**by) && *other == root).count()
                    > committee.liars_max()
                {
                    self.await_piece(*root);
                }
            }
            ImportStep::Piece(piece) if import.next_piece == Some(piece.hash()) => {
                for &ImportedName { key, height, time, job, contents } in &piece.names {
                    self.book.import(
                        key,
                        OldPart { contents, first: FirstUse { height, time, job, result: None } },
                    );
                }
                self.await_piece(piece.next);
            }
            _ => return Outcome::Lapsed,
        }
        Outcome::Settled
    }

    /// The outcome that the motion would have with enough approvals. It may replace a list whose pieces are lost.
    pub fn weigh_import(&self, motion: &ImportMotion) -> Outcome {
        let is_open = self.added.import.is_some() && motion.number == self.governance.motions;
        if is_open { Outcome::Settled } else { Outcome::Lapsed }
    }

    /// Applies a motion that a quorum has approved, and that [`Self::weigh_import`] has passed.
    pub fn approve_import(&mut self, motion: &ImportMotion) {
        self.governance_mut().motions += 1;
        self.await_piece(motion.root);
    }

    fn await_piece(&mut self, hash: Digest) {
        self.added.import.take_if(|_| hash == Digest::ZERO);
        if let Some(import) = self.added.import.as_mut().map(Arc::make_mut) {
            (import.vouched, import.next_piece) = (BTreeMap::new(), Some(hash));
        }
    }
}
