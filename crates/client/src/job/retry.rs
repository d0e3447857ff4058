//! Another try for lines that the ledger has refused.
//!
//! A refusal uses up the line's place in its job, so the next try needs another name. Two rules keep that from paying twice:
//!
//! 1. The name follows from the first one, and the payer stays the same. So each refusal is tried again at most once.
//! 2. The try signs the generation in which it has just read the refusal. Every chain that includes it therefore holds the
//!    refusal. A rollback undoes the try alone or both, and after that the call finds out anew whether the line is refused.
//!
//! Releases before 0.7.0 did not always keep rule 1, so only the caller can say that their refusals are still unpaid.

use std::collections::HashMap;
use std::sync::Arc;

use switchyard_api::Cause;
use switchyard_types::{
    Action, HoldState, Line, NameState, Operation, Outcome, SubmissionError, SubmissionId, refused_label,
};

use super::call::Signed;
use super::{Job, LineResult, NameFamily, Payment, Results, Verdict};
use crate::{Client, Error, Keys};

const UNCHECKED: &str = "a release before 0.7.0 ran this job, and its refused lines may have been paid since under another name, \
                         so nothing was sent. Check a statement. If they are unpaid, add --checked-unpaid to the command, or \
                         `checked_unpaid` to the call";

/// Where the chain has a line's refusal, as its [`LineResult`] says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RefusedLine {
    pub id: SubmissionId,
    pub index: u32,
}

impl From<LineResult> for RefusedLine {
    fn from(LineResult { id, index, .. }: LineResult) -> Self {
        Self { id, index }
    }
}

/// The refusals on which a job rests: one for each of its lines, under the name `label`.
pub(super) struct Basis {
    label: String,
    refusals: Vec<RefusedLine>,
}

/// The newest result of each line of a job, and the next try with the places of its lines, if some are still refused.
type Tries = (Vec<LineResult>, Option<(Job, Vec<usize>)>);

impl Job {
    /// The job that pays `lines` in place of refused ones of the job `label`. A line may have been mended in anything but its
    /// payer. It is paid as any other job, but only while the chain holds those refusals. A payer gets one such job, so give
    /// all its lines at once.
    pub fn of_refused(label: &str, lines: impl IntoIterator<Item = (RefusedLine, Line)>) -> Self {
        let (refusals, lines): (_, Vec<_>) = lines.into_iter().unzip();
        Self::resting_on(label, refusals, Action::of_lines(lines))
    }

    fn resting_on(label: &str, refusals: Vec<RefusedLine>, action: Action) -> Self {
        let basis = Some(Arc::new(Basis { label: label.into(), refusals }));
        Self { basis, unless_begun: None, ..Self::of(refused_label(label), action) }
    }
}

impl Client {
    /// Tries the refused lines of a final `job` once more, and returns the newest result of each line. It can be called any
    /// number of times: a line that has succeeded in any try is never sent again.
    ///
    /// A job that is one hold counts as refused once that hold has expired.
    ///
    /// If all the lines were refused, `job` may have them mended, in anything but their payers.
    pub async fn retry(&self, keys: &dyn Keys, job: &Job) -> Result<Payment, Error> {
        self.ask_generation().await;
        let signed = &Signed::default();
        self.in_one_generation(signed, |_| async move {
            let (mut results, next) = self.tries(signed, job).await?;
            let Some((next, places)) = next else { return Ok(Payment { results, receipt: None }) };
            let paid = self.pay_within(signed, keys, &next).await?;
            places.iter().zip(paid.results).for_each(|(place, result)| results[*place] = result);
            Ok(Payment { receipt: paid.receipt.filter(|_| places.len() == results.len()), results })
        })
        .await
    }

    /// As [`Self::retry`], for a job of [`Self::pay_list`].
    pub async fn retry_list(&self, keys: Arc<dyn Keys>, job: &Job) -> Result<Results, Error> {
        self.ask_generation().await;
        let signed = &Signed::default();
        self.in_one_generation(signed, |_| async {
            let (results, next) = self.tries(signed, job).await?;
            let mut verdicts: Vec<_> = results.into_iter().map(Verdict::Final).collect();
            let Some((next, places)) = next else {
                return Ok(Results { verdicts, stopped_by: None, had_lapsed: false });
            };
            let paid = self.pay_list_within(signed, keys.clone(), &next).await?;
            places.iter().zip(&paid.verdicts).for_each(|(place, verdict)| verdicts[*place] = *verdict);
            Ok(Results { verdicts, ..paid })
        })
        .await
    }

    /// The newest result of each line of a final `job`, in any of its tries. It sends nothing and needs no key.
    pub async fn newest_results(&self, job: &Job) -> Result<Payment, Error> {
        let signed = &Signed::default();
        let (results, _) = self.in_one_generation(signed, |_| self.tries(signed, job)).await?;
        Ok(Payment { results, receipt: None })
    }

    /// Follows `job` through its tries, up to the first that is not final.
    async fn tries(&self, signed: &Signed, job: &Job) -> Result<Tries, Error> {
        let unfinished = Error::NotRefused { line: None, has_succeeded: false };
        let mut results = self.final_results(job).await?.ok_or(unfinished)?;
        let mut label = job.label.clone();
        loop {
            results.iter_mut().for_each(|result| signed.mark(result));
            let has_expired = self.is_expired_hold(job, &results[0]).await?;
            let places: Vec<_> =
                (0..results.len()).filter(|at| has_expired || !results[*at].outcome.is_success()).collect();
            // A call makes one try, although a recovery has it read them all again.
            if places.is_empty() || results.iter().any(|result| !result.repeat) {
                return Ok((results, None));
            }
            let refusals = places.iter().map(|place| results[*place].into()).collect();
            let next = Job { terms: job.terms, ..Job::resting_on(&label, refusals, job.action_at(&places)) }
                .checked_unpaid(job.is_checked_unpaid)
                .checked_groups(job.has_checked_groups);
            let Some(newer) = self.final_results(&next).await? else {
                return Ok((results, Some((next, places))));
            };
            places.iter().zip(newer).for_each(|(place, result)| results[*place] = result);
            label = next.label;
        }
    }

