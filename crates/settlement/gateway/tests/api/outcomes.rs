//! Outcomes by id, and how reads share the validator with each other and with payments.

use std::time::Duration;

use switchyard_api::*;
use switchyard_engine::{ReadVerdict, wire};
use switchyard_types::*;
use tokio::task::JoinSet;

use crate::chain::*;
use crate::reads::accounts;
use crate::validator::*;

fn about(payments: &[&Submission]) -> OutcomesRequest {
    let ids = payments.iter().flat_map(|payment| payment.content.id.0).collect();
    OutcomesRequest { accounts: vec![1; payments.len()], ids, ..OutcomesRequest::default() }
}

fn found(height: u64, index: u32, outcomes: &[Outcome]) -> Finding {
    Finding { height, index, outcomes: outcomes.iter().flat_map(encode).collect(), ..Finding::default() }
}

#[tokio::test]
async fn each_id_gets_its_own_outcome_and_only_a_young_one_is_called_pending() {
    let mut validator = Validator::new();
    let old = validator.chain.pay(1, 2, 1);
    validator.commit(vec![vec![batch(std::slice::from_ref(&old))]]).await;
    validator.chain.now = validator.chain.now + Duration::from_secs(600);
    let list = validator.chain.pay_all(None, vec![transfer(1, 2, 1), transfer(1, 2, u64::MAX)]);
    let [second, third, unsent] = [(); 3].map(|()| validator.chain.pay(1, 2, 5));
    validator
        .commit(vec![vec![batch(&[list.clone(), second.clone()])], vec![batch(std::slice::from_ref(&third))]])
        .await;

    let (mut api, request) = (validator.api(), about(&[&third, &unsent, &second, &old, &list]));
    let reply = validator.run(api.get_outcomes(request.clone())).await.unwrap().into_inner();
    let expected = [
        found(3, 0, &[Outcome::Settled]),
        Finding { pending: true, ..Finding::default() },
        found(2, 2, &[Outcome::Settled]),
        Finding::default(),
        found(2, 0, &[Outcome::Settled, Outcome::InsufficientFunds]),
    ];
    assert_eq!(reply.findings, expected);

    let proved = OutcomesRequest { with_proofs: true, with_finalities: true, ..request.clone() };
    let reply = validator.run(api.get_outcomes(proved)).await.unwrap().into_inner();
    let [finality] = &reply.finalities[..] else { panic!("one commit has one finality") };
    let finality = borsh::from_slice::<Finality>(finality).unwrap().check(&validator.chain.epochs).unwrap();
    for (place, payment) in [(0, third), (2, second), (4, list)] {
        let inclusion: Inclusion = borsh::from_slice(&reply.findings[place].inclusion).unwrap();
        assert_eq!((inclusion.check(&finality), inclusion.entry.submission), (Ok(()), payment));
    }

    assert_eq!(
        cause(api.get_outcomes(OutcomesRequest { accounts: vec![1], ..request }).await),
        Cause::Malformed
    );
    assert_eq!(cause(api.get_outcomes(about(&[&unsent; READ_OUTCOMES_MAX + 1])).await), Cause::TooLarge);
}

#[tokio::test]
async fn a_digest_covers_the_ids_and_outcomes_at_the_places_asked_for() {
    let mut validator = Validator::new();
    let list = validator.chain.pay_all(None, vec![transfer(1, 2, 1), transfer(1, 2, u64::MAX)]);
    let [second, third] = [(); 2].map(|()| validator.chain.pay(1, 2, 5));
    validator
        .commit(vec![vec![batch(&[list.clone(), second.clone()])], vec![batch(std::slice::from_ref(&third))]])
        .await;
    let mut expected = OutcomesDigest::default();
    let (settled, mixed) = ([Outcome::Settled], [Outcome::Settled, Outcome::InsufficientFunds]);
    for (submission, outcomes) in [(list, &mixed[..]), (second, &settled), (third, &settled)] {
        let id = encode(&(Scope::Account(AccountId(1)), submission.content.id));
        expected.add(&id, outcomes.len() as u32, &found(0, 0, outcomes).outcomes);
    }
    let mut digest = async |height_steps: &[u64], indexes: &[u32]| {
        let (height_steps, indexes, mut api) = (height_steps.into(), indexes.into(), validator.api());
        let request = OutcomesRequest { height_steps, indexes, ..OutcomesRequest::default() };
        validator.run(api.get_outcomes(request)).await.map(|reply| reply.into_inner().digest)
    };
    assert_eq!(digest(&[1, 0, 1], &[0, 2, 0]).await.unwrap(), expected.finish());
    for nowhere in [1, 3, 4, u32::MAX] {
        assert!(digest(&[1], &[nowhere]).await.unwrap().is_empty());
    }
    assert_eq!(cause(digest(&[], &[0]).await), Cause::Malformed);
    assert_eq!(cause(digest(&[0], &[0]).await), Cause::Malformed);
    assert_eq!(cause(digest(&[1; READ_OUTCOMES_MAX + 1], &[0]).await), Cause::TooLarge);
    assert_eq!(cause(digest(&[u64::MAX; 2], &[0; 2]).await), Cause::Behind);
}

