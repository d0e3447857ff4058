//! Keys, the genesis, checkpoints and the network's folder. Nothing here starts the runtime, so a process may fork after it,
//! unless it has opened a device.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::PyType;
use switchyard_client::key_file::KeySource;
use switchyard_client::*;
use switchyard_types::{EpochChain, Genesis, SecretKey, TestKey, ValidatorId};

use crate::Object;
use crate::arguments::*;
use crate::errors::{detached, file_error};

/// An Ed25519 private key, in memory or in a PKCS#11 device.
#[pyclass(frozen, name = "SecretKey", module = "switchyard")]
pub struct PyKey {
    pub key: Signer,
    /// Both are None for a key in a device.
    pub in_memory: Option<Arc<SecretKey>>,
    seed: Option<[u8; 32]>,
}

impl PyKey {
    fn of(seed: [u8; 32]) -> Self {
        let key = SecretKey::from_seed(&seed);
        Self { key: key.clone().into(), in_memory: Some(key.into()), seed: Some(seed) }
    }
}

#[pymethods]
impl PyKey {
    #[new]
    fn new(seed: &Object) -> PyResult<Self> {
        // The message must not show what may be most of a key.
        array(seed).map(Self::of).map_err(|_| invalid("a key's seed is 32 bytes"))
    }

    /// Reads a key file, or opens the key in a device that the file or a PKCS#11 URI names.
    #[staticmethod]
    fn load(py: Python, path: PathBuf) -> PyResult<Self> {
        match KeySource::read(Path::new(""), &path).map_err(file_error)? {
            KeySource::Seed(seed) => Ok(Self::of(seed)),
            device => {
                Ok(Self { key: detached(py, || Signer::from_source(device))?, in_memory: None, seed: None })
            }
        }
    }

    #[getter]
    fn public_key(&self) -> [u8; 32] {
        self.key.public_key().0
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<(Bound<'py, PyType>, ([u8; 32],))> {
        let in_device =
            || PyTypeError::new_err("a key in a device cannot be pickled: load it in each process");
        Ok((py.get_type::<Self>(), (self.seed.ok_or_else(in_device)?,)))
    }
}

/// The one file from which every proof starts.
#[pyclass(frozen, name = "Genesis", module = "switchyard")]
pub struct PyGenesis {
    pub genesis: Genesis,
    #[pyo3(get)]
    network_id: [u8; 32],
}

impl PyGenesis {
    fn of(genesis: Genesis) -> Self {
        Self { network_id: genesis.id().0, genesis }
    }

    fn test_key(&self, key: TestKey) -> PyResult<PyKey> {
        Ok(PyKey::of(self.genesis.test.ok_or_else(|| invalid(Error::NotTestNetwork))?.key_seed(key)))
    }
}

#[pymethods]
impl PyGenesis {
    #[new]
    fn new(fields: &Object) -> PyResult<Self> {
        let json = fields.py().import("json")?.call_method1("dumps", (fields,))?;
        parse_genesis(&text(&json)?).map(Self::of).map_err(invalid)
    }

    #[staticmethod]
    fn load(py: Python, path: PathBuf) -> PyResult<Self> {
        py.detach(|| read_genesis(&path).map(Self::of).map_err(file_error))
    }

    /// Whether it leaves out the founding accounts.
    #[getter]
    fn is_short(&self) -> bool {
        self.genesis.omitted.is_some()
    }

    /// The key of a test network's account.
    fn test_account_key(&self, number: &Object) -> PyResult<PyKey> {
        self.test_key(TestKey::Account(account(number)?))
    }

    /// The key with which a test network's member gives its orders.
    fn test_operator_key(&self, number: &Object) -> PyResult<PyKey> {
        self.test_key(TestKey::Operator(member(number)?))
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<(Bound<'py, PyType>, (Object<'py>,))> {
        let json = serde_json::to_string(&self.genesis).expect("a genesis is plain data");
        Ok((py.get_type::<Self>(), (py.import("json")?.call_method1("loads", (json,))?,)))
    }
}

/// Says whose signatures count in each epoch.
#[pyclass(frozen, module = "switchyard")]
pub struct Epochs(pub EpochChain);

#[pymethods]
impl Epochs {
    #[new]
    pub fn new(genesis: &PyGenesis) -> Self {
        Self(EpochChain::new(&genesis.genesis))
    }

    /// Reads a file of `switchyard checkpoint`. Keys that are older than the checkpoint's then prove nothing.
    #[staticmethod]
    fn from_checkpoint(genesis: &PyGenesis, path: PathBuf) -> PyResult<Self> {
        read_checkpoint(&path, &genesis.genesis).map(Self).map_err(file_error)
    }
}

/// The fields of the dataclass `Network`.
type NetworkFields =
    (PyGenesis, Vec<String>, Option<PathBuf>, Option<PathBuf>, Vec<String>, Option<PathBuf>, Option<u16>);

#[pyfunction]
pub fn load_network(py: Python, folder: PathBuf) -> PyResult<NetworkFields> {
    py.detach(|| {
        let folder = std::path::absolute(folder)?;
        let Network { genesis, validators, observers, tls, checkpoint, roster, local, .. } =
            Network::load(&folder).map_err(file_error)?;
        let addresses = validators.into_iter().map(|validator| validator.api).collect();
        let checkpoint = checkpoint.map(|_| folder.join(Network::CHECKPOINT_FILE));
        Ok((
            PyGenesis::of(genesis),
            addresses,
            tls.map(|_| folder),
            checkpoint,
            observers,
            roster,
            local.map(|local| local.0),
        ))
    })
}

pub fn network(value: &Object) -> PyResult<Network> {
    let genesis = field!(value.genesis).cast::<PyGenesis>()?.get().genesis.clone();
    let address = |api: &Object| Ok(Addresses { api: text(api)?, peer: String::new(), http: String::new() });
    let validators = each(field!(value.addresses), address)?;
    let (listed, members) = (validators.len(), genesis.members.len());
    if listed < members {
        return Err(invalid(format!(
            "{listed} validators are listed, and the genesis has {members} members"
        )));
    }
    let tls: Option<PathBuf> = field!(value.tls_folder).extract()?;
    let checkpoint: Option<PathBuf> = field!(value.checkpoint).extract()?;
    let checkpoint =
        checkpoint.map(|path| read_checkpoint(&path, &genesis)).transpose().map_err(file_error)?;
    let observers = each(field!(value.observers), text)?;
    let reads_from_validators = field!(value.reads_from_validators).extract()?;
    let network = Network {
        institution: None,
        genesis,
        validators,
        observers,
        reads_from_validators,
        tls: tls.as_deref().map(Credentials::in_folder),
        checkpoint,
        roster: field!(value.roster).extract()?,
        local: field!(value.local).extract::<Option<u16>>()?.map(ValidatorId),
    };
    let institution: Option<String> = field!(value.institution).extract()?;
    Ok(institution.as_deref().into_iter().fold(network, Network::for_institution))
}

/// Fails if a client could not use the addresses or the credentials. It connects to nobody.
#[pyfunction]
pub fn check_network(network: &Object) -> PyResult<()> {
    let never_run = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    let _entered = never_run.enter();
    Client::new(self::network(network)?, Options::default()).map(drop).map_err(invalid)
}
