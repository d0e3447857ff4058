//! Which clients a validator admits, and in which role.

use std::ops::Range;

use rustls::CertificateError;
use rustls::pki_types::CertificateDer;
use webpki::KeyUsage;

use crate::list::Claim;
use crate::{TrustList, certificate};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It may make no call that can change anything.
    Reader,
    Writer,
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
        let revokers = &[&self.readers, &self.writers];
        let claim = Claim { own, intermediates, usage: KeyUsage::client_auth(), now, revokers };
        // Any other failure leaves open whether it is a reader, so it must not go on to become a writer.
        match self.readers.check(&claim) {
            Err(error) if error == CertificateError::UnknownIssuer || self.readers.is_empty() => {
                let validity = self.writers.check(&claim)?;
                // It may have left out the part of its chain that leads from the writers' authority to the readers'.
                let intermediates =
                    &Vec::from_iter(intermediates.iter().chain(self.writers.authorities()).cloned());
                let is_reader =
                    !self.readers.is_empty() && self.readers.check(&Claim { intermediates, ..claim }).is_ok();
                Ok(Admission { role: if is_reader { Role::Reader } else { Role::Writer }, validity })
            }
            validity => Ok(Admission { role: Role::Reader, validity: validity? }),
        }
    }
}
