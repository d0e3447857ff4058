//! The overseer stops and restores payments, and a rollback waits for it.

use serde_json::json;
use switchyard_types::*;

use crate::fixture::*;
use crate::given_up::{ALL, Doomed};
use crate::suspension::{forget_orders, lose};

fn status_of(doomed: &Doomed, from: u32, to: u32) -> String {
    let paid = doomed.run(&format!("transfer --from {from} --to {to} --amount 1")).json;
    paid["status"].as_str().unwrap_or_else(|| panic!("{paid}")).into()
}

#[test]
fn an_upgraded_network_names_an_overseer_that_stops_and_restores_a_member() {
    let mut doomed = Doomed::of(Net::in_version(FormatVersion::V4, 4, 1000));
    doomed.run("overseer propose early.json --overseer 3").fails(1, "takes version 5");
    doomed.run("upgrade now --to 5 --timeout 120").done();
    doomed.run("overseer restrict --account 5").fails(1, "has no overseer");
    doomed.run("overseer propose motion.json --overseer 3").done();
    (0..3)
        .for_each(|member| _ = doomed.run(&format!("overseer approve motion.json --member {member}")).done());
    doomed.run("overseer submit motion.json").done();
    assert_eq!(doomed.run("overseer submit motion.json --member 2").done()["repeat"], true);

    doomed.run("overseer restrict --accounts-of 1 --only debits").done();
    doomed.run("overseer lift --accounts-of 1 --member 1").fails(1, "only the overseer, member 3");
    doomed.run("account unfreeze 5 --member 1").done();
    doomed.run("overseer lift --accounts-of 1 --member 3 --sign-to lift.json").done();
    doomed.net.processes.kill_all();
    doomed.net.start_all();
    doomed
        .run("transfer --from 5 --to 4 --amount 1")
        .fails(1, "the overseer has stopped the debits of account 5");
    assert_eq!(status_of(&doomed, 4, 5), "settled");
    let shown = doomed.run("overseer show").done();
    assert_eq!(shown["restrictions"], json!([{"member": 1, "debits": true, "credits": false}]));
    doomed.run("order send lift.json").done();
    assert_eq!(status_of(&doomed, 5, 4), "settled");
    doomed.run("audit").done();
}

/// The backups have no overseer. Lost blocks have named member 3, which has restricted account 5.
fn with_a_lost_restriction() -> Doomed {
    let doomed = Doomed::start();
    doomed.run("overseer now --overseer 3").done();
    doomed.run("overseer restrict --account 5").done();
    doomed
}

fn assert_waits_for_the_overseer(doomed: &Doomed) {
    (0..3).for_each(|member| _ = doomed.run(&format!("member resume --member {member}")).done());
    doomed
        .run("transfer --from 5 --to 4 --amount 1")
        .fails(1, "until member 3 runs `switchyard member resume`");
    assert_eq!(doomed.run("overseer show").done()["awaited"], true);
    doomed.run("overseer restrict --account 5").done();
    doomed.run("member resume --member 3").done();
    assert_eq!([status_of(doomed, 5, 4), status_of(doomed, 4, 6)], ["frozen", "settled"]);
    doomed.run("audit").done();
}

#[test]
fn a_rollback_keeps_the_overseer_and_nothing_settles_until_that_has_resumed() {
    let mut doomed = with_a_lost_restriction();
    crate::decisions::await_orders(&doomed.net.folder, 3);
    lose(&mut doomed);
    assert_waits_for_the_overseer(&doomed);
}

#[test]
fn the_members_name_an_overseer_that_no_validator_remembers() {
    let mut doomed = with_a_lost_restriction();
    forget_orders(&mut doomed);
    doomed.net.folder.resumes_members = false;
    doomed.recover_with(&ALL, "--overseer 3");
    assert_waits_for_the_overseer(&doomed);
}

#[test]
fn a_rollback_undoes_an_enrolment_and_a_fence_and_an_institution_waits_for_its_sponsor() {
    let mut doomed = Doomed::start();
    let enrol = |doomed: &Doomed, bic: &str, account: u32| {
        doomed.run(&format!("institution enrol --bics {bic} --sponsor {}", account % 4)).done();
        doomed
            .run(&format!("institution post {bic} --accounts {account} --adapter http://127.0.0.1:1"))
            .done()
    };
    doomed.run("overseer now --overseer 3").done();
    enrol(&doomed, "AAAADEFF", 5);
    let opened = doomed
        .run(&format!("account open --institution AAAADEFF --count 2 --public-key {}", test_key(&doomed)))
        .done();
    doomed.back_up(&opened["height"]);
    enrol(&doomed, "BBBBFRPP", 6);
    let fence = doomed.run("fence raise 5").done()["fence"].take();
    let fenced = format!("transfer --from 5 --to 4 --amount 1 --fence {}", fence.as_str().unwrap());
    doomed.await_height(&doomed.run(&fenced).done()["height"]);
    lose(&mut doomed);

    assert_eq!(doomed.run("institution list").done()["institutions"].as_array().unwrap().len(), 1);
    assert_eq!(doomed.run(&format!("balance {}", opened["last_account"])).done()["institution"], 1);
    enrol(&doomed, "BBBBFRPP", 6);
    [0, 2, 3].iter().for_each(|member| _ = doomed.run(&format!("member resume --member {member}")).done());
    assert_eq!([status_of(&doomed, 6, 4), status_of(&doomed, 5, 4)], ["settled", "paused"]);
    doomed.run("member resume --member 1").done();
    assert_eq!(doomed.run(&fenced).json["error"], "expired");
    doomed.run("overseer now --institution AAAADEFF --sponsor 2").done();
    assert_eq!(doomed.run("account freeze 5 --member 1").json["status"], "not_held");
    doomed.run("account freeze 5 --member 2").done();
    doomed.run("statement --member 1 --since 2020-01-01 --until now --out statement.csv").done();
    doomed.run("audit").done();
}

fn test_key(doomed: &Doomed) -> String {
    doomed.run("balance 9").done()["key"].as_str().unwrap().into()
}
