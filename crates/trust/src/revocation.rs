//! One authority's list of revoked certificates.
//!
//! The path builder can check such lists too, but it reads only the first of each authority, so a newer one that was
//! appended would go unheeded.
//!
//! A revocation list that is past its `nextUpdate` stays in force, with a warning. So does the list of an intermediate
//! authority that is not in the file, although its signature cannot be checked.

use std::collections::HashSet;

use x509_parser::oid_registry::OID_X509_EXT_ISSUER;
use x509_parser::prelude::{
    CertificateRevocationList, FromDer, SubjectPublicKeyInfo, X509Certificate, X509Error,
};

use crate::Unusable;
use crate::name::Name;

#[derive(Clone, Debug)]
pub struct Revocations {
    issuer: Name,
    issuer_name: String,
    /// It tells apart two authorities of one name. It is unknown for an intermediate that only its clients present.
    issuer_key: Option<Vec<u8>>,
    serials: HashSet<Vec<u8>>,
    next_update: i64,
}

impl Revocations {
    pub fn parse(der: &[u8], listed: &[X509Certificate]) -> Result<Self, Unusable> {
        let (_, list) = CertificateRevocationList::from_der(der)
            .map_err(|error| Unusable(format!("a revocation list cannot be decoded: {error}")))?;
        let unusable = |cause| Unusable(format!("the revocation list of `{}` {cause}", list.issuer()));
        if list.iter_revoked_certificates().any(|entry| entry.find_extension(&OID_X509_EXT_ISSUER).is_some())
        {
            return Err(unusable("is indirect, which is not supported: use each authority's own list"));
        }
        let issuer = Name::of(list.issuer());
        let namesakes = || listed.iter().filter(|one| Name::of(one.subject()) == issuer);
        let issuer_key =
            namesakes().map(|one| one.public_key()).find(|key| list.verify_signature(key).is_ok());
        if issuer_key.is_none() && namesakes().next().is_some() {
            return Err(unusable("is not signed by the listed certificate of that name"));
        }
        Ok(Self {
            issuer,
            issuer_name: list.issuer().to_string(),
            issuer_key: issuer_key.map(|key| key.raw.into()),
            serials: list.iter_revoked_certificates().map(|entry| entry.serial().to_bytes_be()).collect(),
            next_update: list.next_update().map_or(i64::MAX, |time| time.timestamp()),
        })
    }

    pub fn contains(&self, certificate: &X509Certificate) -> bool {
        // A signature that cannot be checked may be this authority's, so only a false one spares the certificate.
        let is_anothers = |key: &[u8]| {
            SubjectPublicKeyInfo::from_der(key).is_ok_and(|(_, key)| {
                certificate.verify_signature(Some(&key)) == Err(X509Error::SignatureVerificationError)
            })
        };
        self.serials.contains(&certificate.serial.to_bytes_be())
            && Name::of(certificate.issuer()) == self.issuer
            && !self.issuer_key.as_deref().is_some_and(is_anothers)
    }

    /// `all` are the lists of its file, of which a newer one may have taken its place.
    pub fn warning(&self, all: &[Self], now: i64) -> Option<String> {
        let is_renewed =
            all.iter().any(|other| other.issuer == self.issuer && other.next_update > self.next_update);
        let remark = match self.issuer_key {
            _ if is_renewed => return None,
            None => "is in force, but its signature cannot be checked until its authority is listed",
            Some(_) if self.next_update <= now => "is still in force, but a newer one is due",
            Some(_) => return None,
        };
        Some(format!("the revocation list of `{}` {remark}", self.issuer_name))
    }
}
