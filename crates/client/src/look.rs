//! A client asks every address that it has whether there has been a recovery or a change of members.
//!
//! A proof of freshness is only as good as its keys. If the old machines of a whole quorum run on after a recovery, cut off
//! from the new ones, the same keys attest both chains. One outdated address must not then decide what a client believes.
//! Nor must one liar be able to keep a change of members from it.
//!
//! 1. No answer is given without a look from the last few seconds. A busy client looks again in the background. One that has
//!    lasted long counts from when it should have ended, since its first replies are that old.
//! 2. A look waits for every address, since any quorum of replies may be from old machines.
//! 3. A client must work though it can reach only one validator, so it waits only a second. An address that has
//!    named another generation by then gets one more second to prove it.
//! 4. An address that has just accepted a connection may be a paused validator. So may one that is still connected when a
//!    client has been idle. The look waits much longer while more of those are silent than can be faulty. It does not wait for
//!    ever, since a proxy may accept what it never passes on.
//! 5. No look waits again for an address whose silence goes on. The client keeps a question open there, to notice its end.
//! 6. No answer is given while an address shows a [rival](crate::rivals) of the chain that the client has followed.
//! 7. A forged chain can retire or move the members that would expose it. So a look also asks the addresses in the folder
//!    that the chain has displaced.
//!
//! So a look is a lease, and whoever makes a recovery [waits it out](RECOVERY_NOTICE) before calling the recovery done.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use futures_util::future::{Shared, join};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::{Mutex, RwLock};
use prost::Message;
use switchyard_api::question::Call;
use switchyard_api::{HandoffsRequest, Question, WitnessRequest};
use switchyard_types::EpochNumber;
use tokio::sync::oneshot;
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep, timeout_at};

use crate::link::{Link, LinkId};
use crate::observers::put;
use crate::rivals::Rivals;
use crate::setback::{Setback, decode};
use crate::{Client, Error};

/// How long a look waits for addresses that may be out of reach.
const SILENCE_MAX: Duration = Duration::from_secs(1);
/// How much longer it waits for the handoffs of an address that has replied with news.
const PROOF_MAX: Duration = Duration::from_secs(1);
/// How long it waits under rule 4. A call with a shorter timeout fails meanwhile.
const PAUSE_MAX: Duration = Duration::from_secs(15);
/// How long after its end a look covers answers. The next begins when half of this has passed.
const COVER: Duration = Duration::from_secs(5);
/// How long a look takes at most, unless rule 4 holds it open or the client sleeps.
const LOOK_MAX: Duration = SILENCE_MAX.saturating_add(PROOF_MAX);
/// This long after a recovery, no client answers by a look from before it.
pub const RECOVERY_NOTICE: Duration = COVER.saturating_add(LOOK_MAX);
/// Late replies are heard for this long, and then until the next look has begun.
const LISTENING_MAX: Duration = Duration::from_secs(30);

/// It gives the time from which it counts.
type Look = Shared<oneshot::Receiver<Instant>>;

#[derive(Default)]
pub(crate) struct Looks {
    covered_since: RwLock<Option<Instant>>,
    newest: Mutex<Option<Look>>,
    /// The newest look listens until this is dropped.
    listening: Mutex<Option<oneshot::Sender<()>>>,
    unheard: Arc<Mutex<Unheard>>,
    rivals: Rivals,
}

#[derive(Default)]
struct Unheard {
    /// Those that a look has waited for in vain. Only rule 4 has the next wait for them.
    silent: HashSet<LinkId>,
    /// Those for which even rule 4 has waited in vain.
    mute: HashSet<LinkId>,
}

impl Looks {
    fn is_younger_than(&self, age: Duration) -> bool {
        self.covered_since.read().is_some_and(|since| since.elapsed() < age)
    }

    fn cover(&self, since: Instant) {
        let mut covered_since = self.covered_since.write();
        *covered_since = covered_since.max(Some(since));
    }
}

impl Client {
    /// Runs `read`, and holds a good answer back until a look covers it. The caller must then see whether that has brought news.
    pub(crate) async fn beside_look<T>(
        &self,
        read: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        self.look_ahead();
        let (began, answer) = (Instant::now(), read.await?);
        self.await_look(began).await.map(|()| answer)
    }

