//! Whether a payment could settle now. Only the network can show that, so each question waits for a check that begins after it.

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_client::now;
use switchyard_types::limits::ID_EARLY_MAX;
use switchyard_types::{Generation, Header, Height, Timestamp};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::tenure::{Phase, Tenure};
use crate::problem::{Kind, Problem, Result};
use crate::service::Adapter;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Anybody may ask, so the questions of this long share one check.
const CHECK_PAUSE: Duration = Duration::from_millis(50);
/// It outlasts the change of a leader.
const ANSWER_WAIT: Duration = Duration::from_secs(5);
/// A question waits until the newest block is so old before it asks for an empty one. Anybody's block answers it, so all adapters
/// together make about one in this time, and none unless somebody asks.
const EMPTY_BLOCK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Readiness {
    asked: Notify,
    /// When the last check for a question began, and what it found.
    verdict: watch::Sender<Option<(Instant, Result<()>)>>,
    /// What the last check has found, whether or not anybody had asked.
    last_look: Mutex<Option<Result<()>>>,
}

impl Readiness {
    pub(super) fn note_look(&self, verdict: Result<()>) {
        *self.last_look.lock() = Some(verdict);
    }

    pub(super) fn last_look(&self) -> Result<()> {
        self.last_look.lock().clone().unwrap_or_else(|| Err(silence()))
    }
}

/// The newest block, and the moment from which an empty one may follow it.
struct Newest {
    height: Height,
    aged: Instant,
}

impl Newest {
    fn note(&mut self, height: Height) {
        if height > self.height {
            *self = Self { height, aged: Instant::now() + EMPTY_BLOCK_INTERVAL };
        }
    }
}

fn silence() -> Problem {
    Kind::Unavailable.because("the network does not answer, or the adapter has not got the newest block")
}

impl Adapter {
    pub async fn readiness(&self) -> Result<()> {
        let (asked, mut verdict) = (Instant::now(), self.readiness.verdict.subscribe());
        let tenure = self.paying_tenure()?;
        self.readiness.asked.notify_one();
        let answer = async {
            let answered =
                verdict.wait_for(|its| its.as_ref().is_some_and(|(began, _)| *began >= asked)).await;
            answered.ok().and_then(|its| its.clone()).map_or(Err(silence()), |(_, verdict)| verdict)
        };
        tokio::select! {
            answer = timeout(ANSWER_WAIT + CHECK_INTERVAL, answer) => match answer {
                Ok(answer) => answer?,
                Err(_) => self.readiness.verdict.borrow().clone().and_then(|(_, last)| last.err()).map_or(Err(silence()), Err)?,
            },
            _ = tenure.ended() => {}
        }
        self.paying_tenure()?.require_signers()
    }

    /// It makes no block, so it misses a network that answers reads and commits nothing, until somebody has asked.
    pub fn seems_ready(&self) -> bool {
        self.paying_tenure()
            .and_then(|tenure| tenure.require_signers())
            .and(self.readiness.last_look())
            .is_ok()
    }

    fn paying_tenure(&self) -> Result<std::sync::Arc<Tenure>> {
        self.shutdown.require_running()?;
        self.certificate.iter().try_for_each(|its| its.require_valid())?;
        match &*self.phase.borrow() {
            Phase::Refusing(problem) if problem.kind == Kind::Standby => {
                Err(match self.readiness.last_look() {
                    Ok(()) => Kind::Standby.because(format!("{problem}. It is ready to take over")),
                    Err(lack) => {
                        Kind::Standby.because(format!("{problem}. It is not ready to take over: {lack}"))
                    }
                })
            }
            Phase::Refusing(problem) => Err(match self.iso.remembered.require_whole() {
                Err(lack) if problem.kind.is_passive() => {
                    problem.kind.because(format!("{problem}. It is not ready to take over: {lack}"))
                }
                _ => problem.clone(),
            }),
            Phase::Paying(tenure) if !tenure.has_ended() => self.require_keys().map(|()| tenure.clone()),
            _ => self.require_keys().and(Err(Kind::Unavailable.because("the adapter is raising its fences"))),
        }
    }

    /// Answers questions, and notes the newest block between them.
    pub(super) async fn keep_checking(&self, tenure: &Tenure) -> Infallible {
        let mut newest = Newest { height: tenure.began, aged: Instant::now() };
        // Once the test of commits has failed, each check makes it until it passes.
        let mut is_stalled = false;
        loop {
            sleep(CHECK_PAUSE).await;
            let is_asked = timeout(CHECK_INTERVAL, self.readiness.asked.notified()).await.is_ok();
            let began = Instant::now();
            let check = async {
                let lasts = async { if is_asked { self.lasts(tenure, None).await } else { Ok(true) } };
                let read = async { tokio::try_join!(lasts, self.latest_indexed()) };
                let (_, (generation, latest)) = timeout(ANSWER_WAIT, read).await.map_err(|_| silence())??;
                newest.note(latest.height);
                self.check_databases()?;
                self.require_resumed(tenure, &latest)?;
                if !is_asked && !is_stalled {
                    return Ok(());
                }
                let commits = self.require_commits(generation, &latest, &mut newest).await;
                is_stalled = commits.is_err();
                commits
            };
            let verdict = check.await;
            self.readiness.note_look(verdict.clone());
            if is_asked {
                self.readiness.verdict.send_replace(Some((began, verdict)));
            }
        }
    }

    pub(super) fn check_databases(&self) -> Result<()> {
        self.index.check_custody().and(self.sender.check_custody())?;
        self.iso.check_custody()
    }

    fn require_resumed(&self, tenure: &Tenure, latest: &Header) -> Result<()> {
        if let Some(overseer) = latest.registry().awaited {
            return Err(Kind::Paused.because(format!(
                "all accounts have been suspended since a rollback, until the overseer, member {overseer}, runs `switchyard member resume`"
            )));
        }
        let registry = self.registry();
        let record = registry.open_record(tenure.institutions.values().min().copied());
        match latest.suspended().contains(record.map_or(self.options.member, |its| its.sponsor)) {
            true => Err(Kind::Paused.because(
                "this member's accounts have been suspended since a rollback, until it runs `switchyard member resume`",
            )),
            false => Ok(()),
        }
    }

    async fn latest_indexed(&self) -> Result<(Generation, Header)> {
        let (generation, latest) = (self.client.generation(), Box::pin(self.client.latest_header()).await?);
        self.reach(generation, latest.height).await.map(|_| (generation, latest))
    }

    /// Only a block after the `latest` shows that the network still commits, so an idle one is asked for an empty block. That must
    /// be late enough to hold a payment that this machine's clock has dated.
    async fn require_commits(
        &self,
        generation: Generation,
        latest: &Header,
        newest: &mut Newest,
    ) -> Result<()> {
        let due = Timestamp(now().0.saturating_sub(ID_EARLY_MAX.as_micros() as u64));
        let (next, aged) = (latest.height.next(), newest.aged);
        let probe = async {
            sleep_until(aged).await;
            timeout(ANSWER_WAIT, Box::pin(self.client.close_period(due.max(latest.time.next())))).await
        };
        let height = tokio::select! {
            Ok(true) = self.reach(generation, next), if latest.time >= due => next,
            closed = probe => closed.ok().and_then(|closed| closed.ok()).ok_or_else(|| Kind::Unavailable.because(
                "the network commits nothing that is dated by this machine's clock. `switchyard status` may say why",
            ))?.height,
        };
        newest.note(height);
        Ok(())
    }
}
