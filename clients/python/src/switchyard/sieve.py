"""Tells new names from those that release 0.3.0 may have used.

That takes the word of more validators than can lie, so the names that are waiting share one question, and the
number of questions does not grow with the load.
"""

import asyncio
from time import monotonic

from .encoding import require
from .link import Link
from .race import Race, in_tasks
from .v1 import validator_pb2 as api
from .validators import Validators

# So many of the longest fit in a request.
NAMES_PER_QUESTION_MAX = 2048
QUESTIONS_OPEN_MAX = 8
# A question's names share the timeout of its first.
GATHERING_MAX_SECONDS = 1.0
# Questions are this far apart for each signed answer that one takes.
PAUSE_PER_WITNESS_SECONDS = 0.003


def _answers_needed(answers: list[list[bool]], witnesses: int) -> int:
    """A liar's yes alone would cost each name a question of its own."""
    agreeing = min(max(yes, len(answers) - yes) for yes in map(sum, zip(*answers, strict=True)))
    return max(0, witnesses - agreeing)


class Sieve:
    def __init__(self, reads: Validators) -> None:
        self.reads = reads
        self._open = asyncio.Semaphore(QUESTIONS_OPEN_MAX)
        self._began = self._next_at = 0.0
        self._unasked: tuple[api.OldNamesRequest, asyncio.Task[list[bool]]] | None = None

    async def may_be_old(self, payer: int, label: str, part: int = 0) -> bool:
        now = monotonic()
        if (
            self._unasked is None
            or len(self._unasked[0].names) == NAMES_PER_QUESTION_MAX
            or now > self._began + GATHERING_MAX_SECONDS
        ):
            request, self._began = api.OldNamesRequest(), now
            self._unasked = request, asyncio.create_task(self._ask(request, now))
            # A failure is no news if every caller has been cancelled.
            self._unasked[1].add_done_callback(lambda task: task.cancelled() or task.exception())
        request, answers = self._unasked
        place = len(request.names)
        request.names.add(name=label, part=api.NamePart(account=payer, part=part))
        return (await asyncio.shield(answers))[place]

    async def _ask(self, request: api.OldNamesRequest, began: float) -> list[bool]:
        witnesses = self.reads.witnesses

        async def attempt(link: Link, _: bool) -> list[bool]:
            reply = await link.ask("GetOldNames", request, api.OldNamesReply, signed=True)
            require(len(reply.may_be_used) == len(request.names), "it answers another question")
            return list(reply.may_be_used)

        async with self._open:
            turn_at = max(self._next_at, monotonic())
            self._next_at = turn_at + PAUSE_PER_WITNESS_SECONDS * witnesses
            await asyncio.sleep(turn_at - monotonic())
            if self._unasked and self._unasked[0] is request:
                self._unasked = None
            race = Race(self.reads, in_tasks(attempt), _answers_needed)
            answers = await race.run(width=witnesses, began=began)
        return [words.count(False) < witnesses for words in zip(*answers, strict=True)]
