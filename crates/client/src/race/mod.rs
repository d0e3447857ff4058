//! Puts one request to as many validators as it takes, and to no more. That is a read, a part of a file, or a submission whose
//! answer only witnesses can bear out. All other submissions go through the [dispatcher](switchyard_dispatch).
//!
//! 1. The first attempt goes to the preferred validator, unless that is a suspect. Its requests then spread over the near
//!    validators, since a failover validator must prove its answers.
//! 2. A validator that is down, silent, behind or lying becomes a suspect, and another is asked at once.
//! 3. After `busy`, and before turning to a suspect, the request pauses and needs a retry token. The
//!    oldest requests get those first. It then chooses among the sound validators by chance.
//! 4. An attempt that outlasts the client's patience is joined by another. That needs a hedge token,
//!    unless it waits on suspects only: an overloaded network is slow everywhere, and must get no copies.
//! 5. A validator that a later attempt overtakes by a clear margin becomes a suspect.
//! 6. A suspect gets an occasional copy that nobody waits for. Prompt answers clear it.
//! 7. A refusal stands only when more validators sign it than can lie, in a canonical generation. A receipt outranks `used`, so
//!    that stands only once the others have been asked too. `pruned` stands only once all have answered.
//! 8. An attempt whose bytes are [still arriving](crate::connection) is not overdue if it is a bulk one, and outlasts the
//!    timeout unless it is a single payment, or [no quorum is live](crate::overtime). A short message is
//!    cheap to ask for again, so a liar cannot delay it.
//! 9. If reads of balances and statuses are [heavy](many), a validator that has been overdue must now and then race another from
//!    the start, so one that lags is left by rule 5. They return as soon as it is well. Those that it
//!    holds when it becomes a suspect are overdue even while its bytes trickle in.
//! 10. Validators that are up but [out of touch](stall) with each other are asked again for a while.

mod attempt;
mod last_call;
mod many;
mod observers;
mod stall;
mod tally;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use switchyard_api::Cause;
use switchyard_types::{ValidatorId, ValidatorSet};
use tokio::time::{Instant, sleep, sleep_until};

use self::attempt::{Attempt, Attempts, run_unwatched};
pub(crate) use self::many::Load;
use self::stall::Stall;
use self::tally::rests_on_chain;
pub(crate) use self::tally::{Tally, is_final, is_for_now};
use crate::absent::Dispensable;
use crate::connection::{self, Copies, TRICKLE_MAX};
use crate::health::{Health, OVERTAKING_MARGIN, Want};
use crate::overtime::{REVIEW_INTERVAL, first_review};
use crate::setback::Setback;
use crate::{Client, Error};

const PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_secs(1);
const STALL_PAUSE: Duration = Duration::from_millis(200);
/// Only an attempt that has started earlier can be overtaken.
const TRIAL_HEAD_START: Duration = Duration::from_nanos(1);
const HEDGE_RECHECK_MIN: Duration = Duration::from_millis(25);
/// A validator that is rid of its load soon answers one probe. Light reads return after the first even so.
const PROBES_FOR_LOAD: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Ends once every validator has had its say, but for rule 10.
    Read,
    /// Goes round the validators until the timeout.
    Submit,
}

#[derive(Clone, Copy)]
pub(crate) struct Plan {
    pub kind: Kind,
    pub prefer: Option<ValidatorId>,
    /// How many validators to ask from the start.
    pub width: usize,
}

pub(crate) enum Verdict<T> {
    Done(T),
    /// It takes answers from at least this many more validators.
    Needs(usize),
}

