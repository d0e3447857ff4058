//! BLAKE3 hashes and Ed25519 signatures under the ZIP-215 rules, by which a batch check and a single
//! check always agree. Every hash and every signature names its purpose.

mod arithmetic;
mod bytes;
mod hash;
mod lanes;
#[cfg(feature = "memo")]
mod memo;
mod prefetch;
mod prefix;
mod signature;

pub use arithmetic::Arithmetic;
pub use hash::{Digest, HashDomain};
pub use lanes::{hash_all, hash_each};
#[cfg(feature = "memo")]
pub use memo::remember_good_signatures;
pub use prefetch::prefetch;
pub use prefix::provable_prefix_bytes;
pub use signature::{Context, PublicKey, Purpose, SecretKey, Signature, SignatureBatch};
