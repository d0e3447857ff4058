use std::time::Duration;

use serde_json::json;
use switchyard_types::ValidatorId;

use super::{Banks, fields, verdict};
use crate::calendar::{self, Calendar};
use crate::{OPENING, new_key};

const UETR: &str = "8a562c67-ca16-48ba-b074-65581be6f011";

#[test]
fn an_instant_payment_is_accepted_rejected_or_left_to_expire() {
    let banks = Banks::start();
    let place = |options: &str| banks.run(&format!("hold place --from 1 --to 2 --amount 100 {options}"));
    let first = format!("--name a --expires-in 200 --reference rent --tag {UETR} --receipt placed");
    let hold = fields(&place(&first).done(), "hold");
    assert_eq!(verdict(place(&first)), "0 held open true");
    place("--name a --expires-in 200").fails(1, "conflict");
    assert_eq!(banks.verify("placed", "held")["hold"], hold);
    assert_eq!([banks.money(1), banks.money(2)], [(-100, 100), (0, 0)]);
    assert_eq!(
        fields(&banks.statement("--account 1"), "closing_balance closing_held debited"),
        "999900 100 0"
    );
    let spend = banks.run(&format!("transfer --from 1 --to 3 --amount {OPENING}"));
    assert_eq!(spend.json["status"], "insufficient_funds");

    for repeat in [false, true] {
        let accept = format!("hold accept {hold} --amount 70 --receipt accepted-{repeat}");
        assert_eq!(verdict(banks.run(&accept)), format!("0 settled accepted {repeat}"));
        let line = banks.verify(&format!("accepted-{repeat}"), "settled");
        assert_eq!(fields(&line, "amount_text reference tag"), format!("70 rent {UETR}"));
    }
    for other in ["accept", "reject"] {
        assert_eq!(verdict(banks.run(&format!("hold {other} {hold}"))), "1 already_accepted accepted false");
    }
    assert_eq!(
        fields(&place(&first).done(), "hold status state accepted"),
        format!("{hold} accepted accepted 70")
    );

    let hold = fields(&place("--name b --expires-in 200").done(), "hold");
    for repeat in [false, true] {
        let reject = format!("hold reject {hold} --reason AC04 --receipt rejected");
        assert_eq!(verdict(banks.run(&reject)), format!("0 released rejected {repeat}"));
    }
    assert_eq!(banks.verify("rejected", "released")["reason"], "AC04");
    assert_eq!(verdict(banks.run(&format!("hold accept {hold}"))), "1 already_rejected rejected false");
    assert_eq!(verdict(banks.run("receipt --from 1 --name b")), "1 held null null");

    let hold = fields(&place("--name c --expires-in 3").done(), "hold");
    banks.await_release(1);
    assert_eq!(verdict(banks.run(&format!("hold accept {hold}"))), "1 deadline_passed expired false");
    let shown = banks.run(&format!("hold show {hold} --receipt expired")).done();
    assert_eq!(banks.verify("expired", "released")["hold"], hold);
    assert_eq!(
        banks.run(&format!("block {}", shown["ended_height"])).done()["operations"],
        json!({"release": 1})
    );

    banks.run(&format!("transfer --from 2 --to 1 --amount 20 --returns {UETR}")).done();
    let held = "held hold 100";
    assert_eq!(
        banks.rows(1),
        [
            held,
            "refused pay 1000000",
            "debit accept 70",
            held,
            "released reject 100",
            held,
            "released release 100",
            "credit pay 20"
        ]
    );
    let offer = "notice hold 100";
    assert_eq!(
        banks.rows(2),
        [offer, "credit accept 70", offer, "notice reject 100", offer, "notice release 100", "debit pay 20"]
    );
    assert!(
        fields(&banks.statement("--account 1"), "csv")
            .contains(&format!("settled,,999950,0,EUR,1,pay,,{UETR},,true,\n"))
    );
    let operations = json!({"hold": 3, "accept": 1, "reject": 1, "release": 1, "pay": 1, "refused": 1});
    assert_eq!(banks.audit()["operations"], operations);
}

