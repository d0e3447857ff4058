use switchyard_client::Network;

use crate::fixture::Net;
use crate::{OPENING, balance, new_key};

#[test]
fn one_validator_listed_at_every_address_is_one_witness() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    folder.run("transfer --from 0 --to 2 --amount 5").done();
    let mut network = Network::load(&folder.path("")).unwrap();
    network.validators = vec![network.validators[0].clone(); 4];
    network.save(&folder.path("")).unwrap();

    let audit = folder.run("audit");
    assert!(audit.exit == 3 && audit.json["agreeing"] == serde_json::json!([0]), "{audit:?}");
    folder.write("pay.csv", "from,to,amount\n0,2,7\n");
    for line in ["balance 999 --height 1", "receipt --from 0 --name never", "submit pay.csv --name wages"] {
        folder.run(&format!("{line} --timeout 5")).fails(3, "it takes the word of 2");
    }
    folder.run("receipt --from 0 --name never --validator 1").fails(3, "network.toml is that of validator 0");
    // The latest balance has a proof, so it does not matter who brings it.
    assert_eq!(folder.run("balance 0").done()["balance"], OPENING - 5);
    folder.run("transfer --from 1 --to 2 --amount 5").done();
}

#[test]
fn a_client_that_reaches_one_validator_hears_the_witnesses_through_it() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    let mut network = Network::load(&folder.path("")).unwrap();
    // These ports are the test's own, and serve no client API.
    network.validators[1..].iter_mut().for_each(|other| other.api = other.http.clone());
    network.save(&folder.path("")).unwrap();

    folder.write("pay.csv", "from,to,amount\n1,2,7\n3,2,7\n");
    for _ in 0..2 {
        folder.run("submit pay.csv --name wages").done();
    }
    assert_eq!(balance(folder, 2), OPENING + 14);
    new_key(folder, "stranger.key");
    for (line, error) in [
        ("receipt --from 1 --name never", "not_found"),
        ("balance 999 --height 1", "not_found"),
        ("transfer --from 1 --to 2 --amount 1 --name wages", "conflict"),
        ("transfer --from 1 --to 2 --amount 1 --key stranger.key", "unauthorised"),
    ] {
        let ran = folder.run(line);
        assert!(ran.exit == 1 && ran.json["error"] == error, "{ran:?}");
    }
    folder.run("statement --member 2 --since 2020-01-01 --until now --out statement.csv").done();
    assert_eq!(folder.read("statement.csv").matches(",pay,").count(), 2);

    // A call to this port never fails, and is never answered.
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    network.validators[1..].iter_mut().for_each(|other| other.api = silent.local_addr().unwrap().to_string());
    network.save(&folder.path("")).unwrap();
    assert_eq!(folder.run("receipt --from 0 --name never").json["error"], "not_found");
}

#[test]
fn one_validator_cannot_say_which_keys_a_file_needs() {
    let (net, other) = (Net::start(OPENING), Net::start(OPENING));
    let key = new_key(&net.folder, "1.key");
    net.folder.run(&format!("account rekey 1 --public-key {key}")).done();
    // The first payer's validator answers from a ledger in which that key has both accounts.
    for account in [1, 3, 1, 3] {
        other.folder.run(&format!("account rekey {account} --public-key {key}")).done();
    }
    let mut network = Network::load(&net.folder.path("")).unwrap();
    network.validators[1] = Network::load(&other.folder.path("")).unwrap().validators[1].clone();
    network.save(&net.folder.path("")).unwrap();
    net.folder.write("pay.csv", "from,to,amount\n1,2,7\n3,2,7\n");
    net.folder.run("submit pay.csv --name wages --key 1.key").fails(1, "no --key is that of account 3");
    assert_eq!(balance(&net.folder, 2), OPENING);
}
