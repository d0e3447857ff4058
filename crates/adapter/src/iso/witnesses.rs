//! Asks the other adapters whether a bank has had an account, where this one never had that directory. The payer's word is not
//! enough, since it could pay an accomplice and have the bank credit the amount. So it takes more members than can lie.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use switchyard_types::{AccountId, Timestamp, encode};
use tokio::time::timeout;

use crate::problem::{Result, require};
use crate::service::Adapter;

/// It leaves time for the rest of a delivery.
const ANSWERS_WAIT: Duration = Duration::from_secs(2);

/// That the `bank` had the `account` at this `time`.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Ownership {
    pub bank: String,
    pub account: AccountId,
    pub time: Timestamp,
}

impl Adapter {
    pub(super) fn bear_witness(&self, Ownership { bank, account, time }: &Ownership) -> Result<()> {
        require!(self.iso.directory.gave(bank, *account, *time), NotFound, "no directory here has said so");
        Ok(())
    }

    /// It asks nobody if the adapter knows when the bank gave the account up.
    pub(super) async fn is_witnessed(&self, claim: &Ownership) -> bool {
        let directory = &self.iso.directory;
        if directory.gave(&claim.bank, claim.account, Timestamp(0)) {
            return false;
        }
        // Any payer can cause these questions, so only one is under way.
        let _turn = self.iso.witnesses_turn.lock().await;
        let banks: HashMap<_, _> = directory.banks().map(|bank| (&bank.address, bank)).collect();
        let mut answers = FuturesUnordered::new();
        for bank in banks.into_values() {
            answers.push(async move {
                let account = *bank.accounts.values().min()?;
                bank.courier.confirms(encode(claim).into()).await.then_some(())?;
                Some(Box::pin(self.client.recent_account(account)).await.ok()?.1.member)
            });
        }
        let (liars, mut members) = (self.client.committee().liars_max().max(1), HashSet::new());
        let gather = async {
            while members.len() <= liars
                && let Some(member) = answers.next().await
            {
                members.extend(member);
            }
        };
        timeout(ANSWERS_WAIT, gather).await.ok();
        members.len() > liars
    }
}
