//! What the id of a submission says of its lines, beyond what they have room for. The ledger reads only the time in an id.
//!
//! Any other id is a UUID of version 7. A marked one has version 8, and these fields after its time:
//!
//! | Bits | |
//! |---|---|
//! | 1 | The lines have the whole digests of version 5. |
//! | 1 | The lines' messages have no UETR. |
//! | 24 | A [count](Count), which keeps the ids of one millisecond apart. |
//! | 24 | A hash of all that, under the `author`'s key. |
//! | 24 | The same under the key of the `terms`. |

use switchyard_types::{SubmissionId, Timestamp};

const HEAD_BYTES: usize = 10;
const HASH_BYTES: usize = 3;
const VERSION: u8 = 0x80;
const IS_WHOLE: u8 = 0x08;
const LACKS_UETR: u8 = 0x04;

/// Only lines with the same mark share a submission.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    pub author: [u8; 32],
    pub terms: [u8; 32],
    pub lacks_uetr: bool,
    pub is_whole: bool,
}

impl Mark {
    pub fn id(&self, time: Timestamp, count: u32) -> SubmissionId {
        let (SubmissionId(mut id), [_, high, middle, low]) =
            (SubmissionId::new(time, &[0; 10]), count.to_be_bytes());
        let flag = (u8::from(self.lacks_uetr) * LACKS_UETR) | (u8::from(self.is_whole) * IS_WHOLE);
        id[6..HEAD_BYTES].copy_from_slice(&[VERSION | flag | high >> 6, middle, 0x80 | high & 0x3f, low]);
        let hashes = [self.author, self.terms].map(|key| hash(&key, &id));
        id[HEAD_BYTES..].copy_from_slice(hashes.as_flattened());
        SubmissionId(id)
    }

    /// Whether a mark with this author has given `id`.
    fn is_author_of(&self, SubmissionId(id): SubmissionId) -> bool {
        is_marked(&id) && id[HEAD_BYTES..][..HASH_BYTES] == hash(&self.author, &id)
    }

    /// Whether that mark had these terms too. None if the id is not the author's.
    pub fn has_terms_of(&self, id: SubmissionId) -> Option<bool> {
        self.is_author_of(id).then(|| id.0[HEAD_BYTES + HASH_BYTES..] == hash(&self.terms, &id.0))
    }
}

/// It begins anew at random in each millisecond. One that ran on would show a payee how much its payer sends to others.
#[derive(Default)]
pub struct Count {
    millisecond: u64,
    last: u32,
}

impl Count {
    pub fn next(&mut self, time: Timestamp) -> u32 {
        let millisecond = time.0 / 1_000;
        let goes_on = std::mem::replace(&mut self.millisecond, millisecond) == millisecond;
        self.last = if goes_on { self.last.wrapping_add(1) } else { rand::random() };
        self.last
    }
}

/// Anybody can read that, on the word of the submission's signer.
pub fn lacks_uetr(SubmissionId(id): SubmissionId) -> bool {
    is_marked(&id) && id[6] & LACKS_UETR != 0
}

/// Whether its lines have the digests of version 5, which cover the group header's terms unless there is a UETR.
pub fn is_whole(SubmissionId(id): SubmissionId) -> bool {
    is_marked(&id) && id[6] & IS_WHOLE != 0
}

/// Whether its signer says that its lines pay ISO 20022 messages.
pub fn is_marked(id: &[u8; 16]) -> bool {
    id[6] & 0xf0 == VERSION
}

fn hash(key: &[u8; 32], id: &[u8; 16]) -> [u8; HASH_BYTES] {
    *blake3::keyed_hash(key, &id[..HEAD_BYTES]).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn the_count_keeps_a_milliseconds_ids_apart_and_says_nothing_of_earlier_ones() {
        let mut count = Count::default();
        let mut in_millisecond =
            |its: u64| [0, 1, 999].map(|micros| count.next(Timestamp(its * 1_000 + micros)));
        let all = Vec::from_iter((1..100).map(&mut in_millisecond));
        assert!(all.iter().all(|[first, _, last]| last.wrapping_sub(*first) == 2));
        let steps = all.windows(2).map(|pair| pair[1][0].wrapping_sub(pair[0][2]) % (1 << 24));
        assert!(HashSet::<_>::from_iter(steps).len() > 90);
    }

    #[test]
    fn an_id_keeps_its_time_and_shows_its_mark_to_its_author() {
        let (mark, time) =
            (Mark { author: [1; 32], terms: [2; 32], lacks_uetr: true, is_whole: false }, Timestamp(1 << 50));
        let (id, plain) = (mark.id(time, u32::MAX), SubmissionId::new(time, &[0xff; 10]));
        assert_eq!(id.time(), plain.time());
        let others = [Mark { terms: [3; 32], ..mark }, Mark { author: [3; 32], ..mark }];
        assert_eq!(
            [mark, others[0], others[1]].map(|its| its.has_terms_of(id)),
            [Some(true), Some(false), None]
        );
        assert_eq!(mark.has_terms_of(plain), None);
        let with_uetr = Mark { lacks_uetr: false, ..mark }.id(time, u32::MAX);
        assert_eq!([id, with_uetr, plain].map(lacks_uetr), [true, false, false]);
        let whole = Mark { is_whole: true, ..mark }.id(time, u32::MAX);
        assert_eq!([whole, id, plain].map(is_whole), [true, false, false]);
        assert_eq!(HashSet::<_>::from_iter((0..25).map(|bit| mark.id(time, 1 << bit))).len(), 25);
    }

    /// A known issue: a line from before version 5 has only these 24 bits for the terms.
    #[test]
    #[should_panic(expected = "other terms pass for the same")]
    fn no_other_terms_pass_for_those_of_an_id_from_before_version_5() {
        let mark = |number: u32| Mark {
            author: [1; 32],
            terms: blake3::hash(&number.to_le_bytes()).into(),
            lacks_uetr: true,
            is_whole: false,
        };
        let mut seen = std::collections::HashMap::new();
        for number in 0..20_000 {
            let id = mark(number).id(Timestamp(1 << 50), 0);
            if let Some(other) = seen.insert(id, number) {
                assert_eq!(mark(other).has_terms_of(id), Some(false), "other terms pass for the same");
            }
        }
    }
}
