//! Networks of releases 0.4.0 to 0.6.0 that were killed under load. `scripts/write-old-network.sh` made them, with `JOBS=1`.
//!
//! In each, a program paid from accounts 1 and 3 together under the names `wages` and `short`. The command paid
//! `wages` from accounts 5 and 6, and was killed within the file `cut`.

use serde_json::json;
use switchyard_client::{Client, Network, Options};
use switchyard_types::*;

use crate::fixture::*;
use crate::given_up::{ALL, Doomed};
use crate::upgrade::assert_keeps_its_receipts;

/// Account 3 was only a further payer under this name.
const FURTHER_PAYERS_NAME: &str = "transfer --from 3 --to 50 --amount 1 --name wages --key firm.key";
const TAG: &str = "8a562c67-ca16-48ba-b074-65581be6f011";

fn unpack(release: &str, sample: &str) -> Net {
    let net = Net::unpack_of(release, sample);
    switchyard_client::key_file::write(&net.folder.path("firm.key"), &[7; 32]).unwrap();
    net
}

fn assert_names_bind(folder: &Folder) {
    let balances =
        || [3, 7, 9, 50].map(|payee| folder.run(&format!("balance {payee}")).done()["balance"].clone());
    let before = balances();
    assert_eq!(folder.run("transfer --from 2 --to 3 --amount 1 --name first").done()["repeat"], true);
    folder.run("transfer --from 2 --to 3 --amount 2 --name first").fails(1, "other contents");
    folder.run(FURTHER_PAYERS_NAME).fails(1, "other contents");
    folder.write("wages.csv", "from,to,amount\n5,7,10\n6,7,20\n");
    assert_eq!(folder.run("submit wages.csv --name wages").done()["repeats"], 2);
    // Those releases passed over a column `tag`, and over any other that they were told to ignore.
    for (column, options) in [("tag", ""), ("uetr", ""), ("uetr", "--ignore-column uetr")] {
        folder.write("wages.csv", &format!("from,to,amount,{column}\n5,7,10,{TAG}\n6,7,20,\n"));
        assert_eq!(folder.run(&format!("submit wages.csv --name wages {options}")).done()["repeats"], 2);
    }
    folder.run("submit wages.csv --name wages --all-or-nothing").fails(1, "Do not pay them under a new name");
    assert_eq!(balances(), before);
    finish_the_cut_job(folder);
}

fn lines_in_old_parts(folder: &Folder) -> u64 {
    let states = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&folder.path("")).unwrap(), Options::default()).unwrap();
        client.name_states("cut", None, &[Scope::Account(AccountId(8))]).await.unwrap()
    });
    let [NameState::Closed(name)] = &states[..] else { panic!("{states:?}") };
    name.parts.iter().map(|part| part.first.result.as_ref().unwrap().outcomes().count() as u64).sum()
}

/// Returns how many of its lines were paid before.
fn finish_the_cut_job(folder: &Folder) -> u64 {
    finish_the_cut_file(folder, "from,to,amount\n8,9,1\n")
}

/// `first_rows` are the header and one payment.
fn finish_the_cut_file(folder: &Folder, first_rows: &str) -> u64 {
    let balance = || number(&folder.run("balance 9").done()["balance"]);
    let rest = "8,9,1\n".repeat(99_999);
    folder.write("cut.csv", &format!("{first_rows}{rest}"));
    // The sample's load has moved the payee's balance too, so the ledger's old records must give the number.
    let (opening, before) = (balance(), lines_in_old_parts(folder));
    let gained = || balance() + before - opening;
    assert!((2_000..100_000).contains(&before), "{before}");
    for repeats in [before, 100_000] {
        let cut = folder.run("submit cut.csv --name cut --results results.csv").done();
        assert_eq!([number(&cut["settled"]), number(&cut["repeats"]), gained()], [100_000, repeats, 100_000]);
    }
    before
}

