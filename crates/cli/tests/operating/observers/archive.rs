//! The archive, in a folder.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use switchyard_api::HandoffsRequest;
use switchyard_client::Network;
use switchyard_harness::testnet::Spec;
use switchyard_types::*;

use super::fixture::*;
use super::{PAY, with_client};
use crate::fixture::*;
use crate::given_up::{ALL, Doomed};
use crate::recovery::{approve, await_stall_from};
use crate::short_genesis;

pub(super) const AUDIT: &str = "audit --archive vault";

/// Its validators prune what is a second old, once the archive has it.
pub(super) fn pruning_net() -> Net {
    let mut net = Net::write(&Spec::local(4, 100, "pbft", FaultModel::Byzantine).unwrap());
    net.folder.is_miniature = true;
    for validator in ALL {
        let (folder, file) = (&net.folder, format!("validator-{validator}/config.toml"));
        folder.write(
            &file,
            &format!("prune_after_seconds = 1\narchive = \"../vault\"\n{}", folder.read(&file)),
        );
        let mut command = folder.command(&format!("node --config {file}"));
        command.stderr(std::process::Stdio::null());
        net.processes.start_as(ValidatorId(validator), command).unwrap();
    }
    net.folder.await_status(|status| status["voters"] == 4);
    net
}

/// Every account pays under the `name`, so a few of these fill a page of names.
pub(super) fn pay_round(folder: &Folder, name: &str) {
    let lines = String::from_iter(
        (0..100).map(|payer| format!("{payer},{},{},{name}\n", (payer + 1) % 100, payer + 1)),
    );
    folder.write(&format!("{name}.csv"), &format!("from,to,amount,reference\n{lines}"));
    folder.run(&format!("submit {name}.csv --name {name}")).done();
}

pub(super) fn await_archived(archiver: &mut Observer, paid: &Value) {
    archiver.await_metric("archive_height", |height| height >= number(&paid["height"]) as f64);
}

/// In the order of their names.
pub(super) fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut files =
        Vec::from_iter(paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }));
    files.retain(|file| !file.to_string_lossy().contains('#'));
    files.sort();
    files
}

fn alter(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
}

pub(super) fn is_pruned(folder: &Folder, height: &Value) -> bool {
    folder.run(PAY).done();
    folder.run(&format!("block {height}")).json["error"] == "pruned"
}

