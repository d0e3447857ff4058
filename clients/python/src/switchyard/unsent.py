"""The submissions that no validator has had yet.

A block that holds one is made after it was signed, so its receipt cannot be one that an earlier recovery has
undone, and it needs no witnesses.
"""

from collections import OrderedDict
from math import inf
from threading import Lock
from time import monotonic
from uuid import UUID

# Bytes that are kept for longer may have been given to another sender.
KEEPING_MAX_SECONDS = 1.0


class Unsent:
    """Any thread may sign."""

    def __init__(self) -> None:
        self._signed_at: OrderedDict[int, float] = OrderedDict()
        self._lock = Lock()

    def note(self, signed: UUID) -> None:
        with self._lock:
            self._signed_at[signed.int] = now = monotonic()
            while now - next(iter(self._signed_at.values())) > KEEPING_MAX_SECONDS:
                self._signed_at.popitem(last=False)

    def take(self, signed: UUID) -> bool:
        """True only for the first call that sends it."""
        with self._lock:
            return monotonic() - self._signed_at.pop(signed.int, -inf) <= KEEPING_MAX_SECONDS
