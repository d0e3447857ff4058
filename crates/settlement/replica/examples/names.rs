//! What names cost as they pile up, on a real disk: `cargo run --release -p switchyard-replica --example names
//! [MILLIONS]`. It runs the executor and the chores on one thread, without signatures or a log.

use std::path::Path;
use std::time::{Duration, Instant};

use switchyard_engine::LedgerJob;
use switchyard_replica::*;
use switchyard_types::{
    AccountId, Action, Anchor, Batch, BatchRef, Certificate, Claim, Commit, Committee, Content, EpochNumber,
    Fate, FaultModel, Generation, Name, Proposal, ProposalContent, PublicKey, Round, SEAL, Signature, Slot,
    Statement, Step, Submission, SubmissionId, Terms, TestNetwork, Time, Timestamp, Transfer, ValidatorId,
};

const ACCOUNTS: u32 = 100_000;
const BLOCK: u64 = 500;
/// That makes 20,000 a second.
const BLOCK_INTERVAL: Duration = Duration::from_millis(25);

/// A proposal of the reference load has this many payments.
const COLD_BLOCK: u64 = 200;
const COLD_BLOCKS: usize = 300;

struct Bench {
    replica: Replica,
    key: PublicKey,
    terms: Terms,
    parent: Anchor,
    time: Timestamp,
    serial: u64,
    /// Time spent in the chores, and their longest step.
    chores: (Duration, Duration),
}

impl Bench {
    fn payment(&mut self, number: u64, is_named: bool) -> Submission {
        self.serial += 1;
        let from = AccountId((number * 7919 % u64::from(ACCOUNTS)) as u32);
        let transfer = Transfer { from, to: AccountId(0), amount: 1, reference: String::new() };
        let id = SubmissionId::new(
            self.time,
            &std::array::from_fn(|i| u128::from(self.serial).to_be_bytes()[i + 6]),
        );
        let action = Action::Transfers(vec![transfer]);
        let name = is_named.then(|| Name::of_job(number.to_string(), &action));
        let content = Content { id, terms: self.terms, name, action };
        Submission { key: self.key, signature: Signature([0; 64]), content }
    }

    /// Returns the time that the executor took.
    fn block(&mut self, submissions: &[Submission], is_due: fn(&Fate) -> bool) -> Duration {
        self.time = self.time + BLOCK_INTERVAL;
        let (batches, source) = (vec![Batch::of(submissions).unwrap()], ValidatorId(0));
        let proposal = Proposal::new(ProposalContent {
            parent: self.parent.id,
            sequence: self.parent.sequence.next(),
            round: Round(0),
            proposer: source,
            time: self.time,
            memo: Vec::new(),
            batches: vec![BatchRef { id: batches[0].id(), source }],
        });
        self.parent = proposal.anchor();
        let slot = Slot { kind: SEAL, round: Round(0), sequence: self.parent.sequence };
        let statement = Statement { slot, subject: self.parent.id, claim: Claim::None };
        let (executor, start) = (&mut self.replica.executor, Instant::now());
        let execution = executor
            .run(LedgerJob::Execute { proposal: proposal.clone(), batches: batches.clone() })
            .unwrap();
        assert!(execution.fates.iter().all(is_due));
        let (steps, certificate) =
            (vec![Step { proposal, batches, execution }], Certificate { statement, signatures: Vec::new() });
        executor.run(LedgerJob::Commit(Commit { epoch: EpochNumber(1), steps, certificate }.into()));
        let executed = Instant::now();
        if self.parent.sequence.0.is_multiple_of(2) {
            self.replica.chores.run(Time(0)).unwrap();
            self.chores = (self.chores.0 + executed.elapsed(), self.chores.1.max(executed.elapsed()));
        }
        executed - start
    }

    /// The executor's time for each of these payments.
    fn pay(
        &mut self,
        numbers: impl Iterator<Item = u64>,
        is_named: bool,
        is_due: fn(&Fate) -> bool,
    ) -> Duration {
        let (mut numbers, mut took, mut count) = (numbers.peekable(), Duration::ZERO, 0);
        while numbers.peek().is_some() {
            let submissions: Vec<_> =
                numbers.by_ref().take(BLOCK as usize).map(|number| self.payment(number, is_named)).collect();
            took += self.block(&submissions, is_due);
            count += submissions.len() as u32;
        }
        took / count
    }

