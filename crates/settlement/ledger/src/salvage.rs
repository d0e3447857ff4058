//! Gives the standing orders of lost blocks again, in the block of the recovery.

use switchyard_types::*;

use crate::state::State;

impl State {
    /// An order is passed over if the loss has undone its account, or the admission of the member that posted it.
    pub fn keep_orders(&mut self, Salvage { orders, leavers, .. }: &Salvage) {
        for &(member, ref order) in orders {
            // The accounts of a leaver are in its own care again, until it has retired anew.
            let keeper = |account| {
                let keeper = self.sponsor(self.accounts.holder(account)?.member);
                (keeper == member || leavers.iter().any(|its| its.member == keeper)).then_some(keeper)
            };
            match *order {
                StandingOrder::Freeze { account } => {
                    _ = keeper(account).map(|keeper| self.freeze_account(keeper, account, true));
                }
                StandingOrder::Rekey { account, key } => {
                    // If there is no room for the new key, the old one must still not pay.
                    if let Some(keeper) = keeper(account)
                        && self.rekey_account(keeper, account, key).is_err()
                    {
                        _ = self.freeze_account(keeper, account, true);
                    }
                }
                StandingOrder::Post(ref contact) if self.committee().has(member) => {
                    self.amend_roster(|roster| {
                        roster.contacts.entry(member).or_default().update(contact.clone())
                    });
                }
                StandingOrder::Post(_) => {}
            }
        }
    }
}
