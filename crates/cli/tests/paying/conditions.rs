//! Payments that settle only before a deadline, behind a fence, all together, or after a refusal.

use std::time::Duration;

use futures_util::future::try_join_all;
use switchyard_client::{Cause, Error, Job, Keys, PaymentStatus, Proofs, Signing, now};
use switchyard_types::*;
use tokio::sync::Barrier;

use crate::OPENING;
use crate::cuts::Firm;
use crate::files::{action_of, write_file};
use crate::fixture::Net;

#[test]
fn a_missed_deadline_is_reported_only_after_a_later_block_and_hides_no_earlier_result() {
    Firm::run(async |Firm { client, key, net }| {
        let (job, deadline) =
            (Job::of("rent", action_of([(1, 20, 5)])), client.latest_header().await.unwrap().time);
        let late = job.clone().not_after(deadline);
        assert!(client.pay(key, &late).await.unwrap_err().is_refusal(Cause::Expired));
        assert!(client.latest_header().await.unwrap().time > deadline);
        assert!(client.payment(&job).await.unwrap().is_none());
        let transfer = "transfer --from 1 --to 20 --amount 5 --name rent --key firm.key --expires-in 100";
        assert_eq!(net.folder.run(transfer).done()["repeat"], false);
        let again = client.pay(key, &late).await.unwrap();
        assert!(again.is_repeat() && again.outcome() == Outcome::Settled);
        let receipt =
            client.receipt(Scope::Account(AccountId(1)), &Lookup::Id(again.results[0].id)).await.unwrap();
        assert!(receipt.entry().submission.content.terms.not_after > Some(receipt.header().time));
    });
}

#[test]
fn a_deadline_that_passes_in_a_stall_leaves_the_outcome_unknown_until_the_chain_goes_on() {
    Firm::run(async |firm @ Firm { client, key, net }| {
        client.connect().await;
        let (stalling, wait) = ([2, 3].map(ValidatorId), Duration::from_secs(1));
        stalling.iter().for_each(|validator| net.processes.pause(*validator));
        let deadline = client.id_time() + wait;
        let job = Job::of("rent", action_of([(1, 20, 5)])).not_after(deadline);
        let (hasty, (name, action)) = (client.with_timeout(2 * wait), job.cut(0..1).unwrap());
        let sent =
            client.sign_under(Terms { not_after: Some(deadline), ..client.terms() }, key, Some(name), action);
        let (stalled, paid) = tokio::join!(hasty.submit(&sent, None), hasty.pay(key, &job));
        assert!(matches!(paid, Err(Error::Unknown { .. })), "{paid:?}");
        assert!(matches!(stalled, Err(Error::Unknown { .. })), "{stalled:?}");
        stalling.iter().for_each(|validator| net.processes.resume(*validator));
        match client.pay(key, &job).await {
            Ok(paid) => assert!(paid.results[0].time <= deadline && firm.gained(20) == 5),
            Err(error) => assert!(error.is_refusal(Cause::Expired) && firm.gained(20) == 0, "{error}"),
        }

        // A command's deadline runs while it waits for the network.
        stalling.iter().for_each(|validator| net.processes.pause(*validator));
        let waiting = net
            .folder
            .spawn("transfer --from 5 --to 21 --amount 5 --name late --expires-in 1 --receipt late");
        // It reserves the receipt's file just before it turns to the network.
        let is_its = |file: std::io::Result<std::fs::DirEntry>| {
            file.unwrap().file_name().to_string_lossy().starts_with(".tmp")
        };
        while !std::fs::read_dir(net.folder.path("")).unwrap().any(is_its) {
            tokio::time::sleep(wait / 100).await;
        }
        tokio::time::sleep(3 * wait).await;
        stalling.iter().for_each(|validator| net.processes.resume(*validator));
        crate::fixture::Ran::of(waiting).fails(1, "expired");
    });
}

/// It signs only once the test has met it twice.
struct Gated<'a>(&'a SecretKey, Barrier);

