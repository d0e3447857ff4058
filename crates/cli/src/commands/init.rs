use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use serde_json::json;
use switchyard_client::{
    Credentials, Network, Placement, checkpoint_text, create_folder, key_file, write_file, write_genesis,
};
use switchyard_node::ports::Host;
use switchyard_node::tls::{Identity, KeySource};
use switchyard_node::{ApiTls, CONFIG_FILE, Config, FirstSetUp, Listen, has_mark};
use switchyard_types::{EpochChain, Genesis, ValidatorId, limits};
use switchyard_user_io::{Failure, Report};

use super::genesis::Draft;
use super::keygen::{CLIENT_SUBJECT, write_api_identity, write_client_identity};
use crate::commands::node::node_failure;

/// Within the validator's folder: a `--net` folder for the member's own clients.
pub const CLIENT_FOLDER: &str = "client";
pub const READERS_FILE: &str = "readers.pem";

/// Set up a member's validator from a genesis that every member has signed
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    draft: Draft,
    /// The validator's folder
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// The validator's private key, which stays where it is [default: validator.key in --dir]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Replace the lost machine of this member's validator. The new one catches up, and votes only once the
    /// network has readmitted it
    #[arg(long, value_name = "MEMBER")]
    replace: Option<ValidatorId>,
    /// With --replace, where peers reach the new machine [default: where they reached the old one]
    #[arg(long, value_name = "HOST:PORT", requires = "replace")]
    address: Option<Host>,
    #[command(flatten)]
    listen: ListenOptions,
    /// Admit only authorised clients, over TLS, even if the whole network is on loopback
    #[arg(long)]
    tls: bool,
}

#[derive(clap::Args)]
pub struct ListenOptions {
    /// Where to listen for peers [default: the member's port, on every interface]
    #[arg(long, value_name = "IP:PORT")]
    listen_peer: Option<SocketAddr>,
    /// Where to listen for clients [default: the next port, on loopback for `init` and on every interface for a newcomer]
    #[arg(long, value_name = "IP:PORT")]
    listen_api: Option<SocketAddr>,
    /// Where to serve metrics and the status page [default: the port after that, on loopback]
    #[arg(long, value_name = "IP:PORT")]
    listen_http: Option<SocketAddr>,
}

pub fn run(args: Args) -> Result<Report, Failure> {
    let (mut network, config_path) = (args.draft.load_signed()?, args.dir.join(CONFIG_FILE));
    if config_path.exists() {
        return Err(Failure::file(&config_path, "a validator is set up here already"));
    }
    let member = args.member(&network.genesis)?;
    let mut newest = network.newest_addresses();
    // The new client folder must know this member, or its clients would never ask the one validator that admits them.
    let Some(own) = newest.get_mut(member.index()).filter(|own| !own.peer.is_empty()) else {
        let remedy = "for a later one, copy a recent members.json from any member's client folder into --net";
        return Err(Failure::input(
            "usage",
            format!("there is no member {member} among the founders: {remedy}"),
        ));
    };
    args.address.iter().for_each(|host| *own = host.addresses());
    let host = &own.peer.parse::<Host>().map_err(|error| Failure::input("bad_address", error))?;
    // What others have posted stays in members.json, where clients pass over an address that they cannot use.
    network.validators.resize(network.validators.len().max(member.index() + 1), Default::default());
    network.validators[member.index()] = own.clone();
    let peers = Vec::from_iter(newest.into_iter().map(|of| of.peer));
    let hosts: Vec<Host> = peers.iter().filter_map(|peer| peer.parse().ok()).collect();
    let mut config = Config::new(member, Network::GENESIS_FILE.into(), peers, args.listen.private_at(host));
    if let Some(key) = &args.key {
        // Links stay, since those of a mounted secret lead to another folder at each start.
        config.key = std::path::absolute(key).map_err(|error| Failure::file(key, error))?;
    }

    // A mark and a first record would claim of a replacement that it has never voted.
    let first = match args.replace {
        None => Some(FirstSetUp::begin(&args.dir, &config, &network.genesis).map_err(node_failure)?),
        Some(_) if has_mark(&args.dir, &config) => {
            return Err(Failure::file(&args.dir, "it has a validator's mark: use a new folder"));
        }
        Some(_) => None,
    };
    let clients = write_client_folder(&args.dir, &network, &config)?;
    write_genesis(&args.dir.join(&config.genesis), &network.genesis)?;
    if let Some(checkpoint) = &network.checkpoint {
        [&args.dir, &clients].into_iter().try_for_each(|folder| write_checkpoint(folder, checkpoint))?;
    }
    if args.tls || !config.listen.api.ip().is_loopback() || !hosts.iter().all(Host::is_loopback) {
        config.api_tls = Some(write_credentials(&args.dir, &format!("validator {member}"), host)?);
    }
    match first {
        Some(first) => first.finish(&args.dir, &config, &network.genesis).map_err(node_failure)?,
        None => config.create(&config_path).map_err(node_failure)?,
    }
    let (fingerprint, tls) = (network.genesis.id(), config.api_tls.is_some());
    let (config, net) = (config_path.display().to_string(), clients.display().to_string());
    let text = format!(
        "validator {member} is set up for the network {fingerprint}\n\
         start it with: switchyard node --config {config}\nits clients use: --net {net}"
    );
    Ok(Report::new(
        text,
        json!({ "validator": member, "fingerprint": fingerprint, "config": config, "net": net, "tls": tls }),
    ))
}

