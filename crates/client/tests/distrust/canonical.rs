//! Only the liars say that the chain is canonical, so nothing of it may be shown, however new its blocks look.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use switchyard_client::{Cause, Client, Error, Holder, Job, Options};
use switchyard_types::*;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::clock::tick_while_idle;
use crate::fake::Conduct::*;
use crate::fake::Fakes;
use crate::ledger::{Chain, LIARS_MAX, TEST, VALIDATORS};
use crate::reads::three_blocks;

fn cast_doubt(net: &Fakes) {
    (LIARS_MAX..VALIDATORS).for_each(|honest| net.set(honest, Unsure));
}

/// The client has had its first answer, before which it asks everybody about recoveries. Now only a proof tells it of one.
async fn one_replays_and_the_rest_refuse() -> Fakes {
    let net = Fakes::start(&[]);
    net.client.latest_header().await.unwrap();
    net.set(0, ReplaysOnce);
    (1..VALIDATORS).for_each(|validator| net.set(validator, Refuses(Cause::Expired)));
    net
}

#[tokio::test]
async fn no_read_shows_a_block_that_only_liars_call_canonical() {
    let net = three_blocks(&[]);
    cast_doubt(&net);
    let (client, payer) = (net.hasty(), AccountId(0));
    let (_, Block { header, entries }) = net.chain.lock().blocks[0].clone();
    let (lookup, mut follower) = (Lookup::Id(entries[0].submission.content.id), client.follow(Height(1)));
    let ends = join_all([
        client.block(Height(1)).map(|end| end.map(drop)).boxed_local(),
        client.receipt(Scope::Account(payer), &lookup).map(|end| end.map(drop)).boxed_local(),
        client.account(payer, Some(Height(1))).map(|end| end.map(drop)).boxed_local(),
        client.height_before(header.time, &header).map(|end| end.map(drop)).boxed_local(),
        follower.next().map(|end| end.map(drop)).boxed_local(),
        client.movements(Holder::Account(payer), Height(1)..=Height(3), |_| panic!("shown")).boxed_local(),
    ])
    .await;
    assert!(ends.iter().all(|end| matches!(end, Err(Error::Unavailable { .. }))), "{ends:?}");
}

