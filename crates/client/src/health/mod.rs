//! Which validators serve this client well, how long an answer normally takes, and how much extra
//! traffic the client may cause. The races for reads and for submissions each keep their own.

mod choice;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_types::ValidatorId;
use switchyard_types::limits::VALIDATORS_MAX;
use tokio::time::Instant;

pub(crate) use self::choice::Want;
use crate::distances::Distances;
use crate::members::Seats;

const PATIENCE_MIN: Duration = Duration::from_millis(250);
const PATIENCE_MAX: Duration = Duration::from_secs(3);
/// The normal wait is the mean of about this many recent ones.
const SAMPLES_MAX: u64 = 256;
/// After a stall, honest validators answer within about this time of each other.
pub(crate) const OVERTAKING_MARGIN: Duration = Duration::from_millis(100);
/// A suspect is probed this often at first, and half as often for each relapse.
const PROBE_INTERVAL_MIN: Duration = Duration::from_millis(250);
const RELAPSES_MAX: u32 = 6;
const TRIAL_INTERVAL: Duration = Duration::from_millis(100);
/// Relapses are forgotten after this long without one.
const RELAPSE_MEMORY: Duration = Duration::from_secs(60);

/// Second copies of requests that are merely slow. Each one costs the network as much as a new request.
const HEDGES: Allowance = Allowance { burst: 500.0, per_second: 200.0, per_answer: 0.05 };
/// Requests sent again after a `busy`, or to a suspect for want of anyone else.
const RETRIES: Allowance = Allowance { burst: 5000.0, per_second: 1000.0, per_answer: 2.0 };
/// A request this old may borrow a second's allowance, and none may borrow more.
const SENIORITY_MAX: Duration = Duration::from_secs(16);

/// Once a second's allowance has been spent without any answer, time brings only this share of it. Copies do not help a
/// network that answers nothing, and the first answer ends that.
const UNANSWERED_SHARE: f64 = 0.05;

pub(crate) struct Health {
    seats: Seats,
    began: Instant,
    /// By number, those of observers and of later members too.
    healths: Vec<ValidatorHealth>,
    pub distances: Arc<Distances>,
    answers: AtomicU64,
    normal_wait_ns: AtomicU64,
    /// When a validator last fell silent, by [`Health::clock_ns`].
    silence_ns: AtomicU64,
    hedges: Mutex<Bucket>,
    retries: Mutex<Bucket>,
}

#[derive(Default)]
struct ValidatorHealth {
    suspected: AtomicBool,
    /// Its recent waits; zero until it has answered.
    wait_ns: AtomicU64,
    /// When it was first asked after its last answer, by [`Health::clock_ns`]; zero if it has not been.
    asked_ns: AtomicU64,
    /// When it last answered or stood in, by the same clock.
    heard_ns: AtomicU64,
    /// When the newest request that it has answered was sent, by the same clock.
    reached_ns: AtomicU64,
    /// When it last answered after the patience, and when it was last compared with another for that, by the same clock.
    overdue_ns: AtomicU64,
    tried_ns: AtomicU64,
    suspicion: Mutex<Option<Suspicion>>,
}

struct Suspicion {
    since: Instant,
    relapses: u32,
    probed_at: Instant,
    /// How many probes in a row it has answered promptly.
    probes_passed: u32,
}

impl Health {
    pub fn new(seats: Seats, distances: Arc<Distances>, assumed_wait: Duration) -> Self {
        Self {
            seats,
            distances,
            began: Instant::now(),
            healths: (0..VALIDATORS_MAX).map(|_| ValidatorHealth::default()).collect(),
            answers: AtomicU64::new(0),
            normal_wait_ns: AtomicU64::new(assumed_wait.as_nanos() as u64),
            silence_ns: AtomicU64::new(0),
            hedges: Mutex::new(Bucket::new(HEDGES)),
            retries: Mutex::new(Bucket::new(RETRIES)),
        }
    }

    /// How long to wait for one validator before asking another too.
    pub fn patience(&self) -> Duration {
        (2 * Duration::from_nanos(self.normal_wait_ns.load(Relaxed))).clamp(PATIENCE_MIN, PATIENCE_MAX)
    }

