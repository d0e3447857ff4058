//! Who the validator is to its clients, and which clients it admits.

use std::error::Error;
use std::ops::Range;
use std::sync::Arc;

use rustls::crypto::ring;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, Der, PrivateKeyDer, TrustAnchor, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{RootCertStore, ServerConfig};
use tokio_rustls::TlsAcceptor;

use crate::StartError;

#[derive(Clone)]
pub struct Tls {
    pub(crate) acceptor: TlsAcceptor,
    verifier: Arc<dyn ClientCertVerifier>,
    /// When every certificate of its own chain is valid, in seconds since 1970.
    pub validity: Range<i64>,
}

/// It can have signed nothing. The library takes no empty list, and an empty one must admit nobody.
const KEYLESS_AUTHORITY: TrustAnchor = TrustAnchor {
    subject: Der::from_slice(&[]),
    subject_public_key_info: Der::from_slice(&[]),
    name_constraints: None,
};

type Cause = Box<dyn Error + Send + Sync>;

impl Tls {
    /// From the contents of three PEM files. `client_authority` lists the authorities whose clients are admitted.
    #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
    pub fn new(certificate: &[u8], key: &[u8], client_authority: &[u8]) -> Result<Self, StartError> {
        let provider = Arc::new(ring::default_provider());
        let verifier = using("client_authority", || {
            let authorities = certificates(client_authority)?;
            if authorities.is_empty() {
                tracing::warn!(
                    "`api_tls.client_authority` holds no certificate in PEM, so no client is admitted"
                );
            }
            let mut admitted = RootCertStore { roots: vec![KEYLESS_AUTHORITY] };
            authorities.into_iter().try_for_each(|authority| admitted.add(authority))?;
            // A list of every admitted name would outgrow a handshake's 64 KiB, and tell it to strangers.
            let builder = WebPkiClientVerifier::builder_with_provider(admitted.into(), provider.clone());
            Ok(builder.clear_root_hint_subjects().build()?)
        })?;
        let chain = using("certificate", || certificates(certificate))?;
        let validity = using("certificate", || validity(&chain))?;
        let mut config = using("key", || {
            let builder =
                ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
            let key = PrivateKeyDer::from_pem_slice(key)?;
            Ok(builder.with_client_cert_verifier(verifier.clone()).with_single_cert(chain, key)?)
        })?;
        config.alpn_protocols = vec![b"h2".to_vec()];
        Ok(Self { acceptor: Arc::new(config).into(), verifier, validity })
    }

    pub(crate) fn admits(&self, chain: &[CertificateDer]) -> bool {
        chain
            .split_first()
            .is_some_and(|(own, rest)| self.verifier.verify_client_cert(own, rest, UnixTime::now()).is_ok())
    }
}

fn using<T>(setting: &'static str, work: impl FnOnce() -> Result<T, Cause>) -> Result<T, StartError> {
    work().map_err(|cause| StartError::Tls { setting, cause })
}

/// The parser passes over a certificate that does not begin its line, which is right only for one that is commented out.
fn certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>, Cause> {
    let text = String::from_utf8_lossy(pem).replace('\u{feff}', "");
    let part_joined = |line: &str| match line.starts_with("-----END") {
        true => line.replace("----------", "-----\n-----"),
        false => line.into(),
    };
    let lines: Vec<_> = text.lines().map(str::trim).map(part_joined).collect();
    Ok(CertificateDer::pem_slice_iter(lines.join("\n").as_bytes()).collect::<Result<_, _>>()?)
}

fn validity(chain: &[CertificateDer]) -> Result<Range<i64>, Cause> {
    chain.first().ok_or("it holds no certificate in PEM")?;
    chain.iter().try_fold(i64::MIN..i64::MAX, |all, certificate| {
        let own = x509_parser::parse_x509_certificate(certificate)?.1.tbs_certificate.validity;
        Ok(all.start.max(own.not_before.timestamp())..all.end.min(own.not_after.timestamp()))
    })
}