    /// Whether `job` is a single hold, and the one that `result` has placed has expired. That is as final as a refusal.
    async fn is_expired_hold(&self, job: &Job, result: &LineResult) -> Result<bool, Error> {
        let Action::Lines(lines) = job.action() else { return Ok(false) };
        match (&lines[..], result.outcome) {
            ([line], Outcome::Held) if matches!(line.detail.operation, Operation::Hold { .. }) => {
                let hold = Box::pin(self.hold(self.hold_placed_by(line.transfer.from, result))).await?;
                Ok(hold.state == HoldState::Expired)
            }
            _ => Ok(false),
        }
    }

    /// None unless the try `job` is final. One with other contents stands for it if it has paid nothing at all.
    async fn final_results(&self, job: &Job) -> Result<Option<Vec<LineResult>>, Error> {
        let conflict = match self.payment(&Job { basis: None, ..job.clone() }).await {
            Err(error) if error.is_refusal(Cause::Conflict) => error,
            found => return Ok(found?.map(|payment| payment.results)),
        };
        let mut all = vec![None; job.action().weight()];
        for (actor, (_, results)) in job.list.actors.iter().zip(self.results_under(&job.label, job).await?) {
            if let Some(success @ LineResult { outcome, height, .. }) =
                results.iter().find(|line| line.outcome.is_success())
                && !(results.len() == 1 && self.is_expired_hold(job, success).await?)
            {
                let detail = format!(
                    "the try {:?} had other contents, and a payment of it is {} in block {height}. Nothing was sent now. \
                     Do not pay that again under a new name",
                    job.label,
                    outcome.name()
                );
                return Err(Error::Refused { cause: Cause::Conflict, detail });
            }
            if results.len() == actor.places.len() {
                actor.places.iter().zip(results).for_each(|(place, result)| all[*place] = Some(result));
            }
        }
        all.into_iter().collect::<Option<_>>().map(Some).ok_or(conflict)
    }

    /// The refusal that each line of a [job of refused lines](Job::of_refused) stands for, as the chain has it now. It fails
    /// with [`Error::NotRefused`] if the chain lacks one. Any other job has none.
    pub async fn refusals(&self, job: &Job) -> Result<Vec<LineResult>, Error> {
        Ok(self.refusals_among(job).await?.0)
    }

    /// Also gives all the results that the job's payers have had under the first name since version 3.
    pub(super) async fn refusals_among(
        &self,
        job: &Job,
    ) -> Result<(Vec<LineResult>, Vec<LineResult>), Error> {
        let Some(basis) = &job.basis else { return Ok(Default::default()) };
        let (mut held, all) = (HashMap::new(), self.results_under(&basis.label, job).await?);
        let any = |test: fn(&NameFamily) -> bool| all.iter().any(|(family, _)| test(family));
        if any(NameFamily::may_be_retried_elsewhere) && !any(NameFamily::is_retried) && !job.is_checked_unpaid
        {
            return Err(SubmissionError::Inconsistent { reason: UNCHECKED }.into());
        }
        let mut known = Vec::new();
        for (actor, (family, results)) in job.list.actors.iter().zip(all) {
            known.extend(results.iter().filter(|_| matches!(family.own, NameState::Job(_))));
            held.extend(results.into_iter().map(|result| ((actor.scope, RefusedLine::from(result)), result)));
        }
        let first = basis.refusals.first().and_then(|refusal| held.get(&(job.actor_at(0), *refusal)));
        if let Some(first) = first
            && self.is_expired_hold(job, first).await?
        {
            return Ok((vec![*first], Vec::new()));
        }
        // Each is taken out, so that two lines cannot rest on one refusal.
        let take = |(line, refusal): (usize, &RefusedLine)| match held.remove(&(job.actor_at(line), *refusal))
        {
            Some(result) if !result.outcome.is_success() => Ok(result),
            found => Err(Error::NotRefused { line: Some(line), has_succeeded: found.is_some() }),
        };
        Ok((basis.refusals.iter().enumerate().map(take).collect::<Result<_, _>>()?, known))
    }

    /// For each actor of `job`, the family of the name `label` and its results, whichever job has that name.
    async fn results_under(
        &self,
        label: &str,
        job: &Job,
    ) -> Result<Vec<(NameFamily, Vec<LineResult>)>, Error> {
        let (scopes, mut all): (Vec<_>, _) = (job.actors().collect(), Vec::new());
        for (scope, family) in scopes.iter().zip(self.name_families(label, &scopes).await?) {
            let mut results = match &family.own {
                NameState::Unused | NameState::HistoryUnknown => Vec::new(),
                NameState::Job(job) => LineResult::of_job(job).collect(),
                NameState::Closed(name) => self.old_results(*scope, label, name, family.is_claimed()).await?,
            };
            results.extend(family.rest.iter().flat_map(LineResult::of_job));
            all.push((family, results));
        }
        Ok(all)
    }
}
