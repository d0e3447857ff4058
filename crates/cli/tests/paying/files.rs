use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use switchyard_client::{Client, Network, Options};
use switchyard_crypto::HashDomain;
use switchyard_types::*;

use crate::fixture::{Folder, HeldJob, Net, Ran, number};
use crate::{OPENING, balance, new_key};

pub fn write_file(folder: &Folder, lines: impl IntoIterator<Item = (u32, u32, u64)>) {
    let rows: String =
        lines.into_iter().map(|(from, to, amount)| format!("{from},{to},{amount}\n")).collect();
    folder.write("pay.csv", &format!("from,to,amount\n{rows}"));
}

pub fn action_of(lines: impl IntoIterator<Item = (u32, u32, u64)>) -> Action {
    let transfer = |(from, to, amount)| Transfer {
        from: AccountId(from),
        to: AccountId(to),
        amount,
        reference: String::new(),
    };
    Action::Transfers(lines.into_iter().map(transfer).collect())
}

/// Sends a payer's only line, as a job that then ends would.
fn send_as(folder: &Folder, name: Name, line @ (from, ..): (u32, u32, u64)) {
    let name = Name { cut: Cut::Offsets(vec![Offset { first: 0, total: 1 }]), ..name };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&folder.path("")).unwrap(), Options::default()).unwrap();
        let key = client.network().genesis.test.unwrap().key(TestKey::Account(AccountId(from)));
        client.submit(&client.sign(&key, Some(name), action_of([line])), None).await.unwrap();
    });
}

#[test]
fn a_payers_lines_apply_in_order_across_parts() {
    let Net { folder, processes: _running } = &Net::start(5_000);
    write_file(folder, (0..9_000).map(|_| (1, 2, 1)));
    let Ran { exit, json } = folder.run("submit pay.csv --name wages");
    assert_eq!((exit, number(&json["settled"]), number(&json["refused"])), (1, 5_000, 4_000));
    for (place, line) in json["lines"].as_array().unwrap().iter().enumerate() {
        assert_eq!(line["line"], place + 2);
        assert_eq!(line["status"], if place < 5_000 { "settled" } else { "insufficient_funds" });
    }
    let line = &json["lines"][4_500];
    assert_eq!(folder.run("receipt --from 1 --name wages --part 2").json["id"], line["id"]);
    let lookup = format!("--id {} --index {}", line["id"].as_str().unwrap(), line["index"]);
    folder.run(&format!("receipt --from 1 {lookup} --receipt line.json")).done();
    let proved = folder.run("verify --genesis genesis.json line.json").done();
    assert_eq!((&proved["index"], proved["transfers"].as_array().unwrap().len()), (&line["index"], 1));
}

#[test]
fn a_job_killed_midway_and_run_again_elsewhere_pays_each_line_once() {
    const LINES: u32 = 300_000;
    let Net { folder, processes } = &mut Net::start(OPENING);
    write_file(folder, (0..LINES).map(|line| (if line % 10 == 0 { 10 + line / 10 % 50 } else { 1 }, 2, 1)));
    for _ in 0..3 {
        let (before, mut job) =
            (balance(folder, 2), folder.spawn("submit pay.csv --name wages --results cut.csv"));
        while balance(folder, 2) == before && job.try_wait().unwrap().is_none() {}
        job.kill().unwrap();
        job.wait().unwrap();
    }
    let rivals = [2, 3]
        .map(|v| folder.spawn(&format!("submit pay.csv --name wages --results {v}.csv --validator {v}")));
    processes.kill(ValidatorId(1));
    for rival in rivals {
        assert_eq!(Ran::of(rival).done()["settled"], LINES);
    }
    assert!(folder.read("2.csv") == folder.read("3.csv"), "the runs report different receipts");
    assert_eq!(balance(folder, 2), OPENING + u64::from(LINES));
}

