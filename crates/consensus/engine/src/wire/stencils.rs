//! Leaves out of a list of records the bytes that those of one length have in common.
//!
//! Submissions of one length nearly always have one layout, and differ only in a few random fields. A general compressor pays
//! some bytes for each gap between those fields, and misses the short gaps. A *stencil* names the fields once for all.

use std::io;
use std::num::NonZeroU16;

use borsh::{BorshDeserialize, BorshSerialize};

/// A longer record has many lines, which compress better against each other.
const RECORD_BYTES_MAX: usize = 512;
/// Fewer records do not repay their stencil.
const RECORDS_MIN: usize = 4;
/// The record has no stencil.
const LOOSE: u8 = u8::MAX;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stencilled {
    #[borsh(deserialize_with = "read_stencils")]
    stencils: Vec<Stencil>,
    /// The number of each record's stencil.
    kinds: Vec<u8>,
    loose_lengths: Vec<u32>,
    /// What fills the holes, and the loose records, in order.
    fillings: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Stencil {
    /// A record, with zeros in the holes.
    model: Vec<u8>,
    /// Where each starts, and its length. None is empty, so a liar pays a byte for each that a reader fills.
    holes: Vec<(u16, NonZeroU16)>,
}

/// An empty stencil takes six times its bytes in memory, so their number is checked first.
fn read_stencils(reader: &mut impl io::Read) -> io::Result<Vec<Stencil>> {
    let count = u8::try_from(u32::deserialize_reader(reader)?).map_err(io::Error::other)?;
    (0..count).map(|_| Stencil::deserialize_reader(reader)).collect()
}

/// The records of one length.
struct Family<'a> {
    first: &'a [u8],
    /// Zero wherever all agree.
    differences: Vec<u8>,
    count: usize,
}

impl Family<'_> {
    fn stencil(&self) -> Stencil {
        let (mut model, mut holes, mut start) = (self.first.to_vec(), Vec::new(), 0);
        for run in self.differences.chunk_by(|one, next| (*one == 0) == (*next == 0)) {
            if run[0] != 0 {
                model[start..][..run.len()].fill(0);
                holes.push((start as u16, NonZeroU16::new(run.len() as u16).expect("no run is empty")));
            }
            start += run.len();
        }
        Stencil { model, holes }
    }
}

impl Stencilled {
    pub fn of(records: &[&[u8]]) -> Self {
        let mut families = [const { None }; RECORD_BYTES_MAX + 1];
        for &record in records.iter().filter(|record| record.len() <= RECORD_BYTES_MAX) {
            let Family { first, differences, count } = families[record.len()].get_or_insert_with(|| Family {
                first: record,
                differences: vec![0; record.len()],
                count: 0,
            });
            differences
                .iter_mut()
                .zip(first.iter().zip(record))
                .for_each(|(all, (one, other))| *all |= one ^ other);
            *count += 1;
        }
        let (mut all, mut kind_of) = (Self::default(), [LOOSE; RECORD_BYTES_MAX + 1]);
        let large = families.iter().flatten().filter(|family| family.count >= RECORDS_MIN);
        for (kind, family) in (0..LOOSE).zip(large) {
            kind_of[family.first.len()] = kind;
            all.stencils.push(family.stencil());
        }
        all.fillings.reserve(records.iter().map(|record| record.len()).sum());
        for record in records {
            let kind = kind_of.get(record.len()).copied().unwrap_or(LOOSE);
            all.kinds.push(kind);
            if kind == LOOSE {
                all.loose_lengths.push(record.len() as u32);
                all.fillings.extend_from_slice(record);
                continue;
            }
            for &(start, bytes) in &all.stencils[usize::from(kind)].holes {
                all.fillings.extend_from_slice(&record[start.into()..][..bytes.get().into()]);
            }
        }
        all
    }

    /// Each call appends the next record. It gives none after the last, or if the writer has lied.
    pub fn reader(&self) -> impl FnMut(&mut Vec<u8>) -> Option<()> {
        let (mut kinds, mut loose_lengths) = (self.kinds.iter(), self.loose_lengths.iter());
        let mut fillings = &self.fillings[..];
        move |out| {
            let (kind, record) = (*kinds.next()?, out.len());
            if kind == LOOSE {
                out.extend_from_slice(fillings.split_off(..*loose_lengths.next()? as usize)?);
                return Some(());
            }
            let Stencil { model, holes } = self.stencils.get(usize::from(kind))?;
            out.extend_from_slice(model);
            for &(start, bytes) in holes {
                let (start, filling) =
                    (record + usize::from(start), fillings.split_off(..usize::from(bytes.get()))?);
                out.get_mut(start..start + filling.len())?.copy_from_slice(filling);
            }
            Some(())
        }
    }
}

#[cfg(test)]
mod tests {
    use switchyard_crypto::HashDomain;

    use super::*;

    #[test]
    fn records_of_more_lengths_than_there_are_stencils_come_back_whole() {
        let record = |number: usize| {
            let mut record = vec![0; number % 600];
            HashDomain::new("noise").expand(&number.to_le_bytes(), &mut record);
            record.iter_mut().step_by(1 + number % 600 % 7).for_each(|byte| *byte = 5);
            record
        };
        for count in [0, 1, 700, 2_100, 3_000] {
            let records = Vec::from_iter((0..count).map(record));
            let stencilled = Stencilled::of(&Vec::from_iter(records.iter().map(Vec::as_slice)));
            let (mut read, mut bytes) = (stencilled.reader(), Vec::new());
            assert_eq!(std::iter::from_fn(|| read(&mut bytes)).count(), count);
            assert!(bytes == records.concat());
        }
    }
}
