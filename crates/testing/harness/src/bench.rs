//! One measured and checked run.

use std::ops::Range;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use switchyard_client::{Client, Error, now};
use switchyard_types::{Committee, NetworkId, TestNetwork, Timestamp, ValidatorSet};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::check::{Checker, Cited};
use crate::cited::{Floors, Newest};
use crate::lane::{Lane, process_time};
use crate::load::{Answer, OUTSTANDING_TRANSFERS_MAX, Routing, Sender};
use crate::payment_file;
use crate::reads::{Paid, Reader};
use crate::schedule::Schedule;
use crate::scribe::{Entry, Scribe};
use crate::signer::{Signer, Signing};
use crate::tally::{Run, Spent, Tally};
use crate::workload::Workload;

/// How much of the ids' lifetime may be spent on signing that takes longer than foreseen.
const START_DELAY_MAX: Duration = Duration::from_secs(5);
/// So many share the light submissions of one machine.
const LIGHT_CLIENTS: usize = 4;

pub struct Plan {
    pub test: TestNetwork,
    /// It covers the warm-up too.
    pub schedule: Arc<dyn Schedule>,
    /// The same as the schedule, unless that is a trace. It decides the reads, the surge and the file's lines.
    pub workload: Option<Arc<Workload>>,
    pub warm_up: Duration,
    /// Those whose transfers the schedule holds.
    pub members: ValidatorSet,
    /// By default, as soon as the signing ahead is done.
    pub start_at: Option<Timestamp>,
    pub routing: Routing,
    /// Each submission takes its id as its name.
    pub is_named: bool,
    /// The busiest member submits them a third of the way into the measured window.
    pub file_lines: usize,
    /// How many threads send the schedule, and how many the reads. Each is a client with its own connections.
    pub writers: usize,
    pub readers: usize,
    pub with_timeline: bool,
    /// Replay blocks during the run, which costs processor time but works however soon they are pruned.
    pub replay_live: bool,
}

impl Plan {
    /// All members' transfers, each at its own validator, with no warm-up.
    pub fn new(test: TestNetwork, committee: Committee, schedule: Arc<dyn Schedule>) -> Self {
        Self {
            test,
            schedule,
            workload: None,
            warm_up: Duration::ZERO,
            members: committee.validators().collect(),
            start_at: None,
            routing: Routing::Holder,
            is_named: false,
            file_lines: 0,
            writers: 1,
            readers: 0,
            with_timeline: false,
            replay_live: false,
        }
    }

    fn run(&self, network: NetworkId, start: Timestamp) -> Run {
        let shape = self.workload.as_ref().map(|workload| workload.shape());
        Run {
            network: Some(network),
            seed: shape.map_or(0, |shape| shape.seed),
            start_unix_ms: start.0 / 1000,
            window: self.warm_up..self.schedule.duration(),
            surge: shape.and_then(|shape| shape.surge.clone()),
        }
    }

    fn overload(&self) -> Option<Range<Duration>> {
        let surge = self.workload.as_ref()?.shape().surge.as_ref()?;
        surge.capacity.map(|_| surge.span.clone())
    }
}

/// What a run has seen so far.
#[derive(Default)]
pub struct Progress {
    pub tally: Tally,
    pub cited: Cited,
}

/// A run that is signed and ready to start.
pub struct Bench {
    client: Client,
    plan: Plan,
    checker: Checker,
    signing: Signing,
    /// That of the light clients comes last.
    writers: Vec<(Lane, Vec<Client>)>,
    readers: Vec<(Lane, Vec<Client>)>,
    pub start: Instant,
    pub progress: Arc<Mutex<Progress>>,
}

impl Bench {
    /// Reads the opening balances, connects, and signs ahead. Sends nothing.
    pub async fn prepare(client: &Client, plan: Plan) -> Result<Self, Error> {
        let checker = Checker::open(client, plan.test).await?;
        let (mut writers, readers) =
            (lanes("write", plan.writers, 1, client)?, lanes("read", plan.readers, 1, client)?);
        writers.extend(lanes("light", plan.overload().is_some().into(), LIGHT_CLIENTS, client)?);
        let mut connecting = Vec::new();
        for (lane, clients) in &writers {
            connecting.extend(
                clients.iter().cloned().map(|client| lane.run(async move { client.connect().await })),
            );
        }
        tokio::join!(client.connect(), join_all(connecting));

        let network = client.network().genesis.id();
        let signer = Signer::new(network, client.terms(), plan.test, plan.is_named);
        let forecast = signer.forecast(&*plan.schedule);
        let planned = plan.start_at.unwrap_or(now() + forecast.time);
        let signing =
            signer.start(plan.schedule.clone(), planned, forecast, plan.writers, plan.overload().is_some());
        let latest = if plan.start_at.is_some() { planned } else { planned + START_DELAY_MAX };
        let _ = timeout_at(instant_of(latest), signing.filled()).await;
        let start = plan.start_at.unwrap_or(planned.max(now()));

        let tally = Tally::new(plan.run(network, start), plan.members, plan.with_timeline);
        let progress = Progress { tally, cited: Cited::after(checker.height(), plan.readers) };
        let (client, start, progress) = (client.clone(), instant_of(start), Arc::new(Mutex::new(progress)));
        Ok(Self { client, plan, checker, signing, writers, readers, start, progress })
    }

