//! What validators say of themselves. None of it is proved.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use serde::Deserialize;
use switchyard_api::question::Call;
use switchyard_api::{Cause, REQUEST_BYTES_MAX, RecoverRequest, Refusal, StatusReply, StatusRequest};
use switchyard_types::limits::{ID_EARLY_MAX, ID_LATE_MAX};
use switchyard_types::{
    Approved, Decision, Equivocation, Handoff, Height, NetworkId, Signature, Timestamp, ValidatorId, encode,
};
use tokio::time::{Instant, sleep};

use crate::link::Link;
use crate::race::{Kind, Plan, Verdict};
use crate::setback::Setback;
use crate::witness::Words;
use crate::{Client, ClockObstacle, Clocks, Error};

const READY_POLL_INTERVAL: Duration = Duration::from_millis(200);
const CONNECT_WAIT_MAX: Duration = Duration::from_secs(2);
/// It outlasts the wait for a connection behind a firewall, and the question through a carrier after that.
const STALL_SURVEY_MAX: Duration = Duration::from_secs(7);
const CLOCK_ERROR_HARMLESS: Duration = Duration::from_millis(500);
const AWAITS_CLOCKS: &str =
    "payments wait, since too few validators' clocks agree on when a hold or deal ends";

/// The part of a validator's status that a client acts on.
#[derive(Clone, Debug, Deserialize)]
pub struct Overview {
    phase: Phase,
    pub quorum: usize,
    /// Live voting validators, this one included.
    pub voters: usize,
    /// The time that a block would have now, and that of the validators' clocks.
    pub network_time: Timestamp,
    pub wall_time: Timestamp,
    /// If both hold, no submission gets a block until more of the validators' clocks agree.
    #[serde(default)]
    awaits_clocks: bool,
    #[serde(default)]
    doubts_time: bool,
    pub peers: Vec<PeerOverview>,
    pub evidence: Vec<Equivocation>,
}

#[derive(Clone, Debug, Deserialize)]
struct Phase {
    phase: String,
}

#[derive(Clone, Debug, Deserialize)]
pub struct PeerOverview {
    pub validator: ValidatorId,
    pub live: bool,
    pub voting: bool,
    pub height: Height,
    pub protocols: Vec<String>,
}

impl Overview {
    fn clocks(&self) -> Clocks {
        let Self { network_time, wall_time, awaits_clocks, doubts_time, .. } = *self;
        Clocks { network_time, wall_time, awaits_clocks, doubts_time }
    }

    fn orders_nothing(&self) -> bool {
        self.check_ready().is_err()
    }

    fn check_ready(&self) -> Result<(), Setback> {
        let Self { voters, quorum, .. } = *self;
        if self.phase.phase == "recovering" {
            return Err(Setback::refused(Cause::Behind, "it is recovering"));
        }
        if voters < quorum {
            let detail = format!("there is no quorum: {voters} validators vote, and it takes {quorum}");
            return Err(Setback::refused(Cause::Behind, detail));
        }
        if self.awaits_clocks && self.doubts_time {
            return Err(Setback::refused(Cause::Behind, AWAITS_CLOCKS));
        }
        Ok(())
    }
}

async fn status(link: Arc<Link>, network: NetworkId) -> Result<StatusReply, Setback> {
    link.require_validator()?;
    let reply = link.api.clone().get_status(StatusRequest {}).await?.into_inner();
    let ours = reply.network[..] == network.0;
    ours.then_some(()).ok_or_else(|| Setback::unreachable("it belongs to a network with another genesis"))?;
    link.check_identity(reply.validator).map(|()| reply)
}

async fn overview(link: Arc<Link>, network: NetworkId) -> Result<Overview, Setback> {
    serde_json::from_str(&status(link, network).await?.engine_json).map_err(Setback::lie)
}

/// As `status`, for a caller that need not reach the validator itself.
async fn distant_status(link: Arc<Link>, network: NetworkId) -> Result<StatusReply, Setback> {
    match status(link.clone(), network).await {
        Err(failure @ Setback::Unreachable { .. }) => {
            link.witness(Call::GetStatus(StatusRequest {})).await.or(Err(failure))
        }
        reply => reply,
    }
}

async fn distant_overview(link: Arc<Link>, network: NetworkId) -> Result<Overview, Setback> {
    serde_json::from_str(&distant_status(link, network).await?.engine_json).map_err(Setback::lie)
}

