//! The orders that change the [`Registry`], and the envelope in which they travel.
//!
//! The check of a batch knows no version, so a new kind of order could be ordered before its version is active, and would halt
//! every validator of the release before. Each therefore has the bytes of a motion to import old names that can never be carried,
//! with its own bytes in place of the approvals. Every release reads that, and refuses it alike until version 5.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::Purpose;

use crate::limits::OPENED_AT_ONCE_MAX;
use crate::{
    AccountId, Approvable, Approved, BankNames, CurrencyId, Digest, ImportMotion, InstitutionId,
    InstitutionPost, MemberOrder, PublicKey, Restriction, Target, ValidatorId, encode,
};

const ENVELOPE: ImportMotion = ImportMotion { number: u64::MAX, root: Digest::ZERO, gap: None };
const APPROVAL_BYTES: usize = 66;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RegistryOrder {
    /// Any member may submit it.
    Move(Approved<RegistryMotion>),
    /// By the overseer. It replaces the target's restriction, so [`Restriction::NONE`] lifts that.
    Restrict { target: Target, restriction: Restriction },
    /// By the overseer: a new institution, whose accounts are this member's.
    Enrol { member: ValidatorId, names: BankNames },
    /// By the overseer. It gives all the names that the institution is to have.
    Name { institution: InstitutionId, names: BankNames },
    /// By the sponsor, until the record is open. Each run has its first account and its length.
    Adopt { institution: InstitutionId, runs: Vec<(AccountId, u32)> },
    /// By the sponsor. Its first post opens the record.
    Post { institution: InstitutionId, post: InstitutionPost },
    /// By the sponsor, as [`MemberOrder::OpenAccounts`]. It repeats the record's `member`, so that a block shows the accounts whole.
    OpenAccounts {
        institution: InstitutionId,
        member: ValidatorId,
        key: PublicKey,
        currency: CurrencyId,
        count: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegistryMotion {
    /// Must equal [`Header::motions`] when it is ordered, so approvals are used once and lapse.
    pub number: u64,
    pub change: RegistryChange,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum RegistryChange {
    /// Names the overseer, or leaves the network without one.
    Overseer { member: Option<ValidatorId> },
    /// Gives an open institution another sponsor.
    Sponsor { institution: InstitutionId, member: ValidatorId },
}

impl Approvable for RegistryMotion {
    const PURPOSE: Purpose = Purpose::Registry;
}

impl From<RegistryOrder> for MemberOrder {
    fn from(order: RegistryOrder) -> Self {
        Self::Registry(order.into())
    }
}

impl RegistryOrder {
    pub(crate) fn envelope(&self) -> Approved<ImportMotion> {
        let mut bytes = encode(self);
        bytes.resize(bytes.len().next_multiple_of(APPROVAL_BYTES), 0);
        let read = |chunk| borsh::from_slice(chunk).expect("any bytes are an approval");
        Approved { motion: ENVELOPE, approvals: bytes.chunks(APPROVAL_BYTES).map(read).collect() }
    }

    /// None unless it is exactly an order's envelope. Any other bytes stay the motion that earlier releases take them for.
    pub(crate) fn inside(envelope: &Approved<ImportMotion>) -> Option<Self> {
        let approvals = Some(&envelope.approvals).filter(|_| envelope.motion == ENVELOPE)?;
        let bytes = Vec::from_iter(approvals.iter().flat_map(encode));
        Self::deserialize(&mut &bytes[..])
            .ok()
            .filter(|order| order.flaw().is_none() && order.envelope() == *envelope)
    }

    /// Why the ledger would not take it for an order.
    pub fn flaw(&self) -> Option<&'static str> {
        let is_unfit = |count: u64| !(1..=OPENED_AT_ONCE_MAX.into()).contains(&count);
        match self {
            Self::Move(_) | Self::Restrict { .. } => None,
            Self::Enrol { names, .. } if names.bics.is_empty() => Some("an institution needs a BIC"),
            Self::Enrol { names, .. } | Self::Name { names, .. } => names.flaw(),
            Self::Adopt { runs, .. } => is_unfit(runs.iter().map(|(_, count)| u64::from(*count)).sum())
                .then_some("one order adopts 1 to 65,536 accounts"),
            Self::Post { post, .. } => post.flaw(),
            Self::OpenAccounts { count, .. } => {
                is_unfit((*count).into()).then_some("one order opens 1 to 65,536 accounts")
            }
        }
    }

    /// The existing accounts that are an institution's once it has succeeded.
    pub fn adopted(&self) -> Option<(InstitutionId, Vec<Range<AccountId>>)> {
        let run = |first: AccountId, count| first..AccountId(first.0.saturating_add(count));
        match self {
            Self::Adopt { institution, runs } => {
                Some((*institution, runs.iter().map(|(first, count)| run(*first, *count)).collect()))
            }
            Self::Post { institution, post } => {
                Some((*institution, post.accounts.iter().map(|account| run(*account, 1)).collect()))
            }
            _ => None,
        }
    }

    /// The motion that it submits, if any.
    pub fn motion(&self) -> Option<&RegistryMotion> {
        if let Self::Move(approved) = self { Some(&approved.motion) } else { None }
    }
}
