//! How a running network moves to its next version: validators announce that they can run it, and the members' motion
//! activates it once enough have.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::Purpose;

use crate::optional::{read_if, write_if};
use crate::{
    Approvable, Committee, FaultModel, FormatVersion, Header, Timestamp, ValidatorId, ValidatorSet, encode,
};

/// The header's extension that holds a [`Rollout`].
const ROLLOUT: u16 = 6;
/// An older announcement activates no version, since its validator may have stopped or been taken back.
pub const ANNOUNCEMENT_AGE_MAX: Duration = Duration::from_secs(10);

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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rollout {
    /// Those whose last word is that they can run it.
    pub ready: ValidatorSet,
    /// Present once a motion to activate it has been carried.
    pub threshold: Option<Threshold>,
    /// None of the `ready` has given its word before then. It is absent, and has no bytes, while nobody is ready.
    since: Option<Timestamp>,
}

impl Rollout {
    /// Takes a validator's word, and says whether that was news.
    pub fn hear(&mut self, validator: ValidatorId, is_ready: bool, now: Timestamp) -> bool {
        let was_ready = self.ready.contains(validator);
        if is_ready {
            self.ready.insert(validator);
        } else {
            self.ready.remove(validator);
        }
        self.since = (!self.ready.is_empty()).then(|| self.since.unwrap_or(now));
        is_ready != was_ready
    }

    /// Forgets all announcements if any may be too old. The validators that still run then repeat theirs.
    pub fn call_roll(&mut self, now: Timestamp) {
        if self.since.take_if(|since| now > *since + ANNOUNCEMENT_AGE_MAX).is_some() {
            self.ready = ValidatorSet::default();
        }
    }

    /// Whether the next epoch is to have that version.
    pub fn is_due(&self, committee: Committee) -> bool {
        self.threshold.is_some_and(|threshold| self.ready.len() >= threshold.among(committee))
    }
}

impl BorshSerialize for Rollout {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.ready, self.threshold), writer)?;
        write_if(&self.since, writer)
    }
}

impl BorshDeserialize for Rollout {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (ready, threshold) = <(ValidatorSet, _)>::deserialize_reader(reader)?;
        Ok(Self { ready, threshold, since: read_if(!ready.is_empty(), reader)? })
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
    use crate::limits;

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
