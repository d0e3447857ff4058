//! Payments and payment files that a recovery undoes.

use std::sync::Arc;

use rustix::process::Signal;
use switchyard_client::{Cause, Client, Error, Job, Network, Options, Results};
use switchyard_types::*;

use crate::fixture::*;
use crate::given_up::{ALL, Doomed};
use crate::recovery::{approve, await_stall_from};

fn gained(doomed: &Doomed, account: u32) -> u64 {
    number(&doomed.run(&format!("balance {account}")).done()["balance"]) - 1000
}

fn connect(doomed: &Doomed) -> Client {
    Client::new(Network::load(&doomed.net.folder.path("")).unwrap(), Options::default()).unwrap()
}

#[test]
fn a_retried_invoice_is_paid_once_whether_a_rollback_undoes_its_retry_or_its_refusal_too() {
    let mut doomed = Doomed::start();
    let invoice = |payee: u32| format!("transfer --from 10 --to {payee} --amount 100 --name invoice-{payee}");
    let mut refuse = |payee| {
        doomed.run(&format!("account freeze {payee}")).done();
        let refusal = doomed.run(&invoice(payee)).json;
        assert_eq!(refusal["status"], "frozen");
        if payee == 20 {
            doomed.back_up(&refusal["height"]);
        }
    };
    [20, 21].into_iter().for_each(&mut refuse);
    let thaw_and_pay = |doomed: &Doomed| {
        [20, 21].map(|payee| {
            doomed.run(&format!("account unfreeze {payee}")).done();
            let first = doomed.run(&invoice(payee)).json["status"].clone();
            doomed.run(&format!("{} --retry", invoice(payee))).done();
            assert_eq!(gained(doomed, payee), 100);
            first
        })
    };
    assert_eq!(thaw_and_pay(&doomed), ["frozen", "frozen"]);
    doomed.recover(&ALL);
    doomed.run(&format!("{} --retry", invoice(21))).fails(1, "no such refusal");
    doomed.run(&format!("{}+refused", invoice(21))).fails(2, "add --retry");
    doomed.net.folder.write("invoice.csv", "from,to,amount\n10,21,100\n");
    doomed.run("submit invoice.csv --name invoice-21+refused").fails(2, "--only-refused");
    assert_eq!(thaw_and_pay(&doomed), ["frozen", "settled"]);
    for line in [&invoice(20), "receipt --from 10 --name invoice-20"] {
        assert_eq!(doomed.run(line).json["retried_as"], "invoice-20+refused");
    }
    doomed
        .run("transfer --from 10 --to 22 --amount 100 --name invoice-21 --retry")
        .fails(1, "is settled in block");
}

/// Pays 100 from account 10.
fn invoice(label: &str, payee: u32) -> Job {
    Job::new(
        label,
        [Transfer { from: AccountId(10), to: AccountId(payee), amount: 100, reference: String::new() }],
    )
}

