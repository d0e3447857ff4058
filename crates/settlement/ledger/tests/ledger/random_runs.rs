//! Seeded runs with rival proposals, commits, reads, rollbacks and restarts from snapshots, checked against the model.
//! `LEDGER_SEEDS=0..1000` picks other seeds.

use std::collections::{BTreeSet, VecDeque};

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use switchyard_ledger::*;
use switchyard_types::*;

use crate::chain::*;
use crate::lagging::Lagging;
use crate::model::{Bank, Expected, Model};
use crate::workload::Workload;

/// Just short of a new leaf or a new page.
const ACCOUNT_COUNTS: [u32; 5] = [0, 14, 1_022, 4_090, 8_190];
const SMALL: Capacity = Capacity {
    accounts: ACCOUNTS_MAX,
    accounts_per_day: Allowance { own: 1 << 24, pool: 0 },
    keys: Allowance { own: 1 << 24, pool: 0 },
    short_holds: Allowance { own: 8, pool: 12 },
    long_holds: Allowance { own: 4, pool: 2 },
    ids: 300,
    ids_reserved_per_second: 8,
    names: NameLimits { own: 1, account_max: 4, member_share: 5, pool: 3, spare: 1, orders: 1 },
};

struct Run {
    chain: Chain,
    workload: Workload,
    capacity: Capacity,
    /// After the committed chain, and then after each uncommitted step.
    models: Vec<Model>,
    /// Sees only committed proposals, so it never goes back and never restarts.
    witness: Ledger,
    lagging: Lagging,
    /// The newest certified headers, each with the money after it.
    past: VecDeque<(Header, Bank)>,
    /// Read only some steps after it is taken.
    snapshot: Option<(Snapshot<Ledger>, Vec<Vec<u8>>)>,
    saved: Saved,
    seen: BTreeSet<String>,
    /// The holds, deals and shares whose end a committed block has shown.
    ended: BTreeSet<Digest>,
}

/// The deltas since the last restart.
struct Saved {
    /// The pieces of the snapshot that it restarted from, if any.
    base: Option<Vec<Vec<u8>>>,
    changes: Changes,
    deltas: Vec<Delta>,
    /// Read only some steps after it is taken, and then compared with the witness's snapshot.
    taken: Option<(DeltaMaker, Tip, Vec<Vec<u8>>)>,
}

impl Saved {
    fn new(ledger: &Ledger) -> Self {
        let base = ledger.snapshot().map(|its| its.into_pieces(ledger).collect());
        Self { base, changes: ledger.changes(), deltas: Vec::new(), taken: None }
    }
}

