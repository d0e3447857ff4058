//! Which of two standing orders is the later one, if clocks were fast at the first.

use switchyard_types::FaultModel::Byzantine;
use switchyard_types::*;

use crate::history::*;

/// The proof of a freeze in the next block, which has this `time`.
fn order_after(history: &History, time: u64) -> OrderProof {
    let history = history.paid(9);
    let order = MemberOrder::FreezeAccount { account: AccountId(0), frozen: true };
    let content = Content {
        id: SubmissionId::new(Timestamp(0), &[0; 10]),
        terms: Terms::of(history.epochs.generation()),
        name: None,
        action: Action::Member { member: ValidatorId(0), order },
    };
    let submission = Submission { key: PublicKey([7; 32]), signature: Signature([0; 64]), content };
    let entry = Entry { submission, index: 0, outcomes: vec![Outcome::Settled] };
    let header = Header { time: Timestamp(time), ..history.tip().clone() };
    OrderProof {
        inclusion: Inclusion { height: header.height, position: 0, entry, path: Vec::new() },
        finality: Finality::new(vec![header], history.certificate(Round(0))),
    }
}

/// Whether orders that follow these `histories` rank in that order on the `last`, although their times fall.
fn rank_in_turn(histories: &[&History], last: &History) -> bool {
    let orders = (0..).zip(histories).map(|(turn, its)| order_after(its, 1000 - turn));
    orders.map(|its| its.rank_on(last.epochs.network(), last.epochs.handoffs())).is_sorted_by(|a, b| a < b)
}

fn after_rollback(kept: &History, lost: &History) -> History {
    kept.recovered(&kept.rollback_of(lost))
}

#[test]
fn orders_rank_by_their_generations_whatever_the_clocks_said() {
    let founded = History::new(4, Byzantine).paid(1);
    let first = after_rollback(&founded, &founded);
    let (onwards, back) = (after_rollback(&first, &first), after_rollback(&founded, &first));
    assert!(rank_in_turn(&[&founded, &first, &onwards], &onwards));
    assert!(rank_in_turn(&[&founded, &first, &back], &back));
    assert!(rank_in_turn(&[&founded, &first, &back], &after_rollback(&back, &back)));
}

/// So it does not matter that block time ranks the orders of generations which one rollback has superseded.
#[test]
fn a_rollback_gives_up_the_orders_after_its_base_and_those_of_the_generations_that_it_supersedes() {
    let founded = History::new(4, Byzantine).paid(1);
    let first = after_rollback(&founded, &founded);
    let second = after_rollback(&first, &first);
    let last = after_rollback(&founded.paid(7).paid(1), &second);
    let histories = [&History::new(4, Byzantine), &founded.paid(7), &last.paid(1), &first, &second];
    assert_eq!(
        histories.map(|its| order_after(its, 0).is_given_up_on(&last.epochs)),
        [false, true, false, true, true]
    );
}