impl Client {
    /// `ask` starts an attempt at a validator, and `judge` sees each good answer. After news of a recovery or of other members or keys, all may be asked
    /// again, so each round has a new copy of `judge`, which would otherwise count one validator's word twice.
    pub(crate) fn race<T: Send + 'static, U, F>(
        &self,
        plan: Plan,
        ask: impl FnMut(ValidatorId) -> F,
        judge: impl FnMut(T) -> Verdict<U> + Clone,
    ) -> impl Future<Output = Result<U, Error>>
    where
        F: Future<Output = Result<T, Setback>> + Send + 'static,
    {
        self.race_with(plan, None, ask, judge)
    }

    async fn race_with<T: Send + 'static, U, F>(
        &self,
        plan: Plan,
        load: Option<Load>,
        mut ask: impl FnMut(ValidatorId) -> F,
        judge: impl FnMut(T) -> Verdict<U> + Clone,
    ) -> Result<U, Error>
    where
        F: Future<Output = Result<T, Setback>> + Send + 'static,
    {
        let (mut has_raced, deadline) = (false, Instant::now() + self.timeout);
        loop {
            let (has_sent, members) = (std::mem::replace(&mut has_raced, true), self.committee());
            let (asking, race) = (self.asking(), pin!(self.run_race(plan, load, &mut ask, judge.clone())));
            let result = match plan.kind {
                Kind::Read => self.beside_look(race).await,
                Kind::Submit => race.await.map_err(|error| error.after_sending(has_sent)),
            };
            if self.outwaits_stalls
                && matches!(result, Err(Error::Behind { .. }))
                && Instant::now() + 2 * STALL_PAUSE < deadline
            {
                sleep(STALL_PAUSE).await;
                continue;
            }
            // Witnesses count only if they have a seat in the newest epoch. A receipt proves itself.
            let may_rest_on_witnesses =
                plan.kind == Kind::Read || matches!(result, Err(Error::Refused { .. }));
            if may_rest_on_witnesses
                && self.only.is_none()
                && (self.committee() != members || self.has_lapsed_words(asking))
            {
                continue;
            }
            let refusal = match result {
                Err(refusal @ Error::Refused { cause, .. }) if rests_on_chain(cause) => refusal,
                result => return result,
            };
            match (self.words_stand(asking).await, plan.kind) {
                (Ok(true), _) if self.committee() == members => return Err(refusal),
                (Ok(_), _) => {}
                (Err(error), Kind::Read) => return Err(error),
                (Err(error), Kind::Submit) => {
                    return Err(Error::Unknown { last: None, detail: error.to_string() });
                }
            }
        }
    }

    /// The same, but a refusal may be one of a chain that a recovery has given up.
    pub(crate) async fn run_race<T: Send + 'static, U, F>(
        &self,
        plan: Plan,
        load: Option<Load>,
        ask: impl FnMut(ValidatorId) -> F,
        mut judge: impl FnMut(T) -> Verdict<U>,
    ) -> Result<U, Error>
    where
        F: Future<Output = Result<T, Setback>> + Send + 'static,
    {
        let mut race = Race::new(self, &plan, load, ask);
        let mut deadline = race.began + self.timeout;
        race.start(&plan);
        loop {
            let wake_at = race.wake_at(deadline);
            tokio::select! {
                biased;
                (attempt, answer) = race.running.next() => match answer {
                    Ok(answer) => {
                        attempt.credit(race.health);
                        match judge(answer) {
                            Verdict::Done(result) => return Ok(race.won_by(attempt, result)),
                            Verdict::Needs(more) => {
                                race.tally.record_answer(attempt.validator);
                                race.needed = more;
                                race.widen(more);
                            }
                        }
                    }
                    Err(setback) => {
                        if let Err(refusal) = race.absorb(attempt, setback) {
                            race.health.record_refusal(self.witnesses());
                            return race.last_call(refusal, deadline, judge).await;
                        }
                    }
                },
                () = sleep_until(wake_at) => {
                    let now = Instant::now();
                    race.allow_for_stall(wake_at, now);
                    if now >= deadline {
                        deadline = race.arriving_until();
                    }
                    if now >= deadline || !race.on_timer(now) {
                        break;
                    }
                }
            }
            if race.kind == Kind::Read
                && !race.plan_round()
                && race.running.is_empty()
                && race.pick().is_none()
            {
                break;
            }
        }
        let waits = race.running.iter().map(|attempt| attempt.started.elapsed());
        race.tally.was_arriving = race.kind == Kind::Read
            && waits.chain([race.longest_attempt]).any(|wait| wait >= connection::PAUSE_MIN)
            && self.shared.bulk_links.made().any(|link| link.connection.heard_since(race.began).is_some());
        Err(race.tally.give_up(race.kind, race.running.validators().next()))
    }
}

