//! The keys of the book's records.
//!
//! A record never changes, so the book cannot hold a job's running count. It holds one record for each actor's lines in
//! each included submission, which is called a *cut*. A cut is filed under its *anchor*: the offset among its lines that
//! has the most trailing zero bits. A cut of the lines 5 to 10 has the anchor 8.
//!
//! Cuts do not overlap and have at most 2,000 lines, so the one that holds a given line has one of only 13 anchors,
//! however many cuts the job has. A job's first cut has the anchor 0, whose key is that of part 0 in versions 1 and 2.
//! One look-up therefore tells whether any version has used a name.

use std::ops::Range;

use switchyard_crypto::HashDomain;
use switchyard_types::limits::SUBMISSION_TRANSFERS_MAX;
use switchyard_types::{Digest, Note, Scope};

use crate::memo::prefix;
use crate::register::Key;

const NAME: HashDomain = HashDomain::new("switchyard 1 name memo");
const CUT: HashDomain = HashDomain::new("switchyard 3 name cut");
const RIVAL: HashDomain = HashDomain::new("switchyard 3 name rival");
const END: HashDomain = HashDomain::new("switchyard 3 end");

/// No cut holds two multiples of this.
const SPAN: u32 = SUBMISSION_TRANSFERS_MAX.next_power_of_two() as u32;

/// That of a part in versions 1 and 2. With `part` 0 it is also that of a job's first cut.
pub fn name_key(scope: Scope, label: &str, part: u32) -> Key {
    prefix(NAME.hash_value(&(scope, label, part)))
}

pub fn cut_key(scope: Scope, label: &str, anchor: u32) -> Key {
    if anchor == 0 { name_key(scope, label, 0) } else { prefix(CUT.hash_value(&(scope, label, anchor))) }
}

/// Where an old part of this `job` stands if another job has its `key`. Version 1 let a name be used again after a week.
pub fn rival_key(key: &Key, job: [u8; 8]) -> Key {
    prefix(RIVAL.hash_value(&(key, job)))
}

/// That of the end of the hold or the deal with this `id`.
pub fn end_key(id: &Digest) -> Key {
    prefix(END.hash_value(id))
}

pub fn note_key(note: Note) -> Key {
    name_key(Note::SCOPE, &note.label(), 0)
}

/// `lines` must not be empty.
pub fn anchor(lines: Range<u32>) -> u32 {
    let Some(before) = lines.start.checked_sub(1) else { return 0 };
    let last = lines.end - 1;
    let zeros = (before ^ last).ilog2();
    last >> zeros << zeros
}

/// Every anchor that a cut can have which holds `line` or the line after it.
pub fn anchors_near(line: u32) -> impl Iterator<Item = u32> {
    let start = line - line % SPAN;
    (0..SPAN.ilog2())
        .map(move |zeros| (line >> zeros | 1) << zeros)
        .chain([start])
        .chain(start.checked_add(SPAN))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_is_found_from_each_of_its_lines_and_from_the_line_before() {
        let starts = (0..70).chain(2040..2056).chain(4090..4100).chain([65_535, 1 << 31, u32::MAX - 2000]);
        for first in starts {
            for count in (1..40).chain([1023, 1024, 1025, 1999, 2000]) {
                let (lines, anchor) = (first..first + count, anchor(first..first + count));
                assert!(lines.contains(&anchor), "{lines:?}");
                for line in first.saturating_sub(1)..lines.end {
                    assert!(anchors_near(line).any(|near| near == anchor), "line {line} of {lines:?}");
                }
            }
        }
    }
}
