//! Adapters that follow the institutions' records on the chain.

use rustix::process::Signal;
use switchyard_harness::testnet::Spec;
use switchyard_types::*;

use super::access::write_credentials;
use super::iso_banks::*;
use super::messages::{REPEATED, SETTLED, expect, rejected, send};
use super::service::{Adapter, Http};
use super::{eventually, start_net, start_net_in};
use crate::fixture::{Folder, Net, signal};
use crate::pruned::{prune_once, pruning_net};
use crate::{OPENING, balance};

/// It has the keys of only these `accounts`, and whatever else lies in its folder.
pub fn launch(folder: &Folder, dir: &str, accounts: &[u32], settings: &str, options: &str) -> Adapter {
    let test = switchyard_client::read_genesis(&folder.path("genesis.json")).unwrap().test.unwrap();
    let mut text = format!("instant_seconds = 600\n{settings}\n");
    std::fs::create_dir_all(folder.path(dir)).unwrap();
    for account in accounts {
        let path = folder.path(format!("{dir}/{account}.key"));
        if !path.exists() {
            switchyard_client::key_file::write(&path, &test.key_seed(TestKey::Account(AccountId(*account))))
                .unwrap();
        }
        text += &format!("[[keys]]\nfile = '{account}.key'\naccount = {account}\n");
    }
    folder.write(&format!("{dir}/adapter.toml"), &text);
    let member = accounts[0] % 4;
    Adapter::start(
        folder.command(
            format!("adapter --member {member} --dir {dir} --listen 127.0.0.1:0 {options}").trim_end(),
        ),
    )
}

fn start(folder: &Folder, dir: &str, accounts: &[u32]) -> Adapter {
    let adapter = launch(folder, dir, accounts, "", "--timeout 100");
    await_status(&adapter, 200);
    adapter
}

fn enrol(folder: &Folder, bic: &str, account: u32, adapter: &Http) {
    folder.run(&format!("institution enrol --bics {bic} --sponsor {}", account % 4)).done();
    post(folder, bic, account, adapter);
}

fn post(folder: &Folder, bic: &str, account: u32, adapter: &Http) {
    folder
        .run(&format!("institution post {bic} --accounts {account} --adapter http://{}", adapter.address))
        .done();
}

pub fn overseen(net: Net) -> Net {
    net.folder.run("overseer now --overseer 3").done();
    net
}

pub fn by_id(payer: &str, payee: &str, id: &str) -> String {
    pacs_009(payer, payee, &(element("EndToEndId", id) + &element("TxId", id)))
}

#[test]
fn running_adapters_pay_a_new_bank_and_follow_its_sign_off_and_its_restriction() {
    let net = overseen(start_net());
    let folder = &net.folder;
    let (certificate, tls) = write_credentials(folder, "b");
    let (a, b) = (start(folder, "a", &[1]), launch(folder, "b", &[9], tls, "--timeout 100"));
    let b = b.trusting(certificate.der());
    enrol(folder, A, 1, &a);
    expect(&send(&a, &pacs_009(A, B, &uetr(1))), &rejected("RC01"));
    folder.run(&format!("institution enrol --bics {B} --sponsor 1")).done();
    assert_eq!(folder.run(&format!("institution enrol --bics {B} --sponsor 1")).done()["repeat"], true);
    let address = format!("institution post {B} --accounts 9 --adapter https://{}", b.address);
    folder.run(&address).fails(2, "a certificate");
    folder
        .run(&format!("{address} --adapter-certificates b/tls.pem --member 2"))
        .fails(1, "sponsor, member 1");
    folder.run(&format!("{address} --adapter-certificates b/tls.pem")).done();

    let instant = |number| {
        let paying = hold(&a, &b, pacs_008(A, B, &uetr(number)));
        expect(&send(&b, &pacs_002("ACCP", &[&original(&uetr(number))])), "<TxSts>ACSC<");
        expect(&paying.join().unwrap(), SETTLED);
    };
    instant(1);
    folder.run(&format!("institution sign-off {B}")).done();
    // A pacs.028 has the adapter take a fresh look, where it would otherwise hear of the block a moment later.
    expect(&send(&a, &pacs_028(&[&original(&uetr(1))])), "<TxSts>ACSC<");
    expect(&send(&a, &pacs_008(A, B, &uetr(2))), &rejected("AB08"));
    expect(&send(&a, &pacs_008(A, B, &uetr(1))), REPEATED);
    expect(&send(&a, &pacs_009(A, B, &uetr(3))), SETTLED);
    folder.run(&format!("institution sign-on {B}")).done();
    instant(2);

    folder.run(&format!("overseer restrict --institution {B} --only debits")).done();
    expect(&send(&b, &pacs_009(B, A, &uetr(4))), &rejected("AC06"));
    folder.run(&format!("overseer lift --institution {B}")).done();
    expect(&send(&b, &pacs_009(B, A, &uetr(5))), SETTLED);
    assert_eq!([1, 9].map(|account| balance(folder, account)), [OPENING - 1000, OPENING + 1000]);

    write_credentials(folder, "other");
    folder.run(&format!("institution post {B} --adapter-certificates other/tls.pem")).done();
    expect(&send(&a, &pacs_028(&[&original(&uetr(1))])), "<TxSts>ACSC<");
    expect(&send(&a, &pacs_009(A, B, &uetr(6))), "undelivered");
    folder.run(&format!("institution post {B} --adapter-certificates b/tls.pem")).done();
    await_inbox_message(&b, &mut "0".into(), "000000000006");
    folder.run("audit").done();
}

