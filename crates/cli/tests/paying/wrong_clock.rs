//! Deadlines and expiries go by the network's time, whatever the caller's clock says.

use std::time::Duration;

use serde_json::Value;
use switchyard_client::{Client, Error, Network, Options};
use switchyard_types::*;

use crate::calendar::{Calendar, DAY};
use crate::fixture::{Net, Ran};

const SIGN: &str = "account freeze 4 --member 0 --valid-hours 1 --sign-to order.json";

/// Runs a command whose clock is so many seconds ahead of the validators'.
fn run_off(calendar: &mut Calendar, seconds: i64, line: &str) -> Ran {
    let right = calendar.ahead;
    calendar.ahead = Duration::from_secs(right.as_secs().saturating_add_signed(seconds));
    let ran = calendar.run(line);
    calendar.ahead = right;
    ran
}

fn time(value: &Value) -> jiff::Timestamp {
    value.as_str().unwrap().parse().unwrap()
}

#[test]
fn a_callers_clock_decides_no_deadline() {
    let calendar = &mut Calendar::start(None);
    let placed =
        run_off(calendar, -25, "hold place --from 8 --to 9 --amount 5 --expires-in 20 --name goods").done();
    assert!(time(&placed["until"]).duration_since(time(&placed["time"])).as_secs() <= 20);
    calendar.run(SIGN).done();
    calendar.net.folder.write("deal.csv", "account,net\n1,-5\n2,5\n");
    for line in ["order send order.json", "deal make deal.json --from deal.csv --expires-in 600"] {
        run_off(calendar, DAY.as_secs() as i64, line).fails(3, "clock");
    }
    calendar.run("order send order.json").done();
}

#[test]
fn an_order_is_called_expired_only_once_no_copy_of_it_can_be_included() {
    let calendar = &mut Calendar::start(None);
    run_off(calendar, -3601, SIGN).done();
    calendar.run("order send order.json").fails(4, "can take effect until");
    calendar.pass(Duration::from_secs(600));
    calendar.run("order send order.json").fails(1, "Sign it again");
}

/// The validators' clocks are a day behind this process's, so they need an old chain.
#[test]
fn a_fast_clock_stores_no_signing_of_an_unnamed_payment() {
    let mut calendar = Calendar::of(Net::unpack_of("0.7.0", "settling"));
    for validator in (0..4).map(ValidatorId) {
        let config = calendar.net.processes.folder(validator).join("config.toml");
        let mut command = calendar.command(&format!("node --config {}", config.display()));
        command.env("CLOCK_AHEAD_SECONDS", format!("-{}", DAY.as_secs()));
        calendar.net.processes.start_as(validator, command).unwrap();
    }
    calendar.await_answer("balance 1", |ran| ran.exit == 0);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client =
            Client::new(Network::load(&calendar.net.folder.path("")).unwrap(), Options::default()).unwrap();
        let transfer = Transfer { from: AccountId(5), to: AccountId(6), amount: 1, reference: String::new() };
        let (keys, action) = (client.network().genesis.test.unwrap(), Action::Transfers(vec![transfer]));
        let paid =
            client.pay_unnamed(&keys, client.terms(), &action, &[], |_| panic!("it stores a signing")).await;
        assert!(matches!(&paid, Err(Error::Unavailable { detail }) if detail.contains("clock")), "{paid:?}");
    });
}
