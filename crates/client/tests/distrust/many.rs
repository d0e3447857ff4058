//! Pipelines, and long lists of reads.

use std::time::Duration;

use switchyard_client::{Cause, Confirmation, Error, Finished, PaymentStatus, Proofs, Sent, now};
use switchyard_types::*;

use crate::clock::tick_while_idle;
use crate::fake::Conduct::*;
use crate::fake::{Conduct, Fakes};
use crate::ledger::{Chain, LIARS_MAX, TEST, VALIDATORS};
use crate::looks::{change_the_epoch, new_key};

const COUNT: u32 = 300;

/// The result of each, in their order.
async fn submit_all(net: &Fakes, submissions: &[Submission]) -> Vec<Result<Confirmation, Error>> {
    let (mut pipeline, mut all) = (net.client.pipeline(), Vec::new());
    for (place, submission) in submissions.iter().enumerate() {
        net.client.declare_unsent(submission.content.id);
        pipeline.push(submission.clone(), None, place);
    }
    while !pipeline.is_empty() {
        all.extend(pipeline.finished().await);
    }
    all.sort_by_key(|finished| finished.tag);
    assert!(all.iter().map(|finished| &finished.submission).eq(submissions));
    all.into_iter().map(|Finished { result, .. }| result).collect()
}

