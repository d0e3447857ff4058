//! What members decide together, by signing with their operator keys.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::{Context, Purpose};

use crate::*;

/// A kind of motion. Each has a purpose of its own, so an approval of one is none of another.
pub trait Approvable: BorshSerialize + Sized {
    const PURPOSE: Purpose;

    fn approve(&self, network: &NetworkId, operator: &SecretKey) -> Signature {
        operator.sign(&Context::new(Self::PURPOSE, network), &encode(self))
    }

    #[must_use]
    fn is_approved_by(&self, network: &NetworkId, operator: &PublicKey, approval: &Signature) -> bool {
        operator.verifies(&Context::new(Self::PURPOSE, network), &encode(self), approval)
    }
}

/// A motion with operator keys' signatures, by strictly ascending member.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Approved<M> {
    pub motion: M,
    pub approvals: Vec<(ValidatorId, Signature)>,
}

impl<M: Approvable> Approved<M> {
    /// Checks for a Byzantine quorum of approvals, whichever protocol runs.
    pub fn check(&self, network: &NetworkId, operators: &[PublicKey]) -> Result<(), ProofError> {
        let needed = Committee::new(operators.len()).quorum(FaultModel::Byzantine);
        let context = Context::new(M::PURPOSE, network);
        statement::check_signatures(context, &encode(&self.motion), &self.approvals, operators, needed)
    }

    /// How many members have approved it with these keys. The other approvals may be by other keys, or false.
    pub fn approvers(&self, network: &NetworkId, operators: &[PublicKey]) -> usize {
        let approves = |&(member, operator): &(usize, &PublicKey)| {
            let approval = self.approvals.iter().find(|(approver, _)| approver.index() == member);
            approval.is_some_and(|(_, approval)| self.motion.is_approved_by(network, operator, approval))
        };
        operators.iter().enumerate().filter(approves).count()
    }

    pub fn into_verified(
        self,
        network: &NetworkId,
        operators: &[PublicKey],
    ) -> Result<Verified<M>, ProofError> {
        self.check(network, operators).map(|()| Verified::new(self.motion))
    }
}

/// Gives a member a new operator key from the next epoch on. The old key has no more say in it than any
/// other member's, so it may be lost or stolen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorChange {
    /// Must equal [`Header::motions`] when it is ordered, so approvals are used once and lapse.
    pub number: u64,
    pub member: ValidatorId,
    pub key: PublicKey,
}

impl Approvable for OperatorChange {
    const PURPOSE: Purpose = Purpose::OperatorChange;
}
