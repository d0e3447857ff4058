//! One measured and checked run.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_client::{Client, Error, now};
use switchyard_types::*;
use tokio::time::{Instant, timeout_at};

use crate::check::{Checker, Cited};
use crate::extras::{self, Extras};
use crate::load::{self, Answer, Routing};
use crate::schedule::Schedule;
use crate::signer::{Presigned, Signer};
use crate::tally::{Run, Tally};

/// How much of the ids' lifetime may be spent on signing that takes longer than foreseen.
const START_DELAY_MAX: Duration = Duration::from_secs(5);

pub struct Plan {
    pub test: TestNetwork,
    /// It covers the warm-up too.
    pub schedule: Arc<dyn Schedule>,
    pub warm_up: Duration,
    /// Reported with the results.
    pub seed: u64,
    /// Those whose transfers the schedule holds.
    pub members: ValidatorSet,
    /// By default, as soon as the signing ahead is done.
    pub start_at: Option<Timestamp>,
    pub routing: Routing,
    /// Each submission takes its id as its name.
    pub is_named: bool,
    pub extras: Option<Extras>,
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
            warm_up: Duration::ZERO,
            seed: 0,
            members: committee.validators().collect(),
            start_at: None,
            routing: Routing::Holder,
            is_named: false,
            extras: None,
            with_timeline: false,
            replay_live: false,
        }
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
    signed: Presigned,
    pub start: Instant,
    pub progress: Arc<Mutex<Progress>>,
}

impl Bench {
    /// Reads the opening balances and signs ahead. Sends nothing.
    pub async fn prepare(client: &Client, plan: Plan) -> Result<Self, Error> {
        let checker = Checker::open(client, plan.test).await?;
        client.connect().await;
        let network = client.network().genesis.id();
        let signer = Signer::new(network, client.terms(), plan.test, plan.is_named);
        let forecast = signer.forecast(&*plan.schedule);
        let planned = plan.start_at.unwrap_or(now() + forecast.time);
        let signed = signer.start(plan.schedule.clone(), planned, forecast);
        let latest = if plan.start_at.is_some() { planned } else { planned + START_DELAY_MAX };
        let _ = timeout_at(instant_of(latest), signed.filled()).await;
        let start = plan.start_at.unwrap_or(planned.max(now()));
        let window = plan.warm_up..plan.schedule.duration();
        let run = Run { network: Some(network), seed: plan.seed, start_unix_ms: start.0 / 1000, window };
        let tally = Tally::new(run, plan.members, plan.with_timeline);
        let progress = Arc::new(Mutex::new(Progress { tally, cited: Cited::default() }));
        Ok(Self { client: client.clone(), plan, checker, signed, start: instant_of(start), progress })
    }

    /// Sends the load, and shows each answer to `observe`.
    pub async fn send(self, observe: impl Fn(&Answer) + Send + Sync + 'static) -> Sent {
        let Self { client, plan, mut checker, signed, start, progress } = self;
        let shared = progress.clone();
        let record = move |answer: Answer| {
            observe(&answer);
            let mut progress = shared.lock();
            progress.tally.record(&answer);
            answer.result.iter().for_each(|receipt| progress.cited.note(receipt));
        };
        let load = async {
            let transfers = load::drive(&client, signed, start, &plan.routing, record);
            tokio::join!(transfers, extras::run(&client, &plan, start, &progress));
            tokio::time::sleep_until(start + plan.schedule.duration()).await;
        };
        tokio::select! {
            () = load => {}
            never = checker.follow(), if plan.replay_live => never,
        }
        let Progress { mut tally, cited } = std::mem::take(&mut *progress.lock());
        tally.findings.unchecked = Some("the run ended before its answers were checked".into());
        Sent { tally, cited, checker }
    }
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
        tally
    }
}

fn instant_of(time: Timestamp) -> Instant {
    let (instant, wall) = (Instant::now(), now());
    (instant + (time - wall)).checked_sub(wall - time).unwrap_or(instant)
}
