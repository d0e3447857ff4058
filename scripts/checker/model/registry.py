"""The overseer, its restrictions, and the orders on the registry."""

from __future__ import annotations

import formats as F
from kinds import Parsed
from model.institutions import Institutions, option, record_bytes

ACCOUNT, MEMBER, INSTITUTION = range(3)  # The kinds of target


class Registry(Institutions):
    def is_stopped(self, a: int, net: int) -> bool:
        """Whether a restriction stops a change of the account's money by this amount."""
        x, record = self.account(a), self.open_record(a)
        targets = (ACCOUNT, a), (INSTITUTION, x.institution), *self.own_targets(x.member) * (not record)
        return bool(net) and any(self.restrictions.get(its, (0, 0))[net > 0] for its in targets)

    def own_targets(self, member: int) -> list[tuple[int, int | None]]:
        return [(MEMBER, member), (MEMBER, self.carer(member))]

    def appoint(self, member: int | None, is_awaited: bool) -> None:
        self.overseer, self.awaits_overseer = member, is_awaited and member is not None

    def registry_order(self, entry: Parsed, member: int) -> str | None:
        o = entry.sub.order
        self.mix[f"registry order {o.what} {entry.outcomes[0]}"] += 1
        if self.config.version < 5:
            return "lapsed"
        if o.what == 0:
            if entry.outcomes[0] == "settled" and o.change:
                x = self.records[o.institution]
                self.expect("S14", x.opened, "a record that is not open has changed its sponsor")
                self.store(o.institution, x._replace(sponsor=o.member, posts=0, sign_offs=0))
            elif entry.outcomes[0] == "settled":
                self.appoint(o.member, self.awaits_overseer)
            return None
        if o.what >= 4:
            return self.sponsors_order(entry, member)
        if member != self.overseer:
            return "not_held"
        if o.what > 1:
            return self.name_institution(o)
        kind, number = o.target
        if number not in (range(self.state["count"]), range(len(self.config.validators)), self.records)[kind]:
            return "unknown_account"
        self.restrictions[o.target] = o.stops
        self.restrictions = {target: stops for target, stops in self.restrictions.items() if any(stops)}
        return "settled"

    def sponsors_order(self, entry: Parsed, member: int) -> str:
        o = entry.sub.order
        if not (x := self.records.get(o.institution)):
            return "unknown_account"
        if self.carer(x.sponsor) != member or (o.what == 6 and o.member != x.member):
            return "not_held"
        if o.what == 4:
            return "lapsed" if x.opened else self.cannot_adopt(o, x) or self.take_in(o)
        if o.what == 5:
            return self.post_record(o, x, any(its in self.restrictions for its in self.own_targets(x.member)))
        outcome = self.open_checked(entry, x.member, o.institution)
        if outcome == "opened" and x.since is None:
            self.store(o.institution, x._replace(since=self.height))
        return outcome

    def registry_mark(self) -> bytes | None:
        """Extension 12 of the header."""
        if self.overseer is None and not self.restrictions and not self.records:
            return None
        overseer = None if self.overseer is None else F.u16(self.overseer)
        restrictions = [
            F.u8(kind) + (F.u16 if kind else F.u32)(number) + bytes(stops)
            for (kind, number), stops in sorted(self.restrictions.items())
        ]
        pages = [option(overseer) + F.u8(self.awaits_overseer) + F.many(restrictions)]
        records = [record_bytes(x) for _, x in sorted(self.records.items())]
        pages += [F.many(records[k : k + 16]) for k in range(0, len(records), 16)]
        digest = F.H("registry", F.many([F.H("registry page", page) for page in pages]))
        return digest + option(overseer if self.awaits_overseer else None)
