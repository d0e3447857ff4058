//! Looks for a receipt among all validators, before a refusal that may only mean that some have pruned it.

use switchyard_api::Cause;
use switchyard_types::{ValidatorId, ValidatorSet};
use tokio::time::{Instant, timeout_at};

use super::{Race, Verdict};
use crate::Error;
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
        if !refusal.is_refusal(Cause::Used) || self.client.only.is_some() {
            return Err(refusal);
        }
        let heard = self.tally.refusers().chain(self.tally.answered.iter());
        let (now, passed): (_, ValidatorSet) =
            (Instant::now(), heard.chain(self.running.validators()).collect());
        for validator in self.client.committee().validators().filter(|one| !passed.contains(*one)) {
            self.launch(validator, now);
        }
        let end = deadline.min(now + self.health.patience() * PATIENCES);
        while !self.running.is_empty()
            && let Ok((_, answer)) = timeout_at(end, self.running.next()).await
        {
            if let Ok(Verdict::Done(receipt)) = answer.map(&mut judge) {
                return Ok(receipt);
            }
        }
        Err(refusal)
    }
}
