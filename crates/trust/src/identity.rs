//! What one end shows of itself.

use std::ops::Range;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;

use crate::certificate::{self, Expiry, Fingerprint};
use crate::{Unusable, handshake, pem};

/// One's own certificate, and then those of the authorities above it.
#[derive(Clone)]
pub struct Chain {
    certificates: Vec<CertificateDer<'static>>,
    is_authority: bool,
    is_list: bool,
    expiries: Vec<Expiry>,
    /// When its own is valid. Only the other end knows which of the rest it needs.
    pub validity: Range<i64>,
}

/// A chain with its private key.
pub struct Identity(pub(crate) CertifiedKey);

impl Chain {
    /// The file may hold other items too, since it may also serve as the key's file or as a [`crate::TrustList`].
    pub fn parse(file: &[u8]) -> Result<Self, Unusable> {
        let certificates: Vec<CertificateDer> = all_of_kind(file)?;
        let parsed = certificates.iter().map(|der| certificate::parse(der)).collect::<Result<Vec<_>, _>>()?;
        let validity = parsed.first().map(certificate::validity);
        let validity = validity.ok_or_else(|| Unusable("it holds no certificate in PEM".into()))?;
        let (is_authority, expiries) = (parsed[0].is_ca(), parsed.iter().map(Expiry::of).collect());
        let is_list = parsed[1..].iter().any(|later| !later.is_ca());
        Ok(Self { certificates, is_authority, is_list, expiries, validity })
    }

    /// No validator admits an authority as a client, and a TLS alert could not say why.
    pub fn parse_for_client(file: &[u8]) -> Result<Self, Unusable> {
        let cause = "its certificate is an authority's (CA:TRUE), which a client may not use: \
                     issue one with CA:FALSE, or run `switchyard keygen --client-tls`";
        Some(Self::parse(file)?).filter(|chain| !chain.is_authority).ok_or_else(|| Unusable(cause.into()))
    }

    pub fn is_authority(&self) -> bool {
        self.is_authority
    }

    /// Whether the file has the certificates of several holders, and not one with its authorities.
    pub fn is_list(&self) -> bool {
        self.is_list
    }

    /// That of its own certificate.
    pub fn fingerprint(&self) -> Fingerprint {
        certificate::fingerprint(&self.certificates[0])
    }

    pub fn with_key(self, file: &[u8]) -> Result<Identity, Unusable> {
        let key = all_of_kind::<PrivateKeyDer>(file)?.into_iter().next();
        let key = key.ok_or_else(|| Unusable("it holds no private key in PEM".into()))?;
        CertifiedKey::from_der(self.certificates, key, &handshake::PROVIDER)
            .map(Identity)
            .map_err(|error| Unusable(format!("its key cannot be used with the certificate: {error}")))
    }

    pub fn warnings(&self, now: i64) -> Vec<String> {
        Vec::from_iter(Expiry::warning(&self.expiries, now))
    }

    /// When the first of the authorities' certificates expires, or did, and the warning that is due for them.
    pub fn authorities_expiry(&self, now: i64) -> (Option<i64>, Option<String>) {
        let above = &self.expiries[1..];
        (above.iter().map(|expiry| expiry.at).min(), Expiry::warning(above, now))
    }
}

fn all_of_kind<T: PemObject>(file: &[u8]) -> Result<Vec<T>, Unusable> {
    Ok(pem::items(file)?.into_iter().filter_map(|item| T::from_pem(item.kind, item.der)).collect())
}
