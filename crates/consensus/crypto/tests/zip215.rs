//! One verdict on every path: alone, in batches of any size, and by both libraries.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest as _, Sha512};
use switchyard_crypto::*;

const MESSAGE: &[u8] = b"pay 5";
/// How many good signatures join the one under test: libraries change their method with the size.
const COMPANIES: [usize; 4] = [0, 1, 32, 200];

type Signed = (PublicKey, Signature);

fn context() -> Context {
    Context::new(Purpose::Submission, &Digest([7; 32]))
}

fn honest(count: usize) -> Vec<Signed> {
    let sign = |seed| {
        let key = SecretKey::from_seed(&[seed as u8; 32]);
        (key.public_key(), key.sign(&context(), MESSAGE))
    };
    (0..count).map(sign).collect()
}

fn signature(r: [u8; 32], s: [u8; 32]) -> Signature {
    Signature([r, s].as_flattened().try_into().unwrap())
}

fn batch_accepts<'a>(items: impl IntoIterator<Item = &'a Signed>) -> bool {
    let mut batch = SignatureBatch::new(context(), 0);
    items.into_iter().for_each(|(key, signature)| batch.push(key, MESSAGE, signature));
    let verdict = batch.all_valid_by(Arithmetic::Commonware);
    assert_eq!(batch.all_valid_by(Arithmetic::Zebra), verdict);
    verdict
}

fn assert_verdicts(cases: &[Signed], expected: bool) {
    let good = honest(200);
    for (number, case @ (key, signature)) in cases.iter().enumerate() {
        let zebra = ed25519_zebra::VerificationKey::try_from(key.0)
            .and_then(|key| key.verify(&signature.0.into(), &context().signed_bytes(MESSAGE)));
        assert_eq!(zebra.is_ok(), expected, "zebra on {key} {signature}");
        assert_eq!(key.verifies(&context(), MESSAGE, signature), expected, "alone: {key} {signature}");
        for company in COMPANIES {
            let (before, after) = good[..company].split_at(number % (company + 1));
            let verdict = batch_accepts(before.iter().chain([case]).chain(after));
            assert_eq!(verdict, expected, "among {company}: {key} {signature}");
        }
    }
    assert_eq!(batch_accepts(cases), expected);
}

/// The field's prime plus `excess`, which is a second encoding of `excess`.
fn unreduced(excess: u8) -> [u8; 32] {
    let mut bytes = [0xff; 32];
    (bytes[0], bytes[31]) = (0xed + excess, 0x7f);
    bytes
}

/// The 8 points of small order, and their 6 other encodings.
fn small_order_encodings() -> Vec<[u8; 32]> {
    let with_other_sign = |mut bytes: [u8; 32]| {
        bytes[31] ^= 0x80;
        bytes
    };
    let unsigned = EIGHT_TORSION.iter().map(|point| point.compress().0).chain([unreduced(0), unreduced(1)]);
    let mut all: Vec<_> = unsigned.flat_map(|bytes| [bytes, with_other_sign(bytes)]).collect();
    all.sort();
    all.dedup();
    assert_eq!(all.len(), 14);
    all
}

fn not_points() -> impl Iterator<Item = [u8; 32]> {
    let candidates = (0..19).map(unreduced).chain((0..32).map(|byte| [byte; 32]));
    candidates.filter(|bytes| CompressedEdwardsY(*bytes).decompress().is_none())
}

#[test]
fn signatures_are_plain_ed25519_over_the_signed_bytes() {
    for (seed, (key, signature)) in (0..).zip(honest(20)) {
        let zebra = ed25519_zebra::SigningKey::from([seed; 32]);
        assert_eq!(key.0, <[u8; 32]>::from(ed25519_zebra::VerificationKey::from(&zebra)));
        assert_eq!(signature.0, zebra.sign(&context().signed_bytes(MESSAGE)).to_bytes());
    }
    assert_verdicts(&honest(20), true);
}

