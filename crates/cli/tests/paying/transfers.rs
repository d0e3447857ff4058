use serde_json::Value;
use switchyard_client::{Client, Network, Options};
use switchyard_types::*;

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
    let now = switchyard_client::now();
    let [young, old] = [now, Timestamp(now.0 - 3_600_000_000)].map(|time| SubmissionId::new(time, &[7; 10]));
    for trust in ["", "--unproved"] {
        let found = folder.run(&format!("outcome --from 1 --id {id} {trust}")).done();
        assert_eq!((&found["status"], &found["height"]), (&paid["status"], &paid["height"]));
        for (unsent, status, exit) in [(young, "pending", 4), (old, "expired", 1)] {
            let ran = folder.run(&format!("outcome --from 1 --id {unsent} {trust}"));
            assert!(ran.json["status"] == status && ran.exit == exit, "{ran:?}");
        }
        let read = folder.run(&format!("balance 1 {trust}")).done();
        assert!(read["balance"] == OPENING - 250 && read["proved"] == trust.is_empty(), "{read}");
    }
    // Its window has ended since the last block.
    let lapsed = Timestamp(now.0 - limits::ID_LATE_MAX.as_micros() as u64);
    let ran = folder.run(&format!("outcome --from 1 --id {}", SubmissionId::new(lapsed, &[7; 10])));
    assert_eq!(ran.json["status"], "expired");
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
    let mut unchecked = Vec::new();
    for place in (0..genuine.len()).step_by(11) {
        let mut edited = genuine.clone();
        edited[place] ^= 1;
        // An unknown variant may be a later release's, so such a receipt is neither believed nor called false.
        let is_newer =
            borsh::from_slice::<Receipt>(&edited).is_err_and(|error| NewerFormat::explains(&error));
        let (exit, words) = if is_newer { (4, "has not been checked") } else { (1, "proves nothing") };
        file["receipt"] = hex::encode(edited).into();
        folder.write("edited.json", &file.to_string());
        folder.run("verify --genesis genesis.json edited.json").fails(exit, words);
        unchecked.extend(is_newer.then_some(place));
    }
    assert!(unchecked.len() <= 3, "few bytes name a variant, and yet these are excused: {unchecked:?}");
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

#[test]
fn a_wrong_key_is_refused_for_good_by_the_first_call_after_its_minute() {
    let Net { folder, processes: _running } = &Net::start(OPENING);
    folder.run("transfer --from 0 --to 1 --amount 1").done();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&folder.path("")).unwrap(), Options::default()).unwrap();
        let key = client.network().genesis.test.unwrap().key(TestKey::Account(AccountId(1)));
        let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount: 1, reference: String::new() };
        let signed_at = Timestamp(switchyard_client::now().0 - limits::ID_LATE_MAX.as_micros() as u64);
        let id = SubmissionId::new(signed_at, &[1; 10]);
        let content =
            Content { id, terms: client.terms(), name: None, action: Action::Transfers(vec![transfer]) };
        std::thread::sleep(std::time::Duration::from_millis(10));
        let end = client.submit(&Submission::sign(client.network_id(), &key, content), None).await;
        assert!(matches!(end, Err(switchyard_client::Error::Refused { .. })), "{end:?}");
    });
}
