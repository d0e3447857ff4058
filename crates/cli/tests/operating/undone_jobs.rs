//! Payment files that a recovery undoes.

use rustix::process::Signal;
use switchyard_client::{Cause, Client, Error, Network, Options};
use switchyard_types::*;

use crate::fixture::*;
use crate::given_up::{ALL, Doomed};
use crate::recovery::{approve, await_stall_from};

fn gained(doomed: &Doomed, account: u32) -> u64 {
    number(&doomed.run(&format!("balance {account}")).done()["balance"]) - 1000
}

#[test]
fn an_undone_job_does_not_pay_again_a_refused_line_whose_payment_outlived_it() {
    let mut doomed = Doomed::start();
    doomed.net.folder.write("wages.csv", "from,to,amount\n10,20,500\n11,21,300\n12,22,700\n");
    doomed.run("account freeze 20").done();
    doomed.run("account freeze 21").done();
    assert_eq!(doomed.run("submit wages.csv --name wages").json["refused"], 2);
    doomed.recover(&ALL);
    // These stand for payments by `--only-refused` that were on their way.
    doomed.run("transfer --from 10 --to 20 --amount 500 --name wages+refused").done();
    doomed.run("transfer --from 11 --to 21 --amount 300 --name wages+refused+refused").done();
    for _ in 0..2 {
        doomed.run("submit wages.csv --name wages").fails(4, "receipt --from 10 --name \"wages+refused\"");
        assert_eq!([20, 21, 22].map(|payee| gained(&doomed, payee)), [500, 300, 700]);
    }
}

#[test]
fn the_advice_for_withheld_lines_names_every_payer_and_name_that_may_have_paid_them() {
    let mut doomed = Doomed::start();
    doomed.net.folder.write("wages.csv", "from,to,amount\n10,20,500\n10,22,100\n11,21,300\n");
    doomed.pay(2);
    doomed.recover(&ALL);
    let paid = [(10, 20, 500, "+refused"), (10, 22, 100, "+refused+refused"), (11, 21, 300, "+refused")];
    for (from, to, amount, end) in paid {
        doomed.run(&format!("transfer --from {from} --to {to} --amount {amount} --name wages{end}")).done();
    }
    for (from, .., end) in paid {
        let advice = format!("receipt --from {from} --name \"wages{end}\"");
        doomed.run("submit wages.csv --name wages").fails(4, &advice);
    }
}

/// Submits one of the two parts of `payer`'s list, which pays 1 twice to the account 10 above.
async fn submit_half(client: &Client, payer: u32, part: u32) -> Result<(), Error> {
    let (from, to) = (AccountId(payer), AccountId(payer + 10));
    let lines =
        |count| Action::Transfers(vec![Transfer { from, to, amount: 1, reference: String::new() }; count]);
    let key = client.network().genesis.test.unwrap().key(TestKey::Account(from));
    let name = Name { cut: Cut::Part(part), ..Name::of_job("wages", &lines(2)) };
    client.submit(&client.sign(&key, Some(name), lines(1)), None).await.map(drop)
}

#[test]
fn an_idle_client_trusts_its_receipts_for_parts_only_if_a_recovery_has_kept_them() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let mut doomed = Doomed::start();
    let connect =
        || Client::new(Network::load(&doomed.net.folder.path("")).unwrap(), Options::default()).unwrap();
    let (kept, undone) = (connect(), [(10, connect()), (11, connect().only(ValidatorId(0)))]);
    runtime.block_on(submit_half(&kept, 12, 0)).unwrap();
    doomed.back_up(&doomed.pay(2)["height"]);
    for (payer, client) in &undone {
        runtime.block_on(submit_half(client, *payer, 0)).unwrap();
    }
    doomed.recover(&ALL);
    doomed.net.folder.write("wages.csv", "from,to,amount\n10,20,1\n10,20,1\n");
    doomed.run("submit wages.csv --name wages").done();
    doomed.net.folder.write("wages.csv", "from,to,amount\n11,21,1\n11,21,1\n");
    doomed.run("submit wages.csv --name wages").done();
    doomed.await_height(&doomed.pay(3)["height"]);
    for (payer, client) in &undone {
        let answer = runtime.block_on(submit_half(client, *payer, 1));
        assert_eq!(gained(&doomed, payer + 10), 2, "a line was paid twice");
        assert!(answer.is_err_and(|error| error.to_string().contains("cut this list otherwise")));
    }
    runtime.block_on(kept.latest_header()).unwrap();
    runtime.block_on(submit_half(&kept, 12, 1)).unwrap();
    assert_eq!(gained(&doomed, 22), 2);
}

