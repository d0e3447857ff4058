//! Feeds and reads of history that get no block, or get one from too few.

use std::time::Duration;

use switchyard_client::{Cause, Client, Error, Holder, Options};
use switchyard_types::*;

use crate::clock::tick_while_idle;
use crate::fake::Conduct::*;
use crate::ledger::{LIARS_MAX, VALIDATORS};
use crate::reads::three_blocks;

const HOLDERS: [Holder; 2] = [Holder::Account(AccountId(1)), Holder::Member(ValidatorId(1))];

#[tokio::test]
async fn a_feed_with_nothing_to_read_still_says_that_its_last_block_was_given_up() {
    for holder in HOLDERS {
        let net = three_blocks(&[]);
        let (kept, lost) =
            (net.client.bookmark(Height(1)).await.unwrap(), net.client.bookmark(Height(3)).await.unwrap());
        let poll = async |from, last| {
            net.client.feed(holder, Height(from), Some(Height(1)), Some(last)).await?.next().await
        };
        assert!(poll(4, lost.clone()).await.unwrap().is_none());
        net.chain.lock().go_back_to(Height(1));
        let end = poll(4, lost).await;
        assert!(
            matches!(&end, Err(Error::GivenUp { kept_height: Height(1), kept_block, .. }) if *kept_block == kept),
            "{end:?}"
        );
        assert!(poll(2, kept).await.unwrap().is_none());
    }
}

