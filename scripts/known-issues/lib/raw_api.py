"""The bytes of submissions and of gRPC calls, written by hand so that any field can have any value."""

import json
import os
import re
import struct
import time
from collections.abc import Iterable, Sequence
from typing import Any

import blake3
import grpc
from nacl.signing import SigningKey
from net import Net

SERVICE = "/switchyard.v1.Validator/"
U16, U32, U64 = 2**16 - 1, 2**32 - 1, 2**64 - 1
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
    "unknown",
    "used",
    "out_of_names",
    "given_up",
    "overtaken",
    "history_unknown",
    "read_only",
    "newer_format",
    "paused",
]
OUTCOMES = [
    "settled",
    "insufficient_funds",
    "unknown_account",
    "frozen",
    "zero_amount",
    "opened",
    "weak_key",
    "not_held",
    "ledger_full",
    "not_approved",
    "lapsed",
    "unsuitable_protocol",
    "height_passed",
    "switch_pending",
    "no_such_switch",
    "too_soon",
    "held",
    "released",
    "linked_failed",
    "wrong_currency",
    "unknown_currency",
    "unknown_hold",
    "duplicate_hold",
    "already_accepted",
    "already_rejected",
    "deadline_passed",
    "deadline_too_far",
    "too_many_holds",
    "already_joined",
    "already_settled",
    "already_cancelled",
    "unbalanced",
    "not_issuer",
    "supply_full",
    "paused",
]


def varint(number: int) -> bytes:
    out = b""
    while number > 127:
        out, number = out + bytes([number & 127 | 128]), number >> 7
    return out + bytes([number])


def message(*pairs: tuple[int, int | bytes | None]) -> bytes:
    """A protobuf message of (number, value) pairs. A value of None is left out."""
    return b"".join(
        varint(number << 3) + varint(int(value))
        if isinstance(value, int)
        else varint(number << 3 | 2) + varint(len(value)) + value
        for number, value in pairs
        if value is not None
    )


def packed(numbers: Iterable[int]) -> bytes:
    return b"".join(map(varint, numbers))


def fields(data: bytes) -> dict[int, list[Any]]:
    """The lists of a protobuf message's values, by their numbers."""
    found, at = {}, 0

    def number() -> int:
        nonlocal at
        value = shift = 0
        while True:
            value, shift, at = value | (data[at] & 127) << shift, shift + 7, at + 1
            if data[at - 1] < 128:
                return value

    while at < len(data):
        key, value = number(), number()
        if key & 7 == 2:
            value, at = data[at : at + value], at + value
        found.setdefault(key >> 3, []).append(value)
    return found


def u8(n: int) -> bytes:
    return struct.pack("<B", n & 255)


def u16(n: int) -> bytes:
    return struct.pack("<H", n & U16)


def u32(n: int) -> bytes:
    return struct.pack("<I", n & U32)


def u64(n: int) -> bytes:
    return struct.pack("<Q", n & U64)


def option(value: bytes | None) -> bytes:
    return b"\0" if value is None else b"\1" + value


def now() -> int:
    return int(time.time() * 1e6)


def public(key: SigningKey) -> bytes:
    return bytes(key.verify_key)


def sized(items: str | bytes | Sequence[bytes]) -> bytes:
    """A list, or a string."""
    items = items.encode() if isinstance(items, str) else items
    return u32(len(items)) + (items if isinstance(items, bytes) else b"".join(items))


def digest(label: str, data: bytes) -> bytes:
    return blake3.blake3(data, key=("switchyard 1 " + label).encode().ljust(32, b"\0")).digest()


def transfer(payer: int, payee: int, amount: int, reference: str = "") -> bytes:
    return u32(payer) + u32(payee) + u64(amount) + sized(reference)


def line(
    payer: int,
    payee: int,
    amount: int,
    operation: bytes = b"\0",
    reference: str = "",
    tag: bytes | None = None,
    mark: bytes | None = None,
    linked: bool = False,
    returns: bool = False,
) -> bytes:
    flags = bool(tag) | bool(mark) << 1 | linked << 2 | returns << 3
    return transfer(payer, payee, amount, reference) + u8(flags) + (tag or b"") + (mark or b"") + operation


def deal(nonce: bytes, until: int, parties: Iterable[tuple[int, int]]) -> bytes:
    return (
        nonce
        + u64(until)
        + sized([u32(account) + net.to_bytes(16, "little", signed=True) for account, net in parties])
    )


def hold_id(generation: bytes, payer: int, id: bytes, number: int) -> bytes:
    def half(n):
        return digest("hold", (generation + u32(payer) + id + u32(n)).ljust(64, b"\0"))

    return half(number)[:16] + half(U32)[16:]


def transfers(all: Sequence[bytes]) -> bytes:
    return b"\0" + sized(all)


def lines(all: Sequence[bytes]) -> bytes:
    return b"\4" + sized(all)


def order(member: int, kind: int, body: bytes) -> bytes:
    return b"\1" + u16(member) + u8(kind) + body


