//! Lets exactly one of two lists pay that are started at once under one name.
//!
//! The ledger keeps names by payer, so it would let each payer go to whichever list reached it first. A job therefore
//! first [claims](claim_standing) all its payers.
//!
//! A list pays nothing until it has claimed every payer, since any one of them may be all that it shares with a rival.
//!
//! Claims never change, so whatever they prove holds for every later run. A job says `conflict` only on such a proof.

use std::sync::Arc;

use futures_util::future::try_join;
use switchyard_api::Cause;
use switchyard_types::{
    AccountId, ClaimQueue, ClaimStanding, ClosedName, FINAL_CLAIM, FormatVersion, JobProgress, NameState,
    Scope, Transfer, claim_label, claim_standing, job_mark, sort_for_claims,
};
use tokio::time::{Duration, Instant};

use super::{Job, Run, Verdict};
use crate::suspension::suspension_text;
use crate::{Error, Keys};

/// A job claims its payers in groups of these sizes, the last of which repeats, and goes on only while it is ahead. Most rivals
/// meet in a small group. Each conflicting claim is ordered and stored in vain.
const GROUP_SIZES: [usize; 3] = [1, 1024, 16_384];
/// A rival gets this long to finish its claims, and more for each payer that this job has.
const RIVAL_WAIT_MIN: Duration = Duration::from_secs(5);
const RIVAL_WAIT_PER_PAYER: Duration = Duration::from_micros(300);
/// Nearly every payment is final by then.
const RIVAL_LOOK_DELAY: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

fn claim_of(payer: AccountId) -> Transfer {
    Transfer { from: payer, to: payer, amount: 0, reference: String::new() }
}

fn is_about_rivals(error: &Error) -> bool {
    matches!(error, Error::Refused { cause: Cause::Conflict, .. } | Error::Undecided { .. })
}

impl Run {
    /// Reserves the name of a list that no run has begun. It succeeds only if no rival that shares a payer can pay.
    pub async fn claim(&mut self, keys: &Arc<dyn Keys>) -> Result<(), Error> {
        if self.is_new() && !self.has_claimed && self.job.action().lines().next().is_some() {
            self.check(&**keys)?;
            self.job.require_whole_groups(&self.client).await?;
            // The ledger would stop only those of its submissions that issue or redeem.
            self.client.require_no_former_issue(self.label(), self.job.action()).await?;
            self.require_a_running_payer().await?;
            let claimed = self.claim_payers(keys).await;
            // A single submission makes no claims, and may have used the name meanwhile, for these lines or for others.
            if claimed.as_ref().err().is_none_or(is_about_rivals) {
                self.read().await.map_err(|error| self.unclaimed(error))?;
            }
            if self.is_new() {
                claimed?;
                self.conflict().map_or(Ok(()), Err)?;
                self.has_won = true;
            }
            self.has_claimed = true;
        }
        Ok(())
    }

    /// Claims pass a pause, and would bind the name of a list that cannot be paid yet. Before version 4 they do not pass, and
    /// they never pass a suspension. A list that cannot claim all its payers claims none.
    async fn require_a_running_payer(&self) -> Result<(), Error> {
        if let Some(&(account, keeper)) =
            Box::pin(self.suspended_accounts()).await.unwrap_or_default().first()
        {
            let detail = suspension_text(account, keeper);
            return Err(self.unclaimed(Error::Refused { cause: Cause::Paused, detail }));
        }
        let (sets, Some(paused)) = self.paused_sets().await else { return Ok(()) };
        let are_others_free = self.client.shared.chain.has_reached(FormatVersion::V4, self.generation);
        match are_others_free && sets.len() < self.job.independent_actors().len() {
            true => Ok(()),
            false => Err(self.unclaimed(paused)),
        }
    }

    /// Shows that it has won, at the `actors` that must wait. If that fails, a rival stays undecided until they pay.
    pub(super) async fn claim_finally(&self, actors: &[usize], keys: &Arc<dyn Keys>) {
        let payer = |actor: &usize| match self.job.list.actors[*actor].scope {
            Scope::Account(payer) if self.actors[*actor].verdicts.is_empty() => Some(payer),
            _ => None,
        };
        let payers = Vec::from_iter(actors.iter().filter_map(payer));
        if !payers.is_empty()
            && self.client.shared.chain.has_reached(FormatVersion::V4, self.generation)
            && (self.has_won || self.has_won_before().await)
        {
            self.claim_place(FINAL_CLAIM, &payers, keys).await.ok();
        }
    }

    async fn has_won_before(&self) -> bool {
        let own = job_mark(&self.job.digest);
        self.queues(&self.payers()).await.map(Vec::from_iter).is_ok_and(|queues| {
            queues.iter().all(|queue| queue.contains(&Some(own)))
                && claim_standing(own, queues.into_iter()) == ClaimStanding::Ahead
        })
    }

