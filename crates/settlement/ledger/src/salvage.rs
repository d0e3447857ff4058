//! Gives the standing orders of lost blocks again, in the block of the recovery.

use switchyard_types::{HolderCell, NO_MEMBER, Salvage, StandingOrder};

use crate::state::State;

impl State {
    /// An order is passed over only if the rollback has undone its account, or the admission of the member that posted it. Lost
    /// blocks may have changed an account's keeper, or made room for its key, so neither is asked about. A [`Replay`](crate::Replay)
    /// could not ask either.
    pub fn keep_orders(&mut self, salvage: &Salvage) {
        for &(member, ref order) in &salvage.orders {
            let holder_of = |account| self.accounts.holder(account).filter(|its| its.member != NO_MEMBER);
            match *order {
                StandingOrder::Freeze { account } => {
                    if let Some(holder) = holder_of(account) {
                        self.accounts.holders.set(account.0, HolderCell { frozen: true, ..holder }.bytes());
                    }
                }
                StandingOrder::Rekey { account, key } => {
                    if let Some(holder) = holder_of(account) {
                        self.give_key(account, holder, key);
                    }
                }
                StandingOrder::Post(ref contact) if self.committee().has(member) => {
                    self.amend_roster(|roster| {
                        roster.contacts.entry(member).or_default().update(contact.clone())
                    });
                }
                StandingOrder::Post(_) => {}
                StandingOrder::Dismiss { currency, successor } => self.dismiss_issuer(currency, successor),
                StandingOrder::Oversee { overseer } => self.appoint(overseer, true),
            }
        }
        self.await_overseer();
    }
}
