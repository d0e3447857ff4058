//! Every submission ends one way.

use std::time::Duration;

use switchyard_api::*;
use switchyard_engine::{DropReason, Input, ReadQuestion};
use switchyard_types::*;

use crate::chain::*;
use crate::validator::*;

#[tokio::test]
async fn own_batches_are_answered_among_others_across_blocks_and_proposals() {
    let mut validator = Validator::new();
    let chain = &mut validator.chain;
    let large = |chain: &mut Chain, from| chain.pay_all(None, vec![transfer(from, 9, 1); 1_200]);
    let own = [chain.pay(1, 2, 5), large(chain, 3), chain.pay(4, 5, u64::MAX), large(chain, 6)];
    let first = chain.pay(10, 11, 1);
    let others = [batch(&[first.clone(), large(chain, 12), first]), batch(&[large(chain, 13)])];
    let earlier = batch(&[chain.pay(14, 15, 1)]);
    let mut stream = validator.stream().await;
    stream.send(&own);
    let ours = validator.next_batch().await;
    assert_eq!(ours, batch(&own));

    let [before, after] = others;
    let commit = validator.commit(vec![vec![earlier], vec![], vec![before, ours, after]]).await;

    assert_eq!(commit.headers().count(), 5);
    let answers = stream.answers(4).await;
    answers.iter().zip(&own).for_each(|(answer, own)| stream.assert_proves(&validator.chain, answer, own));
    assert_eq!(answers[2].as_ref().unwrap().entry.outcomes, [Outcome::InsufficientFunds]);
    assert_eq!(stream.finalities.len(), 1);
}

#[tokio::test]
async fn a_batch_cut_short_by_a_switch_is_answered_in_two_epochs() {
    let mut validator = Validator::new();
    let switch = validator.chain.switch("pbft");
    validator.submit(&switch).await.unwrap();
    let own = [1, 2].map(|from| validator.chain.pay_all(None, vec![transfer(from, 9, 1); 1_500]));
    let mut stream = validator.stream().await;
    stream.send(&own);
    let ours = validator.next_batch().await;

    assert!(validator.commit(vec![vec![ours.clone()]]).await.handoff().is_some());
    let before = stream.answers(1).await;
    validator.commit(vec![vec![ours]]).await;
    let after = stream.answers(1).await;

    stream.assert_proves(&validator.chain, &before[0], &own[0]);
    stream.assert_proves(&validator.chain, &after[0], &own[1]);
    let handoffs = validator
        .api()
        .get_handoffs(HandoffsRequest { known_epoch: 1, ..Default::default() })
        .await
        .unwrap()
        .into_inner();
    assert_eq!(handoffs.handoffs, [encode(&validator.chain.epochs.handoffs()[0])]);
    assert_eq!(validator.submit(&own[0]).await.unwrap().handoffs.len(), 0);
    assert_eq!(validator.submit(&own[1]).await.unwrap().handoffs.len(), 1);
}

#[tokio::test]
async fn short_inclusions_prove_their_submissions_in_a_quarter_of_the_bytes() {
    let mut validator = Validator::new();
    let mut stream = validator.stream_with_headers(&[SHORT_INCLUSIONS_HEADER]).await;
    let own = Vec::from_iter((1..=500).map(|amount| validator.chain.pay(1, 2, amount)));
    stream.send(&own);
    let batch = validator.next_batch().await;
    validator.commit(vec![vec![batch]]).await;

    let (mut proved, mut short_bytes, mut whole_bytes) = (0, 0, 0);
    while proved < own.len() {
        let (message, mut reader) = (stream.replies.message().await.unwrap().unwrap(), Lengthener::default());
        stream.finalities.extend(message.finalities.iter().map(|bytes| borsh::from_slice(bytes).unwrap()));
        for Answer { number, result } in message.answers {
            let Some(answer::Result::ShortInclusion(short)) = result else {
                panic!("{result:?} is not short")
            };
            reader.take(&short).unwrap();
            let (sent, whole) = (&own[number as usize], reader.inclusion(&encode(&own[number as usize])));
            let inclusion: Inclusion = borsh::from_slice(&whole).unwrap();
            let root =
                MerkleTree::root_from(inclusion.entry.hash(), inclusion.position, 500, &inclusion.path);
            assert_eq!(
                (&inclusion.entry.submission, root),
                (sent, Some(stream.finalities[0].headers[0].entries_root))
            );
            (proved, short_bytes, whole_bytes) =
                (proved + 1, short_bytes + short.len(), whole_bytes + whole.len());
        }
    }
    assert!(4 * short_bytes < whole_bytes, "{short_bytes} of {whole_bytes}");
}