    /// Ends only if a rival has won. The ledger heeds no final claim, so it would keep a job of several payers waiting.
    pub(super) async fn proved_rollback(&self) -> Error {
        if self.job.actors().len() > 1 {
            tokio::time::sleep(RIVAL_LOOK_DELAY).await;
            if let Err(lost @ Error::Refused { cause: Cause::Conflict, .. }) = self.require_no_rival().await
                && self.client.shared.chain.has_reached(FormatVersion::V4, self.generation)
                && let Err(lost @ Error::Refused { .. }) = self.unless_begun(Err(lost)).await
            {
                return lost;
            }
        }
        std::future::pending().await
    }

    /// Fails if the job is new, and another list has claimed its name or a former issuer has used it. It sends nothing.
    pub async fn require_free_name(&self) -> Result<(), Error> {
        let free = try_join(
            self.require_no_rival(),
            self.client.require_no_former_issue(self.label(), self.job.action()),
        )
        .await;
        self.unless_begun(free.map(drop)).await
    }

    /// Checks what the ledger would not, before a job goes in one submission.
    pub(super) async fn require_what_the_ledger_cannot(&self) -> Result<(), Error> {
        self.unless_begun(self.job.require_whole_groups(&self.client).await).await?;
        if !self.client.shared.chain.has_reached(FormatVersion::V4, self.generation) {
            return self.require_free_name().await;
        }
        self.unless_begun(self.client.require_no_unnoted_issue(self.label(), self.job.action()).await).await
    }

    /// Says what a rival's claims mean for a job that the ledger has left out.
    pub(super) async fn explain_conflict(&self, error: Error) -> Error {
        match error {
            Error::Refused { cause: Cause::Conflict, .. } => {
                self.require_no_rival().await.err().unwrap_or(error)
            }
            Error::Unknown { last: Some(Cause::Conflict), .. } => {
                self.require_no_rival().await.err().filter(is_about_rivals).unwrap_or(error)
            }
            Error::Unknown { last: last @ Some(Cause::OutOfOrder), .. } => {
                match self.require_no_rival().await {
                    Err(Error::Undecided { .. }) => {
                        let detail = format!(
                            "a list with other contents has been started under the name {:?}, and it is not yet decided which of \
                         the two pays. Let that job finish, and run this one again under the same name",
                            self.label()
                        );
                        Error::Unknown { last, detail }
                    }
                    Err(lost) if is_about_rivals(&lost) => lost,
                    _ => error,
                }
            }
            error => error,
        }
    }

    /// No rival, former issuer or split group stops a job that has been begun.
    async fn unless_begun(&self, free: Result<(), Error>) -> Result<(), Error> {
        let obstacle = match free {
            Err(error) if is_about_rivals(&error) || error.is_refusal(Cause::Used) => error,
            Err(error @ (Error::Invalid(_) | Error::Refused { cause: Cause::HistoryUnknown, .. })) => error,
            free => return free,
        };
        let mut now = Self::unread(&self.client, &self.job, self.generation);
        now.read().await?;
        let conflict = now.conflict().filter(|_| !obstacle.is_refusal(Cause::Used));
        if now.is_new() { Err(conflict.unwrap_or(obstacle)) } else { Ok(()) }
    }

    async fn require_no_rival(&self) -> Result<(), Error> {
        let (payers, own) = (self.payers(), job_mark(&self.job.digest));
        if self.holders(&claim_label(self.label(), 0), &payers).await?.iter().flatten().all(|job| *job == own)
        {
            return Ok(());
        }
        match claim_standing(own, self.queues(&payers).await?) {
            ClaimStanding::Ahead => Ok(()),
            ClaimStanding::Behind => Err(self.lost()),
            ClaimStanding::Undecided if self.has_rival_won(&payers).await? => Err(self.lost()),
            ClaimStanding::Undecided => Err(self.undecided()),
        }
    }

    /// In the order in which they are claimed.
    fn payers(&self) -> Vec<AccountId> {
        let account = |actor| if let Scope::Account(account) = actor { Some(account) } else { None };
        let mut payers = Vec::from_iter(self.job.actors().filter_map(account));
        sort_for_claims(self.label(), &mut payers);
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
            match claim_standing(job_mark(&self.job.digest), self.queues(payers).await?) {
                ClaimStanding::Ahead => return Ok(()),
                ClaimStanding::Behind => return Err(self.lost()),
                ClaimStanding::Undecided if self.has_rival_won(payers).await? => return Err(self.lost()),
                ClaimStanding::Undecided => {}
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
        if let Some(error) = run.send(run.unfinished_sets().collect(), keys, |_| ()).await {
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

    async fn queues(&self, payers: &[AccountId]) -> Result<impl Iterator<Item = ClaimQueue> + use<>, Error> {
        let holders = async |place| self.holders(&claim_label(self.label(), place), payers).await;
        Ok(holders(0).await?.into_iter().zip(holders(1).await?).map(ClaimQueue::from))
    }

    async fn has_rival_won(&self, payers: &[AccountId]) -> Result<bool, Error> {
        let own = job_mark(&self.job.digest);
        let paid = self.holders(self.label(), payers).await?;
        let won = self.holders(&claim_label(self.label(), FINAL_CLAIM), payers).await?;
        Ok(paid.into_iter().chain(won).flatten().any(|job| job != own))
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
