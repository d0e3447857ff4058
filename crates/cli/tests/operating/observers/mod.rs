//! Observers, and the clients that read from them.

mod archive;
mod carried;
mod custody;
mod damage;
mod disks;
pub mod fixture;
mod gaps;
mod notes;
mod replaced_keys;

use std::fs;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;
use switchyard_api::{
    AccountState, AncestryRequest, Cause, HeightAtRequest, Question, Refusal, SubmitRequest, WitnessRequest,
    question,
};
use switchyard_client::{Client, Error, Job, Network, Options, Proofs};
use switchyard_types::*;
use tokio::runtime::Runtime;

use self::fixture::*;
use crate::fixture::*;
use crate::given_up::{ALL, Doomed};
use crate::{rolling, short_genesis};

const PAY: &str = "transfer --from 0 --to 1 --amount 1";

fn with_client<T>(network: Network, calls: impl AsyncFnOnce(Client) -> T) -> T {
    Runtime::new().unwrap().block_on(async { calls(Client::new(network, Options::default()).unwrap()).await })
}

#[test]
fn a_client_that_reaches_only_the_second_observer_of_a_chain_does_every_read() {
    let Net { folder, processes: _running } = &Net::start(1000);
    let first = Observer::ready(folder, "--dir first");
    walled_off(folder).save(&folder.path("first")).unwrap();
    let mut second = Observer::ready(folder, &format!("--dir second --net first --source {}", first.api));
    assert_eq!(second.read(folder, "balance 1").done()["balance"], 1000);

    let pay = |line: &str| folder.run(&format!("{line} --observer {}", second.api)).done();
    folder.run("currency now --code EUR --issuer 0 --existing-money").done();
    let hold = pay("hold place --from 2 --to 3 --amount 70 --expires-in 900 --name goods")["hold"].take();
    for paid in 1..=5 {
        pay(&format!("{PAY} --name rent-{paid}"));
        assert_eq!(second.read(folder, "balance 1").done()["balance"], 1000 + paid);
    }
    let last = pay(&format!("{PAY} --name rent-5"));
    assert_eq!(last["repeat"], true);
    let (show, credits) = (
        format!("hold show {}", hold.as_str().unwrap()),
        format!("credits --account 1 --from-height 1 --until-height {}", last["height"]),
    );
    let statement =
        format!("statement --account 1 --since 2020-01-01 --until {}", last["time"].as_str().unwrap());
    for (line, field) in [
        ("balance 1 --height 1", "balance"),
        ("balance 777", "error"),
        ("block 2", "hash"),
        ("receipt --from 0 --name rent-2", "id"),
        ("receipt --from 0 --name unused", "error"),
        ("currency list", "currencies"),
        (&statement, "rows"),
        ("checkpoint --out pinned.json", "fingerprint"),
        (&show, "amount"),
        (&credits, "credits"),
    ] {
        let (seen, truth) = (second.read(folder, line), folder.run(line));
        assert!(!truth.json[field].is_null(), "{line}: {truth:?}");
        assert_eq!((seen.exit, &seen.json[field]), (truth.exit, &truth.json[field]), "{line}: {seen:?}");
    }

    signal(first.process(), Signal::STOP);
    folder.run(PAY).done();
    assert_eq!(second.read(folder, "balance 1").json["error"], "behind");
    second.await_ready(false);
    assert!(second.page("/readyz").contains("behind") && second.page("/livez").contains("alive"));
    signal(first.process(), Signal::CONT);
    second.await_ready(true);
    assert_eq!(second.read(folder, "balance 1").done()["balance"], 1006);
}

