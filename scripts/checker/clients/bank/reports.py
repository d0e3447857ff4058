"""The adapter's statements, notifications, receipts and look-ups by tag."""

from __future__ import annotations

import asyncio
import json
from uuid import UUID
from xml.etree import ElementTree

import formats as F
from clients.bank.base import Teller, minor, rows_of
from clients.bare.base import split_receipt
from clients.users.base import iso
from formats.basics import SECOND
from kinds import Row
from layout import bank_accounts
from record import wall

MONEY = "debit", "credit"


def booked(text: str, account: int) -> list[Row]:
    """The entries of a camt.053 or a camt.054."""
    rows = []
    for x in ElementTree.fromstring(text).findall(".//{*}Ntry"):
        height, index = map(int, x.findtext("{*}AcctSvcrRef").split("/"))
        rows.append(
            (height, index, account, MONEY[x.findtext("{*}CdtDbtInd") == "CRDT"], minor(x.findtext("{*}Amt")))
        )
    return rows


class Reports(Teller):
    async def statement(self) -> None:
        member = self.rng.randrange(2)
        account = self.own((member, 0), self.rng.randrange(2))
        since = wall() - self.rng.choice((2, 30)) * SECOND
        holder, route = ("account", account), f"accounts/{account}/statement?since={iso(since)}"
        with self.log.call("http", "") as call:
            if self.chance(0.5):
                code, text, _ = await self.fetch(
                    call, member, f"iso20022/{route}&until={iso(until := wall())}"
                )
                if code == 200:
                    call.check("guides/iso-20022", "camt.053.001.08" in text, "another version")
                    call.claim(
                        "period",
                        "guides/iso-20022 P9",
                        holder=holder,
                        since=since,
                        until=until,
                        rows=booked(text, account),
                    )
                return
            code, x = await self.http(call, (member, 0), "GET", route)
            if code == 200:
                first, last = x["opening"]["height"] + 1, x["closing"]["height"]
                call.claim(
                    "rows", "P9 S11", holder=holder, first=first, last=last, rows=rows_of(x["entries"])
                )
                call.claim("fresh", "P7", height=last)
                for end in x["opening"], x["closing"]:
                    call.claim(
                        "account",
                        "P9",
                        number=account,
                        height=end["height"],
                        balance=minor(end["balance"]),
                        held=minor(end["held"]),
                    )

    async def follow_notifications(self, member: int) -> None:
        account, cursor, height, rows = bank_accounts(self.n, member, 0)[0], "", 0, []
        while True:
            await asyncio.sleep(self.rng.choice((0.3, 0.5, 5 * self.chance(0.2))))
            with self.log.call("iso", "") as call:
                route = f"iso20022/accounts/{account}/notifications?wait=1" + f"&after={cursor}" * bool(
                    cursor
                )
                code, text, after = await self.fetch(call, member, route)
                if code == 200:
                    rows += booked(text, account)
                    first = 1 if self.chance(0.1) else height + 1
                    cursor = after
                    height = int(after.split("-")[0])
                    call.check("guides/iso-20022", "camt.054.001.08" in text, "another version")
                    call.claim(
                        "rows",
                        "guides/adapter guides/iso-20022",
                        holder=("account", account),
                        first=first,
                        last=height,
                        kinds=MONEY,
                        rows=[row for row in rows if row[0] >= first],
                    )
                elif code == 409 and (x := json.loads(text))["error"] == "given_up":
                    cursor, height = x["cursor"], x["kept_height"]
                    rows = [row for row in rows if row[0] <= height]

    async def proof(self) -> None:
        book = self.rng.choice(self.books)
        if not book["rows"]:
            return
        height, index = self.recent(book["rows"])[:2]
        with self.log.call("http", "") as call:
            code, x = await self.http(call, book["who"], "GET", f"receipts/{height}/{index}")
            if code == 200 and not self.board["checkpoints"]:
                data = bytes.fromhex(x["receipt"])
                if "line" in x["format"]:
                    call.claim("line_receipt", "guides/adapter", data=data, place=(height, index))
                else:
                    parts = split_receipt(data)[1]
                    call.claim("receipt", "guides/adapter", height=height, **parts)
                    call.check(
                        "guides/adapter",
                        F.parse("inclusion", parts["inclusion"]).entry.index == index,
                        "it proves another line",
                    )

    async def tagged(self) -> None:
        if not self.payments or not (payment := self.recent(self.payments)).get("tag"):
            return
        who, tag = payment[self.rng.choice(("who", "payee"))], UUID(payment["tag"])
        with self.log.call("http", "") as call:
            code, x = await self.http(call, who, "GET", f"tags/{tag}")
            if code == 200:
                own = bank_accounts(self.n, *who)
                for entry in x["entries"]:
                    call.claim(
                        "line",
                        "S11",
                        height=entry["height"],
                        index=entry["index"],
                        outcome=entry["outcome"],
                        op=entry["operation"],
                    )
                    call.check("S12", entry["account"] in own, "another caller's entry")
                call.claim(
                    "tagged",
                    "S11 P7",
                    tag=tag.bytes,
                    numbers=own,
                    places={(e["height"], e["index"]) for e in x["entries"]},
                )
