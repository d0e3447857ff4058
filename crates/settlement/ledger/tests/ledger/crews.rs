//! Threads that share an execution change nothing in it.

use std::time::Duration;

use switchyard_parallel::Crew;
use switchyard_types::*;

use crate::chain::*;

const ACCOUNTS: u32 = 100_000;

/// Payments, lists and holds all over the tables, of which some expire, and a rival that undoes a proposal.
fn executions() -> Vec<Execution> {
    let mut chain = Chain::new(ACCOUNTS);
    let step = |round: u32| {
        let submission = |number: u32| {
            let (from, to) = ((round + number * 7919) % ACCOUNTS, (round + number * 104_729) % ACCOUNTS);
            match number % 3 {
                0 => chain.pay(from, to, 5),
                1 => chain.lines(&[hold(from, to, 5, chain.in_seconds(1))]),
                _ => chain.pay_all(vec![transfer(from, to, 1); 3]),
            }
        };
        let submissions = Vec::from_iter((0..1500).map(submission));
        let step = chain.execute(&Vec::from_iter(submissions.chunks(70)));
        if round == 2 {
            chain.uncommitted.clear()
        } else {
            _ = chain.commit(1)
        }
        chain.wait(Duration::from_millis(600));
        Execution::clone(&step.execution)
    };
    (0..5).map(step).collect()
}

#[test]
fn a_crew_of_any_size_makes_the_blocks_of_one_thread() {
    let [alone, three, eight] = [1, 3, 8].map(|threads| Crew::run("test", threads, executions).unwrap());
    assert!(alone[4].headers.len() > 1 && !alone[4].releases.is_empty());
    assert!(alone == three && alone == eight);
}
