"""What may change when an epoch ends, and what a rollback keeps."""

from __future__ import annotations

import formats as F
from kinds import Json, Parsed
from model.orders import Orders


class Epochs(Orders):
    def hand_over(self, h: Parsed) -> None:
        old, new, e = self.config, h.next, self.expect
        recovery = 2 in new.ext
        e("2 operations/switching", new.number == old.number + 1, "the epochs skip")
        self.check_era(h, recovery)
        due = self.switch and self.switch[2] == self.height + 1
        e(
            "O1 reference/promises operations/switching",
            (new.protocol, new.model) == (self.switch[:2] if due else (old.protocol, old.model)),
            f"the protocol is {new.protocol}, with {self.switch} pending",
        )
        self.switch = None if due else self.switch
        self.check_version(old, new)
        if recovery:
            self.recoveries.append((self.height, new.rollback))
            self.given_up, self.returned = {}, {}
        if new.rollback:
            self.lose(h)
        self.check_keys(old, new)
        if new.members != old.members:
            self.change_members(h)
            e(
                "operations/upgrading",
                old.version < 4 or not self.has_new_validator_key(old, new),
                "a validator's key changes together with the members",
            )
        if new.version >= 4:
            e(
                "crates/types",
                new.ext.get(4) == (F.u64(self.last_rollback) if self.last_rollback else None),
                f"the last rollback is not given as {self.last_rollback}",
            )
        if new.version >= 5:
            self.check_version_5(h)
        self.mix["switches"] += bool(due)
        self.mix["rejoins"] += len(new.rejoined)
        self.config = self.configs[new.number] = new

    def check_era(self, h: Parsed, recovery: bool) -> None:
        old, new, e = self.config, h.next, self.expect
        if new.era_first == new.number:
            era = F.H(
                "era",
                F.H("recovery", h.parent, new.ext[2]) if recovery else h.parent,
                F.u64(new.number),
                F.u8(new.model),
                F.many(new.validators),
                F.many(new.operators),
                new.ext.get(1, b""),
            )
            e("crates/types", new.era == era, "wrong era id")
        is_renewal = 16 in old.ext and 16 not in new.ext
        same = not (recovery or is_renewal) and all(
            getattr(old, k) == getattr(new, k)
            for k in ("version", "model", "validators", "operators", "members")
        )
        e("P10", same == (new.era == old.era), "an era begins without cause, or fails to begin")
        e("O5", new.generation == (new.era if recovery else old.generation), "wrong generation")

    def check_version(self, old: Parsed, new: Parsed) -> None:
        least = max(old.version, (new.rollback and new.rollback.version) or 0)
        self.expect("O13", new.version >= least, f"version {least} is undone")
        if new.version > least:
            n, ready = len(old.members), [v for v in old.members if self.announced.get(v, 0) > old.version]
            needed = {0: -(-41 * n // 49), 1: F.quorum(n, "byzantine"), None: n + 1}[self.threshold]
            self.expect(
                "O12 operations/upgrading",
                new.version == old.version + 1 and len(ready) >= needed,
                f"version {new.version} begins with {ready} ready, of {needed}",
            )
        if new.version > old.version:
            self.threshold, self.announced = None, {}
            self.mix["activations"] += 1

    def check_version_5(self, h: Parsed) -> None:
        old, new, e = self.config, h.next, self.expect
        suspends = self.last_suspension == self.height
        e(
            "S9 crates/types",
            new.ext.get(8) == (F.u64(self.last_suspension) if self.last_suspension else None),
            f"the last suspension is not given as {self.last_suspension}",
        )
        e("crates/types", (12 in new.ext) == suspends, "not just a rollback lists its sealed blocks")
        if 12 in new.ext:
            x = F.parse("sealed_blocks", new.ext[12])
            hashes = [its and its.hash for its in self.headers[x.certified : self.height]]
            e(
                "crates/types concepts/recovery",
                hashes and hashes[0] in (None, x.block) and hashes[1 + x.unlisted :] == x.listed,
                f"the rollback lists other blocks than those after {x.certified}",
            )
            self.mix["sealed blocks listed"] += len(x.listed)
        keeps = suspends and (new.leavers or self.salvage(h).get("validator_keys"))
        remains = 16 in old.ext and (old.leavers or 2 in new.ext)
        e(
            "crates/types concepts/recovery",
            (16 in new.ext) == bool(keeps or remains),
            "the epoch that ends by itself after a rollback is missing, or has no cause",
        )
        self.mix["epochs that end by themselves"] += 16 in old.ext and 16 not in new.ext

    def has_new_validator_key(self, old: Parsed, new: Parsed) -> bool:
        return new.validators[: len(old.validators)] != old.validators

    def check_keys(self, old: Parsed, new: Parsed) -> None:
        for kind in "validators", "operators":
            for m, (a, b) in enumerate(zip(getattr(old, kind), getattr(new, kind), strict=False)):
                if a != b:
                    self.expect(
                        "operations/runbooks",
                        (kind, m, b) in self.new_keys,
                        f"member {m} has a key that nobody ordered",
                    )
                    self.mix["new keys of " + kind] += 1

    def change_members(self, h: Parsed) -> None:
        changed = set(h.next.members) ^ set(self.config.members)
        o = next((o for o in [*self.config.leavers[:1], *self.changes] if {o.member} == changed), None)
        self.expect("O14 operations/membership", o, "the members change without a motion")
        self.changes = [x for x in self.changes if x.member not in changed]
        if o and o.retires:
            self.retire(o)
        elif o:
            self.admitted[o.member] = h.hash
        self.mix["retired" if o and o.retires else "admitted"] += 1

    def salvage(self, h: Parsed) -> Json:
        """Headers lack it, so it comes from the decision that the members have approved."""
        decision = h.next.rollback.decision
        if decision not in self.salvages:
            earlier = [x for x in self.decisions if h.next.generation not in x["known"]]
            approved = [x for x in earlier if x["base"]["height"] < h.height]
            approved = [x for x in approved if x["base"]["block"] == h.parent.hex()] or approved
            self.salvages[decision] = approved[-1]["undone"].get("salvage", {}) if approved else {}
        return self.salvages[decision]

    def lose(self, h: Parsed) -> None:
        new = h.next
        if new.version >= 4:
            self.last_rollback = self.height
            self.keep(self.salvage(h), new)
        self.awaits_overseer |= self.overseer in self.config.members
        if max(self.config.version, new.rollback.version or 0) >= 5:
            self.suspended, self.awaited = set(range(len(new.validators))), set(new.members)
            self.last_suspension = self.height
        self.put("count", max(self.state["count"], new.rollback.next_account))
        for key in [key for key in self.state if type(key) is tuple and key[0] == "currency"]:
            self.change(key, paused=True)

    def keep(self, salvage: Json, new: Parsed) -> None:
        for kind in "validator", "operator":
            for m, key in salvage.get(kind + "_keys", ()):
                self.new_keys.add((kind + "s", m, key := bytes.fromhex(key)))
                self.expect(
                    "operations/recovering",
                    m not in new.members or getattr(new, kind + "s")[m] == key,
                    f"member {m} lacks the {kind} key that the decision keeps",
                )
        leavers = {x["member"] for x in salvage.get("leavers", ())} & set(new.members)
        self.expect(
            "operations/recovering",
            leavers | {x.member for x in self.config.leavers} == {x.member for x in new.leavers},
            f"{new.leavers} are to retire, not {leavers}",
        )
        for member, order in salvage.get("orders", ()):
            [(kind, o)] = order.items()
            self.mix["kept " + kind] += 1
            if kind == "dismiss":
                x = self.state.get(key := ("currency", o["currency"]))
                if x and x.issuer is not None and x.issuer < o["successor"]:
                    self.change(key, issuer=None)
            elif kind == "oversee":
                self.appoint(o["overseer"], True)
            elif kind != "post" and (x := self.state.get(o["account"])) and self.carer(x.member) == member:
                self.change(
                    o["account"],
                    **({"frozen": True} if kind == "freeze" else {"key": bytes.fromhex(o["key"])}),
                )