def registry(member: int, body: bytes) -> bytes:
    """An order on the registry travels as the approvals of a motion."""
    count = -(-len(body) // 66)
    return order(member, 9, u64(U64) + bytes(33) + u32(count) + body.ljust(66 * count, b"\0"))


def contact(
    peer: str | None = None,
    api: str | None = None,
    api_certificates: list[bytes] | None = None,
    client_certificates: list[bytes] | None = None,
) -> bytes:
    return b"".join(
        option(None if its is None else sized(its))
        for its in (peer, api, api_certificates, client_certificates)
    )


def name(label: str, offsets: Sequence[tuple[int, int]], job: bytes | None = None) -> bytes:
    return (
        sized(label) + (job or os.urandom(16)) + sized([u32(first) + u32(total) for first, total in offsets])
    )


class Refused(Exception):
    pass


class Api:
    def __init__(self, address: str) -> None:
        options = [
            ("grpc.max_receive_message_length", -1),
            ("grpc.use_local_subchannel_pool", 1),
            ("grpc.enable_http_proxy", 0),
        ]
        options += [("grpc.initial_reconnect_backoff_ms", 100), ("grpc.max_reconnect_backoff_ms", 300)]
        self.address, self.channel = address, grpc.insecure_channel(address, options)

    @classmethod
    def of(cls, net: Net, validator: int) -> "Api":
        return cls(re.search(r'^api = "(.*)"', (net.home(validator) / "config.toml").read_text(), re.M)[1])

    def call(
        self,
        method: str,
        request: bytes = b"",
        timeout: float = 20,
        headers: Sequence[tuple[str, str]] = (),
        replies: int | None = None,
    ) -> Any:
        """The reply's bytes, or the first few `replies` of a stream. Raises `Refused` with the cause and the detail."""
        try:
            if replies is None:
                return self.channel.unary_unary(SERVICE + method)(request, timeout=timeout, metadata=headers)
            stream = self.channel.unary_stream(SERVICE + method)(request, timeout=timeout, metadata=headers)
            first = [reply for _, reply in zip(range(replies), stream, strict=False)]
            stream.cancel()
            return first
        except grpc.RpcError as error:
            refusal = dict(error.trailing_metadata() or ()).get("switchyard-refusal-bin")
            if refusal is None:
                raise Refused(error.code().name, error.details()) from None
            refusal = fields(refusal)
            raise Refused(CAUSES[refusal[1][0]], refusal.get(2, [b""])[0].decode()) from None

    def status(self) -> dict[int, list[Any]]:
        return fields(self.call("GetStatus", timeout=5))

    def height(self) -> int:
        return self.status().get(4, [0])[0]

    def submit(self, submission: bytes, timeout: float = 20) -> tuple[int, list[Any]]:
        """The height, and the outcomes' names. An opened account is given by its number."""
        reply = fields(self.call("Submit", message((1, submission), (2, 2**63)), timeout))
        receipt = reply[1][0]
        at = receipt.rfind(submission)
        if at < 0:
            return reply[2][0], ["repeat"]
        at, outcomes = at + len(submission) + 8, []
        for _ in range(struct.unpack_from("<I", receipt, at - 4)[0]):
            outcomes.append(
                struct.unpack_from("<I", receipt, at + 1)[0] if receipt[at] == 5 else OUTCOMES[receipt[at]]
            )
            at += 5 if receipt[at] == 5 else 1
        return reply[2][0], outcomes

    def motions(self) -> int:
        """The number that the next motion needs."""
        block = fields(self.call("GetBlock", message((1, self.height()))))[2][0]
        return struct.unpack_from("<Q", block, 140)[0]


class Signer:
    """Signs with the keys of a test network that has had no recovery."""

    def __init__(self, net: Net, api: Api) -> None:
        self.test = json.loads((net.dir / "genesis.json").read_text())["test"]
        self.network, self.keys = api.status()[2][0], {}
        self.generation = self.network

    def key(self, which: bytes) -> SigningKey:
        if which not in self.keys:
            self.keys[which] = SigningKey(digest("test key", u64(self.test["seed"]) + which))
        return self.keys[which]

    def validator(self, member: int) -> SigningKey:
        return self.key(b"\0" + u16(member))

    def operator(self, member: int) -> SigningKey:
        return self.key(b"\1" + u16(member))

    def account(self, number: int) -> SigningKey:
        return self.key(b"\2" + u32(number % (self.test.get("account_keys") or 2**32)))

    def signature(self, key: SigningKey, purpose: int, scope: bytes, text: bytes) -> bytes:
        return key.sign(b"\x25SWY1" + u8(purpose) + scope + text).signature

    def approved(self, purpose: int, motion: bytes, members: Iterable[int] = range(4)) -> bytes:
        return motion + sized(
            [
                u16(its) + self.signature(self.operator(its), purpose, self.generation, motion)
                for its in members
            ]
        )

    def new_id(self, lead_ms: int = 0) -> bytes:
        return (int(time.time() * 1000) + lead_ms).to_bytes(6, "big") + os.urandom(10)

    def sign(
        self,
        key: SigningKey,
        action: bytes,
        id: bytes | None = None,
        name: bytes | None = None,
        after: bytes | None = None,
        not_after: int | None = None,
        fence: int | None = None,
    ) -> bytes:
        terms = [
            name,
            after,
            None if not_after is None else u64(not_after),
            None if fence is None else u64(fence),
        ]
        flags = sum(1 << bit for bit, term in enumerate(terms) if term is not None)
        content = (
            (id or self.new_id())
            + b"\3"
            + self.generation[:8]
            + u8(flags)
            + b"".join(filter(None, terms))
            + action
        )
        return public(key) + self.signature(key, 1, self.network, content) + content
