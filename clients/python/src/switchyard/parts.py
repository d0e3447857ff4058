"""What this client knows of the jobs that come in parts. `repeats` judges a part by that."""

import asyncio
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import islice
from math import inf
from uuid import UUID

from .proved import Proved
from .submission import Name, Transfer

# Beyond this, the jobs that were used longest ago are forgotten. Their parts then count as another sender's.
PARTS_REMEMBERED = 200_000
PARTS_ASKED_MAX = 32

Place = tuple[int, int]
"""A payer, and the number of a part."""


@dataclass
class Attempt:
    id: UUID
    lines: bytes
    """Their digest."""
    call: asyncio.Future[None]
    is_conflict: bool = False


class Job:
    def __init__(self) -> None:
        self._open: dict[Place, list[Attempt]] = {}
        """The parts that this client has been given, and has no receipt for."""
        self._held: dict[Place, bytes] = {}
        """The digests of the lines for which it has had receipts."""
        self._read: set[Place] = set()
        self._lines: dict[Transfer, set[int]] = defaultdict(set)
        """The parts that it has read from the chain, by each of their lines."""
        self._known_below: dict[int, int] = defaultdict(int)
        self.further: set[int] = set()
        """The further payers of the parts that are held or read."""
        self.newest: float = 0
        """The last block on which all this rests."""

    def rest_on(self, height: int | None) -> None:
        self.newest = max(self.newest, inf if height is None else height)

    def __len__(self) -> int:
        return len(self._open) + len(self._held) + len(self._read)

    def _is_own(self, place: Place) -> bool:
        """The chain holds there what this client was given, and nothing else that it was given could."""
        held = self._held.get(place)
        return held is not None and all(attempt.lines == held for attempt in self._open.get(place, ()))

    def _knows(self, place: Place) -> bool:
        return not self.is_conflict(place) and (self._is_own(place) or place in self._read)

    def is_conflict(self, place: Place) -> bool:
        return any(attempt.is_conflict for attempt in self._open.get(place, ()))

    def has_failed(self, place: Place) -> bool:
        return place in self._open and not self.running_calls(place)

    def running_calls(self, place: Place) -> list[asyncio.Future[None]]:
        return [attempt.call for attempt in self._open.get(place, ()) if not attempt.call.done()]

    def note_attempt(self, place: Place, attempt: Attempt, is_over: Callable[[Attempt], bool]) -> None:
        self._open[place] = [old for old in self._open.get(place, ()) if not is_over(old)] + [attempt]
        self._known_below[place[0]] = min(place[1], self._known_below[place[0]])

    def hold(self, place: Place, lines: bytes) -> None:
        self._held[place] = lines
        if others := [attempt for attempt in self._open.pop(place, ()) if attempt.lines != lines]:
            self._open[place] = others

    def recognises(self, place: Place, chains_id: UUID) -> bool:
        """Whether the chain's id at this place shows that it holds what this client was given."""
        for attempt in self._open.get(place, ()):
            if attempt.id == chains_id:
                self.hold(place, attempt.lines)
        return self._is_own(place)

    def note_further(self, transfers: Sequence[Transfer]) -> None:
        self.further |= {line.payer for line in transfers} - {transfers[0].payer}

    def note_read(self, transfers: Sequence[Transfer], part: int) -> None:
        self.note_further(transfers)
        for line in transfers:
            self._read.add((line.payer, part))
            self._lines[line].add(part)

    def unknown_before(self, transfers: Sequence[Transfer], part: int) -> list[Place]:
        """A further payer need not have any earlier part, so it is asked for one at a time."""
        unknown: list[Place] = []
        for payer in dict.fromkeys(line.payer for line in transfers):
            while self._knows((payer, self._known_below[payer])):
                self._known_below[payer] += 1
            places = ((payer, before) for before in range(self._known_below[payer], part))
            # Where a payer has been a further one, the parts that it lacks must not hide those that it has.
            most = 1 if payer != transfers[0].payer else None if payer in self.further else PARTS_ASKED_MAX
            unknown.extend(islice((place for place in places if not self._knows(place)), most))
        return unknown

    def repeated_by(self, transfers: Sequence[Transfer]) -> int | None:
        """Another sender's part that has one of these lines."""
        places = ((line.payer, part) for line in transfers for part in self._lines.get(line, ()))
        return next((place[1] for place in places if not self._is_own(place)), None) if self._lines else None


class Jobs:
    def __init__(self) -> None:
        self._jobs: OrderedDict[tuple[str, bytes], tuple[Job, int]] = OrderedDict()
        """Each with its size when it was last used."""
        self._parts = self._recovery = 0
        self._recoveries: set[tuple[int, bytes]] = set()

    def _forget_undone(self, proved: Proved) -> None:
        """Two chains part at the first recovery that only one of them has."""
        recoveries = {(it.header.height, it.header.hash) for it in proved.epochs.recoveries()}
        parting = min((height for height, _ in recoveries ^ self._recoveries), default=0)
        self._jobs = OrderedDict(item for item in self._jobs.items() if item[1][0].newest < parting)
        self._parts = sum(counted for _, counted in self._jobs.values())
        self._recovery, self._recoveries = proved.recovery_round, recoveries

    def of(self, name: Name, proved: Proved) -> Job:
        if proved.recovery_round != self._recovery:
            self._forget_undone(proved)
        job, counted = self._jobs.pop((name.label, name.job), (Job(), 0))
        self._jobs[name.label, name.job] = job, 1 + len(job)
        self._parts += 1 + len(job) - counted
        while self._parts > PARTS_REMEMBERED and len(self._jobs) > 1:
            self._parts -= self._jobs.popitem(last=False)[1][1]
        return job
