//! Pays a list of transfers under one name, so that any number of runs pay each line once.
//!
//! Each payer's lines, in order, are cut into parts of 2,000, and each part is a submission that carries
//! the name, its number and the digest of the whole list. The cut depends on nothing but the list, so every
//! run makes the same parts; the ledger orders a part only after the one before, and only once.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use switchyard_client::{Cause, Client, Confirmation, Error};
use switchyard_types::limits::SUBMISSION_TRANSFERS_MAX;
use switchyard_types::*;
use tokio::task::{JoinSet, spawn_blocking};

use crate::connect::refusal_code;
use crate::user::signing::job_digest;

/// With a round trip of 200 ms, this many allow 160,000 payers a second.
const PAYERS_IN_FLIGHT_MAX: usize = 32_768;
/// Enough to fill the network's pipeline, and few enough to be ordered well within an id's life.
const LINES_IN_FLIGHT_MAX: usize = 200_000;
const PAYERS_SIGNED_TOGETHER: usize = 128;
/// Twice this many payers are looked up before anything is sent.
const PAYERS_SAMPLED: usize = 32;
/// After this long, other validators are asked about the sample.
const SAMPLE_WAIT_MAX: Duration = Duration::from_millis(600);

pub enum Keys {
    Derived(TestNetwork),
    ByPayer(HashMap<AccountId, Arc<SecretKey>>),
}

/// What became of one line in this run.
#[derive(Clone, Copy)]
pub enum Verdict {
    /// It is in a block. `repeat` means that an earlier run put it there.
    Final {
        outcome: Outcome,
        height: Height,
        index: u32,
        id: SubmissionId,
        repeat: bool,
    },
    /// It was never ordered.
    Refused(Cause),
    Unknown,
    NotSent,
}

impl Verdict {
    pub fn status(self) -> &'static str {
        match self {
            Self::Final { outcome, .. } => outcome.name(),
            Self::Refused(cause) => refusal_code(cause),
            Self::Unknown => "unknown",
            Self::NotSent => "not_sent",
        }
    }
}

pub struct Job {
    client: Client,
    label: String,
    digest: [u8; 16],
    transfers: Vec<Transfer>,
    /// Each payer's places in `transfers`. Payers are in the order of their first line.
    payers: Vec<Vec<usize>>,
}

/// How far one payer came.
struct Paid {
    payer: usize,
    verdicts: Vec<Verdict>,
    error: Option<Error>,
}

pub struct Results {
    pub verdicts: Vec<Verdict>,
    /// Why the job stopped short, if it did.
    pub stopped_by: Option<Error>,
}

impl Job {
    pub fn new(client: Client, label: String, transfers: Vec<Transfer>) -> Self {
        let (mut payers, mut places) = (Vec::<Vec<usize>>::new(), HashMap::new());
        for (line, transfer) in transfers.iter().enumerate() {
            let place = *places.entry(transfer.from).or_insert(payers.len());
            payers.resize_with(payers.len().max(place + 1), Vec::new);
            payers[place].push(line);
        }
        let digest = job_digest(&Action::Transfers(transfers.clone()));
        Self { client, label, digest, transfers, payers }
    }

    pub fn transfers(&self) -> &[Transfer] {
        &self.transfers
    }

    pub fn payers(&self) -> impl Iterator<Item = AccountId> {
        self.payers.iter().map(|lines| self.transfers[lines[0]].from)
    }

    pub fn is_same_job(&self, earlier: &Confirmation) -> bool {
        earlier.entry().submission.content.name.as_ref().is_some_and(|name| name.job == self.digest)
    }

    /// Receipts of earlier runs under this name, for a sample of the payers. The ledger alone keeps a payer
    /// from paying twice; this finds a changed file before its new payers have paid. So one validator's
    /// word that there is none will do.
    pub async fn earlier_runs(&self, validator: ValidatorId) -> Vec<Confirmation> {
        let mut lowest: Vec<_> = self.payers().collect();
        lowest.sort_unstable();
        let sample: HashSet<_> =
            self.payers().take(PAYERS_SAMPLED).chain(lowest.into_iter().take(PAYERS_SAMPLED)).collect();
        let lookup = &Lookup::Name { label: self.label.clone(), part: 0 };
        let look_up = |payer| async move {
            match self
                .client
                .only(validator)
                .with_timeout(SAMPLE_WAIT_MAX)
                .receipt(Scope::Account(payer), lookup)
                .await
            {
                Err(error) if !error.is_refusal(Cause::NotFound) => {
                    self.client.receipt(Scope::Account(payer), lookup).await
                }
                answer => answer,
            }
        };
        join_all(sample.into_iter().map(look_up)).await.into_iter().flatten().collect()
    }

