"""Which validators serve a client well, how long an answer takes, and how many copies the client may send.

Submissions and reads each have their own, with their own connections.
"""

import asyncio
import random
from collections import OrderedDict
from collections.abc import Callable, Collection
from time import monotonic

from .genesis import liars_max
from .link import Link
from .network import Network
from .proved import Proved
from .roll import Roll
from .silence import Lookout
from .stream import Stream

PATIENCE_MIN_SECONDS = 0.15
PATIENCE_MAX_SECONDS = 3.0
WAIT_ASSUMED_SECONDS = 0.25
# The normal wait is the mean of about this many recent ones.
SAMPLES_MAX = 256
# Validators whose waits differ by less than about this are equally good stand-ins.
EQUAL_WAITS_SECONDS = 0.03
# On a slow line, the bytes of one message may pause for this long.
GAP_MAX_SECONDS = 2.0
# A connection that is asked and brings nothing for this long may lead to a machine that has vanished.
SILENCE_MAX_SECONDS = 10.0
# A suspect is probed this often at first, and half as often for each relapse within a minute.
PROBE_INTERVAL_MIN_SECONDS = 0.25
RELAPSES_MAX = 6
RELAPSE_MEMORY_SECONDS = 60.0
RATION_TICK_SECONDS = 0.02


class Validator(Link):
    """A link, with how it has served lately."""

    def __init__(self, network: Network, validator: int, proved: Proved, among: "Validators") -> None:
        super().__init__(network, validator, proved)
        self._lookout = Lookout(self, among)
        self.is_suspect = False
        self.relapses = -1
        self.suspected_at = self.probe_at = -RELAPSE_MEMORY_SECONDS
        self.wait = 0.0
        """Its recent waits, or zero until it has answered."""
        self.asked_at = 0.0
        """When it was first asked after its last answer, or zero if it has not been."""
        self.reached = 0.0
        """The start of the latest attempt that it has answered."""
        self._stream: Stream | None = None

    def stream(self) -> Stream:
        if self._stream is None or self._stream.task.done():
            self._stream = Stream(self, self._lookout)
        return self._stream

    def note_request(self, now: float) -> None:
        if not self.asked_at:
            self.asked_at = now
        elif (
            now - self.asked_at > SILENCE_MAX_SECONDS and now - self.channel.progress_at > SILENCE_MAX_SECONDS
        ):
            self.disconnect()
            self.asked_at = now

    def note_reply(self, started: float) -> None:
        self.asked_at = 0.0
        if started > self.reached:
            self.reached = started

    def delivering_until(self, started: float, gap: float) -> float:
        """Up to when the bytes that have come show that the attempt begun at `started` is being served.

        They may be its own answer, or those of earlier attempts. Answers to later ones show nothing.
        """
        channel = self.channel
        if channel.progress_at < started:
            return 0.0
        if channel.arriving:
            return channel.progress_at + max(gap, GAP_MAX_SECONDS)
        return channel.progress_at + gap if self.reached <= started else 0.0

    def disconnect(self) -> asyncio.Task[None] | None:
        """Returns the stream's task, which is about to end."""
        stream, self._stream = self._stream, None
        self.channel.close()
        if stream is None:
            return None
        stream.task.cancel()
        return stream.task


class Ration:
    """Limits a kind of extra traffic to a share of what the network achieves. First come, first served."""

    def __init__(self, burst: float, per_second: float, per_answer: float) -> None:
        self._burst, self._per_second, self._per_answer = burst, per_second, per_answer
        self._tokens, self._filled_at, self._answers = burst, monotonic(), 0
        self._waiting: OrderedDict[Callable[[], None], None] = OrderedDict()
        self._timer: asyncio.TimerHandle | None = None
        self._is_serving = False

    def take(self, answers: int, wake: Callable[[], None]) -> bool:
        """`answers` counts all so far. If there is no token, `wake` is called in its turn, to try again."""
        self._fill(answers)
        if self._tokens >= 1 and (self._is_serving or not self._waiting):
            self._tokens -= 1
            return True
        self._waiting[wake] = None
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(RATION_TICK_SECONDS, self._serve)
        return False

    def wake_all(self) -> None:
        waiting, self._waiting = self._waiting, OrderedDict()
        for wake in waiting:
            wake()

    def _fill(self, answers: int) -> None:
        now = monotonic()
        earned = (now - self._filled_at) * self._per_second + (answers - self._answers) * self._per_answer
        self._tokens, self._filled_at, self._answers = min(self._burst, self._tokens + earned), now, answers

    def _serve(self) -> None:
        self._fill(self._answers)
        self._is_serving = True
        while self._waiting and self._tokens >= 1:
            self._waiting.popitem(last=False)[0]()
        self._is_serving = False
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(RATION_TICK_SECONDS, self._serve) if self._waiting else None


