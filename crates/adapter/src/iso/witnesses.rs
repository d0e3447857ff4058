//! Asks the other adapters whether a bank has had an account, where this one never had that directory. The payer's word is not
//! enough, since it could pay an accomplice and have the bank credit the amount. So it takes more members than can lie.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use switchyard_types::{AccountId, Timestamp, ValidatorId, encode};
use tokio::sync::{Mutex, OwnedMutexGuard};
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

/// Any payer can cause these questions, so each paying member has only one under way. Those that fail then hold up no other member's.
#[derive(Default)]
pub struct Turns(parking_lot::Mutex<HashMap<ValidatorId, Arc<Mutex<()>>>>);

impl Turns {
    async fn take(&self, payer: ValidatorId) -> OwnedMutexGuard<()> {
        let queue = self.0.lock().entry(payer).or_default().clone();
        queue.lock_owned().await
    }
}

impl Adapter {
    pub(super) fn bear_witness(&self, Ownership { bank, account, time }: &Ownership) -> Result<()> {
        require!(self.iso.directory.gave(bank, *account, *time), NotFound, "no directory here has said so");
        Ok(())
    }

    /// For a line `from` that account. It asks nobody if the adapter knows when the bank gave the account up.
    pub(super) async fn is_witnessed(&self, claim: &Ownership, from: AccountId) -> bool {
        let directory = &self.iso.directory;
        if directory.gave(&claim.bank, claim.account, Timestamp(0)) {
            return false;
        }
        let Ok(Some(payer)) = self.member_of(from).await else { return false };
        let _turn = self.iso.witnesses_turns.take(payer).await;
        let banks: HashMap<_, _> = directory.banks().map(|bank| (&bank.address, bank)).collect();
        let mut answers = FuturesUnordered::new();
        for bank in banks.into_values() {
            answers.push(async move {
                let account = *bank.accounts.values().min()?;
                bank.courier.confirms(encode(claim).into()).await.then_some(())?;
                // Those that can lie are counted among the present members.
                self.member_of(account).await.ok()?.filter(|member| self.client.committee().has(*member))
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

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_members_question_holds_up_only_its_own() {
        let turns = Turns::default();
        let _unanswered = turns.take(ValidatorId(2)).await;
        assert_eq!(
            [2, 0].map(|payer| turns.take(ValidatorId(payer)).now_or_never().is_some()),
            [false, true]
        );
    }
}
