//! Switches, rejoins and new validator keys.

use std::time::Duration;

use switchyard_ledger::{EPOCH_SPAN_MIN, VALIDATOR_REST_MIN};
use switchyard_types::*;

use crate::chain::*;

fn schedule(chain: &mut Chain, number: u64, switch: Switch) -> Submission {
    chain.motion(Motion { number, switch, cancel: false }, 3)
}

fn next_epoch(execution: &Execution) -> Option<&EpochConfig> {
    execution.headers.last()?.next_epoch.as_deref()
}

#[test]
fn an_idle_chain_makes_empty_blocks_up_to_a_switch() {
    let mut chain = Chain::new(4);
    let motion = schedule(&mut chain, 0, switch("raft", 4));
    assert_eq!(chain.outcome(&motion), Outcome::Settled);
    assert_eq!(next_epoch(&chain.settle(&[])), None);
    let last = chain.execute(&[]);
    let epoch = Epoch::after(&last.execution.headers[0]).unwrap();
    assert_eq!((epoch.first_height, epoch.config.model), (Height(4), FaultModel::Crash));
    assert_eq!(epoch.config.first_leader, last.proposal.proposer);
    assert_eq!(chain.settle(&[]).headers, []);
    assert_eq!(chain.settle(&[]).headers, []);
}

#[test]
fn a_switch_cuts_a_proposal_short_and_the_rest_settles_in_the_next_epoch() {
    let mut chain = Chain::new(4);
    let first = [schedule(&mut chain, 0, switch("hotstuff", 2))];
    let second = [1_500, 1_500].map(|count| chain.pay_all(vec![transfer(0, 1, 1); count]));
    let closing = chain.execute(&[&first, &second]).execution;
    assert_eq!((closing.headers.len(), closing.fates.len(), closing.batches_used), (1, 2, 1));
    let too_late = chain.execute(&[&second]).execution;
    assert_eq!((too_late.headers.len(), too_late.fates.len(), too_late.batches_used), (0, 0, 0));
    chain.commit(1);
    let opening = chain.settle(&second);
    assert_eq!(opening.fates, [Fate::Duplicate { first: Height(1) }, Fate::Included]);
    assert_eq!((opening.headers[0].height, opening.headers[0].epoch), (Height(2), EpochNumber(2)));
    assert_eq!(chain.balance(1), OPENING_BALANCE + 3_000);
}

#[test]
fn a_rival_of_the_closing_proposal_reopens_the_epoch() {
    let mut chain = Chain::new(4);
    let (motion, payment) = (schedule(&mut chain, 0, switch("raft", 2)), chain.pay(0, 1, 5));
    assert!(next_epoch(&chain.execute(&[&[motion]]).execution).is_some());
    chain.uncommitted.clear();
    let header = &chain.settle(&[payment]).headers[0];
    assert_eq!((header.epoch, header.motions, &header.next_epoch), (EpochNumber(1), 0, &None));
}

#[test]
fn an_invalid_switch_is_refused_with_its_cause() {
    let mut chain = Chain::new(4);
    let batch = [
        chain.motion(Motion { number: 0, switch: switch("raft", 9), cancel: false }, 2),
        schedule(&mut chain, 1, switch("raft", 9)),
        schedule(&mut chain, 0, switch(&"p".repeat(33), 9)),
        schedule(&mut chain, 0, switch("pbft", 9)),
        schedule(&mut chain, 0, Switch { model: FaultModel::Byzantine, ..switch("raft", 9) }),
        schedule(&mut chain, 0, switch("raft", 1)),
        chain.motion(Motion { number: 0, switch: switch("raft", 9), cancel: true }, 3),
    ];
    let execution = chain.settle(&batch);
    use Outcome::*;
    let unsuitable = UnsuitableProtocol;
    assert_eq!(
        execution.outcomes,
        [NotApproved, Lapsed, unsuitable, unsuitable, unsuitable, HeightPassed, NoSuchSwitch]
    );
    assert!(!execution.headers[0].wants_successor());
}

#[test]
fn the_approvals_of_a_cancelled_switch_do_not_serve_again() {
    let mut chain = Chain::new(4);
    let batch = [
        schedule(&mut chain, 0, switch("raft", 9)),
        schedule(&mut chain, 1, switch("hotstuff", 9)),
        chain.motion(Motion { number: 1, switch: switch("raft", 9), cancel: true }, 3),
        schedule(&mut chain, 0, switch("raft", 9)),
    ];
    use Outcome::*;
    assert_eq!(chain.settle(&batch).outcomes, [Settled, SwitchPending, Settled, Lapsed]);
    assert_eq!(chain.ledger.certified().pending_switch, None);
}

