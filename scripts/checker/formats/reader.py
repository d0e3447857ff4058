"""Reads blocks, receipts and their parts."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from formats.basics import H, u32
from formats.writer import OPERATIONS, OUTCOMES, Deal, Line, actor
from kinds import Parsed, Scope

ENVELOPE = b"\xff" * 8 + bytes(33)  # The motion of order 9 that announces an order on the registry


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def take(self, n: int) -> bytes:
        self.at += n
        if self.at > len(self.data):
            raise ValueError("the bytes end early")
        return self.data[self.at - n : self.at]

    def int(self, n: int) -> int:
        return int.from_bytes(self.take(n), "little")

    def u8(self) -> int:
        return self.take(1)[0]

    def u16(self) -> int:
        return self.int(2)

    def u32(self) -> int:
        return self.int(4)

    def u64(self) -> int:
        return self.int(8)

    def hash(self) -> bytes:
        return self.take(32)

    def blob(self) -> bytes:
        return self.take(self.u32())

    def string(self) -> str:
        return self.blob().decode()

    def list(self, item: Callable[[], Any]) -> list[Any]:
        return [item() for _ in range(self.u32())]

    def option(self, item: Callable[[], Any]) -> Any:
        return item() if self.u8() else None

    def extensions(self) -> dict[int, bytes]:
        return dict(self.list(lambda: (self.u16(), self.blob())))

    def switch(self) -> tuple[str, int, int]:
        return self.string(), self.u8(), self.u64()

    def approvals(self) -> list[tuple[int, bytes]]:
        return self.list(lambda: (self.u16(), self.take(64)))

    def scope(self) -> Scope:
        return ("member", self.u16()) if self.u8() else self.u32()

    def transfer(self) -> Line:
        return Line("pay", self.u32(), self.u32(), self.u64(), self.string())

    def contact(self) -> tuple[Any, ...]:
        return (
            self.option(self.string),
            self.option(self.string),
            self.option(lambda: self.list(self.hash)),
            self.option(lambda: self.list(self.hash)),
        )

    def deal(self) -> Deal:
        return Deal(
            self.take(16),
            self.u64(),
            tuple(self.list(lambda: (self.u32(), int.from_bytes(self.take(16), "little", signed=True)))),
        )

    def line(self) -> Line:
        t, flags = self.transfer(), self.u8()
        tag = self.take(16) if flags & 1 else None
        digest = self.hash() if flags & 2 else None
        op = OPERATIONS[self.u8()]
        return Line(
            op,
            *t[1:5],
            bool(flags & 4),
            tag,
            digest,
            bool(flags & 8),
            self.u64() if op == "hold" else None,
            self.hash() if op in ("accept", "reject", "release") else None,
            self.u64() if op == "accept" else None,
            self.take(4) if op == "reject" else None,
            self.deal() if op in ("join", "cancel") else None,
        )

    def order(self) -> Parsed:
        o = Parsed(kind=self.u8(), approvals=None)
        start = self.at
        match o.kind:
            case 0:
                o.key, o.currency, o.count = self.hash(), 0, 1
            case 1:
                o.account, o.frozen = self.u32(), bool(self.u8())
            case 2:
                o.account, o.key = self.u32(), self.hash()
            case 3 | 6:
                o.key, o.possession = self.hash(), self.take(64)
            case 4:
                o.purpose, o.number, o.switch, o.cancel = 3, self.u64(), self.switch(), self.u8()
            case 5:
                o.purpose, o.number, o.member, o.key = 7, self.u64(), self.u16(), self.hash()
            case 7:
                o.key, o.currency, o.count = self.hash(), self.u8(), self.u32()
            case 8:
                o.purpose = 9
                o.number = self.u64()
                o.currency = self.u8()
                o.code = self.string()
                o.exponent = self.u8()
                o.issuer = self.u16()
                o.key = self.hash()
            case 9 if self.take(41) == ENVELOPE:
                return Reader(self.take(66 * self.u32())).registry_order()
            case 10:
                o.purpose, o.number, o.version, o.threshold = 11, self.u64(), self.u8(), self.option(self.u8)
            case 11:
                o.purpose, o.number, o.member, o.retires = 12, self.u64(), self.u16(), self.u8()
                o.change = (
                    self.option(self.u16)
                    if o.retires
                    else (self.string(), self.hash(), self.hash(), self.contact(), self.take(128))
                )
            case 12:
                o.contact = self.contact()
            case _:
                raise ValueError(f"order {o.kind} is not modelled")
        if hasattr(o, "purpose"):
            o.motion, o.approvals = self.data[start : self.at], self.approvals()
        return o

    def registry_order(self) -> Parsed:
        o = Parsed(kind=9, what=self.u8(), approvals=None)
        match o.what:
            case 0:
                o.purpose, o.number, o.change = 14, self.u64(), self.u8()
                o.institution = self.u16() if o.change else None
                o.member = self.u16() if o.change else self.option(self.u16)
                o.motion, o.approvals = self.data[1 : self.at], self.approvals()
            case 1:
                kind = self.u8()
                o.target, o.stops = (kind, self.int(2 if kind else 4)), (self.u8(), self.u8())
            case 2 | 3:  # The number is the member's in an enrolment.
                o.institution, o.bics, o.ids = self.u16(), self.list(self.string), self.list(self.string)
            case 4:
                o.institution, runs = self.u16(), self.list(lambda: (self.u32(), self.u32()))
                o.accounts = [a for first, count in runs for a in range(first, first + count)]
            case 5:
                o.institution, o.accounts = self.u16(), self.list(self.u32)
                o.adapter, o.certificates = (
                    self.option(self.string),
                    self.option(lambda: self.list(self.hash)),
                )
                o.clients = self.option(lambda: self.list(self.hash))
            case 6:
                o.institution, o.member, o.key = self.u16(), self.u16(), self.hash()
                o.currency, o.count = self.u8(), self.u32()
        return o

    def submission(self) -> Parsed:
        start = self.at
        s = Parsed(
            key=self.hash(),
            signature=self.take(64),
            id=self.take(16),
            version=self.u8(),
            generation=self.take(8),
            lines=[],
        )
        flags = self.u8()
        s.name = (
            (self.string(), self.take(16), self.list(lambda: (self.u32(), self.u32()))) if flags & 1 else None
        )
        s.after = (self.scope(), self.take(16)) if flags & 2 else None
        s.not_after, s.fence = self.u64() if flags & 4 else None, self.u64() if flags & 8 else None
        s.action_at, s.kind = self.at - start, self.u8()
        match s.kind:
            case 0 if (
                self.data[self.at : self.at + 40004]
                == u32(2000) + self.data[self.at + 4 : self.at + 24] * 2000
            ):  # Bulk, which is read quickly
                s.lines = [Reader(self.take(40004)[4:]).transfer()] * 2000
                s.scope = s.lines[0].frm
            case 0 | 4:
                s.lines = self.list(self.line if s.kind else self.transfer)
                s.scope = actor(s.lines[0])
            case 1:
                s.scope, s.order = ("member", self.u16()), self.order()
            case 2 | 3:
                s.scope, s.detail = ("validator", self.u16()), self.take(16 if s.kind == 2 else 1)
            case 5:
                s.scope, s.raises = self.u32(), None if self.u8() else self.u64()
            case _:
                raise ValueError(f"action {s.kind} is not modelled")
        s.raw = self.data[start : self.at]
        return s

    def outcome(self) -> str:
        word = OUTCOMES[self.u8()]
        self.opened = self.u32() if word == "opened" else None
        return word

    def entry(self) -> Parsed:
        start = self.at
        return Parsed(
            sub=self.submission(),
            index=self.u32(),
            outcomes=self.list(self.outcome),
            opened=self.opened,
            raw=self.data[start : self.at],
        )

    def config(self) -> Parsed:
        c = Parsed(
            zero=self.u64(),
            version=self.u8(),
            number=self.u64(),
            protocol=self.string(),
            model=self.u8(),
            validators=self.list(self.hash),
            first_leader=self.u16(),
            rejoined=self.list(lambda: (self.u16(), self.take(16))),
            operators=self.list(self.hash),
            era_first=self.u64(),
            era=self.hash(),
            generation=self.hash(),
            ext=self.extensions(),
        )
        retired = int.from_bytes(c.ext.get(1, b""), "little")
        c.members, c.rollback = [m for m in range(len(c.validators)) if not retired >> m & 1], None
        if 2 in c.ext and (x := Reader(c.ext[2])).u8():
            c.rollback = Parsed(decision=x.hash(), next_account=x.u32(), next_member=x.u16())
            c.rollback.supersedes, c.rollback.version = x.list(lambda: x.take(8)), x.option(x.u8)
        x = Reader(c.ext.get(6, u32(0)))
        c.leavers = x.list(lambda: Parsed(member=x.u16(), change=x.option(x.u16), retires=True))
        return c

    def members(self) -> set[int]:
        bits = self.int(32)
        return {m for m in range(256) if bits >> m & 1}

    def sealed_blocks(self) -> Parsed:
        return Parsed(
            certified=self.u64(), block=self.hash(), unlisted=self.u32(), listed=self.list(self.hash)
        )

    def freshness(self) -> Parsed:
        return Parsed(
            path=self.list(lambda: (self.u8(), self.hash())),
            root=self.hash(),
            generation=self.hash(),
            signed=self.list(lambda: (self.u16(), self.option(self.u64), self.take(64))),
        )

    def hold_cell(self) -> bytes:
        """The cell that a `HoldProof` shows."""
        self.take(228)
        cell = self.u32()
        return self.leaf_proof()[0][cell % 4 * 96 :][:96]

    def labels(self) -> tuple[str, bytes | None, bytes | None, bool]:
        flags, length = self.u8(), self.u8()
        ref, tag, digest = self.take(35)[:length].decode(), self.take(16), self.hash()
        return ref, tag if flags & 1 else None, digest if flags & 2 else None, bool(flags & 4)

    def header(self) -> Parsed:
        start = self.at
        h = Parsed(
            height=self.u64(),
            parent=self.hash(),
            epoch=self.u64(),
            time=self.u64(),
            sequence=self.u64(),
            part=self.u32(),
            entries=self.u32(),
            transfers=self.u32(),
            entries_root=self.hash(),
            state_root=self.hash(),
            motions=self.u64(),
            pending_switch=self.option(self.switch),
            flags=self.u8(),
        )
        h.protocol = self.string() if h.flags & 2 else None
        h.generation, h.ext = (self.hash(), self.extensions()) if h.flags & 4 else (None, {})
        h.next = self.option(self.config)
        h.hash = H("header", self.data[start : self.at])
        return h

    def certificate(self) -> Parsed:
        start = self.at
        c = Parsed(
            kind=self.u8(), round=self.u64(), sequence=self.u64(), subject=self.hash(), variant=self.u8()
        )
        c.claim = (self.u64(), self.hash(), self.u8()) if c.variant == 2 else self.take(16 * c.variant)
        c.statement, c.signatures = self.data[start : self.at], self.approvals()
        return c

    def finality(self) -> Parsed:
        return Parsed(headers=self.list(self.header), certificate=self.certificate())

    def handoff(self) -> Parsed:
        return Parsed(headers=[self.header()], certificate=self.certificate())

    def inclusion(self) -> Parsed:
        return Parsed(height=self.u64(), position=self.u32(), entry=self.entry(), path=self.list(self.hash))

    def receipt(self) -> Parsed:
        return Parsed(handoffs=self.list(self.handoff), finality=self.finality(), inclusion=self.inclusion())

    def block(self) -> Parsed:
        return Parsed(header=self.header(), entries=self.list(self.entry))

    def leaf_proof(self) -> tuple[bytes, list[list[bytes]]]:
        return self.blob(), self.list(lambda: [self.hash(), self.hash(), self.hash()])

    def currencies(self) -> list[tuple[str, int, int | None, int, bool]]:
        return self.list(
            lambda: (self.string(), self.u8(), self.option(self.u32), self.u64(), bool(self.u8()))
        )

    def name_state(self) -> Parsed:
        if (kind := self.u8()) != 2:
            return Parsed(kind=kind, done=0, cuts=[])

        def part() -> Parsed:
            return Parsed(
                height=self.u64(),
                time=self.u64(),
                id=self.take(16),
                scope=self.scope(),
                index=self.u32(),
                first=self.u32(),
                results=self.list(lambda: (self.u16(), self.u16(), self.outcome())),
            )

        return Parsed(kind=kind, job=self.take(8), total=self.u32(), done=self.u32(), cuts=self.list(part))


def parse(what: str, data: bytes) -> Any:
    value = getattr(r := Reader(data), what)()
    if r.at != len(data):
        raise ValueError(f"bytes are left over after a {what}")
    return value