    /// Starts no further payer after a conflict, or after an outcome that is unknown.
    pub async fn run(self: &Arc<Self>, keys: Keys, progress: &ProgressBar) -> Results {
        let keys = Arc::new(keys);
        let sign = |first: usize| {
            let (job, keys) = (self.clone(), keys.clone());
            let payers = first..self.payers.len().min(first + PAYERS_SIGNED_TOGETHER);
            spawn_blocking(move || payers.map(|payer| (payer, job.sign(&keys, payer, 0))).collect::<Vec<_>>())
        };
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let groups =
            stream::iter((0..self.payers.len()).step_by(PAYERS_SIGNED_TOGETHER)).map(sign).buffered(threads);
        let mut signed =
            pin!(groups.flat_map(|group| stream::iter(group.expect("signing cannot fail"))).fuse());
        let mut results =
            Results { verdicts: vec![Verdict::NotSent; self.transfers.len()], stopped_by: None };
        let (mut paying, mut lines_in_flight) = (JoinSet::new(), 0);
        loop {
            let has_room = paying.len() < PAYERS_IN_FLIGHT_MAX && lines_in_flight < LINES_IN_FLIGHT_MAX;
            tokio::select! {
                biased;
                Some(paid) = paying.join_next() => {
                    let paid: Paid = paid.expect("paying cannot fail");
                    lines_in_flight -= self.payers[paid.payer].len();
                    self.record(paid, &mut results);
                }
                Some((payer, parts)) = signed.next(), if has_room && results.stopped_by.is_none() => {
                    lines_in_flight += self.payers[payer].len();
                    paying.spawn(self.clone().pay(keys.clone(), payer, parts, progress.clone()));
                }
                else => return results,
            }
        }
    }

    /// Signs the payer's parts from `first_part` on, under new ids.
    fn sign(&self, keys: &Keys, payer: usize, first_part: usize) -> Vec<Submission> {
        let lines = &self.payers[payer];
        let account = self.transfers[lines[0]].from;
        let key = match keys {
            Keys::Derived(test) => &test.key(TestKey::Account(account)),
            Keys::ByPayer(keys) => &*keys[&account],
        };
        let sign = |(lines, part): (&[usize], u32)| {
            let name = Name { label: self.label.clone(), part, job: self.digest };
            let transfers = lines.iter().map(|line| self.transfers[*line].clone()).collect();
            self.client.sign(key, Some(name), Action::Transfers(transfers))
        };
        lines.chunks(SUBMISSION_TRANSFERS_MAX).zip(0..).skip(first_part).map(sign).collect()
    }

    async fn pay(
        self: Arc<Self>,
        keys: Arc<Keys>,
        payer: usize,
        mut parts: Vec<Submission>,
        progress: ProgressBar,
    ) -> Paid {
        let mut verdicts = Vec::with_capacity(self.payers[payer].len());
        loop {
            let mut ids = parts.iter().map(|part| part.content.id);
            let confirmed = |receipt: Confirmation| {
                let (height, id, repeat) = (receipt.height(), receipt.id(), ids.next() != Some(receipt.id()));
                let places = receipt.outcomes().iter().zip(receipt.index()..);
                verdicts.extend(places.map(|(&outcome, index)| Verdict::Final {
                    outcome,
                    height,
                    index,
                    id,
                    repeat,
                }));
                progress.inc(receipt.outcomes().len() as u64);
            };
            let error = self.client.submit_in_order(&parts, None, confirmed).await.err();
            // The name makes it safe to sign anew. An id that expires while still young means a slow clock.
            let aged = switchyard_client::now() - parts[0].content.id.time() > limits::ID_LATE_MAX / 2;
            if !(aged && error.as_ref().is_some_and(|error| error.is_refusal(Cause::Expired))) {
                return Paid { payer, verdicts, error };
            }
            parts = self.sign(&keys, payer, verdicts.len() / SUBMISSION_TRANSFERS_MAX);
        }
    }

    fn record(&self, Paid { payer, verdicts, error }: Paid, results: &mut Results) {
        let rest = match &error {
            Some(Error::Refused { cause, .. }) => Verdict::Refused(*cause),
            Some(Error::Unknown { .. }) => Verdict::Unknown,
            _ => Verdict::NotSent,
        };
        for (line, verdict) in
            self.payers[payer].iter().zip(verdicts.into_iter().chain(std::iter::repeat(rest)))
        {
            results.verdicts[*line] = verdict;
        }
        let concerns_one_payer = matches!(rest, Verdict::Refused(Cause::UnknownPayer | Cause::Unauthorised));
        if results.stopped_by.is_none() && !concerns_one_payer {
            results.stopped_by = error;
        }
    }
}
