//! Lets exactly one of two lists pay that are started at once under one name.
//!
//! The ledger keeps names by payer, so it would let each payer go to whichever list reached it first. A job therefore
//! first claims all its payers, each with a transfer of nothing to itself, which the ledger refuses but remembers.
//! Where a rival was first, it claims the second place. The name puts all payers in an order, and of two lists the one
//! pays that was first at the first payer which they share.
//!
//! A list pays nothing until it has claimed every payer, since any one of them may be all that it shares with a rival.
//!
//! Claims never change, so whatever they prove holds for every later run. A job says `conflict` only on such a proof.

use std::collections::HashSet;
use std::sync::Arc;

use futures_util::future::try_join;
use switchyard_api::Cause;
use switchyard_crypto::HashDomain;
use switchyard_types::*;
use tokio::time::{Duration, Instant};

use super::{Job, Run, Verdict};
use crate::{Error, Keys};

const CLAIM: HashDomain = HashDomain::new("switchyard 1 claim");
const PLACES: [&str; 2] = ["claim", "second claim"];
/// A job claims its payers in groups of these sizes, the last of which repeats, and goes on only while it is ahead. Most rivals
/// meet in a small group. Thousands of conflicting claims would use up the validators' ration for junk, and stall both jobs.
const GROUP_SIZES: [usize; 3] = [1, 1024, 16_384];
/// A rival gets this long to finish its claims, and more for each payer that this job has.
const RIVAL_WAIT_MIN: Duration = Duration::from_secs(5);
const RIVAL_WAIT_PER_PAYER: Duration = Duration::from_micros(300);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The marks of the jobs that are first and second at one payer.
type Queue = [Option<[u8; 8]>; 2];

#[derive(Debug, PartialEq, Eq)]
enum Standing {
    Ahead,
    /// For good.
    Behind,
    /// A rival that is first at some payer may yet come second at an earlier one.
    Undecided,
}

fn claim_of(payer: AccountId) -> Transfer {
    Transfer { from: payer, to: payer, amount: 0, reference: String::new() }
}

/// The name under which a job with this `label` claims a `place`.
pub fn claim_label(label: &str, place: usize) -> String {
    format!("{} {:.32}", PLACES[place], hex::encode(CLAIM.hash_value(&label).0))
}

/// Such a transfer is no attempt to pay.
pub fn is_claim(Transfer { from, to, amount, reference }: &Transfer) -> bool {
    from == to && *amount == 0 && (reference.is_empty() || reference.starts_with(PLACES[0]))
}

fn is_about_rivals(error: &Error) -> bool {
    matches!(error, Error::Refused { cause: Cause::Conflict, .. } | Error::Undecided { .. })
}

/// The job with the mark `own` is ahead if it is ahead of each rival where they first meet. Once it has claimed everywhere,
/// it sees every payer at which a rival is ahead, so two jobs cannot both find that.
fn standing(own: [u8; 8], queues: impl Iterator<Item = Queue>) -> Standing {
    let (mut beaten, mut may_beat_more, mut standing) = (HashSet::new(), false, Standing::Ahead);
    for queue in queues {
        match queue {
            [Some(first), Some(second)] if first == own => _ = beaten.insert(second),
            [Some(first), second] if first != own => {
                let is_beaten = beaten.contains(&first);
                if second.is_some_and(|second| second != own) || !is_beaten && !may_beat_more {
                    return Standing::Behind;
                }
                if !is_beaten || second.is_none() {
                    standing = Standing::Undecided;
                }
            }
            _ => may_beat_more = true,
        }
    }
    standing
}

impl Run {
    /// Reserves the name of a list that no run has begun. It succeeds only if no rival that shares a payer can pay.
    pub async fn claim(&mut self, keys: &Arc<dyn Keys>) -> Result<(), Error> {
        if self.is_new() && !self.has_claimed && self.job.action().lines().next().is_some() {
            self.check(&**keys)?;
            self.job.require_no_former_issue(&self.client).await?;
            let claimed = self.claim_payers(keys).await;
            // A single submission makes no claims, and may have used the name meanwhile, for these lines or for others.
            if claimed.as_ref().err().is_none_or(is_about_rivals) {
                self.read().await.map_err(|error| self.unclaimed(error))?;
            }
            if self.is_new() {
                claimed?;
                self.conflict().map_or(Ok(()), Err)?;
            }
            self.has_claimed = true;
        }
        Ok(())
    }

