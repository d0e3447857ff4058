//! Random senders pay the same jobs in random cuts, with wrong clocks, crashes, retries and replays, while the members accept
//! rollbacks. No chain ever settles a line twice, and in the end every line has settled once.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_client::{Client, Error, Job, Keys, Network, Options, now};
use switchyard_types::*;

use crate::given_up::{ALL, Doomed};

const PAYERS: [u32; 3] = [10, 11, 12];
/// The second is frozen in some rounds, so that lines are refused.
const PAYEES: [u32; 2] = [20, 21];
const JOBS_PER_ROUND: usize = 6;
const ACTS_PER_ROUND: usize = 150;
const ROUND: Duration = Duration::from_millis(800);

/// Keeps a copy of all that it signs, as a lying validator could.
struct Recorder {
    key: SecretKey,
    copies: Mutex<Vec<Submission>>,
}

/// If it `crashes`, the sender dies just after signing, and only the copy is left.
struct Sender {
    recorder: Arc<Recorder>,
    crashes: bool,
}

impl Keys for Sender {
    fn key_of(&self, _: Scope) -> Option<PublicKey> {
        Some(self.recorder.key.public_key())
    }

    fn sign_content(&self, network: &NetworkId, content: Content) -> Result<Submission, Error> {
        let signed = Submission::sign(network, &self.recorder.key, content);
        self.recorder.copies.lock().unwrap().push(signed.clone());
        if self.crashes { Err(Error::Signing { detail: "it has crashed".into() }) } else { Ok(signed) }
    }
}

/// A payment without a name, and its sender's store of signings.
type Unnamed = (Action, tokio::sync::Mutex<Vec<Submission>>);

struct World {
    network: Network,
    /// It lives through every recovery. Other clients are made for one act.
    veteran: Client,
    recorder: Arc<Recorder>,
    jobs: Vec<Job>,
    unnamed: Vec<Unnamed>,
    /// Each line has its number as its reference.
    lines: usize,
}

impl World {
    fn transfer(&mut self, payees: &[u32], rng: &mut ChaCha8Rng) -> Transfer {
        let [from, to] = [&PAYERS, payees].map(|accounts| AccountId(*accounts.choose(rng).unwrap()));
        self.lines += 1;
        Transfer { from, to, amount: 1, reference: self.lines.to_string() }
    }

    fn add_payments(&mut self, rng: &mut ChaCha8Rng) {
        for _ in 0..JOBS_PER_ROUND {
            let (label, count) = (format!("job {}", self.jobs.len()), rng.random_range(1..=6));
            let line = |nth| {
                let detail =
                    LineDetail { linked: nth < count && rng.random_bool(0.2), ..LineDetail::default() };
                Line { transfer: self.transfer(&PAYEES, rng), detail }
            };
            let job = Job::new(label, (1..=count).map(line));
            let unnamed = Action::Transfers(vec![self.transfer(&PAYEES[..1], rng)]);
            self.jobs.push(job);
            self.unnamed.push((unnamed, Default::default()));
        }
    }

    fn sender(&self, crashes: bool) -> Arc<Sender> {
        Arc::new(Sender { recorder: self.recorder.clone(), crashes })
    }

    fn newcomer(&self) -> Client {
        Client::new(self.network.clone(), Options::default()).unwrap()
    }

    async fn pay_unnamed(&self, client: &Client, (action, store): &Unnamed) -> Result<(), Error> {
        let mut store = store.lock().await;
        let stored = store.clone();
        let keep = |signing: &Submission| {
            store.push(signing.clone());
            Ok(())
        };
        client.pay_unnamed(&*self.sender(false), client.terms(), action, &stored, keep).await.map(drop)
    }

    /// Whatever it returns, the chain must stay right.
    async fn act(&self, rng: &mut ChaCha8Rng) {
        let client = if rng.random_bool(0.8) { self.veteran.clone() } else { self.newcomer() };
        let (job, keys) = (self.jobs.choose(rng).unwrap(), self.sender(rng.random_bool(0.3)));
        match rng.random_range(0..9) {
            0 => drop(client.pay(&*keys, job).await),
            1 => drop(client.pay_list(keys, job).await),
            2 => drop(client.retry(&*keys, job).await),
            3 => drop(client.retry_list(keys, job).await),
            4 => drop(self.pay_unnamed(&client, self.unnamed.choose(rng).unwrap()).await),
            5 | 6 => {
                let end = rng.random_range(1..=job.action().weight());
                let Ok((name, action)) = job.cut(rng.random_range(0..end)..end) else { return };
                let clock = Timestamp(now().0 - 70_000_000 + rng.random_range(0..85_000_000));
                let id = SubmissionId::new(clock, &rng.random());
                let content = Content { id, terms: client.terms(), name: Some(name), action };
                if let Ok(cut) = keys.sign_content(client.network_id(), content) {
                    client.submit(&cut, None).await.ok();
                }
            }
            _ => {
                let copy = self.recorder.copies.lock().unwrap().choose(rng).cloned();
                join_all(copy.iter().map(|copy| client.submit(copy, None))).await;
            }
        }
    }

