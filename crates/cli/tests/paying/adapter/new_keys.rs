//! An adapter whose tenure is interrupted, by accounts that get other keys or by its own disk.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustix::process::Signal;
use switchyard_types::{AccountId, FormatVersion, Height, Submission};

use super::json::{order, with};
use super::service::Adapter;
use super::{eventually, start_adapter, start_net, start_net_in};
use crate::fixture::{Folder, signal};
use crate::{OPENING, balance, new_key};

const V4: FormatVersion = FormatVersion::V4;
const V5: FormatVersion = FormatVersion::V5;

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
    let locks = lock_databases(&net.folder);
    net.folder.run("transfer --from 1 --to 0 --amount 1").done();
    first.pay("second", &order(0, 1, "0.01")).fails(500, "database");
    expect_the_standby_to_stay(&net.folder, &first, locks);
}

#[test]
fn an_adapter_that_has_raised_its_fences_on_a_failed_disk_does_not_take_them_back() {
    let net = start_net();
    let first = start_adapter(&net.folder, 0, "first");
    first.pay("first", &order(0, 1, "0.01")).json(200);
    first.get("/v1/payments/first?from=0").json(200);
    let fence = || {
        net.folder.with_client(async |client, _| client.account(AccountId(0), None).await.unwrap().1.fence)
    };
    let (before, locks) = (fence(), lock_databases(&net.folder));
    first.pay("second", &order(0, 1, "0.01")).fails(500, "database");
    eventually(|| (fence() > before).then_some(()));
    eventually(|| first.get("/v1/status").body.contains("database").then_some(()));
    expect_the_standby_to_stay(&net.folder, &first, locks);
}

#[test]
fn a_look_up_at_an_adapter_without_a_fence_stops_no_standby() {
    let net = start_net();
    let folder = &net.folder;
    folder.run(&format!("account rekey 8 --member 0 --public-key {}", new_key(folder, "bank.key"))).done();
    let [first, standby] = [("first", 0), ("standby", 8)].map(|(dir, account)| {
        std::fs::create_dir(folder.path(dir)).unwrap();
        folder.write(
            &format!("{dir}/adapter.toml"),
            &format!("keys = [{{ file = '../bank.key', account = {account} }}]"),
        );
        start_adapter(folder, 0, dir)
    });
    standby.pay("first", &order(8, 1, "0.01")).json(200);
    assert!(first.get("/v1/payments/unused?from=8").body.contains("wrong_key"));
    standby.pay("second", &order(8, 1, "0.01")).json(200);
}

#[test]
fn a_payment_at_an_adapter_without_a_fence_stops_no_standby() {
    let net = start_net();
    let folder = &net.folder;
    folder.run(&format!("account rekey 8 --member 0 --public-key {}", new_key(folder, "bank.key"))).done();
    let start = |dir: &str, account: u32| {
        std::fs::create_dir(folder.path(dir)).unwrap();
        let keys = format!("keys = [{{ file = '../bank.key', account = {account} }}]");
        folder.write(&format!("{dir}/adapter.toml"), &keys);
        start_adapter(folder, 0, dir)
    };
    let first = start("first", 0);
    eventually(|| first.get("/v1/status").body.contains("wrong_key").then_some(()));
    let standby = start("standby", 8);
    standby.pay("first", &order(8, 1, "0.01")).json(200);
    first.pay("second", &order(8, 1, "0.01")).fails(503, "superseded");
    standby.pay("second", &order(8, 1, "0.01")).json(200);
    start("newest", 0).pay("third", &order(8, 1, "0.01")).json(200);
}