    /// Fails if the job is new, and another list has claimed its name or a former issuer has used it. It sends nothing.
    pub async fn require_free_name(&self) -> Result<(), Error> {
        let obstacle =
            match try_join(self.require_no_rival(), self.job.require_no_former_issue(&self.client)).await {
                Err(error) if is_about_rivals(&error) || error.is_refusal(Cause::Used) => error,
                free => return free.map(drop),
            };
        let mut now = Self::unread(&self.client, &self.job, self.generation);
        now.read().await?;
        if now.is_new() { Err(now.conflict().unwrap_or(obstacle)) } else { Ok(()) }
    }

    async fn require_no_rival(&self) -> Result<(), Error> {
        let (payers, own) = (self.payers(), job_mark(&self.job.digest));
        if self.holders(&claim_label(self.label(), 0), &payers).await?.iter().flatten().all(|job| *job == own)
        {
            return Ok(());
        }
        match standing(own, self.queues(&payers).await?) {
            Standing::Ahead => Ok(()),
            Standing::Behind => Err(self.lost()),
            Standing::Undecided => Err(self.undecided()),
        }
    }

    /// In the order in which they are claimed.
    fn payers(&self) -> Vec<AccountId> {
        let account = |actor| if let Scope::Account(account) = actor { Some(account) } else { None };
        let mut payers = Vec::from_iter(self.job.actors().filter_map(account));
        payers.sort_by_cached_key(|payer| CLAIM.hash_value(&(self.label(), payer)).0);
        payers
    }

    fn label(&self) -> &str {
        self.job.label()
    }

    async fn claim_payers(&self, keys: &Arc<dyn Keys>) -> Result<(), Error> {
        let (payers, began) = (self.payers(), Instant::now());
        let (mut claimed, mut sizes) = (0, GROUP_SIZES.into_iter());
        while claimed < payers.len() {
            let group = &payers[claimed..payers.len().min(claimed + sizes.next().unwrap_or(GROUP_SIZES[2]))];
            let taken = self.claim_place(0, group, keys).await?;
            if taken == payers[..1] {
                return Err(self.lost());
            }
            claimed += group.len();
            if !taken.is_empty() {
                self.claim_place(1, &taken, keys).await?;
                let wait = RIVAL_WAIT_MIN + RIVAL_WAIT_PER_PAYER * payers.len() as u32 + 2 * began.elapsed();
                self.await_rivals(&payers[..claimed], Instant::now() + wait).await?;
            }
        }
        Ok(())
    }

