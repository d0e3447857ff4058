//! Orders that are unsafe before version 5, although the ledger carries them out.
//!
//! Only the intake of clients' submissions may refuse them. Release 0.9.0 executes them and votes for them, so a refusal in
//! execution would fork the chain, and one in a vote would stall it.

use switchyard_types::{Action, FormatVersion, MemberOrder};

use crate::Ledger;

const KEY_MAY_RETURN: &str = "this key's fence has been raised, and before version 5 the move could revive what the key has signed. \
    Give the account a new key, or activate version 5 first";

impl Ledger {
    /// Why a validator should not take this action from a client now.
    pub fn hazard(&self, action: &Action) -> Option<&'static str> {
        let (state, Action::Member { order, .. }) = (&self.state, action) else { return None };
        match order {
            _ if state.follows(FormatVersion::V5) => None,
            MemberOrder::ChangeMembers(approved) => approved.motion.hazard(&state.governance.epoch),
            // Those versions note no keys, so any move may be a return.
            MemberOrder::RekeyAccount { account, key } => {
                let is_move = state.accounts.get(*account).is_none_or(|its| its.key != *key);
                (is_move && state.has_raised_fence(key)).then_some(KEY_MAY_RETURN)
            }
            _ => None,
        }
    }
}