    /// Sends the load, and shows each answer to `observe`.
    pub async fn send(self, observe: impl Fn(&Answer) + Send + Sync + 'static) -> Sent {
        let Self { client, plan, checker, mut signing, writers, readers, start, progress } = self;
        let (payments, paid): (_, Vec<_>) = readers.iter().map(|_| Paid::part_of(plan.readers)).unzip();
        let (scribe, recorded) = Scribe { progress: progress.clone(), observe, readers: payments }.start();
        let newest = progress.lock().cited.newest.clone();
        let senders = Vec::from_iter(writers.iter().flat_map(|(_, clients)| clients.clone()));
        let writing = writers.into_iter().zip(signing.take_lanes()).map(|((lane, clients), signed)| {
            let (routing, overload) = (plan.routing.clone(), plan.overload().unwrap_or_default());
            let sender = Sender {
                clients,
                start,
                routing,
                overload,
                record: recorder(scribe.clone(), newest.clone()),
            };
            lane.finish(sender.run(signed, OUTSTANDING_TRANSFERS_MAX / plan.writers))
        });
        let reading =
            readers.into_iter().zip(paid).enumerate().map(|(number, ((lane, mut clients), paid))| {
                let workload = plan.workload.clone().expect("a trace has no reads");
                let (client, floors) = (clients.remove(0), Floors::new(newest.clone()));
                let reader = Reader { client, workload, scribe: scribe.clone(), paid, floors, start };
                lane.finish(reader.run(number, plan.readers))
            });
        let (writing, reading, (loading, loaded)) =
            (join_all(writing), join_all(reading), oneshot::channel());
        drop(scribe);
        let load = async {
            let (writing, reading, (), ()) =
                tokio::join!(writing, reading, payment_file::pay(&client, &plan, start, &progress), recorded);
            tokio::time::sleep_until(start + plan.schedule.duration()).await;
            drop(loading);
            (writing.into_iter().sum(), reading.into_iter().sum())
        };
        let replay = async {
            let progress = progress.clone();
            match plan.replay_live {
                true => checker.follow(move || progress.lock().cited.take_news(), loaded).await,
                false => checker,
            }
        };
        let ((writing, reading), checker) = tokio::join!(load, replay);
        let Progress { mut tally, cited, .. } = std::mem::take(&mut *progress.lock());
        tally.spent = Spent { signing: signing.finish(), writing, reading, checking: Duration::ZERO };
        let copies = senders.iter().fold(client.sent(), |all, sender| all + sender.sent()).copies();
        tally.copies = copies.into_iter().map(|(cause, count)| (cause.into(), count)).collect();
        tally.findings.unchecked = Some("the run ended before its answers were checked".into());
        Sent { tally, cited, checker }
    }
}

/// So many lanes, each with so many `clients`.
fn lanes(name: &str, count: usize, clients: usize, like: &Client) -> Result<Vec<(Lane, Vec<Client>)>, Error> {
    let open = |_| {
        let lane = Lane::start(name);
        let clients = (0..clients).map(|_| lane.client(like)).collect::<Result<_, _>>()?;
        Ok((lane, clients))
    };
    (0..count).map(open).collect()
}

/// A receipt binds the very next read, however far behind the scribe is.
fn recorder(scribe: mpsc::Sender<Entry>, newest: Newest) -> Arc<dyn Fn(Answer) + Send + Sync> {
    Arc::new(move |answer: Answer| {
        answer.result.iter().for_each(|receipt| newest.raise(receipt.height()));
        scribe.send(Entry::Write(answer)).ok();
    })
}

/// A run whose load is over.
pub struct Sent {
    /// Complete but for the check, which it says is unfinished.
    pub tally: Tally,
    cited: Cited,
    checker: Checker,
}

impl Sent {
    pub async fn check(self) -> Tally {
        let Self { mut tally, cited, checker } = self;
        tally.findings.unchecked = None;
        tally.findings.merge(checker.finish(cited).await);
        let Spent { signing, writing, reading, .. } = tally.spent;
        tally.spent.checking = process_time().saturating_sub(signing + writing + reading);
        tally
    }
}

fn instant_of(time: Timestamp) -> Instant {
    let (instant, wall) = (Instant::now(), now());
    (instant + (time - wall)).checked_sub(wall - time).unwrap_or(instant)
}
