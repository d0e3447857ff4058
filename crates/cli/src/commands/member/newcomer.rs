//! A newcomer's two steps: its application, and setting up its validator once it is admitted.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use serde_json::json;
use switchyard_client::{
    Client, Credentials, Network, Signer, certificate_fingerprint, create_folder, key_file, write_genesis,
};
use switchyard_motions::members::await_epoch_end;
use switchyard_node::ports::Host;
use switchyard_node::{CONFIG_FILE, Config};
use switchyard_types::{Member, MemberApplication, ValidatorId};
use switchyard_user_io::{Document, Failure, Report};

use super::post::contact_at;
use crate::commands::init::{
    CLIENT_FOLDER, ListenOptions, copy, own_tls_files, write_checkpoint, write_credentials,
};
use crate::commands::node::node_failure;
use crate::options::NetOptions;

pub const KEY_FILE: &str = "validator.key";

/// As a newcomer, make your TLS identities and sign your application. Works offline
#[derive(clap::Args)]
pub struct ApplyArgs {
    /// The file to write
    file: PathBuf,
    /// Your name among the members
    #[arg(long)]
    name: String,
    /// Where peers will reach your validator. Clients use the next port
    #[arg(long, value_name = "HOST:PORT")]
    address: Host,
    /// Your validator's folder, which holds validator.key
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Your operator key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The public files of a member's client folder: genesis.json, network.toml, and any api-ca.pem, members.json and checkpoint.json
    #[arg(long, value_name = "DIR", env = "SWITCHYARD_NET")]
    net: PathBuf,
}

