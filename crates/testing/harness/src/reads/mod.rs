//! Sends each read when it is due, and has every answer checked, whether or not it came with a proof.

mod paid;

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use switchyard_client::{Client, Error, PaymentStatus, Proofs};
use switchyard_types::{AccountId, Height};
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::paid::Status;
pub(crate) use self::paid::{Paid, Payment};
use crate::bench::Progress;
use crate::cited::{Floors, Reading};
use crate::lane::until;
use crate::schedule::{PlannedRead, ReadKind, Schedule};
use crate::scribe::Entry;
use crate::tally::ReadTimes;
use crate::workload::Workload;

/// Bounds this process's memory in a flood. While the reads of so long a time are unanswered, further ones are not sent.
const OUTSTANDING_MAX: Duration = Duration::from_secs(2);
const OUTSTANDING_READS_MIN: usize = 10_000;
/// So many reads at most are begun before the lane turns to its answers.
const TURN_READS_MAX: usize = 512;
/// One in so many calls for proved balances reads whole accounts, so that held amounts are checked too.
const CALLS_PER_WHOLE: usize = 64;

/// One lane's part of the reads.
pub(crate) struct Reader {
    pub client: Client,
    pub workload: Arc<Workload>,
    pub scribe: Sender<Entry>,
    pub paid: Paid,
    pub floors: Floors,
    pub start: Instant,
}

enum Answer {
    Balance { account: AccountId, floor: Height, read: Result<(Height, Reading), Error> },
    Status { payment: Payment, read: Result<Option<Status>, Error> },
}

/// What has become of some of a lane's reads.
pub(crate) struct Results {
    ended: Vec<(ReadTimes, Answer)>,
    unsent: Vec<PlannedRead>,
    lane: usize,
    horizon: Height,
}

/// Each call reads all of one kind and one member that were due together.
#[derive(Default)]
struct UnderWay {
    calls: JoinSet<Call>,
    reads: usize,
    /// How many calls for proved balances have been made.
    proved_calls: usize,
}

struct Call {
    /// For balances.
    floor: Option<Height>,
    ended: Vec<(ReadTimes, Answer)>,
}

/// A read that is due, and the payment that it asks about, if any.
type Due = (PlannedRead, Option<Payment>);

impl Reader {
    /// Sends the part with the number `lane` of so many `lanes`, and waits for its answers.
    pub async fn run(mut self, lane: usize, lanes: usize) {
        // On Linux this lowers only the lane's own thread, so that payments come first when the machine is full.
        rustix::process::nice(10).ok();
        let peak = self.workload.shape().peak_reads() * self.workload.share() / lanes as f64;
        let room = OUTSTANDING_READS_MIN.max((peak * OUTSTANDING_MAX.as_secs_f64()) as usize);
        let mut under_way = UnderWay::default();
        for index in 0..self.workload.slices() {
            let (slice, mut rng) = self.workload.reads(index, lane, lanes);
            let mut rest = &slice[..];
            while let Some(next) = rest.first() {
                until(self.start + next.due).await;
                let now = self.start.elapsed();
                let count = rest.partition_point(|read| read.due <= now).min(TURN_READS_MAX);
                let due = rest.split_off(..count).expect("so many are due");
                while let Some(call) = under_way.calls.try_join_next() {
                    under_way.reads -= self.report(lane, call.expect("a read does not panic"), &[]);
                }
                let (sent, unsent) = due.split_at(count.min(room - under_way.reads));
                self.begin(sent, &mut rng, &mut under_way);
                if !unsent.is_empty() {
                    self.report(lane, Call { floor: None, ended: Vec::new() }, unsent);
                }
            }
        }
        while let Some(call) = under_way.calls.join_next().await {
            self.report(lane, call.expect("a read does not panic"), &[]);
        }
    }

    /// Returns how many reads have ended.
    fn report(&mut self, lane: usize, Call { floor, ended }: Call, unsent: &[PlannedRead]) -> usize {
        floor.into_iter().for_each(|floor| self.floors.end(floor));
        let count = ended.len();
        let results = Results { ended, unsent: unsent.to_vec(), lane, horizon: self.floors.horizon() };
        self.scribe.send(Entry::Reads(results)).ok();
        count
    }

