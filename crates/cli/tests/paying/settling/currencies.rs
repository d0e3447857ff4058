use super::{Banks, fields};
use crate::new_key;

#[test]
fn a_member_is_funded_and_defunded_during_the_day() {
    let banks = Banks::start();
    let supply = || fields(&banks.run("currency list").done()["currencies"][1], "code issuer supply_text");
    assert_eq!(supply(), "USD 4 100000000");
    for repeat in [false, true] {
        assert_eq!(
            banks.run("issue --to 5 --amount 700 --name morning --receipt issued").done()["repeat"],
            repeat
        );
    }
    assert_eq!(supply(), "USD 4 100000700");
    assert_eq!(banks.run("issue --to 5 --amount 1 --name own --issuer 6").json["status"], "not_issuer");
    assert_eq!(banks.run("transfer --from 5 --to 0 --amount 300").json["status"], "wrong_currency");
    banks.run("transfer --from 5 --to 4 --amount 300").done();
    for repeat in [false, true] {
        assert_eq!(
            banks.run("redeem --currency USD --amount 300 --name evening --receipt redeemed").done()["repeat"],
            repeat
        );
    }
    assert_eq!(
        ["issued", "redeemed"].map(|receipt| banks.verify(receipt, "settled")["operation"].take()),
        ["issue", "redeem"]
    );
    assert_eq!(banks.rows(5), ["credit issue 700", "refused pay 300", "debit pay 300"]);
    assert_eq!(banks.rows(4), ["notice issue 700", "credit pay 300", "debit redeem 300"]);
    assert_eq!(
        fields(&banks.audit()["currencies"][1], "code supply balances held"),
        "USD 100000400 100000400 0"
    );

    banks.run("currency now --code USD --issuer 2").done();
    banks.run("issue --to 5 --amount 700 --name morning").fails(2, "give --issuer 200");
    assert_eq!(banks.run("issue --to 5 --amount 700 --name morning --issuer 4").done()["repeat"], true);
    banks
        .run("issue --to 5 --amount 700 --name morning --issuer 200")
        .fails(1, "when account 4 was the issuer");
    assert_eq!(supply(), "USD 200 100000400");

    assert_eq!(banks.run("redeem --amount 9 --name night --issuer 200").json["status"], "insufficient_funds");
    banks.run("issue --to 200 --amount 50 --name noon --issuer 200").done();
    banks.run("redeem --amount 9 --name night --issuer 200 --retry").done();
    banks.run("currency now --code USD --issuer 3").done();
    for rerun in ["issue --to 201 --amount 50 --name noon", "redeem --amount 9 --name night"] {
        banks.run(&format!("{rerun} --issuer 201")).fails(1, "when account 200 was the issuer");
    }
    assert_eq!(supply(), "USD 201 100000441");
}

#[test]
fn members_add_a_currency_and_open_accounts_in_it() {
    let banks = Banks::start();
    let [issuer, holder] = ["issuer.key", "holder.key"].map(|file| new_key(&banks.0.folder, file));
    banks.run(&format!("currency propose yen --code JPY:0 --issuer 3 --public-key {issuer}")).done();
    for member in 0..3 {
        banks.run("currency submit yen").fails(1, "approvals");
        banks.run(&format!("currency approve yen --member {member}")).done();
    }
    for repeat in [false, true] {
        assert_eq!(
            fields(&banks.run("currency submit yen").done(), "account repeat"),
            format!("200 {repeat}")
        );
        let opened =
            banks.run(&format!("account open --member 1 --public-key {holder} --count 500 --currency JPY"));
        assert_eq!(fields(&opened.done(), "account last_account repeat"), format!("201 700 {repeat}"));
    }
    let most = u64::MAX;
    banks.run(&format!("issue --to 700 --amount {most} --name all --key issuer.key")).done();
    assert_eq!(
        banks.run("issue --to 201 --amount 1 --name more --key issuer.key").json["status"],
        "supply_full"
    );
    assert_eq!(fields(&banks.run("balance 700").done(), "currency balance_text"), format!("JPY {most}"));

    let raised = banks.run("fence raise 201 --key holder.key").done();
    let fence: u64 = raised["fence"].as_str().unwrap().parse().unwrap();
    let pay = |fence| {
        banks.run(&format!(
            "transfer --from 700 --to 201 --amount 9 --key holder.key --name a --fence {fence}"
        ))
    };
    pay(0).fails(1, "expired");
    pay(fence).done();
    assert_eq!(banks.rows(201), ["notice open_accounts 0", "notice raise_fence 0", "credit pay 9"]);
    assert_eq!(banks.rows(450), ["notice open_accounts 0"]);
    assert_eq!(fields(&banks.audit()["currencies"][2], "code supply_text"), format!("JPY {most}"));
}

#[test]
fn an_issue_that_a_mended_retry_has_settled_is_not_issued_again_by_the_next_issuer() {
    let banks = Banks::start();
    banks.run("currency now --code USD --issuer 2").done();
    let issue = |options| banks.run(&format!("issue --amount 500 --name funding {options}"));
    assert_eq!(issue("--issuer 200 --to 1").json["status"], "wrong_currency");
    issue("--issuer 200 --to 5 --retry").done();
    banks.run("currency now --code USD --issuer 3").done();
    issue("--issuer 201 --to 5").fails(1, "when account 200 was the issuer");
    assert_eq!(banks.money(5), (500, 0));
}
