//! Who the validator is to its clients, and which clients it admits.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use rustls::pki_types::CertificateDer;
use switchyard_trust::{Admission, Chain, Clients, Fingerprint, TrustList, now, server_config};
use tokio_rustls::TlsAcceptor;

use crate::StartError;

/// For each certificate, the BICs of the institutions whose records list it.
pub type InstitutionClients = HashMap<Fingerprint, Vec<String>>;

#[derive(Clone)]
pub struct Tls {
    pub(crate) acceptor: TlsAcceptor,
    clients: Arc<Clients>,
    pub(crate) institutions: Arc<InstitutionClients>,
    chain: Arc<Chain>,
    /// When its own certificate is valid, in seconds since 1970.
    pub validity: Range<i64>,
}

impl Tls {
    /// From the contents of the PEM files that the settings of these names give.
    pub fn new(
        certificate: &[u8],
        key: &[u8],
        client_authority: &[u8],
        reader_authority: &[u8],
    ) -> Result<Self, StartError> {
        Self::admitting([certificate, key, client_authority, reader_authority], [], [], Arc::default())
    }

    /// The same, and it also admits the certificates that members have `posted` on the chain. Those of suspended members
    /// are `restricted`. Those of `institutions` see only their own.
    pub fn admitting(
        [certificate, key, client_authority, reader_authority]: [&[u8]; 4],
        posted: impl IntoIterator<Item = Fingerprint>,
        restricted: impl IntoIterator<Item = Fingerprint>,
        institutions: Arc<InstitutionClients>,
    ) -> Result<Self, StartError> {
        let blame = |setting| move |cause| StartError::Tls { setting, cause };
        let clients = Arc::new(Clients {
            writers: TrustList::parse(client_authority)
                .map_err(blame("client_authority"))?
                .with_posted(posted),
            readers: TrustList::parse(reader_authority).map_err(blame("reader_authority"))?,
            restricted: TrustList::default().with_posted(restricted),
            institutions: TrustList::default().with_posted(institutions.keys().copied()),
        });
        if clients.writers.is_empty() && institutions.is_empty() {
            tracing::warn!(
                "`api_tls.client_authority` holds no certificate in PEM, so it admits no client but those that members have posted"
            );
        }
        let chain = Chain::parse(certificate).map_err(blame("certificate"))?;
        let validity = chain.validity.clone();
        let config = server_config(chain.clone().with_key(key).map_err(blame("key"))?, clients.clone());
        Ok(Self { acceptor: Arc::new(config).into(), clients, institutions, chain: chain.into(), validity })
    }

    pub(crate) fn admit(&self, chain: &[CertificateDer]) -> Option<Admission> {
        let (own, intermediates) = chain.split_first()?;
        self.clients.admit(own, intermediates, now()).ok()
    }

    /// For how long every listed client and authority, and every authority of its own chain, stays valid; zero if one has expired.
    pub fn listed_valid_seconds(&self) -> Option<i64> {
        let listed = self.lists().into_iter().filter_map(|(_, list)| list.first_expiry());
        let first = listed.chain(self.chain.authorities_expiry(now()).0).min()?;
        Some((first - now()).max(0))
    }

    /// What the operator should see to in the lists of clients, and above its own certificate.
    pub fn warnings(&self) -> Vec<String> {
        let of_list = |(setting, list): (&'static str, &TrustList)| {
            list.warnings(now()).into_iter().map(move |warning| format!("in `api_tls.{setting}`, {warning}"))
        };
        let own = self
            .chain
            .authorities_expiry(now())
            .1
            .map(|warning| format!("in `api_tls.certificate`, {warning}"));
        own.into_iter().chain(self.lists().into_iter().flat_map(of_list)).collect()
    }

    fn lists(&self) -> [(&'static str, &TrustList); 2] {
        [("client_authority", &self.clients.writers), ("reader_authority", &self.clients.readers)]
    }
}