#[test]
fn validators_prune_behind_two_archivers_that_are_killed_and_then_the_archive_answers_alone() {
    let net = &mut pruning_net();
    let folder = &net.folder;
    pay_round(folder, "early");
    let first = folder.run(&format!("{PAY} --name rent")).done();
    folder.run("hold place --from 1 --to 3 --amount 70 --expires-in 900 --name goods").done();
    folder.run("switch now --to hotstuff --in-blocks 3").done();
    pay_round(folder, "wages");
    let (since, until) = (first["time"].as_str().unwrap(), folder.run(PAY).done()["time"].take());
    let questions = [
        format!("statement --account 1 --since 2020-01-01 --until {}", until.as_str().unwrap()),
        format!("statement --member 1 --since {since} --until {}", until.as_str().unwrap()),
        format!("receipt --from 0 --id {}", first["id"].as_str().unwrap()),
        "receipt --from 7 --name early".into(),
    ];
    let answers = questions.each_ref().map(|line| folder.run(line).done());
    assert_eq!(net.metric(ValidatorId(0), "archive_failing"), 1);

    let mut archivers =
        ["one", "other"].map(|name| Observer::start(folder, &format!("--dir {name} --archive vault")));
    let snapshots = || files_in(&folder.path("vault/snapshots")).len() / 2;
    let mut round = 0;
    await_that("it has snapshots and names", || {
        pay_round(folder, &format!("round-{round}"));
        archivers[round % 2].restart(folder);
        round += 1;
        await_archived(&mut archivers[round % 2], &folder.run(PAY).done());
        snapshots() >= 3 && folder.path("vault/names").exists()
    });
    await_that("the validators prune", || is_pruned(folder, &first["height"]));
    let last = folder.run(PAY).done();
    let (block, balance) =
        (folder.run(&format!("block {}", last["height"])).done(), folder.run("balance 1").done());
    await_archived(&mut archivers[0], &last);
    drop(archivers);
    net.processes.kill_all();

    for (line, mut truth) in questions.iter().zip(answers) {
        let answer = folder.run(&format!("{line} --archive vault")).done();
        assert!(answer["generation"].is_string());
        // Validators may hold different certificates for a block.
        truth["signatures"] = answer["signatures"].clone();
        truth
            .as_object()
            .unwrap()
            .iter()
            .for_each(|(field, value)| assert_eq!(answer[field], *value, "{line}: {field}"));
    }
    let late =
        format!("statement --account 1 --since {} --archive vault --until", last["time"].as_str().unwrap());
    assert_eq!(folder.run(&format!("{late} now")).done()["closing_balance"], balance["balance"]);
    folder.run(&format!("{late} 2100-01-01")).fails(3, "the archive ends at");
    folder.run("receipt --from 0 --name rent --archive vault --receipt rent.json").done();
    folder.run("verify rent.json --genesis genesis.json").done();
    folder.run("receipt --from 0 --name never --archive vault").fails(4, "does not show it");

    let audit = |span: String| folder.run(&format!("{AUDIT} {span}")).done();
    let (whole, middle) =
        (audit(format!("--until-height {}", last["height"])), number(&last["height"]) * 2 / 3);
    assert!(whole["hash"] == block["hash"] && number(&whole["stretches"]) > 1, "{whole}");
    let parts = [
        format!("--until-height {middle}"),
        format!("--from-height {} --until-height {}", middle + 1, last["height"]),
    ]
    .map(audit);
    for count in
        ["/transfers", "/operations/pay"].map(|field| |audit: &Value| number(audit.pointer(field).unwrap()))
    {
        assert_eq!(count(&parts[0]) + count(&parts[1]), count(&whole));
    }

    let mut newcomer = Observer::start(folder, "--dir new --from-archive vault");
    newcomer.await_metric("observer_height", |height| height >= number(&last["height"]) as f64);
    net.start_all();
    let paid = net.folder.run(&format!("{PAY} --name fresh")).done();
    newcomer.await_metric("observer_height", |height| height >= number(&paid["height"]) as f64);
    newcomer.await_ready(true);
    assert_eq!(newcomer.read(&net.folder, "balance 1").done()["balance"], number(&balance["balance"]) + 1);
    assert_ne!(newcomer.read(&net.folder, "block 1").exit, 0, "it has begun with a snapshot");
}

#[test]
fn a_missing_cut_or_altered_object_is_named_and_keeps_validators_from_pruning() {
    let net = &mut pruning_net();
    let folder = &net.folder;
    // The validators look elsewhere, so they read nothing back before it is damaged.
    let mut archiver = Observer::start(folder, "--dir archiver --archive unseen");
    let mut round = 0;
    await_that("it has names", || {
        round += 1;
        pay_round(folder, &format!("round-{round}"));
        await_archived(&mut archiver, &folder.run(PAY).done());
        folder.path("unseen/names").exists()
    });
    await_archived(&mut archiver, &folder.run(PAY).done());
    drop(archiver);
    let oldest = |kind: &str| files_in(&folder.path(kind)).remove(0);
    alter(&oldest("unseen/commits"));
    fs::rename(folder.path("unseen"), folder.path("vault")).unwrap();
    for validator in ALL.map(ValidatorId) {
        await_that("it finds the damage", || {
            assert!(!is_pruned(folder, &json!(1)));
            net.metric(validator, "archive_height") > 0 && net.metric(validator, "archive_failing") == 1
        });
    }
    await_that("it lags", || {
        !is_pruned(folder, &json!(1)) && net.metric(ValidatorId(0), "archive_lag_seconds") >= 3
    });
    ALL.iter().for_each(|validator| _ = folder.run(&format!("block 1 --validator {validator}")).done());
    folder
        .run("statement --account 1 --since 2020-01-01 --until now --archive vault")
        .fails(3, "has been altered");
    alter(&oldest("vault/commits"));
    await_that("the validators prune", || is_pruned(folder, &json!(1)));
    net.processes.kill_all();

    for kind in ["commits", "index", "snapshots", "names", "handoffs"] {
        let file = oldest(&format!("vault/{kind}"));
        let (name, bytes) = (file.strip_prefix(folder.path("vault")).unwrap(), fs::read(&file).unwrap());
        let harms: [&dyn Fn(); 3] = [
            &|| fs::remove_file(&file).unwrap(),
            &|| fs::write(&file, &bytes[..bytes.len() - 1]).unwrap(),
            &|| alter(&file),
        ];
        for (harm, word) in harms.iter().zip(["missing", "cut", "altered"]) {
            harm();
            let Ran { exit, json } = folder.run(AUDIT);
            let is_named = [name.to_str().unwrap(), word].iter().all(|word| json.to_string().contains(word));
            assert!(exit == 3 && json["valid"].is_null() && is_named, "{name:?}: {json}");
            fs::write(&file, &bytes).unwrap();
        }
    }
    folder.run(AUDIT).done();
    folder.run("audit --archive nowhere").fails(3, "there is no folder");
    folder.run("audit --archive tape://vault").fails(2, "give a folder");
    let mut spec = Spec::local(1, 10, "pbft", FaultModel::Byzantine).unwrap();
    spec.test.opening_balance = 7;
    Net::write(&spec)
        .folder
        .run(&format!("audit --archive {}", folder.path("vault").display()))
        .fails(2, "another network");
}

