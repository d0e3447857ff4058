"""A part says neither where in its list it begins nor what the parts before it hold.

If another sender has cut the list otherwise, those may have paid its lines. So a part goes only if each
earlier part on the chain is one for which this client has had a receipt, or has no line in common with it.
No line can then be paid more often than the list has it.
"""

import asyncio
from collections import OrderedDict, defaultdict
from collections.abc import Awaitable, Callable, Sequence
from itertools import islice
from typing import TypeVar

from .errors import AlreadyFinal, Unanswered
from .receipt import Confirmation
from .results import FirstUse, name_use
from .submission import Name, Transfer
from .validators import Validators

T = TypeVar("T")

READS_AT_ONCE = 32
# Beyond this, the jobs that were used longest ago are forgotten. Their parts then count as another sender's.
PARTS_REMEMBERED = 200_000

Place = tuple[int, int]
"""A payer and a part."""


class Missing(Exception):
    """A part before is in no block so far."""


class Doubtful(Unanswered):
    def __init__(self, cause: str) -> None:
        super().__init__(
            f"this call has sent nothing. Another sender may have cut this list otherwise, and {cause}. "
            "Give this client the job's parts from part 0, which pays none of them again"
        )


class Job:
    def __init__(self) -> None:
        self.own: set[Place] = set()
        """The parts for which this client's calls have had receipts."""
        self.read: set[Place] = set()
        self.further: set[int] = set()
        """The further payers of all those."""
        self._lines: dict[Transfer, set[int]] = defaultdict(set)
        self._known_below: dict[int, int] = defaultdict(int)

    def note(self, transfers: Sequence[Transfer], part: int, is_own: bool) -> None:
        payers = {transfer.payer for transfer in transfers}
        (self.own if is_own else self.read).update((payer, part) for payer in payers)
        self.further |= payers - {transfers[0].payer}
        for line in () if is_own else transfers:
            self._lines[line].add(part)

    def _knows(self, place: Place) -> bool:
        return place in self.own or place in self.read

    def unknown_before(self, transfers: Sequence[Transfer], part: int) -> list[Place]:
        """A further payer need not have any earlier part, so it is asked for one at a time."""
        unknown: list[Place] = []
        for payer in dict.fromkeys(transfer.payer for transfer in transfers):
            while self._knows((payer, self._known_below[payer])):
                self._known_below[payer] += 1
            places = ((payer, before) for before in range(self._known_below[payer], part))
            most = READS_AT_ONCE if payer == transfers[0].payer else 1
            unknown.extend(islice((place for place in places if not self._knows(place)), most))
        return unknown

    def repeated_by(self, transfers: Sequence[Transfer]) -> int | None:
        """Another sender's part that has one of these lines."""
        places = ((line.payer, part) for line in transfers for part in self._lines.get(line, ()))
        return next((place[1] for place in places if place not in self.own), None) if self._lines else None


class Jobs:
    """What this client knows of the jobs that come in parts."""

    def __init__(
        self, reader: Callable[[], Validators], receipt: Callable[[int, str, int], Awaitable[Confirmation]]
    ) -> None:
        self._reader, self._receipt = reader, receipt
        self._jobs: OrderedDict[tuple[str, bytes], tuple[Job, int]] = OrderedDict()
        """Each with its size when it was last used."""
        self._parts = self._recovery = 0

    def of(self, name: Name) -> Job:
        # What was known before a recovery may have been undone.
        if (recovery := self._reader().home.proved.recovery_round) != self._recovery:
            self._jobs, self._parts, self._recovery = OrderedDict(), 0, recovery
        job, counted = self._jobs.pop((name.label, name.job), (Job(), 0))
        size = 1 + len(job.own) + len(job.read)
        self._jobs[name.label, name.job] = job, size
        self._parts += size - counted
        while self._parts > PARTS_REMEMBERED and len(self._jobs) > 1:
            self._parts -= self._jobs.popitem(last=False)[1][1]
        return job

    async def require_no_repeat(self, transfers: Sequence[Transfer], name: Name) -> None:
        while await self._has_more_to_read(transfers, name):
            pass

    async def _has_more_to_read(self, transfers: Sequence[Transfer], name: Name) -> bool:
        job, first_payer = self.of(name), transfers[0].payer
        unknown = job.unknown_before(transfers, name.part)
        if not unknown and job.repeated_by(transfers) is None:
            return False
        turns = asyncio.Semaphore(READS_AT_ONCE)

        async def use(payer: int, part: int) -> tuple[FirstUse | None, bool]:
            async with turns:
                return await name_use(self._reader(), payer, name.label, part, name.job)

        *uses, (taken, _) = await _all([use(*place) for place in [*unknown, (first_payer, name.part)]])
        # The ledger only answers a part whose place is taken.
        if taken:
            return False
        readable, doubt = [], None
        for (payer, part), (first, is_old) in zip(unknown, uses, strict=True):
            if first is None:
                if payer == first_payer:
                    raise Missing(f"part {part} is in no block. Send that one first")
            # The ledger calls this one a conflict.
            elif not first.is_by(name.job) and part == (name.part - 1 if payer == first_payer else 0):
                return False
            elif first.id or is_old:
                readable.append((payer, part))
            # A further payer gives its part 0 with whichever part it first appears in.
            elif part > 0 or payer not in job.further:
                doubt = f"account {payer} has paid in another account's part {part}"
        if readable:
            await _all([self._read(job, name.label, place) for place in readable[:READS_AT_ONCE]])
            return True
        if (repeated := job.repeated_by(transfers)) is not None:
            doubt = f"part {repeated} has a line like one of these"
        if doubt:
            raise Doubtful(doubt)
        return False

    async def _read(self, job: Job, label: str, place: Place) -> None:
        payer, part = place
        try:
            lines = (await self._receipt(payer, label, part)).submission.content.action
        except AlreadyFinal:
            raise Doubtful("the block of an earlier part has been pruned") from None
        assert not isinstance(lines, bytes), "an account sends no orders"
        job.note(lines, part, is_own=False)


async def _all(calls: list[Awaitable[T]]) -> list[T]:
    """As `gather`, but no call outlives the first that fails."""
    tasks = list(map(asyncio.ensure_future, calls))
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
