"""Single payments, with their repeats, rivals and retries."""

from __future__ import annotations

import asyncio
from typing import Any

import switchyard as S

from clients.users.tries import Tries, facts, theirs
from formats.writer import Line
from kinds import Json
from layout import FENCED
from record import append, now, wall


class Paying(Tries):
    async def job(self, name: str, lines: list[Line], **how: Any) -> list[Json | None]:
        twins = self.chance(0.2)
        for _ in range(3):
            results = (
                await asyncio.gather(
                    *(self.pay(name, lines, alone=not twins, **how) for _ in range(1 + twins))
                )
            )[0]
            if all(results):
                break
            how.pop("expires", None)
        self.jobs.append((name, lines, results[0] and results[0]["height"]))
        return results

    def deadline(self) -> float | None:
        return self.rng.choice((0.005, 0.03, 1)) if self.chance(0.25) else None

    async def transfer(self) -> None:
        await self.job(self.ref(), [self.line()], expires=self.deadline())

    async def issuing(self) -> None:
        issuer = self.rng.choice((0, self.n))
        await self.job(
            self.ref(),
            [
                self.line(issuer, op="issue", odd=0)
                if self.chance(0.5)
                else Line("redeem", issuer, issuer, 7, self.ref())
            ],
        )

    async def again(self) -> None:
        if self.jobs:
            await self.pay(*self.recent(self.jobs)[:2], alone=False)

    async def rivals(self) -> None:
        name, a = self.ref(), self.line()
        await asyncio.gather(self.job(name, [a]), self.job(name, [self.line(a.frm)]))

    async def retries(self) -> None:
        name, line = self.ref(), self.line(odd=0)._replace(amount=self.rng.choice((10**9, 10**9, 60000, 5)))
        first = (
            self.spawn(self.job(name, [line]))
            if self.chance(0.8)
            else self.spawn(self.pay(name, [line], alone=False))
        )
        await first
        mended = [line._replace(amount=amount) for amount in (2 * 10**9, 60000, 3, 4)]
        for _ in range(3):
            await asyncio.gather(
                *(
                    self.pay(name, [self.rng.choice(mended)], True, False)
                    for _ in range(self.rng.choice((1, 2)))
                )
            )
            await asyncio.sleep(self.rng.choice((0, 0, 3)))
        self.spawn(self.later(lambda: self.pay(name, [mended[2]], True, False)))

    async def unnamed(self) -> None:
        line = self.line()
        stored = []
        terms = S.Terms(not_after_us=wall() + 20_000) if self.chance(0.2) else None

        def keep(new: S.Submission) -> None:
            stored.append(new)
            self.ids.append((line.frm, new.content.id.bytes))

        async def once() -> None:
            with self.log.call("", (line[:5], len(stored))) as call:
                if (
                    c := (
                        await self.python(
                            call,
                            "pay_unnamed",
                            self.key(line.frm),
                            theirs(line),
                            list(stored),
                            keep,
                            terms=None if stored else terms,
                        )
                    )[0]
                ) is not None:
                    call.claim(
                        "line",
                        "1 P1 guides/rust-client",
                        height=c.height,
                        index=c.index,
                        outcome=c.outcomes[0],
                        **facts(line),
                    )
                    self.confirmed(call, c)
            if stored:
                with self.log.call("", (line[:5], stored[0].content.id)) as call:
                    c, error = await self.python(call, "submit", stored[0])
                    self.confirmed(call, c)
                    if isinstance(error, S.Refused):
                        call.claim(
                            "never",
                            "clients/python P6 P14 crates/api",
                            scope=line.frm,
                            id=stored[0].content.id.bytes,
                        )

        await once()
        await once()
        await self.later(once)

    async def fencing(self) -> None:
        a = self.account(FENCED)

        async def lift() -> None:
            with self.log.call("", a) as call:
                fence = (
                    (await self.command(call, "fence", "raise", a)).get("fence")
                    if self.by_command()
                    else (await self.python(call, "raise_fence", self.key(a), a))[0]
                )
                if fence:
                    fence = int(fence)
                    call.claim("fence", "S10", key=self.genesis.key(a)[0], number=fence)
                    self.fences.append((a, fence, now()))
            if fence:
                await self.pay(
                    self.ref(), [self.line(a) for _ in range(self.rng.choice((1, 3)))], fence=fence
                )

        await asyncio.gather(lift(), lift())

    async def old_fence(self) -> None:
        """The newest fences of a backup's time are still those of the ledger after a rollback, but must not serve."""
        if self.fences and self.board["losses"]:
            a, fence, raised = self.recent(self.fences)
            with self.log.call("python", ("an old fence", a, fence)) as call:
                await self.pay(self.ref(), [line := self.line(a, odd=0)], fence=fence)
                call.claim("fenced_off", "S10", refs=[line.ref], raised=raised)

    async def opening(self) -> None:
        member, name, key = self.rng.choice((0, 1)), self.ref(), self.genesis.key(2 * 10**6 + self.count)[0]

        async def once() -> None:
            with self.log.call("", "") as call:
                if a := (
                    await self.command(
                        call,
                        "account",
                        "open",
                        "--member",
                        member,
                        "--public-key",
                        key.hex(),
                        *["--name", name] * (key[0] % 2),
                        kills=True,
                    )
                ).get("account"):
                    call.claim("sole", "guides/paying", key=key, number=a)
                    append(self.folder / "numbers", a + 1)

        await asyncio.gather(once(), once())
        await self.later(once)