impl Run {
    fn new(seed: u64) -> Self {
        let capacity = if seed.is_multiple_of(3) { SMALL } else { Capacity::default() };
        let accounts = ACCOUNT_COUNTS[seed as usize % ACCOUNT_COUNTS.len()];
        let has_currencies = accounts > 0 && seed.is_multiple_of(2);
        let genesis = if has_currencies { genesis_with_currencies(accounts) } else { genesis(accounts) };
        // An upgraded network runs the last release's version until its members activate the newest.
        let version = genesis.version - u32::from(seed % 4 == 1);
        let mut chain = Chain::of(Genesis { version, ..genesis });
        chain.ledger = chain.ledger.with_capacity(capacity);
        Self {
            models: vec![Model::new(&chain.genesis, capacity)],
            witness: Chain::of(chain.genesis.clone()).ledger.with_capacity(capacity),
            lagging: Lagging::new(Chain::of(chain.genesis.clone()).ledger.with_capacity(capacity)),
            past: [(chain.genesis.header(), Bank::new(&chain.genesis, capacity))].into(),
            saved: Saved::new(&chain.ledger),
            chain,
            workload: Workload::new(seed),
            capacity,
            snapshot: None,
            seen: BTreeSet::new(),
            ended: BTreeSet::new(),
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
        if self.workload.one_in(60) {
            self.accept_loss();
        }
        self.read();
        self.look_up();
        if self.workload.one_in(12) {
            self.use_snapshots();
        }
    }

    fn execute(&mut self) {
        let mut model = self.models.last().unwrap().clone();
        let mut batches = self.workload.batches(&mut self.chain, &model);
        // One member resumes in each proposal, so the workload meets every stage of a suspension.
        let next = model.bank.suspended.iter().next();
        batches.extend(next.map(|member| vec![self.chain.order(member.0, MemberOrder::RESUME)]));
        let step = self.chain.execute(&batches.iter().map(Vec::as_slice).collect::<Vec<_>>());
        assert_eq!(step.included_orders().count(), step.included().filter(|its| its.is_order).count());
        self.lagging.decide(&step);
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

    fn accept_loss(&mut self) {
        let step = self
            .chain
            .execute_rollback(self.chain.ledger.accounts() + self.workload.random.random_range(0..3));
        self.lagging.decide(&step);
        self.models.truncate(1);
        let mut model = self.models[0].clone();
        assert_eq!(Expected::of(&step.execution), model.execute(&step.proposal, &[]));
        model.generation = step.execution.headers[0].next_epoch.as_ref().unwrap().generation.unwrap();
        assert_ne!(model.generation, self.models[0].generation);
        self.models.push(model);
        self.commit(1);
    }

    fn commit(&mut self, steps: usize) {
        let commit = self.chain.commit(steps);
        for (step, model) in commit.steps.iter().zip(&self.models[1..].to_vec()) {
            assert_eq!(self.witness.execute(&step.proposal, &step.batches), *step.execution);
            self.follow_blocks(step, model);
        }
        self.witness.commit(&commit);
        self.lagging.ledger.commit(&commit);
        self.models.drain(..steps);
        self.models.truncate(self.chain.uncommitted.len() + 1);
        self.models[0].ended = false;
        self.add_up_money();
    }

    /// Asks only the ledger, so it holds even where the model shares a mistake.
    fn add_up_money(&self) {
        let (ledger, currencies) = (&self.witness, self.chain.currencies());
        let (mut sums, mut held) = (vec![0; currencies.len()], 0_u128);
        for account in (0..ledger.accounts()).map(|id| ledger.account(AccountId(id)).unwrap()) {
            sums[usize::from(account.currency.0)] += account.balance + account.held;
            held += u128::from(account.held);
        }
        assert_eq!(sums, Vec::from_iter(currencies.iter().map(|currency| currency.supply)));
        let open = ledger.open_holds(0..u32::MAX, ledger.certified().height).unwrap().unwrap_or_default();
        let amounts = open.iter().map(|record| match record.kind {
            HoldKind::Hold { amount, .. } | HoldKind::Share { amount, .. } => u128::from(amount),
            HoldKind::Deal { .. } => 0,
        });
        assert_eq!(held, amounts.sum());
    }

    fn note_ends(&mut self, Entry { submission: Submission { content, .. }, outcomes, .. }: &Entry) {
        for ((line, outcome), id) in content.lines().zip(outcomes).zip(content.record_ids()) {
            let Some(id) = id.filter(|_| matches!(outcome, Outcome::Settled | Outcome::Released)) else {
                continue;
            };
            let ended = match &line.detail.operation {
                Operation::Cancel(_) => vec![id],
                Operation::Join(deal) => {
                    deal.parties.iter().map(|its| share_id(id, its.account)).chain([id]).collect()
                }
                _ => vec![share_id(id, line.transfer.from)],
            };
            assert!(ended.into_iter().all(|id| self.ended.insert(id)), "{line:?} ends it again");
            self.seen.insert(format!("an end by {}", line.detail.operation.name()));
        }
    }

    /// Takes a few accounts through the step's blocks.
    fn follow_blocks(&mut self, step: &Step, model: &Model) {
        let blocks = step.blocks();
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return };
        blocks.iter().flat_map(|block| &block.entries).for_each(|entry| self.note_ends(entry));
        let (parent, before) = self.past.back().unwrap();
        assert_eq!(first.header.parent, parent.hash());
        let ids = (0..40).map(|_| self.workload.account(model));
        let mut followed = ids.map(|id| (id, before.accounts.get(id.0 as usize).copied())).collect();
        let mut replay = Replay::default();
        blocks.iter().for_each(|block| replay.follow(&mut followed, block));
        replay.finish(&mut followed, |_| Ok::<_, ()>(before.fences.clone())).unwrap();
        for (id, state) in followed {
            let retired = step
                .proposal
                .rollback()
                .filter(|rollback| id.0 < rollback.next_account)
                .map(|_| Account::RETIRED);
            assert_eq!(state.or(retired).as_ref(), model.bank.accounts.get(id.0 as usize));
        }
        self.past.push_back((last.header.clone(), model.bank.clone()));
    }

    fn read(&mut self) {
        let ledger = &self.chain.ledger;
        self.past.retain(|(header, _)| header.height >= ledger.oldest_readable());
        let certified = self.past.back().unwrap().0.height;
        assert_eq!(ledger.read(AccountId(0), Some(certified.next())), Err(ReadError::Behind { certified }));
        let newest = self.models.last().unwrap();
        for _ in 0..6 {
            let (header, bank) = &self.past[self.workload.random.random_range(0..self.past.len())];
            let id = self.workload.account(newest);
            let expected = bank.accounts.get(id.0 as usize).copied();
            let reading = ledger.read(id, Some(header.height)).unwrap();
            assert_eq!((reading.account, ledger.account_at(id, header.height)), (expected, Ok(expected)));
            assert_eq!(ledger.account(id).as_ref(), self.models[0].bank.accounts.get(id.0 as usize));
            if header.height == Height(0) {
                continue;
            }
            assert_eq!(reading.proof.check(id, header), Ok(expected));
            assert_eq!(self.lagging.ledger.read(id, Some(header.height)), Ok(reading));
            let ids = [id.0, id.0 / 2, id.0.saturating_add(40), 0, id.0].map(AccountId);
            let joint =
                AccountsProof::join(ids.map(|id| (id, ledger.read(id, Some(header.height)).unwrap().proof)));
            let all = ids.map(|id| bank.accounts.get(id.0 as usize).copied());
            assert_eq!(joint.unwrap().check(&ids, header), Ok(all.into()));
            assert_eq!(ledger.currencies(header.height).unwrap().check(header), Ok(&bank.currencies[..]));
            for records in [&bank.records, &newest.bank.records, &newest.bank.forgotten] {
                let Some(id) = records.keys().choose(&mut self.workload.random) else { continue };
                assert_eq!(self.lagging.ledger.hold(id, header.height), ledger.hold(id, header.height));
                let found = ledger
                    .hold(id, header.height)
                    .unwrap()
                    .map(|(its, proof)| (its, proof.check(id, header)));
                assert_eq!(found, bank.records.get(id).map(|record| (*record, Ok(*record))));
                let kept = self.models[0]
                    .bank
                    .forgotten
                    .get(id)
                    .filter(|record| record.is_named || matches!(record.kind, HoldKind::Deal { .. }));
                assert_eq!(ledger.end_of(id), Ok(kept.copied()));
            }
            let mut open = ledger.open_holds(0..u32::MAX, header.height).unwrap().unwrap_or_default();
            open.sort_by_key(|record| record.id);
            assert_eq!(open, Vec::from_iter(bank.open_records()));
        }
    }

    fn look_up(&mut self) {
        let (names, model) = (&self.chain.ledger, &self.models[0]);
        for Submission { content, .. } in self.workload.sent.sample(&mut self.workload.random, 20) {
            let scope = content.scope();
            assert_eq!(names.find_id(scope, &content.id), model.find(scope, content.id));
            if let Some(Name { label, .. }) = &content.name {
                let (reader, done) =
                    (NameReader { names, scope, label }, model.job(scope, label).len() as u32);
                assert_eq!(
                    [done.saturating_sub(1), done].map(|line| reader.is_done(line)),
                    [Ok(done > 0), Ok(false)]
                );
            }
        }
    }

    /// Reads the last snapshot, and then takes another or restarts from one.
    fn use_snapshots(&mut self) {
        if let Some((snapshot, expected)) = self.snapshot.take() {
            assert_eq!(snapshot.piece_count as usize, expected.len());
            assert!(
                snapshot.into_pieces(&self.chain.ledger).eq(expected),
                "a snapshot differs from the witness's"
            );
        }
        let Some(snapshot) = self.chain.ledger.snapshot() else { return };
        assert!(pieces_of(&self.lagging.ledger).eq(pieces_of(&self.witness)));
        if self.workload.one_in(2) {
            self.snapshot = Some((snapshot, pieces_of(&self.witness).collect()));
        } else {
            let restored =
                self.chain.restore(&self.chain.tip(), snapshot.into_pieces(&self.chain.ledger)).unwrap();
            self.chain.ledger = restored.with_capacity(self.capacity);
            self.chain.uncommitted.clear();
            self.models.truncate(1);
            self.saved = Saved::new(&self.chain.ledger);
        }
    }

    /// Applies all the deltas, of which it has just read the last, and then takes another.
    fn use_deltas(&mut self) {
        let (Saved { base, changes, deltas, taken }, chain) = (&mut self.saved, &self.chain);
        if let Some((mut maker, tip, expected)) = taken.take() {
            let pieces = std::iter::from_fn(|| maker.next_piece(&|read| read(&chain.ledger)));
            let delta = deltas.push_mut(Delta::default());
            pieces.for_each(|piece| delta.push(&piece).unwrap());
            let read = |number: u32| base.as_ref()?.get(number as usize).cloned();
            let base = match base {
                Some(_) => DeltaBase::Snapshot(&read),
                None => DeltaBase::Genesis(Chain::of(chain.genesis.clone()).ledger.into()),
            };
            let ledger =
                Ledger::from_deltas(&chain.genesis, &tip, base, deltas).expect("the deltas are whole");
            assert!(pieces_of(&ledger).eq(expected), "the deltas give another state than the witness's");
        }
        if chain.ledger.certified().height > Height(0) {
            *taken = Some((chain.ledger.delta(changes), chain.tip(), pieces_of(&self.witness).collect()));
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
        for step in 0..120 {
            run.step();
            if step % 4 == 0 {
                run.use_deltas();
            }
        }
        seen.append(&mut run.seen);
    }
    // There are 14 fates without `Crowded` and `HistoryUnknown`, 32 names of outcomes without `ledger_full` and
    // `duplicate_hold`, and 5 operations that end a hold or a deal.
    assert!(seeds != "0..15" || seen.len() == 51, "the workload reaches only {seen:?}");
}
