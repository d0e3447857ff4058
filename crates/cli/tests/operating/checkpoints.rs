use std::fs;
use std::time::{Duration, Instant};

use switchyard_client::{Client, Error, Holder, Network, Options};
use switchyard_harness::testnet::Spec;
use switchyard_types::{AccountId, Action, FaultModel, Height, Scope, TestKey, Transfer, ValidatorId};

use crate::damage::replace_key;
use crate::fixture::*;
use crate::recovery::approve;

const VERIFY: &str = "verify --genesis genesis.json --checkpoint checkpoint.json";

#[test]
fn a_checkpoint_keeps_later_receipts_and_those_of_a_pilot_only_once_renewed() {
    let Net { folder, .. } = &Net::start(10);
    folder.run("switch now --to raft --in-blocks 3").done();
    let pilot = folder.run("transfer --from 0 --to 1 --amount 1 --receipt pilot").done();
    folder.run("switch now --to pbft --in-blocks 3").done();
    assert_eq!(folder.run("checkpoint --out checkpoint.json").done()["epoch"], 3);
    folder.run("switch now --to hotstuff --in-blocks 3").done();
    folder.run("transfer --from 0 --to 1 --amount 1 --receipt later").done();

    for (checkpoint, crash_epochs) in [("", 1), ("--checkpoint checkpoint.json", 0)] {
        let proved = folder.run(&format!("verify --genesis genesis.json {checkpoint} later")).done();
        assert!(proved["protocol"] == "hotstuff" && proved["crash_epochs"] == crash_epochs, "{proved}");
    }
    folder.run("verify --genesis genesis.json pilot").done();
    folder.run("verify --genesis genesis.json --checkpoint checkpoint.json pilot").fails(1, "older keys");
    assert_eq!(folder.run(&format!("block {}", pilot["height"])).done()["protocol"], "raft");
    folder.run("receipt --renew pilot --receipt pilot").done();
    folder.run(&format!("{VERIFY} pilot")).done();
    folder.run("verify --genesis genesis.json --checkpoint later later").fails(2, "not a checkpoint");
    assert_eq!(folder.run("audit").done()["valid"], true);
}

/// Returns once the era has ended.
pub fn replace_an_operator_key(folder: &Folder) {
    let epoch = number(&folder.run("status").done()["epoch"]);
    let key = folder.run(&format!("keygen --out {epoch}.key")).done()["public_key"].take();
    folder
        .run(&format!("operator propose {epoch}.json --member 3 --public-key {}", key.as_str().unwrap()))
        .done();
    (0..3).for_each(|member| {
        _ = folder.run(&format!("operator approve {epoch}.json --member {member}")).done()
    });
    folder.run(&format!("operator submit {epoch}.json --member 0 --checkpoint stored.json")).done();
    folder.await_status(|status| number(&status["epoch"]) > epoch);
}

#[test]
fn status_warns_until_the_checkpoint_has_the_newest_keys() {
    let Net { folder, .. } = &Net::start(10);
    let warns = || {
        let notes = folder.command("status").output().unwrap().stderr;
        String::from_utf8(notes).unwrap().contains("since this folder's checkpoint")
    };
    assert!(!warns());
    replace_an_operator_key(folder);
    folder.await_status(|_| warns());
    fs::rename(folder.path("stored.json"), folder.path("checkpoint.json")).unwrap();
    assert!(!warns());
}