#[test]
fn two_adapters_pay_one_id_once_from_an_old_and_a_new_account_and_under_a_new_bic() {
    let net = overseen(start_net());
    let folder = &net.folder;
    let (old, b) = (start(folder, "old", &[1]), start(folder, "b", &[2]));
    folder.run(&format!("institution enrol --bics {A} --sponsor 1")).done();
    folder.run(&format!("institution adopt {A} --accounts 9,17")).done();
    post(folder, A, 1, &old);
    enrol(folder, B, 2, &b);
    expect(&send(&old, &by_id(A, B, "one")), SETTLED);

    let new = launch(folder, "new", &[17, 9], "", "--timeout 100 --standby");
    post(folder, A, 9, &new);
    folder.run(&format!("institution name {A} --bics {A},{C}")).done();
    eventually(|| (folder.run("adapter promote --dir new").exit == 0).then_some(()));
    expect(&send(&new, &by_id(A, B, "one")), REPEATED);
    expect(&send(&new, &by_id(C, B, "one")), &rejected("AM05"));
    expect(&send(&new, &by_id(C, B, "two")), SETTLED);
    // It shares no key with its successor.
    old.pay("late", &serde_json::json!({"from": 1, "to": 2, "amount": "1.00", "currency": "EUR"}))
        .fails(503, "superseded");
    new.pay("own", &serde_json::json!({"from": 17, "to": 2, "amount": "1.00", "currency": "EUR"})).json(200);
    assert_eq!(
        [1, 9, 2].map(|account| balance(folder, account)),
        [OPENING - 500, OPENING - 500, OPENING + 1100]
    );
    await_inbox_message(&b, &mut "0".into(), "two");
    let refused = folder.run("fence raise 17");
    assert!(refused.exit == 1 && refused.json.to_string().contains("not_held"), "{refused:?}");
}

#[test]
fn banks_of_a_file_enrol_after_the_upgrade_with_no_restart_and_pay_nothing_twice() {
    let net = start_net_in(FormatVersion::V4);
    let (folder, banks) = (&net.folder, Banks::new());
    let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(folder, member, dir));
    expect(&send(&a, &by_id(A, B, "one")), SETTLED);
    folder.run("upgrade now --to 5 --timeout 120").done();
    folder.run("overseer now --overseer 3").done();

    let commands = folder.run("directory orders --dir a").done()["commands"].take();
    let command = |place: usize| {
        let text = commands[place].as_str().unwrap().replace("switchyard ", "").replace('\'', "");
        text.replace("MEMBER", &(place / 2).to_string())
    };
    folder.run(&command(0)).done();
    folder.run(&format!("institution adopt {A} --accounts 4")).done();
    folder.run(&command(1).replace("0,4", "0")).done();
    expect(&send(&a, &by_id(A, B, "one")), REPEATED);
    expect(&send(&a, &by_id(A, B, "two")), "lacks account 4");
    folder.run(&command(1)).done();
    eventually(|| send(&a, &by_id(A, B, "two")).contains(SETTLED).then_some(()));
    (2..4).for_each(|place| _ = folder.run(&command(place)).done());
    expect(&send(&b, &by_id(B, A, "one")), SETTLED);
    expect(&send(&b, &by_id(B, C, "file")), "ACSC");

    drop(a);
    let without_the_file = start(folder, "standby", &[0, 4]);
    for id in ["one", "two"] {
        expect(&send(&without_the_file, &by_id(A, B, id)), REPEATED);
    }
    assert_eq!(balance(folder, 0), OPENING - 500);
}

