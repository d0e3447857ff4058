//! Versions of what is signed and stored. The version belongs to the epoch, so a release replays every older
//! epoch under that epoch's own rules.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// No validator of a version-1 epoch knows these.
const PROTOCOLS_SINCE_2: [&str; 1] = ["panel"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum FormatVersion {
    /// Release 0.3.
    V1 = 1,
    /// Releases 0.4 to 0.6.
    V2 = 2,
    V3 = 3,
}

/// The bytes announce a version or a field that this release does not know. They may be perfectly valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is in a newer format than this release reads: upgrade this program")]
pub struct NewerFormat;

impl From<NewerFormat> for io::Error {
    fn from(newer: NewerFormat) -> Self {
        Self::new(io::ErrorKind::Unsupported, newer)
    }
}

impl FormatVersion {
    /// A new network starts in it, and an older network upgrades to it.
    pub const NEWEST: Self = Self::V3;

    pub fn of(number: u32) -> Option<Self> {
        borsh::from_slice(&[u8::try_from(number).ok()?]).ok()
    }

    /// Whether `protocol` may run in an epoch of this version.
    pub fn admits(self, protocol: &str) -> bool {
        self >= Self::V2 || !PROTOCOLS_SINCE_2.contains(&protocol)
    }

    /// Encodes a field that version 2 added. Version 1 has no bytes for it.
    pub fn write_added(self, field: &impl BorshSerialize, writer: &mut impl io::Write) -> io::Result<()> {
        if self >= Self::V2 { field.serialize(writer) } else { Ok(()) }
    }

    /// Decodes a field that version 2 added. In version 1 it has its default value.
    pub fn read_added<T: BorshDeserialize + Default>(self, reader: &mut impl io::Read) -> io::Result<T> {
        if self >= Self::V2 { T::deserialize_reader(reader) } else { Ok(T::default()) }
    }
}
