use std::time::Duration;

use switchyard_client::{Cause, Client, Error, Holder, Movement, Options, Proofs};
use switchyard_types::*;

use crate::fake::Conduct::{self, *};
use crate::fake::Fakes;
use crate::ledger::{LIARS_MAX, TEST, VALIDATORS};

const PAYER: AccountId = AccountId(0);

/// Three blocks, each of which takes 10 from the payer. The client has seen none of them.
pub fn three_blocks(conducts: &[Conduct]) -> Fakes {
    let net = Fakes::start(conducts);
    add_three_blocks(&net);
    net
}

pub fn add_three_blocks(net: &Fakes) {
    for _ in 0..3 {
        let payment = net.payment(10, None);
        net.chain.lock().order(payment).unwrap();
    }
}

#[tokio::test]
async fn no_conduct_of_the_liars_changes_a_balance() {
    for conduct in [Frozen, Down, Alters, Replays, Refuses(Cause::NotFound), Refuses(Cause::Pruned)] {
        let client = three_blocks(&[conduct; LIARS_MAX]).client;
        let latest = client.latest_accounts(&[PAYER]).await.unwrap();
        assert_eq!(
            (latest.height, latest.accounts[0].balance),
            (Height(3), TEST.opening_balance - 30),
            "{conduct:?}"
        );
        let old = client.accounts(&[PAYER], Some(Height(2)), Proofs::Checked).await.unwrap();
        assert_eq!((old.proved, old.accounts[0].balance), (false, TEST.opening_balance - 20), "{conduct:?}");
    }
}

#[tokio::test]
async fn a_latest_read_is_never_older_than_a_block_already_seen() {
    let client = three_blocks(&[Replays]).client;
    client.block(Height(3)).await.unwrap();
    assert!(matches!(client.only(ValidatorId(0)).account(PAYER, None).await, Err(Error::Behind { .. })));
    assert_eq!(client.account(PAYER, None).await.unwrap().0, Height(3));
}

#[tokio::test]
async fn an_altered_answer_is_reported_as_wrong() {
    let client = three_blocks(&[Alters]).client.only(ValidatorId(0));
    assert!(matches!(client.account(PAYER, None).await, Err(Error::Wrong { .. })));
    assert!(matches!(client.block(Height(1)).await, Err(Error::Wrong { .. })));
    let another = Lookup::Id(SubmissionId([9; 16]));
    assert!(matches!(client.receipt(Scope::Account(PAYER), &another).await, Err(Error::Wrong { .. })));
}

