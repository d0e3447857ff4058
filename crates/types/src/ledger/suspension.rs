//! From version 5 on, a rollback suspends every member's accounts until that member resumes them. Lost blocks may have frozen an
//! account or replaced its key, and only its member is sure to know.

use crate::{
    AccountId, EpochConfig, FormatVersion, Header, Height, MemberOrder, Rollback, Roster, ValidatorSet,
    encode,
};

/// The epoch's extension that holds the height of the last rollback that has suspended the members.
const SUSPENSION: u16 = 8;
/// The header's extension that holds the members whose accounts are suspended, unless there are none.
const SUSPENDED: u16 = 10;

impl MemberOrder {
    /// Ends the suspension of the member's accounts. Like any order, it holds only for the generation that it signs.
    ///
    /// It has the bytes of an order that thaws a number which no account can have. A new kind of order would keep programs of
    /// earlier releases from reading its block.
    pub const RESUME: Self = Self::FreezeAccount { account: AccountId(u32::MAX), frozen: false };
}

impl EpochConfig {
    /// Notes that the `rollback` in the block at `height` suspends the members, if it does. The block that activates version 5 must be
    /// the same under the release before, so it is the version of the `ended` epoch that counts.
    pub fn suspend_for(&mut self, rollback: &Rollback, ended: FormatVersion, height: Height) {
        if rollback.version.max(Some(ended)) >= Some(FormatVersion::V5) {
            self.extensions.set(SUSPENSION, encode(&height));
        }
    }

    /// The block of the last rollback that has suspended the members. They may have resumed since.
    pub fn last_suspension(&self) -> Option<Height> {
        borsh::from_slice(self.extensions.get(SUSPENSION)?).ok()
    }
}

impl Header {
    /// The members whose accounts are suspended after this block. A leaver's accounts count under its own number, and wait
    /// for [their keeper](Roster::keeper).
    pub fn suspended(&self) -> ValidatorSet {
        let listed = self.extensions.get(SUSPENDED).and_then(|bytes| borsh::from_slice(bytes).ok());
        // A rollback can end an epoch of version 1 or 2, whose headers have no extensions.
        let next = self.next_epoch.as_ref().filter(|next| next.last_suspension() == Some(self.height));
        listed.or_else(|| Some(next?.possible_committee()?.validators().collect())).unwrap_or_default()
    }

    pub fn set_suspended(&mut self, members: &ValidatorSet) {
        if !members.is_empty() {
            self.extensions.set(SUSPENDED, encode(members));
        }
    }
}

impl Roster {
    /// The members that must resume before the accounts of the `suspended` can act.
    pub fn keepers(&self, suspended: ValidatorSet) -> ValidatorSet {
        suspended.iter().filter_map(|member| self.keeper(member)).collect()
    }
}
