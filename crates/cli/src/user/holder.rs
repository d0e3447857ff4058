//! Whose money a statement or a feed of credits is about.

use switchyard_client::{Client, Holder};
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
    pub async fn holder(&self, client: &Client) -> Result<Holder, Failure> {
        match (self.member, self.account) {
            (Some(member), _) => {
                if member.index() >= client.committee().numbers() {
                    client.latest_header().await?;
                }
                check_member(client.committee().numbers(), member).map(Holder::Member)
            }
            (None, account) => Ok(Holder::Account(account.expect("the group is required"))),
        }
    }
}