#[tokio::test]
async fn behind_pruned_and_not_found_differ() {
    let read = async |cause, first| {
        let mut conducts = [Refuses(cause); VALIDATORS];
        conducts[0] = first;
        three_blocks(&conducts).client.account(PAYER, None).await.unwrap_err()
    };
    assert!(matches!(read(Cause::Behind, Frozen).await, Error::Behind { .. }));
    assert!(matches!(read(Cause::Pruned, Refuses(Cause::Pruned)).await, Error::Pruned { .. }));
    assert!(matches!(read(Cause::Pruned, Down).await, Error::MaybePruned { .. }));
    assert!(read(Cause::NotFound, Frozen).await.is_refusal(Cause::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_read_outlasts_a_moment_in_which_the_validators_are_out_of_touch() {
    crate::clock::tick_while_idle();
    for (first, height) in [(LacksQuorum, None), (Down, None), (Frozen, None), (Down, Some(Height(3)))] {
        let net = three_blocks(&[LacksQuorum; VALIDATORS]);
        (0..LIARS_MAX).for_each(|validator| net.set(validator, first));
        let mend = async {
            while (LIARS_MAX..VALIDATORS).any(|validator| net.reads_of(validator) == 0) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            tokio::time::sleep(Duration::from_secs(3)).await;
            (LIARS_MAX..VALIDATORS).for_each(|validator| net.set(validator, Honest));
            net.let_all_attest();
        };
        let client = net.client.with_timeout(Duration::from_secs(600));
        let (read, ()) = tokio::join!(client.account(PAYER, height), mend);
        assert_eq!(read.unwrap().1.balance, TEST.opening_balance - 30, "{first:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_quorum_that_is_up_is_asked_again_and_not_for_long() {
    crate::clock::tick_while_idle();
    // One round and a look take two calls. Another round may begin before the last validator is known to be down.
    let calls = async |some, count, rest| {
        let net = three_blocks(&[rest; VALIDATORS]);
        (0..count).for_each(|validator| net.set(validator, some));
        let (client, began) =
            (net.client.with_timeout(Duration::from_secs(600)), tokio::time::Instant::now());
        assert!(matches!(client.latest_header().await, Err(Error::Behind { .. })));
        assert!(began.elapsed() < Duration::from_secs(300));
        net.reads_of(VALIDATORS - 1)
    };
    assert!(calls(Down, LIARS_MAX + 1, LacksQuorum).await <= 5);
    assert!(calls(LacksQuorum, LIARS_MAX, Refuses(Cause::Behind)).await <= 2);
    assert!((3..=60).contains(&calls(Down, LIARS_MAX, LacksQuorum).await));
}

#[tokio::test]
async fn a_follower_gets_every_block_whole_and_in_order() {
    let net = three_blocks(&[Alters, Replays, Frozen, Down, Alters, Replays]);
    let mut follower = net.client.follow(Height(0));
    let mut read = Vec::new();
    while read.len() < 3 {
        read.extend(follower.next().await.unwrap().into_iter().map(|(one, _)| one.block));
    }
    assert_eq!(read, Vec::from_iter(net.chain.lock().blocks.iter().map(|(_, block)| block.clone())));
    assert_eq!(follower.next_height(), Height(4));
}

#[tokio::test]
async fn a_validator_that_the_network_lacks_is_an_error() {
    let network = Fakes::start(&[]).client.network().clone();
    let options = Options { only: Some(ValidatorId(7)), ..Options::default() };
    assert!(matches!(Client::new(network, options), Err(Error::NoSuchValidator { .. })));
}

#[tokio::test]
async fn liars_cannot_leave_a_movement_out() {
    let client = three_blocks(&[Omits; LIARS_MAX]).client;
    // Each read starts at a validator picked at random.
    for _ in 0..30 {
        let mut heights = Vec::new();
        let enter = |movement: Movement| heights.push(movement.header.height.0);
        client.movements(Holder::Account(PAYER), Height(1)..=Height(3), enter).await.unwrap();
        assert_eq!(heights, [1, 2, 3]);
    }
}

#[tokio::test]
async fn what_too_few_validators_still_hold_is_reported_with_their_numbers() {
    let mut conducts = [Refuses(Cause::Pruned); VALIDATORS];
    conducts[4] = Honest;
    let client = three_blocks(&conducts).client;
    let read = async |client: &Client| {
        let balance = client.account(PAYER, Some(Height(2))).await.map(drop);
        [balance, client.movements(Holder::Account(PAYER), Height(1)..=Height(3), |_| {}).await]
    };
    for result in read(&client).await {
        let Err(Error::Pruned { detail }) = result else { panic!("{result:?}") };
        assert!(detail.contains("Only validator 4 holds it"), "{detail}");
    }
    assert!(read(&client.only(ValidatorId(4))).await.iter().all(Result::is_ok));
}

#[tokio::test]
async fn liars_cannot_give_a_new_client_a_stale_balance() {
    for (conduct, accounts) in [(Replays, &[PAYER][..]), (Replays, &[PAYER; 20]), (ShowsOpening, &[PAYER])] {
        let client = three_blocks(&[conduct; LIARS_MAX]).client;
        let read = client.accounts(accounts, None, Proofs::Checked).await.unwrap();
        assert_eq!((read.height, read.accounts[0].balance), (Height(3), TEST.opening_balance - 30));
    }
}

#[tokio::test]
async fn a_slow_archive_is_waited_for_and_a_silent_one_leaves_the_matter_open() {
    let mut conducts = [Refuses(Cause::Pruned); VALIDATORS];
    conducts[4] = Slow;
    let net = three_blocks(&conducts);
    // These have pruned the block, and still know that it is canonical.
    [5, 6].into_iter().for_each(|other| net.set(other, Lacks(1)));
    net.client.block(Height(1)).await.unwrap();
    net.set(4, Frozen);
    let error = net.client.with_timeout(Duration::from_secs(3)).block(Height(1)).await.unwrap_err();
    assert!(matches!(error, Error::MaybePruned { .. }), "{error:?}");
}

#[tokio::test]
async fn liars_that_answer_alone_give_no_final_error() {
    for conduct in [Refuses(Cause::Pruned), Alters] {
        let mut conducts = [Down; VALIDATORS];
        conducts[..LIARS_MAX].fill(conduct);
        let client = three_blocks(&conducts).hasty();
        let ends = [client.block(Height(1)).await.map(drop), client.account(PAYER, None).await.map(drop)];
        assert!(ends.iter().all(|end| matches!(end, Err(Error::Unavailable { .. }))), "{ends:?}");
    }
}

#[tokio::test]
async fn movements_are_read_although_no_witnesses_hold_all_their_blocks() {
    let client = three_blocks(&[1, 2, 3, 1, 2, 3, 1].map(Lacks)).client;
    let mut heights = Vec::new();
    let enter = |movement: Movement| heights.push(movement.header.height.0);
    client.movements(Holder::Account(PAYER), Height(1)..=Height(3), enter).await.unwrap();
    assert_eq!(heights, [1, 2, 3]);
}

#[tokio::test]
async fn a_follower_leaves_a_validator_that_drips_true_blocks() {
    const BLOCKS: u64 = 300;
    let net = Fakes::start(&[Drips]);
    for _ in 0..BLOCKS {
        let payment = net.payment(1, None);
        net.chain.lock().order(payment).unwrap();
    }
    // The first validator alone would take two minutes.
    let read = net.client.blocks(Height(1)..=Height(BLOCKS), ValidatorId(0));
    let blocks = tokio::time::timeout(Duration::from_secs(60), read).await.unwrap().unwrap();
    assert_eq!(blocks.len() as u64, BLOCKS);
}

#[tokio::test]
async fn a_read_of_movements_leaves_a_validator_that_drips_true_ones() {
    const BLOCKS: u64 = 60;
    let net = Fakes::start(&[Drips]);
    for _ in 0..BLOCKS {
        let payment = net.payment(1, None);
        net.chain.lock().order(payment).unwrap();
    }
    // Each read draws its source.
    while net.drips_of(0) == 0 {
        let mut count = 0;
        let span = Height(1)..=Height(BLOCKS);
        net.client.movements(Holder::Account(PAYER), span, |_| count += 1).await.unwrap();
        assert_eq!(count, BLOCKS);
    }
    assert!(net.drips_of(0) < 40, "the liar has dripped {} movements", net.drips_of(0));
}

#[tokio::test]
async fn sources_that_waste_the_whole_timeout_do_not_end_a_read_of_movements() {
    let net = three_blocks(&[Withholds; LIARS_MAX]);
    // A source may be silent for longer than this. Each read draws its own.
    let client = net.client.with_timeout(Duration::from_millis(2_900));
    let read = |_| client.movements(Holder::Account(PAYER), Height(1)..=Height(3), |_| {});
    futures_util::future::try_join_all((0..30).map(read)).await.unwrap();
}

#[tokio::test]
async fn a_false_stream_does_not_end_a_follower_of_an_idle_network() {
    let net = Fakes::start(&[Withholds; VALIDATORS]);
    let mut follower = net.client.with_timeout(Duration::from_secs(2)).follow(Height(1));
    assert!(tokio::time::timeout(Duration::from_secs(3), follower.next()).await.is_err());
}

#[tokio::test]
async fn concurrent_reads_share_a_request_and_a_missing_account_fails_only_its_own() {
    let net = three_blocks(&[]);
    let client = net.client.only(ValidatorId(0));
    let accounts = || (0..=TEST.accounts).cycle().take(200);
    let reads =
        futures_util::future::join_all(accounts().map(|id| client.account(AccountId(id), None))).await;
    for (id, read) in accounts().zip(reads) {
        match id < TEST.accounts {
            true => assert_eq!(read.unwrap().1.balance, net.chain.lock().balance(id)),
            false => assert!(read.unwrap_err().is_refusal(Cause::NotFound)),
        }
    }
    assert_eq!(net.reads_max(), 1);
}

#[tokio::test]
async fn followers_that_nobody_reads_hold_up_no_other_read() {
    let net = Fakes::start(&[]);
    let transfer = Transfer { from: PAYER, to: AccountId(1), amount: 1, reference: "x".repeat(35) };
    // Each follower leaves more unread than one stream may.
    for _ in 0..25 {
        let list = Action::Transfers(vec![transfer.clone(); limits::SUBMISSION_TRANSFERS_MAX]);
        let list = net.client.sign_under(net.client.terms(), &TEST.key(TestKey::Account(PAYER)), None, list);
        net.chain.lock().order(list).unwrap();
    }
    let client = net.client.only(ValidatorId(0));
    let mut followers = [(); 8].map(|()| client.follow(Height(1)));
    let reads = async {
        for follower in &mut followers {
            follower.next().await.unwrap();
            client.blocks(Height(1)..=Height(25), ValidatorId(0)).await.unwrap();
        }
    };
    tokio::time::timeout(Duration::from_secs(20), reads).await.expect("a read hangs");
}

/// A proposal of two blocks becomes final during the first read, so a liar can prove its first block fresh. No further
/// block comes.
#[tokio::test(start_paused = true)]
async fn a_statement_on_an_idle_network_has_every_block_of_the_last_proposal() {
    crate::clock::tick_while_idle();
    let net = Fakes::on(crate::ledger::Chain::in_version(FormatVersion::V4), &[]);
    net.chain.lock().order(net.payment(1, None)).unwrap();
    let show_the_rest = async {
        while net.asked_to_close() == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let chain = &mut *net.chain.lock();
        chain.order(net.payment(2, None)).unwrap();
        chain.share_last_time();
    };
    let holder = switchyard_client::Holder::Account(AccountId(1));
    let (statement, ()) = tokio::join!(net.client.statement(holder, Timestamp(0), None), show_the_rest);
    assert_eq!(statement.unwrap().closing.height, Height(2), "the statement is cut short");
}

/// Each validator that is asked makes an empty block of its own.
#[tokio::test(start_paused = true)]
async fn one_validator_gets_the_time_to_close_a_period_before_others_are_asked() {
    crate::clock::tick_while_idle();
    let net = three_blocks(&[]);
    let end = net.client.latest_header().await.unwrap().time.next();
    let mut closing = std::pin::pin!(net.client.close_period(end));
    tokio::time::timeout(Duration::from_millis(900), &mut closing).await.unwrap_err();
    assert_eq!(net.asked_to_close(), 1);
    tokio::time::timeout(Duration::from_secs(3), closing).await.unwrap_err();
    assert!(net.asked_to_close() > 1);
}
