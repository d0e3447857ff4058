//! What founding refuses. `scripts/founding.sh` takes the whole way that works.

use serde_json::{Value, json};

use crate::fixture::*;

fn keygen(folder: &Folder, file: &str) -> String {
    folder.run(&format!("keygen --out {file}")).done()["public_key"].as_str().unwrap().into()
}

fn add(folder: &Folder, name: &str, options: &str) -> Ran {
    let [validator, operator] =
        ["validator", "operator"].map(|role| keygen(folder, &format!("{name}.{role}")));
    let keys = format!("--validator-key {validator} --operator-key {operator}");
    folder
        .run(&format!("genesis add --net draft --name {name} --address {name}.invalid:7400 {keys} {options}"))
}

fn signed_by_its_one_member() -> Folder {
    let folder = Folder::new();
    add(&folder, "alder", "--network-name example").done();
    folder.run("genesis sign --net draft --key alder.operator --no-accounts").done();
    folder
}

#[test]
fn a_change_after_signing_voids_the_signatures_and_the_fingerprint() {
    let folder = signed_by_its_one_member();
    let fingerprint =
        folder.run("genesis check --net draft").done()["fingerprint"].as_str().unwrap().to_owned();
    add(&folder, "birch", "").done();
    assert_eq!(folder.run("genesis check --net draft").json["unsigned"], json!([0, 1]));
    folder.run("init --net draft --dir home --key alder.validator").fails(1, "have not signed");
    folder
        .run(&format!("genesis sign --net draft --key alder.operator --fingerprint {fingerprint}"))
        .fails(1, "fingerprint");
}

#[test]
fn a_bad_member_leaves_the_draft_as_it_was() {
    let folder = signed_by_its_one_member();
    folder.write("weak.csv", &format!("key,balance\n{},5\n", "0".repeat(64)));
    folder.write("fraction.csv", &format!("key,balance\n{},10.50\n", keygen(&folder, "account")));
    add(&folder, "birch", "--accounts weak.csv").fails(2, "weak");
    add(&folder, "cedar", "--accounts fraction.csv").fails(2, "whole minor units");
    let key = keygen(&folder, "other");
    folder.write("cut.csv", &format!("key,balance\n{key},1,000\n"));
    add(&folder, "elm", "--accounts cut.csv").fails(2, "line 2");
    add(&folder, "damson", "--protocol paxos").fails(2, "choose one of");
    folder.run("genesis sign --net draft --key account").fails(2, "no member's operator key");
    folder.run("genesis check --net draft").done();
}

#[test]
fn accounts_are_read_as_a_spreadsheet_saves_them() {
    let folder = Folder::new();
    let key = keygen(&folder, "account");
    folder.write(
        "saved.csv",
        &format!("\u{feff}Accounts;;\r\n\r\nName;Balance;Key\r\nTill;1050;{key}\r\n;;\r\n"),
    );
    add(&folder, "alder", "--network-name example --accounts saved.csv").done();
    let accounts = switchyard_client::read_genesis(&folder.path("draft/genesis.json")).unwrap().accounts;
    assert_eq!(
        accounts.iter().map(|account| (account.key.to_string(), account.balance)).collect::<Vec<_>>(),
        [(key.clone(), 1050)]
    );
    folder.write("sorted.csv", &format!("{key},5\nkey,balance\n"));
    add(&folder, "birch", "--accounts sorted.csv").fails(2, "above the header");
}

