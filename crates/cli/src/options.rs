//! Options that several commands share.
//!
//! Two options trust a single validator:
//!
//! - With `--unproved`, `balance` and `outcome` check no proof, and believe the validator of the account's member.
//! - With `--validator N`, a command checks every proof, but believes that validator in place of witnesses. It still needs
//!   witnesses for `expired`, and for results whose blocks that validator has pruned.

use std::path::PathBuf;
use std::time::Duration;

use switchyard_payment_files::money_file;
use switchyard_types::{AccountId, ValidatorId};
use switchyard_user_io::values;
use switchyard_user_io::values::seconds;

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

#[derive(clap::Args)]
pub struct IssuerOptions {
    /// The issuer's account, in which --name counts. It is needed once a motion has named the issuer, except on a test network
    #[arg(long, visible_alias = "from", value_name = "ACCOUNT", value_parser = values::account)]
    pub issuer: Option<AccountId>,
}

#[derive(clap::Args)]
pub struct ArchiveOption {
    /// Answer from this archive, which needs no validator: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "URL", conflicts_with_all = ["validator", "observer"])]
    pub archive: Option<String>,
}

/// What the user says about the file.
#[derive(clap::Args)]
pub struct Checks {
    /// A column of the file that is to have no effect, by its name or its number from 1. Repeat it for several
    #[arg(long = "ignore-column", value_name = "NAME")]
    ignored: Vec<String>,
    /// Do nothing unless the file has this many amounts
    #[arg(long, value_name = "N")]
    expect_count: Option<usize>,
    /// Do nothing unless the file's amounts add up to this, in minor units
    #[arg(long, value_name = "AMOUNT")]
    expect_total: Option<u128>,
}

impl From<&Checks> for money_file::Checks {
    fn from(&Checks { ref ignored, expect_count, expect_total }: &Checks) -> Self {
        Self { ignored: ignored.clone(), expect_count, expect_total, is_begun: false }
    }
}
