//! Reads answer from exactly the height that they name, or say why not.

use std::time::{Duration, Instant};

use bytes::Bytes;
use switchyard_api::movements_request::Holder;
use switchyard_api::validator_client::ValidatorClient;
use switchyard_api::*;
use switchyard_engine::ReadVerdict;
use switchyard_types::*;
use tokio_stream::StreamExt;
use tonic::Status;

use crate::chain::*;
use crate::validator::*;

pub fn accounts(accounts: &[u32], height: Option<u64>) -> AccountsRequest {
    AccountsRequest { accounts: accounts.into(), height, ..AccountsRequest::default() }
}

async fn settle(validator: &mut Validator, from: u32, to: u32, amount: u64) -> Receipt {
    let payment = validator.chain.pay(from, to, amount);
    validator.submit(&payment).await.unwrap()
}

#[tokio::test]
async fn a_latest_read_waits_for_the_height_that_the_engine_names_and_is_proved() {
    let mut validator = Validator::new();
    let mut api = validator.api();
    let read = tokio::spawn(async move { api.get_accounts(accounts(&[1], None)).await });
    let token = validator.next_read().await;
    let payment = batch(&[validator.chain.pay(1, 2, 5)]);
    validator.commit(vec![vec![payment]]).await;
    validator.gateway.read_settled(token, fresh_at(Height(1)));

    let reply = read.await.unwrap().unwrap().into_inner();

    let finality =
        borsh::from_slice::<Finality>(&reply.finality).unwrap().check(&validator.chain.epochs).unwrap();
    let proof: AccountProof = borsh::from_slice(&reply.accounts[0].proof).unwrap();
    let proved = proof.check(AccountId(1), finality.header(Height(1)).unwrap()).unwrap().unwrap();
    assert_eq!((reply.height, reply.accounts[0].balance, proved.balance), (1, 999_995, 999_995));
}

#[tokio::test]
async fn balances_alone_are_those_of_their_height_and_their_proof_shows_no_others() {
    let mut validator = Validator::new();
    let mut api = validator.api();
    let first = settle(&mut validator, 1, 2, 5).await.finality.headers.remove(0);
    let second = settle(&mut validator, 1, 2, 7).await.finality.headers.remove(0);
    let request = AccountsRequest { balances_only: true, ..accounts(&[2, 1, 2], Some(1)) };
    let reply = validator.run(api.get_accounts(request.clone())).await.unwrap().into_inner();
    assert_eq!((&reply.balances[..], reply.accounts.len()), (&[1_000_005, 999_995, 1_000_005][..], 0));

    let (proof, ids): (AccountsProof, _) =
        (borsh::from_slice(&reply.proof).unwrap(), [2, 1, 2].map(AccountId));
    assert_eq!(proof.check_balances(&ids, &first), Ok(reply.balances));
    assert!(proof.check_balances(&ids, &second).is_err());
    assert!(proof.check_balances(&[AccountId(proof.summary.accounts)], &first).is_err());
    let mut altered = proof.clone();
    altered.leaves[0].leaf[8] ^= 1;
    assert!(altered.check_balances(&ids, &first).is_err());

    let missing = AccountsRequest { accounts: vec![1, u32::MAX], with_missing: true, ..request };
    let reply = validator.run(api.get_accounts(missing)).await.unwrap().into_inner();
    assert!(reply.balances.is_empty() && reply.accounts[1].missing);
}

#[tokio::test]
async fn a_read_does_not_share_a_question_that_was_asked_before_it_arrived() {
    let mut validator = Validator::new();
    let read = |mut api: ValidatorClient<_>| {
        tokio::spawn(async move { api.get_accounts(accounts(&[1], None)).await })
    };
    let first = read(validator.api());
    let first_token = validator.next_read().await;
    let second = read(validator.api());
    let second_token = validator.next_read().await;
    validator.gateway.read_settled(first_token, fresh_at(Height(0)));
    validator.gateway.read_settled(second_token, ReadVerdict::Behind);
    assert_eq!(first.await.unwrap().unwrap().get_ref().accounts[0].balance, 1_000_000);
    assert_eq!(cause(second.await.unwrap()), Cause::Behind);
}

