//! Why the ledger would refuse an order that changes the registry.

use switchyard_client::Client;
use switchyard_types::{
    FormatVersion, Institution, InstitutionId, Outcome, Registry, RegistryChange, RegistryMotion,
    RegistryOrder, ValidatorId,
};
use switchyard_user_io::Failure;

use crate::members::require_seat;

/// By its number, or else by one of its names.
pub fn find<'a>(registry: &'a Registry, name: &str) -> Result<(InstitutionId, &'a Institution), Failure> {
    let numbered = || name.parse().ok().and_then(|id| Some((id, registry.institution(id)?)));
    let unknown =
        || Failure::refused("not_found", format!("no institution has the name or the number {name:?}"));
    numbered().or_else(|| registry.named(name)).ok_or_else(unknown)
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
        RegistryChange::Sponsor { institution, member } => {
            match client.registry().await?.open_record(Some(institution)) {
                Some(_) => require_seat(client, member).await.map(drop),
                None => lapsed(
                    "only an open record changes its sponsor. The overseer can remove this one's names, and enrol the bank anew",
                ),
            }
        }
    }
}

/// Says why the ledger would refuse an order of `member`, before its name is used up.
pub async fn require_fit(client: &Client, member: ValidatorId, order: &RegistryOrder) -> Result<(), Failure> {
    let registry = client.registry().await?;
    let barred =
        |bar: Option<&str>| bar.map_or(Ok(()), |why| Err(Failure::refused(Outcome::Lapsed.name(), why)));
    match order {
        RegistryOrder::Move(approved) => require_open(client, &approved.motion).await,
        RegistryOrder::Restrict { .. } => require_overseer(&registry, member),
        RegistryOrder::Enrol { member: sponsor, names } => {
            require_overseer(&registry, member)?;
            require_seat(client, client.roster().await?.keeper(*sponsor).unwrap_or(*sponsor)).await?;
            barred(registry.bar_to_names(None, names, false))
        }
        RegistryOrder::Name { institution, names } => {
            require_overseer(&registry, member)?;
            barred(registry.bar_to_names(Some(*institution), names, false))
        }
        RegistryOrder::OpenAccounts { institution, .. } => {
            require_sponsor(client, &registry, member, *institution).await.map(drop)
        }
        RegistryOrder::Adopt { institution, .. } => {
            let record = require_sponsor(client, &registry, member, *institution).await?;
            barred(record.is_open().then_some(
                "an open record adopts no account. Open new ones with `account open --institution`",
            ))
        }
        RegistryOrder::Post { institution, post } => {
            let record = require_sponsor(client, &registry, member, *institution).await?;
            let url = post.adapter.as_ref().unwrap_or(&record.adapter);
            let certificates = post.adapter_certificates.as_ref().unwrap_or(&record.adapter_certificates);
            if !record.is_open() && (post.accounts.is_empty() || url.is_empty()) {
                return Err(Failure::input("usage", "the first post needs --accounts and --adapter"));
            }
            switchyard_adapter::check_posted_address(
                url,
                certificates,
                client.network().genesis.test.is_some(),
            )
            .map_err(|reason| Failure::input("bad_address", reason))?;
            barred(registry.bar_to_names(Some(*institution), &record.names, true))
        }
    }
}

fn require_overseer(registry: &Registry, member: ValidatorId) -> Result<(), Failure> {
    let reason = match registry.oversight().overseer {
        Some(overseer) if overseer == member => return Ok(()),
        Some(overseer) => format!("only the overseer, member {overseer}, can give this order"),
        None => "the network has no overseer. Name one with `switchyard overseer propose`".into(),
    };
    Err(Failure::refused(Outcome::NotHeld.name(), reason))
}

async fn require_sponsor<'a>(
    client: &Client,
    registry: &'a Registry,
    member: ValidatorId,
    institution: InstitutionId,
) -> Result<&'a Institution, Failure> {
    let (_, record) = find(registry, &institution.to_string())?;
    let reason = match client.roster().await?.keeper(record.sponsor) {
        Some(sponsor) if sponsor == member => return Ok(record),
        Some(sponsor) => format!("only the institution's sponsor, member {sponsor}, can give this order"),
        None => "the institution's sponsor has retired without a successor, whom a motion must name".into(),
    };
    Err(Failure::refused(Outcome::NotHeld.name(), reason))
}
