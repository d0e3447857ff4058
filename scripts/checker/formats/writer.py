"""Writes lines and submissions."""

from __future__ import annotations

import random
from collections import namedtuple
from functools import lru_cache

from formats.basics import H, many, padded, sign, string, u8, u32, u64
from kinds import Name, Pair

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
OPERATIONS = ["pay", "hold", "accept", "reject", "release", "join", "cancel", "issue", "redeem"]
GOOD = ("settled", "held", "released", "opened")
Deal = namedtuple("Deal", "nonce until parties")
Line = namedtuple(
    "Line",
    "op frm to amount ref linked tag digest returns until hold held reason deal",
    defaults=("", False, None, None, False, None, None, None, None, None),
)


def id_time(id: bytes) -> int:
    return int.from_bytes(id[:6], "big") * 1000


def actor(line: Line) -> int:
    return line.to if line.op in ("accept", "reject") else line.frm


def new_id(rng: random.Random, us: int) -> bytes:
    raw = bytearray((us // 1000).to_bytes(6, "big") + rng.randbytes(10))
    raw[6], raw[8] = raw[6] & 15 | 0x70, raw[8] & 63 | 0x80
    return bytes(raw)


def deal_bytes(deal: Deal) -> bytes:
    return (
        deal.nonce
        + u64(deal.until)
        + many([u32(a) + net.to_bytes(16, "little", signed=True) for a, net in deal.parties])
    )


def deal_id(deal: Deal) -> bytes:
    return H("deal", deal_bytes(deal))


def hold_id(generation: bytes, payer: int, id: bytes, number: int) -> bytes:
    return b"".join(
        H("hold", padded(generation[:8], u32(payer), id, u32(k)))[at : at + 16]
        for at, k in ((0, number), (16, 2**32 - 1))
    )


def transfer_bytes(line: Line) -> bytes:
    return u32(line.frm) + u32(line.to) + u64(line.amount) + string(line.ref)


@lru_cache(4)
def line_bytes(line: Line) -> bytes:
    flags = bool(line.tag) | bool(line.digest) << 1 | line.linked << 2 | line.returns << 3
    rest = (
        u64(line.until)
        if line.op == "hold"
        else line.hold + u64(line.held)
        if line.op == "accept"
        else line.hold + line.reason
        if line.op == "reject"
        else line.hold
        if line.op == "release"
        else deal_bytes(line.deal)
        if line.deal
        else b""
    )
    return (
        transfer_bytes(line)
        + u8(flags)
        + (line.tag or b"")
        + (line.digest or b"")
        + u8(OPERATIONS.index(line.op))
        + rest
    )


def action_of(lines: list[Line]) -> bytes:
    if all(
        line.op == "pay" and not (line.linked or line.tag or line.digest or line.returns) for line in lines
    ):
        return b"\0" + many([transfer_bytes(line) for line in lines])
    return b"\4" + many([line_bytes(line) for line in lines])


def name_of(label: str, lines: list[Line], a: int = 0, b: int | None = None) -> Name:
    """The name for lines a to b of a job."""
    job = H("job", action_of([line._replace(until=0) if line.op == "hold" else line for line in lines]))[:16]
    actors = [actor(line) for line in lines]
    return label, job, [(actors[:a].count(x), actors.count(x)) for x in dict.fromkeys(actors[a:b])]


def claim_labels(label: str) -> list[str]:
    return [word + H("claim", string(label)).hex()[:32] for word in ("claim ", "second claim ")]


def submission(
    network: bytes,
    pair: Pair,
    id: bytes,
    generation: bytes,
    action: bytes,
    name: Name | None = None,
    after: tuple[int, bytes] | None = None,
    not_after: int | None = None,
    fence: int | None = None,
) -> bytes:
    fields = [
        name and string(name[0]) + name[1] + many([u32(a) + u32(b) for a, b in name[2]]),
        after and b"\0" + u32(after[0]) + after[1],
        None if not_after is None else u64(not_after),
        None if fence is None else u64(fence),
    ]
    content = (
        id
        + b"\3"
        + generation[:8]
        + u8(sum(bool(x) << k for k, x in enumerate(fields)))
        + b"".join(filter(None, fields))
        + action
    )
    return pair[0] + sign(pair, 1, network, content) + content
