use commonware_codec::DecodeExt;
use commonware_cryptography_curve25519::signing;
use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::bytes::byte_string;
use crate::{Arithmetic, Digest};

byte_string!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
byte_string!(
    /// An Ed25519 signature.
    Signature,
    64
);

/// What a signature is for, so that none made for one purpose serves another.
#[derive(Clone, Copy, Debug)]
#[repr(u8)]
pub enum Purpose {
    Submission = 1,
    Statement = 2,
    Approval = 3,
    Mark = 4,
    Payload = 20,
    Genesis = 5,
    Possession = 6,
    OperatorChange = 7,
    Decision = 8,
    Currency = 9,
    Import = 10,
    Activation = 11,
    Membership = 12,
    Application = 13,
    Registry = 14,
    Notice = 15,
    Witness = 32,
    Freshness = 33,
}

/// The prefix of all signed bytes: the byte 37 (its own length), `SWY1`, the purpose, and the id of
/// the network or the epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Context(pub(crate) [u8; 37]);

impl Context {
    pub fn new(purpose: Purpose, scope: &Digest) -> Self {
        let mut bytes = [0; 37];
        bytes[..4].copy_from_slice(b"SWY1");
        bytes[4] = purpose as u8;
        bytes[5..].copy_from_slice(&scope.0);
        Self(bytes)
    }

    /// The exact bytes that plain Ed25519 signs for `message`.
    pub fn signed_bytes(&self, message: &[u8]) -> Vec<u8> {
        [&[self.0.len() as u8], &self.0[..], message].concat()
    }
}

/// An Ed25519 private key: the one seam through which anything is signed.
#[derive(Clone)]
pub struct SecretKey(signing::SigningKey);

impl SecretKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(decode(seed))
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().as_ref().try_into().expect("a public key has 32 bytes"))
    }

    pub fn sign(&self, context: &Context, message: &[u8]) -> Signature {
        Signature(self.0.sign(&context.0, message).as_ref().try_into().expect("a signature has 64 bytes"))
    }
}

impl PublicKey {
    #[must_use]
    pub fn verifies(&self, context: &Context, message: &[u8], signature: &Signature) -> bool {
        all_valid(context, &[Signed { key: *self, message, signature: *signature }])
    }

    /// Whether this is no point on the curve, or one of small order, for which anyone can sign.
    pub fn is_weak(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_none_or(|point| point.is_small_order())
    }
}

/// Signatures to check together, which costs about a quarter of checking each alone.
pub struct SignatureBatch<'a> {
    context: Context,
    items: Vec<Signed<'a>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Signed<'a> {
    pub key: PublicKey,
    pub message: &'a [u8],
    pub signature: Signature,
}

impl<'a> SignatureBatch<'a> {
    pub fn new(context: Context, capacity: usize) -> Self {
        Self { context, items: Vec::with_capacity(capacity) }
    }

    pub fn push(&mut self, key: &PublicKey, message: &'a [u8], signature: &Signature) {
        self.items.push(Signed { key: *key, message, signature: *signature });
    }

    /// Whether every signature is good. The weights are random, but the verdict does not depend on them.
    #[must_use]
    pub fn all_valid(&self) -> bool {
        all_valid(&self.context, &self.items)
    }

    /// The same verdict as [`Self::all_valid`], as another kind of processor would reach it.
    #[must_use]
    pub fn all_valid_by(&self, arithmetic: Arithmetic) -> bool {
        arithmetic.check(&self.context, &self.items)
    }
}

fn all_valid(context: &Context, items: &[Signed]) -> bool {
    let check = |context: &Context, items: &[Signed]| Arithmetic::quickest().check(context, items);
    #[cfg(feature = "memo")]
    return crate::memo::all_valid(context, items, check);
    #[cfg(not(feature = "memo"))]
    check(context, items)
}

pub(crate) fn decode<T: DecodeExt<()>>(bytes: &[u8]) -> T {
    T::decode(commonware_codec::Copying(bytes)).expect("the length is fixed by the type")
}
