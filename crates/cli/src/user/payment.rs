//! The options of the commands that sign one line with an account's key.

use std::path::PathBuf;
use std::time::Duration;

use switchyard_client::{Client, Signer};
use switchyard_types::{AccountId, Action, Digest, Line, LineDetail, Operation, TestKey, Transfer};
use switchyard_user_io::values::test_keys;
use switchyard_user_io::{Destination, Failure, Manner, values};

use crate::options::NetOptions;
use crate::user::receipts::Summary;
use crate::user::sending::{earlier_run, send_as};

#[derive(clap::Args)]
pub struct SignerOptions {
    /// The key of the account that acts
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Save the receipt, which `verify` checks offline
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    pub net: NetOptions,
}

impl SignerOptions {
    pub async fn key_of(&self, client: &Client, account: AccountId) -> Result<Signer, Failure> {
        match &self.key {
            Some(path) => Ok(Signer::open(path).await?),
            None => Ok(test_keys(&client.network().genesis, "--key")?.key(TestKey::Account(account)).into()),
        }
    }

    pub fn destination(&self) -> Result<Option<Destination>, Failure> {
        self.receipt.as_deref().map(Destination::reserve).transpose()
    }
}

#[derive(clap::Args)]
pub struct PaymentOptions {
    /// Whole minor units: 1050, not 10.50
    #[arg(long, value_parser = values::amount, allow_negative_numbers = true)]
    pub amount: u64,
    /// Your name for this payment. Running it again under this name, at any time, pays nothing more
    #[arg(long, value_parser = values::name)]
    name: Option<String>,
    /// Up to 35 bytes, carried to the payee
    #[arg(long, value_parser = values::reference)]
    reference: Option<String>,
    /// The payment's identity outside the ledger, such as its UETR
    #[arg(long, value_name = "UUID", value_parser = values::tag)]
    tag: Option<[u8; 16]>,
    /// This payment returns the one with that tag
    #[arg(long, value_name = "UUID", value_parser = values::tag, conflicts_with = "tag")]
    returns: Option<[u8; 16]>,
    /// The salted digest of the payment's message: 32 bytes
    #[arg(long, value_name = "HEX", value_parser = values::digest)]
    digest: Option<Digest>,
    /// The ledger has refused the payment under this --name, or its hold has expired: try it again, mended if need be. It still pays only once
    #[arg(long, requires = "name")]
    retry: bool,
    /// For a retry of a payment from before release 0.7.0: a statement shows that no other name has paid it
    #[arg(long, requires = "retry")]
    checked_unpaid: bool,
    /// For a retry of a pruned try from before version 4: your records show that it leaves out no line of a linked group
    #[arg(long, requires = "retry")]
    checked_groups: bool,
    /// The number from `fence raise`. No block can include the payment once its key has another
    #[arg(long, value_name = "N")]
    fence: Option<switchyard_client::Fence>,
    #[command(flatten)]
    pub signer: SignerOptions,
}

impl PaymentOptions {
    /// The payment's name, unless the command has followed that to its later tries.
    pub fn name_of_first_try(&self) -> Option<&str> {
        self.name.as_deref().filter(|_| !self.retry)
    }

    pub async fn send(
        &self,
        client: &Client,
        operation: Operation,
        (from, to): (AccountId, AccountId),
        expires_in: Option<Duration>,
    ) -> Result<Summary, Failure> {
        match (&self.name, &operation) {
            (None, Operation::Issue | Operation::Redeem) => {
                return Err(Failure::input("usage", "--name is needed"));
            }
            (None, _) => test_keys(&client.network().genesis, "--name").map(drop)?,
            (Some(_), _) => {}
        }
        let key = self.signer.key_of(client, from).await?;
        let transfer =
            Transfer { from, to, amount: self.amount, reference: self.reference.clone().unwrap_or_default() };
        let (tag, is_return) = (self.tag.or(self.returns), self.returns.is_some());
        let detail = LineDetail { operation, linked: false, tag, digest: self.digest, is_return };
        let action = Action::of_lines(vec![Line { transfer, detail }]);
        let manner = Manner {
            expires_in,
            is_retry: self.retry,
            is_checked_unpaid: self.checked_unpaid,
            has_checked_groups: self.checked_groups,
            fence: self.fence,
        };
        match self.name.as_deref().and_then(|label| Some((label, values::check_new_name(label).err()?))) {
            Some((label, refusal)) => earlier_run(client, label, &action).await?.ok_or(refusal),
            None => send_as(manner, client, &key, self.name.clone(), action).await,
        }
    }
}
