//! No submission gives the ledger much more work than its [cost](Action::cost) says, and none grows dearer when repeated.
//!
//! Work is counted, and not timed: cells, buckets of indexes, signatures and allocated bytes. The comparing of banks' names is
//! not counted, and has the highest price that there is. `--nocapture` prints the table.
#![cfg(debug_assertions)]

mod allocator;
#[allow(dead_code)]
#[path = "../ledger/chain.rs"]
mod chain;
mod kinds;

use std::sync::Mutex;

use chain::*;
use kinds::Kind;
use switchyard_ledger::counted_steps;
use switchyard_types::limits::{BATCH_BYTES_MAX, DEAL_PARTIES_MAX};
use switchyard_types::*;

/// So many bytes are copied or hashed in the time of a step.
const BYTES_PER_STEP: usize = 16;
/// About twice what a list of transfers takes.
const STEPS_PER_COST_MAX: usize = 6;
/// A named list writes a record for each of its payers, which no surcharge within a batch could pay for.
const NAMED_STEPS_PER_COST_MAX: usize = 32;
/// What the repeats in one round cost together.
const ROUND_COST: usize = 1 << 20;
const ROUNDS: usize = 4;

/// Tests take turns, since all threads' allocations count.
static TURN: Mutex<()> = Mutex::new(());

fn work_so_far() -> usize {
    counted_steps() + allocator::allocated_bytes() / BYTES_PER_STEP
}

fn cost(submission: &Submission) -> usize {
    Glance::cost_of(&encode(submission))
}

/// The work of settling one batch, and its first outcome.
fn settle(chain: &mut Chain, batch: &[Submission]) -> (usize, Option<Outcome>) {
    let before = work_so_far();
    let outcome = chain.settle(batch).outcomes.first().copied();
    (work_so_far() - before, outcome)
}

/// The work and the cost of a round of repeats, in batches such as a gateway makes.
fn repeat(chain: &mut Chain, kind: Kind, made: &mut u32) -> (usize, usize) {
    let (mut work, mut paid) = (0, 0);
    while paid < ROUND_COST {
        let mut batch = Vec::new();
        while batch.first().is_none_or(|first| (batch.len() + 1) * cost(first) <= BATCH_BYTES_MAX) {
            batch.push(kind.largest(chain, *made));
            *made += 1;
        }
        work += settle(chain, &batch).0;
        paid += batch.iter().map(cost).sum::<usize>();
    }
    (work, paid)
}

#[test]
fn every_kind_costs_what_it_causes_once_and_when_repeated() {
    let (_turn, mut faults) = (TURN.lock(), Vec::new());
    for &kind in Kind::ALL {
        let chain = &mut kind.chain();
        let (of_a_block, _) = settle(chain, &[]);
        let first = kind.largest(chain, 0);
        assert_eq!(Kind::of(&first.content), kind);
        let (price, (once, outcome)) = (cost(&first), settle(chain, &[first]));
        assert_eq!(outcome.map(Outcome::is_success), Some(kind.succeeds()), "{kind:?} has {outcome:?}");
        let (once, made) = (once.saturating_sub(of_a_block), &mut 1);
        let rounds =
            [(); ROUNDS].map(|()| repeat(chain, kind, made)).map(|(work, paid)| work as f64 / paid as f64);
        println!(
            "{:22} costs {price:6}, and takes {once:7} steps once. For each unit in rounds: {rounds:.2?}",
            format!("{kind:?}")
        );
        let most = if kind == Kind::NamedTransfers { NAMED_STEPS_PER_COST_MAX } else { STEPS_PER_COST_MAX };
        if once > most * price || rounds.iter().any(|its| *its > most as f64) {
            faults.push(format!("{kind:?} is too cheap"));
        }
        if rounds[ROUNDS - 1] > 1.5 * rounds[0] {
            faults.push(format!("{kind:?} grows dearer"));
        }
    }
    assert_eq!(faults, [""; 0]);
}

#[test]
fn a_list_is_no_dearer_after_its_payers_key_has_often_left_and_returned() {
    let _turn = TURN.lock();
    let [after_few, after_many] = [1, 10].map(|batches| {
        let mut chain = Kind::RekeyAccount.chain();
        for _ in 0..batches {
            let moves = Vec::from_iter((0..100).map(|number| Kind::RekeyAccount.largest(&mut chain, number)));
            chain.settle(&moves);
        }
        // Its id is dated after the moves, and another account's returning key has the ledger look for theirs.
        chain.wait(std::time::Duration::from_secs(6));
        let sibling = AccountId(1 + 4096);
        let mut batch = Vec::from(
            [2, 1].map(|its| chain.order(1, MemberOrder::RekeyAccount { account: sibling, key: key(its) })),
        );
        batch.push(chain.pay_all((0..2000).map(|line| transfer(1 + line % 2 * 16, 5, 1)).collect()));
        let before = counted_steps();
        assert_eq!(chain.settle(&batch).fates, [Fate::Included; 3]);
        counted_steps() - before
    });
    assert!(after_many < after_few * 11 / 10, "{after_few} steps have become {after_many}");
}

#[test]
fn the_rows_of_a_deal_among_many_institutions_are_not_held_once_for_each() {
    let _turn = TURN.lock();
    let mut chain = Chain::new(4);
    let last_join = chain.lines(&[join(&kinds::largest_deal(&chain, 0), 1)]);
    let (before, mut rows) = (allocator::allocated_bytes(), BlockRows::default());
    for index in 0..4 {
        rows.push(&last_join, index, &[Outcome::Settled], |its| Some(InstitutionId(1 + (its.0 / 16) as u16)));
    }
    let tree = rows.into_tree(DEAL_PARTIES_MAX as u16);
    let bytes = allocator::allocated_bytes() - before;
    assert!(bytes < 4 << 20 && tree.bytes() < 1 << 20, "{bytes} bytes for 80 kB of lines");
    let (own, proof) = tree.rows_of(InstitutionId(7));
    let mut header = chain.ledger.certified().clone();
    header.set_rows(&tree.mark());
    assert!(proof.proves(&own, InstitutionId(7), &header));
    assert_eq!(InstitutionRow::all_in(&own).unwrap().len(), 4);
}
