//! A temporary folder for the names that a replay comes across, which would otherwise fill its memory.

use std::sync::Arc;

use switchyard_replica::{Disks, NameShelf};
use switchyard_types::NetworkId;
use switchyard_user_io::Failure;
use tempfile::TempDir;

pub struct Scratch {
    pub names: NameShelf,
    _folder: TempDir,
}

impl Scratch {
    pub fn new(network: NetworkId) -> Result<Arc<Self>, Failure> {
        let folder = TempDir::with_prefix("switchyard-")
            .map_err(|error| Failure::file(&std::env::temp_dir(), error))?;
        let names =
            Disks::real(folder.path(), folder.path()).and_then(|disks| NameShelf::open(&disks, network));
        Ok(Arc::new(Self {
            names: names.map_err(|error| Failure::file(folder.path(), error))?,
            _folder: folder,
        }))
    }
}
