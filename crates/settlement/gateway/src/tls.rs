//! Who the validator is to its clients, and which clients it admits.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use rustls::pki_types::CertificateDer;
use switchyard_trust::{
    Admission, Chain, Clients, Fingerprint, Role, TrustList, fingerprint, now, server_config,
};
use switchyard_types::{ValidatorId, ValidatorSet};
use tokio_rustls::TlsAcceptor;

use crate::StartError;
use crate::owner::Backer;

/// For each certificate, the BICs of the institutions whose records list it, each with the member that answers for it.
pub type InstitutionClients = HashMap<Fingerprint, Vec<(String, ValidatorId)>>;

#[derive(Clone)]
pub struct Tls {
    pub(crate) acceptor: TlsAcceptor,
    clients: Arc<Clients>,
    pub(crate) institutions: Arc<InstitutionClients>,
    /// The members that have posted each certificate.
    posters: Arc<HashMap<Fingerprint, Vec<ValidatorId>>>,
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
        posted: impl IntoIterator<Item = (Fingerprint, ValidatorId)>,
        restricted: impl IntoIterator<Item = (Fingerprint, ValidatorId)>,
        institutions: Arc<InstitutionClients>,
    ) -> Result<Self, StartError> {
        let blame = |setting| move |cause| StartError::Tls { setting, cause };
        let mut posters = HashMap::<_, Vec<_>>::new();
        let mut note = |(certificate, member)| {
            posters.entry(certificate).or_default().push(member);
            certificate
        };
        let clients = Arc::new(Clients {
            writers: TrustList::parse(client_authority)
                .map_err(blame("client_authority"))?
                .with_posted(posted.into_iter().map(&mut note)),
            readers: TrustList::parse(reader_authority).map_err(blame("reader_authority"))?,
            restricted: TrustList::default().with_posted(restricted.into_iter().map(&mut note)),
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
        Ok(Self {
            acceptor: Arc::new(config).into(),
            clients,
            institutions,
            posters: posters.into(),
            chain: chain.into(),
            validity,
        })
    }

    pub(crate) fn admit(&self, chain: &[CertificateDer]) -> Option<Admission> {
        let (own, intermediates) = chain.split_first()?;
        self.clients.admit(own, intermediates, now()).ok()
    }

    /// All on whose word it admits the client with this `chain` in this `role`.
    pub(crate) fn backers(&self, chain: &[CertificateDer], role: Role) -> Vec<Backer> {
        let Some((own, intermediates)) = chain.split_first() else { return Vec::new() };
        let certificate = fingerprint(own);
        if role == Role::Institution {
            let sponsors = self.institutions.get(&certificate).into_iter().flatten().map(|(_, its)| *its);
            return ValidatorSet::from_iter(sponsors).iter().map(Backer::Member).collect();
        }
        let posters = self.posters.get(&certificate).into_iter().flatten().copied().map(Backer::Member);
        self.clients.listing_of(own, intermediates).map(Backer::Listing).into_iter().chain(posters).collect()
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
