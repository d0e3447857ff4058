use std::path::PathBuf;

use serde_json::json;
use switchyard_client::checkpoint_text;
use switchyard_types::*;

use crate::failure::Failure;
use crate::options::NetOptions;
use crate::report::Report;
use crate::user::destination::Destination;

/// Save the validators' present keys, so that keys which have been replaced, and an old pilot's, prove nothing
#[derive(clap::Args)]
pub struct Args {
    /// Commands and clients use it once it is checkpoint.json in their --net folder, and `verify` takes it as
    /// --checkpoint
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    net: NetOptions,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let (destination, client) = (Destination::reserve(&args.out)?, args.net.connect()?);
    let newest = client.latest_header().await?;
    client.epoch(newest.next_epoch.map_or(newest.epoch, |next| next.number)).await?;
    let epochs = client.epochs();
    destination.write(&checkpoint_text(&epochs))?;
    let Epoch { id, config, .. } = epochs.current();
    let Era { first, id: fingerprint } = config.era.unwrap_or(Era { first: config.number, id: *id });
    let text = format!(
        "wrote {}: with it, only blocks from epoch {first} on are believed\nfingerprint {fingerprint}\n\
         Compare the fingerprint with another member's before you rely on it.\n",
        args.out.display()
    );
    Ok(Report::new(text, json!({"epoch": first, "fingerprint": fingerprint})))
}