    async fn await_rivals(&self, payers: &[AccountId], deadline: Instant) -> Result<(), Error> {
        loop {
            match standing(job_mark(&self.job.digest), self.queues(payers).await?) {
                Standing::Ahead => return Ok(()),
                Standing::Behind => return Err(self.lost()),
                Standing::Undecided if self.has_rival_paid(payers).await? => return Err(self.lost()),
                Standing::Undecided => {}
            }
            if Instant::now() >= deadline {
                return Err(self.undecided());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Claims a `place` at each of `payers`, and returns those at which a rival has it.
    async fn claim_place(
        &self,
        place: usize,
        payers: &[AccountId],
        keys: &Arc<dyn Keys>,
    ) -> Result<Vec<AccountId>, Error> {
        let claims = Job::new(claim_label(self.label(), place), payers.iter().copied().map(claim_of));
        let mut run = Self::unread(&self.client, &Job { digest: self.job.digest, ..claims }, self.generation);
        if let Some(error) = run.send(keys, |_| ()).await {
            return Err(self.unclaimed(error));
        }
        let verdicts = payers.iter().zip(run.results(None).verdicts);
        Ok(verdicts.filter(|(_, verdict)| *verdict == Verdict::Conflict).map(|(payer, _)| *payer).collect())
    }

    /// For each of `payers`, the mark of the job that has the name `label` there. The ledger takes no new name of a payer
    /// whose old names it has yet to import.
    async fn holders(&self, label: &str, payers: &[AccountId]) -> Result<Vec<Option<[u8; 8]>>, Error> {
        let scopes = Vec::from_iter(payers.iter().copied().map(Scope::Account));
        let deadline = Instant::now() + self.client.timeout;
        // A payment outlasts a stall or a restart within its timeout, and so must this read.
        let states = loop {
            let client = self.client.with_timeout(deadline.saturating_duration_since(Instant::now()));
            match client.name_states(label, None, &scopes).await {
                Err(Error::Behind { .. } | Error::Unavailable { .. })
                    if Instant::now() + 2 * POLL_INTERVAL < deadline =>
                {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
                states => break states.map_err(|error| self.unclaimed(error))?,
            }
        };
        let holder = |state| match state {
            NameState::Job(JobProgress { job, .. }) | NameState::Closed(ClosedName { job, .. }) => Some(job),
            NameState::Unused | NameState::HistoryUnknown => None,
        };
        Ok(states.into_iter().map(holder).collect())
    }

    async fn queues(&self, payers: &[AccountId]) -> Result<impl Iterator<Item = Queue> + use<>, Error> {
        let holders = async |place| self.holders(&claim_label(self.label(), place), payers).await;
        Ok(holders(0).await?.into_iter().zip(holders(1).await?).map(Queue::from))
    }

    async fn has_rival_paid(&self, payers: &[AccountId]) -> Result<bool, Error> {
        let own = job_mark(&self.job.digest);
        Ok(self.holders(self.label(), payers).await?.into_iter().flatten().any(|job| job != own))
    }

    fn lost(&self) -> Error {
        let detail = format!(
            "a list with other contents has been started under the name {:?}, so nothing in this one was paid. See \
             what that job reports before you give this one a new name",
            self.label()
        );
        Error::Refused { cause: Cause::Conflict, detail }
    }

    fn undecided(&self) -> Error {
        let detail = format!(
            "a list with other contents has been started under the name {:?}, and it is not yet decided which of the two \
             pays. This run has sent no payment. Let that job finish, and run this one again under the same name. Only if \
             that job has ended, and will never be run again, does this list need another",
            self.label()
        );
        Error::Undecided { detail }
    }

    fn unclaimed(&self, error: Error) -> Error {
        use Cause::{OutOfNames, Unauthorised, UnknownPayer};
        match error {
            Error::Refused { cause: cause @ (OutOfNames | Unauthorised | UnknownPayer), detail }
            | Error::Unknown { last: Some(cause @ (Unauthorised | UnknownPayer)), detail } => {
                Error::Refused { cause, detail: format!("this run has sent no payment: {detail}") }
            }
            Error::Signing { .. } | Error::Device { .. } => error,
            error => Error::Unavailable {
                detail: format!(
                    "this run has sent no payment: {error}. Run it again under the name {:?}",
                    self.label()
                ),
            },
        }
    }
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
                standing(JOBS[job], (0..4).map(queue))
            };
            let winner = firsts & 1;
            assert_eq!(finding(1 - winner), Standing::Behind);
            assert!(
                finding(winner) == Standing::Ahead || finding(winner) == Standing::Undecided && seen & 1 == 0
            );
        }
    }

    /// A known issue. Each job shares one payer with the next, and cannot see that the rival which is ahead of it has lost.
    #[test]
    #[should_panic(expected = "all three have lost")]
    fn one_of_three_rivals_in_a_ring_pays() {
        let [a, b, c] = [1, 2, 3].map(|job| [job; 8]);
        let queues = [[a, b], [b, c], [c, a]].map(|queue| queue.map(Some));
        let finding = |job| standing(job, queues.into_iter().filter(|queue| queue.contains(&Some(job))));
        assert!([a, b, c].into_iter().any(|job| finding(job) != Standing::Behind), "all three have lost");
    }

    #[test]
    fn a_job_that_has_no_place_at_some_payer_is_not_ahead() {
        let [own, rival] = JOBS.map(Some);
        for (last, found) in [([rival, None], Standing::Undecided), ([rival, Some([3; 8])], Standing::Behind)]
        {
            assert_eq!(standing(JOBS[0], [[own, rival], last].into_iter()), found);
        }
    }

    #[test]
    fn a_job_is_behind_only_if_no_further_claim_can_change_that() {
        let [a, b, c] = [1, 2, 3].map(|job| Some([job; 8]));
        let queues =
            [[None; 2], [a, None], [b, None], [c, None], [a, b], [a, c], [b, a], [b, c], [c, a], [c, b]];
        let chains: Vec<_> =
            (0..1000).map(|n| [n % 10, n / 10 % 10, n / 100].map(|place| queues[place])).collect();
        let finding = |chain: &[Queue; 3]| standing(JOBS[0], chain.iter().copied());
        for now in chains.iter().filter(|chain| finding(chain) == Standing::Behind) {
            let holds = |later: &&[Queue; 3]| {
                now.as_flattened()
                    .iter()
                    .zip(later.as_flattened())
                    .all(|(now, later)| now.is_none() || now == later)
            };
            assert!(chains.iter().filter(holds).all(|later| finding(later) == Standing::Behind), "{now:?}");
        }
    }
}