#[tokio::test(start_paused = true)]
async fn no_joint_answer_of_a_liar_changes_a_result_and_each_receipt_checks_by_itself() {
    tick_while_idle();
    for conduct in
        [Honest, Alters, Replays, Invents, Floods, Down, Stalled, SettlesAndRefuses(Cause::Expired)]
    {
        let net = crate::reads::three_blocks(&[conduct; LIARS_MAX]);
        net.let_be_terse(0..VALIDATORS);
        let payments = Vec::from_iter((1..=20).map(|amount| net.payment(amount, None)));
        for (payment, result) in payments.iter().zip(submit_all(&net, &payments).await) {
            let receipt = net.client.export(&result.unwrap());
            receipt.check(&net.client.network().genesis).unwrap();
            let Entry { submission, outcomes, .. } = &receipt.inclusion.entry;
            assert_eq!((submission, &outcomes[..]), (payment, &[Outcome::Settled][..]), "{conduct:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_pipeline_ends_long_bad_and_repeated_submissions_as_single_calls_do() {
    tick_while_idle();
    let (net, key) = (Fakes::start(&[]), TEST.key(TestKey::Account(AccountId(0))));
    let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount: 1, reference: "x".repeat(30) };
    let lines = |count| Action::Transfers(vec![transfer.clone(); count]);
    let sign = |name, action| net.client.sign_under(net.client.terms(), &key, name, action);
    let named = || sign(Some(Name::of_job("rent", &lines(1))), lines(1));
    let mut empty = net.payment(1, None);
    empty.content.action = lines(0);
    let submissions = [named(), named(), sign(None, lines(1_000)), empty];
    let [first, repeat, long, empty] = submit_all(&net, &submissions).await.try_into().unwrap();
    assert_eq!([first.unwrap().id(), repeat.unwrap().id()], [submissions[0].content.id; 2]);
    assert_eq!(long.unwrap().outcomes().len(), 1_000);
    assert_eq!(
        empty.unwrap_err().to_string(),
        net.client.submit(&submissions[3], None).await.unwrap_err().to_string()
    );
}

#[tokio::test(start_paused = true)]
async fn a_submission_whose_proof_covers_a_forgotten_one_is_sent_again() {
    tick_while_idle();
    let net = Fakes::start(&[JoinsLate]);
    net.move_away(0, Duration::from_millis(50));
    net.hasty().only(ValidatorId(0)).submit(&net.payment(1, None), None).await.unwrap_err();
    tokio::time::sleep(Duration::from_secs(5)).await;
    net.client.submit(&net.payment(2, None), None).await.unwrap();
    assert_eq!(net.client.sent(), Sent { first: 2, refused: 1, ..Sent::default() });
}

#[tokio::test(start_paused = true)]
async fn reads_that_have_used_up_their_retries_go_on_to_the_validator_that_is_not_behind() {
    tick_while_idle();
    let net = crate::reads::three_blocks(&[Refuses(Cause::Behind); VALIDATORS - 1]);
    net.let_all_attest();
    let client = net.client.starting_at(ValidatorId(0)).unwrap().with_timeout(Duration::from_secs(600));
    for read in futures_util::future::join_all((0..3_000).map(|_| client.block(Height(1)))).await {
        read.unwrap();
    }
}

/// Account 0 has paid 1 to account 1 in each of [`COUNT`] blocks, and the client knows how far each validator is.
async fn busy_member() -> (Fakes, Vec<(AccountId, SubmissionId)>) {
    let test = TestNetwork { accounts: COUNT * VALIDATORS as u32, ..TEST };
    let genesis = test.genesis(Committee::new(VALIDATORS), "pbft", FaultModel::Byzantine, now());
    let net = Fakes::on(Chain::from_genesis(genesis), &[]);
    let payments = Vec::from_iter((0..COUNT).map(|_| net.payment(1, None)));
    assert!(submit_all(&net, &payments).await.iter().all(Result::is_ok));
    tokio::time::sleep(Duration::from_millis(400)).await;
    (net, payments.iter().map(|payment| (AccountId(0), payment.content.id)).collect())
}

/// Reads every balance and status of member 0 without asking for proofs, and says how many were given all the same.
async fn proofs_for_reads(conducts: &[Conduct], terse: &[usize]) -> usize {
    let (net, queries) = busy_member().await;
    net.let_be_terse(terse.iter().copied());
    net.let_all_attest();
    conducts.iter().enumerate().for_each(|(one, conduct)| net.set(one, *conduct));
    let ids = Vec::from_iter((0..COUNT).rev().map(|number| AccountId(number * VALIDATORS as u32)));
    for (id, balance) in ids.iter().zip(net.client.latest_balances(&ids, Proofs::Skipped).await) {
        let paid = if id.0 == 0 { COUNT.into() } else { 0 };
        assert_eq!(balance.unwrap(), (Height(COUNT.into()), TEST.opening_balance - paid), "{conducts:?}");
    }
    for (height, status) in (1..).zip(net.client.payment_statuses(&queries, Proofs::Skipped).await) {
        let truth =
            PaymentStatus::Final { height: Height(height), index: 0, outcomes: vec![Outcome::Settled] };
        assert_eq!(status.unwrap(), truth, "{conducts:?}");
    }
    net.proofs()
}

#[tokio::test(start_paused = true)]
async fn a_long_list_that_fails_over_takes_witnesses_in_place_of_proofs_and_no_liar_changes_it() {
    tick_while_idle();
    let all = Vec::from_iter(0..VALIDATORS);
    assert_eq!(proofs_for_reads(&[], &all).await, 0);
    for conduct in [Honest, Alters, Replays, Frozen, Down, Impostor] {
        assert_eq!(proofs_for_reads(&[Down, conduct, conduct], &all).await, 0, "{conduct:?}");
    }
    // Whoever stands in, it is likely to be one of the liars.
    for _ in 0..5 {
        proofs_for_reads(&[Down, Alters, Alters, Refuses(Cause::Behind)], &all).await;
    }
}

/// How many balances and statuses the client gives after a `change`, if it can read only from three validators that hide that.
async fn vouched_for_after(change: fn(&Fakes)) -> [usize; 2] {
    let (net, queries) = busy_member().await;
    net.let_be_terse(0..VALIDATORS);
    (0..VALIDATORS).for_each(|one| net.set(one, Refuses(Cause::Behind)));
    for one in 1..=LIARS_MAX + 1 {
        net.set(one, Honest);
        net.let_hide_the_handoff(one);
    }
    change(&net);
    let ids = Vec::from_iter((0..COUNT).map(|number| AccountId(number * VALIDATORS as u32)));
    let client = net.client.with_timeout(Duration::from_secs(3));
    let (balances, statuses) = tokio::join!(
        client.latest_balances(&ids, Proofs::Skipped),
        client.payment_statuses(&queries, Proofs::Skipped)
    );
    [balances.iter().flatten().count(), statuses.iter().flatten().count()]
}

#[tokio::test(start_paused = true)]
async fn no_list_is_vouched_for_by_a_chain_that_was_given_up_or_by_replaced_keys() {
    tick_while_idle();
    assert_eq!(vouched_for_after(|_| ()).await, [COUNT as usize; 2]);
    assert_eq!(vouched_for_after(|net| net.chain.lock().give_up_all()).await, [0; 2]);
    let replace_keys = |net: &Fakes| change_the_epoch(net, |next| (1..3).for_each(|one| new_key(next, one)));
    assert_eq!(vouched_for_after(replace_keys).await, [0; 2]);
}

#[tokio::test(start_paused = true)]
async fn statuses_that_fail_over_among_older_validators_are_proved() {
    tick_while_idle();
    for terse in [&[][..], &[1, 2]] {
        assert!(proofs_for_reads(&[Down, Alters], terse).await >= COUNT as usize);
    }
}

#[tokio::test(start_paused = true)]
async fn each_item_of_a_list_gets_its_own_proved_answer_or_error() {
    tick_while_idle();
    for (conduct, terse) in [(Alters, 0), (Alters, VALIDATORS), (Replays, VALIDATORS)] {
        let (net, queries) = busy_member().await;
        net.let_be_terse(0..terse);
        (0..LIARS_MAX).for_each(|liar| net.set(liar, conduct));
        let ids = [1, 0, u32::MAX, 9, 1].map(AccountId);
        let mut balances = net.client.latest_balances(&ids, Proofs::Checked).await;
        assert!(balances.remove(2).unwrap_err().is_refusal(Cause::NotFound));
        let gains = balances.into_iter().map(|its| its.unwrap().1 as i64 - TEST.opening_balance as i64);
        assert_eq!(Vec::from_iter(gains), [300, -300, 0, 300]);
        assert!(net.client.latest_balances(&[], Proofs::Checked).await.is_empty());

        let queries = [queries[5], (AccountId(3), net.payment(1, None).content.id), queries[2]];
        let statuses = net.client.payment_statuses(&queries, Proofs::Checked).await;
        assert_eq!(
            Vec::from_iter(statuses.iter().map(|its| its.as_ref().unwrap().name())),
            ["final", "pending", "final"]
        );
    }
}
