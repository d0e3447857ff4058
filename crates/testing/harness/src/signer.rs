//! Signs a schedule ahead of its time, so that signing takes no processor from the validators in a run.

use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_types::{
    AccountId, Action, Content, Digest, Line, LineDetail, Name, NetworkId, Operation, SecretKey, Submission,
    SubmissionId, Terms, TestKey, TestNetwork, Timestamp, Transfer, hold_id,
};
use tokio::sync::mpsc;

use crate::lane::{spawn_thread, thread_time};
use crate::schedule::{Form, Planned, Schedule};

/// What does not fit is signed during the run.
const AHEAD_BYTES_MAX: usize = 512 << 20;
const CACHED_KEYS_MAX: usize = 1 << 19;
/// How long to sign for, to foresee how long the rest takes.
const TRIAL: Duration = Duration::from_millis(20);
/// How long a payee has to accept a hold.
const HOLD_LIFE: Duration = Duration::from_secs(25);

pub struct Signed {
    pub due: Duration,
    pub row: usize,
    pub submission: Submission,
    pub forged: bool,
    pub is_retry: bool,
    pub is_light: bool,
    /// For a hold, what its payee sends once it has a receipt.
    pub acceptance: Option<Box<Submission>>,
}

impl Signed {
    fn bytes(&self) -> usize {
        let lines = match &self.submission.content.action {
            Action::Lines(lines) => size_of_val(&lines[..]),
            plain => plain.weight() * size_of::<Transfer>(),
        };
        size_of::<Self>() + lines + self.acceptance.as_ref().map_or(0, |_| size_of::<Submission>() + lines)
    }
}

/// Signs for any account of a test network.
pub struct Signer {
    network: NetworkId,
    terms: Terms,
    test: TestNetwork,
    is_named: bool,
    /// Each slot goes to the first key that needs it, which tends to be a busy one.
    keys: Vec<OnceLock<Box<(AccountId, SecretKey)>>>,
}

impl Signer {
    pub fn new(network: NetworkId, terms: Terms, test: TestNetwork, is_named: bool) -> Self {
        let slots = (test.key_count() as usize).clamp(1, CACHED_KEYS_MAX);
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
        let Planned { due, first_due, serial, is_retry, row, transfers, forged, form, is_light } = planned;
        // As from a real client, every free bit is random, so that compression gains nothing from it.
        let (mut rng, time) = (ChaCha8Rng::seed_from_u64(serial), start + first_due);
        let (id, mut acceptance) = (SubmissionId::new(time, &rng.random()), None);
        let action = match form {
            Form::Plain => Action::Transfers(transfers),
            Form::Tagged => Action::Lines(tagged(transfers, Operation::Pay, &mut rng)),
            Form::Held => {
                let lines = tagged(transfers, Operation::Hold { until: time + HOLD_LIFE }, &mut rng);
                if !is_retry {
                    let (own_id, action) =
                        (SubmissionId::new(time, &rng.random()), self.accept(id, &lines[0]));
                    acceptance = Some(Box::new(self.submission(&self.network, own_id, action)));
                }
                Action::Lines(lines)
            }
        };
        let submission = self.submission(if forged { &Digest::ZERO } else { &self.network }, id, action);
        Signed { due, row, submission, forged, is_retry, is_light, acceptance }
    }

    /// Takes all of the hold that the submission `id` has `placed`.
    fn accept(&self, id: SubmissionId, placed: &Line) -> Action {
        let (generation, mut line) =
            (self.terms.generation.expect("a client signs its generation"), placed.clone());
        let hold = hold_id(generation, line.transfer.from, id, 0);
        line.detail.operation = Operation::Accept { hold, held: line.transfer.amount };
        Action::Lines(vec![line])
    }

    fn submission(&self, network: &NetworkId, id: SubmissionId, action: Action) -> Submission {
        let actor = action.lines().next().expect("it is a payment").actor();
        let first_with_key = AccountId(actor.0 % self.test.account_keys.map_or(u32::MAX, u32::from));
        let name = self.is_named.then(|| Name::of_job(id.to_string(), &action));
        let content = Content { id, terms: self.terms, name, action };
        let derive = || self.test.key(TestKey::Account(first_with_key));
        let slot = &self.keys[first_with_key.0 as usize % self.keys.len()];
        match &**slot.get_or_init(|| Box::new((first_with_key, derive()))) {
            (owner, key) if *owner == first_with_key => Submission::sign(network, key, content),
            _ => Submission::sign(network, &derive(), content),
        }
    }

