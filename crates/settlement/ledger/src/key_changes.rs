//! From version 5 on, a key that returns to an account revives nothing.
//!
//! The book notes which keys each account has had in the generation, since a recovery ends all earlier submissions anyway. A
//! return leaves a memo among the ids, which outlives every submission that is dated before it. That cannot stop a service
//! which has missed the change, and signs anew behind its old fence. So a key whose fence has been raised does not return within the generation.
//!
//! Version 4 noted no keys, so any move to a key may be a return for a service whose fence is from that time. No account gets
//! such a key until its fence has been raised again.

use switchyard_types::limits::ID_EARLY_MAX;
use switchyard_types::{
    AccountId, AccountOrder, Action, Fate, FormatVersion, LineRef, MemberOrder, Note, Outcome, PublicKey,
    Scope, Submission, SubmissionId, Timestamp,
};

use crate::memo::{ID_MEMO_BYTES, KeyChange, key_change_key};
use crate::register::{Extent, KEY_BYTES, Key, Stamp};
use crate::state::State;

const BUCKETS: usize = 4096;

/// No key has returned to an account after these times. They only spare look-ups, so no undo lowers them and no root covers them.
pub struct KeyChangeBounds {
    of_all: Timestamp,
    /// By the remainder of the account's number.
    buckets: Vec<Timestamp>,
}

impl KeyChangeBounds {
    pub fn new(time: Timestamp) -> Self {
        Self { of_all: time, buckets: vec![time; BUCKETS] }
    }

    fn raise(&mut self, account: AccountId, time: Timestamp) {
        for bound in [&mut self.of_all, &mut self.buckets[account.0 as usize % BUCKETS]] {
            *bound = time.max(*bound);
        }
    }
}

/// All that an order's execution looks up in the book, if it gives an account a key or raises a fence.
pub fn key_notes(Submission { key: signer, content, .. }: &Submission) -> Vec<Note<'static>> {
    match (&content.action, content.terms.generation) {
        (&Action::Member { order: MemberOrder::RekeyAccount { account, key }, .. }, Some(generation)) => {
            vec![
                Note::FirstKey { generation, account },
                Note::LaterKey { generation, account, key },
                Note::RaisedFence { key },
            ]
        }
        (Action::Account { order: AccountOrder::RaiseFence { .. }, .. }, _) => {
            vec![Note::RaisedFence { key: *signer }]
        }
        _ => Vec::new(),
    }
}

fn start_of(key: &PublicKey) -> SubmissionId {
    SubmissionId(*key.0.first_chunk().expect("a key is longer"))
}

impl State {
    /// Whether the key's fence has been raised, and no account has it any more. Nobody can then raise that fence again, so
    /// nobody could shut out the service that holds it.
    pub fn is_spent(&self, key: &PublicKey) -> bool {
        let keys = &self.accounts.keys;
        self.follows(FormatVersion::V5) && keys.find(key).is_some_and(|number| keys.get(number).accounts == 0)
    }

    /// Whether `key` would return to `account` with a raised fence, or may do so with a fence from before version 5.
    pub fn is_barred(&self, account: AccountId, key: PublicKey) -> bool {
        (self.has_had(account, key) || self.lacks_note_of_raise(key))
            && self.accounts.get(account).is_some_and(|its| its.key != key)
            && self.has_raised_fence(&key)
    }

    fn lacks_note_of_raise(&self, key: PublicKey) -> bool {
        self.follows(FormatVersion::V5)
            && self.charter.has_unnoted_keys
            && self.note(Note::RaisedFence { key }).is_none()
    }

    /// The order stands at `index` in its block.
    pub fn record_raise(&mut self, account: AccountId, (stamp, index): (Stamp, u32)) {
        let key = self.accounts.get(account).expect("its fence was raised").key;
        if self.lacks_note_of_raise(key) {
            let line = [(index, Outcome::Settled)];
            self.take_note(Note::RaisedFence { key }, Scope::Account(account), stamp, line);
        }
    }

    pub fn has_raised_fence(&self, key: &PublicKey) -> bool {
        let keys = &self.accounts.keys;
        keys.find(key).is_some_and(|number| keys.get(number).fence > 0)
    }

    fn has_had(&self, account: AccountId, key: PublicKey) -> bool {
        let generation = self.generation().mark();
        self.note(Note::FirstKey { generation, account }).is_some_and(|first| first.id == start_of(&key))
            || self.note(Note::LaterKey { generation, account, key }).is_some()
    }

    /// The order stands at `index` in its block.
    pub fn record_key_change(
        &mut self,
        account: AccountId,
        [old, new]: [PublicKey; 2],
        (stamp, index): (Stamp, u32),
    ) {
        let (generation, line) = (self.generation().mark(), [(index, Outcome::Settled)]);
        let first = Note::FirstKey { generation, account };
        if self.note(first).is_none() {
            self.take_note_with(first, (Scope::Account(account), start_of(&old)), stamp, line);
        }
        self.push_key_memo(key_change_key(KeyChange::Lost, account, &old), stamp);
        let has_had = self.has_had(account, new);
        // Version 4 noted no keys, so one that a service fences may be returning although the book does not say so.
        if has_had || self.charter.has_unnoted_keys && self.has_raised_fence(&new) {
            self.push_key_memo(key_change_key(KeyChange::Regained, account, &new), stamp);
            self.key_change_bounds.raise(account, stamp.time);
        }
        if !has_had {
            self.take_note(
                Note::LaterKey { generation, account, key: new },
                Scope::Account(account),
                stamp,
                line,
            );
        }
    }

    fn push_key_memo(&mut self, key: Key, stamp: Stamp) {
        let mut memo = [0; ID_MEMO_BYTES];
        memo[..KEY_BYTES].copy_from_slice(&key);
        self.ids.push(memo, stamp);
    }

    /// For a submission that has authority and is within its window, where the ids have this `extent`. A clock that is a
    /// little fast dates an id after a change of key that it precedes.
    #[inline]
    pub fn check_key_changes(&self, submission: &Submission, extent: &Extent) -> Result<(), Fate> {
        let Submission { key, content, .. } = submission;
        let (born, KeyChangeBounds { of_all, buckets }) = (content.id.time(), &self.key_change_bounds);
        if born > *of_all + ID_EARLY_MAX {
            return Ok(());
        }
        let time_of =
            |change, account| Some(self.ids.find(&key_change_key(change, account, key), extent)?.1.time);
        let is_outdated = |account: AccountId| {
            born <= buckets[account.0 as usize % BUCKETS] + ID_EARLY_MAX
                && time_of(KeyChange::Regained, account).is_some_and(|gained| {
                    // A later rollback of the key is of an earlier generation. The bounds do not cover it, and they differ
                    // between validators, so it must not count.
                    let lost = time_of(KeyChange::Lost, account).filter(|lost| *lost <= gained);
                    born < gained || lost.is_some_and(|lost| born <= lost + ID_EARLY_MAX)
                })
        };
        let orderer = if let Action::Account { account, .. } = content.action { Some(account) } else { None };
        let (actors, mut last) = (content.lines().map(LineRef::actor).chain(orderer), None);
        if actors.filter(|actor| last.replace(*actor) != Some(*actor)).any(is_outdated) {
            Err(Fate::Fenced)
        } else {
            Ok(())
        }
    }
}
