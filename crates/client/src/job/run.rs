//! One attempt to finish a list, within one generation.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use switchyard_api::Cause;
use switchyard_types::{Generation, Scope, limits};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::call::Signed;
use super::lane::{Bar, Lane, Progress};
use super::{Job, NameFamily, Results, Verdict, refused_label};
use crate::{Client, Confirmation, Error, Keys};

/// A submission and its receipt take about as many bytes as this many lines.
const SUBMISSION_LINES: usize = 6;
/// How many lines may be in flight. It starts with what a slow uplink carries well within an id's life, and grows by each
/// payer that is prompt. With a round trip of 200 ms, the most allows 160,000 payers a second.
const WINDOW_LINES: RangeInclusive<usize> = 20_000..=230_000;
const PROMPT: Duration = Duration::from_secs(limits::ID_LATE_MAX.as_secs() / 12);
/// Few enough for a device that takes ten seconds over each signature.
const SIGNING_LANES_MAX: usize = 4;
const NEEDS_NEW_NAME: &str = "A rerun needs the very same contents, and a new payment needs a new name";

/// The steps of [`Client::pay_list`], for a caller that wants to look between them, or to stop at a recovery.
pub struct Run {
    pub(super) client: Client,
    pub(super) job: Job,
    pub(super) generation: Generation,
    /// One for each of the job's actors.
    pub(super) actors: Vec<Progress>,
    /// The actors whose next lines have been sent, and may still be included.
    pub(super) in_doubt: Vec<usize>,
    pub(super) has_claimed: bool,
    /// Its claims have shown that no rival can pay.
    pub(super) has_won: bool,
    /// The actors that must wait for midnight, or for the end of a pause.
    pub(super) waiting: Vec<usize>,
    pub(super) signed: Signed,
}

impl Client {
    /// Checks `job`, and reads what earlier runs have done. It sends nothing. It fails with `conflict` if the name has been
    /// used for another job, and for this one not at all.
    pub async fn begin(&self, job: &Job) -> Result<Run, Error> {
        job.check()?;
        self.latest_header().await?;
        let begun = self
            .in_one_generation(&Signed::default(), |generation| async move {
                self.refusals(job).await?;
                let mut run = Run::unread(self, job, generation);
                run.read().await?;
                run.conflict().filter(|_| run.is_new()).map_or(Ok(run), Err)
            })
            .await;
        self.mentioning_retry(job, begun).await
    }

    /// A conflict invites a new name, but the other contents may be those of a refused try that has been mended and paid,
    /// or those of this very job under a former issuer.
    pub(super) async fn mentioning_retry<T>(&self, job: &Job, answer: Result<T, Error>) -> Result<T, Error> {
        let Err(Error::Refused { cause: cause @ Cause::Conflict, detail }) = &answer else { return answer };
        Box::pin(self.require_no_former_issue(job.label(), job.action())).await?;
        let (Some(fact), scopes) = (detail.strip_suffix(NEEDS_NEW_NAME), Vec::from_iter(job.actors())) else {
            return answer;
        };
        let verb = match Box::pin(self.name_families(job.label(), &scopes)).await {
            Ok(families) if !families.iter().any(NameFamily::is_retried) => return answer,
            Ok(_) => "has",
            Err(_) => "may have",
        };
        let detail = format!(
            "{fact}It {verb} been tried again as {:?}, which may have settled these contents. Do not pay them under a new name",
            refused_label(job.label())
        );
        Err(Error::Refused { cause: *cause, detail })
    }
}

impl Run {
    pub(super) fn unread(client: &Client, job: &Job, generation: Generation) -> Self {
        let actors = vec![Progress::default(); job.list.actors.len()];
        Self {
            client: client.clone(),
            job: job.clone(),
            generation,
            actors,
            in_doubt: Vec::new(),
            has_claimed: false,
            has_won: false,
            waiting: Vec::new(),
            signed: Signed::default(),
        }
    }

    pub(super) async fn read(&mut self) -> Result<(), Error> {
        self.actors = self.job.read(&self.client, &Vec::from_iter(0..self.actors.len())).await?;
        Ok(())
    }

    /// Whether no block has any line of the job.
    pub fn is_new(&self) -> bool {
        self.actors
            .iter()
            .all(|actor| actor.verdicts.is_empty() && !matches!(actor.bar, Some(Bar::Closed { .. })))
    }

