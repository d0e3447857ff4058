//! Puts the lists in charge of each end's handshake. No session is resumed, since that would show no certificate.

use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, verify_server_name};
use rustls::crypto::{self, CryptoProvider};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{NoServerSessionStorage, ParsedCertificate};
use rustls::sign::SingleCertAndKey;
use rustls::{ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme};
use webpki::KeyUsage;

use crate::claim::Claim;
use crate::{Clients, Identity, TrustList};

#[allow(deprecated, reason = "ring has no post-quantum key exchange")]
pub static PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| crypto::ring::default_provider().into());

const HTTP_2: &[u8] = b"h2";

pub fn server_config(identity: Identity, clients: Arc<Clients>) -> ServerConfig {
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_safe_default_protocol_versions()
        .expect("the provider has the default versions")
        .with_client_cert_verifier(clients)
        .with_cert_resolver(Arc::new(SingleCertAndKey::from(identity.0)));
    config.alpn_protocols = vec![HTTP_2.into()];
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config
}

pub fn client_config(identity: Identity, validators: TrustList) -> ClientConfig {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_safe_default_protocol_versions()
        .expect("the provider has the default versions")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(validators))
        .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(identity.0)));
    config.alpn_protocols = vec![HTTP_2.into()];
    config.resumption = Resumption::disabled();
    config
}

/// Both traits ask for the proof that the peer holds its certificate's key, which the library checks.
macro_rules! proof_of_key {
    () => {
        proof_of_key!(verify_tls12_signature);
        proof_of_key!(verify_tls13_signature);

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            PROVIDER.signature_verification_algorithms.supported_schemes()
        }
    };
    ($verify:ident) => {
        fn $verify(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            crypto::$verify(message, certificate, signature, &PROVIDER.signature_verification_algorithms)
        }
    };
}

impl ClientCertVerifier for Clients {
    /// A list of every admitted name would outgrow a handshake's 64 KiB, and tell it to strangers.
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.admit(own, intermediates, now.as_secs() as i64)?;
        Ok(ClientCertVerified::assertion())
    }

    proof_of_key!();
}

impl ServerCertVerifier for TrustList {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let (usage, now) = (KeyUsage::server_auth(), now.as_secs() as i64);
        self.check(&Claim { own, intermediates, usage, now, files: &[self] })?;
        if !self.has_posted(own) {
            verify_server_name(&ParsedCertificate::try_from(own)?, name)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    proof_of_key!();
}
