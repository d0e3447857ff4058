//! TLS for the client API. Validators and clients both use this crate, so they read a file in the same way and judge a
//! certificate by the same rules, which [`TrustList`] states.
//!
//! Times are in seconds since 1970.

mod certificate;
mod claim;
mod clients;
mod handshake;
mod identity;
mod list;
mod name;
mod pem;
mod revocation;

pub use certificate::{Fingerprint, fingerprint, subject};
pub use clients::{Admission, Clients, Role};
pub use handshake::{PROVIDER, client_config, server_config};
pub use identity::{Chain, Identity};
pub use list::TrustList;

/// Why a file cannot be used. The caller names the file.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unusable(String);

pub fn now() -> i64 {
    rustls::pki_types::UnixTime::now().as_secs() as i64
}
