//! Where a read goes if the network has observers.
//!
//! It starts at one, and tries the others if that fails. It turns to the validators once an observer has shown that it takes
//! their word, or once all observers have failed, unless the client reads only through observers.
//!
//! An observer that says `busy` is asked again only after the other observers and one validator have had their turn. Any
//! observer may hold what the validators have pruned, so all are asked before [that verdict](crate::absent).

use std::time::Duration;

use switchyard_types::{ValidatorId, ValidatorSet};
use tokio::time::Instant;

use super::{Attempt, Race};
use crate::setback::Setback;

/// It outlasts an honest observer's longest queue, and a round trip.
const SILENCE_MAX: Duration = Duration::from_secs(3);

impl<T: Send + 'static, A, F> Race<'_, T, A>
where
    A: FnMut(ValidatorId) -> F,
    F: Future<Output = Result<T, Setback>> + Send + 'static,
{
    /// `validator` picks the most promising validator.
    pub(super) fn observer_or(&self, validator: impl FnOnce() -> Option<ValidatorId>) -> Option<ValidatorId> {
        let mut unasked = self.tally.unheard_observers.iter().filter(|one| !self.asked.contains(*one));
        match self.spared {
            Some(spared) => self.in_place_of(spared, validator).or_else(|| self.rebuffed.iter().next()),
            None => validator().or_else(|| unasked.find(|_| self.tally.has_heard_pruned())),
        }
    }

    /// Silence counts across reads, so only the first one waits it out.
    pub(super) fn is_at_silent_observer(&self, attempt: Attempt, now: Instant) -> bool {
        self.client.is_observer(attempt.validator) && self.is_silent(attempt, now)
    }

    pub(super) fn is_silent(&self, attempt: Attempt, now: Instant) -> bool {
        now >= self.client.link(attempt.validator).connection.awaited_since(attempt.started) + SILENCE_MAX
    }

    /// Begins another round of the busy observers, if `source` ends this one.
    pub(super) fn note_turn(&mut self, source: ValidatorId) {
        if !self.rebuffed.is_empty() && (self.rebuffed.contains(source) || !self.client.is_observer(source)) {
            self.rebuffed = ValidatorSet::default();
        }
    }

    fn in_place_of(
        &self,
        spared: ValidatorId,
        validator: impl FnOnce() -> Option<ValidatorId>,
    ) -> Option<ValidatorId> {
        let has_turn = |one: &ValidatorId| !(self.asked.contains(*one) || self.rebuffed.contains(*one));
        let mut unasked = self.client.observers_for(spared).filter(has_turn);
        let sound = unasked.clone().find(|one| !self.health.is_suspected(*one));
        // A suspect follows the first validator, in case no validator is within reach.
        let is_validators_turn = self.client.network().reads_from_validators
            && (self.asked.is_empty() || unasked.clone().next().is_none());
        // A stream's source is drawn by chance, since the quickest may be a liar that opens streams and sends nothing.
        let spared = Some(self.client.seated(spared))
            .filter(|one| !(self.asked.contains(*one) || self.health.is_suspected(*one)));
        sound.or_else(|| if is_validators_turn { spared.or_else(validator) } else { unasked.next() })
    }

    pub(super) fn turn_to_validators(&mut self) {
        let is_fit = |one: &ValidatorId| {
            !(self.client.is_observer(*one) || self.asked.contains(*one) || self.health.is_suspected(*one))
        };
        if let Some(preferred) = self.spared.take().map(|spared| self.client.seated(spared)).filter(is_fit) {
            self.launch(preferred, Instant::now());
        }
        self.widen(self.needed);
    }
}
