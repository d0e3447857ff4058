//! Whose money a statement or a feed of credits is about.

use switchyard_client::{Client, Holder};
use switchyard_motions::members::check_member;
use switchyard_types::{AccountId, Committee, ValidatorId};
use switchyard_user_io::{Failure, values};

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
    /// It asks the network only about a member that the client has not heard of.
    pub async fn holder(&self, client: &Client) -> Result<Holder, Failure> {
        if self.member.is_some_and(|member| member.index() >= client.committee().numbers()) {
            client.latest_header().await?;
        }
        self.among(client.committee())
    }

    /// A retired member still has its accounts.
    pub fn among(&self, members: Committee) -> Result<Holder, Failure> {
        match (self.member, self.account) {
            (Some(member), _) => check_member(members.numbers(), member).map(Holder::Member),
            (None, account) => Ok(Holder::Account(account.expect("the group is required"))),
        }
    }
}
