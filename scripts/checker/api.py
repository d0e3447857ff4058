"""The calls of validator.proto over bare gRPC: one attempt at one validator, with no failover."""

from __future__ import annotations

from collections import namedtuple
from typing import Any

import grpc

CAUSES = [
    "unspecified",
    "busy",
    "behind",
    "pruned",
    "not_found",
    "malformed",
    "too_large",
    "bad_signature",
    "conflict",
    "expired",
    "early",
    "unknown_payer",
    "unauthorised",
    "out_of_order",
    "full",
    "outcome_unknown",
    "used",
    "out_of_names",
    "given_up",
    "overtaken",
    "history_unknown",
    "read_only",
    "newer_format",
    "paused",
]
OPTIONS = [
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 300),
    ("grpc.max_receive_message_length", 128 << 20),
]
# `cause` is None when the call failed in transport, which says nothing about its effect.
Failure = namedtuple("Failure", "cause height detail")


def _varint(n: int) -> bytes:
    out = bytearray()
    while n > 127:
        out.append(n & 127 | 128)
        n >>= 7
    return bytes(out + bytes([n]))


def encode(*fields: tuple[int, int | bytes | None]) -> bytes:
    """A protobuf message from (number, value) pairs. A value of None is left out."""
    out = []
    for number, value in fields:
        if isinstance(value, bytes):
            out.append(_varint(number << 3 | 2) + _varint(len(value)) + value)
        elif value is not None:
            out.append(_varint(number << 3) + _varint(int(value)))
    return b"".join(out)


class Message(dict):
    """A protobuf message, as the list of values of each field number."""

    def __init__(self, data: bytes) -> None:
        at = 0

        def varint() -> int:
            nonlocal at
            value = shift = 0
            while True:
                byte = data[at]
                at, value, shift = at + 1, value | (byte & 127) << shift, shift + 7
                if byte < 128:
                    return value

        while at < len(data):
            tag, value = varint(), varint()
            if tag & 7 == 2:
                value, at = data[at : at + value], at + value
            self.setdefault(tag >> 3, []).append(value)

    def int(self, number: int) -> int:
        return self.get(number, [0])[-1]

    def bytes(self, number: int) -> bytes:
        return self.get(number, [b""])[-1]

    def all(self, number: int) -> list[Any]:
        return self.get(number, [])


def refusal(data: bytes) -> Failure:
    message = Message(data)
    return Failure(CAUSES[message.int(1)], message.int(3), message.bytes(2).decode())


def failure(error: grpc.aio.AioRpcError) -> Failure:
    for key, value in error.trailing_metadata() or ():
        if key == "switchyard-refusal-bin":
            return refusal(value)
    return Failure(None, 0, f"{error.code().name}: {(error.details() or '')[:120]}")


class Validator:
    def __init__(self, address: str) -> None:
        self.channel = grpc.aio.insecure_channel(address, OPTIONS)

    async def call(
        self, method: str, request: bytes, timeout: float = 8, metadata: list[tuple[str, str]] | None = None
    ) -> Message | Failure:
        """A Message or a Failure."""
        try:
            return Message(
                await self.channel.unary_unary(f"/switchyard.v1.Validator/{method}")(
                    request, timeout=timeout, metadata=metadata
                )
            )
        except grpc.aio.AioRpcError as error:
            return failure(error)

    def follow(
        self,
        method: str,
        request: bytes,
        timeout: float | None = None,
        metadata: list[tuple[str, str]] | None = None,
    ) -> grpc.aio.UnaryStreamCall:
        return self.channel.unary_stream(f"/switchyard.v1.Validator/{method}")(
            request, timeout=timeout, metadata=metadata
        )

    def submit_stream(self, requests: list[bytes], timeout: float | None = None) -> grpc.aio.StreamStreamCall:
        return self.channel.stream_stream("/switchyard.v1.Validator/SubmitStream")(
            iter(requests), timeout=timeout
        )
