//! An index that lacks blocks which validators have pruned. Nothing that they still have shows which keys those have used.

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

/// Has so many validators prune the block at `height`, and then keep all later ones. If one has not pruned, it stays down,
/// since the others would fetch the block back from it.
fn prune(calendar: &mut Calendar, height: &Value, validators: u16) {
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
    let folder = &calendar.net.folder;
    for config in (0..validators).map(|validator| format!("validator-{validator}/config.toml")) {
        folder.write(&config, &folder.read(&config).replace("prune_after_seconds = 1\n", ""));
    }
    calendar.net.folder.is_miniature = false;
    calendar.absent = (validators < 4).then_some(ValidatorId(validators));
    calendar.pass(Duration::ZERO);
}

/// Six days ago, an adapter whose folder is lost has paid `order` under the key `old`. So many validators have pruned its block.
fn after_pruning(order: &Value, validators: u16) -> Calendar {
    let mut calendar = Calendar::start(None);
    let height = start(&calendar, "--dir lost --timeout 100").pay("old", order).json(200)["height"].take();
    prune(&mut calendar, &height, validators);
    for days in [0, 6] {
        calendar.pass(days * DAY);
        calendar.run("transfer --from 8 --to 9 --amount 1").done();
    }
    calendar
}

/// No key is paid, since any may be the old one.
fn repeat_at_a_new_index(calendar: &Calendar) -> Adapter {
    let adapter = start(calendar, "--dir new --timeout 100");
    for key in ["old", "new", "old"] {
        adapter.pay(key, &rent()).fails(503, "history_missing");
    }
    assert_eq!(calendar.balance(3), OPENING + 1, "the key has paid twice");
    adapter
}

#[test]
fn a_new_index_pays_no_old_key_again_whose_block_is_pruned_everywhere() {
    let mut calendar = after_pruning(&rent(), 4);
    let adapter = repeat_at_a_new_index(&calendar);
    let command = adapter.await_gaps();
    calendar.run("adapter accept-gap 1-999999-00000000 --dir new").fails(2, "has no gap");
    adapter.accept_gaps();
    let height = adapter.pay("new", &rent()).json(200)["height"].take();
    drop(adapter);
    assert_eq!(start(&calendar, "--dir new --timeout 100").pay("new", &rent()).json(200)["repeat"], true);

    // The acceptance stays, but does not cover what is pruned later.
    prune(&mut calendar, &height, 4);
    std::fs::remove_dir_all(calendar.net.folder.path("new/data")).unwrap();
    let adapter = start(&calendar, "--dir new --timeout 100");
    adapter.pay("new", &rent()).fails(503, "history_missing");
    assert_ne!(adapter.await_gaps(), command);
    assert_eq!(calendar.balance(3), OPENING + 2);
}

#[test]
fn a_new_index_pays_no_old_key_again_whose_block_only_a_stopped_validator_has() {
    let mut calendar = after_pruning(&rent(), 3);
    let adapter = repeat_at_a_new_index(&calendar);
    calendar.start_one(ValidatorId(3));
    eventually(|| (adapter.get("/v1/status").status == 200).then_some(()));
    for (key, is_repeat) in [("old", true), ("new", false)] {
        assert_eq!(adapter.pay(key, &rent()).json(200)["repeat"], is_repeat);
    }
    assert_eq!(calendar.balance(3), OPENING + 2);
}

/// The triggers keep the reading from ending, as a long chain would.
#[test]
fn a_key_of_an_accepted_gap_pays_nothing_while_a_source_gives_its_blocks_after_all() {
    let mut calendar = after_pruning(&rent(), 3);
    for _ in 0..2 {
        calendar.pass(40 * DAY);
        calendar.run("transfer --from 8 --to 9 --amount 1").done();
    }
    repeat_at_a_new_index(&calendar).accept_gaps();
    super::upgrade::ignore(&calendar.net.folder.path("new/data/index.db"), &["retired_spans", "retired"]);
    calendar.start_one(ValidatorId(3));
    calendar.await_answer("block 1 --validator 3", |ran| ran.exit == 0);
    let adapter = start(&calendar, "--dir new --timeout 3");
    eventually(|| (adapter.get("/v1/feed?after=now").status == 200).then_some(()));
    let status = adapter.pay("old", &rent()).status;
    assert_eq!((status, calendar.balance(3) - OPENING), (504, 1), "the key has paid twice");
}

/// Both a new index and an old backup then lack blocks of today.
#[test]
fn on_a_network_that_prunes_at_once_an_adapter_goes_on_with_the_archive_or_five_days_after_one_command() {
    let mut calendar = Calendar::start(None);
    for dir in ["restored", "accepting"] {
        let adapter = start(&calendar, &format!("--dir {dir} --timeout 100"));
        adapter.pay(dir, &rent()).json(200);
        adapter.get(&format!("/v1/payments/{dir}")).json(200);
    }
    let height = start(&calendar, "--dir lost --timeout 100").pay("old", &rent()).json(200)["height"].take();
    let archiver =
        "observer --dir archiver --archive vault --listen-api 127.0.0.1:0 --listen-http 127.0.0.1:0";
    let mut archiver = calendar.spawn(archiver);
    prune_behind_the_archive(&mut calendar, &height);
    archiver.kill().and_then(|()| archiver.wait()).unwrap();

    for (dir, is_repeat) in [("restored", false), ("new", true)] {
        start(&calendar, &format!("--dir {dir} --timeout 100"))
            .pay("old", &rent())
            .fails(503, "history_missing");
        let adapter = start(&calendar, &format!("--dir {dir} --timeout 100 --archive vault"));
        assert_eq!(adapter.pay("old", &rent()).json(200)["repeat"], true);
        assert_eq!(adapter.pay("new", &rent()).json(200)["repeat"], is_repeat);
        assert_eq!(adapter.follow(&mut "0".into()).len(), 4);
    }
    for dir in ["accepting", "first"] {
        accept_in_vain(&start(&calendar, &format!("--dir {dir} --timeout 100")));
    }
    calendar.pass(5 * DAY + DAY / 24);
    calendar.run("transfer --from 8 --to 9 --amount 1").done();
    for (dir, is_repeat) in [("accepting", false), ("first", true)] {
        let adapter = start(&calendar, &format!("--dir {dir} --timeout 100"));
        assert_eq!(adapter.pay("newest", &rent()).json(200)["repeat"], is_repeat);
        if dir == "accepting" {
            adapter.pay(dir, &rent()).fails(503, "history_missing");
        }
    }
    assert_eq!(calendar.balance(3), OPENING + 5);
}