    /// Signs a sample, to size the signing ahead.
    pub fn forecast(&self, schedule: &dyn Schedule) -> Forecast {
        let (began, mut sampled, mut bytes) = (Instant::now(), 0u32, 0);
        for index in (schedule.busiest_slice()..schedule.slices()).take_while(|_| began.elapsed() < TRIAL) {
            let signed = schedule.slice(index).into_iter().map(|planned| self.sign(planned, Timestamp(0)));
            bytes += signed.map(|signed| signed.bytes()).sum::<usize>();
            sampled += 1;
        }
        let fitting = AHEAD_BYTES_MAX * sampled as usize / bytes.max(1);
        let slices = fitting.min(schedule.slices() as usize);
        let threads = crate::cores();
        let time = began.elapsed().mul_f64(slices as f64 / f64::from(sampled.max(1)) / threads as f64);
        Forecast { slices, threads, time }
    }

    /// Starts threads that sign the whole schedule, and that end when the result is dropped. They deal it out to so many
    /// `writers`, and the light submissions to one more lane.
    pub fn start(
        self,
        schedule: Arc<dyn Schedule>,
        start: Timestamp,
        forecast: Forecast,
        writers: usize,
        has_light_lane: bool,
    ) -> Signing {
        let signer = Arc::new(self);
        let mut lanes =
            Vec::from_iter((0..writers + usize::from(has_light_lane)).map(|_| Presigned::default()));
        let spawn = |first: u32| {
            let queues: Vec<_> =
                lanes.iter_mut().map(|lane| lane.add_queue(forecast.slices / forecast.threads + 1)).collect();
            let (signer, schedule) = (signer.clone(), schedule.clone());
            spawn_thread("sign", move || {
                for index in (first..schedule.slices()).step_by(forecast.threads) {
                    let mut parts = Vec::from_iter(queues.iter().map(|_| Vec::new()));
                    for (turn, planned) in (index as usize..).zip(schedule.slice(index)) {
                        parts[if planned.is_light { writers } else { turn % writers }]
                            .push(signer.sign(planned, start));
                    }
                    parts.iter_mut().for_each(Vec::shrink_to_fit);
                    if queues.iter().zip(parts).any(|(queue, part)| queue.blocking_send(part).is_err()) {
                        break;
                    }
                }
                thread_time()
            })
        };
        Signing { threads: (0..forecast.threads as u32).map(spawn).collect(), lanes }
    }
}

fn tagged(transfers: Vec<Transfer>, operation: Operation, rng: &mut ChaCha8Rng) -> Vec<Line> {
    let last = transfers.len() - 1;
    let line = |(place, transfer)| {
        let (tag, digest) = (Some(rng.random()), Some(Digest(rng.random())));
        let detail =
            LineDetail { operation: operation.clone(), linked: place < last, tag, digest, is_return: false };
        Line { transfer, detail }
    };
    transfers.into_iter().enumerate().map(line).collect()
}

#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    /// How many slices are signed ahead.
    slices: usize,
    threads: usize,
    /// About how long that takes.
    pub time: Duration,
}

pub struct Signing {
    /// Each gives the processor time that it has taken.
    threads: Vec<JoinHandle<Duration>>,
    lanes: Vec<Presigned>,
}

impl Signing {
    /// Waits until all that fits is signed.
    pub async fn filled(&self) {
        while !self
            .lanes
            .iter()
            .flat_map(|lane| &lane.queues)
            .all(|queue| queue.capacity() == 0 || queue.is_closed())
        {
            tokio::time::sleep(TRIAL).await;
        }
    }

    pub fn take_lanes(&mut self) -> Vec<Presigned> {
        std::mem::take(&mut self.lanes)
    }

    /// The processor time of all the signing. Call it once the lanes have ended.
    pub fn finish(self) -> Duration {
        self.threads.into_iter().map(|thread| thread.join().expect("signing does not panic")).sum()
    }
}

/// One lane's part of each signed slice, in order.
#[derive(Default)]
pub struct Presigned {
    /// The slices are dealt out to these in turn.
    queues: Vec<mpsc::Receiver<Vec<Signed>>>,
    next: usize,
}

impl Presigned {
    fn add_queue(&mut self, slices: usize) -> mpsc::Sender<Vec<Signed>> {
        let (sender, receiver) = mpsc::channel(slices);
        self.queues.push(receiver);
        sender
    }

    /// Cancelling it loses nothing.
    pub async fn next(&mut self) -> Option<Vec<Signed>> {
        let queue = self.next % self.queues.len();
        self.queues[queue].recv().await.inspect(|_| self.next += 1)
    }
}
