//! Retries and reruns whose first try stands in a block that every validator has pruned.

use std::process::Stdio;
use std::time::{Duration, Instant};

use switchyard_harness::testnet::Spec;
use switchyard_types::*;

use crate::fixture::{Folder, Net, PATIENCE};
use crate::raw_reruns::{issues_in_time, name_an_issuer_after};
use crate::{OPENING, balance, new_key};

pub fn pruning_net(version: FormatVersion) -> Net {
    let mut spec = Spec::local(4, 100, "pbft", FaultModel::Byzantine).unwrap();
    (spec.version, spec.test.opening_balance) = (version, OPENING);
    start_pruning(Net::write(&spec))
}

pub fn start_pruning(mut net: Net) -> Net {
    net.folder.is_miniature = true;
    for validator in 0..4 {
        let config = format!("validator-{validator}/config.toml");
        net.folder.write(&config, &format!("prune_after_seconds = 1\n{}", net.folder.read(&config)));
        let mut command = net.folder.command(&format!("node --config {config}"));
        command.stderr(Stdio::null());
        net.processes.start_as(ValidatorId(validator), command).unwrap();
    }
    net.folder.await_status(|status| status["voters"] == 4);
    net
}

/// Pays others until every block so far is pruned.
pub fn prune(folder: &Folder) {
    let newest = folder.run("transfer --from 50 --to 60 --amount 1").done()["height"].take();
    let is_pruned =
        |validator| folder.run(&format!("block {newest} --validator {validator}")).json["error"] == "pruned";
    folder.write("filler.csv", &format!("from,to,amount\n{}", "50,60,1\n".repeat(100)));
    let (deadline, mut round) = (Instant::now() + PATIENCE, 0);
    while !(0..4).all(is_pruned) {
        assert!(Instant::now() < deadline, "block {newest} is still held");
        round += 1;
        folder.run(&format!("submit filler.csv --name filler-{newest}-{round}")).done();
    }
}

/// The same, but no later block is pruned.
pub fn prune_once(net: &mut Net) {
    prune(&net.folder);
    net.processes.kill_all();
    for config in (0..4).map(|validator| format!("validator-{validator}/config.toml")) {
        net.folder.write(&config, &net.folder.read(&config).replace("prune_after_seconds = 1\n", ""));
    }
    net.start_all();
    net.folder.await_status(|status| status["voters"] == 4);
}

/// Account 1's line has failed, and account 3's with it.
fn retry_one_leg_of_a_swap(version: FormatVersion, refusal: &str) -> Net {
    let net = pruning_net(version);
    let (folder, key) = (&net.folder, new_key(&net.folder, "firm.key"));
    [1, 3]
        .iter()
        .for_each(|payer| _ = folder.run(&format!("account rekey {payer} --public-key {key}")).done());
    folder.write("swap.csv", "from,to,amount,linked_group\n1,99999,5,a\n3,21,5,a\n");
    assert_eq!(
        folder.run("submit swap.csv --name swap --key firm.key --results results.csv").json["refused"],
        2
    );
    folder.run("transfer --from 5 --to 99999 --amount 5 --name alone").fails(1, "");
    prune(folder);
    let retry = folder.run("transfer --from 1 --to 20 --amount 5 --name swap --retry --key firm.key");
    assert_eq!(balance(folder, 20), OPENING, "one leg has settled alone");
    retry.fails(2, refusal);
    net
}

#[test]
fn a_retry_keeps_a_pruned_group_of_several_payers_whole() {
    let mut net = retry_one_leg_of_a_swap(FormatVersion::V4, "only together with other lines");
    let bound = "transfer --from 1 --to 20 --amount 5 --name swap --retry --key firm.key --validator 1";
    net.folder.run(bound).fails(2, "only together with other lines");
    // Neither retry needs a receipt, so neither waits for a validator that may hold one.
    net.processes.kill(ValidatorId(3));
    let folder = &net.folder;
    folder.write("mended.csv", &folder.read("results.csv").replace(",99999,", ",20,"));
    assert_eq!(folder.run("submit mended.csv --only-refused --key firm.key").done()["settled"], 2);
    folder.run("transfer --from 5 --to 22 --amount 5 --name alone --retry").done();
}