#[test]
fn an_empty_folder_in_the_archives_place_is_not_taken_for_a_new_archive() {
    let net = &mut Net::start(1000);
    net.folder.is_miniature = true;
    let (folder, [vault, away]) = (&net.folder, ["vault", "away"].map(|name| net.folder.path(name)));
    let mut archiver = Observer::start(folder, "--dir archiver --archive vault");
    await_archived(&mut archiver, &folder.run(PAY).done());
    fs::rename(&vault, &away).and_then(|()| fs::create_dir_all(&vault)).unwrap();
    archiver.await_metric("archive_failing", |failing| failing == 1.0);
    let paid = folder.run(PAY).done();
    archiver.await_metric("archive_lag_seconds", |lag| lag >= 2.0);

    fs::rename(&vault, folder.path("empty")).and_then(|()| fs::rename(&away, &vault)).unwrap();
    await_archived(&mut archiver, &paid);
    folder.run(AUDIT).done();
}

#[test]
fn an_archiver_that_starts_while_its_archive_is_away_begins_no_second_one() {
    let net = &mut Net::start(1000);
    net.folder.is_miniature = true;
    let folder = &net.folder;
    let mut archiver = Observer::start(folder, "--dir archiver --archive vault");
    await_archived(&mut archiver, &folder.run(PAY).done());
    archiver.kill();
    fs::rename(folder.path("vault"), folder.path("away")).unwrap();
    let restart_without_making = |archiver: &mut Observer, path| {
        archiver.restart(folder);
        let has_begun = || folder.path(path).exists();
        await_that("it writes or complains", || {
            has_begun() || archiver.metric("archive_failing") == Some(1.0)
        });
        assert!(!has_begun(), "it has begun a second archive");
    };
    restart_without_making(&mut archiver, "vault");
    archiver.kill();
    fs::create_dir(folder.path("vault")).unwrap();
    restart_without_making(&mut archiver, "vault/index");

    fs::rename(folder.path("away"), folder.path("vault")).unwrap();
    await_archived(&mut archiver, &folder.run(PAY).done());
    folder.run(AUDIT).done();
}

/// The validators have gone back to a backup, and only an observer and its archive hold the payment of 500.
pub(super) fn lose_a_payment() -> (Doomed, Observer, Value) {
    let mut doomed = Doomed::start();
    let kept = doomed.pay(2);
    doomed.back_up(&kept["height"]);
    let lost = doomed.pay(500);
    doomed.net.folder.is_miniature = true;
    let mut archiver = Observer::start(&doomed.net.folder, "--dir archiver --archive vault");
    await_archived(&mut archiver, &lost);
    doomed.net.processes.kill_all();
    doomed.restore(&ALL);
    await_stall_from(&doomed.net.folder, &ALL, &kept["height"]);
    (doomed, archiver, lost)
}

