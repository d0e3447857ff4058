//! Where a busy client's load goes when its validator fails it.

use std::time::Duration;

use futures_util::future::join_all;
use switchyard_client::{Cause, Client, Proofs, Sent};
use switchyard_types::*;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::clock::tick_while_idle;
use crate::fake::Conduct::*;
use crate::fake::Fakes;
use crate::ledger::VALIDATORS;

/// Validators 0, 3 and 5 are near, and both clients have been busy enough to know that.
async fn busy_member() -> (Fakes, [Client; 2]) {
    let net = Fakes::start(&[]);
    [1, 2, 4, 6].into_iter().for_each(|far| net.move_away(far, Duration::from_millis(60)));
    let clients = [net.client.clone(), net.client.separate().unwrap()];
    for client in &clients {
        assert_eq!(receipts(&net, client, 300).await[0], 300);
    }
    sleep(Duration::from_millis(400)).await;
    (net, clients)
}

/// How many of so many payments, all sent at once, each validator has confirmed.
async fn receipts(net: &Fakes, client: &Client, count: usize) -> [usize; VALIDATORS] {
    let pay = async |_| {
        let payment = net.payment(0, None);
        client.declare_unsent(payment.content.id);
        client.submit(&payment, None).await.unwrap().validator
    };
    let mut counts = [0; VALIDATORS];
    join_all((0..count).map(pay)).await.iter().for_each(|validator| counts[validator.index()] += 1);
    counts
}

