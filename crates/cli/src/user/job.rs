//! Pays a list of transfers under one name, so that any number of runs pay each line once.
//!
//! Each payer's lines, in order, are cut into parts of 2,000, and each part is a submission that carries
//! the name, its number and the digest of the whole list. The cut depends on nothing but the list, so every
//! run makes the same parts; the ledger orders a part only after the one before, and only once.
//!
//! A rerun sends the parts again, and gets their first receipts. Where those are pruned, it takes the results
//! that the ledger keeps with the name.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use switchyard_client::{Cause, Client, Confirmation, Error};
use switchyard_types::limits::SUBMISSION_TRANSFERS_MAX;
use switchyard_types::*;
use tokio::sync::Notify;
use tokio::task::{JoinSet, spawn_blocking};

use crate::connect::refusal_code;
use crate::failure::Failure;
use crate::user::signing::job_digest;
use crate::user::values::show_time;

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
    label: String,
    digest: [u8; 16],
    transfers: Vec<Transfer>,
    /// Each payer's places in `transfers`. The lowest payer comes first, and the rest in the order of
    /// their first line.
    payers: Vec<Vec<usize>>,
    has_a_receipt: Notify,
}

/// By payer, the verdicts of the first lines, where those are final and have no receipts any more.
#[derive(Default)]
pub struct Earlier(HashMap<usize, Vec<Verdict>>);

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
        let (mut payers, mut places) = (Vec::<Vec<usize>>::new(), HashMap::new());
        for (line, transfer) in transfers.iter().enumerate() {
            let place = *places.entry(transfer.from).or_insert(payers.len());
            payers.resize_with(payers.len().max(place + 1), Vec::new);
            payers[place].push(line);
        }
        if let Some((_, lowest)) = places.into_iter().min() {
            payers[..=lowest].rotate_right(1);
        }
        let digest = job_digest(&Action::Transfers(transfers.clone()));
        Self { client, label, digest, transfers, payers, has_a_receipt: Notify::new() }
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

    /// Looks the name up for every payer, and fails if one has used it for another list.
    ///
    /// The ledger alone keeps a payer from paying twice. This keeps a changed list's new payers from paying at all.
    pub async fn check_name(&self) -> Result<Earlier, Failure> {
        let firsts: Vec<_> = (0..self.payers.len()).map(|payer| self.part(payer, 0)).collect();
        let found = self.client.first_uses(&self.label, &firsts).await?;
        if let Some(other) = found.uses.iter().flatten().find(|first| first.job != job_mark(&self.digest)) {
            return Err(self.conflict(other.time));
        }
        let is_pruned =
            |payer: &usize| found.uses[*payer].as_ref().is_some_and(|first| first.height < found.oldest);
        Ok(self.recall((0..self.payers.len()).filter(is_pruned).collect()).await?)
    }

    fn conflict(&self, time: Timestamp) -> Failure {
        let (label, time) = (&self.label, show_time(time));
        let message = format!(
            "the name {label:?} was used at {time} for other contents, so nothing was sent. Finish that job \
             with its own file, and give new payments a new name"
        );
        Failure::refused("conflict", message)
    }

    /// The results of those of the `payers`' parts whose blocks are pruned.
    async fn recall(&self, payers: Vec<usize>) -> Result<Earlier, Error> {
        let parts_of =
            |&payer: &usize| (0..self.parts_of(payer).len()).map(move |part| self.part(payer, part));
        let parts: Vec<_> = payers.iter().flat_map(parts_of).collect();
        let found = self.client.first_uses(&self.label, &parts).await?;
        let (mut uses, mut earlier) = (&found.uses[..], Earlier::default());
        for payer in payers {
            let own = uses.split_off(..self.parts_of(payer).len()).expect("each part has an answer");
            let pruned = own.iter().zip(self.parts_of(payer)).map_while(|(first, lines)| {
                self.verdicts_of(first.as_ref().filter(|first| first.height < found.oldest)?, lines.len())
            });
            earlier.0.insert(payer, pruned.flatten().collect());
        }
        Ok(earlier)
    }

    /// None unless `first` is that of a part of this job with so many `lines`.
    fn verdicts_of(&self, first: &FirstUse, lines: usize) -> Option<Vec<Verdict>> {
        let verdicts: Vec<_> = match &first.result {
            Some(result) => finals(result.outcomes(), (first.height, result.index), result.id, true)
                .take(lines + 1)
                .collect(),
            None => vec![Verdict::Used; lines],
        };
        (first.job == job_mark(&self.digest) && verdicts.len() == lines).then_some(verdicts)
    }

    /// Starts no further payer after a conflict, or after an outcome that is unknown.
    ///
    /// The lowest payer goes alone until a part is final. Of two lists that are started at once under one name and
    /// have that payer in common, only one then pays anything.
    pub async fn run(self: &Arc<Self>, keys: Keys, mut earlier: Earlier, progress: &ProgressBar) -> Results {
        let keys = Arc::new(keys);
        let sign = |first: usize| {
            let (job, keys) = (self.clone(), keys.clone());
            let payers = first..self.payers.len().min(first + PAYERS_SIGNED_TOGETHER);
            let begun =
                |payer| Paid { payer, verdicts: earlier.0.remove(&payer).unwrap_or_default(), error: None };
            let group: Vec<_> = payers.map(begun).collect();
            spawn_blocking(move || {
                group.into_iter().map(|paid| (job.sign(&keys, &paid), paid)).collect::<Vec<_>>()
            })
        };
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let groups =
            stream::iter((0..self.payers.len()).step_by(PAYERS_SIGNED_TOGETHER)).map(sign).buffered(threads);
        let mut signed =
            pin!(groups.flat_map(|group| stream::iter(group.expect("signing cannot fail"))).fuse());
        let mut results =
            Results { verdicts: vec![Verdict::NotSent; self.transfers.len()], stopped_by: None };
        let (mut paying, mut lines_in_flight) = (JoinSet::new(), 0);
        let mut payers_max = 1;
        loop {
            let has_room = paying.len() < payers_max && lines_in_flight < LINES_IN_FLIGHT_MAX;
            tokio::select! {
                biased;
                () = self.has_a_receipt.notified(), if payers_max == 1 && !paying.is_empty() => {
                    payers_max = PAYERS_IN_FLIGHT_MAX;
                }
                Some(paid) = paying.join_next() => {
                    payers_max = PAYERS_IN_FLIGHT_MAX;
                    let paid: Paid = paid.expect("paying cannot fail");
                    lines_in_flight -= self.payers[paid.payer].len();
                    self.record(paid, &mut results);
                }
                Some((parts, paid)) = signed.next(), if has_room && !results.is_halted() => {
                    lines_in_flight += self.payers[paid.payer].len();
                    paying.spawn(self.clone().pay(keys.clone(), paid, parts, progress.clone()));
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
            let name = Name { label: self.label.clone(), part, job: self.digest };
            let transfers = lines.iter().map(|line| self.transfers[*line].clone()).collect();
            self.client.sign(key, Some(name), Action::Transfers(transfers))
        };
        self.parts_of(paid.payer).zip(0..).skip(paid.next_part()).map(sign).collect()
    }

    async fn pay(
        self: Arc<Self>,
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
                self.has_a_receipt.notify_one();
            };
            let Err(error) = self.client.submit_in_order(&parts, None, confirmed).await else { break };
            // The name makes it safe to sign anew. An id that expires while still young means a slow clock.
            let aged = switchyard_client::now() - oldest.content.id.time() > limits::ID_LATE_MAX / 2;
            paid.error = match error {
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

    /// Adds the verdicts of the payer's next part, which is final in a block that has been pruned.
    async fn recall_next(&self, paid: &mut Paid) -> Result<(), Error> {
        let part = paid.next_part();
        let lines = self.parts_of(paid.payer).nth(part).expect("it was just sent").len();
        let found = self.client.first_uses(&self.label, &[self.part(paid.payer, part)]).await;
        let verdicts = found.ok().and_then(|found| self.verdicts_of(found.uses[0].as_ref()?, lines));
        let detail = "a part is final from an earlier run, but its result could not be read".into();
        paid.verdicts.extend(verdicts.ok_or(Error::Unknown { last: Some(Cause::Used), detail })?);
        Ok(())
    }

    fn record(&self, Paid { payer, verdicts, error }: Paid, results: &mut Results) {
        let rest = match &error {
            Some(Error::Refused { cause: Cause::OutOfNames, .. }) => Verdict::NotSent,
            Some(Error::Refused { cause, .. }) => Verdict::Refused(*cause),
            Some(Error::Unknown { .. }) => Verdict::Unknown,
            _ => Verdict::NotSent,
        };
        // A conflict after a payer's first part means that version 1 has forgotten the parts before.
        let concerns_one_payer = match rest {
            Verdict::Refused(Cause::Conflict) => !verdicts.is_empty(),
            _ => matches!(rest, Verdict::Refused(Cause::UnknownPayer | Cause::Unauthorised)),
        };
        for (line, verdict) in
            self.payers[payer].iter().zip(verdicts.into_iter().chain(std::iter::repeat(rest)))
        {
            results.verdicts[*line] = verdict;
        }
        if error.is_some() && !results.is_halted() && !concerns_one_payer {
            results.stopped_by = error;
        }
    }
}
