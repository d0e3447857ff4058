"""What version 4 asks of a job that begins, and of a try that comes late."""

from __future__ import annotations

import formats as F
from kinds import Parsed
from model.state import State

PASSING = "insufficient_funds", "frozen", "paused"


def is_claim(s: Parsed) -> bool:
    return s.name[0].startswith(("claim ", "second claim ", "final claim ")) and all(
        line == F.Line("pay", line.frm, line.frm, 0) for line in s.lines
    )


class Names(State):
    def claims(self, a: int, label: str) -> list[bytes | None]:
        """The jobs that hold the first and the second claim."""
        return [cuts[0][1] if (cuts := self.names.get((a, its))) else None for its in F.claim_labels(label)]

    def may_begin(self, s: Parsed, actors: dict[int, int]) -> None:
        label, job, offsets = s.name
        beginners = [a for a, (first, _) in zip(actors, offsets, strict=False) if not first]
        claims = {a: self.claims(a, label) for a in beginners}
        for a in beginners:
            if claims[a][0]:
                self.mix["jobs under claims"] += 1
                self.expect(
                    "P2 guides/payment-files", job in claims[a], f"{label!r} passes others' claims at {a}"
                )
            if label.endswith("+refused"):
                cuts = self.names.get((a, label.removesuffix("+refused")))
                self.expect(
                    "concepts/paying-once",
                    cuts and not self.has_settled_all(a, cuts),
                    f"{label!r} of {a} follows no refusal",
                )
        if F.name_of(label, s.lines) == s.name:
            order = sorted(actors, key=lambda a: F.H("claim", F.string(label), F.u32(a)))
            for rival in {x for pair in claims.values() if pair[0] for x in pair} - {job, None}:
                shared = next(a for a in order if claims[a][0] and rival in claims[a])
                self.expect(
                    "P2 guides/payment-files", claims[shared][0] == job, f"{label!r} has lost to a rival"
                )

    def has_settled_all(self, a: int, cuts: list[tuple]) -> bool:
        _, _, total, done, entry = cuts[0]
        return total == done and all(
            outcome == "settled"
            for line, outcome in zip(entry.sub.lines, entry.outcomes, strict=False)
            if F.actor(line) == a
        )

    def may_issue(self, entry: Parsed) -> None:
        label = entry.sub.name[0].split("+refused")[0]
        for line, outcome in zip(entry.sub.lines, entry.outcomes, strict=False):
            if line.op in ("issue", "redeem") and (x := self.account(line.frm)):
                former = self.issued.get((x.currency, label), line.frm)
                self.expect(
                    "S6 guides/settling",
                    former == line.frm or outcome == "not_issuer",
                    f"issuer {former} has used {label!r} before",
                )
                if outcome == "settled":
                    self.issued[x.currency, label] = line.frm

    def may_try(self, entry: Parsed) -> None:
        s, line = entry.sub, entry.sub.lines[0]
        key = F.actor(line), line.op, line.hold or F.deal_id(line.deal)
        refused = self.refused.get(key, 0)
        self.expect(
            "S6 reference/promises", F.id_time(s.id) >= refused, f"a later try of {line} was refused before"
        )
        if entry.outcomes[0] in PASSING:
            self.refused[key] = max(refused, F.id_time(s.id))

    def admit_to_version_4(self, entry: Parsed, actors: dict[int, int]) -> None:
        s = entry.sub
        if self.config.leavers or 16 in self.config.ext:
            self.expect(
                "O14 operations/recovering",
                s.kind in (2, 3),
                "a submission does not wait for what a rollback keeps",
            )
        if s.name and s.lines:
            self.may_begin(s, actors)
            self.may_issue(entry)
        if len(s.lines) == 1 and s.lines[0].op in ("join", "accept"):
            self.may_try(entry)
