//! One file of the index: for a stretch of blocks, which of them touch which account.

use switchyard_types::{AccountId, Height};

const SUFFIX: &str = ".activity";
pub(super) const MARK_BYTES: usize = 6;
pub(super) const BLOCKS_MAX: u64 = 1 << 16;

/// An account, and then a block's place in its run, in big-endian bytes so that they sort in that order.
pub(super) type Mark = [u8; MARK_BYTES];

/// The blocks from `first` up to, but not including, `end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Span {
    pub first: Height,
    pub end: Height,
}

impl Span {
    pub fn from_name(name: &str) -> Option<Self> {
        let (first, end) = name.strip_suffix(SUFFIX)?.split_once('-')?;
        Some(Self { first: first.parse().ok()?, end: end.parse().ok()? })
    }

    pub fn name(self) -> String {
        format!("{:020}-{:020}{SUFFIX}", self.first.0, self.end.0)
    }

    pub fn holds(self, height: Height) -> bool {
        (self.first..self.end).contains(&height)
    }

    pub fn mark(self, account: AccountId, height: Height) -> Mark {
        let ([a, b, c, d], [e, f]) =
            (account.0.to_be_bytes(), ((height.0 - self.first.0) as u16).to_be_bytes());
        [a, b, c, d, e, f]
    }

    /// The block of a `mark`, or without one the end.
    pub fn height_of(self, mark: Option<Mark>) -> Height {
        let place = mark.map(|[.., high, low]| u16::from_be_bytes([high, low]));
        place.map_or(self.end, |place| Height(self.first.0 + u64::from(place)).min(self.end))
    }
}
