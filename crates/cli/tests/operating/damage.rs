//! Disks that rot under validators that are then all restarted.

use std::fs;

use serde_json::{Value, json};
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
pub fn replace_key(net: &mut Net, member: ValidatorId) {
    let key = net.processes.folder(member).join("validator.key");
    net.folder.run("keygen --out next.key").done();
    net.folder
        .run(&format!("validator rekey --member {member} --new-key next.key --checkpoint stored.json"))
        .done();
    net.processes.kill(member);
    fs::rename(&key, net.folder.path(format!("old-{member}.key"))).unwrap();
    fs::rename(net.folder.path("next.key"), key).unwrap();
    net.start_all();
    net.folder.await_status(|status| status["voters"] == status["validators"].as_array().unwrap().len());
}

fn rot(net: &Net, member: ValidatorId, reference: &str) {
    let segment = net.processes.folder(member).join("data/0000000002.log");
    let mut bytes = fs::read(&segment).unwrap();
    let place = bytes.windows(reference.len()).position(|bytes| bytes == reference.as_bytes()).unwrap();
    bytes[place] ^= 1;
    fs::write(segment, bytes).unwrap();
}

/// Validator 0 stands still, and proves the epochs of the new keys to its peers' links.
fn recover_from_a_standstill_before_new_keys(size: u16, are_new_machines: bool) {
    let net = &mut Net::of(size.into(), 100);
    let running = size - u16::from(are_new_machines);
    let kept = net.folder.run("transfer --from 0 --to 1 --amount 1 --validator 0").done()["height"].clone();
    net.folder.run("transfer --from 0 --to 1 --amount 2 --reference rotten --validator 0").done();
    (0..2).for_each(|member| replace_key(net, ValidatorId(member)));
    net.processes.kill_all();
    rot(net, ValidatorId(0), "rotten");
    (1..running).for_each(|n| fs::remove_dir_all(net.folder.path(format!("validator-{n}/data"))).unwrap());
    if are_new_machines {
        (1..running).for_each(|n| fs::remove_file(net.folder.path(format!("validator-{n}/epochs"))).unwrap());
    }
    (0..running).for_each(|its| net.processes.start_with(ValidatorId(its), &["--trust-backups"]).unwrap());
    if are_new_machines {
        let follows = |row: &Value| row["answered"] == true && row["state"] == "following";
        net.folder
            .await_status(|status| (0..running).all(|n| follows(&status["validators"][usize::from(n)])));
    } else {
        await_stall_from(&net.folder, &ALL, &kept);
    }
    let propose = "recover propose decision.json --accept-loss --next-account 100";
    net.folder.run(propose).fails(3, "in a standstill, and seal nothing: 0");
    let has_copied = |row: &Value| row["height"].as_u64() >= kept.as_u64();
    let rows = |status: &Value| status["validators"].as_array().unwrap()[..running.into()].to_vec();
    let status = net.folder.await_status(|status| rows(status).iter().all(|row| row["answered"] == true));
    assert!(rows(&status).iter().all(has_copied), "they are told to change keys before they have the chain");

    net.processes.kill(ValidatorId(1));
    let [key, new] = ["validator-1/validator.key", "new-1.key"].map(|name| net.folder.path(name));
    fs::rename(&key, &new).unwrap();
    fs::rename(net.folder.path("old-1.key"), &key).unwrap();
    net.processes.start(ValidatorId(1)).unwrap();
    net.folder.await_status(|_| net.folder.run(propose).exit == 0);
    (0..size).for_each(|n| {
        _ = net.folder.run(&format!("recover approve decision.json --accept-risk --member {n}")).done()
    });
    net.folder.run("recover submit decision.json --timeout 100").fails(3, "with their new keys: 1");
    net.processes.kill(ValidatorId(1));
    fs::rename(new, key).unwrap();
    net.processes.start(ValidatorId(1)).unwrap();
    net.folder.run("recover submit decision.json --timeout 100").done();
    assert_eq!(net.folder.run("balance 1").done()["balance"], 101);
}

#[test]
fn the_members_recover_from_a_standstill_that_lies_before_new_keys() {
    recover_from_a_standstill_before_new_keys(4, false);
}

/// The sixth validator stays away, so the new machines copy nothing unasked.
#[test]
fn new_machines_copy_from_a_standstill_before_they_go_back_to_old_keys() {
    recover_from_a_standstill_before_new_keys(6, true);
}

/// The only disk stands still between two switches, and before two new operator keys. It shows all their handoffs.
#[test]
fn a_recovery_from_a_standstill_names_what_lay_beyond_the_hole_and_takes_the_new_operator_keys() {
    let net = &mut Net::start(100);
    let folder = &net.folder;
    folder.run("switch now --to hotstuff --in-blocks 3").done();
    let kept = folder.run("transfer --from 0 --to 1 --amount 1 --validator 0").done()["height"].clone();
    folder.run("transfer --from 0 --to 1 --amount 2 --reference rotten --validator 0").done();
    folder.run("switch now --to pbft --in-blocks 3").done();
    for member in [3, 2] {
        let key = folder.run(&format!("keygen --out {member}.key")).done()["public_key"].clone();
        let (file, key) = (format!("{member}.json"), key.as_str().unwrap());
        folder.run(&format!("operator propose {file} --member {member} --public-key {key}")).done();
        approve(folder, &format!("operator approve {file}"));
        let epoch = number(&folder.await_status(|status| status["voters"] == 4)["epoch"]);
        folder.run(&format!("operator submit {file} --member 0")).done();
        folder.await_status(|status| number(&status["epoch"]) > epoch);
    }
    (0..2).for_each(|_| _ = folder.run("transfer --from 0 --to 1 --amount 3 --validator 0").done());
    net.processes.kill_all();
    rot(net, ValidatorId(0), "rotten");
    (1..4).for_each(|n| fs::remove_dir_all(folder.path(format!("validator-{n}/data"))).unwrap());
    net.processes.start_all().unwrap();
    await_stall_from(folder, &ALL, &kept);
    let undone = &folder.run("recover propose decision.json --accept-loss").done()["undone"];
    assert_eq!((&undone["protocol"], &undone["operator_keys"]), (&json!("hotstuff"), &json!([2, 3])));
    for signer in ["--member 0", "--key 2.key", "--key 3.key"] {
        folder.run(&format!("recover approve decision.json --accept-risk {signer}")).done();
    }
    folder.run("recover submit decision.json --timeout 100").done();
    assert_eq!(folder.run("balance 1").done()["balance"], 101);
}