#[tokio::test]
async fn a_source_that_has_caught_up_by_one_long_commit_does_not_lower_the_kept_height() {
    for holder in HOLDERS {
        let net = three_blocks(&[CaughtUp; VALIDATORS - 1]);
        let lost = net.client.bookmark(Height(3)).await.unwrap();
        net.chain.lock().go_back_to(Height(2));
        let client = net.client.starting_at(ValidatorId(0)).unwrap();
        let end = client.feed(holder, Height(4), Some(Height(1)), Some(lost)).await.unwrap().next().await;
        assert!(matches!(&end, Err(Error::GivenUp { kept_height: Height(2), .. })), "{end:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_quiet_feed_waits_only_while_the_network_is_proved_idle() {
    tick_while_idle();
    for holder in HOLDERS {
        let net = three_blocks(&[FeignsIdleness; VALIDATORS]);
        let client = net.client.with_timeout(Duration::from_secs(3));
        let mut feed = client.feed(holder, Height(4), None, None).await.unwrap();
        assert!(tokio::time::timeout(Duration::from_secs(7), feed.next()).await.is_err());
        (1..VALIDATORS).for_each(|peer| net.set(peer, Down));
        let end = tokio::time::timeout(Duration::from_secs(20), feed.next()).await;
        assert!(end.expect("it takes a validator that is cut off for an idle network").is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn a_quiet_feed_outlasts_a_stall_that_is_shorter_than_its_timeout() {
    tick_while_idle();
    let outlasts = async |holder| {
        let net = three_blocks(&[FeignsIdleness; VALIDATORS]);
        let client = net.client.with_timeout(Duration::from_secs(20));
        let mut feed = client.feed(holder, Height(4), None, None).await.unwrap();
        let mut next = Box::pin(feed.next());
        assert!(tokio::time::timeout(Duration::from_secs(4), &mut next).await.is_err());
        (0..VALIDATORS).for_each(|peer| net.set(peer, Refuses(Cause::Behind)));
        tokio::time::timeout(Duration::from_secs(18), next).await.is_err()
    };
    assert_eq!(tokio::join!(outlasts(HOLDERS[0]), outlasts(HOLDERS[1])), (true, true));
}

#[tokio::test(start_paused = true)]
async fn a_feed_outlasts_any_stall_of_which_too_many_tell_for_the_rest_to_be_a_quorum() {
    tick_while_idle();
    let waits = async |holder, stalled| {
        let net = three_blocks(&[FeignsIdleness; VALIDATORS]);
        let client = net.client.with_timeout(Duration::from_secs(2));
        let mut feed = client.feed(holder, Height(4), None, None).await.unwrap();
        (0..VALIDATORS).for_each(|peer| net.set(peer, if peer < stalled { LacksQuorum } else { Down }));
        tokio::time::timeout(Duration::from_secs(20), feed.next()).await.is_err()
    };
    let cases = HOLDERS
        .into_iter()
        .flat_map(|holder| [LIARS_MAX, LIARS_MAX + 1].map(|stalled| waits(holder, stalled)));
    assert_eq!(futures_util::future::join_all(cases).await, [false, true, false, true]);
}

/// Validators stop telling of a stall a moment before they serve reads again.
#[tokio::test(start_paused = true)]
async fn a_feed_has_a_whole_timeout_left_when_a_stall_ends() {
    tick_while_idle();
    let timeout = Duration::from_secs(2);
    let lasts = async |holder, stall: Duration| {
        let net = three_blocks(&[FeignsIdleness; VALIDATORS]);
        let mut feed = net.client.with_timeout(timeout).feed(holder, Height(4), None, None).await.unwrap();
        let mut next = std::pin::pin!(feed.next());
        (0..VALIDATORS).for_each(|peer| net.set(peer, LacksQuorum));
        assert!(tokio::time::timeout(stall, &mut next).await.is_err());
        (0..VALIDATORS).for_each(|peer| net.set(peer, Refuses(Cause::Behind)));
        let early = tokio::time::timeout(timeout, &mut next).await;
        assert!(early.is_err(), "it has ended within its timeout after a stall of {stall:?}");
        assert!(matches!(tokio::time::timeout(timeout * 15, next).await, Ok(Err(_))), "it never ends");
    };
    let stalls = || (0..4).map(|quarter| timeout * 4 + timeout * quarter / 4);
    let cases = HOLDERS.into_iter().flat_map(|holder| stalls().map(move |stall| (holder, stall)));
    futures_util::future::join_all(cases.map(|(holder, stall)| lasts(holder, stall))).await;
}

#[tokio::test]
async fn an_accounts_feed_reads_a_block_that_only_one_validator_holds() {
    let net = three_blocks(&[Lacks(2); VALIDATORS - 1]);
    let mut feed = net.client.feed(HOLDERS[0], Height(1), Some(Height(3)), None).await.unwrap();
    let mut heights = Vec::new();
    while let Some(blocks) = feed.next().await.unwrap() {
        heights.extend(blocks.iter().flat_map(|block| &block.rows).map(|row| row.height.0));
    }
    assert_eq!(heights, [1, 2, 3]);
}

#[tokio::test]
async fn the_one_validator_within_reach_carries_a_block_that_it_has_pruned() {
    let net = three_blocks(&[Lacks(2)]);
    // Its port is taken, and refuses connections.
    let wall = tokio::net::TcpSocket::new_v4().unwrap();
    wall.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let mut network = net.client.network().clone();
    network.validators[1..].iter_mut().for_each(|its| its.api = wall.local_addr().unwrap().to_string());
    Client::new(network, Options::default()).unwrap().block(Height(2)).await.unwrap();
}

#[tokio::test]
async fn a_read_that_all_turn_away_does_not_blame_the_clients_line() {
    let net = three_blocks(&[Down; VALIDATORS]);
    let error = net.client.block(Height(2)).await.unwrap_err().to_string();
    assert!(!error.contains("Mbit/s"), "{error}");
}

/// A known issue. The client hears just what it would if it were cut off with two liars, while the others went on.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the feed has stopped")]
async fn known_bug_a_feed_stops_in_a_stall_of_which_few_can_tell() {
    tick_while_idle();
    let net = three_blocks(&[FeignsIdleness; VALIDATORS]);
    let client = net.client.with_timeout(Duration::from_secs(2));
    let mut feed = client.feed(HOLDERS[0], Height(4), None, None).await.unwrap();
    (0..VALIDATORS).for_each(|peer| net.set(peer, if peer < LIARS_MAX { LacksQuorum } else { Down }));
    let end = tokio::time::timeout(Duration::from_secs(20), feed.next()).await;
    assert!(!matches!(end, Ok(Err(_))), "the feed has stopped");
}
