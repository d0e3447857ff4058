"""The ledger takes a part after any part of its job, although another sender may have cut the list otherwise.

So a part stays here while this client has been given the one before, and does not know that the chain holds
that very one.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field, replace
from uuid import UUID

from .errors import MaybePruned, Refused, Unanswered
from .receipt import Confirmation
from .repeats import Doubtful, Jobs, Missing
from .results import name_use
from .submission import Content, Name, Transfer
from .validators import Validators

# A long job may get on for as long as its ids live.
WAIT_MAX_SECONDS = 60.0
RETRY_PAUSE_SECONDS = 0.1


@dataclass
class Attempts:
    ids: set[UUID] = field(default_factory=set)
    calls: set[asyncio.Future[None]] = field(default_factory=set)


class OpenParts:
    """The parts that this client has been given, and has no receipt for."""

    def __init__(self, reader: Callable[[], Validators], jobs: Jobs) -> None:
        self._reader, self._jobs = reader, jobs
        self._open: dict[tuple[int, Name], dict[bytes, Attempts]] = {}
        """By payer and part, and then by the digest of the lines."""

    async def in_turn(self, content: Content, send: Callable[[], Awaitable[Confirmation]]) -> Confirmation:
        name, transfers = content.name, content.action
        if name is None or isinstance(transfers, bytes) or not transfers:
            return await send()
        if (lines := Name.of_job(name.label, transfers).job) == name.job and name.part == 0:
            return await send()
        call = asyncio.get_running_loop().create_future()
        places = {(transfer.payer, name) for transfer in transfers}
        noted = [self._open.setdefault(place, {}).setdefault(lines, Attempts()) for place in places]
        for attempts in noted:
            attempts.ids.add(content.id)
            attempts.calls.add(call)
        is_held = False
        try:
            if name.part > 0:
                await self._require_no_repeat(transfers, name)
            receipt, is_held = await send(), True
            return receipt
        except Refused as refusal:
            # That is said of the same contents in a pruned block.
            is_held = refusal.cause == "used"
            raise
        finally:
            if is_held:
                self._jobs.of(name).note(transfers, name.part, is_own=True)
            call.set_result(None)
            for attempts in noted:
                attempts.calls.discard(call)
            for place in places & self._open.keys() if is_held else ():
                self._open[place].pop(lines, None)
                if not self._open[place]:
                    del self._open[place]

    async def _require_no_repeat(self, transfers: Sequence[Transfer], name: Name) -> None:
        payer, reads, deadline = transfers[0].payer, self._reader(), None
        while True:
            await self._await_part_before(payer, name)
            deadline = deadline or reads.loop.time() + reads.timeout_seconds
            try:
                async with asyncio.timeout_at(deadline):
                    return await self._jobs.require_no_repeat(transfers, name)
            except (Missing, Refused, MaybePruned, Unanswered, TimeoutError) as lack:
                # Calls that run at once need not begin in order.
                before = self._open.get((payer, replace(name, part=name.part - 1)), {})
                if isinstance(lack, Doubtful) and not any(attempts.calls for attempts in before.values()):
                    raise
                if reads.is_closed or reads.loop.time() + RETRY_PAUSE_SECONDS >= deadline:
                    cause = lack if isinstance(lack, Missing) else "the parts before it could not be read"
                    raise Unanswered(f"this call has sent nothing, since {cause}") from None
            await asyncio.sleep(RETRY_PAUSE_SECONDS)

    async def _await_part_before(self, payer: int, name: Name) -> None:
        before = name.part - 1
        if (place := (payer, replace(name, part=before))) not in self._open:
            return
        reads = self._reader()
        deadline = reads.loop.time() + reads.timeout_seconds
        if calls := [call for attempts in self._open[place].values() for call in attempts.calls]:
            await asyncio.wait(calls, timeout=WAIT_MAX_SECONDS)
        if place not in self._open:
            return
        unsent = f"this call has sent nothing, since part {before} has no receipt"
        try:
            async with asyncio.timeout_at(deadline):
                first, _ = await name_use(reads, payer, name.label, before, name.job)
        except (Refused, MaybePruned, Unanswered, TimeoutError):
            raise Unanswered(f"{unsent}. Send that one first") from None
        cuts = list(self._open.get(place, {}).values())
        if not cuts:
            return
        if first is None:
            raise Unanswered(f"{unsent}. Send that one first")
        if len(cuts) == 1 and first.id in cuts[0].ids:
            self._jobs.of(name).own.add((payer, before))
        # After another job's part, the ledger calls this one a conflict too.
        elif first.is_by(name.job):
            raise Unanswered(
                f"{unsent}. Another sender of this list has used it, and may have paid these lines"
            )
