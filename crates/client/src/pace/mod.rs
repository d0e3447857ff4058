//! Keeps a client's reads of balances and statuses from queueing in front of its payments' answers.
//!
//! 1. One rate covers all their attempts, at whichever validator. An item with a proof counts far more than one without.
//! 2. An [echo] shows how long answers wait on this client's line and for its processor. While they wait, the rate falls below
//!    what was sent. Otherwise it grows, but only to twice what is sent.
//! 3. New requests take turns. One that has waited long is refused only while newer ones ask for over half the rate. So a
//!    single burst is served whole, such as the reads that an outage has held back.
//! 4. Further attempts go before new requests.
//! 5. The rate also halves again and again while payments are [held up](payments).

mod echo;
mod payments;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_types::ValidatorId;
use tokio::time::{Instant, sleep};

pub(crate) use self::payments::Payments;
use crate::{Client, Error};

/// Rates and costs are in proved items, and one without a proof counts as this much.
const WORD_COST: f64 = 1.0 / 16.0;
/// A request has a certificate and a proof of freshness besides.
const ITEMS_PER_REQUEST: usize = 3;
/// Separate clients divide it, and it takes about 10 Mbit/s. Echoes are also late when validators restart, and that must not hold
/// back a client that reads little.
const RATE_MIN: f64 = 1_000.0;
/// A client that has sent little may send at this rate.
const RATE_FIRST: f64 = 2_000.0;
const BURST: Duration = Duration::from_millis(20);
/// Rule 4.
const OVERDRAFT: Duration = Duration::from_millis(50);
/// What was sent is averaged over about this time.
const USAGE_SPAN: Duration = Duration::from_millis(250);
/// Growth starts slowly after a late echo, since the limit is near then. After this time, the rate doubles in a quarter of a second.
const CAUTION: Duration = Duration::from_secs(2);
const GROWTH_PER_SECOND_MAX: f64 = 3.0;
/// Fewer late echoes in a row are a passing burst, or a moment without a processor.
const LATE_ECHOES_MIN: u32 = 3;
/// A cut is meant to drain the queue within this time.
const DRAIN_TIME: Duration = Duration::from_millis(240);
/// Rule 3.
const WAIT_MAX: Duration = Duration::from_millis(500);
/// An echo is sent once so much has been spent since the last, so a client that reads little sends next to none.
const COST_PER_ECHO: f64 = 64.0;

/// What a request asks for.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    pub items: usize,
    /// It needs no proofs from a source that the caller [trusts](Client::takes_word_of).
    pub takes_word: bool,
}

impl Load {
    pub fn cost(self, is_trusted: bool) -> f64 {
        (self.items + ITEMS_PER_REQUEST) as f64 * if self.takes_word && is_trusted { WORD_COST } else { 1.0 }
    }
}

pub(crate) struct Pace {
    pub payments: Arc<Payments>,
    /// Fair, and held by the request that is next.
    turn: tokio::sync::Mutex<()>,
    state: Mutex<State>,
}

struct State {
    rate: f64,
    usage: f64,
    /// Negative after a request that has cost more than there was.
    credit: f64,
    updated_at: Instant,
    late_at: Option<Instant>,
    late_echoes: u32,
    hold_ups_seen: u64,
    /// A clone of [`Payments::readers`].
    readers: Option<Arc<()>>,
    sources: echo::Sources,
    /// What has been spent since the last echo. None while one is on its way.
    unechoed: Option<f64>,
    /// The cost of old requests that newer ones may displace: twice their own, less what the rate has allowed meanwhile.
    /// None unless the waits are long.
    surplus: Option<f64>,
}

impl Pace {
    pub fn new(payments: Arc<Payments>) -> Arc<Self> {
        let state = State {
            rate: RATE_FIRST,
            usage: 0.0,
            credit: RATE_FIRST * BURST.as_secs_f64(),
            updated_at: Instant::now(),
            late_at: None,
            late_echoes: 0,
            hold_ups_seen: payments.hold_ups(),
            readers: None,
            sources: echo::Sources::default(),
            unechoed: Some(0.0),
            surplus: None,
        };
        Arc::new(Self { payments, turn: tokio::sync::Mutex::default(), state: state.into() })
    }

