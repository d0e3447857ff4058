//! Seeded runs with rival proposals, commits, reads and restarts from snapshots, checked against the model.
//! `LEDGER_SEEDS=0..1000` picks other seeds.

use std::collections::{BTreeSet, VecDeque};

use rand::RngExt;
use rand::seq::IndexedRandom;
use switchyard_ledger::*;
use switchyard_types::*;

use crate::chain::*;
use crate::model::{Expected, Model};
use crate::workload::Workload;

/// Just short of a new leaf, a new page of holders and a new page of balances.
const ACCOUNT_COUNTS: [u32; 5] = [0, 14, 1_022, 4_090, 8_190];
const SMALL: Capacity = Capacity {
    accounts: ACCOUNTS_MAX,
    accounts_per_day: Allowance { own: 40, pool: 20_000 },
    keys: Allowance { own: 4, pool: 4 },
    short_holds: Allowance { own: 8, pool: 12 },
    long_holds: Allowance { own: 4, pool: 2 },
    releases_per_proposal: limits::PROPOSAL_RELEASES_MAX,
    ids: 300,
    ids_reserved_per_second: 8,
    names: NameLimits { own: 1, account_max: 4, member_share: 5, pool: 3, orders: 1 },
};

struct Run {
    chain: Chain,
    workload: Workload,
    capacity: Capacity,
    /// After the committed chain, and then after each uncommitted step.
    models: Vec<Model>,
    /// Sees only committed proposals, so it never goes back and never restarts.
    witness: Ledger,
    /// The newest certified headers, each with the accounts after it.
    past: VecDeque<(Header, Vec<Account>)>,
    /// Read only some steps after it is taken.
    snapshot: Option<(Snapshot, Vec<Vec<u8>>)>,
    seen: BTreeSet<String>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let capacity = if seed.is_multiple_of(3) { SMALL } else { Capacity::default() };
        let accounts = ACCOUNT_COUNTS[seed as usize % ACCOUNT_COUNTS.len()];
        let mut chain = Chain::new(accounts);
        chain.ledger = chain.ledger.with_capacity(capacity);
        Self {
            models: vec![Model::new(&chain.genesis, capacity)],
            witness: Chain::new(accounts).ledger.with_capacity(capacity),
            past: [(chain.genesis.header(), chain.genesis.accounts.clone())].into(),
            chain,
            workload: Workload::new(seed),
            capacity,
            snapshot: None,
            seen: BTreeSet::new(),
        }
    }

    fn step(&mut self) {
        self.workload.pass_time(&mut self.chain);
        let uncommitted = self.chain.uncommitted.len();
        if self.workload.one_in(4) {
            self.chain.uncommitted.truncate(self.workload.random.random_range(0..=uncommitted));
            self.models.truncate(self.chain.uncommitted.len() + 1);
        }
        self.execute();
        if self.workload.one_in(2) {
            let steps = self.workload.random.random_range(1..=self.chain.uncommitted.len());
            self.commit(steps);
        }
        self.read();
        self.look_up();
        if self.workload.one_in(12) {
            self.use_snapshots();
        }
    }

    fn execute(&mut self) {
        let mut model = self.models.last().unwrap().clone();
        let batches = self.workload.batches(&mut self.chain, &model);
        let step = self.chain.execute(&batches.iter().map(Vec::as_slice).collect::<Vec<_>>());
        let Execution { fates, outcomes, trees, .. } = &*step.execution;
        assert_eq!(Expected::of(&step.execution), model.execute(&step.proposal, &step.batches));
        for (block, tree) in step.blocks().iter().zip(trees) {
            assert_eq!((block.tree(), block.header.entries_root), (tree.clone(), tree.root()));
        }
        let fates: BTreeSet<_> = fates.iter().map(|fate| format!("{fate:?}")).collect();
        self.seen.extend(fates.iter().map(|fate| fate.split(' ').next().unwrap().to_owned()));
        self.seen.extend(outcomes.iter().map(|outcome| outcome.name().to_owned()));
        self.models.push(model);
    }

    fn commit(&mut self, steps: usize) {
        let commit = self.chain.commit(steps);
        for (step, model) in commit.steps.iter().zip(&self.models[1..].to_vec()) {
            assert_eq!(self.witness.execute(&step.proposal, &step.batches), *step.execution);
            self.follow_blocks(step, model);
        }
        self.witness.commit(&commit);
        self.models.drain(..steps);
        self.models.truncate(self.chain.uncommitted.len() + 1);
        self.models[0].ended = false;
        let total: u64 = self.models[0].accounts.iter().map(|account| account.balance).sum();
        assert_eq!(total, self.chain.genesis.accounts.len() as u64 * OPENING_BALANCE);
    }

    /// Takes a few accounts through the step's blocks.
    fn follow_blocks(&mut self, step: &Step, model: &Model) {
        let blocks = step.blocks();
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return };
        let (parent, accounts) = self.past.back().unwrap();
        assert_eq!(first.header.parent, parent.hash());
        let ids = (0..8).map(|_| self.workload.account(model));
        let mut followed = ids.map(|id| (id, accounts.get(id.0 as usize).copied())).collect();
        let mut replay = Replay::default();
        blocks.iter().for_each(|block| replay.follow(&mut followed, block));
        replay.finish(&mut followed, |_| Ok::<_, ()>([].into())).unwrap();
        followed.iter().for_each(|(id, state)| assert_eq!(state.as_ref(), model.accounts.get(id.0 as usize)));
        self.past.push_back((last.header.clone(), model.accounts.clone()));
    }

    fn read(&mut self) {
        let ledger = &self.chain.ledger;
        self.past.retain(|(header, _)| header.height >= ledger.oldest_readable());
        let certified = self.past.back().unwrap().0.height;
        assert_eq!(ledger.read(AccountId(0), Some(certified.next())), Err(ReadError::Behind { certified }));
        for _ in 0..6 {
            let (header, accounts) = &self.past[self.workload.random.random_range(0..self.past.len())];
            let id = self.workload.account(self.models.last().unwrap());
            let expected = accounts.get(id.0 as usize).copied();
            let reading = ledger.read(id, Some(header.height)).unwrap();
            assert_eq!((reading.account, ledger.account_at(id, header.height)), (expected, Ok(expected)));
            assert!(header.height == Height(0) || reading.proof.check(id, header) == Ok(expected));
            assert_eq!(ledger.account(id).as_ref(), self.models[0].accounts.get(id.0 as usize));
        }
    }

    fn look_up(&mut self) {
        for Submission { content, .. } in self.workload.sent.sample(&mut self.workload.random, 20) {
            let name = content.name.clone().map(|name| Lookup::Name { part: name.part(), label: name.label });
            for lookup in name.into_iter().chain([Lookup::Id(content.id)]) {
                let scope = content.scope();
                let found = match &lookup {
                    Lookup::Id(id) => self.chain.ledger.find_id(scope, id),
                    Lookup::Name { label, part: start } | Lookup::Line { label, line: start } => {
                        let name = NameReader { names: &self.chain.ledger, scope, label };
                        match name.state(Wanted { job: None, start: *start, submissions_max: 1 }).unwrap() {
                            NameState::Job(job) => job.cuts.first().map(|cut| cut.height),
                            _ => None,
                        }
                    }
                };
                assert_eq!(found, self.models[0].find(scope, &lookup));
            }
        }
    }

    /// Reads the last snapshot, and then takes another or restarts from one.
    fn use_snapshots(&mut self) {
        if let Some((snapshot, expected)) = self.snapshot.take() {
            assert_eq!(snapshot.piece_count() as usize, expected.len());
            assert!(snapshot.into_pieces().eq(expected), "a snapshot differs from the witness's");
        }
        let Some(snapshot) = self.chain.ledger.snapshot() else { return };
        if self.workload.one_in(2) {
            self.snapshot = Some((snapshot, self.witness.snapshot().unwrap().into_pieces().collect()));
        } else {
            let restored = self.chain.restore(&self.chain.tip(), snapshot.into_pieces()).unwrap();
            self.chain.ledger = restored.with_capacity(self.capacity);
            self.chain.uncommitted.clear();
            self.models.truncate(1);
        }
    }
}

#[test]
fn the_ledger_agrees_with_the_model() {
    let seeds = std::env::var("LEDGER_SEEDS").unwrap_or("0..15".into());
    let (first, end) = seeds.split_once("..").expect("LEDGER_SEEDS is FIRST..END");
    let mut seen = BTreeSet::new();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("LEDGER_SEEDS={seed}..{}", seed + 1);
        let mut run = Run::new(seed);
        (0..120).for_each(|_| run.step());
        seen.append(&mut run.seen);
    }
    // All 10 fates, and 14 names of outcomes: all but `ledger_full`.
    assert!(seeds != "0..15" || seen.len() == 24, "the workload reaches only {seen:?}");
}