#[test]
fn opening_balances_that_can_be_read_in_two_ways_are_refused() {
    let folder = Folder::new();
    let key = keygen(&folder, "account");
    let add_file = |name: &str, text: &str, options: &str| {
        folder.write("accounts.csv", &text.replace("KEY", &key));
        add(&folder, name, &format!("--network-name example --accounts accounts.csv {options}"))
    };
    for (number, (text, options, words)) in [
        ("key,balance,name\nKEY,250,000\n", "", "may be 250 or 250,000"),
        ("key,balance,name\nKEY,250,000\n", "--expect-total 250000", "may be 250 or 250,000"),
        ("key,balance,frozen\nKEY,250,true\n", "", "--ignore-column \"frozen\""),
        ("key,balance,currency\nKEY,250,JPY\n", "", "--ignore-column \"currency\""),
        ("account,key,balance\n7,KEY,250\n", "", "--ignore-column \"account\""),
        ("id,key,balance\n7,KEY,250\n", "", "--ignore-column \"id\""),
        ("key,balance,balance\nKEY,250,5\n", "", "more than one column"),
        ("key,balance,note\nKEY,1,\"a\nKEY,2,b\"\n", "", "another row"),
        ("KEY;5\nkey,balance\nKEY,1\n", "", "above the header"),
        ("key,balance,name\nKEY,1,a\nKEY,25", "", "cut short"),
        ("key,note,balance\nKEY,\"a\nb\",25", "", "cut short"),
        ("key,balance\nKEY,1\n", "--expect-count 2", "there are 1 accounts"),
    ]
    .into_iter()
    .enumerate()
    {
        add_file(&format!("refused-{number}"), text, options).fails(2, words);
    }
    let options = "--ignore-column currency --expect-total 250";
    assert_eq!(
        add_file("alder", "key,balance,name,currency\nKEY,250,17,EUR\nKEY,0\n", options).done()["total"],
        250
    );
    add(&folder, "birch", "--expect-total 5").fails(2, "--accounts");
}

#[test]
fn only_a_first_set_up_claims_never_to_have_voted() {
    let folder = signed_by_its_one_member();
    let init = |options: &str| folder.run(&format!("init --net draft {options}"));
    init("--dir first --key alder.operator").fails(2, "no member's validator key");
    assert_eq!(init("--dir first --key alder.validator").done()["tls"], true);
    assert!(folder.read("first/config.toml").contains("peer = \"[::]:7400\""));
    init("--dir first --key alder.validator").fails(2, "set up here already");
    init("--dir second --key alder.validator --replace 0").done();
    assert!(folder.path("first/mark").exists() && !folder.path("second/mark").exists());
}

#[test]
fn a_used_folder_whose_settings_have_moved_is_refused_and_keeps_its_keys() {
    let folder = signed_by_its_one_member();
    let init = |options| folder.run(&format!("init --net draft --dir used --key alder.validator {options}"));
    init("").done();
    std::fs::rename(folder.path("used/config.toml"), folder.path("used/validator.toml")).unwrap();
    // A validator's first start begins this segment.
    folder.write("used/data/0000000002.log", "");
    folder.write("used/readers.pem", "# The auditors\n");
    let files = || ["api.key", "api.pem", "readers.pem"].map(|name| folder.read(&format!("used/{name}")));
    let before = files();
    for (options, exit, words) in [("", 1, "set up already"), ("--replace 0", 2, "use a new folder")] {
        let refusal = init(options);
        assert!(files() == before, "`init {options}` has replaced a file");
        refusal.fails(exit, words);
    }
    std::fs::rename(folder.path("used/mark"), folder.path("mark")).unwrap();
    init("--replace 0").done();
    assert!(files() == before, "a validator whose mark is elsewhere has lost a file");
}

fn edit_draft(folder: &Folder, honest: &str, change: impl FnOnce(&mut Value)) {
    let mut genesis = serde_json::from_str(honest).unwrap();
    change(&mut genesis);
    folder.write("draft/genesis.json", &genesis.to_string());
}

#[test]
fn a_founder_does_not_sign_accounts_that_the_drafter_has_changed() {
    let folder = Folder::new();
    let [own, drafters] = ["own", "drafters"].map(|file| keygen(&folder, file));
    folder.write("own.csv", &format!("key,balance\n{own},7\n{own},3\n"));
    add(&folder, "alder", "--network-name example").done();
    add(&folder, "birch", "--accounts own.csv").done();
    let (honest, sign) = (folder.read("draft/genesis.json"), "genesis sign --net draft --key birch.operator");
    let shown = || folder.run("genesis check --net draft").json["holdings"][1].take();
    let honest_holding = shown();
    assert_eq!((&honest_holding["money"], &honest_holding["money_text"]), (&json!(10), &json!("10")));
    for (field, value) in
        [("key", json!(drafters)), ("balance", json!(2)), ("frozen", json!(true)), ("member", json!(0))]
    {
        edit_draft(&folder, &honest, |genesis| genesis["accounts"][1][field] = value);
        assert_ne!(shown(), honest_holding);
        folder.run(&format!("{sign} --accounts own.csv")).fails(1, "nothing was signed");
    }
    folder.run(&format!("{sign} --no-accounts")).fails(1, "asked for 0");
    edit_draft(&folder, &honest, |genesis| {
        (0..2).for_each(|account| genesis["accounts"][account]["member"] = json!(0))
    });
    folder.run(sign).fails(2, "give --accounts");
    assert!(!folder.path("draft/signatures").exists());
    edit_draft(&folder, &honest, |_| ());
    folder.run(&format!("{sign} --accounts own.csv")).done();
    folder.run("genesis sign --net draft --key alder.operator --no-accounts").done();
}

