//! A set of validators, and its encoding.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ValidatorId;
use crate::limits::{VALIDATORS_MAX, VALIDATORS_PER_GROUP};

const WORDS: usize = VALIDATORS_MAX / 64;
const GROUP_WORDS: usize = VALIDATORS_PER_GROUP / 64;
/// Stands in place of the first group. Any 32 bytes are a set of format 2, so these are some that no panel has had.
const LONG: [u8; 32] = *b"switchyard: a longer set follows";

/// It has room for the most validators that a network can have. A set within the first group is encoded as that
/// group alone, so it costs a small network nothing on the wire or on disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<u64>", into = "Vec<u64>")]
pub struct ValidatorSet([u64; WORDS]);

impl ValidatorSet {
    /// Its members among the validators of one group, as a bit for each.
    pub fn group(&self, number: usize) -> [u8; 32] {
        std::array::from_fn(|byte| self.0[number * GROUP_WORDS + byte / 8].to_le_bytes()[byte % 8])
    }

    pub fn of_group(number: usize, bits: [u8; 32]) -> Self {
        let mut set = Self::default();
        for (word, bytes) in set.0[number * GROUP_WORDS..].iter_mut().zip(bits.as_chunks().0) {
            *word = u64::from_le_bytes(*bytes);
        }
        set
    }

    fn is_short(&self) -> bool {
        self.0[GROUP_WORDS..].iter().all(|word| *word == 0) && self.group(0) != LONG
    }

    /// Whether `validator` is new to the set.
    #[inline]
    pub fn insert(&mut self, validator: ValidatorId) -> bool {
        let new = !self.contains(validator);
        self.0[validator.index() / 64] |= 1 << (validator.0 % 64);
        new
    }

    pub fn remove(&mut self, validator: ValidatorId) {
        self.0[validator.index() / 64] &= !(1 << (validator.0 % 64));
    }

    #[inline]
    pub fn contains(&self, validator: ValidatorId) -> bool {
        self.0.get(validator.index() / 64).is_some_and(|word| word >> (validator.0 % 64) & 1 == 1)
    }

    pub fn len(&self) -> usize {
        self.0.iter().filter(|word| **word != 0).map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0 == [0; WORDS]
    }

    pub fn iter(self) -> impl Iterator<Item = ValidatorId> {
        self.0.into_iter().zip((0..).step_by(64)).flat_map(|(word, first)| {
            let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
            rests
                .take_while(|rest| *rest != 0)
                .map(move |rest| ValidatorId(first + rest.trailing_zeros() as u16))
        })
    }
}

impl FromIterator<ValidatorId> for ValidatorSet {
    fn from_iter<I: IntoIterator<Item = ValidatorId>>(validators: I) -> Self {
        let mut set = Self::default();
        for validator in validators {
            set.insert(validator);
        }
        set
    }
}

impl BorshSerialize for ValidatorSet {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.is_short() {
            true => writer.write_all(&self.group(0)),
            false => BorshSerialize::serialize(&(LONG, self.0), writer),
        }
    }
}

impl BorshDeserialize for ValidatorSet {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let first = BorshDeserialize::deserialize_reader(reader)?;
        if first != LONG {
            return Ok(Self::of_group(0, first));
        }
        let set = Self(BorshDeserialize::deserialize_reader(reader)?);
        if set.is_short() { Err(io::Error::other("a short set has the short encoding")) } else { Ok(set) }
    }
}

impl From<ValidatorSet> for Vec<u64> {
    fn from(set: ValidatorSet) -> Self {
        set.0[..if set.is_short() { GROUP_WORDS } else { WORDS }].to_vec()
    }
}

impl TryFrom<Vec<u64>> for ValidatorSet {
    type Error = &'static str;

    fn try_from(words: Vec<u64>) -> Result<Self, Self::Error> {
        let mut set = Self::default();
        set.0.get_mut(..words.len()).ok_or("the set of validators is too long")?.copy_from_slice(&words);
        Ok(set)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn a_set_within_the_first_group_keeps_its_bytes_and_every_set_has_one_encoding() {
        let of = |members: &[u16]| members.iter().copied().map(ValidatorId).collect::<ValidatorSet>();
        assert_eq!(encode(&of(&[0, 65, 255])), encode(&[1_u64, 2, 0, 1 << 63]));
        for set in [of(&[]), of(&[255]), of(&[256]), of(&[3, 1023]), ValidatorSet::of_group(0, LONG)] {
            assert_eq!(borsh::from_slice::<ValidatorSet>(&encode(&set)).unwrap(), set);
            assert_eq!(Vec::from(set).try_into(), Ok(set));
        }
        assert!(borsh::from_slice::<ValidatorSet>(&encode(&(LONG, of(&[7]).0))).is_err());
    }
}