#[test]
fn a_listed_observer_takes_reads_and_no_payment_and_validators_stand_in_for_it() {
    let Net { folder, processes: _running } = &Net::start(1000);
    let mut observer = Observer::ready(folder, "--dir observer");
    folder.write(
        "network.toml",
        &format!("observers = [\"{}\"]\n{}", observer.api, folder.read("network.toml")),
    );
    let (payee, listed) = ([AccountId(1)], || Network::load(&folder.path("")).unwrap());
    with_client(listed(), async |client| {
        let transfer = Transfer { from: AccountId(0), to: payee[0], amount: 5, reference: String::new() };
        let keys = client.network().genesis.test.unwrap();
        client.pay(&keys, &Job::new("rent", [transfer.clone()])).await.unwrap();

        let payment =
            client.sign(&keys.key(TestKey::Account(AccountId(0))), None, Action::Transfers(vec![transfer]));
        let request = SubmitRequest { submission: encode(&payment).into(), known_epoch: 0 };
        let mut api = client.api(client.observers().next().unwrap()).unwrap();
        let mut refusals = vec![api.submit(request.clone()).await.unwrap_err()];
        let close = HeightAtRequest { time_us: 0, close: true };
        for call in [question::Call::Submit(request), question::Call::GetHeightAt(close)] {
            let question =
                prost::Message::encode_to_vec(&Question { call: Some(call), ..Question::default() });
            refusals.push(
                api.witness(WitnessRequest { question: question.into(), validator: Some(0) })
                    .await
                    .unwrap_err(),
            );
        }
        assert!(
            refusals.iter().all(|status| Refusal::from_status(status).unwrap().cause() == Cause::ReadOnly)
        );
    });
    with_client(walled_off(folder), async |client| {
        let latest = client.latest_accounts(&payee).await.unwrap();
        let past = client.accounts(&payee, Some(latest.height), Proofs::Checked).await.unwrap();
        assert!(past.proved && [past, latest].iter().all(|read| read.accounts[0].balance == 1005));
        assert_eq!(client.follow(Height(1)).next().await.unwrap()[0].0.block.header.height, Height(1));
    });
    let words = async |client: &Client| {
        let unused = Lookup::Name { label: "unused".into(), part: 0 };
        let refusal = client.receipt(Scope::Account(payee[0]), &unused).await.map(drop);
        (refusal, client.accounts(&payee, Some(Height(1)), Proofs::Witnessed).await)
    };
    let balance = with_client(walled_off(folder), async |client| {
        let (refusal, carried) = words(&client).await;
        assert!(matches!(refusal, Err(Error::Refused { cause: Cause::NotFound, .. })), "{refusal:?}");
        carried.unwrap().accounts[0].balance
    });
    // These observers agree with each other, and the validators' signatures no longer fit what they carry.
    let truth = prost::Message::encode_to_vec(&AccountState { balance, ..AccountState::default() });
    let forger = meddler(observer.api.to_string(), move |bytes| {
        forging(b"no block holds it".to_vec())(bytes);
        while let Some(place) = bytes.windows(truth.len()).position(|window| window == truth) {
            bytes[place + 1] ^= 1;
        }
    });
    let crowd = Network { observers: vec![forger.to_string(); 3], ..walled_off(folder) };
    with_client(crowd, async |client| {
        let trusting = client.accounts(&payee, Some(Height(1)), Proofs::Skipped).await.unwrap();
        assert_eq!(trusting.accounts[0].balance, balance ^ 1);
        let (refusal, unproved) = words(&client).await;
        for word in [refusal, unproved.map(drop)] {
            assert!(matches!(word, Err(Error::Unavailable { .. })), "observers are no witnesses: {word:?}");
        }
    });
    observer.kill();
    with_client(listed(), async |client| {
        assert_eq!(client.latest_accounts(&payee).await.unwrap().accounts[0].balance, 1005)
    });
    let read = with_client(listed().through([observer.api.to_string()]), async |client| {
        client.latest_header().await
    });
    assert!(matches!(read, Err(Error::Unavailable { .. })), "{read:?}");
}

#[test]
fn it_outlasts_kills_switches_and_a_new_key_and_then_becomes_a_validator_by_a_rejoin() {
    let Net { folder, processes } = &mut Net::start(1000);
    let mut observer = Observer::ready(folder, "--dir standby");
    folder.run("observer --dir standby").fails(1, "is using");
    folder.run("observer --dir validator-0").fails(2, "a validator's folder");
    for protocol in ["raft", "hotstuff", "panel"] {
        folder.run(&format!("switch now --to {protocol} --in-blocks 3")).done();
        folder.run(PAY).done();
        observer.restart(folder);
    }
    folder.run("keygen --out new.key").done();
    folder.run("validator rekey --member 3 --new-key new.key").done();
    folder.await_status(|status| status["epoch"] == 5);
    processes.kill(ValidatorId(3));
    folder.run(PAY).done();
    observer.await_ready(true);
    observer.await_metric("observer_epoch", |epoch| epoch == 5.0);
    assert_eq!(observer.read(folder, "balance 1").done()["balance"], 1004);

    // Even its mark comes along, which the manual does not ask for.
    observer.kill();
    fs::remove_dir_all(folder.path("validator-3/data")).unwrap();
    for (from, to) in [("standby/data", "data"), ("standby/mark", "mark"), ("new.key", "validator.key")] {
        fs::rename(folder.path(from), folder.path("validator-3").join(to)).unwrap();
    }
    assert!(!folder.path("standby/epochs").exists());
    processes.start(ValidatorId(3)).unwrap();
    folder.await_status(|status| status["voters"] == 4 && status["epoch"] == 6);
    processes.kill(ValidatorId(0));
    folder.run(PAY).done();
    assert_eq!(folder.run("audit --validator 3").done()["valid"], true);
}

