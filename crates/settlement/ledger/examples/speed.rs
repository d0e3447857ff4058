//! Times the ledger: `cargo run --release -p switchyard-ledger --example speed [ACCOUNTS [KEYS [PART]]]`.
//! `PART` is `plain`, `night`, `operations` or `institutions`, and without it all run. The loads are timed by processor
//! time, which other programs disturb less than the clock. The three stages have a thread each, as in a validator.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};
use switchyard_ledger::{Decided, Ledger, Prepared, Preparer, Restore, Restorer};
use switchyard_types::{
    Account, AccountId, Action, Anchor, Approvable, Approved, BankNames, Batch, BatchRef, Certificate, Claim,
    Commit, Committee, Content, Digest, EpochChain, EpochNumber, Execution, Fate, FaultModel, Generation,
    Genesis, Height, InstitutionId, InstitutionPost, Line, LineDetail, LineRef, Operation, Proposal,
    ProposalContent, PublicKey, RegistryChange, RegistryMotion, RegistryOrder, Round, SEAL, Sequence,
    Signature, Slot, Statement, Step, Submission, SubmissionId, Terms, TestKey, TestNetwork, Timestamp, Tip,
    Transfer, ValidatorId, encode,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Proposals that are executed but not yet committed, as on a wide-area network.
const PIPELINE: usize = 12;
const HOLD_LIFE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Plain,
    /// Linked to the other lines of their submission.
    Linked,
    /// Every other proposal accepts the holds of the one before.
    AcceptedHolds,
    ExpiringHolds,
    /// Every line has a tag and a digest. Half of the payments are holds, each with a deadline of its own, which are
    /// accepted once they have been committed. One in twenty is two linked lines.
    Night,
}

struct Load {
    name: &'static str,
    kind: Kind,
    transfers_per_s: usize,
    per_proposal: usize,
    per_submission: usize,
    /// In block time. Ids start to be forgotten after 65 seconds, so only the last fifth is timed.
    seconds: usize,
}

const REFERENCE: Load = Load {
    name: "reference",
    kind: Kind::Plain,
    transfers_per_s: 20_000,
    per_proposal: 250,
    per_submission: 1,
    seconds: 100,
};
const BULK: Load = Load {
    name: "bulk",
    transfers_per_s: 1_400_000,
    per_proposal: 40_000,
    per_submission: 100,
    seconds: 10,
    ..REFERENCE
};
const SINGLE: Load = Load {
    name: "single",
    transfers_per_s: 300_000,
    per_proposal: 6_000,
    per_submission: 1,
    seconds: 85,
    ..REFERENCE
};
const NIGHT: Load =
    Load { name: "night", kind: Kind::Night, transfers_per_s: 100_000, per_proposal: 1_250, ..REFERENCE };

/// The ledger checks no signature and takes no key apart, so any bytes will do.
fn key_of(number: u32) -> PublicKey {
    PublicKey(std::array::from_fn(|i| number.to_le_bytes()[i % 4]))
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

fn resident_mb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kib =
        status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.trim().strip_suffix(" kB")?.parse().ok());
    kib.map_or(0, |kib: u64| kib * 1024 / 1_000_000)
}

/// A thread for one stage, which tells the processor time of each job.
struct Stage<Job, Done>(Sender<Job>, Receiver<(Done, Duration)>);

impl<Job: Send + 'static, Done: Send + 'static> Stage<Job, Done> {
    fn start(name: &str, mut work: impl FnMut(Job) -> Done + Send + 'static) -> Self {
        let ((ask, jobs), (answer, answers)) = (channel(), channel());
        let timed = move |job| {
            let start = thread_time();
            answer.send((work(job), thread_time() - start)).unwrap();
        };
        std::thread::Builder::new().name(name.into()).spawn(|| jobs.into_iter().for_each(timed)).unwrap();
        Self(ask, answers)
    }

    fn run(&self, job: Job) -> (Done, Duration) {
        self.0.send(job).unwrap();
        self.1.recv().unwrap()
    }
}