#[test]
fn an_adapter_that_waits_at_a_gap_serves_its_feed_and_settled_repeats_however_long_it_was_away() {
    let mut calendar = Calendar::start(None);
    let adapter = start(&calendar, "--dir own --timeout 100");
    adapter.pay("known", &rent()).json(200);
    let cursor = adapter.get("/v1/feed").json(200)["cursor"].as_str().unwrap().to_string();
    calendar.run("transfer --from 3 --to 2 --amount 7").done();
    assert_eq!(adapter.follow(&mut cursor.clone()).len(), 1);
    drop(adapter);
    let height = calendar.run("transfer --from 3 --to 2 --amount 8").done()["height"].clone();
    prune(&mut calendar, &height, 4);
    for days in [0, 6] {
        calendar.pass(days * DAY);
        calendar.run("transfer --from 8 --to 9 --amount 1").done();
        let adapter = start(&calendar, "--dir own --timeout 100");
        adapter.await_gaps();
        let page = adapter.get(&format!("/v1/feed?after={cursor}")).json(200);
        assert_eq!((page["entries"].as_array().unwrap().len(), &page["more"]), (1, &true.into()));
        let rest = format!("/v1/feed?after={}", page["cursor"].as_str().unwrap());
        adapter.get(&rest).fails(503, "history_missing");
        assert_eq!(adapter.pay("known", &rent()).json(200)["repeat"], true);
        adapter.pay("new", &rent()).fails(503, "history_missing");
    }
}

/// Validators that have not restarted still prove the headers of their last blocks, even of pruned ones.
#[test]
fn one_command_accepts_all_that_a_quiet_network_has_just_pruned() {
    let net = crate::pruned::pruning_net(switchyard_types::FormatVersion::NEWEST);
    (0..5).for_each(|_| drop(net.folder.run("transfer --from 8 --to 9 --amount 1").done()));
    crate::pruned::prune(&net.folder);
    let oldest_at = |one| {
        eventually(|| net.folder.run(&format!("status --validator {one}")).json["oldest_height"].as_u64())
    };
    let oldest = || [0, 1, 2, 3].map(oldest_at);
    // The last snapshot may still prune more, and a gap that grows needs another command. Only then does a new adapter try.
    let adapter = (0..10).find_map(|round| {
        let (before, adapter) = (oldest(), super::start_adapter(&net.folder, 2, &format!("a{round}")));
        net.folder.run(adapter.await_gaps().split_once(' ').unwrap().1);
        let is_accepted = eventually(|| match waits_five_days(&adapter) {
            true => Some(true),
            false => (oldest() != before).then_some(false),
        });
        is_accepted.then_some(adapter)
    });
    adapter.expect("the validators prune on and on").pay("old", &rent()).fails(503, "history_missing");
}

fn waits_five_days(adapter: &Adapter) -> bool {
    adapter.get("/v1/status").body.contains("the last five days")
}

/// No gap is left open, but a caller may still repeat a key of the last five days.
fn accept_in_vain(adapter: &Adapter) {
    adapter.run_accept_gap();
    eventually(|| waits_five_days(adapter).then_some(()));
    adapter.pay("old", &rent()).fails(503, "history_missing");
}

fn prune_behind_the_archive(calendar: &mut Calendar, height: &Value) {
    let await_archive = |calendar: &Calendar, name: &str| {
        calendar.run(&format!("transfer --from 8 --to 9 --amount 1 --name {name}")).done();
        let find = format!("receipt --archive vault --from 8 --name {name}");
        calendar.await_answer(&find, |ran| ran.json["status"] == "settled");
    };
    await_archive(calendar, "before");
    prune(calendar, height, 4);
    await_archive(calendar, "after");
}

#[test]
fn a_new_index_pays_a_new_key_while_an_observer_is_away_once_its_gap_is_accepted() {
    let calendar = after_pruning(&rent(), 4);
    // Its port is taken, and refuses connections.
    let (observer, folder) = (tokio::net::TcpSocket::new_v4().unwrap(), &calendar.net.folder);
    observer.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = observer.local_addr().unwrap();
    folder.write("network.toml", &format!("observers = [\"{address}\"]\n{}", folder.read("network.toml")));
    let adapter = start(&calendar, "--dir new --timeout 2");
    adapter.accept_gaps();
    assert!((0..10).any(|_| adapter.pay("new", &rent()).status == 200), "the new key waits");
}

#[test]
#[should_panic(expected = "history_missing")]
fn an_unused_key_is_not_found_although_the_block_of_its_payers_long_hold_is_pruned() {
    let calendar = after_pruning(&with(rent(), "hold_seconds", 30 * DAY.as_secs()), 4);
    let adapter = start(&calendar, "--dir new --timeout 100");
    adapter.accept_gaps();
    assert_eq!(adapter.pay("new", &rent()).status, 200);
    adapter.get("/v1/payments/unused?from=2").fails(404, "not_found");
}