#[test]
fn a_job_that_was_unfinished_at_the_upgrade_is_paid_once_although_a_rollback_undoes_its_rest() {
    let mut net = unpack("0.6.0", "jobs");
    net.start_all();
    // A new name waits for the import, so no step of that takes effect after the kept payment.
    net.folder.run("transfer --from 0 --to 1 --amount 1 --name imported").done();
    // Nor does an announcement of the next version.
    crate::rolling::await_ready(&net.folder, &ALL);
    let mut doomed = Doomed::of(net);
    let before = finish_the_cut_file(&doomed.net.folder, &format!("from,to,amount,tag\n8,9,1,{TAG}\n"));
    doomed.recover(&ALL);
    doomed.run("submit cut.csv --name cut --results results.csv --validator 0").fails(4, "ask them all");
    assert_eq!(finish_the_cut_job(&doomed.net.folder), before);
}

/// It needs no motion, and a new disk gets all from its peers.
fn upgrades_by_itself(release: &str) -> Net {
    let mut net = unpack(release, "jobs");
    net.start_all();
    net.folder.run("transfer --from 0 --to 1 --amount 1 --name new").done();
    net.processes.kill(ValidatorId(1));
    std::fs::remove_dir_all(net.folder.path("validator-1/data")).unwrap();
    net.processes.start(ValidatorId(1)).unwrap();
    assert_names_bind(&net.folder);
    assert_keeps_its_receipts(&net.folder);
    net.folder.await_status(|status| status["voters"] == 4);
    assert_eq!(net.folder.run("audit").done()["valid"], true);
    assert_eq!(net.folder.run("balance 3 --height 1").done()["balance"], 1_000_000_001);
    net
}

#[test]
fn a_network_of_0_4_0_upgrades_by_itself() {
    upgrades_by_itself("0.4.0");
}

#[test]
fn a_network_that_accepted_a_rollback_under_0_5_0_upgrades_by_itself() {
    upgrades_by_itself("0.5.0");
}

#[test]
fn a_network_that_accepted_a_rollback_under_0_6_0_upgrades_by_itself_and_its_retired_numbers_stay_so() {
    let (net, key) = (upgrades_by_itself("0.6.0"), SecretKey::from_seed(&[8; 32]).public_key());
    assert_eq!(
        net.folder.run(&format!("account open --member 0 --public-key {key}")).done()["account"],
        65_637
    );
    net.folder.run("transfer --from 0 --to 100 --amount 1 --name retired").fails(1, "");
}

