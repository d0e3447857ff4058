"""Holds and deals."""

from __future__ import annotations

import asyncio
import json
from uuid import UUID

import switchyard as S

import formats as F
from clients.users.base import iso
from clients.users.paying import Paying
from formats.basics import SECOND
from formats.writer import Deal, Line


class Settling(Paying):
    async def show_hold(self, id: bytes) -> None:
        with self.log.call("", id.hex()) as call:
            if self.by_command():
                return (reply := await self.command(call, "hold", "show", id.hex())).get(
                    "state"
                ) and self.hold_reply(call, {"hold": id.hex(), **reply})
            x, error = await self.python(call, "hold", id)
            if x:
                call.claim(
                    "hold",
                    "S2 S5 crates/settlement/ledger crates/client",
                    id=id,
                    frm=x.payer,
                    to=x.payee,
                    amount=x.amount,
                    state=x.state,
                    accepted=x.accepted_amount,
                    placed=x.placed_height,
                    ended=x.ended_height,
                )
            elif getattr(error, "cause", None) == "unknown_hold":
                call.claim("forgotten", "crates/settlement/ledger", what="hold", id=id)

    async def answer_hold(self, id: bytes, line: Line) -> None:
        accepts, amount = self.chance(0.7), self.rng.choice((line.amount, (line.amount + 1) // 2))
        with self.log.call("", (id.hex(), accepts, amount)) as call:
            if self.by_command():
                reply = await self.command(
                    call,
                    "hold",
                    *(
                        ["accept", id.hex(), "--amount", amount]
                        if accepts
                        else ["reject", id.hex(), "--reason", "AC04"]
                    ),
                    kills=True,
                )
                outcome, success = reply.get("status"), reply["exit"] == 0
                if reply.get("state"):
                    self.hold_reply(call, {"hold": id.hex(), **reply})
            else:
                x, _ = await self.python(
                    call,
                    *(
                        ["accept_hold", self.key(line.to), id, amount]
                        if accepts
                        else ["reject_hold", self.key(line.to), id, "AC04"]
                    ),
                )
                outcome, success = getattr(x, "outcome", None), bool(x)
                if x is not None:
                    self.confirmed(call, x.confirmation)
            if success:
                call.claim(
                    "hold",
                    "S1 S2 S6",
                    id=id,
                    state="accepted" if accepts else "rejected",
                    accepted=amount * accepts,
                )
            elif state := {
                "already_accepted": "accepted",
                "already_rejected": "rejected",
                "deadline_passed": "expired",
            }.get(outcome):
                call.claim("hold", "S5 S6", id=id, state=state)

    async def holding(self) -> None:
        name, life = self.ref(), self.rng.choice((1, 1, 2, 4, 20))
        line = self.line(op="hold", until=life * SECOND, odd=0.05)
        for retry in False, True:
            [result] = await (self.pay(name, [line], True, False) if retry else self.job(name, [line]))
            if result and result["outcome"] == "held" and line.to < self.genesis.test["accounts"]:
                self.placed.append((result["hold"], line))

                async def answer(id: bytes) -> None:
                    await asyncio.sleep(self.rng.choice((0, min(life, 4) * self.rng.uniform(0.85, 1.05))))
                    await self.answer_hold(id, line)

                await asyncio.gather(*(answer(result["hold"]) for _ in range(self.rng.choice((0, 1, 1, 2)))))
                await self.show_hold(result["hold"])
            if self.chance(0.6):
                break
            await asyncio.sleep(min(life, 4) * self.rng.uniform(0.8, 1.2))

    async def old_hold(self) -> None:
        if self.placed:
            id, line = self.recent(self.placed)
            await (self.show_hold(id) if self.chance(0.6) else self.answer_hold(id, line))

    async def act(self, deal: Deal, verb: str, a: int) -> None:
        id, its = F.deal_id(deal), S.Deal(deal.parties, deal.until, UUID(bytes=deal.nonce))
        with self.log.call("", (id.hex(), a, deal.until)) as call:
            state, more = None, {}
            if self.by_command():
                path = self.path(
                    json.dumps(
                        {
                            "format": "switchyard deal",
                            "version": 1,
                            "network": self.genesis.id.hex(),
                            "nonce": str(its.nonce),
                            "until": iso(deal.until),
                            "parties": [{"account": a, "net": str(net)} for a, net in deal.parties],
                        }
                    )
                )
                reply = await self.command(
                    call, "deal", verb, path, *["--account", a] * (verb != "show"), kills=True
                )
                call.asked += " " + id.hex()
                state = reply.get("state")
                if verb == "show" and state not in (None, "unknown"):
                    more = {
                        "joined": tuple(a for a, _ in deal.parties if a not in (reply["waiting_for"] or ())),
                        "ended": reply["ended_height"],
                    }
                if reply.get("transfers"):
                    call.claim(
                        "line",
                        "S4 S6",
                        height=reply["height"],
                        index=reply["index"],
                        outcome=reply["transfers"][0]["status"],
                        hold=id,
                    )
            elif verb == "show":
                x, error = await self.python(call, "deal", its)
                state, more = (
                    (x.state, {"joined": x.joined, "ended": x.ended_height})
                    if x
                    else (getattr(error, "cause", None) == "unknown_hold" and "unknown", {})
                )
            elif (x := (await self.python(call, verb + "_deal", self.key(a), its, a))[0]) is not None:
                self.confirmed(call, x.confirmation)
                state = {
                    "settled": "settled",
                    "already_settled": "settled",
                    "released": "cancelled",
                    "already_cancelled": "cancelled",
                    "deadline_passed": "expired",
                }.get(x.outcome)
                if x.outcome == "held":
                    call.claim("joined", "S4 S6", id=id, account=a)
            if state == "unknown":
                call.claim("forgotten", "crates/settlement/ledger", what="deal", id=id)
            elif state:
                call.claim("deal", "S4 S5 S6", id=id, until=deal.until, state=state, **more)

    async def dealing(self) -> None:
        self.deals.append(deal := self.deal())

        async def act(verb: str, a: int) -> None:
            await asyncio.sleep(self.rng.choice((0, 0, 0.4, 1.9)))
            await self.act(deal, verb, a)

        accounts = [a for a, _ in deal.parties]
        await asyncio.gather(
            *(act("join", a) for a in accounts + accounts[:1]),
            act("cancel" if self.chance(0.3) else "show", accounts[-1]),
        )
        await self.act(deal, "show", None)

    async def old_deal(self) -> None:
        if self.deals:
            await self.act(
                deal := self.recent(self.deals),
                self.rng.choice(("show", "join", "cancel")),
                self.rng.choice(deal.parties)[0],
            )
