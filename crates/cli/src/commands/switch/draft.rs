//! Writing motions and signing them. None of this changes the network.

use std::path::{Path, PathBuf};

use serde_json::json;
use switchyard_client::{Client, Network, read_genesis};
use switchyard_types::*;

use super::{Target, approvals_needed, prospects};
use crate::failure::Failure;
use crate::options::NetOptions;
use crate::report::Report;
use crate::user::document::Document;
use crate::user::motion_file::MotionFile;
use crate::user::receipts::describe_motion;
use crate::user::signing::OperatorOptions;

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

/// Add a member's approval to a motion. Works offline
#[derive(clap::Args)]
pub struct ApproveArgs {
    file: PathBuf,
    #[command(flatten)]
    operator: OperatorOptions,
    /// The folder with the network's genesis.json
    #[arg(long, value_name = "DIR", env = "SWITCHYARD_NET")]
    net: PathBuf,
}

pub async fn propose(args: ProposeArgs) -> Result<Report, Failure> {
    let client = args.net.connect()?;
    let newest = client.latest_header().await?;
    let motion = Motion { number: newest.motions, switch: args.target.switch(newest.height), cancel: false };
    prospects::require_open(&client, &motion, &newest).await?;
    write_new(&client, motion, &args.file)
}

pub async fn cancel(args: CancelArgs) -> Result<Report, Failure> {
    let client = args.net.connect()?;
    let Header { motions, pending_switch, .. } = client.latest_header().await?;
    let switch = pending_switch.ok_or_else(|| Failure::refused("no_such_switch", "no switch is pending"))?;
    write_new(&client, Motion { number: motions, switch, cancel: true }, &args.file)
}

fn write_new(client: &Client, motion: Motion, path: &Path) -> Result<Report, Failure> {
    if path.exists() {
        return Err(Failure::file(path, "it exists, and may hold approvals: name a new file"));
    }
    let file = MotionFile { network: *client.network_id(), motion, approvals: Default::default() };
    file.write(path)?;
    Ok(report(format!("wrote {}: the motion to", path.display()), &file, &client.network().genesis))
}

pub fn approve(args: ApproveArgs) -> Result<Report, Failure> {
    let genesis = read_genesis(&args.net.join(Network::GENESIS_FILE))?;
    let mut file = MotionFile::load(&args.file, &genesis)?;
    let (member, key) = args.operator.operator(&genesis, None)?;
    file.approvals.insert(member, file.motion.approve(&file.network, &key));
    file.write(&args.file)?;
    Ok(report(format!("member {member} approves the motion to"), &file, &genesis))
}

fn report(opening: String, file: &MotionFile, genesis: &Genesis) -> Report {
    let (approvals, needed) = (file.approvals.len(), approvals_needed(genesis));
    let Motion { switch: Switch { protocol, model, height }, cancel, .. } = &file.motion;
    let text = format!(
        "{opening} {}\nit has {approvals} of the {needed} approvals that it needs",
        describe_motion(&file.motion)
    );
    let json = json!({
        "protocol": protocol, "model": model, "height": height, "cancel": cancel,
        "approvals": approvals, "approvals_needed": needed,
    });
    Report::new(text, json)
}
