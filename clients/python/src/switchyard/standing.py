"""Whether an answer comes from the chain that stands.

A chain that a recovery gave up has true certificates, so a liar could show its receipts and blocks to a
client that has not heard of that recovery.
"""

import asyncio
import time
from typing import NamedTuple, Self

from .encoding import require
from .errors import Unanswered
from .link import Link
from .proved import Proved
from .race import Race, in_tasks
from .results import ALL_EPOCHS
from .setback import Word
from .v1 import validator_pb2 as api
from .validators import Validators

# No recovery is decided and carried out in less.
RECOVERY_MIN_US = 1_000_000
# Of a call's timeout. Were the whole spent waiting for a turn, thousands would each ask as they gave up.
TURN_WAIT_SHARE = 0.9


class Asking(NamedTuple):
    """What a client knew when it asked for a proof."""

    at_us: int
    recovery_round: int

    @classmethod
    def now(cls, proved: Proved) -> Self:
        return cls(time.time_ns() // 1000, proved.recovery_round)

    def is_met_by(self, time_us: int) -> bool:
        """Whether no recovery can have come between that time and the asking."""
        return time_us + RECOVERY_MIN_US >= self.at_us


class Standing:
    """Calls take turns, and so share what the witnesses have said."""

    def __init__(self, reads: Validators, cross_check: bool) -> None:
        self._reads, self._proved = reads, reads.home.proved
        self._is_needed = cross_check and reads.witnesses > 1
        self._turn = asyncio.Lock()
        self._heard_at_us = self._height = 0

    async def holds(self, height: int, made_us: int, asking: Asking) -> bool:
        """Whether a proved block stood when it was asked for. If not, there is news, so ask again."""
        if not self._is_needed or asking.is_met_by(made_us):
            return True

        def has_news() -> bool:
            return self._proved.recovery_round != asking.recovery_round

        async def attempt(link: Link, _: bool) -> int:
            reply = await self._learn_from(link)
            if not has_news() and (reply.unconfirmed or reply.height < height):
                raise Word("behind", f"it does not know that block {height} stands", is_signed=True)
            return reply.height

        def judge(heights: list[int], witnesses: int) -> int:
            return 0 if has_news() else witnesses - len(heights)

        began = time.monotonic()
        try:
            async with asyncio.timeout(self._reads.timeout_seconds * TURN_WAIT_SHARE):
                await self._turn.acquire()
        except TimeoutError:
            raise Unanswered(f"too few validators say that no recovery has undone block {height}") from None
        try:
            if not has_news() and not (asking.is_met_by(self._heard_at_us) and height <= self._height):
                asked_at_us, race = time.time_ns() // 1000, Race(self._reads, in_tasks(attempt), judge)
                heights = await race.run(width=self._reads.witnesses, began=began)
                if not has_news():
                    self._heard_at_us, self._height = asked_at_us, min(heights)
        finally:
            self._turn.release()
        return not has_news()

    async def _learn_from(self, link: Link) -> api.HandoffsReply:
        request = api.HandoffsRequest(known_epoch=ALL_EPOCHS)
        reply = await link.ask("GetHandoffs", request, api.HandoffsReply, signed=True)

        def check() -> None:
            known = [b"", *(recovery.header.hash for recovery in self._proved.epochs.recoveries())]
            require(reply.newest_recovery in known, "it names a recovery that it does not prove")

        await link.checked(check)
        return reply
