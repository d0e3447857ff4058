//! The data of every release comes forward to the newest version, by the steps of `docs/operations/older-data.md`.

use switchyard_types::FormatVersion;

use crate::fixture::*;
use crate::given_up::ALL;
use crate::rolling::await_ready;
use crate::upgrade::assert_keeps_its_receipts;

/// Each sample has paid 1 from account 2 to account 3 under the name `first`.
fn comes_forward(mut net: Net, opens_in: FormatVersion) {
    net.start_all();
    let folder = &net.folder;
    let pay = |name: &str| folder.run(&format!("transfer --from 2 --to 3 --amount 1 --name {name}"));
    let balance = || number(&folder.run("balance 3").done()["balance"]);
    assert_eq!(pay("opened").done()["repeat"], false);
    assert_eq!(await_ready(folder, &ALL)["versions"]["active"], opens_in.0);
    let before = balance();

    if opens_in.next() < FormatVersion::NEWEST {
        let skipping = folder.run(&format!("upgrade propose motion.json --to {}", FormatVersion::NEWEST));
        skipping.fails(1, &format!("Activate version {} first", opens_in.next()));
    }
    for version in opens_in.next().0..=FormatVersion::NEWEST.0 {
        assert_eq!(
            folder.run(&format!("upgrade now --to {version} --timeout 120")).done()["version"],
            version
        );
        assert_eq!(pay(&format!("version-{version}")).done()["repeat"], false);
    }

    net.processes.kill_all();
    net.start_all();
    let folder = &net.folder;
    let pay = |name: &str| folder.run(&format!("transfer --from 2 --to 3 --amount 1 --name {name}"));
    assert_eq!(pay("opened").done()["repeat"], true);
    let first = pay("first").json;
    assert!(first["repeat"] == true || first["error"] == "used_before_upgrade", "{first}");
    let gained = number(&folder.run("balance 3").done()["balance"]) - before;
    assert_eq!(gained, u64::from(FormatVersion::NEWEST.0 - opens_in.0));
    assert_keeps_its_receipts(folder);
    assert_eq!(folder.run("audit").done()["valid"], true);
}

#[test]
fn from_0_3_0() {
    comes_forward(Net::unpack("pbft"), FormatVersion::V3);
}

#[test]
fn from_0_4_0() {
    comes_forward(Net::unpack_of("0.4.0", "jobs"), FormatVersion::V3);
}

#[test]
fn from_0_5_0() {
    comes_forward(Net::unpack_of("0.5.0", "jobs"), FormatVersion::V3);
}

#[test]
fn from_0_6_0() {
    comes_forward(Net::unpack_of("0.6.0", "jobs"), FormatVersion::V3);
}

#[test]
fn from_0_7_0() {
    comes_forward(Net::unpack_of("0.7.0", "settling"), FormatVersion::V3);
}

#[test]
fn from_0_8_0() {
    comes_forward(Net::unpack_of("0.8.0", "settling"), FormatVersion::V4);
}

#[test]
fn from_0_9_0() {
    comes_forward(Net::unpack_of("0.9.0", "banks"), FormatVersion::V5);
}
