//! Checks a run's answers: against a replay of the blocks, against the closing balances, and between
//! validators.
//!
//! The client has proved each receipt to be in the block with a certain hash. So the receipts are right if
//! those blocks are the ones that replay correctly. A balance that was read is right if the replay has it at the read's
//! height. The replay covers other machines' transfers too.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use switchyard_client::{Client, Error, FinalBlock, Proofs};
use switchyard_types::{Account, AccountId, Digest, Header, Height, SubmissionId, TestNetwork, ValidatorId};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};

pub use crate::cited::Cited;
use crate::cited::{News, Reading, Readings};
use crate::lane::on_every_core;
use crate::model::Holding;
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
/// A live replay fetches little at a time, so that no validator has a burst to send.
const FOLLOWING_PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    pub wrong: u64,
    pub examples: Vec<String>,
    /// Why the check did not reach its end.
    pub unchecked: Option<String>,
    pub blocks: u64,
    pub largest_block: u32,
    pub validators_compared: usize,
    /// How many answers to reads of a balance were compared with the replay.
    pub balances_compared: u64,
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
        self.balances_compared += other.balances_compared;
        // The replay is merged last, and its examples must not be crowded out.
        self.examples.truncate(EXAMPLES_MAX - other.examples.len().min(EXAMPLES_MAX / 2));
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES_MAX);
        self.unchecked = self.unchecked.take().or(other.unchecked);
        self.blocks = self.blocks.max(other.blocks);
        self.largest_block = self.largest_block.max(other.largest_block);
        self.validators_compared = self.validators_compared.max(other.validators_compared);
    }
}

/// A validator's header at the closing height, and its balances for the sample.
type Testimony = Result<(ValidatorId, Header, Vec<Holding>), Error>;

pub struct Checker {
    client: Client,
    replay: Replay,
    /// Of the replayed blocks.
    hashes: BTreeMap<Height, Digest>,
    /// Those of heights that the replay has yet to reach.
    readings: Readings,
    shed: HashSet<SubmissionId>,
    findings: Findings,
}

impl Checker {
    /// Learns how every account stands now. Call it before anything is sent.
    pub async fn open(client: &Client, test: TestNetwork) -> Result<Self, Error> {
        let client = client.clone();
        on_every_core(async move {
            let (hashes, readings, shed, mut findings) = Default::default();
            let replay = crate::opening::read(&client.separate()?, test, &mut findings).await?;
            Ok(Self { client: client.with_timeout(READ_PATIENCE), replay, hashes, readings, shed, findings })
        })
        .await
    }

    /// That of the newest block which has been replayed.
    pub fn height(&self) -> Height {
        self.replay.newest.height
    }

    /// Replays blocks as they come, until the sender of `end` is dropped. See [`Cited::take_news`].
    pub(crate) async fn follow(
        mut self,
        take_news: impl Fn() -> News + Send + Sync + 'static,
        end: oneshot::Receiver<()>,
    ) -> Self {
        on_every_core(async move {
            let following = async {
                // `finish` takes up whatever is missed here, and reports a failure that lasts.
                while self.keep_up(&take_news).await.is_err() {
                    sleep(RETRY_PAUSE).await;
                }
            };
            tokio::select! {
                _ = end => {}
                () = following => {}
            }
            self
        })
        .await
    }

    async fn keep_up(&mut self, take_news: impl Fn() -> News) -> Result<(), Error> {
        let mut near = self.connect().await?;
        loop {
            let news = take_news();
            near.height = news.horizon;
            self.expect(news);
            near.blocks(self.height(), |block| self.apply(block)).await?;
            sleep(FOLLOWING_PAUSE).await;
        }
    }

    /// New connections are served by the threads that check, and share nothing with those of the load.
    async fn connect(&mut self) -> Result<Nearby, Error> {
        self.client = self.client.separate()?;
        Nearby::find(&self.client).await
    }

