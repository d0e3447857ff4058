//! Answers the questions with which an adapter of release 0.8.0 makes up for directories that it has never had. This release asks
//! none of them.

use borsh::BorshDeserialize;
use switchyard_types::{AccountId, Timestamp};

use super::directory::Directory;
use crate::problem::{Result, require};

pub const BICS_PATH: &str = "/v1/peer/bics";
pub const OWNERSHIP_PATH: &str = "/v1/peer/ownerships";

impl Directory {
    /// The BICs that the bank with this name may have had. If this directory is the older one, the accounts show the bank.
    pub fn tell_bics(&self, (name, accounts): (String, Vec<AccountId>)) -> Vec<String> {
        let mut banks = self.bearers(&name);
        if banks.is_empty() {
            banks.extend(accounts.iter().flat_map(|account| self.holders(*account)));
        }
        banks.iter().flat_map(|bank| bank.history.bics.clone()).collect()
    }

    pub fn confirm(&self, Ownership { bank, account, time }: Ownership) -> Result<()> {
        require!(self.gave(&bank, account, time), NotFound, "the directory does not say so");
        Ok(())
    }
}

/// That the `bank` had the `account` at this `time`.
#[derive(BorshDeserialize)]
pub struct Ownership {
    bank: String,
    account: AccountId,
    time: Timestamp,
}
