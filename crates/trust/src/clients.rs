//! Which clients a validator admits, and in which role.

use std::ops::Range;

use rustls::CertificateError;
use rustls::pki_types::CertificateDer;
use webpki::KeyUsage;

use crate::claim::Claim;
use crate::{Fingerprint, TrustList, certificate};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It may make no call that can change anything.
    Reader,
    Writer,
    /// Only the record of a suspended member admits it. It may give orders, and see no accounts.
    Restricted,
    /// Only institutions' records admit it. It acts for one of them, and sees what that one may.
    Institution,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Admission {
    pub role: Role,
    /// Outside this time the client must be judged again.
    pub validity: Range<i64>,
}

#[derive(Debug)]
pub struct Clients {
    pub writers: TrustList,
    pub readers: TrustList,
    /// The certificates that suspended members have posted.
    pub restricted: TrustList,
    /// Those in institutions' records. Anybody may list another's there, so every other listing prevails.
    pub institutions: TrustList,
}

impl Clients {
    /// A client that both lists cover may only read. A revocation in either list counts for both.
    pub fn admit(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        now: i64,
    ) -> Result<Admission, CertificateError> {
        // Otherwise a member who meant to list one client would have let it admit others, and nothing would show it.
        if certificate::parse(own).is_ok_and(|own| own.is_ca()) {
            return Err(CertificateError::InvalidPurpose);
        }
        let files = &[&self.readers, &self.writers];
        let claim = Claim { own, intermediates, usage: KeyUsage::client_auth(), now, files };
        let (role, list) = match self.readers.covers(&claim) {
            true => (Role::Reader, &self.readers),
            false => (Role::Writer, &self.writers),
        };
        let (role, validity) = match list.check(&claim) {
            Err(CertificateError::UnknownIssuer)
                if role == Role::Writer && self.restricted.has_posted(own) =>
            {
                (Role::Restricted, self.restricted.check(&claim)?)
            }
            Err(CertificateError::UnknownIssuer)
                if role == Role::Writer && self.institutions.has_posted(own) =>
            {
                (Role::Institution, self.institutions.check(&claim)?)
            }
            validity => (role, validity?),
        };
        Ok(Admission { role, validity })
    }

    /// The certificate in the files by which an admitted client is known: its own, or else the nearest authority's.
    pub fn listing_of(&self, own: &CertificateDer, intermediates: &[CertificateDer]) -> Option<Fingerprint> {
        let files = &[&self.readers, &self.writers];
        let claim = Claim { own, intermediates, usage: KeyUsage::client_auth(), now: crate::now(), files };
        let own = claim.own_as_issued().ok()?;
        let authority =
            || claim.paths_above(&own).ok()?.concat().into_iter().find(|its| claim.is_listed(its));
        files
            .iter()
            .find_map(|file| file.copy_of(&own))
            .or_else(authority)
            .map(|its| certificate::fingerprint(its))
    }
}
