//! Calls other validators when one has fallen silent, to see whether the fault is that one's or this client's.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{self, FuturesUnordered, StreamExt};
use switchyard_api::{PULSES_HEADER, Submissions};
use switchyard_types::ValidatorId;
use tokio::time::{sleep, timeout};
use tonic::Request;

use super::Streams;

/// Those that reply this soon after the first are as near. All of a member's clients thus hear the same ones.
const REPLIES_SPAN: Duration = Duration::from_millis(8);

impl Streams {
    /// See [`switchyard_dispatch::Effect::Call`].
    pub(super) async fn call(
        self: Arc<Self>,
        silent: ValidatorId,
        others: Vec<ValidatorId>,
        needs_pulse: bool,
        within: Duration,
    ) {
        let Ok(Some(living)) = timeout(within, self.first_to_reply(others, needs_pulse)).await else {
            return;
        };
        let silent_by = self.step(|state, now| {
            self.refresh(state, now);
            state.dispatcher.on_living(now, silent, &living)
        });
        if let Some(time) = silent_by {
            self.healths.iter().for_each(|health| health.replace(silent, self.began + time, &living));
        }
    }

    /// The first to accept an empty stream, which are likely to be near ones.
    async fn first_to_reply(&self, others: Vec<ValidatorId>, needs_pulse: bool) -> Option<Vec<ValidatorId>> {
        let call = |other| {
            let mut api = self.channels.api(other);
            async move {
                let mut request = Request::new(stream::empty::<Submissions>());
                request.metadata_mut().insert(PULSES_HEADER, 1.into());
                let mut replies = api.submit_stream(request).await.ok()?.into_inner();
                let is_alive =
                    !needs_pulse || matches!(replies.message().await, Ok(Some(reply)) if reply.pulse);
                is_alive.then_some(other)
            }
        };
        let mut living = FuturesUnordered::from_iter(others.into_iter().map(call)).filter_map(ready);
        let first = living.next().await?;
        Some(living.take_until(sleep(REPLIES_SPAN)).chain(stream::iter([first])).collect().await)
    }
}
