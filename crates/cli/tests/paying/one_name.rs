//! Every way to pay under a name, or to ask about it, goes by all that has been done under it.

use switchyard_client::{Client, Job, Network, Options};
use switchyard_types::*;

use crate::fixture::{Folder, Net};
use crate::{OPENING, balance, new_key};

fn list(label: &str, lines: &[(u32, u32, u64)]) -> Job {
    let line = |&(from, to, amount): &_| Transfer {
        from: AccountId(from),
        to: AccountId(to),
        amount,
        reference: String::new(),
    };
    Job::new(label, lines.iter().map(line))
}

fn connect(folder: &Folder) -> (Client, std::sync::Arc<dyn switchyard_client::Keys>) {
    let network = Network::load(&folder.path("")).unwrap();
    let keys = std::sync::Arc::new(network.genesis.test.unwrap());
    (Client::new(network, Options::default()).unwrap(), keys)
}

#[test]
fn a_lists_claims_bind_single_payments_and_dry_runs() {
    let net = Net::start(OPENING);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (folder, (client, keys)) = (&net.folder, connect(&net.folder));
        let wages = list("wages", &[(1, 20, 100), (2, 21, 200)]);
        client.begin(&wages).await.unwrap().claim(&keys).await.unwrap();
        folder
            .run("transfer --from 2 --to 20 --amount 100 --name wages")
            .fails(1, "a list with other contents");
        folder.write("other.csv", "from,to,amount\n2,20,100\n");
        folder.run("submit other.csv --name wages --dry-run").fails(1, "a list with other contents");
        assert!(client.pay_list(keys.clone(), &wages).await.unwrap().is_success());
        assert_eq!(balance(folder, 20), OPENING + 100);

        let rent = list("rent", &[(3, 22, 5)]);
        client.begin(&rent).await.unwrap().claim(&keys).await.unwrap();
        folder.run("transfer --from 3 --to 22 --amount 5 --name rent").done();
    });
}

#[test]
fn a_list_heeds_a_single_payment_that_comes_between_its_reading_and_its_claims() {
    let net = Net::start(OPENING);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (folder, (client, keys)) = (&net.folder, connect(&net.folder));
        let run = client.begin(&list("bills", &[(1, 20, 100), (2, 21, 200)])).await.unwrap();
        let single = "transfer --from 1 --to 21 --amount 200 --name bills";
        folder.run(single).done();
        assert!(run.pay(&keys, drop).await.unwrap_err().is_refusal(switchyard_client::Cause::Conflict));
        assert_eq!(folder.run(single).done()["repeat"], true, "the loser's claims hide no result");
        assert_eq!(balance(folder, 21), OPENING + 200);
    });
}

#[test]
fn no_answer_about_a_refused_invoice_leaves_out_the_retry_that_has_paid_it() {
    let net = Net::start(OPENING);
    let pay =
        |rest: &str| net.folder.run(&format!("transfer --from 5 --amount 700 --name invoice --to {rest}"));
    assert_eq!(pay("99999").json["status"], "unknown_account");
    pay("9 --retry").done();
    for is_rekeyed in [false, true] {
        if is_rekeyed {
            net.folder
                .run(&format!("account rekey 5 --public-key {}", new_key(&net.folder, "new.key")))
                .done();
        }
        pay("9").fails(1, "Do not pay them under a new name");
        assert_eq!(pay("99999").json["retried_as"], "invoice+refused");
        assert_eq!(pay("9 --retry").done()["repeat"], true);
    }
    assert_eq!(balance(&net.folder, 9), OPENING + 700);
}

#[test]
fn a_retry_may_be_given_its_jobs_name_and_a_receipt_by_name_takes_no_index() {
    let net = Net::start(OPENING);
    let folder = &net.folder;
    folder.write("wages.csv", &format!("from,to,amount\n1,20,{}\n", OPENING + 1));
    assert_eq!(folder.run("submit wages.csv --name wages --results results.csv").json["refused"], 1);
    folder.run("transfer --from 2 --to 1 --amount 1").done();
    assert_eq!(folder.run("submit results.csv --only-refused --name wages").done()["settled"], 1);
    folder.run("receipt --from 1 --name wages --index 0").fails(2, "--index");
}

#[test]
fn a_single_retry_settles_no_line_of_a_group_with_several_payers() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    let key = crate::new_key(folder, "firm.key");
    [1, 3]
        .iter()
        .for_each(|payer| _ = folder.run(&format!("account rekey {payer} --public-key {key}")).done());
    folder.write("swap.csv", "from,to,amount,linked_group\n1,20,5,a\n3,99999,5,a\n");
    assert_eq!(
        folder.run("submit swap.csv --name swap --key firm.key --results results.csv").json["refused"],
        2
    );
    for payer in [1, 3] {
        let retry = format!("transfer --from {payer} --to 20 --amount 5 --name swap --retry --key firm.key");
        folder.run(&retry).fails(2, "only together with other lines");
    }
    folder.write("short.csv", &folder.read("results.csv").split_inclusive('\n').take(2).collect::<String>());
    let short = folder.run("submit short.csv --only-refused --all-or-nothing --key firm.key");
    short.fails(2, "Put back all the rows of its group. Nothing");
}

#[test]
fn a_retry_settles_no_part_of_a_linked_group() {
    let net = Net::start(OPENING);
    let folder = &net.folder;
    folder.write("group.csv", "from,to,amount,linked_group\n1,20,5,a\n1,21,5,a\n1,99999,5,a\n");
    assert_eq!(folder.run("submit group.csv --name group --results results.csv").json["refused"], 3);
    let results = folder.read("results.csv");
    folder.write("short.csv", &results.split_inclusive('\n').take(3).collect::<String>());
    folder.run("submit short.csv --only-refused").fails(2, "only together with other lines");
    let culprit: String = results.split_inclusive('\n').step_by(3).collect();
    folder.write("culprit.csv", &culprit.replace(",99999,", ",22,"));
    folder.run("submit culprit.csv --only-refused").fails(2, "only together with other lines");
    folder.write("mended.csv", &results.replace(",99999,", ",22,"));
    assert_eq!(folder.run("submit mended.csv --only-refused").done()["settled"], 3);
}