#[test]
fn a_changed_file_under_an_old_name_pays_nothing() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    write_file(folder, [(1, 2, 10), (3, 2, 10)]);
    folder.run("submit pay.csv --name wages").done();
    folder.write("saved-again.csv", "\u{feff}Amount;To;From\r\n10;2;1\r\n\r\n10;2;3\r\n");
    assert_eq!(folder.run("submit saved-again.csv --name wages").done()["repeats"], 2);
    write_file(folder, [(4, 2, 10), (1, 2, 10), (3, 2, 10)]);
    folder.run("submit pay.csv --name wages").fails(1, "other contents");
    assert_eq!(balance(folder, 2), OPENING + 20);
}

#[test]
fn a_bad_line_or_a_missing_key_stops_the_whole_file() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    folder.write("bad.csv", "from,to,amount\n1,2,10\n1,2,10.50\n");
    folder.run("submit bad.csv").fails(2, "line 3: amount");
    for account in [1, 3] {
        let key = new_key(folder, &format!("{account}.key"));
        folder.run(&format!("account rekey {account} --public-key {key}")).done();
    }
    write_file(folder, [(1, 2, 10), (3, 2, 10)]);
    folder.run("submit pay.csv --key 1.key").fails(1, "account 3");
    assert_eq!(balance(folder, 2), OPENING);
    assert_eq!(folder.run("submit pay.csv --key 1.key --key 3.key").done()["settled"], 2);
}

#[test]
fn a_file_that_can_be_read_in_two_ways_sends_nothing() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    for (file, words) in [
        ("from,to,amount,note\n1,2,1,\"Acme\n1,2,2,x\n1,2,3,\"Bolt\n1,2,4,x\n", "line 2: a quotation mark"),
        ("from,to,amount,note\n1,2,1,Acme\n1,2,2,\"\n1,2,3,\"\n", "line 3: quotation marks join"),
        ("from,to,amount,reference\n1,2,5,x\n0,2,250,000\n", "line 3: the amount may be 250 or 250,000"),
        ("from,to,amount,reference\n7,2,10,50\n", "line 2: the amount may be 10 or 10,50"),
        ("from,to,amount,reference\n1,2,5,x\n0,2,31", "line 3: the file may have been cut short"),
        ("from,to,amount,reference\n\"1\",\"2\",\"30", "line 2: a quotation mark"),
        ("from,to,amount,tag\n1,2,5,payroll\n", "--ignore-column tag"),
        ("from,to,amount,currency\n1,2,5,JPY\n", "--ignore-column \"currency\""),
    ] {
        folder.write("pay.csv", file);
        folder.run("submit pay.csv").fails(2, words);
    }
    assert_eq!(balance(folder, 2), OPENING);
    assert_eq!(folder.run("submit pay.csv --ignore-column currency").done()["settled_total"], 5);
}

#[test]
fn a_dry_run_or_a_wrong_expectation_sends_nothing() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    folder.write("pay.csv", "from,to,amount,reference\n1,2,250,4711\n3,2,10,4712\n");
    folder.write("results.csv", "earlier");
    let plan = folder.run("submit pay.csv --dry-run --results results.csv").done();
    assert_eq!((number(&plan["count"]), number(&plan["total"])), (2, 260));
    folder.write("typo.csv", "from,to,amount\n1,2,5\n1,4,5\n3,777,5\n1,6,5\n1,888,5\n");
    folder.run("submit typo.csv --dry-run").fails(1, "line 4: account 777 does not exist");
    folder.run("submit pay.csv --expect-count 3").fails(2, "there are 2 payments");
    folder.run("submit pay.csv --expect-total 261").fails(2, "add up to 260");
    assert_eq!((balance(folder, 2), folder.read("results.csv")), (OPENING, "earlier".into()));
    folder.run("submit pay.csv --expect-count 2 --expect-total 260").done();
    assert_eq!(balance(folder, 2), OPENING + 260);
}

