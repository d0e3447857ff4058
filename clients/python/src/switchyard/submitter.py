"""Sends each submission to the favourite validator, and starts a race only if that one fails or is slow."""

import asyncio
from collections import deque
from time import monotonic

from .errors import Unanswered
from .race import Begun, Race
from .receipt import Confirmation
from .results import ALL_EPOCHS, Answer, confirmation_of, signed_receipt, witnesses_needed
from .setback import SETBACKS
from .stream import Ticket
from .submission import Submission
from .v1 import validator_pb2 as api
from .validators import Validator, Validators

# More than this only wait. A process that has more than it can check makes every validator look slow.
IN_FLIGHT_MAX = 10_000
SUBMISSION_BYTES_MAX = 128 << 10
WATCH_SECONDS = 0.01


class Submitter:
    def __init__(self, validators: Validators) -> None:
        self.validators = validators
        self._places = asyncio.Semaphore(IN_FLIGHT_MAX)
        self._oldest_first: deque[Ticket] = deque()

    async def submit(self, submission: Submission) -> Confirmation:
        if len(submission.encode()) > SUBMISSION_BYTES_MAX:
            raise ValueError(f"a submission has up to {SUBMISSION_BYTES_MAX} bytes")
        validators, began = self.validators, monotonic()
        await self._places.acquire()
        try:
            now, validator = monotonic(), validators.favourite
            if now - began > validators.timeout_seconds > 0:
                raise Unanswered(f"this call has sent nothing, since {IN_FLIGHT_MAX} others are in flight")
            if validator.is_suspect or validators.is_probe_due(now):
                return await self._race(submission, began)
            validator.note_request(now)
            ticket = validator.stream().send(submission)
            if not self._oldest_first:
                validators.loop.call_later(WATCH_SECONDS, self._watch)
            self._oldest_first.append(ticket)
            try:
                confirmation: Confirmation | None = await ticket.answer
            except SETBACKS:
                confirmation = None
            if confirmation is None:
                return await self._race(submission, began, validator, (ticket.answer, ticket.sent_at))
            validator.note_reply(ticket.sent_at)
            validators.note_answer(validator, ticket.sent_at, monotonic())
            return confirmation
        finally:
            self._places.release()

    def _watch(self) -> None:
        """Wakes those that are overdue with None, and leaves each a new future for its answer."""
        validators, tickets = self.validators, self._oldest_first
        overdue_before = monotonic() - min(validators.patience, validators.timeout_seconds)
        while tickets and (tickets[0].answer.done() or tickets[0].sent_at < overdue_before):
            ticket = tickets.popleft()
            if not ticket.answer.done():
                ticket.answer.set_result(None)
                ticket.answer = validators.loop.create_future()
        if tickets:
            validators.loop.call_later(WATCH_SECONDS, self._watch)

    async def _race(
        self,
        submission: Submission,
        began: float,
        first: Validator | None = None,
        begun: Begun[Answer] | None = None,
    ) -> Confirmation:
        encoded = submission.encode()

        def ask(validator: Validator, signed: bool) -> asyncio.Future[Answer]:
            if not signed:
                return validator.stream().send(submission).answer
            request = api.SubmitRequest(submission=encoded, known_epoch=ALL_EPOCHS)
            return asyncio.create_task(
                signed_receipt(validator, "Submit", request, submission.content.repeats)
            )

        race = Race(self.validators, ask, witnesses_needed, len(encoded))
        return confirmation_of(await race.run(first, begun=begun, began=began))
