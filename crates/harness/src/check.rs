//! Checks a run's answers: against a replay of the blocks, against the closing balances, and between
//! validators.
//!
//! The client has proved each receipt to be in the block with a certain hash. So the receipts are right if
//! those blocks are the ones that replay correctly, and the replay needs nothing else from the run. It covers
//! other machines' transfers too.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use switchyard_client::{Cause, Client, Confirmation, Error, Proofs};
use switchyard_types::*;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::replay::{Holding, Replay};

const EXAMPLES_MAX: usize = 10;
/// How many balances every validator is asked for. One of them is asked for all.
const SAMPLE_ACCOUNTS: usize = 1_000;
/// A validator that takes longer is left out of the comparison.
const COMPARISON_PATIENCE: Duration = Duration::from_secs(3);
/// Each goes to the validator that then answers first.
const ATTEMPTS_MAX: usize = 4;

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
        let near = nearest(client).await?;
        let height = latest_height(&near).await?;
        let (header, accounts) = if height == Height(0) {
            let opening = Holding { balance: test.opening_balance, frozen: false };
            (client.network().genesis.header(), vec![opening; test.accounts as usize])
        } else {
            (near.block(height).await?.block.header, read_all(&near, test.accounts, height).await?)
        };
        let mut findings = Findings::default();
        let money: u128 = accounts.iter().map(|account| u128::from(account.balance)).sum();
        if money != u128::from(test.accounts) * u128::from(test.opening_balance) {
            findings.wrong(format!("the balances at height {height} add up to {money}, unlike the genesis"));
        }
        Ok(Self {
            client: client.clone(),
            replay: Replay::new(header, accounts),
            hashes: BTreeMap::new(),
            findings,
        })
    }

    /// Replays blocks as they come, for networks that prune them. It never ends, and may be cancelled.
    pub async fn follow(&mut self) -> ! {
        loop {
            let client = self.client.clone();
            // `finish` takes up whatever is missed here, and reports a failure that lasts.
            let _ = self.replay_to(&client, Height(u64::MAX)).await;
            tokio::time::sleep(COMPARISON_PATIENCE).await;
        }
    }

    pub async fn finish(mut self, cited: Cited) -> Findings {
        for _ in 0..ATTEMPTS_MAX {
            self.findings.unchecked = match self.close(&cited).await {
                Ok(()) => None,
                Err(error @ Error::Wrong { .. }) => {
                    self.findings.wrong(error.to_string());
                    Some(error.to_string())
                }
                Err(error) => Some(format!("the answers could not be checked: {error}")),
            };
            if self.findings.unchecked.is_none() {
                break;
            }
        }
        self.findings.merge(cited.findings);
        self.findings
    }

    async fn close(&mut self, cited: &Cited) -> Result<(), Error> {
        let near = nearest(&self.client).await?;
        // The second pass catches up with what others sent during the first, so that the balances are recent.
        for _ in 0..2 {
            let latest = latest_height(&near).await?;
            if latest < cited.newest() {
                self.findings
                    .wrong(format!("a read at height {latest} followed a receipt at {}", cited.newest()));
            }
            self.replay_to(&near, latest.max(cited.newest())).await?;
        }
        let height = self.replay.newest.height;
        let touched = (0..).map(AccountId).zip(&self.replay.touched).filter(|(_, touched)| **touched);
        let touched: Vec<_> = touched.map(|(account, _)| account).collect();
        self.compare_balances(&touched, &read(&near, &touched, height).await?);
        self.compare_validators(&touched[..touched.len().min(SAMPLE_ACCOUNTS)]).await;
        for (height, _) in cited.blocks.iter().filter(|(height, hash)| self.hashes.get(height) != Some(hash))
        {
            self.findings
                .wrong(format!("a receipt names a block at height {height} that is not in the chain"));
        }
        Ok(())
    }

    async fn replay_to(&mut self, source: &Client, height: Height) -> Result<(), Error> {
        let mut blocks = source.follow(self.replay.newest.height.next());
        while self.replay.newest.height < height {
            let block = blocks.next().await?.block;
            self.replay.apply(&block).into_iter().for_each(|fault| self.findings.wrong(fault.to_string()));
            self.hashes.insert(block.header.height, block.header.hash());
            self.findings.blocks += 1;
            self.findings.largest_block = self.findings.largest_block.max(block.header.transfers);
        }
        Ok(())
    }

    fn compare_balances(&mut self, accounts: &[AccountId], found: &[Holding]) {
        for (account, found) in accounts.iter().zip(found) {
            let replayed = self.replay.accounts[account.0 as usize];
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
                Ok::<_, Error>((validator, header, read(&client, &sample, height).await?))
            })
        };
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

/// A client that asks only the validator that is first to answer a read of the latest state.
pub async fn nearest(client: &Client) -> Result<Client, Error> {
    let ask = |validator| {
        let client = client.only(validator);
        async move { latest_height(&client).await.map(|_| client) }
    };
    let mut asked: JoinSet<_> = client.network().committee().validators().map(ask).collect();
    loop {
        let answer =
            asked.join_next().await.expect("a network has a validator").expect("a read does not panic");
        if answer.is_ok() || asked.is_empty() {
            return answer;
        }
    }
}

pub async fn latest_height(client: &Client) -> Result<Height, Error> {
    Ok(client.accounts(&[], None, Proofs::Checked).await?.height)
}

async fn read(client: &Client, accounts: &[AccountId], height: Height) -> Result<Vec<Holding>, Error> {
    let reading = client.accounts(accounts, Some(height), Proofs::Skipped).await?;
    let holding = |account: &Account| Holding { balance: account.balance, frozen: account.frozen };
    Ok(reading.accounts.iter().map(holding).collect())
}

/// The `founded` accounts of the genesis, and those opened since.
async fn read_all(client: &Client, founded: u32, height: Height) -> Result<Vec<Holding>, Error> {
    let mut accounts = read(client, &(0..founded).map(AccountId).collect::<Vec<_>>(), height).await?;
    loop {
        match read(client, &[AccountId(accounts.len() as u32)], height).await {
            Ok(opened) => accounts.extend(opened),
            Err(error) if error.is_refusal(Cause::NotFound) => return Ok(accounts),
            Err(error) => return Err(error),
        }
    }
}