struct Driver {
    preparer: Stage<Vec<Batch>, Prepared>,
    hasher: Stage<Decided, Execution>,
    /// The processor time of each stage, for each proposal.
    stages: Vec<[Duration; 3]>,
    terms: Terms,
    ledger: Ledger,
    random: ChaCha8Rng,
    parent: Anchor,
    time: Timestamp,
    uncommitted: Vec<Step>,
    keys: u32,
    accepts: VecDeque<Line>,
    /// How long each execution took by the clock.
    waits: Vec<Duration>,
}

impl Driver {
    /// Close to Zipf's law with exponent 1, with the busy accounts scattered.
    fn account(&mut self) -> AccountId {
        let accounts = self.ledger.accounts();
        let rank = f64::from(accounts).powf(self.random.random()) as u64;
        AccountId((rank * 2_654_435_761 % u64::from(accounts)) as u32)
    }

    fn submission(&mut self, lines: Vec<Line>) -> Submission {
        let (key, id) = (
            key_of(lines[0].as_ref().actor().0 % self.keys),
            SubmissionId::new(self.time, &self.random.random()),
        );
        let content = Content { id, terms: self.terms, name: None, action: Action::of_lines(lines) };
        Submission { key, signature: Signature([0; 64]), content }
    }

    fn night_submission(&mut self) -> Submission {
        if self.accepts.len() > PIPELINE * NIGHT.per_proposal / 3 {
            let accept = self.accepts.swap_remove_front(self.random.random_range(..NIGHT.per_proposal));
            return self.submission(Vec::from_iter(accept));
        }
        let transfer =
            Transfer { from: self.account(), to: self.account(), amount: 1, reference: String::new() };
        let (tag, digest) = (Some(self.random.random()), Some(Digest(self.random.random())));
        let line = |operation, linked| Line {
            transfer: transfer.clone(),
            detail: LineDetail { operation, linked, tag, digest, is_return: false },
        };
        match self.random.random_range(0..20) {
            0 => self.submission(vec![line(Operation::Pay, true), line(Operation::Pay, false)]),
            1..10 => self.submission(vec![line(Operation::Pay, false)]),
            _ => {
                let until =
                    self.time + HOLD_LIFE + Duration::from_micros(self.random.random_range(..100_000));
                let placing = self.submission(vec![line(Operation::Hold { until }, false)]);
                let hold = placing.content.record_ids()[0].unwrap();
                self.accepts.push_back(line(Operation::Accept { hold, held: 1 }, false));
                placing
            }
        }
    }

    fn submissions(&mut self, &Load { kind, per_submission, .. }: &Load, count: usize) -> Vec<Submission> {
        if kind == Kind::Night {
            return (0..count).map(|_| self.night_submission()).collect();
        }
        let mut accepts = Vec::from(std::mem::take(&mut self.accepts));
        if !accepts.is_empty() {
            accepts.sort_by_key(|line| line.transfer.to);
            return accepts.chunks(per_submission).map(|lines| self.submission(lines.to_vec())).collect();
        }
        // A payee's accepts can share a submission only if many payers have held money for it.
        let (payees, until) =
            (Vec::from_iter((0..per_submission).map(|_| self.account())), self.time + HOLD_LIFE);
        let shares_payees = kind == Kind::AcceptedHolds && per_submission > 1;
        let operation = if matches!(kind, Kind::Plain | Kind::Linked) {
            Operation::Pay
        } else {
            Operation::Hold { until }
        };
        let submission = |_| {
            let from = self.account();
            let line = |place: usize| {
                let to = if shares_payees { payees[place] } else { self.account() };
                let mut line =
                    Line::new(operation.clone(), Transfer { from, to, amount: 1, reference: String::new() });
                line.detail.linked = kind == Kind::Linked && place + 1 < per_submission;
                line
            };
            let lines = (0..per_submission).map(line).collect();
            self.submission(lines)
        };
        let submissions: Vec<_> = (0..count).map(submission).collect();
        for Submission { content, .. } in submissions.iter().filter(|_| kind == Kind::AcceptedHolds) {
            let accept = |(line, hold): (LineRef, _)| {
                Line::new(Operation::Accept { hold, held: 1 }, line.transfer.clone())
            };
            self.accepts.extend(content.lines().zip(content.record_ids().into_iter().flatten()).map(accept));
        }
        submissions
    }