#[test]
fn what_a_recovery_gives_up_is_marked_and_never_overwritten() {
    let (doomed, mut archiver, _) = lose_a_payment();
    let (folder, propose) = (&doomed.net.folder, "recover propose decision.json --accept-loss");
    folder.run(&format!("{propose} --archive vault")).fails(1, "the archive vault holds block");
    folder.run(&format!("{propose} --observer {}", archiver.api)).fails(1, "holds block");
    folder.run(&format!("{propose} --archive nowhere")).fails(3, "may hold later blocks");
    folder.run(&format!("{propose} --archive vault --despite-copies")).done();
    approve(folder, "recover approve decision.json");
    folder.run("recover submit decision.json --archive vault").fails(1, "holds block");
    folder.run("recover submit decision.json").done();
    archiver.await_exit().fails(2, "a recovery has given up");
    let paid = doomed.pay_each(3..8);

    let undone = "receipt --from 0 --name n500 --archive vault";
    assert!(folder.run(undone).exit >= 3, "the archiver has noted the recovery");
    fs::rename(folder.path("vault/recoveries"), folder.path("noted")).unwrap();
    assert!(folder.run(undone).exit >= 3, "the validators have told of the recovery");
    fs::rename(folder.path("network.toml"), folder.path("addresses")).unwrap();
    let stale = folder.run(undone).done();
    assert_eq!(stale["validators_reached"], 0);
    fs::rename(folder.path("decision.checkpoint.json"), folder.path("checkpoint.json")).unwrap();
    assert!(folder.run(undone).exit >= 3);
    fs::remove_file(folder.path("checkpoint.json")).unwrap();
    fs::rename(folder.path("addresses"), folder.path("network.toml")).unwrap();
    fs::rename(folder.path("noted"), folder.path("vault/recoveries")).unwrap();

    let before = Vec::from_iter(
        files_in(&folder.path("vault")).into_iter().map(|file| (fs::read(&file).unwrap(), file)),
    );
    fs::rename(folder.path("archiver/data"), folder.path("undone")).unwrap();
    archiver.restart(folder);
    await_archived(&mut archiver, &paid);
    assert!(before.iter().all(|(bytes, file)| fs::read(file).unwrap() == *bytes));
    let audit = folder.run(AUDIT).done();
    assert!(
        audit["given_up"][0]["height"] == stale["archive_height"]
            && audit["generation"] != stale["generation"],
        "{audit}"
    );
    folder.run(undone).fails(4, "does not show it");
    files_in(&folder.path("vault/recoveries")).iter().for_each(|needless| alter(needless));
    let statement = folder.run("statement --account 1 --since 2020-01-01 --until now --archive vault").done();
    assert_eq!(statement["closing_balance"], 1028);
    with_client(
        Network::load(&folder.path("")).unwrap().through([archiver.api.to_string()]),
        async |client| {
            let mut api = client.api(client.observers().next().unwrap()).unwrap();
            let has_decision = async {
                while api
                    .get_handoffs(HandoffsRequest::default())
                    .await
                    .unwrap()
                    .into_inner()
                    .decision
                    .is_empty()
                {}
            };
            tokio::time::timeout(PATIENCE, has_decision).await.unwrap();
        },
    );
}

#[test]
fn a_recovery_keeps_a_payment_that_only_the_archive_held() {
    let (mut doomed, archiver, lost) = lose_a_payment();
    drop(archiver);
    let Net { processes, folder } = &mut doomed.net;
    let mut rescuer = Observer::start(folder, "--dir rescuer --from-archive vault");
    let end = folder.run(AUDIT).done()["height"].take();
    await_that("its heights are equal, as the runbook asks", || {
        let archived = rescuer.metric("archive_height");
        archived.is_some() && archived == rescuer.metric("observer_height")
    });
    assert_eq!(rescuer.metric("observer_height"), Some(number(&end) as f64));
    signal(rescuer.process(), rustix::process::Signal::TERM);
    rescuer.await_exit().done();
    processes.kill(ValidatorId(0));
    fs::remove_dir_all(folder.path("validator-0/data")).unwrap();
    fs::rename(folder.path("rescuer/data"), folder.path("validator-0/data")).unwrap();
    processes.start(ValidatorId(0)).unwrap();
    await_stall_from(folder, &ALL, &lost["height"]);
    folder.run("recover propose decision.json --accept-loss --archive vault").done();
    approve(folder, "recover approve decision.json");
    folder.run("recover submit decision.json --archive vault").done();
    assert_eq!(folder.run("balance 1").done()["balance"], 1503);
}

