//! An adapter whose index lacks a payment that the chain has.

use std::time::Duration;

use rusqlite::Connection;
use serde_json::Value;

use super::json::order;
use super::service::{Adapter, Http, edit_database, let_go_of};
use super::{start_adapter, start_net};
use crate::fixture::Folder;
use crate::new_key;

/// Makes each commit take about half a second, as on a slow disk.
const SLOW: &str = "
    CREATE VIEW slow AS WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 3e6) SELECT count(*) FROM n;
    CREATE TRIGGER slowly AFTER UPDATE ON span BEGIN SELECT * FROM slow; END";

fn start_paying(folder: &Folder, account: u16, dir: &str) -> Adapter {
    let adapter = start_adapter(folder, account % 4, dir);
    adapter.get(&format!("/v1/payments/none?from={account}")).fails(404, "not_found");
    adapter
}

/// Sends the payment until its result is known.
fn insist(adapter: &Http, key: &str, from: u32) -> Value {
    for _ in 0..100 {
        match adapter.pay(key, &order(from, 3, "0.01")) {
            reply if reply.status < 500 => return reply.json(200),
            _ => std::thread::sleep(Duration::from_millis(200)),
        }
    }
    panic!("{key} gets no result");
}

#[test]
fn an_adapter_pays_nothing_by_an_index_that_may_lack_an_earlier_payment() {
    let net = start_net();
    a_successor_reads_up_to_its_fences(&net.folder);
    an_account_brings_its_payments_to_a_new_key(&net.folder);
    a_backup_beside_a_later_log_is_refused(&net.folder);
    a_backup_that_was_copied_during_a_checkpoint_is_refused(&net.folder);
}

fn a_successor_reads_up_to_its_fences(folder: &Folder) {
    drop(start_paying(folder, 0, "slow"));
    edit_database(&folder.path("slow/data/index.db"), SLOW);
    let (first, successor) = (start_paying(folder, 0, "first"), start_adapter(folder, 0, "slow"));
    // The first adapter takes a while to refuse its last payment, and the index must not catch up meanwhile.
    std::thread::scope(|scope| {
        let mut paid = Vec::new();
        while successor.get("/v1/status").status != 200 {
            let (first, key) = (&first, paid.len().to_string());
            paid.push(scope.spawn(move || (first.pay(&key, &order(0, 3, "0.01")).status, key)));
            // An account that it has never read would make it wait for another reason.
            successor.get("/v1/accounts/0");
            std::thread::sleep(Duration::from_millis(20));
            assert!(paid.len() < 10_000, "the successor does not take over");
        }
        let answered = paid.into_iter().rev().filter(|one| one.is_finished());
        let (_, last) = answered.map(|one| one.join().unwrap()).find(|(status, _)| *status == 200).unwrap();
        assert_eq!(insist(&successor, &last, 0)["repeat"], true, "a successor has paid twice");
    });
}

fn an_account_brings_its_payments_to_a_new_key(folder: &Folder) {
    std::fs::create_dir(folder.path("new")).unwrap();
    let key = new_key(folder, "new/new.key");
    let rekey =
        |account| folder.run(&format!("account rekey {account} --member 1 --public-key {key}")).done();
    rekey(17);
    folder.write("new/adapter.toml", "keys = [{ file = 'new.key', account = 17 }]");
    let (old, new) = (start_paying(folder, 1, "old"), start_paying(folder, 17, "new"));
    let stall = Connection::open(folder.path("new/data/index.db")).unwrap();
    stall.execute_batch("BEGIN IMMEDIATE").unwrap();
    insist(&old, "moved", 9);
    rekey(9);
    std::thread::scope(|scope| {
        let repeat = scope.spawn(|| insist(&new, "moved", 9));
        std::thread::sleep(Duration::from_millis(500));
        // Closing it would stop the adapter.
        stall.execute_batch("ROLLBACK").unwrap();
        assert_eq!(repeat.join().unwrap()["repeat"], true, "a new key has paid twice");
    });
}

fn a_backup_beside_a_later_log_is_refused(folder: &Folder) {
    let index = folder.path("restored/data/index.db");
    let back_up = || {
        edit_database(&index, "PRAGMA wal_checkpoint");
        std::fs::read(&index).unwrap()
    };
    let [monday, _] = ["monday", "tuesday"].map(|key| {
        let adapter = start_paying(folder, 2, "restored");
        [false, true].iter().for_each(|repeat| assert_eq!(insist(&adapter, key, 2)["repeat"], *repeat));
        drop(adapter);
        back_up()
    });
    drop(start_paying(folder, 2, "restored"));
    std::fs::write(&index, monday).unwrap();
    let_go_of(&index);
    folder.run("adapter --member 2 --dir restored --listen 127.0.0.1:0").fails(2, "from another time");
    std::fs::remove_file(index.with_extension("db-wal")).unwrap();
    assert_eq!(insist(&start_paying(folder, 2, "restored"), "tuesday", 2)["repeat"], true);
}

/// The first two pages have the newest block's height, and the later ones have the payments.
fn a_backup_that_was_copied_during_a_checkpoint_is_refused(folder: &Folder) {
    let (index, cut) = (folder.path("torn/data/index.db"), 2 * 4096);
    let [monday, tuesday] = ["monday", "tuesday"].map(|key| {
        let adapter = start_paying(folder, 3, "torn");
        [false, true].iter().for_each(|repeat| assert_eq!(insist(&adapter, key, 11)["repeat"], *repeat));
        drop(adapter);
        edit_database(&index, "PRAGMA wal_checkpoint");
        std::fs::read(&index).unwrap()
    });
    std::fs::write(&index, [&tuesday[..cut], &monday[cut..]].concat()).unwrap();
    let_go_of(&index);
    match Adapter::try_start(folder.command("adapter --member 3 --dir torn --listen 127.0.0.1:0")) {
        Ok(adapter) => {
            panic!("it has started, and answers a repeat with {}", insist(&adapter, "tuesday", 11))
        }
        Err(said) => assert!(said.to_string().contains("from another time"), "{said}"),
    }
}
