//! What a peer has shown, and whether any file has withdrawn it. These are rules 3 and 4 of [`TrustList`].

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use rustls::pki_types::{CertificateDer, UnixTime};
use webpki::{Error, KeyUsage};
use x509_parser::prelude::{X509Certificate, X509Error};

use crate::TrustList;
use crate::certificate::{self, is_authority, overlap};
use crate::name::Name;

/// A peer chooses what it shows, and authorities can sign each other in a circle.
const SIGNATURE_CHECKS_MAX: usize = 100;
pub const ALWAYS: Range<i64> = i64::MIN..i64::MAX;

/// What a peer has shown, and the terms on which it is judged.
pub struct Claim<'a> {
    pub own: &'a CertificateDer<'a>,
    pub intermediates: &'a [CertificateDer<'a>],
    pub usage: KeyUsage,
    pub now: i64,
    /// The files whose authorities and revocation lists count.
    pub files: &'a [&'a TrustList],
}

/// The authorities above a certificate, from its issuer up to a listed one that has none above it.
type IssuerPath<'a> = Vec<&'a CertificateDer<'a>>;

impl<'a> Claim<'a> {
    /// The signature tells who stands above a certificate, and a listed peer may have spoiled that of its own copy.
    pub fn own_as_issued(&self) -> Result<X509Certificate<'a>, Error> {
        let own = decode(self.own)?;
        self.files.iter().find_map(|file| file.copy_of(&own)).map_or(Ok(own), |listed| decode(listed))
    }

    /// For how long `own` and some path of authorities above it are in force.
    pub fn require_standing(&self, own: &X509Certificate) -> Result<Range<i64>, Error> {
        let validity = self.require_in_force(own)?;
        let judge = |path: IssuerPath| {
            path.into_iter().try_fold(validity.clone(), |all, der| {
                Ok(overlap(all, self.require_in_force(&decode(der)?)?))
            })
        };
        self.paths_above(own)?.into_iter().map(judge).reduce(Result::or).unwrap_or(Ok(validity))
    }

    pub fn require_in_force(&self, certificate: &X509Certificate) -> Result<Range<i64>, Error> {
        let (validity, time) = (certificate::validity(certificate), unix_time(self.now));
        if self.files.iter().any(|file| file.revokes(certificate)) {
            Err(Error::CertRevoked)
        } else if self.now < validity.start {
            Err(Error::CertNotValidYet { time, not_before: unix_time(validity.start) })
        } else if self.now >= validity.end {
            Err(Error::CertExpired { time, not_after: unix_time(validity.end) })
        } else {
            Ok(validity)
        }
    }

    pub fn paths_above(&self, own: &X509Certificate) -> Result<Vec<IssuerPath<'a>>, Error> {
        self.extend(&IssuerPath::new(), own, &Cell::new(SIGNATURE_CHECKS_MAX))
    }

    /// Every longer path that begins with `path`, whose last certificate is `top`.
    fn extend(
        &self,
        path: &IssuerPath<'a>,
        top: &X509Certificate,
        checks: &Cell<usize>,
    ) -> Result<Vec<IssuerPath<'a>>, Error> {
        let name = Name::of(top.issuer());
        if name == Name::of(top.subject())
            && top.verify_signature(None) != Err(X509Error::SignatureVerificationError)
        {
            return Ok(Vec::new());
        }
        let listed = Vec::from_iter(self.files.iter().flat_map(|file| file.authorities_named(&name)));
        let shown = self.intermediates.iter().filter(|der| !listed.contains(der));
        let (mut proved, mut possible) = (Vec::new(), Vec::new());
        for der in listed.iter().copied().chain(shown).filter(|der| !path.contains(der)) {
            let is_namesake = |one: &X509Certificate| is_authority(one) && Name::of(one.subject()) == name;
            let Some(issuer) = decode(der).ok().filter(is_namesake) else { continue };
            checks.set(checks.get().checked_sub(1).ok_or(Error::MaximumSignatureChecksExceeded)?);
            let paths = match top.verify_signature(Some(issuer.public_key())) {
                Ok(()) => &mut proved,
                Err(X509Error::SignatureVerificationError) => continue,
                // An unknown algorithm must not free a client of its authority, nor let it invent a link above itself.
                Err(_) if path.last().is_none_or(|top| self.is_listed(top)) && listed.contains(&der) => {
                    &mut possible
                }
                Err(_) => continue,
            };
            let longer = [&path[..], &[der]].concat();
            let above = self.extend(&longer, &issuer, checks)?;
            paths.extend((above.is_empty() && listed.contains(&der)).then_some(longer));
            paths.extend(above);
        }
        Ok(if proved.is_empty() { possible } else { proved })
    }

    pub fn is_listed(&self, authority: &CertificateDer) -> bool {
        self.files.iter().any(|file| file.authorities().any(|listed| listed == authority))
    }
}

pub fn decode(der: &[u8]) -> Result<X509Certificate<'_>, Error> {
    certificate::parse(der).map_err(|_| Error::BadDer)
}

pub fn unix_time(seconds: i64) -> UnixTime {
    UnixTime::since_unix_epoch(Duration::from_secs(seconds.max(0) as u64))
}
