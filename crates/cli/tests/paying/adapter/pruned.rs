//! Known issues of a new index, if validators have pruned blocks that are over five days old. Nothing that the adapter can read
//! shows which keys those have used.

use std::time::Duration;

use serde_json::{Value, json};
use switchyard_types::ValidatorId;

use super::eventually;
use super::json::with;
use super::service::Adapter;
use crate::calendar::{Calendar, DAY, OPENING};

fn start(calendar: &Calendar, options: &str) -> Adapter {
    Adapter::start(calendar.command(&format!("adapter --member 2 --listen 127.0.0.1:0 {options}")))
}

fn rent() -> Value {
    json!({"from": 2, "to": 3, "amount": "1", "currency": "XXX"})
}

/// Six days ago, an adapter whose folder is lost has paid `order` under the key `old`. So many validators have pruned its block.
fn after_pruning(order: &Value, validators: u16) -> Calendar {
    let mut calendar = Calendar::start(None);
    let height = start(&calendar, "--dir lost --timeout 100").pay("old", order).json(200)["height"].take();
    let folder = &mut calendar.net.folder;
    for config in (0..validators).map(|validator| format!("validator-{validator}/config.toml")) {
        folder.write(&config, &format!("prune_after_seconds = 1\n{}", folder.read(&config)));
    }
    folder.is_miniature = true;
    calendar.pass(Duration::ZERO);
    calendar.write_file("others.csv", (0..100).map(|_| (8, 9, 1)));
    eventually(|| {
        calendar.run("submit others.csv").done();
        let read = |validator| calendar.run(&format!("block {height} --validator {validator}"));
        (0..validators).all(|validator| read(validator).json["error"] == "pruned").then_some(())
    });
    // The later blocks must stay, to show that the last five days are whole.
    let folder = &calendar.net.folder;
    for config in (0..validators).map(|validator| format!("validator-{validator}/config.toml")) {
        folder.write(&config, &folder.read(&config).replace("prune_after_seconds = 1\n", ""));
    }
    calendar.net.folder.is_miniature = false;
    for days in [0, 6] {
        calendar.pass(days * DAY);
        calendar.run("transfer --from 8 --to 9 --amount 1").done();
    }
    calendar
}

fn repeat_at_a_new_index(calendar: &Calendar) {
    let adapter = start(calendar, "--dir new --timeout 100");
    adapter.pay("old", &rent());
    (0..3).find(|_| adapter.pay("new", &rent()).status == 200).expect("a new key is paid");
    adapter.pay("old", &rent());
    assert_eq!(calendar.balance(3), OPENING + 2, "the key has paid twice");
}

#[test]
#[should_panic(expected = "the key has paid twice")]
fn a_new_index_pays_no_old_key_again_whose_block_is_pruned_everywhere() {
    repeat_at_a_new_index(&after_pruning(&rent(), 4));
}

/// It sleeps through the minute for which the adapter waits.
#[test]
#[should_panic(expected = "the key has paid twice")]
fn a_new_index_pays_no_old_key_again_whose_block_only_a_stopped_validator_has() {
    let mut calendar = after_pruning(&rent(), 3);
    calendar.net.processes.kill(ValidatorId(3));
    repeat_at_a_new_index(&calendar);
}

#[test]
#[should_panic(expected = "the new key waits")]
fn a_new_index_pays_a_new_key_while_an_observer_is_away() {
    let calendar = after_pruning(&rent(), 4);
    // Its port is taken, and refuses connections.
    let (observer, folder) = (tokio::net::TcpSocket::new_v4().unwrap(), &calendar.net.folder);
    observer.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = observer.local_addr().unwrap();
    folder.write("network.toml", &format!("observers = [\"{address}\"]\n{}", folder.read("network.toml")));
    let adapter = start(&calendar, "--dir new --timeout 2");
    assert!((0..10).any(|_| adapter.pay("new", &rent()).status == 200), "the new key waits");
}

#[test]
#[should_panic(expected = "history_missing")]
fn an_unused_key_is_not_found_although_the_block_of_its_payers_long_hold_is_pruned() {
    let calendar = after_pruning(&with(rent(), "hold_seconds", 30 * DAY.as_secs()), 4);
    let adapter = start(&calendar, "--dir new --timeout 100");
    assert_eq!(adapter.pay("new", &rent()).status, 200);
    adapter.get("/v1/payments/unused?from=2").fails(404, "not_found");
}
