//! Checks a run's answers: against a replay of the blocks, against the closing balances, and between
//! validators.
//!
//! The client has proved each receipt to be in the block with a certain hash. So the receipts are right if
//! those blocks are the ones that replay correctly, and the replay needs nothing else from the run. It covers
//! other machines' transfers too.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use switchyard_client::{Client, Confirmation, Error, FinalBlock, Proofs};
use switchyard_types::*;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::model::{Holding, Model, supplies, totals};
use crate::nearby::Nearby;
use crate::replay::Replay;

const EXAMPLES_MAX: usize = 10;
/// How many balances every validator is asked for. The rest are shared out among a few.
const SAMPLE_ACCOUNTS: usize = 1_000;
/// A validator that takes longer is left out of the comparison.
const COMPARISON_PATIENCE: Duration = Duration::from_secs(3);
const CLOSING_PATIENCE: Duration = Duration::from_secs(20);
/// A validator that stops answering in the middle of the check holds it up for this long at most.
const READ_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    pub wrong: u64,
    pub examples: Vec<String>,
    /// Why the check did not reach its end.
    pub unchecked: Option<String>,
    pub blocks: u64,
    pub largest_block: u32,
    pub validators_compared: usize,
}

impl Findings {
    pub fn wrong(&mut self, what: String) {
        self.wrong += 1;
        if self.examples.len() < EXAMPLES_MAX {
            self.examples.push(what);
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.wrong += other.wrong;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES_MAX);
        self.unchecked = self.unchecked.take().or(other.unchecked);
        self.blocks = self.blocks.max(other.blocks);
        self.largest_block = self.largest_block.max(other.largest_block);
        self.validators_compared = self.validators_compared.max(other.validators_compared);
    }
}

/// The blocks that a run's receipts name.
#[derive(Default)]
pub struct Cited {
    blocks: BTreeMap<Height, Digest>,
    findings: Findings,
}

impl Cited {
    pub fn note(&mut self, receipt: &Confirmation) {
        let (height, hash) = (receipt.height(), receipt.block_hash());
        if *self.blocks.entry(height).or_insert(hash) != hash {
            self.findings.wrong(format!("receipts name two blocks at height {height}"));
        }
    }

    pub fn newest(&self) -> Height {
        self.blocks.last_key_value().map_or(Height(0), |(height, _)| *height)
    }
}

pub struct Checker {
    client: Client,
    replay: Replay,
    /// Of the replayed blocks.
    hashes: BTreeMap<Height, Digest>,
    findings: Findings,
}

impl Checker {
    /// Reads every account as it stands now. Call it before anything is sent.
    pub async fn open(client: &Client, test: TestNetwork) -> Result<Self, Error> {
        crate::on_every_core(Self::read_opening(client.clone(), test)).await
    }

    async fn read_opening(client: Client, test: TestNetwork) -> Result<Self, Error> {
        let (genesis, mut findings) = (&client.network().genesis, Findings::default());
        let (earlier, near) = (client.currencies().await?, Nearby::find(&client).await?);
        let replay = if near.height == Height(0) {
            Replay::new(genesis.header(), Model::founded(genesis, test))
        } else {
            // Open holds can be read only while the height is recent, so they come before the accounts.
            let (mut currencies, open) = tokio::try_join!(client.currencies(), near.open_holds())?;
            let header = client.block(near.height).await?.block.header;
            let accounts = holdings(near.all_accounts(test.accounts).await?);
            let money = totals(accounts.iter().copied());
            // The supplies are the latest ones. They are those of the height too, unless an issuer is at work.
            let adds_up = match currencies.iter().any(|currency| currency.issuer.is_some()) {
                true => earlier != currencies || money == supplies(&currencies),
                false => {
                    money.values().sum::<u128>()
                        == u128::from(test.accounts) * u128::from(test.opening_balance)
                }
            };
            if !adds_up {
                findings.wrong(format!(
                    "the balances at height {} add up to {money:?}, unlike the supply",
                    near.height
                ));
            }
            currencies
                .iter_mut()
                .zip(money.values())
                .for_each(|(currency, sum)| currency.supply = *sum as u64);
            Replay::new(header, Model::resumed(accounts, currencies, &open))
        };
        Ok(Self { client: client.with_timeout(READ_PATIENCE), replay, hashes: BTreeMap::new(), findings })
    }

