//! Names over days, on a network that prunes.

use std::time::Duration;

use futures_util::future::join_all;
use rustix::process::Signal;
use switchyard_client::{Cause, Client, Job, Network, Options, now};
use switchyard_types::*;

use crate::calendar::{Calendar, DAY, OPENING, PAYERS};
use crate::fixture::{Ran, number, signal, step_until};

/// They are busy enough that every validator prunes all that there was before.
fn pass_nine_days(calendar: &mut Calendar) {
    let newest = calendar.run("transfer --from 8 --to 9 --amount 1").done()["height"].clone();
    (0..4).for_each(|_| calendar.pass_busy_days());
    calendar.pass(DAY);
    calendar.run("transfer --from 8 --to 9 --amount 1").done();
    for validator in 0..4 {
        calendar.await_answer(&format!("block {newest} --validator {validator}"), |ran| {
            ran.json["error"] == "pruned"
        });
    }
}

/// One payer has most of the lines, and every thousandth of them is more than it has.
fn wages() -> impl Iterator<Item = (u32, u32, u64)> {
    let many_lines = (0..400_000).map(|line| (3, 4, if line % 1000 == 0 { 2 * OPENING } else { 1 }));
    (10..10 + PAYERS).map(|payer| (payer, 4, 1)).chain(many_lines)
}