/// Release 0.5.0 made the jobs. Release 0.6.0 copied their further payers' names, and then pruned their blocks.
#[test]
fn a_pruned_network_refuses_new_names_until_its_members_import_the_names_that_one_validator_has_kept() {
    let mut net = unpack("0.6.0", "pruned");
    (1..4).for_each(|other| {
        std::fs::remove_file(net.folder.path(format!("validator-{other}/data/further-payers"))).unwrap()
    });
    net.start_all();
    let folder = &net.folder;
    let key = SecretKey::from_seed(&[7; 32]).public_key();
    assert_eq!(folder.run(&format!("account open --member 0 --public-key {key}")).done()["account"], 100);
    let young = folder.run("transfer --from 100 --to 0 --amount 1 --name new --key firm.key");
    assert_eq!(young.json["status"], "insufficient_funds", "{young:?}");
    folder.run(&format!("{FURTHER_PAYERS_NAME} --timeout 5")).fails(4, "have not imported the old names");

    let is_pending = |status: &serde_json::Value| status["warnings"].to_string().contains("not imported yet");
    folder.await_status(is_pending);

    let own = |member: u16| format!("validator-{member}/data/old-names.list");
    folder.await_status(|_| (0..4).all(|member| folder.path(own(member)).exists()));
    let approve = |motion: &str, member, flag: &str| {
        folder.run(&format!(
            "old-names approve {motion}.json --list {motion}.list --own {} --member {member} {flag}",
            own(member)
        ))
    };
    folder
        .run(&format!("old-names propose short.json --list short.list --from {} {}", own(1), own(2)))
        .done();
    approve("short", 0, "--accept-gap").fails(1, "lacks 2 of your validator's names");
    folder
        .run("old-names propose bad.json --list bad.list --from genesis.json")
        .fails(2, "no list of old names");

    let motion = folder
        .run(&format!("old-names propose all.json --list all.list --from {} {}", own(0), own(1)))
        .done();
    assert_eq!(motion["gap"]["first"], 1);
    approve("all", 0, "").fails(1, "--accept-gap");
    (0..2).for_each(|member| _ = approve("all", member, "--accept-gap").done());
    folder.run("old-names submit all.json --list all.list").fails(1, "2 of the 3 approvals");
    approve("all", 2, "--accept-gap").done();
    folder.run("old-names submit all.json --list short.list").fails(2, "not the list that the motion names");
    assert_eq!(
        folder.run("old-names submit all.json --list all.list").done(),
        json!({"status": "imported", "names": 2})
    );
    assert_eq!(folder.run("old-names submit all.json --list all.list").done()["status"], "ended");
    folder.await_status(|status| !is_pending(status));

    assert_names_bind(folder);
    folder.write("short.csv", "from,to,amount\n1,2,100\n3,777777,700\n");
    assert_eq!(
        folder.run("submit short.csv --name short --key firm.key --results results.csv").json["refused"],
        1
    );
    folder.run("submit results.csv --only-refused --key firm.key").fails(4, "which is pruned");
    folder.run("transfer --from 0 --to 1 --amount 1 --name new").done();
    folder.run("verify --genesis genesis.json receipts/first").done();
}

/// Account 3 has paid under the name `wages`, and no block or copy is left that says so.
#[test]
fn a_name_that_every_validator_has_lost_is_free_only_once_the_members_have_accepted_the_gap() {
    assert_eq!(rerun_a_lost_name()["repeat"], false);
}

/// Nothing tells the ledger that two names stand for one invoice, so a refusal is retried under its first.
#[test]
fn a_retry_does_not_pay_beside_a_first_try_whose_refusal_a_rollback_has_undone() {
    let mut doomed = Doomed::start();
    let first = "transfer --from 2 --to 3 --amount 100 --name invoice";
    let retry = format!("{first} --retry");
    doomed.run("transfer --from 2 --to 4 --amount 1000").done();
    doomed.run(first).fails(1, "");
    doomed.run("transfer --from 4 --to 2 --amount 1000").done();
    doomed.await_height(&doomed.run(&retry).done()["height"]);
    doomed.recover(&ALL);
    doomed.run(first).done();
    doomed.run(&retry).done();
    assert_eq!(doomed.run("balance 3").done()["balance"], 1100, "both tries have paid");
}

fn rerun_a_lost_name() -> serde_json::Value {
    let mut net = unpack("0.6.0", "pruned");
    let data = |member: u16, file: &str| format!("validator-{member}/data/{file}");
    (0..4).for_each(|member| std::fs::remove_file(net.folder.path(data(member, "further-payers"))).unwrap());
    net.start_all();
    let (folder, own) = (&net.folder, |member| data(member, "old-names.list"));
    folder.await_status(|_| (0..4).all(|member| folder.path(own(member)).exists()));
    folder
        .run(&format!("old-names propose gap.json --list gap.list --from {}", ALL.map(own).join(" ")))
        .done();
    let approve = |member, flag: &str| {
        folder.run(&format!(
            "old-names approve gap.json --list gap.list --own {} --member {member} {flag}",
            own(member)
        ))
    };
    (0..4).for_each(|member| approve(member, "").fails(1, "can pay again"));
    folder.run("old-names submit gap.json --list gap.list").fails(1, "of the 3 approvals");
    folder.write("wages.csv", "from,to,amount\n3,50,1\n");
    let waiting = folder.run("submit wages.csv --name wages --key firm.key --timeout 3");
    waiting.fails(3, "have not imported the old names");
    assert_eq!(waiting.json["error"], "history_unknown");

    (0..3).for_each(|member| _ = approve(member, "--accept-gap").done());
    folder.run("old-names submit gap.json --list gap.list").done();
    folder.run(FURTHER_PAYERS_NAME).done()
}