/// A payment is signed with the account's old key, and its bytes arrive once the operator has ordered that back. Meanwhile the account has a `new` key,
/// and the adapter that comes `next` is asked about it. Gives the status of that answer, and what has been paid.
fn ask_between_two_rekeys(
    version: FormatVersion,
    new: &str,
    next: &str,
    ask: fn(&Adapter) -> u16,
) -> (u16, u64) {
    let mut net = start_net_in(version);
    let [old, listed, foreign] =
        ["old", "listed", "foreign"].map(|name| new_key(&net.folder, &format!("{name}.key")));
    let rekey =
        |folder: &Folder, key| folder.run(&format!("account rekey 8 --member 0 --public-key {key}")).done();
    let start = |folder: &Folder, dir: &str| {
        std::fs::create_dir_all(folder.path(dir)).unwrap();
        let keys = "keys = [{ file = '../old.key', account = 8 }, { file = '../listed.key', account = 8 }]";
        folder.write(&format!("{dir}/adapter.toml"), keys);
        Adapter::start(
            folder.command(&format!("adapter --member 0 --dir {dir} --listen 127.0.0.1:0 --timeout 2")),
        )
    };
    rekey(&net.folder, &old);
    let mut adapter = start(&net.folder, "first");
    eventually(|| (adapter.pay("warm", &order(8, 2, "0.01")).status == 200).then_some(()));
    net.processes.kill_all();
    // Closing it would stop the adapter.
    let flags = rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY;
    let stored =
        rusqlite::Connection::open_with_flags(net.folder.path("first/data/signed.db"), flags).unwrap();
    let signed = eventually(|| {
        adapter.pay("invoice", &order(8, 1, "0.01")).fails(504, "unknown");
        let sql = "SELECT submissions FROM signed ORDER BY number DESC";
        let bytes: Vec<u8> = stored.query_row(sql, [], |row| row.get(0)).ok()?;
        let newest = borsh::from_slice::<Vec<Submission>>(&bytes).unwrap().pop();
        newest.filter(|its| its.content.lines().any(|line| line.transfer.to == AccountId(1)))
    });
    signal(&adapter.process, Signal::STOP);
    net.start_all();
    rekey(&net.folder, if new == "listed" { &listed } else { &foreign });
    match next {
        "running" => signal(&adapter.process, Signal::CONT),
        "first without signed.db" => {
            drop(adapter);
            for file in ["signed.db", "signed.db-wal"] {
                std::fs::remove_file(net.folder.path("first/data").join(file)).unwrap();
            }
            adapter = start(&net.folder, "first");
        }
        dir => {
            drop(adapter);
            adapter = start(&net.folder, dir);
        }
    }
    let status =
        eventually(|| (0..2).map(|_| ask(&adapter)).min().filter(|status| *status < 500 || new == "foreign"));
    signal(&adapter.process, Signal::STOP);
    let back = net.folder.run(&format!("account rekey 8 --member 0 --public-key {old}"));
    match version {
        V4 => back.fails(4, "activate version 5 first"),
        _ => assert_eq!((back.exit, &back.json["status"]), (1, &"weak_key".into()), "{back:?}"),
    }
    let patience = std::time::Duration::from_secs(3);
    net.folder.with_client(async |client, _| drop(client.with_timeout(patience).submit(&signed, None).await));
    (status, balance(&net.folder, 1) - OPENING)
}

fn repeat_between_two_rekeys(version: FormatVersion, new: &str, next: &str) -> (u16, u64) {
    ask_between_two_rekeys(version, new, next, |adapter| adapter.pay("invoice", &order(8, 1, "0.01")).status)
}

#[test]
fn a_key_that_comes_back_pays_no_request_that_was_not_found() {
    let look_up = |adapter: &Adapter| adapter.get("/v1/payments/invoice?from=8").status;
    for version in [V4, V5] {
        assert_eq!(ask_between_two_rekeys(version, "listed", "running", look_up), (404, 0), "{version:?}");
    }
}

#[test]
fn a_key_that_comes_back_pays_no_request_twice() {
    for (version, next) in [(V4, "running"), (V4, "first"), (V5, "running"), (V5, "first")] {
        assert_eq!(repeat_between_two_rekeys(version, "listed", next), (200, 1), "{version:?}, {next}");
    }
}

#[test]
fn a_key_that_comes_back_pays_no_request_that_was_refused() {
    for version in [V4, V5] {
        let (status, paid) = repeat_between_two_rekeys(version, "foreign", "running");
        assert!(status >= 500 || paid == 0, "it has got {status} in {version:?}");
    }
}

/// A standby knows nothing of the first signing, and no account lets it raise the old key's fence.
#[test]
fn a_key_that_comes_back_pays_no_request_that_a_standby_has_paid() {
    assert_eq!(repeat_between_two_rekeys(V5, "listed", "standby"), (200, 1));
}

#[test]
fn a_key_that_comes_back_in_version_4_pays_no_request_that_a_standby_has_paid() {
    assert_eq!(repeat_between_two_rekeys(V4, "listed", "standby"), (200, 1));
}

/// The adapter then knows no more than a standby.
#[test]
fn a_key_that_comes_back_pays_no_request_twice_after_a_lost_file_of_signings() {
    assert_eq!(repeat_between_two_rekeys(V5, "listed", "first without signed.db"), (200, 1));
}

fn lock_databases(folder: &Folder) -> [rusqlite::Connection; 2] {
    ["index", "signed"].map(|name| {
        let lock = rusqlite::Connection::open(folder.path(format!("first/data/{name}.db"))).unwrap();
        lock.execute_batch("BEGIN IMMEDIATE").map(|()| lock).unwrap()
    })
}

fn expect_the_standby_to_stay(folder: &Folder, first: &Adapter, locks: [rusqlite::Connection; 2]) {
    let standby = start_adapter(folder, 0, "standby");
    standby.pay("second", &order(0, 1, "0.01")).json(200);
    locks.iter().for_each(|lock| lock.execute_batch("ROLLBACK").unwrap());
    let status = eventually(|| {
        Some(first.get("/v1/status")).filter(|it| it.status == 200 || it.body.contains("superseded"))
    });
    status.fails(503, "superseded");
    standby.pay("third", &order(0, 1, "0.01")).json(200);
}

/// A known issue: another adapter could pay the same idempotency key under any key whose fence has not been raised.
#[test]
#[should_panic(expected = "the payment has waited for every fence")]
fn a_first_payment_waits_only_for_the_fence_of_its_own_key() {
    let net = start_net();
    let height = start_adapter(&net.folder, 0, "a").pay("first", &order(0, 1, "0.01")).json(200)["height"]
        .as_u64()
        .map(Height);
    let others =
        net.folder.with_client(async |client, _| client.account(AccountId(4), height).await.unwrap().1.fence);
    assert_eq!(others, 0, "the payment has waited for every fence");
}
