//! Self-signed certificates for the client API. Each side lists the other's, so there is no authority to run.

use std::fs::OpenOptions;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use p256::pkcs8::EncodePrivateKey;
use rcgen::{CertificateParams, DnType, KeyPair};
use switchyard_client::FileError;

/// Keys are P-256, which every gRPC library supports.
pub enum KeySource {
    Random,
    /// Certificates made from one seed and subject on different machines vouch for each other.
    Seed([u8; 32]),
}

/// Writes a certificate that is valid for `hosts`, and its key for the owner alone. Never replaces a file.
pub fn write_identity(
    certificate_path: &Path,
    key_path: &Path,
    subject: &str,
    hosts: &[&str],
    source: KeySource,
) -> Result<(), FileError> {
    let make = || -> Result<_, Box<dyn std::error::Error>> {
        let key = match source {
            KeySource::Random => KeyPair::generate()?,
            KeySource::Seed(seed) => {
                KeyPair::try_from(p256::SecretKey::from_slice(&seed)?.to_pkcs8_der()?.as_bytes())?
            }
        };
        let mut params = CertificateParams::new(hosts.iter().map(ToString::to_string).collect::<Vec<_>>())?;
        params.distinguished_name.push(DnType::CommonName, subject);
        Ok((params.self_signed(&key)?.pem(), key.serialize_pem()))
    };
    let (certificate, key) = make().map_err(|error| FileError::new(certificate_path, error))?;
    create(key_path, &key, 0o600)?;
    create(certificate_path, &certificate, 0o644)
}

fn create(path: &Path, text: &str, mode: u32) -> Result<(), FileError> {
    let file = OpenOptions::new().write(true).create_new(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes())).map_err(|error| FileError::new(path, error))
}
