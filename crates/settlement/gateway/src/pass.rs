//! In which role, and for which institution, a connection's calls are made.

use std::sync::OnceLock;

use rustls::pki_types::CertificateDer;
use switchyard_api::INSTITUTION_HEADER;
use switchyard_trust::{Fingerprint, Role, fingerprint, subject};
use tokio::sync::watch;

use crate::Tls;
use crate::private::AskedFor;

pub struct Pass {
    role: Role,
    /// None without TLS.
    client: Option<(CertificateDer<'static>, Fingerprint, watch::Receiver<Tls>)>,
    /// Any sponsor can list any certificate, so the client says whose it is. Its first word holds for the connection.
    institution: OnceLock<AskedFor>,
}

impl Pass {
    pub fn new(role: Role, client: Option<(CertificateDer<'static>, watch::Receiver<Tls>)>) -> Self {
        let client = client.map(|(certificate, tls)| (certificate.clone(), fingerprint(&certificate), tls));
        if let Some((certificate, fingerprint, tls)) = &client
            && matches!(role, Role::Reader | Role::Writer)
            && tls.borrow().institutions.contains_key(fingerprint)
        {
            let client = subject(certificate);
            tracing::warn!(
                client,
                "an institution's certificate is also admitted as a member's, and so sees everything"
            );
        }
        Self { role, client, institution: OnceLock::new() }
    }

    pub fn certificate(&self) -> Option<&CertificateDer<'static>> {
        self.client.as_ref().map(|(certificate, ..)| certificate)
    }

    fn is_listed_by(&self, AskedFor(bic): &AskedFor) -> bool {
        let Some((_, fingerprint, tls)) = &self.client else { return false };
        tls.borrow().institutions.get(fingerprint).is_some_and(|bics| bics.iter().any(|(its, _)| its == bic))
    }

    /// False once the record by which it has made calls no longer admits it.
    pub fn is_still_listed(&self) -> bool {
        self.institution.get().is_none_or(|its| self.is_listed_by(its))
    }

    /// Notes the role and the institution in a `request`, and says whether it gets an institution's answers. A member's
    /// client sees everything anyway, so it may ask for any institution.
    pub fn mark<B>(&self, request: &mut hyper::Request<B>) -> bool {
        let header = request.headers().get(INSTITUTION_HEADER);
        let named = header.map(|its| AskedFor::new(its.to_str().unwrap_or_default()));
        let is_wide = matches!(self.role, Role::Reader | Role::Writer);
        let is_own =
            |its: &AskedFor| self.is_listed_by(its) && self.institution.get_or_init(|| its.clone()) == its;
        let role = if !is_wide && named.as_ref().is_some_and(is_own) { Role::Institution } else { self.role };
        let is_private = named.is_some() || role == Role::Institution;
        if let Some(named) = named.filter(|its| role != Role::Institution || is_own(its)) {
            request.extensions_mut().insert(named);
        }
        request.extensions_mut().insert(role);
        is_private
    }
}
