//! A network that is founded and run with every operator's, issuer's and account's key in a device.

mod softhsm;

use std::fs;

use serde_json::{Value, json};
use switchyard_harness::ports::Host;
use switchyard_harness::processes::Processes;
use switchyard_types::Committee;

use self::softhsm::{Hsm, PIN, finish, uri};
use crate::service::Adapter;
use crate::{BINARY, eventually};

/// Member 0 has the issuer's account 0, and the accounts 1 and 2 with 1,000 each.
fn found(hsm: &Hsm, addresses: &[String]) -> Processes {
    let [issuer, payer] = ["issuer", "payer"].map(|name| hsm.new_key(name));
    hsm.0.write("accounts.csv", &format!("key,balance\n{issuer},0\n{payer},1000\n{payer},1000\n"));
    for (member, address) in addresses.iter().enumerate() {
        let first = "--network-name example --currencies EUR --issues EUR --accounts accounts.csv";
        let (keys, first) = (new_member(hsm, member), if member == 0 { first } else { "" });
        hsm.run(&format!("genesis add --net draft --name m{member} --address {address} {keys} {first}"))
            .done();
    }
    for member in 0..4 {
        let accounts = if member == 0 { "--accounts accounts.csv" } else { "--no-accounts" };
        hsm.run(&format!("genesis sign --net draft --key operator-{member}.key {accounts}")).done();
    }
    (0..4).for_each(|member| _ = hsm.run(&format!("init --net draft --dir validator-{member}")).done());
    let mut processes = Processes::new(BINARY.as_ref(), &hsm.0.path(""), Committee::new(4));
    processes.start_all().unwrap();
    eventually(|| (hsm.run("status").json["voters"] == 4).then_some(()));
    processes
}

fn new_member(hsm: &Hsm, member: usize) -> String {
    fs::create_dir(hsm.0.path(format!("validator-{member}"))).unwrap();
    let validator = hsm.run(&format!("keygen --out validator-{member}/validator.key")).done();
    let operator = hsm.new_key(&format!("operator-{member}"));
    format!("--validator-key {} --operator-key {operator}", validator["public_key"].as_str().unwrap())
}

fn approve(hsm: &Hsm, line: &str) {
    (0..3).for_each(|member| _ = hsm.run(&format!("{line} --key operator-{member}.key")).done());
}

fn pay_and_issue(hsm: &Hsm) {
    hsm.run("transfer --from 1 --to 2 --amount 1 --name first --key payer.key").done();
    let by_uri = format!("transfer --from 1 --to 2 --amount 2 --name invoice --key {}", uri("payer"));
    finish(hsm.command(&by_uri).env("SWITCHYARD_PIN", PIN)).done();
    hsm.run("issue --to 2 --amount 40 --name funding --key issuer.key").done();
    hsm.run("issue --to 0 --amount 100 --name reserve --key issuer.key").done();
    hsm.0.write("list.csv", "from,to,amount\n0,2,100\n1,2,200\n");
    hsm.run("submit list.csv --name list --results results.csv --key payer.key --key issuer.key").done();
}

fn govern(hsm: &Hsm, addresses: &[String]) {
    let key = hsm.new_key("yen");
    hsm.run(&format!("currency propose yen.json --code JPY:0 --issuer 3 --public-key {key}")).done();
    approve(hsm, "currency approve yen.json");
    hsm.run("currency submit yen.json --key operator-1.key --sign-to order.json --valid-hours 1").done();
    hsm.run("order send order.json").done();
    hsm.run(&format!("account open --currency JPY --public-key {key} --key operator-2.key")).done();
    hsm.run(&format!("member post --address {} --key operator-1.key", addresses[1])).done();
    new_member(hsm, 4);
    let place = format!("--address {} --dir validator-4", addresses[4]);
    hsm.run(&format!("member apply elm.json --name elm {place} --key operator-4.key")).done();
    hsm.run("member propose admit.json --admit elm.json").done();
    approve(hsm, "member approve admit.json");
}

fn recover(hsm: &Hsm, processes: &mut Processes) {
    processes.kill_all();
    (0..2).for_each(|lost| fs::remove_dir_all(hsm.0.path(format!("validator-{lost}/data"))).unwrap());
    processes.start_all().unwrap();
    eventually(|| {
        fs::remove_file(hsm.0.path("decision.json")).ok();
        (hsm.run("recover propose decision.json --accept-loss").exit == 0).then_some(())?;
        let decision: Value = serde_json::from_str(&hsm.0.read("decision.json")).unwrap();
        (0..4).all(|validator| decision["motion"]["starts"][validator].is_array()).then_some(())
    });
    approve(hsm, "recover approve decision.json --accept-risk");
    hsm.run("recover submit decision.json").done();
}