    /// Until the first payment has its receipt, every read is of a balance.
    fn begin(&mut self, reads: &[PlannedRead], rng: &mut ChaCha8Rng, under_way: &mut UnderWay) {
        self.paid.take_news();
        let mut due = Vec::from_iter(reads.iter().map(|&read| {
            let payment = read.kind.is_status.then(|| self.paid.draw(rng)).flatten();
            let kind = ReadKind { is_status: payment.is_some(), ..read.kind };
            (PlannedRead { kind, account: payment.map_or(read.account, |its| its.actor), ..read }, payment)
        }));
        let network = self.client.network();
        let group = |(read, _): &Due| (read.kind.index(), network.member_of(read.account));
        due.sort_by_cached_key(group);
        under_way.reads += due.len();
        for reads in due.chunk_by(|one, next| group(one) == group(next)) {
            let ReadKind { is_status, is_proved } = reads[0].0.kind;
            let floor = (!is_status).then(|| self.floors.begin());
            let is_whole = is_proved && !is_status && under_way.proved_calls.is_multiple_of(CALLS_PER_WHOLE);
            under_way.proved_calls += usize::from(is_proved && !is_status);
            under_way.calls.spawn(call(self.client.clone(), reads.to_vec(), floor, is_whole, self.start));
        }
    }
}

/// Each read is proved, or on the word of the validator of the account's member.
async fn call(
    client: Client,
    reads: Vec<Due>,
    floor: Option<Height>,
    is_whole: bool,
    start: Instant,
) -> Call {
    let (kind, sent) = (reads[0].0.kind, start.elapsed());
    let proofs = if kind.is_proved { Proofs::Checked } else { Proofs::Skipped };
    let times = |ended| reads.iter().map(move |(read, _)| ReadTimes { kind, due: read.due, sent, ended });
    let ended = if let Some(floor) = floor {
        let accounts = Vec::from_iter(reads.iter().map(|(read, _)| read.account));
        let found: Vec<_> = if is_whole {
            match client.latest_accounts(&accounts).await {
                Ok(read) => {
                    read.accounts.iter().map(|&its| Ok((read.height, Reading::Whole(its.into())))).collect()
                }
                Err(error) => vec![Err(error); accounts.len()],
            }
        } else {
            let found = client.latest_balances(&accounts, proofs).await.into_iter();
            found.map(|read| read.map(|(height, balance)| (height, Reading::Spendable(balance)))).collect()
        };
        let answers =
            accounts.into_iter().zip(found).map(|(account, read)| Answer::Balance { account, floor, read });
        times(start.elapsed()).zip(answers).collect()
    } else {
        let payments = reads.iter().filter_map(|(_, payment)| *payment);
        let queries = Vec::from_iter(payments.clone().map(|payment| (payment.actor, payment.id)));
        let found = client.payment_statuses(&queries, proofs).await;
        let answers = payments
            .zip(found)
            .map(|(payment, read)| Answer::Status { payment, read: read.map(final_status) });
        times(start.elapsed()).zip(answers).collect()
    };
    Call { floor, ended }
}

/// None if the answer is that no block holds the submission.
fn final_status(status: PaymentStatus) -> Option<Status> {
    match status {
        PaymentStatus::Final { height, index, outcomes } => Some(Status::new(height, index, &outcomes)),
        PaymentStatus::Pending | PaymentStatus::Expired => None,
    }
}

impl Results {
    pub fn record(self, progress: &mut Progress) {
        self.ended.into_iter().for_each(|ended| record(progress, ended));
        self.unsent.into_iter().for_each(|read| progress.tally.record_unsent_read(read));
        progress.cited.horizons[self.lane] = self.horizon;
    }
}

fn record(Progress { tally, cited }: &mut Progress, (times, answer): (ReadTimes, Answer)) {
    let error = match answer {
        Answer::Balance { account, floor, read } => {
            cited.note_read(floor, account, read.as_ref().ok().copied());
            read.err()
        }
        Answer::Status { payment, read: Ok(status) } => {
            payment.fault_in(status).map(|detail| Error::Wrong { detail })
        }
        Answer::Status { read: Err(error), .. } => Some(error),
    };
    tally.record_read(times, error);
}
