use std::path::{Path, PathBuf};

use serde_json::json;
use switchyard_client::{Credentials, key_file};
use switchyard_harness::tls::{KeySource, write_identity};

use crate::failure::Failure;
use crate::report::Report;

/// Make a private key that only its owner can read, and print the public key
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Args {
    /// Write a key for a validator, an operator or an account. An existing file is never replaced
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Only print the public key of this existing key
    #[arg(long, value_name = "FILE")]
    show: Option<PathBuf>,
    /// Write client.key and client.pem, a client's TLS identity, into this --net folder
    #[arg(long, value_name = "DIR")]
    client_tls: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<Report, Failure> {
    let key = match args {
        Args { out: Some(path), .. } => key_file::generate(&path)?,
        Args { show: Some(path), .. } => key_file::read(&path)?,
        Args { client_tls, .. } => {
            let certificate = write_client_identity(&client_tls.expect("one option is required"))?;
            let text =
                format!("give {} to each member whose validator this client may use", certificate.display());
            return Ok(Report::new(text, json!({ "certificate": certificate.display().to_string() })));
        }
    };
    Ok(Report::new(key.public_key().to_string(), json!({ "public_key": key.public_key() })))
}

/// Returns the certificate's path.
pub fn write_client_identity(net: &Path) -> Result<PathBuf, Failure> {
    let Credentials { certificate, key, .. } = Credentials::in_folder(net);
    let subject = format!("switchyard client {:016x}", rand::random::<u64>());
    write_identity(&certificate, &key, &subject, &[], KeySource::Random)?;
    Ok(certificate)
}