#[test]
fn a_mended_results_file_pays_only_its_refused_lines() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    folder.write("pay.csv", "from,to,amount,reference\n1,2,10,a\n1,777777,20,=b\n");
    assert_eq!(folder.run("submit pay.csv --name first --results results.csv").exit, 1);
    folder.write("results.csv", &folder.read("results.csv").replace(",777777,", ",2,"));
    folder.run("submit results.csv --name second").fails(2, "--only-refused");
    assert_eq!(
        folder.run("submit results.csv --name first --only-refused --dry-run").done()["name"],
        "first+refused"
    );
    let again = folder.run("submit results.csv --only-refused").done();
    assert_eq!(again["name"], "first+refused");
    assert_eq!(folder.run("receipt --from 1 --name first+refused").done()["transfers"][0]["reference"], "=b");
    assert_eq!(folder.run("submit results.csv --name third --only-refused").done()["repeats"], 1);
    folder.write("more.csv", &folder.read("results.csv").replace(",20,", ",21,"));
    folder.run("submit more.csv --name fourth --only-refused").fails(1, "other contents. That was a retry");
    folder.write("renamed.csv", &folder.read("results.csv").replace("first", "First"));
    folder.run("submit renamed.csv --only-refused").fails(2, "put it back");

    assert_eq!(folder.run("submit pay.csv --name both --all-or-nothing --results both.csv").exit, 1);
    folder.write("half.csv", &folder.read("both.csv").split_inclusive('\n').take(2).collect::<String>());
    folder.run("submit half.csv --only-refused").fails(2, "give --all-or-nothing again");
    assert_eq!(balance(folder, 2), OPENING + 30);
}

#[test]
fn refused_lines_are_paid_once_whatever_payer_or_name_their_results_are_given() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    write_file(folder, [(1, 777777, 20), (3, 4, 5)]);
    assert_eq!(folder.run("submit pay.csv --name wages --results results.csv").exit, 1);
    folder.run("transfer --from 3 --to 4 --amount 1 --name rent").done();
    let mended = folder.read("results.csv").replace(",777777,", ",2,");
    folder.write("mended.csv", &mended);
    folder.run("submit mended.csv --only-refused").done();
    assert_eq!(folder.run("submit mended.csv --only-refused --name rent").done()["repeats"], 1);
    for payer in [3, 5] {
        folder.write("other.csv", &mended.replace("\n2,1,", &format!("\n2,{payer},")));
        folder.run("submit other.csv --only-refused").fails(2, "put it back");
    }
    assert_eq!(balance(folder, 2), OPENING + 20);
}

#[test]
fn the_chain_and_not_the_results_file_says_which_lines_are_unpaid() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    folder.write("pay.csv", "from,to,amount,reference\n1,777777,200,000123\n1,4,400,\n");
    assert_eq!(folder.run("submit pay.csv --name wages --results results.csv").exit, 1);
    let mended = folder.read("results.csv").replace(",777777,", ",2,");
    let refused = mended.lines().nth(1).unwrap();
    let mut elsewhere: Vec<_> = refused.split(',').collect();
    elsewhere[7] = "1999";
    for (file, words) in [
        (format!("{mended}{refused}\n"), "paid twice"),
        (format!("{mended}{}\n", elsewhere.join(",")), "line 4: this is no line that account 1 sent"),
        (mended.replace("settled", "frozen"), "line 3: the file calls this line refused, but it has settled"),
        (mended.replace(",000123,", ",123,"), "line 2: its reference was \"000123\""),
    ] {
        folder.write("mended.csv", &file);
        folder.run("submit mended.csv --only-refused").fails(2, words);
    }
    folder.write("mended.csv", &mended);
    folder.run("submit mended.csv --only-refused").done();
    assert_eq!([2, 4].map(|payee| balance(folder, payee) - OPENING), [200, 400]);
}

