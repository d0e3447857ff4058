//! A datagram is its number, which is also its nonce, and then a sealed body.

use std::sync::Arc;

use parking_lot::Mutex;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use switchyard_types::ValidatorId;

/// What a datagram holds beside its body.
pub(crate) const ENVELOPE_BYTES: usize = NUMBER_BYTES + MAX_TAG_LEN;
const NUMBER_BYTES: usize = size_of::<u64>();
const EXPORTER_LABEL: &[u8] = b"EXPORTER-switchyard-datagram-1";
/// A datagram that is overtaken by so many blocks of 64 numbers is taken for a replay.
const BLOCKS: usize = 32;
/// With the largest datagrams that is a third of the bytes that TLS 1.3 allows under one key of AES-GCM.
const DATAGRAMS_PER_KEY: u64 = 1 << 22;

/// The secret of what `sender` sends beside `session`. No other direction or session has it.
pub(crate) fn secret(session: &rustls::Connection, sender: ValidatorId) -> Result<[u8; 32], rustls::Error> {
    session.export_keying_material([0; 32], EXPORTER_LABEL, Some(&sender.0.to_le_bytes()))
}

/// One direction's keys, of which it keeps the last that it used.
struct Keys {
    secret: hmac::Key,
    last: Option<(u64, LessSafeKey)>,
}

impl Keys {
    fn new(secret: &[u8; 32]) -> Self {
        Self { secret: hmac::Key::new(hmac::HMAC_SHA256, secret), last: None }
    }

    /// A forged `number` can have a key made, which costs about as much as opening a few datagrams.
    fn of(&mut self, number: u64) -> &LessSafeKey {
        let turn = number / DATAGRAMS_PER_KEY;
        self.last.take_if(|(its, _)| *its != turn);
        let make = || {
            let bytes = hmac::sign(&self.secret, &turn.to_le_bytes());
            (
                turn,
                LessSafeKey::new(UnboundKey::new(&AES_256_GCM, bytes.as_ref()).expect("both have 32 bytes")),
            )
        };
        &self.last.get_or_insert_with(make).1
    }
}

/// Appends a datagram that is yet to be sealed. No number may be used twice.
pub(crate) fn write_unsealed(number: u64, body: &[u8], out: &mut Vec<u8>) {
    out.extend_from_slice(&number.to_le_bytes());
    out.extend_from_slice(body);
    out.extend_from_slice(&[0; MAX_TAG_LEN]);
}

#[derive(Clone)]
pub(crate) struct Sealer(Arc<Mutex<Keys>>);

impl Sealer {
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(Arc::new(Mutex::new(Keys::new(secret))))
    }

    /// Each of the `datagrams` is from [`write_unsealed`].
    pub fn seal_all<'a>(&self, datagrams: impl IntoIterator<Item = &'a mut [u8]>) {
        let mut keys = self.0.lock();
        for datagram in datagrams {
            let (number, rest) = datagram.split_first_chunk_mut().expect("it starts with its number");
            let (number, (body, room)) =
                (u64::from_le_bytes(*number), rest.split_at_mut(rest.len() - MAX_TAG_LEN));
            let tag = keys.of(number).seal_in_place_separate_tag(nonce(number), Aad::empty(), body);
            room.copy_from_slice(tag.expect("a datagram is short").as_ref());
        }
    }

    #[cfg(test)]
    pub fn seal(&self, number: u64, body: &[u8], out: &mut Vec<u8>) {
        write_unsealed(number, body, out);
        self.seal_all([&mut out[..]]);
    }
}

pub(crate) struct Opener {
    keys: Keys,
    /// The newest blocks, each with a bit for every number of it that has come.
    seen: [(u64, u64); BLOCKS],
}

impl Opener {
    pub fn new(secret: &[u8; 32]) -> Self {
        Self { keys: Keys::new(secret), seen: [(0, 0); BLOCKS] }
    }

    /// The datagram's number and body, unless it is forged, damaged or replayed.
    pub fn open<'a>(&mut self, sealed: &'a mut [u8]) -> Option<(u64, &'a [u8])> {
        let (number, body) = sealed.split_first_chunk_mut()?;
        let number = u64::from_le_bytes(*number);
        let (block, bit) = (number / 64, 1 << (number % 64));
        let slot = &mut self.seen[block as usize % BLOCKS];
        let bits = if slot.0 == block { slot.1 } else { 0 };
        if slot.0 > block || bits & bit != 0 {
            return None;
        }
        let body = self.keys.of(number).open_in_place(nonce(number), Aad::empty(), body).ok()?;
        *slot = (block, bits | bit);
        Some((number, body))
    }
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..NUMBER_BYTES].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    const SECRET: [u8; 32] = [7; 32];

    fn seal(number: u64, body: &[u8]) -> Vec<u8> {
        let mut sealed = Vec::new();
        Sealer::new(&SECRET).seal(number, body, &mut sealed);
        sealed
    }

    /// The expected bytes are from another library, following crates/consensus/transport/README.md.
    #[test]
    fn datagrams_keep_their_layout() {
        assert_eq!(hex::encode(seal(2, &[2])), "02000000000000003dff014f2d95900366d259166f45eea456");
        assert_eq!(hex::encode(seal(1 << 22, &[2])), "0000400000000000ad84d48cb57b6c2535333f3510c7c513bd");
    }

    #[test]
    fn datagrams_open_in_any_order_around_a_change_of_key() {
        let mut opener = Opener::new(&SECRET);
        for number in [-2, 0, -1, 1].map(|step| DATAGRAMS_PER_KEY.wrapping_add_signed(step)) {
            assert_eq!(opener.open(&mut seal(number, b"vote")), Some((number, &b"vote"[..])));
        }
    }

    proptest! {
        #[test]
        fn a_datagram_opens_only_unchanged_and_with_its_key(
            number: u64, body in vec(any::<u8>(), 0..2_000), place: Index, change in 1..=255u8,
        ) {
            let (sealed, mut opener) = (seal(number, &body), Opener::new(&SECRET));
            prop_assert_eq!(sealed.len(), body.len() + ENVELOPE_BYTES);
            let [mut whole, mut foreign, mut cut, mut changed] = [(); 4].map(|()| sealed.clone());
            *place.get_mut(&mut changed) ^= change;
            prop_assert_eq!(Opener::new(&[8; 32]).open(&mut foreign), None);
            prop_assert_eq!(opener.open(&mut cut[..place.index(sealed.len())]), None);
            prop_assert_eq!(opener.open(&mut changed), None);
            prop_assert_eq!(opener.open(&mut whole), Some((number, &body[..])));
        }

        #[test]
        fn no_datagram_opens_twice_and_a_recent_one_opens_once(numbers in vec((0..100u64, 0..3u64), 0..300)) {
            let (mut opener, mut seen, mut highest) = (Opener::new(&SECRET), HashSet::new(), 0);
            for number in numbers.into_iter().map(|(block, bit)| 64 * block + bit) {
                let (opened, is_new) = (opener.open(&mut seal(number, b"")).is_some(), seen.insert(number));
                highest = highest.max(number);
                prop_assert!(opened == is_new || !opened && highest - number > 64 * (BLOCKS as u64 - 1));
            }
        }
    }
}