fn fail_to_pay(hsm: &Hsm) {
    let pay = |key: &str| hsm.run(&format!("transfer --from 1 --to 2 --amount 500 --name never --key {key}"));
    let (bare, whole) = (uri("payer"), format!("{}&pin-source=pin", uri("payer")));
    hsm.while_unplugged(|| pay("payer.key").fails(3, "no token that matches"));
    let hanging = hsm.hang();
    pay(&format!("{whole}&x-timeout=1")).fails(3, "has not answered within 1s");
    drop(hanging);
    hsm.write_secret("typo", "a-wrong-pin");
    pay(&format!("{bare}&pin-source=typo")).fails(2, "the PIN is wrong");
    pay(&bare).fails(2, "it needs a PIN");
    pay(&format!("{bare}&pin-value={PIN}")).fails(2, "may not hold the PIN");
    pay(&format!("{bare}&pin-source={PIN}")).fails(2, "the file that `pin-source` names");
    pay(&format!("{bare}&pin-source=list.csv")).fails(2, "chmod 600");
    pay(&whole.replace("libsofthsm2", "absent")).fails(2, "library cannot be loaded");
    pay(&whole.replace("payer", "absent")).fails(2, "holds no private Ed25519 key");
    pay("issuer.key").fails(1, "does not own");
    hsm.run("validator rekey --key operator-0.key --new-key yen.key").fails(2, "must be a file");

    hsm.generate("payer", 2);
    pay("payer.key").fails(2, "several of its private keys");
    for half in ["privkey --id 01", "pubkey --id 02"] {
        hsm.tool(&format!("--pin env:PIN --delete-object --label payer --type {half}"));
    }
    pay("payer.key").fails(2, "signed with another key");
    hsm.run("submit list.csv --name again --results again.csv --key payer.key --key issuer.key")
        .fails(2, "signed with another key");
}

fn pay_through_the_adapter(hsm: &Hsm) {
    fs::create_dir(hsm.0.path("bank")).unwrap();
    let key = format!("{}&pin-source=../pin&x-timeout=3", uri("payer"));
    hsm.0.write("bank/adapter.toml", &format!("keys = [{{ file = '{key}', account = 1 }}]"));
    let adapter = Adapter::start(hsm.command("adapter --member 0 --dir bank --listen 127.0.0.1:0"));
    let order = json!({"from": 1, "to": 2, "amount": "0.10", "currency": "EUR"});
    assert!(adapter.pay("first", &order).body.contains("settled"));
    let hanging = hsm.hang();
    ["second", "abandoned"].iter().for_each(|key| adapter.pay(key, &order).fails(503, "device"));
    adapter.get("/v1/accounts/1").json(200);
    adapter.get("/v1/status").fails(503, "device");
    drop(hanging);
    hsm.while_unplugged(|| (0..2).for_each(|_| adapter.pay("second", &order).fails(503, "device")));
    eventually(|| (adapter.get("/v1/status").status == 200).then_some(()));
    eventually(|| adapter.pay("second", &order).body.contains("settled").then_some(()));
}

#[test]
#[ignore = "needs SoftHSM and OpenSC"]
fn keys_in_a_device_do_all_that_files_do_and_a_device_that_fails_sends_nothing() {
    let hsm = &Hsm::new();
    let addresses =
        Vec::from_iter(Host::free_on_loopback(5).unwrap().iter().map(|host| host.addresses().peer));
    let (mut processes, balance) =
        (found(hsm, &addresses[..4]), || hsm.run("balance 2").done()["balance"].clone());
    pay_and_issue(hsm);
    assert_eq!(balance(), 1343);
    pay_through_the_adapter(hsm);
    govern(hsm, &addresses);
    fail_to_pay(hsm);
    assert_eq!(balance(), 1363);
    recover(hsm, &mut processes);
    hsm.run("account freeze 1 --key operator-0.key").done();
    assert_eq!(balance(), 1363);
}

#[test]
#[ignore = "needs SoftHSM and OpenSC"]
fn no_output_replaces_a_devices_key_file_or_pin_and_a_key_that_never_signs_is_refused_for_good() {
    let hsm = &Hsm::new();
    let addresses =
        Vec::from_iter(Host::free_on_loopback(4).unwrap().iter().map(|host| host.addresses().peer));
    let _processes = found(hsm, &addresses);
    let pay = "transfer --from 1 --to 2 --amount 5 --key";
    for file in ["payer.key", "pin"] {
        let before = hsm.0.read(file);
        let reply = hsm.run(&format!("{pay} payer.key --name rent --receipt {file}")).json;
        assert!(reply["error"] == "bad_file" || reply["receipt_saved"] == false, "{reply}");
        assert_eq!(hsm.0.read(file), before);
    }
    hsm.tool("--pin env:PIN --keypairgen --key-type EC:edwards25519 --label strict --always-auth");
    let key = format!("{}&pin-source=pin", uri("strict"));
    let shown = hsm.run(&format!("keygen --show {key}")).done();
    let public = shown["public_key"].as_str().unwrap();
    hsm.run(&format!("account rekey 1 --public-key {public} --key operator-0.key")).done();
    hsm.run(&format!("{pay} {key} --name never")).fails(2, "for each signature");
}
