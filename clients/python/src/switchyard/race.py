"""Puts one request to as many validators as it takes, and to no more.

1. The first attempt goes to the client's home validator, or to a stand-in while the home is a suspect.
2. A validator that is down, silent, behind or lying becomes a suspect, and another is asked at once.
3. After `busy`, and after all have been asked, the request pauses. It then needs a retry token.
4. An attempt that outlasts the client's patience is joined by another. That needs a hedge token, unless it
   waits on suspects only: an overloaded network is slow everywhere, and must get no copies.
5. A validator that a later attempt overtakes by a clear margin becomes a suspect.
6. A suspected home gets an occasional copy that nobody waits for. A prompt answer clears it.
7. A refusal stands only when more validators sign it than can lie, and `pruned` only once all have answered.
   So does a `conflict` over a name that `may_be_old`. One whose refusal the answer belies becomes a suspect.
8. While an attempt's bytes keep coming, the request does not time out, unless no honest validator can
   be their sender. Nor is a long message asked of another before half the timeout has passed.

It runs on callbacks, because an outage puts thousands of submissions into races at once.
"""

import asyncio
import random
from collections.abc import Callable, Coroutine, Sequence
from math import inf
from time import monotonic
from typing import Any, Generic, TypeVar

from .errors import Refused, Unanswered
from .roll import ROLL_INTERVAL_SECONDS
from .setback import PASSING_CAUSES, SETBACKS, Hearsay, Word
from .tally import Tally
from .validators import GAP_MAX_SECONDS, Validator, Validators

T = TypeVar("T")

PAUSE_MIN_SECONDS = 0.01
PAUSE_MAX_SECONDS = 1.0
# After a stall, honest validators answer within about this time of each other.
OVERTAKING_MARGIN_SECONDS = 0.05
# Bytes that are on their way up, or in the first record of TLS, cannot be seen. They get this line's time.
SLOW_LINE_BYTES_PER_SECOND = 50_000
# No true answer takes that line so long, so a liar cannot hold a request open by sending bytes for ever.
OVERTIME_MAX_SECONDS = 300.0
# In overtime, a long answer that is still arriving is asked of one more validator this often.
OVERTIME_TURN_SECONDS = 30.0
CLOSED = "the client was closed before an answer came"

Ask = Callable[[Validator, bool], asyncio.Future[T]]
"""Starts an attempt at a validator. The flag says that its answer must be signed."""
Begun = tuple[asyncio.Future[T], float]
"""An attempt, and when it started."""
Judge = Callable[[list[T], int], int]
"""Given the good answers so far and the number of witnesses, it says how many more answers it takes."""


def in_tasks(attempt: Callable[[Validator, bool], Coroutine[Any, Any, T]]) -> Ask[T]:
    return lambda validator, signed: asyncio.create_task(attempt(validator, signed))


