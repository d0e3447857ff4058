"""Submissions that only the rules of version 4 keep from doing harm. No library would send them."""

from __future__ import annotations

import asyncio

import formats as F
from api import Failure
from clients.bare.base import Caller
from formats.basics import SECOND
from formats.writer import Line
from kinds import Parsed
from layout import POOR
from record import wall


class Version4(Caller):
    def job(self, label: str, lines: list[Line]) -> Parsed:
        return self.sign(lines, F.name_of(label, lines))

    async def claimed(self) -> None:
        """Lists claim one name and pay whether they have won or not, beside a payment that claims nothing."""
        label, payers = self.ref(), sorted({a := self.account(), self.twin(a)})

        async def run(lines: list[Line], claims: bool) -> None:
            job = F.name_of(label, lines)[1]
            for payer in [line.frm for line in lines] * claims:
                for its in F.claim_labels(label):
                    if await self.submit(self.sign([Line("pay", payer, payer, 0)], (its, job, [(0, 1)]))):
                        break
            await self.pause(0, 0, 0.03, 0.2)
            await self.submit(self.job(label, lines))

        await asyncio.gather(
            *(run([self.line(a) for a in self.rng.sample(payers, len(payers))], True) for _ in range(2)),
            run([self.line(self.rng.choice(payers))], False),
        )

    async def raw_retry(self) -> None:
        if self.board["version"] >= 4:
            line = self.line(odd=0)
            first = line._replace(amount=self.rng.choice((line.amount, 10**9)))
            batch = [self.job(line.ref, [first]), self.job(line.ref + "+refused", [line])]
            await asyncio.gather(*map(self.submit, self.rng.sample(batch, 2)))
            await self.submit(self.job(line.ref + "+refused", [line]))

    async def raw_reissue(self) -> None:
        """Each try is signed by the issuer of its time."""
        line = self.line(self.n, op="issue", odd=0)
        for pause in (0, 3, 10) * (self.board["version"] >= 4):
            await asyncio.sleep(pause)
            if not isinstance(got := await self.to(self.validator()).call("GetCurrencies", b""), Failure):
                issuer = F.Reader(got.bytes(2)[228:]).currencies()[1][2]
                if issuer is not None:  # A rollback may have removed it.
                    await self.submit(self.job(line.ref, [line._replace(frm=issuer)]))

    async def place(self, line: Line) -> bytes | None:
        entry = await self.submit(s := self.sign([line]))
        return entry and entry.outcomes == ["held"] and F.hold_id(s.generation, line.frm, s.id, 0)

    async def relabel(self) -> None:
        tag = self.rng.choice((None, self.rng.randbytes(16)))
        line = self.line(op="hold", odd=0, until=wall() + 20 * SECOND, tag=tag)
        if id := await self.place(line):
            for ref, its in self.rng.sample(
                [(self.ref(), tag), (line.ref, self.rng.randbytes(16)), (line.ref, tag), ("", None)], 3
            ):
                answer = self.rng.choice(
                    [
                        Line("accept", *line[1:4], ref, tag=its, hold=id, held=line.amount),
                        Line("reject", *line[1:4], ref, tag=its, hold=id, reason=b"AC04"),
                    ]
                )
                await self.submit(self.sign([answer]))

    async def funds(self, a: int) -> int | None:
        return next((x.int(3) for x in await self.accounts([a])), None)

    async def earlier_try(self) -> None:
        """A join is held up until its rerun has been refused, and the money has come."""
        a = self.account(POOR)
        if (funds := await self.funds(a)) is None:
            return
        b = self.account(currency=self.currency(a))
        deal = F.Deal(
            self.rng.randbytes(16), wall() + 3 * SECOND, tuple(sorted({a: -funds - 5, b: funds + 5}.items()))
        )
        join = [Line("join", a, a, funds + 5, deal=deal)]
        first = self.sign(join, age=self.rng.choice((0.005, 1, 30)))
        await self.submit(self.sign(join))
        await self.submit(self.sign([Line("pay", b, a, 5, self.ref())]))
        await self.submit(first)
        await self.submit(self.sign(join))

    async def overdue(self) -> None:
        """Payments that need a hold's money come around its deadline."""
        a, until = self.account(POOR), wall() + 400_000
        if (funds := await self.funds(a)) and await self.place(
            Line("hold", a, 1 + self.currency(a) * self.n, funds, self.ref(), until=until)
        ):
            await asyncio.sleep((until - wall()) / SECOND - 0.02)
            batch = []
            for _ in range(6):
                batch.append(self.spawn(self.submit(self.sign([self.line(a, odd=0)._replace(amount=1)]))))
                await asyncio.sleep(0.008)
            await asyncio.gather(*batch)

    async def long_deal(self) -> None:
        """The last party joins once a rollback has come between, or much later."""
        deal, rollbacks = self.deal()._replace(until=wall() + 300 * SECOND), self.board["losses"]
        joins = [[Line("join", a, a, max(0, -net), deal=deal)] for a, net in deal.parties]
        await asyncio.gather(*(self.submit(self.sign(join)) for join in joins[1:]))
        while self.board["losses"] == rollbacks and wall() < deal.until - 275 * SECOND and not self.stopping:
            await asyncio.sleep(0.5)
        for _ in range(2):
            await self.submit(self.sign(joins[0]))
            await asyncio.sleep(2 * (not self.stopping))
        await self.submit(self.sign([joins[0][0]._replace(op="cancel", amount=0)]))
