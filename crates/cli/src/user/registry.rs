//! The orders that change the registry, in words, and why the ledger would refuse one.

use switchyard_client::Client;
use switchyard_types::*;

use crate::commands::OrderOptions;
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
        RegistryOrder::Enrol { member, names } => {
            format!("enrols {} at member {member}", listed(names.all()))
        }
        RegistryOrder::Name { institution, names } => {
            format!("gives institution {institution} the names [{}]", listed(names.all()))
        }
        RegistryOrder::Adopt { institution, runs } => {
            let count: u32 = runs.iter().map(|(_, count)| count).sum();
            format!("makes {count} account(s) those of institution {institution}")
        }
        RegistryOrder::Post {
            institution,
            post: InstitutionPost { accounts, adapter, adapter_certificates, client_certificates },
        } => {
            let parts = [
                (!accounts.is_empty()).then(|| format!("the settlement account(s) {}", listed(accounts))),
                adapter.as_ref().map(|url| format!("the adapter {url}")),
                adapter_certificates.as_ref().map(|its| format!("{} certificate(s)", its.len())),
                client_certificates.as_ref().map(|its| format!("{} client certificate(s)", its.len())),
            ];
            format!("posts for institution {institution} {}", listed(parts.iter().flatten()))
        }
        RegistryOrder::OpenAccounts { institution, key, currency, count, .. } => {
            format!(
                "opens {count} account(s) for institution {institution} in currency {currency} under the key {key}"
            )
        }
    }
}

fn listed(items: impl IntoIterator<Item = impl ToString>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}

/// By its number, or else by one of its names.
pub fn find<'a>(registry: &'a Registry, name: &str) -> Result<(InstitutionId, &'a Institution), Failure> {
    let numbered = || name.parse().ok().and_then(|id| Some((id, registry.institution(id)?)));
    let unknown =
        || Failure::refused("not_found", format!("no institution has the name or the number {name:?}"));
    numbered().or_else(|| registry.named(name)).ok_or_else(unknown)
}

/// Offline, nothing says which institution has a BIC.
pub async fn number_of(options: &OrderOptions, name: &str) -> Result<InstitutionId, Failure> {
    match options.online()? {
        Some(client) => Ok(find(&*client.registry().await?, name)?.0),
        None => name.parse().map_err(|_| {
            Failure::input(
                "usage",
                "to sign offline, give the institution's number, which `institution list` shows",
            )
        }),
    }
}

pub fn describe_registry_motion(motion: &RegistryMotion) -> String {
    match motion.change {
        RegistryChange::Overseer { member: Some(member) } => {
            format!("make member {member} the overseer, which can stop any account's payments")
        }
        RegistryChange::Overseer { member: None } => "leave the network without an overseer".into(),
        RegistryChange::Sponsor { institution, member } => {
            format!(
                "make member {member} the sponsor of institution {institution}, which can re-key all its accounts"
            )
        }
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