    /// Never zero.
    fn clock_ns(&self, now: Instant) -> u64 {
        (now - self.began).as_nanos() as u64 + 1
    }

    pub fn record_request(&self, validator: ValidatorId, now: Instant) {
        let asked_ns = &self.healths[validator.index()].asked_ns;
        if asked_ns.load(Relaxed) == 0 {
            asked_ns.store(self.clock_ns(now), Relaxed);
        }
    }

    /// Two threads may lose each other's sample, which an average can bear.
    pub fn record_answer(&self, validator: ValidatorId, wait: Duration) {
        if wait > self.patience() {
            self.healths[validator.index()].overdue_ns.store(self.clock_ns(Instant::now()), Relaxed);
        }
        let samples = SAMPLES_MAX.min(self.answers.fetch_add(1, Relaxed) + 1);
        let sample = wait.min(2 * self.patience()).as_nanos() as u64;
        self.normal_wait_ns
            .store((self.normal_wait_ns.load(Relaxed) * (samples - 1) + sample) / samples, Relaxed);
        self.healths[validator.index()].asked_ns.store(0, Relaxed);
        self.record_sign_of_life(validator);
        let sent_ns = self.clock_ns(Instant::now()).saturating_sub(wait.as_nanos() as u64);
        self.healths[validator.index()].reached_ns.fetch_max(sent_ns, Relaxed);
        self.record_wait(validator, sample);
    }

    /// It has kept a request for this `wait`, and then had no room for it.
    pub fn record_rebuff(&self, validator: ValidatorId, wait: Duration) {
        self.record_wait(validator, (wait + self.patience()).as_nanos() as u64);
    }

    fn record_wait(&self, validator: ValidatorId, sample: u64) {
        let its = &self.healths[validator.index()].wait_ns;
        let before = Some(its.load(Relaxed)).filter(|&wait| wait > 0).unwrap_or(sample);
        its.store(((before * 7 + sample) / 8).max(1), Relaxed);
    }

    /// A refusal that so many `witnesses` have signed is a useful answer too, and each of them may have taken a retry. After
    /// a recovery, nothing else comes until all that was signed before it has been refused.
    pub fn record_refusal(&self, witnesses: usize) {
        let mut retries = self.retries.lock();
        retries.tokens += RETRIES.per_answer * witnesses as f64;
        retries.unanswered = 0.0;
    }

    fn record_sign_of_life(&self, validator: ValidatorId) {
        self.healths[validator.index()].heard_ns.store(self.clock_ns(Instant::now()), Relaxed);
    }

    /// `silent` had stopped by the time `silent_by`, and the `living` have been heard just now.
    pub fn replace(&self, silent: ValidatorId, silent_by: Instant, living: &[ValidatorId]) {
        for &validator in living {
            // They are suspects only if all others are.
            self.pardon(validator);
            self.record_sign_of_life(validator);
        }
        self.silence_ns.fetch_max(self.clock_ns(silent_by), Relaxed);
        self.suspect(silent);
    }

    pub fn is_suspected(&self, validator: ValidatorId) -> bool {
        self.healths[validator.index()].suspected.load(Relaxed)
    }

    pub fn suspect(&self, validator: ValidatorId) {
        let (health, now) = (&self.healths[validator.index()], Instant::now());
        let mut suspicion = health.suspicion.lock();
        if !health.suspected.swap(true, Relaxed) {
            let recent = suspicion.as_ref().filter(|last| now - last.since < RELAPSE_MEMORY);
            let relapses = recent.map_or(0, |last| RELAPSES_MAX.min(last.relapses + 1));
            *suspicion = Some(Suspicion { since: now, relapses, probed_at: now, probes_passed: 0 });
            drop(suspicion);
            self.forget_old_suspicions(now);
        }
    }

    pub fn pardon(&self, validator: ValidatorId) {
        self.healths[validator.index()].suspected.store(false, Relaxed);
    }

