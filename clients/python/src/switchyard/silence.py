"""Tells a validator that has fallen silent from a network that is slow.

While a validator owes answers on a stream, it sends pulses. When they stop, the client calls a few other
validators. If one of those replies first, the fault is not in this process or on its line.
"""

import asyncio
import random
from collections.abc import Callable
from contextlib import suppress
from math import inf
from time import monotonic
from typing import TYPE_CHECKING

from .channel import Call
from .setback import SETBACKS, Unreachable
from .v1 import validator_pb2 as api

if TYPE_CHECKING:
    from .validators import Validator, Validators

# Beyond a round trip. In this time TCP mends the loss of two or three pulses.
SILENCE_MIN_SECONDS = 0.12
# Each alarm doubles the silence that is allowed, so a bad line causes few.
ALARMS_MAX = 5
# One alarm is forgotten in each such time without another.
ALARM_MEMORY_SECONDS = 15.0
# With a third of the validators frozen, fewer than one call in 700 finds no other.
CALLED_MAX = 6


class Lookout:
    """Watches one validator."""

    def __init__(self, watched: "Validator", validators: "Validators") -> None:
        self._watched, self._validators = watched, validators
        self._alarms, self._alarmed_at = 0, 0.0

    async def listen(self, quiet_since: Callable[[], float], round_trip: float) -> None:
        """Waits out the silence that is allowed. Fails if it has lasted, and another validator stands in."""
        since, now = quiet_since(), monotonic()
        if since == inf:
            return
        alarms = max(0, self._alarms - int((now - self._alarmed_at) / ALARM_MEMORY_SECONDS))
        allowed = (SILENCE_MIN_SECONDS + round_trip) * 2**alarms
        await asyncio.sleep(max(since, self._alarmed_at) + allowed - now)
        if quiet_since() != since:
            return
        # A suspect is asked as a probe or for want of anyone else, and must get the time to answer.
        if self._watched.is_suspect:
            await asyncio.sleep(allowed)
            return
        self._alarms, self._alarmed_at = min(alarms + 1, ALARMS_MAX), monotonic()
        stand_in = await self._call_others(2 * allowed)
        if stand_in is not None and quiet_since() == since:
            self._validators.suspect(self._watched, stand_in)
            raise Unreachable("it has fallen silent")

    async def _call_others(self, seconds: float) -> "Validator | None":
        """The first to accept an empty stream, which is likely to be a near one."""
        others = [one for one in self._validators.all if one is not self._watched]
        # After an outage all others may still be suspects, since only the home is probed.
        others = [one for one in others if not one.is_suspect] or others
        first: asyncio.Future[Validator] = self._validators.loop.create_future()

        async def call(other: "Validator") -> None:
            stream = Call(other.channel, "SubmitStream", api.Answers, with_pulses=True)
            try:
                with suppress(*SETBACKS):
                    await stream.open(api.Submissions())
                    await stream.receive()
                    if not first.done():
                        first.set_result(other)
            finally:
                stream.close()

        async with asyncio.TaskGroup() as tasks:
            calls = [
                tasks.create_task(call(other)) for other in random.sample(others, len(others))[:CALLED_MAX]
            ]
            await asyncio.wait([first], timeout=seconds)
            for task in calls:
                task.cancel()
        return first.result() if first.done() else None
