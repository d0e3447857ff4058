//! An adapter on a network that prunes its history.

use serde_json::{Value, json};

use super::json::with;
use super::service::Adapter;
use crate::calendar::{Calendar, DAY, OPENING};

/// Has the validators prune the block at `height`.
fn prune(calendar: &mut Calendar, height: &Value) {
    calendar.write_file("others.csv", (0..260_000).map(|_| (8, 9, 1)));
    for round in 0.. {
        let is_pruned = |validator| {
            calendar.run(&format!("block {height} --validator {validator}")).json["error"] == "pruned"
        };
        if (0..4).all(is_pruned) {
            break;
        }
        assert!(round < 10, "the validators do not prune");
        // They prune after a snapshot, which is due only when both time and payments have passed.
        calendar.pass(DAY / 4);
        calendar.run("submit others.csv --results others-results.csv").done();
    }
}

/// Has so many `days` count as running time too, without which an adapter drops nothing.
pub fn hurry(calendar: &Calendar, dir: &str, days: u32) {
    let hurry = format!(
        "CREATE TRIGGER hurry AFTER INSERT ON ages BEGIN INSERT INTO ages VALUES (NEW.running + {days} * 86400, NEW.mark); END"
    );
    let index = calendar.net.folder.path(format!("{dir}/data/index.db"));
    super::service::edit_database(&index, &hurry);
}

/// A gap that is accepted while the validators prune on would be followed by another.
fn await_end_of_pruning(calendar: &Calendar) {
    let oldest = || {
        [0, 1, 2, 3]
            .map(|its| calendar.run(&format!("status --validator {its}")).json["oldest_height"].take())
    };
    super::eventually(|| {
        let before = oldest();
        std::thread::sleep(std::time::Duration::from_secs(3));
        (before.iter().all(Value::is_number) && before == oldest()).then_some(())
    });
}

/// Validators that have just started may prune on, and an index that waits at its gap then asks again. No other gap may come up.
fn accept_as_it_grows(adapter: &Adapter) {
    let blocks = |command: &str| {
        let name = command.split_once("accept-gap ")?.1.split_once(" --dir")?.0;
        let [first, last, _hash] = Vec::from_iter(name.split('-'))[..] else { return None };
        first.parse::<u64>().ok().zip(last.parse::<u64>().ok())
    };
    let mut accepted: Option<(u64, u64)> = None;
    super::eventually(|| {
        let status = adapter.get("/v1/status");
        if let Some(named) = blocks(&status.body).filter(|named| Some(*named) != accepted) {
            let has_grown = |(first, last)| named.0 == first && named.1 > last;
            assert!(accepted.is_none_or(has_grown), "{named:?} after {accepted:?}");
            // The command is refused if the gap has just grown again.
            let words = status.body.rsplit('`').nth(1).unwrap().split(' ').skip(1);
            std::process::Command::new(env!("CARGO_BIN_EXE_switchyard")).args(words).output().unwrap();
            accepted = Some(named);
        }
        (status.status == 200).then_some(())
    });
    assert!(accepted.is_some(), "the adapter has gone on unasked");
}

