//! The client's TLS files. They are read for each new connection, so a running client takes up renewed ones.

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use switchyard_trust::{Chain, TrustList, Unusable, client_config, now};
use tokio_rustls::TlsConnector;

use crate::{Credentials, FileError};

pub(crate) struct Tls {
    files: Credentials,
    /// The files' contents as last read, and what was made of them. It spares parsing them for each validator.
    last: Mutex<Option<([Vec<u8>; 3], TlsConnector)>>,
}

impl Tls {
    pub fn new(files: &Credentials) -> Result<Arc<Self>, FileError> {
        let tls = Self { files: files.clone(), last: Mutex::default() };
        tls.connector().map(|_| tls.into())
    }

    pub fn connector(&self) -> Result<TlsConnector, FileError> {
        let Credentials { ca, certificate, key } = &self.files;
        let contents = [read(ca)?, read(certificate)?, read(key)?];
        let mut last = self.last.lock();
        if let Some((_, connector)) = last.as_ref().filter(|(known, _)| *known == contents) {
            return Ok(connector.clone());
        }
        let [validators, chain, secret] = &contents;
        let validators = TrustList::parse(validators).map_err(blame(ca))?;
        if validators.is_empty() {
            return Err(FileError::new(ca, "it holds no certificate in PEM"));
        }
        let chain = Chain::parse_for_client(chain).map_err(blame(certificate))?;
        let config = client_config(chain.with_key(secret).map_err(blame(key))?, validators);
        Ok(last.insert((contents, Arc::new(config).into())).1.clone())
    }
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