#[test]
fn the_first_days_receipts_hold_under_a_checkpoint_after_many_changes_of_keys() {
    let Net { folder, processes } = &mut Net::start(10);
    folder
        .write("wages.csv", "from,to,amount,reference\n2,3,1,wage-one\n2,5,2,wage-two\n4,3,11,wage-three\n");
    let transfer = "transfer --from 0 --to 1 --amount 1 --name rent";
    let (first, job) =
        (folder.run(&format!("{transfer} --receipt first")).done(), "submit wages.csv --name wages");
    let lines = folder.run(job).json["lines"].clone();
    let wages = folder.run("receipt --from 2 --name wages").done();
    folder
        .run(&format!(
            "receipt --from 2 --id {} --index {} --receipt line",
            wages["id"].as_str().unwrap(),
            wages["index"]
        ))
        .done();
    folder.run("keygen --out new.key").done();
    folder.run("validator rekey --member 2 --new-key new.key --checkpoint stored.json").done();
    folder.await_status(|status| status["epoch"] == 2);
    (0..9).for_each(|_| replace_an_operator_key(folder));
    folder.run("transfer --from 0 --to 1 --amount 1 --receipt long").done();
    folder.run("checkpoint --out checkpoint.json").done();

    folder.run("transfer --from 0 --to 1 --amount 1 --receipt short").done();
    assert!(folder.read("long").len() > 16_000 && folder.read("short").len() < 16_000);
    ["long", "short"].iter().for_each(|file| _ = folder.run(&format!("{VERIFY} {file}")).done());
    folder.run("verify --genesis genesis.json short").fails(2, "starts from a checkpoint");

    for file in ["first", "line"] {
        folder.run(&format!("{VERIFY} {file}")).fails(1, "--renew");
        folder.run(&format!("receipt --renew {file} --receipt {file}")).done();
        folder.run(&format!("{VERIFY} {file}")).done();
    }
    assert_eq!(folder.read("line").matches(&hex::encode("wage-")).count(), 1);
    folder.write("false", &folder.read("line").replace(&hex::encode("wage-"), &hex::encode("gift-")));
    folder.run("receipt --renew false --receipt false").fails(1, "are not in block");

    let by_id = format!("receipt --from 0 --id {}", first["id"].as_str().unwrap());
    for line in [transfer, "receipt --from 0 --name rent", &by_id] {
        assert_eq!(folder.run(&format!("{line} --receipt saved")).done()["id"], first["id"], "{line}");
        folder.run("verify --genesis genesis.json saved").done();
        folder.run(&format!("{VERIFY} saved")).done();
    }
    assert_eq!(folder.run(job).json["lines"], lines);

    // What has been renewed once holds under every later checkpoint.
    replace_an_operator_key(folder);
    folder.run("checkpoint --out checkpoint.json").done();
    processes.kill_all();
    ["first", "line"].iter().for_each(|file| _ = folder.run(&format!("{VERIFY} {file}")).done());
}

#[test]
fn a_payment_from_before_the_upgrade_and_the_checkpoint_is_found_on_the_word_of_enough_validators() {
    let mut net = Net::unpack_of("0.6.0", "jobs");
    net.start_all();
    let Net { folder, processes } = &mut net;
    let (height, payer, id) = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&folder.path("")).unwrap(), Options::default()).unwrap();
        let block = client.block(Height(1)).await.unwrap().block;
        let content = &block.entries[0].submission.content;
        let Scope::Account(payer) = content.scope() else { panic!("the sample begins with a payment") };
        (block.header.height, payer, content.id)
    });
    folder.run("transfer --from 0 --to 1 --amount 1 --receipt upgraded").done();
    replace_an_operator_key(folder);
    folder.run("checkpoint --out checkpoint.json").done();
    folder.run("receipt --renew upgraded --receipt upgraded").done();
    folder.run(&format!("{VERIFY} upgraded")).done();

    let by_id = format!("receipt --from {payer} --id {id}");
    assert_eq!(folder.run(&format!("{by_id} --receipt saved")).json["height"], height.0);
    assert_eq!(folder.run("verify --genesis genesis.json saved").json["valid"], true);
    folder.run(&format!("{VERIFY} saved")).fails(1, "older keys");
    folder.run(&format!("block {height}")).fails(1, "older keys");
    folder.run("receipt --renew saved").fails(1, "older keys");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&folder.path("")).unwrap(), Options::default()).unwrap();
        let answer = client.movements(Holder::Account(payer), height..=height, |_| {}).await;
        assert!(matches!(answer, Err(Error::Pruned { .. })), "{answer:?}");
    });

    // Validator 0 sits at every address, so the client has it carry nothing. All run, so only the second word is lacking.
    let mut network = Network::load(&folder.path("")).unwrap();
    network.validators = vec![network.validators[0].clone(); 4];
    network.save(&folder.path("")).unwrap();
    folder.run("balance 0").done();
    folder.run(&format!("{by_id} --timeout 2")).fails(3, "1 answered, and it takes the word of 2");
    (1..4).for_each(|validator| processes.kill(ValidatorId(validator)));
    folder.run(&format!("{by_id} --timeout 2")).fails(3, "it takes the word of 2");
}

#[test]
fn movements_from_before_the_checkpoint_are_proved() {
    let Net { folder, .. } = &Net::start(10);
    let pay = || Height(number(&folder.run("transfer --from 0 --to 1 --amount 1").done()["height"]));
    let retired = pay();
    // A validator may prove an epoch's last blocks by its handoff, which the checkpoint pins.
    let last = pay();
    folder.run("switch now --to raft --in-blocks 3").done();
    folder.run("switch now --to pbft --in-blocks 3").done();
    let later = pay();
    folder.run("checkpoint --out checkpoint.json").done();

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&folder.path("")).unwrap(), Options::default()).unwrap();
        let (holder, mut heights) = (Holder::Account(AccountId(1)), Vec::new());
        client.movements(holder, retired..=later, |its| heights.push(its.header.height)).await.unwrap();
        assert_eq!(heights, [retired, last, later]);
    });
}

