//! Pays a list of transfers under one name, so that any number of runs pay each line once.
//!
//! Each payer's lines, in order, are cut into parts of 2,000, and each part is a submission that carries
//! the name, its number and the digest of the whole list. The cut depends on nothing but the list, so every
//! run makes the same parts; the ledger orders a part only after the one before, and only once.
//!
//! A rerun sends the parts again, and gets their first receipts. Where those are pruned, it takes the results
//! that the ledger keeps with the name.

mod claim;
mod earlier;

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use switchyard_client::{Cause, Client, Confirmation, Error};
use switchyard_types::limits::SUBMISSION_TRANSFERS_MAX;
use switchyard_types::*;
use tokio::task::{JoinSet, spawn_blocking};

pub use self::claim::{claim_label, is_claim};
pub use self::earlier::Earlier;
use crate::connect::refusal_code;

/// With a round trip of 200 ms, this many allow 160,000 payers a second.
const PAYERS_IN_FLIGHT_MAX: usize = 32_768;
/// Enough to fill the network's pipeline, and few enough to be ordered well within an id's life.
const LINES_IN_FLIGHT_MAX: usize = 200_000;
const PAYERS_SIGNED_TOGETHER: usize = 128;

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
    /// An earlier run put it in a block that is pruned, in a version 1 epoch, which kept no results.
    Used,
    /// It was never ordered.
    Refused(Cause),
    Unknown,
    NotSent,
}

impl Verdict {
    /// Whether running the job again may change it.
    pub fn is_open(self) -> bool {
        matches!(self, Self::Unknown | Self::NotSent)
    }

    pub fn status(self) -> &'static str {
        match self {
            Self::Final { outcome, .. } => outcome.name(),
            Self::Used => "used",
            Self::Refused(cause) => refusal_code(cause),
            Self::Unknown => "unknown",
            Self::NotSent => "not_sent",
        }
    }
}

pub struct Job {
    client: Client,
    /// That of each payer's first part.
    name: Name,
    transfers: Vec<Transfer>,
    /// Each payer's places in `transfers`, in the order of their first lines.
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
    /// As in [`Earlier`].
    pub had_lapsed: bool,
}

impl Paid {
    fn next_part(&self) -> usize {
        self.verdicts.len().div_ceil(SUBMISSION_TRANSFERS_MAX)
    }
}

impl Results {
    /// A payer that is out of names leaves the job unfinished, but holds up no other.
    fn is_halted(&self) -> bool {
        self.stopped_by.as_ref().is_some_and(|error| !error.is_refusal(Cause::OutOfNames))
    }
}

/// The verdicts of a part whose first line has this height and index.
fn finals(
    outcomes: impl Iterator<Item = Outcome>,
    (height, index): (Height, u32),
    id: SubmissionId,
    repeat: bool,
) -> impl Iterator<Item = Verdict> {
    outcomes.zip(index..).map(move |(outcome, index)| Verdict::Final { outcome, height, index, id, repeat })
}

impl Job {
    pub fn new(client: Client, label: String, transfers: Vec<Transfer>) -> Self {
        Self::of(client, Name::of_job(label, &Action::Transfers(transfers.clone())), transfers)
    }

    fn of(client: Client, name: Name, transfers: Vec<Transfer>) -> Self {
        let (mut payers, mut places) = (Vec::<Vec<usize>>::new(), HashMap::new());
        for (line, transfer) in transfers.iter().enumerate() {
            let place = *places.entry(transfer.from).or_insert(payers.len());
            payers.resize_with(payers.len().max(place + 1), Vec::new);
            payers[place].push(line);
        }
        Self { client, name, transfers, payers }
    }

    pub fn label(&self) -> &str {
        &self.name.label
    }

    pub fn transfers(&self) -> &[Transfer] {
        &self.transfers
    }

    pub fn payers(&self) -> impl Iterator<Item = AccountId> {
        self.payers.iter().map(|lines| self.transfers[lines[0]].from)
    }

    fn part(&self, payer: usize, part: usize) -> (Scope, u32) {
        (Scope::Account(self.transfers[self.payers[payer][0]].from), part as u32)
    }

    fn parts_of(&self, payer: usize) -> impl ExactSizeIterator<Item = &[usize]> {
        self.payers[payer].chunks(SUBMISSION_TRANSFERS_MAX)
    }

