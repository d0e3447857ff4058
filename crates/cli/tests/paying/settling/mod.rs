//! Holds, deals and currencies, as docs/guides/settling.md describes them.

mod answers;
mod currencies;
mod deals;
mod files;
mod holds;
mod library;
mod within_a_member;

use std::time::{Duration, Instant};

use serde_json::Value;
use switchyard_harness::testnet::Spec;
use switchyard_types::FaultModel;

use crate::OPENING;
use crate::fixture::{Net, PATIENCE, Ran, number};

/// Accounts 0 to 3 have euros, 4 to 7 dollars, 8 to 11 euros, and so on. Accounts 0 and 4 issue them.
struct Banks(Net);

impl Banks {
    fn start() -> Self {
        Self::in_version(switchyard_types::FormatVersion::NEWEST)
    }

    fn in_version(version: switchyard_types::FormatVersion) -> Self {
        let mut spec = Spec { version, ..Spec::local(4, 200, "pbft", FaultModel::Byzantine).unwrap() };
        (spec.test.opening_balance, spec.currencies) = (OPENING, vec![("EUR".into(), 2), ("USD".into(), 2)]);
        let mut net = Net::write(&spec);
        net.start_all();
        Self(net)
    }

    fn run(&self, line: &str) -> Ran {
        self.0.folder.run(line)
    }

    /// How much more than at first the account can spend, and what it has held.
    fn money(&self, account: u32) -> (i64, u64) {
        let read = self.run(&format!("balance {account}")).done();
        (number(&read["balance"]) as i64 - OPENING as i64, number(&read["held"]))
    }

    /// It only reads, so the network stays idle.
    fn await_release(&self, account: u32) {
        let deadline = Instant::now() + PATIENCE;
        while self.money(account).1 > 0 {
            assert!(Instant::now() < deadline, "the money of account {account} stays held");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn statement(&self, holder: &str) -> Value {
        self.run(&format!("statement {holder} --since 2020-01-01 --until now")).done()
    }

    /// The account's statement. Both kinds of feed must give the same rows, and `credits` just the credits among them.
    fn rows(&self, account: u32) -> Vec<String> {
        let statement = self.statement(&format!("--account {account}"));
        let brief = |rows: &Value| {
            Vec::from_iter(rows.as_array().unwrap().iter().map(|row| fields(row, "kind operation amount")))
        };
        let follow = format!(
            "credits --account {account} --from-height 1 --until-height {}",
            statement["closing_height"]
        );
        let feed = |options| brief(&self.run(&format!("{follow} {options}")).done()["credits"]);
        let rows = brief(&statement["rows"]);
        assert_eq!([&feed("--all"), &feed("--all --validator 1")], [&rows; 2]);
        assert!(feed("").iter().eq(rows.iter().filter(|row| row.starts_with("credit"))));
        rows
    }

    /// Checks the receipt offline, and returns its first line. Only one that has settled may pass unless more is said.
    fn verify(&self, receipt: &str, status: &str) -> Value {
        let verify = format!("verify --genesis genesis.json {receipt}");
        let plain = self.run(&verify);
        assert_eq!(
            (fields(&plain.json, "valid status"), plain.exit == 0),
            (format!("true {status}"), status == "settled")
        );
        self.run(&format!("{verify} --expect {status}")).done()["transfers"][0].take()
    }

    /// Every member's statement must add up too.
    fn audit(&self) -> Value {
        (0..4).for_each(|member| assert_eq!(self.statement(&format!("--member {member}"))["complete"], true));
        self.run("audit").done()
    }
}

/// The values of the fields with these `names`. Both stand between spaces.
fn fields(object: &Value, names: &str) -> String {
    let show = |name| object[name].as_str().map_or_else(|| object[name].to_string(), Into::into);
    names.split(' ').map(show).collect::<Vec<_>>().join(" ")
}

/// The exit status, and what the command says of a hold or a deal.
fn verdict(ran: Ran) -> String {
    format!("{} {}", ran.exit, fields(&ran.json, "status state repeat"))
}
