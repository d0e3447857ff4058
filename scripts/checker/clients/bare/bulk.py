"""The load that makes validators take snapshots."""

from __future__ import annotations

from typing import ClassVar

import formats as F
from api import encode
from clients.bare.base import Caller
from formats.writer import Line
from layout import KEY_ROWS
from record import wall


class Bulk(Caller):
    """Full submissions in which an account of member 3 pays itself. Snapshots, and so pruning, take 250,000 transfers each."""

    MIX: ClassVar[dict[str, float]] = {"fill": 1}

    async def fill(self) -> None:
        a = self.account([KEY_ROWS - 1], member=3)
        raw = F.submission(
            self.genesis.id,
            self.key(a),
            F.new_id(self.rng, wall()),
            bytes.fromhex(self.board["generation"]),
            b"\0" + F.many([F.transfer_bytes(Line("pay", a, a, 1))] * 2000),
        )
        await self.to(self.validator()).call("Submit", encode((1, raw)), 3)