#[test]
fn sources_that_forge_or_drip_give_it_nothing_false_and_do_not_hold_it_back() {
    let Net { folder, processes: _running } = &Net::start(1000);
    folder.run(&format!("{PAY} --reference genuine")).done();
    let network = Network::load(&folder.path("")).unwrap();
    let (header, _) = with_client(network, async |client| client.header(Height(1)).await.unwrap());
    let forgers = [b"genuine".to_vec(), header.state_root.0.to_vec()]
        .map(|truth| meddler(api_of(folder, 0), forging(truth)));
    for forger in forgers {
        let mut observer = Observer::start(folder, &format!("--dir observer --source {forger}"));
        observer.await_metric("observer_flaws_total", |flaws| flaws >= 2.0);
        assert_eq!(observer.read(folder, "balance 1").json["error"], "behind");
        assert_eq!(observer.metric("observer_height"), Some(0.0));
    }
    // It answers all else at once, so only the chain's height shows what it holds back.
    let dripper = meddler(api_of(folder, 1), |bytes| {
        if bytes.windows(4).any(|window| window == b"drip") {
            std::thread::sleep(2 * PATIENCE);
        }
    });
    let slow = meddler(api_of(folder, 2), |_| std::thread::sleep(Duration::from_millis(5)));
    let sources =
        [forgers[0], forgers[1], dripper, slow].map(|source| format!(" --source {source}")).concat();
    let mut observer = Observer::ready(folder, &format!("--dir observer {sources}"));
    for paid in 2..=4 {
        let height = number(&folder.run(&format!("{PAY} --reference genuine-drip")).done()["height"]);
        observer.await_metric("observer_height", |reached| reached >= height as f64);
        assert_eq!(observer.read(folder, "balance 1").done()["balance"], 1000 + paid);
    }
}

#[test]
fn observers_that_name_each_other_as_sources_keep_no_request_going_round() {
    static ANSWERS: AtomicUsize = AtomicUsize::new(0);
    // With one validator, a client always starts at its first observer.
    let Net { folder, processes } = &mut Net::of(1, 1000);
    let mut pair = ["one", "other"].map(|name| Observer::start(folder, &format!("--dir {name}")));
    let partners =
        [1, 0].map(|its| meddler(pair[its].api.to_string(), |_| _ = ANSWERS.fetch_add(1, Relaxed)));
    let outside = meddler(api_of(folder, 0), |_| _ = ANSWERS.fetch_add(1, Relaxed));
    for (observer, partner) in pair.iter_mut().zip(partners) {
        observer.restart_with(folder, &format!(" --source {partner} --source {outside}"));
    }
    folder.run(PAY).done();
    let read = |observer: &Observer| {
        let line = format!("balance 1 --observer {}", observer.api);
        await_that("it serves reads", || folder.run(&line).json["balance"] == 1001);
    };
    pair.iter().for_each(read);
    let never = format!("receipt --from 0 --name never --observer {}", pair[0].api);
    assert_eq!(folder.run(&never).json["error"], "not_found");
    let answers_in = |seconds| {
        ANSWERS.store(0, Relaxed);
        std::thread::sleep(Duration::from_secs(seconds));
        ANSWERS.load(Relaxed)
    };
    let after_reads = |()| {
        pair.iter().for_each(read);
        answers_in(1)
    };
    // Their own looks at the chain take about ten answers a second.
    let answers = [(); 5].map(after_reads);
    assert!(answers.iter().sum::<usize>() < 150, "{answers:?}");
    processes.kill(ValidatorId(0));
    let [_, cut_off] = [6, 2].map(answers_in);
    assert!(cut_off < 120, "{cut_off}");
}

