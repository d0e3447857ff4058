//! Where a device's PIN comes from.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use cryptoki::types::AuthPin;
use parking_lot::Mutex;
use switchyard_crypto::{Digest, HashDomain};

use super::Fault;
use crate::file::read_text;
use crate::key_file::require_private;

pub const PIN_VARIABLE: &str = "SWITCHYARD_PIN";
const PIN: HashDomain = HashDomain::new("switchyard device pin");

static FILES: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// Whether this process has read a PIN from it. Nothing in such a file shows what it is.
pub fn is_pin_file(path: &Path) -> bool {
    path.canonicalize().is_ok_and(|real| FILES.lock().contains(&real))
}

pub struct Pin {
    pub secret: AuthPin,
    /// It tells PINs apart within this process, and never leaves it.
    pub digest: Digest,
}

impl Pin {
    /// None for a device that has its own keypad, or needs no PIN.
    pub fn find(file: Option<&Path>) -> Result<Option<Self>, Fault> {
        FILES.lock().extend(file.and_then(|file| file.canonicalize().ok()));
        let text = match file {
            // The error leaves out the path, in case a user has written the PIN in its place.
            Some(file) => {
                (read_text(file).and_then(|text| require_private(file).map(|()| text))).map_err(|error| {
                    Fault::lasting(format!("the file that `pin-source` names: {}", error.reason))
                })?
            }
            None => std::env::var(PIN_VARIABLE).unwrap_or_default(),
        };
        let pin = Some(text.trim_end_matches(['\r', '\n'])).filter(|pin| !pin.is_empty());
        Ok(pin.map(|pin| Self { secret: pin.into(), digest: PIN.hash_value(&pin) }))
    }
}
