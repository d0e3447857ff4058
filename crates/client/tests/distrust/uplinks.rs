//! A liar's junk comes as fast as a slow uplink's bytes would. Its stream of submissions keeps the connection busy.

use std::sync::Arc;
use std::time::Duration;

use switchyard_api::{READ_ACCOUNTS_MAX, Submissions};
use switchyard_client::{Cause, Client, Error, Holder, Options, Proofs};
use switchyard_types::*;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::clock::tick_while_idle;
use crate::fake::Conduct::{self, *};
use crate::fake::Fakes;
use crate::ledger::{TEST, VALIDATORS};
use crate::reads::three_blocks;

const TIMEOUT: Duration = Duration::from_secs(1);
/// Beyond a call's timeout. The junk would be good for 30 s at least.
const SLACK: Duration = Duration::from_millis(100);

fn babbling_among(honest: Conduct) -> Fakes {
    let mut conducts = [honest; VALIDATORS];
    conducts[0] = Babbles;
    three_blocks(&conducts)
}

async fn assert_calls_end(honest: Conduct) {
    let waits = |attempts: u32| (TIMEOUT + SLACK) * attempts;
    let net = babbling_among(honest);
    let (client, parts) = (net.client.with_timeout(TIMEOUT), [net.payment(1, None)]);
    let ends = tokio::join!(
        timeout(waits(1), client.submit_in_order(&parts, None, drop)),
        timeout(waits(1), client.block(Height(1))),
        // It tries again if the first attempt has not outlasted the timeout.
        timeout(waits(2), client.movements(Holder::Account(AccountId(0)), Height(1)..=Height(3), |_| {})),
    );
    assert!(matches!(ends, (Ok(Err(Error::Unknown { .. })), Ok(Err(_)), Ok(Err(_)))), "{honest:?}: {ends:?}");
}

#[tokio::test(start_paused = true)]
async fn junk_at_the_rate_of_a_slow_uplink_prolongs_no_wait() {
    tick_while_idle();
    let honest = [Down, Frozen, Refuses(Cause::Busy), Refuses(Cause::Behind)];
    futures_util::future::join_all(honest.map(assert_calls_end)).await;
}

#[tokio::test(start_paused = true)]
async fn nor_does_it_once_the_honest_have_pruned_the_block_or_in_a_survey() {
    tick_while_idle();
    let net = babbling_among(Lacks(1));
    let options = Options { timeout: Duration::from_secs(3), ..Options::default() };
    let client = Client::new(net.client.network().clone(), options).unwrap();
    let (liar, parts) = (client.only(ValidatorId(0)), [net.payment(1, None)]);
    let reads =
        async { tokio::join!(client.block(Height(1)), client.header_held_by(ValidatorId(0), Height(1))) };
    tokio::select! {
        ends = timeout(Duration::from_secs(3) + SLACK, reads) => assert!(matches!(ends, Ok((Err(_), Err(_)))), "{ends:?}"),
        end = liar.submit_in_order(&parts, None, drop) => panic!("a validator that the user has chosen is waited for: {end:?}"),
    }
}

/// Waits for `call` while validator 0's junk arrives on the connection of `client`, as a reply that keeps coming would.
async fn amid_junk<T>(client: &Client, call: impl Future<Output = T>) -> T {
    let (mut api, nothing) =
        (client.api(ValidatorId(0)).unwrap(), futures_util::stream::pending::<Submissions>());
    let mut junk = api.submit_stream(nothing).await.unwrap().into_inner();
    tokio::select! {
        end = call => end,
        () = async { while junk.message().await.unwrap().is_some() {} } => panic!("the junk has ended"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_read_does_not_wait_for_a_reply_that_keeps_coming() {
    tick_while_idle();
    let net = babbling_among(Honest);
    let client = net.client.with_timeout(Duration::from_secs(600));
    let read = timeout(Duration::from_secs(5), amid_junk(&client, client.account(AccountId(0), None))).await;
    assert_eq!(read.expect("the liar holds the read up").unwrap().1.balance, TEST.opening_balance - 30);
    assert!(net.reads_of(0) > 0);
}

#[tokio::test(start_paused = true)]
async fn a_liar_that_drips_the_founding_accounts_is_left() {
    tick_while_idle();
    let net = Fakes::start(&[DripsPages]);
    let client = net.client.starting_at(ValidatorId(0)).unwrap().with_timeout(Duration::from_secs(4));
    // A test network has no short genesis, so this is the read that `whole_genesis` would make.
    let ids = vec![AccountId(0); 100 * READ_ACCOUNTS_MAX];
    let read = amid_junk(&client.for_bulk(), client.accounts(&ids, Some(Height(0)), Proofs::Skipped)).await;
    assert_eq!(read.unwrap().accounts.len(), ids.len());
    assert!((1..90).contains(&net.reads_of(0)), "the liar has dripped {} pages", net.reads_of(0));
}

/// A firewall before `address`. Once `forget` is notified, the bytes of the connections that it has vanish.
async fn firewall(address: String, forget: Arc<Notify>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (mut far, forget) = (TcpStream::connect(&address).await.unwrap(), forget.clone());
            [&near, &far].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = forget.notified() => std::future::pending().await,
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
                }
            });
        }
    });
    own
}

#[tokio::test(start_paused = true)]
async fn a_long_read_outlives_a_connection_that_a_firewall_has_forgotten() {
    tick_while_idle();
    let (net, forget) = (three_blocks(&[Honest; VALIDATORS]), Arc::new(Notify::new()));
    let mut network = net.client.network().clone();
    network.validators[0].api = firewall(network.validators[0].api.clone(), forget.clone()).await;
    let client = Client::new(network, Options::default()).unwrap().only(ValidatorId(0));
    client.block(Height(1)).await.unwrap();
    forget.notify_waiters();
    // A client with one validator reports a broken connection to its caller, who asks again, as a follower does.
    let read = async { client.block(Height(2)).await.or(client.block(Height(2)).await) };
    timeout(Options::default().timeout, read).await.expect("the dead connection was kept").unwrap();
}
