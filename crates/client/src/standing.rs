//! Whether an answer comes from the chain that stands. A chain that a recovery gave up has true certificates, so a
//! liar could show its receipts and blocks to a client that has not heard of that recovery.
//!
//! So nothing is shown unless enough validators, asked after the call began, have said which recoveries there are. The
//! answer then stood at some moment of the call. Neither a block's time nor this machine's clock spares that question.
//!
//! A follower cannot wait a round trip for each block. It relies on the validators' promise to seal no recovery for
//! [`WORD_LIFE`] after they have spoken.

use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use switchyard_api::question::Call;
use switchyard_api::{Cause, HandoffsReply, HandoffsRequest, WORD_LIFE};
use switchyard_types::*;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::link::Link;
use crate::race::{Kind, Plan, Verdict};
use crate::setback::Setback;
use crate::{Client, Error};

/// A follower asks again this long after the answer, which on most lines is well within the promise.
const WORD_AGE_MAX: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Of a call's timeout. Were the whole spent waiting for a turn, thousands of calls would each ask as they gave up.
const TURN_WAIT_SHARE: f64 = 0.9;

/// Calls take turns to ask, and share the answer.
#[derive(Default)]
pub(crate) struct Witnessed {
    turn: Mutex<()>,
    /// It wakes all that wait at once, since a lock passes on only once in each round of a busy runtime.
    word: watch::Sender<Option<Word>>,
}

/// What the witnesses said last.
#[derive(Clone, Copy)]
struct Word {
    /// By both clocks, since the steady one stops while the machine sleeps.
    asked_at: (Instant, SystemTime),
    /// A height that an honest one had reached.
    reached: Height,
    /// From the question on. None unless enough of them have promised to seal no recovery for [`WORD_LIFE`].
    life: Option<Duration>,
}

impl Word {
    fn clocks() -> (Instant, SystemTime) {
        (Instant::now(), SystemTime::now())
    }

    /// Whether it shows that no recovery had come about by the time of these clocks.
    fn holds_at(self, (steady, wall): (Instant, SystemTime)) -> bool {
        let (asked_at, by_wall) = self.asked_at;
        asked_at > steady || self.life.is_some_and(|life| asked_at + life >= steady && by_wall + life >= wall)
    }
}

/// When a call began, and the newest recovery that the client knew when it asked for a proof.
#[derive(Clone, Copy)]
pub(crate) struct Asking {
    since: Instant,
    recovery: Option<RecoveryId>,
}

impl Client {
    pub(crate) fn asking(&self) -> Asking {
        self.asking_since(Instant::now())
    }

    /// For one of the many answers of a call that began `since` then.
    pub(crate) fn asking_since(&self, since: Instant) -> Asking {
        Asking { since, recovery: self.shared.chain.newest_recovery() }
    }

    /// Whether `validator` signs that it knows the last recovery. This client then knows any later one that it does.
    pub async fn knows_last_recovery(&self, validator: ValidatorId) -> Result<bool, Error> {
        self.checked_link(validator)?;
        self.surveying(validator).read(None, |link| async move { link.knows_last_recovery().await }).await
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
        let model = self.epochs().current().model;
        let may_have_missed = committee.size() - committee.quorum(model);
        match model {
            FaultModel::Byzantine => may_have_missed + self.witnesses(),
            FaultModel::Crash => self.witnesses().max(may_have_missed + 1),
        }
    }

    async fn hear_witnesses(&self, height: Height, asking: Asking) -> Result<bool, Error> {
        let has_news = || self.has_news(asking);
        let (began, deadline) = (Word::clocks(), Instant::now() + self.timeout);
        let covers =
            |word: Word| word.asked_at.0 > asking.since && word.holds_at(began) && word.reached >= height;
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
            // Each round waits as long as all before it, since the last witness that is needed may be far away.
            let least_wait = began.0.elapsed();
            let client = Self { is_bulk: false, least_wait, ..self.with_timeout(deadline - Instant::now()) };
            match client.ask_witnesses(height).await {
                Ok(said) => {
                    word.send_replace(Some(said));
                    break;
                }
                Err(_) if has_news() || Instant::now() + RETRY_PAUSE < deadline => sleep(RETRY_PAUSE).await,
                Err(error) => return Err(unconfirmed(&error)),
            }
        }
        Ok(!has_news())
    }

    /// It tries for a word that lasts, unless an honest validator promises nothing. A liar could otherwise have every block
    /// cost a question of its own, and so it could if the lowest height counted.
    async fn ask_witnesses(&self, height: Height) -> Result<Word, Error> {
        let (attesters, asked_at) = (self.attesters(), Word::clocks());
        let (mut heights, mut promises) = (Vec::new(), 0);
        let judge = |reply: HandoffsReply| {
            heights.push(Height(reply.height));
            promises += usize::from(reply.promises);
            let counted = if heights.len() - promises >= self.witnesses() { heights.len() } else { promises };
            match attesters.saturating_sub(counted) {
                0 => Verdict::Done(()),
                more => Verdict::Needs(more),
            }
        };
        let plan = Plan { kind: Kind::Read, prefer: None, width: attesters, queues: false };
        let end = self.race(plan, |validator| witness(self.link(validator).clone(), height), judge).await;
        if heights.len() < attesters {
            end?;
        }
        heights.sort_unstable();
        Ok(Word {
            asked_at,
            reached: heights[heights.len() - self.witnesses()],
            life: (promises >= attesters).then(|| WORD_LIFE.min(asked_at.0.elapsed() + WORD_AGE_MAX)),
        })
    }
}

/// The validator's word, if it has reached `height`.
async fn witness(link: Arc<Link>, height: Height) -> Result<HandoffsReply, Setback> {
    let reply = link.recoveries_known(true).await?;
    if reply.unconfirmed || reply.height < height.0 {
        return Err(Setback::refused(Cause::Behind, "it does not know that block to stand"));
    }
    Ok(reply)
}

impl Link {
    /// The validator's signed word. The client then knows every recovery that it does.
    async fn recoveries_known(&self, asks_promise: bool) -> Result<HandoffsReply, Setback> {
        let reply: HandoffsReply = self
            .witness(Call::GetHandoffs(HandoffsRequest {
                known_epoch: u64::MAX,
                asks_promise,
                ..Default::default()
            }))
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
        if self.chain.newest_recovery().is_some() && !self.knows_last_recovery().await? {
            return Err(Setback::refused(Cause::Behind, "it has not heard of the last recovery"));
        }
        Ok(())
    }

    async fn knows_last_recovery(&self) -> Result<bool, Setback> {
        let named = self.recoveries_known(false).await?.newest_recovery;
        Ok(self.chain.recoveries().last().is_none_or(|newest| newest.hash().0 == *named))
    }
}