/// Version 3 kept nothing of a group but its payers' own outcomes.
#[test]
fn a_retry_keeps_a_pruned_group_from_before_version_4_whole() {
    let Net { folder, processes: _running } = &retry_one_leg_of_a_swap(FormatVersion::V3, "--checked-groups");
    folder.write("mended.csv", &folder.read("results.csv").replace(",99999,", ",20,"));
    let whole = "submit mended.csv --only-refused --key firm.key";
    folder.run(whole).fails(2, "--checked-groups");
    assert_eq!(folder.run(&format!("{whole} --checked-groups")).done()["settled"], 2);
    folder.run("transfer --from 5 --to 22 --amount 5 --name alone --retry --checked-groups").done();
}

fn activate_version_5(folder: &Folder) {
    [4, 5].iter().for_each(|version| _ = folder.run(&format!("upgrade now --to {version}")).done());
}

/// As a program without our libraries does.
fn issue_raw(folder: &Folder, issuer: u64, name: &str) -> Option<switchyard_client::Cause> {
    use switchyard_types::*;
    let transfer =
        Transfer { from: AccountId(issuer as u32), to: AccountId(20), amount: 7, reference: String::new() };
    let action = Action::Lines(vec![Line::new(Operation::Issue, transfer)]);
    folder.with_client(async |client, keys| {
        client.connect().await;
        let signed = client
            .sign_with(client.terms(), &*keys, Some(Name::of_job(name, &action)), action.clone())
            .await
            .unwrap();
        let address = format!("http://{}", client.network().validators[0].api);
        let mut api = switchyard_api::validator_client::ValidatorClient::connect(address).await.unwrap();
        let request =
            switchyard_api::SubmitRequest { submission: encode(&signed).into(), ..Default::default() };
        api.submit(request)
            .await
            .err()
            .map(|status| switchyard_api::Refusal::from_status(&status).unwrap().cause())
    })
}

#[test]
fn the_ledger_keeps_a_new_issuer_from_the_names_of_those_that_it_has_listed() {
    use switchyard_client::Cause::{HistoryUnknown, Overtaken};
    for is_pruned in [false, true] {
        let net = if is_pruned {
            pruning_net(FormatVersion::V3)
        } else {
            Net::in_version(FormatVersion::V3, 4, OPENING)
        };
        let (folder, first) = (&net.folder, name_an_issuer(&net.folder));
        let issue = |name| folder.run(&format!("issue --to 20 --amount 100 --name {name}"));
        issue("funding").done();
        let second = name_an_issuer(folder);
        issue("own").done();
        activate_version_5(folder);
        assert_eq!(issue("own").done()["repeat"], true);
        issue("new").fails(3, "currency list-former EUR");
        assert_eq!(issue_raw(folder, second, "funding"), Some(HistoryUnknown));
        if is_pruned {
            prune(folder);
            folder.run("currency list-former EUR").fails(2, "--accounts");
            // The first list is wrong, and the second mends it.
            for (stated, listed) in [(second, vec![]), (first, vec![first])] {
                let answer = folder.run(&format!("currency list-former EUR --accounts {stated}")).done();
                assert_eq!(answer["former_issuers"], serde_json::json!(listed));
            }
        }
        assert_eq!(
            folder.run("currency list-former EUR").done()["former_issuers"],
            serde_json::json!([first])
        );
        assert_eq!(issue_raw(folder, second, "funding"), Some(Overtaken));
        issue("funding").fails(1, "was the issuer");
        issue("new").done();
        assert_eq!(balance(folder, 20), OPENING + 300, "one name has issued twice");
    }
}

fn name_an_issuer(folder: &Folder) -> u64 {
    folder.run("currency now --code EUR --issuer 0 --existing-money").done()["account"].as_u64().unwrap()
}

