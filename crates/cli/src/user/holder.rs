//! Whose money a statement or a feed of credits is about.

use switchyard_client::Holder;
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
