//! What `/v1/status` says while the adapter's payments could not settle.

use std::time::Duration;

use switchyard_client::{Client, Error, Network, Options};
use switchyard_types::{AccountId, Action, TestKey, Transfer, ValidatorId};

use super::json::order;
use super::service::Adapter;
use super::{eventually, start_adapter, start_net};
use crate::calendar::{Calendar, DAY};

/// The validators' clocks are days apart, so they prove their latest block but commit nothing.
///
/// The fourth stays down. With it, a moment's silence of the slowest moves the others' median, and they then agree on a time.
fn stall() -> (Calendar, Adapter) {
    let mut calendar = Calendar::of(start_net());
    let line = "adapter --member 0 --dir a --listen 127.0.0.1:0 --listen-http 127.0.0.1:0";
    let adapter = Adapter::start(calendar.net.folder.command(line));
    adapter.pay("first", &order(0, 1, "0.01")).json(200);
    calendar.net.processes.kill_all();
    for (validator, days) in (0..3).zip(0..) {
        calendar.ahead = days * DAY;
        calendar.start_one(ValidatorId(validator));
    }
    eventually(|| (adapter.get("/v1/accounts/0").status == 200).then_some(()));
    (calendar, adapter)
}

/// It is only offered, since a payer would send nothing once validators had told it that their clocks are days from its own.
fn assert_a_payment_waits(calendar: &Calendar) {
    let network = Network::load(&calendar.net.folder.path("")).unwrap();
    let key = network.genesis.test.unwrap().key(TestKey::Account(AccountId(8)));
    let transfer = Transfer { from: AccountId(8), to: AccountId(9), amount: 1, reference: String::new() };
    let answer = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(network, Options::default()).unwrap().with_timeout(Duration::from_secs(3));
        client.offer(&client.sign(&key, None, Action::Transfers(vec![transfer])), ValidatorId(0)).await
    });
    let has_waited = |detail: &str| detail.contains("has not answered");
    assert!(matches!(&answer, Err(Error::Unknown { detail, .. }) if has_waited(detail)), "{answer:?}");
}

#[test]
fn an_adapter_is_not_ready_while_anybodys_payment_waits_on_a_stalled_network() {
    let (mut calendar, adapter) = stall();
    let status = || adapter.get("/v1/status");
    eventually(|| {
        assert_a_payment_waits(&calendar);
        status().body.contains("commits nothing").then_some(())
    });
    // The checks that nobody has asked for come meanwhile.
    for _ in 0..2 {
        assert_a_payment_waits(&calendar);
        let metrics = adapter.pages.as_ref().unwrap().get("/metrics").body;
        assert!(metrics.contains("switchyard_adapter_ready{member=\"0\"} 0"), "{metrics}");
    }
    calendar.net.processes.kill_all();
    calendar.net.start_all();
    calendar.net.folder.run("transfer --from 8 --to 9 --amount 1").done();
    eventually(|| (status().status == 200).then_some(()));
}

#[test]
fn an_adapter_is_not_ready_on_a_network_that_proves_its_latest_block_but_commits_nothing() {
    let (calendar, adapter) = stall();
    let began = std::time::Instant::now();
    let is_ready = |_| {
        std::thread::sleep(Duration::from_millis(100));
        adapter.get("/v1/status").status == 200
    };
    let has_been_ready = (0..600).take_while(|_| began.elapsed().as_secs() < 60).any(is_ready);
    assert_a_payment_waits(&calendar);
    assert!(!has_been_ready, "the adapter calls itself ready");
}

#[test]
fn an_adapter_is_not_ready_from_the_moment_at_which_it_is_cut_off() {
    let net = start_net();
    let adapter = start_adapter(&net.folder, 0, "a");
    for _ in 0..5 {
        eventually(|| (adapter.get("/v1/status").status == 200).then_some(()));
        (0..4).for_each(|validator| net.processes.pause(ValidatorId(validator)));
        let status = adapter.get("/v1/status").status;
        (0..4).for_each(|validator| net.processes.resume(ValidatorId(validator)));
        assert_eq!(status, 503, "the adapter calls itself ready");
    }
}

/// All payments would wait for the block that the status asks for, so an earlier one shows nothing.
#[test]
fn every_ready_answer_rests_on_a_block_that_has_come_since_its_question() {
    let net = start_net();
    let adapter = start_adapter(&net.folder, 0, "a");
    for round in 0..3 {
        let paid = adapter.pay(&round.to_string(), &order(0, 1, "0.01")).json(200);
        adapter.get("/v1/status").json(200);
        let latest = net.folder.run("balance 0").done();
        assert!(latest["height"].as_u64() > paid["height"].as_u64(), "it has gone by an earlier block");
    }
}

#[test]
fn questions_about_the_status_share_few_empty_blocks_and_an_adapter_makes_none_unasked() {
    let net = start_net();
    let adapters = [(0, "a"), (1, "b")].map(|(member, dir)| start_adapter(&net.folder, member, dir));
    let are_ready = || adapters.iter().all(|adapter| adapter.get("/v1/status").status == 200);
    let height = || crate::fixture::number(&net.folder.run("balance 0").done()["height"]);
    eventually(|| are_ready().then_some(()));
    let (began, first) = (std::time::Instant::now(), height());
    while began.elapsed().as_secs() < 12 {
        assert!(are_ready());
    }
    let last = height();
    assert!((1..=began.elapsed().as_secs() + 2).contains(&(last - first)), "from block {first} to {last}");
    // A block that the last question has asked for may still be on its way. A payment at the same validator comes after it.
    for validator in 0..4 {
        net.folder.run(&format!("transfer --from 8 --to 9 --amount 1 --validator {validator}")).done();
    }
    let last = height();
    std::thread::sleep(Duration::from_secs(7));
    assert_eq!(height(), last);
}
