//! What the rules need to know of one certificate.

use std::ops::Range;

use x509_parser::prelude::{FromDer, X509Certificate, X509Version};

use crate::Unusable;

const DAY_SECONDS: i64 = 24 * 60 * 60;
const NOTICE_SECONDS: i64 = 30 * DAY_SECONDS;

/// The SHA-256 hash of a whole certificate, as `openssl x509 -fingerprint -sha256` prints it.
pub type Fingerprint = [u8; 32];

pub fn fingerprint(der: &[u8]) -> Fingerprint {
    ring::digest::digest(&ring::digest::SHA256, der).as_ref().try_into().expect("it has 32 bytes")
}

pub fn parse(der: &[u8]) -> Result<X509Certificate<'_>, Unusable> {
    let (_, certificate) = X509Certificate::from_der(der)
        .map_err(|error| Unusable(format!("a certificate cannot be decoded: {error}")))?;
    if certificate.version() != X509Version::V3 {
        return Err(Unusable(format!(
            "the certificate of `{}` is not of X.509 version 3: issue it again with basicConstraints",
            certificate.subject()
        )));
    }
    Ok(certificate)
}

/// Such as `CN=alder`. Whoever made the certificate has chosen the text.
pub fn subject(der: &[u8]) -> String {
    parse(der).map(|certificate| certificate.subject().to_string()).unwrap_or_default()
}

pub fn is_authority(certificate: &X509Certificate) -> bool {
    certificate.is_ca()
        && certificate.key_usage().is_ok_and(|usage| usage.is_none_or(|usage| usage.value.key_cert_sign()))
}

pub fn validity(certificate: &X509Certificate) -> Range<i64> {
    certificate.validity.not_before.timestamp()..certificate.validity.not_after.timestamp()
}

pub fn overlap(one: Range<i64>, other: Range<i64>) -> Range<i64> {
    one.start.max(other.start)..one.end.min(other.end)
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Expiry {
    pub at: i64,
    subject: String,
}

impl Expiry {
    pub fn of(certificate: &X509Certificate) -> Self {
        Self { at: validity(certificate).end, subject: certificate.subject().to_string() }
    }

    /// One line for a whole file. It names the next to come, so that old entries cannot hide that.
    pub fn warning(expiries: &[Self], now: i64) -> Option<String> {
        let mut due: Vec<_> = expiries.iter().filter(|expiry| expiry.at < now + NOTICE_SECONDS).collect();
        due.sort_by_key(|&expiry| (expiry.at <= now, expiry));
        let (Self { at, subject }, others) = due.split_first()?;
        let when = match at - now {
            ..=0 => "has expired".into(),
            left => format!("expires within {} days", left / DAY_SECONDS + 1),
        };
        let others = match others.len() {
            0 => String::new(),
            count => format!(" (and {count} more to renew or remove)"),
        };
        Some(format!("the certificate of `{subject}` {when}{others}"))
    }
}
