//! Writing motions. None of this changes the network.

use std::path::PathBuf;

use switchyard_motions::{MotionFile, switch as prospects};
use switchyard_types::Motion;
use switchyard_user_io::{Failure, Report};

use super::Target;
use crate::options::NetOptions;

/// Write a motion to switch, for members to approve
#[derive(clap::Args)]
pub struct ProposeArgs {
    /// The file to write
    file: PathBuf,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    net: NetOptions,
}

/// Write a motion to cancel the pending switch. It is approved and submitted like any other
#[derive(clap::Args)]
pub struct CancelArgs {
    /// The file to write
    file: PathBuf,
    #[command(flatten)]
    net: NetOptions,
}

pub async fn propose(args: ProposeArgs) -> Result<Report, Failure> {
    let client = args.net.connect()?;
    let newest = client.latest_header().await?;
    let motion = Motion { number: newest.motions, switch: args.target.switch(newest.height), cancel: false };
    prospects::require_open(&client, &motion, &newest).await?;
    MotionFile::propose(&client, &newest, motion, &args.file).await
}

pub async fn cancel(args: CancelArgs) -> Result<Report, Failure> {
    let client = args.net.connect()?;
    let newest = client.latest_header().await?;
    let switch = newest
        .pending_switch
        .clone()
        .ok_or_else(|| Failure::refused("no_such_switch", "no switch is pending"))?;
    MotionFile::propose(&client, &newest, Motion { number: newest.motions, switch, cancel: true }, &args.file)
        .await
}