    /// Whether version 1 or 2 has included some of its lines.
    pub fn is_from_before_upgrade(&self) -> bool {
        self.actors.iter().any(|actor| matches!(actor.bar, Some(Bar::Closed { .. })))
    }

    /// The actors that have lines left, and whose keys the run therefore needs.
    pub fn owing(&self) -> impl Iterator<Item = Scope> {
        self.job
            .actors()
            .enumerate()
            .filter(|(actor, _)| !self.left(*actor).is_empty())
            .map(|(_, scope)| scope)
    }

    pub(super) fn left(&self, actor: usize) -> &[usize] {
        self.job.left(actor, &self.actors[actor])
    }

    /// Fails for a job that is new, and may [only be continued](Job::only_if_begun).
    pub(super) fn check_beginning(&self) -> Result<(), Error> {
        self.job.unless_begun.clone().filter(|_| self.is_new()).map_or(Ok(()), Err)
    }

    /// Fails if the lines that are left cannot be sent with these `keys` or under this name, or because an earlier version
    /// may have paid them.
    pub fn check(&self, keys: &dyn Keys) -> Result<(), Error> {
        self.check_beginning()?;
        self.unfinished_at_upgrade().map_or(Ok(()), Err)?;
        self.unfinished_sets().try_for_each(|set| self.job.require_one_key(keys, &set))
    }

    pub(super) fn unfinished_sets(&self) -> impl Iterator<Item = Vec<usize>> {
        self.job
            .independent_actors()
            .into_iter()
            .filter(|set| set.iter().any(|actor| !self.left(*actor).is_empty()))
    }

    /// Claims the name if that is still to do, and sends the lines that are left. `progress` is told how many lines each
    /// receipt has. The run stops at a recovery, and then reports what the chain holds.
    pub async fn pay(
        mut self,
        keys: &Arc<dyn Keys>,
        progress: impl Fn(usize) + Clone + Send + 'static,
    ) -> Result<Results, Error> {
        self.claim(keys).await?;
        let mut stopped_by = match self.check(&**keys) {
            Ok(()) => self.send_what_can_go(keys, progress).await,
            Err(error) => Some(error),
        };
        if let Err(recovery) = self.client.require_generation(self.generation) {
            stopped_by = Some(recovery);
            self.actors.fill(Progress::default());
            self.in_doubt = (0..self.actors.len()).collect();
            self.read().await.ok();
        }
        Ok(self.results(stopped_by))
    }

    async fn send_what_can_go(
        &mut self,
        keys: &Arc<dyn Keys>,
        progress: impl Fn(usize) + Clone + Send + 'static,
    ) -> Option<Error> {
        let (stopped, paused) = self.paused_sets().await;
        let sets = self.unfinished_sets().filter(|set| !stopped.contains(set)).collect();
        self.waiting = stopped.iter().flatten().copied().collect();
        let stopped_by = self.send(sets, keys, progress).await;
        self.claim_finally(&self.waiting, keys).await;
        stopped_by.or(paused)
    }

