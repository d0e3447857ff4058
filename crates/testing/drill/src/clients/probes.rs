//! Clients that try to catch a validator out: they read at once elsewhere, retry, race, and pay late.

use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_client::now;
use switchyard_types::{AccountId, Height, Submission, SubmissionId, TestKey, Timestamp, Transfer};
use tokio::time::sleep;

use crate::record::{Answer, Question};
use crate::scene::Scene;

const PROBE_INTERVAL: Duration = Duration::from_millis(8);
/// An id this old can be ordered for one second more.
const NEARLY_EXPIRED: Duration = Duration::from_secs(59);
const LONG_EXPIRED: Duration = Duration::from_secs(70);
/// Takes a nearly expired id past its window.
const LATE_RETRY_DELAY: Duration = Duration::from_secs(2);
/// How far from the tip, either way, a recent height is drawn.
const RECENT_BLOCKS: u64 = 30;

/// Probes until the load is over, and waits for every answer.
pub async fn send(scene: Arc<Scene>, seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let begin = || Probe { scene: scene.clone(), rng: ChaCha8Rng::from_rng(&mut rng) }.run();
    super::repeat(&scene, PROBE_INTERVAL, begin).await;
}

struct Probe {
    scene: Arc<Scene>,
    rng: ChaCha8Rng,
}

impl Probe {
    async fn run(mut self) {
        let (scene, tip) = (self.scene.clone(), self.scene.tip.lock().height.0);
        let recent =
            Height((tip + self.rng.random_range(0..2 * RECENT_BLOCKS)).saturating_sub(RECENT_BLOCKS));
        let (old, accounts) = (Height(self.rng.random_range(0..=tip)), self.busy_accounts());
        match self.rng.random_range(0..100) {
            0..45 => self.read(None).await,
            45..65 => self.read(Some(recent)).await,
            65..66 => self.read(Some(old)).await,
            66..68 => scene.read_by_client(accounts, None).await,
            68..70 => scene.read_by_client(accounts, Some(recent.min(Height(tip)))).await,
            70..86 => self.pay_and_look_elsewhere().await,
            86..90 => self.pay_twice_at_once().await,
            90..94 => self.use_one_id_for_two_payments().await,
            94..96 => self.retry_after_the_window(NEARLY_EXPIRED).await,
            96..97 => self.retry_after_the_window(LONG_EXPIRED).await,
            97..99 => self.overdraw().await,
            _ => self.forge().await,
        }
    }

    fn busy_accounts(&mut self) -> Vec<AccountId> {
        vec![self.scene.workload.payee(&mut self.rng), self.scene.workload.payer(&mut self.rng)]
    }

    fn transfer(&mut self) -> Transfer {
        let payer = self.scene.workload.payer(&mut self.rng);
        self.scene.workload.transfer(payer, &mut self.rng)
    }

    fn sign(&self, transfer: Transfer, age: Duration) -> Submission {
        let time = Timestamp(now().0 - age.as_micros() as u64);
        self.scene.sign(SubmissionId::new(time, &rand::random()), vec![transfer])
    }

    async fn submit(&self, submission: &Submission) -> Answer {
        self.scene.submit_at(self.scene.target(), submission).await
    }

    async fn ask(&self, question: Question) {
        self.scene.read_at(self.scene.target(), question).await;
    }

    async fn read(&mut self, height: Option<Height>) {
        let accounts = self.busy_accounts();
        self.ask(Question::Balances { accounts, height }).await;
    }

    /// A refused payment is not sent again, so that the chain shows whether the refusal was true.
    async fn pay_and_look_elsewhere(&mut self) {
        let transfer = self.transfer();
        let (payer, accounts) = (transfer.from, vec![transfer.from, transfer.to]);
        let submission = self.sign(transfer, Duration::ZERO);
        if !matches!(self.submit(&submission).await, Answer::Refused(cause) if cause != "outcome_unknown") {
            tokio::join!(
                self.ask(Question::Balances { accounts, height: None }),
                self.ask(Question::Receipt { payer, id: submission.content.id }),
                self.submit(&submission),
            );
        }
    }

    async fn pay_twice_at_once(&mut self) {
        let transfer = self.transfer();
        let submission = self.sign(transfer, Duration::ZERO);
        tokio::join!(self.submit(&submission), self.submit(&submission));
    }

    async fn use_one_id_for_two_payments(&mut self) {
        let transfer = self.transfer();
        let rival = Transfer { amount: transfer.amount + 1, ..transfer.clone() };
        let first = self.sign(transfer, Duration::ZERO);
        let second = self.scene.sign(first.content.id, vec![rival]);
        tokio::join!(self.submit(&first), self.submit(&second));
    }

    async fn retry_after_the_window(&mut self, age: Duration) {
        let transfer = self.transfer();
        let submission = self.sign(transfer, age);
        self.submit(&submission).await;
        sleep(LATE_RETRY_DELAY).await;
        self.submit(&submission).await;
    }

    async fn overdraw(&mut self) {
        let transfer = Transfer { amount: 2 * self.scene.test.opening_balance, ..self.transfer() };
        self.submit(&self.sign(transfer, Duration::ZERO)).await;
    }

    /// Either the signature is for other contents, or it is good and the key is the payee's.
    async fn forge(&mut self) {
        let transfer = self.transfer();
        let thief = self.scene.test.key(TestKey::Account(transfer.to));
        let mut forgery = self.sign(transfer, Duration::ZERO);
        if self.rng.random() {
            forgery.content.id = SubmissionId::new(now(), &rand::random());
        } else {
            forgery = Submission::sign(self.scene.client.network_id(), &thief, forgery.content);
        }
        self.submit(&forgery).await;
    }
}