#[test]
fn a_job_reports_what_it_has_paid_although_its_key_has_been_replaced() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    let rekey = |account, file| {
        folder.run(&format!("account rekey {account} --public-key {}", new_key(folder, file))).done()
    };
    let lines = [(1, 2, 10), (3, 2, 20)];
    write_file(folder, lines);
    send_as(folder, Name::of_job("half", &action_of(lines)), lines[0]);
    rekey(1, "1.key");
    rekey(3, "3.key");
    let job = "submit pay.csv --name wages --key 1.key --key 3.key";
    folder.run(job).done();
    rekey(1, "new-1.key");
    rekey(3, "new-3.key");
    assert_eq!(folder.run(job).done()["repeats"], 2);
    let half = folder.run("submit pay.csv --name half --key 1.key --key 3.key");
    half.fails(1, "no --key is that of account 3");
    assert_eq!([0, 1].map(|line| half.json["lines"][line]["status"].clone()), ["settled", "not_sent"]);
    assert_eq!(folder.run("submit pay.csv --name half --key new-3.key").done()["repeats"], 1);
    assert_eq!(balance(folder, 2), OPENING + 60);
}

#[test]
fn refused_lines_that_an_earlier_release_may_have_sent_again_wait_for_a_name() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    // Release 0.4.0 claimed no name, and sent refused lines under any.
    let send_as_before = |label, from, to| {
        send_as(folder, Name::of_job(label, &action_of([(from, to, 20)])), (from, to, 20));
    };
    for (payer, results) in [(1, "sent.csv"), (3, "unsent.csv")] {
        send_as_before("wages", payer, 777777);
        write_file(folder, [(payer, 777777, 20)]);
        assert_eq!(folder.run(&format!("submit pay.csv --name wages --results {results}")).exit, 1);
        folder.write(results, &folder.read(results).replace(",777777,", ",2,"));
    }
    send_as_before("retry", 1, 2);
    for line in ["sent.csv", "sent.csv --name mistyped", "unsent.csv"] {
        folder.run(&format!("submit {line} --only-refused")).fails(2, "--name \"wages+refused\"");
    }
    assert_eq!(folder.run("submit sent.csv --only-refused --name retry").done()["repeats"], 1);
    assert_eq!(folder.run("submit unsent.csv --only-refused --name wages+refused").done()["repeats"], 0);
    assert_eq!(folder.run("submit unsent.csv --only-refused").done()["repeats"], 1);
    assert_eq!(balance(folder, 2), OPENING + 40);
}

#[test]
fn private_results_stay_private_and_a_statement_shows_no_claim() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    write_file(folder, [(1, 2, 10)]);
    folder.write("results.csv", "");
    std::fs::set_permissions(folder.path("results.csv"), Permissions::from_mode(0o640)).unwrap();
    folder.run("submit pay.csv --results results.csv").done();
    let mode = |file| folder.path(file).metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!([mode("results.csv"), mode("validator-0/data")], [0o640, 0o700]);
    let statement = folder.run("statement --account 1 --since 2020-01-01 --until now --out rows.csv").done();
    assert_eq!((number(&statement["debits"]), number(&statement["refusals"])), (1, 0));
}

#[test]
fn one_of_two_files_pays_although_each_has_claimed_some_of_the_others_payers() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    let claim =
        format!("claim {:.32}", HashDomain::new("switchyard 1 claim").hash_value(&"wages").to_string());
    let files = [(20..63, 1), (57..100, 2)].map(|(payers, payee)| {
        let pay = |from| Transfer {
            from: AccountId(from),
            to: AccountId(payee),
            amount: 1,
            reference: String::new(),
        };
        let lines: String = payers.clone().map(|payer| format!("{payer},{payee},1\n")).collect();
        folder.write(&format!("{payee}.csv"), &format!("from,to,amount\n{lines}"));
        Name::of_job("wages", &Action::Transfers(payers.map(pay).collect()))
    });
    for payer in 57..63 {
        send_as(
            folder,
            Name { label: claim.clone(), ..files[payer as usize % 2].clone() },
            (payer, payer, 0),
        );
    }
    let exits = [1, 2]
        .map(|file| folder.spawn(&format!("submit {file}.csv --name wages")))
        .map(|job| Ran::of(job).exit);
    let paid =
        [1, 2].map(|payee| number(&folder.run(&format!("balance {payee}")).done()["balance"]) - OPENING);
    assert!([([0, 1], [43, 0]), ([1, 0], [0, 43])].contains(&(exits, paid)), "{exits:?} {paid:?}");
}

