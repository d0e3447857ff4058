"""What each block has for each institution, by "Institutions' rows" in crates/types/README.md."""

from __future__ import annotations

from collections.abc import Iterator

from blake3 import blake3

import formats as F
from formats.writer import line_bytes
from kinds import Parsed
from model.institutions import SIGN_OFF, SIGN_ON
from model.state import State


def notice_of(entry: Parsed) -> tuple[int, int, int, str] | None:
    """Its kind, its first and last account, and its reference."""
    s, outcome = entry.sub, entry.outcomes[0]
    if s.kind == 5 and outcome == "settled":
        kind = {SIGN_OFF: 1, SIGN_ON: 2, None: 4}.get(s.raises, 3)
        return kind, s.scope, s.scope, str(s.raises) * (kind == 3)
    if s.kind == 1 and outcome == "opened":
        count = getattr(s.order, "count", 1)  # A motion on a currency opens its issuer's account.
        return 5, entry.opened, entry.opened + count - 1, ""
    return None


def lines_of(entry: Parsed) -> Iterator[tuple[int, bytes, set[int]]]:
    """Each line's number, its bytes from the kind of notice to the outcome, and the accounts that it concerns."""
    for k, (line, outcome) in enumerate(zip(entry.sub.lines, entry.outcomes, strict=False)):
        accounts = {line.frm, line.to} if outcome in F.GOOD else {F.actor(line)}
        if (line.op, outcome) == ("join", "settled"):
            accounts |= {a for a, _ in line.deal.parties}
        yield k, b"\0" + line_bytes(line) + F.u8(F.OUTCOMES.index(outcome)), accounts
    if notice := not entry.sub.lines and notice_of(entry):
        kind, first, last, reference = notice
        line = F.u32(first) + F.u32(last) + F.u64(0) + F.string(reference) + bytes(2)
        outcome = F.u8(F.OUTCOMES.index(entry.outcomes[0])) + F.u32(first) * (kind == 5)
        yield 0, F.u8(kind) + line + outcome, {first, last}


class Rows(State):
    def rows_mark(self, entries: list[Parsed]) -> bytes | None:
        """Extension 14 of the header, once the block's entries have been applied."""
        rows = {k: b"" for k, x in self.records.items() if x.opened and x.opened < self.height}
        if not rows:
            return None
        secret = 0
        for entry in entries:
            s = entry.sub
            secret ^= int.from_bytes(s.signature[:32], "little") ^ int.from_bytes(s.id, "little")
            for k, middle, accounts in lines_of(entry):
                owners = {a: self.account(a).institution for a in sorted(accounts)}
                start = F.u32(entry.index + k) + F.u16(k) + s.id + F.u8(s.fence is not None)
                for owner in rows.keys() & owners.values():
                    rows[owner] += start + middle + F.many([F.u32(a) for a in owners if owners[a] == owner])
                    self.mix["rows of institutions"] += 1
        key, count = b"switchyard 1 row salts".ljust(32, b"\0"), len(self.records)
        salts = blake3(secret.to_bytes(32, "little"), key=key).digest(16 * count)
        own = [rows.get(k + 1, b"") for k in range(count)]
        leaves = [F.H("rows", F.padded(salts[16 * k :][:16], F.u32(len(x)), x)) for k, x in enumerate(own)]
        return F.u16(count) + F.root_of(leaves)