#[tokio::test]
async fn a_joint_answer_proves_a_batch_in_a_few_bytes_for_each_and_leaves_out_what_differs() {
    let mut validator = Validator::new();
    let mut stream = validator.stream_with_headers(&[JOINT_ANSWERS_HEADER]).await;
    let others = Vec::from_iter((1..=333).map(|amount| validator.chain.pay(2, 3, amount)));
    let mut own = Vec::from_iter((1..=500).map(|amount| validator.chain.pay(1, 2, amount)));
    own[7] = validator.chain.pay_all(None, vec![transfer(1, 2, 1), transfer(1, 2, u64::MAX)]);
    own[100] = validator.chain.pay(u32::MAX, 2, 1);
    stream.send(&own);
    let batch = validator.next_batch().await;
    let batches = vec![crate::chain::batch(&others[..111]), batch, crate::chain::batch(&others[111..])];
    let block = validator.commit(vec![batches]).await.steps[0].blocks().remove(0);

    let (mut proved, mut refused, mut bytes) = (Vec::new(), Vec::new(), 0);
    while proved.len() + refused.len() < own.len() {
        let message = stream.replies.message().await.unwrap().unwrap();
        stream.finalities.extend(message.finalities.iter().map(|bytes| borsh::from_slice(bytes).unwrap()));
        refused.extend(message.answers.iter().map(|answer| answer.number));
        for answer in message.joint_answers {
            bytes += prost::Message::encoded_len(&answer);
            let (mut joint, mut outcomes) = (JointInclusion::default(), Vec::new());
            for (run, offset) in answer.runs.iter().flat_map(|run| (0..run.count).map(move |its| (run, its)))
            {
                let entry = &block.entries[(run.position + offset) as usize];
                assert!(offset > 0 || run.index == entry.index);
                outcomes.extend(entry.outcomes.iter().flat_map(encode));
                joint.push(
                    run.position + offset,
                    entry.clone(),
                    &encode(&own[run.number as usize + offset as usize]),
                );
            }
            assert_eq!(answer.outcomes, outcomes);
            let finality = stream.finalities[0].clone().check(&validator.chain.epochs).unwrap();
            let path = Vec::from_iter(answer.joint_path.as_chunks().0.iter().copied().map(Digest));
            let inclusions = joint.check(&finality, Height(answer.height), &path).unwrap();
            proved.extend(inclusions.inspect(|inclusion| inclusion.check(&finality).unwrap()));
        }
    }
    assert_eq!((proved.len(), refused), (499, vec![100]));
    assert!(bytes < 10 * own.len(), "{bytes}");
}

#[tokio::test]
async fn pulses_come_only_to_a_stream_that_asks_and_only_while_it_is_owed_an_answer() {
    let mut validator = Validator::new();
    let (mut plain, mut pulsed) =
        (validator.stream().await, validator.stream_with_headers(&[PULSES_HEADER]).await);
    let pulse = Some(Answers { pulse: true, ..Answers::default() });
    assert_eq!(pulsed.replies.message().await.unwrap(), pulse);
    plain.send(&[validator.chain.pay(1, 2, 5)]);
    let first = validator.next_batch().await;
    pulsed.send(&[validator.chain.pay(3, 4, 5)]);
    let second = validator.next_batch().await;
    for _ in 0..3 {
        assert_eq!(pulsed.replies.message().await.unwrap(), pulse);
    }

    validator.commit(vec![vec![first, second]]).await;

    assert_eq!(plain.replies.message().await.unwrap().unwrap().answers.len(), 1);
    pulsed.answers(1).await;
    assert!(tokio::time::timeout(Duration::from_millis(200), pulsed.replies.message()).await.is_err());
}

