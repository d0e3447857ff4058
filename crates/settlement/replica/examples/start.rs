//! Times a start after the night's load, on balances of all magnitudes and with a million open holds:
//! `cargo run --release -p switchyard-replica --example start FOLDER ACCOUNTS CORES [SECONDS]`.
//!
//! With `SECONDS` it first fills a new folder with so much block time, without signatures. Remove the folder's `*.delta` to
//! time a start without those.

use std::collections::VecDeque;
use std::path::Path;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_engine::LedgerJob;
use switchyard_parallel::Crew;
use switchyard_replica::*;
use switchyard_types::{
    Account, AccountId, Action, Anchor, Batch, BatchRef, Certificate, Claim, Commit, Committee, Content,
    Digest, EpochNumber, FaultModel, Generation, Line, LineDetail, Operation, Proposal, ProposalContent,
    PublicKey, Record, Round, SEAL, Signature, Slot, Statement, Step, Submission, SubmissionId, Terms,
    TestNetwork, Time, Timestamp, Transfer, ValidatorId,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const KEYS: u32 = 1000;
/// That makes 100,000 a second.
const BLOCK: usize = 1250;
const BLOCK_INTERVAL: Duration = Duration::from_micros(12_500);
/// So many holds wait for their acceptance.
const OPEN_HOLDS: usize = 1_000_000;

fn key_of(account: AccountId) -> PublicKey {
    PublicKey(std::array::from_fn(|i| (account.0 % KEYS).to_le_bytes()[i % 4]))
}

struct Night {
    replica: Replica,
    accounts: u32,
    terms: Terms,
    parent: Anchor,
    time: Timestamp,
    random: ChaCha8Rng,
    accepts: VecDeque<Line>,
}

impl Night {
    /// Close to Zipf's law, with the busy accounts scattered.
    fn account(&mut self) -> AccountId {
        let rank = f64::from(self.accounts).powf(self.random.random()) as u64;
        AccountId((rank * 2_654_435_761 % u64::from(self.accounts)) as u32)
    }

    fn sign(&mut self, line: Line) -> Submission {
        let (key, id) = (key_of(line.as_ref().actor()), SubmissionId::new(self.time, &self.random.random()));
        let content = Content { id, terms: self.terms, name: None, action: Action::of_lines(vec![line]) };
        Submission { key, signature: Signature([0; 64]), content }
    }

    fn submission(&mut self) -> Submission {
        if self.accepts.len() > OPEN_HOLDS {
            let accept = self.accepts.pop_front().unwrap();
            return self.sign(accept);
        }
        let (from, to, amount) = (self.account(), self.account(), self.random.random_range(1..100));
        let (tag, digest) = (Some(self.random.random()), Some(Digest(self.random.random())));
        let line = |operation| Line {
            transfer: Transfer { from, to, amount, reference: String::new() },
            detail: LineDetail { operation, linked: false, tag, digest, is_return: false },
        };
        if self.random.random() {
            return self.sign(line(Operation::Pay));
        }
        let until = self.time + Duration::from_micros(self.random.random_range(50_000_000..51_000_000));
        let placing = self.sign(line(Operation::Hold { until }));
        let hold = placing.content.record_ids()[0].unwrap();
        self.accepts.push_back(line(Operation::Accept { hold, held: amount }));
        placing
    }

    /// Returns how many of its lines succeeded.
    fn block(&mut self) -> usize {
        self.time = self.time + BLOCK_INTERVAL;
        let submissions = Vec::from_iter((0..BLOCK).map(|_| self.submission()));
        let batches = Vec::from_iter(submissions.chunks(250).map(|some| Batch::of(some).unwrap()));
        let (source, epoch) = (ValidatorId(0), EpochNumber(1));
        let proposal = Proposal::new(ProposalContent {
            parent: self.parent.id,
            sequence: self.parent.sequence.next(),
            round: Round(0),
            proposer: source,
            time: self.time,
            memo: Vec::new(),
            batches: batches.iter().map(|batch| BatchRef { id: batch.id(), source }).collect(),
        });
        self.parent = proposal.anchor();
        let Replica { executor, writer, .. } = &mut self.replica;
        let execution = executor
            .run(LedgerJob::Execute { proposal: proposal.clone(), batches: batches.clone() })
            .unwrap();
        let slot = Slot { kind: SEAL, round: Round(0), sequence: self.parent.sequence };
        let statement = Statement { slot, subject: self.parent.id, claim: Claim::None };
        let successes = execution.outcomes.iter().filter(|outcome| outcome.is_success()).count();
        let (steps, certificate) =
            (vec![Step { proposal, batches, execution }], Certificate { statement, signatures: Vec::new() });
        let commit = std::sync::Arc::new(Commit { epoch, steps, certificate });
        executor.run(LedgerJob::Commit(commit.clone()));
        writer
            .append(&[Record::Commit(commit)], self.parent.sequence.0.is_multiple_of(80).then_some(0))
            .unwrap();
        writer.finish().unwrap();
        successes
    }

    fn run(mut self, seconds: u32) {
        let (blocks, began) =
            (Duration::from_secs(seconds.into()).div_duration_f64(BLOCK_INTERVAL) as usize, self.time);
        let (mut successes, mut steps) = (0, Vec::new());
        for block in 0..blocks {
            successes += self.block();
            if block % 4 == 0 {
                let start = Instant::now();
                self.replica.chores.run(Time(0) + (self.time - began)).unwrap();
                steps.push(start.elapsed());
            }
        }
        steps.sort();
        println!(
            "{successes} of {} lines succeeded; the chores took {:.2?}, and their steps {:.1?} at the median and {:.1?} at most",
            blocks * BLOCK,
            steps.iter().sum::<Duration>(),
            steps[steps.len() / 2],
            steps[steps.len() - 1],
        );
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let number = |place: usize| arguments.get(place).map(|text| text.parse::<u32>().expect("a number"));
    let (accounts, cores) =
        number(1).zip(number(2)).expect("the arguments are FOLDER ACCOUNTS CORES [SECONDS]");
    let test = TestNetwork::new(1, accounts, 1);
    let genesis = test.genesis(Committee::new(49), "pbft", FaultModel::Byzantine, Timestamp(1 << 50));
    let (folder, first) = (Path::new(&arguments[0]), genesis.account(AccountId(0)).unwrap());
    let disks = Disks::real(&folder.join("data"), folder).unwrap();
    let start = || {
        let account = |number: u32| {
            let chance =
                u64::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29).wrapping_pow(3);
            let (key, member) = (key_of(AccountId(number)), ValidatorId((number % KEYS % 49) as u16));
            Account { key, member, balance: 1000 + (chance >> (34 + chance % 20)), ..first }
        };
        let (protocols, began) = ([("pbft", FaultModel::Byzantine)], Instant::now());
        let open = || open(&disks, &genesis, || (0..accounts).map(account), &protocols, Settings::default());
        let replica = Crew::run("loader", cores as usize, open).unwrap().unwrap();
        println!("started at height {} in {:.2?}", replica.recovered.tip.header.height, began.elapsed());
        replica
    };
    if let Some(seconds) = number(3) {
        set_up(&disks, &genesis).unwrap();
        let (replica, terms) = (start(), Terms::of(Generation::first(&genesis.id())));
        let (parent, random) = (replica.recovered.tip.anchor.clone(), ChaCha8Rng::seed_from_u64(1));
        return Night {
            replica,
            accounts,
            terms,
            parent,
            time: genesis.time,
            random,
            accepts: VecDeque::new(),
        }
        .run(seconds);
    }
    std::mem::forget(start());
}