    /// Whether it is time to send this suspect a copy of a request, to see if it has recovered. An eager client
    /// overlooks its relapses.
    pub fn take_probe(&self, validator: ValidatorId, now: Instant, is_eager: bool) -> bool {
        let mut suspicion = self.healths[validator.index()].suspicion.lock();
        let interval = |relapses: u32| PROBE_INTERVAL_MIN * if is_eager { 1 } else { 1 << relapses };
        let due = suspicion.as_mut().filter(|s| now - s.probed_at >= interval(s.relapses));
        due.map(|suspicion| suspicion.probed_at = now).is_some()
    }

    /// Takes the result of a probe. It takes so many prompt answers in a row to clear the suspect.
    pub fn record_probe(&self, validator: ValidatorId, is_prompt: bool, needed: u32) {
        if let Some(suspicion) = &mut *self.healths[validator.index()].suspicion.lock() {
            suspicion.probes_passed = if is_prompt { suspicion.probes_passed + 1 } else { 0 };
            if suspicion.probes_passed >= needed {
                self.pardon(validator);
            }
        }
    }

    pub fn has_hedge(&self, now: Instant) -> bool {
        self.hedges.lock().allows(now, now, self.answers.load(Relaxed))
    }

    /// For a copy that counts as so many.
    pub fn take_hedge(&self, now: Instant, weight: f64) -> bool {
        let hedges = &mut *self.hedges.lock();
        let granted = hedges.allows(now, now, self.answers.load(Relaxed));
        hedges.tokens -= f64::from(granted) * weight;
        granted
    }

    /// Whether `validator` has lately outlasted the patience, and it is time to see if another would do better.
    pub fn take_trial(&self, validator: ValidatorId, now: Instant) -> bool {
        let ValidatorHealth { overdue_ns, tried_ns, .. } = &self.healths[validator.index()];
        let (now_ns, interval_ns) = (self.clock_ns(now), TRIAL_INTERVAL.as_nanos() as u64);
        let is_recent = |time_ns: &AtomicU64| time_ns.load(Relaxed) > now_ns.saturating_sub(interval_ns);
        let is_due = is_recent(overdue_ns) && !is_recent(tried_ns);
        if is_due {
            tried_ns.store(now_ns, Relaxed);
        }
        is_due
    }

    /// For a request that `began` then.
    pub fn take_retry(&self, now: Instant, began: Instant) -> bool {
        self.retries.lock().take(now, began, self.answers.load(Relaxed))
    }
}

/// Grows with useful answers, so extra traffic stays a fixed share of what the network achieves.
#[derive(Clone, Copy)]
struct Allowance {
    burst: f64,
    per_second: f64,
    per_answer: f64,
}

struct Bucket {
    allowance: Allowance,
    tokens: f64,
    filled_at: Instant,
    answers: u64,
    /// The tokens that time has brought since the last answer.
    unanswered: f64,
}

impl Bucket {
    fn new(allowance: Allowance) -> Self {
        Self { allowance, tokens: allowance.burst, filled_at: Instant::now(), answers: 0, unanswered: 0.0 }
    }

    fn take(&mut self, now: Instant, began: Instant, answers: u64) -> bool {
        let granted = self.allows(now, began, answers);
        self.tokens -= f64::from(granted);
        granted
    }