impl Args {
    /// A replacement's key may be a later one than that of the genesis.
    fn member(&self, genesis: &Genesis) -> Result<ValidatorId, Failure> {
        let path = self.key.clone().unwrap_or_else(|| self.dir.join("validator.key"));
        let key = key_file::read(&path)?.public_key();
        let owner =
            genesis.committee().validators().find(|id| genesis.members[id.index()].validator_key == key);
        match (self.replace, owner) {
            (None, None) => Err(Failure::file(&path, "it is no member's validator key in this genesis")),
            (Some(member), _) if member.index() >= limits::VALIDATORS_MAX => {
                Err(Failure::input("usage", format!("there is no member {member}: they count from 0")))
            }
            (Some(member), Some(owner)) if member != owner => {
                Err(Failure::file(&path, format!("it is the key of member {owner}, not of member {member}")))
            }
            (Some(member), _) | (None, Some(member)) => Ok(member),
        }
    }
}

impl ListenOptions {
    /// For a member that has posted the address of its client API.
    pub fn open_at(&self, host: &Host) -> Listen {
        Listen { api: self.listen_api.unwrap_or(host.listen().api), ..self.private_at(host) }
    }

    fn private_at(&self, host: &Host) -> Listen {
        let Listen { peer, api, http } = host.listen();
        let on_loopback = |address: SocketAddr| match address.ip().is_loopback() {
            true => address,
            false => (Ipv4Addr::LOCALHOST, address.port()).into(),
        };
        Listen {
            peer: self.listen_peer.unwrap_or(peer),
            api: self.listen_api.unwrap_or(on_loopback(api)),
            http: self.listen_http.unwrap_or(on_loopback(http)),
        }
    }
}

pub fn write_checkpoint(folder: &Path, epochs: &EpochChain) -> Result<(), Failure> {
    Ok(write_file(&folder.join(Network::CHECKPOINT_FILE), checkpoint_text(epochs), Placement::Replace)?)
}

fn write_client_folder(home: &Path, network: &Network, config: &Config) -> Result<PathBuf, Failure> {
    let genesis = network.genesis.shortened().unwrap_or_else(|| network.genesis.clone());
    let (folder, api) = (home.join(CLIENT_FOLDER), config.listen.api);
    create_folder(&folder)?;
    Network::new(genesis, network.validators.clone()).save(&folder)?;
    if let Some(roster) = network.roster.as_ref().filter(|path| path.exists()) {
        copy(roster, &folder.join(Network::ROSTER_FILE))?;
    }
    if api.ip().is_loopback() && network.validators[config.validator.index()].api != api.to_string() {
        Network::save_local(&folder, config.validator, api.to_string())?;
    }
    Ok(folder)
}

/// Within the validator's folder.
pub fn own_tls_files() -> ApiTls {
    ApiTls {
        certificate: "api.pem".into(),
        key: "api.key".into(),
        client_authority: "clients.pem".into(),
        reader_authority: Some(READERS_FILE.into()),
    }
}

/// The validator admits the member's first client, which trusts the validator. Others are added by appending
/// their certificates to the lists. Credentials that are whole stay, since a validator or an application may use them.
pub fn write_credentials(home: &Path, owner: &str, host: &Host) -> Result<ApiTls, Failure> {
    let tls = own_tls_files();
    if home.join(&tls.certificate).exists() && home.join(&tls.client_authority).exists() {
        return add_readers_file(home).map(|()| tls);
    }
    let files = ApiTls { certificate: home.join(&tls.certificate), key: home.join(&tls.key), ..tls.clone() };
    write_api_identity(home, &files, owner, &[host.bare_name()])?;
    let certificate = finish_client_identity(&home.join(CLIENT_FOLDER))?;
    copy(&certificate, &home.join(&tls.client_authority))?;
    add_readers_file(home).map(|()| tls)
}

fn add_readers_file(home: &Path) -> Result<(), Failure> {
    let path = home.join(READERS_FILE);
    if !path.exists() {
        write_file(&path, "# Append the certificates of clients that may only read.\n", Placement::New)?;
    }
    Ok(())
}

/// A set-up that was cut short may have made the key already, or the certificate too. Returns the certificate's path.
fn finish_client_identity(net: &Path) -> Result<PathBuf, Failure> {
    let Credentials { certificate, key, .. } = Credentials::in_folder(net);
    if !key.exists() {
        return write_client_identity(net);
    }
    if !certificate.exists() {
        let source =
            KeySource::Existing(fs::read_to_string(&key).map_err(|error| Failure::file(&key, error))?);
        let identity =
            Identity::new(CLIENT_SUBJECT, &[], source).map_err(|error| Failure::file(&key, error))?;
        write_file(&certificate, identity.certificate, Placement::New)?;
    }
    Ok(certificate)
}

pub fn copy(from: &Path, to: &Path) -> Result<(), Failure> {
    let contents = fs::read(from).map_err(|error| Failure::file(from, error))?;
    Ok(write_file(to, contents, Placement::Replace)?)
}
