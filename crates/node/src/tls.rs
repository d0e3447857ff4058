//! Self-signed certificates for the client API. Each side lists the other's, so there is no authority to run.

use std::path::Path;

use p256::ecdsa::signature::Signer;
use p256::ecdsa::{Signature, SigningKey};
use p256::pkcs8::{DecodePrivateKey, EncodePrivateKey};
use rcgen::{CertificateParams, DnType, KeyPair, PublicKeyData, SignatureAlgorithm};
use switchyard_client::{FileError, Placement, write_file};

/// Keys are P-256, which every gRPC library supports.
pub enum KeySource {
    Random,
    /// Certificates made from one seed and subject on different machines are the same.
    Seed([u8; 32]),
    /// A key that was made here earlier, in PEM.
    Existing(String),
}

/// Signs by RFC 6979, since some clients trust a self-signed certificate only if they hold the very same bytes.
struct Repeatable<'a>(SigningKey, &'a KeyPair);

impl PublicKeyData for Repeatable<'_> {
    fn der_bytes(&self) -> &[u8] {
        self.1.der_bytes()
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        self.1.algorithm()
    }
}

impl rcgen::SigningKey for Repeatable<'_> {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        let signature: Signature = self.0.sign(message);
        Ok(signature.to_der().as_bytes().to_vec())
    }
}

/// A certificate and its key, in PEM.
pub struct Identity {
    pub certificate: String,
    pub key: String,
}

impl Identity {
    /// It is valid for `hosts`. Its subject ends in part of its key, since some clients trust only one certificate
    /// for each subject.
    pub fn new(subject: &str, hosts: &[&str], source: KeySource) -> Result<Self, Box<dyn std::error::Error>> {
        let key = match source {
            KeySource::Random => KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?,
            KeySource::Existing(key) => KeyPair::from_pem(&key)?,
            KeySource::Seed(seed) => {
                KeyPair::try_from(SigningKey::from_slice(&seed)?.to_pkcs8_der()?.as_bytes())?
            }
        };
        let serial = u64::from_be_bytes(*key.der_bytes().last_chunk().expect("a public key is longer"));
        let mut params = CertificateParams::new(hosts.iter().map(ToString::to_string).collect::<Vec<_>>())?;
        params.distinguished_name.push(DnType::CommonName, format!("{subject} {serial:016x}"));
        let signer = Repeatable(SigningKey::from_pkcs8_der(key.serialized_der())?, &key);
        Ok(Self { certificate: params.self_signed(&signer)?.pem(), key: key.serialize_pem() })
    }
}

/// Writes a new [`Identity`], with its key for the owner alone. Never replaces a file.
pub fn write_identity(
    certificate_path: &Path,
    key_path: &Path,
    subject: &str,
    hosts: &[&str],
    source: KeySource,
) -> Result<(), FileError> {
    let identity =
        Identity::new(subject, hosts, source).map_err(|error| FileError::new(certificate_path, error))?;
    write_file(key_path, identity.key, Placement::Secret)?;
    // The new key alone would only stand in the way of the next try.
    write_file(certificate_path, identity.certificate, Placement::New)
        .inspect_err(|_| _ = std::fs::remove_file(key_path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_seed_gives_one_certificate() {
        let certificate = || {
            let folder = tempfile::tempdir().unwrap();
            let (path, key) = (folder.path().join("certificate"), folder.path().join("key"));
            write_identity(&path, &key, "test", &["example.org"], KeySource::Seed([1; 32])).unwrap();
            std::fs::read(path).unwrap()
        };
        assert_eq!(certificate(), certificate());
    }
}