#[test]
fn an_adapter_pays_only_if_it_has_all_keys_or_its_gap_is_accepted() {
    let mut calendar = Calendar::start(Some(1));
    let start = |calendar: &Calendar, dir: &str| {
        Adapter::start(calendar.command(&format!("adapter --member 2 --dir {dir} --listen 127.0.0.1:0")))
    };
    let order = json!({"from": 2, "to": 3, "amount": "1", "currency": "XXX"});
    let stale = start(&calendar, "stale");
    stale.pay("old", &order).json(200);
    // A payment is answered before the index has it, but a look-up is not.
    stale.get("/v1/payments/old").json(200);
    drop(stale);
    let kept = start(&calendar, "kept");
    let height = kept.pay("new", &order).json(200)["height"].take();
    let start_holder = |calendar: &Calendar, dir: &str| {
        Adapter::start(calendar.command(&format!("adapter --member 3 --dir {dir} --listen 127.0.0.1:0")))
    };
    let deposit =
        json!({"from": 7, "to": 5, "amount": "10", "currency": "XXX", "hold_seconds": 10 * DAY.as_secs()});
    let hold = start_holder(&calendar, "holder").pay("deposit", &deposit).json(200)["hold"].take();
    prune(&mut calendar, &height);

    for dir in ["lost", "stale"] {
        let blind = start(&calendar, dir);
        blind.pay("new", &order).fails(503, "history_missing");
        blind.get("/v1/payments/new").fails(503, "history_missing");
        blind.get("/v1/tags/new").fails(503, "history_missing");
    }
    assert_eq!(kept.pay("old", &order).json(200)["repeat"], true);
    assert_eq!(kept.follow(&mut "0".into()).len(), 2);
    kept.get("/v1/payments/none?from=2").fails(404, "not_found");
    drop(kept);

    calendar.pass(5 * DAY + DAY / 24);
    calendar.net.folder.write("kept/adapter.toml", "keep_days = 5");
    hurry(&calendar, "kept", 5);
    await_end_of_pruning(&calendar);
    for dir in ["lost", "stale", "kept"] {
        let adapter = start(&calendar, dir);
        if dir != "kept" {
            adapter.pay("unused", &order).fails(503, "history_missing");
            accept_as_it_grows(&adapter);
        }
        assert_eq!(adapter.pay("newest", &order).json(200)["repeat"], dir != "lost");
        adapter.get("/v1/feed?after=0").fails(410, "too_old");
        assert_eq!(adapter.get("/v1/feed").json(200)["entries"].as_array().unwrap().len(), 1);
        // Only the key's place is left, here and at the validators.
        if dir != "lost" {
            adapter.pay("old", &order).fails(503, "history_missing");
        }
    }
    assert_eq!(calendar.balance(3), OPENING + 3);

    // The hold's block is gone, so only its held money and then its end show that it may have any key.
    let (holder, hold) = (start_holder(&calendar, "new-holder"), hold.as_str().unwrap());
    holder.accept_gaps();
    for (round, is_open) in [("11", true), ("12", false)] {
        holder.pay("deposit", &deposit).fails(503, "history_missing");
        holder.get("/v1/payments/deposit?from=7").fails(503, "history_missing");
        holder.get("/v1/payments/deposit?from=11").fails(404, "not_found");
        holder.pay(round, &with(deposit.clone(), "amount", round)).json(200);
        if is_open {
            calendar.run(&format!("hold accept {hold}")).done();
        }
    }
    // The ledger forgets the hold after its deadline.
    calendar.pass(5 * DAY);
    calendar.run("transfer --from 8 --to 9 --amount 1").done();
    assert_eq!(holder.get(&format!("/v1/holds/{hold}")).json(200)["status"], "settled");
}

#[test]
fn a_new_index_under_fast_clocks_pays_no_key_again_whose_block_is_pruned() {
    let mut calendar = Calendar::start(Some(1));
    let start = |calendar: &Calendar, dir: &str| {
        Adapter::start(
            calendar.command(&format!("adapter --member 2 --dir {dir} --listen 127.0.0.1:0 --timeout 100")),
        )
    };
    let order = json!({"from": 2, "to": 3, "amount": "1", "currency": "XXX"});
    let height = start(&calendar, "lost").pay("rent", &order).json(200)["height"].take();
    prune(&mut calendar, &height);
    calendar.pass(40 * DAY);
    calendar.run("transfer --from 8 --to 9 --amount 1").done();
    start(&calendar, "new").pay("rent", &order);
    assert_eq!(calendar.balance(3), OPENING + 1, "the key has paid twice");
}

#[test]
fn a_new_index_pays_no_old_key_again_while_an_observer_that_may_have_it_is_away() {
    let mut calendar = Calendar::start(Some(1));
    let start = |calendar: &Calendar, options: &str| {
        Adapter::start(calendar.command(&format!("adapter --member 2 --listen 127.0.0.1:0 {options}")))
    };
    let order = json!({"from": 2, "to": 3, "amount": "1", "currency": "XXX"});
    let height = start(&calendar, "--dir lost --timeout 100").pay("rent", &order).json(200)["height"].take();
    prune(&mut calendar, &height);
    calendar.pass(6 * DAY);
    calendar.run("transfer --from 8 --to 9 --amount 1").done();
    // Its port is taken, and refuses connections.
    let (observer, folder) = (tokio::net::TcpSocket::new_v4().unwrap(), &calendar.net.folder);
    observer.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = observer.local_addr().unwrap();
    folder.write("network.toml", &format!("observers = [\"{address}\"]\n{}", folder.read("network.toml")));
    // Each of its reads of old blocks can take a whole timeout.
    let adapter = start(&calendar, "--dir new --timeout 1");
    for _ in 0..15 {
        let answer = adapter.pay("rent", &order);
        assert!([503, 504].contains(&answer.status), "{}", answer.body);
    }
    assert_eq!(calendar.balance(3), OPENING + 1);
}
