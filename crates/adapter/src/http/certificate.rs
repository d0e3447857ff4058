//! The adapter's own certificate, which follows its files.

use std::convert::Infallible;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use switchyard_client::FileError;
use switchyard_trust::{Chain, now};
use tokio::task::block_in_place;
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;

use crate::config::{Config, TlsEntry};
use crate::problem::{Result, require};

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

pub struct Certificate {
    /// Of the certificate, and of its key.
    paths: [PathBuf; 2],
    loaded: RwLock<Loaded>,
}

struct Loaded {
    contents: [Vec<u8>; 2],
    acceptor: TlsAcceptor,
    /// In seconds since 1970.
    validity: Range<i64>,
}

impl Certificate {
    pub fn load(config: &Config, files: &TlsEntry) -> Result<Self, FileError> {
        let paths = [&files.certificate, &files.key].map(|file| config.path(file));
        Ok(Self { loaded: parse(&paths, read(&paths)?)?.into(), paths })
    }

    pub fn acceptor(&self) -> TlsAcceptor {
        self.loaded.read().acceptor.clone()
    }

    /// Zero if it has expired, or is not valid yet.
    pub fn valid_seconds(&self) -> i64 {
        let (validity, now) = (&self.loaded.read().validity, now());
        if validity.contains(&now) { validity.end - now } else { 0 }
    }

    pub fn require_valid(&self) -> Result<()> {
        let path = self.paths[0].display();
        require!(
            self.valid_seconds() > 0,
            Unavailable,
            "the certificate {path} has expired, or is not valid yet"
        );
        Ok(())
    }

    /// Files that cannot be used leave the old certificate in force, as while only one of the two has been renewed.
    pub async fn keep_current(&self) -> Infallible {
        let mut reported = [None, None];
        loop {
            let unused = block_in_place(|| self.reload()).err();
            let unused = unused.map(|error| format!("the changed certificate is not in force: {error}"));
            let troubles = [unused, self.require_valid().err().map(|problem| problem.message)];
            for trouble in troubles.iter().filter(|its| !reported.contains(its)).flatten() {
                tracing::warn!("{trouble}");
            }
            reported = troubles;
            sleep(LOOK_INTERVAL).await;
        }
    }

    fn reload(&self) -> Result<(), FileError> {
        let contents = read(&self.paths)?;
        if contents != self.loaded.read().contents {
            *self.loaded.write() = parse(&self.paths, contents)?;
            tracing::info!("a new certificate is in force");
        }
        Ok(())
    }
}

fn read(paths: &[PathBuf; 2]) -> Result<[Vec<u8>; 2], FileError> {
    let [certificate, key] =
        paths.each_ref().map(|path| std::fs::read(path).map_err(|error| FileError::new(path, error)));
    Ok([certificate?, key?])
}

fn parse([chain_path, key_path]: &[PathBuf; 2], contents: [Vec<u8>; 2]) -> Result<Loaded, FileError> {
    let validity = Chain::parse(&contents[0]).map_err(|error| FileError::new(chain_path, error))?.validity;
    let chain = CertificateDer::pem_slice_iter(&contents[0]).collect::<Result<_, _>>();
    let chain = chain.map_err(|error| FileError::new(chain_path, error))?;
    let key = PrivateKeyDer::from_pem_slice(&contents[1]).map_err(|error| FileError::new(key_path, error))?;
    let mut tls = ServerConfig::builder_with_provider(switchyard_trust::PROVIDER.clone())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| FileError::new(key_path, error))?;
    tls.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Loaded { contents, acceptor: Arc::new(tls).into(), validity })
}

pub fn read_certificates(path: &std::path::Path) -> Result<Vec<CertificateDer<'static>>, FileError> {
    let read = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
    let all: Vec<_> = read.map_err(|error| FileError::new(path, error))?;
    Some(all)
        .filter(|all| !all.is_empty())
        .ok_or_else(|| FileError::new(path, "it holds no certificate in PEM"))
}