/// Each call after the rollback is the first of a client that knew the old generation.
#[test]
fn a_program_that_runs_through_a_rollback_pays_once_and_knows_its_own_payments() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let mut doomed = Doomed::start();
    let (client, stale) = (connect(&doomed), [(); 5].map(|()| connect(&doomed)));
    let keys = Arc::new(client.network().genesis.test.unwrap());
    let pay = |job: &Job| runtime.block_on(client.pay(&*keys, job));
    let refusals = ["one", "list", "old"].map(|label| pay(&invoice(label, 777)).unwrap());
    doomed.back_up(&refusals[2].results[0].height.0.into());

    // Release 0.4.0 claimed no name, and sent refused lines under any.
    doomed.net.folder.write("old.csv", "from,to,amount\n10,777,100\n");
    assert_eq!(doomed.run("submit old.csv --name old --results results.csv").exit, 1);
    doomed.net.folder.write("results.csv", &doomed.net.folder.read("results.csv").replace(",777,", ",25,"));
    pay(&invoice("again", 25)).unwrap();
    let only_refused = "submit results.csv --only-refused --name again";
    assert_eq!(doomed.run(only_refused).done()["repeats"], 1);
    // The command holds this job once it has found the name in use, which may be just before the rollback.
    let found = invoice("again", 25).only_if_begun(Error::NotRefused { line: None, has_succeeded: false });
    assert!(pay(&found).unwrap().is_repeat());

    stale.iter().for_each(|client| _ = runtime.block_on(client.latest_header()).unwrap());
    doomed.recover(&ALL);
    doomed.run(only_refused).fails(2, "nothing was sent");
    assert!(matches!(pay(&found), Err(Error::NotRefused { .. })));
    runtime.block_on(async {
        assert!(matches!(client.pay_list(keys.clone(), &found).await, Err(Error::NotRefused { .. })));
        for repeat in [false, true] {
            let of_list = |list: Result<Results, _>| list.unwrap().verdicts[0].result().unwrap();
            let results = [
                stale[0].retry(&*keys, &invoice("one", 20)).await.unwrap().results[0],
                of_list(stale[1].retry_list(keys.clone(), &invoice("list", 21)).await),
                stale[2].pay(&*keys, &invoice("new", 22)).await.unwrap().results[0],
                of_list(stale[3].pay_list(keys.clone(), &invoice("new list", 23)).await),
                stale[4].only(ValidatorId(1)).pay(&*keys, &invoice("bound", 24)).await.unwrap().results[0],
            ];
            assert_eq!(results.map(|line| (line.outcome, line.repeat)), [(Outcome::Settled, repeat); 5]);
        }

        assert!(client.pay(&*keys, &invoice("one+refused", 20)).await.unwrap().is_repeat());
        for by_hand in ["new+refused", "new+rest"].map(|label| invoice(label, 22)) {
            let (name, action) = by_hand.cut(0..1).unwrap();
            let signed = [client.sign(&keys.key(TestKey::Account(AccountId(10))), Some(name), action)];
            for answer in [
                client.pay(&*keys, &by_hand).await.map(drop),
                client.pay_list(keys.clone(), &by_hand).await.map(drop),
                client.submit(&signed[0], None).await.map(drop),
                client.submit_in_order(&signed, None, drop).await,
            ] {
                assert!(matches!(answer, Err(Error::Invalid(_))), "{answer:?}");
            }
        }
    });
    assert_eq!([20, 21, 22, 23, 24, 25].map(|payee| gained(&doomed, payee)), [100, 100, 100, 100, 100, 0]);

    doomed.net.processes.kill_all();
    let newcomer = connect(&doomed).with_timeout(PATIENCE);
    let mut learning = std::pin::pin!(newcomer.learn_generation());
    let outage = tokio::time::timeout(std::time::Duration::from_millis(500), &mut learning);
    assert!(runtime.block_on(outage).is_err(), "it gave up");
    doomed.net.start_all();
    runtime.block_on(learning);
    assert_eq!(newcomer.generation(), client.generation());
}

/// Pays the payment of these `signings` without a name, and adds any new one to them.
async fn pay_unnamed(client: &Client, signings: &mut Vec<Submission>) -> SubmissionId {
    let (stored, keys) = (signings.clone(), client.network().genesis.test.unwrap());
    let keep = |signing: &Submission| {
        signings.push(signing.clone());
        Ok(())
    };
    client.pay_unnamed(&keys, client.terms(), &stored[0].content.action, &stored, keep).await.unwrap().id()
}

#[test]
fn an_expired_signing_is_found_again_if_a_second_recovery_returns_to_its_chain() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let mut doomed = Doomed::start();
    let (client, from, to) = (connect(&doomed), AccountId(10), AccountId(20));
    let key = client.network().genesis.test.unwrap().key(TestKey::Account(from));
    let action = Action::Transfers(vec![Transfer { from, to, amount: 5, reference: String::new() }]);
    let mut signings = vec![client.sign(&key, None, action)];
    let first = runtime.block_on(pay_unnamed(&client, &mut signings));
    let height = doomed.pay(2)["height"].clone();
    doomed.await_height(&height);
    doomed.net.processes.kill_all();
    let rename = |doomed: &Doomed, from: String, to: String| {
        std::fs::remove_dir_all(doomed.net.folder.path(&to)).ok();
        std::fs::rename(doomed.net.folder.path(&from), doomed.net.folder.path(to)).unwrap();
        std::fs::create_dir(doomed.net.folder.path(from)).unwrap();
    };
    ALL.iter().for_each(|v| rename(&doomed, format!("validator-{v}/data"), format!("first-chain-{v}")));
    doomed.recover(&ALL);
    assert_ne!(runtime.block_on(pay_unnamed(&client, &mut signings)), first);

    doomed.net.processes.kill_all();
    ALL.iter().for_each(|v| rename(&doomed, format!("first-chain-{v}"), format!("backup-{v}")));
    doomed.restore(&ALL);
    await_stall_from(&doomed.net.folder, &ALL, &height);
    doomed.run("recover propose second.json --accept-loss").done();
    approve(&doomed.net.folder, "recover approve second.json");
    doomed.run("recover submit second.json").done();
    assert_eq!(runtime.block_on(pay_unnamed(&client, &mut signings)), first);
    assert_eq!((gained(&doomed, 20), signings.len()), (5, 2));
}

