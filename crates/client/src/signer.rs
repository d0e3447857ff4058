//! The private key of an operator, an issuer or an account, wherever it is kept.
//!
//! In Python, a key in a device cannot be pickled.
//!
//! Asynchronous calls go on while a device signs. Other calls, such as Rust's `try_sign` and Python's `sign`, wait for it on
//! their caller's thread.
//!
//! A device's URI can stand wherever a key file is expected.

use std::path::Path;

use borsh::BorshSerialize;
use switchyard_crypto::Context;
use switchyard_types::{
    Approvable, Content, Generation, NetworkId, PublicKey, Scope, SecretKey, Signature, Submission, encode,
};

use crate::device::DeviceKey;
use crate::key_file::KeySource;
use crate::{Error, Keys, Signing};

/// A key that was read from a file, or that stays in a PKCS#11 device. Clones share the device's session.
#[derive(Clone)]
pub struct Signer(Kept);

#[derive(Clone)]
enum Kept {
    InMemory(Box<SecretKey>),
    InDevice(DeviceKey),
}

impl From<SecretKey> for Signer {
    fn from(key: SecretKey) -> Self {
        Self(Kept::InMemory(key.into()))
    }
}

impl Signer {
    /// `key` is a PKCS#11 URI, or the path of a key file, which holds a seed or such a URI.
    pub async fn open(key: impl AsRef<Path>) -> Result<Self, Error> {
        Self::open_in(Path::new(""), key.as_ref()).await
    }

    /// The same, with relative paths starting at `folder`.
    pub async fn open_in(folder: &Path, key: &Path) -> Result<Self, Error> {
        let source = KeySource::read(folder, key)?;
        tokio::task::spawn_blocking(|| Self::from_source(source)).await.expect("opening a key does not panic")
    }

    /// As [`Self::open`], for a thread that may block.
    pub fn open_blocking(key: impl AsRef<Path>) -> Result<Self, Error> {
        Self::from_source(KeySource::read(Path::new(""), key.as_ref())?)
    }

    /// Blocks while it logs in to a device.
    pub fn from_source(source: KeySource) -> Result<Self, Error> {
        match source {
            KeySource::Seed(seed) => Ok(SecretKey::from_seed(&seed).into()),
            KeySource::Device(uri) => Ok(Self(Kept::InDevice(DeviceKey::open(uri)?))),
        }
    }

    pub fn public_key(&self) -> PublicKey {
        match &self.0 {
            Kept::InMemory(key) => key.public_key(),
            Kept::InDevice(key) => key.public_key(),
        }
    }

    /// Blocks while a device signs.
    pub fn sign(&self, context: Context, value: &impl BorshSerialize) -> Result<Signature, Error> {
        match &self.0 {
            Kept::InMemory(key) => Ok(key.sign(&context, &encode(value))),
            Kept::InDevice(key) => key.sign(context, encode(value)),
        }
    }

    /// An operator's approval of `motion`. Blocks while a device signs.
    pub fn approve<M: Approvable>(&self, motion: &M, generation: Generation) -> Result<Signature, Error> {
        self.sign(M::approval_context(generation), motion)
    }
}

/// One key signs for every actor.
impl Keys for Signer {
    fn key_of(&self, _: Scope) -> Option<PublicKey> {
        Some(self.public_key())
    }

    fn sign_content(&self, network: &NetworkId, content: Content) -> Result<Submission, Error> {
        let signature = self.sign(Submission::context(network), &content)?;
        Ok(Submission { key: self.public_key(), signature, content })
    }

    fn sign_content_async<'a>(&'a self, network: &'a NetworkId, content: Content) -> Signing<'a> {
        Box::pin(async move {
            let Kept::InDevice(key) = &self.0 else { return self.sign_content(network, content) };
            let signature = key.sign_async(Submission::context(network), encode(&content)).await?;
            Ok(Submission { key: key.public_key(), signature, content })
        })
    }
}
