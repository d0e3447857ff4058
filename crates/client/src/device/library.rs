//! A device's library, which all of its tokens share.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error as LibraryError, RvError};
use parking_lot::{Mutex, RwLock};

use super::Fault;

/// A token that hangs must not hold up the others for longer.
const RESTART_WAIT_MAX: Duration = Duration::from_secs(1);

/// A library is loaded once in a process, and is never unloaded.
static LIBRARIES: Mutex<BTreeMap<PathBuf, Arc<Library>>> = Mutex::new(BTreeMap::new());

pub struct Library {
    pub calls: Pkcs11,
    /// Counts its restarts, each of which ends all sessions. Hold it during every call.
    pub restarts: RwLock<u64>,
    /// Otherwise another part of the program has started it, and may have sessions.
    is_own: bool,
}

impl Library {
    pub fn at(path: &Path) -> Result<Arc<Self>, Fault> {
        // The loader itself searches for a bare name.
        let (file, mut libraries) = (path.canonicalize().unwrap_or(path.into()), LIBRARIES.lock());
        if !libraries.contains_key(&file) {
            let calls = Pkcs11::new(path)
                .map_err(|error| Fault::lasting(format!("its library cannot be loaded: {error}")))?;
            let library = Self { is_own: start(&calls)?, calls, restarts: RwLock::default() };
            libraries.insert(file.clone(), library.into());
        }
        Ok(libraries[&file].clone())
    }

    /// Many libraries look for tokens only when they start. None is restarted if any was found started, since that may be
    /// this one under a name that no symbolic link explains.
    pub fn restart(&self) -> Result<(), Fault> {
        if self.is_own
            && let Some(mut restarts) = self.restarts.try_write_for(RESTART_WAIT_MAX)
            && LIBRARIES.lock().values().all(|library| library.is_own)
        {
            *restarts += 1;
            // This fails if the last start has.
            self.calls.clone().finalize().ok();
            start(&self.calls)?;
        }
        Ok(())
    }
}

/// Returns whether nobody had started it before.
fn start(calls: &Pkcs11) -> Result<bool, Fault> {
    match calls.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
        Err(LibraryError::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => Ok(false),
        started => Ok(started.map(|()| true)?),
    }
}