impl Keys for Gated<'_> {
    fn key_of(&self, actor: Scope) -> Option<PublicKey> {
        self.0.key_of(actor)
    }

    fn sign_content(&self, network: &NetworkId, content: Content) -> Result<Submission, Error> {
        self.0.sign_content(network, content)
    }

    fn sign_content_async<'a>(&'a self, network: &'a NetworkId, content: Content) -> Signing<'a> {
        Box::pin(async move {
            self.1.wait().await;
            self.1.wait().await;
            self.sign_content(network, content)
        })
    }
}

#[test]
fn a_named_payment_that_is_sent_into_a_stall_is_unknown_past_its_deadline() {
    Firm::run(async |firm @ Firm { client, key, net }| {
        client.connect().await;
        let (stalling, wait, gated) =
            ([2, 3].map(ValidatorId), Duration::from_secs(1), Gated(key, Barrier::new(2)));
        let deadline = client.id_time() + wait;
        let job = Job::of("rent", action_of([(1, 20, 5)])).not_after(deadline);
        // The stall begins between the read of claims and the signature.
        let stall = async {
            gated.1.wait().await;
            stalling.iter().for_each(|validator| net.processes.pause(*validator));
            gated.1.wait().await;
            std::future::pending().await
        };
        let hasty = client.with_timeout(2 * wait);
        let stalled = tokio::select! { paid = hasty.pay(&gated, &job) => paid, never = stall => never };
        assert!(matches!(stalled, Err(Error::Unknown { .. })), "{stalled:?}");
        stalling.iter().for_each(|validator| net.processes.resume(*validator));
        match client.pay(key, &job).await {
            Ok(paid) => assert!(paid.results[0].time <= deadline && firm.gained(20) == 5),
            Err(error) => assert!(error.is_refusal(Cause::Expired) && firm.gained(20) == 0, "{error}"),
        }
    });
}

#[test]
fn nothing_that_was_signed_behind_a_fence_settles_once_that_is_raised() {
    Firm::run(async |firm @ Firm { client, key, .. }| {
        let raised = try_join_all([1, 3, 1].map(|account| client.raise_fence(key, AccountId(account)))).await;
        let mut numbers: Vec<_> = raised.unwrap().into_iter().map(|(number, _)| number).collect();
        numbers.sort();
        assert!(numbers.is_sorted_by(|one, next| one < next), "{numbers:?}");
        let job = Job::of("rent", action_of([(3, 20, 5)]));
        assert!(
            client.pay(key, &job.clone().fence(numbers[1])).await.unwrap_err().is_refusal(Cause::Expired)
        );
        assert!(!client.pay(key, &job.fence(numbers[2])).await.unwrap().is_repeat());
        assert_eq!(firm.gained(20), 5);
    });
}

#[test]
fn a_rerun_of_a_job_finds_the_hold_that_it_has_placed() {
    Firm::run(async |firm @ Firm { client, key, .. }| {
        let transfer = Transfer { from: AccountId(1), to: AccountId(3), amount: 5, reference: String::new() };
        let until = client.id_time() + limits::ID_LATE_MAX;
        let job = Job::new(
            "fee and hold",
            [transfer.clone().into(), Line::new(Operation::Hold { until }, transfer.clone())],
        );
        let first = client.pay(key, &job).await.unwrap().results[0];
        let hold =
            client.hold_placed_by(transfer.from, &client.payment(&job).await.unwrap().unwrap().results[1]);
        let accept = Job::new("accept", [Line::new(Operation::Accept { hold, held: 5 }, transfer)]);
        let accept = accept.after(After { scope: first.scope, id: first.id });
        for repeat in [false, true] {
            let accepted = client.pay(key, &accept).await.unwrap();
            assert_eq!((accepted.outcome(), accepted.is_repeat()), (Outcome::Settled, repeat));
        }
        assert_eq!(firm.gained(3), 10);
    });
}