    /// A request may borrow by its age. Young ones, which ask far more often, then find the bucket empty, and
    /// the oldest go first. The debt outlasts the borrower, so it must be soon repaid.
    fn allows(&mut self, now: Instant, began: Instant, answers: u64) -> bool {
        let Allowance { burst, per_second, per_answer } = self.allowance;
        let new_answers = answers.saturating_sub(self.answers) as f64;
        if new_answers > 0.0 {
            self.unanswered = 0.0;
        }
        let by_time = (now - self.filled_at).as_secs_f64() * per_second;
        let earned = by_time.min((per_second - self.unanswered).max(0.0)).max(by_time * UNANSWERED_SHARE);
        (self.filled_at, self.answers) = (now.max(self.filled_at), answers.max(self.answers));
        self.unanswered += earned.min(burst - self.tokens);
        let per_second =
            if self.unanswered < per_second { per_second } else { per_second * UNANSWERED_SHARE };
        self.tokens = (self.tokens + earned + new_answers * per_answer).max(-per_second).min(burst);
        let seniority = (now - began).div_duration_f64(SENIORITY_MAX).min(1.0);
        self.tokens + seniority * per_second >= 1.0
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::Committee;
    use switchyard_types::ValidatorSet;

    use super::*;

    fn among_four(assumed_wait: Duration) -> Health {
        Health::new(Committee::new(4).into(), Distances::new(), assumed_wait)
    }

    #[test]
    fn young_requests_cannot_use_up_an_old_ones_retries() {
        let (health, began) = (among_four(PATIENCE_MIN), Instant::now());
        let now = began + Duration::from_secs(2);
        let granted = |began| (0..100_000).filter(|_| health.take_retry(now, began)).count() as f64;
        assert_eq!(granted(now), RETRIES.burst);
        assert_eq!(granted(began), RETRIES.per_second / 8.0);
        assert_eq!(granted(began + Duration::from_secs(1)), 0.0);
    }

    #[test]
    fn old_requests_that_have_given_up_hold_back_the_rest_for_a_second_at_most() {
        let (health, began) = (among_four(PATIENCE_MIN), Instant::now());
        let now = began + Duration::from_secs(30);
        while health.take_retry(now, began) {}
        assert!(health.take_retry(now + Duration::from_secs(1), now));
    }

    #[test]
    fn a_refusal_that_stands_brings_retries_as_a_receipt_does() {
        let (health, now) = (among_four(Duration::ZERO), Instant::now());
        let granted = || (0..).take_while(|_| health.take_retry(now, now)).count();
        assert_eq!([granted(), granted()], [RETRIES.burst as usize, 0]);
        health.record_refusal(2);
        assert_eq!(granted(), 4);
    }

    #[test]
    fn time_alone_brings_few_retries_until_an_answer_comes() {
        let (health, began) = (among_four(PATIENCE_MIN), Instant::now());
        let granted = |tenths: std::ops::Range<u32>| -> usize {
            let at = |now| (0..).take_while(|_| health.take_retry(now, now)).count();
            tenths.map(|tenth| at(began + Duration::from_millis(100) * tenth)).sum()
        };
        assert!((6_000..7_500).contains(&granted(0..300)));
        health.record_answer(ValidatorId(0), PATIENCE_MIN);
        assert!(granted(300..310) >= 999);
    }

    #[test]
    fn requests_that_look_for_room_go_to_every_sound_validator() {
        let (committee, nobody) = (Committee::new(4), ValidatorSet::default());
        let health = among_four(PATIENCE_MIN);
        committee
            .validators()
            .for_each(|its| health.record_answer(its, Duration::from_millis(50) * (1 << its.0)));
        health.suspect(ValidatorId(2));
        let picked = |want| -> ValidatorSet {
            (0..200).filter_map(|_| health.pick(&nobody, want, Instant::now())).collect()
        };
        assert_eq!([Want::Speed, Want::Room].map(|want| picked(want).len()), [1, 3]);
    }

    #[test]
    fn a_slow_validator_that_answers_stands_in_before_a_quick_one_that_has_gone_quiet() {
        let (health, now) = (among_four(PATIENCE_MIN), Instant::now());
        let (quick, slow) = (ValidatorId(0), ValidatorId(1));
        health.record_answer(quick, Duration::from_millis(200));
        [quick, slow].into_iter().for_each(|validator| health.record_request(validator, now));
        health.record_answer(slow, Duration::from_millis(400));
        let (nobody, later) = (ValidatorSet::default(), now + health.patience());
        assert_eq!(health.pick(&nobody, Want::Speed, now), Some(quick));
        assert_eq!(health.pick(&nobody, Want::Speed, later), Some(slow));
        health.record_answer(quick, Duration::from_millis(200));
        assert_eq!(health.pick(&nobody, Want::Speed, later), Some(quick));
    }
}