#[tokio::test]
async fn a_retry_gets_the_first_receipt_and_its_certificate_is_not_sent_again() {
    let mut validator = Validator::new();
    let payment = [validator.chain.pay(1, 2, 5)];
    let mut stream = validator.stream().await;
    stream.send(&payment);
    let first = validator.run(stream.answers(1)).await;
    stream.send(&payment);
    assert_eq!(validator.run(stream.answers(1)).await, first);
    stream.assert_proves(&validator.chain, &first[0], &payment[0]);
    assert_eq!(stream.finalities.len(), 1);
}

#[tokio::test]
async fn a_name_finds_the_first_receipt_under_a_new_id_unless_the_contents_differ() {
    let mut validator = Validator::new();
    let [first, rerun, changed] = [5, 5, 6].map(|amount| {
        let action = Action::Transfers(vec![transfer(1, 2, amount)]);
        validator.chain.act(Some(Name::of_job("rent", &action)), action)
    });
    let receipt = validator.submit(&first).await.unwrap();
    assert_eq!(validator.submit(&rerun).await.unwrap(), receipt);
    let refusal = Refusal::from_status(&validator.submit(&changed).await.unwrap_err()).unwrap();
    assert_eq!((refusal.cause(), refusal.height), (Cause::Conflict, 1));
}

#[tokio::test]
async fn after_its_window_a_submission_gets_its_receipt_a_conflict_or_expires() {
    let mut validator = Validator::new();
    let (settled, unsent) = (validator.chain.pay(1, 2, 5), validator.chain.pay(1, 2, 5));
    let action = Action::Transfers(vec![transfer(1, 2, 6)]);
    let changed = validator.chain.sign(&account_key(1), Content { action, ..settled.content.clone() });
    let receipt = validator.submit(&settled).await.unwrap();
    validator.chain.now = START + Duration::from_secs(3600);

    assert_eq!(validator.submit(&settled).await.unwrap(), receipt);
    assert_eq!(cause(validator.submit(&changed).await), Cause::Conflict);
    assert_eq!(cause(validator.submit(&unsent).await), Cause::Expired);
}

#[tokio::test]
async fn the_ledgers_other_refusals_name_their_cause() {
    let mut validator = Validator::new();
    let chain = &mut validator.chain;
    let content = chain.pay(1, 2, 5).content;
    let id = SubmissionId::new(START + Duration::from_secs(60), &[0; 10]);
    let second_line = name_from("file", 1);
    for (submission, expected) in [
        (chain.sign(&account_key(2), content.clone()), Cause::Unauthorised),
        (chain.sign(&account_key(1), Content { id, ..content }), Cause::Early),
        (chain.pay(TEST.accounts, 2, 5), Cause::UnknownPayer),
        (chain.pay_all(second_line, vec![transfer(1, 2, 5)]), Cause::OutOfOrder),
    ] {
        assert_eq!(cause(validator.submit(&submission).await), expected);
    }
}

#[tokio::test]
async fn junk_is_refused_without_being_ordered() {
    let mut validator = Validator::new();
    let content = validator.chain.pay(1, 2, 5).content;
    let id = SubmissionId::new(START + Duration::from_secs(60), &[0; 10]);
    let chain = &mut validator.chain;
    let junk = [
        chain.sign(&account_key(2), content.clone()),
        chain.sign(&account_key(2), Content { id, ..content }),
        chain.pay(TEST.accounts, 2, 5),
    ];
    let mut stream = validator.stream().await;
    stream.send(&junk);
    let causes = [Cause::Unauthorised, Cause::Unauthorised, Cause::UnknownPayer];
    assert_eq!(validator.run(stream.answers(3)).await, causes.map(Err));
    assert_eq!(validator.chain.tip().height, Height(0));
}

