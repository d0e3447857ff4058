"""Holds the chain after a rollback against the one that was lost, by "What a rollback keeps" in the manual."""

from __future__ import annotations

from collections import defaultdict

from excuses import SLOW
from formats.basics import SECOND, u64
from judge.history import History
from kinds import Json
from model.chain import Chain

WRITING = 2 * SECOND  # A validator may not yet have written the proof of an order that is newer than this.


class Rollbacks(History):
    def keeps(self, ids: str, holds: object, what: str) -> None:
        self.checked.update(ids.split())
        if not holds:
            self.broken.append((ids, what, SLOW))

    def judge_rollback(self, k: int) -> None:
        lost, c, rollback = self.chains[k], self.chains[k + 1], self.rollbacks[k]
        heights = [h for h, x in c.recoveries if x and h > rollback["base"]]
        if not heights:
            return
        height = heights[-1]
        new, settled = c.headers[height].next, lost.times[-1] - WRITING
        old = next((h.next for h in lost.headers[:0:-1] if h.next and h.time < settled), self.genesis.config)
        self.expect("O13", new.version >= old.version, f"rollback {k} undoes version {old.version}")
        if new.version < 4 or rollback["has_old_release"]:
            return
        self.judge_orders(k, height, settled)
        if not rollback["has_epochs"]:
            return
        is_of_5 = new.ext.get(8) == u64(height)
        for m in set(new.members) & set(lost.config.members) & set(old.members):
            for kind in ["operators", *["validators"] * is_of_5]:
                keys = getattr(old, kind)[m], getattr(lost.config, kind)[m], lost.ordered.get((kind, m))
                self.keeps(
                    "operations/recovering",
                    getattr(new, kind)[m] in keys,
                    f"rollback {k} brings back a key of member {m} among the {kind}",
                )
        if is_of_5:
            left = set(range(len(old.validators))) - set(old.members) - {x.member for x in new.leavers}
            seated = left & set(new.members) & lost.successors.keys()
            self.keeps(
                "operations/recovering O14", not seated, f"rollback {k} brings back the leavers {seated}"
            )
            self.judge_issuers(k, height, settled)

    def judge_issuers(self, k: int, height: int, settled: int) -> None:
        """A currency loses its issuer if, and only if, a motion on a lost chain has replaced that."""
        for key in (("currency", number) for number in range(len(self.genesis.currencies))):
            before, after = (self.chains[k + 1].at(key, h).issuer for h in (height - 1, height))
            replaced = [
                (chain.times[h], chain is self.chains[k])
                for chain in self.chains[: k + 1]
                for h, x in chain.past[key]
                if before is not None and (x.issuer or 0) > before
            ]
            what = f"after rollback {k}, the issuer of {key} is {after}. It was {before}"
            self.expect("S9", after == before or (after is None and replaced), what)
            self.keeps(
                "S9", after is None or not any(is_last and t < settled for t, is_last in replaced), what
            )

    def unseen_orders(self, k: int, subject: tuple[int, str]) -> list[object]:
        """The values of orders that only the blocks at the end of a lost chain can hold, which no follower saw."""
        return [
            x["value"]
            for x in self.by["order"]
            if x["subject"] == subject
            and any(
                rollback["recorded"] - 60 < x["t"] < rollback["began"] for rollback in self.rollbacks[: k + 1]
            )
            and not any(x["id"] in chain.ids for chain in self.chains)
        ]

    def judge_orders(self, k: int, height: int, settled: int) -> None:
        """The last order on each subject counts, on whichever chain it was given."""
        lost, c, given = self.chains[k], self.chains[k + 1], defaultdict(set)
        for chain in self.chains[: k + 1]:
            for time, subject, value in chain.standing:
                given[subject].add((time, value))
        for (a, field), orders in given.items():
            before, after = c.at(a, height - 1), c.at(a, height)
            if not before or before.member in c.successors | lost.successors:
                continue
            old, orders = getattr(before, field), sorted(orders, key=lambda order: order[0])
            values = [old, *(value for _, value in orders), *self.unseen_orders(k, (a, field))]
            if field == "frozen":
                values = [old or value for value in values]
            what = f"after rollback {k}, the {field} of account {a} is {getattr(after, field)}, despite {orders[-3:]}"
            self.expect("P5 operations/recovering", getattr(after, field) in values, what)
            # An earlier rollback may have dropped an order, as those of version 3 do.
            certain = sum(time < settled for time, _ in orders) * self.rollbacks[k]["has_epochs"]
            certain *= getattr(lost.state.get(a), field, None) in values[certain:]
            self.keeps("operations/recovering", getattr(after, field) in values[certain:], what)

    def is_open_at(self, c: Chain, height: int, holds: list[Json], deals: list[Json]) -> str | None:
        if flaw := self.beyond(c, height):
            return flaw
        for kind, listed in ("hold", holds), ("deal", deals):
            true = {
                key[1].hex(): x
                for key in c.past
                if type(key) is tuple and key[0] == kind and (x := c.at(key, height)) and x.state == "open"
            }
            ids = {x[kind] for x in listed}
            if ids - true.keys() or any(true[id].until >= c.times[height] for id in true.keys() - ids):
                return f"the {kind}s that are open at {height} differ by {ids ^ true.keys()}"
