//! Every step of a switch at once.

use std::time::Duration;

use serde_json::json;
use switchyard_client::{Client, Error};
use switchyard_motions::switch as prospects;
use switchyard_types::{Epoch, Height, Motion, Outcome, Switch};
use switchyard_user_io::{Failure, Report};
use tokio::time::timeout;

use super::Target;
use crate::options::NetOptions;

/// How often the wait reports progress, and checks that the switch is still pending.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// How often a switch counted in blocks is set further out, when a busy chain passes it first.
const POSTPONEMENTS_MAX: usize = 3;

/// Test networks only: propose, approve and submit a switch, then wait for the new epoch
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    net: NetOptions,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let client = args.net.connect()?;
    client.network().genesis.test.ok_or(Error::NotTestNetwork)?;
    let switch = schedule(&client, &args.target).await?;
    note!("the switch to {} at height {} is ordered", switch.protocol, switch.height);
    let Epoch { config, first_height, .. } = timeout(args.net.timeout, wait(&client, &switch)).await.map_err(|_| {
        let message = format!(
            "the switch is ordered for height {}, but the chain is at {} after --timeout: `switchyard status` follows it",
            switch.height,
            client.height_seen()
        );
        Failure::unknown("unknown", message).with("height", switch.height)
    })??;
    let text = format!("epoch {} runs {} from height {first_height}", config.number, config.protocol);
    let json = json!({"height": first_height, "epoch": config.number, "protocol": config.protocol, "model": config.model});
    Ok(Report::new(text, json))
}

async fn schedule(client: &Client, target: &Target) -> Result<Switch, Failure> {
    let newest = client.latest_header().await?;
    let mut switch = target.switch(newest.height);
    prospects::require_open(
        client,
        &Motion { number: newest.motions, switch: switch.clone(), cancel: false },
        &newest,
    )
    .await?;
    prospects::require_support(client, &switch, &newest, false).await?;
    let mut postponements = 0;
    loop {
        match client.schedule_switch(switch.clone(), &newest).await {
            Err(Error::Rejected { outcome: Outcome::HeightPassed })
                if target.in_blocks.is_some() && postponements < POSTPONEMENTS_MAX =>
            {
                let reached = client.height_seen().0;
                switch = target.switch(Height(reached + (reached - newest.height.0)));
                postponements += 1;
            }
            result => return Ok(result.map(|_| switch)?),
        }
    }
}

async fn wait(client: &Client, switch: &Switch) -> Result<Epoch, Failure> {
    let cancelled = || Failure::refused("cancelled", "the switch was cancelled");
    let (mut height, mut pace) = (client.height_seen(), tokio::time::interval(PROGRESS_INTERVAL));
    loop {
        pace.tick().await;
        if let Ok(Ok(epoch)) = timeout(PROGRESS_INTERVAL, client.await_switch(switch)).await {
            // Validators answer a read of the latest state only once a quorum has entered the new epoch.
            let _ = client.with_timeout(PROGRESS_INTERVAL).latest_header().await;
            return epoch.ok_or_else(cancelled);
        }
        let Ok(newest) = client.with_timeout(PROGRESS_INTERVAL).latest_header().await else { continue };
        if newest.height.next() < switch.height && newest.pending_switch.as_ref() != Some(switch) {
            return Err(cancelled());
        }
        if newest.height > height {
            height = newest.height;
            note!("at height {height}");
        }
    }
}
