use std::path::{Path, PathBuf};

use serde_json::json;
use switchyard_client::{Credentials, Placement, Signer, create_folder, key_file, write_file};
use switchyard_node::observer::tls_files;
use switchyard_node::ports::Host;
use switchyard_node::tls::{Identity, KeySource, write_identity};
use switchyard_node::{ApiTls, CONFIG_FILE, Config};
use switchyard_user_io::{Failure, Report};

use super::init::{CLIENT_FOLDER, READERS_FILE};
use crate::commands::node::node_failure;

pub const CLIENT_SUBJECT: &str = "switchyard client";

/// Make a private key that only its owner can read, and print the public key
#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("kind").required(true)))]
pub struct Args {
    /// Write a key for a validator, an operator or an account. An existing file is never replaced
    #[arg(long, value_name = "FILE", group = "kind")]
    out: Option<PathBuf>,
    /// Only print the public key of this existing key, which may be in a device
    #[arg(long, value_name = "FILE", group = "kind")]
    show: Option<PathBuf>,
    /// Write client.key and client.pem, a client's TLS identity, into this --net folder
    #[arg(long, value_name = "DIR", group = "kind")]
    client_tls: Option<PathBuf>,
    /// Replace the TLS identity of the client API of the validator in this folder, which may be running
    #[arg(long, value_name = "DIR", groups = ["kind", "server"], requires = "host")]
    api_tls: Option<PathBuf>,
    /// With --api-tls, write the new files beside those in use, with .next after their names, so that you can post the
    /// certificate before the validator shows it
    #[arg(long, requires = "api_tls")]
    stage: bool,
    /// Write or replace the TLS identity of the observer in this folder, which is made if it is missing
    #[arg(long, value_name = "DIR", groups = ["kind", "server"], requires = "host")]
    observer_tls: Option<PathBuf>,
    /// A name or an IP address at which clients reach the validator or the observer. May be repeated
    #[arg(long, value_name = "NAME", requires = "server", value_parser = bare_host)]
    host: Vec<String>,
}

pub fn run(args: Args) -> Result<Report, Failure> {
    let key = match args {
        Args { out: Some(path), .. } => key_file::generate(&path)?.into(),
        Args { show: Some(path), .. } => Signer::open_blocking(path)?,
        Args { api_tls: Some(home), host, stage, .. } => {
            let config_path = home.join(CONFIG_FILE);
            let Config { validator, api_tls, .. } = Config::load(&config_path).map_err(node_failure)?;
            let mut files = api_tls.ok_or_else(|| Failure::file(&config_path, "it has no [api_tls]"))?;
            if stage {
                [&mut files.certificate, &mut files.key]
                    .into_iter()
                    .for_each(|path| path.as_mut_os_string().push(".next"));
            }
            write_api_identity(
                &home,
                &files,
                &format!("validator {validator}"),
                &host.iter().map(String::as_str).collect::<Vec<_>>(),
            )?;
            let certificate = files.certificate.display().to_string();
            let in_use = certificate.strip_suffix(".next").filter(|_| stage);
            let listed = Vec::from_iter(in_use.into_iter().chain([&certificate[..]])).join(" ");
            let text = format!(
                "clients trust it once you have run: switchyard member post --api-certificates {listed}"
            );
            return Ok(Report::new(text, json!({ "certificate": certificate })));
        }
        Args { observer_tls: Some(home), host, .. } => return write_observer_identity(&home, &host),
        Args { client_tls, .. } => {
            let certificate = write_client_identity(&client_tls.expect("one option is required"))?;
            let text =
                format!("give {} to each member whose validator this client may use", certificate.display());
            return Ok(Report::new(text, json!({ "certificate": certificate.display().to_string() })));
        }
    };
    Ok(Report::new(key.public_key().to_string(), json!({ "public_key": key.public_key() })))
}

fn write_observer_identity(home: &Path, hosts: &[String]) -> Result<Report, Failure> {
    if home.join(CONFIG_FILE).exists() {
        return Err(Failure::file(home, "it is a validator's folder: use --api-tls"));
    }
    create_folder(home)?;
    let files = tls_files(home);
    write_api_identity(home, &files, "observer", &Vec::from_iter(hosts.iter().map(String::as_str)))?;
    // An observer follows only the lists that are there when it starts.
    for list in [&files.client_authority, &home.join(READERS_FILE)].into_iter().filter(|list| !list.exists())
    {
        write_file(list, "# Append the certificates of clients that may read.\n", Placement::Replace)?;
    }
    let (certificate, clients) = (files.certificate.display().to_string(), files.client_authority.display());
    let text =
        format!("give {certificate} to the observer's clients, and append their certificates to {clients}");
    Ok(Report::new(text, json!({ "certificate": certificate })))
}

/// Returns the certificate's path.
pub fn write_client_identity(net: &Path) -> Result<PathBuf, Failure> {
    let Credentials { certificate, key, .. } = Credentials::in_folder(net);
    write_identity(&certificate, &key, CLIENT_SUBJECT, &[], KeySource::Random)?;
    Ok(certificate)
}

/// Replaces any that is there. The clients in the validator's folder trust the new one before it is shown.
pub fn write_api_identity(home: &Path, files: &ApiTls, owner: &str, hosts: &[&str]) -> Result<(), Failure> {
    let hosts = [hosts, &["localhost", "127.0.0.1", "::1"]].concat();
    let Identity { certificate, key } =
        Identity::new(&format!("switchyard {owner}"), &hosts, KeySource::Random)
            .map_err(|error| Failure::file(&files.certificate, error))?;
    if home.join(CLIENT_FOLDER).exists() {
        let path = Credentials::in_folder(&home.join(CLIENT_FOLDER)).ca;
        let trusted = match std::fs::read_to_string(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => String::new(),
            trusted => trusted.map_err(|error| Failure::file(&path, error))?,
        };
        write_file(&path, certificate.clone() + &trusted, Placement::Replace)?;
    }
    write_file(&files.key, key, Placement::ReplaceSecret)?;
    Ok(write_file(&files.certificate, certificate, Placement::Replace)?)
}

fn bare_host(text: &str) -> Result<String, &'static str> {
    let host = format!("{text}:1").parse::<Host>().ok().map(|host| host.bare_name().to_owned());
    let has_no_port = |name: &String| !name.contains(':') || name.parse::<std::net::Ipv6Addr>().is_ok();
    host.filter(has_no_port).ok_or("expected a name or an IP address, without a port")
}
