//! The checksummed envelopes: a preamble at the start of every file, and the frames of a segment.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{NetworkId, encode};

use crate::StoreError;

/// That of new files. Each version reads those before it, whose frames it only adds to. An earlier release takes a
/// frame that it cannot decode for damage, so any new form of a stored value needs a new version.
pub const FORMAT_VERSION: u32 = 4;
pub(crate) const FRAME_HEADER_BYTES: usize = 24;
const MAGIC: [u8; 8] = *b"SWYDDISK";

/// Its layout is the same in every version, and its checksum tells another version from a flipped bit.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Preamble {
    magic: [u8; 8],
    version: u32,
    network: NetworkId,
}

impl Preamble {
    pub const BYTES: usize = 48;

    pub fn encode(network: &NetworkId) -> Vec<u8> {
        let mut bytes = encode(&Self { magic: MAGIC, version: FORMAT_VERSION, network: *network });
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        bytes
    }

    /// Whether `bytes` start with a sound preamble. One of a later version or of another network is an error.
    pub fn check(bytes: &[u8], network: &NetworkId, file: &str) -> Result<bool, StoreError> {
        let Ok((preamble, checksum)) = <(Self, u32)>::deserialize(&mut &*bytes) else { return Ok(false) };
        let Self { magic, version, network: found } = preamble;
        if magic != MAGIC || checksum != crc32fast::hash(&encode(&preamble)) {
            Ok(false)
        } else if !(1..=FORMAT_VERSION).contains(&version) {
            Err(StoreError::UnknownVersion { file: file.into(), found: version })
        } else if found != *network {
            Err(StoreError::OtherNetwork { file: file.into(), found, expected: *network })
        } else {
            Ok(true)
        }
    }
}

/// A byte of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Place {
    pub segment: u32,
    pub offset: u32,
}

impl Place {
    pub fn plus(self, bytes: usize) -> Self {
        let offset = u32::try_from(self.offset as usize + bytes).expect("a segment is far below 4 GiB");
        Self { offset, ..self }
    }
}

/// One whole frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Span {
    pub start: Place,
    pub bytes: u32,
}

impl Span {
    pub fn end(self) -> Place {
        self.start.plus(self.bytes as usize)
    }
}

/// What a frame says of the log before it, by which damage is told from a torn tail.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Witness {
    /// The mark file's secret. It ties the log to that mark, and a frame forged inside a client's submission
    /// lacks it.
    pub token: u64,
    /// All before this was durable when the frame was written.
    pub synced: Place,
}

pub(crate) struct Frame<'a> {
    pub span: Span,
    pub witness: Witness,
    pub payload: &'a [u8],
}

/// Covers the frame's place too, so that a frame is sound only where it was written.
fn checksum(place: Place, covered: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&place.segment.to_le_bytes());
    hasher.update(&place.offset.to_le_bytes());
    hasher.update(covered);
    hasher.finalize()
}

impl<'a> Frame<'a> {
    /// Adds a frame to `buffer`, whose end will lie at `start`. `fill` adds its payload.
    pub fn write(
        buffer: &mut Vec<u8>,
        start: Place,
        witness: Witness,
        fill: impl FnOnce(&mut Vec<u8>),
    ) -> Span {
        let origin = buffer.len();
        buffer.extend([0; FRAME_HEADER_BYTES]);
        fill(buffer);
        let (sum, covered) = buffer[origin..].split_at_mut(size_of::<u32>());
        let bytes = u32::try_from(sum.len() + covered.len()).expect("a frame is far below 4 GiB");
        (witness, bytes).serialize(&mut &mut *covered).expect("the header has room");
        sum.copy_from_slice(&checksum(start, covered).to_le_bytes());
        Span { start, bytes }
    }

    /// The sound frame at the front of `bytes`, which were read from `start`.
    pub fn read(bytes: &'a [u8], start: Place) -> Option<Self> {
        let (sum, witness, length) = <(u32, Witness, u32)>::deserialize(&mut &*bytes).ok()?;
        let payload = bytes.get(FRAME_HEADER_BYTES..length as usize)?;
        let sound = sum == checksum(start, &bytes[size_of::<u32>()..length as usize]);
        sound.then_some(Self { span: Span { start, bytes: length }, witness, payload })
    }

    /// The token of a frame at the front of `bytes`, sound or not.
    pub fn token(bytes: &[u8]) -> Option<u64> {
        bytes.get(size_of::<u32>()..)?.first_chunk().copied().map(u64::from_le_bytes)
    }
}
