//! An overload: transfers signed beforehand, sent once each on bare streams with no backing off.
//!
//! The drill may share its cores with the validators, and must still outrun them tenfold. So while the flood
//! lasts it only sends ready messages and notes when replies come, on threads of its own.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::future::try_join_all;
use futures_util::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use switchyard_api::{Answers, Submissions, answer};
use switchyard_client::{Client, Options};
use switchyard_types::{
    Action, Digest, Height, Inclusion, Submission, SubmissionId, TestKey, Time, ValidatorId, encode,
};
use tokio::time::{Instant, sleep_until, timeout};

use super::calls::{placed, refused};
use crate::record::{Answer, Event, Route, Span, Write};
use crate::scene::Scene;

const MESSAGE_SUBMISSIONS: usize = 200;
/// How long after the last submission its answers may take.
const ANSWER_PATIENCE: Duration = Duration::from_secs(30);

pub struct Flood {
    /// One for each honest validator.
    shares: Vec<Share>,
    duration: Duration,
}

struct Share {
    validator: ValidatorId,
    submissions: Vec<Submission>,
    /// The same, encoded.
    messages: Vec<Submissions>,
}

impl Flood {
    /// `rate` is in transfers a second.
    pub fn sign(scene: &Scene, rate: f64, duration: Duration) -> Self {
        let share = (rate * duration.as_secs_f64()) as usize / scene.honest.len();
        let threads = switchyard_harness::cores().div_ceil(4);
        let sign = |count: usize| {
            let mut rng = scene.workload.rng(rand::random());
            let payer = scene.workload.payer(&mut rng);
            let key = scene.test.key(TestKey::Account(payer));
            let mut transfers = || Action::Transfers(vec![scene.workload.transfer(payer, &mut rng)]);
            (0..count).map(|_| scene.client.sign(&key, None, transfers())).collect::<Vec<_>>()
        };
        let sign_share = |&validator: &ValidatorId| {
            let submissions: Vec<_> = std::thread::scope(|scope| {
                let parts: Vec<_> = (0..threads).map(|_| scope.spawn(|| sign(share / threads))).collect();
                parts.into_iter().flat_map(|part| part.join().expect("signing does not panic")).collect()
            });
            let message = |chunk: &[Submission]| Submissions {
                submissions: chunk.iter().map(|one| encode(one).into()).collect(),
            };
            let messages = submissions.chunks(MESSAGE_SUBMISSIONS).map(message).collect();
            Share { validator, submissions, messages }
        };
        Self { shares: scene.honest.iter().map(sign_share).collect(), duration }
    }

    /// Uses threads and connections of its own, and returns once it has every answer.
    pub fn send(self, scene: &Arc<Scene>) -> anyhow::Result<Vec<Exchange>> {
        let runtime = crate::run::runtime(self.shares.len())?;
        runtime.block_on(async {
            let client = Client::new(scene.client.network().clone(), Options::default())?;
            let spawn = |share: Share| tokio::spawn(share.send(scene.clone(), client.clone(), self.duration));
            Ok(try_join_all(self.shares.into_iter().map(spawn)).await?)
        })
    }
}

impl Share {
    async fn send(self, scene: Arc<Scene>, client: Client, duration: Duration) -> Exchange {
        let Self { validator, submissions, messages } = self;
        let (sent, mut replies) = (Arc::new(Mutex::new(Vec::new())), Vec::new());
        let (start, gap) = (Instant::now(), duration / messages.len().max(1) as u32);
        let (times, clock) = (sent.clone(), scene.clone());
        let requests = stream::iter(messages.into_iter().zip(0..))
            .then(move |(message, place)| sleep_until(start + gap * place).map(|()| message))
            .inspect(move |_| times.lock().push(clock.recorder.now()));
        let exchange = async {
            let mut api = client.api(validator).expect("the validator is a member");
            let mut incoming = api.submit_stream(requests).await?.into_inner();
            while let Some(answers) = incoming.message().await? {
                replies.push((scene.recorder.now(), answers));
            }
            Ok::<_, tonic::Status>(())
        };
        // Whatever ends the stream early leaves submissions without an answer, which the record shows.
        timeout(duration + ANSWER_PATIENCE, exchange).await.ok();
        let sent = sent.lock().clone();
        Exchange { validator, submissions, sent, replies, ended: scene.recorder.now() }
    }
}

/// What passed on one stream.
pub struct Exchange {
    validator: ValidatorId,
    submissions: Vec<Submission>,
    /// When each message left. Those beyond never did.
    sent: Vec<Time>,
    replies: Vec<(Time, Answers)>,
    ended: Time,
}

impl Exchange {
    /// Notes each submission that was sent, with the first answer that came after that.
    pub fn record(self, scene: &Scene) {
        let times = self.sent.into_iter().flat_map(|time| [time; MESSAGE_SUBMISSIONS]);
        let mut outstanding: Vec<_> = times.zip(self.submissions).map(Some).collect();
        let note = |(began, submission), ended, answer| {
            let (route, span) = (Route::Flood(self.validator), Span { began, ended });
            scene.recorder.note(Event::Write(Write { submission, route, span, answer }));
        };
        let mut blocks = HashMap::default();
        for (arrived, Answers { finalities, answers, .. }) in self.replies {
            for finality in finalities.iter().flat_map(|bytes| scene.take_finality(bytes)) {
                blocks.extend(finality.headers.iter().map(|header| (header.height, header.hash())));
            }
            for switchyard_api::Answer { number, result } in answers {
                let slot = outstanding.get_mut(number as usize);
                if let Some(sent) = slot.and_then(|slot| slot.take_if(|(began, _)| *began <= arrived)) {
                    let answer = judge(result, &blocks, sent.1.content.id);
                    note(sent, arrived, answer);
                }
            }
        }
        outstanding.into_iter().flatten().for_each(|sent| note(sent, self.ended, Answer::None));
    }
}

fn judge(result: Option<answer::Result>, blocks: &HashMap<Height, Digest>, id: SubmissionId) -> Answer {
    match result {
        Some(answer::Result::Refusal(refusal)) => refused(&refusal),
        Some(answer::Result::Inclusion(bytes)) => match borsh::from_slice::<Inclusion>(&bytes) {
            Ok(inclusion) => {
                let block = blocks.get(&inclusion.height).copied();
                placed(inclusion, block, id)
            }
            Err(error) => Answer::Garbled(error.to_string()),
        },
        Some(answer::Result::ShortInclusion(_)) => Answer::Garbled("nobody asked for a short one".into()),
        None => Answer::Garbled("the answer is empty".into()),
    }
}
