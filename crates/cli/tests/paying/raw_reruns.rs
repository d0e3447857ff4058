//! Reruns that the ledger refuses from version 4 on. Before that, only the commands and libraries do.

use std::time::Duration;

use switchyard_client::{Cause, Client, Error, Job, Keys};
use switchyard_types::*;

use crate::fixture::{Folder, Net, PATIENCE};
use crate::{OPENING, balance};

fn line(operation: Operation, from: u32) -> Line {
    Line::new(
        operation,
        Transfer { from: AccountId(from), to: AccountId(20), amount: 100, reference: String::new() },
    )
}

async fn send_raw(client: &Client, keys: &dyn Keys, job: Job) -> Option<Error> {
    let (name, action) = job.cut(0..1).unwrap();
    let signed = client.sign_with(client.terms(), keys, Some(name), action).await.unwrap();
    client.submit(&signed, None).await.err()
}

#[test]
fn the_ledger_heeds_a_lists_claims() {
    let net = Net::start(OPENING);
    net.folder.with_client(async |client, keys| {
        let list = Job::new("wages", [1, 2].map(|payer| line(Operation::Pay, payer)));
        client.begin(&list).await.unwrap().claim(&keys).await.unwrap();
        send_raw(&client, &*keys, Job::new("wages", [line(Operation::Pay, 2)])).await;
    });
    assert_eq!(balance(&net.folder, 20), OPENING, "it has paid under a claimed name");
}

#[test]
fn the_command_heeds_claims_and_former_issuers_before_and_after_the_activation() {
    let Net { folder, processes: _running } = &Net::in_version(FormatVersion::V3, 4, OPENING);
    folder.with_client(async |client, keys| {
        let list = Job::new("wages", [1, 2].map(|payer| line(Operation::Pay, payer)));
        client.begin(&list).await.unwrap().claim(&keys).await.unwrap();
    });
    folder.run("currency now --code EUR --issuer 0 --existing-money").done();
    folder.run("issue --to 20 --amount 100 --name funding").done();
    let issuer = folder.run("currency now --code EUR --issuer 1").done()["account"].take();
    let rerun = || {
        folder
            .run("transfer --from 2 --to 20 --amount 100 --name wages")
            .fails(1, "a list with other contents");
        folder
            .run(&format!("issue --issuer {issuer} --to 20 --amount 100 --name funding"))
            .fails(1, "was the issuer");
    };
    rerun();
    folder.run("upgrade now --to 4").done();
    rerun();
    assert_eq!(balance(folder, 20), OPENING + 100);
}

#[test]
fn the_ledger_heeds_a_former_issuers_names() {
    issue_again(Net::start(OPENING), |_| ());
}

#[test]
fn a_signed_submission_is_held_against_a_former_issuers_names_from_before_version_4() {
    issue_again(Net::in_version(FormatVersion::V3, 4, OPENING), |net| {
        _ = net.folder.run("upgrade now --to 4").done()
    });
}

fn issue_again(net: Net, meanwhile: impl FnOnce(&Net)) {
    net.folder.run("currency now --code EUR --issuer 0 --existing-money").done();
    net.folder.run("issue --to 20 --amount 100 --name funding").done();
    meanwhile(&net);
    let issuer = net.folder.run("currency now --code EUR --issuer 1").done()["account"].as_u64().unwrap();
    net.folder.with_client(async |client, keys| {
        let refusal =
            send_raw(&client, &*keys, Job::new("funding", [line(Operation::Issue, issuer as u32)])).await;
        assert!(refusal.as_ref().is_some_and(|error| error.is_refusal(Cause::Used)), "{refusal:?}");
    });
    assert_eq!(balance(&net.folder, 20), OPENING + 100, "one name has issued twice");
}

