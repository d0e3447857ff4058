//! Reading from observers. Their links are numbered beside the validators', so a race treats one like any other source.
//! But an observer is never a witness: it gives only what has a proof, and passes other questions on.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use switchyard_api::{Cause, Testimony, WitnessRequest};
use switchyard_types::{Height, ValidatorId};
use tonic::Status;

use crate::carriers::Carriers;
use crate::channel::Api;
use crate::link::Link;
use crate::race::is_final;
use crate::setback::Setback;
use crate::{Client, Error};

/// A feed goes on without a proof of the latest height that takes longer.
const HEIGHT_WAIT_MAX: Duration = Duration::from_secs(2);
/// A question takes one more way after this long for each that it is on already.
const WAY_PATIENCE: Duration = Duration::from_millis(500);

/// Who is at the other end of a link, and how its signed word is had.
pub(crate) enum Route {
    Validator(Arc<Carriers>),
    /// A validator that the client asks for testimony only through these observers.
    Through(Arc<[Api]>),
    Observer,
}

impl Client {
    /// The numbers by which [`Self::api`] knows the network's observers, which lie above those of the validators.
    pub fn observers(&self) -> impl Iterator<Item = ValidatorId> + Clone + use<> {
        self.network().observer_numbers()
    }

    pub(crate) fn is_observer(&self, source: ValidatorId) -> bool {
        self.observers().any(|observer| observer == source)
    }

    /// All observers, from the one that stands in for `validator`. That spreads reads as they are spread over validators.
    pub(crate) fn observers_for(
        &self,
        validator: ValidatorId,
    ) -> impl Iterator<Item = ValidatorId> + Clone + use<> {
        let count = self.network().observers.len();
        self.observers().cycle().skip(validator.index() % count.max(1)).take(count)
    }

    /// How far the chain is proved to reach. Only this tells an observer that keeps blocks back from an idle network.
    pub(crate) async fn proved_height(&self) -> Option<Height> {
        let header =
            tokio::time::timeout(HEIGHT_WAIT_MAX, Self { is_bulk: false, ..self.clone() }.latest_header())
                .await;
        Some(header.ok()?.ok()?.height)
    }

    /// The first success of `ask` and its source. It starts at the source `first`, and goes on as a read does. `ask` must
    /// check the answer itself.
    pub async fn first_answer<T: Send + 'static, F>(
        &self,
        first: Option<ValidatorId>,
        mut ask: impl FnMut(Api) -> F,
    ) -> Result<(ValidatorId, T), Error>
    where
        F: Future<Output = tonic::Result<T>> + Send + 'static,
    {
        let ask = |link: Arc<Link>| {
            let answer = ask(link.api.clone());
            async move { Ok((link.validator, answer.await?)) }
        };
        self.read(first.map(|its| self.stood_in_for(its)), ask).await
    }

    /// What a read must prefer to start at `source`. It starts at the observer that stands in for the validator which it prefers.
    pub(crate) fn stood_in_for(&self, source: ValidatorId) -> ValidatorId {
        self.observers().position(|one| one == source).map_or(source, |nth| ValidatorId(nth as u16))
    }

    /// Adds the epochs and the recoveries that a validator or an observer can prove to [`Self::epochs`].
    pub async fn learn_from(&self, source: ValidatorId) -> Result<(), Error> {
        let link = self.source_link(source)?;
        let learnt = self.await_answer(source, link.chain.keep_up(&link.api)).await;
        let learnt = learnt.unwrap_or_else(|| Err(Setback::unreachable("it does not answer")));
        learnt.map_err(|setback| Error::Unavailable { detail: format!("it {setback}") })
    }

    /// The unchecked answer of the validator that `request` names.
    pub async fn pass_on(&self, request: WitnessRequest) -> tonic::Result<Testimony> {
        let validator = self.validators().find(|validator| Some(validator.0.into()) == request.validator);
        let validator = validator.ok_or_else(|| Status::invalid_argument("there is no such validator"))?;
        self.link(validator).put(request.question, false).await.map(|(testimony, _)| testimony)
    }
}

impl Link {
    /// Whatever may be counted as a validator's word must pass this.
    pub fn require_validator(&self) -> Result<(), Setback> {
        match self.route {
            Route::Observer => {
                Err(Setback::Hearsay { refusal: "what only a validator can vouch for".into() })
            }
            Route::Validator(_) | Route::Through(_) => Ok(()),
        }
    }

    /// This link's validator's answer to `question`, and the connection that has brought it. No observer takes one that `submits`.
    pub async fn put(&self, question: Bytes, submits: bool) -> tonic::Result<(Testimony, Api)> {
        let request = WitnessRequest { question, validator: Some(self.validator.0.into()) };
        match &self.route {
            Route::Validator(carriers) => Box::pin(carriers.ask(self.validator, request, submits)).await,
            Route::Through(observers) if !submits => put(observers, request).await,
            _ => put(std::slice::from_ref(&self.api), WitnessRequest { validator: None, ..request }).await,
        }
    }

    /// Where to ask for what proves one of this validator's blocks.
    pub fn source_of_proofs(&self) -> Api {
        let carrier = if let Route::Validator(carriers) = &self.route {
            carriers.carrier_for(self.validator)
        } else {
            None
        };
        carrier.unwrap_or_else(|| self.api.clone())
    }
}

/// Tries each of the `ways` in turn, and says which has brought the answer. One that is silent is joined by the next.
pub(crate) async fn put(ways: &[Api], request: WitnessRequest) -> tonic::Result<(Testimony, Api)> {
    let ask = |mut way: Api| {
        let request = switchyard_api::checked_by_client(request.clone());
        async move { way.witness(request).await.map(|testimony| (testimony.into_inner(), way)) }
    };
    let (mut running, mut tried) = (FuturesUnordered::new(), 0);
    loop {
        if tried < ways.len() {
            running.push(ask(ways[(request.validator() as usize + tried) % ways.len()].clone()));
            tried += 1;
        }
        let patience = WAY_PATIENCE * running.len() as u32;
        tokio::select! {
            Some(answer) = running.next() => if answer.is_ok() || running.is_empty() && tried == ways.len() {
                return answer;
            },
            () = tokio::time::sleep(patience), if tried < ways.len() => {}
        }
    }
}

impl Setback {
    /// Whether it is no fault of an observer's, but shows that only validators can settle the request.
    pub fn calls_for_validators(&self) -> bool {
        matches!(self, Self::Hearsay { .. })
            || self
                .cause()
                .is_some_and(|cause| is_final(cause) || matches!(cause, Cause::Pruned | Cause::ReadOnly))
    }
}