/// The others have lost their disks. Validator 1 runs with a key that the only log lacks, and validator 2 has no link.
#[test]
fn propose_says_what_keeps_each_validator_from_copying_a_standstill() {
    let net = &mut Net::start(100);
    net.folder.run("transfer --from 0 --to 1 --amount 1 --validator 0").done();
    net.folder.run("transfer --from 0 --to 1 --amount 2 --reference rotten --validator 0").done();
    replace_key(net, ValidatorId(2));
    net.processes.kill_all();
    rot(net, ValidatorId(0), "rotten");
    (1..3).for_each(|n| fs::remove_dir_all(net.folder.path(format!("validator-{n}/data"))).unwrap());
    fs::rename(net.folder.path("validator-1/validator.key"), net.folder.path("old-1.key")).unwrap();
    net.folder.run("keygen --out validator-1/validator.key").done();
    cut_links(net, 2);
    (0..3).for_each(|validator| net.processes.start(ValidatorId(validator)).unwrap());
    net.folder.await_status(|status| (0..3).all(|n| status["validators"][n]["state"] == "following"));
    let propose = "recover propose decision.json --accept-loss --next-account 100";
    let refused = net.folder.run(&format!("{propose} --timeout 1"));
    refused.fails(3, "with the validator key that it had in epoch 2");
    refused.fails(3, "no link to it: 2. Mend their links to validator 0");
    assert_eq!((&refused.json["other_key"], &refused.json["cut_off"]), (&json!([1]), &json!([2])));

    net.processes.kill(ValidatorId(1));
    fs::rename(net.folder.path("old-1.key"), net.folder.path("validator-1/validator.key")).unwrap();
    net.processes.start(ValidatorId(1)).unwrap();
    net.folder.await_status(|status| {
        net.folder.run(&format!("{propose} --timeout 1"));
        status["validators"][1]["height"].as_u64() > Some(0)
    });
}

/// Validator 1 stands still at the draft, and has no link. It then fetches its block, and starts again within its process.
#[test]
fn a_draft_holds_although_a_validator_that_it_names_has_since_mended_its_disk() {
    let net = &mut Net::start(100);
    net.folder.run("transfer --from 0 --to 1 --amount 2 --reference rotten --validator 1").done();
    let paid = net.folder.run("transfer --from 0 --to 1 --amount 1 --validator 1").done();
    net.folder.run("transfer --from 0 --to 1 --amount 1 --validator 1").done();
    ALL.into_iter().for_each(|its| _ = net.folder.run(&format!("balance 1 --validator {its}")).done());
    net.processes.kill_all();
    rot(net, ValidatorId(1), "rotten");
    (2..4).for_each(|n| fs::remove_dir_all(net.folder.path(format!("validator-{n}/data"))).unwrap());
    let configs =
        ALL.map(|its| format!("validator-{its}/config.toml")).map(|path| (net.folder.read(&path), path));
    cut_links(net, 1);
    ALL.into_iter().for_each(|validator| net.processes.start(ValidatorId(validator)).unwrap());
    net.folder.await_status(|status| {
        let has_block = |its: usize| status["validators"][its]["height"].as_u64() >= paid["height"].as_u64();
        status["validators"][1]["state"] == "following" && [0, 2, 3].into_iter().all(has_block)
    });
    net.folder.await_status(|_| net.folder.run("recover propose decision.json --accept-loss").exit == 0);
    // That is more than clocks may differ by.
    std::thread::sleep(std::time::Duration::from_secs(2));
    configs.iter().for_each(|(text, path)| net.folder.write(path, text));
    net.folder.await_status(|status| {
        net.folder.read("validator-1/log").contains("starting again with")
            && status["validators"][1]["height"].as_u64() >= paid["height"].as_u64()
    });
    net.folder.run("recover show decision.json").done();
    approve(&net.folder, "recover approve decision.json");
    net.folder.run("recover submit decision.json").done();
    assert!(!net.folder.read("validator-1/log").contains("dated before"));
}

/// Whoever dials to or from `cut` reaches itself.
fn cut_links(net: &Net, cut: usize) {
    for validator in ALL.map(usize::from) {
        let path = format!("validator-{validator}/config.toml");
        let mut config: toml::Table = net.folder.read(&path).parse().unwrap();
        let peers = config["peers"].as_array_mut().unwrap();
        for peer in (0..peers.len()).filter(|peer| validator == cut || *peer == cut) {
            peers[peer] = peers[validator].clone();
        }
        net.folder.write(&path, &config.to_string());
    }
}