#[test]
fn an_old_refusal_is_retried_only_once_its_payer_has_checked_that_no_other_name_has_paid_it() {
    let mut net = unpack("0.4.0", "jobs");
    net.start_all();
    net.folder.run("transfer --from 0 --to 1 --amount 1 --name imported").done();
    let retry = "transfer --from 3 --to 2 --amount 700 --name short --key firm.key --retry";
    net.folder.run(retry).fails(2, "may have been paid since under another name");
    assert_eq!(net.folder.run(&format!("{retry} --checked-unpaid")).done()["repeat"], false);
    assert_eq!(net.folder.run(retry).done()["repeat"], true);
}

/// A known issue: nothing shows that no other name has paid it.
#[test]
#[should_panic(expected = "add --checked-unpaid")]
fn an_old_refusal_that_was_never_paid_is_retried_without_its_payers_word() {
    let mut net = unpack("0.4.0", "jobs");
    net.start_all();
    net.folder.run("transfer --from 0 --to 1 --amount 1 --name imported").done();
    net.folder.run("transfer --from 3 --to 2 --amount 700 --name short --key firm.key --retry").done();
}

#[test]
fn every_part_and_line_of_an_old_job_has_its_receipt_by_name() {
    let mut net = unpack("0.6.0", "jobs");
    net.start_all();
    net.folder.run("transfer --from 0 --to 1 --amount 1 --name imported").done();
    finish_the_cut_job(&net.folder);
    let part = |part: u32| net.folder.run(&format!("receipt --from 8 --name cut --part {part}"));
    assert_eq!(part(49).done()["name"], "cut+rest");
    part(50).fails(1, "not_found");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&net.folder.path("")).unwrap(), Options::default()).unwrap();
        for line in [1, 1_999, 2_000, 99_999] {
            let found = client
                .receipt(Scope::Account(AccountId(8)), &Lookup::Line { label: "cut".into(), line })
                .await;
            assert_eq!(part(line / 2_000).done()["id"], found.unwrap().id().to_string());
        }
    });
}

/// Release 0.3.0 refused 100 under each name. Nine days later it paid 100 under `same`, and 90 under `mended`.
#[test]
fn a_refused_name_that_settled_once_it_was_free_again_is_not_called_refused() {
    let mut net = Net::unpack("reused");
    net.start_all();
    let folder = &net.folder;
    folder.run("transfer --from 0 --to 2 --amount 1 --name imported").done();
    let invoice =
        |name, options| folder.run(&format!("transfer --from 1 --to 30 --name {name} --amount {options}"));
    for (name, paid) in [("same", "100"), ("mended", "90")] {
        folder.run(&format!("receipt --from 1 --name {name}")).done();
        assert_eq!(invoice(name, paid).json["status"], "settled");
        for retry in ["95 --retry", "95 --retry --checked-unpaid", "100 --retry --checked-unpaid"] {
            invoice(name, retry).fails(1, "");
        }
    }
    assert_eq!(folder.run("balance 30").done()["balance"], 1_000_000_190);
}

/// Release 0.4.0 refused account 3's payment, and then paid it under the same name, as the second line of
/// account 1's submission.
#[test]
fn a_refused_name_that_settled_in_another_payers_submission_is_not_called_refused() {
    let mut net = unpack("0.4.0", "further");
    net.start_all();
    net.folder.run("transfer --from 0 --to 2 --amount 1 --name imported").done();
    assert_eq!(net.folder.run("balance 30").done()["balance"], 1_000_000_700);
    let receipt = net.folder.run("receipt --from 3 --name invoice");
    assert_ne!(receipt.exit, 1, "the paid name is called refused: {receipt:?}");
    assert_eq!(receipt.done()["status"], "settled");
}

