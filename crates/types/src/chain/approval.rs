//! What members decide together, by signing with their operator keys.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::{Context, Purpose};

use crate::{
    Account, Committee, Decision, EpochChain, FaultModel, FormatVersion, Generation, Knowledge, ProofError,
    PublicKey, Role, SecretKey, Signature, ValidatorId, ValidatorSet, Verified, encode, limits, statement,
};

/// A member may approve a rollback with its keys of several chains. No more of its approvals are checked than this.
pub const KEYS_PER_MEMBER_MAX: usize = 4;

/// A kind of motion. Each has a purpose of its own, so an approval of one is none of another. An approval signs its
/// generation, so it cannot be used again after a recovery has undone its motion.
pub trait Approvable: BorshSerialize + Sized {
    const PURPOSE: Purpose;

    /// Who must approve it, if these are the members.
    fn electorate(&self, members: &Electorate) -> Electorate {
        members.clone()
    }

    fn approval_context(generation: Generation) -> Context {
        Context::new(Self::PURPOSE, &generation.0)
    }

    fn approve(&self, generation: Generation, operator: &SecretKey) -> Signature {
        operator.sign(&Self::approval_context(generation), &encode(self))
    }

    #[must_use]
    fn is_approved_by(&self, generation: Generation, operator: &PublicKey, approval: &Signature) -> bool {
        operator.verifies(&Self::approval_context(generation), &encode(self), approval)
    }
}

/// Whose approvals count. A motion needs a Byzantine quorum of each set, whichever protocol runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Electorate {
    /// The operator keys, by member's number.
    pub keys: Vec<PublicKey>,
    pub sets: Vec<ValidatorSet>,
}

impl Electorate {
    /// All who have these `keys`, but for the `retired`.
    pub fn new(keys: &[PublicKey], retired: ValidatorSet) -> Self {
        let numbers = (0..keys.len().min(limits::VALIDATORS_MAX) as u16).map(ValidatorId);
        Self {
            keys: keys.to_vec(),
            sets: vec![numbers.filter(|member| !retired.contains(*member)).collect()],
        }
    }

    /// The key of a member whose approval counts.
    pub fn key_of(&self, member: ValidatorId) -> Option<&PublicKey> {
        self.keys.get(member.index()).filter(|_| self.sets.iter().any(|set| set.contains(member)))
    }

    /// The members that have approved `motion`. The other `approvals` may be by other keys, or false.
    pub fn approvers(
        &self,
        motion: &impl Approvable,
        generation: Generation,
        approvals: &[(ValidatorId, Signature)],
    ) -> ValidatorSet {
        let numbers = (0..self.keys.len().min(limits::VALIDATORS_MAX) as u16).map(ValidatorId);
        numbers.filter(self.checker(motion, generation, approvals)).collect()
    }

    /// The approvers, and whether each set has a quorum of them. It looks no further than the first set that has none: a
    /// motion names the later sets and their keys itself, so anybody could have thousands of signatures checked.
    pub fn tally(
        &self,
        motion: &impl Approvable,
        generation: Generation,
        approvals: &[(ValidatorId, Signature)],
    ) -> (ValidatorSet, Result<(), ProofError>) {
        let approves = self.checker(motion, generation, approvals);
        let (mut checked, mut approvers) = (ValidatorSet::default(), ValidatorSet::default());
        for set in &self.sets {
            for member in set.iter() {
                if checked.insert(member) && approves(&member) {
                    approvers.insert(member);
                }
            }
            let (found, needed) = (set.iter().filter(|its| approvers.contains(*its)).count(), quorum_of(set));
            if found < needed {
                return (approvers, Err(ProofError::TooFewSigners { found, needed }));
            }
        }
        (approvers, Ok(()))
    }

    /// Says whether a member has approved.
    fn checker<M: Approvable>(
        &self,
        motion: &M,
        generation: Generation,
        approvals: &[(ValidatorId, Signature)],
    ) -> impl Fn(&ValidatorId) -> bool {
        let (context, bytes) = (M::approval_context(generation), encode(motion));
        move |member| {
            let mut own =
                approvals.iter().filter(|(approver, _)| approver == member).take(KEYS_PER_MEMBER_MAX);
            self.key_of(*member).is_some_and(|key| own.any(|(_, its)| key.verifies(&context, &bytes, its)))
        }
    }

