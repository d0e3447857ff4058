//! Disks that rot under validators that are then all restarted.

use std::fs;

use switchyard_types::*;

use crate::fixture::*;
use crate::given_up::ALL;
use crate::recovery::{approve, await_stall_from};

/// Each start's replay ends before any key was replaced, so only its log can tell it who its peers now are.
#[test]
fn validators_with_new_keys_that_have_each_lost_another_old_block_mend_each_other() {
    let net = &mut Net::start(100);
    let everyone = || (0..4).map(ValidatorId);
    for member in everyone() {
        net.folder.run(&format!("transfer --from 0 --to 1 --amount 1 --reference rotten-{member}")).done();
    }
    everyone().for_each(|member| replace_key(net, member));
    everyone().for_each(|member| net.processes.kill(member));
    everyone().for_each(|member| rot(net, member, &format!("rotten-{member}")));
    net.start_all();
    net.folder.await_status(|status| status["voters"] == 4);
    net.folder.run("transfer --from 0 --to 1 --amount 1").done();
}

/// Returns once the member has its new key. The old one is left as `old-N.key`.
fn replace_key(net: &mut Net, member: ValidatorId) {
    let key = net.processes.folder(member).join("validator.key");
    net.folder.run("keygen --out next.key").done();
    net.folder.run(&format!("validator rekey --member {member} --new-key next.key")).done();
    net.processes.kill(member);
    fs::rename(&key, net.folder.path(format!("old-{member}.key"))).unwrap();
    fs::rename(net.folder.path("next.key"), key).unwrap();
    net.start_all();
    net.folder.await_status(|status| status["voters"] == 4);
}

fn rot(net: &Net, member: ValidatorId, reference: &str) {
    let segment = net.processes.folder(member).join("data/0000000002.log");
    let mut bytes = fs::read(&segment).unwrap();
    let place = bytes.windows(reference.len()).position(|bytes| bytes == reference.as_bytes()).unwrap();
    bytes[place] ^= 1;
    fs::write(segment, bytes).unwrap();
}

/// Validator 0 stands still, and proves the epochs of the new keys to its peers' links.
#[test]
fn the_members_recover_from_a_standstill_that_lies_before_new_keys() {
    let net = &mut Net::start(100);
    let kept = net.folder.run("transfer --from 0 --to 1 --amount 1 --validator 0").done()["height"].clone();
    net.folder.run("transfer --from 0 --to 1 --amount 2 --reference rotten --validator 0").done();
    (0..2).for_each(|member| replace_key(net, ValidatorId(member)));
    net.processes.kill_all();
    rot(net, ValidatorId(0), "rotten");
    (1..4).for_each(|n| fs::remove_dir_all(net.folder.path(format!("validator-{n}/data"))).unwrap());
    net.processes.start_all().unwrap();
    await_stall_from(&net.folder, &ALL, &kept);
    let propose = "recover propose decision.json --accept-loss --next-account 100";
    net.folder.run(propose).fails(3, "in a standstill, and seal nothing: 0");

    net.processes.kill(ValidatorId(1));
    fs::rename(net.folder.path("old-1.key"), net.folder.path("validator-1/validator.key")).unwrap();
    net.processes.start(ValidatorId(1)).unwrap();
    net.folder.await_status(|_| net.folder.run(propose).exit == 0);
    approve(&net.folder, "recover approve decision.json");
    net.folder.run("recover submit decision.json --timeout 100").done();
    assert_eq!(net.folder.run("balance 1").done()["balance"], 101);
}
