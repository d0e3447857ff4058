//! A founded network with too many accounts for its clients' genesis to list.

use std::fs;
use std::os::unix::fs::FileExt;

use serde_json::{Value, json};
use switchyard_client::{Client, Network, Options, key_file};
use switchyard_harness::ports::Host;
use switchyard_harness::processes::Processes;
use switchyard_types::*;

use crate::fixture::*;

const ACCOUNTS_EACH: u64 = 600;
const CHECKING: &str = "checking the founding accounts";

/// Four members, whose accounts all have `account.key`, and hold their own number plus 100.
pub fn found() -> Folder {
    found_with(|_| ())
}

fn found_with(change: fn(&mut Value)) -> Folder {
    let folder = Folder::new();
    let keygen = |file: &str| {
        let path = folder.path(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        folder.run(&format!("keygen --out {file}")).done();
        key_file::read(&path).unwrap().public_key()
    };
    let key = keygen("account.key");
    for (member, Host { name, port }) in (0..).zip(Host::free_on_loopback(4).unwrap()) {
        let rows = (0..ACCOUNTS_EACH).map(|at| format!("{key},{}\n", member * ACCOUNTS_EACH + at + 100));
        folder.write("accounts.csv", &format!("key,balance\n{}", rows.collect::<String>()));
        let (validator, operator) =
            (keygen(&format!("validator-{member}/validator.key")), keygen(&format!("operator-{member}")));
        let keys = format!("--validator-key {validator} --operator-key {operator}");
        let rest = format!("--name m{member} --address {name}:{port} --accounts accounts.csv");
        folder.run(&format!("genesis add --net draft --network-name example {keys} {rest}")).done();
    }
    let mut draft = serde_json::from_str(&folder.read("draft/genesis.json")).unwrap();
    change(&mut draft);
    folder.write("draft/genesis.json", &draft.to_string());
    for member in 0..4 {
        let held = draft["accounts"].as_array().unwrap().iter().filter(|account| account["member"] == member);
        let rows = held.map(|account| format!("{key},{}\n", account["balance"]));
        folder.write("accounts.csv", &format!("key,balance\n{}", rows.collect::<String>()));
        folder
            .run(&format!("genesis sign --net draft --key operator-{member} --accounts accounts.csv"))
            .done();
    }
    (0..4).for_each(|member| drop(folder.run(&format!("init --net draft --dir validator-{member}")).done()));
    for file in [Network::GENESIS_FILE, Network::ADDRESS_FILE] {
        fs::copy(folder.path("validator-0/client").join(file), folder.path(file)).unwrap();
    }
    folder
}

pub fn start(folder: Folder) -> Net {
    let processes = Processes::new(BINARY.as_ref(), &folder.path(""), Committee::new(4));
    let mut net = Net { processes, folder };
    net.start_all();
    net
}

fn edit(folder: &Folder, change: impl FnOnce(&mut Value)) {
    let mut genesis = serde_json::from_str(&folder.read("validator-0/client/genesis.json")).unwrap();
    change(&mut genesis);
    folder.write("genesis.json", &genesis.to_string());
}

fn balances_at_0(folder: &Folder, validator: Option<ValidatorId>) -> Vec<u64> {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let options = Options { only: validator, ..Options::default() };
        let client = Client::new(Network::load(&folder.path("")).unwrap(), options).unwrap();
        client.whole_genesis().await.unwrap().accounts.iter().map(|account| account.balance).collect()
    })
}

#[test]
fn the_short_form_has_the_fingerprint_only_while_it_is_true() {
    let folder = found();
    let fingerprint = folder.run("genesis check --net draft").done()["fingerprint"].take();
    let check =
        || folder.run(&format!("genesis check --net . --fingerprint {}", fingerprint.as_str().unwrap()));
    assert!(folder.read("genesis.json").len() < 4_000);
    assert_eq!(check().done()["accounts"], 4 * ACCOUNTS_EACH);
    edit(&folder, |genesis| {
        genesis["members"][3]["validator_key"] = json!(SecretKey::from_seed(&[1; 32]).public_key())
    });
    check().fails(1, "has the fingerprint");
    edit(&folder, |genesis| genesis["omitted"]["next_bytes"] = json!("00"));
    check().fails(2, "does not fit");
    edit(&folder, |genesis| genesis["omitted"]["by_member"] = json!([1, 2, 3, 4]));
    check().fails(2, "does not fit");

    let long = folder.read("draft/genesis.json");
    assert_eq!(folder.run("genesis shorten --net draft").done()["fingerprint"], fingerprint);
    assert_eq!(folder.run("genesis shorten --net draft").done()["shortened"], false);
    assert_eq!(folder.read("draft/genesis.json"), folder.read("validator-0/client/genesis.json"));
    assert_eq!(folder.read("draft/genesis-long.json"), long);
    folder.run("init --net draft --dir again").fails(2, "the short form");
}

