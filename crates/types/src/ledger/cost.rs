//! What a submission costs every validator, as far as its own bytes tell.
//!
//! The unit is one byte of a list of transfers, which takes the ledger about 10 ns. Lines cost their bytes. An order can
//! cause far more work than its bytes show, so it has a *surcharge* for the most that it can cause in any state. Gateways,
//! windows and leaders then treat it as a payment of that size.
//!
//! No cost is stored or hashed. But from version 6 on validators pass over batches by these prices, so raising one takes a
//! new version.

use crate::limits::BATCH_BYTES_MAX;
use crate::{AccountOrder, Action, Approved, Batch, Glance, INSTITUTION_FENCES, MemberOrder, RegistryOrder};

/// Any order: its notes in the book, and the proof that validators keep of it for a rollback.
const ORDER: usize = 1 << 10;
/// The ledger itself checks a motion's signatures.
const APPROVAL: usize = 2 << 10;
/// A change encodes and hashes its whole page of the registry, or the whole roster.
const PAGE: usize = 16 << 10;
const ROSTER: usize = 48 << 10;
/// A bank's names are compared with those of every other.
const ALL_NAMES: usize = BATCH_BYTES_MAX;

impl Action {
    fn surcharge(&self) -> usize {
        match self {
            Self::Transfers(_) | Self::Lines(_) => 0,
            Self::Rejoin(_) | Self::Upgrade { .. } | Self::Import { .. } => ORDER,
            Self::Account { order, .. } => ORDER + order.surcharge(),
            Self::Member { order, .. } => ORDER + order.surcharge(),
        }
    }

    /// That of its submission, which has so many `bytes`. Every submission fits a batch by its cost too.
    pub fn cost(&self, bytes: usize) -> usize {
        (bytes + self.surcharge()).min(BATCH_BYTES_MAX).max(bytes)
    }
}

impl AccountOrder {
    fn surcharge(self) -> usize {
        match self {
            Self::SIGN_OFF | Self::SIGN_ON => PAGE,
            Self::RaiseFence { number } if INSTITUTION_FENCES.contains(&number) => PAGE,
            Self::RaiseFence { .. } | Self::ResumeCurrency => 0,
        }
    }
}

fn of_approvals<M>(approved: &Approved<M>) -> usize {
    approved.approvals.len() * APPROVAL
}

impl MemberOrder {
    fn surcharge(&self) -> usize {
        match self {
            Self::OpenAccount { .. }
            | Self::FreezeAccount { .. }
            | Self::RekeyAccount { .. }
            | Self::RekeyValidator { .. }
            | Self::RekeyValidatorAlone { .. } => 0,
            Self::OpenAccounts { count, .. } => *count as usize,
            Self::Switch(approved) => of_approvals(approved),
            Self::ChangeOperator(approved) => of_approvals(approved),
            Self::SetCurrency(approved) => of_approvals(approved),
            Self::ImportNames(approved) => of_approvals(approved),
            Self::Activate(approved) => of_approvals(approved),
            Self::ChangeMembers(approved) => of_approvals(approved),
            Self::PostContact(_) => ROSTER,
            Self::Registry(order) => PAGE + order.surcharge(),
        }
    }
}

impl RegistryOrder {
    fn surcharge(&self) -> usize {
        match self {
            Self::Move(approved) => of_approvals(approved),
            Self::Restrict { .. } => 0,
            Self::Enrol { .. } | Self::Name { .. } | Self::Post { .. } => ALL_NAMES,
            Self::Adopt { runs, .. } => runs.iter().map(|(_, count)| *count as usize).sum(),
            Self::OpenAccounts { count, .. } => *count as usize,
        }
    }
}

impl Glance<'_> {
    /// The cost of an unchecked submission. A malformed one costs its bytes, since it gets no further.
    pub fn cost_of(bytes: &[u8]) -> usize {
        let whole = Glance::at(bytes).filter(|glance| glance.encoding.len() == bytes.len());
        bytes.len() + whole.map_or(0, |glance| glance.surcharge)
    }
}

impl Batch {
    /// What it costs beyond its bytes. It need not be checked.
    pub fn surcharge(&self) -> usize {
        self.glances().map(|glance| glance.surcharge).sum()
    }

    /// No gateway makes a batch whose cost exceeds [`BATCH_BYTES_MAX`], except those of release 0.9.0.
    pub fn cost(&self) -> usize {
        self.bytes().len() + self.surcharge()
    }
}