    /// How many of the `approvers` count, and how many it takes, in the set that is furthest from its quorum.
    pub fn count(&self, approvers: impl Iterator<Item = ValidatorId> + Clone) -> (usize, usize) {
        let count = |set: &ValidatorSet| {
            let found = approvers.clone().filter(|member| set.contains(*member)).count();
            (found, quorum_of(set))
        };
        let counts = self.sets.iter().map(count);
        counts.min_by_key(|(found, needed)| *found as isize - *needed as isize).expect("there is a set")
    }
}

fn quorum_of(set: &ValidatorSet) -> usize {
    Committee::new(set.len().max(1)).quorum(FaultModel::Byzantine)
}

impl From<&[PublicKey]> for Electorate {
    fn from(keys: &[PublicKey]) -> Self {
        Self::new(keys, ValidatorSet::default())
    }
}

/// A motion with operator keys' signatures, by strictly ascending member.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Approved<M> {
    pub motion: M,
    pub approvals: Vec<(ValidatorId, Signature)>,
}

impl<M: Approvable> Approved<M> {
    pub fn check(&self, generation: Generation, members: &Electorate) -> Result<(), ProofError> {
        let (electorate, approvers) =
            (self.motion.electorate(members), self.approvals.iter().map(|(member, _)| *member));
        let (context, (found, needed)) =
            (Context::new(M::PURPOSE, &generation.0), electorate.count(approvers));
        statement::check_signatures(
            context,
            &encode(&self.motion),
            &self.approvals,
            &electorate.keys,
            needed,
        )?;
        if found < needed { Err(ProofError::TooFewSigners { found, needed }) } else { Ok(()) }
    }

    /// The same with all these `approvals`, as far as any checker would look at them. It no longer passes [`Self::check`] if
    /// one of the `members` has approved with several keys.
    pub fn with_approvals(&self, approvals: &[(ValidatorId, Signature)], members: &Electorate) -> Self
    where
        M: Clone,
    {
        let mut counts = vec![0; self.motion.electorate(members).keys.len()];
        let is_heeded = |(member, _): &(ValidatorId, Signature)| {
            counts.get_mut(member.index()).is_some_and(|count| {
                *count += 1;
                *count <= KEYS_PER_MEMBER_MAX
            })
        };
        Self { motion: self.motion.clone(), approvals: approvals.iter().copied().filter(is_heeded).collect() }
    }

    /// Whether enough `members` are among the approvers, whatever other keys have approved too.
    pub fn has_quorum_of(&self, generation: Generation, members: &Electorate) -> bool {
        self.motion.electorate(members).tally(&self.motion, generation, &self.approvals).1.is_ok()
    }

    pub fn into_verified(
        self,
        generation: Generation,
        members: &Electorate,
    ) -> Result<Verified<M>, ProofError> {
        self.check(generation, members).map(|()| Verified::new(self.motion))
    }
}

impl Approved<Decision> {
    /// A quorum of each set of members must approve with the newest operator keys that are known, since thieves may hold the
    /// others. The `later` approvals are by further keys, for those who know other chains.
    pub fn verify(
        &self,
        kept: &EpochChain,
        knowledge: &Knowledge,
        later: &[(ValidatorId, Signature)],
    ) -> Result<Verified<Decision>, ProofError> {
        let (approvals, mut newest) = ([&self.approvals[..], later].concat(), knowledge.lost());
        if newest.is_empty() {
            // Until version 5, a decision whose base changes the keys goes on to end the next epoch on the approvals that it has.
            newest.push(if knowledge.held.current().version < FormatVersion::V5 {
                kept
            } else {
                knowledge.held
            });
        }
        for chain in newest {
            let electorate = self.motion.electorate_on(kept, chain);
            electorate.tally(&self.motion, Generation::first(kept.network()), &approvals).1?;
        }
        Ok(Verified::new(self.motion.clone()))
    }
}

impl Decision {
    /// The members of the `kept` chain and of each set that it undoes, with their operator keys on the `newest` chain.
    pub fn electorate_on(&self, kept: &EpochChain, newest: &EpochChain) -> Electorate {
        let mut electorate = self.electorate(&kept.electorate());
        for (member, key) in newest.keys_beyond(kept, Role::Operator) {
            electorate.keys[member.index()] = key;
        }
        let newcomers = electorate.keys.iter_mut().zip(newest.operators()).skip(kept.operators().len());
        newcomers.filter(|(_, newer)| **newer != Account::RETIRED.key).for_each(|(key, newer)| *key = *newer);
        electorate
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
