"""Requests at and just beyond the documented limits."""

from __future__ import annotations

import formats as F
from api import encode
from clients.bare.base import Caller
from record import wall


class Limits(Caller):
    async def oversized(self) -> None:
        more = self.rng.randrange(2)
        id = F.new_id(self.rng, wall())
        method, fields = self.rng.choice(
            [
                ("GetAccounts", [(1, 1)] * (1000 + more)),
                ("GetAccounts", [(1, 1)] * (10_000 + more) + [(3, True)]),
                ("GetOutcomes", [(1, 1)] * (1024 + more) + [(2, id * (1024 + more))]),
                ("GetNames", [(4, encode((1, 1), (3, b"x")))] * (4096 + more)),
                ("GetHolds", [(1, bytes(32) * (1025 + more))]),
            ]
        )
        with self.log.call("grpc", (method, name := self.reader(), len(fields), more)) as call:
            got, cause = await self.ask(call, name, method, *fields)
            if got is not None or cause not in (None, "busy", "behind"):
                call.check("crates/api", (got is None) == bool(more), "the limit is another")

    async def later_version(self) -> None:
        line = self.line()
        pair = self.key(line.frm)
        content = (
            F.new_id(self.rng, wall())
            + b"\x09"
            + bytes.fromhex(self.board["generation"])[:8]
            + b"\0"
            + F.action_of([line])
        )
        with self.log.call("grpc", ("a submission of version 9", name := self.validator())) as call:
            await self.ask(
                call, name, "Submit", (1, pair[0] + F.sign(pair, 1, self.genesis.id, content) + content)
            )
            call.claim("unsent", "crates/settlement/ledger", refs=[line.ref], ever=True)

    async def too_many_accounts(self) -> None:
        operator = F.pair_of(bytes.fromhex(self.board["operators"][0]))
        action = b"\1" + F.u16(0) + b"\7" + operator[0] + F.u8(0) + F.u32(65_537)
        raw = F.submission(
            self.genesis.id,
            operator,
            F.new_id(self.rng, wall()),
            bytes.fromhex(self.board["generation"]),
            action,
        )
        with self.log.call("grpc", "an order for 65,537 accounts") as call:
            got, cause = await self.ask(call, self.validator(), "Submit", (1, raw))
            if got is not None or cause:
                call.check("reference/limits", got is None, "a block holds it")
