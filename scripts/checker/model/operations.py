"""What each kind of line does. Each method returns the line's outcome."""

from __future__ import annotations

import formats as F
from formats.writer import Line
from kinds import Parsed
from model.registry import Registry
from model.state import MEMORY, MONTH, NO_LABELS, DealState, Hold


def labels_of(line: Line) -> tuple[str, bytes | None, bytes | None, bool]:
    return line.ref, line.tag, line.digest, line.returns


def relabels(line: Line, x: Hold) -> bool:
    """Whether an accept or a reject has other labels than its hold allows."""
    allowed = [x.labels[1:], *[NO_LABELS[1:]] * (x.version == 4)]
    return x.version >= 4 and (line.ref not in ("", x.labels[0]) or labels_of(line)[1:] not in allowed)


class Operations(Registry):
    def is_barred(self, line: Line) -> bool:
        ends = (line.frm, -1), (line.to, 1)
        return any(self.frozen(a) or self.is_stopped(a, net) for a, net in ends)

    def payable(self, line: Line) -> str | None:
        if not self.account(line.to):
            return "unknown_account"
        if not line.amount:
            return "zero_amount"
        if self.is_barred(line):
            return "frozen"
        if self.account(line.frm).currency != self.account(line.to).currency:
            return "wrong_currency"
        if line.op == "issue":
            return "paused" if self.is_suspended(line.frm) or self.issuers_wait() else None
        if self.currency(line.frm).paused or self.is_suspended(line.frm):
            return "paused"
        return self.lacks(line.frm, line.amount)

    def lacks(self, a: int, amount: int) -> str | None:
        if (lack := amount - self.account(a).balance) > 0:
            self.lacking[a] = min(lack, self.lacking.get(a, lack))
            return "insufficient_funds"

    def do_pay(self, line: Line, *_: object) -> str:
        if cause := self.payable(line):
            return cause
        self.move(line.frm, -line.amount)
        self.move(line.to, line.amount)
        self.effects = [(line.frm, "debit", line.amount), (line.to, "credit", line.amount)]
        return "settled"

    def do_hold(self, line: Line, s: Parsed, j: int, _: object) -> str:
        key = "hold", F.hold_id(s.generation, line.frm, s.id, j)
        if cause := self.payable(line):
            return cause
        if self.state.get(key):
            return "duplicate_hold"
        if line.until < self.time:
            return "deadline_passed"
        if line.until > self.time + MONTH:
            return "deadline_too_far"
        self.move(line.frm, -line.amount, line.amount)
        rest = bool(s.name), labels_of(line), self.config.version
        self.put(key, Hold(*line[1:4], line.until, "open", 0, self.height, None, *rest))
        self.effects = [(line.frm, "held", line.amount)]
        return "held"

    def end_hold(self, id: bytes, state: str, taken: int = 0) -> str:
        x = self.state["hold", id]
        self.move(x.frm, x.amount - taken, -x.amount)
        self.move(x.to, taken)
        self.change(("hold", id), state=state, accepted=taken, ended=self.height)
        self.effects = (
            [(x.frm, "debit", taken), (x.to, "credit", taken)] if taken else [(x.frm, "released", x.amount)]
        )
        return "settled" if taken else "released"

    def do_reject(self, line: Line, s: Parsed, j: int, claimed: str) -> str:
        x = self.state.get(("hold", line.hold))
        if not x or x[:3] != (line.frm, line.to, line.amount if line.op == "reject" else line.held):
            return "unknown_hold"
        if claimed == "unknown_hold" and self.time > x.until + MEMORY:
            return claimed
        if x.state in ("accepted", "rejected"):
            return "already_" + x.state
        if x.until < self.time:
            return "deadline_passed"
        if line.op == "reject" and self.is_suspended(line.to):
            return "paused"
        if relabels(line, x):
            return "unknown_hold"
        if line.op == "reject":
            return self.end_hold(line.hold, "rejected")
        if not line.amount:
            return "zero_amount"
        if self.is_barred(line):
            return "frozen"
        if self.currency(line.frm).paused or self.is_suspended(line.frm) or self.is_suspended(line.to):
            return "paused"
        return (
            self.end_hold(line.hold, "accepted", line.amount)
            if line.amount <= x.amount
            else "more than was held"
        )

    do_accept = do_reject

    def do_release(self, line: Line, *_: object) -> str:
        if x := self.state.get(("hold", line.hold)):
            self.expect(
                "crates/types operations/upgrading",
                labels_of(line) == (x.labels if x.version >= 5 else NO_LABELS),
                f"the release of a hold with the labels {x.labels} has {labels_of(line)}",
            )
            if self.config.version >= 4 and x.frm in self.lacking:
                self.lacking[x.frm] -= x.amount
                self.expect(
                    "S3 operations/upgrading",
                    self.lacking[x.frm] > 0,
                    f"account {x.frm} was refused for want of an overdue hold's money",
                )
            return (
                self.end_hold(line.hold, "expired")
                if x.state == "open" and x.until < self.time and x[:3] == line[1:4]
                else "no cause for a release"
            )
        deal, share = self.state.get(("deal", line.hold)), self.state.get(("share", line.hold, line.frm))
        if not share or share[0] != line.amount or not (deal.state == "cancelled" or deal.until < self.time):
            return "no cause for a release"
        if deal.state == "open":
            self.change(("deal", line.hold), state="expired", ended=self.height)
        self.put(("share", line.hold, line.frm), None)
        self.move(line.frm, line.amount, -line.amount)
        self.effects = [(line.frm, "released", line.amount)]
        return "released"

    def do_join(self, line: Line, s: Parsed, j: int, claimed: str) -> str:
        id, parties, until = F.deal_id(line.deal), dict(line.deal.parties), line.deal.until
        x = self.state.get(("deal", id)) or DealState(
            "open", (), until, self.height, None, self.config.version >= 5
        )
        if self.time > until + MEMORY and claimed in ("unknown_hold", "deadline_passed"):
            return claimed
        if x.state in ("settled", "cancelled"):
            return "already_" + x.state
        if until < self.time:
            return "deadline_passed"
        x = x._replace(is_kept=x.is_kept or bool(s.name))
        if line.op == "cancel" and self.is_suspended(line.frm):
            return "paused"
        if line.op == "cancel":
            return (
                "deadline_too_far"
                if until > self.time + MONTH
                else self.put(("deal", id), x._replace(state="cancelled", ended=self.height)) or "released"
            )
        if x.placed < self.last_rollback:
            return "lapsed"
        if line.frm in x.joined:
            return "already_joined"
        if not all(map(self.account, parties)):
            return "unknown_account"
        if any(self.frozen(a) or self.is_stopped(a, net) for a, net in parties.items()):
            return "frozen"
        if any(
            sum(net for b, net in parties.items() if self.account(b).currency == self.account(a).currency)
            for a in parties
        ):
            return "unbalanced"
        if any(self.currency(a).paused or self.is_suspended(a) for a in parties):
            return "paused"
        if cause := self.lacks(line.frm, debit := max(0, -parties[line.frm])):
            return cause
        if until > self.time + MONTH:
            return "deadline_too_far"
        self.move(line.frm, -debit, debit)
        self.put(("share", id, line.frm), (debit, until))
        self.put(("deal", id), x := x._replace(joined=tuple(sorted((*x.joined, line.frm)))))
        self.effects = [(line.frm, "held", debit)]
        if len(x.joined) < len(parties):
            return "held"
        for a, net in parties.items():
            self.move(a, max(net, 0), min(net, 0))
            self.put(("share", id, a), None)
            self.effects.append((a, "credit" if net > 0 else "debit", abs(net)))
        return self.change(("deal", id), state="settled", ended=self.height) or "settled"

    do_cancel = do_join

    def do_issue(self, line: Line, *_: object) -> str:
        if (x := self.currency(line.frm)).issuer != line.frm:
            return "not_issuer"
        if cause := self.payable(line):
            return cause
        if x.supply + line.amount >= 2**64:
            return "supply_full"
        self.move(line.to, line.amount)
        self.effects = [(line.to, "credit", line.amount)]
        return (
            self.change(("currency", self.account(line.frm).currency), supply=x.supply + line.amount)
            or "settled"
        )

    def do_redeem(self, line: Line, *_: object) -> str:
        if (x := self.currency(line.frm)).issuer != line.frm:
            return "not_issuer"
        if not line.amount:
            return "zero_amount"
        if self.frozen(line.frm) or self.is_stopped(line.frm, -1):
            return "frozen"
        if self.is_suspended(line.frm) or self.issuers_wait():
            return "paused"
        if cause := self.lacks(line.frm, line.amount):
            return cause
        self.move(line.frm, -line.amount)
        self.effects = [(line.frm, "debit", line.amount)]
        return (
            self.change(("currency", self.account(line.frm).currency), supply=x.supply - line.amount)
            or "settled"
        )