impl Client {
    pub async fn status(&self, validator: ValidatorId) -> Result<StatusReply, Error> {
        self.checked_link(validator)?;
        self.surveying(validator).read(None, |link| status(link, *self.network_id())).await
    }

    /// Gives one validator the members' decision to recover. It judges it by its own seals, and says no more.
    pub async fn recover(&self, validator: ValidatorId, decision: &Approved<Decision>) -> Result<(), Error> {
        self.recover_with(validator, decision, &[], &[]).await
    }

    /// The same, with the `later_approvals` by operator keys that the decision undoes, and with the `handoffs` that prove
    /// its approvers' keys to a validator that is behind. A new machine that hears few peers does not catch up before it has
    /// checked those.
    pub async fn recover_with(
        &self,
        validator: ValidatorId,
        decision: &Approved<Decision>,
        later_approvals: &[(ValidatorId, Signature)],
        handoffs: &[Handoff],
    ) -> Result<(), Error> {
        let (decision, later_approvals) = (encode(decision).into(), encode(&later_approvals).into());
        let request = RecoverRequest { decision, later_approvals, ..RecoverRequest::default() };
        let Some(largest) = handoffs.iter().map(|handoff| encode(handoff).len()).max() else {
            return self.send_decision(validator, request).await;
        };
        // The other half of a request is for the decision.
        let mut answer = Ok(());
        for page in handoffs.chunks((REQUEST_BYTES_MAX / 2 / largest).max(1)) {
            let request = RecoverRequest { handoffs: encode(&page).into(), ..request.clone() };
            answer = match self.send_decision(validator, request).await {
                Err(Error::Refused { cause: Cause::Behind, .. }) => Ok(()),
                Err(error @ Error::Unavailable { .. }) => return Err(error),
                answer => answer,
            };
        }
        answer
    }

    async fn send_decision(&self, validator: ValidatorId, request: RecoverRequest) -> Result<(), Error> {
        let answer = tokio::time::timeout(self.timeout, self.api(validator)?.recover(request)).await;
        let status = answer.map_err(|_| Error::Unavailable { detail: "it does not answer".into() })?.err();
        status.map_or(Ok(()), |status| {
            Err(match Refusal::from_status(&status) {
                Some(refusal) => Error::Refused { cause: refusal.cause(), detail: refusal.detail },
                None => Error::Unavailable { detail: status.message().into() },
            })
        })
    }

    pub async fn overview(&self, validator: ValidatorId) -> Result<Overview, Error> {
        self.checked_link(validator)?;
        self.surveying(validator).read(None, |link| overview(link, *self.network_id())).await
    }

    /// Opens the stream to every validator that answers promptly, so that no submission waits for a
    /// handshake, and learns the generation. Returns how many answered.
    pub async fn connect(&self) -> usize {
        let hasty = &self.with_timeout(CONNECT_WAIT_MAX);
        let connect =
            |validator| async move { hasty.status(validator).await.map(|_| self.streams().open(validator)) };
        let (answers, ()) = tokio::join!(join_all(self.validators().map(connect)), hasty.learn_generation());
        answers.iter().flatten().count()
    }

    /// Waits for a validator that says it can have submissions ordered now, and returns it. Once a
    /// submission has left, no validator's word can show that it will not settle; asking first is what
    /// lets a caller report that nothing was sent.
    pub async fn ready(&self, prefer: Option<ValidatorId>) -> Result<ValidatorId, Error> {
        self.ready_at(prefer, overview).await.map(|(validator, _)| validator)
    }

    /// The network's time, from which to count a deadline. It fails if this machine's clock is far off.
    ///
    /// No single validator may decide a deadline. So if one says that this clock is slow, the network is asked for a block.
    pub async fn network_time(&self) -> Result<Timestamp, Error> {
        let ((_, claimed), newest) =
            (self.ready_at(None, distant_overview).await?, self.latest_header().await?);
        if claimed - self.id_time() > CLOCK_ERROR_HARMLESS {
            self.with_timeout(CONNECT_WAIT_MAX).close_period(newest.time.next()).await.ok();
        }
        Ok(self.id_time())
    }

