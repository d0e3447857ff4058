//! Whose money a statement or a feed of credits is about.

use switchyard_client::{Cause, Client, Error, Holder, Proofs};
use switchyard_types::*;

use crate::failure::Failure;
use crate::user::signing::check_member;
use crate::user::values;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct HolderOptions {
    /// All the accounts of this member
    #[arg(long, value_name = "M")]
    member: Option<ValidatorId>,
    /// This account alone
    #[arg(long, value_name = "ACCOUNT", value_parser = values::account)]
    account: Option<AccountId>,
}

impl HolderOptions {
    pub fn holder(&self, genesis: &Genesis) -> Result<Holder, Failure> {
        match (self.member, self.account) {
            (Some(member), _) => check_member(genesis, member).map(Holder::Member),
            (None, account) => Ok(Holder::Account(account.expect("the group is required"))),
        }
    }
}

/// The holder's accounts as of `height`, in order.
pub async fn accounts_of(client: &Client, holder: Holder, height: Height) -> Result<Vec<AccountId>, Error> {
    let member = match holder {
        Holder::Account(account) => return Ok(vec![account]),
        Holder::Member(member) => member,
    };
    client.confirm_founding_accounts(member).await?;
    let genesis = &client.network().genesis;
    let known = if genesis.member_of(AccountId(0)).is_some() { genesis.account_count() } else { 0 };
    let founding = (0..known).map(AccountId).filter(|id| genesis.member_of(*id) == Some(member));
    let opened: Vec<_> = (known..account_count(client, height).await?).map(AccountId).collect();
    if opened.is_empty() {
        return Ok(founding.collect());
    }
    let states = client.accounts(&opened, Some(height), Proofs::Witnessed).await?.accounts;
    let held = opened.into_iter().zip(states).filter(|(_, state)| state.member == member);
    Ok(founding.chain(held.map(|(id, _)| id)).collect())
}

/// Accounts are numbered densely, so a search finds the first that does not exist. Few are opened after the
/// genesis, so it starts there with small steps.
pub async fn account_count(client: &Client, height: Height) -> Result<u32, Error> {
    let (mut at_least, mut at_most, mut step) = (client.network().genesis.account_count(), ACCOUNTS_MAX, 0);
    while at_least < at_most {
        let probe = at_least + step.min((at_most - at_least) / 2);
        match client.account(AccountId(probe), Some(height)).await {
            Ok(_) => (at_least, step) = (probe + 1, ACCOUNTS_MAX.min(2 * step + 1)),
            Err(error) if error.is_refusal(Cause::NotFound) => at_most = probe,
            Err(error) => return Err(error),
        }
    }
    Ok(at_least)
}