    /// Begins a look if one will soon be needed.
    pub(crate) fn look_ahead(&self) {
        if self.only.is_none() && !self.shared.looks.is_younger_than(COVER / 2) {
            drop(self.look());
        }
    }

    /// Whether [`Self::await_look`] would succeed at once.
    pub(crate) fn is_covered_by_look(&self) -> bool {
        let (looks, chain) = (&self.shared.looks, &self.shared.chain);
        self.only.is_some() || looks.is_younger_than(COVER) && looks.rivals.require_none(chain).is_ok()
    }

    /// Rules 1 and 6, for the answer to a call that `began` then.
    pub(crate) async fn await_look(&self, began: Instant) -> Result<(), Error> {
        let looks = &self.shared.looks;
        if self.only.is_some() {
            return Ok(());
        } else if looks.is_younger_than(COVER) {
            return looks.rivals.require_none(&self.shared.chain);
        }
        let deadline = (began + self.timeout).max(Instant::now() + SILENCE_MAX);
        let look = async {
            loop {
                match self.look().await {
                    Ok(since) if since.elapsed() < COVER => return looks.cover(since),
                    _ => {}
                }
            }
        };
        Box::pin(timeout_at(deadline, look)).await.map_err(|_| Error::Unavailable {
            detail: "too many validators accept a connection and do not answer, so they may know of a recovery that the \
                     others have missed"
                .into(),
        })?;
        looks.rivals.require_none(&self.shared.chain)
    }

    fn look(&self) -> Look {
        let start = || {
            let (ended, end) = oneshot::channel();
            let links =
                self.validators().chain(self.observers()).map(|one| self.shared.links.get(one).clone());
            let epoch = self.epochs();
            let survey = Survey {
                looks: self.shared.looks.clone(),
                waiting: links.chain(self.shared.links.to_displaced()).collect(),
                was_idle: !self.shared.looks.is_younger_than(COVER),
                needed: epoch.attesters_needed(epoch.current()),
                faulty_max: epoch.current().committee().size() - epoch.current().quorum(),
                patient_until: Instant::now() + SILENCE_MAX.min(self.timeout / 4),
                proving: Arc::default(),
                began: Instant::now(),
            };
            let (listening, relieved) = oneshot::channel();
            *self.shared.looks.listening.lock() = Some(listening);
            tokio::spawn(survey.run(ended, relieved));
            end.shared()
        };
        let mut newest = self.shared.looks.newest.lock();
        newest.take_if(|look| unconstrained(look.clone()).now_or_never().is_some());
        newest.get_or_insert_with(start).clone()
    }
}

/// One look.
struct Survey {
    looks: Arc<Looks>,
    waiting: Vec<Arc<Link>>,
    was_idle: bool,
    /// How many more validators must reply to show that this client is not cut off.
    needed: usize,
    faulty_max: usize,
    patient_until: Instant,
    /// Those that have named another generation or era.
    proving: Arc<Mutex<HashSet<LinkId>>>,
    began: Instant,
}

impl Survey {
    async fn run(mut self, ended: oneshot::Sender<Instant>, relieved: oneshot::Receiver<()>) {
        let (unheard, last) = (self.looks.unheard.clone(), *self.looks.covered_since.read());
        let (looks, all, proving) = (self.looks.clone(), self.waiting.clone(), self.proving.clone());
        let asking = Asking { is_first: last.is_none(), proving: &proving, rivals: &looks.rivals, all: &all };
        let listened_enough = join(sleep(LISTENING_MAX), relieved);
        let hear = async |link: Arc<Link>| {
            let has_replied = ask_while_silent(&link, asking).await;
            let Unheard { silent, mute } = &mut *unheard.lock();
            [silent, mute].into_iter().for_each(|set| _ = set.remove(&link.id()));
            // An observer or a displaced address can show a recovery, but it seals none, so its lack of one counts for nothing.
            (link.id(), has_replied && link.require_validator().is_ok())
        };
        let mut replies: FuturesUnordered<_> = self.waiting.iter().map(|link| hear(link.clone())).collect();
        while let Some(until) = self.wait_until(last).filter(|until| Instant::now() < *until) {
            if let Ok(Some((source, counts))) = timeout_at(until, replies.next()).await {
                self.waiting.retain(|link| link.id() != source);
                self.needed = self.needed.saturating_sub(counts.into());
            }
        }
        looks.rivals.drop_given_up(&all).await;
        ended.send(self.end()).ok();
        replies.take_until(listened_enough).count().await;
    }

