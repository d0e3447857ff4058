//! Where a device's PIN comes from.

use std::path::Path;

use cryptoki::types::AuthPin;
use switchyard_crypto::{Digest, HashDomain};

use super::Fault;
use crate::file::read_text;
use crate::key_file::require_private;

pub const PIN_VARIABLE: &str = "SWITCHYARD_PIN";
const PIN: HashDomain = HashDomain::new("switchyard device pin");

pub struct Pin {
    pub secret: AuthPin,
    /// It tells PINs apart within this process, and never leaves it.
    pub digest: Digest,
}

impl Pin {
    /// None for a device that has its own keypad, or needs no PIN.
    pub fn find(file: Option<&Path>) -> Result<Option<Self>, Fault> {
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
