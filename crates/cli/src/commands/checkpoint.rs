use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::json;
use switchyard_client::{Client, Network, read_checkpoint};
use switchyard_types::{EpochChain, Handoff, Height};
use switchyard_user_io::checkpoint::{pinned, save};
use switchyard_user_io::{Destination, Failure, Report};
use tokio::time::{Instant, sleep};

use crate::options::NetOptions;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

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
    let is_believed_rollback =
        |its: &&Handoff| its.rollback().is_some() && epochs.pin_for(its.header.epoch).is_none();
    let rollbacks =
        Vec::from_iter(epochs.handoffs().iter().filter(is_believed_rollback).map(|its| its.header.height));
    for Height(rollback) in rollbacks {
        client
            .only_sealed_up_to(Height(rollback - 1))
            .await?
            .into_iter()
            .for_each(|header| epochs.pin_sealed(header));
    }
    switchyard_recovery::gather_proofs(&client, &mut epochs).await;
    save(epochs, destination)
}

/// Where a command that changes a member's key or seat stores the checkpoint. A rollback can undo only a change of which no trace
/// is left, so such a command succeeds only once its member holds one.
pub struct Trace {
    path: PathBuf,
    destination: Destination,
    patience: Duration,
}

impl Trace {
    /// The `path` is the user's choice, if there is one.
    pub fn reserve(path: Option<&Path>, net: &NetOptions) -> Result<Self, Failure> {
        let path = path.map_or_else(|| net.net.join(Network::CHECKPOINT_FILE), Path::to_owned);
        let destination = Destination::reserve_checkpoint(&path).inspect_err(|_| {
            note!("nothing was sent. The command stores a checkpoint, and --checkpoint names another place for it")
        })?;
        Ok(Self { path, destination, patience: net.timeout })
    }

    /// Waits for the end of the epoch of block `height`. A new validator key may stall the next epoch, so it asks only for
    /// handoffs, which need no quorum.
    pub async fn store(self, client: &Client, height: Height) -> Result<Report, Failure> {
        let deadline = Instant::now() + self.patience;
        let has_change = |epochs: &EpochChain| {
            epochs.handoffs().iter().any(|its| its.header.height >= height && !its.header.epoch_ending)
        };
        while !has_change(&client.epochs()) {
            if Instant::now() >= deadline {
                let message = format!(
                    "the order is final in block {height}, but its epoch has not ended, so no checkpoint holds the change \
                     yet. Once `switchyard status` shows it, run `switchyard checkpoint --out {}`",
                    self.path.display()
                );
                return Err(Failure::unknown("unknown", message).with("height", height));
            }
            let (hasty, next) =
                (client.with_timeout(POLL_INTERVAL * 10), client.epochs().current().epoch.next());
            if hasty.epoch(next).await.is_err() {
                sleep(POLL_INTERVAL).await;
            }
        }
        // Another command may have stored a later one meanwhile.
        let (proved, stored) = (client.epochs(), read_checkpoint(&self.path, &client.network().genesis).ok());
        let epochs = stored.filter(|its| its.has_era(proved.current().era())).unwrap_or(proved);
        let (text, json) = save(pinned(client, epochs), self.destination)?.into_parts();
        Ok(Report::new(text, json!({"checkpoint": json["checkpoint"], "fingerprint": json["fingerprint"]})))
    }
}
