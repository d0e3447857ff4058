use serde_json::json;
use switchyard_types::ValidatorId;

use crate::fixture::*;

#[test]
fn a_chain_is_valid_across_switches_and_a_dead_validator_is_not_compared() {
    let Net { processes, folder } = &mut Net::start(10);
    assert_eq!(folder.run("audit").done()["height"], 0);
    for protocol in ["raft", "hotstuff"] {
        folder.run("transfer --from 0 --to 1 --amount 1").done();
        folder.run(&format!("switch now --to {protocol} --in-blocks 3")).done();
    }
    let height = folder.run("transfer --from 0 --to 1 --amount 1").done()["height"].clone();
    folder.await_status(|status| {
        status["validators"].as_array().unwrap().iter().all(|row| row["height"] == height)
    });
    processes.kill(ValidatorId(2));
    let audit = folder.run("audit").done();
    assert_eq!((&audit["height"], &audit["epochs"]), (&height, &json!(3)));
    assert_eq!((&audit["agreeing"], &audit["not_compared"]), (&json!([0, 1, 3]), &json!([2])));
    let Ran { exit, json } = folder.run("audit --validator 0");
    assert_eq!((exit, &json["valid"], &json["height"]), (0, &json!(true), &height), "{json}");
    assert_eq!(json["agreeing"], json!([0, 1, 3]));
}

/// The validators take their accounts' keys from a file. The audit derives them from the genesis.
#[test]
fn validators_that_agree_on_a_wrong_state_fail_the_audit() {
    let mut net = Net::start(10);
    net.processes.kill_all();
    let mut keys = std::fs::read(net.folder.path("account-keys.bin")).unwrap();
    keys.copy_within(..32, 32 * 50);
    std::fs::write(net.folder.path("account-keys.bin"), keys).unwrap();
    net.start_all();
    net.folder.run("transfer --from 0 --to 1 --amount 1").done();

    let Ran { exit, json } = net.folder.run("audit");
    assert_eq!((exit, &json["valid"]), (1, &json!(false)));
    assert!(json["problems"][0].as_str().unwrap().contains("other blocks, outcomes or roots"), "{json}");
}

#[test]
fn validators_that_hear_no_quorum_cannot_show_that_their_chain_is_whole() {
    let Net { processes, folder } = &mut Net::start(10);
    folder.run("transfer --from 0 --to 1 --amount 1").done();
    [2, 3].into_iter().for_each(|validator| processes.kill(ValidatorId(validator)));
    let Ran { exit, json } = folder.run("audit");
    assert_eq!((exit, &json["valid"]), (3, &json!(null)), "{json}");
}
