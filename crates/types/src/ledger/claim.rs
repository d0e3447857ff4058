//! A list's claims of its name, which clients make and the ledger heeds.
//!
//! A claim is a transfer of nothing from a payer to itself, under a name that follows from the list's. The ledger refuses it but
//! remembers it. Where a rival was first, a list claims the second place. The name puts all payers in an order, and of two lists
//! the one pays that was first at the first payer which they share.

use std::collections::HashSet;

use switchyard_crypto::HashDomain;

use crate::{AccountId, Action, Content, Transfer};

const CLAIM: HashDomain = HashDomain::new("switchyard 1 claim");
const PLACES: [&str; 3] = ["claim", "second claim", "final claim"];

/// The place that a list claims once it has won, at each payer that cannot pay yet. It is the only proof that a rival finds there.
pub const FINAL_CLAIM: usize = 2;

/// The marks of the jobs that are first and second at one payer.
pub type ClaimQueue = [Option<[u8; 8]>; 2];

#[derive(Debug, PartialEq, Eq)]
pub enum ClaimStanding {
    Ahead,
    /// For good.
    Behind,
    /// A rival that is first at some payer may yet come second at an earlier one.
    Undecided,
}

/// The name under which a job with this `label` claims a `place`.
pub fn claim_label(label: &str, place: usize) -> String {
    format!("{} {:.32}", PLACES[place], hex::encode(CLAIM.hash_value(&label).0))
}

/// Such a transfer is no attempt to pay.
pub fn is_claim(Transfer { from, to, amount, reference }: &Transfer) -> bool {
    from == to && *amount == 0 && (reference.is_empty() || reference.starts_with(PLACES[0]))
}

/// Puts `payers` in the order in which a job with this `label` claims them.
pub fn sort_for_claims(label: &str, payers: &mut [AccountId]) {
    payers.sort_by_cached_key(|payer| CLAIM.hash_value(&(label, payer)).0);
}

impl Content {
    /// Whether it holds only claims, under the name of one.
    pub fn is_claim(&self) -> bool {
        let is_label = |(place, hash): (_, &str)| PLACES.contains(&place) && hash.len() == 32;
        self.name.as_ref().and_then(|name| name.label.rsplit_once(' ')).is_some_and(is_label)
            && matches!(&self.action, Action::Transfers(transfers) if transfers.iter().all(is_claim))
    }
}

/// The job with the mark `own` is ahead if it is ahead of each rival where they first meet. Once it has claimed everywhere,
/// it sees every payer at which a rival is ahead, so two jobs cannot both find that.
pub fn claim_standing(own: [u8; 8], queues: impl Iterator<Item = ClaimQueue>) -> ClaimStanding {
    let (mut beaten, mut may_beat_more, mut standing) = (HashSet::new(), false, ClaimStanding::Ahead);
    for queue in queues {
        match queue {
            [Some(first), Some(second)] if first == own => _ = beaten.insert(second),
            [Some(first), second] if first != own => {
                let is_beaten = beaten.contains(&first);
                if second.is_some_and(|second| second != own) || !is_beaten && !may_beat_more {
                    return ClaimStanding::Behind;
                }
                if !is_beaten || second.is_none() {
                    standing = ClaimStanding::Undecided;
                }
            }
            _ => may_beat_more = true,
        }
    }
    standing
}

#[cfg(test)]
mod tests {
    use super::*;

    const JOBS: [[u8; 8]; 2] = [[1; 8], [2; 8]];

    /// Four payers are shared. Each job has claimed everywhere, but may not yet see the other's second claims.
    #[test]
    fn one_of_two_rivals_is_ahead_and_neither_ever_takes_itself_for_the_other() {
        for (firsts, seen) in (0..16).flat_map(|firsts| (0..16).map(move |seen| (firsts, seen))) {
            let finding = |job: usize| {
                let queue = |payer: usize| {
                    let first: usize = firsts >> payer & 1;
                    [
                        Some(JOBS[first]),
                        Some(JOBS[1 - first]).filter(|_| first != job || seen >> payer & 1 == 1),
                    ]
                };
                claim_standing(JOBS[job], (0..4).map(queue))
            };
            let winner = firsts & 1;
            assert_eq!(finding(1 - winner), ClaimStanding::Behind);
            assert!(
                finding(winner) == ClaimStanding::Ahead
                    || finding(winner) == ClaimStanding::Undecided && seen & 1 == 0
            );
        }
    }

    /// A known issue. Each job shares one payer with the next, and cannot see that the rival which is ahead of it has lost.
    #[test]
    #[should_panic(expected = "all three have lost")]
    fn one_of_three_rivals_in_a_ring_pays() {
        let [a, b, c] = [1, 2, 3].map(|job| [job; 8]);
        let queues = [[a, b], [b, c], [c, a]].map(|queue| queue.map(Some));
        let finding =
            |job| claim_standing(job, queues.into_iter().filter(|queue| queue.contains(&Some(job))));
        assert!(
            [a, b, c].into_iter().any(|job| finding(job) != ClaimStanding::Behind),
            "all three have lost"
        );
    }

    #[test]
    fn a_job_that_has_no_place_at_some_payer_is_not_ahead() {
        let [own, rival] = JOBS.map(Some);
        for (last, found) in
            [([rival, None], ClaimStanding::Undecided), ([rival, Some([3; 8])], ClaimStanding::Behind)]
        {
            assert_eq!(claim_standing(JOBS[0], [[own, rival], last].into_iter()), found);
        }
    }

    #[test]
    fn a_job_is_behind_only_if_no_further_claim_can_change_that() {
        let [a, b, c] = [1, 2, 3].map(|job| Some([job; 8]));
        let queues =
            [[None; 2], [a, None], [b, None], [c, None], [a, b], [a, c], [b, a], [b, c], [c, a], [c, b]];
        let chains: Vec<_> =
            (0..1000).map(|n| [n % 10, n / 10 % 10, n / 100].map(|place| queues[place])).collect();
        let finding = |chain: &[ClaimQueue; 3]| claim_standing(JOBS[0], chain.iter().copied());
        for now in chains.iter().filter(|chain| finding(chain) == ClaimStanding::Behind) {
            let holds = |later: &&[ClaimQueue; 3]| {
                now.as_flattened()
                    .iter()
                    .zip(later.as_flattened())
                    .all(|(now, later)| now.is_none() || now == later)
            };
            assert!(
                chains.iter().filter(holds).all(|later| finding(later) == ClaimStanding::Behind),
                "{now:?}"
            );
        }
    }
}
