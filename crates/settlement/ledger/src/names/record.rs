//! What the book holds under one key.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{FirstResult, FirstUse, Height, IncludedCut, NewerFormat, OldPart, Timestamp};

use crate::register::Stamp;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BookRecord {
    /// Version 1 or 2 wrote it, or the import of their names did.
    Old(OldPart),
    Cut(CutRecord),
    /// The end of a named hold or deal, as its own rules have encoded it.
    End(Vec<u8>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CutRecord {
    /// The [`contents_mark`] of the submission, which tells a rerun from another cut.
    pub contents: [u8; 8],
    /// The [`job_mark`] of the job.
    pub job: [u8; 8],
    /// How many lines the actor has in the job.
    pub total: u32,
    pub cut: IncludedCut,
}

/// Every record starts as those of version 2 do, since their pages stay as they are. There, `kind` is 0 or 1, and says
/// whether a result follows.
#[derive(BorshSerialize, BorshDeserialize)]
struct Start {
    contents: [u8; 8],
    stamp: Stamp,
    job: [u8; 8],
    kind: u8,
}

const CUT: u8 = 2;
const END: u8 = 3;

impl BorshSerialize for BookRecord {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Old(part) => part.serialize(writer),
            &Self::Cut(CutRecord { contents, job, total, ref cut }) => {
                let &IncludedCut { height, time, id, scope, index, first, ref results } = cut;
                let start = Start { contents, stamp: Stamp { height, time }, job, kind: CUT };
                (start, total, id, scope, index, first, results).serialize(writer)
            }
            Self::End(end) => {
                let stamp = Stamp { height: Height(0), time: Timestamp(0) };
                (Start { contents: [0; 8], stamp, job: [0; 8], kind: END }, end).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for BookRecord {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let Start { contents, stamp: Stamp { height, time }, job, kind } = Start::deserialize_reader(reader)?;
        let old = |result| Self::Old(OldPart { contents, first: FirstUse { height, time, job, result } });
        Ok(match kind {
            0 => old(None),
            1 => old(Some(FirstResult::deserialize_reader(reader)?)),
            CUT => {
                let (total, id, scope, index, first, results) = BorshDeserialize::deserialize_reader(reader)?;
                let cut = IncludedCut { height, time, id, scope, index, first, results };
                Self::Cut(CutRecord { contents, job, total, cut })
            }
            END => Self::End(Vec::deserialize_reader(reader)?),
            _ => return Err(NewerFormat.into()),
        })
    }
}