/// The recovery keeps the first payment and undoes the second, whose payer's clock was fast.
#[test]
fn a_payment_without_a_name_is_signed_anew_after_a_recovery_only_if_that_has_undone_it() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let mut doomed = Doomed::start();
    let (client, from) = (connect(&doomed), AccountId(10));
    let key = client.network().genesis.test.unwrap().key(TestKey::Account(from));
    let action = |to| {
        Action::Transfers(vec![Transfer { from, to: AccountId(to), amount: 5, reference: String::new() }])
    };
    let kept = client.sign(&key, None, action(20));
    doomed.back_up(&runtime.block_on(client.submit(&kept, None)).unwrap().height().0.into());
    let id = SubmissionId::new(client.id_time() + limits::ID_EARLY_MAX, &[1; 10]);
    let content = Content { id, terms: client.terms(), name: None, action: action(21) };
    let undone = Submission::sign(client.network_id(), &key, content);
    runtime.block_on(client.submit(&undone, None)).unwrap();
    doomed.recover(&ALL);

    for (first, signings) in [(kept, 1), (undone, 2)] {
        let mut stored = vec![first.clone()];
        for client in [connect(&doomed), client.clone()] {
            runtime.block_on(pay_unnamed(&client, &mut stored));
        }
        assert_eq!(runtime.block_on(client.submit(&first, None)).is_ok(), signings == 1);
        assert_eq!(stored.len(), signings);
    }
    let newcomer = connect(&doomed);
    runtime.block_on(newcomer.submit(&newcomer.sign(&key, None, action(22)), None)).unwrap();
    let of_a_lost_chain = newcomer.sign_under(Terms::of(Generation(Digest::ZERO)), &key, None, action(22));
    assert!(
        runtime.block_on(newcomer.submit(&of_a_lost_chain, None)).unwrap_err().is_refusal(Cause::Expired)
    );
    assert_eq!([20, 21, 22].map(|payee| gained(&doomed, payee)), [5; 3]);
}

#[test]
fn the_first_signing_needs_neither_a_free_thread_of_its_runtime_nor_every_validator() {
    let mut doomed = Doomed::start();
    doomed.recover(&[0, 1, 2]);
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let signed_for = |client: Client| {
            let action =
                Action::Account { account: AccountId(0), order: AccountOrder::RaiseFence { number: 1 } };
            client.sign(&SecretKey::from_seed(&[1; 32]), None, action).content.terms
        };
        let (informed, founding) = (connect(&doomed), connect(&doomed).terms());
        informed.latest_header().await.unwrap();
        assert_ne!(informed.terms(), founding);
        assert_eq!(signed_for(connect(&doomed).starting_at(ValidatorId(3)).unwrap()), informed.terms());

        let uninformed = connect(&doomed);
        doomed.run("checkpoint --out checkpoint.json").done();
        doomed.net.processes.kill_all();
        assert_eq!([uninformed, connect(&doomed)].map(signed_for), [founding, informed.terms()]);
    });
}

/// Submits one of the two parts of `payer`'s list, which pays 1 twice to the account 10 above.
async fn submit_half(client: &Client, payer: u32, part: usize) -> Result<(), Error> {
    let (from, to) = (AccountId(payer), AccountId(payer + 10));
    let lines =
        |count| Action::Transfers(vec![Transfer { from, to, amount: 1, reference: String::new() }; count]);
    let key = client.network().genesis.test.unwrap().key(TestKey::Account(from));
    let (name, action) = Job::of("wages", lines(2)).cut(part..part + 1)?;
    client.submit(&client.sign(&key, Some(name), action), None).await.map(drop)
}

#[test]
fn an_idle_client_trusts_its_receipts_for_parts_only_if_a_recovery_has_kept_them() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let mut doomed = Doomed::start();
    let (kept, undone) =
        (connect(&doomed), [(10, connect(&doomed)), (11, connect(&doomed).only(ValidatorId(0)))]);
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
        // The first is signed for the generation that the client knew.
        let answers = [(); 2].map(|()| runtime.block_on(submit_half(client, *payer, 1)).unwrap_err());
        assert_eq!(gained(&doomed, payer + 10), 2, "a line was paid twice");
        assert!(answers[1].is_refusal(Cause::Overtaken), "{answers:?}");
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
    doomed.run("account unfreeze 20").done();
    doomed.run("submit wages.csv --name wages").done();
    let answer = runtime.block_on(client.submit(&copy, None));
    assert_eq!(gained(&doomed, 20), 500, "the line was paid twice");
    assert!(answer.is_err_and(|error| error.is_refusal(Cause::Expired)));
}

/// The job is cut off after two refused lines, and the network then recovers with no rollback.
#[test]
fn a_job_is_finished_although_its_refused_lines_were_paid_after_a_recovery_that_kept_them() {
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
    let (name, action) = Job::new("wages", lines).cut(0..part).unwrap();
    let first = client.sign(&key, Some(name), action);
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

    assert_eq!(folder.run("submit results.csv --only-refused --name wages+refused").json["settled"], 2);
    assert_eq!(folder.run("submit wages.csv --name wages").json["settled"], 1999);
    assert_eq!(1_000_000 - number(&folder.run("balance 10").done()["balance"]), 1999 + 2);
}
