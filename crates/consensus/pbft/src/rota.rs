//! Whose turn it is to be sent this validator's summons.
//!
//! Among 1,000 validators a summons has 100 KB. If all sent theirs to all whom they had not heard from, the flood would
//! keep them from ever hearing (journal/measurements/runs-with-199-and-1000.md). So each goes round the ring from its own place.

use switchyard_protocol::*;

/// The complaints in all copies of one turn. Up to 77 validators, that is a copy for everybody.
const COMPLAINTS_PER_TURN: usize = 3072;

pub struct Rota {
    committee: Committee,
    last: usize,
}

impl Rota {
    pub fn new(me: ValidatorId, committee: Committee) -> Self {
        Self { committee, last: committee.place_of(me) }
    }

    /// Those who may now be sent a summons of so many `complaints`.
    pub fn next_turn(&mut self, complaints: usize) -> ValidatorSet {
        let size = self.committee.size();
        let next = || {
            self.last = (self.last + 1) % size;
            self.committee.in_turn(self.last as u64)
        };
        std::iter::repeat_with(next).take(size.min(COMPLAINTS_PER_TURN / complaints.max(1))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn turns(me: ValidatorId, committee: Committee) -> impl Iterator<Item = ValidatorSet> {
        let mut rota = Rota::new(me, committee);
        std::iter::repeat_with(move || rota.next_turn(crate::rules::complaints_needed(committee)))
    }

    #[test]
    fn a_small_network_is_summoned_whole_every_time() {
        for committee in (1..=77).map(Committee::new) {
            assert!(turns(ValidatorId(0), committee).take(3).all(|turn| turn.len() == committee.size()));
        }
    }

    #[test]
    fn in_a_large_network_each_sends_and_gets_a_few_and_one_reaches_all_in_the_end() {
        let committee = Committee::new(1000);
        let firsts: Vec<_> = committee.validators().flat_map(|me| turns(me, committee).next()).collect();
        assert!(firsts.iter().all(|turn| turn.len() == 6));
        assert_eq!(firsts.iter().filter(|turn| turn.contains(ValidatorId(3))).count(), 6);
        let reached = turns(ValidatorId(500), committee).take(167).flat_map(|turn| turn.iter());
        assert_eq!(reached.collect::<ValidatorSet>().len(), 1000);
    }
}
