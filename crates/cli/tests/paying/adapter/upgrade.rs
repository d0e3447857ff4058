//! An adapter whose index lacks old keys, because release 0.7.0 has dropped them or because it is new.

use serde_json::json;

use super::eventually;
use super::history::hurry;
use super::service::{Adapter, edit_database};
use crate::calendar::{Calendar, DAY, OPENING};

/// Has the index ignore all that is written to these `tables`, which release 0.7.0 does not have.
pub fn ignore(index: &std::path::Path, tables: &[&str]) {
    for table in tables {
        let ignore =
            format!("CREATE TRIGGER no_{table} BEFORE INSERT ON {table} BEGIN SELECT RAISE(IGNORE); END");
        edit_database(index, &ignore);
    }
}

#[test]
fn an_upgraded_adapter_knows_a_recent_key_that_0_7_0_has_dropped_under_fast_clocks() {
    let mut calendar = Calendar::start(None);
    let start = |calendar: &Calendar| {
        Adapter::start(calendar.command("adapter --member 2 --dir a --listen 127.0.0.1:0 --timeout 100"))
    };
    let order = json!({"from": 2, "to": 3, "amount": "1", "currency": "XXX"});
    start(&calendar).pay("rent", &order).json(200);
    let index = calendar.net.folder.path("a/data/index.db");
    // The reading of old keys then finds nothing, so only the wait for the last five days can show this one.
    ignore(&index, &["retired_spans", "retired"]);
    let forget = "CREATE TRIGGER forget AFTER UPDATE ON span BEGIN DELETE FROM unread; END";
    edit_database(&index, forget);
    calendar.pass(40 * DAY);
    calendar.run("transfer --from 6 --to 9 --amount 1").done();
    hurry(&calendar, "a", 35);
    let pruning = start(&calendar);
    eventually(|| (pruning.get("/v1/feed?after=0").status == 410).then_some(()));
    drop(pruning);
    edit_database(&index, "DROP TRIGGER forget; DROP TRIGGER hurry");

    calendar.ahead -= 40 * DAY;
    calendar.pass(DAY / 24);
    let adapter = start(&calendar);
    assert_eq!(adapter.pay("rent", &order).json(200)["repeat"], true);
    assert_eq!(adapter.pay("new", &order).json(200)["repeat"], false);
}

/// Starts the adapter in `dir`, whose reading of old keys never ends, after a key has paid and 80 days have passed. Gives the
/// statuses of that key and of a new one, and what has been paid.
fn pay_while_reading(dir: &str) -> ([u16; 2], u64) {
    let mut calendar = Calendar::start(None);
    let start = |calendar: &Calendar, dir: &str, seconds: u32| {
        let line = format!("adapter --member 2 --dir {dir} --listen 127.0.0.1:0 --timeout {seconds}");
        Adapter::start(calendar.command(&line))
    };
    let order = json!({"from": 2, "to": 3, "amount": "1", "currency": "XXX"});
    start(&calendar, "upgraded", 100).pay("old", &order).json(200);
    let index = calendar.net.folder.path(format!("{dir}/data/index.db"));
    // Its tables are made while it can read no block.
    if dir == "new" {
        calendar.net.processes.kill_all();
        drop(start(&calendar, dir, 100));
    }
    // Release 0.7.0 notes neither spans nor keys. The triggers also keep the reading from ending, as a long chain would.
    ignore(&index, &["retired_spans", "retired"]);
    for _ in 0..2 {
        calendar.pass(40 * DAY);
        calendar.run("transfer --from 6 --to 9 --amount 1").done();
    }
    hurry(&calendar, dir, 35);
    let pruning = start(&calendar, dir, 100);
    eventually(|| (pruning.get("/v1/feed?after=0").status == 410).then_some(()));
    drop(pruning);
    let adapter = start(&calendar, dir, 2);
    eventually(|| (adapter.get("/v1/feed?after=now").status == 200).then_some(()));
    let [new, old] = ["new", "old"].map(|key| adapter.pay(key, &order).status);
    drop(adapter);
    let sql = "SELECT base > 0, (SELECT count(*) FROM retired_spans) FROM span";
    let reading: (bool, u32) =
        rusqlite::Connection::open(index).unwrap().query_row(sql, [], |row| row.try_into()).unwrap();
    assert_eq!(reading, (true, 0), "the old keys have been read");
    ([old, new], calendar.balance(3) - OPENING)
}

#[test]
fn a_key_that_0_7_0_has_forgotten_pays_nothing_while_old_keys_are_read() {
    assert_eq!(pay_while_reading("upgraded"), ([504, 504], 1), "the forgotten key has paid again");
}

#[test]
fn a_new_index_pays_no_old_key_while_it_reads_them() {
    assert_ne!(pay_while_reading("new").0[0], 200);
}

/// A known issue: only the keys of all older blocks show that a key is new, however long it takes to read them.
#[test]
#[should_panic(expected = "the new key waits")]
fn a_new_index_pays_a_new_key_while_it_reads_old_ones() {
    assert_eq!(pay_while_reading("new").0[1], 200, "the new key waits");
}
