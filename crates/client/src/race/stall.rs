//! Keeps a read going while validators that are up hear no quorum, as after a short freeze or during a change of leader.
//!
//! It ends at once if so many are out of reach that the rest are no quorum, or if the caller has chosen the one to ask.

use std::time::Duration;

use switchyard_types::{ValidatorId, ValidatorSet};
use tokio::time::Instant;

use super::{Race, STALL_PAUSE};
use crate::setback::Setback;

/// From the end of the first round of the validators.
const STALL_PATIENCE: Duration = Duration::from_secs(10);

pub(super) struct Stall {
    began: Instant,
    /// When those that hear no quorum are asked again.
    round_at: Option<Instant>,
}

impl<T: Send + 'static, A, F> Race<'_, T, A>
where
    A: FnMut(ValidatorId) -> F,
    F: Future<Output = Result<T, Setback>> + Send + 'static,
{
    pub(super) fn round_at(&self) -> Option<Instant> {
        self.stall.as_ref()?.round_at
    }

    /// Whether another round is to come. It follows only once all have been asked, since any one may be in touch.
    pub(super) fn plan_round(&mut self) -> bool {
        if self.client.only.is_some()
            || self.tally.out_of_touch().next().is_none()
            || !self.tally.is_stall(self.client.epochs().current().quorum())
        {
            self.stall.iter_mut().for_each(|stall| stall.round_at = None);
        } else if self.round_at().is_none() && !self.due_again().is_empty() && self.pick().is_none() {
            let now = Instant::now();
            let stall = self.stall.get_or_insert(Stall { began: now, round_at: None });
            stall.round_at = (now < stall.began + STALL_PATIENCE).then(|| now + STALL_PAUSE);
        }
        self.round_at().is_some()
    }

    pub(super) fn begin_round_if_due(&mut self, now: Instant) {
        if self.stall.as_mut().and_then(|stall| stall.round_at.take_if(|due| *due <= now)).is_some() {
            let again = self.due_again();
            again.iter().for_each(|validator| self.asked.remove(validator));
            // The round is a retry, so very many reads cannot flood the validators.
            self.owed = self.needed.min(again.len()).max(1);
            self.retry(now);
        }
    }

    fn due_again(&self) -> ValidatorSet {
        self.tally.out_of_touch().filter(|one| self.running.validators().all(|other| other != *one)).collect()
    }
}
