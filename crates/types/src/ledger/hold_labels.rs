//! What a hold's line says of its payment beyond the money. From version 5 on, the state keeps that while the hold is open.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::REFERENCE_BYTES_MAX;
use crate::{
    ACCOUNTS_MAX, AccountId, Digest, HoldId, Line, LineDetail, LineRef, Operation, Table, Transfer, optional,
    share_id,
};

const CELL_BYTES: usize = Table::Holds.cell_bytes();
const REFERENCE: Range<usize> = 2..2 + REFERENCE_BYTES_MAX;
const TAG: Range<usize> = REFERENCE.end..REFERENCE.end + 16;
const DIGEST: Range<usize> = TAG.end..TAG.end + 32;
/// Where a [`HoldRecord`] says whether it has ended. A cell of labels has 255 there, so that no payer's labels can pass for a
/// record. It starts with 255 too, so that they cannot pass for a free cell.
const SIGN: usize = 48;
/// The end of an open hold's cell, which only an ended record needs.
const TAIL: Range<usize> = CELL_BYTES - 16..CELL_BYTES;
const POINTER: [u8; 12] = [0xfe; 12];

/// A hold's reference, tag, digest and return mark.
///
/// The bytes are the flags, the reference's length, and the three fields. What is unused is zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct HoldLabels([u8; DIGEST.end]);

impl HoldLabels {
    pub const BLANK: Self = Self([0; DIGEST.end]);

    /// The line must be within the limits.
    #[inline]
    pub fn of(LineRef { transfer, detail }: LineRef) -> Self {
        let (mut bytes, reference) = (Self::BLANK.0, transfer.reference.as_bytes());
        bytes[0] = optional::flags_of([detail.tag.is_some(), detail.digest.is_some(), detail.is_return]);
        bytes[1] = reference.len() as u8;
        bytes[REFERENCE][..reference.len()].copy_from_slice(reference);
        bytes[TAG].copy_from_slice(&detail.tag.unwrap_or_default());
        bytes[DIGEST].copy_from_slice(&detail.digest.unwrap_or(Digest::ZERO).0);
        Self(bytes)
    }

    /// A line with these labels.
    pub fn line(&self, operation: Operation, [from, to]: [AccountId; 2], amount: u64) -> Line {
        let (bytes, has) = (&self.0, |bit: u8| self.0[0] & 1 << bit != 0);
        let reference = &bytes[REFERENCE][..REFERENCE_BYTES_MAX.min(bytes[1].into())];
        let transfer = Transfer { from, to, amount, reference: String::from_utf8_lossy(reference).into() };
        let tag = bytes[TAG].try_into().ok().filter(|_| has(0));
        let digest = bytes[DIGEST].try_into().ok().filter(|_| has(1)).map(Digest);
        Line { transfer, detail: LineDetail { operation, linked: false, tag, digest, is_return: has(2) } }
    }

    /// Whether an accept or a reject may have the labels `answer`. It may leave out the reference, and nothing else.
    #[inline]
    pub fn admit(&self, mut answer: Self) -> bool {
        if answer.0[1] == 0 {
            answer.0[1..REFERENCE.end].copy_from_slice(&self.0[1..REFERENCE.end]);
        }
        answer == *self
    }

    /// Their own cell among the holds.
    #[inline]
    pub fn cell(&self) -> [u8; CELL_BYTES] {
        let (mut cell, (before, after)) = ([0; CELL_BYTES], self.0.split_at(SIGN - 1));
        (cell[0], cell[SIGN]) = (u8::MAX, u8::MAX);
        cell[1..SIGN].copy_from_slice(before);
        cell[SIGN + 1..][..after.len()].copy_from_slice(after);
        cell
    }

    /// None unless the `cell` is one of labels.
    #[inline]
    pub fn read(cell: &[u8]) -> Option<Self> {
        let cell: &[u8; CELL_BYTES] = cell.try_into().ok().filter(|cell: &&[u8; _]| cell[SIGN] == u8::MAX)?;
        let mut bytes = Self::BLANK.0;
        bytes[..SIGN - 1].copy_from_slice(&cell[1..SIGN]);
        bytes[SIGN - 1..].copy_from_slice(&cell[SIGN + 1..][..DIGEST.end + 1 - SIGN]);
        Some(Self(bytes))
    }
}

