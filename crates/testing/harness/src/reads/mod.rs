//! Sends each read when it is due, and has every answer checked, whether or not it came with a proof.

mod calls;
mod paid;

use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use switchyard_client::{Client, Error};
use switchyard_types::*;
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, sleep_until};

use self::paid::Status;
pub(crate) use self::paid::{Paid, Payment};
use crate::bench::Progress;
use crate::cited::Floors;
use crate::model::Holding;
use crate::schedule::{PlannedRead, ReadKind, Schedule};
use crate::scribe::Entry;
use crate::tally::ReadTimes;
use crate::workload::Workload;

/// Bounds this process's memory in a flood. While the reads of so long a time are unanswered, further ones are not sent.
const OUTSTANDING_MAX: Duration = Duration::from_secs(2);
const OUTSTANDING_READS_MIN: usize = 10_000;
/// So many reads at most are begun before the lane turns to its answers.
const TURN_READS_MAX: usize = 64;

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
    Balance { account: AccountId, floor: Height, read: Result<(Height, Holding), Error> },
    Status { payment: Payment, read: Result<Option<Status>, Error> },
}

/// What has become of some of a lane's reads.
pub(crate) struct Results {
    ended: Vec<(ReadTimes, Answer)>,
    unsent: Vec<PlannedRead>,
    lane: usize,
    horizon: Height,
}

type UnderWay = JoinSet<(ReadTimes, Answer)>;

impl Reader {
    /// Sends the part with the number `lane` of so many `lanes`, and waits for its answers.
    pub async fn run(mut self, lane: usize, lanes: usize) {
        // On Linux this lowers only the lane's own thread, so that payments come first when the machine is full.
        rustix::process::nice(10).ok();
        let peak = self.workload.shape().peak_reads() * self.workload.share() / lanes as f64;
        let room = OUTSTANDING_READS_MIN.max((peak * OUTSTANDING_MAX.as_secs_f64()) as usize);
        let mut under_way = UnderWay::new();
        for index in 0..self.workload.slices() {
            let (slice, mut rng) = self.workload.reads(index, lane, lanes);
            let mut rest = &slice[..];
            while let Some(next) = rest.first() {
                match self.start + next.due {
                    due if due > Instant::now() => sleep_until(due).await,
                    _ => tokio::task::yield_now().await,
                }
                let now = self.start.elapsed();
                let count = rest.partition_point(|read| read.due <= now).min(TURN_READS_MAX);
                let due = rest.split_off(..count).expect("so many are due");
                let ended = Vec::from_iter(std::iter::from_fn(|| under_way.try_join_next()));
                let (sent, unsent) = due.split_at(count.min(room - under_way.len()));
                self.paid.take_news();
                sent.iter().for_each(|&read| self.begin(read, &mut rng, &mut under_way));
                self.report(lane, ended, unsent);
            }
        }
        while let Some(ended) = under_way.join_next().await {
            self.report(lane, vec![ended], &[]);
        }
    }

    fn report(
        &mut self,
        lane: usize,
        ended: Vec<Result<(ReadTimes, Answer), JoinError>>,
        unsent: &[PlannedRead],
    ) {
        let ended = Vec::from_iter(ended.into_iter().map(|ended| ended.expect("a read does not panic")));
        for (_, answer) in &ended {
            if let Answer::Balance { floor, .. } = answer {
                self.floors.end(*floor);
            }
        }
        let results = Results { ended, unsent: unsent.to_vec(), lane, horizon: self.floors.horizon() };
        self.scribe.send(Entry::Reads(results)).ok();
    }

    /// Until the first payment has its receipt, every read is of a balance.
    fn begin(&mut self, read: PlannedRead, rng: &mut ChaCha8Rng, under_way: &mut UnderWay) {
        let (client, PlannedRead { due, account, kind }) = (self.client.clone(), read);
        let payment = kind.is_status.then(|| self.paid.draw(rng)).flatten();
        let kind = ReadKind { is_status: payment.is_some(), ..kind };
        match payment {
            None => {
                let floor = self.floors.begin();
                self.spawn(under_way, kind, due, move || async move {
                    Answer::Balance {
                        account,
                        floor,
                        read: calls::balance(&client, account, kind.is_proved).await,
                    }
                })
            }
            Some(payment) => self.spawn(under_way, kind, due, move || async move {
                Answer::Status {
                    payment,
                    read: calls::status(&client, payment.actor, payment.id, kind.is_proved).await,
                }
            }),
        }
    }

    fn spawn<F: Future<Output = Answer> + Send>(
        &self,
        under_way: &mut UnderWay,
        kind: ReadKind,
        due: Duration,
        ask: impl FnOnce() -> F + Send + 'static,
    ) {
        let start = self.start;
        under_way.spawn(async move {
            let (sent, answer) = (start.elapsed(), ask().await);
            (ReadTimes { kind, due, sent, ended: start.elapsed() }, answer)
        });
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
