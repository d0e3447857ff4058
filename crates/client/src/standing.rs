//! Whether an answer comes from the chain that stands. A chain that a recovery gave up has true certificates, so a
//! liar could show its receipts and blocks to a client that has not heard of that recovery.
//!
//! So nothing is shown unless enough validators, asked after the call began, have said which recoveries there are. The
//! answer then stood at some moment of the call. Neither a block's time nor this machine's clock spares that question.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use switchyard_api::question::Call;
use switchyard_api::{Cause, HandoffsReply, HandoffsRequest};
use switchyard_types::*;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::link::Link;
use crate::race::{Kind, Plan, Verdict};
use crate::setback::Setback;
use crate::{Client, Error};

/// A long call, such as a follower's, asks again this often, so that it soon learns of a recovery in its course.
const WORD_AGE_MAX: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Of a call's timeout. Were the whole spent waiting for a turn, thousands of calls would each ask as they gave up.
const TURN_WAIT_SHARE: f64 = 0.9;

/// Calls take turns to ask, and share the answer.
#[derive(Default)]
pub(crate) struct Witnessed {
    turn: Mutex<()>,
    /// When the witnesses were last asked, and a height that an honest one had reached. It wakes all that wait at
    /// once, since a lock passes on only once in each round of a busy runtime.
    word: watch::Sender<Option<(Instant, Height)>>,
}

/// When a call began, and the newest recovery that the client knew when it asked for a proof.
#[derive(Clone, Copy)]
pub(crate) struct Asking {
    since: Instant,
    recovery: Option<Round>,
}

impl Client {
    pub(crate) fn asking(&self) -> Asking {
        self.asking_since(Instant::now())
    }

    /// For one of the many answers of a call that began `since` then.
    pub(crate) fn asking_since(&self, since: Instant) -> Asking {
        Asking { since, recovery: self.shared.chain.newest_recovery() }
    }

    pub(crate) fn has_news(&self, asking: Asking) -> bool {
        self.shared.chain.newest_recovery() != asking.recovery
    }

    /// Whether the block at `height`, which was proved after `asking`, stands. If not, the client has learnt of a
    /// recovery since, and must ask again.
    pub(crate) async fn stands(&self, height: Height, asking: Asking) -> Result<bool, Error> {
        if self.witnesses() == 1 || height == Height(0) {
            return Ok(true);
        }
        Box::pin(self.hear_witnesses(height, asking)).await
    }

    /// Repeats `ask` until its answer stands. `place` gives the newest block that the answer rests on.
    pub(crate) async fn standing<T, F: Future<Output = Result<T, Error>>>(
        &self,
        ask: impl Fn() -> F,
        place: impl Fn(&T) -> &Header,
    ) -> Result<T, Error> {
        loop {
            let (asking, answer) = (self.asking(), ask().await?);
            if self.stands(place(&answer).height, asking).await? {
                return Ok(answer);
            }
        }
    }

    /// Among so many is an honest one that has sealed any recovery. It is not enough that one is honest, since liars can
    /// keep a validator that has missed a recovery from hearing of it.
    fn attesters(&self) -> usize {
        let committee = self.network().committee();
        let may_have_missed = committee.size() - committee.quorum(FaultModel::Byzantine);
        match self.epochs().current().model {
            FaultModel::Byzantine => may_have_missed + self.witnesses(),
            FaultModel::Crash => self.witnesses().max(may_have_missed + 1),
        }
    }

    async fn hear_witnesses(&self, height: Height, asking: Asking) -> Result<bool, Error> {
        let has_news = || self.has_news(asking);
        let (began, deadline) = (Instant::now(), Instant::now() + self.timeout);
        let covers = |(asked_at, reached)| {
            asked_at > asking.since && asked_at + WORD_AGE_MAX >= began && reached >= height
        };
        let unconfirmed = |cause: &dyn Display| Error::Unavailable {
            detail: format!("too few validators say that no recovery has undone block {height}: {cause}"),
        };
        let Witnessed { turn, word } = &self.shared.witnessed;
        let mut words = word.subscribe();
        let _turn = tokio::select! {
            biased;
            _ = words.wait_for(|word| word.is_some_and(covers)) => return Ok(!has_news()),
            turn = timeout(self.timeout.mul_f64(TURN_WAIT_SHARE), turn.lock()) => {
                turn.map_err(|_| unconfirmed(&"an earlier question is still open"))?
            }
        };
        while !has_news() && !word.borrow().is_some_and(covers) {
            let client = Self { is_bulk: false, ..self.with_timeout(deadline - Instant::now()) };
            let plan = Plan { kind: Kind::Read, prefer: None, width: self.attesters(), queues: false };
            let (asked_at, mut reached) = (Instant::now(), Vec::new());
            let judge = |its_height| {
                reached.push(its_height);
                match self.attesters().saturating_sub(reached.len()) {
                    0 => {
                        // With the lowest, a liar could have every block cost a question of its own.
                        reached.sort_unstable();
                        Verdict::Done(reached[reached.len() - self.witnesses()])
                    }
                    more => Verdict::Needs(more),
                }
            };
            match client.race(plan, |validator| witness(client.link(validator).clone(), height), judge).await
            {
                Ok(reached) => _ = word.send_replace(Some((asked_at, reached))),
                Err(_) if has_news() || Instant::now() + RETRY_PAUSE < deadline => sleep(RETRY_PAUSE).await,
                Err(error) => return Err(unconfirmed(&error)),
            }
        }
        Ok(!has_news())
    }
}

/// The validator's height, if that is at least `height`.
async fn witness(link: Arc<Link>, height: Height) -> Result<Height, Setback> {
    let reply = link.recoveries_known().await?;
    if reply.unconfirmed || reply.height < height.0 {
        return Err(Setback::refused(Cause::Behind, "it does not know that block to stand"));
    }
    Ok(Height(reply.height))
}

impl Link {
    /// The validator's signed word. The client then knows every recovery that it does.
    async fn recoveries_known(&self) -> Result<HandoffsReply, Setback> {
        let reply: HandoffsReply = self
            .witness(Call::GetHandoffs(HandoffsRequest { known_epoch: u64::MAX, ..Default::default() }))
            .await?;
        let is_known = || {
            let is_it = |known: &Header| known.hash().0 == *reply.newest_recovery;
            reply.newest_recovery.is_empty() || self.chain.recoveries().iter().any(is_it)
        };
        if !is_known() {
            self.chain.take_recovery(&self.api).await?;
        }
        if !is_known() {
            return Err(Setback::lie("it names a recovery that it does not prove"));
        }
        Ok(reply)
    }

    /// For a word about the past that comes without a proof. An honest validator that has missed a recovery would give
    /// that of the chain which was given up, and so make the liars' word enough.
    pub(crate) async fn require_newest_recovery(&self) -> Result<(), Setback> {
        if self.chain.newest_recovery().is_some() {
            let named = self.recoveries_known().await?.newest_recovery;
            if self.chain.recoveries().last().is_some_and(|newest| newest.hash().0 != *named) {
                return Err(Setback::refused(Cause::Behind, "it has not heard of the last recovery"));
            }
        }
        Ok(())
    }
}
