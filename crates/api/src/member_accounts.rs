//! A member's accounts as lengths of runs. However they are scattered, the reply fits the room that liars cannot take
//! from a validator that carries it.

use std::ops::Range;

use crate::MemberAccountsReply;

impl MemberAccountsReply {
    /// The `runs` ascend from `first`.
    pub fn new(first: u32, runs: impl IntoIterator<Item = Range<u32>>) -> Self {
        let (bounds, mut last) = (runs.into_iter().flat_map(|run| [run.start, run.end]), first);
        Self { lengths: bounds.map(|bound| bound - std::mem::replace(&mut last, bound)).collect() }
    }

    /// None unless they all lie among the numbers that were `asked`.
    pub fn runs(&self, mut asked: Range<u32>) -> Option<Vec<Range<u32>>> {
        let (pairs, []) = self.lengths.as_chunks() else { return None };
        let run = |&[others, own]: &[u32; 2]| {
            let start = asked.start.checked_add(others)?;
            asked.start = start.checked_add(own).filter(|end| *end <= asked.end)?;
            Some(start..asked.start)
        };
        pairs.iter().map(run).collect()
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;
    use crate::READ_MEMBERSHIP_MAX;

    #[test]
    fn accounts_that_alternate_take_a_byte_each() {
        let asked = 299_000_000..299_000_000 + READ_MEMBERSHIP_MAX;
        let runs = Vec::from_iter(asked.clone().step_by(2).map(|own| own..own + 1));
        let reply = MemberAccountsReply::new(asked.start, runs.clone());
        assert!(reply.encoded_len() <= asked.len() + 4);
        assert_eq!(reply.runs(asked), Some(runs));
    }

    #[test]
    fn runs_beyond_the_question_are_refused() {
        for lengths in [vec![1], vec![4, 1], vec![1, 1, 1, 2], vec![u32::MAX, 1], vec![1, u32::MAX]] {
            assert_eq!(MemberAccountsReply { lengths }.runs(5..9), None);
        }
    }
}
