//! After a rollback, accounts wait for their members, and issuers for a quorum.

use std::fs;

use serde_json::{Value, json};
use switchyard_types::*;

use crate::fixture::*;
use crate::given_up::{ALL, Doomed};

/// Goes back to the backups, and leaves every member suspended.
pub fn lose(doomed: &mut Doomed) {
    doomed.net.folder.resumes_members = false;
    doomed.recover(&ALL);
}

pub fn forget_orders(doomed: &mut Doomed) {
    doomed.net.processes.kill_all();
    ALL.iter().for_each(|its| _ = fs::remove_file(doomed.net.folder.path(format!("validator-{its}/orders"))));
}

fn resume(doomed: &Doomed, members: &[u16]) {
    members.iter().for_each(|member| _ = doomed.run(&format!("member resume --member {member}")).done());
}

fn suspended(doomed: &Doomed) -> Value {
    doomed.net.folder.await_status(|status| status["suspended"].is_array())["suspended"].take()
}

/// The rollback has undone an `order` of member 0 on this `account`. Nothing that the others do lets the account pay before that
/// member has given the order again.
#[track_caller]
pub fn assert_waits_for_its_member(doomed: &Doomed, account: u32, order: &str) {
    let pay = || doomed.run(&format!("transfer --from {account} --to 1 --amount 1")).json;
    resume(doomed, &[1, 2, 3]);
    assert_eq!(pay()["status"], "paused");
    doomed.run(&format!("{order} --member 0")).done();
    resume(doomed, &[0]);
    let refused = pay();
    assert!(refused["status"] == "frozen" || refused["error"] == "unauthorised", "{refused}");
    doomed.run("transfer --from 20 --to 1 --amount 1").done();
}

#[test]
fn each_members_accounts_wait_for_that_member_and_the_commands_say_so() {
    let mut doomed = Doomed::start();
    assert_eq!(doomed.run("member resume --member 1").done()["repeat"], true);
    doomed.run("member resume --member 1 --sign-to early.json").done();
    doomed.await_height(&doomed.pay(2)["height"]);
    lose(&mut doomed);
    doomed.run("order send early.json").fails(1, "another generation");
    resume(&doomed, &[0]);
    assert_eq!(suspended(&doomed), json!([1, 2, 3]));
    let listed = doomed.run("member list").done();
    assert_eq!([0, 1].map(|member| listed["members"][member]["suspended"].clone()), [false, true]);

    let named = "transfer --from 5 --to 4 --amount 7 --name rent";
    doomed
        .run("transfer --from 5 --to 4 --amount 7")
        .fails(1, "until member 1 runs `switchyard member resume`");
    doomed.run(named).fails(4, "switchyard member resume");
    doomed.net.folder.write("list.csv", "from,to,amount\n5,20,3\n4,20,2\n");
    let list = "submit list.csv --name wages --results list.out";
    doomed.run(list).fails(3, "account 5 has been suspended since a rollback, until member 1");
    doomed.net.folder.write("early.csv", "from,to,amount\n5,20,4\n4,20,4\n");
    doomed.run("submit early.csv --name wages --results early.out").fails(3, "has sent no payment");
    doomed.run("transfer --from 4 --to 5 --amount 1").done();

    doomed.run("checkpoint --out checkpoint.json").done();
    doomed.run("member resume --member 1 --sign-to resume.json").done();
    doomed.net.processes.kill_all();
    doomed.net.start_all();
    assert_eq!(suspended(&doomed), json!([1, 2, 3]));
    doomed.run("order send resume.json").done();
    assert_eq!(
        (doomed.run(named).done()["repeat"].take(), doomed.run(list).done()["repeats"].take()),
        (json!(false), json!(0))
    );
    assert_eq!(doomed.run("balance 5").done()["balance"], 1000 + 1 - 7 - 3);
    assert_eq!(doomed.run("balance 4").done()["balance"], 1000 - 1 + 7 - 2);
    doomed.run("audit").done();
}

#[test]
fn a_backup_of_version_4_with_an_earlier_rollback_is_suspended_only_by_a_rollback_of_version_5() {
    let mut doomed = Doomed::of(Net::in_version(FormatVersion::V4, 4, 1000));
    doomed.await_height(&doomed.pay(5)["height"]);
    doomed.net.folder.resumes_members = false;
    doomed.recover_in_the_old_version();
    doomed.back_up(&doomed.pay(2)["height"]);
    doomed.run("upgrade now --to 5 --timeout 120").done();
    doomed.await_height(&doomed.pay(3)["height"]);
    assert_eq!(suspended(&doomed), json!([]));
    lose(&mut doomed);
    assert_eq!(suspended(&doomed), json!(ALL));
    let status = doomed.run("status");
    assert_eq!((status.exit, &status.json["state"]), (3, &json!("suspended")));
    assert_eq!(doomed.run("transfer --from 0 --to 1 --amount 1").json["status"], "paused");
    resume(&doomed, &[0]);
    doomed.pay(4);
}

/// The backups have an issuer at member 0, which a lost motion has replaced. Returns how the old one would issue.
fn replace_the_issuer() -> (Doomed, impl Fn(&Doomed, &str) -> Ran) {
    let mut doomed = Doomed::start();
    let old = doomed.run("currency now --code EUR --issuer 0 --existing-money").done()["account"].take();
    let issue = move |doomed: &Doomed, name: &str| {
        doomed.run(&format!("issue --issuer {old} --to 1 --amount 5 --name {name}"))
    };
    doomed.back_up(&issue(&doomed, "monday").done()["height"]);
    doomed.run("currency now --code EUR --issuer 1").done();
    assert_eq!(issue(&doomed, "tuesday").json["status"], "not_issuer");
    (doomed, issue)
}

#[test]
fn a_rollback_does_not_bring_back_a_replaced_issuer() {
    let (mut doomed, issue) = replace_the_issuer();
    crate::decisions::await_orders(&doomed.net.folder, 3);
    doomed.recover(&ALL);
    assert_eq!(issue(&doomed, "wednesday").json["status"], "not_issuer");
    doomed.run("currency resume EUR").fails(1, "has no issuer");
    let new = doomed.run("currency now --code EUR --issuer 1").done()["account"].take();
    doomed.run(&format!("issue --issuer {new} --to 1 --amount 5 --name monday")).fails(1, "was the issuer");
    doomed.run("currency resume EUR").done();
    doomed.pay(2);
}

#[test]
fn a_replaced_issuer_that_no_validator_remembers_waits_for_the_members_that_replaced_it() {
    let (mut doomed, issue) = replace_the_issuer();
    forget_orders(&mut doomed);
    lose(&mut doomed);
    resume(&doomed, &[0, 3]);
    issue(&doomed, "wednesday").fails(4, "member resume");
    assert_ne!(doomed.run("currency resume EUR").exit, 0);
    doomed.run("currency now --code EUR --issuer 1").done();
    resume(&doomed, &[1, 2]);
    assert_eq!(issue(&doomed, "wednesday").json["status"], "not_issuer");
}
