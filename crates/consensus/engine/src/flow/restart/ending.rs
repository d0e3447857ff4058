//! The end of a checkpoint's state, which outlives the epoch.
//!
//! Release 0.8.0 reads all of it as members' numbers, and passes over those that nobody has. So the time is written as such
//! numbers, and a validator can go back to that release.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{Timestamp, ValidatorId};

/// No member's number has this bit. The other bits are one digit of the time.
const DIGIT_FLAG: u16 = 1 << DIGIT_BITS;
const DIGIT_BITS: u32 = 15;
const DIGITS: u32 = u64::BITS.div_ceil(DIGIT_BITS);

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Ending {
    pub lessees: Vec<ValidatorId>,
    /// The time from which to count the open deadlines, if that may not be the newest block's.
    pub sure_time: Option<Timestamp>,
}

impl BorshSerialize for Ending {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let digits_of = |Timestamp(time)| {
            (0..DIGITS).rev().map(move |place| DIGIT_FLAG | (time >> (place * DIGIT_BITS)) as u16)
        };
        let lessees = self.lessees.iter().map(|lessee| lessee.0);
        lessees
            .chain(self.sure_time.into_iter().flat_map(digits_of))
            .try_for_each(|number| number.serialize(writer))
    }
}

impl BorshDeserialize for Ending {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut bytes, mut ending) = (Vec::new(), Self::default());
        reader.read_to_end(&mut bytes)?;
        for number in bytes.chunks(size_of::<u16>()).map(borsh::from_slice::<u16>) {
            match number? {
                lessee @ ..DIGIT_FLAG => ending.lessees.push(ValidatorId(lessee)),
                digit => {
                    let Timestamp(time) = ending.sure_time.get_or_insert_default();
                    *time = *time << DIGIT_BITS | u64::from(digit - DIGIT_FLAG);
                }
            }
        }
        Ok(ending)
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::{Committee, encode};

    use super::*;
    use crate::mempool::pool::Pool;

    #[test]
    fn it_reads_back_and_its_time_names_no_lessee_to_an_older_release() {
        for sure_time in [None, Some(0), Some(1_799_557_000_123_456), Some(u64::MAX)] {
            let ending = Ending { lessees: vec![ValidatorId(2)], sure_time: sure_time.map(Timestamp) };
            let bytes = encode(&ending);
            assert_eq!(borsh::from_slice::<Ending>(&bytes).unwrap(), ending);
            let mut credit = Pool::new(ValidatorId(0), Committee::new(1000), 0).credit;
            credit
                .restore(bytes.chunks(2).map(|its| borsh::from_slice(its).unwrap()).collect(), Timestamp(0));
            assert_eq!(credit.lessees(ValidatorId(0)), ending.lessees);
        }
    }
}
