"""The institutions' records, their accounts and their one fence."""

from __future__ import annotations

from collections import namedtuple

import formats as F
from formats.basics import SECOND
from kinds import Parsed
from model.state import State

FENCES = range(0x5A << 56, 0x5B << 56)
SIGN_OFF, SIGN_ON, OPENING_FENCE = FENCES[:3]
POSTS, PERIOD, DAY = 24, 600 * SECOND, 86400 * SECOND
# Each settlement account has its currency, and the time at which another has replaced it.
Record = namedtuple(
    "Record",
    "member sponsor bics ids opened accounts adapter certificates clients since fence is_off posts sign_offs",
    defaults=(None, (), "", (), (), None, 0, False, 0, 0),
)


def option(value: bytes | None) -> bytes:
    return b"\0" if value is None else b"\1" + value


def record_bytes(x: Record) -> bytes:
    accounts = [
        F.u32(a) + F.u8(currency) + option(until and F.u64(until)) for a, currency, until in x.accounts
    ]
    names = [F.many([F.string(name) for name in names]) for names in (x.bics, x.ids)]
    start = F.u16(x.member), F.u16(x.sponsor), *names, option(x.opened and F.u64(x.opened))
    middle = F.many(accounts), F.string(x.adapter), F.many(list(x.certificates))
    middle += F.many(list(x.clients)), option(None if x.since is None else F.u64(x.since))
    return b"".join((*start, *middle, F.u64(x.fence), F.u8(x.is_off), F.u64(x.posts), F.u64(x.sign_offs)))


class Institutions(State):
    def fence_of(self, a: int) -> tuple[int | None, int]:
        """The open institution whose fence is in force for the account, if any, and that fence."""
        if x := self.open_record(a):
            return self.account(a).institution, x.fence
        return None, self.state.get(("fence", self.account(a).key)) or 0

    def stands_for(self, bic: str, records: dict[int, Record]) -> int | None:
        listed = {name: k for k, x in records.items() if x.opened for name in x.bics}
        return listed.get(bic, listed.get(bic[:8] + "XXX"))

    def store(self, number: int, new: Record) -> str:
        """Refuses a change after which a name could come to stand for another bank."""
        old, after = self.records.get(number), {**self.records, number: new}
        names = [name for x in after.values() for name in (*x.bics, *x.ids)]
        shrinks = (
            old and old.opened and (new.bics[: len(old.bics)], new.ids[: len(old.ids)]) != (old.bics, old.ids)
        )
        moves = any(
            self.stands_for(bic, self.records) not in (None, k)
            or self.stands_for(bic, after) not in (None, k)
            for k, x in after.items()
            for bic in x.bics
        )
        if shrinks or moves or len(names) > len(set(names)):
            return "lapsed"
        self.records = after
        return "settled"

    def draw(self, cleared: int) -> int | None:
        return max(cleared, self.time) + PERIOD if cleared - self.time <= (POSTS - 1) * PERIOD else None

    def name_institution(self, o: Parsed) -> str:
        if o.what == 2:
            if self.carer(o.institution) not in self.config.members:
                return "unknown_account"
            return self.store(len(self.records) + 1, Record(o.institution, o.institution, o.bics, o.ids))
        x = self.records.get(o.institution)
        return self.store(o.institution, x._replace(bics=o.bics, ids=o.ids)) if x else "unknown_account"

    def cannot_adopt(self, o: Parsed, x: Record) -> str | None:
        for its in map(self.account, o.accounts):
            if not its:
                return "unknown_account"
            if its.institution != o.institution and (its.institution or its.member != x.member or x.opened):
                return "not_held"

    def take_in(self, o: Parsed) -> str:
        for a in o.accounts:
            if not self.account(a).institution:
                self.store(o.institution, self.records[o.institution]._replace(since=0))
            self.change(a, institution=o.institution)
        return "settled"

    def post_record(self, o: Parsed, x: Record, is_restricted: bool) -> str:
        if not (posts := self.draw(x.posts)):
            return "too_soon"
        if cause := self.cannot_adopt(o, x):
            return cause
        accounts = x.accounts
        for a in o.accounts:
            own = self.account(a).currency
            accounts = [
                (b, c, until or (self.time if c == own else None)) for b, c, until in accounts if b != a
            ]
            accounts.append((a, own, None))
        certificates = x.certificates if o.certificates is None else o.certificates
        x = x._replace(
            accounts=accounts, adapter=o.adapter or x.adapter, certificates=certificates, posts=posts
        )
        x = x._replace(clients=x.clients if o.clients is None else o.clients)
        if not x.opened:
            if is_restricted:
                return "frozen"
            if not (x.bics and x.accounts and x.adapter):
                return "lapsed"
            x = x._replace(opened=self.height, fence=OPENING_FENCE)
        return self.take_in(o) if self.store(o.institution, x) == "settled" else "lapsed"

    def raise_one_fence(self, a: int, number: int) -> str:
        x = self.open_record(a)
        if not any(b == a and not until for b, _, until in x.accounts):
            return "not_held"
        if number in (SIGN_OFF, SIGN_ON):
            if x.is_off == (number == SIGN_OFF):
                return "lapsed"
            if not (sign_offs := self.draw(x.sign_offs)) and number == SIGN_OFF:
                return "too_soon"
            x = x._replace(is_off=False) if x.is_off else x._replace(is_off=True, sign_offs=sign_offs)
        elif number <= x.fence:
            return "lapsed"
        elif number > FENCES.start + self.time + DAY:
            return "too_soon"
        else:
            x = x._replace(fence=number)
        return self.store(self.account(a).institution, x)
