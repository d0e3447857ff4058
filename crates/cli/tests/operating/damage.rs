//! Disks that rot under validators that are then all restarted.

use std::fs;

use switchyard_types::*;

use crate::fixture::*;

/// Each start's replay ends before any key was replaced, so only its log can tell it who its peers now are.
#[test]
fn validators_with_new_keys_that_have_each_lost_another_old_block_mend_each_other() {
    let net = &mut Net::start(100);
    let everyone = || (0..4).map(ValidatorId);
    for member in everyone() {
        net.folder.run(&format!("transfer --from 0 --to 1 --amount 1 --reference rotten-{member}")).done();
    }
    for member in everyone() {
        net.folder.run("keygen --out next.key").done();
        net.folder.run(&format!("validator rekey --member {member} --new-key next.key")).done();
        net.processes.kill(member);
        fs::rename(net.folder.path("next.key"), net.processes.folder(member).join("validator.key")).unwrap();
        net.start_all();
        net.folder.await_status(|status| status["voters"] == 4);
    }
    everyone().for_each(|member| net.processes.kill(member));
    for member in everyone() {
        let segment = net.processes.folder(member).join("data/0000000002.log");
        let (mut bytes, reference) = (fs::read(&segment).unwrap(), format!("rotten-{member}"));
        let place = bytes.windows(reference.len()).position(|bytes| bytes == reference.as_bytes()).unwrap();
        bytes[place] ^= 1;
        fs::write(segment, bytes).unwrap();
    }
    net.start_all();
    net.folder.await_status(|status| status["voters"] == 4);
    net.folder.run("transfer --from 0 --to 1 --amount 1").done();
}
