use std::path::PathBuf;

use serde_json::json;
use switchyard_client::{certificate_fingerprint, check_address};
use switchyard_node::ports::Host;
use switchyard_types::{Contact, Digest, MemberOrder, Outcome};
use switchyard_user_io::{Failure, Report};

use crate::commands::order::OrderOptions;

/// Put your validator's addresses or your certificates on the chain, where every validator and client follows them. What
/// you leave out stays as it is
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("parts").required(true).multiple(true)))]
pub struct Args {
    /// Where peers reach your validator. Clients use the next port
    #[arg(long, value_name = "HOST:PORT", group = "parts")]
    address: Option<Host>,
    /// Where clients reach it, if that is elsewhere
    #[arg(long, value_name = "HOST:PORT", group = "parts")]
    api_address: Option<String>,
    /// All the certificates that your validator may show to clients. List the old and the new one during a renewal
    #[arg(long, value_name = "FILE", num_args = 0.., group = "parts")]
    api_certificates: Option<Vec<PathBuf>>,
    /// Those of all your own clients, which every validator then admits. Without a file, none is admitted this way
    #[arg(long, value_name = "FILE", num_args = 0.., group = "parts")]
    client_certificates: Option<Vec<PathBuf>>,
    #[command(flatten)]
    options: OrderOptions,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let fingerprints = |files: Option<Vec<PathBuf>>| {
        files.map(|files| files.iter().map(|file| certificate_fingerprint(file)).collect()).transpose()
    };
    let mut contact = args.address.as_ref().map(contact_at).unwrap_or_default();
    contact.update(Contact {
        peer: None,
        api: args.api_address,
        api_certificates: fingerprints(args.api_certificates)?,
        client_certificates: fingerprints(args.client_certificates)?,
    });
    if let Some(flaw) = contact.flaw() {
        return Err(Failure::input("usage", flaw));
    }
    if let Some(address) = &contact.api {
        check_address(address).map_err(|reason| {
            Failure::input("bad_address", format!("clients cannot use {address}: {reason}"))
        })?;
    }
    let withdrawn = withdrawn_by(&contact, &args.options).await?;
    let report = args.options.give(MemberOrder::PostContact(contact.into()), None).await?;
    if withdrawn.is_empty() || report.field("status") != Outcome::Settled.name() {
        return Ok(report);
    }
    let lines = withdrawn.iter().map(|its| format!("withdrawn: the certificate with the fingerprint {its}"));
    Ok(report.followed_by(Report::new(Vec::from_iter(lines).join("\n"), json!({ "withdrawn": withdrawn }))))
}

/// The member's posted certificates that the `new` lists leave out. Offline, nothing shows those.
async fn withdrawn_by(new: &Contact, options: &OrderOptions) -> Result<Vec<Digest>, Failure> {
    if options.is_offline() || new.api_certificates.is_none() && new.client_certificates.is_none() {
        return Ok(Vec::new());
    }
    let (client, member, _) = options.connect().await?;
    let old = client.roster().await?.contacts.get(&member).cloned().unwrap_or_default();
    let lists =
        [(old.api_certificates, &new.api_certificates), (old.client_certificates, &new.client_certificates)];
    let replaced = lists.into_iter().filter_map(|(old, new)| old.zip(new.as_ref()));
    Ok(replaced.flat_map(|(old, new)| old.into_iter().filter(|its| !new.contains(its))).collect())
}

pub fn contact_at(host: &Host) -> Contact {
    let addresses = host.addresses();
    Contact { peer: Some(addresses.peer), api: Some(addresses.api), ..Contact::default() }
}