    /// Returns the time from which it counts.
    fn end(self) -> Instant {
        let (is_whole, has_waited_long) = (self.needed == 0, self.began.elapsed() >= PAUSE_MAX);
        let since = Instant::now().min(self.began + LOOK_MAX);
        for link in &self.waiting {
            let mut unheard = self.looks.unheard.lock();
            unheard.silent.insert(link.id());
            if has_waited_long {
                unheard.mute.insert(link.id());
            }
        }
        // A look that has found too few may have met an outage, which the answer has outlasted. So it only prolongs a cover.
        if is_whole || has_waited_long || self.looks.is_younger_than(COVER) {
            self.looks.cover(since);
        }
        since
    }

    /// Rules 3 to 5. The `last` look ended then.
    fn wait_until(&self, last: Option<Instant>) -> Option<Instant> {
        let Unheard { silent, mute } = &*self.looks.unheard.lock();
        let may_be_paused = |link: &&Arc<Link>| {
            link.require_validator().is_ok()
                && (link.connection.accepted_at() > last || self.was_idle && link.connection.is_open())
                && !mute.contains(&link.id())
        };
        if self.needed > 0 && self.waiting.iter().filter(may_be_paused).count() > self.faulty_max {
            return Some(self.began + PAUSE_MAX);
        }
        let proving = self.proving.lock();
        let awaited = self.waiting.iter().filter(|link| !silent.contains(&link.id()));
        let more = |link: &Arc<Link>| if proving.contains(&link.id()) { PROOF_MAX } else { Duration::ZERO };
        awaited.map(|link| self.patient_until + more(link)).max()
    }
}

#[derive(Clone, Copy)]
struct Asking<'a> {
    is_first: bool,
    proving: &'a Mutex<HashSet<LinkId>>,
    rivals: &'a Rivals,
    all: &'a [Arc<Link>],
}

/// Whether it has replied. A connection that times out is tried again.
async fn ask_while_silent(link: &Link, asking: Asking<'_>) -> bool {
    loop {
        let began = Instant::now();
        match ask(link, asking).await {
            Err(Setback::Unreachable { .. }) if began.elapsed() > SILENCE_MAX => {}
            reply => return reply.is_ok(),
        }
    }
}

/// Only this address may answer, since a validator that carried the question would take it to its own peers. The first look
/// fetches all the handoffs, and a later one only if the validator names an epoch or a generation that is news.
async fn ask(link: &Link, Asking { is_first, proving, rivals, all }: Asking<'_>) -> Result<(), Setback> {
    let is_proving = || _ = proving.lock().insert(link.id());
    let is_observer = link.require_validator().is_err() && !link.is_displaced;
    if is_first || is_observer && rivals.is_shown_by(link.id()) {
        let (_, handoffs) = link.chain.take_handoffs(&link.api).await?;
        return rivals.examine(link, &handoffs, all, is_proving).await.or_else(unless_silent).map(drop);
    }
    if is_observer {
        return link.chain.keep_up(&link.api).await;
    }
    let call = Call::GetHandoffs(HandoffsRequest { known_epoch: u64::MAX, ..Default::default() });
    let question = Question { challenge: vec![0; 16].into(), call: Some(call) }.encode_to_vec().into();
    let (word, _) =
        put(std::slice::from_ref(&link.api), WitnessRequest { question, validator: None }).await?;
    if word.generation[..] != link.chain.generation().0.0 {
        is_proving();
    }
    let followed = link.require_generation_of(&word).await;
    let place = (decode(&word.generation)?, EpochNumber(word.epoch));
    followed.and(rivals.examine_epoch(link, place, all, is_proving).await.or_else(unless_silent))
}

/// An address whose chain does not pass through the checkpoint has replied all the same.
fn unless_silent<T: Default>(setback: Setback) -> Result<T, Setback> {
    if matches!(setback, Setback::Unreachable { .. }) { Err(setback) } else { Ok(T::default()) }
}