#[test]
fn it_takes_an_upgraded_chain_whole_or_begins_where_a_pruned_one_does() {
    for (mut net, is_pruned) in [(Net::unpack("pbft"), false), (Net::unpack_of("0.6.0", "pruned"), true)] {
        net.start_all();
        net.folder.is_miniature = true;
        let folder = &net.folder;
        let early = folder.run(&format!("{PAY} --receipt early.json")).done();
        (0..5).for_each(|_| _ = folder.run(PAY).done());
        folder.run("keygen --out new.key").done();
        folder.run("validator rekey --member 3 --new-key new.key").done();
        folder.await_status(|status| number(&status["epoch"]) > number(&early["epoch"]));
        let paid = folder.run(PAY).done();
        await_archived(&mut Observer::start(folder, "--dir archiver --archive vault"), &paid);
        let Ran { exit, json } = folder.run(AUDIT);
        assert_eq!(
            (exit, json.to_string().contains("lacks what lies between")),
            (3 * i32::from(is_pruned), is_pruned),
            "{json}"
        );
        // The checkpoint retires the keys that have sealed the early payment.
        folder.run("checkpoint --out checkpoint.json").done();
        folder.run(&format!("{AUDIT} --from-height {0} --until-height {0}", early["height"])).done();
        folder
            .run(&format!("receipt --from 0 --id {} --archive vault", early["id"].as_str().unwrap()))
            .done();
        let block = format!("block {}", early["height"]);
        let hash = folder.run(&block).done()["hash"].take();
        net.processes.kill_all();
        assert_eq!(folder.run(&format!("{block} --archive vault")).done()["hash"], hash);
        assert_eq!(folder.run("block 1 --archive vault").exit, 3 * i32::from(is_pruned));
        folder.run("receipt --renew early.json --receipt early.json --archive vault").done();
        folder.run("verify --genesis genesis.json --checkpoint checkpoint.json early.json").done();
        if !is_pruned {
            folder.run("receipt --renew receipts/first --archive vault").fails(1, "under the checkpoint");
        }
    }
}

#[test]
fn it_has_the_founding_accounts_that_a_short_genesis_omits() {
    let Net { folder, processes } = &mut short_genesis::start(short_genesis::found());
    let paid = folder.run(&format!("{PAY} --key account.key --name rent")).done();
    let mut archiver = Observer::ready(folder, "--dir archiver");
    assert_eq!(archiver.read(folder, "balance 1").done()["balance"], 102);
    archiver.restart_with(folder, " --archive vault");
    await_that("it is archived", || {
        folder.run(&format!("{AUDIT} --until-height {}", paid["height"])).exit == 0
    });
    processes.kill_all();
    let mut newcomer = Observer::start(folder, "--dir new --from-archive vault");
    newcomer.await_metric("observer_height", |height| height >= number(&paid["height"]) as f64);
}

#[test]
fn it_goes_on_while_one_member_comes_and_another_goes() {
    let net = &mut Net::start(1000);
    net.folder.is_miniature = true;
    let mut archiver = Observer::ready(&net.folder, "--dir archiver --archive vault");
    crate::members::admit(net, 4);
    let Net { folder, processes } = net;
    folder.await_status(|status| status["voters"] == 5);
    folder.run("member now --retire 1 --successor 4").done();
    let (snapshots, mut round) = (|| files_in(&folder.path("vault/snapshots")).len(), 0);
    await_archived(&mut archiver, &folder.run(PAY).done());
    let before = snapshots();
    await_that("it has a snapshot of the new members", || {
        round += 1;
        pay_round(folder, &format!("round-{round}"));
        snapshots() > before
    });
    let paid = folder.run(&format!("{PAY} --name rent")).done();
    await_archived(&mut archiver, &paid);
    processes.kill_all();

    folder.run(AUDIT).done();
    folder.run("statement --member 4 --since 2020-01-01 --until now --archive vault").done();
    folder.run("receipt --from 0 --name rent --archive vault --receipt rent.json").done();
    folder.run("verify rent.json --genesis genesis.json").done();
    let mut newcomer = Observer::start(folder, "--dir new --from-archive vault");
    newcomer.await_metric("observer_height", |height| height >= number(&paid["height"]) as f64);
}

#[test]
fn an_archive_tells_a_holds_payer_where_to_find_its_accept() {
    let Net { folder, processes: _running } = &Net::of(1, 1000);
    let mut archiver = Observer::ready(folder, "--dir archiver --archive vault");
    folder.run("currency now --code EUR --issuer 0 --existing-money").done();
    let placed = folder.run("hold place --from 2 --to 3 --amount 70 --expires-in 900 --name goods").done();
    let accept = folder.run(&format!("hold accept {}", placed["hold"].as_str().unwrap())).done();
    await_archived(&mut archiver, &accept);
    let id = accept["id"].as_str().unwrap();
    let ask = |account| folder.run(&format!("receipt --from {account} --id {id} --archive vault"));
    ask(3).done();
    // The chain and the archive end within the id's minute, so account 2 may have used the id too.
    folder.run(&format!("receipt --from 2 --id {id}")).fails(4, "ask by account 3");
    ask(2).fails(4, "ask by account 3");
    let stranger = ask(4).json;
    assert_eq!(stranger["error"], "unknown");
    assert!(!stranger.to_string().contains("ask by"), "{stranger}");
}
