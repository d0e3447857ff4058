"""Payment files and lists."""

from __future__ import annotations

import asyncio
import csv
import json
from collections.abc import Sequence
from uuid import UUID

from clients.users.paying import Paying
from clients.users.tries import file_of
from formats.writer import Line


class Lists(Paying):
    def some_lines(self, payers: Sequence[int], count: int) -> list[Line]:
        lines = []
        while len(lines) < count:
            frm, size = self.rng.choice(payers), self.rng.choice((1, 1, 1, 1, 3))
            lines += [
                self.line(
                    self.twin(frm) if len(payers) > 1 and self.chance(0.3) else frm,
                    odd=0.1 if count < 100 else 0.002,
                    linked=k < size - 1,
                )
                for k in range(size)
            ]
        return lines if count < 100 else [x._replace(amount=1 + x.amount % 3) for x in lines]

    async def listing(self) -> None:
        name, payers = self.ref(), [self.account() for _ in range(self.rng.choice((1, 2, 4)))]
        results = await self.job(
            name,
            lines := self.some_lines(payers, 2300 if self.chance(0.015) else self.rng.choice((2, 5, 20))),
            expires=self.deadline(),
        )
        if (
            (r := results[-1])
            and len(payers) == 1
            and 1 < len(lines) < 100
            and self.chance(0.4)
            and not (self.folder / "users" / "checkpoint.json").exists()
        ):
            with self.log.call("", "") as call:
                await self.command(
                    call,
                    "receipt",
                    "--from",
                    payers[0],
                    "--id",
                    UUID(bytes=r["id"]),
                    "--index",
                    r["index"],
                    "--receipt",
                    path := self.path(),
                )
                if path.exists() and "line" in (saved := json.loads(path.read_text()))["format"]:
                    call.claim(
                        "line_receipt",
                        "reference/commands guides/paying",
                        data=bytes.fromhex(saved["receipt"]),
                        ref=lines[-1].ref,
                    )
        if not all(results) or all(x["outcome"] == "settled" for x in results):
            return
        mended = [
            x
            if r["outcome"] == "settled"
            else x._replace(amount=2, to=self.account(currency=self.currency(x.frm)))
            for x, r in zip(lines, results, strict=False)
        ]
        with self.log.call("", "") as call:
            path = self.path()
            if len(lines) < 100 and self.chance(0.5):
                await self.command(
                    call, "submit", self.path(file_of(lines)), "--name", name, "--results", path
                )

        async def mend() -> object:
            if not path.exists() or self.chance(0.3):
                return await self.pay(name, mended, True, False, command=False)
            rows, new = list(csv.DictReader(path.open())), {x.ref: x for x in mended}
            with open(edited := self.path(), "w") as file:
                (writer := csv.DictWriter(file, rows[0])).writeheader()
                writer.writerows(
                    {**row, "to": new[row["reference"]].to, "amount": new[row["reference"]].amount}
                    for row in rows
                )
            with self.log.call("", "") as call:
                for x in (await self.command(call, "submit", edited, "--only-refused", kills=True)).get(
                    "lines", ()
                ):
                    if x.get("height"):
                        call.claim(
                            "line",
                            "guides/payment-files",
                            height=x["height"],
                            index=x["index"],
                            outcome=x["status"],
                            ref=lines[x["line"] - 2].ref,
                        )

        await asyncio.gather(mend(), mend())
        await self.later(mend)

    async def rival_lists(self) -> None:
        name = self.ref()
        payers = [a := self.account(), self.rng.choice((self.twin(a), self.account())), self.account()]
        lists = [[self.line(a) for a in self.rng.sample(payers, self.rng.choice((2, 3)))] for _ in range(2)]
        if self.board["version"] < 4 or self.chance(0.5):
            self.listed.add(name)
        await asyncio.gather(*(self.job(name, lines) for lines in lists))
        with self.log.call("python", ("rival lists", name)) as call:
            call.claim(
                "exclusive",
                "guides/payment-files",
                groups=[[x.ref for x in lines] for lines in lists],
            )

    async def bad_file(self) -> None:
        line = self.line(odd=0)
        (ids, row, flags, status) = self.rng.choice(
            [
                ("guides/payment-files", "1,2,10.50,x\n", [], 2),
                ("reference/commands", "", ["--dry-run"], None),
                ("guides/payment-files", "", ["--expect-count", 2], 2),
            ]
        )
        with self.log.call("", "") as call:
            reply = await self.command(
                call,
                "submit",
                self.path(f"from,to,amount,reference\n{line.frm},{line.to},{line.amount},{line.ref}\n{row}"),
                "--name",
                line.ref,
                *flags,
            )
            call.check(ids, status in (None, reply["exit"]), "a bad file is not refused")
            call.claim("unsent", ids, refs=[line.ref], ever=True)
