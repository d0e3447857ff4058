//! Options that several commands share.
//!
//! Two options trust a single validator:
//!
//! - With `--unproved`, `balance` and `outcome` check no proof, and believe the validator of the account's member.
//! - With `--validator N`, a command checks every proof, but believes that validator in place of witnesses. It still needs
//!   witnesses for `expired`, and for results whose blocks that validator has pruned.

use std::path::PathBuf;
use std::time::Duration;

use switchyard_types::ValidatorId;

/// For every command that talks to a network.
#[derive(clap::Args, Clone)]
pub struct NetOptions {
    /// The folder with the network's genesis.json and network.toml
    #[arg(long, value_name = "DIR", env = "SWITCHYARD_NET")]
    pub net: PathBuf,
    /// Ask only this validator, instead of picking one and failing over
    #[arg(long, value_name = "N")]
    pub validator: Option<ValidatorId>,
    /// Send every read through this observer, and only payments to validators. Repeat it to fail over
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "validator")]
    pub observer: Vec<String>,
    /// Act for the institution with this BIC, and see only its accounts and lines. A certificate from its record needs this
    #[arg(long, value_name = "BIC", env = "SWITCHYARD_INSTITUTION")]
    pub as_institution: Option<String>,
    /// How long to wait for an answer
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds)]
    pub timeout: Duration,
}

/// The longest span that an option takes: far enough from overflow to add to any clock.
const SECONDS_MAX: f64 = 1e7;

/// Reads a span such as `30` or `0.5`.
pub fn seconds(text: &str) -> Result<Duration, String> {
    match text.parse() {
        Ok(seconds @ 0.0..=SECONDS_MAX) => Ok(Duration::from_secs_f64(seconds)),
        _ => Err(format!("expected a number of seconds from 0 to {SECONDS_MAX}")),
    }
}
