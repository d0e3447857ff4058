"""Banks that read their inboxes, and keep the messages that recoveries have left standing."""

from __future__ import annotations

import asyncio
import re
from uuid import UUID

from clients.bank.base import Teller, minor
from excuses import SLOW
from kinds import Json
from layout import PRIVATE, bank_accounts
from record import Call


def standing(inbox: Json) -> list[Json]:
    page = inbox["page"]
    return [
        x
        for x in inbox["letters"].values()
        if x["generation"] == page["generation"]
        or x["height"] <= page["kept_heights"].get(x["generation"], 0)
    ]


def claim_inbox_message(call: Call, member: int, n: int, inbox_message: Json) -> None:
    call.claim(
        "line",
        "guides/iso-20022",
        height=inbox_message["height"],
        index=inbox_message["index"],
        tag=UUID(inbox_message["tag"]).bytes,
        to=bank_accounts(n, member, 0)[0],
        outcome="held" if "hold" in inbox_message else "settled",
        amount=minor(re.search(r"IntrBkSttlmAmt [^>]*>([^<]*)", inbox_message["message"])[1]),
    )


class Inboxes(Teller):
    async def read_inbox(self, inbox: Json) -> None:
        member = inbox["member"]
        while True:
            await asyncio.sleep(self.rng.choice((0.1, 0.3, 0.3, 4 * self.chance(0.1))))
            with self.log.call("iso", "") as call:
                after = f"&after={inbox['cursor']}" if inbox["cursor"] else ""
                code, page = await self.http(call, (member, 0), "GET", f"iso20022/inbox?wait=1{after}")
                if code != 200:
                    continue
                inbox.update(cursor=page["cursor"], page=page, read=call.t0)
                for inbox_message in page["letters"]:
                    claim_inbox_message(call, member, self.n, inbox_message)
                    place = inbox_message["generation"], inbox_message["height"], inbox_message["index"]
                    if found := re.search("<TxId>([^<]*)", inbox_message["message"]):
                        call.check(
                            "guides/iso-20022",
                            f"{PRIVATE} {found[1]}<" in inbox_message["message"],
                            "a message has lost its text",
                        )
                        if "hold" in inbox_message and place not in inbox["letters"] and self.chance(0.8):
                            self.spawn(self.take_hold(member, inbox_message["hold"]))
                    inbox["letters"][place] = inbox_message

    async def take_hold(self, member: int, hold: str) -> None:
        with self.log.call("http", "") as call:
            code, x = await self.http(call, (member, 0), "PUT", f"holds/{hold}/accept", {})
            if code == 200 and x["status"] == "settled":
                call.claim("hold", "S11 guides/adapter", id=bytes.fromhex(hold), state="accepted")

    async def close_inboxes(self) -> None:
        """Every message that counts as standing is on the chain. Each paid message has come, unless its payer has lost it."""
        last = min(book["height"] for book in self.books)
        await asyncio.sleep(self.board["grace"])
        for inbox in self.inboxes:
            payer, inbox_messages = 1 - inbox["member"], standing(inbox)
            due = [
                x["ref"]
                for m in self.batches + self.messages
                if m["kind"] == "009" and m["payer"] == payer and m["began"] > self.board["forgot"][payer]
                for x in m.get("parts", [m])
            ]
            with self.log.call("iso", ("whole inbox", inbox["member"])) as call:
                call.t0 = inbox.get("read", call.t0)
                for inbox_message in inbox_messages:
                    claim_inbox_message(call, inbox["member"], self.n, inbox_message)
            places = {(x["height"], x["index"]) for x in inbox_messages}
            with self.log.call("iso", ("messages that are due", inbox["member"], len(due))) as call:
                call.claim("delivered", "guides/iso-20022", refs=due, places=places, last=last, excuse=SLOW)
