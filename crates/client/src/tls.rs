//! The client's TLS files. They are read for each new connection, so a running client takes up renewed ones.

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use switchyard_trust::{Chain, TrustList, Unusable, client_config, now};
use switchyard_types::Digest;
use tokio_rustls::TlsConnector;

use crate::{Credentials, FileError};

pub(crate) struct Tls {
    files: Credentials,
    /// The contents of `api-ca.pem` as last read, and the list in them. It spares parsing that for each validator.
    last: Mutex<Option<(Vec<u8>, TrustList)>>,
}

impl Tls {
    pub fn new(files: &Credentials) -> Result<Arc<Self>, FileError> {
        let tls = Self { files: files.clone(), last: Mutex::default() };
        tls.connector(&[]).map(|_| tls.into())
    }

    /// For one validator, whose member has `posted` these certificates.
    pub fn connector(&self, posted: &[Digest]) -> Result<TlsConnector, FileError> {
        let Credentials { certificate, key, .. } = &self.files;
        let validators = self.validators()?.with_posted(posted.iter().map(|fingerprint| fingerprint.0));
        let chain = Chain::parse_for_client(&read(certificate)?).map_err(blame(certificate))?;
        Ok(Arc::new(client_config(chain.with_key(&read(key)?).map_err(blame(key))?, validators)).into())
    }

    fn validators(&self) -> Result<TrustList, FileError> {
        let (ca, mut last) = (&self.files.ca, self.last.lock());
        let contents = read(ca)?;
        if let Some((_, list)) = last.as_ref().filter(|(known, _)| *known == contents) {
            return Ok(list.clone());
        }
        let list = TrustList::parse(&contents).map_err(blame(ca))?;
        if list.is_empty() {
            return Err(FileError::new(ca, "it holds no certificate in PEM"));
        }
        Ok(last.insert((contents, list)).1.clone())
    }
}

/// That of the first certificate in a PEM file, by which a member's [record](switchyard_types::Contact) lists it.
pub fn certificate_fingerprint(path: &Path) -> Result<Digest, FileError> {
    let chain = Chain::parse(&read(path)?).map_err(blame(path))?;
    if chain.is_authority() {
        return Err(FileError::new(
            path,
            "it is an authority's (CA:TRUE), and a record lists only single certificates",
        ));
    }
    if chain.is_list() {
        return Err(FileError::new(
            path,
            "it has several holders' certificates. Give each in a file of its own",
        ));
    }
    Ok(Digest(chain.fingerprint()))
}

impl Credentials {
    /// Names the certificates in these files that expire within 30 days, of which no validator can know.
    pub fn warnings(&self) -> Result<Vec<String>, FileError> {
        let Self { ca, certificate, .. } = self;
        let validators = TrustList::parse(&read(ca)?).map_err(blame(ca))?.warnings(now());
        let own = Chain::parse(&read(certificate)?).map_err(blame(certificate))?.warnings(now());
        let all = validators
            .iter()
            .map(|warning| (ca, warning))
            .chain(own.iter().map(|warning| (certificate, warning)));
        Ok(all.map(|(path, warning)| format!("in {}, {warning}", path.display())).collect())
    }
}

fn read(path: &Path) -> Result<Vec<u8>, FileError> {
    std::fs::read(path).map_err(|error| FileError::new(path, error))
}

fn blame(path: &Path) -> impl Fn(Unusable) -> FileError {
    move |cause| FileError::new(path, cause)
}
