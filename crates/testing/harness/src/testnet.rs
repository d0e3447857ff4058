//! Writes a test network's folder. The same [`Spec`] gives the same network on any machine.

use std::fs;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::{Path, PathBuf};

use switchyard_client::{Credentials, FileError, Network, Placement, create_folder, key_file, write_file};
use switchyard_node::test_keys::{ACCOUNT_KEYS_FILE, account_keys};
pub use switchyard_node::test_network::validator_folder;
use switchyard_node::tls::{self, KeySource};
use switchyard_node::{ApiTls, Config, NodeError, TestSettings, Wan};
use switchyard_types::{
    Committee, FaultModel, FormatVersion, Genesis, TestKey, TestNetwork, Timestamp, ValidatorId,
};

use crate::ports::Host;

pub const OPENING_BALANCE_DEFAULT: u64 = 1_000_000_000;
const API_KEY_FILE: &str = "api.key";
const WAN_FILE: &str = "wan.toml";

#[derive(Clone, Debug)]
pub struct Spec {
    /// One for each validator.
    pub hosts: Vec<Host>,
    pub test: TestNetwork,
    /// Each with its exponent.
    pub currencies: Vec<(String, u8)>,
    pub protocol: String,
    pub model: FaultModel,
    pub time: Timestamp,
    /// That of the first epoch.
    pub version: FormatVersion,
    /// A file that describes a wide-area network to emulate.
    pub wan: Option<PathBuf>,
    pub prune_after_seconds: Option<NonZeroU64>,
    /// By default, enough for the number of validators.
    pub buffer_cap_mib: Option<u32>,
    /// By default, the node's own default, or fewer where validators share a machine.
    pub verifiers: Option<NonZeroUsize>,
}

#[derive(Debug, thiserror::Error)]
pub enum WriteError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Node(#[from] NodeError),
}

impl Spec {
    /// A new network on free loopback ports, with a random seed.
    pub fn local(validators: usize, accounts: u32, protocol: &str, model: FaultModel) -> Option<Self> {
        let seed = rand::random::<u32>().into();
        Some(Self {
            hosts: Host::free_on_loopback(validators)?,
            test: TestNetwork::new(seed, accounts, OPENING_BALANCE_DEFAULT),
            currencies: Vec::new(),
            protocol: protocol.into(),
            model,
            time: switchyard_client::now(),
            version: FormatVersion::NEWEST,
            wan: None,
            prune_after_seconds: None,
            buffer_cap_mib: None,
            verifiers: None,
        })
    }

    pub fn genesis(&self) -> Genesis {
        let genesis =
            self.test.genesis(Committee::new(self.hosts.len()), &self.protocol, self.model, self.time);
        Genesis { version: self.version.0.into(), ..genesis }.with_test_currencies(&self.currencies)
    }

    /// The genesis is written last, so a folder that has one is whole.
    pub fn write(&self, folder: &Path) -> Result<Network, WriteError> {
        self.write_all(folder, !self.hosts.iter().all(Host::is_loopback))
    }

    /// The same, but clients need certificates on loopback too.
    pub fn write_with_tls(&self, folder: &Path) -> Result<Network, WriteError> {
        self.write_all(folder, true)
    }

    fn write_all(&self, folder: &Path, has_tls: bool) -> Result<Network, WriteError> {
        let wan = self.wan.as_deref().map(read_wan).transpose()?;
        create_folder(folder)?;
        if let Some(text) = wan {
            write_file(&folder.join(WAN_FILE), text, Placement::Replace)?;
        }
        let mut network = Network::new(self.genesis(), self.hosts.iter().map(Host::addresses).collect());
        if has_tls {
            network.tls = Some(self.write_credentials(folder)?);
        }
        for validator in network.committee().validators() {
            let (home, config) = (validator_folder(folder, validator), self.config(&network, validator));
            switchyard_node::set_up(&home, &config, &network.genesis)?;
            key_file::write(&home.join(&config.key), &self.test.key_seed(TestKey::Validator(validator)))?;
        }
        let keys = folder.join(ACCOUNT_KEYS_FILE);
        write_file(&keys, account_keys(self.test).as_flattened(), Placement::Replace)?;
        network.save(folder)?;
        Ok(network)
    }

    fn config(&self, network: &Network, validator: ValidatorId) -> Config {
        let shared = |file: &str| Path::new("..").join(file);
        let host = &self.hosts[validator.index()];
        let peers = network.validators.iter().map(|addresses| addresses.peer.clone()).collect();
        let mut config = Config::new(validator, shared(Network::GENESIS_FILE), peers, host.listen());
        config.buffer_cap_mib = self.buffer_cap_mib;
        let sharing = self.hosts.iter().filter(|other| other.name == host.name).count();
        let spare_cores = NonZeroUsize::new(crate::cores() / sharing).unwrap_or(NonZeroUsize::MIN);
        let fitting = if sharing > 1 { config.verifiers.min(spare_cores) } else { config.verifiers };
        config.verifiers = self.verifiers.unwrap_or(fitting);
        config.cores = (sharing > 1).then_some(spare_cores);
        config.prune_after_seconds = self.prune_after_seconds;
        let Credentials { ca, certificate, .. } = Credentials::in_folder(&shared(""));
        let api_tls = ApiTls {
            certificate: ca,
            key: shared(API_KEY_FILE),
            client_authority: certificate,
            reader_authority: None,
        };
        config.api_tls = network.tls.is_some().then_some(api_tls);
        let wan = self.wan.as_ref().map(|_| shared(WAN_FILE));
        config.test = Some(TestSettings { account_keys: Some(shared(ACCOUNT_KEYS_FILE)), wan });
        config
    }

    /// One identity for all validators and one for all clients, from keys that no member or account uses.
    fn write_credentials(&self, folder: &Path) -> Result<Credentials, FileError> {
        let (files, nobody) = (Credentials::in_folder(folder), ValidatorId(u16::MAX));
        let hosts: Vec<_> = self.hosts.iter().map(Host::bare_name).collect();
        let source = |key| KeySource::Seed(self.test.key_seed(key));
        let api_key = folder.join(API_KEY_FILE);
        tls::write_identity(&files.ca, &api_key, "test api", &hosts, source(TestKey::Validator(nobody)))?;
        tls::write_identity(
            &files.certificate,
            &files.key,
            "test client",
            &[],
            source(TestKey::Operator(nobody)),
        )?;
        Ok(files)
    }
}

fn read_wan(path: &Path) -> Result<String, FileError> {
    let text = fs::read_to_string(path).map_err(|error| FileError::new(path, error))?;
    Wan::parse(&text).map_err(|error| FileError::new(path, error))?;
    Ok(text)
}