class Validators:
    """Requests start at one validator, since its answers then share messages and certificates."""

    def __init__(
        self, network: Network, proved: Proved, home: int | None, timeout_seconds: float, trusts_home: bool
    ) -> None:
        self.all = [Validator(network, number, proved, self) for number in range(len(network.addresses))]
        self.home = random.choice(self.all) if home is None else self.all[home]
        random.shuffle(self.all)
        self.favourite = self.home
        """The home, or while that is a suspect, its stand-in."""
        self.witnesses = liars_max(len(self.all)) + 1
        self.timeout_seconds = timeout_seconds
        self.roll = Roll(network, proved, timeout_seconds)
        self.trusted = self.home if trusts_home else None
        self.loop = asyncio.get_running_loop()
        self.is_closed = False
        self.answers = 0
        self._normal_wait = WAIT_ASSUMED_SECONDS
        self.patience = 2 * WAIT_ASSUMED_SECONDS
        """How long to wait for one validator before asking another too."""
        self.hedges = Ration(burst=50, per_second=100, per_answer=0.05)
        """Copies of requests that are merely slow."""
        self.retries = Ration(burst=5000, per_second=1000, per_answer=2)
        """Requests sent again after a pause, or to a suspect for want of anyone else."""

    async def close(self) -> None:
        self.is_closed = True
        if streams := [task for validator in self.all if (task := validator.disconnect())]:
            await asyncio.wait(streams)
        await self.roll.close()

    def note_answer(self, validator: Validator, started: float, now: float) -> None:
        self.answers += 1
        wait = min(now - started, 2 * self.patience)
        self._normal_wait += (wait - self._normal_wait) / min(self.answers, SAMPLES_MAX)
        self.patience = min(max(2 * self._normal_wait, PATIENCE_MIN_SECONDS), PATIENCE_MAX_SECONDS)
        validator.wait += (wait - validator.wait) / 8 if validator.wait else wait

    def suspect(self, validator: Validator, stand_in: Validator | None = None) -> None:
        if validator.is_suspect:
            return
        now = monotonic()
        is_relapse = now - validator.suspected_at < RELAPSE_MEMORY_SECONDS
        validator.relapses = min(validator.relapses + 1, RELAPSES_MAX) if is_relapse else 0
        validator.is_suspect, validator.suspected_at = True, now
        self._put_off_probe(validator, now)
        if validator is self.favourite:
            self.favourite = stand_in or min(self.all, key=lambda other: self._rank(other, now))
        # Going round a suspect needs no token.
        self.loop.call_soon(self.hedges.wake_all)

    def pardon(self, validator: Validator) -> None:
        validator.is_suspect = False
        if validator is self.home or self.favourite.is_suspect:
            self.favourite = validator

    def is_probe_due(self, now: float) -> bool:
        """Whether it is time to send a suspected home a spare copy, to see if it has recovered."""
        return self.home is not self.favourite and now >= self.home.probe_at

    def take_probe(self, now: float) -> bool:
        is_due = self.is_probe_due(now)
        if is_due:
            self._put_off_probe(self.home, now)
        return is_due

    def pick(self, asked: Collection[Validator], now: float) -> Validator | None:
        """The most promising validator that has not been asked."""
        favourite = self.favourite
        if favourite not in asked and not favourite.is_suspect and not self._is_quiet(favourite, now):
            return favourite
        others = (validator for validator in self.all if validator not in asked)
        return min(others, key=lambda other: self._rank(other, now), default=None)

    def _rank(self, validator: Validator, now: float) -> tuple[bool, bool, bool, float]:
        wait = validator.wait
        return validator.is_suspect, self._is_quiet(validator, now), not wait, wait // EQUAL_WAITS_SECONDS

    def _is_quiet(self, validator: Validator, now: float) -> bool:
        return 0 < validator.asked_at < now - self.patience

    def _put_off_probe(self, validator: Validator, now: float) -> None:
        validator.probe_at = now + PROBE_INTERVAL_MIN_SECONDS * 2**validator.relapses
