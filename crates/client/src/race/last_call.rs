//! Looks for a receipt among all validators, before a refusal that may only mean that some have pruned it.

use switchyard_api::Cause;
use switchyard_types::{ValidatorId, ValidatorSet};
use tokio::time::{Instant, timeout_at};

use super::{Race, Verdict};
use crate::Error;
use crate::old_names::may_hold_use;
use crate::setback::Setback;

/// An old block is read from disk, which takes longer than the usual answer.
const PATIENCES: u32 = 4;

impl<T: Send + 'static, A, F> Race<'_, T, A>
where
    A: FnMut(ValidatorId) -> F,
    F: Future<Output = Result<T, Setback>> + Send + 'static,
{
    pub(super) async fn last_call<U>(
        mut self,
        refusal: Error,
        deadline: Instant,
        mut judge: impl FnMut(T) -> Verdict<U>,
    ) -> Result<U, Error> {
        // Version 1 let a name be used several times, and all but one validator may have lost the use with these contents.
        let needs_all = refusal.is_refusal(Cause::Conflict) && self.client.may_meet_old_names();
        if !(needs_all || refusal.is_refusal(Cause::Used) && self.client.only.is_none()) {
            return Err(refusal);
        }
        let heard = self.tally.refusers().chain(self.tally.answered.iter());
        let (now, passed): (_, ValidatorSet) =
            (Instant::now(), heard.chain(self.running.validators()).collect());
        for validator in self.client.network().committee().validators().filter(|one| !passed.contains(*one)) {
            self.launch(validator, now);
        }
        let end = if needs_all { deadline } else { deadline.min(now + self.health.patience() * PATIENCES) };
        let mut lacking: ValidatorSet = self.tally.conflicting().collect();
        while !self.running.is_empty()
            && let Ok((attempt, answer)) = timeout_at(end, self.running.next()).await
        {
            if answer.as_ref().is_err_and(|setback| setback.cause() == Some(Cause::Conflict)) {
                lacking.insert(attempt.validator);
            }
            if let Ok(Verdict::Done(receipt)) = answer.map(&mut judge) {
                return Ok(receipt);
            }
        }
        match self.client.validators().find(|one| needs_all && !lacking.contains(*one)) {
            Some(holder) => Err(Error::Unknown { last: Some(Cause::Pruned), detail: may_hold_use(holder) }),
            None => Err(refusal),
        }
    }
}
