//! Asks for testimony through the validators that a client can reach, if those are too few. A member's client is often
//! admitted only by that member's own validator. One that reaches no validator asks through its observers.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryFutureExt};
use switchyard_api::{StatusRequest, Testimony, WitnessRequest};
use switchyard_types::{ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep};

use crate::channel::{Api, Channels};
use crate::observers::put;

/// Behind a firewall, an address is silent for seconds before it fails. One that has never answered is doubted after this long.
const DOUBT_AFTER: Duration = Duration::from_millis(300);
const SURVEY_WAIT_MAX: Duration = Duration::from_secs(1);
const SURVEY_LIFE: Duration = Duration::from_secs(10);

pub(crate) struct Carriers {
    channels: Arc<Channels>,
    /// Those that have given their testimony themselves.
    heard: parking_lot::Mutex<ValidatorSet>,
    /// Who answered, and when.
    survey: parking_lot::Mutex<Option<(ValidatorSet, Instant)>>,
    surveying: tokio::sync::Mutex<()>,
}

impl Carriers {
    pub fn new(channels: Arc<Channels>) -> Self {
        Self { channels, heard: Default::default(), survey: None.into(), surveying: ().into() }
    }

    /// The testimony of `validator`, and the connection that has brought it. If there is none, the error is its own.
    pub async fn ask(
        &self,
        validator: ValidatorId,
        request: WitnessRequest,
        submits: bool,
    ) -> tonic::Result<(Testimony, Api)> {
        let own = &[self.channels.api(validator)];
        let direct = put(own, WitnessRequest { validator: None, ..request.clone() });
        let mut direct = std::pin::pin!(direct.inspect_ok(|_| _ = self.heard.lock().insert(validator)));
        let is_unheard = !self.heard.lock().contains(validator);
        let is_doubtful =
            self.last_survey().is_some_and(|(reached, _)| self.needs_carrier(validator, &reached));
        let mut carried = std::pin::pin!(async {
            if !is_doubtful {
                sleep(DOUBT_AFTER).await;
            }
            self.carry(validator, request, submits).await
        });
        tokio::select! {
            answer = &mut direct => match answer {
                Err(failure) => carried.await.ok_or(failure),
                answer => answer,
            },
            answer = &mut carried, if is_doubtful || is_unheard => match answer {
                Some(answer) => Ok(answer),
                None => direct.await,
            },
        }
    }

    pub async fn are_needed(&self) -> bool {
        self.are_too_few(&self.reached(false).await)
    }

    /// A connection within reach, if the last survey has shown that `validator` needs a carrier.
    pub fn carrier_for(&self, validator: ValidatorId) -> Option<Api> {
        let (reached, _) = self
            .last_survey()
            .filter(|(reached, at)| at.elapsed() < SURVEY_LIFE && self.needs_carrier(validator, reached))?;
        let ways = self.ways(&reached);
        ways.get(validator.index() % ways.len()).cloned()
    }

    /// No observer takes a question that `submits`.
    async fn carry(
        &self,
        validator: ValidatorId,
        request: WitnessRequest,
        submits: bool,
    ) -> Option<(Testimony, Api)> {
        let is_of_use = |reached: &ValidatorSet| {
            self.needs_carrier(validator, reached) && !(submits && reached.is_empty())
        };
        put(&self.ways(&Some(self.reached(submits).await).filter(is_of_use)?), request).await.ok()
    }

    fn ways(&self, reached: &ValidatorSet) -> Vec<Api> {
        let observers = self.channels.observers().filter(|_| reached.is_empty());
        reached.iter().chain(observers).map(|carrier| self.channels.api(carrier)).collect()
    }

    fn has_way(&self, reached: &ValidatorSet) -> bool {
        !reached.is_empty() || self.channels.observers().next().is_some()
    }

    fn needs_carrier(&self, validator: ValidatorId, reached: &ValidatorSet) -> bool {
        self.are_too_few(reached) && !reached.contains(validator)
    }

    fn are_too_few(&self, reached: &ValidatorSet) -> bool {
        reached.len() < self.enough() && self.has_way(reached)
    }

    /// So many validators include all the honest witnesses that any answer takes.
    fn enough(&self) -> usize {
        2 * self.channels.committee().liars_max() + 1
    }

    fn last_survey(&self) -> Option<(ValidatorSet, Instant)> {
        *self.survey.lock()
    }

    /// A question that `submits` cannot go through observers, so it does not believe an earlier survey that has reached nobody.
    async fn reached(&self, submits: bool) -> ValidatorSet {
        let began = Instant::now();
        let counts = |(reached, at): &(ValidatorSet, Instant)| {
            at.elapsed() < SURVEY_LIFE && (!submits || !reached.is_empty() || *at >= began)
        };
        if let Some((reached, _)) = self.last_survey().filter(counts) {
            return reached;
        }
        let _alone = self.surveying.lock().await;
        if let Some((reached, _)) = self.last_survey().filter(counts) {
            return reached;
        }
        let call = |validator| async move {
            self.channels.api(validator).get_status(StatusRequest {}).await.is_ok().then_some(validator)
        };
        let calls: FuturesUnordered<_> = self.channels.committee().validators().map(call).collect();
        let answers =
            calls.filter_map(std::future::ready).take(self.enough()).take_until(sleep(SURVEY_WAIT_MAX));
        let reached = ValidatorSet::from_iter(answers.collect::<Vec<_>>().await);
        *self.survey.lock() = self.has_way(&reached).then(|| (reached, Instant::now()));
        reached
    }
}
