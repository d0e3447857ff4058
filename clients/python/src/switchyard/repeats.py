"""A part says neither where in its list it begins nor what the parts before it hold.

If another sender has cut the list otherwise, those may have paid its lines. So a part goes only if each
earlier part on the chain is one for which this client has had a receipt, or has no line in common with it.
No line can then be paid more often than the list has it.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from .errors import AlreadyFinal, Refused, Unanswered
from .parts import Attempt, Job, Jobs, Place
from .proved import Proved
from .race import Race, in_tasks
from .receipt import Confirmation
from .results import FirstUse, name_use, use_known_to
from .standing import Standing
from .submission import ID_LATE_MAX_US, Content, Name, Transfer, id_time_us
from .validators import Validators

T = TypeVar("T")

READS_AT_ONCE = 32
RETRY_PAUSE_SECONDS = 0.1
FROM_THE_START = "Give this client the job's parts from part 0, which pays none of them again"


class Missing(Exception):
    """The part at this place is in no block so far."""


class Doubtful(Exception):
    """The parts before may have paid these lines."""


class Parts:
    def __init__(
        self,
        proved: Proved,
        reader: Callable[[], Validators],
        standing: Callable[[], Standing],
        receipt: Callable[[int, str, int], Awaitable[Confirmation]],
    ) -> None:
        self._proved, self._reader, self._receipt, self._jobs = proved, reader, receipt, Jobs()
        self._standing = standing

    def _job(self, name: Name) -> Job:
        return self._jobs.of(name, self._proved)

    async def noting(self, content: Content, send: Callable[[], Awaitable[Confirmation]]) -> Confirmation:
        """Remembers a part, and what `send` comes to."""
        name, transfers = content.name, content.action
        if name is None or isinstance(transfers, bytes) or not transfers:
            return await send()
        if (lines := Name.of_job(name.label, transfers).job) == name.job and name.part == 0:
            return await send()
        attempt = Attempt(content.id, lines, asyncio.get_running_loop().create_future())
        places = {(line.payer, name.part) for line in transfers}
        now_us = max(time.time_ns() // 1000, self._proved.time_us)

        def is_over(old: Attempt) -> bool:
            """A cut whose minute has passed has been given up for this one."""
            has_lapsed = now_us > id_time_us(old.id) + ID_LATE_MAX_US
            is_spent = old.id == content.id if old.lines == lines else has_lapsed
            return old.call.done() and not old.is_conflict and is_spent

        for place in places:
            self._job(name).note_attempt(place, attempt, is_over)
        is_held, height = False, None
        try:
            receipt, is_held = await send(), True
            height = receipt.height
            return receipt
        except Refused as refusal:
            # That is said of the same contents in a pruned block.
            is_held, attempt.is_conflict = refusal.cause == "used", refusal.cause == "conflict"
            raise
        finally:
            attempt.call.set_result(None)
            job = self._job(name)
            if is_held or attempt.is_conflict:
                job.rest_on(height)
            if is_held:
                job.note_further(transfers)
            for place in places:
                if is_held:
                    job.hold(place, lines)
                elif attempt.is_conflict:
                    job.note_attempt(place, attempt, lambda old: old.is_conflict and old.lines == lines)

    async def require_no_repeat(self, content: Content) -> float:
        """Returns once `content` can pay no line twice, with the seconds that this took."""
        name, transfers, began = content.name, content.action, time.monotonic()
        if name is None or name.part == 0 or isinstance(transfers, bytes) or not transfers:
            return 0.0
        reads, before = self._reader(), (transfers[0].payer, name.part - 1)
        cause = f"the parts up to {name.part - 1} have not all been confirmed in time"
        try:
            async with asyncio.timeout(reads.timeout_seconds):
                while not reads.is_closed:
                    while calls := self._job(name).running_calls(before):
                        await asyncio.wait(calls)
                    try:
                        recovery = self._proved.recovery_round
                        # A recovery may have undone the parts before. A later one makes this id late.
                        is_harmless = await self._is_harmless(transfers, name)
                        if is_harmless and await self._standing().is_newest(recovery, began):
                            return time.monotonic() - began
                    except Doubtful as doubt:
                        # Calls that run at once need not begin in order.
                        if not self._job(name).running_calls(before):
                            raise Unanswered(
                                "this call has sent nothing. Another sender may have cut this list "
                                f"otherwise, and {doubt}"
                            ) from None
                    except Missing as missing:
                        cause = f"part {missing.args[1]} is in no block. Send that one first"
                        if self._job(name).has_failed(missing.args):
                            break
                        await asyncio.sleep(RETRY_PAUSE_SECONDS)
                    except (Refused, Unanswered) as lack:
                        cause = f"the parts before it cannot be read: {lack}"
                        await asyncio.sleep(RETRY_PAUSE_SECONDS)
        except TimeoutError:
            pass
        raise Unanswered(f"this call has sent nothing, since {cause}")

    async def _is_harmless(self, transfers: Sequence[Transfer], name: Name) -> bool:
        """False if it takes another look."""
        job, first_payer = self._job(name), transfers[0].payer
        unknown, last = job.unknown_before(transfers, name.part), (first_payer, name.part - 1)
        may_have_gaps = first_payer in job.further
        if not unknown and job.repeated_by(transfers) is None:
            return True
        *uses, (taken, _) = await _each(
            [*unknown, (first_payer, name.part)], lambda place: self._use(name, place)
        )
        readable, missing, doubt, has_news = [], [], None, False
        for place, (first, is_old) in zip(unknown, uses, strict=True):
            payer, part = place
            if first is None:
                if place == last or (payer == first_payer and not may_have_gaps):
                    missing.append(place)
            # The ledger calls this one a conflict.
            elif not first.is_by(name.job) and part == (name.part - 1 if payer == first_payer else 0):
                return True
            elif job.is_conflict(place):
                doubt = f"part {part} was a conflict"
                if first.is_by(name.job):
                    raise Doubtful(doubt)
            elif first.id and job.recognises(place, first.id):
                job.rest_on(first.height)
                has_news = True
            elif first.id or is_old:
                readable.append(place)
            # Otherwise the payer gave its part 0 with the part in which it first appeared.
            elif part > 0 or payer not in job.further:
                doubt = f"account {payer} has paid in another account's part {part}. {FROM_THE_START}"
        # The ledger only answers a part whose place is taken.
        if taken:
            return True
        # A gap is never filled if its payer has been a further one.
        if missing and (doubt is None or last in missing):
            raise Missing(*missing[0])
        if readable or has_news:
            await _each(readable, lambda place: self._read(job, name.label, place))
            return False
        if (repeated := job.repeated_by(transfers)) is not None:
            doubt = doubt or f"part {repeated} has a line like one of these. {FROM_THE_START}"
        if doubt:
            raise Doubtful(doubt)
        return True

    async def _use(self, name: Name, place: Place) -> tuple[FirstUse | None, bool]:
        reads, question = self._reader(), (place[0], name.label, place[1], name.job)
        if reads.trusted is None:
            return await name_use(reads, *question)
        return (await Race(reads, in_tasks(lambda link, _: use_known_to(link, *question))).run())[-1]

    async def _read(self, job: Job, label: str, place: Place) -> None:
        payer, part = place
        try:
            receipt = await self._receipt(payer, label, part)
        except AlreadyFinal:
            raise Doubtful(f"the block of an earlier part has been pruned. {FROM_THE_START}") from None
        lines = receipt.submission.content.action
        assert not isinstance(lines, bytes), "an account sends no orders"
        job.rest_on(receipt.height)
        job.note_read(lines, part)


async def _each(places: list[Place], ask: Callable[[Place], Awaitable[T]]) -> list[T]:
    """No call outlives the first that fails."""
    turns = asyncio.Semaphore(READS_AT_ONCE)

    async def in_turn(place: Place) -> T:
        async with turns:
            return await ask(place)

    tasks = [asyncio.create_task(in_turn(place)) for place in places]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