#[test]
fn it_halts_if_a_recovery_gives_up_its_blocks_and_otherwise_goes_on() {
    let mut doomed = Doomed::start();
    let mut early = Observer::ready(&doomed.net.folder, "--dir early");
    early.kill();
    doomed.back_up(&doomed.pay(2)["height"]);
    let paid = doomed.pay(500);
    let undone = ["", "--unproved"]
        .map(|trust| format!("outcome --from 0 --id {} {trust}", paid["id"].as_str().unwrap()));
    undone.iter().for_each(|line| _ = doomed.run(line).done());
    let mut late = Observer::ready(&doomed.net.folder, "--dir late");
    assert_eq!(late.read(&doomed.net.folder, "balance 1").done()["balance"], 1503);
    doomed.recover(&ALL);

    let folder = &doomed.net.folder;
    late.await_exit().fails(2, "a recovery has given up");
    late.restart(folder);
    late.await_exit().fails(2, "a recovery has given up");
    fs::rename(folder.path("late/data"), folder.path("undone")).unwrap();
    doomed.pay(7);
    for ran in undone.map(|line| doomed.run(&line)) {
        assert!(ran.json["status"] == "pending" || ran.json["status"] == "expired", "{ran:?}");
    }
    for observer in [&mut early, &mut late] {
        observer.restart(folder);
        observer.await_ready(true);
        assert_eq!(observer.read(folder, "balance 1").done()["balance"], 1010);
        assert_eq!(observer.read(folder, "receipt --from 0 --name n500").json["error"], "not_found");
    }
}

#[test]
fn it_replays_an_upgraded_chain_or_starts_from_a_snapshot_if_that_is_pruned() {
    for (mut net, is_pruned) in [(Net::unpack("pbft"), false), (Net::unpack_of("0.6.0", "pruned"), true)] {
        net.start_all();
        let folder = &net.folder;
        folder.run(PAY).done();
        let first = Observer::ready(folder, "--dir first");
        let second = Observer::ready(folder, &format!("--dir second --source {}", first.api));
        assert_eq!(
            second.read(folder, "balance 1").done()["balance"],
            folder.run("balance 1").done()["balance"]
        );
        let oldest = second.read(folder, "block 1").json;
        assert_eq!(oldest["error"], json!(is_pruned.then_some("pruned")), "{oldest}");
    }
}

#[test]
fn on_a_founded_network_it_fetches_the_founding_accounts_and_admits_only_listed_clients() {
    let Net { folder, processes: _running } = &short_genesis::start(short_genesis::found());
    let plain = Observer::ready(folder, "--dir observer");
    assert_eq!(plain.read(folder, "balance 700").done()["balance"], 800);
    drop(plain);
    folder.run("observer --dir observer --listen-api 0.0.0.0:1").fails(2, "only with TLS");

    folder.run(&format!("{PAY} --key account.key --name rent")).done();
    folder.run("keygen --observer-tls observer --host localhost").done();
    folder.run("keygen --client-tls walled").done();
    folder.write("walled/api-ca.pem", &folder.read("observer/api.pem"));
    folder.write("observer/clients.pem", &folder.read("walled/client.pem"));
    let observer = Observer::ready(folder, "--dir observer");
    assert_eq!(observer.read(folder, "balance 1").done()["balance"], 102);
    ["client.pem", "client.key"]
        .iter()
        .for_each(|file| fs::remove_file(folder.path("walled").join(file)).unwrap());
    folder.run("keygen --client-tls walled").done();
    assert_eq!(observer.read(folder, "balance 1").json["error"], "unavailable");
    folder.write("observer/readers.pem", &folder.read("walled/client.pem"));
    await_that("it admits a reader", || observer.read(folder, "balance 1").json["balance"] == 102);
    folder
        .run(&format!("balance 1 --net walled --observer {}", api_of(folder, 0)))
        .fails(3, "does not serve TLS");
}

#[test]
fn it_halts_if_its_execution_differs_or_its_release_lacks_the_active_version() {
    let Net { folder, processes } = &mut Net::start(1000);
    let mut observer = Observer::ready(folder, "--dir observer");
    processes.kill_all();
    (0..4).for_each(|validator| rolling::start_new(processes, folder, validator));
    rolling::await_ready(folder, &ALL);
    folder.run(&format!("upgrade now --to {}", FormatVersion::NEWEST.next())).done();
    observer.await_exit().fails(2, "upgrade this program");

    let mut keys = fs::read(folder.path("account-keys.bin")).unwrap();
    keys.copy_within(..32, 32 * 50);
    fs::write(folder.path("account-keys.bin"), keys).unwrap();
    Observer::start(folder, "--dir mistaken").await_exit().fails(2, "the observer halted: it computed");
}

