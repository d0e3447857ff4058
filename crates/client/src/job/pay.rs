//! The calls that pay a job exactly once.

use std::sync::Arc;

use switchyard_types::{Generation, Lookup, SubmissionError};

use super::call::Signed;
use super::lane::{Bar, Lane, Progress};
use super::old_receipts::used;
use super::{Job, Payment, Results, Run, Verdict};
use crate::{Client, Confirmation, Error, Keys};

impl Client {
    /// Pays an invoice, or gives an order, exactly once. The job must fit one submission under one key.
    ///
    /// Call it again with the same job after any error or crash, on any machine and at any later time. If the job is final
    /// already, the call moves no money and returns the first results.
    pub async fn pay(&self, keys: &dyn Keys, job: &Job) -> Result<Payment, Error> {
        self.mentioning_retry(job, self.pay_within(&Signed::default(), keys, job).await).await
    }

    pub(super) async fn pay_within(
        &self,
        signed: &Signed,
        keys: &dyn Keys,
        job: &Job,
    ) -> Result<Payment, Error> {
        job.require_one_submission(keys)?;
        self.ask_generation().await;
        self.in_one_generation(signed, |generation| self.pay_in(generation, signed, keys, job)).await
    }

    /// Its answer counts only if the client is still in `generation` afterwards.
    pub(crate) async fn pay_in(
        &self,
        generation: Generation,
        signed: &Signed,
        keys: &dyn Keys,
        job: &Job,
    ) -> Result<Payment, Error> {
        self.refusals(job).await?;
        let paying = Self { is_paying: true, ..self.clone() };
        let (mut run, mut receipt) =
            (Run { signed: signed.clone(), ..Run::unread(&paying, job, generation) }, None);
        // Most names are new, and the ledger answers a repeat with the first receipt, so most are not read first.
        if job.unless_begun.is_some() {
            Box::pin(run.read()).await?;
            run.conflict().map_or_else(|| run.check_beginning(), Err)?;
        }
        Box::pin(run.require_what_the_ledger_cannot()).await?;
        let mut lane = Lane::new(run.actors.drain(..).enumerate().collect(), signed);
        let end = tokio::select! {
            biased;
            end = lane.pay((self, job, generation), keys, |one| receipt = Some(one)) => end,
            lost = Box::pin(run.proved_rollback()) => return Err(lost),
        };
        if let Err(error) = end {
            return Err(Box::pin(run.explain_conflict(error)).await);
        }
        run.actors.extend(lane.actors.into_iter().map(|(_, progress)| progress));
        run.conflict().or_else(|| run.unfinished_at_upgrade()).map_or(Ok(()), Err)?;
        // Lines are left only if an earlier version has begun the job.
        for (actor, progress) in run.actors.iter_mut().enumerate() {
            let mut lane = Lane::new(vec![(actor, std::mem::take(progress))], signed);
            lane.pay((self, job, generation), keys, drop).await?;
            *progress = lane.actors.remove(0).1;
        }
        let receipt = receipt.filter(|one| one.outcomes().len() == job.action().weight());
        let payment = run.payment(receipt)?.expect("a lane ends well only if no line is open");
        if run.actors.iter().any(|actor| actor.had_lapsed) {
            return Err(self.lapse(payment).await);
        }
        Ok(payment)
    }

    /// The results of `job`, or None unless all its lines are final. It sends nothing and needs no key.
    pub async fn payment(&self, job: &Job) -> Result<Option<Payment>, Error> {
        let run = self.begin(job).await?;
        match run.payment(None)? {
            Some(payment) if run.actors.iter().any(|actor| actor.had_lapsed) => {
                Err(self.lapse(payment).await)
            }
            payment => Ok(payment),
        }
    }

    /// Pays each line of a list exactly once, however many lines and payers it has. A payer's lines are included in order,
    /// and different payers do not wait for each other unless linked lines connect them.
    ///
    /// An error means that this call has had no line included. Otherwise the results say what is known of each line. In
    /// either case, call it again with the same job to pay what is left.
    pub async fn pay_list(&self, keys: Arc<dyn Keys>, job: &Job) -> Result<Results, Error> {
        self.pay_list_within(&Signed::default(), keys, job).await
    }

    pub(super) async fn pay_list_within(
        &self,
        signed: &Signed,
        keys: Arc<dyn Keys>,
        job: &Job,
    ) -> Result<Results, Error> {
        let mut stopped = None;
        loop {
            let (generation, end) = match self.begin(job).await {
                Ok(run) => (run.generation, Run { signed: signed.clone(), ..run }.pay(&keys, |_| ()).await),
                Err(error) => (self.generation(), Err(error)),
            };
            match end {
                Ok(results) if generation == self.generation() => return Ok(results),
                Ok(results) => stopped = Some(results),
                Err(_) if generation != self.generation() => {}
                Err(error) => {
                    let stopped_by = Some(error.clone());
                    return stopped.map(|results| Results { stopped_by, ..results }).ok_or(error);
                }
            }
        }
    }

    /// The error for a rerun that may well be meant as a new payment.
    async fn lapse(&self, Payment { results, receipt }: Payment) -> Error {
        let first = match receipt {
            Some(receipt) => Ok(receipt),
            None => self.receipt(results[0].scope, &Lookup::Id(results[0].id)).await,
        };
        match first {
            Ok(first) => Box::pin(self.lapsed(first)).await,
            Err(_) => used(results[0].height),
        }
    }
}

impl Job {
    fn require_one_submission(&self, keys: &dyn Keys) -> Result<(), Error> {
        if self.check()? > 1 {
            let reason = "the job does not fit one submission, so it must be paid as a list";
            return Err(SubmissionError::Inconsistent { reason }.into());
        }
        self.require_one_key(keys, &Vec::from_iter(0..self.actors().len()))
    }
}

impl Run {
    /// None if some lines can still be sent.
    pub(super) fn payment(&self, receipt: Option<Confirmation>) -> Result<Option<Payment>, Error> {
        self.conflict().or_else(|| self.unfinished_at_upgrade()).map_or(Ok(()), Err)?;
        let results = self.results(None).verdicts.into_iter().map(|verdict| verdict.result()).collect();
        let has_lost_results = |actor: &&Progress| actor.verdicts.contains(&Verdict::Used);
        match (results, self.actors.iter().find(has_lost_results).and_then(|actor| actor.bar)) {
            (Some(results), _) => Ok(Some(Payment { results, receipt })),
            (None, Some(Bar::Closed { since, .. })) => Err(used(since)),
            (None, _) => Ok(None),
        }
    }
}