#[test]
fn every_pair_of_small_order_points_is_accepted() {
    let points = small_order_encodings();
    let pairs =
        points.iter().flat_map(|key| points.iter().map(|r| (PublicKey(*key), signature(*r, [0; 32]))));
    assert_verdicts(&pairs.collect::<Vec<_>>(), true);
}

#[test]
fn a_small_order_component_in_the_key_or_the_nonce_is_accepted() {
    let (secret, nonce) = (Scalar::from(1_234_567_u64).invert(), Scalar::from(7_654_321_u64).invert());
    let sign = |key_torsion: &EdwardsPoint, nonce_torsion: &EdwardsPoint| {
        let key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
        let r = (EdwardsPoint::mul_base(&nonce) + nonce_torsion).compress().0;
        let hash = Sha512::digest([&r[..], &key, &context().signed_bytes(MESSAGE)].concat());
        let s = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
        (PublicKey(key), signature(r, s.to_bytes()))
    };
    let cases = EIGHT_TORSION.iter().flat_map(|key| EIGHT_TORSION.iter().map(|nonce| sign(key, nonce)));
    assert_verdicts(&cases.collect::<Vec<_>>(), true);
}

#[test]
fn an_unreduced_scalar_is_refused() {
    let plus_group_order = |(key, mut signature): Signed| {
        let mut carry = 1;
        for (byte, order_less_one) in signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            let sum = u16::from(*byte) + u16::from(order_less_one) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        (key, signature)
    };
    let weak = small_order_encodings().into_iter().map(|point| (PublicKey(point), signature(point, [0; 32])));
    assert_verdicts(&honest(8).into_iter().chain(weak).map(plus_group_order).collect::<Vec<_>>(), false);
}

#[test]
fn bytes_that_are_no_point_are_refused() {
    let identity = EIGHT_TORSION[0].compress().0;
    let as_key_and_as_nonce = |bytes| {
        [(PublicKey(bytes), signature(identity, [0; 32])), (PublicKey(identity), signature(bytes, [0; 32]))]
    };
    assert_verdicts(&not_points().flat_map(as_key_and_as_nonce).collect::<Vec<_>>(), false);
}

#[test]
fn any_changed_byte_is_refused() {
    let (key, signature) = honest(1)[0];
    let change = |place: usize| {
        let (mut key, mut signature) = (key, signature);
        *key.0.iter_mut().chain(&mut signature.0).nth(place).unwrap() ^= 1 << (place % 8);
        (key, signature)
    };
    assert_verdicts(&(0..96).map(change).collect::<Vec<_>>(), false);
}

#[test]
fn two_forgeries_whose_errors_cancel_are_refused_together() {
    let shift = |(key, Signature(bytes)): Signed, by: Scalar| {
        let s = Scalar::from_bytes_mod_order(*bytes.last_chunk().unwrap()) + by;
        (key, signature(*bytes.first_chunk().unwrap(), s.to_bytes()))
    };
    let good = honest(2);
    assert_verdicts(&[shift(good[0], Scalar::ONE), shift(good[1], -Scalar::ONE)], false);
    assert_verdicts(&[shift(good[0], Scalar::ONE), shift(good[0], -Scalar::ONE)], false);
}

#[test]
fn a_signature_serves_one_purpose_scope_and_message() {
    let (key, signature) = honest(1)[0];
    assert!(!key.verifies(&Context::new(Purpose::Approval, &Digest([7; 32])), MESSAGE, &signature));
    assert!(!key.verifies(&Context::new(Purpose::Submission, &Digest([8; 32])), MESSAGE, &signature));
    assert!(!key.verifies(&context(), b"pay 6", &signature));
}

#[test]
fn the_weak_keys_are_those_of_small_order_and_those_that_are_no_point() {
    assert!(small_order_encodings().into_iter().chain(not_points()).all(|bytes| PublicKey(bytes).is_weak()));
    assert!(honest(50).iter().all(|(key, _)| !key.is_weak()));
}
