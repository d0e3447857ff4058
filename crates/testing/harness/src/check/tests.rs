//! Planted wrong answers about a chain of one block, in which account 0 pays 7 of its 10 to account 1.

use switchyard_client::{Addresses, Network, Options};
use switchyard_types::{Block, Outcome};

use super::*;
use crate::replay::tests::{genesis, payment, replay};

fn problems(plant: impl FnOnce(&mut Cited, &Block)) -> String {
    let network = Network::new(genesis(), vec![Addresses::consecutive("127.0.0.1", 0)]);
    // It is never asked for anything, and so never connects.
    let client = Client::new(network, Options::default()).unwrap();
    let (hashes, readings, shed, findings) = Default::default();
    let (mut checker, mut cited) =
        (Checker { client, replay: replay(), hashes, readings, shed, findings }, Cited::default());
    let block = payment(&checker.replay, 1, 7, Outcome::Settled);
    plant(&mut cited, &block);
    checker.expect(cited.take_news());
    checker.apply(&FinalBlock { hash: block.header.hash(), block, finality: None });
    checker.judge_leftovers(&cited);
    checker.findings.examples.join("\n")
}

fn problems_of_read(account: u32, height: u64, reading: Reading) -> String {
    problems(|cited, _| {
        cited.note_read(cited.newest(), AccountId(account), Some((Height(height), reading)));
    })
}

#[tokio::test]
async fn a_balance_must_be_that_of_its_own_height() {
    let whole = |balance| Reading::Whole(Holding { balance, ..Holding::default() });
    for read in [Reading::Spendable, whole] {
        assert_eq!(problems_of_read(0, 0, read(10)) + &problems_of_read(0, 1, read(3)), "");
        for (account, height, balance) in [(0, 1, 10), (0, 0, 3), (2, 1, 10), (2, 1, 0)] {
            assert!(problems_of_read(account, height, read(balance)).contains("and replays to"));
        }
        assert!(problems_of_read(0, 2, read(3)).contains("the chain has not reached"));
    }
    let held = Reading::Whole(Holding { balance: 3, held: 1, ..Holding::default() });
    assert!(problems_of_read(0, 1, held).contains("and replays to"));
}

#[tokio::test]
async fn a_submission_that_was_turned_away_must_be_in_no_block() {
    assert_eq!(problems(|cited, _| cited.shed.push_back(SubmissionId([9; 16]))), "");
    assert!(
        problems(|cited, block| cited.shed.push_back(block.entries[0].submission.content.id))
            .contains("as busy")
    );
}

#[tokio::test]
async fn a_receipt_must_name_a_replayed_block() {
    assert_eq!(problems(|cited, block| cited.blocks.extend([(Height(1), block.header.hash())])), "");
    assert!(
        problems(|cited, _| cited.blocks.extend([(Height(1), Digest::ZERO)])).contains("not in the chain")
    );
}

#[test]
fn wrong_answers_during_a_run_leave_room_for_what_the_replay_finds() {
    let [mut run, mut replay] = <[Findings; 2]>::default();
    (0..EXAMPLES_MAX).for_each(|_| run.wrong("run".into()));
    replay.wrong("replay".into());
    run.merge(replay);
    assert_eq!((run.examples.len(), run.examples.last().unwrap().as_str()), (EXAMPLES_MAX, "replay"));
}
