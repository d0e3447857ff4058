//! Deadlines and expiries go by the network's time, whatever the caller's clock says.

use std::time::Duration;

use serde_json::Value;
use switchyard_client::{Client, Error, Job, Network, Options};
use switchyard_types::*;

use crate::calendar::{Calendar, DAY, OPENING};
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

#[test]
fn a_validator_that_is_down_does_not_hide_that_the_clocks_differ() {
    let calendar = &mut Calendar::start(None);
    calendar.net.processes.kill(ValidatorId(3));
    // It is asked last in some runs only.
    for seconds in [-3600, 3600].repeat(8) {
        run_off(calendar, seconds, "hold place --from 8 --to 9 --amount 5 --expires-in 20").fails(3, "clock");
    }
}

/// After an outage of an hour, two of seven validators stay down, and two come back with the time at which they stopped.
#[test]
fn a_payer_is_told_that_the_network_waits_for_its_clocks() {
    let calendar = &mut Calendar::of(Net::of(7, OPENING));
    let place = "hold place --from 8 --to 9 --amount 5 --expires-in 900";
    calendar.run(place).done();
    calendar.net.processes.kill_all();
    for (validator, hours) in (0..).zip([0, 0, 1, 1, 1]) {
        calendar.ahead = hours * DAY / 24;
        calendar.start_one(ValidatorId(validator));
    }
    let names_the_clocks = |ran: &Ran| ran.json.to_string().contains("too few validators' clocks agree");
    for validator in 0..5 {
        calendar.await_answer(&format!("status --validator {validator}"), names_the_clocks);
    }
    // On a crowded machine, its last question may get no answer in time.
    calendar.await_answer(&format!("{place} --timeout 2"), |ran| {
        assert_eq!(ran.exit, 3, "{ran:?}");
        names_the_clocks(ran)
    });
}

/// After an outage of an hour, two of seven validators stay down, and three come back with the time at which they stopped.
#[test]
fn an_accept_is_busy_while_most_running_clocks_are_slow() {
    let calendar = &mut Calendar::of(Net::of(7, OPENING));
    let placed = calendar.run("hold place --from 8 --to 9 --amount 5 --expires-in 900").done();
    calendar.net.processes.kill_all();
    for (validator, hours) in (0..).zip([1, 1, 0, 0, 0]) {
        calendar.ahead = hours * DAY / 24;
        calendar.start_one(ValidatorId(validator));
    }
    calendar.await_answer("transfer --from 6 --to 7 --amount 1 --name rent", |ran| ran.exit == 0);
    let accept = calendar.run(&format!("hold accept {} --timeout 3", placed["hold"].as_str().unwrap()));
    assert!(accept.exit != 0 && accept.json.to_string().contains("clocks agree"), "{accept:?}");
    assert_eq!(calendar.balance(9), OPENING);
    let status = calendar.run("status").done();
    assert!(status["explanation"].as_str().unwrap().contains("clocks agree"), "{status}");
}

#[test]
fn status_calls_no_network_stalled_for_the_callers_clock() {
    let calendar = &mut Calendar::start(None);
    for seconds in [-3600, 3600] {
        let status = run_off(calendar, seconds, "status");
        assert!(status.exit == 3 && status.json["state"] == "clocks_differ", "{status:?}");
    }
}

/// A library dates its submissions by the newest block that it knows, if that is later than its clock.
#[test]
fn a_slow_machine_can_pay_after_a_recent_block_and_status_says_so() {
    let calendar = &Calendar::start(None);
    // This process's clock is many hours behind the validators'.
    calendar.run("transfer --from 6 --to 7 --amount 1").done();
    calendar.net.folder.with_client(async |client, keys| {
        client.latest_header().await.unwrap();
        client.pay(&*keys, &Job::new("rent", [transfer(8, 9, 1)])).await.unwrap();
    });
    assert_eq!(calendar.balance(9), OPENING + 1);
    let status = calendar.net.folder.run("status");
    assert_eq!(status.exit, 0, "status says {}", status.json["state"]);
    calendar.net.folder.run("transfer --from 8 --to 9 --amount 1").done();
}

/// The validators keep to the earliest time, which is the caller's, but make only empty blocks by it.
#[test]
fn status_fails_if_the_validators_clocks_are_so_far_apart_that_the_callers_transfers_wait() {
    let calendar = &mut Calendar::start(None);
    calendar.net.processes.kill_all();
    let right = calendar.ahead;
    for (validator, days) in (0..4).zip(0..) {
        calendar.ahead = right + days * DAY;
        calendar.start_one(ValidatorId(validator));
    }
    calendar.ahead = right;
    calendar.await_answer("status", |ran| ran.json["voters"] == 4);
    assert_ne!(calendar.run("transfer --from 8 --to 9 --amount 1 --timeout 2").exit, 0);
    let status = calendar.run("status");
    assert_eq!(status.exit, 3, "{}", status.json["explanation"]);
}

/// Sends the `line` from a machine whose clock is as fast as it may be.
fn try_early(calendar: &Calendar, line: Line) -> Outcome {
    calendar.run("transfer --from 6 --to 7 --amount 1").done();
    calendar.net.folder.with_client(async |client, keys| {
        let id =
            SubmissionId::new(client.latest_header().await.unwrap().time + limits::ID_EARLY_MAX, &[1; 10]);
        let signed = client.sign_with_id(id, client.terms(), &*keys, None, Action::Lines(vec![line])).await;
        client.submit(&signed.unwrap(), None).await.unwrap().outcomes()[0]
    })
}

fn transfer(from: u32, to: u32, amount: u64) -> Transfer {
    Transfer { from: AccountId(from), to: AccountId(to), amount, reference: String::new() }
}

#[test]
fn an_accept_from_a_slow_machine_follows_a_refused_one_from_a_fast_machine() {
    let calendar = &mut Calendar::start(None);
    let placed = calendar.run("hold place --from 8 --to 9 --amount 5 --expires-in 900").done();
    let hold = placed["hold"].as_str().unwrap().parse().unwrap();
    calendar.run("account freeze 9 --member 1").done();
    let accept = Line::new(Operation::Accept { hold, held: 5 }, transfer(8, 9, 5));
    assert_eq!(try_early(calendar, accept), Outcome::Frozen);
    calendar.run("account unfreeze 9 --member 1").done();
    assert_eq!(run_off(calendar, -10, &format!("hold accept {hold}")).done()["repeat"], false);
}

#[test]
fn a_join_follows_a_refused_one_from_a_fast_machine() {
    let (calendar, debt) = (&Calendar::start(None), OPENING + 1);
    let parties = [(1, -1), (2, 1)]
        .map(|(party, sign)| Party { account: AccountId(party), net: sign * i128::from(debt) });
    let until = switchyard_client::now() + calendar.ahead + DAY;
    let deal = Deal { nonce: [0; 16], until, parties: parties.into() };
    let join = Line::new(Operation::Join(deal.clone().into()), transfer(1, 1, debt));
    assert_eq!(try_early(calendar, join), Outcome::InsufficientFunds);
    calendar.run("transfer --from 3 --to 1 --amount 1").done();
    let joined = calendar
        .net
        .folder
        .with_client(async |client, keys| client.join_deal(&*keys, &deal, AccountId(1)).await);
    assert_eq!(joined.unwrap().outcome, Outcome::Held);
}