    /// Returns the processor time of all stages.
    fn step(&mut self, load: &Load) -> Duration {
        self.time =
            self.time + Duration::from_secs_f64(load.per_proposal as f64 / load.transfers_per_s as f64);
        let count = load.per_proposal / load.per_submission;
        let submissions = self.submissions(load, count);
        self.execute(&submissions)
    }

    fn execute(&mut self, submissions: &[Submission]) -> Duration {
        let batches: Vec<_> = submissions
            .chunks(submissions.len().div_ceil(49))
            .map(|part| Batch::new(Vec::from_iter(part.iter().map(encode)).concat().into()).unwrap())
            .collect();
        let proposal = Proposal::new(ProposalContent {
            parent: self.parent.id,
            sequence: self.parent.sequence.next(),
            round: Round(0),
            proposer: ValidatorId(0),
            time: self.time,
            memo: Vec::new(),
            batches: batches
                .iter()
                .map(|batch| BatchRef { id: batch.id(), source: ValidatorId(0) })
                .collect(),
        });
        self.parent = proposal.anchor();
        let (start, began) = (thread_time(), Instant::now());
        let (prepared, preparing) = self.preparer.run(batches.clone());
        let names = self.ledger.shelved().fetch_for(prepared).unwrap();
        let (execution, hashing) = self.hasher.run(self.ledger.decide(&proposal, &batches, names).unwrap());
        let execution = Arc::new(execution);
        self.waits.push(began.elapsed());
        assert!(execution.fates.iter().all(|fate| *fate == Fate::Included));
        self.uncommitted.push(Step { proposal, batches, execution });
        if self.uncommitted.len() > PIPELINE {
            let steps = vec![self.uncommitted.remove(0)];
            let slot = Slot { kind: SEAL, round: Round(0), sequence: Sequence(0) };
            let statement = Statement { slot, subject: Digest::ZERO, claim: Claim::None };
            let certificate = Certificate { statement, signatures: Vec::new() };
            self.ledger.commit(&Commit { epoch: EpochNumber(1), steps, certificate });
        }
        let elapsed = thread_time() - start;
        assert!(
            self.uncommitted.last().unwrap().execution.outcomes.iter().all(|outcome| outcome.is_success())
        );
        self.stages.push([preparing, elapsed, hashing]);
        preparing + elapsed + hashing
    }

    /// Shares out all accounts, which must be member 0's, among a thousand open institutions.
    fn enrol(&mut self, test: TestNetwork, generation: Generation) {
        let (member, each) = (ValidatorId(0), self.ledger.accounts() / 1_000);
        let motion = RegistryMotion { number: 0, change: RegistryChange::Overseer { member: Some(member) } };
        let approve = |its| (its, motion.approve(generation, &test.key(TestKey::Operator(its))));
        let approvals = Committee::new(49).validators().map(approve).collect();
        let mut orders = vec![RegistryOrder::Move(Approved { motion, approvals })];
        for (institution, first) in (1..=1_000).map(InstitutionId).zip((0..).map(|its| AccountId(its * each)))
        {
            let names =
                BankNames { bics: vec![format!("BANK{:04}XXX", institution.0)], clearing_ids: Vec::new() };
            let post = InstitutionPost {
                accounts: vec![first],
                adapter: Some("https://bank".into()),
                ..Default::default()
            };
            orders.extend([
                RegistryOrder::Enrol { member, names },
                RegistryOrder::Adopt { institution, runs: vec![(first, each)] },
                RegistryOrder::Post { institution, post },
            ]);
        }
        let key = test.key(TestKey::Operator(member)).public_key();
        for order in orders {
            let (id, action) = (
                SubmissionId::new(self.time, &self.random.random()),
                Action::Member { member, order: order.into() },
            );
            let content = Content { id, terms: self.terms, name: None, action };
            self.execute(&[Submission { key, signature: Signature([0; 64]), content }]);
        }
    }

