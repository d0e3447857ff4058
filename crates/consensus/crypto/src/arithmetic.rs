//! Chooses the library that checks a batch of signatures. Both follow ZIP-215, so their verdicts agree.

use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::VerifyingKey;
use commonware_parallel::Sequential;

use crate::signature::{Context, Signed, decode};

/// See journal/decisions/signatures-without-avx-512.md for the timings.
#[derive(Clone, Copy, Debug)]
pub enum Arithmetic {
    /// Has vector code for AVX-512 IFMA and for Arm.
    Commonware,
    /// Has vector code for AVX2.
    Zebra,
}

impl Arithmetic {
    pub(crate) fn quickest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && !is_x86_feature_detected!("avx512ifma") {
            return Self::Zebra;
        }
        Self::Commonware
    }

    pub(crate) fn check(self, context: &Context, items: &[Signed]) -> bool {
        let namespace = &context.0[..];
        match (items, self) {
            ([], _) => true,
            ([one], _) => {
                decode::<VerifyingKey>(&one.key.0).verify(namespace, one.message, &decode(&one.signature.0))
            }
            (_, Self::Commonware) => VerifyingKey::verify_batch(
                &mut rand::rng(),
                &Vec::from_iter(
                    items.iter().map(|its| (decode(&its.key.0), decode(&its.signature.0), its.message)),
                ),
                |_, (public_key, signature, message)| BatchEntry {
                    namespace,
                    message,
                    public_key,
                    signature,
                },
                &Sequential,
            ),
            (_, Self::Zebra) => {
                let mut verifier = ed25519_zebra::batch::Verifier::new();
                for Signed { key, message, signature } in items {
                    verifier.queue((key.0.into(), signature.0.into(), &context.signed_bytes(message)));
                }
                verifier.verify(rand::rng()).is_ok()
            }
        }
    }
}
