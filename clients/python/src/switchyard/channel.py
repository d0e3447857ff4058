"""A connection to one validator's API that knows whether bytes are still coming.

grpclib is used for that reason: grpcio shows nothing of a reply until all of it has come.
"""

import asyncio
import socket
import threading
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
from time import monotonic
from typing import Any, Generic, TypeVar

import grpclib.client
from google.protobuf.message import Message
from grpclib.config import Configuration
from grpclib.const import Cardinality
from grpclib.protocol import H2Protocol

from .network import Network, split_address
from .setback import Setback, Unreachable, Word
from .v1 import validator_pb2 as api

R = TypeVar("R", bound=Message)

# Only a commit, or a page of a large network's handoffs, is longer. A liar's reply grows as it is decoded.
REPLY_BYTES_MAX = 4 << 20
HANDOFF_PAGE_BYTES_PER_VALIDATOR = 128 * 192
# Progress is a whole answer or this many bytes, so that pings, pulses and a trickle are none.
PROGRESS_BYTES = 4096
# An empty message is progress too, for as long as what was sent would take on the slowest line.
SLOWEST_LINE_BYTES_PER_SECOND = 2_000
MESSAGE_PREFIX_BYTES = 5
# With its frame of HTTP/2.
PULSE_BYTES = 16
# A stream that nobody reads must not use up the window of the others.
CONFIGURATION = Configuration(http2_connection_window_size=1 << 30)


class Channel(grpclib.client.Channel):
    """It connects when it is needed, and reads the certificates anew each time."""

    def __init__(self, network: Network, validator: int) -> None:
        self._address = split_address(network.addresses[validator])
        super().__init__(*self._address, config=CONFIGURATION)
        self._network = network
        self._scheme = "http" if network.tls_folder is None else "https"
        self.reply_bytes_max = max(REPLY_BYTES_MAX, HANDOFF_PAGE_BYTES_PER_VALIDATOR * len(network.addresses))
        self._uncounted_bytes = 0
        self.progress_at = 0.0
        self.heard_at = 0.0
        """When any bytes last came."""
        self.arriving = 0
        """How many messages have begun to arrive and are not whole yet."""

    async def _create_connection(self) -> H2Protocol:
        tls, loop = self._network.tls(), asyncio.get_running_loop()
        host, port = self._address

        async def connect(address: str) -> H2Protocol:
            name = host if tls else None
            made = await loop.create_connection(
                self._protocol_factory, address, port, ssl=tls, server_hostname=name
            )
            return made[1]

        *others, last = await _resolve(host, port)
        for address in others:
            with suppress(OSError):
                return await connect(address)
        return await connect(last)

    def _protocol_factory(self) -> H2Protocol:
        channel = self

        class Metered(H2Protocol):
            def data_received(self, data: bytes) -> None:
                channel.heard_at = monotonic()
                channel._uncounted_bytes += len(data)
                if channel._uncounted_bytes >= PROGRESS_BYTES:
                    channel.note_progress()
                super().data_received(data)

        return Metered(grpclib.client.Handler(), self._config, self._h2_config)

    def note_progress(self) -> None:
        self._uncounted_bytes, self.progress_at = 0, monotonic()


async def _resolve(host: str, port: int) -> list[str]:
    """On a thread of its own, because Python shuts asyncio's pool down once the main thread has returned."""
    found: Future[list[str]] = Future()

    def look_up() -> None:
        if found.set_running_or_notify_cancel():
            try:
                found.set_result(
                    [str(its[4][0]) for its in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)]
                )
            except Exception as error:
                found.set_exception(error)

    threading.Thread(target=look_up, name="switchyard resolver", daemon=True).start()
    return await asyncio.wrap_future(found)


class Call(Generic[R]):
    """One gRPC call, of any kind. Whatever goes wrong in it is a `Setback`. It must be closed."""

    def __init__(self, channel: Channel, method: str, reply: type[R], with_pulses: bool = False) -> None:
        self._channel = channel
        path = f"/switchyard.v1.Validator/{method}"
        headers = {"switchyard-pulses": "1"} if with_pulses else None
        self._stream: Any = channel.request(path, Cardinality.STREAM_STREAM, Message, reply, metadata=headers)
        self._is_open = False
        self._sending_until = 0.0

    async def open(self, only_request: Message | None = None) -> None:
        with self._failures():
            await self._stream.__aenter__()
            await self._stream.send_request()
            self._is_open = True
            self._read, self._stream._stream.recv_data = self._stream._stream.recv_data, self._read_part
            if only_request is not None:
                await self._stream.send_message(only_request, end=True)

    async def send(self, request: Message) -> None:
        takes = request.ByteSize() / SLOWEST_LINE_BYTES_PER_SECOND
        self._sending_until = max(self._sending_until, monotonic()) + takes
        with self._failures():
            await self._stream.send_message(request)

    async def receive(self) -> R:
        with self._failures():
            reply: R | None = await self._stream.recv_message()
            if reply is None:
                await self._stream.recv_trailing_metadata()
                raise Unreachable("it ended the call")
        is_idle = isinstance(reply, api.Answers) and not reply.answers
        if is_idle and (getattr(reply, "pulse", False) or monotonic() > self._sending_until):
            self._channel._uncounted_bytes -= PULSE_BYTES
        else:
            self._channel.note_progress()
        return reply

    async def finish(self) -> None:
        """Waits for the validator to end the call, which then needs no reset."""
        with self._failures():
            await self._stream.recv_trailing_metadata()

    def close(self) -> None:
        if self._is_open:
            self._is_open = False
            if self._stream._stream.closable:
                self._stream._stream.reset_nowait()
            self._stream._release_stream()

    async def _read_part(self, size: int) -> bytes:
        if size > self._channel.reply_bytes_max:
            raise Unreachable(f"its reply has {size} bytes")
        is_body = size > MESSAGE_PREFIX_BYTES
        self._channel.arriving += is_body
        try:
            part: bytes = await self._read(size)
        finally:
            self._channel.arriving -= is_body
        return part

    @contextmanager
    def _failures(self) -> Iterator[None]:
        try:
            yield
        except Setback:
            raise
        # The libraries raise many types for a broken or hostile peer, assertions among them.
        except Exception as error:
            raise self._refusal() or Unreachable(repr(error)) from error

    def _refusal(self) -> Word | None:
        encoded = (self._stream.trailing_metadata or {}).get("switchyard-refusal-bin")
        return None if encoded is None else Word.decode(encoded, is_signed=False)


async def call(channel: Channel, method: str, request: Message, reply: type[R]) -> R:
    unary = Call(channel, method, reply)
    try:
        await unary.open(request)
        answer = await unary.receive()
        await unary.finish()
        return answer
    finally:
        unary.close()
