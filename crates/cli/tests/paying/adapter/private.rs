//! Adapters that have only their institution's certificate.

use switchyard_harness::testnet::Spec;
use switchyard_types::*;

use super::eventually;
use super::institutions::{by_id, launch, overseen};
use super::iso_banks::*;
use super::json::order;
use super::messages::{REPEATED, SETTLED, expect, rejected, send};
use super::service::Adapter;
use crate::banks::*;
use crate::fixture::{Folder, Net};
use crate::pruned::{prune_once, start_pruning};
use crate::{OPENING, balance};

const NOWHERE: &str = "127.0.0.1:1";

fn written(version: FormatVersion) -> Net {
    let mut spec = Spec { version, ..Spec::local(4, 100, "pbft", FaultModel::Byzantine).unwrap() };
    (spec.test.opening_balance, spec.currencies) = (OPENING, vec![("EUR".into(), 2)]);
    with_tls(&spec)
}

fn start_net(version: FormatVersion) -> Net {
    let mut net = written(version);
    net.start_all();
    net
}

/// Other banks are sent to it from now on.
fn start(folder: &Folder, bic: &str, dir: &str, account: u32, options: &str) -> Adapter {
    let adapter = launch(folder, dir, &[account], "", &format!("--timeout 100 {} {options}", as_bank(bic)));
    folder.run(&format!("institution post {bic} --adapter http://{}", adapter.address)).done();
    adapter
}

#[test]
fn two_banks_pay_each_other_and_a_standby_pays_nothing_again() {
    let net = overseen(start_net(FormatVersion::NEWEST));
    let folder = &net.folder;
    enrol(folder, A, 1, NOWHERE);
    enrol(folder, B, 2, NOWHERE);
    let (a, b) = (start(folder, A, "a", 1, ""), start(folder, B, "b", 2, ""));
    [&a, &b].iter().for_each(|its| await_status(its, 200));
    let paying = hold(&a, &b, pacs_008(A, B, &uetr(1)));
    expect(&send(&b, &pacs_002("ACCP", &[&original(&uetr(1))])), "<TxSts>ACSC<");
    expect(&paying.join().unwrap(), SETTLED);
    expect(&send(&a, &by_id(A, B, "one")), SETTLED);
    folder.run(&format!("overseer restrict --institution {A}")).done();
    expect(&send(&a, &by_id(A, B, "stopped")), &rejected("AC06"));
    folder.run(&format!("overseer lift --institution {A}")).done();
    expect(&send(&b, &by_id(B, A, "back")), SETTLED);

    a.pay("key", &order(1, 3, "0.07")).json(200);
    a.pay("foreign", &order(5, 3, "0.07")).fails(403, "forbidden");
    a.get("/v1/accounts/5").fails(403, "forbidden");
    assert_eq!(a.get("/v1/accounts/1").json(200)["balance"], "9994.93");
    folder.write("many.csv", "from,to,amount\n3,4,1\n3,1,2\n");
    folder.run("submit many.csv --name many").done();
    let last = a.follow(&mut "0".into()).pop().unwrap();
    let receipt = |index: u64| a.get(&format!("/v1/receipts/{}/{index}", last["height"]));
    let index = last["index"].as_u64().unwrap();
    assert_eq!([receipt(index).status, receipt(index - 1).status], [200, 404]);
    let statement = a.get("/v1/accounts/1/statement?since=2020-01-01").json(200);
    assert!(statement.to_string().contains("9994.95"), "{statement}");
    folder.write("apart.csv", "from,to,amount\n3,2,1\n4,5,1\n");
    folder.run("submit apart.csv --name apart").done();
    let apart = b.follow(&mut "0".into()).pop().unwrap();
    b.get(&format!("/v1/receipts/{}/{}", apart["height"], apart["index"])).fails(403, "forbidden");

    let standby = start(folder, A, "standby", 1, "--standby");
    eventually(|| (folder.run("adapter promote --dir standby").exit == 0).then_some(()));
    expect(&send(&standby, &by_id(A, B, "one")), REPEATED);
    assert_eq!(standby.pay("key", &order(1, 3, "0.07")).json(200)["repeat"], true);
    a.pay("late", &order(1, 3, "0.01")).fails(503, "superseded");
    assert_eq!(balance(folder, 1), OPENING - 505);
    drop(a);
    let as_member = Adapter::try_start(folder.command("adapter --member 1 --dir a --listen 127.0.0.1:0"));
    assert!(as_member.is_err_and(|said| said.to_string().contains("belongs to institution")));
}

#[test]
fn a_bank_that_has_paid_before_the_upgrade_keeps_its_keys_with_or_without_its_index() {
    let net = start_net(FormatVersion::V4);
    let folder = &net.folder;
    let as_member = launch(folder, "a", &[1], "", "--timeout 100");
    as_member.pay("old", &order(1, 3, "0.07")).json(200);
    drop(as_member);
    folder.run("upgrade now --to 5 --timeout 120").done();
    folder.run("overseer now --overseer 3").done();
    enrol(folder, A, 1, NOWHERE);
    for dir in ["a", "empty"] {
        let adapter = start(folder, A, dir, 1, "");
        assert_eq!(adapter.pay("old", &order(1, 3, "0.07")).json(200)["repeat"], true);
        assert_eq!(adapter.pay(dir, &order(1, 3, "0.01")).json(200)["repeat"], false);
    }
    assert_eq!(balance(folder, 1), OPENING - 9);
}

