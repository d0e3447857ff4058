//! Pays a list of transfers under one name, so that any number of runs pay each line once.
//!
//! Each payer's lines, in order, are cut into parts of 2,000, and each part is a submission that carries
//! the name, its number and the digest of the whole list. The cut depends on nothing but the list, so every
//! run makes the same parts; the ledger orders a part only after the one before, and only once.
//!
//! A rerun takes the results that the ledger keeps with the name, and sends the parts that have none.

mod claim;
mod earlier;
mod recoveries;

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use switchyard_client::{Cause, Client, Confirmation, Error};
use switchyard_types::limits::SUBMISSION_TRANSFERS_MAX;
use switchyard_types::*;
use tokio::task::{JoinSet, spawn_blocking};

pub use self::claim::{claim_label, is_claim};
pub use self::earlier::Earlier;
pub use self::recoveries::{Recoveries, refused_label};

/// A submission and its receipt take about as many bytes as this many lines.
const SUBMISSION_LINES: usize = 6;
/// How many lines may be in flight. It starts with what a slow line carries well within an id's life, and grows by each
/// payer that is prompt. With a round trip of 200 ms, the most allows 160,000 payers a second.
const WINDOW_LINES: RangeInclusive<usize> = 20_000..=230_000;
const PROMPT: Duration = Duration::from_secs(limits::ID_LATE_MAX.as_secs() / 12);
const PAYERS_SIGNED_TOGETHER: usize = 128;

pub enum Keys {
    Derived(TestNetwork),
    ByPayer(HashMap<AccountId, Arc<SecretKey>>),
}

impl Keys {
    pub fn has(&self, payer: AccountId) -> bool {
        !matches!(self, Self::ByPayer(keys) if !keys.contains_key(&payer))
    }

    fn of(&self, payer: AccountId) -> Arc<SecretKey> {
        match self {
            Self::Derived(test) => Arc::new(test.key(TestKey::Account(payer))),
            Self::ByPayer(keys) => keys[&payer].clone(),
        }
    }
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
    /// It can never be ordered under this name.
    Conflict,
    Unknown,
    NotSent,
}

impl Verdict {
    /// Whether running the job again may change it.
    pub fn is_open(self) -> bool {
        matches!(self, Self::Unknown | Self::NotSent)
    }

    fn is_refused(self) -> bool {
        matches!(self, Self::Final { outcome, .. } if outcome != Outcome::Settled)
    }

    pub fn status(self) -> &'static str {
        match self {
            Self::Final { outcome, .. } => outcome.name(),
            Self::Used => "used",
            Self::Conflict => "conflict",
            Self::Unknown => "unknown",
            Self::NotSent => "not_sent",
        }
    }
}

pub struct Job {
    client: Client,
    /// Those before this run began.
    recoveries: Recoveries,
    /// Whether the list may be paid only on the chain that those leave.
    is_bound: bool,
    /// Beside its payers, it claims its name from this account.
    also_claimed: Option<AccountId>,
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
    /// Why lines were withheld for good, if any were.
    pub withheld: Option<Error>,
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
    pub fn new(client: Client, recoveries: Recoveries, label: String, transfers: Vec<Transfer>) -> Self {
        Self::of(client, recoveries, Name::of_job(label, &Action::Transfers(transfers.clone())), transfers)
    }

    fn of(client: Client, recoveries: Recoveries, name: Name, transfers: Vec<Transfer>) -> Self {
        let (mut payers, mut places) = (Vec::<Vec<usize>>::new(), HashMap::new());
        for (line, transfer) in transfers.iter().enumerate() {
            let place = *places.entry(transfer.from).or_insert(payers.len());
            payers.resize_with(payers.len().max(place + 1), Vec::new);
            payers[place].push(line);
        }
        Self { client, recoveries, is_bound: false, also_claimed: None, name, transfers, payers }
    }

    /// For a list that rests on what this chain holds.
    pub fn bound_to_its_chain(self) -> Self {
        Self { is_bound: true, ..self }
    }

    /// For a list whose rivals may share no payer with it, but all claim the name from `account`.
    pub fn also_claiming(self, account: Option<AccountId>) -> Self {
        let also_claimed = account.filter(|account| self.payers().all(|payer| payer != *account));
        Self { also_claimed, ..self }
    }

    /// The accounts from which it claims its name.
    pub fn claimants(&self) -> impl Iterator<Item = AccountId> {
        self.payers().chain(self.also_claimed)
    }

    pub fn label(&self) -> &str {
        &self.name.label
    }

    pub fn transfers(&self) -> &[Transfer] {
        &self.transfers
    }

    pub fn payers(&self) -> impl Iterator<Item = AccountId> {
        (0..self.payers.len()).map(|payer| self.account(payer))
    }

    fn account(&self, payer: usize) -> AccountId {
        self.transfers[self.payers[payer][0]].from
    }