#[test]
fn an_enrolment_revives_no_account_in_a_currency_that_the_bank_has_given_up() {
    let (net, mut banks) = (overseen(start_net()), Banks::new());
    banks.stated();
    banks.directory = banks.entry(A, 0) + &banks.entry_with(B, 1) + &banks.entry(C, 2);
    let (folder, a) = (&net.folder, banks.start(&net.folder, 0, "a"));
    let dollars = |id| send(&a, &by_id(A, B, id).replace("EUR", "USD"));
    expect(&dollars("before"), &rejected("AM03"));
    let commands = folder.run("directory orders --dir a").done()["commands"].take();
    let [_, posted] = [2, 3].map(|place| {
        let text = commands[place].as_str().unwrap().replace("switchyard ", "").replace('\'', "");
        folder.run(&text.replace("MEMBER", "1")).done()
    });
    assert_eq!(posted["frozen"], serde_json::json!([5]));
    expect(&dollars("after"), "<TxSts>RJCT<");
    assert_eq!(balance(folder, 5), OPENING);
}

#[test]
fn a_key_that_an_institution_shares_with_an_outsider_pays_for_only_one_of_them() {
    let mut spec = Spec::local(4, 40, "pbft", FaultModel::Byzantine).unwrap();
    (spec.currencies, spec.test.account_keys) = (vec![("EUR".into(), 2)], 8.try_into().ok());
    let mut net = Net::write(&spec);
    net.start_all();
    let net = overseen(net);
    let a = start(&net.folder, "a", &[1]);
    let order = |from: u32| serde_json::json!({"from": from, "to": 2, "amount": "1.00", "currency": "EUR"});
    a.pay("before", &order(9)).json(200);
    enrol(&net.folder, A, 1, &a);
    a.pay("own", &order(1)).json(200);
    a.pay("outsider", &order(9)).fails(503, "wrong_key");
}

#[test]
fn the_records_outlast_pruning_and_reach_a_validator_with_an_empty_disk() {
    let mut net = overseen(pruning_net(FormatVersion::NEWEST));
    net.folder.run(&format!("institution enrol --bics {A} --sponsor 1")).done();
    net.folder.run(&format!("institution post {A} --accounts 1 --adapter http://127.0.0.1:1")).done();
    net.folder.run(&format!("overseer restrict --institution {A}")).done();
    let listed = net.folder.run("institution list").done();
    prune_once(&mut net);
    net.processes.kill(ValidatorId(3));
    std::fs::remove_dir_all(net.folder.path("validator-3/data")).unwrap();
    net.processes.start(ValidatorId(3)).unwrap();
    // The others may still count its former process.
    eventually(|| (net.folder.run("balance 1 --validator 3").exit == 0).then_some(()));
    net.folder.await_status(|status| status["voters"] == 4);
    assert_eq!(net.folder.run("institution list --validator 3").done(), listed);
    assert_eq!(net.folder.run("balance 1 --validator 3").done()["institution"], 1);
    net.folder.run("transfer --from 1 --to 2 --amount 1").fails(1, "the overseer has stopped");
}

#[test]
fn an_adapter_that_was_superseded_before_the_opening_does_not_take_the_new_fence() {
    let net = overseen(start_net());
    let (folder, order) = (&net.folder, super::json::order(1, 2, "0.01"));
    let [first, second] = ["a", "b"].map(|dir| launch(folder, dir, &[1], "", "--timeout 100 --standby"));
    eventually(|| (folder.run("adapter promote --dir a").exit == 0).then_some(()));
    first.pay("one", &order).json(200);
    signal(&first.process, Signal::STOP);
    eventually(|| (folder.run("adapter promote --dir b").exit == 0).then_some(()));
    second.pay("two", &order).json(200);

    // The first hears of the opening before its successor does.
    signal(&second.process, Signal::STOP);
    enrol(folder, A, 1, &second);
    signal(&first.process, Signal::CONT);
    first.pay("three", &order).fails(503, "superseded");
    signal(&second.process, Signal::CONT);
    assert_eq!(
        ["two", "three"].map(|key| second.pay(key, &order).json(200)["repeat"].clone()),
        [true, false]
    );
    assert_eq!(balance(folder, 2), OPENING + 3);
}