    /// The median and the 99th percentile of the executor's time for a block of new payments. Before each block, the
    /// system is told to drop all of the `data` folder from its cache.
    fn pay_cold(&mut self, data: &Path, is_named: bool) -> [Duration; 2] {
        let mut block = |_| {
            let first = (1 << 40) + self.serial;
            let payments: Vec<_> =
                (first..first + COLD_BLOCK).map(|number| self.payment(number, is_named)).collect();
            for file in std::fs::read_dir(data).unwrap() {
                let file = std::fs::File::open(file.unwrap().path()).unwrap();
                rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
            }
            self.block(&payments, |fate| *fate == Fate::Included)
        };
        let mut times: Vec<_> = (0..COLD_BLOCKS).map(&mut block).collect();
        times.sort();
        [50, 99].map(|percent| times[COLD_BLOCKS * percent / 100])
    }
}

fn resident() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap_or_default().trim().into()
}

fn main() {
    let millions: u64 =
        std::env::args().nth(1).map_or(16, |text| text.parse().expect("a number of millions"));
    let test = TestNetwork::new(1, ACCOUNTS, 1 << 30);
    let genesis = test.genesis(Committee::new(1), "pbft", FaultModel::Byzantine, Timestamp(1 << 50));
    let (folder, account) = (tempfile::tempdir().unwrap(), genesis.account(AccountId(0)).unwrap());
    let disks = Disks::real(&folder.path().join("data"), folder.path()).unwrap();
    set_up(&disks, &genesis).unwrap();
    let start = || {
        let accounts = || std::iter::repeat_n(account, ACCOUNTS as usize);
        let settings = Settings { snapshot_period: Duration::from_secs(1 << 30), ..Settings::default() };
        open(&disks, &genesis, accounts, &[("pbft", FaultModel::Byzantine)], settings).unwrap()
    };
    let replica = start();
    let (parent, chores) = (replica.recovered.tip.anchor.clone(), Default::default());
    let terms = Terms::of(Generation::first(&genesis.id()));
    let mut bench = Bench { replica, terms, key: account.key, parent, time: genesis.time, serial: 0, chores };
    let is_new = |fate: &Fate| *fate == Fate::Included;
    let is_rerun = |fate: &Fate| matches!(fate, Fate::Duplicate { .. });
    // This fills the table of ids, so that every block that is timed also forgets some.
    bench.pay(0..3_000_000, false, is_new);
    println!("no names: {:?} a payment; resident {}", bench.pay(0..200_000, false, is_new), resident());
    for million in 1..=millions {
        let names = million * 1_000_000;
        let named = bench.pay(names - 1_000_000..names, true, is_new);
        let (chores, longest) = std::mem::take(&mut bench.chores);
        if (million + 1).is_power_of_two() || million == millions {
            let unnamed = bench.pay(0..200_000, false, is_new);
            let in_order = bench.pay(0..50_000, true, is_rerun);
            let scattered = bench.pay((0..20_000).map(|i| i * 104_729 % names), true, is_rerun);
            println!(
                "{million} million: new {named:?}, unnamed {unnamed:?}, rerun {in_order:?} or scattered {scattered:?}; \
                 chores {chores:.1?} a million, longest {longest:.1?}; resident {}",
                resident()
            );
            for _ in 0..3 {
                let [named, unnamed] =
                    [true, false].map(|is_named| bench.pay_cold(&folder.path().join("data"), is_named));
                println!(
                    "  a block of {COLD_BLOCK}, cold, p50 and p99: named {named:.2?}, unnamed {unnamed:.2?}"
                );
            }
        }
    }
    drop(bench);
    let files = disks.data.list().unwrap().into_iter().filter(|name| name.contains("names"));
    let bytes: u64 = files.map(|name| disks.data.open(&name).unwrap().unwrap().size().unwrap()).sum();
    let began = Instant::now();
    start();
    println!(
        "{} bytes a name on disk; opening them takes {:.1?}",
        bytes / (millions * 1_000_000),
        began.elapsed()
    );
}