#[test]
fn a_job_that_waits_through_a_recovery_calls_no_undone_line_settled() {
    let mut doomed = Doomed::start();
    // Each payer has enough for half of its lines.
    let rows: String = (10..100).map(|payer| format!("{payer},2,1\n").repeat(2000)).collect();
    doomed.net.folder.write("wages.csv", &format!("from,to,amount\n{rows}"));
    let job = doomed.net.folder.spawn("submit wages.csv --name wages --results results.csv --timeout 120");
    step_until(&job, || gained(&doomed, 2) >= 25_000);
    doomed.recover(&ALL);
    signal(&job, Signal::CONT);
    let ran = Ran::of(job);
    assert!(number(&ran.json["settled_total"]) <= gained(&doomed, 2), "{ran:?}");
    ran.fails(4, "recovered the network");
    assert_eq!(doomed.run("submit wages.csv --name wages --results results.csv").json["settled"], 90_000);
    assert_eq!(gained(&doomed, 2), 90_000);
}

#[test]
fn refused_lines_are_not_sent_on_a_chain_that_has_undone_their_job() {
    let mut doomed = Doomed::start();
    doomed.net.folder.write("wages.csv", "from,to,amount\n10,20,500\n");
    doomed.run("account freeze 20").done();
    assert_eq!(doomed.run("submit wages.csv --name wages --results results.csv").exit, 1);
    doomed.run("account unfreeze 20").done();
    let line = "submit results.csv --only-refused --timeout 120";
    let again = HeldJob::start(&doomed.net.folder, line, "wages+refused", &[10]);
    doomed.recover(&ALL);
    doomed.run("submit wages.csv --name wages").done();
    assert_ne!(again.finish().exit, 0);
    assert_eq!(gained(&doomed, 20), 500);
}

#[test]
fn refused_lines_are_paid_although_a_members_new_key_begins_an_era_meanwhile() {
    let Net { folder, processes: _running } = &Net::start(1000);
    folder.write("wages.csv", "from,to,amount\n10,20,500\n");
    folder.run("account freeze 20").done();
    assert_eq!(folder.run("submit wages.csv --name wages --results results.csv").exit, 1);
    folder.run("account unfreeze 20").done();
    let again = HeldJob::start(folder, "submit results.csv --only-refused", "wages+refused", &[10]);
    let key = folder.run("keygen --out new.key").done()["public_key"].clone();
    folder
        .run(&format!("operator propose change.json --member 2 --public-key {}", key.as_str().unwrap()))
        .done();
    approve(folder, "operator approve change.json");
    folder.run("operator submit change.json").done();
    folder.await_status(|status| status["epoch"] == 2);
    again.finish().done();
    assert_eq!(folder.run("balance 20").done()["balance"], 1500);
}

/// The test stands for a lying validator that has kept the copy.
#[test]
fn a_copy_of_refused_lines_from_before_a_recovery_does_not_settle_after_their_jobs_rerun() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let mut doomed = Doomed::start();
    doomed.net.folder.write("wages.csv", "from,to,amount\n10,20,500\n");
    doomed.run("account freeze 20").done();
    assert_eq!(doomed.run("submit wages.csv --name wages").exit, 1);
    let client =
        Client::new(Network::load(&doomed.net.folder.path("")).unwrap(), Options::default()).unwrap();
    let (from, to) = (AccountId(10), AccountId(20));
    let action = Action::Transfers(vec![Transfer { from, to, amount: 500, reference: String::new() }]);
    let key = client.network().genesis.test.unwrap().key(TestKey::Account(from));
    let copy = client.sign(&key, Some(Name::of_job("wages+refused", &action)), action);
    doomed.recover(&ALL);
    doomed.run("submit wages.csv --name wages").done();
    let answer = runtime.block_on(client.submit(&copy, None));
    assert_eq!(gained(&doomed, 20), 500, "the line was paid twice");
    assert!(answer.is_err_and(|error| error.is_refusal(Cause::Expired)));
}