#[test]
fn a_file_settles_all_or_nothing_or_is_refused_before_anything_is_sent() {
    Firm::run(async |firm| {
        let (folder, submit) = (&firm.net.folder, "submit pay.csv --all-or-nothing --name fee");
        write_file(folder, [(4, 20, 1), (5, 20, 1)]);
        folder.run(submit).fails(2, "need one key");
        write_file(folder, [(4, 20, 1); 2001]);
        folder.run(submit).fails(2, "must fit one submission");
        write_file(folder, [(1, 20, 100), (3, 20, OPENING + 1)]);
        assert_eq!(folder.run(&format!("{submit} --key firm.key --results results.csv")).json["refused"], 2);
        assert_eq!(firm.gained(20), 0);
        folder.run("transfer --from 4 --to 3 --amount 1").done();
        let again = "submit results.csv --only-refused --key firm.key";
        folder.run(again).fails(2, "give --all-or-nothing");
        for repeats in [0, 2] {
            assert_eq!(folder.run(&format!("{again} --all-or-nothing")).done()["repeats"], repeats);
        }
        assert_eq!(firm.gained(20), OPENING + 101);
    });
}

#[test]
fn a_refused_transfer_is_retried_until_it_settles_and_no_further() {
    Firm::run(async |firm| {
        let run = |options: &str| {
            firm.net.folder.run(&format!("transfer --from 4 --amount 7 --name rent {options}"))
        };
        run("--to 20 --retry").fails(1, "no such refusal");
        for options in ["--to 777", "--to 777 --retry", "--to 778 --retry"] {
            assert_eq!(run(options).json["status"], "unknown_account");
        }
        for repeat in [false, true] {
            assert_eq!(run("--to 20 --retry").done()["repeat"], repeat);
        }
        run("--to 21 --retry").fails(1, "other contents");
        run("--to 777 --retry").fails(1, "other contents");
        assert_eq!([20, 21].map(|payee| firm.gained(payee)), [7, 0]);
    });
}

#[test]
fn an_id_stays_pending_after_one_signing_has_expired_only_while_another_can_settle() {
    expire_signings([(2, Some(1), PaymentStatus::Pending), (61, None, PaymentStatus::Expired)]);
}

#[test]
fn an_id_from_before_the_genesis_has_expired_although_there_is_no_block() {
    expire_signings([(3600, None, PaymentStatus::Expired), (2, Some(3600), PaymentStatus::Pending)]);
}

/// The ages in seconds of a signing's id and of its deadline, and the status of that id.
type Expiry = (u64, Option<u64>, PaymentStatus);

/// `expired` from `submit` concerns one signing, and a status concerns every signing under its id.
fn expire_signings(cases: [Expiry; 2]) {
    Net::start(OPENING).folder.with_client(async |client, _| {
        let (payer, ago) = (AccountId(1), |seconds: u64| Timestamp(now().0 - seconds * 1_000_000));
        let key = client.network().genesis.test.unwrap().key(TestKey::Account(payer));
        let submit = async |id, not_after| {
            let line = Transfer { from: payer, to: AccountId(2), amount: 1, reference: String::new() };
            let terms = Terms { not_after, ..client.terms() };
            let content = Content { id, terms, name: None, action: Action::Transfers(vec![line]) };
            client.submit(&Submission::sign(client.network_id(), &key, content), None).await
        };
        let status = async |id| client.payment_status(payer, id, Proofs::Checked).await.unwrap();
        let cases =
            cases.map(|(age, late, wanted)| (SubmissionId::new(ago(age), &[1; 10]), late.map(ago), wanted));
        let young = cases.iter().map(|(id, ..)| *id).max_by_key(|id| id.time()).unwrap();
        for (id, not_after, wanted) in cases {
            let error = submit(id, not_after).await.unwrap_err();
            assert!(error.is_refusal(Cause::Expired), "{wanted:?}: {error:?}");
            assert_eq!(status(id).await, wanted);
        }
        assert_eq!(submit(young, None).await.unwrap().outcomes(), [Outcome::Settled]);
    });
}
