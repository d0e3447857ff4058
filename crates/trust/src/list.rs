//! A file that says whom to trust.
//!
//! Lists are in PEM. Their items may be indented or joined, may have any line ends and text between them, and may be
//! commented out with `#`. A file is refused if it holds a damaged item, a private key, DER, PKCS #7, an X.509 version 1
//! certificate, or a revocation list that is indirect or wrongly signed.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use rustls::pki_types::pem::SectionKind;
use rustls::pki_types::{CertificateDer, TrustAnchor};
use rustls::{CertificateError, OtherError};
use webpki::{EndEntityCert, Error, VerifiedPath};
use x509_parser::prelude::X509Certificate;

use crate::certificate::{self, Expiry, Fingerprint, is_authority, overlap};
use crate::claim::{ALWAYS, Claim, decode, unix_time};
use crate::name::Name;
use crate::revocation::Revocations;
use crate::{Unusable, handshake, pem};

/// The certificates and revocation lists of `clients.pem`, `readers.pem` or `api-ca.pem`.
///
/// 1. A listed certificate is trusted as itself.
/// 2. Only an authority, whose certificate says `CA:TRUE`, vouches for the certificates that it signs.
/// 3. A certificate that a listed authority has signed stands or falls with that authority, even if it is listed or
///    posted too, and whichever file lists the authority.
/// 4. Every certificate from the peer's up to the listed one must be valid now, and in no revocation list.
/// 5. A certificate whose fingerprint a member has posted on the chain is trusted as itself, under any host name.
#[derive(Clone, Debug, Default)]
pub struct TrustList {
    /// Each certificate that rule 1 covers, by its signed part, since a peer can change the rest.
    trusted: HashMap<Vec<u8>, CertificateDer<'static>>,
    anchors: Vec<TrustAnchor<'static>>,
    /// The certificate of each anchor, since an anchor has no dates and no serial number.
    roots: Vec<CertificateDer<'static>>,
    /// The roots and the intermediates, by their subjects.
    authorities: HashMap<Name, Vec<CertificateDer<'static>>>,
    revocations: Vec<Revocations>,
    expiries: Vec<Expiry>,
    posted: HashSet<Fingerprint>,
}

impl TrustList {
    pub fn parse(file: &[u8]) -> Result<Self, Unusable> {
        let items = pem::items(file)?;
        if let Some(item) =
            items.iter().find(|item| !matches!(item.kind, SectionKind::Certificate | SectionKind::Crl))
        {
            return Err(Unusable(format!(
                "it may hold only certificates and revocation lists, and has an item of the kind {:?}",
                item.kind
            )));
        }
        let all = |kind| items.iter().filter(move |item| item.kind == kind).map(|item| &item.der[..]);
        let listed = all(SectionKind::Certificate).map(certificate::parse).collect::<Result<Vec<_>, _>>()?;
        let revocations =
            all(SectionKind::Crl).map(|der| Revocations::parse(der, &listed)).collect::<Result<_, _>>()?;
        let mut list = Self { revocations, expiries: last_expiries(&listed), ..Self::default() };
        let authorities: Vec<_> = listed.iter().filter(|one| is_authority(one)).collect();
        for (one, der) in listed.iter().zip(all(SectionKind::Certificate)) {
            let der = CertificateDer::from(der.to_vec());
            list.trusted.insert(one.tbs_certificate.as_ref().into(), der.clone());
            if !is_authority(one) {
                continue;
            }
            let namesakes = list.authorities.entry(Name::of(one.subject())).or_default();
            if !namesakes.contains(&der) {
                namesakes.push(der.clone());
            }
            if !authorities.iter().any(|authority| has_issued(authority, one)) {
                let unusable =
                    |error| Unusable(format!("the authority `{}` cannot be used: {error}", one.subject()));
                list.anchors.push(webpki::anchor_from_trusted_cert(&der).map_err(unusable)?.to_owned());
                list.roots.push(der);
            }
        }
        Ok(list)
    }

    /// Rule 5.
    #[must_use]
    pub fn with_posted(self, posted: impl IntoIterator<Item = Fingerprint>) -> Self {
        Self { posted: posted.into_iter().collect(), ..self }
    }

    pub(crate) fn has_posted(&self, own: &CertificateDer) -> bool {
        self.posted.contains(&certificate::fingerprint(own))
    }

    /// Whether the file lists no certificate.
    pub fn is_empty(&self) -> bool {
        self.trusted.is_empty()
    }

    /// When the first of its certificates expires, or did.
    pub fn first_expiry(&self) -> Option<i64> {
        self.expiries.iter().map(|expiry| expiry.at).min()
    }

    /// What the file's keeper should see to.
    pub fn warnings(&self, now: i64) -> Vec<String> {
        let mut warnings = Vec::from_iter(Expiry::warning(&self.expiries, now));
        warnings.extend(self.revocations.iter().filter_map(|list| list.warning(&self.revocations, now)));
        warnings
    }