#[test]
fn a_motion_from_before_the_checkpoint_is_found() {
    let Net { folder, .. } = &Net::start(10);
    let key = folder.run("keygen --out new.key").done()["public_key"].as_str().unwrap().to_owned();
    folder.run(&format!("operator propose change.json --member 2 --public-key {key}")).done();
    approve(folder, "operator approve change.json");
    folder.run("transfer --from 0 --to 1 --amount 1").done();
    let first = folder.run("operator submit change.json --member 0").done();
    folder.await_status(|status| status["epoch"] == 2);
    folder.run("checkpoint --out checkpoint.json").done();
    assert_eq!(folder.run("operator submit change.json --member 1").done()["id"], first["id"]);
}

#[test]
fn a_new_machine_with_a_checkpoint_refuses_founding_keys_that_have_been_replaced() {
    let spec = Spec::local(4, 100, "pbft", FaultModel::Byzantine).unwrap();
    let [mut honest, mut thieves] = [(); 2].map(|()| Net::write(&spec));
    honest.start_all();
    (0..3).for_each(|member| replace_key(&mut honest, ValidatorId(member)));
    honest.folder.run("checkpoint --out checkpoint.json").done();
    honest.processes.kill_all();

    thieves.start_all();
    thieves.folder.run("transfer --from 0 --to 1 --amount 1").done();
    let (new, home) = (ValidatorId(3), thieves.folder.path("validator-3"));
    thieves.processes.kill(new);
    fs::remove_dir_all(home.join("data")).unwrap();
    ["mark", "epochs"].iter().for_each(|file| _ = fs::remove_file(home.join(file)));
    thieves.folder.write("checkpoint.json", &honest.folder.read("checkpoint.json"));
    thieves.processes.start(new).unwrap();
    let refuses = |thief| {
        thieves.folder.read("validator-3/log").contains(&format!("validator {thief} shows is not its key"))
    };
    // Only its own word counts. Without that, `status` gives the height that a peer last heard from the killed process.
    let own_height = || {
        let status = thieves.folder.await_status(|status| status["validators"][3]["answered"] == true);
        number(&status["validators"][3]["height"])
    };
    // The thieves dial again many times in this span.
    let (began, mut refused_all) = (Instant::now(), None::<Instant>);
    while refused_all.is_none_or(|since| since.elapsed() < PATIENCE) {
        assert_eq!(own_height(), 0, "it has copied the thieves' chain");
        refused_all = refused_all.or_else(|| (0..3).all(refuses).then(Instant::now));
        assert!(refused_all.is_some() || began.elapsed() < PATIENCE, "it has not refused every thief");
        std::thread::sleep(Duration::from_millis(50));
    }

    (0..3).for_each(|thief| thieves.processes.kill(ValidatorId(thief)));
    (0..3).for_each(|member| honest.processes.start(ValidatorId(member)).unwrap());
    honest.folder.await_status(|status| status["validators"][3]["state"] == "voting");
}

/// Thieves of three founding keys run at those members' addresses, and have ended an epoch of their own. The
/// client hears them before the honest validator 3.
#[test]
fn a_client_that_has_followed_thieves_stops_once_an_honest_validator_shows_its_chain() {
    let spec = Spec::local(4, 100, "pbft", FaultModel::Byzantine).unwrap();
    let [mut honest, mut thieves] = [(); 2].map(|()| Net::write(&spec));
    honest.start_all();
    (0..3).for_each(|member| replace_key(&mut honest, ValidatorId(member)));
    honest.processes.kill_all();
    thieves.start_all();
    replace_an_operator_key(&thieves.folder);
    thieves.processes.kill(ValidatorId(3));
    thieves.folder.with_client(async |client, _| {
        let client = client.with_timeout(PATIENCE);
        client.account(AccountId(1), None).await.unwrap();
        honest.processes.start(ValidatorId(3)).unwrap();
        honest.folder.await_status(|status| status["validators"][3]["answered"] == true);
        tokio::time::sleep(switchyard_client::RECOVERY_NOTICE).await;
        let refusal = client.account(AccountId(1), None).await.expect_err("the thieves are believed");
        assert!(refusal.to_string().contains("newest checkpoint"), "{refusal}");
    });
    // A new client hears both chains at once, and follows either.
    for _ in 0..4 {
        thieves.folder.with_client(async |client, _| {
            let read = client.with_timeout(Duration::from_secs(2)).account(AccountId(1), None).await;
            assert!(read.is_err(), "the thieves are believed");
        });
    }
}

