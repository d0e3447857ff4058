//! The commands of those who pay and govern, on real processes.

mod accounts;
mod adapter;
mod bad_disks;
#[allow(dead_code, reason = "the operators' tests use the rest")]
#[path = "../operating/banks.rs"]
mod banks;
mod calendar;
mod clocks;
mod conditions;
mod currencies;
mod cuts;
mod evidence;
mod files;
#[allow(dead_code, reason = "the operators' tests use the rest")]
#[path = "../operating/fixture.rs"]
mod fixture;
mod look_ups;
mod mixed;
mod names;
mod one_name;
mod output;
mod pruned;
mod raw_reruns;
mod repeats;
mod settling;
mod slow_signers;
mod statements;
mod strangers;
mod switching;
mod transfers;
mod witnesses;
mod wrong_clock;

use fixture::{Folder, number};

const OPENING: u64 = 1_000_000;

fn balance(folder: &Folder, account: u32) -> u64 {
    number(&folder.run(&format!("balance {account}")).done()["balance"])
}

/// Writes a new key file, and returns its public key.
fn new_key(folder: &Folder, file: &str) -> String {
    switchyard_client::key_file::generate(&folder.path(file)).unwrap().public_key().to_string()
}
