//! A datagram is its number, which is also its nonce, and then a sealed body: a kind, and for a lane's
//! bytes their offset in the stream and the bytes themselves.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use switchyard_types::ValidatorId;
use switchyard_types::link::Lane;

pub(super) const DATAGRAM_BYTES_MAX: usize = 32 << 10;
/// What a datagram holds beside a lane's bytes.
pub(super) const OVERHEAD_BYTES: usize = NUMBER_BYTES + 1 + OFFSET_BYTES + MAX_TAG_LEN;
const NUMBER_BYTES: usize = size_of::<u64>();
const OFFSET_BYTES: usize = size_of::<u64>();
const EXPORTER_LABEL: &[u8] = b"EXPORTER-switchyard-mirror-1";

const VOTES: u8 = 0;
const BULK: u8 = 1;
const CALL: u8 = 2;
const ANSWER: u8 = 3;
const STOP: u8 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Datagram<'a> {
    Bytes {
        lane: Lane,
        offset: u64,
        bytes: &'a [u8],
    },
    /// Asks whether datagrams get through.
    Call,
    Answer,
    /// Too many datagrams are being lost.
    Stop,
}

impl<'a> Datagram<'a> {
    fn encode(self, body: &mut Vec<u8>) {
        match self {
            Self::Bytes { lane, offset, bytes } => {
                body.push(if lane == Lane::Votes { VOTES } else { BULK });
                body.extend_from_slice(&offset.to_le_bytes());
                body.extend_from_slice(bytes);
            }
            Self::Call => body.push(CALL),
            Self::Answer => body.push(ANSWER),
            Self::Stop => body.push(STOP),
        }
    }

    fn decode(body: &'a [u8]) -> Option<Self> {
        let (lane, rest) = match body {
            [VOTES, rest @ ..] => (Lane::Votes, rest),
            [BULK, rest @ ..] => (Lane::Bulk, rest),
            [CALL] => return Some(Self::Call),
            [ANSWER] => return Some(Self::Answer),
            [STOP] => return Some(Self::Stop),
            _ => return None,
        };
        let (offset, bytes) = rest.split_first_chunk()?;
        Some(Self::Bytes { lane, offset: u64::from_le_bytes(*offset), bytes })
    }
}

/// The key of what `sender` sends beside `session`. No other direction or session has it.
pub(super) fn secret(session: &rustls::Connection, sender: ValidatorId) -> Result<[u8; 32], rustls::Error> {
    session.export_keying_material([0; 32], EXPORTER_LABEL, Some(&sender.0.to_le_bytes()))
}

pub(super) struct Sealer {
    key: LessSafeKey,
    next_number: u64,
    buffer: Vec<u8>,
}

impl Sealer {
    pub fn new(secret: &[u8; 32]) -> Self {
        Self { key: key(secret), next_number: 0, buffer: Vec::new() }
    }

    pub fn seal(&mut self, datagram: Datagram<'_>) -> &[u8] {
        let number = self.next_number.to_le_bytes();
        self.next_number += 1;
        self.buffer.clear();
        self.buffer.extend_from_slice(&number);
        datagram.encode(&mut self.buffer);
        let body = &mut self.buffer[NUMBER_BYTES..];
        let tag = self.key.seal_in_place_separate_tag(nonce(number), Aad::empty(), body);
        self.buffer.extend_from_slice(tag.expect("a datagram is short").as_ref());
        &self.buffer
    }
}

pub(super) struct Opener(LessSafeKey);

impl Opener {
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(key(secret))
    }

    /// The datagram and its number, unless it is forged, damaged or of an unknown kind.
    pub fn open<'a>(&self, sealed: &'a mut [u8]) -> Option<(u64, Datagram<'a>)> {
        let (number, body) = sealed.split_first_chunk_mut()?;
        let body = self.0.open_in_place(nonce(*number), Aad::empty(), body).ok()?;
        Some((u64::from_le_bytes(*number), Datagram::decode(body)?))
    }
}

/// Unlike AES-GCM, it needs no new key however long a link lasts.
fn key(secret: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, secret).expect("its keys have 32 bytes"))
}

fn nonce(number: [u8; NUMBER_BYTES]) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..NUMBER_BYTES].copy_from_slice(&number);
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    const SECRET: [u8; 32] = [7; 32];

    /// The expected bytes are from another library, following docs/wire.md.
    #[test]
    fn datagrams_keep_their_layout() {
        let mut sealer = Sealer::new(&SECRET);
        let bytes = |lane| Datagram::Bytes { lane, offset: 258, bytes: b"vote" };
        let datagrams =
            [bytes(Lane::Votes), bytes(Lane::Bulk), Datagram::Call, Datagram::Answer, Datagram::Stop];
        let expected = [
            "00000000000000003786280c606b04fdc0046b74ac9620380b5709c6beba6f588a62b7f47d",
            "0100000000000000ca8084863081ee7937905129c3095778bcf3312ee960be18d88586a7bc",
            "0200000000000000ca763c6e01a40d4db24bceccb39e86d4ee",
            "03000000000000009a6949a74254d0cb056b4bdb8866017f9d",
            "0400000000000000153a44964bbbc2ea2cd3c6010616e2084b",
        ];
        assert_eq!(datagrams.map(|datagram| hex::encode(sealer.seal(datagram))), expected);
    }

    proptest! {
        #[test]
        fn a_datagram_opens_only_unchanged_and_with_its_key(
            offset: u64, bytes in vec(any::<u8>(), 0..2_000), place: Index, change in 1..=255u8,
        ) {
            let datagram = Datagram::Bytes { lane: Lane::Bulk, offset, bytes: &bytes };
            let (sealed, opener) = (Sealer::new(&SECRET).seal(datagram).to_vec(), Opener::new(&SECRET));
            prop_assert_eq!(sealed.len(), bytes.len() + OVERHEAD_BYTES);
            let [mut whole, mut foreign, mut cut, mut changed] = [(); 4].map(|()| sealed.clone());
            *place.get_mut(&mut changed) ^= change;
            prop_assert_eq!(opener.open(&mut whole), Some((0, datagram)));
            prop_assert_eq!(Opener::new(&[8; 32]).open(&mut foreign), None);
            prop_assert_eq!(opener.open(&mut cut[..place.index(sealed.len())]), None);
            prop_assert_eq!(opener.open(&mut changed), None);
        }

        #[test]
        fn any_body_is_refused_or_has_one_encoding(body in vec(0..6u8, 0..20)) {
            if let Some(datagram) = Datagram::decode(&body) {
                let mut encoded = Vec::new();
                datagram.encode(&mut encoded);
                prop_assert_eq!(encoded, body);
            }
        }
    }
}
