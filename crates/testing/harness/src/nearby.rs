//! Reads of very many accounts or blocks. Each validator limits its reads, so they are shared out among several.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_client::{Cause, Client, Error, FinalBlock, Proofs};
use switchyard_types::{Account, AccountId, Height, HoldRecord, ValidatorId};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{Instant, timeout_at};

use crate::model::Holding;

/// How much later than the first a validator may answer and still count as near.
const GRACE: Duration = Duration::from_millis(50);
/// Each validator that is asked probes all the others, so a large network is not asked whole.
const ASKED_MAX: usize = 128;
/// Blocks are fetched and checked in runs of this length, so many runs at once.
const RUN_BLOCKS: u64 = 16;
const RUNS_AT_ONCE: usize = 16;
const ACCOUNTS_AT_ONCE: usize = 1 << 21;

/// The validators that were quickest to answer a read of the latest state. Their word is not proved.
pub(crate) struct Nearby {
    client: Client,
    validators: Vec<ValidatorId>,
    /// The lowest that they gave, at which accounts are read.
    pub height: Height,
}

impl Nearby {
    pub async fn find(client: &Client) -> Result<Self, Error> {
        let ask = |validator| {
            let client = client.only(validator);
            async move { client.accounts(&[], None, Proofs::Checked).await.map(|read| (validator, read.height)) }
        };
        let mut asked: JoinSet<_> = client.committee().validators().take(ASKED_MAX).map(ask).collect();
        let mut near = loop {
            match asked.join_next().await.expect("a network has a validator").expect("a read does not panic")
            {
                Ok((first, height)) => {
                    break Self { client: client.clone(), validators: vec![first], height };
                }
                Err(error) if asked.is_empty() => return Err(error),
                Err(_) => {}
            }
        };
        let deadline = Instant::now() + GRACE;
        while let Ok(Some(answer)) = timeout_at(deadline, asked.join_next()).await {
            if let Ok(Ok((validator, height))) = answer {
                near.validators.push(validator);
                near.height = near.height.min(height);
            }
        }
        Ok(near)
    }

    /// Shows `visit` the blocks after `known` and up to [`Self::height`], in order.
    pub async fn blocks(&self, known: Height, mut visit: impl FnMut(&FinalBlock)) -> Result<(), Error> {
        let fetch = |(first, &validator): (u64, &ValidatorId)| {
            let (client, last) = (self.client.clone(), self.height.min(Height(first + RUN_BLOCKS - 1)));
            tokio::spawn(async move { client.blocks(Height(first)..=last, validator).await })
        };
        let firsts = (known.0 + 1..=self.height.0).step_by(RUN_BLOCKS as usize);
        let mut unasked =
            firsts.zip(self.validators.iter().cycle().skip(rand::random_range(0..self.validators.len())));
        let mut asked = VecDeque::<JoinHandle<_>>::new();
        loop {
            asked.extend(unasked.by_ref().take(RUNS_AT_ONCE - asked.len()).map(fetch));
            let Some(run) = asked.pop_front() else { return Ok(()) };
            let blocks = run.await.expect("a read does not panic")?;
            blocks.iter().for_each(&mut visit);
            // Only the visits must run in order, so another thread frees the blocks.
            tokio::spawn(async move { drop(blocks) });
        }
    }

    pub async fn accounts(&self, accounts: &[AccountId]) -> Result<Vec<Account>, Error> {
        let read = |(&validator, share): (&ValidatorId, &[AccountId])| {
            let (client, share, height) = (self.client.only(validator), share.to_vec(), self.height);
            tokio::spawn(async move { client.accounts(&share, Some(height), Proofs::Skipped).await })
        };
        let shares = accounts.chunks(accounts.len().div_ceil(self.validators.len()).max(1));
        let reads: Vec<_> = self.validators.iter().zip(shares).map(read).collect();
        let mut all = Vec::with_capacity(accounts.len());
        for read in reads {
            all.extend(read.await.expect("a read does not panic")?.accounts);
        }
        Ok(all)
    }

    /// Shows `visit` any number of accounts, a part at a time.
    pub async fn visit_accounts(
        &self,
        mut accounts: impl Iterator<Item = AccountId>,
        mut visit: impl FnMut(&[AccountId], &[Holding]),
    ) -> Result<(), Error> {
        loop {
            let part: Vec<_> = accounts.by_ref().take(ACCOUNTS_AT_ONCE).collect();
            if part.is_empty() {
                return Ok(());
            }
            let found: Vec<_> = self.accounts(&part).await?.into_iter().map(Holding::from).collect();
            visit(&part, &found);
        }
    }

    pub async fn open_holds(&self) -> Result<Vec<HoldRecord>, Error> {
        self.client.open_holds(self.validators[0], self.height).await
    }

    /// The `founded` accounts of the genesis, and those opened since.
    pub async fn count_accounts(&self, founded: u32) -> Result<u32, Error> {
        // One order opens tens of thousands, so the stride doubles until it passes the last account, and then halves.
        let (mut count, mut stride, mut has_passed) = (founded, 1, false);
        while stride > 0 {
            match self.accounts(&[AccountId(count + stride - 1)]).await {
                Ok(_) => count += stride,
                Err(error) if error.is_refusal(Cause::NotFound) => has_passed = true,
                Err(error) => return Err(error),
            }
            stride = if has_passed { stride / 2 } else { stride * 2 };
        }
        Ok(count)
    }
}
