//! A network of release 0.9.0 with institutions, their adapters and an archive, which `scripts/write-old-network.sh` made with
//! `BANKS=1`. The banks paid in round 1, a rollback followed, and they paid again in round 2.

use serde_json::{Value, json};

use crate::adapter::messages::{expect, message, send};
use crate::adapter::service::Adapter;
use crate::fixture::*;
use crate::upgrade::assert_keeps_its_receipts;

const BICS: [&str; 2] = ["AAAADEFF", "BBBBFRPP"];

fn unpack() -> Net {
    Net::unpack_of("0.9.0", "banks")
}

/// A later release may add fields.
fn keeps(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(_), Value::Object(then)) => then.iter().all(|(name, its)| keeps(&now[name], its)),
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| keeps(now, then))
        }
        _ => now == then,
    }
}

/// Validator 0 has a snapshot and a delta, validator 1 only its snapshots, and validator 2 only its log.
#[test]
fn a_network_of_0_9_0_opens_from_its_deltas_its_snapshots_and_its_log() {
    let mut net = unpack();
    for (validator, kind) in [(1, "delta"), (2, "delta"), (2, "snapshot")] {
        let files = std::fs::read_dir(net.folder.path(format!("validator-{validator}/data"))).unwrap();
        let files = files.map(|file| file.unwrap().path());
        let removed = files.filter(|file| file.extension().is_some_and(|its| its == kind));
        assert!(removed.map(|file| std::fs::remove_file(file).unwrap()).count() > 0);
    }
    net.start_all();
    let folder = &net.folder;
    let loaded = [0, 1, 2].map(|validator| {
        let log = folder.read(&format!("validator-{validator}/log"));
        let line = log.lines().find(|line| line.contains("loaded the ledger")).unwrap();
        let line: Value = serde_json::from_str(line).unwrap();
        ["snapshot", "height"].map(|field| line[field].as_str().unwrap().parse::<u64>().unwrap())
    });
    assert!(matches!(loaded, [[(1..), _], [(1..), _], [0, 0]]) && loaded[0][0] < loaded[0][1], "{loaded:?}");

    let pay = |payer, name| folder.run(&format!("transfer --from {payer} --to 3 --amount 1 --name {name}"));
    assert_eq!([pay(2, "undone"), pay(2, "last")].map(|paid| paid.done()["repeat"] == true), [false, true]);
    for payer in [20, 31, 32] {
        assert_eq!(pay(payer, "stopped").json["status"], "frozen", "account {payer}");
    }
    assert_eq!(pay(21, "old-key").json["error"], "unauthorised");
    let statement = folder.run("statement --account 10 --since 2020-01-01 --until now").done();
    let feed = statement["csv"].as_str().unwrap();
    for round in [1, 2] {
        assert_eq!(
            feed.matches(&format!("order {round}")).count(),
            4,
            "two holds and their releases: {feed}"
        );
    }
    assert_keeps_its_receipts(folder);
    assert_eq!(folder.run("audit").done()["valid"], true);
}

#[test]
fn an_archive_of_0_9_0_gives_its_receipts_and_passes_an_audit() {
    let folder = &unpack().folder;
    for name in ["first", "round-1", "last"] {
        let kept = folder.run(&format!("verify --genesis genesis.json receipts/{name}")).done();
        let found = folder.run(&format!("receipt --archive vault --from 2 --name {name}")).done();
        assert!(kept["id"].is_string() && kept["id"] == found["id"], "{name}");
    }
    assert_eq!(folder.run("audit --archive vault").done()["valid"], true);
}

#[test]
fn adapters_of_0_9_0_keep_their_feeds_their_messages_and_their_keys() {
    let mut net = unpack();
    net.start_all();
    let folder = &net.folder;
    let [payer, payee] = [0, 1].map(|bank| {
        let options = format!("--as-institution {} --member {bank} --dir bank-{bank}", BICS[bank]);
        let adapter =
            Adapter::start(folder.command(&format!("adapter {options} --listen 127.0.0.1:0 --timeout 100")));
        crate::observers::fixture::await_that("it pays", || adapter.get("/v1/status").status == 200);
        for (file, path, list) in
            [("feed", "feed?after=0", "entries"), ("inbox", "iso20022/inbox", "letters")]
        {
            let then: Value =
                serde_json::from_str(&folder.read(&format!("bank-{bank}/{file}.json"))).unwrap();
            let now = adapter.get(&format!("/v1/{path}")).json(200);
            assert!(then[list].is_array() && keeps(&now[list], &then[list]), "{now} was {then}");
        }
        adapter
    });
    let before = folder.run("balance 5").done()["balance"].clone();
    let order = json!({"from": 4, "to": 5, "amount": "1.00", "currency": "EUR"});
    for round in [1, 2] {
        assert_eq!(payer.pay(&format!("key-{round}"), &order).json(200)["repeat"], true);
        ["008", "009"].iter().for_each(|kind| expect(&send(&payer, &message(kind, round)), "ACSC"));
    }
    assert_eq!(folder.run("balance 5").done()["balance"], before);
    assert_eq!(payer.pay("key-3", &order).json(200)["repeat"], false);
    drop(payee);
}
