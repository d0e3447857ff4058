//! A validator's folder: its first set-up, and the files that it reads at each start.

use std::fs::{self, File, Permissions, TryLockError};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::io::Errno;
use switchyard_client::{FileError, Network};
use switchyard_gateway::{InstitutionClients, Tls};
use switchyard_replica::{Disks, MARK_FILE};
use switchyard_transport::Wan;
use switchyard_types::{EpochChain, Genesis, Roster, ValidatorSet};

use crate::{ApiTls, CONFIG_FILE, Config, NodeError, founding};

/// Writes `config.toml`, the mark and the data of a validator that has never signed. The key file and the
/// genesis file are the caller's to write first, and `genesis` must have passed its check.
pub fn set_up(folder: &Path, config: &Config, genesis: &Genesis) -> Result<(), NodeError> {
    FirstSetUp::begin(folder, config, genesis)?.finish(folder, config, genesis)
}

/// The sole use of a folder in which no validator has ever started. Meanwhile its other files can safely be replaced.
pub struct FirstSetUp(Disks);

impl FirstSetUp {
    pub fn begin(folder: &Path, config: &Config, genesis: &Genesis) -> Result<Self, NodeError> {
        switchyard_client::create_folder(folder)?;
        let Config { data, mark_folder, .. } = config.clone().within(folder);
        let disks = open_disks(&data, &mark_folder)?;
        switchyard_replica::set_up(&disks, genesis)?;
        Ok(Self(disks))
    }

    pub fn finish(self, folder: &Path, config: &Config, genesis: &Genesis) -> Result<(), NodeError> {
        founding::keep(&config.clone().within(folder).genesis, genesis, &self.0)?;
        // The configuration comes last, so a folder that has one is whole.
        config.create(&folder.join(CONFIG_FILE))
    }
}

/// Whether a validator has been set up or has run in the folder, wherever its configuration is now.
pub fn has_mark(folder: &Path, config: &Config) -> bool {
    config.clone().within(folder).mark_folder.join(MARK_FILE).exists()
}

/// The data shows every payment and balance, so only its owner can enter a new data folder.
fn open_disks(data: &Path, mark_folder: &Path) -> Result<Disks, NodeError> {
    let is_new = !data.exists();
    let disks = Disks::real(data, mark_folder)?;
    if is_new {
        fs::set_permissions(data, Permissions::from_mode(0o700))
            .map_err(NodeError::file("keep others out of the folder", data))?;
    }
    Ok(disks)
}

/// This process's sole use of a key and a data folder. The locks end with the process, however it ends.
pub(crate) struct Tenancy {
    pub disks: Disks,
    /// On a full disk there is none until pruning has made room.
    pub has_pid_file: bool,
    pid_file: PathBuf,
    _key_lock: File,
}

impl Tenancy {
    pub fn claim(config: &Config) -> Result<Self, NodeError> {
        let _key_lock = lock(&config.key)?;
        let disks = open_disks(&config.data, &config.mark_folder)?;
        let mut this = Self { disks, has_pid_file: false, pid_file: config.pid.clone(), _key_lock };
        this.write_pid_file().ok();
        Ok(this)
    }

    pub fn write_pid_file(&mut self) -> Result<(), NodeError> {
        if !self.has_pid_file {
            fs::write(&self.pid_file, format!("{}\n", std::process::id()))
                .map_err(NodeError::file("write the pid file", &self.pid_file))?;
            self.has_pid_file = true;
        }
        Ok(())
    }
}

impl Drop for Tenancy {
    fn drop(&mut self) {
        fs::remove_file(&self.pid_file).ok();
    }
}

fn lock(path: &Path) -> Result<File, NodeError> {
    let lock = |is_writable| {
        let file = File::options().read(true).write(is_writable).open(path).map_err(TryLockError::Error)?;
        file.try_lock().map(|()| file)
    };
    // NFS locks only a file that is open for writing, and a mounted secret cannot be opened so.
    let is_nfs = |cause: &std::io::Error| Errno::from_io_error(cause) == Some(Errno::BADF);
    match lock(false).or_else(|error| match error {
        TryLockError::Error(cause) if is_nfs(&cause) => lock(true),
        error => Err(error),
    }) {
        Ok(file) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(NodeError::InUse { path: path.into() }),
        Err(TryLockError::Error(cause)) => Err(NodeError::file("take a lock", path)(cause)),
    }
}

/// Reads a file with one of the client's readers, whose errors do not tell a failing disk from a wrong file.
pub(crate) fn read_with<T>(
    read: impl FnOnce(&Path) -> Result<T, FileError>,
    path: &Path,
) -> Result<T, NodeError> {
    read(path)
        .map_err(|error| fs::read(path).map_or_else(NodeError::file("read the file", path), |_| error.into()))
}

/// The checkpoint beside the genesis file, if there is one.
pub(crate) fn read_checkpoint(
    genesis_file: &Path,
    genesis: &Genesis,
) -> Result<Option<EpochChain>, NodeError> {
    let path = genesis_file.with_file_name(Network::CHECKPOINT_FILE);
    let exists = path.is_symlink() || path.try_exists().map_err(NodeError::file("read the file", &path))?;
    exists.then(|| read_with(|path| switchyard_client::read_checkpoint(path, genesis), &path)).transpose()
}

pub(crate) fn read_wan(path: &Path) -> Result<Wan, NodeError> {
    let text = fs::read_to_string(path).map_err(NodeError::file("read the wide-area network", path))?;
    Wan::parse(&text).map_err(NodeError::content("wide-area network", path))
}

/// The contents of the files of [`ApiTls`].
#[derive(Clone)]
pub(crate) struct TlsFiles(pub [FilePair; 2]);

/// Two files that can only change together: the certificate and its key, or the two lists of clients.
pub(crate) type FilePair = [Vec<u8>; 2];

impl TlsFiles {
    pub fn read(files: &ApiTls) -> Result<Self, NodeError> {
        let [identity, lists] = Self::read_pairs(files);
        Ok(Self([identity?, lists?]))
    }

    pub fn read_pairs(files: &ApiTls) -> [Result<FilePair, NodeError>; 2] {
        let read = |action, path: &Path| fs::read(path).map_err(NodeError::file(action, path));
        let readers =
            files.reader_authority.as_ref().map(|path| read("read the API's reader authority", path));
        [
            [read("read the API's certificate", &files.certificate), read("read the API's key", &files.key)],
            [
                read("read the API's client authority", &files.client_authority),
                readers.unwrap_or(Ok(Vec::new())),
            ],
        ]
        .map(|[first, second]| Ok([first?, second?]))
    }

    pub fn parse(
        &self,
        roster: &Roster,
        suspended: ValidatorSet,
        institutions: &Arc<InstitutionClients>,
    ) -> Result<Tls, NodeError> {
        let posted = |is_suspended| {
            let records =
                roster.contacts.iter().filter(move |(its, _)| suspended.contains(**its) == is_suspended);
            records.flat_map(|(member, its)| {
                its.client_certificates.iter().flatten().map(|its| (its.0, *member))
            })
        };
        let [[certificate, key], [writers, readers]] = &self.0;
        Ok(Tls::admitting(
            [certificate, key, writers, readers],
            posted(false),
            posted(true),
            institutions.clone(),
        )?)
    }
}
