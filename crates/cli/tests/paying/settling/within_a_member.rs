//! A member's rows for lines and orders that name several of its accounts.

use serde_json::Value;

use super::{Banks, fields};

/// The kinds and accounts of the rows in member 1's statement, and in its feed.
fn rows(banks: &Banks) -> [Vec<String>; 2] {
    let statement = banks.statement("--member 1");
    let until = &statement["closing_height"];
    let feed = banks.run(&format!("credits --all --member 1 --from-height 1 --until-height {until}")).done();
    let brief =
        |rows: &Value| rows.as_array().unwrap().iter().map(|row| fields(row, "kind account")).collect();
    [&statement["rows"], &feed["credits"]].map(brief)
}

fn after_a_hold(banks: Banks) -> Banks {
    banks.run("hold place --from 1 --to 9 --amount 100 --name a --expires-in 200").done();
    banks
}

#[test]
fn a_feed_has_rows_for_both_accounts_and_a_statement_stays_as_in_0_7_0() {
    let banks = after_a_hold(Banks::in_version(switchyard_types::FormatVersion::V3));
    assert_eq!(
        banks.run("transfer --from 1 --to 9 --amount 1000000000").json["status"],
        "insufficient_funds"
    );
    let [statement, feed] = rows(&banks);
    assert_eq!(feed, ["held 1", "notice 9", "refused 1", "refused 9"]);
    assert_eq!(statement, ["held 1", "refused 1"]);
    banks.run("upgrade now --to 4").done();
    banks.run("hold place --from 1 --to 9 --amount 100 --name b --expires-in 200").done();
    assert_eq!(rows(&banks)[0], ["held 1", "refused 1", "held 1", "notice 9"]);
}

#[test]
fn a_members_statement_has_the_notice_of_a_hold_between_its_accounts() {
    let [statement, _] = rows(&after_a_hold(Banks::start()));
    assert!(statement.contains(&"notice 9".into()), "the statement lacks the payee's notice");
}

#[test]
fn a_members_notice_of_opened_accounts_names_them_all_and_each_has_its_own() {
    let (banks, key) = (Banks::start(), switchyard_types::SecretKey::from_seed(&[7; 32]).public_key());
    banks
        .run(&format!("account open --member 1 --count 2 --currency USD --name a --public-key {key}"))
        .done();
    assert_eq!(rows(&banks), [["notice 200"]; 2]);
    assert_eq!(
        fields(&banks.statement("--member 1")["rows"][0], "operation from to"),
        "open_accounts 200 201"
    );
    assert_eq!([200, 201].map(|account| banks.rows(account)), [["notice open_accounts 0"]; 2]);
}
