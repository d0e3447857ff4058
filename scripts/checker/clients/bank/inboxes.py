"""Banks that read their inboxes, and keep the letters that recoveries have left standing."""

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


def claim_letter(call: Call, member: int, n: int, letter: Json) -> None:
    call.claim(
        "line",
        "guides/iso-20022",
        height=letter["height"],
        index=letter["index"],
        tag=UUID(letter["tag"]).bytes,
        to=bank_accounts(n, member, 0)[0],
        outcome="held" if "hold" in letter else "settled",
        amount=minor(re.search(r"IntrBkSttlmAmt [^>]*>([^<]*)", letter["message"])[1]),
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
                for letter in page["letters"]:
                    claim_letter(call, member, self.n, letter)
                    place = letter["generation"], letter["height"], letter["index"]
                    if found := re.search("<TxId>([^<]*)", letter["message"]):
                        call.check(
                            "guides/iso-20022",
                            f"{PRIVATE} {found[1]}<" in letter["message"],
                            "a letter has lost its text",
                        )
                        if "hold" in letter and place not in inbox["letters"] and self.chance(0.8):
                            self.spawn(self.take_hold(member, letter["hold"]))
                    inbox["letters"][place] = letter

    async def take_hold(self, member: int, hold: str) -> None:
        with self.log.call("http", "") as call:
            code, x = await self.http(call, (member, 0), "PUT", f"holds/{hold}/accept", {})
            if code == 200 and x["status"] == "settled":
                call.claim("hold", "S11 guides/adapter", id=bytes.fromhex(hold), state="accepted")

    async def close_inboxes(self) -> None:
        """Every letter that counts as standing is on the chain. Each paid message has come, unless its payer has lost it."""
        last = min(book["height"] for book in self.books)
        await asyncio.sleep(self.board["grace"])
        for inbox in self.inboxes:
            payer, letters = 1 - inbox["member"], standing(inbox)
            due = [
                x["ref"]
                for m in self.batches + self.messages
                if m["kind"] == "009" and m["payer"] == payer and m["began"] > self.board["forgot"][payer]
                for x in m.get("parts", [m])
            ]
            with self.log.call("iso", ("whole inbox", inbox["member"])) as call:
                call.t0 = inbox.get("read", call.t0)
                for letter in letters:
                    claim_letter(call, inbox["member"], self.n, letter)
            places = {(x["height"], x["index"]) for x in letters}
            with self.log.call("iso", ("letters that are due", inbox["member"], len(due))) as call:
                call.claim("delivered", "guides/iso-20022", refs=due, places=places, last=last, excuse=SLOW)