#[test]
fn a_pruned_issue_from_before_version_4_binds_later_issuers_although_its_lines_change() {
    let mut net = pruning_net(FormatVersion::V3);
    let folder = &net.folder;
    name_an_issuer(folder);
    folder.run("issue --to 20 --amount 100 --name funding").done();
    let second = name_an_issuer(folder);
    prune(folder);
    let issue = |folder: &Folder, issuer, name| {
        folder.run(&format!("issue --issuer {issuer} --to 20 --amount 101 --name {name}"))
    };
    issue(folder, second, "funding").fails(1, "may have been the issuer");
    folder.run("upgrade now --to 4").done();
    // From now on the ledger tells a transfer from an issue.
    folder.run(&format!("transfer --from 5 --to {second} --amount 9")).done();
    folder.run(&format!("transfer --from {second} --to 5 --amount 9 --name rent")).done();
    let third = name_an_issuer(folder);
    prune(folder);
    net.processes.kill(ValidatorId(3));
    issue(&net.folder, third, "funding").fails(1, "may have been the issuer");
    issue(&net.folder, third, "rent").done();
    assert_eq!(balance(&net.folder, 20), OPENING + 201);
}

#[test]
fn a_customers_pruned_transfer_from_before_version_4_leaves_its_name_to_the_issuer() {
    let Net { folder, processes: _running } = &pruning_net(FormatVersion::V3);
    folder.run(&format!("account open --member 1 --public-key {}", new_key(folder, "own.key"))).done();
    folder.run("transfer --from 5 --to 100 --amount 9").done();
    folder.run("transfer --from 100 --to 5 --amount 9 --name monday --key own.key").done();
    let issuer = name_an_issuer(folder);
    prune(folder);
    activate_version_5(folder);
    folder.run(&format!("currency list-former EUR --accounts {issuer}")).done();
    let issued = folder.run("issue --to 20 --amount 100 --name monday");
    assert_ne!(issued.json["error"], "used", "the name is refused");
    issued.done();
}

/// A search of all the accounts would take ten times as long.
#[test]
fn an_issuer_that_is_named_before_version_4_in_a_pruned_block_issues_within_its_timeout() {
    let Net { folder, processes: _running } = &pruning_net(FormatVersion::V3);
    let issuer = name_an_issuer_after(folder, 8);
    prune(folder);
    activate_version_5(folder);
    folder.run(&format!("currency list-former EUR --accounts {issuer}")).done();
    assert!(issues_in_time(folder, issuer, Duration::from_secs(1)), "the search outlasts the timeout");
}

/// A known issue. A program sent the first half of `wages` under release 0.3.0, as one submission with two payers.
#[test]
#[should_panic(expected = "Those lines of the file are")]
fn a_half_paid_job_whose_pruned_submissions_had_several_payers_is_finished_after_the_upgrade() {
    let Net { folder, processes: _running } = &start_pruning(Net::unpack_of("0.3.0", "program"));
    switchyard_client::key_file::write(&folder.path("firm.key"), &[7; 32]).unwrap();
    folder.run("transfer --from 0 --to 2 --amount 1 --name imported").done();
    prune(folder);
    folder.write("wages.csv", &format!("from,to,amount\n{}", "1,50,1\n3,50,1\n".repeat(2_000)));
    folder.run("submit wages.csv --name wages --key firm.key --results results.csv").done();
}

/// Release 0.4.0 refused account 3's payment, and then paid it under the same name within account 1's submission.
#[test]
fn a_pruned_refusal_that_an_old_release_may_have_paid_is_not_called_refused() {
    let Net { folder, processes: _running } = &start_pruning(Net::unpack_of("0.4.0", "further"));
    folder.run("transfer --from 0 --to 2 --amount 1 --name imported").done();
    folder.run("transfer --from 0 --to 99999 --amount 1 --name new").fails(1, "");
    prune(folder);
    folder.run("receipt --from 3 --name invoice").fails(4, "may have paid the name later");
    let new = folder.run("receipt --from 0 --name new");
    assert!(new.exit == 1 && new.json["status"].is_string(), "{new:?}");
}