#[tokio::test]
async fn a_new_key_that_is_only_proposed_gets_nobody_refused() {
    let mut validator = Validator::new();
    let chain = &mut validator.chain;
    let rekey =
        chain.order(MemberOrder::RekeyAccount { account: AccountId(0), key: account_key(2).public_key() });
    assert_eq!(chain.execute(vec![batch(&[rekey])]).execution.outcomes, [Outcome::Settled]);
    let payment = chain.pay(0, 2, 5);
    let mut stream = validator.stream().await;
    stream.send(std::slice::from_ref(&payment));
    loop {
        tokio::select! {
            answers = stream.answers(1) => panic!("the account's key got {answers:?}"),
            input = validator.inputs.recv() => match input.unwrap() {
                Input::Read(ReadQuestion { token, .. }) => validator.gateway.read_settled(token, fresh_at(Height(0))),
                Input::Submit(taken) => break assert_eq!(taken.id(), batch(&[payment]).id()),
                other => panic!("the gateway sent {other:?}"),
            }
        }
    }
}

/// A lying leader may have shown that proposal to this validator alone, whose junk the payments would then be.
#[tokio::test]
async fn a_key_or_an_account_that_is_only_proposed_gets_no_payment_ordered() {
    let mut validator = Validator::new();
    let chain = &mut validator.chain;
    let (stranger, content) = (chain.pay(TEST.accounts, 2, 0), chain.pay(0, 2, 5).content);
    let rekeyed = chain.sign(&account_key(2), content);
    let orders = [
        MemberOrder::OpenAccount { key: stranger.key },
        MemberOrder::RekeyAccount { account: AccountId(0), key: rekeyed.key },
    ];
    let orders = orders.map(|order| chain.order(order));
    assert!(chain.execute(vec![batch(&orders)]).execution.fates.iter().all(|fate| *fate == Fate::Included));
    let mut stream = validator.stream().await;
    for (payment, cause) in [(stranger, Cause::UnknownPayer), (rekeyed, Cause::Unauthorised)] {
        stream.send(&[payment]);
        let token = validator.next_read().await;
        validator.gateway.read_settled(token, fresh_at(Height(0)));
        assert_eq!(stream.answers(1).await, [Err(cause)]);
    }
}

#[tokio::test]
async fn a_lagging_validator_takes_a_payment_from_an_account_that_another_has_seen_opened() {
    let mut validator = Validator::new();
    let payment = validator.chain.pay(TEST.accounts, 2, 0);
    let mut stream = validator.stream().await;
    stream.send(std::slice::from_ref(&payment));
    let token = validator.next_read().await;
    let opening = validator.chain.order(MemberOrder::OpenAccount { key: payment.key });
    validator.commit(vec![vec![batch(&[opening])]]).await;
    validator.gateway.read_settled(token, fresh_at(Height(1)));
    let answers = validator.run(stream.answers(1)).await;
    stream.assert_proves(&validator.chain, &answers[0], &payment);
}

#[tokio::test]
async fn a_retry_that_has_lost_its_authority_gets_the_first_receipt_without_being_ordered() {
    let mut validator = Validator::new();
    let [first, rerun] =
        [5, 5].map(|amount| validator.chain.pay_all(name("rent"), vec![transfer(0, 2, amount)]));
    let receipt = validator.submit(&first).await.unwrap();
    let rekey = validator
        .chain
        .order(MemberOrder::RekeyAccount { account: AccountId(0), key: account_key(2).public_key() });
    validator.submit(&rekey).await.unwrap();
    assert_eq!(validator.submit(&first).await.unwrap(), receipt);
    assert_eq!(validator.submit(&rerun).await.unwrap(), receipt);
    assert_eq!(validator.chain.tip().height, Height(2));
}

#[tokio::test]
async fn a_dropped_batch_is_busy_only_if_no_peer_has_seen_it() {
    let mut validator = Validator::new();
    let mut stream = validator.stream().await;
    for (reason, sent, expected) in [
        (DropReason::Busy, false, Cause::Busy),
        (DropReason::Behind, false, Cause::Behind),
        (DropReason::Behind, true, Cause::OutcomeUnknown),
        (DropReason::TimedOut, true, Cause::OutcomeUnknown),
    ] {
        stream.send(&[validator.chain.pay(1, 2, 5)]);
        let batch = validator.next_batch().await;
        validator.gateway.dropped(batch.id(), reason, sent);
        assert_eq!(stream.answers(1).await, [Err(expected)]);
    }
}

