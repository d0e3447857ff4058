use std::path::{Path, PathBuf};

use serde_json::json;
use switchyard_client::{Client, checkpoint_text};
use switchyard_types::*;

use crate::failure::Failure;
use crate::options::NetOptions;
use crate::report::Report;
use crate::user::destination::Destination;

/// Save the validators' present keys, so that replaced keys, and those of a past raft epoch, prove nothing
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
    let (destination, client) = (Destination::reserve_checkpoint(&args.out)?, args.net.connect()?);
    let newest = client.latest_header().await?;
    client.epoch(newest.next_epoch.map_or(newest.epoch, |next| next.number)).await?;
    let mut epochs = pinned(&client, client.epochs());
    // Where keys have retired, every block needs its ancestry anyway.
    let is_believed_loss =
        |its: &&Handoff| its.loss().is_some() && epochs.pin_for(its.header.epoch).is_none();
    let losses =
        Vec::from_iter(epochs.handoffs().iter().filter(is_believed_loss).map(|its| its.header.height));
    for Height(loss) in losses {
        client
            .only_sealed_up_to(Height(loss - 1))
            .await?
            .into_iter()
            .for_each(|header| epochs.pin_sealed(header));
    }
    save(epochs, destination, &args.out)
}

/// Pins all of `epochs`, and the sealed blocks of the folder's checkpoint, which validators may since have pruned.
pub fn pinned(client: &Client, epochs: EpochChain) -> EpochChain {
    let mut epochs = epochs.pinned();
    let sealed = client.network().checkpoint.iter().flat_map(EpochChain::sealed);
    sealed.for_each(|header| epochs.pin_sealed(header.clone()));
    epochs
}

pub fn save(epochs: EpochChain, destination: Destination, path: &Path) -> Result<Report, Failure> {
    destination.write(&checkpoint_text(&epochs))?;
    let (first, fingerprint) = (epochs.trusted_from(), epochs.fingerprint());
    let text = format!(
        "wrote {}: with it, only blocks from epoch {first} on are believed, and none that a recovery gave up\n\
         fingerprint {fingerprint}\nCompare the fingerprint with another member's before you rely on it.\n",
        path.display()
    );
    Ok(Report::new(
        text,
        json!({"checkpoint": path.display().to_string(), "epoch": first, "fingerprint": fingerprint}),
    ))
}
