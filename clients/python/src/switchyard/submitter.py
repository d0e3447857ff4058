"""Sends each submission to the favourite validator, and starts a race only if that one fails or is slow.

A race for each would cost half as much processor time again, and most of all just after a failure.
"""

import asyncio
from collections import deque
from time import monotonic

from .errors import Unanswered
from .race import Begun, Race
from .receipt import Confirmation
from .results import ALL_EPOCHS, Answer, confirmation_of, signed_receipt, witnesses_needed
from .setback import SETBACKS, Unreachable
from .stream import Ticket
from .submission import Submission
from .v1 import validator_pb2 as api
from .validators import Validator, Validators

# More than this only wait. A process that has more than it can check makes every validator look slow.
IN_FLIGHT_MAX = 10_000
SUBMISSION_BYTES_MAX = 128 << 10
WATCH_SECONDS = 0.01
# A few races show whether the validator is at fault. If it is, all that wait on it move to another.
RACES_PER_WATCH = 4
TRIES_BEFORE_A_RACE = 2


class Submitter:
    def __init__(self, validators: Validators) -> None:
        self.validators = validators
        self._places = asyncio.Semaphore(IN_FLIGHT_MAX)
        self._oldest_first: deque[tuple[Validator, Ticket, float]] = deque()
        """With the deadline of each."""

    async def submit(self, submission: Submission, may_be_old: bool, held_seconds: float) -> Confirmation:
        """The call has spent `held_seconds` of its timeout already."""
        if len(submission.encode()) > SUBMISSION_BYTES_MAX:
            raise ValueError(f"a submission has up to {SUBMISSION_BYTES_MAX} bytes")
        validators, began = self.validators, monotonic() - held_seconds
        await self._places.acquire()
        try:
            if monotonic() - began > validators.timeout_seconds > 0:
                raise Unanswered(f"this call has sent nothing, since {IN_FLIGHT_MAX} others are in flight")
            for _ in range(TRIES_BEFORE_A_RACE):
                now, validator = monotonic(), validators.favourite
                if validator.is_suspect or validators.is_probe_due(now) or validators.is_closed:
                    break
                validator.note_request(now)
                ticket = validator.stream().send(submission)
                if not self._oldest_first:
                    validators.loop.call_later(WATCH_SECONDS, self._watch)
                self._oldest_first.append((validator, ticket, began + validators.timeout_seconds))
                confirmation: Confirmation | None = None
                try:
                    confirmation = await ticket.answer
                except Unreachable:
                    validators.suspect(validator)
                except SETBACKS:
                    return await self._race(submission, may_be_old, began, validator, (ticket.answer, now))
                if confirmation is not None:
                    validator.note_reply(now)
                    validators.note_answer(validator, now, monotonic())
                    return confirmation
                if not validator.is_suspect or validators.favourite.is_suspect:
                    return await self._race(submission, may_be_old, began, validator, (ticket.answer, now))
                ticket.answer.cancel()
            return await self._race(submission, may_be_old, began)
        finally:
            self._places.release()

    def _watch(self) -> None:
        """Wakes with None those that should wait no longer, and leaves each a new future for its answer."""
        validators, waiting, now = self.validators, self._oldest_first, monotonic()
        races = RACES_PER_WATCH
        while waiting:
            validator, ticket, deadline = waiting[0]
            if not ticket.answer.done():
                if not validator.is_suspect and now < deadline:
                    if not races or now < ticket.sent_at + validators.patience:
                        validators.loop.call_later(WATCH_SECONDS, self._watch)
                        return
                    races -= 1
                ticket.answer.set_result(None)
                ticket.answer = validators.loop.create_future()
            waiting.popleft()

    async def _race(
        self,
        submission: Submission,
        may_be_old: bool,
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

        race = Race(self.validators, ask, witnesses_needed, len(encoded), may_be_old=may_be_old)
        return confirmation_of(await race.run(first, begun=begun, began=began))