#[tokio::test]
async fn each_height_has_its_own_balance_and_old_ones_have_no_proof() {
    let mut validator = Validator::new();
    for _ in 0..3 {
        settle(&mut validator, 1, 2, 5).await;
        validator.chain.now = validator.chain.now + Duration::from_secs(600);
    }
    let mut api = validator.api();
    for is_recent in [true, false] {
        for height in 0..=3 {
            let reply = api.get_accounts(accounts(&[2, 1], Some(height))).await.unwrap().into_inner();
            let balances: Vec<_> = reply.accounts.iter().map(|account| account.balance).collect();
            assert_eq!(
                (reply.height, balances),
                (height, vec![1_000_000 + 5 * height, 1_000_000 - 5 * height])
            );
            let unproved = !is_recent || height == 0;
            assert_eq!((reply.finality.is_empty(), reply.accounts[0].proof.is_empty()), (unproved, unproved));
        }
        let later = (0..300).map(|_| vec![batch(&[validator.chain.pay(1, 2, 1)])]).collect();
        validator.commit(later).await;
    }
    assert_eq!(cause(api.get_accounts(accounts(&[1], Some(604))).await), Cause::Behind);
    assert_eq!(cause(api.get_accounts(accounts(&[TEST.accounts], Some(3))).await), Cause::NotFound);
    assert_eq!(cause(api.get_accounts(accounts(&[1; 1_001], Some(3))).await), Cause::TooLarge);
    assert_eq!(cause(api.get_block(BlockRequest { height: 604 }).await), Cause::Behind);
}

pub fn by_id(submission: &Submission) -> ReceiptRequest {
    let lookup = receipt_request::Lookup::Id(Bytes::copy_from_slice(&submission.content.id.0));
    ReceiptRequest {
        scope: Some(receipt_request::Scope::Account(1)),
        lookup: Some(lookup),
        part: 0,
        line: 0,
        known_epoch: 0,
    }
}

#[tokio::test]
async fn a_receipt_is_found_by_id_and_by_name_also_nine_days_later() {
    let mut validator = Validator::new();
    let payment = validator.chain.pay_all(name("rent"), vec![transfer(1, 2, 5)]);
    let unsent = validator.chain.pay(1, 2, 5);
    let receipt = validator.submit(&payment).await.unwrap();
    let by_name = |label: &str| ReceiptRequest {
        lookup: Some(receipt_request::Lookup::Name(label.into())),
        ..by_id(&payment)
    };
    for _ in 0..2 {
        for request in [by_id(&payment), by_name("rent")] {
            let reply = validator.run(validator.api().get_receipt(request)).await.unwrap();
            assert_eq!(validator.check(reply.get_ref()), receipt);
        }
        for request in [by_id(&unsent), by_name("other")] {
            assert_eq!(cause(validator.run(validator.api().get_receipt(request)).await), Cause::NotFound);
        }
        validator.chain.now = validator.chain.now + std::time::Duration::from_secs(9 * 24 * 3600);
        settle(&mut validator, 3, 4, 5).await;
    }
}

#[tokio::test]
async fn a_validator_that_is_behind_does_not_say_that_there_is_no_receipt() {
    let mut validator = Validator::new();
    let (request, mut api) = (by_id(&validator.chain.pay(1, 2, 5)), validator.api());
    let read = tokio::spawn(async move { api.get_receipt(request).await });
    let token = validator.next_read().await;
    validator.gateway.read_settled(token, ReadVerdict::Behind);
    assert_eq!(cause(read.await.unwrap()), Cause::Behind);
}

#[tokio::test]
async fn a_missing_receipt_is_refused_at_a_height_that_the_search_was_sure_to_cover() {
    let mut validator = Validator::new();
    let (request, mut api) = (by_id(&validator.chain.pay(1, 2, 5)), validator.api());
    let read = tokio::spawn(async move { api.get_receipt(request).await });
    let token = validator.next_read().await;
    // Such a block may as well come between the search and the answer, and hold the payment.
    let other = batch(&[validator.chain.pay(3, 4, 5)]);
    validator.commit(vec![vec![other]]).await;
    validator.gateway.read_settled(token, fresh_at(Height(0)));
    let refusal = Refusal::from_status(&read.await.unwrap().unwrap_err()).unwrap();
    assert_eq!((refusal.cause(), refusal.height), (Cause::NotFound, 0));
}

#[tokio::test]
async fn a_time_gives_the_last_block_before_it() {
    let mut validator = Validator::new();
    let first = settle(&mut validator, 1, 2, 5).await.finality.headers[0].time.0;
    let second = settle(&mut validator, 1, 2, 5).await.finality.headers[0].time.0;
    for (time_us, height, closed) in
        [(0, 0, true), (first, 0, true), (second, 1, true), (second + 1, 2, false)]
    {
        let reply =
            validator.run(validator.api().get_height_at(HeightAtRequest { time_us, close: false })).await;
        assert_eq!(reply.unwrap().into_inner(), HeightAtReply { height, closed });
    }
}

