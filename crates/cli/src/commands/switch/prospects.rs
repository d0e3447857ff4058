//! Whether a motion can pass as the chain stands, and when its switch would come.

use std::time::Duration;

use switchyard_client::{Client, Support};
use switchyard_types::*;

use crate::failure::Failure;

/// The pace at which an idle network makes blocks to reach a pending switch.
const IDLE_BLOCK_INTERVAL: Duration = Duration::from_millis(20);
const PACE_BLOCKS: u64 = 200;

/// The protocol that orders the block after `newest`.
pub async fn running(client: &Client, newest: &Header) -> Result<String, Failure> {
    Ok(match &newest.next_epoch {
        Some(next) => next.protocol.clone(),
        None => client.epochs().protocol_of(newest).to_owned(),
    })
}

/// Why the ledger would refuse `motion` in the block after `newest`.
pub fn obstacle(motion: &Motion, newest: &Header, running: &str) -> Option<(Outcome, String)> {
    let Motion { number, switch, cancel } = motion;
    Some(match &newest.pending_switch {
        _ if *number != newest.motions => (
            Outcome::Lapsed,
            "a switch has been scheduled, cancelled or made since this motion was written".into(),
        ),
        Some(pending) if *cancel && pending == switch => return None,
        _ if *cancel => (Outcome::NoSuchSwitch, "that switch is not pending".into()),
        Some(Switch { protocol, height, .. }) => (
            Outcome::SwitchPending,
            format!("a switch to {protocol} at height {height} is pending: cancel it first"),
        ),
        None if switch.protocol == running => {
            (Outcome::UnsuitableProtocol, format!("{running} is running already"))
        }
        None if switch.height <= newest.height.next() => (
            Outcome::HeightPassed,
            format!("height {} is too near: the chain is at {}", switch.height, newest.height),
        ),
        None => return None,
    })
}

pub async fn require_open(client: &Client, motion: &Motion, newest: &Header) -> Result<(), Failure> {
    match obstacle(motion, newest, &running(client, newest).await?) {
        Some((outcome, reason)) => Err(Failure::refused(outcome.name(), reason)),
        None => Ok(()),
    }
}

pub async fn require_support(client: &Client, switch: &Switch, newest: &Header) -> Result<(), Failure> {
    let support = client.support(switch, newest).await?;
    if support.is_enough() {
        return Ok(());
    }
    let message = format!(
        "the network would stall at the switch, so nothing was sent: {}",
        describe_support(client, switch, &support)
    );
    Err(Failure::not_now("not_enough_validators", message)
        .with("able", support.able.len())
        .with("needed", support.needed))
}

pub fn describe_support(client: &Client, switch: &Switch, Support { able, needed }: &Support) -> String {
    let unable = client.network().committee().validators().filter(|validator| !able.contains(*validator));
    let protocol = switch.protocol.escape_debug();
    format!(
        "{} validators are live and can run {protocol}, and it takes {needed}{}",
        able.len(),
        listed("not", unable)
    )
}

/// Such as " (not: 3, 7)", or nothing for no validators.
pub fn listed(label: &str, validators: impl Iterator<Item = ValidatorId>) -> String {
    let list = validators.map(|validator| validator.to_string()).collect::<Vec<_>>().join(", ");
    if list.is_empty() { list } else { format!(" ({label}: {list})") }
}

/// How long the chain takes to reach `height` once a switch is pending: at its recent pace, or at the idle
/// pace if that is faster and is not what it has just been doing.
pub async fn time_to(client: &Client, height: Height, newest: &Header) -> Duration {
    let earlier =
        client.block(Height(newest.height.0.saturating_sub(PACE_BLOCKS))).await.map(|read| read.block.header);
    let interval = match earlier {
        Ok(earlier) if earlier.height < newest.height => {
            let recent = (newest.time - earlier.time) / (newest.height.0 - earlier.height.0) as u32;
            if earlier.pending_switch.is_some() { recent } else { recent.min(IDLE_BLOCK_INTERVAL) }
        }
        _ => IDLE_BLOCK_INTERVAL,
    };
    interval.saturating_mul(height.0.saturating_sub(newest.height.0).try_into().unwrap_or(u32::MAX))
}
