"""Asks validators until one gives an answer that checks, or more of them agree than can lie."""

import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from queue import SimpleQueue
from typing import Any, TypeVar

import grpc
from google.protobuf.message import DecodeError

from .encoding import ProofError
from .epochs import Epochs
from .errors import Refused, Unanswered
from .genesis import liars_max
from .link import ATTEMPT_SECONDS, Link, SignedRefusal, challenge
from .network import Network
from .v1 import validator_pb2 as api

T = TypeVar("T")

PAUSE_SECONDS = 0.05
SETBACKS = (grpc.RpcError, ProofError, DecodeError, SignedRefusal)


class Validators:
    def __init__(self, network: Network, epochs: Epochs, first: int, timeout_seconds: float) -> None:
        self._links = [Link(network, validator, epochs) for validator in range(len(network.addresses))]
        self.witnesses = liars_max(len(self._links)) + 1
        self._current = first
        self._timeout_seconds = timeout_seconds

    def close(self) -> None:
        for link in self._links:
            link.close()

    def move_on(self) -> None:
        self._current = (self._current + 1) % len(self._links)

    def ask(self, attempt: Callable[[Link], T]) -> T:
        """The first good answer. It stays with the validator that gave it."""
        tally = _Tally(len(self._links), self._timeout_seconds)
        while True:
            link = self._links[self._current]
            with tally.recording(link):
                return attempt(link)
            self.move_on()
            tally.pause()

    def poll(self, question: api.Question, check: Callable[[Link, bytes], T]) -> Iterator[list[T]]:
        """Asks all at once. After each signed answer that checks, it yields each validator's latest."""
        tally = _Tally(len(self._links), self._timeout_seconds)
        answers: dict[int, T] = {}
        while True:
            request = challenge(question)
            calls = [(link, link.stub.Witness.future(request, ATTEMPT_SECONDS)) for link in self._links]
            try:
                for link, call in _as_they_end(calls):
                    with tally.recording(link):
                        answers[link.validator] = check(link, link.check_testimony(request, call.result()))
                        yield list(answers.values())
            finally:
                for _, call in calls:
                    call.cancel()
            tally.pause()


def _as_they_end(calls: list[tuple[Link, Any]]) -> Iterator[tuple[Link, Any]]:
    ended: SimpleQueue[tuple[Link, Any]] = SimpleQueue()
    for link, call in calls:
        call.add_done_callback(lambda call, link=link: ended.put((link, call)))
    return (ended.get() for _ in calls)


class _Tally:
    """The setbacks of one request."""

    def __init__(self, validators: int, timeout_seconds: float) -> None:
        self._validators = validators
        self._witnesses = liars_max(validators) + 1
        self._timeout_seconds = timeout_seconds
        self._deadline = time.monotonic() + timeout_seconds
        self._refusers: defaultdict[str, set[int]] = defaultdict(set)
        self._last = "the validators' answers differ"

    @contextmanager
    def recording(self, link: Link) -> Iterator[None]:
        """Swallows a setback, and raises `Refused` once a refusal stands."""
        try:
            yield
        except SETBACKS as error:
            reason = error.details() if isinstance(error, grpc.RpcError) else error
            self._last = f"validator {link.validator}: {str(reason)!r}"
            if isinstance(error, SignedRefusal) and (error.is_final or error.cause == "pruned"):
                self._refusers[error.cause].add(link.validator)
                # Any one validator may still hold what the others have pruned.
                needed = self._witnesses if error.is_final else self._validators
                if len(self._refusers[error.cause]) >= needed:
                    raise Refused(error.cause, error.detail) from None
            lost = (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED)
            if isinstance(error, grpc.RpcError) and error.code() in lost:
                link.close()

    def pause(self) -> None:
        if time.monotonic() >= self._deadline:
            if len(self._refusers["pruned"]) >= self._witnesses:
                raise Refused("pruned", "no validator that answers holds it any more")
            raise Unanswered(f"no answer within {self._timeout_seconds} s; {self._last}")
        time.sleep(PAUSE_SECONDS)
