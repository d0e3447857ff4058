"""A connection to one validator's API that knows whether bytes are still coming.

grpclib is used for that reason: grpcio shows nothing of a reply until all of it has come.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from time import monotonic
from typing import Any, Generic, TypeVar

import grpclib.client
from google.protobuf.message import Message
from grpclib.config import Configuration
from grpclib.const import Cardinality
from grpclib.protocol import H2Protocol

from .network import Network, split_address
from .setback import Setback, Unreachable, Word

R = TypeVar("R", bound=Message)

REPLY_BYTES_MAX = 64 << 20
# Progress is a whole message or this many bytes, so that pings, pulses and a trickle are none.
PROGRESS_BYTES = 4096
MESSAGE_PREFIX_BYTES = 5
# With its frame of HTTP/2.
PULSE_BYTES = 16
# A stream that nobody reads must not use up the window of the others.
CONFIGURATION = Configuration(http2_connection_window_size=1 << 30)


class Channel(grpclib.client.Channel):
    """It connects when it is needed, and reads the certificates anew each time."""

    def __init__(self, network: Network, validator: int) -> None:
        super().__init__(*split_address(network.addresses[validator]), config=CONFIGURATION)
        self._network = network
        self._scheme = "http" if network.tls_folder is None else "https"
        self._uncounted_bytes = 0
        self.progress_at = 0.0
        self.heard_at = 0.0
        """When any bytes last came."""
        self.arriving = 0
        """How many messages have begun to arrive and are not whole yet."""

    async def _create_connection(self) -> H2Protocol:
        self._ssl = self._network.tls()
        return await super()._create_connection()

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


class Call(Generic[R]):
    """One gRPC call, of any kind. Whatever goes wrong in it is a `Setback`. It must be closed."""

    def __init__(self, channel: Channel, method: str, reply: type[R], with_pulses: bool = False) -> None:
        self._channel = channel
        path = f"/switchyard.v1.Validator/{method}"
        headers = {"switchyard-pulses": "1"} if with_pulses else None
        self._stream: Any = channel.request(path, Cardinality.STREAM_STREAM, Message, reply, metadata=headers)
        self._is_open = False

    async def open(self, only_request: Message | None = None) -> None:
        with self._failures():
            await self._stream.__aenter__()
            await self._stream.send_request()
            self._is_open = True
            self._read, self._stream._stream.recv_data = self._stream._stream.recv_data, self._read_part
            if only_request is not None:
                await self._stream.send_message(only_request, end=True)

    async def send(self, request: Message) -> None:
        with self._failures():
            await self._stream.send_message(request)

    async def receive(self) -> R:
        with self._failures():
            reply: R | None = await self._stream.recv_message()
            if reply is None:
                await self._stream.recv_trailing_metadata()
                raise Unreachable("it ended the call")
        if getattr(reply, "pulse", False):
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
        if size > REPLY_BYTES_MAX:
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