    /// Replays blocks as they come, for networks that prune them. It never ends, and may be cancelled.
    pub async fn follow(&mut self) -> ! {
        let mut blocks = self.client.resume(self.replay.newest.height.next(), self.replay.newest.hash());
        loop {
            match blocks.next().await {
                Ok(run) => run.iter().for_each(|(block, _)| self.apply(block)),
                // `finish` takes up whatever is missed here, and reports a failure that lasts.
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Keeps trying for a while, since validators may be failing or restarting.
    pub async fn finish(self, cited: Cited) -> Findings {
        crate::on_every_core(self.persist(cited)).await
    }

    async fn persist(mut self, cited: Cited) -> Findings {
        let mut give_up_at = None;
        while let Err(error) = self.close(&cited).await {
            if let Error::Wrong { detail } = &error {
                self.findings.wrong(detail.clone());
            }
            if *give_up_at.get_or_insert(Instant::now() + CLOSING_PATIENCE) < Instant::now() {
                self.findings.unchecked = Some(format!("the answers could not be checked: {error}"));
                break;
            }
            sleep(RETRY_PAUSE).await;
        }
        self.findings.merge(cited.findings);
        self.findings
    }

    async fn close(&mut self, cited: &Cited) -> Result<(), Error> {
        let first = Nearby::find(&self.client).await?;
        first.blocks(self.replay.newest.height, |block| self.apply(block)).await?;
        // Others may have gone on sending meanwhile, and only recent balances are quick to read.
        let mut near = Nearby::find(&self.client).await?;
        if near.height < cited.newest() {
            self.findings.wrong(format!(
                "a read at height {} followed a receipt at {}",
                near.height,
                cited.newest()
            ));
        }
        near.height = near.height.max(cited.newest());
        near.blocks(self.replay.newest.height, |block| self.apply(block)).await?;
        near.height = self.replay.newest.height;
        let touched = (0..).map(AccountId).zip(&self.replay.touched).filter(|(_, touched)| **touched);
        let touched: Vec<_> = touched.map(|(account, _)| account).collect();
        let sample = &touched[..touched.len().min(SAMPLE_ACCOUNTS)];
        let (balances, ()) = tokio::join!(near.accounts(&touched), self.compare_validators(sample));
        self.compare_balances(&touched, &holdings(balances?));
        for (height, _) in cited.blocks.iter().filter(|(height, hash)| self.hashes.get(height) != Some(hash))
        {
            self.findings
                .wrong(format!("a receipt names a block at height {height} that is not in the chain"));
        }
        Ok(())
    }

    fn apply(&mut self, FinalBlock { block, hash, .. }: &FinalBlock) {
        self.replay.apply(block).into_iter().for_each(|fault| self.findings.wrong(fault.to_string()));
        self.hashes.insert(block.header.height, *hash);
        self.findings.blocks += 1;
        self.findings.largest_block = self.findings.largest_block.max(block.header.transfers);
    }

    fn compare_balances(&mut self, accounts: &[AccountId], found: &[Holding]) {
        for (account, found) in accounts.iter().zip(found) {
            let replayed = self.replay.model.accounts[account.0 as usize];
            if *found != replayed {
                self.findings
                    .wrong(format!("account {account} reads {found:?}, and replays to {replayed:?}"));
            }
        }
    }

    /// The newest block's hash covers all the blocks before it, and the state.
    async fn compare_validators(&mut self, sample: &[AccountId]) {
        let height = self.replay.newest.height;
        let ask = |validator| {
            let (client, sample) = (self.client.only(validator), sample.to_vec());
            timeout(COMPARISON_PATIENCE, async move {
                let header = client.block(height).await?.block.header;
                let read = client.accounts(&sample, Some(height), Proofs::Skipped).await?;
                Ok::<_, Error>((validator, header, holdings(read.accounts)))
            })
        };
        self.findings.validators_compared = 0;
        let asked: JoinSet<_> = self.client.network().committee().validators().map(ask).collect();
        for answer in asked.join_all().await.into_iter().flatten() {
            match answer {
                Ok((validator, header, accounts)) => {
                    self.findings.validators_compared += 1;
                    self.compare_balances(sample, &accounts);
                    if header != self.replay.newest {
                        self.findings
                            .wrong(format!("validator {validator} has another block at height {height}"));
                    }
                }
                Err(error @ Error::Wrong { .. }) => self.findings.wrong(error.to_string()),
                Err(_) => {}
            }
        }
    }
}

fn holdings(accounts: Vec<Account>) -> Vec<Holding> {
    accounts.into_iter().map(Holding::from).collect()
}
