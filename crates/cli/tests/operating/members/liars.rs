//! Changes of members while one of them lies.

use std::path::Path;
use std::process::Command;

use switchyard_harness::testnet::Spec;
use switchyard_types::*;

use super::{admit, under_load, voters};
use crate::fixture::*;

/// The first leader lies through an admission and an honest member's retirement, and goes on lying after its own.
fn outlast(kind: &str, protocol: &str) {
    let mut net = Net::write(&Spec::local(5, 100, protocol, FaultModel::Byzantine).unwrap());
    let mut liar =
        Command::new(Path::new(env!("CARGO_BIN_EXE_switchyard")).with_file_name("switchyard-drill"));
    liar.args(["liar", "--kind", kind, "--from-height", "5", "--config"]);
    liar.arg(net.folder.path("validator-0/config.toml"));
    net.processes.start_as(ValidatorId(0), liar).expect("`cargo test --workspace` builds the liar's binary");
    (1..5).for_each(|validator| net.processes.start(ValidatorId(validator)).unwrap());
    net.folder.await_status(|status| voters(status).len() == 5);
    under_load(&mut net, |net| {
        net.folder.await_status(|status| status["height"].as_u64() > Some(10));
        admit(net, 5);
        for leaver in [1, 0] {
            net.folder.run(&format!("member now --retire {leaver} --successor 5 --timeout 120")).done();
        }
        let height = number(&net.folder.await_status(|status| voters(status) == [2, 3, 4, 5])["height"]);
        net.folder.await_status(|status| status["height"].as_u64() > Some(height + 10));
    });
}

#[test]
fn no_call_fails_while_members_change_around_an_equivocator() {
    outlast("equivocate", "pbft");
}

#[test]
fn no_call_fails_while_members_change_around_a_liar_that_combines_lawful_moves() {
    outlast("censor+junk+rejoin+parrot", "panel");
}
