"""What every process of clients shares."""

from __future__ import annotations

import asyncio
import json
import random
import traceback
from collections.abc import Awaitable, Iterable, Sequence
from pathlib import Path
from typing import Any, ClassVar

import formats as F
from formats.writer import Deal, Line
from layout import BANK, COMMON, FENCED, FICKLE, KEY_ROWS, ROWS
from record import Writer, now, wall


class Worker:
    """A process of clients. It starts the scenarios in `MIX` at random, and keeps those of `loops` running."""

    MIX: ClassVar[dict[str, float]] = {}
    PATIENCE: ClassVar[float | None] = 40

    def __init__(self, folder: Path, name: str, seed: int, rate: float) -> None:
        self.folder = folder
        self.net = folder / "net"
        self.name = name
        self.rate = rate
        self.count = 0
        self.tasks = set()
        self.rng, self.log = random.Random(f"{seed}{name}"), Writer(folder, name)
        self.genesis = F.Genesis(json.loads((self.net / "genesis.json").read_text()))
        self.n, self.stopping = self.genesis.n, False
        self.refresh()

    def has_slept_since(self, time: float) -> bool:
        self.refresh()
        return self.board["slept"] > time

    def refresh(self) -> None:
        self.board = json.loads((self.folder / "board.json").read_text())

    def chance(self, p: float) -> bool:
        return self.rng.random() < p

    def recent(self, items: list[Any], span: int = 40) -> Any:
        return self.rng.choice(items[-span:] if self.chance(0.6) else items)

    def currency(self, a: int) -> int:
        return a // self.n % 2

    def twin(self, a: int) -> int:
        return b if (b := (a + 2 * KEY_ROWS * self.n) % (4 * KEY_ROWS * self.n)) < 2 * ROWS * self.n else a

    def loops(self) -> Iterable[Awaitable[None]]:
        return []

    async def finish(self) -> None:
        pass

    def ref(self) -> str:
        self.count += 1
        return f"{self.name}-{self.count}"

    def account(
        self, rows: Sequence[int] = COMMON, currency: int | None = None, member: int | None = None
    ) -> int:
        r = self.rng
        return (2 * r.choice(rows) + (r.randrange(2) if currency is None else currency)) * self.n + (
            r.randrange(self.n) if member is None else member
        )

    def line(
        self, frm: int | None = None, ref: str | None = None, op: str = "pay", odd: float = 0.15, **more: Any
    ) -> Line:
        r, frm = self.rng, self.account() if frm is None else frm
        to = self.account(r.choice((COMMON, COMMON, COMMON, FENCED, BANK)), self.currency(frm))
        amount = r.randint(1, 400)
        if self.chance(odd):
            to, amount = r.choice(
                [
                    (to, 10**9),
                    (to, r.randint(5000, 40000)),
                    (400_000_000, amount),
                    (self.account(), amount),
                    (frm, amount),
                    (self.account(FICKLE, self.currency(frm)), amount),
                    (self.genesis.test["accounts"] + r.randrange(30), amount),
                ]
            )
        return F.Line(op, frm, to, amount, ref or self.ref(), **more)

    def deal(self) -> Deal:
        r, nets = self.rng, {}
        for currency in r.choice(([0], [1], [0, 1])):
            parties = list(
                {
                    self.account(FICKLE if self.chance(0.03) else COMMON, currency)
                    for _ in range(r.randint(2, 3))
                }
            )
            amounts = [
                r.choice((-1, 1)) * r.choice((r.randint(1, 300),) * 12 + (30000,)) for _ in parties[1:]
            ]
            nets |= zip(parties, [-sum(amounts), *amounts], strict=False) if amounts else {}
        return (
            F.Deal(
                r.randbytes(16),
                wall() + int(r.choice((0.5, 2, 6, 20)) * F.SECOND),
                tuple(sorted(nets.items())),
            )
            if nets
            else self.deal()
        )

    def spawn(self, work: Awaitable[object]) -> asyncio.Task[None]:
        async def guarded() -> None:
            try:
                await work
            except Exception:
                self.log.add("harness-error", error=traceback.format_exc()[-900:])

        self.tasks.add(task := asyncio.create_task(guarded()))
        task.add_done_callback(self.tasks.discard)
        return task

    async def run(self) -> None:
        loops = {self.spawn(loop) for loop in self.loops()}
        while not (self.folder / "stop").exists():
            self.refresh()
            end = now() + 0.2
            while now() < end:
                await asyncio.sleep(self.rng.expovariate(self.rate))
                if (
                    self.MIX
                    and (not self.board["quiet"] or self.chance(0.3 / self.rate))
                    and len(self.tasks) < 20 + 6 * self.rate
                ):
                    self.spawn(getattr(self, self.rng.choices(list(self.MIX), self.MIX.values())[0])())
        self.stopping = True
        if self.tasks - loops:
            await asyncio.wait(self.tasks - loops, timeout=6)
        await asyncio.wait([self.spawn(self.finish())], timeout=self.PATIENCE)
        for task in list(self.tasks):
            task.cancel()
        await asyncio.sleep(0.3)