struct Race<'a, T, A> {
    client: &'a Client,
    kind: Kind,
    health: &'a Arc<Health>,
    ask: A,
    began: Instant,
    running: Attempts<T>,
    /// Empty unless it reads a long answer.
    copies: Copies,
    /// In this round of the validators.
    asked: ValidatorSet,
    preferred: ValidatorId,
    want: Want,
    /// The validator that would be asked first, for as long as [observers] are asked in its place.
    spared: Option<ValidatorId>,
    /// The observers that have said `busy` in this round of them.
    rebuffed: ValidatorSet,
    /// Among those that have failed. If all fail at once, the line is not to blame.
    longest_attempt: Duration,
    /// How many more good answers it takes, at least.
    needed: usize,
    /// Attempts that are wanted and have not started.
    owed: usize,
    pauses: u32,
    retry_at: Option<Instant>,
    hedges: u32,
    hedge_at: Instant,
    /// When to ask for the proof that allows overtime, which must come before the timeout ends.
    review_at: Option<Instant>,
    has_stalled: bool,
    /// Rule 10.
    stall: Option<Stall>,
    tally: Tally,
    /// Rule 9.
    load: Option<Load>,
}

impl<'a, T: Send + 'static, A, F> Race<'a, T, A>
where
    A: FnMut(ValidatorId) -> F,
    F: Future<Output = Result<T, Setback>> + Send + 'static,
{
    fn new(client: &'a Client, plan: &Plan, load: Option<Load>, ask: A) -> Self {
        let (kind, began) = (plan.kind, Instant::now());
        Self {
            client,
            kind,
            health: client.health(kind),
            ask,
            began,
            running: Attempts::default(),
            copies: Copies::default(),
            asked: ValidatorSet::default(),
            preferred: client.only.or(plan.prefer).or(client.first).unwrap_or(client.shared.home),
            want: Want::Speed,
            spared: None,
            rebuffed: ValidatorSet::default(),
            longest_attempt: Duration::ZERO,
            needed: plan.width,
            owed: 0,
            pauses: 0,
            retry_at: None,
            hedges: 0,
            hedge_at: began,
            review_at: (kind == Kind::Read || client.is_bulk).then(|| began + first_review(client.timeout)),
            has_stalled: false,
            stall: None,
            tally: Tally::new(client),
            load,
        }
    }

    /// Rules 1 and 6.
    fn start(&mut self, plan: &Plan) {
        let preferred = self.preferred;
        let may_observe = self.kind == Kind::Read && plan.width == 1 && self.client.only.is_none();
        let observer = self.client.observers_for(preferred).next().filter(|_| may_observe);
        self.spared = observer.map(|_| preferred);
        self.tally.unheard_observers = self.client.observers().filter(|_| may_observe).collect();
        let preferred = observer.or(self.client.only).unwrap_or_else(|| self.client.seated(preferred));
        let first = if self.health.is_suspected(preferred) { self.pick() } else { None }.unwrap_or(preferred);
        let now = Instant::now();
        self.launch(first, now);
        let is_eager = self.is_heavy() && self.load.is_some_and(|load| load.takes_word);
        if first != preferred && self.health.take_probe(preferred, now, is_eager) {
            self.probe(preferred);
        }
        if self.is_heavy() && observer.is_none() && self.health.take_trial(first, now) {
            self.pick()
                .filter(|rival| !self.health.is_suspected(*rival))
                .inspect(|rival| self.launch(*rival, now + TRIAL_HEAD_START));
        }
        self.widen(plan.width);
        if self.client.only.is_none() && observer.is_none() && plan.width == 1 {
            self.health.distances.count_request(now, &self.client.shared.links);
        }
    }

    /// Rule 6.
    fn probe(&mut self, suspect: ValidatorId) {
        let (health, patience, is_read) =
            (self.health.clone(), self.health.patience(), self.kind == Kind::Read);
        let needed = if is_read && !self.is_heavy() { 1 } else { PROBES_FOR_LOAD };
        let end = move |wait: Option<_>| health.record_probe(suspect, wait.is_some(), needed);
        run_unwatched((self.ask)(suspect), patience, end);
        self.tally.sent = true;
    }

    fn pick(&self) -> Option<ValidatorId> {
        match self.client.only {
            Some(only) => Some(only).filter(|only| !self.asked.contains(*only)),
            None => self.observer_or(|| self.health.pick(&self.asked, self.want, Instant::now())),
        }
    }

    /// Like `pick`, but a submission starts another round when all have been asked. While only suspects are
    /// left, it takes turns between them, who may have recovered, and the others, who may have room by now.
    fn pick_again(&mut self) -> Option<ValidatorId> {
        let suspects_turn = self.pauses % 2 == 1;
        let spent = self.pick().is_none_or(|next| self.health.is_suspected(next) && !suspects_turn);
        if self.kind == Kind::Submit && spent {
            self.asked = self.running.validators().chain(self.tally.refusers()).collect();
        }
        self.pick()
    }

    fn launch(&mut self, validator: ValidatorId, now: Instant) {
        self.asked.insert(validator);
        self.note_turn(validator);
        self.health.record_request(validator, now);
        self.owed = self.owed.saturating_sub(1);
        self.hedge_at = now + self.health.patience() * (1 << self.hedges.saturating_sub(2).min(3));
        let attempt = Attempt { validator, started: now, at_suspect: self.health.is_suspected(validator) };
        if self.client.is_bulk && self.kind == Kind::Read {
            self.copies.add(&self.client.link(validator).connection);
        }
        self.running.push(attempt, (self.ask)(validator));
    }

    /// Has at least `attempts` running, or owed if only suspects are left.
    fn widen(&mut self, attempts: usize) {
        self.owed = self.owed.max(attempts.saturating_sub(self.running.len()));
        while self.owed > 0 {
            match self.pick().filter(|next| self.kind == Kind::Read || !self.health.is_suspected(*next)) {
                Some(next) => self.launch(next, Instant::now()),
                None => return self.pause(),
            }
        }
    }

    /// The first pause is short, since another validator may well have room.
    fn pause(&mut self) {
        if self.retry_at.is_none() {
            let longest = PAUSE_MAX.min(PAUSE_MIN * (1 << self.pauses.min(10)));
            self.retry_at = Some(Instant::now() + longest.mul_f64(rand::random_range(0.5..1.0)));
            self.pauses += 1;
        }
    }

    /// Rules 2, 3 and 7.
    fn absorb(&mut self, Attempt { validator, started, .. }: Attempt, setback: Setback) -> Result<(), Error> {
        self.longest_attempt = self.longest_attempt.max(started.elapsed());
        if self.client.is_observer(validator) && setback.calls_for_validators() {
            self.tally.unheard_observers.remove(validator);
            self.turn_to_validators();
            return Ok(());
        }
        let cause = setback.cause();
        let witnesses_wanted = self.tally.record(self.kind, validator, setback)?;
        self.owed += 1;
        match (cause, self.kind) {
            (
                Some(Cause::Busy | Cause::Full | Cause::Early | Cause::OutOfOrder | Cause::HistoryUnknown),
                kind,
            ) => {
                if kind == Kind::Read {
                    self.asked.remove(validator);
                }
                if self.client.is_observer(validator) {
                    self.rebuffed.insert(validator);
                }
                self.health.record_rebuff(validator, started.elapsed());
                self.want = Want::Room;
                self.pause();
            }
            // The height asked for may be at fault, and all may say the same: get through them quickly.
            (Some(Cause::Behind | Cause::Pruned), Kind::Read) => {
                match self.asked.len() == 1 || self.health.take_retry(Instant::now(), self.began) {
                    true => self.widen(self.running.len() + 2),
                    false => self.pause(),
                }
            }
            _ if witnesses_wanted > 0 => self.widen(witnesses_wanted),
            _ => {
                self.health.suspect(validator);
                self.widen(0);
            }
        }
        Ok(())
    }

    /// In a stall there may be very many requests, so one with nothing running must not wake for a hedge.
    fn wake_at(&self, deadline: Instant) -> Instant {
        let hedge_at = Some(self.hedge_at).filter(|_| !self.running.is_empty());
        [self.retry_at, self.review_at, hedge_at, self.round_at()]
            .into_iter()
            .flatten()
            .fold(deadline, Instant::min)
    }

    /// A timer that was `due` long ago shows that this process has not run, so the answers may lie unread.
    fn allow_for_stall(&mut self, due: Instant, now: Instant) {
        if now - due > OVERTAKING_MARGIN && !std::mem::replace(&mut self.has_stalled, true) {
            self.hedge_at = now + self.health.patience().min(now - due);
        }
    }

    /// Whether to go on.
    fn on_timer(&mut self, now: Instant) -> bool {
        self.begin_round_if_due(now);
        if self.retry_at.take_if(|retry_at| *retry_at <= now).is_some() {
            self.retry(now);
        }
        if self.review_at.is_none_or(|review_at| review_at <= now)
            && now >= self.began + first_review(self.client.timeout)
        {
            self.review_at = (self.arriving_until() > now).then(|| now + REVIEW_INTERVAL);
        }
        if self.hedge_at <= now {
            if self.kind == Kind::Read && self.pick().is_none() && self.only_the_silent_remain(now) {
                return false;
            }
            self.hedge(now);
        }
        true
    }

    fn waits_on_suspects(&self) -> bool {
        self.running.validators().all(|validator| self.health.is_suspected(validator))
    }

    /// Rule 8. It takes an attempt that started within the timeout, or they could take turns for ever.
    fn arriving_until(&self) -> Instant {
        let may_wait = (self.kind == Kind::Read || self.client.is_bulk) && !self.tally.is_too_early();
        let in_time = |attempt: &Attempt| may_wait && attempt.started < self.began + self.client.timeout;
        let excuses =
            self.running.iter().filter(in_time).map(|one| self.excuse(one, self.client.transfer_max()));
        let together =
            self.running.iter().any(|attempt| in_time(&attempt)).then(|| self.copies.excuse(self.began));
        match excuses.chain(together).max().filter(|until| *until > Instant::now()) {
            Some(until) if self.tally.may_wait_on_liars() => until.min(self.began + self.client.timeout),
            Some(until) => until.min(self.client.overtime_until(self.began)),
            None => self.began,
        }
    }

    fn excuse(&self, attempt: Attempt, longest: Duration) -> Instant {
        self.client.link(attempt.validator).connection.excuse(attempt.started, longest)
    }

    fn only_the_silent_remain(&self, now: Instant) -> bool {
        self.client.only.is_none()
            && self.round_at().is_none()
            && self.tally.has_heard_honest_one()
            && match self.tally.has_heard_pruned() {
                true => match self.client.dispensable {
                    Dispensable::None => false,
                    Dispensable::SilentObservers => {
                        self.running.iter().all(|attempt| self.is_at_silent_observer(attempt, now))
                    }
                    Dispensable::Silent => self.running.iter().all(|attempt| self.is_silent(attempt, now)),
                    Dispensable::FaultyValidators => self.tally.possible_holder().is_none(),
                },
                false => self.running.len() <= self.client.committee().liars_max(),
            }
            && self.arriving_until() <= now
    }

    /// Rule 3.
    fn retry(&mut self, now: Instant) {
        while self.owed > 0 {
            let may_retry = self.health.take_retry(now, self.began);
            match may_retry.then(|| self.pick_again()).flatten() {
                Some(next) => self.launch(next, now),
                None => return self.pause(),
            }
        }
    }

    /// Rule 4. Each overdue attempt gets one companion, so a run of frozen validators is soon passed.
    fn hedge(&mut self, now: Instant) {
        self.hedge_at = now + HEDGE_RECHECK_MIN.max((now - self.began) / 8);
        let on_suspects = self.waits_on_suspects();
        // Tens of thousands may be overdue at once, so those that get no copy must cost little.
        if !on_suspects && !self.health.has_hedge(now) {
            return;
        }
        // A liar must leave the next validator time to answer.
        let longest = TRICKLE_MAX.min(self.client.timeout / 2);
        let is_arriving = |attempt: &Attempt| {
            self.client.is_bulk && !self.is_left_behind(attempt) && self.excuse(*attempt, longest) > now
        };
        let (running, arriving) = (self.running.len(), self.running.iter().filter(is_arriving).count());
        let overdue = if arriving >= self.needed { 0 } else { running - arriving };
        for _ in 0..overdue {
            let Some(next) = self.pick_again() else { break };
            let is_free = on_suspects && !self.health.is_suspected(next);
            if !(is_free || self.health.take_hedge(now, self.hedge_weight())) {
                break;
            }
            self.launch(next, now);
        }
        self.hedges += u32::from(self.running.len() > running);
    }

    /// Rule 5, and rule 2 for refusals that the answer has shown to be the refuser's fault.
    fn won_by<U>(self, winner: Attempt, result: U) -> U {
        self.tally
            .refusers()
            .chain(
                self.tally
                    .laggards()
                    .chain(self.tally.busy_observers())
                    .filter(|one| *one != winner.validator),
            )
            .for_each(|validator| self.health.suspect(validator));
        self.running.blame_overtaken(winner, self.health);
        result
    }
}