/// Blocks 1 and 2 in one commit, then block 3, with a commit without blocks before each.
async fn three_blocks(validator: &mut Validator) -> Vec<Vec<u8>> {
    let [a, b, c] =
        [(1, 2), (3, 5), (2, 7)].map(|(from, to)| vec![batch(&[validator.chain.pay(from, to, 5)])]);
    let mut commits = Vec::new();
    for proposals in [vec![vec![]], vec![a, b], vec![vec![]], vec![c]] {
        commits.push(encode(&validator.commit(proposals).await));
    }
    commits
}

fn span(from_height: u64, until_height: u64) -> Span {
    Span { from_height, until_height: Some(until_height), ..Span::default() }
}

async fn all<T>(stream: Result<tonic::Response<tonic::Streaming<T>>, Status>) -> Vec<T> {
    stream.unwrap().into_inner().collect::<Result<_, _>>().await.unwrap()
}

#[tokio::test]
async fn a_commit_as_long_as_one_from_a_catch_up_can_be_followed() {
    let mut validator = Validator::new();
    let proposals = (0..500).map(|_| vec![batch(&[validator.chain.pay(0, 1, 1)])]).collect();
    validator.commit(proposals).await;
    let replies = all(validator.api().follow_blocks(span(1, 500)).await).await;
    assert!(replies.iter().map(|reply| reply.height).eq(1..=500));
}

#[tokio::test]
async fn following_goes_from_old_blocks_to_new_without_a_gap() {
    let mut validator = Validator::new();
    three_blocks(&mut validator).await;
    let stream = validator.api().follow_blocks(span(2, 4)).await;
    settle(&mut validator, 1, 2, 5).await;
    let replies = all(stream).await;
    assert_eq!(replies.iter().map(|reply| reply.height).collect::<Vec<_>>(), [2, 3, 4]);
    for reply in replies {
        let block: Block = borsh::from_slice(&reply.block).unwrap();
        let finality = borsh::from_slice::<Finality>(&reply.finality).unwrap().check(&validator.chain.epochs);
        assert_eq!(finality.unwrap().header(Height(reply.height)), Some(&block.header));
        assert_eq!(block.tree().root(), block.header.entries_root);
        assert_eq!(
            validator.api().get_block(BlockRequest { height: reply.height }).await.unwrap().into_inner(),
            reply
        );
    }
}

#[tokio::test]
async fn commits_without_blocks_are_followed_too() {
    let mut validator = Validator::new();
    let commits = three_blocks(&mut validator).await;
    for (from, until, expected) in [(1, 3, 0..4), (1, 1, 0..2), (2, 3, 1..4), (3, 3, 2..4)] {
        let replies = all(validator.api().follow_commits(span(from, until)).await).await;
        assert_eq!(replies.into_iter().map(|reply| reply.commit).collect::<Vec<_>>(), commits[expected]);
    }
}

#[tokio::test]
async fn movements_are_the_holders_own_and_reach_the_end_of_the_span() {
    let mut validator = Validator::new();
    three_blocks(&mut validator).await;
    for (holder, expected) in [
        (Holder::Member(1), [(1, true, false), (2, false, true)]),
        (Holder::Account(2), [(1, false, true), (3, true, false)]),
    ] {
        let request = MovementsRequest {
            span: Some(span(1, 3)),
            holder: Some(holder),
            with_proofs: true,
            without_movements: false,
        };
        let blocks = all(validator.api().follow_movements(request).await).await;
        let sides =
            |block: &Movements| block.movements.first().map(|one| (block.height, one.debit, one.credit));
        assert_eq!(blocks.iter().filter_map(sides).collect::<Vec<_>>(), expected);
        assert_eq!(blocks.last().unwrap().height, 3);
        let finality =
            borsh::from_slice::<Finality>(&blocks[0].finality).unwrap().check(&validator.chain.epochs);
        borsh::from_slice::<Inclusion>(&blocks[0].inclusions[0]).unwrap().check(&finality.unwrap()).unwrap();
    }
}

#[tokio::test]
async fn commits_are_followed_across_a_switch() {
    let mut validator = Validator::new();
    let switch = batch(&[validator.chain.switch("pbft")]);
    let mut commits = vec![encode(&validator.commit(vec![vec![switch]]).await)];
    commits.push(encode(&validator.commit(vec![vec![]]).await));
    commits.extend(three_blocks(&mut validator).await);
    for from in 1..=3 {
        let replies = all(validator.api().follow_commits(span(from, 5)).await).await;
        assert_eq!(
            replies.into_iter().map(|reply| reply.commit).collect::<Vec<_>>(),
            commits[from as usize - 1..]
        );
    }
}

