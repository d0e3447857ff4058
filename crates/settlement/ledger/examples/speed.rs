//! Times the ledger on one thread: `cargo run --release -p switchyard-ledger --example speed [ACCOUNTS]`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_ledger::{Ledger, Restorer};
use switchyard_types::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Proposals that are executed but not yet committed, as on a wide-area network.
const PIPELINE: usize = 12;

struct Load {
    name: &'static str,
    transfers_per_s: usize,
    per_proposal: usize,
    per_submission: usize,
    /// In block time. Ids start to be forgotten after 65 seconds, so only the last fifth is timed.
    seconds: usize,
}

const REFERENCE: Load =
    Load { name: "reference", transfers_per_s: 20_000, per_proposal: 250, per_submission: 1, seconds: 100 };
const BULK: Load =
    Load { name: "bulk", transfers_per_s: 1_400_000, per_proposal: 40_000, per_submission: 100, seconds: 10 };
const SINGLE: Load =
    Load { name: "single", transfers_per_s: 300_000, per_proposal: 6_000, per_submission: 1, seconds: 85 };

/// The ledger checks no signature and takes no key apart, so any bytes will do.
fn key_of(account: AccountId) -> PublicKey {
    PublicKey(std::array::from_fn(|i| account.0.to_le_bytes()[i % 4]))
}

fn resident_mb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kib =
        status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.trim().strip_suffix(" kB")?.parse().ok());
    kib.map_or(0, |kib: u64| kib * 1024 / 1_000_000)
}

struct Driver {
    terms: Terms,
    ledger: Ledger,
    random: ChaCha8Rng,
    parent: Anchor,
    time: Timestamp,
    uncommitted: Vec<Step>,
}

impl Driver {
    /// Close to Zipf's law with exponent 1, with the busy accounts scattered.
    fn account(&mut self) -> AccountId {
        let accounts = self.ledger.accounts();
        let rank = f64::from(accounts).powf(self.random.random()) as u64;
        AccountId((rank * 2_654_435_761 % u64::from(accounts)) as u32)
    }

    fn submission(&mut self, transfers: usize) -> Submission {
        let terms = self.terms;
        let (from, id) = (self.account(), SubmissionId::new(self.time, &self.random.random()));
        let transfer = |_| Transfer { from, to: self.account(), amount: 1, reference: String::new() };
        let content = Content {
            id,
            terms,
            name: None,
            action: Action::Transfers((0..transfers).map(transfer).collect()),
        };
        Submission { key: key_of(from), signature: Signature([0; 64]), content }
    }

    /// Returns the time spent in the ledger.
    fn step(&mut self, load: &Load) -> Duration {
        self.time =
            self.time + Duration::from_secs_f64(load.per_proposal as f64 / load.transfers_per_s as f64);
        let count = load.per_proposal / load.per_submission;
        let submissions: Vec<_> = (0..count).map(|_| self.submission(load.per_submission)).collect();
        let batches: Vec<_> =
            submissions.chunks(count.div_ceil(49)).map(|part| Batch::of(part).unwrap()).collect();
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
        let start = Instant::now();
        let execution = Arc::new(self.ledger.execute(&proposal, &batches));
        assert_eq!(execution.outcomes.len(), load.per_proposal);
        self.uncommitted.push(Step { proposal, batches, execution });
        if self.uncommitted.len() > PIPELINE {
            let steps = vec![self.uncommitted.remove(0)];
            let slot = Slot { kind: SEAL, round: Round(0), sequence: Sequence(0) };
            let statement = Statement { slot, subject: Digest::ZERO, claim: Claim::None };
            let certificate = Certificate { statement, signatures: Vec::new() };
            self.ledger.commit(&Commit { epoch: EpochNumber(1), steps, certificate });
        }
        start.elapsed()
    }

    fn run(&mut self, load: &Load) {
        let steps = load.seconds * load.transfers_per_s / load.per_proposal;
        let times: Vec<_> = (0..steps).map(|_| self.step(load)).collect();
        let timed = &times[steps * 4 / 5..];
        let rate = (timed.len() * load.per_proposal) as f64 / timed.iter().sum::<Duration>().as_secs_f64();
        println!(
            "{}: {rate:.0} transfers/s, {:.3} cores at {}/s, slowest proposal {:.1?}, {} MB resident",
            load.name,
            load.transfers_per_s as f64 / rate,
            load.transfers_per_s,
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
        let snapshot = self.ledger.snapshot().unwrap();
        let taking = start.elapsed();
        let slowest = (0..100).map(|_| self.step(&REFERENCE)).max().unwrap();
        println!(
            "snapshot: taken in {taking:.1?}, then slowest proposal {slowest:.1?}, {} MB",
            resident_mb()
        );

        let tip = Tip { header: snapshot.header().clone(), anchor: self.parent.clone() };
        let mut restorer = Restorer::new(genesis, &tip);
        let (start, mut bytes) = (Instant::now(), 0);
        for piece in snapshot.into_pieces() {
            bytes += piece.len();
            restorer.push(&piece).unwrap();
        }
        let restored = restorer.finish().unwrap();
        println!("snapshot: {} MB made, checked and restored in {:.0?}", bytes / 1_000_000, start.elapsed());
        assert_eq!(*restored.certified(), tip.header);
    }
}

fn main() {
    let accounts =
        std::env::args().nth(1).map_or(2_000_000, |text| text.parse().expect("a number of accounts"));
    let (test, committee) = (TestNetwork::new(1, accounts, 1 << 32), Committee::new(49));
    let genesis = test.genesis(committee, "pbft", FaultModel::Byzantine, Timestamp(1 << 50));
    let start = Instant::now();
    let opening = genesis.test_accounts((0..).map(AccountId).map(key_of));
    let ledger = Ledger::new(&genesis, opening);
    println!("start with {accounts} accounts: {:.0?}, {} MB resident", start.elapsed(), resident_mb());

    let parent = EpochChain::new(&genesis).current().origin();
    let random = ChaCha8Rng::seed_from_u64(1);
    let terms = Terms::of(Generation::first(&genesis.id()));
    let mut driver = Driver { terms, ledger, random, parent, time: genesis.time, uncommitted: Vec::new() };
    driver.run(&REFERENCE);
    let (newest, oldest) = (driver.ledger.certified().height, driver.ledger.oldest_readable());
    driver.read("certified height", newest);
    driver.read(&format!("{} blocks back", newest.0 - oldest.0), oldest);
    driver.snapshot(&genesis);
    driver.run(&BULK);
    driver.run(&SINGLE);
}