/// The cache puts entries together from their bytes, so it could differ from the blocks, which are decoded.
#[tokio::test]
async fn every_kind_of_entry_is_found_by_its_id_just_as_its_block_holds_it() {
    let mut validator = Validator::new();
    let until = validator.chain.now + Duration::from_secs(10);
    let holds = vec![Line::new(Operation::Hold { until }, transfer(1, 2, 30)); 2];
    let holds = validator.chain.act(None, Action::Lines(holds));
    validator.commit(vec![vec![batch(std::slice::from_ref(&holds))]]).await;
    let chain = &mut validator.chain;
    chain.now = until + Duration::from_secs(1);
    let [first, second] = [(); 2].map(|()| chain.pay_all(None, vec![transfer(1, 2, 1); 1_200]));
    let named = chain.pay_all(name("rent"), vec![transfer(1, 2, u64::MAX)]);
    // The holds are a repeat, which has no entry. The lists do not fit one block, and the releases follow them.
    let commit = validator.commit(vec![vec![batch(&[first, holds, named]), batch(&[second])]]).await;
    let blocks = commit.steps[0].blocks();
    assert_eq!(Vec::from_iter(blocks.iter().map(|block| block.entries.len())), [2, 3]);

    let mut api = validator.api();
    for block in &blocks {
        let (height, tree) = (block.header.height, block.tree());
        // Nobody has sent a release, so it is not found by an id. It is still on the others' paths.
        for (position, entry) in
            (0..).zip(&block.entries).filter(|(_, its)| its.outcomes != [Outcome::Released])
        {
            let request = about(&[&entry.submission]);
            let reply = validator.run(api.get_outcomes(request.clone())).await.unwrap().into_inner();
            assert_eq!(reply.findings, [found(height.0, entry.index, &entry.outcomes)]);
            let proved = api.get_outcomes(OutcomesRequest { with_proofs: true, ..request });
            let inclusion = Inclusion { height, position, entry: entry.clone(), path: tree.path(position) };
            assert!(
                validator.run(proved).await.unwrap().get_ref().findings[0].inclusion == encode(&inclusion)
            );
        }
    }
}

#[tokio::test]
async fn pending_is_said_only_of_a_fresh_state_and_a_stall_hides_no_final_outcome() {
    let mut validator = Validator::new();
    let [late, unsent] = [(); 2].map(|()| validator.chain.pay(1, 2, 5));
    let ask = |mut api: ValidatorClient<_>| {
        let request = about(&[&late, &unsent]);
        tokio::spawn(async move { api.get_outcomes(request).await.unwrap().into_inner().findings })
    };
    let (asked, token) = (ask(validator.api()), validator.next_read().await);
    validator.commit(vec![vec![batch(std::slice::from_ref(&late))]]).await;
    validator.gateway.read_settled(token, fresh_at(Height(1)));
    let settled = found(1, 0, &[Outcome::Settled]);
    assert_eq!(asked.await.unwrap(), [settled.clone(), Finding { pending: true, ..Finding::default() }]);

    let (asked, token) = (ask(validator.api()), validator.next_read().await);
    validator.gateway.read_settled(token, ReadVerdict::Behind);
    assert_eq!(asked.await.unwrap(), [settled, Finding::default()]);
}

#[tokio::test]
async fn the_payer_of_a_later_line_is_never_told_that_no_block_holds_it() {
    let mut validator = Validator::new();
    let rekey = validator
        .chain
        .order(MemberOrder::RekeyAccount { account: AccountId(4), key: account_key(1).public_key() });
    validator.submit(&rekey).await.unwrap();
    let list = validator.chain.pay_all(None, vec![transfer(1, 2, 1), transfer(4, 2, 1)]);
    validator.submit(&list).await.unwrap();
    validator.chain.now = validator.chain.now + Duration::from_secs(600);
    let later = validator.chain.pay(1, 2, 1);
    validator.submit(&later).await.unwrap();
    for (account, expected) in [(4, "ask by account 1"), (2, "no block holds it")] {
        let request = ReceiptRequest {
            scope: Some(receipt_request::Scope::Account(account)),
            lookup: Some(receipt_request::Lookup::Id(list.content.id.0.to_vec().into())),
            ..ReceiptRequest::default()
        };
        let refusal = validator.run(validator.api().get_receipt(request)).await.unwrap_err();
        assert!(refusal.message().contains(expected), "{refusal:?}");
    }
}

