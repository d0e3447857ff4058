"""Claims about payments. Each method returns None if its claim is true of `c`, or else the flaw."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import formats as F
from judge.history import History, parse
from kinds import Scope
from model.chain import Chain


class PaymentClaims(History):
    def is_line(
        self, c: Chain, height: int, index: int, repeat: bool | None = None, **fields: Any
    ) -> str | None:
        if flaw := self.beyond(c, height):
            return flaw
        if not (fact := c.lines.get((height, index))) or any(
            fact[key] != value for key, value in fields.items()
        ):
            return f"line {height}/{index} is {fact and {key: fact[key] for key in fields}}, not {fields}"
        if repeat is False and height <= self.floor:
            return f"line {height}/{index} was final before the call, and is not marked as a repeat"

    def is_receipt(
        self,
        c: Chain,
        height: int,
        finality: bytes,
        inclusion: bytes,
        sent: bytes | None = None,
        id: bytes | None = None,
        label: str | None = None,
    ) -> str | None:
        f, x = parse("finality", finality), F.parse("inclusion", inclusion)
        header, s = next((h for h in f.headers if h.height == x.height == height), None), x.entry.sub
        if (
            not header
            or F.climb(F.leaf_of(x.entry), x.position, header.entries, x.path) != header.entries_root
        ):
            return "its path leads to no header"
        if (
            flaw := self.is_block(c, height, header.hash)
            or self.beyond(c, f.headers[-1].height)
            or c.certifies(f)
        ):
            return flaw
        if (
            (
                sent
                and (
                    (mine := F.parse("submission", sent)).name != s.name
                    or (not s.name and mine.id != s.id)
                    or [line._replace(until=0) for line in mine.lines]
                    != [line._replace(until=0) for line in s.lines]
                )
            )
            or (id and s.id != id)
            or (label and s.name[0] != label)
        ):
            return "it is another submission's"

    def is_never(self, c: Chain, scope: Scope, id: bytes) -> str | None:
        if (scope, id) in c.ids:
            return f"block {c.ids[scope, id][0]} holds {id.hex()}"

    def is_pending(self, c: Chain, scope: Scope, id: bytes) -> str | None:
        if c.ids.get((scope, id), [1e18])[0] <= self.floor:
            return f"block {c.ids[scope, id][0]} held {id.hex()} before the call"

    def is_final(
        self, c: Chain, scope: Scope, id: bytes, height: int, index: int, outcomes: Sequence[str]
    ) -> str | None:
        found = c.ids.get((scope, id))
        if not found or (found[0], found[1].index, found[1].outcomes) != (height, index, list(outcomes)):
            return (
                self.beyond(c, height)
                or f"{id.hex()} is {found and (found[0], found[1].index, found[1].outcomes[:5])}"
            )

    def is_unnamed(self, c: Chain, actor: int, label: str) -> str | None:
        if (cuts := c.names.get((actor, label))) and cuts[0][0] <= self.floor:
            return f"block {cuts[0][0]} had used {label}"

    def is_conflict(self, c: Chain, actors: list[int], label: str, job: bytes) -> str | None:
        labels = label, *F.claim_labels(label)  # A list reserves its name before it pays.
        if not any(cuts[0][1] != job for a in actors for its in labels if (cuts := c.names.get((a, its)))):
            self.may_be_unseen(c)
            return f"nobody has used {label} for another job"

    def is_name(self, c: Chain, actor: int, label: str, state: bytes) -> str | None:
        x, cuts = F.parse("name_state", state), c.names.get((actor, label), [])
        if x.done < max([cut[3] for cut in cuts if cut[0] <= self.floor], default=0) or len(x.cuts) > len(
            cuts
        ):
            return f"{label} is not at {x.done}"
        for got, (height, _, total, _, entry) in zip(x.cuts, cuts, strict=False):
            mine = [
                (entry.index + k, o)
                for k, (line, o) in enumerate(zip(entry.sub.lines, entry.outcomes, strict=False))
                if F.actor(line) == actor
            ]
            if (got.height, got.id, x.total, [(i + k, o) for i, n, o in got.results for k in range(n)]) != (
                height,
                entry.sub.id,
                total,
                mine,
            ):
                return f"{label} has other results"

    def is_unsent(self, c: Chain, refs: list[str], ever: bool = False) -> str | None:
        """No block holds a line with these references that was signed during the call."""
        for x in (x for ref in refs for x in c.refs.get(ref, ())):
            if ever or (
                self.call["w0"] < F.id_time(x["id"]) <= self.call["w1"] - 1000 and not self.setup["clocks"]
            ):
                return f"the chain has {x}"

    def is_unpaid(self, c: Chain, refs: list[str], signed: bool) -> str | None:
        for x in (x for ref in refs for x in c.refs.get(ref, ())):
            if x["height"] <= self.floor or (signed and F.id_time(x["id"]) < self.call["w0"] - 1000):
                return f"the chain has {x}"

    def is_fruitless(self, c: Chain, ref: str, ever: bool = True) -> str | None:
        for x in c.refs.get(ref, ()):
            ended = c.state["hold", x["hold"]].ended if x["outcome"] == "held" else x["height"]
            if not ever and (ended or 0) > self.floor:
                continue
            if x["outcome"] == "settled" or (
                x["outcome"] == "held" and c.state["hold", x["hold"]].state == "accepted"
            ):
                return f"it was paid: {x}"

    def is_paid(self, c: Chain, ref: str) -> str | None:
        return None if self.is_fruitless(c, ref) else f"the chain has only {c.refs.get(ref)}"

    def is_unreturnable(self, c: Chain, tag: bytes, frm: int, amount: int) -> str | None:
        lines = [x for x in c.tags.get(tag, ()) if x["outcome"] == "settled"]
        paid = sum(
            x["amount"] for x in lines if x["to"] == frm and not x["returns"] and x["height"] <= self.floor
        )
        left = paid - sum(x["amount"] for x in lines if x["frm"] == frm and x["returns"])
        return f"{left} was left to return" if amount <= left else None

    def is_delivered(self, c: Chain, refs: list[str], places: set[tuple[int, int]], last: int) -> str | None:
        for x in (x for ref in refs for x in c.refs.get(ref, ())):
            if x["outcome"] == "settled" and x["height"] <= last and (x["height"], x["index"]) not in places:
                return f"no inbox message has come for {x}"

    def is_tagged(
        self, c: Chain, tag: bytes, numbers: Sequence[int], places: set[tuple[int, int]]
    ) -> str | None:
        for x in c.tags.get(tag, ()):
            if (
                x["outcome"] == "settled"
                and x["height"] <= self.floor
                and {x["frm"], x["to"]} & set(numbers)
                and (x["height"], x["index"]) not in places
            ):
                return f"it lacks {x}"

    def is_iso(
        self, c: Chain, tag: bytes, amount: int, returns: bool, status: str | None, final: bool
    ) -> str | None:
        lines = [
            x
            for x in c.tags.get(tag, ())
            if (x["amount"], x["returns"]) == (amount, returns) and x["outcome"] != "paused"
        ]
        paid = [x for x in lines if x["outcome"] == "settled"]
        if status == "ACSC" and not paid:
            self.may_be_unseen(c)
        if (
            len(paid) != 1
            if status == "ACSC"
            else any(
                final or x["height"] <= self.floor
                for x in (paid if status else [x for x in lines if x["outcome"] in F.GOOD])
            )
        ):
            return f"the chain has {lines}"

    def is_line_receipt(
        self, c: Chain, data: bytes, place: tuple[int, int] | None = None, **fields: Any
    ) -> str | None:
        r = F.Reader(data)
        _ = r.list(r.handoff)
        f = r.finality()
        height = r.u64()
        position = r.u32()
        path = r.list(r.hash)
        head = r.take(88)
        number = r.u32()
        line_path = r.list(r.hash)
        start = r.at
        _ = r.take(16)
        _ = r.line()
        outcome = r.outcome()
        index, count = F.Reader(head[48:]).u32(), F.Reader(head[52:]).u32()
        if flaw := self.beyond(c, f.headers[-1].height) or c.certifies(f):
            return flaw
        if (
            F.climb(F.H("line", F.padded(data[start:])), number, count, line_path) != head[56:]
            or r.at != len(data)
            or F.climb(F.H("list entry", F.padded(head)), position, c.headers[height].entries, path)
            != c.headers[height].entries_root
        ):
            return "it proves no line"
        if place not in (None, (height, index + number)):
            return "it proves another line"
        return self.is_line(c, height, index + number, outcome=outcome, **fields)

    def is_joined(self, c: Chain, id: bytes, account: int) -> str | None:
        if account not in getattr(c.state.get(("deal", id)), "joined", ()):
            self.may_be_unseen(c)
            return f"{account} has not joined"

    def is_sole(self, c: Chain, key: bytes, number: int) -> str | None:
        if (own := [a for a in c.opened if c.state[a].key == key]) != [number]:
            return f"the key has the accounts {own}"

    def is_exclusive(self, c: Chain, groups: list[list[str]]) -> str | None:
        if sum(any(ref in c.refs for ref in refs) for refs in groups) > 1:
            return "rivals under one name both have lines on the chain"
