//! The validators' folders within that of a test network.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use switchyard_client::{Network, create_folder, key_file};
use switchyard_types::{TestKey, ValidatorId, ValidatorSet, limits};

use crate::ports::Host;
use crate::{CONFIG_FILE, Config, NodeError};

pub fn validator_folder(net: &Path, validator: ValidatorId) -> PathBuf {
    net.join(format!("validator-{validator}"))
}

/// The validators that are set up in a test network's folder.
pub fn validators_in(net: &Path) -> ValidatorSet {
    let names = fs::read_dir(net).into_iter().flatten().flatten().map(|entry| entry.file_name());
    let numbers = names.filter_map(|name| name.to_str()?.strip_prefix("validator-")?.parse().ok());
    let is_set_up = |its: &ValidatorId| {
        its.index() < limits::VALIDATORS_MAX && validator_folder(net, *its).join(CONFIG_FILE).exists()
    };
    numbers.filter(is_set_up).collect()
}

/// Writes the folder of a member that has been admitted, with the settings of another validator's.
pub fn add_validator(
    net: &Path,
    network: &Network,
    member: ValidatorId,
    host: &Host,
) -> Result<(), NodeError> {
    let (test, home) = (network.genesis.test.expect("it is a test network"), validator_folder(net, member));
    let model = validators_in(net).iter().next().unwrap_or(ValidatorId(0));
    let model = Config::as_written(&validator_folder(net, model).join(CONFIG_FILE))?;
    let mut peers = Vec::from_iter(network.newest_addresses().into_iter().map(|addresses| addresses.peer));
    peers.resize(member.index(), String::new());
    peers.push(host.addresses().peer);
    create_folder(&home)?;
    key_file::write(&home.join(&model.key), &test.key_seed(TestKey::Validator(member)))?;
    Config { validator: member, peers, listen: host.listen(), ..model }.create(&home.join(CONFIG_FILE))
}

/// Whether a `testnet` command runs the network in `net`. It then starts any validator that is added there.
pub fn is_supervised(net: &Path) -> bool {
    File::open(net).is_ok_and(|folder| folder.try_lock().is_err())
}