/// As a newcomer that has been admitted, set up your validator
#[derive(clap::Args)]
pub struct JoinArgs {
    /// The folder that you gave to `member apply`
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Take over the data of the stopped observer in this folder, instead of downloading the state
    #[arg(long, value_name = "DIR")]
    observer: Option<PathBuf>,
    #[command(flatten)]
    listen: ListenOptions,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApplicationFile {
    pub application: MemberApplication,
}

impl Document for ApplicationFile {
    const FORMAT: &str = "switchyard application";
    const VERSION: u32 = 1;
}

pub fn apply(ApplyArgs { file, name, address, dir, key, net }: ApplyArgs) -> Result<Report, Failure> {
    require_no_validator(&dir)?;
    let (validator, operator) = (key_file::read(&dir.join(KEY_FILE))?, Signer::open_blocking(key)?);
    let (network, clients, mut contact) =
        (Network::load(&net)?, dir.join(CLIENT_FOLDER), contact_at(&address));
    let (fingerprint, own) = (network.genesis.id(), Credentials::in_folder(&clients));
    let member = Member {
        name: name.clone(),
        validator_key: validator.public_key(),
        operator_key: operator.public_key(),
    };
    let sign = |contact| {
        MemberApplication::sign_with(&fingerprint, (member.clone(), contact), &validator, |context, part| {
            operator.sign(context, part)
        })
    };
    if let Some(flaw) = sign(contact.clone())?.flaw() {
        return Err(Failure::input("usage", flaw));
    }
    copy_public_files(&net, &network, &clients)?;
    if network.tls.is_some() {
        let api_certificate = dir.join(own_tls_files().certificate);
        write_credentials(&dir, "validator", &address)?;
        contact.api_certificates = Some(vec![certificate_fingerprint(&api_certificate)?]);
        contact.client_certificates = Some(vec![certificate_fingerprint(&own.certificate)?]);
    }
    ApplicationFile { application: sign(contact)? }.write(&file)?;
    let mut text = format!(
        "wrote {} for the network {fingerprint}: give it to a member, who proposes it",
        file.display()
    );
    if network.tls.is_some() {
        text += &format!(
            "\nuntil you are admitted, your observer needs {} in a member's readers.pem",
            own.certificate.display()
        );
    }
    Ok(Report::new(text, json!({ "fingerprint": fingerprint, "net": clients.display().to_string() })))
}

/// Fills the folder for a validator's own `clients` from the folder `net`, which holds the `network`.
pub fn copy_public_files(net: &Path, network: &Network, clients: &Path) -> Result<(), Failure> {
    create_folder(clients)?;
    for name in [Network::ADDRESS_FILE, Network::ROSTER_FILE, Network::CHECKPOINT_FILE, Network::GENESIS_FILE]
    {
        Some(net.join(name))
            .filter(|path| path.exists())
            .map(|path| copy(&path, &clients.join(name)))
            .transpose()?;
    }
    network.tls.iter().try_for_each(|theirs| copy(&theirs.ca, &Credentials::in_folder(clients).ca))
}

pub async fn join(JoinArgs { dir, observer, listen }: JoinArgs) -> Result<Report, Failure> {
    require_no_validator(&dir)?;
    let (key, clients) = (key_file::read(&dir.join(KEY_FILE))?.public_key(), dir.join(CLIENT_FOLDER));
    let client = NetOptions::of_folder(clients.clone()).connect()?;
    let latest = async {
        await_epoch_end(&client).await?;
        Ok::<_, Failure>(client.roster().await?)
    };
    // The network may have no quorum without this newcomer, and a handoff proves its admission all the same.
    let stall = latest.await.err();
    if stall.is_some() {
        client.learn_members().await?;
    }
    let (epochs, addresses) = (client.epochs(), client.network().newest_addresses());
    let member = client.committee().validators().find(|member| epochs.current().key_of(*member) == Ok(&key));
    let member = member.ok_or_else(|| {
        stall.unwrap_or_else(|| Failure::not_now("not_admitted", "no member has this validator key yet"))
    })?;
    let host = addresses.get(member.index()).and_then(|own| own.peer.parse::<Host>().ok());
    let host = host.ok_or_else(|| {
        Failure::file(&clients.join(Network::ROSTER_FILE), "it lacks this member's address")
    })?;
    set_up(&client, member, &host, &dir, observer.as_deref(), &listen).await
}

/// Sets up the validator of a `member` that the network knows at `host`. The folder has its key and its TLS files already.
pub async fn set_up(
    client: &Client,
    member: ValidatorId,
    host: &Host,
    dir: &Path,
    observer: Option<&Path>,
    listen: &ListenOptions,
) -> Result<Report, Failure> {
    let (epochs, clients) = (client.epochs(), dir.join(CLIENT_FOLDER));
    let peers = client.network().newest_addresses().into_iter().map(|addresses| addresses.peer).collect();
    let mut config = Config::new(member, Network::GENESIS_FILE.into(), peers, listen.open_at(host));
    config.api_tls = client.network().tls.as_ref().map(|_| own_tls_files());
    match observer.map(|folder| folder.join(Network::GENESIS_FILE)).filter(|path| path.exists()) {
        Some(fetched) => copy(&fetched, &dir.join(&config.genesis))?,
        None => write_genesis(&dir.join(&config.genesis), &client.whole_genesis().await?)?,
    }
    write_checkpoint(dir, &epochs)?;
    observer.map(|folder| take_data(folder, &dir.join(&config.data))).transpose()?;
    // There is no mark, so the validator rejoins before it votes. That is safe even if this has run on another machine too.
    config.create(&dir.join(CONFIG_FILE)).map_err(node_failure)?;
    let (config, net) = (dir.join(CONFIG_FILE).display().to_string(), clients.display().to_string());
    let text = format!(
        "validator {member} is set up\nstart it with: switchyard node --config {config}\nits clients use: --net {net}"
    );
    Ok(Report::new(text, json!({ "validator": member, "config": config, "net": net })))
}

pub fn require_no_validator(folder: &Path) -> Result<(), Failure> {
    let path = folder.join(CONFIG_FILE);
    if path.exists() { Err(Failure::file(&path, "a validator is set up here already")) } else { Ok(()) }
}

/// No observer runs in the folder while the result lives.
pub fn lock_observer(folder: &Path) -> Result<File, Failure> {
    require_no_validator(folder)?;
    let lock = File::open(folder).map_err(|error| Failure::file(folder, error))?;
    lock.try_lock().map_err(|_| Failure::file(folder, "its observer is running: stop it first"))?;
    Ok(lock)
}

/// A run that was cut short may have moved the data already.
fn take_data(observer: &Path, destination: &Path) -> Result<(), Failure> {
    let (_lock, data) = (lock_observer(observer)?, observer.join("data"));
    if destination.exists() && !data.exists() {
        return Ok(());
    }
    let unmoved = |error| {
        Failure::file(
            &data,
            format!("{error}: move it to {} yourself, and run this again", destination.display()),
        )
    };
    fs::rename(&data, destination).map_err(unmoved)
}
