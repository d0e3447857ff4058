"""Which submissions a block may hold, and what orders do."""

from __future__ import annotations

from collections import Counter

import formats as F
from formats.basics import SECOND
from formats.writer import GOOD
from kinds import Parsed
from model.institutions import FENCES
from model.keys import Keys
from model.names import Names, is_claim
from model.registry import Registry
from model.state import Account, Currency

RESUME = 2**32 - 1  # Thawing this number ends a suspension.


class Orders(Names, Keys, Registry):
    def retire(self, o: Parsed) -> None:
        self.successors[o.member] = o.change
        self.put("frozen members", tuple(sorted(m for m in self.successors if self.carer(m) is None)))

    def admit(self, entry: Parsed) -> None:
        """The submission's fate must have been `Included`."""
        s, e = entry.sub, self.expect
        e("P5", F.verify(s.key, s.signature, 1, self.genesis.id, s.raw[96:]), "a false signature")
        e("O5", s.generation == self.header.generation[:8], "a submission of another generation")
        e(
            "reference/limits",
            -5 * SECOND <= self.time - F.id_time(s.id) <= 60 * SECOND,
            "an id outside its window",
        )
        e("P1", (s.scope, s.id) not in self.ids, f"id {s.id.hex()} again")
        if s.not_after is not None:
            e("S10", self.time <= s.not_after, "included after its deadline")
        if s.fence is not None:
            fenced = {*map(F.actor, s.lines)} or {s.scope}
            fences = {self.fence_of(a) for a in fenced if type(a) is int} or {(None, s.fence)}
            ids = "S10 guides/settling" + " S14" * any(institution for institution, _ in fences)
            e(ids, [s.fence] == [fence for _, fence in fences], "included under another fence")
        if s.after:
            e("P3", s.after in self.ids, "included before what it comes after")
        self.ids[s.scope, s.id] = self.height, entry
        actors = Counter(map(F.actor, s.lines)) or {s.scope: 1}
        for a in actors:
            key = (
                self.account(a) and self.account(a).key
                if type(a) is int
                else a[1] in self.config.members
                and (self.config.operators if a[0] == "member" else self.config.validators)[a[1]]
            )
            e("P5 S1" if type(a) is int else "O14", key == s.key, f"signed with another key than that of {a}")
            self.may_sign(s, a)
        if self.config.version >= 4:
            self.admit_to_version_4(entry, actors)
        if s.name:
            label, job, offsets = s.name
            e("P2", len(offsets) == len(actors), "wrong number of offsets")
            for (a, count), (first, total) in zip(actors.items(), offsets, strict=False):
                cuts = self.names[a, label]
                e(
                    "P2 P3 concepts/paying-once",
                    (job, total, first) == (cuts[-1][1:4] if cuts else (job, total, 0))
                    and first + count <= total,
                    f"name {label!r} of {a} is used again or out of order",
                )
                cuts.append((self.height, job, total, first + count, entry))
            for line in s.lines * bool(self.suspended or self.awaits_overseer):
                e(
                    "guides/settling S9",
                    not self.is_suspended(F.actor(line)),
                    "a suspended account uses up a name",
                )
            for line in s.lines * (self.config.version < 4 or not is_claim(s)):
                if line.op in ("pay", "hold", "accept", "join") and self.recoveries:
                    e(
                        "guides/settling S9",
                        not self.currency(F.actor(line)).paused,
                        "a name is used up in a pause",
                    )

    def order(self, entry: Parsed) -> str | None:
        s, outcome = entry.sub, entry.outcomes[0]
        self.mix[f"order {s.kind}.{s.order.kind if s.kind == 1 else ''} {outcome}"] += 1
        if s.kind == 5 and s.raises is not None:
            if self.open_record(s.scope):
                return self.raise_one_fence(s.scope, s.raises)
            return "lapsed" if self.records and s.raises in FENCES else self.raise_fence(s.key, s.raises)
        if s.kind == 5:
            return (
                "not_issuer"
                if self.currency(s.scope).issuer != s.scope
                else "frozen"
                if self.frozen(s.scope)
                else "paused"
                if self.is_suspended(s.scope) or self.issuers_wait()
                else self.change(("currency", self.account(s.scope).currency), paused=False) or "settled"
            )
        if s.kind == 3 and outcome in GOOD:
            self.announced[s.scope[1]] = s.detail[0]
        if s.kind != 1:
            return None
        o, member = s.order, s.scope[1]
        if o.approvals is not None and outcome in GOOD:
            good = {
                m
                for m, signature in o.approvals
                if m in self.config.members
                and F.verify(self.config.operators[m], signature, o.purpose, self.config.generation, o.motion)
            }
            self.expect(
                "O1 O5 O14 operations/switching",
                len(good) >= F.quorum(len(self.config.members), "byzantine"),
                "a motion is carried without a quorum",
            )
        if o.kind == 9:
            return self.registry_order(entry, member)
        if o.kind in (0, 7):
            return self.open_checked(entry, member)
        if o.kind == 1 and (o.account, o.frozen) == (RESUME, False) and self.config.version >= 5:
            return self.resume(member)
        if o.kind in (1, 2):
            if not (x := self.account(o.account)) or self.carer(self.answers_for(o.account)) != member:
                return "not_held" if x else "unknown_account"
            if o.kind == 2:
                return self.rekey(o.account, o.key)
            self.standing.append((self.time, (o.account, "frozen"), o.frozen))
            return self.change(o.account, frozen=o.frozen) or "settled"
        if o.kind == 11 and (not o.retires or o.member in self.config.members):
            is_barred = self.config.version >= 5 and not self.config.model
            self.expect(
                "O14 operations/membership",
                outcome not in GOOD if is_barred else outcome != "unsuitable_protocol",
                f"a change of members is {outcome} under {self.config.protocol}",
            )
        if outcome in GOOD:  # Why a motion or a validator's key is refused is not modelled.
            match o.kind:
                case 3 | 6:
                    self.new_keys.add(("validators", member, o.key))
                    self.ordered["validators", member] = o.key
                case 4:
                    self.switch = None if o.cancel else o.switch
                case 5:
                    self.new_keys.add(("operators", o.member, o.key))
                    self.ordered["operators", o.member] = o.key
                case 8:
                    old = self.state.get(("currency", o.currency)) or Currency(o.code, None, 0, False)
                    self.put(("currency", o.currency), old._replace(issuer=self.state["count"]))
                    self.open_accounts(entry, o.issuer, 1)
                case 10:
                    self.threshold = o.threshold
                case 11 if o.retires and o.member not in self.config.members:
                    self.retire(o)
                case 11:
                    self.changes.append(o)

    def resume(self, member: int) -> str:
        own = {m for m in self.suspended if self.carer(m) == member}
        self.suspended -= own
        if not self.issuers_wait():
            self.awaited = set()
        if is_awaited := self.awaits_overseer and member == self.overseer:
            self.awaits_overseer = False
        return "settled" if own or is_awaited else "lapsed"

    def open_checked(self, entry: Parsed, member: int, institution: int | None = None) -> str:
        o = entry.sub.order
        if self.is_retired(o.key):
            return "weak_key"
        if ("currency", o.currency) not in self.state:
            return "unknown_currency"
        return self.open_accounts(entry, member, o.count, institution)

    def open_accounts(self, entry: Parsed, member: int, count: int, institution: int | None = None) -> str:
        first, o = self.state["count"], entry.sub.order
        self.expect("O7", entry.opened == first, f"opens account {entry.opened}, not {first}")
        for a in range(first, first + count):
            self.put(a, Account(member, o.currency, o.key, 0, 0, False, institution))
            self.opened[a] = self.header.hash
        self.put("count", first + count)
        return "opened"
