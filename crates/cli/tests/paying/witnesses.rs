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
