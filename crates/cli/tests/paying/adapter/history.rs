//! An adapter on a network that prunes its history.

use serde_json::json;

use super::service::Adapter;
use crate::calendar::{Calendar, DAY, OPENING};

#[test]
fn an_adapter_pays_only_if_it_has_the_last_five_days() {
    let mut calendar = Calendar::start(Some(1));
    let start = |calendar: &Calendar, dir: &str| {
        Adapter::start(calendar.command(&format!("adapter --member 2 --dir {dir} --listen 127.0.0.1:0")))
    };
    let order = json!({"from": 2, "to": 3, "amount": "1", "currency": "XXX"});
    start(&calendar, "stale").pay("old", &order).json(200);
    let kept = start(&calendar, "kept");
    let height = kept.pay("new", &order).json(200)["height"].take();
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

    for dir in ["lost", "stale"] {
        let blind = start(&calendar, dir);
        blind.pay("new", &order).fails(503, "history_missing");
        blind.get("/v1/payments/new").fails(503, "history_missing");
    }
    assert_eq!(kept.pay("old", &order).json(200)["repeat"], true);
    assert_eq!(kept.follow(&mut "0".into()).len(), 2);
    kept.get("/v1/payments/none?from=2").fails(404, "not_found");
    drop(kept);

    calendar.pass(5 * DAY + DAY / 24);
    calendar.net.folder.write("kept/adapter.toml", "keep_days = 5");
    // Those days count as running time too, without which an adapter drops nothing.
    let hurry = "CREATE TRIGGER hurry AFTER INSERT ON ages
        BEGIN INSERT INTO ages VALUES (NEW.running + 5 * 86400, NEW.mark); END";
    let index = calendar.net.folder.path("kept/data/index.db");
    rusqlite::Connection::open(index).unwrap().execute_batch(hurry).unwrap();
    for dir in ["lost", "stale", "kept"] {
        let adapter = start(&calendar, dir);
        assert_eq!(adapter.pay("newest", &order).json(200)["repeat"], dir != "lost");
        adapter.get("/v1/feed?after=0").fails(410, "too_old");
        assert_eq!(adapter.get("/v1/feed").json(200)["entries"].as_array().unwrap().len(), 1);
    }
    assert_eq!(calendar.balance(3), OPENING + 3);
}
