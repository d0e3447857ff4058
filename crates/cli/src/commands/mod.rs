//! One file for each command: its `Args`, whose comment is its help, and `async fn run(Args)`.

mod account;
mod balance;
mod block;
mod receipt;
mod transfer;
mod validator;
mod verify;

use crate::failure::Failure;
use crate::report::Report;

#[derive(clap::Subcommand)]
pub enum Command {
    // Running a network.

    // Using a network.
    Transfer(transfer::Args),
    Receipt(receipt::Args),
    Verify(verify::Args),
    Balance(balance::Args),
    Block(block::Args),
    Account(account::Args),
    Validator(validator::Args),
    // Founding a network.
}

impl Command {
    pub async fn run(self) -> Result<Report, Failure> {
        match self {
            // Running a network.

            // Using a network.
            Self::Transfer(args) => transfer::run(args).await,
            Self::Receipt(args) => receipt::run(args).await,
            Self::Verify(args) => verify::run(args).await,
            Self::Balance(args) => balance::run(args).await,
            Self::Block(args) => block::run(args).await,
            Self::Account(args) => account::run(args).await,
            Self::Validator(args) => validator::run(args).await,
            // Founding a network.
        }
    }
}