#[test]
fn nine_days_later_on_a_network_that_prunes_nothing_pays_twice_and_a_killed_job_finishes() {
    const PAID: u64 = PAYERS as u64 + 400_000 - 400;
    let mut calendar = Calendar::start(Some(1));
    let key = crate::new_key(&calendar.net.folder, "new.key");
    let commands = [
        "transfer --from 1 --to 2 --amount 1050 --name invoice-17".into(),
        format!("transfer --from 1 --to 2 --amount {OPENING} --name too-much"),
        format!("account open --public-key {key} --member 0 --name till"),
    ];
    let firsts = commands.each_ref().map(|line| calendar.run(line));
    assert_eq!(firsts.each_ref().map(|first| first.exit), [0, 1, 0]);
    calendar.run(&format!("{} --receipt own.json", commands[0])).done();
    calendar.run("transfer --from 8 --to 9 --amount 1 --receipt other.json").done();
    calendar.net.folder.write("rent.csv", "from,to,amount,reference\n6,777777,1,0017\n");
    assert_eq!(calendar.run("submit rent.csv --name rent --results refused.csv").exit, 1);
    let hold =
        calendar.run("hold place --from 8 --to 9 --amount 1 --expires-in 600 --name goods").done()["hold"]
            .take();
    let accept = format!("hold accept {} --receipt accept.json", hold.as_str().unwrap());
    calendar.run(&accept).done();
    calendar.write_file("wages.csv", wages());
    let mut job = calendar.spawn("submit wages.csv --name wages --results cut.csv");
    while calendar.balance(3) == OPENING {}
    calendar.net.processes.kill_all();
    job.kill().unwrap();
    job.wait().unwrap();
    calendar.pass(Duration::from_secs(120));

    pass_nine_days(&mut calendar);
    let paid_before = calendar.balance(4) - OPENING;
    assert!(paid_before < PAID, "the job had finished");

    let days = |ran: &Ran| ran.json["time"].as_str().unwrap()[..10].parse::<jiff::civil::Date>().unwrap();
    let today = days(&calendar.run("transfer --from 1 --to 9 --amount 1 --name invoice-18"));
    assert_eq!((today - days(&firsts[0])).get_days(), 9);
    let check_reruns = |calendar: &Calendar, options: &str| {
        for (line, first) in commands.iter().zip(&firsts) {
            let again = calendar.run(&format!("{line} {options}"));
            assert_eq!((again.exit, &again.json["repeat"]), (first.exit, &true.into()), "{again:?}");
            for field in ["id", "status", "height", "index", "time", "account", "transfers"] {
                assert_eq!(again.json[field], first.json[field], "{line}");
            }
        }
        calendar
            .run(&format!("transfer --from 1 --to 2 --amount 1051 --name invoice-17 {options}"))
            .fails(1, "other contents");
        for (name, first) in
            ["--from 1 --name invoice-17", "--from 1 --name too-much", "--member 0 --name till"]
                .iter()
                .zip(&firsts)
        {
            let found = calendar.run(&format!("receipt {name} {options}"));
            assert_eq!(found.exit, first.exit, "{found:?}");
            for field in ["id", "status", "height", "index", "time", "account"] {
                assert_eq!(found.json[field], first.json[field], "{name}");
            }
        }
        assert_eq!(
            calendar.run(&format!("receipt --from 1 --name unused {options}")).json["error"],
            "not_found"
        );
        let with_wrong_key =
            format!("transfer --from 1 --to 2 --amount 1051 --name invoice-17 --key new.key {options}");
        assert_eq!(calendar.run(&with_wrong_key).json["error"], "unauthorised");
        assert_eq!(calendar.balance(2), OPENING + 1050);
    };
    check_reruns(&calendar, "");
    for trust in ["", "--unproved", "--validator 1"] {
        let ran = calendar
            .run(&format!("outcome --from 1 --id {} {trust}", firsts[0].json["id"].as_str().unwrap()));
        assert!(ran.json["error"] == "pruned" && ran.exit == 4, "{ran:?}");
    }
    let rerun_with = |file| calendar.run(&format!("{} --receipt {file}", commands[0]));
    assert_eq!(
        ["own.json", "new.json"].map(|file| rerun_with(file).done()["receipt_saved"].clone()),
        [true, false]
    );
    rerun_with("other.json").fails(4, "not a copy of it");

    calendar.write_file(
        "changed.csv",
        wages().map(|(from, to, amount)| (if from == 2_000 { 5 } else { from }, to, amount)),
    );
    calendar.run("submit changed.csv --name wages").fails(1, "other contents");
    assert_eq!(calendar.balance(4), OPENING + paid_before);
    let finished = calendar.run("submit wages.csv --name wages --results finished.csv");
    let counts = ["settled", "refused"].map(|count| number(&finished.json[count]));
    assert_eq!((finished.exit, counts), (1, [PAID, 400]));
    assert!(number(&finished.json["repeats"]) >= paid_before);

    let wiped = ValidatorId(3);
    assert_eq!(calendar.run(&accept).done()["receipt_saved"], true);
    calendar.net.processes.kill(wiped);
    let mended = calendar.net.folder.read("refused.csv").replace(",777777,", ",7,");
    calendar.net.folder.write("refused.csv", &mended);
    calendar.run("submit refused.csv --only-refused --dry-run").done();
    calendar.net.folder.write("refused.csv", &mended.replacen("0017", "17", 1));
    calendar.run("submit refused.csv --only-refused").fails(2, "a spreadsheet may have rewritten");
    calendar.run("submit refused.csv --only-refused --checked-references --dry-run").done();
    calendar.net.processes.kill_all();
    std::fs::remove_dir_all(calendar.net.processes.folder(wiped).join("data")).unwrap();
    calendar.start_all();
    calendar.await_answer("balance 2 --validator 3", |ran| ran.exit == 0);
    check_reruns(&calendar, "--validator 3");
    calendar.run("submit wages.csv --name wages --results again.csv --validator 3");
    assert!(calendar.net.folder.read("again.csv") == calendar.net.folder.read("finished.csv"));
    assert_eq!(calendar.balance(4), OPENING + PAID);
}

#[test]
fn a_job_through_one_validator_signs_anew_when_its_ids_expire() {
    const LINES: u64 = 500_000;
    let mut calendar = Calendar::start(None);
    calendar.write_file("wages.csv", (0..LINES).map(|_| (3, 4, 1)));
    let job =
        calendar.spawn("submit wages.csv --name wages --results results.csv --validator 0 --timeout 120");
    // So many are more than go ahead of the first receipt.
    step_until(&job, || calendar.balance(4) > OPENING + 130_000);
    calendar.pass(Duration::from_secs(120));
    calendar.run("transfer --from 1 --to 2 --amount 1").done();
    signal(&job, Signal::CONT);
    assert_eq!(Ran::of(job).done()["settled"], LINES);
    assert_eq!(calendar.balance(4), OPENING + LINES);
}