#[test]
fn a_genesis_from_a_fast_clock_is_not_signed() {
    let folder = signed_by_its_one_member();
    let ahead = switchyard_client::now() + std::time::Duration::from_secs(3600);
    edit_draft(&folder, &folder.read("draft/genesis.json"), |genesis| genesis["time"] = json!(ahead));
    folder.run("genesis sign --net draft --key alder.operator").fails(1, "still to come");
}

#[test]
fn only_a_client_beside_its_validator_is_sent_to_loopback() {
    let folder = signed_by_its_one_member();
    folder.run("init --net draft --dir home --key alder.validator").done();
    let api = |net| switchyard_client::Network::load(&folder.path(net)).unwrap().validators.remove(0).api;
    for file in ["genesis.json", "network.toml"] {
        folder.write(file, &folder.read(&format!("home/client/{file}")));
    }
    assert_eq!(["home/client", "."].map(api), ["127.0.0.1:7401", "alder.invalid:7401"]);
}

#[test]
fn a_program_cannot_sign_without_its_own_accounts() {
    let folder = Folder::new();
    folder.write("swapped.csv", &format!("key,balance\n{},7\n", keygen(&folder, "drafters")));
    add(&folder, "alder", "--network-name example --accounts swapped.csv").done();
    folder.run("genesis sign --net draft --key alder.operator").fails(2, "give --accounts");
    assert!(!folder.path("draft/signatures").exists());
}

#[test]
fn founders_give_each_account_a_currency_and_each_currency_one_issuer() {
    let folder = Folder::new();
    let key = keygen(&folder, "account");
    folder.write("both.csv", &format!("key,currency,balance\n{key},EUR,5\n{key},JPY,7\n"));
    folder.write("swapped.csv", &format!("key,currency,balance\n{key},JPY,5\n{key},EUR,7\n"));
    folder.write("none.csv", &format!("key,balance\n{key},5\n"));
    add(&folder, "alder", "--network-name example --currencies EUR,JPY:0 --accounts both.csv --issues JPY")
        .done();
    add(&folder, "birch", "--accounts none.csv").fails(2, "one of the currencies EUR, JPY");
    add(&folder, "cedar", "--accounts both.csv --issues JPY").fails(2, "has an issuer already");
    add(&folder, "damson", "--currencies USD").fails(2, "only its first call");
    add(&folder, "elm", "--currencies euro").fails(2, "three capital letters");
    folder.run("genesis sign --net draft --key alder.operator --accounts swapped.csv").fails(1, "5 in EUR");
    folder.run("genesis sign --net draft --key alder.operator --accounts both.csv").done();
    let listed =
        json!([{"code": "EUR", "exponent": 2, "issuer": null}, {"code": "JPY", "exponent": 0, "issuer": 1}]);
    let checked = folder.run("genesis check --net draft").done();
    assert_eq!(checked["currencies"], listed);
    for holder in [&checked, &checked["holdings"][0], &checked["holdings"][0]["largest_keys"][0]] {
        assert_eq!(holder["money"], json!({"EUR": 5, "JPY": 7}));
        assert_eq!(holder["money_text"], json!({"EUR": "5", "JPY": "7"}));
    }

    let plain = signed_by_its_one_member();
    plain.write("both.csv", &folder.read("both.csv"));
    add(&plain, "birch", "--accounts both.csv").fails(2, "currenc");
}
