"""Whether an answer comes from the chain that stands.

A chain that a recovery gave up has true certificates, so a liar could show its receipts and blocks to a
client that has not heard of that recovery.

So nothing is shown unless enough validators, asked after the call began, have said which recoveries there
are. The answer then stood at some moment of the call. Neither a block's time nor this machine's clock spares
that question.

A follower cannot wait a round trip for each credit. It relies on the validators' promise to seal no recovery
for two seconds after they have spoken.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from math import inf
from typing import TypeVar

from .encoding import require
from .errors import Unanswered
from .genesis import Model, liars_max
from .link import Link
from .race import Race, in_tasks
from .results import ALL_EPOCHS
from .setback import Word
from .v1 import validator_pb2 as api
from .validators import Validators

T = TypeVar("T")

# For how long a validator that promises it seals no recovery.
WORD_LIFE_SECONDS = 2.0
# A follower asks again this long after the answer, which on most lines is well within the promise.
WORD_AGE_MAX_SECONDS = 1.0
# Of a call's timeout. Were the whole spent waiting for a turn, thousands would each ask as they gave up.
TURN_WAIT_SHARE = 0.9


Clocks = tuple[float, float]
"""The steady clock, which stops while the machine sleeps, and the wall clock."""


def clocks() -> Clocks:
    return time.monotonic(), time.time()


def attesters_of(size: int, model: Model) -> int:
    """Among so many is an honest one that has sealed any recovery.

    It is not enough that one is honest, since liars can keep a validator from hearing of a recovery.
    """
    witnesses, may_have_missed = liars_max(size) + 1, size - model.quorum(size)
    return max(witnesses, may_have_missed + 1) if model is Model.CRASH else may_have_missed + witnesses


@dataclass(frozen=True)
class Said:
    """What the witnesses said last."""

    asked_at: Clocks
    reached: int
    """A height that an honest one had reached."""
    life_seconds: float
    """Zero unless enough of them have promised to seal no recovery for a while."""

    def holds_at(self, then: Clocks) -> bool:
        """Whether it shows that no recovery had come about by then."""
        age, age_by_wall = then[0] - self.asked_at[0], then[1] - self.asked_at[1]
        return age < 0 or max(age, age_by_wall) < self.life_seconds


class Standing:
    """Calls take turns, and so share what the witnesses have said."""

    def __init__(self, reads: Validators, cross_check: bool) -> None:
        self._reads, self._proved = reads, reads.home.proved
        self.is_needed = cross_check and reads.witnesses > 1
        self._question_ended: asyncio.Event | None = None
        self.said = Said((-inf, -inf) if self.is_needed else (inf, inf), 0, 0.0)

    async def checked(
        self, ask: Callable[[], Awaitable[T]], height_of: Callable[[T], int], since: float | None = None
    ) -> T:
        """Repeats `ask` until its answer stands. `since` is when the call began, if that was earlier."""
        since = time.monotonic() if since is None else since
        while True:
            recovery, answer = self._proved.recovery_round, await ask()
            if await self.holds(height_of(answer), recovery, since):
                return answer

    async def is_newest(self, recovery: int, since: float) -> bool:
        """Whether there had been none after `recovery` at `since`. It asks even without `cross_check`."""
        if self.is_needed:
            return await self.holds(1, recovery, since)
        await Race(self._reads, in_tasks(lambda link, _: self._learn_from(link)), is_short=True).run()
        return self._proved.recovery_round == recovery

    async def holds(self, height: int, recovery: int, since: float) -> bool:
        """Whether a block stands that was proved after `recovery`. If not, there is news, so ask again."""
        if not self.is_needed or height == 0:
            return True
        began = clocks()

        def is_covered() -> bool:
            said = self.said
            return said.asked_at[0] > since and said.holds_at(began) and height <= said.reached

        def has_news() -> bool:
            return self._proved.recovery_round != recovery

        while not has_news() and not is_covered():
            if self._question_ended is not None:
                await self._await_turn(self._question_ended, height, began[0])
                continue
            ended = self._question_ended = asyncio.Event()
            try:
                await self._ask(height, has_news, began[0])
            finally:
                self._question_ended = None
                ended.set()
        return not has_news()

    async def _ask(self, height: int, has_news: Callable[[], bool], began: float) -> None:
        """It tries for a word that lasts, unless an honest validator promises nothing.

        A liar could otherwise have every block cost a question, and so it could if the lowest height counted.
        """
        reads, asked_at = self._reads, clocks()
        attesters = attesters_of(len(reads.all), self._proved.epochs.current().model)
        heard: list[api.HandoffsReply] = []

        async def attempt(link: Link, _: bool) -> api.HandoffsReply:
            reply = await self._learn_from(link)
            if not has_news() and (reply.unconfirmed or reply.height < height):
                raise Word("behind", f"it does not know that block {height} stands", is_signed=True)
            return reply

        def judge(replies: list[api.HandoffsReply], witnesses: int) -> int:
            heard[:], promises = replies, sum(reply.promises for reply in replies)
            counted = len(replies) if len(replies) - promises >= witnesses else promises
            if counted < attesters <= len(replies) and limit.when() is None:
                limit.reschedule(reads.loop.time() + reads.patience)
            return 0 if has_news() else max(0, attesters - counted)

        with suppress(TimeoutError):
            async with asyncio.timeout(None) as limit:
                await Race(reads, in_tasks(attempt), judge, is_short=True).run(width=attesters, began=began)
        if not has_news() and len(heard) >= attesters:
            reached = sorted(reply.height for reply in heard)[-reads.witnesses]
            life = min(WORD_LIFE_SECONDS, time.monotonic() - asked_at[0] + WORD_AGE_MAX_SECONDS)
            is_promised = sum(reply.promises for reply in heard) >= attesters
            self.said = Said(asked_at, reached, life if is_promised else 0.0)

    async def _await_turn(self, ended: asyncio.Event, height: int, began: float) -> None:
        """All wake at once. A lock would pass on only once in each round of a busy event loop."""
        try:
            async with asyncio.timeout(
                began + self._reads.timeout_seconds * TURN_WAIT_SHARE - time.monotonic()
            ):
                await ended.wait()
        except TimeoutError:
            raise Unanswered(f"too few validators say that no recovery has undone block {height}") from None

    async def _learn_from(self, link: Link) -> api.HandoffsReply:
        request = api.HandoffsRequest(known_epoch=ALL_EPOCHS, asks_promise=True)
        reply = await link.ask("GetHandoffs", request, api.HandoffsReply, signed=True)

        def check() -> None:
            known = [b"", *(recovery.header.hash for recovery in self._proved.epochs.recoveries())]
            require(reply.newest_recovery in known, "it names a recovery that it does not prove")

        await link.checked(check)
        return reply
