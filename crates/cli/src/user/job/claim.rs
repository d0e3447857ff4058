//! Lets exactly one of two lists pay that are started at once under one name.
//!
//! The ledger keeps names by payer, so it would let each payer go to whichever list reached it first. A job therefore
//! first claims all its payers, each with a transfer of nothing to itself, which the ledger refuses but remembers.
//! Where a rival was first, it claims the second place. The name puts all payers in an order, and of two lists the one
//! pays that was first at the first payer which they share.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use indicatif::ProgressBar;
use switchyard_client::{Cause, Error};
use switchyard_crypto::HashDomain;
use switchyard_types::*;

use super::{Earlier, Job, Keys, Verdict};
use crate::failure::Failure;

const CLAIM: HashDomain = HashDomain::new("switchyard 1 claim");
const PLACES: [&str; 2] = ["claim", "second claim"];
/// A rival gets this long to finish its claims, and twice the time that the job's own took.
const RIVAL_WAIT_MIN: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The marks of the jobs that are first and second at one payer.
type Queue = [Option<[u8; 8]>; 2];

fn claim_of(payer: AccountId) -> Transfer {
    Transfer { from: payer, to: payer, amount: 0, reference: String::new() }
}

/// The name under which a job with this `label` claims a `place`.
pub fn claim_label(label: &str, place: usize) -> String {
    format!("{} {:.32}", PLACES[place], hex::encode(CLAIM.hash_value(&label).0))
}

/// Such a transfer is no attempt to pay.
pub fn is_claim(transfer: &Transfer) -> bool {
    *transfer == claim_of(transfer.from)
}

/// Whether the job with the mark `own` is ahead of each rival where they first meet. Once it has claimed everywhere, it
/// sees every payer at which a rival is ahead, so two jobs cannot both find that.
fn is_ahead(own: [u8; 8], queues: impl Iterator<Item = Queue>) -> bool {
    let mut beaten = HashSet::new();
    for queue in queues {
        match queue {
            [None, _] => {}
            [Some(first), second] if first == own => beaten.extend(second),
            [Some(first), second] if second == Some(own) && beaten.contains(&first) => {}
            _ => return false,
        }
    }
    true
}

impl Job {
    /// A payer that is refused for its key, or is out of names, cannot pay either, and holds up no other.
    pub async fn claim(&self, keys: &Arc<Keys>) -> Result<(), Failure> {
        let (mut payers, began): (Vec<_>, _) = (self.payers().collect(), Instant::now());
        payers.sort_by_cached_key(|payer| CLAIM.hash_value(&(self.label(), payer)).0);
        // Most rivals share the first payer, so it goes alone, and the loser then has no more to send.
        let (first, rest) = payers.split_at(payers.len().min(1));
        if !self.claim_place(0, first, keys).await?.is_empty() {
            return Err(self.lost());
        }
        let taken = self.claim_place(0, rest, keys).await?;
        if taken.is_empty() {
            return Ok(());
        }
        self.claim_place(1, &taken, keys).await?;
        let deadline = Instant::now() + RIVAL_WAIT_MIN + 2 * began.elapsed();
        while !is_ahead(job_mark(&self.name.job), self.queues(&payers).await?) {
            // The rival has won if it pays. Until then, it may yet come second at an earlier payer.
            self.check_name().await?;
            if Instant::now() >= deadline {
                return Err(self.lost());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns the payers at which another job has that place.
    async fn claim_place(
        &self,
        place: usize,
        payers: &[AccountId],
        keys: &Arc<Keys>,
    ) -> Result<Vec<AccountId>, Failure> {
        let name = Name { label: claim_label(self.label(), place), ..self.name };
        let job =
            Arc::new(Self::of(self.client.clone(), name, payers.iter().copied().map(claim_of).collect()));
        let results = job.run(keys, Earlier::default(), &ProgressBar::hidden()).await;
        if let Some(error) = results.stopped_by.filter(|error| !error.is_refusal(Cause::OutOfNames)) {
            return Err(self.unclaimed(error));
        }
        let is_taken = |(_, verdict): &(_, Verdict)| matches!(verdict, Verdict::Refused(Cause::Conflict));
        Ok(payers.iter().zip(results.verdicts).filter(is_taken).map(|(payer, _)| *payer).collect())
    }

    async fn queues(&self, payers: &[AccountId]) -> Result<impl Iterator<Item = Queue> + use<>, Failure> {
        let parts: Vec<_> = payers.iter().map(|payer| (Scope::Account(*payer), 0)).collect();
        let holders = async |place| {
            let found = self.client.first_uses(&claim_label(self.label(), place), &parts).await;
            found.map(|found| found.uses).map_err(|error| self.unclaimed(error))
        };
        let both = holders(0).await?.into_iter().zip(holders(1).await?);
        Ok(both.map(|(first, second)| [first, second].map(|claim| claim.map(|claim| claim.job))))
    }

    fn lost(&self) -> Failure {
        let message = format!(
            "a file with other contents has been started under the name {:?}, so nothing in this one was paid. See \
             what that job reports before you give this one a new name",
            self.label()
        );
        Failure::refused("conflict", message)
    }

    fn unclaimed(&self, error: Error) -> Failure {
        let message =
            format!("this run has sent no payment: {error}. Run it again with --name {}", self.label());
        Failure::not_now("unavailable", message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const JOBS: [[u8; 8]; 2] = [[1; 8], [2; 8]];

    /// Four payers are shared. Each job has claimed everywhere, but may not yet see the other's second claims.
    #[test]
    fn one_of_two_rivals_is_ahead_and_the_other_never_thinks_so() {
        for (firsts, seen) in (0..16).flat_map(|firsts| (0..16).map(move |seen| (firsts, seen))) {
            let finds_itself_ahead = |job: usize| {
                let queue = |payer: usize| {
                    let first: usize = firsts >> payer & 1;
                    [
                        Some(JOBS[first]),
                        Some(JOBS[1 - first]).filter(|_| first != job || seen >> payer & 1 == 1),
                    ]
                };
                is_ahead(JOBS[job], (0..4).map(queue))
            };
            let winner = firsts & 1;
            assert!(!finds_itself_ahead(1 - winner));
            assert!(finds_itself_ahead(winner) || seen & 1 == 0);
        }
    }

    #[test]
    fn a_job_that_has_no_place_at_some_payer_is_not_ahead() {
        let [own, rival] = JOBS.map(Some);
        for last in [[rival, None], [rival, Some([3; 8])]] {
            assert!(!is_ahead(JOBS[0], [[own, rival], last].into_iter()));
        }
    }
}