    /// Starts no further payer after an outcome that is unknown. Whatever befalls the run, its results hold all
    /// that was final `earlier`.
    pub async fn run(
        self: &Arc<Self>,
        keys: &Arc<Keys>,
        earlier: Earlier,
        progress: &ProgressBar,
    ) -> Results {
        let sign = |first: usize| {
            let (job, keys) = (self.clone(), keys.clone());
            let payers = first..self.payers.len().min(first + PAYERS_SIGNED_TOGETHER);
            let group: Vec<_> = payers.map(|payer| earlier.start(payer)).collect();
            spawn_blocking(move || {
                group.into_iter().map(|paid| (job.sign(&keys, &paid), paid)).collect::<Vec<_>>()
            })
        };
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let groups =
            stream::iter((0..self.payers.len()).step_by(PAYERS_SIGNED_TOGETHER)).map(sign).buffered(threads);
        let mut signed =
            pin!(groups.flat_map(|group| stream::iter(group.expect("signing cannot fail"))).fuse());
        let mut results = Results {
            verdicts: vec![Verdict::NotSent; self.transfers.len()],
            stopped_by: None,
            had_lapsed: earlier.had_lapsed,
        };
        for (payer, verdicts) in &earlier.verdicts {
            self.payers[*payer]
                .iter()
                .zip(verdicts)
                .for_each(|(line, known)| results.verdicts[*line] = *known);
        }
        let client = if earlier.is_old { self.client.clone() } else { self.client.for_new_names() };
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
                Some((parts, paid)) = signed.next(), if has_room && !results.is_halted() => {
                    lines_in_flight += self.payers[paid.payer].len();
                    paying.spawn(self.clone().pay(client.clone(), keys.clone(), paid, parts, progress.clone()));
                }
                else => return results,
            }
        }
    }

    /// Signs the payer's parts that have no verdicts yet, under new ids.
    fn sign(&self, keys: &Keys, paid: &Paid) -> Vec<Submission> {
        let account = self.transfers[self.payers[paid.payer][0]].from;
        let key = match keys {
            Keys::Derived(test) => &test.key(TestKey::Account(account)),
            Keys::ByPayer(keys) => &*keys[&account],
        };
        let sign = |(lines, part): (&[usize], u32)| {
            let name = Name { part, ..self.name.clone() };
            let transfers = lines.iter().map(|line| self.transfers[*line].clone()).collect();
            self.client.sign(key, Some(name), Action::Transfers(transfers))
        };
        self.parts_of(paid.payer).zip(0..).skip(paid.next_part()).map(sign).collect()
    }

    async fn pay(
        self: Arc<Self>,
        client: Client,
        keys: Arc<Keys>,
        mut paid: Paid,
        mut parts: Vec<Submission>,
        progress: ProgressBar,
    ) -> Paid {
        progress.inc(paid.verdicts.len() as u64);
        while let Some(oldest) = parts.first() {
            let mut ids = parts.iter().map(|part| part.content.id);
            let confirmed = |receipt: Confirmation| {
                let (place, repeat) = ((receipt.height(), receipt.index()), ids.next() != Some(receipt.id()));
                paid.verdicts.extend(finals(receipt.outcomes().iter().copied(), place, receipt.id(), repeat));
                progress.inc(receipt.outcomes().len() as u64);
            };
            let Err(error) = client.submit_in_order(&parts, None, confirmed).await else { break };
            // The name makes it safe to sign anew. An id that expires while still young means a slow clock.
            let aged = switchyard_client::now() - oldest.content.id.time() > limits::ID_LATE_MAX / 2;
            paid.error = match error {
                // Every part has its verdict, and `Earlier` reports the lapse.
                Error::UsedBeforeUpgrade { .. } => None,
                Error::Refused { cause: Cause::Expired, .. } if aged => None,
                Error::Refused { cause: Cause::Used, .. } => self.recall_next(&mut paid).await.err(),
                error => Some(error),
            };
            if paid.error.is_some() {
                break;
            }
            parts = self.sign(&keys, &paid);
        }
        paid
    }

    fn record(&self, Paid { payer, verdicts, error }: Paid, results: &mut Results) {
        let rest = match &error {
            Some(Error::Refused { cause: Cause::OutOfNames, .. }) => Verdict::NotSent,
            Some(Error::Refused { cause, .. }) => Verdict::Refused(*cause),
            Some(Error::Unknown { .. }) => Verdict::Unknown,
            _ => Verdict::NotSent,
        };
        let concerns_one_payer =
            matches!(rest, Verdict::Refused(Cause::Conflict | Cause::UnknownPayer | Cause::Unauthorised));
        let (reached, unreached) = self.payers[payer].split_at(verdicts.len());
        reached.iter().zip(verdicts).for_each(|(line, verdict)| results.verdicts[*line] = verdict);
        for line in unreached {
            if results.verdicts[*line].is_open() {
                results.verdicts[*line] = rest;
            }
        }
        if error.is_some() && !results.is_halted() && !concerns_one_payer {
            results.stopped_by = error;
        }
    }
}