/// As above, but the thieves' chain has `displaced` validator 3, and the client's folder remembers that.
fn thieves_cannot_hide_an_honest_validator(displace: impl FnOnce(&Folder)) {
    let spec = Spec::local(4, 100, "pbft", FaultModel::Byzantine).unwrap();
    let [mut honest, mut thieves] = [(); 2].map(|()| Net::write(&spec));
    honest.start_all();
    (0..3).for_each(|member| replace_key(&mut honest, ValidatorId(member)));
    honest.processes.kill_all();
    thieves.start_all();
    displace(&thieves.folder);
    thieves.processes.kill(ValidatorId(3));
    thieves.folder.run("transfer --from 0 --to 1 --amount 1").done();
    thieves.folder.with_client(async |client, _| {
        let client = client.with_timeout(PATIENCE);
        client.account(AccountId(1), None).await.unwrap();
        honest.processes.start(ValidatorId(3)).unwrap();
        let began = Instant::now();
        while honest.folder.run("status --validator 3").json["validators"][3]["answered"] != true {
            assert!(began.elapsed() < PATIENCE, "the honest validator has not started");
        }
        tokio::time::sleep(switchyard_client::RECOVERY_NOTICE).await;
        let command = thieves.folder.run("balance 1 --timeout 5");
        // The thieves' answer comes first, and is checked while their keys still count.
        honest.processes.pause(ValidatorId(3));
        let resume = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            honest.processes.resume(ValidatorId(3));
        };
        let client = client.with_timeout(Duration::from_secs(5));
        let (read, ()) = tokio::join!(client.account(AccountId(1), None), resume);
        assert!(read.is_err() && command.exit != 0, "the thieves are believed: {read:?}, {command:?}");
    });
}

#[test]
fn thieves_keep_no_client_by_retiring_the_honest_validator() {
    thieves_cannot_hide_an_honest_validator(|folder| {
        folder.run("member now --retire 3").done();
        // No client takes its checkpoint from the thieves.
        fs::remove_file(folder.path(Network::CHECKPOINT_FILE)).unwrap();
    });
}

#[test]
fn thieves_keep_no_client_by_posting_their_own_address_for_the_honest_validator() {
    thieves_cannot_hide_an_honest_validator(|folder| {
        let own = Network::load(&folder.path("")).unwrap().validators.remove(0).peer;
        folder.run(&format!("member post --member 3 --address {own}")).done();
    });
}

/// The thieves end no epoch, so the honest handoffs are no rival. They come just after the thieves' receipt has been checked.
#[test]
fn a_receipt_by_replaced_keys_counts_for_nothing_once_the_look_shows_the_new_ones() {
    let spec = Spec::local(4, 100, "pbft", FaultModel::Byzantine).unwrap();
    let [mut honest, mut thieves] = [(); 2].map(|()| Net::write(&spec));
    honest.start_all();
    (0..3).for_each(|member| replace_key(&mut honest, ValidatorId(member)));
    honest.processes.kill_all();
    thieves.start_all();
    thieves.processes.kill(ValidatorId(3));
    let key = Network::load(&thieves.folder.path("")).unwrap().genesis.test.unwrap();
    let key = key.key(TestKey::Account(AccountId(0)));
    thieves.folder.with_client(async |client, _| {
        let client = client.with_timeout(PATIENCE);
        let pay = async |client: &switchyard_client::Client| {
            let line = Transfer { from: AccountId(0), to: AccountId(1), amount: 1, reference: String::new() };
            client.submit(&client.sign(&key, None, Action::Transfers(vec![line])), None).await
        };
        client.connect().await;
        pay(&client).await.unwrap();
        honest.processes.start(ValidatorId(3)).unwrap();
        honest.folder.await_status(|status| status["validators"][3]["answered"] == true);
        tokio::time::sleep(switchyard_client::RECOVERY_NOTICE).await;
        honest.processes.pause(ValidatorId(3));
        let resume = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            honest.processes.resume(ValidatorId(3));
        };
        let client = client.with_timeout(Duration::from_secs(5));
        let (paid, ()) = tokio::join!(pay(&client), resume);
        assert!(paid.is_err(), "the thieves are believed");
    });
}
