"""Whether an answer comes from the chain that stands.

A chain that a recovery gave up has true certificates, so a liar could show its receipts and blocks to a
client that has not heard of that recovery.

So nothing is shown unless enough validators, asked after the call began, have said which recoveries there
are. The answer then stood at some moment of the call. Neither a block's time nor this machine's clock spares
that question.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from math import inf
from typing import TypeVar

from .encoding import require
from .errors import Unanswered
from .genesis import Model
from .link import Link
from .race import Race, in_tasks
from .results import ALL_EPOCHS
from .setback import Word
from .v1 import validator_pb2 as api
from .validators import Validators

T = TypeVar("T")

# A long call, such as a follower's, asks again this often, so that it soon learns of a later recovery.
WORD_AGE_MAX_SECONDS = 1.0
# Of a call's timeout. Were the whole spent waiting for a turn, thousands would each ask as they gave up.
TURN_WAIT_SHARE = 0.9


class Standing:
    """Calls take turns, and so share what the witnesses have said."""

    def __init__(self, reads: Validators, cross_check: bool) -> None:
        self._reads, self._proved = reads, reads.home.proved
        self.is_needed = cross_check and reads.witnesses > 1
        self._question_ended: asyncio.Event | None = None
        self._heard_at, self._height = -inf, 0

    async def checked(
        self, ask: Callable[[], Awaitable[T]], height_of: Callable[[T], int], since: float | None = None
    ) -> T:
        """Repeats `ask` until its answer stands. `since` is when the call began, if that was earlier."""
        since = time.monotonic() if since is None else since
        while True:
            recovery, answer = self._proved.recovery_round, await ask()
            if await self.holds(height_of(answer), recovery, since):
                return answer

    async def holds(self, height: int, recovery: int, since: float) -> bool:
        """Whether a block stands that was proved after `recovery`. If not, there is news, so ask again."""
        if not self.is_needed or height == 0:
            return True
        began = time.monotonic()

        def is_covered() -> bool:
            return self._heard_at > max(since, began - WORD_AGE_MAX_SECONDS) and height <= self._height

        def has_news() -> bool:
            return self._proved.recovery_round != recovery

        async def attempt(link: Link, _: bool) -> int:
            reply = await self._learn_from(link)
            if not has_news() and (reply.unconfirmed or reply.height < height):
                raise Word("behind", f"it does not know that block {height} stands", is_signed=True)
            return reply.height

        def judge(heights: list[int], _: int) -> int:
            return 0 if has_news() else max(0, self._attesters() - len(heights))

        while not has_news() and not is_covered():
            if self._question_ended is not None:
                await self._await_turn(self._question_ended, height, began)
                continue
            ended = self._question_ended = asyncio.Event()
            try:
                asked_at, race = time.monotonic(), Race(self._reads, in_tasks(attempt), judge, is_short=True)
                heights = await race.run(width=self._attesters(), began=began)
                if not has_news():
                    # With the lowest, a liar could have every block cost a question of its own.
                    self._heard_at, self._height = asked_at, sorted(heights)[-self._reads.witnesses]
            finally:
                self._question_ended = None
                ended.set()
        return not has_news()

    def _attesters(self) -> int:
        """Among so many is an honest one that has sealed any recovery.

        It is not enough that one is honest, since liars can keep a validator from hearing of a recovery.
        """
        size, witnesses = len(self._reads.all), self._reads.witnesses
        may_have_missed = size - Model.BYZANTINE.quorum(size)
        if self._proved.epochs.current().model is Model.CRASH:
            return max(witnesses, may_have_missed + 1)
        return may_have_missed + witnesses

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
        request = api.HandoffsRequest(known_epoch=ALL_EPOCHS)
        reply = await link.ask("GetHandoffs", request, api.HandoffsReply, signed=True)

        def check() -> None:
            known = [b"", *(recovery.header.hash for recovery in self._proved.epochs.recoveries())]
            require(reply.newest_recovery in known, "it names a recovery that it does not prove")

        await link.checked(check)
        return reply