#[tokio::test]
async fn reads_of_old_balances_that_would_wait_long_are_busy_and_other_reads_are_not() {
    let mut validator = Validator::new();
    let many = vec![transfer(1, 2, 1); 2_000];
    let costly = (0..100).map(|_| vec![batch(&[validator.chain.pay_all(None, many.clone())])]).collect();
    validator.commit(costly).await;
    validator.chain.now = validator.chain.now + Duration::from_secs(600);
    let later = (0..300).map(|_| vec![batch(&[validator.chain.pay(1, 2, 1)])]).collect();
    validator.commit(later).await;

    let (mut api, mut reads) = (validator.api(), tokio::task::JoinSet::new());
    let deadline = Instant::now() + Duration::from_secs(60);
    let refused = loop {
        let mut api = api.clone();
        reads.spawn(async move { api.get_accounts(accounts(&[1, 2], Some(100))).await });
        if reads.len() > 300
            && let Err(status) = reads.join_next().await.unwrap().unwrap()
        {
            break status;
        }
        assert!(Instant::now() < deadline, "no read was refused");
    };
    assert!(refused.message().contains("old balances"), "{refused}");
    api.get_block(BlockRequest { height: 1 }).await.unwrap();
}

#[tokio::test]
async fn a_commit_that_is_larger_than_the_room_of_connections_can_be_followed_whole() {
    let mut validator = Validator::new();
    let many = vec![transfer(1, 2, 1); 2_000];
    let mut step = || (0..20).map(|_| batch(&[validator.chain.pay_all(None, many.clone())])).collect();
    let steps = (0..16).map(|_| step()).collect();
    let commit = encode(&validator.commit(steps).await);
    assert!(commit.len() > CONNECTIONS_BYTES);

    let mut api = validator.api().max_decoding_message_size(usize::MAX);
    let first = async { api.follow_commits(span(1, 1)).await?.into_inner().message().await };
    assert!(first.await.expect("the connection was closed").unwrap().commit == commit);
}

#[tokio::test]
async fn a_large_commit_comes_in_small_pieces() {
    let mut validator = Validator::new();
    let switch = batch(&[validator.chain.switch("pbft")]);
    let mut commits = vec![encode(&validator.commit(vec![vec![switch]]).await)];
    commits.push(encode(&validator.commit(vec![vec![]]).await));
    commits.extend(three_blocks(&mut validator).await);
    let many = vec![transfer(1, 2, 1); 2_000];
    let mut step = || (0..12).map(|_| batch(&[validator.chain.pay_all(None, many.clone())])).collect();
    let steps = vec![step(), step(), step()];
    commits.push(encode(&validator.commit(steps).await));
    assert!(commits.last().unwrap().len() > 1 << 20);

    let span = Span { in_pieces: true, ..span(1, validator.chain.tip().height.0) };
    let (mut steps, mut received) = (Vec::new(), Vec::new());
    for reply in all(validator.api().follow_commits(span).await).await {
        assert!(reply.steps.len() + reply.commit.len() < 300 << 10);
        steps.extend(reply.steps);
        if !reply.commit.is_empty() {
            let (mut commit, mut rest): (Commit, _) = (borsh::from_slice(&reply.commit).unwrap(), &steps[..]);
            while !rest.is_empty() {
                commit.steps.push(borsh::BorshDeserialize::deserialize(&mut rest).unwrap());
            }
            received.push(encode(&commit));
            steps.clear();
        }
    }
    assert!(received == commits);
}

#[tokio::test]
async fn the_submission_that_closes_a_period_shows_the_askers_clock_and_not_the_validators() {
    let end = Timestamp(1_600_000_000_000_000);
    let chain = Chain::since(Timestamp(end.0 / 2), Default::default());
    let mut validator = Validator::start_on(chain, "127.0.0.1:0", None).unwrap();
    let (mut api, request) = (validator.api(), HeightAtRequest { time_us: end.0, close: true });
    tokio::spawn(async move { api.get_height_at(request).await });
    let token = validator.next_read().await;
    validator.gateway.read_settled(token, fresh_at(Height(0)));
    let batch = validator.next_batch().await;
    assert_eq!(batch.submissions().next().unwrap().0.content.id.time(), end);
}

#[tokio::test]
async fn pieces_begin_right_after_the_step_of_the_block_before() {
    let mut validator = Validator::new();
    let [one, other] = [1, 2].map(|amount| vec![batch(&[validator.chain.pay(1, 2, amount)])]);
    let first = validator.commit(vec![one, vec![]]).await;
    validator.commit(vec![other]).await;
    let replies = all(validator.api().follow_commits(Span { in_pieces: true, ..span(2, 2) }).await).await;
    assert_eq!(replies[0].steps, encode(&first.steps[1]));
}
