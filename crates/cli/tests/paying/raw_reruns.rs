//! Reruns that the ledger refuses from version 4 on. Before that, only the commands and libraries do.

use switchyard_client::{Client, Job, Keys};
use switchyard_types::*;

use crate::fixture::Net;
use crate::{OPENING, balance};

fn line(operation: Operation, from: u32) -> Line {
    Line::new(
        operation,
        Transfer { from: AccountId(from), to: AccountId(20), amount: 100, reference: String::new() },
    )
}

async fn send_raw(client: &Client, keys: &dyn Keys, job: Job) {
    let (name, action) = job.cut(0..1).unwrap();
    let signed = client.sign_with(client.terms(), keys, Some(name), action).await.unwrap();
    client.submit(&signed, None).await.ok();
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
        send_raw(&client, &*keys, Job::new("funding", [line(Operation::Issue, issuer as u32)])).await;
    });
    assert_eq!(balance(&net.folder, 20), OPENING + 100, "one name has issued twice");
}