impl BorshDeserialize for HoldLabels {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let labels = Self(BorshDeserialize::deserialize_reader(reader)?);
        let line = labels.line(Operation::Pay, [AccountId(0); 2], 0);
        let is_sound =
            line.transfer.reference.len() <= REFERENCE_BYTES_MAX && Self::of(line.as_ref()) == labels;
        is_sound.then_some(labels).ok_or_else(|| io::Error::other("no line has these labels"))
    }
}

/// What the end of an open hold's cell says of its labels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LabelTail {
    /// The hold is of version 3.
    Unknown,
    /// Short hashes of its reference and of its other labels. From version 5 on, both are [blank](Self::BLANK_MARK).
    Marks([[u8; 8]; 2]),
    /// The number of their own cell.
    Cell(u32),
}

impl LabelTail {
    pub const BLANK_MARK: [u8; 8] = [0xff; 8];
    /// That of a hold without labels.
    pub const BLANK: Self = Self::Marks([Self::BLANK_MARK; 2]);

    #[inline]
    pub fn read(open: &[u8]) -> Self {
        let (pointer, number) = open[TAIL].split_last_chunk().expect("a tail is longer");
        match open[TAIL].as_chunks().0 {
            _ if pointer == POINTER => Self::Cell(u32::from_le_bytes(*number)),
            &[reference, rest] if [reference, rest] != [[0; 8]; 2] => Self::Marks([reference, rest]),
            _ => Self::Unknown,
        }
    }

    #[inline]
    pub fn write(self, open: &mut [u8; CELL_BYTES]) {
        let tail = &mut open[TAIL];
        match self {
            Self::Unknown => tail.fill(0),
            Self::Marks(marks) => tail.copy_from_slice(marks.as_flattened()),
            Self::Cell(number) => {
                tail[..POINTER.len()].copy_from_slice(&POINTER);
                tail[POINTER.len()..].copy_from_slice(&number.to_le_bytes());
            }
        }
    }
}

/// The id under which a read asks for the cell of a hold's labels. From that id, it gives the hold's.
pub fn labels_id(hold: HoldId) -> Digest {
    share_id(hold, AccountId(ACCOUNTS_MAX))
}

#[cfg(test)]
mod tests {
    use switchyard_crypto::HashDomain;

    use super::*;
    use crate::{HoldRecord, encode};

    fn noise(seed: u32) -> Vec<u8> {
        [0_u8, 1, 2].map(|part| HashDomain::new("test").hash_value(&(seed, part)).0).concat()
    }

    #[test]
    fn labels_come_back_from_their_cell_which_is_neither_a_record_nor_free() {
        for seed in 0..2_000 {
            let bytes =
                noise(seed).into_iter().map(|byte| byte % [1, 2, 128][seed as usize % 3]).collect::<Vec<_>>();
            let reference = String::from_utf8(bytes[..seed as usize % 36].into()).unwrap();
            let mut line =
                Line::from(Transfer { from: AccountId(1), to: AccountId(2), amount: 3, reference });
            line.detail.tag = bytes[40..56].try_into().ok().filter(|_| seed & 4 != 0);
            line.detail.digest = bytes[60..92].try_into().ok().filter(|_| seed & 8 != 0).map(Digest);
            line.detail.is_return = seed & 16 != 0;
            let (labels, parties) = (HoldLabels::of(line.as_ref()), [1, 2].map(AccountId));
            let cell = labels.cell();
            assert_eq!(HoldLabels::read(&cell).unwrap().line(Operation::Pay, parties, 3), line);
            assert!(HoldRecord::read(&cell).is_none() && cell[0] != 0);
            assert_eq!(borsh::from_slice(&encode(&labels)).ok(), Some(labels));
            let mut damaged = encode(&labels);
            damaged[seed as usize % DIGEST.end] ^= noise(seed)[95] | 1;
            if let Ok(other) = borsh::from_slice::<HoldLabels>(&damaged) {
                assert_ne!(other.line(Operation::Pay, parties, 3), line);
            }
        }
    }
}
