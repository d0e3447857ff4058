//! Only the commands and libraries guard against these reruns. The ledger needs a new version to refuse them.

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
#[should_panic(expected = "it has paid under a claimed name")]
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
#[should_panic(expected = "one name has issued twice")]
fn the_ledger_heeds_a_former_issuers_names() {
    let net = Net::start(OPENING);
    net.folder.run("currency now --code EUR --issuer 0 --existing-money").done();
    net.folder.run("issue --to 20 --amount 100 --name funding").done();
    let issuer = net.folder.run("currency now --code EUR --issuer 1").done()["account"].as_u64().unwrap();
    net.folder.with_client(async |client, keys| {
        send_raw(&client, &*keys, Job::new("funding", [line(Operation::Issue, issuer as u32)])).await;
    });
    assert_eq!(balance(&net.folder, 20), OPENING + 100, "one name has issued twice");
}
