//! Which certificates a courier takes from another bank's adapter: those in the directory's file, and those that they have signed.
//! A record on the chain lists fingerprints instead.

use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, RootCertStore, SignatureScheme};
use switchyard_types::Digest;
use tokio_rustls::TlsConnector;

use crate::http::read_certificates;

#[derive(Debug)]
struct Verifier {
    listed: Vec<CertificateDer<'static>>,
    by_issuer: Arc<WebPkiServerVerifier>,
}

pub fn connector(trusted: PathBuf) -> Result<TlsConnector, Box<dyn Error>> {
    let (listed, mut roots) = (read_certificates(&trusted)?, RootCertStore::empty());
    listed.iter().try_for_each(|certificate| roots.add(certificate.clone()))?;
    let provider = switchyard_trust::PROVIDER.clone();
    let by_issuer = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone()).build()?;
    connector_with(Arc::new(Verifier { listed, by_issuer }))
}

/// It takes a certificate with one of these `fingerprints` under any host name, until its sponsor withdraws it.
pub fn pinning_connector(fingerprints: &[Digest]) -> Result<TlsConnector, Box<dyn Error>> {
    connector_with(Arc::new(Pinned(fingerprints.into())))
}

fn connector_with(verifier: Arc<dyn ServerCertVerifier>) -> Result<TlsConnector, Box<dyn Error>> {
    let mut tls = ClientConfig::builder_with_provider(switchyard_trust::PROVIDER.clone())
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(verifier)
        .with_no_client_auth();
    tls.alpn_protocols = vec![b"h2".into()];
    Ok(Arc::new(tls).into())
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        status: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        match self.by_issuer.verify_server_cert(own, intermediates, name, status, now) {
            // A listed one needs no issuer, and may be an authority's. Its dates are checked before either of those.
            Err(rustls::Error::InvalidCertificate(
                CertificateError::UnknownIssuer | CertificateError::Other(_),
            )) if self.listed.contains(own) => {
                verify_server_name(&own.try_into()?, name).map(|()| ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.by_issuer.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.by_issuer.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.by_issuer.supported_verify_schemes()
    }
}

#[derive(Debug)]
struct Pinned(Vec<Digest>);

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let is_listed = self.0.contains(&Digest(switchyard_trust::fingerprint(own)));
        is_listed.then(ServerCertVerified::assertion).ok_or(CertificateError::UnknownIssuer.into())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let algorithms = &switchyard_trust::PROVIDER.signature_verification_algorithms;
        rustls::crypto::verify_tls12_signature(message, certificate, signature, algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let algorithms = &switchyard_trust::PROVIDER.signature_verification_algorithms;
        rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        switchyard_trust::PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}