#[tokio::test]
async fn what_was_sent_on_credit_is_batched_again_if_the_engine_had_no_room_after_all() {
    let mut validator = Validator::new();
    let mut stream = validator.stream_with_headers(&[CREDIT_HEADER]).await;
    stream.send(&[validator.chain.pay(1, 2, 5)]);
    let batch = validator.next_batch().await;
    validator.gateway.dropped(batch.id(), DropReason::Busy, false);
    assert!(validator.run(stream.answers(1)).await[0].is_ok());
}

#[tokio::test]
async fn an_engine_without_room_is_given_nothing() {
    let mut validator = Validator::new();
    let payment = validator.chain.pay(1, 2, 5);
    for (reason, expected) in [(DropReason::Busy, Cause::Busy), (DropReason::Behind, Cause::Behind)] {
        validator.gateway.set_intake(Err(reason));
        assert_eq!(cause(validator.submit(&payment).await), expected);
    }
    assert_eq!(validator.chain.tip().height, Height(0));
}

#[tokio::test]
async fn a_stream_with_credit_waits_for_room_and_gets_more_credit_as_its_submissions_leave() {
    let mut validator = Validator::new();
    validator.gateway.set_intake(Err(DropReason::Busy));
    let mut stream = validator.stream_with_headers(&[CREDIT_HEADER]).await;
    assert_eq!(stream.replies.message().await.unwrap().unwrap().credit, FIRST_CREDIT_BYTES);
    let bytes = encode(&validator.chain.pay(1, 2, 1)).len() as u64;
    let own = Vec::from_iter((1..=FIRST_CREDIT_BYTES.div_ceil(bytes)).map(|n| validator.chain.pay(1, 2, n)));
    stream.send(&own);
    // Without credit they would be refused after sixteen pulses.
    for _ in 0..30 {
        let pulse = Answers { pulse: true, credit: FIRST_CREDIT_BYTES, ..Answers::default() };
        assert_eq!(stream.replies.message().await.unwrap(), Some(pulse));
    }

    let room = switchyard_engine::Room { bytes: 1 << 20, window_bytes: 1 << 20, uplink_bytes: usize::MAX };
    validator.gateway.set_intake(Ok(room));
    let ours = validator.next_batch().await;
    assert_eq!(ours, batch(&own));
    while stream.replies.message().await.unwrap().unwrap().credit < 1 << 19 {}
    validator.commit(vec![vec![ours]]).await;
    loop {
        let message = stream.replies.message().await.unwrap().unwrap();
        if !message.pulse {
            return assert_eq!(message.height, 1);
        }
    }
}

#[tokio::test]
async fn a_hold_that_waits_for_the_clocks_is_busy_and_takes_no_payment_with_it() {
    let mut validator = Validator::new();
    validator
        .gateway
        .set_clock_wait(switchyard_engine::ClockWait { may_be_fast: true, ..Default::default() });
    let until = validator.chain.tip().time + std::time::Duration::from_secs(3600);
    let hold = Action::Lines(vec![Line::new(Operation::Hold { until }, transfer(1, 2, 5))]);
    let content = validator.chain.content(None, hold);
    let (hold, payment) = (validator.chain.sign(&account_key(1), content), validator.chain.pay(1, 2, 5));
    let mut stream = validator.stream().await;
    stream.send(&[hold, payment]);
    let answers = validator.run(stream.answers(2)).await;
    assert!(matches!(answers[..], [Err(Cause::Busy), Ok(_)]), "{answers:?}");
}

#[tokio::test]
async fn the_parts_of_a_large_job_keep_their_order() {
    let mut validator = Validator::new();
    let parts: Vec<_> = (0..40)
        .map(|n| validator.chain.pay_all(name_from("file", 500 * n), vec![transfer(1, 2, 1); 500]))
        .collect();
    let mut stream = validator.stream().await;
    parts.chunks(7).for_each(|parts| stream.send(parts));
    let answers = validator.run(stream.answers(parts.len())).await;
    answers
        .iter()
        .zip(&parts)
        .for_each(|(answer, part)| stream.assert_proves(&validator.chain, answer, part));
}

