use serde_json::json;

use super::{Banks, fields, verdict};
use crate::OPENING;
use crate::fixture::Ran;

impl Banks {
    fn make_deal(&self, file: &str, seconds: u32, parties: impl IntoIterator<Item = (u32, i64)>) {
        let rows: String = parties.into_iter().map(|(account, net)| format!("{account},{net}\n")).collect();
        self.0.folder.write("net.csv", &format!("account,net\n{rows}"));
        self.run(&format!("deal make {file} --from net.csv --expires-in {seconds}")).done();
    }

    fn join(&self, file: &str, account: u32) -> String {
        verdict(self.run(&format!("deal join {file} --account {account} --receipt joined")))
    }

    /// Their verdicts, sorted.
    fn join_at_once(&self, file: &str, accounts: &[u32]) -> Vec<String> {
        let start = |account| self.0.folder.spawn(&format!("deal join {file} --account {account}"));
        let mut verdicts: Vec<_> =
            Vec::from_iter(accounts.iter().map(start)).into_iter().map(Ran::of).map(verdict).collect();
        verdicts.sort();
        verdicts
    }
}

#[test]
fn a_payment_settles_only_together_with_its_fee() {
    let banks = Banks::start();
    let submit = |amount| {
        banks.0.folder.write("pay.csv", &format!("from,to,amount\n1,2,{amount}\n1,3,5\n"));
        banks
            .run(&format!("submit pay.csv --all-or-nothing --name pay-{amount} --results results-{amount}"))
            .json
    };
    assert_eq!(fields(&submit(OPENING), "settled refused"), "0 2");
    assert_eq!(
        banks.run(&format!("receipt --from 1 --name pay-{OPENING}")).json["status"],
        "insufficient_funds"
    );
    assert_eq!(fields(&submit(900), "settled settled_total_text"), "2 905");
    banks.run("receipt --from 1 --name pay-900 --receipt paid").done();
    assert_eq!(fields(&banks.verify("paid", "settled"), "amount linked"), "900 true");
    assert_eq!(banks.rows(1), ["refused pay 1000000", "refused pay 5", "debit pay 900", "debit pay 5"]);
    assert_eq!(banks.rows(2), ["credit pay 900"]);
    assert_eq!(banks.audit()["operations"]["pay"], 2);
}

#[test]
fn euros_and_dollars_change_hands_together_or_not_at_all() {
    let (banks, parties) = (Banks::start(), [(1, -100), (2, 100), (6, -108), (5, 108)]);
    banks.make_deal("ignored", 1, parties);
    banks.make_deal("late", 3, parties);
    assert_eq!(banks.join("late", 1), "0 held open false");
    banks.await_release(1);
    assert_eq!(["late", "ignored"].map(|deal| banks.join(deal, 6)), ["1 deadline_passed expired false"; 2]);

    banks.make_deal("swap", 200, parties);
    for (account, repeat) in [(1, false), (5, false), (6, false), (1, true)] {
        assert_eq!(banks.join("swap", account), format!("0 held open {repeat}"));
        assert_eq!(banks.verify("joined", "held")["from"], account);
    }
    let shown = banks.run("deal show swap").done();
    assert_eq!((&shown["waiting_for"], &shown["parties"][2]["currency"]), (&json!([2]), &json!("USD")));
    assert_eq!([1, 2, 5, 6].map(|account| banks.money(account)), [(-100, 100), (0, 0), (0, 0), (-108, 108)]);
    assert_eq!(
        [2, 2, 6].map(|account| banks.join("swap", account)),
        [false, true, true].map(|repeat| format!("0 settled settled {repeat}"))
    );
    assert_eq!(verdict(banks.run("deal cancel swap --account 1")), "1 already_settled settled false");
    banks.run("deal show swap --receipt settled").done();
    assert_eq!(fields(&banks.verify("settled", "settled")["parties"][3], "account net_text"), "6 -108");

    assert_eq!(banks.rows(1), ["held join 100", "released release 100", "held join 100", "debit join 100"]);
    assert_eq!(banks.rows(5), ["notice join 0", "credit join 108"]);
    let statement = banks.statement("--member 1");
    let totals = [0, 1]
        .map(|place| fields(&statement["currencies"][place], "currency debited credited closing_balance"));
    assert_eq!(totals, ["EUR 100 0 24999900", "USD 0 108 25000108"]);
    assert!(statement["closing_balance"].is_null());
    let feed = banks
        .run(&format!("credits --member 1 --from-height 1 --until-height {}", statement["closing_height"]))
        .done();
    let credits = feed["credits"].as_array().unwrap().iter().map(|credit| fields(credit, "to amount"));
    assert!(credits.eq(["5 108"]), "{feed}");
    assert_eq!(banks.audit()["operations"], json!({"join": 5, "release": 1}));
}

#[test]
fn a_netting_cycle_with_one_debtor_short_moves_nothing_and_a_latecomer_settles_only_its_successor() {
    let (banks, debt) = (Banks::start(), OPENING as i64 + 1);
    let accounts: Vec<u32> = (8..).filter(|account| account / 4 % 2 == 0).take(49).collect();
    let (short, others) = (accounts[0], &accounts[1..]);
    let cycle =
        |debt: i64| accounts.iter().copied().zip([-debt, debt + 47 * 10].into_iter().chain([-10; 47]));
    banks.make_deal("first", 200, cycle(debt));
    assert_eq!(banks.join_at_once("first", others), ["0 held open false"; 48]);
    assert_eq!(banks.join("first", short), "1 insufficient_funds open false");
    assert_eq!(banks.run("deal show first").done()["waiting_for"], json!([short]));
    assert_eq!(banks.run("audit").done()["currencies"][0]["held"], 470);
    for repeat in [false, true] {
        let cancel = banks.run(&format!("deal cancel first --account {} --receipt cancelled", others[0]));
        assert_eq!(verdict(cancel), format!("0 released cancelled {repeat}"));
        assert_eq!(banks.verify("cancelled", "released")["operation"], "cancel");
    }
    for &account in &accounts {
        banks.await_release(account);
        assert_eq!(banks.money(account), (0, 0));
    }

    banks.make_deal("second", 200, cycle(debt));
    assert_eq!(banks.join("second", short), "1 insufficient_funds open false");
    banks.run(&format!("issue --to {short} --amount 1 --name help")).done();
    assert_eq!(banks.join("first", short), "1 already_cancelled cancelled false");
    let verdicts = banks.join_at_once("second", &accounts);
    assert_eq!(verdicts, [&["0 held open false"; 48][..], &["0 settled settled false"]].concat());
    cycle(debt)
        .for_each(|(account, net)| assert_eq!(banks.money(account), (net + i64::from(account == short), 0)));
    assert_eq!(
        banks.rows(others[5]),
        ["held join 10", "released release 10", "held join 10", "debit join 10"]
    );
    let operations = json!({"join": 97, "refused": 2, "cancel": 1, "release": 48, "issue": 1});
    assert_eq!(banks.audit()["operations"], operations);
}
