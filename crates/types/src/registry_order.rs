//! The orders that change the [`Registry`], and the envelope in which they travel.
//!
//! The check of a batch knows no version, so a new kind of order could be ordered before its version is active, and would halt
//! every validator of the release before. Each therefore has the bytes of a motion to import old names that can never be carried,
//! with its own bytes in place of the approvals. Every release reads that, and refuses it alike until version 5.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::Purpose;

use crate::*;

const ENVELOPE: ImportMotion = ImportMotion { number: u64::MAX, root: Digest::ZERO, gap: None };
const APPROVAL_BYTES: usize = 66;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RegistryOrder {
    /// Any member may submit it.
    Move(Approved<RegistryMotion>),
    /// By the overseer. It replaces the target's restriction, so [`Restriction::NONE`] lifts that.
    Restrict { target: Target, restriction: Restriction },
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
        Self::deserialize(&mut &bytes[..]).ok().filter(|order| order.envelope() == *envelope)
    }

    /// The motion that it submits, if any.
    pub fn motion(&self) -> Option<&RegistryMotion> {
        if let Self::Move(approved) = self { Some(&approved.motion) } else { None }
    }
}
