"""The client for programs that do not use asyncio. It runs an `AsyncClient` on a background thread."""

import asyncio
import os
import threading
import weakref
from collections.abc import Coroutine, Iterable, Iterator
from functools import partial
from typing import Any, Self, TypeVar
from uuid import UUID

from .async_client import AsyncClient
from .credits import Credit
from .crypto import SecretKey
from .genesis import Account
from .network import Network
from .receipt import Confirmation
from .submission import Submission, Transfer

T = TypeVar("T")

_LOOPS: dict[int, asyncio.AbstractEventLoop] = {}


class Client:
    """Threads may share one. Each call is as `AsyncClient` describes it."""

    def __init__(
        self,
        network: Network,
        validator: int | None = None,
        timeout_seconds: float = 30.0,
        *,
        cross_check: bool = True,
    ) -> None:
        self._new_client = partial(AsyncClient, network, validator, timeout_seconds, cross_check=cross_check)
        self._client, self._process = self._new_client(), os.getpid()
        self._finalizer: weakref.finalize[Any, Any] | None = None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        if self._finalizer is not None:
            _run(self._connected().close())

    def sign(self, key: SecretKey, transfers: Iterable[Transfer], name: str | None = None) -> Submission:
        return self._own().sign(key, transfers, name)

    def submit(self, submission: Submission) -> Confirmation:
        return _run(self._connected().submit(submission))

    def receipt(self, payer: int, id_or_name: UUID | str, part: int = 0) -> Confirmation:
        return _run(self._connected().receipt(payer, id_or_name, part))

    def account(self, number: int) -> Account:
        return _run(self._connected().account(number))

    def latest_account(self, number: int) -> Account:
        return _run(self._connected().latest_account(number))

    def block_hash(self, height: int) -> bytes:
        return _run(self._connected().block_hash(height))

    def credits(
        self,
        from_height: int,
        until_height: int | None = None,
        *,
        account: int | None = None,
        member: int | None = None,
        last_block: bytes | None = None,
    ) -> Iterator[Credit]:
        # The event loop closes the generator once it is dropped.
        runs = self._connected().runs_of_credits(from_height, until_height, account, member, last_block)

        async def next_run() -> Iterator[Credit] | None:
            return await anext(runs, None)

        while credits := _run(next_run()):
            yield from credits

    def _own(self) -> AsyncClient:
        if self._process != os.getpid():
            # A fork has copied the parent's connections, and not its thread.
            self._client, self._process, self._finalizer = self._new_client(), os.getpid(), None
        return self._client

    def _connected(self) -> AsyncClient:
        self._own()
        if self._finalizer is None:
            self._finalizer = weakref.finalize(self, _close_dropped, self._client, self._process)
            self._finalizer.atexit = False
        return self._client


def _close_dropped(client: AsyncClient, process: int) -> None:
    if process == os.getpid():
        asyncio.run_coroutine_threadsafe(client.close(), _loop())


def _run(call: Coroutine[Any, Any, T]) -> T:
    answer = asyncio.run_coroutine_threadsafe(call, _loop())
    try:
        return answer.result()
    finally:
        answer.cancel()


def _loop() -> asyncio.AbstractEventLoop:
    """All the clients of a process share one, since many threads would only contend for the interpreter."""
    process = os.getpid()
    if process not in _LOOPS:
        loop = asyncio.new_event_loop()
        if _LOOPS.setdefault(process, loop) is loop:
            threading.Thread(target=loop.run_forever, name="switchyard", daemon=True).start()
        else:
            loop.close()
    return _LOOPS[process]