#[test]
fn a_changed_file_sends_nothing_whichever_payer_it_shares_with_the_first() {
    let calendar = Calendar::start(Some(600));
    calendar.write_file("first.csv", [(PAYERS, 4, 1)]);
    calendar.run("submit first.csv --name wages").done();
    calendar.write_file("changed.csv", (10..=PAYERS).map(|payer| (payer, 4, 1)));
    calendar.run("submit changed.csv --name wages").fails(1, "other contents");
    assert_eq!(calendar.balance(4), OPENING + 1);
}

/// The highest count that a validator's metrics give.
fn names_refused(calendar: &Calendar) -> u64 {
    (0..4).map(|validator| calendar.net.metric(ValidatorId(validator), "names_refused_total")).max().unwrap()
}

/// Account 4 is out of names. The first run is killed after its claims and account 0's payment.
fn a_rerun_makes_the_final_claim(calendar: &Calendar) {
    calendar.net.folder.with_client(async |client, keys| {
        // Its ids then take the network's time.
        client.latest_header().await.unwrap();
        let line =
            |from| Transfer { from: AccountId(from), to: AccountId(20), amount: 1, reference: String::new() };
        let job = Job::new("fees", [0, 4].map(line));
        client.begin(&job).await.unwrap().claim(&keys).await.unwrap();
        let (name, action) = job.cut(0..1).unwrap();
        let first = client.sign_with(client.terms(), &*keys, Some(name), action).await.unwrap();
        client.submit(&first, None).await.unwrap();
    });
    let has_final_claim = || {
        let name = claim_label("fees", FINAL_CLAIM);
        calendar.net.folder.with_client(async |client, _| {
            client.name_states(&name, None, &[Scope::Account(AccountId(4))]).await.unwrap()
                != [NameState::Unused]
        })
    };
    assert!(!has_final_claim());
    calendar.write_file("fees.csv", [(0, 20, 1), (4, 20, 1)]);
    calendar.run("submit fees.csv --name fees").fails(1, "1 not sent");
    assert!(has_final_claim(), "a rival stays undecided until midnight");
}

