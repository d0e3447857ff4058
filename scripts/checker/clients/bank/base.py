"""Calls the adapters. Each has two callers, and member 0 has a standby."""

from __future__ import annotations

import json
import re
from decimal import Decimal

import aiohttp

from clients.worker import Worker
from kinds import Json, Row, Who
from layout import BICS, bank_accounts, token
from record import Call


def minor(text: str) -> int:
    return int(Decimal(text) * 100)


def decimal(amount: int) -> str:
    return f"{amount // 100}.{amount % 100:02}"


def rows_of(entries: list[Json]) -> list[Row]:
    return [(x["height"], x["index"], x["account"], x["kind"], minor(x["amount"])) for x in entries]


class Teller(Worker):
    def someone(self) -> Who:
        return self.rng.randrange(2), self.rng.randrange(2)

    def own(self, who: Who, currency: int) -> int:
        return self.rng.choice(bank_accounts(self.n, *who)[currency::2])

    async def http(
        self, call: Call, who: Who, method: str, route: str, body: Json | str | None = None
    ) -> tuple[int, Json]:
        for k in (2, 0) if who[0] == 0 and self.chance(0.5) else (who[0],):
            xml = isinstance(body, str)
            call.asked = k, who, method, route, re.sub("(<[^>]*>)+", " ", body) if xml else body
            try:
                async with self.session.request(
                    method,
                    f"http://127.0.0.1:808{k}/v1/{route}",
                    **{"data" if xml else "json": body},
                    headers={
                        "authorization": f"Bearer {token(who[1])}",
                        "content-type": f"application/{'xml' if xml else 'json'}",
                    },
                ) as reply:
                    text = await reply.text()
                    call.reply = (
                        reply.status,
                        dict(re.findall(r"<(TxSts|GrpSts|Cd|AddtlInf)>([^<]*)", text))
                        if xml
                        else json.loads(text),
                    )
                    return call.reply
            except aiohttp.ClientConnectorError:
                continue
            except (aiohttp.ClientError, TimeoutError):
                break
        return 599, {}

    async def fetch(
        self, call: Call, member: int, route: str, body: bytes | None = None
    ) -> tuple[int, str, str]:
        """The status, text and cursor of an answer to the member's first caller. A body is posted as XML."""
        headers = {"authorization": f"Bearer {token(0)}", "content-type": "application/xml"}
        for k in (2, 0) if member == 0 and self.chance(0.5) else (member,):
            url = f"http://127.0.0.1:808{k}/v1/{route}"
            try:
                async with self.session.request(
                    "POST" if body else "GET", url, data=body, headers=headers
                ) as reply:
                    text = await reply.text()
                    call.asked = (url, call.asked)
                    call.reply = (reply.status, re.sub(r"(<[^>]*>\s*)+", " ", text))
                    return reply.status, text, reply.headers.get("switchyard-cursor", "")
            except aiohttp.ClientConnectorError:
                continue
            except (aiohttp.ClientError, TimeoutError):
                break
        return 599, "", ""


def agent(tag: str, member: int) -> str:
    return f"<{tag}><FinInstnId><BICFI>{BICS[member]}</BICFI></FinInstnId></{tag}>"
