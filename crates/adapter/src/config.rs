//! The file `adapter.toml`, which an adapter on a test network can do without.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Deserialize;
use serde::de::DeserializeOwned;
use switchyard_client::FileError;
use switchyard_types::AccountId;

pub const DAY: Duration = Duration::from_secs(24 * 3600);
/// For so many days a key pays only once, whatever becomes of the database.
pub const HISTORY_DAYS: u32 = 5;
pub const HISTORY: Duration = DAY.saturating_mul(HISTORY_DAYS);

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    #[serde(skip)]
    folder: PathBuf,
    keep_days: u32,
    instant_seconds: NonZeroU16,
    /// Those seconds count from the `AccptncDtTm` of a pacs.008. It is off, since only some schemes give every message one.
    pub instant_from_acceptance: bool,
    pub salt_file: Option<PathBuf>,
    pub keys: Vec<KeyEntry>,
    pub tls: Option<TlsEntry>,
    pub callers: Vec<CallerEntry>,
    pub floors: Vec<FloorEntry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyEntry {
    pub file: PathBuf,
    /// Any one account that has the key. The ledger finds a fence by an account.
    pub account: AccountId,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsEntry {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CallerEntry {
    pub token_file: PathBuf,
    pub accounts: String,
    /// For the log and the metrics. By default it is the name of the token's file, without its ending.
    pub name: Option<String>,
    #[serde(default)]
    pub role: Role,
    /// The largest payment in each currency that the caller may pay.
    pub amount_max: Option<BTreeMap<String, String>>,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Reader,
    #[default]
    Payer,
    /// A reader that may also promote the adapter.
    Operator,
    /// A payer that may also issue and redeem.
    Issuer,
    /// Any program on the machine of an adapter that lists no callers.
    #[serde(skip)]
    Local,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FloorEntry {
    pub account: AccountId,
    pub amount: String,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            folder: PathBuf::new(),
            // That outlasts the longest hold.
            keep_days: 35,
            instant_seconds: NonZeroU16::new(10).expect("it is not zero"),
            instant_from_acceptance: false,
            salt_file: None,
            keys: Vec::new(),
            tls: None,
            callers: Vec::new(),
            floors: Vec::new(),
        }
    }
}

impl Config {
    const FILE: &str = "adapter.toml";

    pub fn load(folder: &Path, listen: SocketAddr) -> Result<Self, FileError> {
        let config = Self { folder: folder.into(), ..read_optional(&folder.join(Self::FILE))? };
        if config.keep_days < HISTORY_DAYS {
            return Err(config.error(format!("keep_days must be at least {HISTORY_DAYS}")));
        }
        if !listen.ip().is_loopback() && (config.tls.is_none() || config.callers.is_empty()) {
            return Err(config.error(format!("to listen at {listen}, this file needs [tls] and [[callers]]")));
        }
        Ok(config)
    }

    pub fn keeping(&self) -> Duration {
        DAY * self.keep_days
    }

    /// How long the payee of a pacs.008 has for its answer.
    pub fn instant_life(&self) -> Duration {
        Duration::from_secs(self.instant_seconds.get().into())
    }

    pub fn path(&self, file: impl AsRef<Path>) -> PathBuf {
        self.folder.join(file)
    }

    pub fn error(&self, reason: impl Display) -> FileError {
        FileError::new(&self.path(Self::FILE), reason)
    }
}

/// A missing file counts as an empty one.
pub fn read_optional<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let text = match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => String::new(),
        read => read.map_err(|error| FileError::new(path, error))?,
    };
    toml::from_str(&text).map_err(|error| FileError::new(path, error))
}
