"""Requests that try the rules of version 5."""

from __future__ import annotations

import asyncio

import formats as F
from api import Message
from clients.bare.version4 import Version4
from formats.basics import SECOND
from formats.writer import Line
from kinds import Pair, Parsed
from record import append, wall

LABELS = 2**29  # A hold's labels have the id that a share of this account would have.


class Version5(Version4):
    async def attested(self) -> None:
        nonce, latest = self.rng.randbytes(16), self.chance(0.5)
        with self.log.call("grpc", ("GetFreshness", name := self.reader(), latest)) as call:
            if got := (await self.ask(call, name, "GetFreshness", (1, nonce), (3, latest)))[0]:
                proof = {"nonce": nonce, "proof": got.bytes(1), "epoch": got.int(2), "latest": latest}
                call.claim("attested", "P4 P7 crates/types", **proof)

    async def labelled(self) -> None:
        """A hold's labels are read from the state. It then expires, or is answered with some of them."""
        tag, digest = (self.rng.choice((None, self.rng.randbytes(n))) for n in (16, 32))
        until = wall() + self.rng.choice((1, 3)) * SECOND
        line = self.line(op="hold", odd=0, until=until, tag=tag, digest=digest)
        if not (id := await self.place(line)):
            return
        cell = F.u32(F.Reader(id).u32() ^ LABELS ^ 2**32 - 1) + id[4:]
        with self.log.call("grpc", ("GetHolds", name := self.reader(), cell.hex())) as call:
            if got := (await self.ask(call, name, "GetHolds", (1, cell)))[0]:
                data = got.bytes(2) and F.Reader(got.bytes(2)).hold_cell()
                labels = F.Reader(data[1:48] + data[49:]).labels() if data else None
                call.claim(
                    "labels", "crates/types", id=id, height=Message(got.bytes(1)).int(1), labels=labels
                )
        for its in self.rng.sample([(None, digest), (tag, None), (None, None), (tag, digest)], 2):
            accept = Line("accept", *line[1:5], False, *its, hold=id, held=line.amount)
            await self.submit(self.sign([accept]))

    async def order(self, order: bytes) -> Parsed | None:
        operator = F.pair_of(bytes.fromhex(self.board["operators"][1]))
        return await self.submit(self.sign(key=operator, action=b"\1" + F.u16(1) + order))

    async def open(self, key: Pair, count: int) -> int | None:
        if (entry := await self.order(b"\7" + key[0] + F.u8(0) + F.u32(count))) and entry.opened:
            append(self.folder / "numbers", entry.opened + count)
            return entry.opened

    async def returning_key(self) -> None:
        """An account gives up its key and gets it back, while payments that the key has signed are held up."""
        key, other = (F.pair_of(self.rng.randbytes(32)) for _ in range(2))
        if not (a := await self.open(key, self.rng.choice((1, 2)))):
            return

        def payments() -> list[Parsed]:
            return [self.sign([Line("pay", a, 1, 1, self.ref())], key=key, age=age) for age in (0, -4.5)]

        if self.chance(0.4):
            await self.submit(self.sign(key=key, action=b"\5" + F.u32(a) + b"\0" + F.u64(1)))
        held = payments()
        await self.order(b"\2" + F.u32(a) + other[0])
        for _ in range(self.rng.choice((0, 0, 1, 6, 70))):
            await asyncio.sleep(not self.stopping)
        held += payments()
        await self.order(b"\2" + F.u32(a) + key[0])
        await asyncio.gather(*map(self.submit, held + payments()), self.open(key, 1))
