use serde_json::json;
use switchyard_types::ValidatorId;

use crate::fixture::*;

#[test]
fn a_stall_is_told_from_idleness_and_ends_when_a_validator_returns() {
    let Net { processes, folder } = &mut Net::start(10);
    let idle = folder.await_status(|status| status["state"] == "idle");
    assert_eq!((&idle["may_fail"], &idle["protocol"]), (&json!(1), &json!("pbft")));
    folder.run("status").done();

    processes.kill(ValidatorId(1));
    processes.pause(ValidatorId(3));
    let stalled = folder.await_status(|status| status["missing"] == json!([1, 3]));
    assert_eq!(stalled["state"], "stalled");
    assert!(stalled["explanation"].as_str().unwrap().contains("2 of 4 validators vote and it takes 3"));
    assert_eq!(folder.run("status").exit, 3);
    folder.run("status --validator 1").fails(3, "");

    processes.resume(ValidatorId(3));
    assert_eq!(folder.await_status(|status| status["state"] == "idle")["may_fail"], 0);
    folder.run("transfer --from 0 --to 1 --amount 1").done();
}

/// Each look comes after a transfer has settled, so nothing is waiting.
#[test]
fn a_network_that_has_just_settled_a_transfer_shows_its_rate_and_is_not_idle() {
    // Each look pays one unit, and nothing bounds how many come before a validator's next sample.
    let Net { folder, .. } = &Net::start(1_000_000);
    let status = folder.await_status(|status| {
        let has_rate = status["transfers_per_second"].as_u64() > Some(0);
        folder.run("transfer --from 0 --to 1 --amount 1").done();
        has_rate
    });
    assert_eq!(status["state"], "settling");
}

#[test]
fn validators_that_are_all_slow_to_reach_are_waited_for() {
    let Net { processes, folder } = &mut Net::of(1, 10);
    processes.pause(ValidatorId(0));
    let status = folder.spawn("status");
    std::thread::sleep(std::time::Duration::from_secs(3));
    processes.resume(ValidatorId(0));
    assert_eq!(Ran::of(status).json["validators"][0]["answered"], true);
}

#[test]
fn a_validator_that_has_just_died_does_not_count_towards_the_quorum() {
    for command in ["status", "status --validator 0"].repeat(2) {
        let Net { processes, folder } = &mut Net::start(10);
        processes.kill(ValidatorId(3));
        folder.await_status(|status| status["missing"] == json!([3]) && status["state"] == "idle");
        folder.run(command).done();
        processes.kill(ValidatorId(2));
        assert_eq!(folder.run(command).exit, 3);
    }
}
