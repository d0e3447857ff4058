"""Runs a submission's lines in their linked groups, and sees that nothing is paid twice."""

from __future__ import annotations

import formats as F
from formats.writer import GOOD, Line
from kinds import Parsed
from model.operations import Operations


class Lines(Operations):
    def run_lines(self, entry: Parsed) -> None:
        s, k = entry.sub, 0
        if (
            len(s.lines) > 1 and s.lines[0] is s.lines[1] and s.lines[0].frm == s.lines[0].to
        ):  # Bulk changes nothing.
            return self.expect(
                "crates/settlement/ledger",
                set(entry.outcomes) == {self.payable(s.lines[0]) or "settled"},
                "bulk has wrong outcomes",
            )
        while k < len(s.lines):
            end = next(j for j in range(k, len(s.lines)) if not s.lines[j].linked) + 1
            mark, outcomes, rows = len(self.undo), [], []
            for j in range(k, end):
                self.effects = []
                outcomes.append(getattr(self, "do_" + s.lines[j].op)(s.lines[j], s, j, entry.outcomes[j]))
                rows += [
                    (a, (self.height, entry.index + j, a, kind, amount))
                    for a, kind, amount in self.effects
                    if amount
                ]
                if outcomes[-1] not in GOOD:
                    while len(self.undo) > mark:
                        key, value = self.undo.pop()
                        self.state[key] = value
                    outcomes = [outcomes[-1] if i == j else "linked_failed" for i in range(k, end)]
                    rows = [
                        (F.actor(line), (self.height, entry.index + i, F.actor(line), "refused", None))
                        for i in range(k, end)
                        if (line := s.lines[i]).amount
                    ]
                    break
            for a, row in rows:
                self.rows[a].append(row)
            for j, wanted in zip(range(k, end), outcomes, strict=False):
                line, got = s.lines[j], entry.outcomes[j]
                ids = {
                    "pay": "P5",
                    "issue": "P5 S8",
                    "redeem": "P5 S8",
                    "release": "S2 S3",
                    "join": "S4",
                    "cancel": "S4 reference/commands",
                }.get(line.op, "S1 S2")
                ids += (
                    " S7 guides/payment-files" * (end - k > 1)
                    + " S9" * ("paused" in (got, wanted))
                    + " guides/paying" * ("frozen" in (got, wanted))
                    + " S13" * ("frozen" in (got, wanted) and bool(self.restrictions))
                    + " reference/limits" * (wanted == "deadline_too_far")
                )
                self.report(
                    "crates/settlement/ledger " + ids,
                    got == wanted,
                    "" if got == wanted else f"block {self.height}: {line} is {got}, not {wanted}",
                    self.header.hash,
                )
                self.note(line, got, entry, j)
            k = end

    def note(self, line: Line, outcome: str, entry: Parsed, j: int) -> None:
        """The clients give each payment that they mean a reference of its own, so none may take effect twice."""
        s = entry.sub
        hold = (
            F.hold_id(s.generation, line.frm, s.id, j)
            if line.op == "hold"
            else F.deal_id(line.deal)
            if line.deal
            else line.hold
        )
        self.lines[self.height, entry.index + j] = fact = {
            **line._asdict(),
            "outcome": outcome,
            "id": s.id,
            "time": self.time,
            "hold": hold,
            "height": self.height,
            "index": entry.index + j,
            "name": s.name and s.name[0],
        }
        is_unmoved = line.op in ("pay", "hold") and outcome not in (
            "settled",
            "unknown_account",
            "linked_failed",
        )
        if is_unmoved and line.amount and self.config.version >= 4:
            self.notices[line.to].append(fact)
        self.mix[f"{line.op} {outcome}"] += 1
        if line.tag:
            self.tags[line.tag].append(fact)
        if line.ref and outcome != "paused" and line.op in ("pay", "hold", "issue", "redeem"):
            if outcome in GOOD:
                live = [
                    x
                    for x in self.refs[line.ref]
                    if x["outcome"] == "settled"
                    or (
                        x["outcome"] == "held"
                        and (
                            self.state["hold", x["hold"]].state != "expired"
                            or "+refused" not in (fact["name"] or "")
                        )
                    )
                ]
                ids = (
                    "S11 guides/adapter"
                    if line.ref[0] == "h"
                    else "concepts/paying-once guides/payment-files"
                    if "+re" in (fact["name"] or "")
                    else "P2 S6 guides/rust-client"
                    if s.name
                    else "P1 guides/rust-client"
                )
                self.report(
                    ids, not live, f"PAID TWICE: {fact} after {live[0]}" if live else "", self.header.hash
                )
            self.refs[line.ref].append(fact)
        if line.returns and outcome == "settled" and line.ref[:1] == "h":

            def total(returns: bool) -> int:
                return sum(
                    x["amount"]
                    for x in self.tags[line.tag]
                    if x["outcome"] == "settled" and x["returns"] == returns
                )

            self.expect(
                "S11",
                total(True) <= total(False),
                f"returns of {line.tag.hex()} are {total(True)} of {total(False)}",
            )