/// A program sent the first half of `wages` under release 0.3.0, as one submission with two payers.
#[test]
fn a_half_paid_job_whose_submissions_had_several_payers_is_finished_after_the_upgrade() {
    let mut net = unpack("0.3.0", "program");
    net.start_all();
    net.folder.write("wages.csv", &format!("from,to,amount\n{}", "1,50,1\n3,50,1\n".repeat(2_000)));
    for repeats in [2_000, 4_000] {
        let ran = net.folder.run("submit wages.csv --name wages --key firm.key --results results.csv");
        // The sample is over a week old, so the command also warns that its name had lapsed.
        ran.fails(1, "4000 settled, 0 refused");
        assert_eq!(
            [&ran.json["error"], &ran.json["repeats"]],
            [&json!("used_before_upgrade"), &json!(repeats)]
        );
        assert_eq!(net.folder.run("balance 50").done()["balance"], 1_000_004_000);
    }
}

/// Under release 0.6.0, a program sent the first eight lines of `wages` in four parts of two. Account 5 has led part 3, and
/// has no record of part 1.
#[test]
fn a_part_that_follows_a_gap_in_its_payers_records_is_not_paid_again() {
    let mut net = unpack("0.6.0", "gap");
    net.start_all();
    let rows = [1, 1, 1, 1, 1, 5, 5, 5, 5, 1, 3].map(|payer| format!("{payer},50,1\n")).concat();
    net.folder.write("wages.csv", &format!("from,to,amount\n{rows}"));
    for repeats in [8, 11] {
        assert_eq!(net.folder.run("submit wages.csv --name wages --key firm.key").done()["repeats"], repeats);
        assert_eq!(net.folder.run("balance 50").done()["balance"], 1_000_000_011);
    }
}

/// For each of a payer's `lines` under `wages`, the payers of its receipt's first two lines. None if there is no such line.
fn payers_beside<const N: usize>(folder: &Folder, payer: u32, lines: [u32; N]) -> [Option<Vec<u32>>; N] {
    lines.map(|line| {
        folder.with_client(async |client, _| {
            let lookup = Lookup::Line { label: "wages".into(), line };
            match client.receipt(Scope::Account(AccountId(payer)), &lookup).await {
                Err(error) if error.is_refusal(switchyard_client::Cause::NotFound) => None,
                found => Some(
                    found
                        .unwrap()
                        .entry()
                        .submission
                        .content
                        .lines()
                        .take(2)
                        .map(|its| its.actor().0)
                        .collect(),
                ),
            }
        })
    })
}

/// The old submission has 1,000 lines of each of its two payers.
#[test]
fn a_line_of_an_old_job_is_counted_among_its_payers_lines_however_a_program_cut_the_job() {
    let mut net = unpack("0.3.0", "program");
    net.start_all();
    net.folder.write("wages.csv", &format!("from,to,amount\n{}", "1,50,1\n3,50,1\n".repeat(2_000)));
    net.folder.run("submit wages.csv --name wages --key firm.key").fails(1, "4000 settled");
    assert_eq!(
        payers_beside(&net.folder, 1, [999, 1_000, 1_999, 2_000]),
        [Some(vec![1, 3]), Some(vec![1, 1]), Some(vec![1, 1]), None]
    );
}

/// Account 5's second line is in part 3, and it has no record of part 1.
#[test]
fn a_line_that_follows_a_gap_in_its_payers_records_has_its_receipt() {
    let mut net = unpack("0.6.0", "gap");
    net.start_all();
    net.folder.run("transfer --from 0 --to 1 --amount 1 --name imported").done();
    assert_eq!(
        payers_beside(&net.folder, 5, [0, 1, 2, 3]),
        [Some(vec![1, 5]), Some(vec![5, 5]), Some(vec![5, 5]), None]
    );
}
