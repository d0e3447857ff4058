//! The `--net` folder: the genesis, and where the validators listen.

use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use switchyard_types::{AccountId, Committee, EpochChain, Genesis, ValidatorId, full_bic, limits};

use crate::checkpoint::read_checkpoint;
use crate::file::{FileError, Placement, read_text, write_file};
use crate::genesis_file::{read_genesis, write_genesis};

/// Where one validator listens, each as `host:port`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Addresses {
    pub peer: String,
    pub api: String,
    pub http: String,
}

impl Addresses {
    /// Three ports in a row, from `peer_port`.
    pub fn consecutive(host: &str, peer_port: u16) -> Self {
        let address = |offset| format!("{host}:{}", u32::from(peer_port) + offset);
        Self { peer: address(0), api: address(1), http: address(2) }
    }
}

/// PEM files for TLS to the validators' client APIs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Credentials {
    /// The validators' API certificates, or the authorities that sign them.
    pub ca: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl Credentials {
    /// Where a network's folder keeps them.
    pub fn in_folder(folder: &Path) -> Self {
        Self {
            ca: folder.join("api-ca.pem"),
            certificate: folder.join("client.pem"),
            key: folder.join("client.key"),
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AddressFile {
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    observers: Vec<String>,
    validators: Vec<Addresses>,
}

/// Where clients on a validator's own machine reach it, if that is not where others do.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LocalFile {
    validator: ValidatorId,
    api: String,
}

#[derive(Clone, Debug)]
pub struct Network {
    pub genesis: Genesis,
    /// By member's number, for the founders at least. An address that a member has posted on the chain is tried first.
    pub validators: Vec<Addresses>,
    /// The client APIs of observers, each as `host:port`. Reads go to them first.
    pub observers: Vec<String>,
    /// Whether reads go to the validators when the observers fail. See [`Self::through`].
    pub reads_from_validators: bool,
    /// Present if the folder holds `api-ca.pem`. Without it, only loopback addresses are used.
    pub tls: Option<Credentials>,
    /// Present if the folder holds `checkpoint.json`. Proofs then start from it.
    pub checkpoint: Option<EpochChain>,
    /// The file in which clients keep the newest records of the members that they have proved.
    pub roster: Option<PathBuf>,
    /// The validator that is reached at its listed address, whatever it has posted.
    pub local: Option<ValidatorId>,
    /// The BIC of the institution for which the client acts. See [`Self::for_institution`].
    pub institution: Option<String>,
}

impl Network {
    pub const GENESIS_FILE: &str = "genesis.json";
    pub const ADDRESS_FILE: &str = "network.toml";
    pub const LOCAL_FILE: &str = "local.toml";
    pub const CHECKPOINT_FILE: &str = "checkpoint.json";
    pub const ROSTER_FILE: &str = "members.json";

    pub fn new(genesis: Genesis, validators: Vec<Addresses>) -> Self {
        assert!(validators.len() >= genesis.members.len(), "each founder has a validator");
        Self {
            genesis,
            validators,
            observers: Vec::new(),
            reads_from_validators: true,
            tls: None,
            checkpoint: None,
            roster: None,
            local: None,
            institution: None,
        }
    }

    /// Sends every read through `observers`, in place of any that were listed. Only payments then connect to validators.
    #[must_use]
    pub fn through(self, observers: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            observers: observers.into_iter().map(Into::into).collect(),
            reads_from_validators: false,
            ..self
        }
    }

    /// For a client that sees only what the institution with this `bic` may, which is all that its certificate allows.
    ///
    /// Any account but its own is then missing, and witnesses stand in for the proofs of accounts, holds and currencies. A feed
    /// or a statement has only the institution's rows. Calls that read whole blocks are refused.
    #[must_use]
    pub fn for_institution(self, bic: &str) -> Self {
        Self { institution: Some(if bic.len() == 8 { full_bic(bic) } else { bic.into() }), ..self }
    }

    pub fn load(folder: &Path) -> Result<Self, FileError> {
        let genesis = read_genesis(&folder.join(Self::GENESIS_FILE))?;
        let path = folder.join(Self::ADDRESS_FILE);
        let AddressFile { mut validators, observers } = read_toml(&path)?;
        let (listed, members) = (validators.len(), genesis.members.len());
        if listed < members {
            let reason = format!("it lists {listed} validators, and the genesis has {members} members");
            return Err(FileError::new(&path, reason));
        }
        let mut local = None;
        if let Some(path) = Some(folder.join(Self::LOCAL_FILE)).filter(|path| path.exists()) {
            let LocalFile { validator, api } = read_toml(&path)?;
            let unknown = || FileError::new(&path, format!("there is no validator {validator}"));
            validators.get_mut(validator.index()).ok_or_else(unknown)?.api = api;
            local = Some(validator);
        }
        let tls = Some(Credentials::in_folder(folder)).filter(|tls| tls.ca.exists());
        let checkpoint = Some(folder.join(Self::CHECKPOINT_FILE)).filter(|path| path.exists());
        let checkpoint = checkpoint.map(|path| read_checkpoint(&path, &genesis)).transpose()?;
        let roster = Some(folder.join(Self::ROSTER_FILE));
        Ok(Self { observers, tls, checkpoint, roster, local, ..Self::new(genesis, validators) })
    }

    /// Writes the genesis and the addresses into an existing folder.
    pub fn save(&self, folder: &Path) -> Result<(), FileError> {
        let addresses =
            AddressFile { observers: self.observers.clone(), validators: self.validators.clone() };
        write_toml(&folder.join(Self::ADDRESS_FILE), &addresses)?;
        write_genesis(&folder.join(Self::GENESIS_FILE), &self.genesis)
    }

    /// Sends the clients that use this very `folder` to `api` for one validator. Copies of its addresses stay fit for others.
    pub fn save_local(folder: &Path, validator: ValidatorId, api: String) -> Result<(), FileError> {
        write_toml(&folder.join(Self::LOCAL_FILE), &LocalFile { validator, api })
    }

    /// Observers have the highest numbers, which leaves those after the members' to newcomers.
    pub(crate) fn observer_numbers(&self) -> impl Iterator<Item = ValidatorId> + Clone + use<> {
        (limits::VALIDATORS_MAX.saturating_sub(self.observers.len()) as u16..limits::VALIDATORS_MAX as u16)
            .map(ValidatorId)
    }

    /// The founders. [`Client::committee`](crate::Client::committee) follows the chain.
    pub fn committee(&self) -> Committee {
        self.genesis.committee()
    }

    /// The member that holds `account`, if the genesis says.
    pub fn member_of(&self, account: AccountId) -> Option<ValidatorId> {
        self.genesis.member_of(account)
    }
}

fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    toml::from_str(&read_text(path)?).map_err(|error| FileError::new(path, error))
}

fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    write_file(path, toml::to_string(value).map_err(|error| FileError::new(path, error))?, Placement::Replace)
}

#[cfg(test)]
mod tests {
    use switchyard_types::{FaultModel, TestNetwork, Timestamp};

    use super::*;

    fn saved() -> (tempfile::TempDir, Network) {
        let test = TestNetwork::new(1, 10, 5);
        let genesis = test.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(7));
        let addresses = (0..4).map(|index| Addresses::consecutive("127.0.0.1", 7000 + 3 * index)).collect();
        let (folder, network) = (tempfile::tempdir().unwrap(), Network::new(genesis, addresses));
        network.save(folder.path()).unwrap();
        (folder, network)
    }

    #[test]
    fn a_saved_network_loads_unchanged() {
        let (folder, network) = saved();
        let loaded = Network::load(folder.path()).unwrap();
        assert_eq!((loaded.genesis, loaded.validators), (network.genesis, network.validators));
    }

    #[test]
    fn a_missing_address_is_an_error() {
        let (folder, mut network) = saved();
        network.validators.pop();
        network.save(folder.path()).unwrap();
        assert!(Network::load(folder.path()).unwrap_err().reason.contains("lists 3 validators"));
    }

    #[test]
    fn a_later_version_is_refused_by_its_number() {
        let (folder, _) = saved();
        std::fs::write(folder.path().join(Network::GENESIS_FILE), r#"{"version": 99, "new": 1}"#).unwrap();
        assert!(Network::load(folder.path()).unwrap_err().reason.contains("version is 99"));
    }
}