#[test]
fn clients_and_auditors_need_only_the_short_form() {
    let net = start(found());
    let folder = &net.folder;
    assert_eq!(folder.run("balance 2399").done()["balance"], 2499);
    let paid = folder
        .run("transfer --key account.key --from 0 --to 1200 --amount 7 --name one --receipt paid.json")
        .done();
    folder.run("verify --genesis genesis.json paid.json").done();
    assert_eq!(folder.run("balance 1200 --height 0").done()["balance"], 1300);
    assert_eq!(folder.run("audit").done()["transfers"], 1);
    let credits = format!("credits --member 2 --from-height 1 --until-height {}", paid["height"]);
    let statement = "statement --member 2 --since 2020-01-01 --until now";
    let answers = || {
        let balance = folder.run(statement).done()["closing_balance"].take();
        (folder.run(&credits).done()["credits"][0]["to"].take(), balance)
    };
    let expected = (json!(1200), json!((1300..1900).sum::<u64>() + 7));
    assert_eq!(answers(), expected);
    edit(folder, |genesis| genesis["omitted"]["by_member"] = Value::Null);
    assert_eq!(answers(), expected);
    edit(folder, |genesis| genesis["omitted"]["by_member"] = json!([600, 601, 599, 600]));
    folder.run(&credits).fails(2, "`by_member` is wrong");
    folder.run(statement).fails(2, "`by_member` is wrong");
}

#[test]
fn a_by_member_that_is_true_at_its_edges_hides_no_account() {
    let net = start(found_with(|genesis| genesis["accounts"][100]["member"] = json!(2)));
    net.folder.run("transfer --key account.key --from 0 --to 100 --amount 7 --name one").done();
    edit(&net.folder, |genesis| genesis["omitted"]["by_member"] = json!([600, 600, 600, 600]));
    for line in [
        "credits --member 2 --from-height 1 --until-height 1",
        "statement --member 2 --since 2020-01-01 --until now",
    ] {
        net.folder.run(line).fails(2, "account 100 is member 2's");
    }
}

#[test]
fn a_validator_checks_the_accounts_again_only_if_its_copy_is_lost() {
    let folder = found();
    fs::remove_file(folder.path("validator-1/data/founding")).unwrap();
    let copy = fs::File::options().write(true).open(folder.path("validator-2/data/founding")).unwrap();
    copy.write_all_at(b"damage", 90_000).unwrap();
    folder.write("validator-3/genesis.json", &(folder.read("validator-3/genesis.json") + "\n"));
    let mut net = start(folder);
    Committee::new(4).validators().for_each(|validator| net.processes.kill(validator));
    net.start_all();
    for (validator, checks) in Committee::new(4).validators().zip([0, 1, 1, 0]) {
        assert_eq!(net.folder.read(&format!("validator-{validator}/log")).matches(CHECKING).count(), checks);
        assert!(balances_at_0(&net.folder, Some(validator)).into_iter().eq(100..100 + 4 * ACCOUNTS_EACH));
    }
}

#[test]
fn another_networks_data_is_left_as_it_was() {
    let (own, other) = (found(), found());
    let data = own.path("validator-0/data");
    fs::remove_dir_all(&data).unwrap();
    fs::rename(other.path("validator-0/data"), &data).unwrap();
    let before = fs::read(data.join("founding")).unwrap();
    let mut node = std::process::Command::new(&*BINARY);
    let output = node.args(["node", "--config"]).arg(own.path("validator-0/config.toml")).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(fs::read(data.join("founding")).unwrap() == before);
}