    fn run(&mut self, load: &Load) {
        let steps = load.seconds * load.transfers_per_s / load.per_proposal;
        let times: Vec<_> = (0..steps).map(|_| self.step(load)).collect();
        let timed = &times[steps * 4 / 5..];
        let mut waits = self.waits.split_off(self.waits.len() - timed.len());
        waits.sort();
        let rate = (timed.len() * load.per_proposal) as f64 / timed.iter().sum::<Duration>().as_secs_f64();
        let cores = [0, 1, 2].map(|stage| {
            let spent: Duration = self.stages.iter().rev().take(timed.len()).map(|its| its[stage]).sum();
            spent.as_secs_f64() * load.transfers_per_s as f64 / (timed.len() * load.per_proposal) as f64
        });
        println!(
            "{}, {} to a submission: {rate:.0} lines/s, {:.3} cores at {}/s ({cores:.3?} to prepare, decide and hash), median proposal {:.2?} by the clock, costliest {:.1?}, {} MB resident",
            load.name,
            load.per_submission,
            load.transfers_per_s as f64 / rate,
            load.transfers_per_s,
            waits[waits.len() / 2],
            times.iter().max().unwrap(),
            resident_mb(),
        );
    }

    fn read(&mut self, name: &str, height: Height) {
        const READS: u32 = 5_000;
        let start = Instant::now();
        for _ in 0..READS {
            let account = self.account();
            assert!(self.ledger.read(account, Some(height)).unwrap().account.is_some());
        }
        println!("read with proof, {name}: {:.1?}", start.elapsed() / READS);
    }

    fn snapshot(&mut self, genesis: &Genesis) {
        let start = Instant::now();
        let (snapshot, header) = (self.ledger.snapshot().unwrap(), self.ledger.certified().clone());
        let taking = start.elapsed();
        let slowest = (0..100).map(|_| self.step(&REFERENCE)).max().unwrap();
        println!(
            "snapshot: taken in {taking:.1?}, then slowest proposal {slowest:.1?}, {} MB",
            resident_mb()
        );

        let tip = Tip { header, anchor: self.parent.clone() };
        let mut restorer = Restorer::new(genesis, &tip);
        let (start, mut bytes) = (Instant::now(), 0);
        for piece in snapshot.into_pieces(&self.ledger) {
            bytes += piece.len();
            restorer.push(&piece).unwrap();
        }
        let restored = restorer.finish().unwrap();
        println!("snapshot: {} MB made, checked and restored in {:.0?}", bytes / 1_000_000, start.elapsed());
        assert_eq!(*restored.certified(), tip.header);
    }
}

/// Each kind of line beside plain ones, in proposals and submissions of the same size. Two ledgers take turns of one second
/// of block time, so that other programs disturb both alike.
fn compare_operations(start: impl Fn() -> Driver) {
    use Kind::*;
    let shape =
        |name, kind, per_submission, per_proposal| Load { name, kind, per_submission, per_proposal, ..NIGHT };
    let loads = [
        shape("a hold and an accept", AcceptedHolds, 1, 1_250),
        shape("a hold and an accept", AcceptedHolds, 100, 10_000),
        shape("a linked line", Linked, 2, 1_250),
        shape("a linked line", Linked, 100, 2_000),
        Load { transfers_per_s: 25_000, ..shape("a hold with its release", ExpiringHolds, 1, 500) },
    ];
    for load in loads {
        let mut sides = [load.kind, Plain].map(|kind| (start(), Load { kind, ..load }, Vec::new()));
        for _ in 0..load.seconds {
            for (driver, load, times) in &mut sides {
                times.extend((0..load.transfers_per_s / load.per_proposal).map(|_| driver.step(load)));
            }
        }
        // The even proposals and the odd ones, which are the holds and the accepts.
        let [own, plain] = sides.map(|(_, _, times)| {
            let timed = &times[times.len() * 4 / 5..];
            let lines = (timed.len() * load.per_proposal / 2) as u32;
            [0, 1].map(|first| timed[first..].iter().step_by(2).sum::<Duration>() / lines)
        });
        let (own, plain) =
            (&own[..if load.kind == AcceptedHolds { 2 } else { 1 }], (plain[0] + plain[1]) / 2);
        let ratios = Vec::from_iter(own.iter().map(|time| time.div_duration_f64(plain)));
        println!(
            "{}, {} to a submission: {own:?}, or {ratios:.2?} times a plain line's {plain:?}",
            load.name, load.per_submission
        );
    }
}