    /// Keeps trying for a while, since validators may be failing or restarting.
    pub async fn finish(self, cited: Cited) -> Findings {
        on_every_core(self.persist(cited)).await
    }

    async fn persist(mut self, mut cited: Cited) -> Findings {
        self.expect(cited.take_news());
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
        let first = self.connect().await?;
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
        let sample = Vec::from_iter(self.replay.touched().take(SAMPLE_ACCOUNTS));
        let answers = self.ask_every_validator(&sample);
        near.visit_accounts(self.replay.touched(), |accounts, found| self.compare_balances(accounts, found))
            .await?;
        self.compare_validators(&sample, answers.join_all().await);
        self.judge_leftovers(cited);
        Ok(())
    }

    /// Call it once the whole chain has been replayed.
    fn judge_leftovers(&mut self, cited: &Cited) {
        for height in std::mem::take(&mut self.readings).into_keys() {
            self.findings.wrong(format!("a read gave the height {height}, which the chain has not reached"));
        }
        for (height, _) in cited.blocks.iter().filter(|(height, hash)| self.hashes.get(height) != Some(hash))
        {
            self.findings
                .wrong(format!("a receipt names a block at height {height} that is not in the chain"));
        }
    }

    fn apply(&mut self, FinalBlock { block, hash, .. }: &FinalBlock) {
        self.replay.apply(block).into_iter().for_each(|fault| self.findings.wrong(fault.to_string()));
        self.hashes.insert(block.header.height, *hash);
        self.findings.blocks += 1;
        self.findings.largest_block = self.findings.largest_block.max(block.header.transfers);
        self.judge_readings();
        let ids = block.entries.iter().map(|entry| entry.submission.content.id);
        for id in ids.filter(|id| self.shed.contains(id)) {
            self.findings
                .wrong(format!("{id} was turned away as busy, and block {} holds it", block.header.height));
        }
    }

    fn expect(&mut self, News { readings, shed, .. }: News) {
        self.shed.extend(shed);
        readings.into_iter().for_each(|(height, more)| self.readings.entry(height).or_default().extend(more));
        self.judge_readings();
    }

    fn judge_readings(&mut self) {
        for (account, found) in self.readings.remove(&self.height()).unwrap_or_default() {
            let replayed = self.replay.model.accounts.get(account).unwrap_or_default();
            let found = match found {
                Reading::Spendable(balance) => Holding { balance, ..replayed },
                Reading::Whole(holding) => holding,
            };
            self.compare_balances(&[account], &[found]);
            self.findings.balances_compared += 1;
        }
    }

    fn compare_balances(&mut self, accounts: &[AccountId], found: &[Holding]) {
        for (&account, found) in accounts.iter().zip(found) {
            let (height, replayed) = (self.height(), self.replay.model.accounts.get(account));
            if replayed != Some(*found) {
                self.findings.wrong(format!(
                    "account {account} reads {found:?} at height {height}, and replays to {replayed:?}"
                ));
            }
        }
    }

    fn ask_every_validator(&self, sample: &[AccountId]) -> JoinSet<Result<Testimony, Elapsed>> {
        let height = self.replay.newest.height;
        let ask = |validator| {
            let (client, sample) = (self.client.only(validator), sample.to_vec());
            timeout(COMPARISON_PATIENCE, async move {
                let header = client.block(height).await?.block.header;
                let read = client.accounts(&sample, Some(height), Proofs::Skipped).await?;
                Ok::<_, Error>((validator, header, holdings(read.accounts)))
            })
        };
        self.client.committee().validators().map(ask).collect()
    }

    /// The newest block's hash covers all the blocks before it, and the state.
    fn compare_validators(&mut self, sample: &[AccountId], answers: Vec<Result<Testimony, Elapsed>>) {
        let height = self.height();
        self.findings.validators_compared = 0;
        for answer in answers.into_iter().flatten() {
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

#[cfg(test)]
mod tests;
