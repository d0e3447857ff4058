"""Payments, answers and enquiries in ISO 20022."""

from __future__ import annotations

import asyncio
from datetime import UTC, datetime
from typing import Any
from uuid import UUID

from clients.bank.base import Teller, agent, decimal
from kinds import Json
from layout import bank_accounts
from record import now


class Messages(Teller):
    async def iso(self, m: Json, kind: str | None = None, member: int | None = None) -> None:
        """Sends a message, or with `kind` a question or an answer about it, and notes what its status claims."""
        a = m["payer"]
        b = 1 - m["payer"]
        amount = f'Ccy="EUR">{decimal(m["amount"])}'
        original = f"<OrgnlUETR>{m['uetr']}</OrgnlUETR>"
        kind = kind or m["kind"]
        transfer = f"<CdtTrfTxInf><PmtId><EndToEndId>{m['ref']}</EndToEndId><UETR>{m['uetr']}</UETR></PmtId><IntrBkSttlmAmt {amount}</IntrBkSttlmAmt>"
        version, root, body = {
            "008": (
                "008.001.08",
                "FIToFICstmrCdtTrf",
                f"{transfer}{agent('DbtrAgt', a)}{agent('CdtrAgt', b)}</CdtTrfTxInf>",
            ),
            "009": (
                "009.001.08",
                "FICdtTrf",
                f"{transfer}{agent('Dbtr', a)}{agent('Cdtr', b)}</CdtTrfTxInf>",
            ),
            "004": (
                "004.001.10",
                "PmtRtr",
                f"<TxInf><RtrId>{m['ref']}</RtrId>{original}<RtrdIntrBkSttlmAmt {amount}</RtrdIntrBkSttlmAmt>{agent('InstgAgt', a)}{agent('InstdAgt', b)}</TxInf>",
            ),
            "028": ("028.001.03", "FIToFIPmtStsReq", f"<TxInf>{original}{agent('InstgAgt', a)}</TxInf>"),
        }.get(
            kind,
            ("002.001.10", "FIToFIPmtStsRpt", f"<TxInfAndSts>{original}<TxSts>{kind}</TxSts></TxInfAndSts>"),
        )
        head = f"<GrpHdr><MsgId>{kind}</MsgId><CreDtTm>{m['date']}</CreDtTm>{'<NbOfTxs>1</NbOfTxs>' * (kind == m['kind'])}</GrpHdr>"
        with self.log.call("iso", "") as call:
            _, x = await self.http(
                call,
                (a if member is None else member, 0),
                "POST",
                "iso20022/messages",
                f'<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.{version}"><{root}>{head}{body}</{root}></Document>',
            )
            if kind == "004" and x.get("Cd") in ("NOOR", "AM09"):
                call.claim(
                    "unreturnable",
                    "guides/iso-20022",
                    tag=m["uetr"].bytes,
                    frm=bank_accounts(self.n, a, 0)[0],
                    amount=m["amount"],
                )
            if x.get("TxSts") in ("ACSC", "RJCT") or (x.get("Cd") == "NOOR" and kind == "028"):
                final = x.get("Cd") in ("AM04", "AB05", "MS03")
                call.claim(
                    "iso",
                    "guides/iso-20022 S11" + " guides/iso-20022" * (x.get("Cd") in ("AB05", "NOOR")),
                    tag=m["uetr"].bytes,
                    amount=m["amount"],
                    returns=m["kind"] == "004",
                    status=x.get("TxSts"),
                    final=final,
                )

    def message(self, kind: str, **fields: Any) -> Json:
        self.messages.append(
            {
                "kind": kind,
                "began": now(),
                "date": datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ"),
                "payer": self.rng.randrange(2),
                "ref": self.ref(),
                "uetr": UUID(bytes=self.rng.randbytes(16), version=4),
                "amount": self.rng.choice((self.rng.randint(100, 400),) * 9 + (10**9,)),
                **fields,
            }
        )
        return self.messages[-1]

    async def instant(self) -> None:
        paying = self.spawn(self.iso(m := self.message("008")))
        await asyncio.sleep(self.rng.choice((0.3, 0.3, 1, 9.98)))
        await asyncio.gather(
            paying,
            *(
                self.iso(m, self.rng.choice(("ACCP", "ACCP", "RJCT")), 1 - m["payer"])
                for _ in range(self.rng.choice((0, 1, 1, 2)))
            ),
        )

    async def interbank(self) -> None:
        await asyncio.gather(*[self.iso(m) for m in [self.message("009")] * self.rng.choice((1, 2))])
        if (m := self.recent(self.messages))[
            "kind"
        ] != "004":  # Returns of one payment differ in their amounts.
            m["returned"] = (taken := m.get("returned", 0)) + 3
            await asyncio.gather(
                *(
                    self.iso(
                        self.message(
                            "004",
                            payer=1 - m["payer"],
                            uetr=m["uetr"],
                            amount=m["amount"] * 2 // 5 + taken + k,
                        )
                    )
                    for k in range(3)
                )
            )

    async def iso_again(self) -> None:
        if self.messages:
            m = self.recent(self.messages)
            await (
                self.iso(m)
                if m["kind"] == "004" or self.chance(0.5)
                else self.iso(m, "028", self.rng.randrange(2))
            )