/// The night without institutions and with them, in turns as above.
fn compare_institutions(mut sides: [Driver; 2]) {
    let steps = NIGHT.transfers_per_s / NIGHT.per_proposal;
    for _ in 0..NIGHT.seconds {
        sides.iter_mut().for_each(|driver| (0..steps).for_each(|_| _ = driver.step(&NIGHT)));
    }
    for (driver, name) in sides.iter().zip(["without institutions", "with 1,000 institutions"]) {
        let (seconds, timed) =
            (NIGHT.seconds / 5, driver.stages.iter().rev().take(steps * NIGHT.seconds / 5));
        let cores = [0, 1, 2]
            .map(|stage| timed.clone().map(|its| its[stage].as_secs_f64()).sum::<f64>() / seconds as f64);
        println!("night {name}: {cores:.3?} cores to prepare, decide and hash");
    }
}

fn main() {
    let number = |place| std::env::args().nth(place).map(|text| text.parse().expect("a number"));
    let accounts = number(1).unwrap_or(2_000_000);
    let (keys, runs) =
        (number(2).unwrap_or(accounts), |part| std::env::args().nth(3).is_none_or(|its| its == part));
    let test = TestNetwork { account_keys: keys.try_into().ok(), ..TestNetwork::new(1, accounts, 1 << 32) };
    let genesis = test.genesis(Committee::new(49), "pbft", FaultModel::Byzantine, Timestamp(1 << 50));
    let version =
        std::env::var("LEDGER_VERSION").map_or(genesis.version, |text| text.parse().expect("a number"));
    let genesis = Genesis { version, ..genesis };
    let epochs = EpochChain::new(&genesis);
    let start = || Driver {
        preparer: Stage::start("preparer", {
            let mut preparer = Preparer::lasting();
            move |batches: Vec<Batch>| preparer.prepare(&batches)
        }),
        hasher: Stage::start("hasher", Decided::finish),
        stages: Vec::new(),
        ledger: Ledger::new(&genesis, genesis.test_accounts((0..).map(key_of))),
        terms: Terms::of(epochs.generation()),
        random: ChaCha8Rng::seed_from_u64(1),
        parent: epochs.current().origin(),
        time: genesis.time,
        uncommitted: Vec::new(),
        keys,
        accepts: VecDeque::new(),
        waits: Vec::new(),
    };
    let (began, mut driver) = (Instant::now(), start());
    println!("start with {accounts} accounts: {:.0?}, {} MB resident", began.elapsed(), resident_mb());
    if runs("plain") {
        driver.run(&REFERENCE);
        let (newest, oldest) = (driver.ledger.certified().height, driver.ledger.oldest_readable());
        driver.read("certified height", newest);
        driver.read(&format!("{} blocks back", newest.0 - oldest.0), oldest);
        driver.snapshot(&genesis);
        driver.run(&BULK);
        driver.run(&SINGLE);
    }
    if runs("night") {
        driver.run(&NIGHT);
        println!("head {}", driver.ledger.certified().hash());
        driver.read("at night, 16 blocks back", Height(driver.ledger.certified().height.0 - 16));
    }
    drop(driver);
    if runs("institutions") {
        let accounts =
            || genesis.test_accounts((0..).map(key_of)).map(|its| Account { member: ValidatorId(0), ..its });
        let [plain, mut enrolled] =
            [(); 2].map(|()| Driver { ledger: Ledger::new(&genesis, accounts()), ..start() });
        enrolled.enrol(test, epochs.generation());
        compare_institutions([plain, enrolled]);
    }
    if runs("operations") {
        compare_operations(start);
    }
}
