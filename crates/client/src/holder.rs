//! Whose money a statement or a feed is about.

use switchyard_types::*;

use crate::{Cause, Client, Error, Proofs};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holder {
    Member(ValidatorId),
    Account(AccountId),
}

impl Client {
    /// Fails unless there is such a member, and the genesis gives it the right founding accounts.
    pub(crate) async fn confirm_member(&self, member: ValidatorId) -> Result<(), Error> {
        if member.index() >= self.network().genesis.members.len() {
            return Err(Error::Refused {
                cause: Cause::NotFound,
                detail: format!("there is no member {member}"),
            });
        }
        self.confirm_founding_accounts(member).await
    }

    /// The holder's accounts as of `height`, in order.
    pub async fn accounts_of(&self, holder: Holder, height: Height) -> Result<Vec<AccountId>, Error> {
        let member = match holder {
            Holder::Account(account) => return Ok(vec![account]),
            Holder::Member(member) => member,
        };
        self.confirm_member(member).await?;
        let genesis = &self.network().genesis;
        let known = if genesis.member_of(AccountId(0)).is_some() { genesis.account_count() } else { 0 };
        let founding = (0..known).map(AccountId).filter(|id| genesis.member_of(*id) == Some(member));
        let opened: Vec<_> = (known..self.account_count(height).await?).map(AccountId).collect();
        if opened.is_empty() {
            return Ok(founding.collect());
        }
        let states = self.accounts(&opened, Some(height), Proofs::Witnessed).await?.accounts;
        let held = opened.into_iter().zip(states).filter(|(_, state)| state.member == member);
        Ok(founding.chain(held.map(|(id, _)| id)).collect())
    }

    /// How many accounts there are after the block at `height`. They are numbered densely, so a search finds the first that does not exist. Few are opened after the
    /// genesis, so it starts there with small steps.
    pub async fn account_count(&self, height: Height) -> Result<u32, Error> {
        let (mut at_least, mut at_most, mut step) = (self.network().genesis.account_count(), ACCOUNTS_MAX, 0);
        while at_least < at_most {
            let probe = at_least + step.min((at_most - at_least) / 2);
            match self.account(AccountId(probe), Some(height)).await {
                Ok(_) => (at_least, step) = (probe + 1, ACCOUNTS_MAX.min(2 * step + 1)),
                Err(error) if error.is_refusal(Cause::NotFound) => at_most = probe,
                Err(error) => return Err(error),
            }
        }
        Ok(at_least)
    }
}