#[tokio::test(start_paused = true)]
async fn a_running_follower_asks_again_about_blocks_made_since_it_began() {
    tick_while_idle();
    let net = Fakes::start(&[Lingers; VALIDATORS]);
    let mut follower = net.client.with_timeout(Duration::from_secs(3)).follow(Height(1));
    for _ in 0..2 {
        let payment = net.payment(1, None);
        net.chain.lock().order(payment).unwrap();
    }
    assert_eq!(follower.next().await.unwrap().len(), 1, "the other block is still on the open stream");
    (0..VALIDATORS).for_each(|validator| net.set(validator, Honest));
    cast_doubt(&net);
    assert!(matches!(follower.next().await, Err(Error::Unavailable { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_running_follower_hands_out_no_block_that_was_just_undone() {
    tick_while_idle();
    let net = three_blocks(&[Lingers; VALIDATORS]);
    let mut follower = net.hasty().follow(Height(1));
    assert_eq!(follower.next().await.unwrap().len(), 1, "the other blocks are still on the open stream");
    (0..VALIDATORS).for_each(|validator| net.set(validator, Honest));
    net.chain.lock().give_up_all();
    assert!(follower.next().await.is_err(), "it hands out a block that was undone");
    assert!(net.client.epochs().newest_recovery().is_some(), "it failed without hearing of the recovery");
}

#[tokio::test(start_paused = true)]
async fn one_validator_within_reach_is_enough_although_it_is_far_away() {
    tick_while_idle();
    let mut conducts = [Distant; VALIDATORS];
    conducts[3] = ProvesLate;
    let client = three_blocks(&conducts).client.with_timeout(Duration::from_secs(5));
    client.block(Height(1)).await.unwrap();
    assert_eq!(client.account(AccountId(0), None).await.unwrap().0, Height(3));
}

#[tokio::test(start_paused = true)]
async fn one_slow_proof_serves_a_whole_run_of_blocks() {
    tick_while_idle();
    let net = three_blocks(&[ProvesLate; VALIDATORS]);
    let mut follower = net.client.follow(Height(1));
    let run = follower.next().await.unwrap();
    assert_eq!(run.iter().map(|(read, _)| read.block.header.height.0).collect::<Vec<_>>(), [1, 2, 3]);
    assert_eq!(follower.next_height(), Height(4));
    let mut resumed = net.client.resume(Height(2), run[0].1.clone());
    assert_eq!(resumed.next().await.unwrap()[0].0.hash, run[1].0.hash);
}

#[tokio::test]
async fn a_client_that_asks_one_validator_takes_no_earlier_proof_from_it() {
    let net = three_blocks(&[RepeatsProof]);
    let client = net.hasty().only(ValidatorId(0));
    client.block(Height(1)).await.unwrap();
    assert!(matches!(client.block(Height(1)).await, Err(Error::Unavailable { .. })));
    assert!(matches!(client.account(AccountId(0), None).await, Err(Error::Wrong { .. })));
}

#[tokio::test]
async fn a_true_proof_of_freshness_makes_no_refusal_true() {
    let mut conducts = [Distant; VALIDATORS];
    conducts[..LIARS_MAX].fill(SettlesAndRefuses(Cause::Expired));
    let net = three_blocks(&conducts);
    let end = net.hasty().submit(&net.payment(5, None), None).await;
    assert!(matches!(end, Err(Error::Unknown { .. })), "{end:?}");
    assert!(net.client.latest_header().await.unwrap().height > Height(3), "the liars have true proofs");
}

#[tokio::test]
async fn the_liars_and_one_that_has_missed_a_recovery_refuse_nothing() {
    for refusal in [Cause::Expired, Cause::Conflict] {
        let mut conducts = [Down; VALIDATORS];
        conducts[..=LIARS_MAX].fill(Refuses(refusal));
        let net = three_blocks(&conducts);
        let end = net.hasty().submit(&net.payment(5, None), None).await;
        assert!(matches!(end, Err(Error::Unknown { .. })), "{end:?}");
    }
}

#[tokio::test]
async fn a_live_quorum_chooses_between_two_unrelated_recoveries() {
    let net = three_blocks(&[]);
    let generation = async || {
        net.hasty().knows_last_recovery(ValidatorId(0)).await.ok();
        net.client.epochs().generation()
    };
    net.chain.lock().give_up_all();
    let first = generation().await;
    net.chain.lock().give_up_from(Height(2));
    (2 * LIARS_MAX..VALIDATORS).for_each(|validator| net.set(validator, MissedRecovery));
    assert_eq!(generation().await, first);
    net.set(VALIDATORS - 1, Honest);
    let second = generation().await;
    assert_eq!(Some(second), net.chain.lock().recovery.as_ref().unwrap().generation_begun());
    assert_ne!(first, second);
}

#[tokio::test]
async fn no_live_quorum_overrules_the_recovery_that_a_checkpoint_holds() {
    let net = three_blocks(&[]);
    net.chain.lock().give_up_all();
    let (mut network, canonical) = (net.client.network().clone(), net.chain.lock().recovery.clone().unwrap());
    network.checkpoint = Some(EpochChain::from_checkpoint(&network.genesis, &[canonical]).unwrap());
    let client = Client::new(network, Options::default()).unwrap();
    let pinned = client.epochs().generation();
    net.chain.lock().give_up_from(Height(2));
    for asker in [&client, &net.client] {
        asker.knows_last_recovery(ValidatorId(0)).await.ok();
    }
    assert_ne!(net.client.epochs().generation(), Generation::first(client.network_id()));
    assert_eq!(client.epochs().generation(), pinned);
}

/// To a client whose clock is slow, a block that was given up looks new.
#[tokio::test]
async fn the_receipt_of_an_earlier_run_needs_the_witnesses_although_its_block_looks_new() {
    let net = Fakes::start(&[]);
    let name = || {
        Some(Name {
            label: "rent".into(),
            cut: Cut::Offsets(vec![Offset { first: 0, total: 1 }]),
            job: [7; 16],
        })
    };
    let first = net.payment(5, name());
    net.chain.lock().order(first).unwrap();
    cast_doubt(&net);
    let end = net.hasty().submit(&net.payment(5, name()), None).await;
    assert!(matches!(end, Err(Error::Unknown { .. })), "{end:?}");
    assert_eq!(net.chain.lock().balance(0), TEST.opening_balance - 5);
}

#[tokio::test]
async fn a_streams_certificates_prove_nothing_once_a_recovery_has_given_their_blocks_up() {
    let net = one_replays_and_the_rest_refuse().await;
    let name = || {
        Some(Name {
            label: "rent".into(),
            cut: Cut::Offsets(vec![Offset { first: 0, total: 1 }]),
            job: [7; 16],
        })
    };
    let undone = net.payment(5, name());
    net.chain.lock().order(undone).unwrap();
    net.chain.lock().give_up_all();
    let end = net.client.submit(&net.payment(5, name()), None).await;
    assert!(end.is_err_and(|error| error.is_refusal(Cause::Expired)));
}

#[tokio::test]
async fn a_follower_that_has_waited_learns_that_its_last_block_was_given_up() {
    let net = three_blocks(&[]);
    let mut follower = net.client.follow(Height(1));
    let header = follower.next().await.unwrap().remove(0).0.block.header;
    follower.confirm(&header).await.unwrap();
    net.chain.lock().give_up_all();
    assert!(matches!(follower.confirm(&header).await, Err(Error::GivenUp { kept_height: Height(0), .. })));
}

#[tokio::test]
async fn a_follower_goes_back_below_the_sealed_blocks_on_which_a_recovery_builds() {
    let net = three_blocks(&[]);
    let (mut follower, mut blocks) = (net.client.follow(Height(1)), Vec::new());
    while blocks.len() < 3 {
        blocks.extend(follower.next().await.unwrap());
    }
    let payment = net.payment(9, None);
    net.chain.lock().order(payment).unwrap();
    net.chain.lock().recover_from_a_sealed_rival();
    let end = follower.confirm(&blocks[2].0.block.header).await;
    assert!(matches!(end, Err(Error::GivenUp { kept_height: Height(2), .. })), "{end:?}");
}

/// How far back a follower is sent that has stored `last` as block 4, if the chain's block 4 is a recovery's.
async fn kept_height(net: &Fakes, last: &str) -> Height {
    match net.client.resume(Height(5), last.parse::<switchyard_client::Bookmark>().unwrap()).next().await {
        Err(Error::GivenUp { kept_height, .. }) => kept_height,
        end => panic!("{end:?}"),
    }
}

fn four_blocks() -> Fakes {
    let net = three_blocks(&[]);
    let payment = net.payment(9, None);
    net.chain.lock().order(payment).unwrap();
    net
}

/// A known issue. The recovery builds on the very block 3 that the follower has read, but no certificate of that is left.
#[tokio::test]
#[should_panic(expected = "it goes back further than it must")]
async fn known_bug_a_follower_goes_back_below_a_sealed_canonical_block() {
    let net = four_blocks();
    let last = net.chain.lock().blocks[3].1.header.hash();
    {
        let chain = &mut *net.chain.lock();
        chain.go_back_to(Height(3));
        let Handoff { header, certificate } = chain.recovery.clone().unwrap();
        chain.blocks[2].0 = Finality::new(vec![chain.blocks[2].1.header.clone(), header], certificate);
    }
    assert_eq!(kept_height(&net, &last.to_string()).await, Height(3), "it goes back further than it must");
}

/// The follower has read a sealed rival of block 3, and the first recovery's block after it. Its bookmark is one of 0.8.0.
#[tokio::test]
async fn an_old_bookmark_keeps_no_sealed_block_that_a_second_rollback_has_undone() {
    let net = four_blocks();
    let certified = net.chain.lock().blocks.clone();
    net.chain.lock().recover_from_a_sealed_rival();
    let first = net.chain.lock().recovery.take().unwrap().header.hash();
    let stored = format!("{first}{:016x}{:.16}", 4_u64.swap_bytes(), first.to_string());
    net.chain.lock().blocks = certified;
    net.chain.lock().go_back_to(Height(3));
    assert_eq!(kept_height(&net, &stored).await, Height(0), "the rival's credits stay");
}

fn eight_blocks() -> Fakes {
    let net = four_blocks();
    for amount in 10..14 {
        let payment = net.payment(amount, None);
        net.chain.lock().order(payment).unwrap();
    }
    net
}

/// In text, as a new client gives it.
async fn stored(net: &Fakes, height: u64) -> String {
    let client = Client::new(net.client.network().clone(), Options::default()).unwrap();
    client.bookmark(Height(height)).await.unwrap().to_string()
}

/// The height that a follower goes on after, which has stored that it read the block at `height` last.
async fn goes_on_after(net: &Fakes, height: u64, stored: &str) -> u64 {
    let client = Client::new(net.client.network().clone(), Options::default()).unwrap();
    client.latest_header().await.unwrap();
    let follower = client.resume(Height(height + 1), stored.parse::<switchyard_client::Bookmark>().unwrap());
    let read = Header { height: Height(height), ..client.network().genesis.header() };
    match follower.confirm(&read).await {
        Ok(()) => height,
        Err(Error::GivenUp { kept_height, kept_block, .. }) => {
            assert_eq!(kept_block, client.bookmark(kept_height).await.unwrap());
            kept_height.0
        }
        Err(error) => panic!("{error:?}"),
    }
}

/// Blocks 3 and 4 are canonical, and the lost chain has certified rivals of 5 and 6.
#[tokio::test]
async fn a_rollback_tells_each_bookmark_whether_its_block_is_canonical() {
    let (net, mut bookmarks) = (eight_blocks(), Vec::new());
    for height in 1..=8 {
        bookmarks.push((height, stored(&net, height).await));
    }
    net.chain.lock().lose(2, 5, 6);
    for ((height, stored), kept) in bookmarks.into_iter().zip([1, 2, 3, 4, 2, 2, 2, 2]) {
        assert_eq!(goes_on_after(&net, height, &stored).await, kept, "from block {height}");
    }
}

/// The rollback's list proves the block to this client, but the receipt that it would save does not hold the rollback's handoff.
#[tokio::test]
async fn no_validator_passes_off_a_listed_block_without_its_signatures() {
    let net = eight_blocks();
    net.chain.lock().lose(2, 5, 6);
    let read = async || {
        let client = Client::new(net.client.network().clone(), Options::default()).unwrap();
        client.latest_header().await.unwrap();
        client.with_timeout(std::time::Duration::from_secs(3)).header(Height(2)).await
    };
    read().await.unwrap();
    net.chain.lock().blocks[1].0.certificate.signatures.clear();
    assert!(read().await.is_err(), "it takes a proof that nobody can check offline");
}

/// The first rollback has built on sealed rivals of blocks 4 and 5. The second knows nothing of it, and keeps certified blocks.
#[tokio::test]
async fn a_stored_bookmark_goes_back_below_the_sealed_blocks_of_a_rollback_that_a_second_has_undone() {
    for second_base in 3..=7 {
        let (net, mut bookmarks) = (eight_blocks(), Vec::new());
        let certified = net.chain.lock().blocks.clone();
        net.chain.lock().lose(3, 4, 5);
        for height in 4..=6 {
            bookmarks.push((height, stored(&net, height).await));
        }
        net.chain.lock().blocks = certified;
        net.chain.lock().lose(second_base, second_base + 2, second_base);
        for (height, stored) in bookmarks {
            assert_eq!(goes_on_after(&net, height, &stored).await, 3, "from {height}, under {second_base}");
        }
    }
}

#[tokio::test]
async fn a_stored_bookmark_keeps_the_sealed_blocks_that_a_second_rollback_keeps_too() {
    let net = eight_blocks();
    let certified = net.chain.lock().blocks.clone();
    net.chain.lock().lose(3, 7, 5);
    let stored = stored(&net, 6).await;
    net.chain.lock().blocks = certified;
    net.chain.lock().lose(7, 9, 7);
    assert_eq!(goes_on_after(&net, 6, &stored).await, 5);
}

#[tokio::test]
async fn a_receipt_that_was_held_back_through_a_long_call_needs_the_witnesses() {
    let mut conducts = [Down; VALIDATORS];
    conducts[0] = HoldsBack;
    let net = Fakes::start(&conducts);
    let end = net.client.with_timeout(Duration::from_secs(7)).submit(&net.payment(5, None), None).await;
    assert!(matches!(end, Err(Error::Unknown { .. })), "{end:?}");
}

#[tokio::test]
async fn the_liars_and_all_that_can_have_missed_a_recovery_do_not_show_that_a_block_is_canonical() {
    let net = three_blocks(&[]);
    (2 * LIARS_MAX..VALIDATORS).for_each(|sealer| net.set(sealer, Down));
    assert!(matches!(net.hasty().block(Height(1)).await, Err(Error::Unavailable { .. })));
    net.set(VALIDATORS - 1, Honest);
    net.client.block(Height(1)).await.unwrap();
}

#[tokio::test]
async fn under_raft_all_but_a_majority_can_have_missed_a_recovery() {
    let sealers = VALIDATORS / 2 + 1;
    let net = Fakes::on(Chain::under(FormatVersion::V3, "raft", FaultModel::Crash), &vec![Down; sealers]);
    let payment = net.payment(1, None);
    net.chain.lock().order(payment).unwrap();
    assert!(matches!(net.hasty().block(Height(1)).await, Err(Error::Unavailable { .. })));
    net.set(0, Honest);
    net.client.block(Height(1)).await.unwrap();
}

#[tokio::test]
async fn no_call_rests_on_what_the_witnesses_said_before_it_began() {
    let net = three_blocks(&[]);
    let (_, Block { entries, .. }) = net.chain.lock().blocks[0].clone();
    let (paid, client) = (&entries[0].submission, net.hasty());
    let mut follower = net.client.follow(Height(1));
    let header = follower.next().await.unwrap().remove(0).0.block.header;
    cast_doubt(&net);
    let lookup = Lookup::Id(paid.content.id);
    let ends = join_all([
        client.block(Height(1)).map(|end| end.is_ok()).boxed_local(),
        client.receipt(paid.content.scope(), &lookup).map(|end| end.is_ok()).boxed_local(),
        client.follow(Height(1)).next().map(|end| end.is_ok()).boxed_local(),
    ])
    .await;
    assert_eq!(ends, [false; 3]);
    net.chain.lock().give_up_all();
    assert!(matches!(follower.confirm(&header).await, Err(Error::GivenUp { .. })));
}

#[tokio::test]
async fn only_the_first_sending_by_its_signer_spares_a_submission_the_witnesses() {
    let net = one_replays_and_the_rest_refuse().await;
    let other = Client::new(net.client.network().clone(), Options::default()).unwrap();
    let payment = net.payment(5, None);
    net.chain.lock().order(payment.clone()).unwrap();
    net.client.only(ValidatorId(0)).submit(&payment, None).await.unwrap();
    net.chain.lock().give_up_all();
    for client in [&net.client, &other] {
        let end = client.submit(&payment, None).await;
        assert!(end.as_ref().is_err_and(|error| error.is_refusal(Cause::Expired)), "{end:?}");
    }
}

#[tokio::test]
async fn the_liars_and_one_that_has_missed_a_recovery_give_no_old_balance() {
    // These still tell of the recovery.
    let mut conducts = [Down; VALIDATORS];
    conducts[..=LIARS_MAX].fill(MissedRecovery);
    let net = three_blocks(&conducts);
    net.chain.lock().give_up_all();
    let read = || net.client.account(AccountId(0), Some(Height(1)));
    assert!(matches!(read().await, Err(Error::Behind { .. })));
    (LIARS_MAX + 1..VALIDATORS).for_each(|honest| net.set(honest, Honest));
    net.let_all_attest();
    assert_eq!(read().await.unwrap().1.balance, TEST.opening_balance - 10);
}

#[tokio::test(start_paused = true)]
async fn a_payment_that_a_recovery_keeps_is_no_repeat_to_the_call_that_made_it() {
    tick_while_idle();
    let net = Fakes::start(&[HoldsBack; VALIDATORS]);
    let rent = Transfer { from: AccountId(0), to: AccountId(1), amount: 5, reference: String::new() };
    let job = Job::new("rent", [Line::from(rent)]);
    let recover = async {
        while net.chain.lock().blocks.is_empty() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let lost = net.payment(1, None);
        let height = net.chain.lock().order(lost).unwrap();
        net.chain.lock().give_up_from(height);
        net.client.block(Height(1)).await.unwrap();
        (0..VALIDATORS).for_each(|validator| net.set(validator, Replays));
    };
    let (paid, ()) = tokio::join!(net.client.pay(&TEST, &job), recover);
    assert!(net.client.epochs().newest_recovery().is_some());
    assert!(!paid.unwrap().is_repeat());
}

/// No honest validator answers a submission, so only shared questions can end these. The liars call all of them pending.
/// After the recovery, all validators are `behind` for so long.
async fn learn_what_a_recovery_has_expired(name: fn(u32) -> Option<Name>, behind: Duration) {
    tick_while_idle();
    let net = Fakes::start(&[Stalled; VALIDATORS]);
    let kept = net.payment(1, None);
    let others = Vec::from_iter((0..300).map(|line| net.payment(1, name(line))));
    let recover = async {
        while net.received().iter().sum::<usize>() <= others.len() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let lost = net.payment(1, None);
        let [_, height] = [kept.clone(), lost].map(|payment| net.chain.lock().order(payment).unwrap());
        net.chain.lock().give_up_from(height);
        let stall =
            |validator| net.set(validator, if validator < LIARS_MAX { StallsAndOmits } else { Stalled });
        (0..VALIDATORS).for_each(stall);
        net.client.block(Height(1)).await.unwrap();
        if !behind.is_zero() {
            (0..VALIDATORS).for_each(|validator| net.set(validator, Refuses(Cause::Behind)));
            tokio::time::sleep(behind).await;
            (0..VALIDATORS).for_each(stall);
        }
    };
    let client = net.client.with_timeout(Duration::from_secs(10));
    let submit = |payment| client.submit(payment, None);
    let (kept, others, ()) = tokio::join!(submit(&kept), join_all(others.iter().map(submit)), recover);
    assert!(matches!(kept, Err(Error::Unknown { .. })), "{kept:?}");
    assert!(
        others.into_iter().all(|answer| answer.unwrap_err().is_refusal(Cause::Expired)),
        "each needs calls of its own"
    );
}

#[tokio::test(start_paused = true)]
async fn payments_in_flight_learn_together_that_a_recovery_has_expired_them_but_not_one_that_it_has_kept() {
    learn_what_a_recovery_has_expired(|_| None, Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn they_still_learn_it_together_if_the_witnesses_cannot_tell_for_a_while() {
    learn_what_a_recovery_has_expired(|_| None, Duration::from_secs(7)).await;
}

#[tokio::test(start_paused = true)]
async fn named_payments_learn_that_together_too() {
    learn_what_a_recovery_has_expired(crate::submissions::name, Duration::ZERO).await;
    learn_what_a_recovery_has_expired(invoice, Duration::ZERO).await;
}

fn invoice(number: u32) -> Option<Name> {
    let cut = Cut::Offsets(vec![Offset { first: 0, total: 1 }]);
    Some(Name { label: format!("invoice-{number}"), job: [7; 16], cut })
}

#[tokio::test(start_paused = true)]
async fn many_names_take_few_calls_and_one_that_another_id_has_paid_is_not_called_expired() {
    tick_while_idle();
    let net = Fakes::start(&[Stalled; VALIDATORS]);
    let payments = Vec::from_iter((0..1000).map(|number| net.payment(1, invoice(number))));
    let recover = async {
        while net.received().iter().sum::<usize>() < payments.len() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let ordered = [net.payment(1, invoice(0)), net.payment(1, None)];
        let [_, lost] = ordered.map(|payment| net.chain.lock().order(payment).unwrap());
        net.chain.lock().give_up_from(lost);
        net.client.block(Height(1)).await.unwrap();
    };
    let client = net.client.with_timeout(Duration::from_secs(10));
    let (answers, ()) = tokio::join!(join_all(payments.iter().map(|its| client.submit(its, None))), recover);
    assert!(matches!(answers[0], Err(Error::Unknown { .. })), "{:?}", answers[0]);
    assert!(answers.into_iter().skip(1).all(|answer| answer.unwrap_err().is_refusal(Cause::Expired)));
    assert!(net.reads_max() <= payments.len() / 10, "a validator had {} reads", net.reads_max());
}

#[tokio::test(start_paused = true)]
async fn a_payment_that_a_recovery_has_kept_is_not_called_unsent_if_the_line_then_fails() {
    tick_while_idle();
    let net = Fakes::start(&[Stalled; VALIDATORS]);
    let (mut network, mut line) = (net.client.network().clone(), JoinSet::new());
    for validator in &mut network.validators {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let api = std::mem::replace(&mut validator.api, listener.local_addr().unwrap().to_string());
        line.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((mut near, _)) = listener.accept().await {
                let mut far = TcpStream::connect(&api).await.unwrap();
                [&near, &far].iter().for_each(|end| end.set_nodelay(true).unwrap());
                connections.spawn(async move { copy_bidirectional(&mut near, &mut far).await });
            }
        });
    }
    let client = Client::new(network, Options::default()).unwrap().with_timeout(Duration::from_secs(5));
    // One of them may send a copy to a suspect, which counts as sent in any case.
    let kept = [(); 4].map(|()| net.payment(1, None));
    let recover = async {
        while net.received().iter().sum::<usize>() < kept.len() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let order = |payment: &Submission| net.chain.lock().order(payment.clone()).unwrap();
        kept.iter().for_each(|payment| _ = order(payment));
        let lost = order(&net.payment(1, None));
        net.chain.lock().give_up_from(lost);
        client.block(Height(1)).await.unwrap();
        line.shutdown().await;
    };
    let (answers, ()) =
        tokio::join!(join_all(kept.iter().map(|payment| client.submit(payment, None))), recover);
    assert!(client.epochs().newest_recovery().is_some());
    assert!(answers.iter().all(|answer| matches!(answer, Err(Error::Unknown { .. }))), "{answers:?}");
}
