"""The client for programs that do not use asyncio. It runs an `AsyncClient` on a thread of its own."""

import asyncio
import os
import threading
import weakref
from collections.abc import Awaitable, Callable, Iterable, Iterator
from concurrent.futures import CancelledError, Future
from functools import partial
from typing import Self, TypeVar
from uuid import UUID

from .async_client import AsyncClient
from .credits import Credit
from .crypto import SecretKey
from .errors import Unanswered
from .genesis import Account
from .network import Network
from .race import CLOSED
from .receipt import Confirmation
from .submission import Submission, Transfer

T = TypeVar("T")


class Client:
    """Threads may share one. Each call is as `AsyncClient` describes it."""

    def __init__(self, network: Network, validator: int | None = None, timeout_seconds: float = 30.0) -> None:
        self._new_client = partial(AsyncClient, network, validator, timeout_seconds)
        self._client = self._new_client()
        self._worker: _Worker | None = None
        self._lock = threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections and ends the thread. A later call starts both again."""
        with self._lock:
            if self._worker is not None and self._worker.is_running():
                self._worker.stop()
                self._worker.thread.join()

    def sign(self, key: SecretKey, transfers: Iterable[Transfer], name: str | None = None) -> Submission:
        return self._client.sign(key, transfers, name)

    def submit(self, submission: Submission) -> Confirmation:
        return self._started().run(lambda client: client.submit(submission))

    def receipt(self, payer: int, id_or_name: UUID | str, part: int = 0) -> Confirmation:
        return self._started().run(lambda client: client.receipt(payer, id_or_name, part))

    def account(self, number: int) -> Account:
        return self._started().run(lambda client: client.account(number))

    def latest_account(self, number: int) -> Account:
        return self._started().run(lambda client: client.latest_account(number))

    def block_hash(self, height: int) -> bytes:
        return self._started().run(lambda client: client.block_hash(height))

    def credits(
        self,
        from_height: int,
        until_height: int | None = None,
        *,
        account: int | None = None,
        member: int | None = None,
        last_block: bytes | None = None,
    ) -> Iterator[Credit]:
        worker = self._started()
        # The event loop closes the generator once it is dropped.
        blocks = self._client.credits_by_block(from_height, until_height, account, member, last_block)
        while credits := worker.run(lambda _: anext(blocks, None)):
            yield from credits

    def _started(self) -> "_Worker":
        with self._lock:
            if self._worker is not None and self._worker.process != os.getpid():
                # A fork has copied the parent's connections, and not its thread.
                self._client = self._new_client()
            if self._worker is None or not self._worker.is_running():
                self._worker = _Worker(self._client)
                weakref.finalize(self, self._worker.stop).atexit = False
            return self._worker


class _Worker:
    def __init__(self, client: AsyncClient) -> None:
        self._client = client
        self.process = os.getpid()
        self._stopped: Future[None] = Future()
        started: Future[asyncio.AbstractEventLoop] = Future()

        async def serve() -> None:
            async with client:
                started.set_result(asyncio.get_running_loop())
                await asyncio.wrap_future(self._stopped)

        self.thread = threading.Thread(target=asyncio.run, args=(serve(),), name="switchyard", daemon=True)
        self.thread.start()
        self._loop = started.result()

    def is_running(self) -> bool:
        return self.process == os.getpid() and not self._stopped.done()

    def stop(self) -> None:
        if self.is_running():
            self._stopped.set_result(None)

    def run(self, call: Callable[[AsyncClient], Awaitable[T]]) -> T:
        async def in_loop() -> T:
            return await call(self._client)

        if not self.is_running():
            raise Unanswered(CLOSED)
        answer = asyncio.run_coroutine_threadsafe(in_loop(), self._loop)
        try:
            return answer.result()
        except CancelledError:
            raise Unanswered(CLOSED) from None
        finally:
            answer.cancel()
