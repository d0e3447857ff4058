"""Whether an honest validator could be serving this client.

Bytes prove nothing until their message is whole, so a liar's look just like those of a slow line. They keep a
call open past its timeout only while more validators than can lie sign, again and again, that they are in
touch with a quorum.
"""

import asyncio
from contextlib import suppress
from math import inf
from time import monotonic

from .genesis import liars_max
from .link import Link
from .network import Network
from .proved import Proved
from .setback import SETBACKS
from .v1 import validator_pb2 as api

# An answered roll call holds for the timeout, and at least this long. On a full line it takes seconds.
LEASE_MIN_SECONDS = 5.0
# How often a call whose bytes are arriving sees to the roll.
ROLL_INTERVAL_SECONDS = 0.5


class Roll:
    """All calls share one. It has its own connections, or its answers would pass for their bytes."""

    def __init__(self, network: Network, proved: Proved, timeout_seconds: float) -> None:
        self._network, self._proved, self._lease = network, proved, max(timeout_seconds, LEASE_MIN_SECONDS)
        self.delay = min(max(timeout_seconds - LEASE_MIN_SECONDS, ROLL_INTERVAL_SECONDS), timeout_seconds / 4)
        """When a call first sees to it: well before a second sender shares the line."""
        self._links: list[Link] = []
        self._open: asyncio.Task[None] | None = None
        self._answered_at = self._failed_at = -inf

    def attended_until(self, began: float) -> float:
        """The latest end for a call that `began` then. It calls the roll if that is due."""
        due_at = max(self._answered_at + self._lease / 3, self._failed_at + ROLL_INTERVAL_SECONDS)
        if (self._open is None or self._open.done()) and monotonic() >= due_at:
            self._open = asyncio.create_task(self._call())
        heard_at = max(began, self._answered_at)
        return began if self._failed_at > heard_at else heard_at + self._lease

    async def close(self) -> None:
        if self._open is not None:
            self._open.cancel()
            await asyncio.wait([self._open])
        for link in self._links:
            link.channel.close()

    async def _call(self) -> None:
        size = len(self._network.addresses)
        self._links = self._links or [Link(self._network, number, self._proved) for number in range(size)]
        missing = liars_max(size) + 1
        async with asyncio.TaskGroup() as tasks:
            waiting = {tasks.create_task(_is_present(link)) for link in self._links}
            with suppress(TimeoutError):
                async with asyncio.timeout(self._lease):
                    while 0 < missing <= len(waiting):
                        ended, waiting = await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
                        missing -= sum(task.result() for task in ended)
            for task in waiting:
                task.cancel()
        if missing > 0:
            self._failed_at = monotonic()
        else:
            self._answered_at = monotonic()


async def _is_present(link: Link) -> bool:
    """A validator gives its latest state only after it has heard from a quorum."""
    with suppress(*SETBACKS):
        await link.ask(
            "GetAccounts", api.AccountsRequest(without_proofs=True), api.AccountsReply, signed=True
        )
        return True
    return False
