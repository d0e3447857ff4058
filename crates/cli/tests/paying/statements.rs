use crate::calendar::Calendar;
use crate::fixture::{Net, number};
use crate::{OPENING, new_key};

/// The columns at `wanted` of every row below the header.
fn columns(csv: &str, wanted: &[usize]) -> Vec<String> {
    let row = |row: csv::Result<csv::StringRecord>| {
        let row = row.unwrap();
        wanted.iter().map(|column| &row[*column]).collect::<Vec<_>>().join(" ")
    };
    csv::Reader::from_reader(csv.as_bytes()).records().map(row).collect()
}

#[test]
fn a_statement_runs_from_its_opening_balance_to_its_closing_one() {
    let Net { folder, processes: _running } = &Net::start(1_000);
    let time = |line: &str| folder.run(line).json["time"].as_str().unwrap().to_owned();
    time("transfer --from 2 --to 1 --amount 100");
    let since = time("transfer --from 1 --to 2 --amount 30 --reference =1+1");
    time("transfer --from 1 --to 2 --amount 5000");
    time("transfer --from 2 --to 3 --amount 9");
    time(&format!("account open --member 1 --public-key {}", new_key(folder, "new.key")));
    time("transfer --from 1 --to 100 --amount 7");
    let until = time("transfer --from 2 --to 1 --amount 1");

    let statement = |holder| {
        let json =
            folder.run(&format!("statement {holder} --since {since} --until {until} --out out.csv")).done();
        assert_eq!(json["complete"], true);
        columns(&folder.read("out.csv"), &[0, 7, 9, 10])
    };
    let of_account =
        ["opening   1100", "debit 30 '=1+1 1070", "refused 5000  1070", "debit 7  1063", "closing   1063"];
    assert_eq!(statement("--account 1"), of_account);
    assert_eq!(statement("--account 100"), ["opening   0", "credit 7  7", "closing   7"]);
    assert_eq!(statement("--member 1")[3..], ["debit 7  25063", "credit 7  25070", "closing   25070"]);
}

#[test]
fn a_member_follows_its_credits_from_a_height() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    folder.run(&format!("account open --member 1 --public-key {}", new_key(folder, "new.key"))).done();
    let pay = |to, amount| {
        number(&folder.run(&format!("transfer --from 2 --to {to} --amount {amount}")).json["height"])
    };
    pay(1, 10);
    let first = pay(5, 11);
    pay(3, 12);
    pay(1, OPENING);
    let last = pay(100, 13);
    let feed = folder.run(&format!("credits --member 1 --from-height {first} --until-height {last}")).done();
    let amounts: Vec<_> =
        feed["credits"].as_array().unwrap().iter().map(|credit| number(&credit["amount"])).collect();
    assert_eq!((amounts, number(&feed["next_height"])), (vec![11, 13], last + 1));
}

#[test]
fn a_member_finds_its_credits_among_thousands_of_accounts_that_were_opened_after_the_genesis() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    for (member, count) in [(2, 3_000), (1, 2), (3, 3_000), (1, 1)] {
        let key = new_key(folder, &format!("{member}-{count}.key"));
        folder.run(&format!("account open --member {member} --count {count} --public-key {key}")).done();
    }
    let rows = String::from_iter((100..6_103).map(|to| format!("2,{to},{}\n", to % 7 + 1)));
    folder.write("pay.csv", &format!("from,to,amount\n{rows}"));
    folder.run("submit pay.csv --name wages").done();
    let last = number(&folder.run("transfer --from 2 --to 3 --amount 1").json["height"]);

    let feed = folder.run(&format!("credits --member 1 --from-height 1 --until-height {last}")).done();

    let payees = feed["credits"].as_array().unwrap().iter().map(|credit| number(&credit["to"]));
    assert_eq!(Vec::from_iter(payees), [3_100, 3_101, 6_102]);
}

#[test]
fn a_period_closes_once_it_has_ended_although_the_chain_is_idle_and_never_before() {
    let Net { folder, processes: _running } = &Net::start(1_000);
    let statement = |until| folder.run(&format!("statement --account 1 --since 2020-01-01 --until {until}"));
    assert_eq!(statement("now").done()["closing_balance"], 1_000);
    folder.run("transfer --from 1 --to 2 --amount 30").done();
    statement("2200-01-01").fails(3, "still to come");

    let closed = statement("now").done();
    let csv = closed["csv"].as_str().unwrap();
    let end = columns(csv, &[1]).pop().unwrap();
    let after = folder.run(&format!("block {}", number(&closed["closing_height"]) + 1)).done();
    assert!(closed["closing_balance"] == 970 && after["time"].as_str().unwrap() >= end.as_str());
    folder.run("transfer --from 1 --to 2 --amount 30").done();
    assert_eq!(statement(&end).done()["csv"], csv);
}

#[test]
fn a_long_statement_is_the_same_in_a_file_on_standard_output_and_in_json() {
    const LINES: usize = 120_000;
    let Net { folder, processes: _running } = &Net::start(OPENING);
    folder.write(
        "pay.csv",
        &format!("from,to,amount,reference\n{}", "1,2,1,\"a \"\"b\"\", c\"\n".repeat(LINES)),
    );
    folder.run("submit pay.csv --results results.csv").done();
    let until = folder.run("transfer --from 3 --to 4 --amount 1").done()["time"].as_str().unwrap().to_owned();
    let statement = format!("statement --member 2 --since 2020-01-01 --until {until}");
    assert_eq!(folder.run(&format!("{statement} --out out.csv")).done()["credits"], LINES);
    let csv = folder.read("out.csv");
    assert_eq!(columns(&csv, &[0]).len(), LINES + 2);
    assert!(folder.run(&statement).done()["csv"] == csv);
    assert!(folder.command(&statement).output().unwrap().stdout == csv.as_bytes());
}

#[test]
fn a_statement_until_now_holds_every_payment_although_block_time_is_ahead_of_the_clock() {
    let calendar = Calendar::start(None);
    calendar.run("transfer --from 1 --to 2 --amount 5").done();
    // This command alone has the true clock, which is over 12 hours behind.
    let statement = "statement --account 2 --since 2020-01-01 --until now --out rows.csv";
    assert_eq!(calendar.net.folder.run(statement).done()["closing_balance"], calendar.balance(2));
}

#[test]
fn a_statement_until_now_is_closed_by_a_later_block_although_block_time_is_ahead_of_every_clock() {
    let mut calendar = Calendar::start(None);
    let paid = calendar.run("transfer --from 1 --to 2 --amount 5").done();
    calendar.net.processes.kill_all();
    calendar.ahead -= std::time::Duration::from_secs(3600);
    calendar.start_all();
    let statement =
        calendar.run("statement --account 2 --since 2020-01-01 --until now --out rows.csv").done();
    assert_eq!(statement["closing_balance"], calendar.balance(2));
    assert!(number(&calendar.run("balance 2").done()["height"]) > number(&paid["height"]));
}

#[test]
fn a_statement_until_now_closes_on_a_machine_whose_clock_is_fast() {
    let mut calendar = Calendar::start(None);
    calendar.run("transfer --from 1 --to 2 --amount 5").done();
    let balance = calendar.balance(2);
    // The validators keep the clocks that they started with.
    calendar.ahead += std::time::Duration::from_secs(3600);
    let statement = "statement --account 2 --since 2020-01-01 --until now --out rows.csv --timeout 10";
    assert_eq!(calendar.run(statement).done()["closing_balance"], balance);
}