    /// Whether so many validators say that they lack the block at `height`, and can have nothing ordered, that the rest are
    /// no quorum. A few that are cut off from a running network cannot say so. Liars among them can only make the caller wait.
    pub(crate) async fn is_stalled_before(&self, height: Height) -> bool {
        let (client, network) = (Self { is_bulk: false, ..self.clone() }, *self.network_id());
        let is_stalled = |validator| {
            distant_status(client.link(validator).clone(), network).map(|reply| {
                let Ok(reply) = reply else { return false };
                reply.height < height.0
                    && serde_json::from_str(&reply.engine_json)
                        .is_ok_and(|its: Overview| its.orders_nothing())
            })
        };
        let answers: FuturesUnordered<_> = self.validators().map(is_stalled).collect();
        let enough = (answers.len() + 1).saturating_sub(self.epochs().current().quorum());
        let stalled =
            answers.filter(|its| std::future::ready(*its)).take(enough).take_until(sleep(STALL_SURVEY_MAX));
        self.only.is_none() && stalled.count().await == enough
    }

    /// Fails if more validators than can lie say that a new id would be too early. A recent block spares the question.
    pub(crate) async fn require_clock_not_fast(&self) -> Result<(), Error> {
        let (chain, network, time) = (&self.shared.chain, *self.network_id(), self.id_time());
        if chain.header(chain.highest()).is_some_and(|newest| time - newest.time <= ID_EARLY_MAX) {
            return Ok(());
        }
        let mut words = Words::new(self.live_witnesses());
        let judge = move |its: Overview| match time - its.network_time.max(its.wall_time) > ID_EARLY_MAX {
            true => words.hear(true),
            false => Verdict::Done(false),
        };
        let (plan, hasty) = (Plan { kind: Kind::Read, prefer: None, width: 1 }, self.hasty());
        match hasty
            .run_race(plan, None, |validator| overview(self.link(validator).clone(), network), judge)
            .await
        {
            Ok(true) => Err(Error::Unavailable {
                detail: "this machine's clock is ahead of the network's, so nothing was signed".into(),
            }),
            _ => Ok(()),
        }
    }

    /// What keeps a payment from settling that is signed now. A slow machine can date it by a recent block, so it asks for the
    /// newest. It has none made, since that would move block time if the validators' clocks are the wrong ones.
    pub async fn clock_obstacle(&self, clocks: Clocks) -> Option<ClockObstacle> {
        if clocks.is_cured_by_block(self.id_time()) {
            self.hasty().latest_header().await.ok();
        }
        clocks.obstacle(self.id_time())
    }

    async fn check_clocks(&self, clocks: Clocks) -> Result<(), Setback> {
        let waits = || Err(Setback::refused(Cause::Behind, AWAITS_CLOCKS));
        match self.clock_obstacle(clocks).await {
            Some(ClockObstacle::Gap(gap)) => Err(Setback::OtherTime { gap }),
            Some(ClockObstacle::Waits) => waits(),
            // Validators that have restarted may doubt the time that this one has kept.
            None if clocks.awaits_clocks && self.is_stalled_before(Height(u64::MAX)).await => waits(),
            None | Some(ClockObstacle::Doubted(_)) => Ok(()),
        }
    }

    /// Also gives the time that the validator says a block would have now.
    async fn ready_at<F: Future<Output = Result<Overview, Setback>> + Send + 'static>(
        &self,
        prefer: Option<ValidatorId>,
        overview: fn(Arc<Link>, NetworkId) -> F,
    ) -> Result<(ValidatorId, Timestamp), Error> {
        prefer.map(|validator| self.checked_link(validator)).transpose()?;
        let (deadline, network) = (Instant::now() + self.timeout, *self.network_id());
        let ask = |link: Arc<Link>| {
            let (validator, client) = (link.validator, self.with_timeout(deadline - Instant::now()));
            async move {
                let overview = overview(link, network).await?;
                overview.check_ready()?;
                client.check_clocks(overview.clocks()).await.map(|()| (validator, overview.network_time))
            }
        };
        loop {
            match self.with_timeout(deadline - Instant::now()).read(prefer, ask).await {
                Err(Error::Behind { .. }) if Instant::now() + 2 * READY_POLL_INTERVAL < deadline => {
                    sleep(READY_POLL_INTERVAL).await;
                }
                result => {
                    let (validator, network_time) = result?;
                    if network_time - self.id_time() > ID_LATE_MAX / 2 {
                        self.latest_header().await?;
                    }
                    self.surveying(validator).with_timeout(CONNECT_WAIT_MAX).learn_generation().await;
                    return Ok((validator, network_time));
                }
            }
        }
    }
}