/// Accounts 0 and 4 are at one member.
#[test]
fn an_account_that_is_out_of_names_is_told_so_and_stops_nobody_else() {
    let mut calendar = Calendar::start(Some(600));
    let client =
        || Client::new(Network::load(&calendar.net.folder.path("")).unwrap(), Options::default()).unwrap();
    let results = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = client();
        let key = client.network().genesis.test.unwrap().key(TestKey::Account(AccountId(4)));
        let junk = |number: u32| {
            let nothing =
                Transfer { from: AccountId(4), to: AccountId(5), amount: 0, reference: String::new() };
            let action = Action::Transfers(vec![nothing]);
            let name = Some(Name::of_job(format!("junk {number}"), &action));
            let id = SubmissionId::new(
                now() + calendar.ahead,
                &std::array::from_fn(|i| u128::from(number).to_be_bytes()[i + 6]),
            );
            Submission::sign(client.network_id(), &key, Content { id, terms: client.terms(), name, action })
        };
        let mut results = Vec::new();
        for first in (0..10_100).step_by(1010) {
            let submissions: Vec<_> = (first..first + 1010).map(junk).collect();
            results.extend(join_all(submissions.iter().map(|junk| client.submit(junk, None))).await);
        }
        results
    });
    let refusals: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    assert!(
        refusals.len() == 100 && refusals.iter().all(|error| error.is_refusal(Cause::OutOfNames)),
        "{refusals:?}"
    );

    calendar.await_answer("balance 4", |_| names_refused(&calendar) >= 100);

    let transfer = "transfer --from 4 --to 5 --amount 1 --name rent";
    let refused = calendar.run(transfer);
    refused.fails(1, "no further name before midnight UTC");
    assert_eq!(refused.json["error"], "out_of_names");
    calendar.write_file("pay.csv", [(4, 6, 1), (0, 6, 10)]);
    calendar.run("submit pay.csv --name wages").fails(1, "1 not sent");
    calendar.run("transfer --from 0 --to 5 --amount 1 --name rent").done();
    // Two files at once share only that payer.
    let rival = |payer| {
        calendar.write_file(&format!("{payer}.csv"), [(4, 6, 1), (payer, 7, 700)]);
        calendar.spawn(&format!("submit {payer}.csv --name bonus"))
    };
    let errors = [1, 2].map(rival).map(|job| Ran::of(job).json["error"].clone());
    let has_lost = |error: &serde_json::Value| error == "conflict";
    let loser = 1 + errors.iter().position(has_lost).expect("neither has lost");
    assert_eq!(errors[2 - loser], "out_of_names");
    // A third comes when every id of theirs is forgotten.
    calendar.pass(DAY / 24);
    calendar.write_file("3.csv", [(4, 6, 1), (3, 7, 700)]);
    assert!(has_lost(&calendar.run("submit 3.csv --name bonus").json["error"]));
    assert_eq!([6, 7].map(|payee| calendar.balance(payee) - OPENING), [10, 700]);
    a_rerun_makes_the_final_claim(&calendar);
    calendar.net.folder.write("net.csv", "account,net\n4,-10\n8,10\n");
    calendar.run("deal make deal --from net.csv --expires-in 900").done();
    calendar.run("deal join deal --account 4").done();
    calendar.run("deal cancel deal --account 4").done();
    assert_eq!(calendar.run("deal join deal --account 8").json["state"], "cancelled");
    calendar.run("account freeze 4 --name stop").done();
    calendar.run("account unfreeze 4 --name go-on").done();

    calendar.pass(DAY);
    calendar.run(transfer).done();
    calendar.run("submit pay.csv --name wages").done();
    calendar.run(&format!("submit {}.csv --name bonus", 3 - loser)).done();
    calendar.run(&format!("submit {loser}.csv --name bonus")).fails(1, "other contents");
    assert_eq!([6, 7].map(|payee| calendar.balance(payee) - OPENING), [12, 700]);
}

#[test]
fn of_two_files_started_at_once_under_one_name_only_one_pays() {
    let calendar = Calendar::start(None);
    calendar.write_file("first.csv", (10..210).map(|payer| (payer, 4, 1)));
    calendar.write_file("second.csv", (10..310).rev().map(|payer| (payer, 5, 1)));
    let mut paid = [0, 0];
    for round in 0..5 {
        let jobs = ["first", "second"].map(|file| {
            calendar.spawn(&format!("submit {file}.csv --name wages-{round} --results {file}-results.csv"))
        });
        match jobs.map(|job| Ran::of(job).exit) {
            [0, 1] => paid[0] += 200,
            [1, 0] => paid[1] += 300,
            exits => panic!("{exits:?}"),
        }
        assert_eq!([4, 5].map(|payee| calendar.balance(payee) - OPENING), paid);
    }
}

#[test]
fn of_two_files_at_once_exactly_one_pays_however_their_payers_overlap() {
    let calendar = Calendar::start(None);
    for (round, (first, second)) in
        [(10..2000, 9..2000), (10..1000, 500..1500), (10..500, 499..1000), (10..11, 9..11)]
            .into_iter()
            .enumerate()
    {
        let before = [4, 5].map(|payee| calendar.balance(payee));
        let sizes = [first.len() as u64, second.len() as u64];
        calendar.write_file("0.csv", first.map(|payer| (payer, 4, 1)));
        calendar.write_file("1.csv", second.map(|payer| (payer, 5, 1)));
        let jobs = [0, 1].map(|file| calendar.spawn(&format!("submit {file}.csv --name wages-{round}")));
        let ran = jobs.map(Ran::of);
        assert!(ran.iter().any(|job| job.json["error"] == "conflict"), "both paid in round {round}");
        assert!(ran.iter().any(|job| job.exit == 0), "neither paid in round {round}: {ran:?}");
        for file in 0..2 {
            let paid = calendar.balance(4 + file as u32) - before[file];
            assert_eq!(paid, if ran[file].exit == 0 { sizes[file] } else { 0 }, "in round {round}");
        }
    }
}