#[test]
fn a_forged_ancestry_proves_no_old_block_and_another_source_is_asked() {
    let Net { folder, processes: _running } = &Net::start(1000);
    folder.run(PAY).done();
    let old = Height(number(&folder.run(PAY).done()["height"]));
    (0..4).for_each(|_| _ = folder.run(PAY).done());
    crate::checkpoints::replace_an_operator_key(folder);
    folder.run("checkpoint --out checkpoint.json").done();
    folder.run("balance 0 --validator 0").done();
    let ancestry = with_client(Network::load(&folder.path("")).unwrap(), async |client| {
        let pin = client.epochs().handoffs().after(EpochNumber(1))[0].header.clone();
        let anchor_hash = pin.hash().0.to_vec().into();
        let request = AncestryRequest { height: old.0, anchor_height: pin.height.0, anchor_hash };
        let reply = client.api(ValidatorId(0)).unwrap().get_ancestry(request).await.unwrap();
        borsh::from_slice::<Vec<Digest>>(&reply.into_inner().ancestry).unwrap()
    });
    let truth = encode(&ancestry);
    let forger = meddler(api_of(folder, 0), move |bytes| {
        if let Some(place) = bytes.windows(truth.len()).position(|window| window == truth) {
            bytes[place + truth.len() - 1] ^= 1;
        }
    });
    let read = format!("block {old} --observer {forger}");
    assert_ne!(folder.run(&format!("{read} --timeout 2")).exit, 0);
    assert_eq!(folder.run(&format!("{read} --observer {}", api_of(folder, 1))).done()["height"], old.0);
}

#[test]
fn it_halts_although_its_era_lies_beyond_every_epoch_of_the_recovered_chain() {
    let mut doomed = Doomed::start();
    doomed.switch_to(&["hotstuff", "raft"]);
    doomed.pay(500);
    let mut observer = Observer::ready(&doomed.net.folder, "--dir observer");
    assert_eq!(observer.read(&doomed.net.folder, "balance 1").done()["balance"], 1501);
    doomed.recover(&ALL);
    observer.await_exit().fails(2, "a recovery has given up");
}

#[test]
fn a_client_that_reaches_only_an_observer_gets_a_statement_on_an_idle_network() {
    let Net { folder, processes: _running } = &Net::start(1000);
    folder.run(PAY).done();
    let observer = Observer::ready(folder, "--dir observer");
    let from = |since: &str| {
        observer
            .read(folder, &format!("statement --account 1 --since {since} --until now --timeout 10"))
            .done()
    };
    let rows = |statement: &serde_json::Value| statement["rows"].as_array().unwrap().len();
    let first = from("2020-01-01");
    let end = &jiff::Timestamp::now().to_string();
    assert_eq!([rows(&first), rows(&from(end))], [1, 0]);
    folder.run("transfer --from 0 --to 1 --amount 1").done();
    assert_eq!(rows(&from(end)), 1);
}

#[test]
fn a_client_that_reaches_only_an_observer_makes_a_deal() {
    let Net { folder, processes: _running } = &Net::start(1000);
    folder.write("nets.csv", "account,net\n1,-5\n2,5\n");
    let observer = Observer::ready(folder, "--dir observer");
    observer.read(folder, "deal make deal.json --from nets.csv --expires-in 600").done();
}

#[test]
fn a_named_payment_needs_no_observer() {
    let Net { folder, processes: _running } = &Net::start(1000);
    let (mut observer, network) =
        (Observer::ready(folder, "--dir observer"), Network::load(&folder.path("")).unwrap());
    let (keys, observers) = (network.genesis.test.unwrap(), vec![observer.api.to_string()]);
    let line = Transfer { from: AccountId(0), to: AccountId(1), amount: 1, reference: String::new() };
    with_client(Network { observers, reads_from_validators: false, ..network }, async |client| {
        for name in ["before", "after"] {
            assert_eq!(
                client.pay(&keys, &Job::new(name, [line.clone()])).await.unwrap().outcome(),
                Outcome::Settled
            );
            observer.kill();
        }
    });
}

/// Each new leader commits a proposal that makes no block.
#[test]
fn it_goes_on_after_a_rollback_that_has_given_up_only_empty_proposals() {
    let mut doomed = Doomed::start();
    doomed.switch_to(&["raft"]);
    doomed.back_up(&doomed.pay(2)["height"]);
    for _ in 0..2 {
        doomed.net.folder.await_status(|status| status["leader"].is_number());
        doomed.net.processes.kill_all();
        doomed.net.start_all();
    }
    let mut archiver = Observer::ready(&doomed.net.folder, "--dir archiver --archive vault");
    archiver.read(&doomed.net.folder, "balance 1").done();
    doomed.recover(&ALL);
    archive::await_archived(&mut archiver, &doomed.pay(4));
    assert_eq!(archiver.read(&doomed.net.folder, "balance 1").done()["balance"], 1007);
    doomed.run(archive::AUDIT).done();
}