    pub(crate) fn authorities(&self) -> impl Iterator<Item = &CertificateDer<'_>> {
        self.authorities.values().flatten()
    }

    pub(crate) fn authorities_named(&self, name: &Name) -> &[CertificateDer<'_>] {
        self.authorities.get(name).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn copy_of(&self, certificate: &X509Certificate) -> Option<&CertificateDer<'_>> {
        self.trusted.get(certificate.tbs_certificate.as_ref())
    }

    pub(crate) fn revokes(&self, certificate: &X509Certificate) -> bool {
        self.revocations.iter().any(|list| list.contains(certificate))
    }

    /// Whether it lists the peer or an authority above it, be they in order or not.
    pub(crate) fn covers(&self, claim: &Claim) -> bool {
        let covers = |own: X509Certificate| {
            let above = claim.paths_above(&own)?.concat();
            Ok(self.copy_of(&own).is_some() || self.authorities().any(|authority| above.contains(&authority))
 // The path builder knows further algorithms.
 || self.find_path(claim).is_ok())
        };
        !self.is_empty() && claim.own_as_issued().and_then(covers).unwrap_or(true)
    }

    /// Returns the time for which the verdict holds.
    pub(crate) fn check(&self, claim: &Claim) -> Result<Range<i64>, CertificateError> {
        self.find_path(claim).map_err(|error| match error {
            // Each of these says that neither the certificate nor an authority that has signed it is listed.
            Error::UnknownIssuer
            | Error::EndEntityUsedAsCa
            | Error::InvalidSignatureForPublicKey
            | Error::UnsupportedSignatureAlgorithmForPublicKeyContext(_) => CertificateError::UnknownIssuer,
            Error::CertExpired { time, not_after } => CertificateError::ExpiredContext { time, not_after },
            Error::CertNotValidYet { time, not_before } => {
                CertificateError::NotValidYetContext { time, not_before }
            }
            Error::CertRevoked => CertificateError::Revoked,
            other => CertificateError::Other(OtherError(Arc::new(other))),
        })
    }

    fn find_path(&self, claim: &Claim) -> Result<Range<i64>, Error> {
        let own = claim.own_as_issued()?;
        let own_validity = claim.require_standing(&own)?;
        if self.copy_of(&own).is_some() || self.has_posted(claim.own) {
            return Ok(own_validity);
        }
        let known = claim.files.iter().flat_map(|file| file.authorities());
        let known = known.filter(|one| !self.roots.contains(one));
        let intermediates = Vec::from_iter(claim.intermediates.iter().chain(known).cloned());
        let validity = Cell::new(0..0);
        let judge =
            |path: &VerifiedPath| self.check_authorities(path, claim).map(|range| validity.set(range));
        EndEntityCert::try_from(claim.own)?.verify_for_usage(
            handshake::PROVIDER.signature_verification_algorithms.all,
            &self.anchors,
            &intermediates,
            unix_time(claim.now),
            claim.usage,
            None,
            Some(&judge),
        )?;
        Ok(overlap(own_validity, validity.take()))
    }

    /// Rules 2 and 4, of which the path builder checks nothing for the anchor.
    fn check_authorities(&self, path: &VerifiedPath, claim: &Claim) -> Result<Range<i64>, Error> {
        // A renewed authority has an equal anchor, so only the address tells which of the two is being tried.
        let anchor = self.anchors.iter().position(|anchor| std::ptr::eq(anchor, path.anchor()));
        let root = self.roots[anchor.ok_or(Error::UnknownIssuer)?].clone();
        let authorities = path.intermediate_certificates().map(|one| one.der()).chain([root]);
        authorities.zip(0..).try_fold(ALWAYS, |validity, (der, authorities_below)| {
            let authority = decode(&der)?;
            let constraints = authority.basic_constraints().ok().flatten();
            if constraints
                .and_then(|of| of.value.path_len_constraint)
                .is_some_and(|most| authorities_below > most)
            {
                return Err(Error::PathLenConstraintViolated);
            }
            if !is_authority(&authority) {
                return Err(Error::EndEntityUsedAsCa);
            }
            Ok(overlap(validity, claim.require_in_force(&authority)?))
        })
    }
}

/// As the path builder sees it, which compares the bytes of names.
fn has_issued(authority: &X509Certificate, certificate: &X509Certificate) -> bool {
    certificate.issuer().as_raw() != certificate.subject().as_raw()
        && certificate.issuer().as_raw() == authority.subject().as_raw()
        && certificate.verify_signature(Some(authority.public_key())).is_ok()
}

/// Leaves out a certificate that has been renewed with the same name and key, since its end changes nothing.
fn last_expiries(listed: &[X509Certificate]) -> Vec<Expiry> {
    let mut all: Vec<_> =
        listed.iter().map(|one| ((one.subject().as_raw(), one.public_key().raw), Expiry::of(one))).collect();
    all.sort();
    BTreeMap::from_iter(all).into_values().collect()
}