class Race(Generic[T]):
    # The state that most requests never need starts as the class's.
    _tally: Tally | None = None
    _signed_since = inf
    _owed = 0
    _pauses = 0
    _retry_at = 0.0
    _hedges = 0

    def __init__(
        self,
        validators: Validators,
        ask: Ask[T],
        judge: Judge[T] | None = None,
        unseen_bytes: int = 0,
        is_short: bool = False,
        may_be_old: bool = False,
    ) -> None:
        """Without `judge`, the first good answer ends it. A short answer is cheap to ask for again."""
        self._is_short, self._may_be_old = is_short, may_be_old
        self._validators, self._ask, self._judge = validators, ask, judge
        self._slack = unseen_bytes / SLOW_LINE_BYTES_PER_SECOND
        self._running: dict[asyncio.Future[T], tuple[Validator, float]] = {}
        self._asked: set[Validator] = set()
        self._answers: dict[Validator, T] = {}
        self._ended: asyncio.Future[list[T]] = validators.loop.create_future()

    async def run(
        self,
        first: Validator | None = None,
        width: int = 1,
        begun: Begun[T] | None = None,
        began: float | None = None,
    ) -> list[T]:
        """The good answers, with the one that ended the race last.

        `begun` is an attempt at `first` that is running already, and `began` is when the timeout started.
        """
        validators, now = self._validators, monotonic()
        if validators.is_closed:
            raise Unanswered(CLOSED)
        self._deadline = (began or now) + validators.timeout_seconds
        self._roll_at = (began or now) + validators.roll.delay
        if first and begun:
            self._watch(first, *begun)
        else:
            self._launch(first or validators.favourite, now)
        self._timer = validators.loop.call_later(min(self._hedge_at, self._roll_at) - now, self._look)
        if first is None and validators.take_probe(now):
            self._probe(validators.home, now)
        if width > 1:
            self._owed = width - 1
            self._look()
        try:
            return await self._ended
        finally:
            self._timer.cancel()
            for attempt in self._running:
                attempt.cancel()

    def _launch(self, validator: Validator, now: float) -> None:
        validator.note_request(now)
        self._watch(validator, self._ask(validator, now >= self._signed_since), now)

    def _watch(self, validator: Validator, attempt: asyncio.Future[T], now: float) -> None:
        attempt.add_done_callback(self._hear)
        self._running[attempt] = validator, now
        self._asked.add(validator)
        self._launched_at = now
        self._hedge_at = now + self._validators.patience * (1 << min(self._hedges // 2, 3)) + self._slack

    def _probe(self, suspect: Validator, now: float) -> None:
        """Rule 6."""
        suspect.note_request(now)
        self._judge_later(self._ask(suspect, False), suspect, self._validators.patience + self._slack)

    def _judge_later(self, attempt: asyncio.Future[T], validator: Validator, seconds: float) -> None:
        validators = self._validators

        def judge(_: object) -> None:
            timer.cancel()
            if attempt.cancelled() or attempt.exception() is not None:
                validators.suspect(validator)
            else:
                validator.asked_at = 0.0
                validators.pardon(validator)

        timer = validators.loop.call_later(seconds, attempt.cancel)
        attempt.add_done_callback(judge)

    def _hear(self, attempt: asyncio.Future[T]) -> None:
        error = None if attempt.cancelled() else attempt.exception()
        if self._ended.done():
            return
        validator, started = self._running.pop(attempt)
        now = monotonic()
        if error is None or isinstance(error, Word):
            validator.note_reply(started)
        try:
            if attempt.cancelled():
                self._ended.cancel()
            elif error is None:
                self._accept(validator, attempt.result(), started, now)
            elif isinstance(error, SETBACKS):
                self._absorb(validator, error, started, now)
            else:
                self._ended.set_exception(error)
        except (Refused, Unanswered) as refusal:
            self._ended.set_exception(refusal)
        if not self._ended.done():
            self._look()

    def _accept(self, validator: Validator, answer: T, started: float, now: float) -> None:
        self._validators.note_answer(validator, started, now)
        if validator.is_suspect and started >= validator.suspected_at:
            self._validators.pardon(validator)
        self._answers.pop(validator, None)
        self._answers[validator] = answer
        answers = list(self._answers.values())
        if self._judge is not None and (needed := self._judge(answers, self._validators.witnesses)):
            self._widen(max(needed, self._tallied().record(validator.validator, None, now)))
            return
        self._ended.set_result(answers)
        if self._tally:
            refusers = self._tally.refusers()
            for other in self._validators.all:
                if other.validator in refusers:
                    self._validators.suspect(other)
        # Rule 5.
        for attempt, (other, its_start) in list(self._running.items()) if self._running else ():
            if its_start < started and not other.is_suspect:
                del self._running[attempt]
                self._judge_later(attempt, other, OVERTAKING_MARGIN_SECONDS)

    def _absorb(self, validator: Validator, setback: Exception, started: float, now: float) -> None:
        """Rules 2, 3 and 7."""
        word = setback if isinstance(setback, Word) else None
        if isinstance(setback, Hearsay) or (word and word.is_last and not word.is_signed):
            if started < self._signed_since:
                self._signed_since = min(self._signed_since, now)
                self._launch(validator, now)
                return
            word = None
        if word and word.cause in PASSING_CAUSES:
            self._pause(now)
        elif not (word and word.is_last):
            self._validators.suspect(validator)
        self._owed += 1
        self._widen(self._tallied().record(validator.validator, setback, now))

    def _widen(self, attempts: int) -> None:
        self._owed = max(self._owed, attempts - len(self._running))

    def _tallied(self) -> Tally:
        if self._tally is None:
            validators = self._validators
            self._tally = Tally(len(validators.all), validators.witnesses, self._may_be_old)
        return self._tally

    def _pause(self, now: float) -> None:
        if self._retry_at <= now:
            longest = min(PAUSE_MAX_SECONDS, PAUSE_MIN_SECONDS * (1 << min(self._pauses, 10)))
            self._retry_at = now + longest * random.uniform(0.5, 1)
            self._pauses += 1

    def _look(self) -> None:
        """Does whatever is due, and sets the timer for what comes next."""
        if self._ended.done():
            return
        if self._validators.is_closed:
            self._ended.set_exception(Unanswered(CLOSED))
            return
        now = monotonic()
        wake_at = min(self._deadline, self._tally.ends_at) if self._tally else self._deadline
        # The roll must be answered before the timeout ends.
        roll_at = self._roll_at
        if now >= min(roll_at, wake_at) and (excused_until := self._excused_until(now)) > now:
            roll_at = now + ROLL_INTERVAL_SECONDS
            if now >= wake_at:
                wake_at = min(excused_until, wake_at + OVERTIME_MAX_SECONDS)
        if now >= wake_at:
            silent = next((validator.validator for validator, _ in self._running.values()), None)
            self._ended.set_exception(self._tallied().give_up(self._validators.timeout_seconds, silent))
            return
        # In overtime too, since those that are sending may all be liars.
        self._pay_owed(now)
        self._hedge(now)
        times = [roll_at, self._retry_at if self._owed else 0.0, self._hedge_at if self._running else 0.0]
        wake_at = min([wake_at, *(time for time in times if time > now)])
        self._timer.cancel()
        self._timer = self._validators.loop.call_later(wake_at - now, self._look)

    def _pay_owed(self, now: float) -> None:
        """Rule 3."""
        validators = self._validators
        while self._owed and now >= self._retry_at:
            validator = validators.pick(self._asked, now)
            if validator is None:
                self._begin_round()
                self._pause(now)
            elif (self._pauses or validator.is_suspect) and not validators.retries.take(
                validators.answers, self._look
            ):
                return
            else:
                self._owed -= 1
                self._launch(validator, now)

    def _begin_round(self) -> None:
        """Those that have had their last word are left out, unless nobody else is left."""
        self._asked = {validator for validator, _ in self._running.values()}
        last_words = self._tallied().last_words
        if len(last_words) < len(self._validators.all):
            self._asked.update(other for other in self._validators.all if other.validator in last_words)
        self._owed = min(self._owed, max(1, len(self._validators.all) - len(self._asked)))

    def _hedge(self, now: float) -> None:
        """Rules 4 and 8. Each overdue attempt gets a companion, so many frozen validators are soon passed."""
        validators = self._validators
        if not self._running or now < self._hedge_at:
            return
        served_until = 0.0 if self._is_short else self._delivering_until(validators.patience + self._slack)
        turn = validators.timeout_seconds / 2 if now < self._deadline else OVERTIME_TURN_SECONDS
        self._hedge_at = min(served_until, self._launched_at + turn)
        if now < self._hedge_at:
            return
        on_suspects = all(validator.is_suspect for validator, _ in self._running.values())
        self._hedges += 1
        for _ in range(len(self._running)):
            validator = validators.pick(self._asked, now)
            if validator is None:
                self._begin_round()
                self._hedge_at = now + validators.patience * (1 << min(self._hedges, 3))
                return
            is_free = on_suspects and not validator.is_suspect
            if not is_free and not validators.hedges.take(validators.answers, self._look):
                return
            self._launch(validator, now)

    def _excused_until(self, now: float) -> float:
        """Rule 8."""
        validators, until = self._validators, 0.0
        for validator, started in self._running.values():
            if (its := validator.delivering_until(started, GAP_MAX_SECONDS)) <= now:
                continue
            if validator is validators.trusted:
                until = max(until, its)
            elif self._tallied().has_hope():
                began = self._deadline - validators.timeout_seconds
                until = max(until, min(its, validators.roll.attended_until(began)))
        return until

    def _delivering_until(self, gap: float) -> float:
        times = (validator.delivering_until(started, gap) for validator, started in self._running.values())
        return max(times, default=0.0)


def needs_agreement(answers: Sequence[object], witnesses: int) -> int:
    """How many more answers it takes for so many to be equal. If none, the last is one of those."""
    return max(0, witnesses - max(map(answers.count, answers)))


async def agreed(validators: Validators, attempt: Callable[[Validator, bool], Coroutine[Any, Any, T]]) -> T:
    """The answer that more validators give than can lie. `attempt` must have it signed."""
    return (await Race(validators, in_tasks(attempt), needs_agreement).run(width=validators.witnesses))[-1]
