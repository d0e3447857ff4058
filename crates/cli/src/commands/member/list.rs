use serde_json::json;
use switchyard_types::{Contact, ValidatorId};
use switchyard_user_io::{Failure, Report};

use crate::options::NetOptions;

/// Show the members, present and retired, with the addresses and certificates that they have posted
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    net: NetOptions,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let client = args.net.connect()?;
    let (roster, epochs) = (client.roster().await?, client.epochs());
    let suspended = client.suspended_members().await?;
    let (committee, quorum) = (epochs.current().committee(), epochs.current().quorum());
    let (mut text, mut members) =
        (format!("{} members, of whom {quorum} are a quorum\n", committee.size()), Vec::new());
    for member in (0..committee.numbers() as u16).map(ValidatorId) {
        // A number that a rollback has retired has no name.
        let Some(name) = roster.name(&client.network().genesis.members, member) else { continue };
        let (contact, keeper) =
            (roster.contacts.get(&member).cloned().unwrap_or_default(), roster.keeper(member));
        let state = match keeper {
            _ if committee.has(member) => describe(&contact),
            Some(keeper) => format!(": retired, and member {keeper} cares for its accounts"),
            None => ": retired, and its accounts are frozen".into(),
        };
        let suspension = if suspended.contains(member) { " (SUSPENDED)" } else { "" };
        text += &format!("{member:>4}  {}{suspension}{state}\n", name.escape_debug());
        members.push(json!({
            "member": member, "name": name, "retired": !committee.has(member), "keeper": keeper, "contact": contact,
            "suspended": suspended.contains(member),
            "validator_key": epochs.current().keys[member.index()], "operator_key": epochs.operators()[member.index()],
        }));
    }
    Ok(Report::new(text, json!({ "size": committee.size(), "quorum": quorum, "members": members })))
}

fn describe(Contact { peer, api, api_certificates, client_certificates }: &Contact) -> String {
    let mut text = String::new();
    for (label, address) in [("peer address", peer), ("API address", api)] {
        text.extend(address.iter().map(|address| format!("\n      {label:<20}{address}")));
    }
    for (label, list) in [("API certificate", api_certificates), ("client certificate", client_certificates)]
    {
        text.extend(list.iter().flatten().map(|fingerprint| format!("\n      {label:<20}{fingerprint}")));
    }
    if text.is_empty() { ": it has posted nothing".into() } else { text }
}