    /// Rule 3. False if the request is refused.
    pub async fn await_turn(&self, cost: f64) -> bool {
        let came_at = Instant::now();
        self.state.lock().surplus.iter_mut().for_each(|surplus| *surplus += 2.0 * cost);
        let _turn = self.turn.lock().await;
        while !self.state.lock().displaces(cost, came_at.elapsed()) {
            match self.debt() {
                Duration::ZERO => return true,
                debt => sleep(debt.min(OVERDRAFT)).await,
            }
        }
        false
    }

    /// Rule 4.
    pub fn allows_another_attempt(&self) -> bool {
        self.debt() <= OVERDRAFT
    }

    fn debt(&self) -> Duration {
        let state = &mut *self.state.lock();
        state.update();
        Duration::from_secs_f64((-state.credit / state.rate).max(0.0))
    }

    /// Counts an attempt at `source`.
    pub fn charge(self: &Arc<Self>, client: &Client, source: ValidatorId, cost: f64) {
        let mut state = self.state.lock();
        state.update();
        state.readers.get_or_insert_with(|| self.payments.readers.clone());
        state.give_way(self.payments.hold_ups());
        state.sources.note(source, Instant::now());
        state.credit -= cost;
        state.usage += cost / USAGE_SPAN.as_secs_f64();
        state.unechoed.iter_mut().for_each(|spent| *spent += cost);
        if state.usage > state.rate_min() / 2.0
            && state.unechoed.take_if(|spent| *spent >= COST_PER_ECHO).is_some()
        {
            let (pace, delay) = (self.clone(), echo::send(client, state.sources.to_call(client)));
            self.payments.wants_echo.store(true, Relaxed);
            tokio::spawn(async move {
                delay.await.inspect(|delay| pace.state.lock().hear(*delay));
                sleep(echo::INTERVAL_MIN).await;
                pace.state.lock().unechoed = Some(0.0);
            });
        }
    }
}

impl State {
    fn update(&mut self) {
        let now = Instant::now();
        let time = now - std::mem::replace(&mut self.updated_at, now);
        let boldness = self.late_at.map_or(1.0, |at| (now - at).div_duration_f64(CAUTION).min(1.0));
        let grown = self.rate * (boldness * GROWTH_PER_SECOND_MAX * time.as_secs_f64()).exp();
        self.usage *= (-time.div_duration_f64(USAGE_SPAN)).exp();
        self.rate = grown.min(RATE_FIRST.max(2.0 * self.usage));
        let allowed = self.rate * time.as_secs_f64();
        self.credit = (self.credit + allowed).min(self.rate * BURST.as_secs_f64());
        self.surplus.iter_mut().for_each(|surplus| *surplus -= allowed);
    }

    /// Rule 2.
    fn hear(&mut self, delay: Duration) {
        self.update();
        self.late_echoes = if delay > echo::DELAY_TOLERATED { self.late_echoes + 1 } else { 0 };
        let is_recurring = self.late_at.is_some_and(|at| self.updated_at - at < CAUTION);
        if self.late_echoes == LATE_ECHOES_MIN || (is_recurring && delay >= echo::DELAY_MAX) {
            self.cut(1.0 - delay.div_duration_f64(DRAIN_TIME));
        }
    }

    /// Rule 5.
    fn give_way(&mut self, hold_ups: u64) {
        let is_due = self.late_at.is_none_or(|at| self.updated_at - at >= DRAIN_TIME);
        if std::mem::replace(&mut self.hold_ups_seen, hold_ups) != hold_ups && is_due {
            self.cut(0.5);
        }
    }

    fn rate_min(&self) -> f64 {
        RATE_MIN / self.readers.as_ref().map_or(1, |all| Arc::strong_count(all) - 1) as f64
    }

    fn cut(&mut self, share: f64) {
        self.rate = self.rate_min().max(self.rate.min(self.usage) * share);
        (self.late_at, self.late_echoes) = (Some(self.updated_at), 0);
    }

    /// Rule 3, for a request whose turn has come after this `wait`.
    fn displaces(&mut self, cost: f64, wait: Duration) -> bool {
        let surplus = self.surplus.unwrap_or_default();
        let is_displaced = wait > WAIT_MAX && surplus >= cost;
        self.surplus = (wait > WAIT_MAX / 2).then_some(if is_displaced { surplus - cost } else { surplus });
        is_displaced
    }
}

pub(crate) fn busy() -> Error {
    Error::Unavailable {
        detail: "busy: this client is asked to read more than its line or its processor can take".into(),
    }
}
