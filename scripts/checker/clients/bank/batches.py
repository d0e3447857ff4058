"""ISO 20022 messages with several transactions, in every encoding, and malformed ones."""

from __future__ import annotations

import asyncio
from datetime import UTC, datetime
from uuid import UUID
from xml.etree import ElementTree

from clients.bank.base import Teller, agent, decimal
from kinds import Json
from layout import PRIVATE
from record import now

ROOTS = {"008": "FIToFICstmrCdtTrf", "009": "FICdtTrf"}
FINAL_REASONS = "AM04", "AB05", "MS03"


def transaction(kind: str, payer: int, x: Json) -> str:
    key = f"<UETR>{x['uetr']}</UETR>" if x["uetr"] else ""
    role = "Agt" * (kind == "008")
    return (
        f"<CdtTrfTxInf><PmtId><EndToEndId>{x['ref']}</EndToEndId><TxId>{x['ref']}</TxId>{key}</PmtId>"
        f'<IntrBkSttlmAmt Ccy="{x["currency"]}">{decimal(x["amount"])}</IntrBkSttlmAmt>'
        f"{agent('Dbtr' + role, payer)}{agent('Cdtr' + role, 1 - payer)}"
        f"<RmtInf><Ustrd>{PRIVATE} {x['ref']}</Ustrd></RmtInf></CdtTrfTxInf>"
    )


def document(batch: Json, parts: list[Json], count: int) -> str:
    kind, root = batch["kind"], ROOTS[batch["kind"]]
    body = "".join(transaction(kind, batch["payer"], x) for x in parts)
    return (
        f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.{kind}.001.08"><{root}><GrpHdr>'
        f"<MsgId>{batch['id']}</MsgId><CreDtTm>{batch['date']}</CreDtTm><NbOfTxs>{count}</NbOfTxs>"
        f"</GrpHdr>{body}</{root}></Document>"
    )


class Batches(Teller):
    def new_batch(self) -> Json:
        parts = [
            {
                "ref": self.ref(),
                "uetr": UUID(bytes=self.rng.randbytes(16), version=4) if self.chance(0.5) else None,
                "amount": 10**9 if self.chance(0.1) else self.rng.randint(1, 99),
                "currency": "CHF" if self.chance(0.1) else "EUR",
            }
            for _ in range(self.rng.randint(1, 5))
        ]
        return {
            "id": self.ref(),
            "kind": self.rng.choice(("008", "009", "009")),
            "payer": self.rng.randrange(2),
            "began": now(),
            "date": datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ"),
            "parts": parts,
        }

    async def send_batch(self, batch: Json, parts: list[Json]) -> None:
        body = document(batch, parts, len(parts)).encode(self.rng.choice(("utf-8", "utf-16")))
        with self.log.call("iso", (batch["kind"], parts)) as call:
            code, text, _ = await self.fetch(call, batch["payer"], "iso20022/messages", body)
            call.check("guides/iso-20022", code != 400, "a sound message is refused whole")
            if code != 200:
                return
            statuses = ElementTree.fromstring(text).findall(".//{*}TxInfAndSts")
            call.check(
                "guides/iso-20022",
                "pacs.002.001.10" in text and len(statuses) == len(parts),
                "a wrong report",
            )
            for x, status in zip(parts, statuses, strict=False):
                word, reason = status.findtext("{*}TxSts"), status.findtext(".//{*}Cd")
                if word == "ACSC":
                    call.claim("paid", "guides/iso-20022 S11", ref=x["ref"])
                elif word == "RJCT" and (reason in FINAL_REASONS or x["currency"] != "EUR"):
                    call.claim("fruitless", "guides/iso-20022", ref=x["ref"])
                elif word == "RJCT":
                    call.claim("fruitless", "guides/iso-20022", ref=x["ref"], ever=False)

    async def batch(self) -> None:
        self.batches.append(batch := self.new_batch())
        await asyncio.gather(
            *(self.send_batch(batch, batch["parts"]) for _ in range(self.rng.choice((1, 1, 2))))
        )

    async def batch_again(self) -> None:
        """Some of a message's transactions are sent again, in another order."""
        if self.batches:
            batch = self.recent(self.batches)
            await self.send_batch(
                batch, self.rng.sample(batch["parts"], self.rng.randint(1, len(batch["parts"])))
            )

    async def malformed(self) -> None:
        batch = self.new_batch()
        parts = batch["parts"]
        sound = document(batch, parts, len(parts))
        ids, text = self.rng.choice(
            [
                ("guides/iso-20022", document(batch, parts, len(parts) + 1)),
                ("guides/iso-20022", sound[:-12]),
                ("guides/iso-20022", "<!DOCTYPE Document>" + sound),
                ("guides/iso-20022", sound.replace("<Ustrd>", "<a>" * 33 + "</a>" * 33 + "<Ustrd>")),
            ]
        )
        with self.log.call("iso", text) as call:
            await self.fetch(call, batch["payer"], "iso20022/messages", text.encode())
            call.claim("unsent", ids, refs=[x["ref"] for x in parts], ever=True)
