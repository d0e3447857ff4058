"""Every kind of read over bare gRPC."""

from __future__ import annotations

import grpc

import formats as F
from api import Message, encode, failure
from clients.bare.base import Caller, split_receipt
from formats.basics import SECOND
from layout import FENCED, FICKLE
from record import wall


class Reads(Caller):
    def numbers(self) -> list[int]:
        return [
            self.account(),
            self.account(FICKLE),
            self.account(FENCED),
            self.genesis.test["accounts"] + self.rng.randrange(-100, 60),
        ]

    def past(self) -> int:
        return max(1, self.top - int(self.rng.choice((3, 100, self.top)) * self.rng.random()))

    async def latest(self) -> None:
        await self.accounts(self.numbers())

    async def old(self) -> None:
        await self.accounts(self.numbers(), self.past())

    async def look_up(self) -> None:
        if not self.sent or type((s := self.recent(self.sent, 300)).scope) is not int:
            return
        label = s.name[0] if s.name and self.chance(0.6) else None
        with self.log.call("grpc", ("GetReceipt", name := self.reader(), s.scope, s.id.hex(), label)) as call:
            got, cause = await self.ask(
                call, name, "GetReceipt", (1, s.scope), (4, label.encode()) if label else (3, s.id)
            )
            if got is not None:
                call.claim(
                    "receipt",
                    self.via(name, "1 P1"),
                    height=got.int(2),
                    **split_receipt(got.bytes(1))[1],
                    **({"label": label} if label else {"id": s.id}),
                )
            elif cause == "not_found":
                call.claim(
                    "unnamed", "3 reference/promises", actor=s.scope, label=label
                ) if label else call.claim("pending", "3 reference/promises", scope=s.scope, id=s.id)

    async def outcomes(self) -> None:
        batch = [s for _ in range(8) if self.sent and type((s := self.recent(self.sent, 60)).scope) is int]
        with self.log.call("grpc", ("GetOutcomes", name := self.reader())) as call:
            got, _ = await self.ask(
                call, name, "GetOutcomes", *((1, s.scope) for s in batch), (2, b"".join(s.id for s in batch))
            )
            for s, x in zip(batch, map(Message, got.all(1) if got else ()), strict=False):
                if x.int(1):
                    call.claim("pending", "R1 R3", scope=s.scope, id=s.id)
                elif x.int(2):
                    call.claim(
                        "final",
                        "R1 R3",
                        scope=s.scope,
                        id=s.id,
                        height=x.int(2),
                        index=x.int(3),
                        outcomes=[F.OUTCOMES[o] for o in x.bytes(4)],
                    )

    async def names(self) -> None:
        batch = [s for _ in range(10) if self.sent and (s := self.recent(self.sent, 100)).name and s.lines]
        with self.log.call("grpc", ("GetNames", name := self.reader())) as call:
            got, _ = await self.ask(
                call, name, "GetNames", *((4, encode((1, s.scope), (3, s.name[0].encode()))) for s in batch)
            )
            for s, state in zip(batch, got.all(5) if got else (), strict=False):
                call.claim(
                    "name",
                    "concepts/paying-once crates/consensus/store P7",
                    actor=s.scope,
                    label=s.name[0],
                    state=state,
                )

    async def holds(self) -> None:
        if not self.placed:
            return
        with self.log.call(
            "grpc", ("GetHolds", name := self.reader(), (id := self.recent(self.placed)).hex())
        ) as call:
            got, _ = await self.ask(call, name, "GetHolds", (1, id))
            if got is None:
                return
            call.claim("fresh", "P7", height=(height := Message(got.bytes(1)).int(1)))
            if record := got.bytes(2):
                record = F.Reader(record).hold_cell()
            if not (record := record or got.bytes(3)):
                return call.claim("forgotten", "crates/settlement/ledger", what="hold", id=id)
            r = F.Reader(record[32:])
            until = r.u64()
            placed = r.u64()
            ended = r.option(r.u64)
            _ = (r.take(4), r.option(lambda: r.take(7)), r.take(2))
            call.claim(
                "hold",
                "S2 S5 crates/settlement/ledger",
                id=id,
                height=height,
                until=until,
                placed=placed,
                ended=ended,
                frm=r.u32(),
                to=r.u32(),
                amount=r.u64(),
                state=("open", "accepted", "rejected", "expired")[r.u8()],
            )

    async def currencies(self) -> None:
        with self.log.call("grpc", ("GetCurrencies", name := self.reader())) as call:
            if got := (await self.ask(call, name, "GetCurrencies"))[0]:
                currencies = F.Reader(got.bytes(2)[228:]).currencies()
                for k, (code, _, issuer, supply, paused) in enumerate(currencies):
                    call.claim("currency", "S8 S9", number=k, value=(code, issuer, supply, paused))

    async def blocks(self) -> None:
        with self.log.call(
            "grpc", ("GetBlock", name := self.reader(), height := self.past() + 10**6 * self.chance(0.1))
        ) as call:
            got, cause = await self.ask(call, name, "GetBlock", (1, height))
            if got:
                call.claim(
                    "block",
                    self.via(name, "2 3 reference/promises"),
                    height=height,
                    hash=F.Reader(got.bytes(2)).header().hash,
                )
            elif cause:
                call.check(
                    "guides/reading",
                    cause in ("behind", "busy") + ("pruned",) * (height < 10**6),
                    "a wrong cause",
                )

    async def height_at(self) -> None:
        with self.log.call(
            "grpc",
            (
                "GetHeightAt",
                name := self.reader(),
                time := wall() - int(self.rng.choice((-0.05, 0.05, 5, 100)) * self.rng.random() * SECOND),
            ),
        ) as call:
            if (got := (await self.ask(call, name, "GetHeightAt", (1, time)))[0]) is not None:
                call.claim("height_at", "P9", time=time, height=got.int(1), closed=bool(got.int(2)))

    async def movements(self) -> None:
        a, last = self.account(), self.past()
        first, rows = max(1, last - 150), []
        with self.log.call("grpc", ("FollowMovements", name := self.reader(), a, first, last)) as call:
            try:
                async for data in self.to(name).follow(
                    "FollowMovements", encode((1, encode((1, first), (2, last))), (3, a)), 4
                ):
                    for x in map(Message, (block := Message(data)).all(3)):
                        rows += [
                            (block.int(1), x.int(1), a, kind, x.int(5))
                            for field, kind in ((8, "debit"), (9, "credit"))
                            if x.int(field) and x.bytes(7) == b"settled"
                        ]
                call.claim(
                    "rows",
                    self.via(name, "P8 P9"),
                    holder=("account", a),
                    first=first,
                    last=last,
                    rows=rows,
                    kinds=("debit", "credit"),
                )
            except grpc.aio.AioRpcError as error:
                call.reply = failure(error)