#[test]
fn a_file_whose_rival_was_killed_while_it_claimed_is_told_conflict_only_if_it_can_never_pay() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    let domain = HashDomain::new("switchyard 1 claim");
    let mut payers = [20, 21, 22, 23];
    payers.sort_by_key(|payer| domain.hash_value(&("wages", AccountId(*payer))).0);
    let [our_own, their_own, early, late] = payers;
    let ours = [our_own, early, late].map(|payer| (payer, 1, 10));
    let theirs = [their_own, early, late].map(|payer| (payer, 2, 10));
    let label = format!("claim {:.32}", domain.hash_value(&"wages").to_string());
    for payer in [their_own, late] {
        send_as(folder, Name::of_job(&label, &action_of(theirs)), (payer, payer, 0));
    }
    let run = |lines: &[_]| {
        write_file(folder, lines.to_vec());
        folder.run("submit pay.csv --name wages")
    };
    run(&ours).fails(3, "not yet decided");
    run(&theirs).fails(3, "not yet decided");
    run(&ours).done();
    run(&theirs).fails(1, "other contents");
    assert_eq!([1, 2].map(|payee| balance(folder, payee) - OPENING), [30, 0]);
}

/// Accounts 1 and 3 get the key `firm.key`.
pub fn found_firm(folder: &Folder) {
    let public_key = new_key(folder, "firm.key");
    for payer in [1, 3] {
        folder.run(&format!("account rekey {payer} --public-key {public_key}")).done();
    }
}

fn pay_wages_as_one_submission(folder: &Folder, action: Action) {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&folder.path("")).unwrap(), Options::default()).unwrap();
        let key = switchyard_client::key_file::read(&folder.path("firm.key")).unwrap();
        client.submit(&client.sign(&key, Some(Name::of_job("wages", &action)), action), None).await.unwrap();
    });
}

#[test]
fn a_list_that_a_program_has_paid_as_one_submission_is_not_paid_again_as_a_file() {
    pay_a_list_by_program_and_as_a_file(false);
}

#[test]
fn a_list_that_a_program_pays_while_its_file_is_under_way_is_not_paid_again() {
    pay_a_list_by_program_and_as_a_file(true);
}

fn pay_a_list_by_program_and_as_a_file(file_begins_first: bool) {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    found_firm(folder);
    let lines = [(1, 2, 100), (3, 4, 700), (1, 777777, 5)];
    write_file(folder, lines);
    let line = "submit pay.csv --name wages --key firm.key";
    let begun_before = file_begins_first.then(|| HeldJob::start(folder, line, "wages", &[1, 3]));
    pay_wages_as_one_submission(folder, action_of(lines));
    for ran in begun_before.map(HeldJob::finish).into_iter().chain([folder.run(line)]) {
        let statuses = [0, 1, 2].map(|line| ran.json["lines"][line]["status"].clone());
        assert_eq!(statuses, ["settled", "settled", "unknown_account"]);
    }
    assert_eq!([2, 4].map(|payee| balance(folder, payee) - OPENING), [100, 700]);
}

#[test]
fn a_further_payers_refused_line_of_a_programs_list_is_paid_once() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    found_firm(folder);
    let lines = [(1, 2, 100), (3, 777777, 700)];
    write_file(folder, lines);
    pay_wages_as_one_submission(folder, action_of(lines));
    folder.run("submit pay.csv --name wages --key firm.key --results results.csv");
    folder.write("mended.csv", &folder.read("results.csv").replace(",777777,", ",4,"));
    let again = "submit mended.csv --only-refused --name wages+refused --key firm.key";
    folder.run(again).done();
    folder.run(again).done();
    folder.write("mended.csv", &folder.read("mended.csv").replace(",3,4,700,", ",1,4,700,"));
    folder.run(again).fails(2, "no line that account 1 sent");
    assert_eq!([2, 4].map(|payee| balance(folder, payee) - OPENING), [100, 700]);
}