    /// Each act begins at a random moment, and is cut off at a random later one.
    async fn play_round(&self, rng: &mut ChaCha8Rng) {
        let act = async |mut rng: ChaCha8Rng| {
            tokio::time::sleep(ROUND.mul_f64(rng.random())).await;
            tokio::time::timeout(ROUND.mul_f64(rng.random::<f64>().powi(2)), self.act(&mut rng)).await.ok();
        };
        join_all((0..ACTS_PER_ROUND).map(|_| act(ChaCha8Rng::from_rng(rng)))).await;
    }

    async fn replay_all(&self) {
        let (copies, client) =
            (self.recorder.copies.lock().unwrap().clone(), self.newcomer().with_timeout(ROUND));
        join_all(copies.iter().map(|copy| client.submit(copy, None))).await;
    }

    async fn finish(&self) {
        let pay = async |job| {
            let results = self.veteran.pay_list(self.sender(false), job).await.unwrap();
            assert!(results.stopped_by.is_none(), "{results:?}");
        };
        join_all(self.jobs.iter().map(pay)).await;
        self.replay_all().await;
        for results in
            join_all(self.jobs.iter().map(|job| self.veteran.retry_list(self.sender(false), job))).await
        {
            assert!(results.as_ref().is_ok_and(|results| results.is_success()), "{results:?}");
        }
        for payment in &self.unnamed {
            self.pay_unnamed(&self.veteran, payment).await.unwrap();
        }
        self.replay_all().await;
    }

    /// Reads every block, and returns how many lines have settled.
    async fn count_settled(&self) -> usize {
        let (client, mut settled) = (self.newcomer(), HashMap::new());
        let (newest, mut blocks) = (client.latest_header().await.unwrap().height, Vec::new());
        for height in 1..=newest.0 {
            blocks.push(client.block(Height(height)).await.unwrap().block);
        }
        for (entry, block) in
            blocks.iter().flat_map(|block| block.entries.iter().map(move |entry| (entry, block)))
        {
            let lines = entry.submission.content.lines().zip(&entry.outcomes);
            for (line, _) in
                lines.filter(|(line, outcome)| outcome.is_success() && PAYERS.contains(&line.actor().0))
            {
                let first = settled.insert(&line.transfer.reference, block.header.height);
                assert_eq!(first, None, "{line:?} has settled again in block {}", block.header.height);
            }
        }
        settled.len()
    }
}

/// `SEED` picks other jobs and acts.
#[test]
fn no_cuts_retries_senders_recoveries_or_clocks_pay_a_line_twice() {
    let rng = &mut ChaCha8Rng::seed_from_u64(std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap()));
    let (runtime, mut doomed) = (tokio::runtime::Runtime::new().unwrap(), Doomed::start());
    let _inside = runtime.enter();
    let network = Network::load(&doomed.net.folder.path("")).unwrap();
    let key = network.genesis.test.unwrap().key(TestKey::Account(AccountId(PAYERS[0])));
    for payer in &PAYERS[1..] {
        doomed.run(&format!("account rekey {payer} --public-key {}", key.public_key())).done();
    }
    let veteran = Client::new(network.clone(), Options::default()).unwrap();
    let recorder = Arc::new(Recorder { key, copies: Mutex::default() });
    let mut world = World { network, veteran, recorder, jobs: Vec::new(), unnamed: Vec::new(), lines: 0 };
    let mut play = |doomed: &Doomed, order: &str| {
        doomed.run(&format!("account {order} {}", PAYEES[1])).done();
        world.add_payments(rng);
        runtime.block_on(world.play_round(rng));
        runtime.block_on(world.count_settled());
    };
    for _ in 0..2 {
        play(&doomed, "freeze");
        doomed.back_up(&doomed.run("transfer --from 0 --to 1 --amount 1").done()["height"]);
        play(&doomed, "freeze");
        play(&doomed, "unfreeze");
        doomed.recover(&ALL);
        play(&doomed, "unfreeze");
    }
    runtime.block_on(world.finish());
    assert_eq!(runtime.block_on(world.count_settled()), world.lines);
}
