//! The command `validator promote`. Each step can be repeated, so a run that was cut short is simply run again.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;
use switchyard_client::{
    Client, Credentials, Network, Placement, certificate_fingerprint, create_folder, key_file, read_genesis,
    write_file,
};
use switchyard_node::ports::Host;
use switchyard_types::{Contact, FaultModel, MemberOrder, NetworkId, Outcome, SecretKey, ValidatorId};
use switchyard_user_io::{Failure, Report};

use super::init::{CLIENT_FOLDER, ListenOptions, own_tls_files, write_credentials};
use super::member::newcomer::{KEY_FILE, copy_public_files, lock_observer, require_no_validator, set_up};
use super::member::post::contact_at;
use super::order::{OrderOptions, Risks};
use crate::options::NetOptions;
use crate::user::signing::OperatorOptions;

/// It is in the folder while a promotion is under way, and tells the key that this command has made from any other.
const MARKER_FILE: &str = "promoting";

#[derive(clap::Args)]
pub struct Args {
    /// The folder of the stopped observer, whose data the validator takes over
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    /// A new folder for the validator, on the same disk
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Where peers will reach the validator. Clients use the next port
    #[arg(long, value_name = "HOST:PORT")]
    address: Host,
    /// Give your word that the old machine is off and stays off. A crash-only protocol needs it, since a false word can fork the chain
    #[arg(long)]
    old_machine_is_off: bool,
    #[command(flatten)]
    listen: ListenOptions,
    #[command(flatten)]
    operator: OperatorOptions,
    #[command(flatten)]
    net: NetOptions,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let Args { from, dir, address, operator, net, .. } = &args;
    require_no_validator(dir)?;
    let client = net.connect()?;
    let observer = lock_observer(from)?;
    require_data(from, dir, client.network_id())?;
    let (member, _) = operator.current_operator(&client, None).await?;
    // The client's folder may know nothing of a switch.
    client.roster().await?;
    if client.epochs().current().model == FaultModel::Crash && !args.old_machine_is_off {
        let message = "under a crash-only protocol, the old validator must be off: make sure, and give --old-machine-is-off";
        return Err(Failure::input("usage", message));
    }
    let key = new_key(dir)?;
    let clients = dir.join(CLIENT_FOLDER);
    copy_public_files(&net.net, client.network(), &clients)?;
    let (contact, remarks) = new_contact(&client, member, dir, address).await?;
    let give = async |step: &str, order: MemberOrder| {
        let name = format!("promote-{step}-{:.16}", key.public_key().to_string());
        let options = OrderOptions::named(name, operator.clone(), net.clone());
        let report = options.give_made(|_, _| order, |_| None, Risks::default()).await?;
        let status = report.field("status").as_str().unwrap_or_default().to_owned();
        let refusal = format!("the new {step} was refused as {status}. Run this again with another --dir");
        (status == Outcome::Settled.name())
            .then_some(report)
            .ok_or_else(|| Failure::refused("refused", refusal))
    };
    let rekey = MemberOrder::rekey_validator(client.network_id(), member, &key);
    let rekeyed = give("key", rekey.twin().unwrap_or(rekey)).await?;
    if rekeyed.field("checkpoint").is_null() {
        return Err(Failure::unknown(
            "unknown",
            "no checkpoint holds the new key yet: run the same command again",
        ));
    }
    // The order has a name, so a later run gets its first receipt, whatever has happened since.
    client.roster().await?;
    if client.epochs().current().key_of(member) != Ok(&key.public_key()) {
        let message = "the member has had another key since this promotion began. If you still want it, use another --dir";
        return Err(Failure::refused("refused", message));
    }
    give("address", MemberOrder::PostContact(contact.into())).await?;

    let client = net.connect()?;
    client.roster().await?;
    copy_public_files(&net.net, client.network(), &clients)?;
    drop(observer);
    let ready = set_up(&client, member, address, dir, Some(from), &args.listen).await?;
    fs::remove_file(dir.join(MARKER_FILE)).ok();
    let text = format!("the old key counts no more, and {} holds that\n{remarks}", Network::CHECKPOINT_FILE);
    let fields = json!({ "key": key.public_key(), "checkpoint": rekeyed.field("checkpoint"), "fingerprint": rekeyed.field("fingerprint") });
    Ok(Report::new(text, fields).followed_by(ready))
}

/// A run that was cut short may have moved it already.
fn require_data(observer: &Path, folder: &Path, network: &NetworkId) -> Result<(), Failure> {
    let (genesis, has_moved) = (
        observer.join(Network::GENESIS_FILE),
        folder.join(MARKER_FILE).exists() && folder.join("data").exists(),
    );
    if !observer.join("data").is_dir() && !has_moved {
        return Err(Failure::file(observer, "it holds no observer's data"));
    }
    if genesis.exists() && read_genesis(&genesis)?.id() != *network {
        return Err(Failure::file(observer, "its observer follows another network"));
    }
    Ok(())
}

/// No key that was in the folder before is ever used, since it may be the old machine's.
fn new_key(folder: &Path) -> Result<SecretKey, Failure> {
    let (path, marker) = (folder.join(KEY_FILE), folder.join(MARKER_FILE));
    if !marker.exists() {
        if fs::read_dir(folder).is_ok_and(|mut files| files.next().is_some()) {
            return Err(Failure::file(folder, "it is not empty: use a new folder"));
        }
        create_folder(folder)?;
        write_file(&marker, "Run `switchyard validator promote` again to finish.\n", Placement::New)?;
    }
    Ok(if path.exists() { key_file::read(&path)? } else { key_file::generate(&path)? })
}

/// What to post, and what the operator should know of it. Every client certificate that the member has posted stays.
async fn new_contact(
    client: &Client,
    member: ValidatorId,
    folder: &Path,
    address: &Host,
) -> Result<(Contact, String), Failure> {
    let mut contact = contact_at(address);
    if client.network().tls.is_none() {
        return Ok((contact, String::new()));
    }
    let tls = write_credentials(folder, &format!("validator {member}"), address)?;
    let own = certificate_fingerprint(&Credentials::in_folder(&folder.join(CLIENT_FOLDER)).certificate)?;
    let posted = client.roster().await?.contacts.get(&member).and_then(|its| its.client_certificates.clone());
    let kept = Vec::from_iter(posted.into_iter().flatten().filter(|its| *its != own));
    let remarks = format!(
        "the old machine's API certificate is withdrawn, if it was posted. All {} client certificates that you had posted stay valid: \
         withdraw any whose key was on that machine with `switchyard member post`\n\
         clients that only the old validator listed, such as an adapter, must be added to {}",
        kept.len(),
        folder.join(&tls.client_authority).display()
    );
    contact.api_certificates =
        Some(vec![certificate_fingerprint(&folder.join(own_tls_files().certificate))?]);
    contact.client_certificates = Some([kept, vec![own]].concat());
    contact.flaw().map_or(Ok((contact, remarks)), |flaw| {
        Err(Failure::input("usage", format!("{flaw}: withdraw one first")))
    })
}