#[test]
fn a_flood_of_unapproved_motions_is_not_checked() {
    let mut chain = Chain::new(4);
    let motion = Motion { number: 0, switch: switch("raft", 9), cancel: false };
    let batch = [2; 5].map(|approvers| chain.motion(motion.clone(), approvers));
    assert_eq!(chain.settle(&batch).outcomes[..2], [Outcome::NotApproved, Outcome::TooSoon]);
}

#[test]
fn rejoins_wait_for_the_epoch_to_age_and_go_together() {
    let mut chain = Chain::new(4);
    let batch = [chain.rejoin(2, 20), chain.rejoin(1, 10), chain.rejoin(2, 21)];
    assert!(chain.settle(&batch).headers[0].epoch_ending);
    chain.wait(EPOCH_SPAN_MIN);
    let closing = chain.settle(&[]);
    let rejoined: Vec<_> =
        next_epoch(&closing).unwrap().rejoined.iter().map(|r| (r.validator.0, r.nonce)).collect();
    assert_eq!(rejoined, [(1, 10), (2, 21)]);
    assert!(!closing.headers[0].wants_successor());
}

#[test]
fn a_validator_that_has_just_rejoined_must_rest() {
    let mut chain = Chain::new(4);
    let mut rejoin_after = |span: Duration| {
        chain.wait(span);
        let rejoin = chain.rejoin(1, 10);
        let execution = chain.settle(&[rejoin]);
        (execution.outcomes[0], next_epoch(&execution).is_some())
    };
    assert_eq!(rejoin_after(EPOCH_SPAN_MIN), (Outcome::Settled, true));
    assert_eq!(rejoin_after(VALIDATOR_REST_MIN / 2), (Outcome::TooSoon, false));
    assert_eq!(rejoin_after(VALIDATOR_REST_MIN / 2), (Outcome::Settled, true));
}

#[test]
fn a_replaced_validator_key_can_no_longer_rejoin() {
    let mut chain = Chain::new(4);
    chain.wait(EPOCH_SPAN_MIN);
    let anothers = chain.genesis.members[2].validator_key;
    let batch = [WEAK_KEY, anothers, key(7)].map(|key| chain.order(1, rekey_validator(key)));
    let closing = chain.settle(&batch);
    assert_eq!(closing.outcomes, [Outcome::WeakKey, Outcome::WeakKey, Outcome::Settled]);
    assert_eq!(next_epoch(&closing).unwrap().validators[1], key(7));
    let rejoin = chain.rejoin(1, 10);
    assert_eq!(chain.fate(&rejoin), Fate::Unauthorised);
    assert_eq!(chain.fate(&Submission { key: key(7), ..rejoin }), Fate::Included);
}

#[test]
fn a_key_that_is_asked_for_alone_yields_for_good_to_one_that_its_sender_may_not_have_seen() {
    let mut chain = Chain::new(4);
    let alone = |chain: &mut Chain, member| {
        chain.order(member, rekey_validator(key(7 + u32::from(member))).twin().unwrap())
    };
    let (first, second) = (alone(&mut chain, 1), alone(&mut chain, 2));
    assert_eq!(chain.settle(&[first, second.clone()]).fates, [Fate::Included, Fate::Crowded]);
    chain.wait(EPOCH_SPAN_MIN);
    assert_eq!(next_epoch(&chain.settle(&[])).unwrap().validators[1], key(8));
    let just_after = alone(&mut chain, 2);
    chain.wait(2 * VALIDATOR_REST_MIN);
    assert_eq!(chain.settle(&[second, just_after]).fates, [Fate::Crowded; 2]);
    let (later, regardless) = (alone(&mut chain, 2), chain.order(3, rekey_validator(key(20))));
    assert_eq!(chain.settle(&[later, regardless]).outcomes, [Outcome::Settled; 2]);
}

#[test]
fn rejoining_with_a_stolen_key_does_not_put_off_its_replacement() {
    let mut chain = Chain::new(4);
    chain.wait(EPOCH_SPAN_MIN);
    let (rejoin, rekey) = (chain.rejoin(1, 10), chain.order(1, rekey_validator(key(7))));
    assert!(next_epoch(&chain.settle(&[rejoin])).is_some());
    assert_eq!(chain.outcome(&rekey), Outcome::Settled);
}

#[test]
fn a_request_to_upgrade_has_lapsed() {
    let mut chain = Chain::new(4);
    let upgrade = Action::Upgrade { validator: ValidatorId(1), version: FormatVersion::NEWEST };
    let batch =
        [key(0), chain.genesis.members[1].validator_key].map(|key| chain.submission(key, upgrade.clone()));
    let execution = chain.settle(&batch);
    assert_eq!((execution.fates[0], &execution.outcomes[..]), (Fate::Unauthorised, &[Outcome::Lapsed][..]));
    assert!(next_epoch(&execution).is_none());
}
