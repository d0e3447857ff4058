//! How a running network moves to its next version: validators announce that they can run it, and the members' motion
//! activates it once enough have.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::Purpose;

use crate::*;

/// The header's extension that holds a [`Rollout`].
const ROLLOUT: u16 = 6;

/// How many validators must be ready. The others stop at the activation, and count as failed until they are upgraded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Threshold {
    /// 41 of 49, which leaves half of the network's tolerance for other failures.
    Most,
    /// A Byzantine quorum, whichever protocol runs. Liars cannot withhold that.
    Quorum,
}

impl Threshold {
    pub fn among(self, committee: Committee) -> usize {
        match self {
            Self::Most => (committee.size() * 41).div_ceil(49),
            Self::Quorum => committee.quorum(FaultModel::Byzantine),
        }
    }
}

/// The motion to activate the version after the active one. It takes the place of any that is pending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Activation {
    /// Must equal [`Header::motions`] when it is ordered, so approvals are used once and lapse.
    pub number: u64,
    pub version: FormatVersion,
    /// None cancels the pending activation.
    pub threshold: Option<Threshold>,
}

impl Approvable for Activation {
    const PURPOSE: Purpose = Purpose::Activation;
}

impl Activation {
    /// Why the motion has lapsed, if it has, on a chain that has carried so many `motions`.
    pub fn flaw(&self, motions: u64, active: FormatVersion, rollout: &Rollout) -> Option<&'static str> {
        match () {
            _ if self.version <= active => Some("that version is active already"),
            _ if self.version != active.next() => Some("versions are activated one at a time"),
            _ if self.number != motions => Some("a motion has been carried since this one was written"),
            _ if self.threshold.or(rollout.threshold).is_none() => Some("no activation is pending"),
            _ => None,
        }
    }
}

/// How far the version after the active one has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rollout {
    /// Those whose last word is that they can run it.
    pub ready: ValidatorSet,
    /// Present once a motion to activate it has been carried.
    pub threshold: Option<Threshold>,
}

impl Rollout {
    /// Whether the next epoch is to have that version.
    pub fn is_due(&self, committee: Committee) -> bool {
        self.threshold.is_some_and(|threshold| self.ready.len() >= threshold.among(committee))
    }
}

impl Header {
    /// As this block leaves it.
    pub fn rollout(&self) -> Rollout {
        self.extensions.get(ROLLOUT).and_then(|bytes| borsh::from_slice(bytes).ok()).unwrap_or_default()
    }

    pub fn set_rollout(&mut self, rollout: &Rollout) {
        if *rollout != Rollout::default() {
            self.extensions.set(ROLLOUT, encode(rollout));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn most_are_41_of_49_and_never_fewer_than_a_quorum() {
        assert_eq!(
            [1, 4, 7, 49, 98].map(|size| Threshold::Most.among(Committee::new(size))),
            [1, 4, 6, 41, 82]
        );
        for committee in (1..=limits::VALIDATORS_MAX).map(Committee::new) {
            assert!(Threshold::Most.among(committee) >= Threshold::Quorum.among(committee));
        }
    }
}