#[tokio::test]
async fn a_stream_ends_after_its_last_answer() {
    let mut validator = Validator::new();
    let submissions = vec![encode(&validator.chain.pay(1, 2, 5)).into()];
    let requests = tokio_stream::once(Submissions { submissions });
    let mut replies = validator.api().submit_stream(requests).await.unwrap().into_inner();
    assert_eq!(validator.run(replies.message()).await.unwrap().unwrap().answers.len(), 1);
    assert_eq!(replies.message().await.unwrap(), None);
    assert_eq!(validator.submission_bytes(), 0);
}

#[tokio::test]
async fn a_backlog_of_full_batches_keeps_its_order_and_loses_only_its_bad_submissions() {
    send_backlog(false).await;
    send_backlog(true).await;
}

async fn send_backlog(has_credit: bool) {
    // Without credit, what has waited so long for its check is rightly refused.
    const WAIT_MAX: std::time::Duration = std::time::Duration::from_millis(400);
    let mut validator = Validator::new();
    let payments = Vec::from_iter((0..6_000).map(|_| validator.chain.pay(1, 2, 1)));
    let mut sent = Vec::from_iter(payments.iter().map(encode));
    // Any of the later batches may be the helper's. Two halves of a submission are sound if they are joined.
    let (forged, halves) = ([1_000, 1_900], [2_800, 2_801, 3_700, 3_701]);
    forged.iter().for_each(|place| sent[*place][40] ^= 1);
    halves.iter().step_by(2).for_each(|place| sent[place + 1] = sent[*place].split_off(70));
    let mut stream = validator.stream_with_headers(if has_credit { &[CREDIT_HEADER] } else { &[] }).await;
    if has_credit {
        let credit = stream.replies.message().await.unwrap().unwrap().credit;
        assert!(credit >= sent.iter().map(|one| one.len() as u64).sum(), "the credit is {credit}");
    }
    let (began, mut last) = (std::time::Instant::now(), None);
    sent.chunks(1_500).for_each(|part| stream.send_bytes(part.to_vec()));
    let answers = validator.run(stream.answers(sent.len())).await;
    let may_be_busy = !has_credit && began.elapsed() > WAIT_MAX;
    for (place, answer) in answers.into_iter().enumerate() {
        match answer {
            Err(Cause::Busy) if may_be_busy => {}
            Ok(Inclusion { height, position, entry, .. }) => {
                assert_eq!(encode(&entry.submission), sent[place]);
                assert!(!forged.contains(&place) && last.replace((height, position)) < last);
            }
            Err(Cause::BadSignature) => assert!(forged.contains(&place)),
            Err(cause) => assert!(cause == Cause::Malformed && halves.contains(&place), "{place}: {cause:?}"),
        }
    }
}

#[tokio::test]
async fn the_finalities_of_unread_answers_count_against_their_connection() {
    const COMMITS: usize = 180;
    let (mut validator, mut payments) = (Validator::new(), Vec::new());
    for _ in 0..COMMITS {
        let paid = Vec::from_iter((0..200).map(|_| validator.chain.pay(1, 2, 1)));
        let proposals = paid.iter().map(|one| vec![batch(std::slice::from_ref(one))]).collect();
        validator.commit(proposals).await;
        payments.push(paid[0].clone());
    }
    let mut stream = validator.stream().await;
    stream.send(&payments);
    let mut answers = validator.run(stream.answers(1)).await;
    // Old and recent retries are each served in order, so the stream's have their answers once these two have.
    for later in [0, COMMITS - 1] {
        validator.submit(&payments[later]).await.unwrap();
    }
    answers.extend(validator.run(stream.answers(COMMITS - answers.len())).await);

    let held_bytes: usize = stream.finalities.iter().map(|finality| encode(finality).len()).sum();
    assert!(held_bytes < CONNECTIONS_BYTES / 2, "{held_bytes} bytes waited for a client that did not read");
    assert!(answers.iter().all(|answer| matches!(answer, Ok(_) | Err(Cause::Busy | Cause::OutcomeUnknown))));
    payments.retain(|payment| answers.iter().flatten().all(|proved| proved.entry.submission != *payment));
    for refused in payments.chunks(1) {
        stream.send(refused);
        let again = validator.run(stream.answers(1)).await;
        stream.assert_proves(&validator.chain, &again[0], &refused[0]);
    }
}
