//! What members sign to change the protocol.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::{Context, Purpose};

use crate::*;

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

/// A motion with operator keys' signatures, by strictly ascending member.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ApprovedMotion {
    pub motion: Motion,
    pub approvals: Vec<(ValidatorId, Signature)>,
}

impl Motion {
    pub fn approve(&self, network: &NetworkId, operator: &SecretKey) -> Signature {
        operator.sign(&Context::new(Purpose::Approval, network), &encode(self))
    }

    #[must_use]
    pub fn is_approved_by(&self, network: &NetworkId, operator: &PublicKey, approval: &Signature) -> bool {
        operator.verifies(&Context::new(Purpose::Approval, network), &encode(self), approval)
    }
}

impl ApprovedMotion {
    /// Checks for a Byzantine quorum of approvals, whichever protocol runs.
    pub fn check(&self, network: &NetworkId, operators: &[PublicKey]) -> Result<(), ProofError> {
        let needed = Committee::new(operators.len()).quorum(FaultModel::Byzantine);
        let context = Context::new(Purpose::Approval, network);
        statement::check_signatures(context, &encode(&self.motion), &self.approvals, operators, needed)
    }
}
