"""The overseer and its restrictions."""

from __future__ import annotations

import formats as F
from kinds import Parsed
from model.state import State

ACCOUNT, MEMBER = range(2)  # The kinds of target


def option(value: bytes | None) -> bytes:
    return b"\0" if value is None else b"\1" + value


class Registry(State):
    def is_stopped(self, a: int, net: int) -> bool:
        """Whether a restriction stops a change of the account's money by this amount."""
        member = self.account(a).member
        targets = (ACCOUNT, a), (MEMBER, member), (MEMBER, self.carer(member))
        return bool(net) and any(self.restrictions.get(its, (0, 0))[net > 0] for its in targets)

    def appoint(self, member: int | None, is_awaited: bool) -> None:
        self.overseer, self.awaits_overseer = member, is_awaited and member is not None

    def registry_order(self, entry: Parsed, member: int) -> str | None:
        o = entry.sub.order
        if self.config.version < 5:
            return "lapsed"
        if o.what == 0:
            if entry.outcomes[0] == "settled":
                self.appoint(o.member, self.awaits_overseer)
            return None
        if member != self.overseer:
            return "not_held"
        kind, number = o.target
        if number >= (self.state["count"], len(self.config.validators))[kind]:
            return "unknown_account"
        self.restrictions[o.target] = o.stops
        self.restrictions = {target: stops for target, stops in self.restrictions.items() if any(stops)}
        return "settled"

    def registry_mark(self) -> bytes | None:
        """Extension 12 of the header."""
        if self.overseer is None and not self.restrictions:
            return None
        overseer = None if self.overseer is None else F.u16(self.overseer)
        restrictions = [
            F.u8(kind) + (F.u16 if kind else F.u32)(number) + bytes(stops)
            for (kind, number), stops in sorted(self.restrictions.items())
        ]
        pages = [option(overseer) + F.u8(self.awaits_overseer) + F.many(restrictions)]
        digest = F.H("registry", F.many([F.H("registry page", page) for page in pages]))
        return digest + option(overseer if self.awaits_overseer else None)