#[tokio::test(start_paused = true)]
async fn all_of_a_members_clients_move_to_the_same_near_failover_validator_and_send_one_copy_each() {
    tick_while_idle();
    for conduct in [Down, Refuses(Cause::Behind), Refuses(Cause::Busy)] {
        let (net, clients) = busy_member().await;
        net.set(0, conduct);
        for client in &clients {
            assert_eq!(receipts(&net, client, 100).await[3], 100, "{conduct:?}");
        }
        assert_eq!(net.received()[1..], [0, 0, 200, 0, 0, 0], "{conduct:?}");
        net.set(3, Down);
        assert_eq!(receipts(&net, &clients[0], 100).await[5], 100, "{conduct:?}");
        net.set(5, Down);
        assert!(receipts(&net, &clients[0], 100).await.contains(&100), "{conduct:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn reads_move_to_the_near_validators() {
    tick_while_idle();
    let (net, [client, _]) = busy_member().await;
    let far_reads = || [1, 2, 4, 6].map(|far| net.reads_of(far));
    client.latest_accounts(&[AccountId(0)]).await.unwrap();
    let before = far_reads();
    net.set(0, Down);
    for _ in 0..20 {
        client.latest_accounts(&[AccountId(0)]).await.unwrap();
    }
    assert_eq!(far_reads(), before);
}

#[tokio::test(start_paused = true)]
async fn the_load_returns_only_to_a_validator_that_has_stayed_well() {
    tick_while_idle();
    let net = Fakes::start(&[]);
    let taken_within = async |conduct, millis| {
        net.set(0, conduct);
        let (end, mut taken) = (Instant::now() + Duration::from_millis(millis), 0);
        while Instant::now() < end {
            taken += receipts(&net, &net.client, 1).await[0];
            sleep(Duration::from_millis(20)).await;
        }
        taken
    };
    for _ in 0..3 {
        assert_eq!(
            [taken_within(Refuses(Cause::Behind), 300).await, taken_within(Honest, 600).await],
            [0, 0]
        );
    }
    assert!(taken_within(Honest, 1_000).await > 0);
}

#[tokio::test(start_paused = true)]
async fn a_failover_validator_that_answers_just_in_time_or_takes_nothing_is_replaced() {
    tick_while_idle();
    for (conduct, millis) in [(Honest, 200), (Refuses(Cause::Busy), 200), (Stalled, 0)] {
        let net = Fakes::start(&[Down, conduct]);
        net.move_away(1, Duration::from_millis(millis));
        let end = Instant::now() + Duration::from_secs(3);
        while Instant::now() < end {
            receipts(&net, &net.client, 1).await;
            sleep(Duration::from_millis(20)).await;
        }
        let before = net.received()[1];
        receipts(&net, &net.client, 100).await;
        assert!(before > 0 && net.received()[1] <= before + 1, "{conduct:?}: {:?}", net.received());
    }
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_calls_itself_slow_loses_only_the_clients_that_have_a_near_failover_validator() {
    tick_while_idle();
    let (net, [client, _]) = busy_member().await;
    let light = client.separate().unwrap();
    net.set(0, CallsItselfSlow);
    assert_eq!(receipts(&net, &client, 1).await[0], 1);
    for _ in 0..20 {
        assert_eq!([receipts(&net, &client, 1).await[3], receipts(&net, &light, 1).await[0]], [1, 1]);
        sleep(Duration::from_millis(100)).await;
    }
}

/// Who has confirmed each of so many rounds of payments, which begin a tenth of a second apart.
async fn rounds(net: &Fakes, client: &Client, count: u32) -> Vec<[usize; VALIDATORS]> {
    let round = async |number| {
        sleep(Duration::from_millis(100) * number).await;
        receipts(net, client, 20).await
    };
    join_all((0..count).map(round)).await
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_trails_the_chain_soon_loses_writes_and_reads_and_gets_them_back() {
    tick_while_idle();
    let (net, [client, _]) = busy_member().await;
    net.set(0, Trails);
    net.move_away(0, Duration::from_millis(95));
    let taken = rounds(&net, &client, 12).await;
    assert!(taken[10..].iter().all(|round| round[3] + round[5] == 20), "{taken:?}");
    assert_eq!(Sent { probes: 0, ..client.sent() }, Sent { first: 300 + 12 * 20, ..Sent::default() });
    let proofs = net.proofs();
    client.latest_balance(AccountId(0), Proofs::Skipped).await.unwrap();
    assert!(net.proofs() > proofs, "a failover validator must prove it");
    net.set(0, Honest);
    assert_eq!(rounds(&net, &client, 50).await[49][0], 20);
}

#[tokio::test(start_paused = true)]
async fn a_rival_that_only_claims_to_be_ahead_draws_no_load() {
    tick_while_idle();
    let (net, [client, _]) = busy_member().await;
    [3, 5].into_iter().for_each(|liar| net.set(liar, Boasts));
    net.move_away(0, Duration::from_millis(95));
    let before = net.reads_of(3);
    assert!(rounds(&net, &client, 30).await.iter().all(|round| round[0] == 20));
    assert!(net.reads_of(3) > before, "it was never asked");
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_reads_is_served_whole_by_a_fixed_number_of_full_requests() {
    const READS: usize = 40_000;
    tick_while_idle();
    let (net, [client, _]) = busy_member().await;
    (0..VALIDATORS).for_each(|one| net.set(one, Slow));
    let (client, before) = (client.starting_at(ValidatorId(0)).unwrap(), net.reads_of(0));
    let mut reads = JoinSet::new();
    for client in std::iter::repeat_n(client, READS) {
        reads.spawn(async move { client.latest_account(AccountId(0), Proofs::Skipped).await });
    }
    // Each request takes a second. The client may also be looking for a recovery.
    sleep(Duration::from_millis(900)).await;
    assert!((16..20).contains(&(net.reads_of(0) - before)), "{}", net.reads_of(0) - before);
    assert!(reads.join_all().await.iter().all(Result::is_ok));
    assert!(net.reads_of(0) - before < READS / 256, "{}", net.reads_of(0) - before);
}

#[tokio::test(start_paused = true)]
async fn a_validator_that_is_about_to_stop_loses_the_load_at_once_and_nothing_is_copied() {
    tick_while_idle();
    let (net, [client, _]) = busy_member().await;
    net.set(0, Drains);
    assert_eq!([receipts(&net, &client, 1).await[0], receipts(&net, &client, 100).await[3]], [1, 100]);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(receipts(&net, &client, 100).await[3], 100);
    assert_eq!(client.sent(), Sent { first: 300 + 201, ..Sent::default() });
}

/// Makes 50 small reads a second, for two seconds, and all must succeed.
async fn read_little(client: &Client) {
    let read = async |number| {
        sleep(Duration::from_millis(20) * number).await;
        client.latest_accounts(&[AccountId(number % 7), AccountId(7)]).await.unwrap();
    };
    join_all((0..100).map(read)).await;
}

#[tokio::test(start_paused = true)]
async fn a_client_that_reads_little_is_not_refused_while_every_validator_sounds_late() {
    tick_while_idle();
    let (net, [client, _]) = busy_member().await;
    (0..VALIDATORS).for_each(|one| net.move_away(one, Duration::from_millis(200)));
    read_little(&client).await;
}

#[tokio::test(start_paused = true)]
async fn a_few_newer_reads_displace_none_of_a_burst() {
    tick_while_idle();
    let (_net, [client, _]) = busy_member().await;
    let ids = Vec::from_iter((0..200).map(AccountId));
    let burst = join_all((0..40).map(|_| client.latest_accounts(&ids)));
    for read in tokio::join!(burst, read_little(&client)).0 {
        let answer = read.expect_err("the network has fewer accounts");
        assert!(answer.is_refusal(Cause::NotFound), "{answer}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_burst_of_reads_is_passed_on_only_a_few_requests_at_a_time() {
    tick_while_idle();
    let (net, [client, _]) = busy_member().await;
    let others = 1..VALIDATORS;
    others.clone().for_each(|one| net.set(one, Slow));
    net.set(0, Refuses(Cause::Busy));
    let passed_on = || others.clone().map(|one| net.reads_of(one)).sum::<usize>();
    let (client, before, ids) =
        (client.starting_at(ValidatorId(0)).unwrap(), passed_on(), [AccountId(0); 500]);
    let count = async {
        sleep(Duration::from_millis(200)).await;
        passed_on() - before
    };
    let (reads, passed_on) = tokio::join!(join_all((0..200).map(|_| client.latest_accounts(&ids))), count);
    assert!((16..20).contains(&passed_on), "{passed_on}");
    assert!(reads.iter().all(Result::is_ok));
}

/// A known issue.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "reads spill over")]
async fn a_flood_of_reads_that_a_validator_has_no_room_for_spills_over_only_in_part_until_it_has_waited() {
    tick_while_idle();
    let (net, [client, _]) = busy_member().await;
    let client = client.starting_at(ValidatorId(0)).unwrap().with_timeout(Duration::from_secs(1));
    net.set(0, Refuses(Cause::Busy));
    let ids = [AccountId(0); 500];
    let reads = join_all((0..200).map(|_| client.latest_accounts(&ids))).await;
    let served = reads.iter().filter(|read| read.is_ok()).count();
    assert!((20..60).contains(&served), "{served} reads spill over");
    let patient = client.with_timeout(Duration::from_secs(5));
    assert!(join_all((0..200).map(|_| patient.latest_accounts(&ids))).await.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_has_stalled_does_not_take_that_for_its_validators_fault() {
    tick_while_idle();
    let (net, [client, _]) = busy_member().await;
    net.move_away(0, Duration::from_millis(150));
    let stall = tokio::time::advance(Duration::from_millis(1_500));
    assert_eq!(tokio::join!(biased; tokio::task::unconstrained(receipts(&net, &client, 20)), stall).0[0], 20);
    assert_eq!(net.received()[1..], [0; VALIDATORS - 1]);
}
