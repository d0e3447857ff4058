use serde_json::Value;
use switchyard_types::ValidatorId;

use crate::fixture::{Net, number};
use crate::{OPENING, balance, new_key};

#[test]
fn a_transfer_is_found_again_in_receipts_blocks_and_balances() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    let paid = folder.run("transfer --from 1 --to 2 --amount 250 --name rent --reference January").done();
    let (id, height) = (paid["id"].as_str().unwrap(), number(&paid["height"]));
    assert!(paid["status"] == "settled" && number(&paid["signatures"]) >= 3);
    for lookup in [format!("--id {id}"), "--name rent".into()] {
        let found = folder.run(&format!("receipt --from 1 {lookup} --validator 3")).done();
        assert_eq!((&found["height"], &found["transfers"]), (&paid["height"], &paid["transfers"]));
    }
    assert_eq!(folder.run(&format!("block {height}")).done()["transfers"], 1);
    assert_eq!((balance(folder, 1), balance(folder, 2)), (OPENING - 250, OPENING + 250));
    assert_eq!(folder.run(&format!("balance 1 --height {}", height - 1)).done()["balance"], OPENING);
}

#[test]
fn a_name_pays_once_and_only_for_its_first_contents() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    let first = folder.run("transfer --from 1 --to 2 --amount 5 --name rent").done();
    let again = folder.run("transfer --from 1 --to 2 --amount 5 --name rent --validator 2").done();
    assert!(again["id"] == first["id"] && again["repeat"] == true);
    folder.run("transfer --from 1 --to 2 --amount 6 --name rent").fails(1, "other contents");
    assert_eq!(balance(folder, 1), OPENING - 5);
}

#[test]
fn each_failure_has_its_code_and_exit_status() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    new_key(folder, "stranger.key");
    for (line, exit, field, code) in [
        ("transfer --from 1 --to 2 --amount 1000001", 1, "status", "insufficient_funds"),
        ("transfer --from 1 --to 100 --amount 1", 1, "status", "unknown_account"),
        ("transfer --from 100 --to 1 --amount 1", 1, "error", "unknown_payer"),
        ("transfer --from 1 --to 2 --amount 1 --key stranger.key", 1, "error", "unauthorised"),
        ("transfer --from 1 --to 2 --amount 10.50", 2, "error", "usage"),
        ("transfer --from 1 --to 2 --amount 1 --receipt missing/receipt.json", 2, "error", "bad_file"),
        ("receipt --from 1 --name never", 1, "error", "not_found"),
        ("balance 100", 1, "error", "not_found"),
        ("balance 1 --validator 4", 2, "error", "usage"),
        ("balance 1 --height 1000000", 3, "error", "behind"),
        ("block 1000000", 3, "error", "behind"),
    ] {
        let ran = folder.run(line);
        assert!(ran.exit == exit && ran.json[field] == code, "{line}: {ran:?}");
    }
    assert_eq!(balance(folder, 1), OPENING);
}

#[test]
fn a_receipt_checks_offline_and_no_edit_of_it_does() {
    let Net { folder, processes } = &mut Net::start(OPENING);
    folder.run("transfer --from 1 --to 2 --amount 5 --receipt receipt.json").done();
    processes.kill_all();
    let verdict = folder.run("verify --genesis genesis.json receipt.json").done();
    assert!(verdict["valid"] == true && verdict["status"] == "settled" && verdict["model"] == "byzantine");

    let mut file: Value = serde_json::from_str(&folder.read("receipt.json")).unwrap();
    let genuine = hex::decode(file["receipt"].as_str().unwrap()).unwrap();
    for place in (0..genuine.len()).step_by(11) {
        let mut edited = genuine.clone();
        edited[place] ^= 1;
        file["receipt"] = hex::encode(edited).into();
        folder.write("edited.json", &file.to_string());
        folder.run("verify --genesis genesis.json edited.json").fails(1, "proves nothing");
    }
}

#[test]
fn a_transfer_goes_round_its_validator_and_sends_nothing_without_a_quorum() {
    let Net { folder, processes } = &mut Net::start(OPENING);
    processes.pause(ValidatorId(1));
    folder.run("transfer --from 1 --to 2 --amount 1").done();
    processes.kill(ValidatorId(1));
    folder.run("transfer --from 1 --to 2 --amount 1").done();
    assert_eq!(folder.run("transfer --from 1 --to 2 --amount 1 --validator 1").exit, 3);

    processes.kill(ValidatorId(2));
    let sees_no_quorum =
        |validator| folder.run(&format!("status --validator {validator}")).json["voters"] == 2;
    folder.await_status(|_| sees_no_quorum(0) && sees_no_quorum(3));
    folder.run("transfer --from 1 --to 2 --amount 1 --timeout 2").fails(3, "no quorum");
    processes.start_all().unwrap();
    folder.await_status(|status| status["voters"] == 4);
    assert_eq!(balance(folder, 1), OPENING - 2);
}