    fn part(&self, payer: usize, part: usize) -> (Scope, u32) {
        (Scope::Account(self.account(payer)), part as u32)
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
        let mut payers: Vec<_> = (0..self.payers.len()).collect();
        // However soon a run ends, it has got further.
        payers.sort_by_cached_key(|payer| self.is_finished(*payer, &earlier));
        let sign = |group: &[usize]| {
            let (job, keys) = (self.clone(), keys.clone());
            let group: Vec<_> =
                group.iter().map(|payer| earlier.start(*payer, keys.has(self.account(*payer)))).collect();
            spawn_blocking(move || {
                let recovery = job.require_same_chain().err();
                let stop = |paid: Paid| Paid { error: paid.error.or_else(|| recovery.clone()), ..paid };
                group.into_iter().map(stop).map(|paid| (job.sign(&keys, &paid), paid)).collect::<Vec<_>>()
            })
        };
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let groups = stream::iter(payers.chunks(PAYERS_SIGNED_TOGETHER)).map(sign).buffered(threads);
        let mut signed =
            pin!(groups.flat_map(|group| stream::iter(group.expect("signing cannot fail"))).fuse());
        let mut results = self.results_of(&earlier, Verdict::NotSent);
        let client = if earlier.is_old { self.client.clone() } else { self.client.for_new_names() };
        // Each payer's earlier parts have been found to be as long as this job's.
        let client = client.for_known_cuts();
        // The first payer then goes alone, and the others only if the name was free there.
        let is_led = earlier.is_empty()
            && self.payers.len() > 1
            && !is_claim(&self.transfers[0])
            && self.fits_one_submission(keys);
        let (mut paying, mut in_flight, mut window) =
            (JoinSet::new(), 0, if is_led { 1 } else { *WINDOW_LINES.start() });
        let lines_of = |paid: &Paid| self.payers[paid.payer].len() + SUBMISSION_LINES;
        loop {
            tokio::select! {
                biased;
                Some(done) = paying.join_next() => {
                    let (paid, began): (Paid, Instant) = done.expect("paying cannot fail");
                    in_flight -= lines_of(&paid);
                    window = match began.elapsed() < PROMPT {
                        true => window + lines_of(&paid),
                        false => window.saturating_sub(lines_of(&paid)),
                    }
                    .clamp(*WINDOW_LINES.start(), *WINDOW_LINES.end());
                    if is_led && paid.payer == 0 {
                        results.stopped_by = paid.error.clone();
                    }
                    self.record(paid, &earlier, &mut results);
                }
                Some((parts, paid)) = signed.next(), if in_flight < window && !results.is_halted() => {
                    if parts.is_empty() {
                        progress.inc(paid.verdicts.len() as u64);
                        self.record(paid, &earlier, &mut results);
                        continue;
                    }
                    in_flight += lines_of(&paid);
                    let (pay, began) = (self.clone().pay(client.clone(), keys.clone(), paid, parts, progress.clone()), Instant::now());
                    paying.spawn(async move { (pay.await, began) });
                }
                else => return results,
            }
        }
    }

    /// Signs the payer's parts that have no verdicts yet, under new ids.
    fn sign(&self, keys: &Keys, paid: &Paid) -> Vec<Submission> {
        if paid.error.is_some() || paid.verdicts.len() == self.payers[paid.payer].len() {
            return Vec::new();
        }
        let (key, serial) = (&keys.of(self.account(paid.payer)), rand::random::<u32>());
        let sign = |(lines, part): (&[usize], u32)| {
            let name = Name { cut: Cut::Part(part), ..self.name.clone() };
            let transfers = lines.iter().map(|line| self.transfers[*line].clone()).collect();
            let id = match self.is_bound {
                true => SubmissionId::tied(self.client.id_time(), self.era(), serial.wrapping_add(part)),
                false => SubmissionId::new(self.client.id_time(), &rand::random()),
            };
            let action = Action::Transfers(transfers);
            Submission::sign(
                self.client.network_id(),
                key,
                Content { id, terms: Terms::VERSION_2, name: Some(name), action },
            )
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
            let (mut ids, reached) = (parts.iter().map(|part| part.content.id), progress.position());
            let confirmed = |receipt: Confirmation| {
                let (place, repeat) = ((receipt.height(), receipt.index()), ids.next() != Some(receipt.id()));
                paid.verdicts.extend(finals(receipt.outcomes().iter().copied(), place, receipt.id(), repeat));
                progress.inc(receipt.outcomes().len() as u64);
            };
            let Err(error) = client.submit_in_order(&parts, None, confirmed).await else { break };
            // The name makes it safe to sign anew on anybody's word. It is of use while the job gets on, or time has passed.
            let gets_on = progress.position() > reached;
            let aged = client.id_time() - oldest.content.id.time() > limits::ID_LATE_MAX / 2;
            // A member's new key begins an era too.
            let is_outdated = self.is_bound && !oldest.content.id.suits(self.era());
            paid.error = match error {
                // Every part has its verdict, and `Earlier` reports the lapse.
                Error::UsedBeforeUpgrade { .. } => None,
                Error::Refused { cause: Cause::Expired, .. } if aged || is_outdated => None,
                Error::Unknown { last: Some(Cause::Expired), .. } if gets_on || is_outdated => None,
                Error::Refused { cause: Cause::Used, .. } => self.recall_next(&mut paid).await.err(),
                error => Some(error),
            };
            paid.error = paid.error.take().or_else(|| self.require_same_chain().err());
            parts = self.sign(&keys, &paid);
        }
        paid
    }

    fn record(&self, Paid { payer, verdicts, error }: Paid, earlier: &Earlier, results: &mut Results) {
        let rest = match &error {
            Some(Error::Refused { cause: Cause::OutOfNames, .. }) => Verdict::NotSent,
            Some(Error::Refused { cause: Cause::Conflict, .. }) => Verdict::Conflict,
            // Any other refusal is that of one copy, and another run's may be on its way.
            Some(Error::Refused { .. } | Error::Unknown { .. }) => Verdict::Unknown,
            _ => Verdict::NotSent,
        };
        let concerns_one_payer = matches!(rest, Verdict::Conflict) || earlier.withheld.contains_key(&payer);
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
