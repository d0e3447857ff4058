//! The members of an epoch, and the arithmetic of their quorums.

use crate::{FaultModel, ValidatorId, ValidatorSet, limits};

/// The members that have a seat. A member's number is never reused, so a retired one leaves a gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Committee {
    numbers: u16,
    size: u16,
    retired: ValidatorSet,
}

impl Committee {
    /// One from which nobody has retired.
    pub fn new(size: usize) -> Self {
        Self::without(size, ValidatorSet::default())
            .unwrap_or_else(|| panic!("a network cannot have {size} validators"))
    }

    /// The members below `numbers` that have not `retired`. None if no network can have them.
    pub fn without(numbers: usize, retired: ValidatorSet) -> Option<Self> {
        let is_possible = (retired.len() + 1..=limits::VALIDATORS_MAX).contains(&numbers)
            && retired.iter().all(|member| member.index() < numbers);
        is_possible.then(|| Self { numbers: numbers as u16, size: (numbers - retired.len()) as u16, retired })
    }

    /// How many members have a seat.
    #[inline]
    pub fn size(self) -> usize {
        self.size.into()
    }

    /// How many numbers have been given out. A table with a place for each member has this length.
    #[inline]
    pub fn numbers(self) -> usize {
        self.numbers.into()
    }

    pub fn retired(self) -> ValidatorSet {
        self.retired
    }

    /// Whether it has a seat.
    #[inline]
    pub fn has(self, validator: ValidatorId) -> bool {
        validator.0 < self.numbers && !self.retired.contains(validator)
    }

    /// Those that have a seat, by ascending number.
    #[inline]
    pub fn validators(self) -> impl Iterator<Item = ValidatorId> + Clone {
        (0..self.numbers).map(ValidatorId).filter(move |validator| !self.retired.contains(*validator))
    }

    /// Whose `turn` it is, if the members take turns by ascending number, round and round.
    pub fn in_turn(self, turn: u64) -> ValidatorId {
        let place = ValidatorId((turn % u64::from(self.size)) as u16);
        self.retired.iter().fold(place, |member, gap| ValidatorId(member.0 + u16::from(gap <= member)))
    }

    /// How many members with a seat have a lower number, which makes it the first turn of `validator`.
    pub fn place_of(self, validator: ValidatorId) -> usize {
        validator.index() - self.retired.iter().take_while(|gap| *gap < validator).count()
    }

    /// The same members, with room in their tables for at least so many `numbers`.
    #[must_use]
    pub fn padded_to(self, numbers: usize) -> Self {
        let retired = self.retired.iter().chain((self.numbers..numbers as u16).map(ValidatorId)).collect();
        Self { numbers: self.numbers.max(numbers as u16), retired, ..self }
    }

    /// Whether the `next` epoch may have those members: at most one has come or gone, and no number is used again.
    pub fn may_become(self, next: Self) -> bool {
        let come = Vec::from_iter(next.validators().filter(|member| !self.has(*member)));
        let gone = self.validators().filter(|member| !next.has(*member)).count();
        next.numbers >= self.numbers
            && come.len() + gone <= 1
            && come.iter().all(|member| member.0 >= self.numbers)
    }

    /// Into how many groups of [`limits::VALIDATORS_PER_GROUP`] the validators fall.
    pub fn groups(self) -> usize {
        self.numbers().div_ceil(limits::VALIDATORS_PER_GROUP)
    }

    /// How many liars a Byzantine epoch survives.
    pub fn liars_max(self) -> usize {
        (self.size() - 1) / 3
    }

    pub fn quorum(self, model: FaultModel) -> usize {
        match model {
            FaultModel::Crash => self.size() / 2 + 1,
            FaultModel::Byzantine => self.panel_quorum(self.size()),
        }
    }

    /// So many of a panel's `members` that any two such sets share an honest one. It is always more than can lie,
    /// or else more than the panel has.
    pub fn panel_quorum(self, members: usize) -> usize {
        (members + self.liars_max()) / 2 + 1
    }

    /// The seals that end a crash epoch before a Byzantine one. The honest validators that are not among them
    /// are too few to make a majority with the liars, so nobody can later certify a rival in the crash epoch.
    pub fn exit_quorum(self) -> usize {
        let sealers = self.size() + self.liars_max() - self.quorum(FaultModel::Crash) + 1;
        sealers.max(self.quorum(FaultModel::Byzantine))
    }

    /// How many must seal a block that is ordered under the model `running`, and followed by the model `next`.
    pub fn sealers_needed(self, running: FaultModel, next: FaultModel) -> usize {
        if next > running { self.exit_quorum() } else { self.quorum(running) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn without(numbers: usize, retired: &[u16]) -> Option<Committee> {
        Committee::without(numbers, retired.iter().copied().map(ValidatorId).collect())
    }

    #[test]
    fn quorums_and_turns_pass_over_retired_members() {
        let committee = without(51, &[0, 7, 8]).unwrap();
        assert_eq!((committee.quorum(FaultModel::Byzantine), committee.liars_max()), (32, 15));
        for (place, member) in committee.validators().enumerate() {
            assert_eq!((committee.place_of(member), committee.in_turn(48 + place as u64)), (place, member));
        }
        assert_eq!([without(1, &[0]), without(4, &[4]), without(0, &[])], [None; 3]);
    }

    #[test]
    fn one_member_comes_or_goes_and_none_returns() {
        let follows =
            |numbers, retired| without(5, &[1]).unwrap().may_become(without(numbers, retired).unwrap());
        assert!(follows(5, &[1]) && follows(6, &[1]) && follows(5, &[1, 4]) && follows(7, &[1, 5, 6]));
        assert!(!follows(5, &[]) && !follows(7, &[1]) && !follows(6, &[1, 2]) && !follows(4, &[1]));
    }
}
