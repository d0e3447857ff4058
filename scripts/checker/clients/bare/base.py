"""Signs and submits over bare gRPC, and notes what each answer claims."""

from __future__ import annotations

import asyncio
from collections.abc import Sequence
from typing import Any

import formats as F
from api import Failure, Message, Validator, encode
from clients.worker import Worker
from formats.basics import SECOND
from formats.writer import Line
from kinds import Json, Name, Pair, Parsed
from layout import host, observer
from record import Call, wall


def split_receipt(data: bytes) -> tuple[list[Parsed], Json]:
    r = F.Reader(data)
    handoffs, a = r.list(r.handoff), r.at
    r.finality()
    return handoffs, {"finality": data[a : r.at], "inclusion": data[r.at :]}


class Caller(Worker):
    def __init__(self, *args: Any) -> None:
        super().__init__(*args)
        self.channels, self.sent, self.placed, self.top, self.keys, self.time = {}, [], [], 1, {}, 0

    def to(self, name: str) -> Validator:
        if name not in self.channels:
            self.channels[name] = Validator(f"{name}:7401")
        return self.channels[name]

    def validator(self) -> str:
        return host(self.rng.choice(self.board["honest"]))

    def reader(self) -> str:
        return observer(self.rng.randrange(2)) if self.chance(0.2) else self.validator()

    def via(self, name: str, ids: str) -> str:
        return ids + " operations/observers R6" * (name in (observer(0), observer(1)))

    def key(self, a: int) -> Pair:
        return self.keys.get(a) or self.genesis.key(a)

    def sign(
        self,
        lines: list[Line] | None = None,
        name: Name | None = None,
        age: float = 0,
        key: Pair | None = None,
        action: bytes | None = None,
        **terms: Any,
    ) -> Parsed:
        id = F.new_id(self.rng, max(wall(), self.time) - int(age * SECOND))
        generation = bytes.fromhex(self.board["generation"])
        raw = F.submission(
            self.genesis.id,
            key or self.key(F.actor(lines[0])),
            id,
            generation,
            action or F.action_of(lines),
            name,
            **terms,
        )
        self.sent.append(s := F.parse("submission", raw))
        s.tries = s.refusals = 0
        if s.kind == 1 and (o := s.order).kind in (1, 2):
            field, value = ("frozen", o.frozen) if o.kind == 1 else ("key", o.key)
            self.log.add("order", id=(s.scope, s.id), subject=(o.account, field), value=value)
        return s

    def answer(self, call: Call, s: Parsed, got: Failure | Json) -> Parsed | None:
        """`got` is a Failure, or a receipt's parts. Returns the entry, if any."""
        if not isinstance(got, Failure):
            x = F.parse("inclusion", got["inclusion"])
            self.top, self.time = x.height, F.Reader(got["finality"][52:60]).u64()
            call.claim(
                "receipt",
                "1 reference/promises crates/types"
                + " P1 crates/api" * (s.tries > 1)
                + " concepts/paying-once" * (x.entry.sub.id != s.id),
                height=x.height,
                sent=s.raw,
                **got,
            )
            return x.entry
        if got.cause == "expired":
            call.claim(
                "never",
                "P6 crates/api crates/settlement/ledger" + " guides/paying" * (s.not_after is not None),
                scope=s.scope,
                id=s.id,
            )
        elif got.cause in ("busy", "behind", "read_only"):
            s.refusals += 1
        elif got.cause == "conflict" and s.name:
            call.claim(
                "conflict",
                "concepts/paying-once",
                actors=list({F.actor(line) for line in s.lines}) or [s.scope],
                label=s.name[0],
                job=s.name[1],
            )
        elif got.cause:
            call.check(
                "reference/errors",
                got.cause
                in [
                    "early",
                    "unknown_payer",
                    "unauthorised",
                    "out_of_order",
                    "full",
                    "outcome_unknown",
                    "used",
                    "overtaken",
                    "paused",
                ],
                "an unfounded refusal",
            )

    async def submit(self, s: Parsed, name: str | None = None) -> Parsed | None:
        s.tries += 1
        with self.log.call(
            "grpc", ("Submit", name := name or self.validator(), s.id.hex(), s.name, s.lines[:1])
        ) as call:
            got = await self.to(name).call("Submit", encode((1, s.raw)), 5)
            call.reply = got if isinstance(got, Failure) else got.int(2)
            if not isinstance(got, Failure):
                handoffs, got = split_receipt(got.bytes(1))
                call.check(
                    "P10",
                    all(h.headers[0].next.era_first == h.headers[0].next.number for h in handoffs),
                    "a handoff that begins no era",
                )
            return self.answer(call, s, got)

    async def finish(self) -> None:
        for s in self.sent:
            if s.tries and s.tries == s.refusals:
                with self.log.call("grpc", ("only busy or behind", s.id.hex())) as call:
                    call.claim("never", "P6 P13", scope=s.scope, id=s.id)

    async def pause(self, *choices: float) -> None:
        await asyncio.sleep(self.rng.choice(choices) * self.rng.uniform(0.9, 1.1))

    async def ask(
        self, call: Call, name: str, method: str, *fields: tuple[int, int | bytes | None]
    ) -> tuple[Message | None, str | None]:
        got = await self.to(name).call(method, encode(*fields), 5)
        call.reply = got if isinstance(got, Failure) else None
        return (None, got.cause) if isinstance(got, Failure) else (got, None)

    async def accounts(self, numbers: Sequence[int], height: int | None = None) -> list[Message]:
        proofs = self.chance(0.3)
        with self.log.call("grpc", ("GetAccounts", name := self.reader(), numbers, height)) as call:
            got, _ = await self.ask(
                call, name, "GetAccounts", *((1, a) for a in numbers), (2, height), (3, not proofs), (5, True)
            )
            if got is None:
                return []
            if height is None:
                call.claim("fresh", self.via(name, "P7 reference/promises 3"), height=got.int(1))
                self.top = got.int(1)
            call.check("crates/api", height in (None, got.int(1)), "another height")
            for a, x in zip(numbers, states := list(map(Message, got.all(2))), strict=False):
                fields = (
                    {}
                    if x.int(9)
                    else {
                        "member": x.int(1),
                        "key": x.bytes(2),
                        "balance": x.int(3),
                        "frozen": bool(x.int(4)),
                        "currency": x.int(6),
                        "held": x.int(7),
                        "fence": x.int(8),
                    }
                )
                call.claim(
                    "account",
                    "3 reference/promises" + " operations/recovering" * (x.int(1) == 65535),
                    number=a,
                    height=got.int(1),
                    **fields,
                )
                if x.bytes(5) and fields and got.int(1):
                    call.claim(
                        "proof", "crates/api crates/types", number=a, height=got.int(1), proof=x.bytes(5)
                    )
            return states
