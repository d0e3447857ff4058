"""Makes a blocking method and an asynchronous one out of each call of the engine."""

import asyncio
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator
from functools import wraps
from typing import Any, Concatenate, ParamSpec, Protocol, TypeVar
from weakref import WeakKeyDictionary

from ._native import Call, Engine, Feed, Mailbox

P = ParamSpec("P")
T = TypeVar("T")

_MAILBOXES: WeakKeyDictionary[asyncio.AbstractEventLoop, Mailbox] = WeakKeyDictionary()


class _HasEngine(Protocol):
    _engine: Engine


def block_on(call: Call[T]) -> T:
    call.wait()
    result = call.result()
    return block_on(result) if isinstance(result, Call) else result


async def wait_for(call: Call[T]) -> T:
    loop = asyncio.get_running_loop()
    ended: asyncio.Future[None] = loop.create_future()
    mailbox = _MAILBOXES.get(loop) or _open_mailbox(loop)
    try:
        call.start(mailbox, ended)
        await ended
    except BaseException:
        call.cancel()
        raise
    result = call.result()
    return await wait_for(result) if isinstance(result, Call) else result


def _open_mailbox(loop: asyncio.AbstractEventLoop) -> Mailbox:
    mailbox = Mailbox()
    loop.add_reader(mailbox.fileno(), mailbox.serve)
    _MAILBOXES[loop] = mailbox
    return mailbox


def blocking(begin: Callable[Concatenate[Engine, P], Call[T]]) -> Callable[Concatenate[_HasEngine, P], T]:
    @wraps(begin)
    def method(client: _HasEngine, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return block_on(begin(client._engine, *args, **kwargs))

    return method


def awaitable(
    begin: Callable[Concatenate[Engine, P], Call[T]],
) -> Callable[Concatenate[_HasEngine, P], Coroutine[Any, Any, T]]:
    @wraps(begin)
    async def method(client: _HasEngine, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await wait_for(begin(client._engine, *args, **kwargs))

    return method


def blocking_feed(
    begin: Callable[Concatenate[Engine, P], Feed[T]],
) -> Callable[Concatenate[_HasEngine, P], Generator[T, None, None]]:
    @wraps(begin)
    def method(client: _HasEngine, /, *args: P.args, **kwargs: P.kwargs) -> Generator[T, None, None]:
        feed = begin(client._engine, *args, **kwargs)
        while run := block_on(feed.take(1)):
            yield run[0]

    return method


def awaitable_feed(
    begin: Callable[Concatenate[Engine, P], Feed[T]],
) -> Callable[Concatenate[_HasEngine, P], AsyncGenerator[T, None]]:
    @wraps(begin)
    async def method(client: _HasEngine, /, *args: P.args, **kwargs: P.kwargs) -> AsyncGenerator[T, None]:
        feed = begin(client._engine, *args, **kwargs)
        while run := await wait_for(feed.take(1)):
            yield run[0]

    return method


def blocking_runs(
    begin: Callable[Concatenate[Engine, P], Feed[T]],
) -> Callable[Concatenate[_HasEngine, P], Generator[list[T], None, None]]:
    @wraps(begin)
    def method(client: _HasEngine, /, *args: P.args, **kwargs: P.kwargs) -> Generator[list[T], None, None]:
        feed = begin(client._engine, *args, **kwargs)
        while run := block_on(feed.take()):
            yield run

    return method


def awaitable_runs(
    begin: Callable[Concatenate[Engine, P], Feed[T]],
) -> Callable[Concatenate[_HasEngine, P], AsyncGenerator[list[T], None]]:
    @wraps(begin)
    async def method(
        client: _HasEngine, /, *args: P.args, **kwargs: P.kwargs
    ) -> AsyncGenerator[list[T], None]:
        feed = begin(client._engine, *args, **kwargs)
        while run := await wait_for(feed.take()):
            yield run

    return method
