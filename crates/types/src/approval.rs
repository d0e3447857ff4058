//! What members decide together, by signing with their operator keys.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::{Context, Purpose};

use crate::*;

/// A kind of motion. Each has a purpose of its own, so an approval of one is none of another. An approval signs its
/// generation, so it cannot be used again after a recovery has undone its motion.
pub trait Approvable: BorshSerialize + Sized {
    const PURPOSE: Purpose;

    fn approve(&self, generation: Generation, operator: &SecretKey) -> Signature {
        operator.sign(&Context::new(Self::PURPOSE, &generation.0), &encode(self))
    }

    #[must_use]
    fn is_approved_by(&self, generation: Generation, operator: &PublicKey, approval: &Signature) -> bool {
        operator.verifies(&Context::new(Self::PURPOSE, &generation.0), &encode(self), approval)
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
    pub fn check(&self, generation: Generation, operators: &[PublicKey]) -> Result<(), ProofError> {
        let needed = Committee::new(operators.len()).quorum(FaultModel::Byzantine);
        let context = Context::new(M::PURPOSE, &generation.0);
        statement::check_signatures(context, &encode(&self.motion), &self.approvals, operators, needed)
    }

    /// How many members have approved it with these keys. The other approvals may be by other keys, or false.
    pub fn approvers(&self, generation: Generation, operators: &[PublicKey]) -> usize {
        let approves = |&(member, operator): &(usize, &PublicKey)| {
            let approval = self.approvals.iter().find(|(approver, _)| approver.index() == member);
            approval.is_some_and(|(_, approval)| self.motion.is_approved_by(generation, operator, approval))
        };
        operators.iter().enumerate().filter(approves).count()
    }

    pub fn into_verified(
        self,
        generation: Generation,
        operators: &[PublicKey],
    ) -> Result<Verified<M>, ProofError> {
        self.check(generation, operators).map(|()| Verified::new(self.motion))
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
