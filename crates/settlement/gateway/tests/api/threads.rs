//! No call keeps a payment waiting, and a decision that nobody has approved costs little.

use std::sync::mpsc;
use std::time::Duration;

use switchyard_api::*;
use switchyard_types::*;
use tokio::time::timeout;

use crate::chain::*;
use crate::validator::*;

/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(60);

#[tokio::test]
async fn a_payment_settles_while_another_call_of_its_connection_holds_its_thread() {
    let mut validator = Validator::new();
    let ((began, mut has_begun), (release, released)) =
        (tokio::sync::mpsc::channel(1), mpsc::channel::<()>());
    *validator.on_status.lock() = Box::new(move || _ = (began.try_send(()), released.recv()));
    let mut api = validator.api();
    let mut same = api.clone();
    tokio::spawn(async move { same.get_status(StatusRequest::default()).await });
    has_begun.recv().await.unwrap();

    let request = SubmitRequest { submission: encode(&validator.chain.pay(1, 2, 5)).into(), known_epoch: 0 };
    let paid = timeout(PATIENCE, validator.run(api.submit(request))).await;

    drop(release);
    validator.check(paid.unwrap().unwrap().get_ref());
}

#[tokio::test]
async fn a_decision_that_no_network_could_need_is_refused_before_any_signature_is_checked() {
    let validator = Validator::new();
    let key = account_key(0).public_key();
    let overlong: [fn(&mut Decision, PublicKey); 3] = [
        |its, _| its.undone.protocol = Some("x".repeat(33)),
        |its, key| its.undone.newcomers = vec![key; 1025],
        |its, key| its.validators = vec![key; 1025],
    ];
    for spoil in overlong {
        let mut motion = validator.chain.draft();
        spoil(&mut motion, key);
        let decision = encode(&Approved { motion, approvals: Vec::new() }).into();
        let refused = validator.api().recover(RecoverRequest { decision, ..RecoverRequest::default() }).await;
        assert_eq!(cause(refused), Cause::TooLarge);
    }
}

#[test]
fn the_approvals_of_a_decisions_own_newcomers_are_checked_only_after_a_quorum_of_the_members() {
    let chain = Chain::new();
    let (generation, operator) =
        (Generation::first(chain.epochs.network()), |member| TEST.key(TestKey::Operator(member)));
    let (mut motion, newcomers) = (chain.draft(), (4..8).map(ValidatorId));
    motion.undone.newcomers = newcomers.clone().map(|its| operator(its).public_key()).collect();
    motion.undone.member_sets = vec![newcomers.collect()];
    let tally = |members: std::ops::Range<u16>| {
        let approve = |member| (member, motion.approve(generation, &operator(member)));
        let approvals = Vec::from_iter(members.map(ValidatorId).map(approve));
        let (approvers, verdict) =
            motion.electorate(&chain.epochs.electorate()).tally(&motion, generation, &approvals);
        (approvers.len(), verdict.is_ok())
    };
    assert_eq!([tally(2..8), tally(1..6), tally(1..7)], [(2, false), (5, false), (6, true)]);
}
