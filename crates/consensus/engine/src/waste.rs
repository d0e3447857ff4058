//! Counts what a validator receives in vain. Under trouble that can be half of its traffic, and each cause has its own cure.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use switchyard_types::{Fate, Step};

/// Why bytes committed nothing. Shards count as they travel, and batches as they are once unpacked.
#[derive(Clone, Copy, Debug)]
pub enum Waste {
    /// A submission was ordered although it had been committed already, so its client had sent a copy.
    Copied,
    /// A submission was ordered, and the ledger left it out for another reason.
    LeftOut,
    /// A shard came when its payload had been rebuilt or forgotten, or came twice.
    SpareShard,
    /// A batch came from its origin when it was here already, or had been committed.
    Resent,
    /// The same, with a proposal.
    Recarried,
    /// The same, as an answer.
    Refetched,
    /// A batch had to be asked for. The answer is of use, but whatever had come of its shards was not.
    Fetched,
    /// A batch found no room in its origin's share, or its sender was shut out.
    Refused,
    /// A batch was dropped with a proposal that had been given up.
    Abandoned,
    /// A batch was pushed out by others, or was never proposed.
    Evicted,
}

impl Waste {
    fn name(self) -> &'static str {
        match self {
            Self::Copied => "copied",
            Self::LeftOut => "left_out",
            Self::SpareShard => "spare_piece",
            Self::Resent => "resent",
            Self::Recarried => "recarried",
            Self::Refetched => "refetched",
            Self::Fetched => "fetched",
            Self::Refused => "refused",
            Self::Abandoned => "abandoned",
            Self::Evicted => "evicted",
        }
    }
}

/// Counters by name, so that a status can be read by a release with other causes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ByCause(BTreeMap<Cow<'static, str>, u64>);

impl ByCause {
    pub fn add(&mut self, cause: &'static str, count: u64) {
        *self.0.entry(cause.into()).or_default() += count;
    }

    pub fn of(&self, cause: &str) -> u64 {
        self.0.get(cause).copied().unwrap_or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, u64)> {
        self.0.iter().map(|(cause, count)| (&**cause, *count))
    }

    pub(crate) fn waste(&mut self, cause: Waste, bytes: usize) {
        self.add(cause.name(), bytes as u64);
    }

    /// Counts the submissions that a commit has left out. Each is taken to be of the mean size, which spares decoding them.
    pub(crate) fn waste_in(&mut self, step: &Step) {
        let fates = &step.execution.fates;
        let left_out = || fates.iter().filter(|fate| **fate != Fate::Included);
        let copied = left_out().filter(|fate| matches!(fate, Fate::Duplicate { .. })).count();
        for (cause, count) in [(Waste::Copied, copied), (Waste::LeftOut, left_out().count() - copied)] {
            if count > 0 {
                self.waste(cause, step.proposal.batch_bytes() * count / fates.len());
            }
        }
    }
}
