//! Networks of releases 0.7.0 and 0.8.0, which `scripts/write-old-network.sh` made.

use crate::fixture::*;
use crate::upgrade::assert_keeps_its_receipts;

#[test]
fn a_network_of_0_7_0_opens_whole_and_goes_on() {
    assert_settlements_stand("0.7.0");
}

#[test]
fn a_network_of_0_8_0_opens_whole_and_goes_on() {
    assert_settlements_stand("0.8.0");
}

/// Made with `SETTLING=1`, and killed under load. Its blocks and snapshots have holds, deals, a new currency, a fence and a
/// member that joined and left. One hold and one deal were still open, and their deadlines have passed since.
fn assert_settlements_stand(release: &str) {
    let mut net = Net::unpack_of(release, "settling");
    net.start_all();
    let folder = &net.folder;
    folder.run("transfer --from 2 --to 3 --amount 1 --name new").done();
    assert_keeps_its_receipts(folder);
    assert_eq!(folder.run("transfer --from 2 --to 3 --amount 1 --name first").done()["repeat"], true);

    for (name, state) in [("accepted", "accepted"), ("rejected", "rejected"), ("open", "expired")] {
        let place = format!("hold place --from 10 --to 11 --amount 100 --expires-in 86400 --name {name}");
        assert_eq!(folder.run(&place).json["state"], state);
    }
    for (name, state) in [("settled", "settled"), ("open", "expired")] {
        assert_eq!(folder.run(&format!("deal show deal-{name}.json")).json["state"], state);
    }
    assert_eq!(folder.run("issue --to 101 --amount 500 --name funding --issuer 100").done()["repeat"], true);
    assert_eq!(folder.run("balance 101").done()["balance"], 500);
    assert!(folder.run("fence raise 14").done()["fence"].as_str().unwrap().parse::<u64>().unwrap() > 1);
    assert_eq!(folder.run("audit").done()["valid"], true);
}

/// Made with `HISTORY`. Release 0.6.0 began it. Under 0.7.0 a member joined and left, an operator's key was replaced,
/// and a recovery undid the payment `undone`.
#[test]
fn a_network_that_0_7_0_has_upgraded_changed_and_recovered_opens_whole_and_goes_on() {
    let mut net = Net::unpack_of("0.7.0", "history");
    net.start_all();
    let folder = &net.folder;
    let pay = |name: &str| folder.run(&format!("transfer --from 2 --to 3 --amount 1 --name {name}")).done();
    assert_eq!(pay("undone --receipt new.json")["repeat"], false);
    for name in ["first", "upgraded", "among-five", "kept", "last"] {
        assert_eq!(pay(name)["repeat"], true, "{name}");
    }
    assert_keeps_its_receipts(folder);
    for receipt in ["receipts/last", "new.json"] {
        folder
            .run(&format!("verify --genesis genesis.json --checkpoint old-checkpoint.json {receipt}"))
            .done();
    }
    assert_eq!(folder.run("audit").done()["valid"], true);
}

/// Made with `KEEP=1`. The blocks that a rollback gave up had the payment `undone`, a freeze and an account's new key.
#[test]
fn what_a_rollback_under_0_8_0_has_kept_is_still_in_force() {
    assert_kept_orders_stand("kept");
}

/// The other samples of that release come from earlier builds. This one was made with `KEEP=1` by the release itself.
#[test]
fn a_rollback_under_the_released_0_8_0_replays_and_suspends_nobody() {
    assert_kept_orders_stand("released");
}

fn assert_kept_orders_stand(sample: &str) {
    let mut net = Net::unpack_of("0.8.0", sample);
    net.start_all();
    let folder = &net.folder;
    let pay = |payer, name| folder.run(&format!("transfer --from {payer} --to 3 --amount 1 --name {name}"));
    assert_eq!([pay(2, "undone"), pay(2, "last")].map(|paid| paid.done()["repeat"] == true), [false, true]);
    assert_eq!(pay(20, "frozen").json["status"], "frozen");
    assert_eq!(pay(21, "old-key").json["error"], "unauthorised");
    assert_keeps_its_receipts(folder);
    assert_eq!(folder.run("audit").done()["valid"], true);
}
