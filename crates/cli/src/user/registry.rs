//! The orders that change the registry, in words, and why the ledger would refuse one.

use switchyard_client::Client;
use switchyard_types::*;

use crate::failure::Failure;
use crate::user::signing::require_seat;

/// Completes "member 3".
pub fn describe_registry_order(order: &RegistryOrder) -> String {
    match order {
        RegistryOrder::Move(approved) => {
            format!("submits the motion to {}", describe_registry_motion(&approved.motion))
        }
        RegistryOrder::Restrict { target, restriction: Restriction::NONE } => {
            format!("lifts the restriction of {target}")
        }
        RegistryOrder::Restrict { target, restriction } => format!("stops the {restriction} of {target}"),
    }
}

pub fn describe_registry_motion(motion: &RegistryMotion) -> String {
    match motion.change {
        RegistryChange::Overseer { member: Some(member) } => {
            format!("make member {member} the overseer, which can stop any account's payments")
        }
        RegistryChange::Overseer { member: None } => "leave the network without an overseer".into(),
    }
}

/// Says why the ledger would refuse the motion, before members spend time on it.
pub async fn require_open(client: &Client, motion: &RegistryMotion) -> Result<(), Failure> {
    let lapsed = |reason| Err(Failure::refused(Outcome::Lapsed.name(), reason));
    let newest = client.latest_header().await?;
    client.epoch(newest.epoch_after()).await?;
    if !client.has_reached(FormatVersion::V5) {
        return lapsed(
            "an overseer takes version 5 of the ledger. Activate it first, with `switchyard upgrade`",
        );
    }
    if motion.number != newest.motions {
        return lapsed("a motion has been carried since this one was written");
    }
    match motion.change {
        RegistryChange::Overseer { member: Some(member) } => require_seat(client, member).await.map(drop),
        RegistryChange::Overseer { member: None } => Ok(()),
    }
}

/// Says why the ledger would refuse an order of `member`, before its name is used up.
pub async fn require_fit(client: &Client, member: ValidatorId, order: &RegistryOrder) -> Result<(), Failure> {
    if let Some(motion) = order.motion() {
        return require_open(client, motion).await;
    }
    let reason = match client.registry().await?.oversight().overseer {
        Some(overseer) if overseer == member => return Ok(()),
        Some(overseer) => format!("only the overseer, member {overseer}, can give this order"),
        None => "the network has no overseer. Name one with `switchyard overseer propose`".into(),
    };
    Err(Failure::refused(Outcome::NotHeld.name(), reason))
}