    /// Returns why some lines of these `sets` of actors are left. It starts no further payer after a failure that may not be
    /// one payer's own.
    pub(super) async fn send(
        &mut self,
        sets: Vec<Vec<usize>>,
        keys: &Arc<dyn Keys>,
        progress: impl Fn(usize) + Clone + Send + 'static,
    ) -> Option<Error> {
        let mut sets = sets.into_iter();
        let shared = Arc::new((self.client.for_bulk(), self.job.clone(), self.generation, keys.clone()));
        let (mut paying, mut in_flight, mut window) = (JoinSet::new(), 0, *WINDOW_LINES.start());
        let (mut stopped_by, mut is_halted) = (None, false);
        let turns = Arc::new(Semaphore::new(SIGNING_LANES_MAX));
        loop {
            while in_flight < window
                && !is_halted
                && let Some(set) = sets.next()
            {
                let lines = SUBMISSION_LINES + set.iter().map(|actor| self.left(*actor).len()).sum::<usize>();
                let take = |actor: usize| (actor, std::mem::take(&mut self.actors[actor]));
                let mut lane = Lane::new(set.into_iter().map(take).collect(), &self.signed);
                lane.turns = Some(turns.clone());
                let (shared, progress, began) = (shared.clone(), progress.clone(), Instant::now());
                in_flight += lines;
                paying.spawn(async move {
                    let (client, job, generation, keys) = &*shared;
                    let confirmed = move |receipt: Confirmation| progress(receipt.outcomes().len());
                    let end = lane.pay((client, job, *generation), &**keys, confirmed).await;
                    (lane, end, lines, began.elapsed() < PROMPT)
                });
            }
            let Some(paid) = paying.join_next().await else { return stopped_by };
            let (lane, end, lines, was_prompt) = paid.expect("a lane does not panic");
            in_flight -= lines;
            window = if was_prompt { window + lines } else { window.saturating_sub(lines) }
                .clamp(*WINDOW_LINES.start(), *WINDOW_LINES.end());
            let must_wait = end.as_ref().is_err_and(|error| {
                error.is_refusal(Cause::OutOfNames) || error.refusal_for_now() == Some(Cause::Paused)
            });
            for (actor, progress) in lane.actors {
                self.waiting.extend(must_wait.then_some(actor));
                self.actors[actor] = progress;
                self.in_doubt.extend(lane.is_in_doubt.then_some(actor));
            }
            if let (Err(error), false) = (end, is_halted) {
                is_halted = !must_wait;
                stopped_by = Some(error);
            }
        }
    }

    /// What the run knows of each line, for one that has been `stopped_by` something or by nothing.
    pub fn results(&self, stopped_by: Option<Error>) -> Results {
        let mut verdicts = vec![Verdict::NotSent; self.job.action().weight()];
        self.in_doubt
            .iter()
            .flat_map(|actor| self.left(*actor))
            .for_each(|place| verdicts[*place] = Verdict::Unknown);
        let is_unread = self.has_unread_parts();
        for (actor, progress) in self.job.list.actors.iter().zip(&self.actors) {
            let rest = match progress.bar {
                Some(Bar::OtherJob(_)) => Some(Verdict::Conflict),
                _ => is_unread.then_some(Verdict::Unknown),
            };
            let known = progress.verdicts.iter().copied().chain(rest.into_iter().cycle());
            actor.places.iter().zip(known).for_each(|(place, verdict)| verdicts[*place] = verdict);
        }
        self.signed.mark_all(&mut verdicts);
        let is_open = verdicts.iter().any(|verdict| verdict.is_open());
        let stopped_by = stopped_by.or_else(|| self.unfinished_at_upgrade()).or_else(|| self.conflict());
        let had_lapsed = self.actors.iter().any(|actor| actor.had_lapsed);
        Results { verdicts, stopped_by: stopped_by.filter(|_| is_open), had_lapsed }
    }

    /// If the old parts of one actor cannot be read, they may hold any other's lines too.
    fn has_unread_parts(&self) -> bool {
        self.actors.iter().any(Progress::has_unread_parts)
    }

    pub(super) fn unfinished_at_upgrade(&self) -> Option<Error> {
        let actors = self.has_unread_parts().then_some(0..self.actors.len())?;
        let mut open: Vec<_> = actors.flat_map(|actor| self.left(actor)).copied().collect();
        open.sort_unstable();
        (!open.is_empty()).then_some(Error::UnfinishedAtUpgrade { open })
    }

    /// The refusal, if some actor has used the name for another job.
    pub(super) fn conflict(&self) -> Option<Error> {
        let since = self.actors.iter().find_map(|actor| match actor.bar {
            Some(Bar::OtherJob(since)) => Some(since),
            _ => None,
        })?;
        let advice = match self.client.is_of_version_1(since) {
            _ if self.job.basis.is_some() => {
                "That was a retry of this job's refused lines, and it may have settled them. Look at its receipt, and do not \
                 pay them again under a new name"
            }
            false => NEEDS_NEW_NAME,
            true => {
                "That was under release 0.3.0, which let a name be used again after a week. So these contents may have \
                 settled under it too: check a statement before you pay them under a new name"
            }
        };
        let label = self.job.label();
        let detail = format!("the name {label:?} was used in block {since} for other contents. {advice}");
        Some(Error::Refused { cause: Cause::Conflict, detail })
    }
}
