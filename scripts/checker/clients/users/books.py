"""Payees that keep their books from feeds."""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Iterable

import switchyard as S

from clients.users.base import ALL, User
from kinds import Json, Row
from record import Call, now


class Books(User):
    def loops(self) -> Iterable[Awaitable[None]]:
        self.books = [
            {"holder": holder, "kinds": kinds, "command": command, "height": 0, "block": None, "rows": []}
            for holder, kinds, command in [
                (("member", 1), ALL, False),
                (("account", self.account()), ALL, False),
                (("account", self.account()), ("credit",), False),
                (("member", 2), ("credit",), True),
                (("account", self.account()), ALL, True),
            ]
        ]
        return map(self.keep_book, self.books)

    async def keep_book(self, b: Json) -> None:
        """A payee's books: it stores each run with its place, resumes from there, and undoes what it is told was given up."""

        def take(call: Call, rows: list[Row], height: int, block: bytes) -> None:
            if b["block"]:
                call.claim("block", "guides/reading P4", height=b["height"], hash=b["block"][:32])
            call.claim("block", "guides/reading P8", height=height, hash=block[:32])
            call.claim(
                "rows",
                "P8 guides/reading clients/python",
                holder=b["holder"],
                first=b["height"] + 1,
                last=height,
                rows=rows,
                kinds=b["kinds"],
            )
            b.update(height=height, block=block)
            b["rows"] += rows

        def undo(call: Call, kept: int, block: bytes | None) -> None:
            call.claim(
                "given_up",
                "guides/reading",
                kept=kept,
                height=b["height"],
                # The command may have read the undone blocks within this very call.
                hash=b["command"] and kept < b["height"] and b["block"][:32],
            )
            b.update(height=kept, block=block, rows=[row for row in b["rows"] if row[0] <= kept])

        while True:
            await asyncio.sleep(0.4)
            with self.log.call("python", b["holder"]) as call:
                if b["command"]:
                    x = await self.command(
                        call,
                        "credits",
                        f"--{b['holder'][0]}",
                        b["holder"][1],
                        "--from-height",
                        b["height"] + 1,
                        "--until-height",
                        max(self.top, b["height"] + 1),
                        *["--all"] * (b["kinds"] == ALL),
                        *(["--last-block", b["block"].hex()] if b["block"] else []),
                    )
                    if "credits" in x and not x["exit"]:
                        take(
                            call,
                            [
                                tuple(r[k] for k in ("height", "index", "account", "kind", "amount"))
                                for r in x["credits"]
                            ],
                            x["next_height"] - 1,
                            bytes.fromhex(x["last_block"]),
                        )
                    elif x.get("error") == "given_up":
                        undo(call, x["kept_height"], bytes.fromhex(x["kept_block"]))
                    continue
                kind, client = self.client()
                runs = (client.feed_runs if b["kinds"] == ALL else client.credit_runs)(
                    b["height"] + 1, last_block=b["block"], **{b["holder"][0]: b["holder"][1]}
                )
                end = now() + 15
                try:
                    while now() < end:
                        with self.log.call("python", (kind, "feed", b["holder"], b["height"])) as step:
                            run = await asyncio.wait_for(anext(runs), 20)
                            take(
                                step,
                                [
                                    (r.height, r.index, r.account, r.kind, r.amount)
                                    if b["kinds"] == ALL
                                    else (r.height, r.index, r.transfer.payee, "credit", r.transfer.amount)
                                    for r in run
                                ],
                                run[-1].height,
                                run[-1].block,
                            )
                        await asyncio.sleep(self.rng.choice((0.05, 0.1, 0.3, 0.3, 6 * self.chance(0.2))))
                except S.GivenUp as error:
                    undo(call, error.kept_height, error.kept_block)
                except (S.Error, TimeoutError) as error:
                    call.reply = repr(error)
