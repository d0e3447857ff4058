//! Versions of what is signed and stored. The version belongs to the epoch, so a release replays every older
//! epoch under that epoch's own rules.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::chain::link::{WIRE_VERSION, WireVersions};
use crate::{Genesis, Handoff, Handoffs, Height, Timestamp};

/// No validator of a version-1 epoch knows these.
const PROTOCOLS_SINCE_2: [&str; 1] = ["panel"];

/// It may be later than any that this release knows. From version 3 on, headers and configurations keep their layout, so
/// every release can check the handoff that begins a version which it cannot run.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct FormatVersion(pub u8);

impl fmt::Display for FormatVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a build can run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Build {
    /// The newest version whose blocks it can execute.
    pub version: FormatVersion,
    pub wire: WireVersions,
}

impl Build {
    pub const THIS: Self = Self { version: FormatVersion::NEWEST, wire: WireVersions::SPOKEN };

    /// Stands in for the next release in tests of upgrades. It changes one message and one rule of the ledger. Only
    /// dev-dependencies turn the feature on, so no binary that is built for use has it.
    pub const TRIAL: Option<Self> = match cfg!(feature = "trial-release") {
        true => Some(Self {
            version: FormatVersion::NEWEST.next(),
            wire: WireVersions { newest: WIRE_VERSION + 1, oldest: WIRE_VERSION },
        }),
        false => None,
    };

    pub fn require(self, active: FormatVersion) -> Result<(), Outdated> {
        if active <= self.version { Ok(()) } else { Err(Outdated { active, runs: self.version }) }
    }
}

/// The chain has reached a version whose blocks this release cannot execute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the network has activated version {active}, and this release runs versions up to {runs}: upgrade this program"
)]
pub struct Outdated {
    pub active: FormatVersion,
    pub runs: FormatVersion,
}

/// The bytes announce a version or a field that this release does not know. They may be perfectly valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is in a newer format than this release reads: upgrade this program")]
pub struct NewerFormat;

impl NewerFormat {
    /// Whether a decoder has stopped at a version, a flag or a variant that a later release may have added. Borsh tells
    /// of a variant only in words.
    pub fn explains(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|cause| cause.is::<Self>())
            || error.to_string().starts_with("Unexpected variant tag")
    }
}

impl From<NewerFormat> for io::Error {
    fn from(newer: NewerFormat) -> Self {
        Self::new(io::ErrorKind::Unsupported, newer)
    }
}

impl FormatVersion {
    /// Release 0.3.
    pub const V1: Self = Self(1);
    /// Releases 0.4 to 0.6.
    pub const V2: Self = Self(2);
    /// Release 0.7.
    pub const V3: Self = Self(3);
    /// Release 0.8.
    pub const V4: Self = Self(4);
    /// Release 0.9.
    pub const V5: Self = Self(5);
    pub const V6: Self = Self(6);
    /// A new network starts in it.
    pub const NEWEST: Self = Self::V6;

    /// None unless this release knows it.
    pub fn of(number: u32) -> Option<Self> {
        Some(Self(number.try_into().ok()?)).filter(|version| (Self::V1..=Self::NEWEST).contains(version))
    }

    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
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

impl Handoffs {
    /// The time of the last block before `version` or a later one, if the chain has reached that.
    pub fn time_before(&self, genesis: &Genesis, version: FormatVersion) -> Option<Timestamp> {
        let leads_there =
            |last: &&Handoff| last.header.next_epoch.as_ref().is_some_and(|next| next.version >= version);
        (genesis.format_version() >= version)
            .then_some(Timestamp(0))
            .or_else(|| Some(self.iter().find(leads_there)?.header.time))
    }

    /// The version of the block at `height`, whose era they must reach. Each version begins an era.
    pub fn version_at(&self, genesis: &Genesis, height: Height) -> FormatVersion {
        let before = &self[..self.partition_point(|handoff| handoff.header.height < height)];
        let begun = before.last().and_then(|handoff| handoff.header.next_epoch.as_ref());
        begun.map_or(genesis.format_version(), |epoch| epoch.version)
    }
}
