//! An adapter whose tenure is interrupted, by accounts that get other keys or by its own disk.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use super::json::{order, with};
use super::{eventually, start_adapter, start_net};
use crate::new_key;

#[test]
fn new_keys_for_some_accounts_hold_up_no_payment_and_make_none_a_repeat() {
    let net = start_net();
    let folder = &net.folder;
    std::fs::create_dir(folder.path("a")).unwrap();
    let [old, new, spare, foreign] =
        ["old", "new", "spare", "foreign"].map(|name| new_key(folder, &format!("a/{name}.key")));
    let rekey =
        |account, key| folder.run(&format!("account rekey {account} --member 0 --public-key {key}")).done();
    for (account, key) in [(0, &old), (8, &old), (16, &old), (24, &old), (4, &old), (32, &new)] {
        rekey(account, key);
    }
    let keys = "{ file = 'old.key', account = 4 }, { file = 'new.key', account = 32 }, { file = 'spare.key', account = 12 }";
    folder.write("a/adapter.toml", &format!("keys = [{keys}]"));
    let adapter = start_adapter(folder, 0, "a");
    let pay = |key: String, from| {
        assert_eq!(
            adapter.pay(&key, &order(from, if from == 32 { 0 } else { 32 }, "0.01")).json(200)["repeat"],
            false
        )
    };
    [0, 8, 16, 24].into_iter().for_each(|account| pay(format!("first-{account}"), account));

    let is_over = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        for caller in 0..8 {
            let keys = (0..).take_while(|_| !is_over.load(Relaxed));
            scope.spawn(move || keys.for_each(|nth| pay(format!("{caller}-{nth}"), nth % 2 * 32)));
        }
        let changes = scope.spawn(|| {
            for account in [8, 16, 24] {
                rekey(account, &new);
                pay(format!("second-{account}"), account);
            }
            rekey(4, &foreign);
            rekey(8, &spare);
            adapter.pay("back", &with(order(8, 1, "0.01"), "returns", "nothing")).fails(404, "not_found");
            pay("third".into(), 8);
        });
        let changed = changes.join();
        is_over.store(true, Relaxed);
        changed.unwrap();
    });
    drop(adapter);
    let restarted = start_adapter(folder, 0, "a");
    restarted.pay("back", &with(order(0, 1, "0.01"), "returns", "nothing")).fails(404, "not_found");
    restarted.pay("restarted", &order(0, 1, "0.01")).json(200);
}

#[test]
fn an_adapter_whose_disk_has_failed_does_not_take_the_keys_back_from_its_standby() {
    let net = start_net();
    let first = start_adapter(&net.folder, 0, "first");
    first.pay("first", &order(0, 1, "0.01")).json(200);
    let locks = ["index", "signed"].map(|name| {
        let lock = rusqlite::Connection::open(net.folder.path(format!("first/data/{name}.db"))).unwrap();
        lock.execute_batch("BEGIN IMMEDIATE").map(|()| lock).unwrap()
    });
    net.folder.run("transfer --from 1 --to 0 --amount 1").done();
    first.pay("second", &order(0, 1, "0.01")).fails(500, "database");
    let standby = start_adapter(&net.folder, 0, "standby");
    standby.pay("second", &order(0, 1, "0.01")).json(200);
    drop(locks);
    let status = eventually(|| {
        Some(first.get("/v1/status")).filter(|it| it.status == 200 || it.body.contains("superseded"))
    });
    status.fails(503, "superseded");
    standby.pay("third", &order(0, 1, "0.01")).json(200);
}