/// A known issue: the name has the same record as if it had never been paid.
#[test]
#[should_panic(expected = "may have paid the name later")]
fn a_pruned_name_that_an_old_release_has_refused_at_first_has_its_true_result() {
    let Net { folder, processes: _running } = &start_pruning(Net::unpack_of("0.4.0", "further"));
    folder.run("transfer --from 0 --to 2 --amount 1 --name imported").done();
    prune(folder);
    assert_eq!(folder.run("receipt --from 3 --name invoice").done()["status"], "settled");
}

/// A known issue: nothing shows any more that the reference was not `0004711`.
#[test]
#[should_panic(expected = "add --checked-references")]
fn a_pruned_refusal_is_retried_with_the_number_that_was_its_reference() {
    let Net { folder, processes: _running } = &pruning_net(FormatVersion::V4);
    folder.write("rent.csv", "from,to,amount,reference\n1,99999,5,4711\n");
    assert_eq!(folder.run("submit rent.csv --name rent --results results.csv").json["refused"], 1);
    folder.write("mended.csv", &folder.read("results.csv").replace(",99999,", ",20,"));
    prune(folder);
    folder.run("submit mended.csv --only-refused").done();
}

#[test]
fn the_end_of_a_hold_has_its_labels_although_its_first_block_is_pruned() {
    let Net { folder, processes: _running } = &pruning_net(FormatVersion::NEWEST);
    let tag = "00000000-0000-4000-8000-000000000001";
    let place = |seconds| {
        let line = format!(
            "hold place --from 1 --to 2 --amount 5 --reference ORDER-1 --tag {tag} --expires-in {seconds}"
        );
        folder.run(&line).done()["hold"].as_str().unwrap().parse::<switchyard_types::HoldId>().unwrap()
    };
    let long = place(900);
    prune(folder);
    folder.run(&format!("hold accept {long}")).done();
    let end_of = |id| {
        folder.with_client(async |client, _| {
            let end = client.hold_receipt(&client.hold(id).await.unwrap()).await.unwrap().line().to_line();
            (end.detail.operation.name(), end.transfer.reference, end.detail.tag.is_some())
        })
    };
    assert_eq!(end_of(long), ("accept", "ORDER-1".into(), true));
    let short = place(3);
    folder.await_status(|_| folder.run("balance 1").done()["held"] == 0);
    assert_eq!(end_of(short), ("release", "ORDER-1".into(), true));
}

/// The command reads its key after the hold, so a pipe keeps it waiting while another accepts, and that block is pruned.
#[test]
fn an_accept_that_another_has_overtaken_gives_the_height_of_the_end_although_that_block_is_pruned() {
    use std::io::Write;
    use std::os::unix::fs::OpenOptionsExt;
    let Net { folder, processes: _running } = &pruning_net(FormatVersion::NEWEST);
    folder.run(&format!("account rekey 2 --public-key {}", new_key(folder, "payee.key"))).done();
    let placed = folder.run("hold place --from 1 --to 2 --amount 5 --expires-in 900").done();
    let accept = |key| format!("hold accept {} --key {key}", placed["hold"].as_str().unwrap());
    let mut pipe = std::process::Command::new("mkfifo");
    assert!(pipe.args(["-m", "600"]).arg(folder.path("late.key")).status().unwrap().success());
    let late = folder.spawn(&accept("late.key"));
    let mut opening = std::fs::File::options();
    opening.write(true).custom_flags(rustix::fs::OFlags::NONBLOCK.bits() as i32);
    let deadline = Instant::now() + PATIENCE;
    let mut pipe = loop {
        match opening.open(folder.path("late.key")) {
            Ok(pipe) => break pipe,
            Err(error) => assert!(Instant::now() < deadline, "the key is never read: {error}"),
        }
        std::thread::sleep(Duration::from_millis(20));
    };
    let ended = folder.run(&accept("payee.key")).done()["ended_height"].take();
    prune(folder);
    pipe.write_all(folder.read("payee.key").as_bytes()).unwrap();
    drop(pipe);
    let late = crate::fixture::Ran::of(late).done();
    assert!(ended.is_u64() && late["repeat"] == true, "{late}");
    assert_eq!(late["ended_height"], ended);
}
