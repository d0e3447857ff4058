//! What an operator tells an observer, and where its files lie.

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use switchyard_client::Network;
use switchyard_types::ValidatorId;

use super::ObserverError;
use crate::{ApiTls, CONFIG_FILE, Config, Listen, TestSettings};

pub struct Options {
    /// A client's folder, by which the observer reaches its sources.
    pub net: PathBuf,
    pub folder: PathBuf,
    /// The observers to follow, each as `host:port`. Without any, it follows the validators.
    pub sources: Vec<String>,
    pub api: SocketAddr,
    pub http: SocketAddr,
    pub prune_after_seconds: Option<NonZeroU64>,
    /// It takes blocks from there when its sources lack them, and prunes only what it has read back.
    pub archive: Option<String>,
    pub writes_archive: bool,
    /// It admits the institutions of these members.
    pub sponsors: Vec<ValidatorId>,
    /// As in [`TestSettings`].
    pub account_keys: Option<PathBuf>,
}

/// An observer serves TLS if its `folder` holds any of these.
pub fn tls_files(folder: &Path) -> ApiTls {
    ApiTls {
        certificate: folder.join("api.pem"),
        key: folder.join("api.key"),
        client_authority: folder.join("clients.pem"),
        reader_authority: Some(folder.join("readers.pem")).filter(|path| path.exists()),
    }
}

impl Options {
    /// The settings of the parts that an observer shares with a validator.
    pub(super) fn config(&self) -> Result<Config, ObserverError> {
        let Self { folder, api, http, .. } = self;
        if folder.join(CONFIG_FILE).exists() {
            return Err(ObserverError::ValidatorsFolder(folder.clone()));
        }
        let is_begun = |tls: &ApiTls| {
            tls.reader_authority.is_some()
                || [&tls.certificate, &tls.key, &tls.client_authority].iter().any(|path| path.exists())
        };
        let api_tls = Some(tls_files(folder)).filter(is_begun);
        if api_tls.is_none() && !api.ip().is_loopback() {
            return Err(ObserverError::TlsRequired(folder.clone()));
        }
        let listen = Listen { peer: *api, api: *api, http: *http };
        Ok(Config {
            genesis: self.net.join(Network::GENESIS_FILE),
            // A validator keeps a second process out by a lock on its key.
            key: folder.clone(),
            prune_after_seconds: self.prune_after_seconds,
            archive: self.archive.clone(),
            api_tls,
            test: Some(TestSettings { account_keys: self.account_keys.clone(), wan: None }),
            ..Config::new(ValidatorId::OBSERVER, PathBuf::new(), Vec::new(), listen).within(folder)
        })
    }
}
