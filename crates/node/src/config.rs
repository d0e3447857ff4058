//! `config.toml`: one validator's own settings. What all validators must agree on is in the genesis.

use std::net::SocketAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use switchyard_archive::Store;
use switchyard_client::{Placement, write_file};
use switchyard_engine::budget::usual_cap_bytes;
use switchyard_replica::Settings;
use switchyard_types::limits::VALIDATORS_MAX;
use switchyard_types::{Committee, Genesis, PublicKey, ValidatorId};

use crate::NodeError;

pub const CONFIG_FILE: &str = "config.toml";
const ARCHIVE_END_FILE: &str = "archive-end";

/// Relative paths start at the folder that holds the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where this was read from. A running validator follows changes to it.
    #[serde(skip)]
    pub file: Option<PathBuf>,
    /// As `node --trust-backups` gives it, for one start.
    #[serde(skip)]
    pub trusts_backups: bool,
    /// This member's number. The founders count from 0, in the order of the genesis.
    pub validator: ValidatorId,
    /// The network's genesis file, in its long form. The validator also reads any `checkpoint.json` beside it.
    pub genesis: PathBuf,
    /// The validator's key file. It is refused if other users can read it, except in mode 0440, in which Kubernetes
    /// mounts a secret for a pod's group.
    pub key: PathBuf,
    /// The folder for the files `mark` and `epochs`, by which an old copy of `data` is recognised, and for `orders`
    /// and `rollbacks`. Keep it with the key, and never restore those files from a backup.
    pub mark_folder: PathBuf,
    /// The folder for the log and the snapshots.
    pub data: PathBuf,
    /// The file for the process id. It is written at the start, and removed at a clean stop.
    pub pid: PathBuf,
    /// Every validator's `host:port` by number, for all the founders and at least up to this one. A retired member's
    /// may be empty. An address that a member has posted on the chain is tried first.
    pub peers: Vec<String>,
    /// The cap on buffered messages. By default it suits the number of validators.
    pub buffer_cap_mib: Option<u32>,
    /// How many threads check the signatures in peers' batches. The default is 3 on four cores, 5 on eight, and 9 at
    /// most. One is enough for 20,000 transfers a second.
    #[serde(default = "verifiers_default")]
    pub verifiers: NonZeroUsize,
    /// How many cores may share the work of a start. The default is all that the process may use, up to 16. Lower it if
    /// validators share a machine.
    pub cores: Option<NonZeroUsize>,
    /// The least time between two proposals, up to 255. At 100, 20,000 transfers a second travel in full blocks, for
    /// less processor time and disk. The default is 0, because every receipt would wait longer. Set it, to the same
    /// value on every validator, where machines cost more than time does. See journal/decisions/relays.md.
    #[serde(default)]
    pub proposal_interval_ms: u8,
    /// History is deleted once it is this old, and the validator has held it for as long. By default it is kept whole.
    pub prune_after_seconds: Option<NonZeroU64>,
    /// A folder, or `s3://BUCKET/PREFIX`. No block is pruned before it has been read back from there.
    pub archive: Option<String>,
    /// `"warn"`, `"info"` or `"debug"`. The default is `"info"`. With `"warn"` there is no access log.
    #[serde(default)]
    pub log_level: LogLevel,
    /// The addresses on which the validator listens. `[::]` means every interface, by IPv4 and IPv6.
    pub listen: Listen,
    /// The client API's TLS files, in PEM. They are required unless the API listens on loopback.
    pub api_tls: Option<ApiTls>,
    /// Only a validator of a test network may have these settings.
    pub test: Option<TestSettings>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    /// The address for other validators, by TCP and UDP. The validator also dials from it.
    pub peer: SocketAddr,
    /// The address for clients. Anything but loopback needs `[api_tls]`.
    pub api: SocketAddr,
    /// The address for the status page, the metrics and the probes.
    pub http: SocketAddr,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    Warn,
    #[default]
    Info,
    Debug,
}

/// PEM files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiTls {
    /// The certificate that the API presents.
    pub certificate: PathBuf,
    /// That certificate's private key.
    pub key: PathBuf,
    /// The list of clients that may read and submit: their certificates or authorities, and any revocation lists.
    pub client_authority: PathBuf,
    /// The list of clients that may only read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reader_authority: Option<PathBuf>,
}

/// Refused unless the genesis is that of a test network.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TestSettings {
    /// A file with each account's public key, 32 bytes each. Without it the validator derives them at each start.
    pub account_keys: Option<PathBuf>,
    /// A file that describes a wide-area network to emulate.
    pub wan: Option<PathBuf>,
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// A start has too little work for more.
const CORES_MAX: usize = 16;

pub(crate) fn machine_cores() -> usize {
    cores().min(CORES_MAX)
}

/// Signatures are about half of a busy validator's work.
fn verifiers_default() -> NonZeroUsize {
    NonZeroUsize::MIN.saturating_add(machine_cores().max(4) / 2)
}

