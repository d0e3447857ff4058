"""How often the users of the command and of the Python client do what, and how they end."""

from __future__ import annotations

import asyncio
from typing import ClassVar

import switchyard as S

from clients.users.books import Books
from clients.users.lists import Lists
from clients.users.oddities import Oddities
from clients.users.reading import Reading
from clients.users.settling import Settling
from excuses import SLOW


class Users(Lists, Settling, Reading, Books, Oddities):
    MIX: ClassVar[dict[str, float]] = {
        "transfer": 10,
        "rivals": 2,
        "retries": 4,
        "listing": 5,
        "rival_lists": 1.5,
        "unnamed": 5,
        "holding": 7,
        "dealing": 4,
        "fencing": 1.5,
        "old_fence": 2,
        "issuing": 1,
        "again": 8,
        "balance": 8,
        "statement": 2.5,
        "supply": 0.7,
        "look_up": 4,
        "old_hold": 2,
        "old_deal": 1,
        "outcome": 5,
        "outcomes": 3,
        "balances": 2,
        "status": 0.3,
        "bad_file": 0.3,
        "opening": 0.3,
        "renew": 0.5,
        "reserved_name": 0.5,
        "formula": 0.4,
        "later_receipt": 0.2,
        "threads": 0.3,
        "issuing_anew": 0.6,
    }

    async def finish(self) -> None:
        """Runs jobs again, as after a rollback, and compares each payee's whole books with the canonical chain."""

        async def serves(kind: str, client: S.AsyncClient) -> None:
            with self.log.call("python", ("at the end", kind)) as call:
                for _ in range(3):
                    try:
                        await client.pay(self.key(1), S.Transfer(1, 0, 1), self.ref())
                        return call.claim("fresh", "guides/rust-client P7", height=await client.height())
                    except S.Error as error:
                        call.reply = repr(error)
                call.check(
                    "guides/rust-client",
                    False,
                    "a client that has run all along is not served by a healthy network",
                    SLOW,
                )

        await asyncio.gather(
            *(
                serves(kind, self.clients[kind])
                for kind in ("old", "preferring", "through")
                if kind in self.clients
            )
        )
        jobs = self.rng.sample(self.jobs, min(len(self.jobs), 400))
        for k in range(0, len(jobs), 50):
            await asyncio.gather(
                *(self.pay(name, lines, alone=False, command=False) for name, lines, _ in jobs[k : k + 50])
            )
            if not k:
                for b in self.books:
                    with self.log.call("python", ("whole books", b["holder"], b["height"])) as call:
                        call.claim(
                            "rows",
                            "guides/reading P8",
                            holder=b["holder"],
                            first=1,
                            last=b["height"],
                            rows=list(b["rows"]),
                            kinds=b["kinds"],
                        )
