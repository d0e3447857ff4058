//! The part of a race for reads of balances and statuses, which may come in floods.

use std::sync::Arc;

use switchyard_types::ValidatorId;

use super::attempt::Attempt;
use super::{Kind, Plan, Race, Verdict};
use crate::link::Link;
use crate::setback::Setback;
use crate::{Client, Error};

/// A copy of a shared read takes one hedge token for each so many items.
const ITEMS_PER_HEDGE: usize = 16;

/// What a request asks for.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    pub items: usize,
    /// It needs no proofs from a source that the caller [trusts](Client::takes_word_of).
    pub takes_word: bool,
}

impl Client {
    /// As [`Self::read`], for a read that may be one of a flood.
    pub(crate) async fn read_many<T: Send + 'static, F>(
        &self,
        prefer: Option<ValidatorId>,
        load: Load,
        mut ask: impl FnMut(Arc<Link>) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Setback>> + Send + 'static,
    {
        let plan = Plan { kind: Kind::Read, prefer, width: 1 };
        let load = Some(load).filter(|load| load.items > 0);
        self.race_with(plan, load, |validator| ask(self.link(validator).clone()), Verdict::Done).await
    }
}

impl<T, A> Race<'_, T, A> {
    pub(super) fn hedge_weight(&self) -> f64 {
        self.load.map_or(1, |load| load.items.div_ceil(ITEMS_PER_HEDGE)) as f64
    }

    /// Rule 9.
    pub(super) fn is_left_behind(&self, attempt: &Attempt) -> bool {
        self.load.is_some() && !attempt.at_suspect && self.health.is_suspected(attempt.validator)
    }

    /// Whether many calls share this read, which shows that the client is busy.
    pub(super) fn is_heavy(&self) -> bool {
        self.load.is_some() && self.client.is_bulk
    }
}
