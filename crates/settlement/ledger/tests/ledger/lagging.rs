//! A ledger whose hashing is several proposals behind, as when a validator's hasher gets no core.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use switchyard_ledger::*;
use switchyard_types::*;

use crate::chain::*;

const LAG: usize = 5;

pub struct Lagging {
    pub ledger: Ledger,
    preparer: Preparer,
    /// Each with what it must come to, even if it has been undone.
    unhashed: VecDeque<(Decided, Arc<Execution>)>,
}

impl Lagging {
    pub fn new(ledger: Ledger) -> Self {
        Self { ledger, preparer: Preparer::lasting(), unhashed: VecDeque::new() }
    }

    fn begin(&mut self, Step { proposal, batches, .. }: &Step) -> Decided {
        let names = self.ledger.shelved().fetch_for(self.preparer.prepare(batches)).unwrap();
        self.ledger.decide(proposal, batches, names).unwrap()
    }

    pub fn decide(&mut self, step: &Step) {
        let decided = self.begin(step);
        self.unhashed.push_back((decided, step.execution.clone()));
        if self.unhashed.len() > LAG {
            let (decided, expected) = self.unhashed.pop_front().unwrap();
            assert_eq!(decided.finish(), *expected);
        }
    }
}

#[test]
fn another_thread_can_hash_while_the_ledger_executes_undoes_commits_and_proves() {
    const ACCOUNTS: u32 = 30_000;
    let (mut chain, mut lagging) = (Chain::new(ACCOUNTS), Lagging::new(Chain::new(ACCOUNTS).ledger));
    let mut rounds = Vec::new();
    for round in 0..40_u32 {
        let submission = |number: u32| {
            let (from, to) = ((round + number * 7919) % ACCOUNTS, (round + number * 104_729) % ACCOUNTS);
            match number % 2 {
                0 => chain.pay_all(vec![transfer(from, to, 1); 1 + round as usize % 6]),
                _ => chain.lines(&[hold(from, to, 5, chain.in_seconds(1))]),
            }
        };
        let submissions = Vec::from_iter((0..700).map(submission));
        let step = chain.execute(&Vec::from_iter(submissions.chunks(70)));
        if round % 7 == 6 {
            chain.uncommitted.truncate(1);
        }
        rounds.push((step, (chain.uncommitted.len() > 3).then(|| chain.commit(2))));
        chain.wait(Duration::from_millis(300));
    }
    let (to_hasher, decided) = std::sync::mpsc::channel::<(Decided, Arc<Execution>)>();
    let hasher = std::thread::spawn(|| decided.into_iter().all(|(its, expected)| its.finish() == *expected));
    for (step, commit) in rounds {
        to_hasher.send((lagging.begin(&step), step.execution)).unwrap();
        commit.inspect(|commit| lagging.ledger.commit(commit));
        let (ledger, header) = (&lagging.ledger, lagging.ledger.certified());
        for id in (0..ACCOUNTS).step_by(997).map(AccountId).filter(|_| header.height > Height(0)) {
            let Reading { account, proof, .. } = ledger.read(id, None).unwrap();
            assert_eq!(proof.check(id, header), Ok(account));
        }
    }
    drop(to_hasher);
    assert!(hasher.join().unwrap() && lagging.ledger.certified() == chain.ledger.certified());
}
