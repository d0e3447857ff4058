//! Signs a schedule ahead of its time, so that signing takes no processor from the validators in a run.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_types::*;
use tokio::sync::mpsc;

use crate::schedule::{Planned, Schedule};

/// What does not fit is signed during the run.
const AHEAD_BYTES_MAX: usize = 512 << 20;
const CACHED_KEYS_MAX: usize = 1 << 19;
/// How long to sign for, to foresee how long the rest takes.
const TRIAL: Duration = Duration::from_millis(20);

pub struct Signed {
    pub due: Duration,
    pub row: usize,
    pub submission: Submission,
    pub forged: bool,
    pub is_retry: bool,
}

/// Signs for any account of a test network.
pub struct Signer {
    network: NetworkId,
    terms: Terms,
    test: TestNetwork,
    is_named: bool,
    /// Each slot goes to the first account that needs it, which tends to be a busy one.
    keys: Vec<OnceLock<Box<(AccountId, SecretKey)>>>,
}

impl Signer {
    pub fn new(network: NetworkId, terms: Terms, test: TestNetwork, is_named: bool) -> Self {
        let slots = (test.accounts as usize).clamp(1, CACHED_KEYS_MAX);
        Self {
            network,
            terms,
            test,
            is_named,
            keys: std::iter::repeat_with(OnceLock::new).take(slots).collect(),
        }
    }

    /// `start` is when the run starts. An id holds the time at which its submission is first due.
    fn sign(&self, planned: Planned, start: Timestamp) -> Signed {
        // As in a real client's id, every free bit is random, so that compression gains nothing from it.
        let random = ChaCha8Rng::seed_from_u64(planned.serial).random();
        let id = SubmissionId::new(start + planned.first_due, &random);
        let payer = planned.transfers[0].from;
        let action = Action::Transfers(planned.transfers);
        let name = self.is_named.then(|| Name::of_job(id.to_string(), &action));
        let content = Content { id, terms: self.terms, name, action };
        let derive = || self.test.key(TestKey::Account(payer));
        let slot = &self.keys[payer.0 as usize % self.keys.len()];
        let network = if planned.forged { &Digest::ZERO } else { &self.network };
        let submission = match &**slot.get_or_init(|| Box::new((payer, derive()))) {
            (owner, key) if *owner == payer => Submission::sign(network, key, content),
            _ => Submission::sign(network, &derive(), content),
        };
        let Planned { due, row, forged, is_retry, .. } = planned;
        Signed { due, row, submission, forged, is_retry }
    }

    /// Signs a sample, to size the signing ahead.
    pub fn forecast(&self, schedule: &dyn Schedule) -> Forecast {
        let (began, mut sampled, mut bytes) = (Instant::now(), 0, 0);
        while sampled < schedule.slices() && began.elapsed() < TRIAL {
            for planned in schedule.slice(sampled) {
                bytes += size_of::<Signed>() + size_of_val(&planned.transfers[..]);
                self.sign(planned, Timestamp(0));
            }
            sampled += 1;
        }
        let fitting = AHEAD_BYTES_MAX * sampled as usize / bytes.max(1);
        let slices = fitting.min(schedule.slices() as usize);
        let threads = crate::cores();
        let time = began.elapsed().mul_f64(slices as f64 / f64::from(sampled.max(1)) / threads as f64);
        Forecast { slices, threads, time }
    }

    /// Starts threads that sign the whole schedule, and that end when the result is dropped.
    pub fn start(self, schedule: Arc<dyn Schedule>, start: Timestamp, forecast: Forecast) -> Presigned {
        let signer = Arc::new(self);
        let spawn = |first: u32| {
            let (sender, receiver) = mpsc::channel(forecast.slices / forecast.threads + 1);
            let (signer, schedule) = (signer.clone(), schedule.clone());
            std::thread::spawn(move || {
                for index in (first..schedule.slices()).step_by(forecast.threads) {
                    let slice = schedule.slice(index).into_iter().map(|planned| signer.sign(planned, start));
                    if sender.blocking_send(slice.collect()).is_err() {
                        return;
                    }
                }
            });
            receiver
        };
        Presigned { queues: (0..forecast.threads as u32).map(spawn).collect(), next: 0 }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    /// How many slices are signed ahead.
    slices: usize,
    threads: usize,
    /// About how long that takes.
    pub time: Duration,
}

/// A schedule's signed slices, in order.
pub struct Presigned {
    /// The slices are dealt out to these in turn.
    queues: Vec<mpsc::Receiver<Vec<Signed>>>,
    next: usize,
}

impl Presigned {
    /// Waits until all that fits is signed.
    pub async fn filled(&self) {
        while !self.queues.iter().all(|queue| queue.capacity() == 0 || queue.is_closed()) {
            tokio::time::sleep(TRIAL).await;
        }
    }

    pub async fn next(&mut self) -> Option<Vec<Signed>> {
        let queue = self.next % self.queues.len();
        self.next += 1;
        self.queues[queue].recv().await
    }
}
