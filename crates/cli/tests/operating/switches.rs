//! Switches and new keys that could leave operators with a surprise.

use serde_json::{Value, json};
use switchyard_client::{Client, Network, Options};
use switchyard_harness::testnet::Spec;
use switchyard_types::*;

use crate::fixture::*;

/// A motion by a later release, for a protocol that this one lacks.
fn paxos_at(height: u64) -> Switch {
    Switch { protocol: "paxos".into(), model: FaultModel::Byzantine, height: Height(height) }
}

fn order_unchecked(folder: &Folder, switch: Switch) {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let client = Client::new(Network::load(&folder.path("")).unwrap(), Options::default()).unwrap();
        client.schedule_switch(switch, &client.latest_header().await.unwrap()).await.unwrap();
    });
}

#[test]
fn a_far_switch_makes_no_empty_blocks_and_waiting_for_it_times_out() {
    let Net { folder, processes: _running } = &Net::start(10);
    folder.run("switch propose far.json --to raft --at-height 1000000").done();
    folder.run("switch now --to raft --at-height 1000000 --timeout 3").fails(4, "after --timeout");
    let shown = folder.run("switch show far.json").done();
    assert_eq!((&shown["state"], &shown["expected_in_s"]), (&json!("pending"), &Value::Null));
    assert!(number(&shown["chain_height"]) < 5, "{shown}");
    folder.run("transfer --from 0 --to 1 --amount 1").done();
}

#[test]
fn status_shows_the_new_protocol_as_soon_as_a_switch_is_done() {
    let Net { folder, processes: _running } = &Net::start(10);
    for protocol in ["hotstuff", "pbft"].repeat(3) {
        folder.run(&format!("switch now --to {protocol} --in-blocks 2")).done();
        assert_eq!(folder.run("status").done()["protocol"], protocol);
    }
}

#[test]
fn a_protocol_that_validators_lack_is_named_before_and_after_the_submission() {
    let Net { folder, processes: _running } = &Net::start(10);
    folder.run("switch propose motion.json --to hotstuff --at-height 1000000").done();
    folder.write("motion.json", &folder.read("motion.json").replace("hotstuff", "paxos"));
    (0..3)
        .for_each(|member| drop(folder.run(&format!("switch approve motion.json --member {member}")).done()));
    folder.run("switch submit motion.json --leave-behind").fails(3, "their release lacks it: 0, 1, 2, 3");

    order_unchecked(folder, paxos_at(1_000_000));
    folder.run("transfer --from 0 --to 1 --amount 1").done();
    let warning = "this release lacks \"paxos\", and halts at height 1000000 unless it is upgraded";
    folder.await_status(|status| status["warnings"][warning] == json!([0, 1, 2, 3]));
}

#[test]
fn a_validator_that_lacks_the_protocol_halts_only_at_the_switch_and_says_why() {
    let Net { folder, processes } = &mut Net::of(1, 10);
    order_unchecked(folder, paxos_at(5));
    processes.kill(ValidatorId(0));
    let halted = folder.run("node --config validator-0/config.toml");
    halted.fails(2, "runs the protocol \"paxos\", which this version lacks");
}

#[test]
fn a_key_is_not_replaced_with_no_voter_to_spare_unless_it_is_that_of_one_that_is_down() {
    let Net { folder, processes } = &mut Net::start(10);
    processes.kill(ValidatorId(3));
    folder.await_status(|status| status["voters"] == 3);
    let rekey = |member: u16, options: &str| {
        folder.run(&format!("keygen --out {member}.key"));
        folder.run(&format!("validator rekey --member {member} --new-key {member}.key {options}"))
    };
    rekey(0, "").fails(3, "2 others vote, and it takes 3");
    rekey(3, "").done();
    rekey(0, "--accept-stall").done();
}

#[test]
fn a_key_is_not_replaced_while_too_few_would_see_it_before_a_pending_switch_out_of_raft() {
    let Net { folder, processes } = &mut Net::of(5, 10);
    folder.run("switch now --to raft --in-blocks 5").done();
    order_unchecked(folder, Switch { protocol: "pbft".into(), ..paxos_at(1_000_000) });
    folder.await_status(|status| status["voters"] == 5);
    processes.kill(ValidatorId(3));
    folder.await_status(|status| status["voters"] == 4);
    folder.run("keygen --out 4.key");
    let refused = folder.run("validator rekey --member 4 --new-key 4.key");
    refused.fails(
        3,
        "3 others vote, and it takes 4. Bring more back, or give --accept-stall once its old machine is off",
    );
}

#[test]
fn a_member_whose_own_order_came_second_gets_the_result_of_the_one_that_carried_the_motion() {
    let Net { folder, processes: _running } = &Net::start(10);
    folder.run("switch propose motion.json --to raft --at-height 1000000").done();
    (0..4).for_each(|member| _ = folder.run(&format!("switch approve motion.json --member {member}")).done());
    folder.run("switch submit motion.json --member 2 --sign-to late.json --valid-hours 1").done();
    let carried = folder.run("switch submit motion.json --member 1").done();
    // As if member 2 had made its checks just before.
    let late: Value = serde_json::from_str(&folder.read("late.json")).unwrap();
    let order = borsh::from_slice(&hex::decode(late["order"].as_str().unwrap()).unwrap()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(Network::load(&folder.path("")).unwrap(), Options::default()).unwrap();
        let key = client.network().genesis.test.unwrap().key(TestKey::Operator(ValidatorId(2)));
        let action = Action::Member { member: ValidatorId(2), order };
        let signed = client.sign(&key, Some(Name::of_job("ours", &action)), action);
        assert_eq!(client.submit(&signed, None).await.unwrap().outcomes(), [Outcome::Lapsed]);
    });
    assert_eq!(folder.run("switch submit motion.json --member 2 --name ours").done()["id"], carried["id"]);
}

#[test]
fn a_switch_out_of_raft_is_made_although_two_of_five_lose_their_disks_while_it_waits() {
    let mut net = Net::write(&Spec::local(5, 10, "raft", FaultModel::Crash).unwrap());
    net.start_all();
    let Net { folder, processes } = &mut net;
    let absent = [3, 4].map(ValidatorId);
    absent.into_iter().for_each(|validator| processes.kill(validator));
    order_unchecked(
        folder,
        Switch { protocol: "pbft".into(), model: FaultModel::Byzantine, height: Height(20) },
    );
    folder.await_status(|status| status["height"] == 18);
    for validator in absent {
        std::fs::remove_dir_all(folder.path(format!("validator-{validator}/data"))).unwrap();
        processes.start(validator).unwrap();
    }
    folder.await_status(|status| status["protocol"] == "pbft" && status["voters"] == 5);
    folder.run("transfer --from 0 --to 1 --amount 1").done();
}
