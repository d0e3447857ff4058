//! What members sign to change the protocol.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::Purpose;

use crate::{Approvable, Approved, FaultModel, Height};

/// A change of protocol. `height` is the first block of the new epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Switch {
    pub protocol: String,
    pub model: FaultModel,
    pub height: Height,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Motion {
    /// Must equal [`Header::motions`] when it is ordered, so approvals are used once and lapse.
    pub number: u64,
    pub switch: Switch,
    /// Withdraws the pending `switch` instead of scheduling it.
    pub cancel: bool,
}

pub type ApprovedMotion = Approved<Motion>;

impl Approvable for Motion {
    const PURPOSE: Purpose = Purpose::Approval;
}