#[test]
fn a_name_that_a_program_has_used_for_several_payers_binds_each_of_them() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    found_firm(folder);
    pay_wages_as_one_submission(folder, action_of([(1, 2, 100), (3, 4, 700)]));
    write_file(folder, [(3, 4, 700)]);
    folder.run("submit pay.csv --name wages --key firm.key");
    assert_eq!(balance(folder, 4), OPENING + 700, "the line was paid twice");
    folder.run("submit pay.csv --name wages --key firm.key").fails(1, "other contents");
    assert_eq!(folder.run("receipt --from 3 --name wages").done()["transfers"][1]["amount"], 700);
}

#[test]
fn a_new_name_with_a_space_at_its_end_pays_nothing_and_an_old_one_keeps_its_result() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    write_file(folder, [(1, 2, 10)]);
    send_as(folder, Name::of_job("old ", &action_of([(1, 2, 10)])), (1, 2, 10));
    for line in ["submit pay.csv", "transfer --from 1 --to 2 --amount 10"] {
        let run = |name| {
            let mut command = folder.command(line);
            Ran::of(command.args(["--json", "--name", name]).stdout(Stdio::piped()).spawn().unwrap())
        };
        ["rent ", " rent", "rent\r", "rent\u{200b}"]
            .into_iter()
            .for_each(|name| run(name).fails(2, "both would pay"));
        run("old ").done();
    }
    assert_eq!(balance(folder, 2), OPENING + 10);
}

#[test]
fn a_new_job_takes_no_name_that_its_results_cannot_hold() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    write_file(folder, [(1, 2, 10)]);
    send_as(folder, Name::of_job("old\twages", &action_of([(1, 2, 10)])), (1, 2, 10));
    let run = |name| {
        let mut command = folder.command("submit pay.csv");
        Ran::of(command.args(["--json", "--name", name]).stdout(Stdio::piped()).spawn().unwrap())
    };
    run("new\twages").fails(2, "cannot hold");
    run("old\twages").done();
    assert_eq!(balance(folder, 2), OPENING + 10);
}

#[test]
fn a_file_with_a_space_before_a_quotation_mark_pays_only_if_an_earlier_release_has_begun_it() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    folder.write("pay.csv", "from,to,amount,reference\n1, 2, 10\n3, 2, 20, \"rent\"\n");
    folder.run("submit pay.csv --name new").fails(2, "a space stands before");
    let Action::Transfers(mut read) = action_of([(1, 2, 10), (3, 2, 20)]) else { unreachable!() };
    read[1].reference = "\"rent\"".into();
    send_as(folder, Name::of_job("begun", &Action::Transfers(read)), (1, 2, 10));
    assert_eq!(folder.run("submit pay.csv --name begun").done()["repeats"], 1);
    assert_eq!(balance(folder, 2), OPENING + 30);
}

/// As two runs of release 0.4.0 could leave it.
#[test]
fn a_name_that_two_files_have_shared_out_is_finished_and_reported_for_each() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    let files = [[(1, 2, 10), (3, 2, 10), (4, 2, 10)], [(3, 5, 7), (1, 5, 7), (6, 5, 7)]];
    for lines in files {
        send_as(folder, Name::of_job("wages", &action_of(lines)), lines[0]);
    }
    for lines in files {
        write_file(folder, lines);
        let ran = folder.run("submit pay.csv --name wages");
        ran.fails(1, "other contents");
        let statuses = [0, 1, 2].map(|line| ran.json["lines"][line]["status"].clone());
        assert_eq!(statuses, ["settled", "conflict", "settled"]);
    }
    assert_eq!([2, 5].map(|payee| balance(folder, payee) - OPENING), [20, 14]);
}
