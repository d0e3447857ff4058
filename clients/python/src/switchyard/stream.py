"""The submissions on their way to one validator, which share one stream."""

import asyncio
from collections import deque
from math import inf
from time import monotonic
from typing import Any

from .chain import Finality
from .channel import Call
from .encoding import decode, require
from .epochs import BeforeCheckpoint
from .link import Link
from .receipt import Confirmation, Inclusion, Sealed
from .setback import SETBACKS, Hearsay, Unreachable, Word
from .silence import Lookout
from .submission import Submission
from .v1 import validator_pb2 as api

# A message is closed once it passes this, so that on a slow line the first answers soon show progress.
REQUEST_BYTES_AMPLE = 16 << 10
FINALITIES_KEPT = 256
SWEEP_ENTRIES_MIN = 1024
# An honest validator sends no more than one message without answers in 25 ms.
IDLE_MESSAGES_PER_SECOND_MAX = 200
# It stands for the round trip until a first pulse has come, and leaves time for the handshakes.
FIRST_PULSE_SECONDS = 1.0


class Ticket:
    """One copy of a submission. Cancelling its answer gives it up."""

    __slots__ = ("answer", "encoded", "sent_at", "submission")

    def __init__(self, submission: Submission, sent_at: float, answer: asyncio.Future[Any]) -> None:
        self.submission, self.encoded, self.sent_at, self.answer = (
            submission,
            submission.encode(),
            sent_at,
            answer,
        )


class Stream:
    """Once it breaks, falls silent or lies, it fails all that waited on it."""

    def __init__(self, link: Link, lookout: Lookout) -> None:
        self._link, self._lookout = link, lookout
        self._loop = asyncio.get_running_loop()
        self._queued: deque[Ticket] = deque()
        self._sent: dict[int, Ticket] = {}
        self._next_number = 0
        self._sweep_at_entries = SWEEP_ENTRIES_MIN
        self._has_queued = asyncio.Event()
        self._debt_since = 0.0
        """Since when the validator has owed an answer without a break, if it owes one."""
        self._debt_began = asyncio.Event()
        self._round_trip = inf
        """The shortest wait for a first sign of life, once the validator has shown that it sends pulses."""
        self._newest_first: deque[Sealed | None] = deque(maxlen=FINALITIES_KEPT)
        self._recovery_round = link.proved.recovery_round
        self.task = self._loop.create_task(self._run())
        self.task.add_done_callback(self._fail_all)

    def send(self, submission: Submission) -> Ticket:
        """Submissions reach the validator in the order of these calls. Each answer is a `Confirmation`."""
        ticket = Ticket(submission, monotonic(), self._loop.create_future())
        if not self._queued:
            self._has_queued.set()
            if not self._sent:
                self._debt_since = ticket.sent_at
                self._debt_began.set()
        self._queued.append(ticket)
        if len(self._queued) + len(self._sent) >= self._sweep_at_entries:
            self._sweep()
        return ticket

    def _sweep(self) -> None:
        """Forgets what was given up, which would pile up at a validator that never answers."""
        self._queued = deque(ticket for ticket in self._queued if not ticket.answer.done())
        self._sent = {number: ticket for number, ticket in self._sent.items() if not ticket.answer.done()}
        self._sweep_at_entries = max(SWEEP_ENTRIES_MIN, 2 * (len(self._queued) + len(self._sent)))

    async def _run(self) -> None:
        call = Call(self._link.channel, "SubmitStream", api.Answers, with_pulses=True)
        try:
            async with asyncio.TaskGroup() as tasks:
                first_watch = tasks.create_task(self._watch(FIRST_PULSE_SECONDS))
                await call.open()
                tasks.create_task(self._write(call))
                tasks.create_task(self._read(call, tasks, first_watch))
        finally:
            call.close()

    def _fail_all(self, task: asyncio.Task[None]) -> None:
        error = None if task.cancelled() else task.exception()
        if isinstance(error, ExceptionGroup):
            error = error.exceptions[0]
        for ticket in (*self._sent.values(), *self._queued):
            if not ticket.answer.done():
                # A refusal of the stream is no verdict on any one submission.
                ticket.answer.set_exception(Unreachable(f"its stream ended: {error or 'it was closed'}"))

    async def _write(self, call: Call[api.Answers]) -> None:
        """Takes all that is queued, so requests grow with the load and nothing waits for a timer."""
        while await self._has_queued.wait():
            submissions: list[bytes] = []
            room = REQUEST_BYTES_AMPLE
            while self._queued and room > 0:
                ticket = self._queued.popleft()
                if not ticket.answer.done():
                    submissions.append(ticket.encoded)
                    room -= len(ticket.encoded)
                    self._sent[self._next_number] = ticket
                    self._next_number += 1
            if not self._queued:
                self._has_queued.clear()
            if submissions:
                await call.send(api.Submissions(submissions=submissions))

    async def _watch(self, round_trip_max: float = inf) -> None:
        while True:
            if not (self._queued or self._sent):
                self._debt_began.clear()
                await self._debt_began.wait()
            await self._lookout.listen(self._quiet_since, min(self._round_trip, round_trip_max))

    def _quiet_since(self) -> float:
        return max(self._debt_since, self._link.channel.heard_at) if self._queued or self._sent else inf

    async def _read(
        self, call: Call[api.Answers], tasks: asyncio.TaskGroup, first_watch: asyncio.Task[None]
    ) -> None:
        answered, idle_until = 0, 0.0
        while True:
            reply = await call.receive()
            answered += len(reply.answers)
            is_owed = answered <= self._next_number and len(reply.finalities) <= len(reply.answers)
            require(is_owed, "it answers what was not sent")
            if not reply.answers:
                # Those of many seconds may arrive at once.
                idle_until = max(idle_until, monotonic() - 10) + 1 / IDLE_MESSAGES_PER_SECOND_MAX
                require(idle_until < monotonic(), "it floods its stream")
            if reply.pulse:
                if self._round_trip == inf:
                    first_watch.cancel()
                    tasks.create_task(self._watch())
                self._round_trip = min(self._round_trip, monotonic() - self._debt_since)
            self._forget_given_up()
            for finality in reply.finalities:
                try:
                    sealed = await self._link.prove(decode(finality, Finality.read))
                except BeforeCheckpoint:
                    sealed = None
                self._forget_given_up()
                self._newest_first.appendleft(sealed)
            for answer in reply.answers:
                ticket = self._sent.pop(answer.number, None)
                if ticket is not None and not ticket.answer.done():
                    try:
                        ticket.answer.set_result(self._confirm(answer, ticket.submission))
                    except SETBACKS as setback:
                        ticket.answer.set_exception(setback.with_traceback(None))

    def _forget_given_up(self) -> None:
        if self._recovery_round != self._link.proved.recovery_round:
            self._recovery_round = self._link.proved.recovery_round
            self._newest_first.clear()

    def _confirm(self, answer: api.Answer, submission: Submission) -> Confirmation:
        proof = answer.inclusion
        if not proof:
            raise Word.of(answer.refusal, is_signed=False)
        inclusion = decode(proof, lambda reader: Inclusion.read(reader, submission))
        first = inclusion.entry.submission
        is_ours = first is submission or submission.content.repeats(first.content)
        require(is_ours, "the receipt is for another submission")
        for sealed in self._newest_first:
            if sealed is not None and inclusion.height in sealed.headers:
                return sealed.confirm(inclusion)
        raise Hearsay(f"nothing that this client believes proves block {inclusion.height}")