/// The other payer has used the name for a job whose issue came from another account.
#[test]
fn a_former_issuers_job_with_another_payer_is_called_used() {
    let Net { folder, processes: _running } = &Net::in_version(FormatVersion::V3, 4, OPENING);
    let key = SecretKey::from_seed(&[7; 32]);
    folder.run(&format!("account rekey 2 --public-key {}", key.public_key())).done();
    let pay_under_new_issuer = || {
        let motion =
            format!("currency now --code EUR --issuer 1 --existing-money --public-key {}", key.public_key());
        let issuer = folder.run(&motion).done()["account"].as_u64().unwrap() as u32;
        let job = Job::new("funding", [line(Operation::Issue, issuer), line(Operation::Pay, 2)]);
        folder.with_client(async |client, _| client.pay(&key, &job).await.map(drop))
    };
    assert!(pay_under_new_issuer().is_ok(), "the first run fails");
    folder.run("upgrade now --to 4").done();
    let refusal = pay_under_new_issuer().unwrap_err();
    assert_eq!(balance(folder, 20), OPENING + 200);
    assert!(refusal.is_refusal(Cause::Used), "{refusal:?}");
}

/// Gives so many `orders` that each open 65,536 accounts, and then names an issuer.
pub fn name_an_issuer_after(folder: &Folder, orders: u32) -> u64 {
    let key = crate::new_key(folder, "own.key");
    for (order, member) in (0..orders).zip((0..4).cycle()) {
        folder
            .run(&format!("account open --member {member} --count 65536 --name {order} --public-key {key}"))
            .done();
    }
    folder.run("currency now --code EUR --issuer 1 --existing-money").done()["account"].as_u64().unwrap()
}

/// Whether a list that issues is paid within twice its `timeout`.
pub fn issues_in_time(folder: &Folder, issuer: u64, timeout: Duration) -> bool {
    folder.with_client(async |client, keys| {
        let (client, list) =
            (client.with_timeout(timeout), Job::new("funding", [line(Operation::Issue, issuer as u32)]));
        match tokio::time::timeout(2 * timeout, client.pay_list(keys, &list)).await {
            Err(_) | Ok(Err(Error::Unavailable { .. })) => false,
            Ok(results) => results.unwrap().is_success(),
        }
    })
}

#[test]
fn an_issuer_that_is_named_in_version_4_searches_no_accounts_that_were_opened_since_the_one_before() {
    let Net { folder, processes: _running } = &Net::in_version(FormatVersion::V3, 4, OPENING);
    folder.run("currency now --code EUR --issuer 0 --existing-money").done();
    folder.run("upgrade now --to 4").done();
    assert!(issues_in_time(folder, name_an_issuer_after(folder, 32), PATIENCE / 2));
}

/// A search of all the accounts takes minutes.
#[test]
fn an_issuer_that_is_named_before_version_4_finds_the_former_ones_among_millions_of_accounts() {
    let Net { folder, processes: _running } = &Net::in_version(FormatVersion::V3, 4, OPENING);
    for name in ["first", "second"] {
        folder.run("currency now --code EUR --issuer 0 --existing-money").done();
        folder.run(&format!("issue --to 20 --amount 100 --name {name}")).done();
    }
    let issuer = name_an_issuer_after(folder, 32);
    assert!(issues_in_time(folder, issuer, PATIENCE / 4), "the search outlasts the timeout");
    for name in ["first", "second"] {
        folder
            .run(&format!("issue --issuer {issuer} --to 20 --amount 100 --name {name}"))
            .fails(1, "was the issuer");
    }
}

#[test]
fn a_payment_that_has_lost_to_a_waiting_list_hears_so_before_its_timeout() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    let mut payers = [1, 2].map(AccountId);
    sort_for_claims("wages", &mut payers);
    let key = SecretKey::from_seed(&[7; 32]);
    payers.iter().for_each(|payer| {
        _ = folder.run(&format!("account rekey {payer} --public-key {}", key.public_key())).done()
    });
    folder.with_client(async |client, _| {
        let claim = Transfer { from: payers[1], to: payers[1], amount: 0, reference: String::new() };
        for place in [0, FINAL_CLAIM] {
            client.pay(&key, &Job::new(claim_label("wages", place), [claim.clone()])).await.unwrap();
        }
        let (client, job) = (
            client.with_timeout(2 * PATIENCE),
            Job::new("wages", [1, 2].map(|payer| line(Operation::Pay, payer))),
        );
        let end =
            tokio::time::timeout(PATIENCE, client.pay(&key, &job)).await.expect("it waits for its timeout");
        assert!(end.unwrap_err().is_refusal(Cause::Conflict));
    });
}