#[test]
fn bad_input_sends_nothing() {
    let banks = Banks::start();
    let key = new_key(&banks.0.folder, "other.key");
    let hold = fields(&banks.run("hold place --from 1 --to 2 --amount 5 --expires-in 200").done(), "hold");
    let place = "hold place --from 1 --to 2 --amount 5 --expires-in";
    for (table, rows) in [
        ("good", "1,-5\n2,5"),
        ("twice", "1,-5\n1,5"),
        ("odd", "1,-5\n2,4"),
        ("mixed", "1,-5\n5,5"),
        ("stranger", "1,-5\n777,5"),
        ("cents", "1,-5.00\n2,5.00"),
    ] {
        banks.0.folder.write(table, &format!("account,net\n{rows}\n"));
    }
    banks.run("deal make deal --from good --expires-in 200").done();
    let make = |table| format!("deal make new --expires-in 9 --from {table}");
    for (line, exit, words) in [
        (format!("{place} 0"), 2, "above 0"),
        (format!("{place} 3000000"), 2, "31 days"),
        (format!("{place} 9 --tag 12"), 2, "UUID"),
        (format!("{place} 9 --digest 12"), 2, "64 hexadecimal"),
        (format!("hold accept {hold} --amount 6"), 2, "no more than the held amount"),
        (format!("hold accept {hold} --key other.key"), 1, "unauthorised"),
        (format!("hold reject {hold} --reason ac04"), 2, "four capital"),
        (format!("hold accept {}", "0".repeat(64)), 4, "no record"),
        (make("twice"), 2, "listed twice"),
        (make("odd"), 2, "add up to zero"),
        (make("mixed"), 2, "in each currency"),
        (make("stranger"), 2, "no account 777"),
        (make("cents"), 2, "whole minor units"),
        ("deal make deal --from good --expires-in 9".into(), 2, "it exists"),
        ("deal join deal --account 3".into(), 2, "no party"),
        ("deal join deal --account 1 --expect-net -4".into(), 2, "gives account 1 -5"),
        ("deal join deal --account 1 --key other.key".into(), 1, "unauthorised"),
        ("issue --to 1 --amount 5".into(), 2, "--name"),
        ("issue --to 777 --amount 5 --name x".into(), 1, "no account 777"),
        ("redeem --amount 5 --name x".into(), 2, "give --currency"),
        ("currency now --code EUR:3 --issuer 1".into(), 2, "2 decimal places"),
        (format!("account open --member 1 --public-key {key} --currency GBP"), 2, "only EUR, USD"),
        (format!("account open --member 1 --public-key {key} --count 65537"), 2, "65536"),
    ] {
        banks.run(&line).fails(exit, words);
    }
    assert_eq!(banks.run("audit").done()["submissions"], 1);
}

#[test]
fn no_clock_expires_a_hold_while_the_network_stalls() {
    let mut banks = Banks::start();
    let hold = fields(&banks.run("hold place --from 1 --to 2 --amount 5 --expires-in 3").done(), "hold");
    let down = [ValidatorId(2), ValidatorId(3)];
    down.iter().for_each(|validator| banks.0.processes.kill(*validator));
    std::thread::sleep(Duration::from_secs(3));
    for step in ["show", "accept"] {
        assert_eq!(verdict(banks.run(&format!("hold {step} {hold} --timeout 1"))), "3 null null null");
    }
    down.iter().for_each(|validator| banks.0.processes.start(*validator).unwrap());
    banks.0.folder.await_status(|status| status["voters"] == 4);
    banks.await_release(1);
    assert_eq!(banks.run(&format!("hold show {hold}")).done()["state"], "expired");
}

#[test]
fn a_late_rerun_repeats_or_is_unknown_and_never_looks_like_an_expiry() {
    let mut calendar = Calendar::start(None);
    let place = "hold place --from 1 --to 2 --amount 5 --expires-in 200";
    let [named, unnamed] =
        ["--name rent", ""].map(|name| fields(&calendar.run(&format!("{place} {name}")).done(), "hold"));
    calendar.net.folder.write("net.csv", "account,net\n1,-100\n2,100\n");
    for deal in ["settled", "ignored"] {
        calendar.run(&format!("deal make {deal} --from net.csv --expires-in 200")).done();
    }
    let steps = [
        format!("hold accept {named}"),
        format!("hold accept {unnamed}"),
        "deal join settled --account 1".into(),
    ];
    steps.iter().for_each(|step| _ = calendar.run(step).done());
    calendar.run("deal join settled --account 2").done();

    calendar.pass(Duration::from_secs(3600));
    calendar.run("transfer --from 3 --to 4 --amount 1").done();
    for step in [&steps[0], &steps[2]] {
        assert_eq!(calendar.run(&format!("{step} --validator 1")).done()["repeat"], true);
    }
    let reruns = steps.map(|step| verdict(calendar.run(&step)));
    assert_eq!(reruns, ["0 settled accepted true", "4 null unknown null", "0 settled settled true"]);
    assert_eq!(verdict(calendar.run(&format!("{place} --name rent"))), "0 accepted accepted true");
    assert_eq!(verdict(calendar.run("deal join ignored --account 1")), "4 null unknown null");
    assert_eq!(calendar.balance(2), calendar::OPENING + 110);
}