#[test]
fn after_pruning_a_new_bank_needs_no_past_and_an_adopted_account_waits_for_its_own() {
    let mut net = overseen(start_pruning(written(FormatVersion::NEWEST)));
    prune_once(&mut net);
    let folder = &net.folder;
    enrol(folder, B, 2, NOWHERE);
    let b = start(folder, B, "b", 2, "");
    b.pay("key", &order(2, 3, "0.01")).fails(503, "history_missing");

    prepare_bank(folder, A);
    folder.run(&format!("institution enrol --bics {A} --sponsor 1")).done();
    let key = folder.run("balance 1").done()["key"].take();
    let open_account = format!("account open --institution {A} --public-key {}", key.as_str().unwrap());
    folder.run(&open_account).done();
    folder.run("transfer --from 3 --to 100 --amount 50").done();
    open(folder, A, 100, NOWHERE);
    let launch = |dir: &str| {
        drop(launch(folder, dir, &[1], "", "--standby --net AAAADEFF --as-institution AAAADEFF"));
        let settings = format!("{dir}/adapter.toml");
        folder.write(&settings, &folder.read(&settings).replace("account = 1\n", "account = 100\n"));
        Adapter::start(folder.command(&format!(
            "adapter --member 1 --dir {dir} --listen 127.0.0.1:0 --timeout 100 {}",
            as_bank(A)
        )))
    };
    let a = launch("a");
    assert_eq!(a.pay("key", &order(100, 3, "0.07")).json(200)["repeat"], false);
    a.get("/v1/accounts/101").fails(403, "forbidden");
    assert_eq!(folder.run(&format!("{open_account} --name second")).done()["account"], 101);
    a.get("/v1/accounts/101").json(200);
    assert_eq!(launch("empty").pay("key", &order(100, 3, "0.07")).json(200)["repeat"], true);

    // A validator with an empty disk serves the rows after its snapshot.
    net.processes.kill(ValidatorId(3));
    std::fs::remove_dir_all(net.folder.path("validator-3/data")).unwrap();
    net.processes.start(ValidatorId(3)).unwrap();
    let alone = |line: &str| net.folder.run(&format!("{line} --validator 3 {}", as_bank(A)));
    eventually(|| (alone("balance 100").exit == 0).then_some(()));
    let height = net.folder.run("transfer --from 3 --to 100 --amount 6").done()["height"].take();
    let credits =
        alone(&format!("credits --account 100 --from-height {height} --until-height {height}")).done();
    assert_eq!(credits["credits"][0]["amount"], 6);
}

#[test]
fn a_bank_with_a_new_sponsor_pays_on_once_its_first_has_retired() {
    let mut spec = Spec::local(5, 100, "pbft", FaultModel::Byzantine).unwrap();
    (spec.test.opening_balance, spec.currencies) = (OPENING, vec![("EUR".into(), 2)]);
    let mut net = with_tls(&spec);
    net.start_all();
    let mut net = overseen(net);
    prepare_bank(&net.folder, A);
    net.folder.run(&format!("institution enrol --bics {A} --sponsor 4")).done();
    open(&net.folder, A, 4, NOWHERE);
    let line = format!("adapter --member 4 --dir a --listen 127.0.0.1:0 --timeout 100 {}", as_bank(A));
    let a = Adapter::start(net.folder.command(&line));
    a.pay("before", &order(4, 3, "0.01")).json(200);
    net.folder.run(&format!("overseer now --institution {A} --sponsor 2")).done();
    net.folder.run("member now --retire 4").done();
    net.processes.kill(ValidatorId(4));
    assert_eq!(a.pay("after", &order(4, 3, "0.01")).json(200)["status"], "settled");
    drop(a);
    let a = Adapter::start(net.folder.command(&line));
    assert_eq!(a.pay("after", &order(4, 3, "0.01")).json(200)["repeat"], true);
    assert_eq!(net.folder.run("transfer --from 9 --to 3 --amount 1").json["status"], "frozen");
}

#[test]
fn a_bank_takes_a_recall_although_it_may_not_read_its_senders_account() {
    let net = overseen(start_net(FormatVersion::NEWEST));
    let folder = &net.folder;
    enrol(folder, A, 1, NOWHERE);
    enrol(folder, B, 2, NOWHERE);
    let (a, b) = (start(folder, A, "a", 1, ""), start(folder, B, "b", 2, ""));
    [&a, &b].iter().for_each(|its| await_status(its, 200));
    expect(&send(&a, &pacs_009(A, B, &uetr(0))), SETTLED);
    let recall = std::fs::read_to_string("../adapter/samples/camt.056.xml").unwrap().replace("10.50", "5.00");
    expect(&send(&a, &recall), "<StsCd>");
    let by = b.get("/v1/iso20022/notices?wait=60").json(200)["notices"][0]["signed_by"].take();
    assert!(by["account"] == 1 && by["height"].is_null(), "{by}");
}