/// A job is cut off after two refused lines. The network recovers with no loss, `pay_refused` is run, and then the job.
/// It returns that run, and what the payer has paid in all.
fn rerun_after(pay_refused: impl FnOnce(&Folder)) -> (Ran, u64) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let Net { folder, processes } = &mut Net::start(1_000_000);
    let part = limits::SUBMISSION_TRANSFERS_MAX;
    folder.write(
        "wages.csv",
        &format!("from,to,amount,reference\n10,20,1,\n10,20,1,May\n{}", "10,21,1,\n".repeat(part - 1)),
    );
    folder.run("account freeze 20").done();

    // This stands for a run that was cut off after its first part.
    let client = Client::new(Network::load(&folder.path("")).unwrap(), Options::default()).unwrap();
    let from = AccountId(10);
    let pay = |to| Transfer { from, to: AccountId(to), amount: 1, reference: String::new() };
    let mut lines: Vec<_> = [20, 20].into_iter().chain([21].repeat(part - 1)).map(pay).collect();
    lines[1].reference = "May".into();
    let key = client.network().genesis.test.unwrap().key(TestKey::Account(from));
    let name = Name::of_job("wages", &Action::Transfers(lines.clone()));
    let first = client.sign(&key, Some(name), Action::Transfers(lines[..part].to_vec()));
    runtime.block_on(client.submit(&first, None)).unwrap();
    let height = folder.run("account unfreeze 20").done()["height"].clone();
    folder.run("keygen --out other.key").done();
    let unfinished = folder.run("submit wages.csv --name wages --results results.csv --key other.key");
    assert_eq!((&unfinished.json["refused"], &unfinished.json["not_sent"]), (&2.into(), &1.into()));
    let results = folder.read("results.csv");
    let final_rows = results.split_inclusive('\n').filter(|row| !row.contains("not_sent"));
    folder.write("results.csv", &final_rows.collect::<String>());

    for validator in ALL {
        folder.run(&format!("block {height} --validator {validator}")).done();
    }
    processes.kill_all();
    for validator in [2, 3] {
        std::fs::remove_dir_all(folder.path(format!("validator-{validator}/data"))).unwrap();
    }
    ALL.iter().for_each(|validator| processes.start(ValidatorId(*validator)).unwrap());
    await_stall_from(folder, &ALL, &height);
    folder.run("recover propose decision.json").done();
    approve(folder, "recover approve decision.json");
    folder.run("recover submit decision.json").done();

    pay_refused(folder);
    (
        folder.run("submit wages.csv --name wages"),
        1_000_000 - number(&folder.run("balance 10").done()["balance"]),
    )
}

/// `pay_refused` pays this `amount`.
fn finish_after(amount: u64, pay_refused: impl FnOnce(&Folder)) {
    let (rerun, paid) = rerun_after(pay_refused);
    assert_eq!(rerun.json["settled"], 1999, "the rest was withheld");
    assert_eq!(paid, 1999 + amount);
}

#[test]
fn a_job_is_finished_although_its_refused_lines_were_paid_after_a_recovery_that_kept_them() {
    finish_after(2, |folder| {
        assert_eq!(folder.run("submit results.csv --only-refused --name wages+refused").json["settled"], 2);
    });
}

/// As with release 0.5.0, the ids of a plain file are tied to no era.
fn pay_as_an_earlier_release(folder: &Folder, rows: &str) {
    folder.write("again.csv", &format!("from,to,amount,reference\n{rows}"));
    folder.run("submit again.csv --name wages+refused").done();
}

#[test]
fn a_job_is_finished_although_an_earlier_release_paid_its_kept_refusals() {
    finish_after(2, |folder| pay_as_an_earlier_release(folder, "10,20,1,\n10,20,1,May\n"));
}

#[test]
fn a_job_is_finished_although_an_earlier_release_paid_some_of_its_kept_refusals() {
    finish_after(1, |folder| pay_as_an_earlier_release(folder, "10,20,1,\n"));
}

#[test]
fn a_job_is_finished_although_an_earlier_release_paid_a_kept_refusal_as_mended() {
    finish_after(6, |folder| pay_as_an_earlier_release(folder, "10,20,1,\n10,22,5,May\n"));
}

/// The chain would be the same if the last line had been refused, mended in this way, and undone.
#[test]
fn lines_that_a_mended_one_may_stand_for_are_unknown_and_no_conflict() {
    let (rerun, paid) = rerun_after(|folder| pay_as_an_earlier_release(folder, "10,22,1,\n"));
    rerun.fails(4, "receipt --from 10");
    assert_eq!((number(&rerun.json["unknown"]), number(&rerun.json["refused"]), paid), (1, 2, 1999));
}
