//! An overload: transfers signed beforehand, sent once each on bare streams with no backing off.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use switchyard_api::{Answers, Submissions, answer};
use switchyard_client::{Client, Options};
use switchyard_types::*;
use tokio::time::{Instant, sleep_until, timeout};

use super::calls::{placed, refused};
use crate::record::{Answer, Event, Route, Write};
use crate::scene::Scene;

const MESSAGE_SUBMISSIONS: usize = 200;
/// How long after the last submission its answers may take.
const ANSWER_PATIENCE: Duration = Duration::from_secs(30);

pub struct Flood {
    /// One for each honest validator.
    shares: Vec<Vec<Submission>>,
    duration: Duration,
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
        let sign_share = |_| {
            std::thread::scope(|scope| {
                let parts: Vec<_> = (0..threads).map(|_| scope.spawn(|| sign(share / threads))).collect();
                parts.into_iter().flat_map(|part| part.join().expect("signing does not panic")).collect()
            })
        };
        Self { shares: scene.honest.iter().map(sign_share).collect(), duration }
    }

    /// Uses connections of its own, and returns once it has every answer.
    pub async fn send(self, scene: &Arc<Scene>) -> anyhow::Result<()> {
        let client = Client::new(scene.client.network().clone(), Options::default())?;
        let spawn = |(validator, submissions): (&ValidatorId, Vec<Submission>)| {
            let outstanding = Mutex::new(Vec::with_capacity(submissions.len()));
            let stream = Arc::new(Stream { scene: scene.clone(), validator: *validator, outstanding });
            tokio::spawn(stream.run(client.clone(), submissions, self.duration))
        };
        for ended in join_all(scene.honest.iter().zip(self.shares).map(spawn)).await {
            ended?;
        }
        Ok(())
    }
}

struct Stream {
    scene: Arc<Scene>,
    validator: ValidatorId,
    /// By number on the stream, with the time sent. None once answered.
    outstanding: Mutex<Vec<Option<(Time, Submission)>>>,
}

impl Stream {
    async fn run(self: Arc<Self>, client: Client, submissions: Vec<Submission>, duration: Duration) {
        let messages: Vec<_> = submissions.chunks(MESSAGE_SUBMISSIONS).map(<[_]>::to_vec).collect();
        let (start, gap, sender) = (Instant::now(), duration / messages.len().max(1) as u32, self.clone());
        let requests = stream::iter(messages.into_iter().zip(0..)).then(move |(message, place)| {
            let sender = sender.clone();
            async move {
                sleep_until(start + gap * place).await;
                sender.message(message)
            }
        });
        let exchange = async {
            let mut api = client.api(self.validator).expect("the validator is a member");
            let mut replies = api.submit_stream(requests).await?.into_inner();
            let mut blocks = HashMap::default();
            while let Some(answers) = replies.message().await? {
                self.take(answers, &mut blocks);
            }
            Ok::<_, tonic::Status>(())
        };
        // Whatever ends the stream early leaves submissions without an answer, which the record shows.
        timeout(duration + ANSWER_PATIENCE, exchange).await.ok();
        let sent = self.outstanding.lock().len();
        (0..sent).for_each(|number| self.end(number, |_| Answer::None));
    }

    fn message(&self, submissions: Vec<Submission>) -> Submissions {
        let (now, bytes) = (self.scene.recorder.now(), submissions.iter().map(|one| encode(one).into()));
        let message = Submissions { submissions: bytes.collect() };
        self.outstanding.lock().extend(submissions.into_iter().map(|submission| Some((now, submission))));
        message
    }

    fn take(&self, answers: Answers, blocks: &mut HashMap<Height, Digest>) {
        for finality in answers.finalities.iter().flat_map(|bytes| self.scene.take_finality(bytes)) {
            blocks.extend(finality.headers.iter().map(|header| (header.height, header.hash())));
        }
        for switchyard_api::Answer { number, result } in answers.answers {
            self.end(number as usize, |id| match result {
                Some(answer::Result::Refusal(refusal)) => refused(&refusal),
                Some(answer::Result::Inclusion(bytes)) => match borsh::from_slice::<Inclusion>(&bytes) {
                    Ok(inclusion) => {
                        let block = blocks.get(&inclusion.height).copied();
                        placed(inclusion, block, id)
                    }
                    Err(error) => Answer::Garbled(error.to_string()),
                },
                None => Answer::Garbled("the answer is empty".into()),
            });
        }
    }

    fn end(&self, number: usize, answer: impl FnOnce(SubmissionId) -> Answer) {
        let sent = self.outstanding.lock().get_mut(number).and_then(Option::take);
        if let Some((began, submission)) = sent {
            let (answer, span) = (answer(submission.content.id), self.scene.recorder.since(began));
            let route = Route::Flood(self.validator);
            self.scene.recorder.note(Event::Write(Write { submission, route, span, answer }));
        }
    }
}
