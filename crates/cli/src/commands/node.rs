use std::path::PathBuf;

use switchyard_node::NodeError;

use crate::failure::Failure;
use crate::report::Report;

/// Run one validator
#[derive(clap::Args)]
pub struct Args {
    /// The validator's config.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Give your word that this disk is the validator's newest and was never restored from a backup. Under a
    /// crash-only protocol it stands in for the last missing peer's answer. A false word can fork the chain
    #[arg(long)]
    vouch: bool,
}

/// The validator starts its own threads and runtime.
pub fn run(args: Args) -> Result<Report, Failure> {
    switchyard_node::run(&args.config, args.vouch)?;
    Ok(Report::new("", serde_json::json!({ "stopped": true })))
}

impl From<NodeError> for Failure {
    fn from(error: NodeError) -> Self {
        // `deploy/switchyard.service` starts the validator again after status 1, and not after status 2.
        match error {
            _ if error.may_pass() => Self::refused("failed", error),
            NodeError::Halted(_) | NodeError::Forked { .. } => Self::input("halted", error),
            _ => Self::input("bad_config", error),
        }
    }
}