impl Config {
    pub(crate) fn cores(&self) -> usize {
        self.cores.map_or_else(machine_cores, usize::from)
    }

    /// The default settings, with the validator's own files beside `config.toml`.
    pub fn new(validator: ValidatorId, genesis: PathBuf, peers: Vec<String>, listen: Listen) -> Self {
        Self {
            file: None,
            trusts_backups: false,
            validator,
            genesis,
            key: "validator.key".into(),
            mark_folder: ".".into(),
            data: "data".into(),
            pid: "pid".into(),
            peers,
            buffer_cap_mib: None,
            verifiers: verifiers_default(),
            cores: None,
            proposal_interval_ms: 0,
            prune_after_seconds: None,
            archive: None,
            log_level: LogLevel::default(),
            listen,
            api_tls: None,
            test: None,
        }
    }

    /// Reads the file and resolves its paths.
    pub fn load(path: &Path) -> Result<Self, NodeError> {
        let config = Self::as_written(path)?;
        Ok(Self { file: Some(path.into()), ..config.within(path.parent().expect("a file has a folder")) })
    }

    /// Its relative paths stay as they are.
    pub fn as_written(path: &Path) -> Result<Self, NodeError> {
        let text = std::fs::read_to_string(path).map_err(NodeError::file("read the configuration", path))?;
        toml::from_str(&text).map_err(NodeError::content("configuration", path))
    }

    /// Never replaces a file.
    pub fn create(&self, path: &Path) -> Result<(), NodeError> {
        let text = toml::to_string_pretty(self).map_err(NodeError::content("configuration", path))?;
        Ok(write_file(path, text, Placement::New)?)
    }

    pub fn buffer_cap_bytes(&self, committee: Committee) -> usize {
        self.buffer_cap_mib.map_or_else(|| usual_cap_bytes(committee), |mib| (mib as usize) << 20)
    }

    pub(crate) fn settings(&self, genesis: &Genesis) -> Settings {
        let retain = self.prune_after_seconds.map(|seconds| Duration::from_secs(seconds.get()));
        let (me, release, awaits_archive) = (self.validator, crate::release(), self.archive.is_some());
        let sizes = if crate::is_miniature(genesis) { Settings::miniature() } else { Settings::default() };
        Settings { me, retain, release, awaits_archive, ..sizes }
    }

    pub(crate) fn archive(&self) -> Result<Option<Store>, NodeError> {
        let store = self.archive.as_deref().map(Store::at).transpose()?;
        Ok(store.map(|store| store.remembered_in(self.mark_folder.join(ARCHIVE_END_FILE))))
    }

    pub(crate) fn check(&self, genesis: &Genesis) -> Result<(), NodeError> {
        // The chain may have more members than the genesis, and gives their addresses.
        let members = genesis.members.len();
        if self.peers.len() < members {
            return Err(NodeError::PeerCount { addresses: self.peers.len(), members });
        }
        if self.validator.index() >= self.peers.len().min(VALIDATORS_MAX) {
            return Err(NodeError::UnknownValidator { validator: self.validator, members });
        }
        let has_port =
            |address: &str| address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        if let Some(address) = self.peers.iter().find(|address| !address.is_empty() && !has_port(address)) {
            return Err(NodeError::PeerAddress { address: address.clone() });
        }
        if self.test.is_some() && genesis.test.is_none() { Err(NodeError::NotTestNetwork) } else { Ok(()) }
    }

    /// Refuses a `key` that is another validator's among `keys`.
    pub(crate) fn check_key(
        &self,
        key: PublicKey,
        keys: impl Iterator<Item = PublicKey>,
    ) -> Result<(), NodeError> {
        match (0..)
            .map(ValidatorId)
            .zip(keys)
            .find(|(owner, theirs)| *theirs == key && *owner != self.validator)
        {
            Some((owner, _)) => {
                Err(NodeError::OthersKey { validator: self.validator, owner, path: self.key.clone() })
            }
            None => Ok(()),
        }
    }

    pub(crate) fn within(mut self, folder: &Path) -> Self {
        let own = [&mut self.genesis, &mut self.key, &mut self.mark_folder, &mut self.data, &mut self.pid];
        let tls = self.api_tls.iter_mut();
        let tls = tls.flat_map(|tls| {
            [&mut tls.certificate, &mut tls.key, &mut tls.client_authority]
                .into_iter()
                .chain(&mut tls.reader_authority)
        });
        let test = self.test.iter_mut().flat_map(|test| test.account_keys.iter_mut().chain(&mut test.wan));
        for path in own.into_iter().chain(tls).chain(test) {
            *path = folder.join(&path);
        }
        for path in self.archive.iter_mut().filter(|url| !url.contains("://")) {
            *path = folder.join(&path).to_string_lossy().into();
        }
        self
    }
}
