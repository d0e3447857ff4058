use switchyard_client::Network;

use crate::OPENING;
use crate::fixture::Net;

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
    for line in ["balance 0", "receipt --from 0 --name never", "submit pay.csv --name wages"] {
        folder.run(&format!("{line} --timeout 5")).fails(3, "it takes the word of 2");
    }
    folder.run("balance 0 --validator 1").fails(3, "network.toml is that of validator 0");
    assert_eq!(folder.run("balance 0 --validator 0").done()["balance"], OPENING - 5);
    folder.run("transfer --from 1 --to 2 --amount 5").done();
}
