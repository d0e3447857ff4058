//! A payee that does what `credits` says ends up with the books of the canonical chain.

use serde_json::Value;

use crate::fixture::*;
use crate::given_up::{ALL, Doomed};

#[test]
fn a_run_that_meets_a_rollback_before_it_has_printed_sends_the_payee_back_to_its_start() {
    let mut doomed = Doomed::start();
    let until = number(&doomed.pay(500)["height"]) + 20;
    let credits = format!("credits --account 1 --until-height {until} --timeout 600 --from-height");
    let run = doomed.net.folder.spawn(&format!("{credits} 1"));
    doomed.pay_each(2..5);
    // If it has read nothing by then, it meets no rollback, and must be right all the same.
    std::thread::sleep(std::time::Duration::from_secs(1));
    doomed.recover(&ALL);
    while number(&doomed.run("transfer --from 2 --to 3 --amount 1").done()["height"]) < until {}
    let mut reply: Value = serde_json::from_slice(&run.wait_with_output().unwrap().stdout).unwrap();
    if reply["error"] == "given_up" {
        let (next, block) = (number(&reply["kept_height"]) + 1, reply["kept_block"].as_str().unwrap());
        reply = doomed.run(&format!("{credits} {next} --last-block {block}")).done();
    }
    let booked = reply["credits"].as_array().unwrap().iter().map(|credit| number(&credit["amount"]));
    assert_eq!(Vec::from_iter(booked), [1]);
}