/// The payee has given its accept the id of a payment that account 1 has signed, and that this validator has not seen.
async fn with_copied_id() -> (Validator, Submission) {
    let mut validator = Validator::new();
    let chain = &mut validator.chain;
    let act = |operation| Action::Lines(vec![Line::new(operation, transfer(1, 2, 30))]);
    let placed = chain.act(None, act(Operation::Hold { until: chain.now + Duration::from_secs(600) }));
    let own = chain.pay(1, 3, 5);
    let hold = placed.content.record_ids()[0].unwrap();
    let accept = chain.content(None, act(Operation::Accept { hold, held: 30 }));
    let accept = chain.sign(&account_key(2), Content { id: own.content.id, ..accept });
    validator.submit(&placed).await.unwrap();
    validator.submit(&accept).await.unwrap();
    (validator, own)
}

/// The others may have settled that payment.
#[tokio::test]
async fn a_cut_off_validator_does_not_disown_a_payers_id_that_an_accept_has_copied() {
    let (mut validator, own) = with_copied_id().await;
    let mut api = validator.api();
    let request = ReceiptRequest {
        scope: Some(receipt_request::Scope::Account(1)),
        lookup: Some(receipt_request::Lookup::Id(own.content.id.0.to_vec().into())),
        ..ReceiptRequest::default()
    };
    let cut_off = async {
        loop {
            let token = validator.next_read().await;
            validator.gateway.read_settled(token, ReadVerdict::Behind);
        }
    };
    let answer = tokio::select! { answer = api.get_receipt(request) => answer, () = cut_off => return };
    let said = format!("{answer:?}");
    assert_eq!(cause(answer), Cause::Behind, "{said}");
}

/// A payer that asks by the id of a settled accept shows the validator just the same, and must not hear `pending`.
#[tokio::test]
async fn a_payer_hears_that_its_submission_can_still_settle_although_an_accept_has_copied_its_id() {
    let (mut validator, own) = with_copied_id().await;
    let request = ReceiptRequest {
        scope: Some(receipt_request::Scope::Account(1)),
        lookup: Some(receipt_request::Lookup::Id(own.content.id.0.to_vec().into())),
        ..ReceiptRequest::default()
    };
    let refusal = validator.run(validator.api().get_receipt(request)).await.unwrap_err();
    assert!(
        refusal.message().contains("ask by account 2") && refusal.message().ends_with(ID_STILL_OPEN),
        "{refusal:?}"
    );
    validator.submit(&own).await.unwrap();
    let reply = validator.run(validator.api().get_outcomes(about(&[&own]))).await.unwrap().into_inner();
    assert_eq!(reply.findings[0].height, 3);
}

#[tokio::test]
async fn a_flood_is_refused_only_on_its_own_connection_and_for_its_own_kind() {
    let mut validator = Validator::new();
    let payment = validator.chain.pay(1, 2, 5);
    validator.submit(&payment).await.unwrap();
    let (mut flooder, mut other, mut flood) = (validator.api(), validator.api(), JoinSet::new());
    let heavy = AccountsRequest { without_proofs: true, ..accounts(&[1; 5_000], Some(1)) };
    for _ in 0..60 {
        let (mut api, heavy) = (flooder.clone(), heavy.clone());
        flood.spawn(async move { api.get_accounts(heavy).await.map(drop) });
    }
    let mut refused = 0;
    while let Some(ended) = flood.join_next().await {
        refused += usize::from(ended.unwrap().is_err_and(|status| cause::<()>(Err(status)) == Cause::Busy));
        other.get_accounts(AccountsRequest { accounts: vec![1], ..heavy.clone() }).await.unwrap();
        flooder.get_outcomes(about(&[&payment])).await.unwrap();
    }
    assert!(refused > 0);
}

#[tokio::test]
async fn one_observers_download_leaves_turns_for_anothers() {
    let validator = Validator::new();
    let (flooder, other, mut flood) = (validator.api(), validator.api(), JoinSet::new());
    let frame = wire::Message::Request(wire::Request::Names { number: 0 }).encode();
    for _ in 0..700 {
        let (mut api, frame) = (flooder.clone(), frame.clone());
        flood.spawn(async move {
            loop {
                api.fetch(FetchRequest { frame: frame.clone() }).await.ok();
            }
        });
    }
    tokio::time::sleep(Duration::from_millis(500)).await;
    for _ in 0..10 {
        let fetch = |_| {
            let (mut api, frame) = (other.clone(), frame.clone());
            async move { api.fetch(FetchRequest { frame }).await.unwrap() }
        };
        JoinSet::from_iter((0..2).map(fetch)).join_all().await;
    }
}

#[tokio::test]
async fn a_connection_that_has_only_read_can_pay_while_its_stream_goes_on() {
    let mut validator = Validator::new();
    let mut api = validator.api();
    let mut blocks = api.follow_blocks(Span::default()).await.unwrap().into_inner();
    for height in 1..=2 {
        api.get_accounts(accounts(&[1], Some(height - 1))).await.unwrap();
        let request =
            SubmitRequest { submission: encode(&validator.chain.pay(1, 2, 5)).into(), known_epoch: 0 };
        assert_eq!(validator.run(api.submit(request)).await.unwrap().get_ref().height, height);
        assert_eq!(blocks.message().await.unwrap().unwrap().height, height);
    }
}
